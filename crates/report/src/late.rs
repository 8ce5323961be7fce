//! Gives reports the gaps that were found after their minutes had been booked.

use std::ops::Range;

use crosstap_export::Problem;
use crosstap_export::late_gaps::marked_minutes;
use crosstap_export::layout::minute_of;
use crosstap_record::LateGap;
use crosstap_sink::{Sink, SinkError, read_late_gaps};
use crosstap_timing::{DEFAULT_IDLE_TIMEOUT, Micros, SECOND};

/// A connection is counted within this time of its first packet, also if its record takes less.
pub const COUNTED_WITHIN: Micros = DEFAULT_IDLE_TIMEOUT.plus(SECOND);

/// The late gaps of a range of minutes.
#[derive(Default)]
pub struct LateMinutes {
    /// Each with the minutes whose bookings it bears on.
    gaps: Vec<(Range<u64>, LateGap<String>)>,
    pub problems: Vec<Problem>,
}

impl LateMinutes {
    pub async fn read(sink: &Sink, minutes: &Range<u64>) -> Result<LateMinutes, SinkError> {
        let (gaps, problems) = read_late_gaps(sink, minutes.start..minutes.end.saturating_add(1)).await?;
        let with_minutes = |gap: LateGap<String>| {
            let counted = minute_of(gap.missing.start.saturating_sub(COUNTED_WITHIN));
            let marked = marked_minutes(&gap);
            (marked.start.min(counted)..marked.end.min(minute_of(gap.picked_up_before) + 1), gap)
        };
        Ok(LateMinutes { gaps: gaps.0.into_iter().map(with_minutes).collect(), problems })
    }

    /// Whether any of `minutes` has one. No digest can then stand for them.
    pub fn touch(&self, minutes: &Range<u64>) -> bool {
        self.gaps.iter().any(|(own, _)| own.start < minutes.end && minutes.start < own.end)
    }

    pub fn of(&self, minute: u64) -> impl Iterator<Item = &LateGap<String>> {
        self.gaps.iter().filter(move |(own, _)| own.contains(&minute)).map(|(_, gap)| gap)
    }
}
