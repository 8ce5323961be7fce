//! What the live taps' heartbeats say of the backlog.

use crosstap_timing::{CaptureTime, LONG_WAIT, Micros, SteadyTime};

use crate::lateness::LagTracker;
use crate::state::ClusterState;

/// The live taps that the shards wait for.
#[derive(Clone, Copy)]
pub(crate) struct Feeds {
    /// How far all of them have captured.
    pub captured: CaptureTime,
    pub(super) fullest_percent: u8,
    /// How far the last watermark trails the median one, up to `captured`. What a late tap has yet to capture is no backlog.
    pub(super) straggles: Micros,
}

impl Feeds {
    /// `None` if there is no such tap, or one of them is silent. A backlog then says nothing of the nodes.
    pub fn of(cluster: &ClusterState, lags: &LagTracker, now: SteadyTime) -> Option<Feeds> {
        let highest = cluster.highest_settled();
        let awaited = cluster
            .taps
            .iter()
            .enumerate()
            .filter(|&(id, tap)| tap.is_live() && !tap.is_given_up(lags.of(id).watermark(), highest));
        let heard = |(id, _)| lags.of(id).last_heartbeat().filter(|_| lags.silence(id, now) <= LONG_WAIT);
        let beats: Vec<_> = awaited.map(heard).collect::<Option<_>>()?;
        let watermarks = || beats.iter().map(|beat| beat.watermark);
        let captured = beats.iter().map(|beat| beat.buffer.captured).min()?;
        Some(Feeds {
            captured,
            fullest_percent: beats.iter().map(|beat| beat.buffer.full_percent).max()?,
            straggles: crate::median(watermarks())?.min(captured).saturating_since(watermarks().min()?),
        })
    }
}
