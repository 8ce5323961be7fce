//! The counts of segments that are out of the ordinary.

use crosstap_packet::{Flags, Marks, Segment};

use super::cause::{Cause, Overtaken};
use super::early_run::EarlyRun;
use super::stream::{Context, Coverage};
use crate::dedup::same_tap::LATE_COPY_US;
use crate::seq::{SegmentExt, SeqNumber};
use crate::stored::{Stored, stored_struct};
use crate::stretch::Merged;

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
    pub(super) early_run: Option<EarlyRun>,
    pub reordered: u32,
    pub unclassified: u32,
    /// D-SACKs sent (RFC 2883, section 4). Each reports a segment of the other direction that arrived twice.
    pub dsacks: u32,
    pub zero_windows: u32,
    pub retransmitted_bytes: u64,
    pub repeated_bytes: u64,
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
    early_run @ 3
});

/// A maximum segment size in four bits, rounded up. It only serves to count the segments in a merged frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mss(pub u8);

impl Mss {
    const UNIT: u16 = 100;

    pub fn of(bytes: u16) -> Mss {
        Mss(if bytes <= 15 * Mss::UNIT { bytes.div_ceil(Mss::UNIT) as u8 } else { 0 })
    }

    pub fn bytes(self) -> u16 {
        u16::from(self.0) * Mss::UNIT
    }

    /// How many segments it took to send `bytes` of a frame's payload.
    fn segments_in(self, bytes: u32, frame: &Segment) -> u32 {
        let least = if frame.is_followers() { frame.count_in(bytes) } else { 1 };
        if self.0 == 0 { least } else { bytes.div_ceil(self.bytes().into()).max(least) }
    }
}

impl SequenceCounters {
    /// Whether [`SequenceCounters::count`] might find anything to count.
    #[inline]
    pub fn concerns(segment: &Segment, coverage: &Coverage) -> bool {
        coverage.is_old() || is_zero_window(segment) || segment.marks.any(Marks::DSACK)
    }

    /// `in_order_here` says that the segment's own tap saw it in sequence, whatever other taps saw.
    /// `next` is the stream's `next`.
    pub(super) fn count(
        &mut self,
        segment: &Segment,
        coverage: &Coverage,
        next: SeqNumber,
        in_order_here: bool,
        context: &Context,
    ) {
        add(&mut self.zero_windows, is_zero_window(segment).into());
        // A one-byte keep-alive draws a D-SACK too.
        let reports_segment = segment.sack_end() - segment.sack_start() > 1 || context.peer_finished;
        add(&mut self.dsacks, (segment.marks.any(Marks::DSACK) && reports_segment).into());

        // Followers that fill a hole in their own tap's order are originals, even if the last of them are repeats.
        let is_resent = |opener| Cause::by_headers(segment, &opener) == Some(Cause::Retransmitted);
        let fills_in_order =
            segment.is_followers() && in_order_here && !coverage.opener.is_some_and(is_resent);
        let filled = if fills_in_order { 0 } else { coverage.filled };
        let old_bytes = coverage.repeated.saturating_add(filled).min(segment.len);
        self.repeated_bytes = self.repeated_bytes.saturating_add(coverage.repeated_bytes(segment).into());
        let overtaken = context.newest.and_then(|newest| Overtaken::of(segment, &newest, context.rtt));
        let cause = match coverage.opener {
            _ if coverage.is_probe => return,
            _ if coverage.repeated > 0 => {
                let segments = context.mss.segments_in(coverage.repeated_bytes(segment), segment);
                // A delayed original repeats the bytes of its own retransmission, which has been counted
                // already.
                let is_original = overtaken == Some(Overtaken::ByARoundTrip)
                    && self.retransmissions_into_holes() >= segments;
                add(&mut self.repeats, segments);
                // No timer is this short, so such a SYN was sent before the one ahead of it reached the tap. A
                // TTL of zero marks a round that the compact state plays back.
                let is_queued =
                    segment.flags.any(Flags::SYN) && segment.ttl != 0 && context.silence_us <= LATE_COPY_US;
                let spurious = match context.ack.filter(|_| context.ack_is_timely) {
                    _ if is_queued => segments,
                    Some(ack) if !segment.end().is_after(ack) => segments,
                    Some(ack) if segment.is_followers() && ack.is_after(segment.seq()) => {
                        segment.count_in(ack - segment.seq()).min(segments)
                    }
                    _ => 0,
                };
                add(&mut self.spurious, spurious);
                if context.peer_lacks_sack {
                    let unrequested = self.unrequested_of(segments, segment, next - coverage.ahead, context);
                    add(&mut self.unrequested, unrequested.max(spurious));
                    if segment.is_followers() && context.ack_is_timely && unrequested > 0 {
                        self.early_run = EarlyRun::of(segment, segments, spurious);
                    }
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
            Some(opener) => match Cause::by_headers(segment, &opener) {
                Some(Cause::Retransmitted) => Cause::Retransmitted,
                // Clocks and path lengths differ between taps, so their relative order proves nothing.
                _ if in_order_here => return,
                Some(cause) => cause,
                None => Cause::by_age(segment, &opener, context.rtt, self.reordered > 0),
            },
            None => return,
        };
        let segments = context.mss.segments_in(old_bytes, segment);
        match cause {
            Cause::Retransmitted => {
                self.count_retransmissions(segments, old_bytes.into());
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
    fn unrequested_of(&self, segments: u32, segment: &Segment, next: SeqNumber, context: &Context) -> u32 {
        let is_awaited = context.ack.is_some_and(|ack| ack - segment.seq() < segment.span());
        let goes_on = self.run == Some(run_mark(segment.seq(), next));
        match () {
            _ if !(context.clocks_agree || goes_on) => 0,
            _ if is_awaited && segment.is_followers() => segments - 1,
            _ if is_awaited => 0,
            _ => segments,
        }
    }

    pub fn count_retransmissions(&mut self, segments: u32, bytes: u64) {
        add(&mut self.retransmissions, segments);
        self.retransmitted_bytes = self.retransmitted_bytes.saturating_add(bytes);
    }

    /// Retransmitted segments whose first transmission was not seen.
    pub fn retransmissions_into_holes(&self) -> u32 {
        self.retransmissions.saturating_sub(self.repeats)
    }

    /// Raises each count to `other`'s. Taps in series see the same events, so the best view wins.
    pub fn raise_to(&mut self, other: &SequenceCounters) {
        *self = SequenceCounters {
            retransmissions: self.retransmissions.max(other.retransmissions),
            repeats: self.repeats.max(other.repeats),
            spurious: self.spurious.max(other.spurious),
            unrequested: self.unrequested.max(other.unrequested),
            run: self.run,
            early_run: self.early_run,
            reordered: self.reordered.max(other.reordered),
            unclassified: self.unclassified.max(other.unclassified),
            dsacks: self.dsacks.max(other.dsacks),
            zero_windows: self.zero_windows.max(other.zero_windows),
            retransmitted_bytes: self.retransmitted_bytes.max(other.retransmitted_bytes),
            repeated_bytes: self.repeated_bytes.max(other.repeated_bytes),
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
