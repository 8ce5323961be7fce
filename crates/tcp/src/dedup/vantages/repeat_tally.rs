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
}

stored_struct!(RepeatTally { left_out, selective @ 4, unsorted @ 4, run @ 4, run_end @ 4, hashes @ 4, stranded @ 5, is_behind_cut @ 5 });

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

    pub(super) fn clear_but_stranded(&mut self) {
        *self = RepeatTally {
            stranded: self.stranded,
            is_behind_cut: self.is_behind_cut,
            ..RepeatTally::default()
        };
    }

    pub(super) fn is_in_run(&self) -> bool {
        self.run > 0
    }

    pub(super) fn may_be_more_selective_than(&self, other: &RepeatTally) -> bool {
        self.selective.saturating_add(self.unsorted) > other.selective
    }
}
