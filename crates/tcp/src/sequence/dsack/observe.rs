//! Adds a connection's retransmissions and D-SACKs to its unmatched runs, and counts the matches.

use std::ops::Range;

use crosstap_packet::{Flags, Segment};

use super::{ResentRun, RunKind};
use crate::connection::{PairMut, SeenFlags};
use crate::seq::{SegmentExt, SeqNumber};

/// Stands in for the length of a D-SACK above a hole, which the slices of releases up to 0.6.0 lack.
const FULL_SEGMENT_BYTES: u32 = 1_460;

impl PairMut<'_> {
    /// Takes in the part of a segment that has just been counted as so many `repeats`, or else as a retransmission
    /// into a hole.
    #[cold]
    pub fn note_resent(&mut self, segment: &Segment, Range { start, end }: Range<SeqNumber>, repeats: u32) {
        if segment.flags.any(Flags::SYN) || !end.is_after(start) {
            return;
        }
        let kind = if repeats > 0 { RunKind::Repeat } else { RunKind::Fill };
        let run = ResentRun { start, end, count: repeats.max(1), kind, acked: None };
        if self.sender.stream.loss.try_append(run) {
            return;
        }
        let (reported, _) = self.sender.stream.loss.edit_unmatched(|unmatched| unmatched.add(run));
        self.peer.stream.edit_counters(|counters| counters.dsacks = counters.dsacks.saturating_add(reported));
    }

    /// Takes in a segment of which `count` repeats have just been counted as spurious. The stream stood at `next` before it.
    #[cold]
    pub fn note_needless(&mut self, segment: &Segment, next: SeqNumber, count: u32) {
        let (start, end) = (segment.seq(), segment.end().earlier(next));
        if segment.flags.any(Flags::SYN) || !end.is_after(start) {
            return;
        }
        let run = ResentRun { start, end, count, kind: RunKind::Needless, acked: None };
        let (unreported, _) = self.sender.stream.loss.edit_unmatched(|unmatched| unmatched.add(run));
        // An early clock has shown the D-SACKs of the others.
        let reported = count.saturating_sub(unreported);
        self.peer.stream.edit_counters(|counters| counters.dsacks = counters.dsacks.saturating_sub(reported));
    }

    /// Up to version 4, a repeat could count both as spurious and as reported, and the record took the larger count.
    pub fn separate_dsacks(&mut self) {
        let spurious = self.sender.stream.counters().spurious;
        self.peer.stream.edit_counters(|counters| counters.dsacks = counters.dsacks.saturating_sub(spurious));
    }

    /// Up to version 3, nothing says which bytes were repeated.
    pub fn note_unplaced_repeats(&mut self) {
        let (counters, next) = (self.sender.stream.counters(), self.sender.stream.next);
        let needless = counters.spurious.saturating_add(self.peer.stream.counters().dsacks);
        if let count @ 1.. = counters.repeats.saturating_sub(needless) {
            self.sender.stream.edit_counters(|counters| counters.unplaced = Some((count, next)));
        }
    }

    /// Matches a report that no listed repeat explains with such an earlier one. Returns how many it stands for.
    fn take_unplaced_repeats(&mut self, report: &ResentRun) -> u32 {
        let Some((count, end)) = self.peer.stream.counters().unplaced else { return 0 };
        let reported = Segment { seq: report.start.0, len: report.count, ..Segment::default() };
        if report.end.is_after(end) || self.peer.stream.loss.has_resent(&reported) {
            return 0;
        }
        let taken = self.peer.mss_towards(self.sender).segments_in(report.count).min(count);
        let left = Some((count - taken, end)).filter(|_| taken < count);
        self.peer.stream.edit_counters(|counters| counters.unplaced = left);
        taken
    }

    /// Takes in the bytes that one sighting of a D-SACK reports.
    pub(super) fn note_dsack(&mut self, Range { start, end }: Range<SeqNumber>) {
        if self.sender.has(SeenFlags::FALSE_SACK) {
            return;
        }
        let bytes = end - start;
        // A one-byte keep-alive draws a D-SACK too. One of a byte that has yet to be shown may be a FIN's.
        let was_resent = || self.peer.stream.loss.resent_up_to(start + bytes).is_some();
        if bytes <= 1
            && !was_resent()
            && !self.peer.has(SeenFlags::FIN)
            && self.peer.stream.next.is_after(start)
        {
            return;
        }
        let run = ResentRun { start, end, count: bytes, kind: RunKind::Report, acked: None };
        let (reported, is_unsure) = match self.take_unplaced_repeats(&run) {
            0 => self.peer.stream.loss.edit_unmatched(|unmatched| unmatched.add(run)),
            taken => (taken, false),
        };
        self.sender
            .stream
            .edit_counters(|counters| counters.dsacks = counters.dsacks.saturating_add(reported));
        self.sender.seen |= SeenFlags::OVERFLOW.only_if(is_unsure);
    }
}

pub(super) fn reported_bytes(segment: &Segment) -> Range<SeqNumber> {
    let (start, block) = (segment.sack_start(), segment.sack_end() - segment.sack_start());
    // Above the acknowledgement, the block ends where the SACK block does that holds the duplicate.
    let bytes = match segment.dsack_len() {
        _ if !segment.sack_end().is_after(segment.ack()) => block,
        Some(bytes) => block.min(bytes),
        None => block.min(FULL_SEGMENT_BYTES),
    };
    start..start + bytes
}
