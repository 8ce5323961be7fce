//! The intervals for which a tap's packets, or the shard's own state, are missing.

use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_record::{PartialReason, PartialReasons, Record, Taps};

use crate::books::Emit;

/// Records close in the order of time, so every window still to be asked about ends at the horizon or
/// later. Of a tap's gaps that began before the horizon only the last can matter, and the state is one
/// interval per tap plus those declared ahead, however old a connection is and however often a tap flaps.
#[derive(Default)]
pub(crate) struct Gaps {
    /// Sorted. A source's gaps neither overlap nor touch.
    gaps: Vec<Gap>,
    latest_end_us: u64,
    answer: Answer,
    /// The earliest exposure among the connections that had a packet since `round_start_us`.
    round_exposure_us: u64,
    round_start_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Gap {
    /// `None` for lost state.
    pub tap: Option<TapId>,
    pub start_us: u64,
    pub end_us: u64,
}

/// The last result, and the windows that share it: while many taps are down, nearly all do.
#[derive(Default)]
struct Answer {
    starts_us: Range<u64>,
    ends_us: Range<u64>,
    reasons: PartialReasons,
    taps: Taps,
}

impl Gaps {
    pub fn all(&self) -> &[Gap] {
        &self.gaps
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.gaps.capacity() * size_of::<Gap>() + self.answer.taps.capacity() * size_of::<TapId>()
    }

    pub fn declare(&mut self, mut new: Gap, horizon_us: u64) {
        if new.start_us >= new.end_us {
            return;
        }
        let first = self.gaps.partition_point(|gap| (gap.tap, gap.end_us) < (new.tap, new.start_us));
        let last = self.gaps.partition_point(|gap| (gap.tap, gap.start_us) <= (new.tap, new.end_us));
        if first < last {
            new.start_us = new.start_us.min(self.gaps[first].start_us);
            new.end_us = new.end_us.max(self.gaps[last - 1].end_us);
        }
        self.gaps.splice(first..last, [new]);

        let own = self.gaps.partition_point(|gap| gap.tap < new.tap);
        let begun = self.gaps.partition_point(|gap| (gap.tap, gap.start_us) < (new.tap, horizon_us));
        self.gaps.drain(own..begun.saturating_sub(1).max(own));
        self.latest_end_us = self.latest_end_us.max(new.end_us);
        self.answer.starts_us = 0..0;
    }

    /// Called for every connection that has had a packet.
    #[inline]
    pub fn note_exposure(&mut self, since_us: u64) {
        self.round_exposure_us = self.round_exposure_us.min(since_us);
    }

    /// Forgets the gaps that no open or future connection can overlap. Every open connection has had a
    /// packet within the idle timeout, so a round of that length sees them all.
    #[inline]
    pub fn forget(&mut self, horizon_us: u64, clock_us: u64, idle_timeout_us: u64) {
        if horizon_us < self.round_start_us.saturating_add(idle_timeout_us) {
            return;
        }
        let needed_us = self.round_exposure_us.min(horizon_us).saturating_sub(idle_timeout_us);
        self.gaps.retain(|gap| gap.end_us > needed_us);
        self.gaps.shrink_to_fit();
        self.answer = Answer::default();
        self.begin_round(clock_us);
    }

    pub fn begin_round(&mut self, clock_us: u64) {
        (self.round_start_us, self.round_exposure_us) = (clock_us, u64::MAX);
    }

    /// Whether any gap overlaps `window`, which ends at or after the horizon.
    #[inline]
    pub fn overlap(&mut self, window: Range<u64>) -> bool {
        if self.latest_end_us <= window.start {
            return false;
        }
        if !(self.answer.starts_us.contains(&window.start) && self.answer.ends_us.contains(&window.end)) {
            self.work_out(window);
        }
        !self.answer.reasons.is_empty()
    }

    /// Hands `record` to `out`, marked with the gaps that overlap `window`.
    #[inline]
    pub fn export(&mut self, record: &mut Record, window: Range<u64>, out: Emit) {
        if !self.overlap(window) {
            return out(record);
        }
        record.partial_reasons.0 |= self.answer.reasons.0;
        std::mem::swap(&mut record.missing_taps, &mut self.answer.taps);
        out(record);
        std::mem::swap(&mut record.missing_taps, &mut self.answer.taps);
    }

    fn work_out(&mut self, window: Range<u64>) {
        /// Narrows `range` to the side of `edge` on which `at` lies, and says whether that is the lower one.
        fn below(at: u64, edge: u64, range: &mut Range<u64>) -> bool {
            if at < edge {
                range.end = range.end.min(edge);
            } else {
                range.start = range.start.max(edge);
            }
            at < edge
        }
        let Answer { starts_us, ends_us, reasons, taps } = &mut self.answer;
        (*starts_us, *ends_us, *reasons) = (0..u64::MAX, 0..u64::MAX, PartialReasons::default());
        taps.clear();
        for gap in &self.gaps {
            if below(window.start, gap.end_us, starts_us) && !below(window.end, gap.start_us + 1, ends_us) {
                reasons.insert(if gap.tap.is_some() {
                    PartialReason::TapGap
                } else {
                    PartialReason::StateLost
                });
                taps.extend(gap.tap.filter(|tap| taps.last() != Some(tap)));
            }
        }
    }
}
