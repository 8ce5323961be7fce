//! Counts the segments of taps that share the packets out, against the union of what they have shown.

use crosstap_packet::Segment;
use crosstap_timing::ShortMicros;

use crate::seq::SegmentExt;
use crate::sequence::{SegmentContext, SeqCoverage, Stream};

/// The unit of a tap's lag.
const LAG_UNIT: ShortMicros = ShortMicros::from_millis(4);

/// A segment at one of those taps, which their union has just marked as seen.
#[derive(Clone, Copy)]
pub(super) struct ParallelSighting<'a> {
    pub(super) segment: &'a Segment,
    pub(super) coverage: SeqCoverage,
    /// Its own tap has shown nothing that follows it in sequence.
    pub(super) in_order_here: bool,
    /// It comes soon enough after the latest packet to be a copy.
    pub(super) timely: bool,
    /// It was sent after everything seen so far.
    pub(super) is_newest: bool,
}

impl ParallelSighting<'_> {
    /// Whether the packet may be the first transmission of bytes whose retransmission a faster clock showed first.
    pub(super) fn may_be_late_original(&self, union: &Stream) -> bool {
        self.coverage.repeated > 0
            && self.in_order_here
            && self.timely
            && !self.is_newest
            && union.counters().retransmissions_into_holes() > 0
            && self.segment.end() != union.next
    }

    /// Whether it fills a hole that only the taps' order has made.
    pub(super) fn fills_in_order(&self) -> bool {
        self.in_order_here && self.coverage.has_new_bytes() && self.coverage.repeated == 0
    }

    /// `lag` is how far its tap's stamps trail the leading one's. Returns whether that was too far to keep.
    pub(super) fn count(mut self, union: &mut Stream, lag: &mut u8, context: &SegmentContext) -> bool {
        let (now, mut is_too_far) = (self.segment.short_time(), false);
        // A hole's age is measured between two taps' clocks. Learn how far this one trails from the holes
        // that it fills in order, and take that off the age of the others.
        match &mut self.coverage.opener {
            Some(opener) if self.in_order_here => {
                *lag = u8::try_from((now - opener.time).min(context.lag) / LAG_UNIT).unwrap_or(u8::MAX);
            }
            Some(opener) => {
                is_too_far = *lag == u8::MAX;
                opener.time = (opener.time + LAG_UNIT * u32::from(*lag)).earlier(now);
            }
            None if self.is_newest => *lag = 0,
            None => {}
        }
        if self.may_be_late_original(union) {
            union.edit_counters(|counters| counters.repeats = counters.repeats.saturating_add(1));
        } else {
            let context = SegmentContext { newest: None, ..*context };
            union.count(self.segment, &self.coverage, self.in_order_here, &context);
        }
        is_too_far
    }
}
