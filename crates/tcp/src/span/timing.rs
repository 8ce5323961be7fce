//! Shows the timing every packet of a span that may concern it, with the peer as it stood then.
//!
//! One direction is cast as the sender of data, and the other as the sender of ACKs. A packet that is out of its role is
//! always shown, so each search has few terms. And each role has its own branches for the processor to predict.

use std::hint::select_unpredictable as select;

use crosstap_packet::batch::{Column, WIDTH};
use crosstap_packet::{Flags, Segment, Side};
use fearless_simd::prelude::*;
use fearless_simd::u32x16;

use super::{Span, Way, class};
use crate::Rules;
use crate::connection::{FullState, HalfConnection, PairMut, SeenFlags};
use crate::rtt::{BULK_BYTES, Wake, is_midstream};
use crate::sequence::SWEEP_BITS;

impl FullState {
    /// It leaves each direction's numbers, bytes and time at some moment of the span.
    #[inline(always)]
    pub(super) fn time_span<S: Simd>(&mut self, span: &Span<S>, [low, high]: &[Way; 2], rules: &Rules) {
        let sent = |way: &Way| span.bytes(way.lead().start, way.lead().end);
        // Of a connection that is seen one way, the lane of ACKs must not be cast as data.
        let is_high = (sent(high), low.lead().len()) > (sent(low), high.lead().len());
        let (side, data_way, ack_way) = select(is_high, (Side::High, high, low), (Side::Low, low, high));
        let PairMut { sender: data, peer: acks, rtt, .. } = self.pair_mut(side);
        let (mut data_view, mut ack_view) =
            (View::of(span, data_way, data, acks), View::of(span, ack_way, acks, data));
        let (mut data_at, mut ack_at) = (data_way.timed, ack_way.timed);
        loop {
            let (is_data, order);
            let ack_wake = acks.wake(data, data_view.is_bulk);
            if data.sample.is_free() {
                // The next data starts a sample, so it needs no search.
                let data_order = span.order(data_at).min(span.limit);
                ack_at = span.next_waking_ack(ack_at, data_order, ack_wake);
                order = span.order(ack_at).min(data_order);
                is_data = order == data_order;
            } else {
                let ack_next = span.next_waking_ack(ack_at, span.limit, ack_wake);
                let ack_order = span.order(ack_next).min(span.limit);
                data_at = span.next_waking_data(data_at, ack_order, data.wake(acks, ack_view.is_bulk));
                is_data = span.order(data_at) < ack_order;
                if is_data {
                    order = span.order(data_at);
                    ack_at = span.seek(ack_at, order);
                } else {
                    (order, ack_at) = (ack_order, ack_next);
                }
            }
            if order == span.limit {
                return;
            }
            if is_data {
                ack_view.show(span, acks, ack_at, order);
                PairMut { side, sender: data, peer: acks, rtt }.time_slot(span, data_at, rules);
                data_at += 1;
            } else {
                data_view.show(span, data, data_at, order);
                PairMut { side: side.other(), sender: acks, peer: data, rtt }.time_slot(span, ack_at, rules);
                ack_at += 1;
            }
        }
    }
}

/// Makes a direction look as it did at some moment of a span, in every field that the timing reads of a peer.
struct View<'a> {
    way: &'a Way,
    /// It sends in bulk by the span's end.
    is_bulk: bool,
    /// The timing asks only whether its bytes exceed [`BULK_BYTES`]. Until they do, those of the copies count too.
    counts_copies: bool,
    /// The place in its timed lane does not tell all.
    needs_search: bool,
    /// Where the last search of the leading lane ended.
    lead_next: usize,
    is_midstream: bool,
    /// Its bytes, less its position.
    bytes: u64,
}

