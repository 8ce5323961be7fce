//! Takes in a sighting's SACK, however much of it was captured.

use crosstap_packet::{Marks, Segment, TapId};

use super::CutSacks;
use crate::connection::{HalfConnection, PairMut, SeenFlags};
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::dsack::observe::reported_bytes;
use crate::sequence::dsack::{ResentRun, RunKind};
use crate::sequence::{MAX_UNMERGED_BYTES, SegmentContext};

impl HalfConnection {
    #[inline(always)]
    fn cut_sacks(&self) -> CutSacks {
        self.stream.loss.boxed().map_or_else(CutSacks::default, |boxed| boxed.cut_sacks)
    }

    fn edit_cut_sacks(&mut self, edit: impl FnOnce(&mut CutSacks)) {
        self.stream.loss.edit(|boxed| edit(&mut boxed.cut_sacks));
    }

    /// How many of its acknowledgements may have reported repeats unseen.
    pub fn hidden_dsacks(&self) -> u32 {
        self.cut_sacks().doubts
    }

    /// Whether any SACK at another tap may clear its doubts.
    #[inline(always)]
    pub fn awaits_whole_sack(&self) -> bool {
        let cut = self.cut_sacks();
        cut.doubts > 0 && cut.blockless.is_some() && cut.whole_at.is_none() && self.vantages.is_some()
    }

    fn unreported_repeats(&self) -> impl Iterator<Item = ResentRun> {
        self.stream.loss.runs().filter(|run| run.kind == RunKind::Repeat)
    }

    /// Whether a run of repeats that no D-SACK has reported starts at `seq`.
    pub fn has_repeat_from(&self, seq: SeqNumber) -> bool {
        self.unreported_repeats().any(|run| run.start == seq)
    }

    fn has_unreported_repeat_at(&self, seq: SeqNumber) -> bool {
        self.unreported_repeats().any(|run| run.overlaps(seq, seq + 1))
    }

    /// Whether the peer's segment reports a repeat that has not been reported yet.
    pub fn is_owed(&self, report: &Segment) -> bool {
        let start = report.sack_start();
        let is_its_repeat = |run: ResentRun| {
            matches!(run.kind, RunKind::Repeat | RunKind::Needless) && run.overlaps(start, start + 1)
        };
        report.marks.any(Marks::DSACK) && self.stream.loss.runs().any(is_its_repeat)
    }
}

impl PairMut<'_> {
    /// Takes in a sighting with a SACK, or one that [may hide one](super::may_hide_dsack). Of a packet's sightings, only one
    /// `is_heard`.
    #[cold]
    pub fn note_sack(&mut self, tap: TapId, segment: &Segment, is_heard: bool, context: &SegmentContext) {
        let (cut, place) = (self.sender.cut_sacks(), (tap, segment.ttl));
        let has_block = segment.sack_start != segment.sack_end;
        let is_whole =
            has_block && (segment.marks.any(Marks::DSACK) || !segment.marks.any(Marks::OPTIONS_CUT));
        let shows_more =
            is_whole && cut.blockless.is_some() && (cut.doubts > 0 || segment.marks.any(Marks::DSACK));
        let is_series =
            self.sender.vantages.as_ref().is_some_and(|own| own.in_series() && !own.has_duplicates());
        let is_heard = match cut.whole_at {
            Some((tap, ttl)) if is_series && self.sender.has_vantage(tap, ttl) => place == (tap, ttl),
            None if is_series && shows_more && !is_heard && tap != self.sender.tap => {
                self.sender
                    .edit_cut_sacks(|cut| (cut.whole_at, cut.doubts, cut.open) = (Some(place), 0, None));
                true
            }
            _ => is_heard,
        };
        if !is_heard {
            return;
        }
        match segment.marks.any(Marks::DSACK) {
            true if has_block => self.note_whole_dsack(segment),
            true => self.note_left_edge(segment),
            false if segment.marks.any(Marks::OPTIONS_CUT) => self.note_hidden_dsack(segment, context),
            false => {}
        }
    }

    /// The left edge at another tap may have counted for its first segment.
    fn note_whole_dsack(&mut self, segment: &Segment) {
        let (cut, mut bytes) = (self.sender.cut_sacks(), reported_bytes(segment));
        let may_be_taken = segment.ack().is_after(bytes.start)
            && cut.blockless.is_some_and(|ack| !segment.ack().is_after(ack));
        if cut.taken > 0 && cut.whole_at.is_some() && may_be_taken {
            self.sender.edit_cut_sacks(|cut| cut.taken -= 1);
            let is_next = |run: &ResentRun| run.start.is_within(bytes.start, bytes.end);
            let next =
                self.peer.unreported_repeats().filter(is_next).min_by_key(|run| run.start - bytes.start);
            bytes.start = next.map_or(bytes.end, |run| run.start);
        }
        if bytes.start != bytes.end {
            self.note_dsack(bytes);
        }
    }

    /// Where the resent segment at `start` ends, at `limit` at the latest. An early clock shows its report first.
    fn first_segment_end(&self, start: SeqNumber, limit: SeqNumber) -> SeqNumber {
        let is_its = |run: &ResentRun| run.kind != RunKind::Report && run.overlaps(start, start + 1);
        let run = self.peer.stream.loss.runs().find(is_its);
        limit.earlier(start + run.map_or(MAX_UNMERGED_BYTES, |run| run.segment_len()))
    }

    fn note_left_edge(&mut self, segment: &Segment) {
        let (start, ack) = (segment.sack_start(), segment.ack());
        let end = self.first_segment_end(start, ack);
        self.note_dsack(start..end);
        // The receiver may have merged the next repeat with this one.
        let open = Some(end).filter(|&end| ack.is_after(end) && self.peer.has_unreported_repeat_at(end));
        self.sender.edit_cut_sacks(|cut| {
            let left = cut.doubts.saturating_sub((cut.open == Some(start)).into());
            (cut.doubts, cut.open) = (left.saturating_add(open.is_some().into()), open);
            (cut.taken, cut.blockless) = (cut.taken.saturating_add(1), Some(ack));
        });
    }

    fn note_hidden_dsack(&mut self, segment: &Segment, context: &SegmentContext) {
        let (start, ack) = (segment.sack_start(), segment.ack());
        // The receiver lacks the segment that it asks for. An early clock shows a report before its repeat.
        let may_be_reported = |run: ResentRun| run.count > 1 || !run.overlaps(ack, ack + 1);
        let is_doubt = match segment.marks.any(Marks::SACK) {
            true if start != ack => self.peer.has_unreported_repeat_at(start),
            true if !context.clocks_agree => true,
            false if (self.sender.seen | self.peer.seen).contains(SeenFlags::TIMESTAMPS) => false,
            _ => self.peer.unreported_repeats().any(may_be_reported),
        };
        if is_doubt {
            let blockless = (segment.sack_start == segment.sack_end).then_some(ack);
            self.sender.edit_cut_sacks(|cut| {
                (cut.doubts, cut.blockless) = (cut.doubts.saturating_add(1), blockless.or(cut.blockless));
            });
        }
    }
}
