//! Gives the RTT rules each packet of a train that may concern them, with the peer's state as it stood at that packet.
//!
//! One direction is cast as the sender of data, and the other as the sender of ACKs. A packet that is out of its role is
//! always shown, so each search has few terms. And each role has its own branches for the processor to predict.

use std::hint::select_unpredictable as select;

use crosstap_packet::batch::{Column, WIDTH};
use crosstap_packet::{Flags, Segment, Side};
use crosstap_timing::CaptureTime;
use fearless_simd::prelude::*;
use fearless_simd::u32x16;

use super::{DirectionPackets, LanePackets, Train, class};
use crate::Rules;
use crate::connection::{FullState, HalfConnection, PairMut, SeenFlags};
use crate::rtt::Wake;
use crate::seq::SeqNumber;
use crate::sequence::SWEEP_BITS;

impl FullState {
    /// Times a train's packets. That leaves each direction's numbers and time at some moment of the train.
    #[inline(always)]
    pub(super) fn time_train<S: Simd, const PARTS: usize>(
        &mut self,
        train: &mut Train<S>,
        [low, high]: &[DirectionPackets<PARTS>; 2],
        rules: &Rules,
    ) {
        let sent = |way: &DirectionPackets<PARTS>| train.bytes(way.lead().start, way.lead().end);
        // Of a connection that is seen one way, the lane of ACKs must not be cast as data.
        let is_high = (sent(high), low.lead().len()) > (sent(low), high.lead().len());
        let side = select(is_high, Side::High, Side::Low);
        let (low, high) = (&mut PeerView::of(low), &mut PeerView::of(high));
        let views = if is_high { [high, low] } else { [low, high] };
        time_roles(
            Train { columns: train.columns, lanes: &mut [], ..*train },
            self.pair_mut(side),
            views,
            rules,
        );
    }
}

/// The sender of `pair` and the first view are those of the data.
#[inline(never)]
fn time_roles<S: Simd>(
    train: Train<S>,
    pair: PairMut,
    [data_view, ack_view]: [&mut PeerView; 2],
    rules: &Rules,
) {
    train.simd.vectorize(
        #[inline(always)]
        move || {
            let (train, is_midstream) = (&{ train }, pair.is_midstream());
            let (data_at, ack_at) = (data_view.timed, ack_view.timed);
            let mut roles = Roles { pair, data_view, ack_view, data_at, ack_at, is_midstream };
            // The arms do the same. But where the sample is known, the compiler drops most terms of the search.
            #[allow(clippy::if_same_then_else)]
            while if roles.pair.sender.sample.is_free() {
                roles.time_next_data(train, rules)
            } else if roles.pair.sender.sample.awaits_ack() {
                roles.time_next_waking(train, rules)
            } else {
                roles.time_next_waking(train, rules)
            } {}
            roles.show_copies(train, train.limit);
        },
    );
}

struct Roles<'a, 'b> {
    /// Its sender is that of the data.
    pair: PairMut<'a>,
    data_view: &'a mut PeerView<'b>,
    ack_view: &'a mut PeerView<'b>,
    /// The first slot of each timed lane that has not been passed.
    data_at: usize,
    ack_at: usize,
    is_midstream: bool,
}

/// Each `time_` method shows the timing one packet, or returns false at the train's end.
impl Roles<'_, '_> {
    /// The next data will start a sample, so only the ACKs before it need a search.
    #[inline(always)]
    fn time_next_data<S: Simd>(&mut self, train: &Train<S>, rules: &Rules) -> bool {
        let data_order = train.order(self.data_at).min(train.limit);
        if train.order(self.ack_at) < data_order {
            let wake = self.pair.peer.wake(self.pair.sender);
            self.ack_at = train.next_waking_ack(self.ack_at, data_order, wake);
            if train.order(self.ack_at) < data_order {
                return self.time_ack(train, rules);
            }
        }
        data_order < train.limit && self.time_data(train, rules)
    }

    #[inline(always)]
    fn time_next_waking<S: Simd>(&mut self, train: &Train<S>, rules: &Rules) -> bool {
        let (data, acks) = (&*self.pair.sender, &*self.pair.peer);
        let ack_next = train.next_waking_ack(self.ack_at, train.limit, acks.wake(data));
        let ack_order = train.order(ack_next).min(train.limit);
        self.data_at = train.next_waking_data(self.data_at, ack_order, data.wake(acks));
        if train.order(self.data_at) < ack_order {
            self.ack_at = train.seek(self.ack_at, train.order(self.data_at));
            return self.time_data(train, rules);
        }
        self.ack_at = ack_next;
        ack_order < train.limit && self.time_ack(train, rules)
    }

    #[inline(always)]
    fn show_copies<S: Simd>(&mut self, train: &Train<S>, order: u32) {
        if self.data_view.series.len() | self.ack_view.series.len() != 0 {
            self.data_view.show_copies(train, self.pair.sender, self.pair.peer, order);
            self.ack_view.show_copies(train, self.pair.peer, self.pair.sender, order);
        }
    }