impl<'a> View<'a> {
    #[inline(always)]
    fn of<S: Simd>(span: &Span<S>, way: &'a Way, sender: &HalfConnection, peer: &HalfConnection) -> View<'a> {
        let bytes: u32 = way.parts().iter().map(|part| span.bytes(part.start, part.end)).sum();
        let is_bulk = sender.sighted_bytes.saturating_add(bytes.into()) > BULK_BYTES;
        let counts_copies = is_bulk & (sender.sighted_bytes <= BULK_BYTES) & !way.followers().is_empty();
        View {
            way,
            is_bulk,
            counts_copies,
            needs_search: counts_copies | (way.timed != way.lead().start),
            lead_next: way.lead().start,
            is_midstream: is_midstream(sender, peer),
            bytes: sender.sighted_bytes.wrapping_sub(span.get(Column::End, way.lead().start - 1).into()),
        }
    }

    /// Shows the moment just before the packet of `order`. `next` is the first slot after it in the timed lane.
    #[inline(always)]
    fn show<S: Simd>(&mut self, span: &Span<S>, peer: &mut HalfConnection, mut next: usize, order: u32) {
        let mut bytes = self.bytes;
        if self.needs_search {
            std::hint::cold_path();
            next = span.seek(self.lead_next, order);
            self.lead_next = next;
            for part in self.way.followers().iter().filter(|_| self.counts_copies) {
                bytes = bytes.wrapping_add(span.bytes(part.start, span.seek(part.start, order)).into());
            }
        }
        peer.stream.next.0 = span.get(Column::End, next - 1);
        peer.ack.0 = span.get(Column::Ack, next - 1);
        peer.sighted_bytes = bytes.wrapping_add(peer.stream.next.0.into());
        if self.is_midstream {
            peer.last_us = span.time_us(next - 1);
            peer.ts_val.0 =
                select(peer.has(SeenFlags::TIMESTAMPS), span.get(Column::TsVal, next - 1), peer.ts_val.0);
        }
    }
}

impl PairMut<'_> {
    #[inline(always)]
    fn time_slot<S: Simd>(&mut self, span: &Span<S>, slot: usize, rules: &Rules) {
        // Its class has proved these flags and this length. Saying so lets the compiler drop the rules for others.
        let segment = span.segment(slot);
        let segment =
            Segment { sender: self.side, flags: Flags::ACK, len: segment.len % (1 << SWEEP_BITS), ..segment };
        let silence_us = span.time_us(slot) - span.time_us(slot - 1);
        self.time_ordinary(&segment, span.get(Column::Notes, slot) & class::ACK_PAST, silence_us, rules);
    }
}

impl<S: Simd> Span<'_, S> {
    /// The first slot from `slot` on that `wake` names or that reaches `limit`, in a lane that mostly has pure ACKs.
    #[inline(always)]
    fn next_waking_ack(&self, mut slot: usize, limit: u32, wake: Wake) -> usize {
        use class::*;
        let echoes = select(wake.classes & ECHO_PAST != 0, ADVANCE_PLAIN, 0);
        let classes = wake.classes & !ECHO_PAST | DATA | ADVANCE_SACK | DUPLICATE | echoes;
        loop {
            let short = (self.load(Column::Ack, slot) - wake.ack.0) & ACK_PAST;
            if let Some(found) = self.find(slot, limit, classes, short) {
                return found;
            }
            slot += WIDTH;
        }
    }

    /// The same in a lane that mostly has data and acknowledges nothing new.
    #[inline(always)]
    fn next_waking_data(&self, mut slot: usize, limit: u32, wake: Wake) -> usize {
        use class::*;
        let classes = wake.classes | ACK_PAST | ECHOABLE | ADVANCE_PLAIN | ADVANCE_SACK | DUPLICATE;
        loop {
            let short = (((self.load(Column::End, slot) - wake.end.0) >> 1) & DATA_PAST)
                | ((self.load(Column::TsEcr, slot) - wake.stamp) & ECHO_PAST);
            if let Some(found) = self.find(slot, limit, classes, short) {
                return found;
            }
            slot += WIDTH;
        }
    }

    /// Searches one vector. `short` has the classes whose thresholds each packet falls short of.
    #[inline(always)]
    fn find(&self, slot: usize, limit: u32, classes: u32, short: u32x16<S>) -> Option<usize> {
        let wakes = (self.load(Column::Notes, slot) & !short & classes).simd_ne(0);
        let found = (wakes | self.load(Column::Order, slot).simd_ge(limit)).to_bitmask();
        (found != 0).then(|| slot + found.trailing_zeros() as usize)
    }
}
