//! Works out which of the records that have left would have had a gap's marks, had it been known in time.

use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_record::LateGap;
use crosstap_timing::{CaptureTime, MICROSECOND, MINUTE};

use crate::schedule::timeline::Timeline;

/// `None` if no record can have left since the gap began. A feed's end is a gap from a microsecond before it, which is
/// only meant for the open connections.
pub(crate) fn late_gap(tap: TapId, missing: Range<CaptureTime>, time: &Timeline) -> Option<LateGap> {
    if missing.is_empty() || missing.start.saturating_add(MICROSECOND) >= time.clock() {
        return None;
    }
    // A record's window reaches back by one idle timeout from its exposure.
    let unexposed_from = |exposure: &dyn Fn(CaptureTime) -> CaptureTime| {
        first_time(|began| time.silent_before(exposure(began)) >= missing.end)
    };
    let tried_since =
        |began| if time.resumable_since(began) < began { time.tried_since(began) } else { began };
    // Whole minutes make all shards describe one gap alike, although they hear of it at different times.
    let left_before = time.clock().saturating_sub(MICROSECOND).floor(MINUTE).saturating_add(MINUTE);
    Some(LateGap {
        tap,
        last_seen: first_time(|last_seen| time.deadline(last_seen) > missing.start)..left_before,
        began_before: unexposed_from(&|began| began),
        picked_up_before: unexposed_from(&|began| time.resumable_since(began)),
        retried_before: unexposed_from(&tried_since),
        missing,
    })
}

/// The time from which `holds` is true.
fn first_time(holds: impl Fn(CaptureTime) -> bool) -> CaptureTime {
    let (mut low, mut high) = (0, u64::MAX);
    while low < high {
        let middle = u64::midpoint(low, high);
        (low, high) =
            if holds(CaptureTime::from_micros(middle)) { (low, middle) } else { (middle + 1, high) };
    }
    CaptureTime::from_micros(low)
}
