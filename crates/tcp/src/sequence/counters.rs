//! Counts a direction's retransmissions, reordered segments and zero windows.

use crosstap_packet::{Flags, Marks, Segment};

use super::cause::{Cause, Overtaken};
use super::context::SegmentContext;
use super::coverage::SeqCoverage;
use super::old_repeats::OldRepeats;
use crate::dedup::same_tap::LATE_COPY_DELAY;
use crate::seq::{SegmentExt, SeqNumber};
use crate::stored::{Stored, stored_struct};

/// Counts of everything but ordinary segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SequenceCounters {
    pub retransmissions: u32,
    /// The retransmitted segments whose bytes had been seen before. The others filled a hole.
    pub repeats: u32,
    /// The repeats whose bytes had been acknowledged.
    pub spurious: u32,
    /// The repeats that no acknowledgement asked for, spurious ones included. Counted while the receiver
    /// seems to lack SACK.
    pub unrequested: u32,
    /// Where the current run of retransmissions would continue, as a `run_mark`. Kept only where
    /// `unrequested` depends on it.
    pub(super) run: Option<u32>,
    pub reordered: u32,
    pub unclassified: u32,
    /// Repeats of the other direction that its D-SACKs reported to have arrived twice (RFC 2883, section 4), and
    /// that are not among its `spurious` ones.
    pub dsacks: u32,
    pub zero_windows: u32,
    pub retransmitted_bytes: u64,
    pub repeated_bytes: u64,
    /// The repeats that may as well have been copies or whose frame has an unknown number of segments, and where the
    /// latest possible copy ended.
    pub doubtful: u32,
    pub(super) doubtful_end: SeqNumber,
    pub old: OldRepeats,
    /// The retransmissions that two taps may each have added, if one of them shows only samples.
    pub maybe_twice: u32,
    /// The retransmissions that are [rests](super::rests). They count neither as repeats nor as filling a hole.
    pub rests: u32,
    /// The latest acknowledgement that came again with a closed window, as the answer to a probe does.
    pub probed: Option<SeqNumber>,
    /// The repeats that a state of version 3 or earlier had counted without their place and that no D-SACK has reported,
    /// and where its stream stood.
    pub(super) unplaced: Option<(u32, SeqNumber)>,
}

stored_struct!(SequenceCounters {
    retransmissions,
    repeats,
    spurious,
    unrequested,
    run,
    reordered,
    unclassified,
    dsacks,
    zero_windows,
    retransmitted_bytes,
    repeated_bytes,
    doubtful @ 4,
    doubtful_end @ 4,
    maybe_twice @ 4,
    rests @ 5,
    probed @ 5,
    unplaced @ 5,
    old @ 6
});

/// A maximum segment size in four bits, rounded up. It only serves to count the segments in a merged frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mss(pub u8);

impl Mss {
    pub(super) const UNIT: u16 = 100;
    pub const ETHERNET: Mss = Mss(15);

    pub fn of(bytes: u16) -> Mss {
        Mss(if bytes <= Mss::ETHERNET.bytes() { bytes.div_ceil(Mss::UNIT) as u8 } else { 0 })
    }

    pub fn bytes(self) -> u16 {
        u16::from(self.0) * Mss::UNIT
    }

    pub fn segments_in(self, bytes: u32) -> u32 {
        if self.0 == 0 { 1 } else { bytes.div_ceil(self.bytes().into()).max(1) }
    }
}

impl SequenceCounters {
    /// Whether [`SequenceCounters::count`] might find anything to count.
    #[inline]
    pub fn concerns(segment: &Segment, coverage: &SeqCoverage) -> bool {
        coverage.is_old() || is_zero_window(segment)
    }