    #[inline(always)]
    fn time_data<S: Simd>(&mut self, train: &Train<S>, rules: &Rules) -> bool {
        self.show_copies(train, train.order(self.data_at));
        self.ack_view.show(train, self.pair.peer, self.ack_at, self.data_at, self.is_midstream);
        self.pair.time_slot(train, self.data_at, rules);
        self.data_at += 1;
        true
    }

    #[inline(always)]
    fn time_ack<S: Simd>(&mut self, train: &Train<S>, rules: &Rules) -> bool {
        self.show_copies(train, train.order(self.ack_at));
        let PairMut { side, sender: data, peer: acks, rtt, resumed } = &mut self.pair;
        self.data_view.show(train, data, self.data_at, self.ack_at, self.is_midstream);
        PairMut { side: side.other(), sender: acks, peer: data, rtt, resumed: *resumed }.time_slot(
            train,
            self.ack_at,
            rules,
        );
        self.ack_at += 1;
        true
    }
}

/// Makes a direction look as it did at some moment of a train, in every field that the timing reads of a peer.
struct PeerView<'a> {
    /// The lanes of its vantages, if it has several.
    series: &'a [LanePackets],
    /// See [`DirectionPackets::timed`].
    timed: usize,
    /// The place in its timed lane does not tell all.
    needs_search: bool,
    /// Where the last search of the leading lane ended.
    lead_next: usize,
}

impl<'a> PeerView<'a> {
    #[inline(always)]
    fn of<const PARTS: usize>(way: &'a DirectionPackets<PARTS>) -> PeerView<'a> {
        let (lead_next, series) =
            (way.lead().start, if way.followers().is_empty() { &[] } else { way.parts() });
        PeerView { series, timed: way.timed, needs_search: way.timed != lead_next, lead_next }
    }

    /// Shows `sender` those copies of its timed segment that come before `order`.
    #[inline(always)]
    fn show_copies<S: Simd>(
        &self,
        train: &Train<S>,
        sender: &mut HalfConnection,
        peer: &HalfConnection,
        order: u32,
    ) {
        let Some(end) = sender.sample.timed_end() else { return };
        for part in self.series.iter().filter(|part| part.start != self.timed) {
            let slot = train.seek_end(part.start, part.end, end);
            if slot < part.end
                && train.order(slot) < order
                && let Some(vantages) = &sender.vantages
            {
                sender.note_passage(vantages.tap_of(part.vantage), &train.segment(slot), peer);
            }
        }
    }

    /// Shows the moment just before the other direction's packet in `slot`. `next` is the first slot after it in the timed lane.
    #[inline(always)]
    fn show<S: Simd>(
        &mut self,
        train: &Train<S>,
        peer: &mut HalfConnection,
        mut next: usize,
        slot: usize,
        is_midstream: bool,
    ) {
        if self.needs_search {
            std::hint::cold_path();
            next = train.seek(self.lead_next, train.order(slot));
            self.lead_next = next;
        }
        peer.stream.next.0 = train.get(Column::End, next - 1);
        peer.ack.0 = train.get(Column::Ack, next - 1);
        if is_midstream {
            peer.last = train.time(next - 1);
            peer.ts_val.0 =
                select(peer.has(SeenFlags::TIMESTAMPS), train.get(Column::TsVal, next - 1), peer.ts_val.0);
        }
    }
}

impl PairMut<'_> {
    #[inline(always)]
    fn time_slot<S: Simd>(&mut self, train: &Train<S>, slot: usize, rules: &Rules) {
        // Its class has proved the flags and the bound on the length, and saying so lets the compiler drop rules. The
        // timing reads no other fields, and only the low half of the time.
        let Segment { seq, ack, ts_val, ts_ecr, len, marks, .. } = train.segment(slot);
        let time = CaptureTime::from_micros(train.time(slot).0.into());
        let (len, sender) = (len % (1 << SWEEP_BITS), self.side);
        let segment = Segment {
            time,
            seq,
            ack,
            ts_val,
            ts_ecr,
            len,
            marks,
            sender,
            flags: Flags::ACK,
            ..Segment::default()
        };
        let silence = train.time(slot) - train.time(slot - 1);
        self.time_ordinary(&segment, train.get(Column::Notes, slot) & class::ACK_PAST, silence, rules);
    }
}

impl<S: Simd> Train<'_, S> {
    /// The first slot from `slot` on whose segment reaches `number`, or else one from `end` on.
    #[inline(always)]
    fn seek_end(&self, mut slot: usize, end: usize, number: SeqNumber) -> usize {
        while slot < end {
            let found = (self.load(Column::End, slot) - number.0).simd_lt(1 << 31).to_bitmask();
            if found != 0 {
                return slot + found.trailing_zeros() as usize;
            }
            slot += WIDTH;
        }
        slot
    }

    /// The first slot from `slot` on that `wake` names or that reaches `limit`, in a lane that mostly has pure ACKs.
    #[inline(always)]
    fn next_waking_ack(&self, mut slot: usize, limit: u32, wake: Wake) -> usize {
        use class::*;
        let classes = wake.classes | DATA | ADVANCE_SACK;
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
