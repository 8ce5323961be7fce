//! Sorts the retransmissions at one vantage in series by what they can say of its links.
//!
//! A retransmission is *selective* if the sender does not go on to resend all that followed it. Those later segments have
//! arrived. So every tap further on shows it out of order too, as a repeat or in a hole.

use crosstap_packet::Segment;

use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::SequenceCounters;
use crate::stored::{Stored, stored_struct};

/// What a vantage has repeated since the route last changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RepeatTally {
    /// The repeats that say nothing of its links.
    pub(super) left_out: u32,
    /// Those of them that were in flight when a link died.
    pub(super) stranded: u32,
    /// Its vantage was behind that link.
    pub(super) is_behind_cut: bool,
    /// A segment counts once, however many tries it takes.
    selective: u32,
    /// Those that may have been selective, but came before there was a tally.
    unsorted: u32,
    /// The latest run of `selective` ones, which may yet reach the newest byte.
    run: u32,
    run_end: Option<SeqNumber>,
    /// A bit for the hash of each `selective` segment.
    hashes: u64,
    /// The repeats in its vantage's count that only others have shown, or [`LATE`]. Route changes do not clear this...
    raised: u16,
    /// ...nor that it has [missed much](super::Vantages::misses_much).
    pub(super) was_partial: bool,
    /// The retries that are [due](super::Vantages::note_due_retry) at its vantage, and have not shown there.
    pub(super) due: u32,
    /// The end of the latest.
    due_end: Option<SeqNumber>,
}

/// The vantage has missed the direction's start, and so an unknown number of repeats.
const LATE: u16 = u16::MAX;

stored_struct!(RepeatTally { left_out, selective @ 4, unsorted @ 4, run @ 4, run_end @ 4, hashes @ 4, stranded @ 5, is_behind_cut @ 5, raised @ 6, was_partial @ 6, due @ 6, due_end @ 6 });

impl RepeatTally {
    /// Takes in what a vantage has counted alone. Of its repeats it is only known whether it `has_selective` ones.
    pub(super) fn start_with(&mut self, counters: &SequenceCounters, has_selective: bool) {
        self.selective = counters.late_fills().saturating_add(has_selective.into());
        self.unsorted = if has_selective { counters.repeats.saturating_sub(1) } else { 0 };
    }

    /// Takes in a frame with `count` retransmissions.
    pub(super) fn add(&mut self, segment: &Segment, count: u32, reaches_front: bool, was_resent: bool) {
        let earlier = if self.run_end == Some(segment.seq()) { self.run } else { 0 };
        let hash = 1 << (segment.seq.wrapping_mul(0x9e37_79b1) >> (u32::BITS - u64::BITS.ilog2()));
        let is_further_try = (was_resent && self.hashes & hash != 0)
            && self.run_end.is_some_and(|end| !segment.end().is_after(end));
        if reaches_front {
            (self.selective, self.run) = (self.selective.saturating_sub(earlier), self.run - earlier);
        } else if !is_further_try {
            (self.selective, self.hashes) = (self.selective.saturating_add(count), self.hashes | hash);
            (self.run, self.run_end) = (earlier.saturating_add(count), Some(segment.end()));
        }
    }

    /// A further try adds none while one is due, since the earlier may have been lost before the vantage.
    pub(super) fn await_retry(&mut self, segment: &Segment) {
        if self.due_end.is_none_or(|end| !end.is_after(segment.seq())) {
            (self.due, self.due_end) = (self.due.saturating_add(1), Some(segment.end()));
        }
    }

    pub(super) fn drop_due(&mut self, count: u32) {
        self.due = self.due.saturating_sub(count);
        self.due_end.take_if(|_| self.due == 0);
    }

    /// What is left of it after a route change, if a link `holds_flight` or not.
    pub(super) fn cleared(self, holds_flight: bool) -> RepeatTally {
        let RepeatTally { stranded, is_behind_cut, raised, was_partial, .. } = self;
        let kept = RepeatTally { raised, was_partial, ..RepeatTally::default() };
        if holds_flight { RepeatTally { stranded, is_behind_cut, ..kept } } else { kept }
    }

    pub(super) fn clear_balance(&mut self) {
        (self.raised, self.was_partial) = (0, false);
    }

    pub(super) fn raise(&mut self, repeats: u32) {
        self.raised = self.raised.saturating_add(repeats.try_into().unwrap_or(LATE));
    }

    pub(super) fn set_late(&mut self) {
        self.raised = LATE;
    }

    pub(super) fn is_late(&self) -> bool {
        self.raised == LATE
    }

    /// How many of its vantage's repeats it has not shown itself, if that is known.
    pub(super) fn repeats_not_shown(&self) -> Option<u32> {
        (!self.is_late()).then_some(self.raised.into())
    }

    pub(super) fn is_in_run(&self) -> bool {
        self.run > 0
    }

    pub(super) fn may_be_more_selective_than(&self, other: &RepeatTally) -> bool {
        self.selective.saturating_add(self.unsorted) > other.selective
    }
}