    /// `in_order_here` says that the segment's own tap saw it in sequence, whatever other taps saw.
    /// `next` is the stream's `next`.
    pub(super) fn count(
        &mut self,
        segment: &Segment,
        coverage: &SeqCoverage,
        next: SeqNumber,
        in_order_here: bool,
        context: &SegmentContext,
    ) {
        add(&mut self.zero_windows, is_zero_window(segment).into());

        let old_bytes = coverage.repeated.saturating_add(coverage.filled).min(segment.len);
        self.repeated_bytes = self.repeated_bytes.saturating_add(coverage.repeated_bytes(segment).into());
        let may_be_original = context.was_resent && self.retransmissions_into_holes() > 0;
        let overtaken =
            context.newest.and_then(|newest| Overtaken::of(segment, &newest, context.rtt, may_be_original));
        let is_acked = context.ack_is_timely && context.ack.is_some_and(|ack| !segment.end().is_after(ack));
        let cause = match coverage.opener {
            _ if coverage.is_probe => return,
            _ if coverage.is_held_up => Cause::Unknown,
            _ if context.is_rest && coverage.is_old() => {
                add(&mut self.rests, 1);
                Cause::Retransmitted
            }
            // A sender may join a lost segment with those after it, which need not have been lost.
            _ if coverage.repeated > 0
                && coverage.starts_in_hole
                && !is_acked
                && context.mss.segments_in(old_bytes) == 1 =>
            {
                Cause::Retransmitted
            }
            _ if coverage.repeated > 0 => {
                let segments = context.mss.segments_in(coverage.repeated_bytes(segment));
                add(&mut self.rests, context.merged_rests.min(segments));
                let segments = segments.saturating_sub(context.merged_rests);
                // A delayed original repeats the bytes of its own retransmission, which has been counted
                // already.
                let is_original = may_be_original
                    && overtaken == Some(Overtaken::ByARoundTrip)
                    && self.retransmissions_into_holes() >= segments;
                add(&mut self.repeats, segments);
                // The later copies of a run have newer headers than its first.
                if context.may_be_copy || (self.doubtful > 0 && segment.seq() == self.doubtful_end) {
                    add(&mut self.doubtful, segments);
                    self.doubtful_end = segment.end();
                    self.old.take(segment, context.may_be_copy);
                }
                // No timer is this short, so such a SYN was sent before the one ahead of it reached the tap. A
                // TTL of zero marks a round that the compact state plays back.
                let is_queued =
                    segment.flags.any(Flags::SYN) && segment.ttl != 0 && context.silence <= LATE_COPY_DELAY;
                // If another tap has shown its answer, that one's [echo](super::syn_acks) has decided.
                let is_echoed = segment.flags.any(Flags::ACK)
                    && segment.marks.any(Marks::TIMESTAMPS)
                    && context.origin.ts_val.is_some_and(|newest| !segment.ts_val().is_after(newest))
                    && context.ack == Some(segment.end());
                let is_spurious = (is_queued && !is_echoed) || is_original || is_acked;
                if is_spurious {
                    add(&mut self.spurious, segments);
                }
                if context.peer_lacks_sack
                    && (is_spurious || self.is_unrequested(segment, next - coverage.ahead, context))
                {
                    add(&mut self.unrequested, segments);
                }
                if is_original { Cause::Reordered } else { Cause::Retransmitted }
            }
            // In a split handshake, the server's ACK comes first and may carry the number after its SYN.
            Some(_)
                if segment.flags.any(Flags::SYN)
                    && !segment.flags.any(Flags::ACK)
                    && segment.end() == next =>
            {
                return;
            }
            Some(_) if context.is_recut && coverage.precedes_hole => Cause::Retransmitted,
            Some(opener) => match Cause::by_headers(segment, &opener) {
                Some(Cause::Retransmitted) => Cause::Retransmitted,
                // Clocks and path lengths differ between taps, so their relative order proves nothing.
                _ if in_order_here => return,
                Some(cause) => cause,
                None => match Cause::by_age(segment, &opener, context.rtt, self.reordered > 0) {
                    // The receiver has these bytes, so they were not lost.
                    Cause::Retransmitted if is_acked && context.clocks_agree && context.ack_has_one_clock => {
                        Cause::Unknown
                    }
                    cause => cause,
                },
            },
            None => return,
        };
        let segments = context.mss.segments_in(old_bytes);
        match cause {
            Cause::Retransmitted => {
                self.count_retransmissions(segments, old_bytes.into());
                add(&mut self.doubtful, if context.mss.is_guessed() { segments } else { 0 });
                let end = segment.end();
                self.run = (context.peer_lacks_sack && !context.clocks_agree && end != next)
                    .then(|| run_mark(end, next));
                add(&mut self.reordered, if overtaken.is_some() { segments } else { 0 });
            }
            Cause::Reordered => add(&mut self.reordered, segments),
            Cause::Unknown => add(&mut self.unclassified, segments),
        }
    }

