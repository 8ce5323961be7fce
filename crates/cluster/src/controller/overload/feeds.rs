//! What the live taps' heartbeats say of the backlog.

use crosstap_timing::{CaptureTime, LONG_WAIT_US, Micros, SteadyTime};

use crate::lateness::LagTracker;
use crate::state::ClusterState;

/// The live taps that the shards wait for.
#[derive(Clone, Copy)]
pub(crate) struct Feeds {
    /// How far all of them have captured.
    pub(super) captured_us: CaptureTime,
    pub(super) fullest_percent: u8,
    /// How far the last watermark trails the median one.
    pub(super) straggles_us: Micros,
}

impl Feeds {
    /// `None` if there is no such tap, or one of them is silent. A backlog then says nothing of the nodes.
    pub fn of(cluster: &ClusterState, lags: &LagTracker, now: SteadyTime) -> Option<Feeds> {
        let highest_us = cluster.highest_position_us();
        let awaited =
            cluster.taps.iter().enumerate().filter(|&(id, tap)| {
                tap.is_live() && !tap.is_given_up(lags.of(id).watermark_us(), highest_us)
            });
        let heard =
            |(id, _)| lags.of(id).last_heartbeat().filter(|_| lags.silence_us(id, now) <= LONG_WAIT_US);
        let beats: Vec<_> = awaited.map(heard).collect::<Option<_>>()?;
        let watermarks_us = || beats.iter().map(|beat| beat.watermark_us);
        Some(Feeds {
            captured_us: beats.iter().map(|beat| beat.buffer.captured_us).min()?,
            fullest_percent: beats.iter().map(|beat| beat.buffer.full_percent).max()?,
            straggles_us: crate::median(watermarks_us())? - watermarks_us().min()?,
        })
    }
}
