//! The links of version 2, and what they are in today's terms.

use crosstap_timing::{BOOKING_PERIOD, SECOND};
use serde::Deserialize;

use super::{Count, LinkStats, Mean, Segments, Stops};

#[derive(Deserialize)]
pub(super) struct LinkStatsV2 {
    packets: Count,
    lost: Count,
    lossy_directions: Count,
    has_version_1: bool,
    least_delay_us: Option<i32>,
    delay_us: Mean,
    delay_extremes_us: Option<(i32, i32)>,
    rtt_us: Mean,
    rtt_extremes_us: Option<(u32, u32)>,
    crossed_seconds: u64,
    stopped_seconds: u64,
    bypassed_seconds: u64,
    stopped: u32,
    bypassed: u32,
    _stopped_since_us: Option<u64>,
    _receivers: Vec<(u32, u64, u16)>,
}

impl From<LinkStatsV2> for LinkStats {
    /// Version 2 counted directions for the whole minute. So stopped ones are put in each second in which a run of
    /// stops began, and bypassing ones in the last period that had any.
    fn from(old: LinkStatsV2) -> LinkStats {
        let stopped = old.stopped_seconds & !old.crossed_seconds;
        let starts = (0..u64::BITS as u8).filter(|second| (stopped & !(stopped << 1)) >> second & 1 == 1);
        let last_period =
            old.bypassed_seconds.checked_ilog2().map(|second| u64::from(second) * SECOND / BOOKING_PERIOD);
        LinkStats {
            doubts: Default::default(),
            bursts: Default::default(),
            packets: old.packets,
            segments: Segments::default(),
            unseen: Default::default(),
            least_known_delay_us: None,
            guessed_packets: Count(0),
            left_out_packets: Count(0),
            lost: old.lost,
            lossy_directions: old.lossy_directions,
            has_version_1: old.has_version_1,
            least_delay_us: old.least_delay_us,
            delay_us: old.delay_us,
            delay_extremes_us: old.delay_extremes_us,
            rtt_us: old.rtt_us,
            rtt_extremes_us: old.rtt_extremes_us,
            crossed_seconds: old.crossed_seconds,
            stopped_seconds: old.stopped_seconds,
            stops: starts.map(|second| (second, Stops::of_any_receivers(old.stopped))).collect(),
            bypassed: std::array::from_fn(|at| if last_period == Some(at as u64) { old.bypassed } else { 0 }),
        }
    }
}