    /// Without SACK a receiver can only ask for the segment at its acknowledgement. After a timeout the
    /// sender goes on from there through all that it had sent, whether that arrived or not. If the clocks
    /// disagree, the acknowledgement is from another moment, and only the start of such a run is believed.
    fn is_unrequested(&self, segment: &Segment, next: SeqNumber, context: &SegmentContext) -> bool {
        let is_awaited = context.ack.is_some_and(|ack| ack - segment.seq() < segment.seq_len());
        let goes_on = self.run == Some(run_mark(segment.seq(), next));
        !is_awaited && (context.clocks_agree || goes_on)
    }

    pub fn count_retransmissions(&mut self, segments: u32, bytes: u64) {
        add(&mut self.retransmissions, segments);
        self.retransmitted_bytes = self.retransmitted_bytes.saturating_add(bytes);
    }

    /// Adds retransmissions of so many `bytes` that only another tap has shown, or takes them back.
    pub fn add_unshown(&mut self, count: i32, bytes: u32, is_repeat: bool) {
        let bytes = i64::from(count) * i64::from(bytes);
        self.retransmissions = self.retransmissions.saturating_add_signed(count);
        self.retransmitted_bytes = self.retransmitted_bytes.saturating_add_signed(bytes);
        if is_repeat {
            self.repeats = self.repeats.saturating_add_signed(count);
            self.repeated_bytes = self.repeated_bytes.saturating_add_signed(bytes);
        }
    }

    /// Takes back repeats of so many `bytes` in all. Negative ones are added.
    pub fn take_back_repeats(&mut self, count: i64, bytes: i64) {
        if count != 0 {
            let lower = |own: u32| i64::from(own).saturating_sub(count).clamp(0, u32::MAX.into()) as u32;
            (self.retransmissions, self.repeats) = (lower(self.retransmissions), lower(self.repeats));
            self.retransmitted_bytes = self.retransmitted_bytes.saturating_sub_signed(bytes);
        }
    }

    pub(super) fn is_saturated(&self) -> bool {
        [self.retransmissions, self.repeats, self.reordered, self.unclassified, self.zero_windows]
            .contains(&u32::MAX)
    }

    /// Retransmitted segments whose first transmission was not seen.
    pub fn retransmissions_into_holes(&self) -> u32 {
        self.retransmissions.saturating_sub(self.repeats).saturating_sub(self.rests)
    }

    /// The segments that filled a hole, and are not known to have been reordered.
    pub fn late_fills(&self) -> u32 {
        self.retransmissions_into_holes().saturating_add(self.unclassified)
    }

    /// Whether it has more segments that may have been retransmitted.
    #[inline]
    pub fn has_more_resent_than(&self, other: &SequenceCounters) -> bool {
        self.retransmissions > other.retransmissions
            || self.unclassified > other.unclassified
            || self.repeats > other.repeats
    }

    /// Raises each count to `other`'s. Taps in series see the same events, so the best view wins.
    pub fn raise_to(&mut self, other: &SequenceCounters) {
        *self = SequenceCounters {
            retransmissions: self.retransmissions.max(other.retransmissions),
            repeats: self.repeats.max(other.repeats),
            spurious: self.spurious.max(other.spurious),
            unrequested: self.unrequested.max(other.unrequested),
            run: self.run,
            reordered: self.reordered.max(other.reordered),
            unclassified: self.unclassified.max(other.unclassified),
            dsacks: self.dsacks,
            zero_windows: self.zero_windows.max(other.zero_windows),
            retransmitted_bytes: self.retransmitted_bytes.max(other.retransmitted_bytes),
            repeated_bytes: self.repeated_bytes.max(other.repeated_bytes),
            doubtful: self.doubtful.max(other.doubtful),
            doubtful_end: self.doubtful_end,
            old: self.old.max(other.old),
            maybe_twice: self.maybe_twice,
            rests: self.rests.max(other.rests),
            probed: self.probed,
            unplaced: self.unplaced,
        };
    }
}

/// A run's position and the stream's `next` in one number, so that new data ends the run.
fn run_mark(seq: SeqNumber, next: SeqNumber) -> u32 {
    seq.0.wrapping_add(next.0)
}

fn add(count: &mut u32, more: u32) {
    *count = count.saturating_add(more);
}

#[inline]
pub fn is_zero_window(segment: &Segment) -> bool {
    segment.window == 0 && !segment.flags.any(Flags::RST)
}
