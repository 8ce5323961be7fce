//! Sends each packet the cheapest way that is exact: in a train, by the fast path, or by the general path.

use crosstap_packet::{Flags, Segment, TapId};

use super::{Connection, Form, FullState, SeenFlags};
use crate::middlebox::Intercepted;
use crate::segment_kinds::is_ordinary;
use crate::{Bound, Fit, Packets, Rules};

/// A shorter train costs more than its packets would one by one.
const SHORTEST_TRAIN: usize = 6;
/// A handshake that has not ended after so many sightings is partly hidden from the taps.
const MOST_HANDSHAKE_SIGHTINGS: u64 = 16;

impl Connection {
    /// Takes `packets` within `bound`, up to the first that has no [`Connection::fit`]. Returns how many it took.
    #[inline]
    pub fn observe(&mut self, packets: &mut impl Packets, bound: Bound, rules: &Rules) -> usize {
        // A train is tried after so many plain packets in a row. That number grows while trains turn out short.
        let (mut taken, mut plain, mut needed) = (0, 0usize, 0);
        loop {
            if plain >= needed
                && packets.left() >= SHORTEST_TRAIN
                && let Form::Full(full) = &mut self.0
                && !full.is_shaking_hands()
                && packets.next_is(|next| is_ordinary(next) && full.is_at_edge(next))
            {
                let rest = Bound { packets: bound.packets - taken, ..bound };
                let train = packets.offer_lanes(|lanes| full.observe_train(lanes, rest, rules));
                needed = if train < SHORTEST_TRAIN { 2 * needed + 1 } else { 0 };
                (taken, plain) = (taken + train, 0);
            }
            let is_taken = taken < bound.packets
                && packets.offer(|tap, segment| {
                    if !bound.is_timely(segment) || rules.has_expired(self.last_seen(), segment.time) {
                        return false;
                    }
                    let is_plain = match &mut self.0 {
                        Form::Full(full) => full.observe_next(tap, segment, rules),
                        _ => false,
                    };
                    plain = if is_plain { plain + 1 } else { 0 };
                    is_plain || self.take_if_fitting(tap, segment, bound, rules)
                });
            if !is_taken {
                return taken;
            }
            taken += 1;
        }
    }

    #[inline(never)]
    fn take_if_fitting(&mut self, tap: TapId, segment: &Segment, bound: Bound, rules: &Rules) -> bool {
        if crate::Allowance::is_spent() {
            return false;
        }
        let is_enough = |fit: &Fit| !(bound.heeds_dormant && fit.yields_to_dormant(segment));
        let Form::Full(full) = &mut self.0 else {
            return self
                .fit(tap, segment, rules)
                .filter(is_enough)
                .map(|_| self.take(tap, segment, rules))
                .is_some();
        };
        if full.fits_plainly(segment) {
            full.observe_general(tap, segment, rules);
            return true;
        }
        self.fit(tap, segment, rules)
            .filter(is_enough)
            .map(|_| self.observe_by_general_path(tap, segment, rules))
            .is_some()
    }

    /// Takes a segment that is known to be its own.
    #[inline]
    pub(crate) fn take(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        if let Form::Opening(half_open) = &self.0
            && !segment.flags.any(Flags::SYN | Flags::RST)
        {
            self.0 = Form::Full(half_open.expand(rules));
        }
        if let Form::Full(full) = &mut self.0
            && full.observe_next(tap, segment, rules)
        {
            return;
        }
        self.observe_by_general_path(tap, segment, rules);
    }

    /// Takes a segment that is known to be its own, without any short cut. It is public only so that tests can hold
    /// [`Connection::observe`] against it.
    #[doc(hidden)]
    #[inline(never)]
    pub fn observe_by_general_path(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        if let Form::Opening(half_open) = &mut self.0 {
            if half_open.try_observe(tap, segment, rules) {
                return;
            }
            self.0 = Form::Full(half_open.expand(rules));
        }
        if let Form::Full(full) = &mut self.0 {
            let segment = &full.without_void_ack(segment);
            if !full.shows_middlebox(tap, segment, rules) {
                full.mark_if_ambiguous(tap, segment);
                full.note_echo(segment);
                return full.observe_general(tap, segment, rules);
            }
            self.0 = Form::Intercepted(Box::new(Intercepted::new(std::mem::take(full))));
        }
        if let Form::Intercepted(intercepted) = &mut self.0 {
            intercepted.observe(tap, segment, rules);
            if intercepted.is_settled() {
                self.0 = Form::Full(std::mem::take(&mut intercepted.full));
            }
        } else if let Form::Flooded(flooded) = &mut self.0 {
            flooded.count(tap, segment);
        }
    }
}

impl FullState {
    /// Whether a direction's first acknowledgement is still to come, which would end a train.
    #[inline(always)]
    fn is_shaking_hands(&self) -> bool {
        self.halves.iter().any(|sender| sender.sightings > 0 && !sender.has(SeenFlags::PLAIN_ACK))
            && self.halves.iter().all(|sender| sender.sightings < MOST_HANDSHAKE_SIGHTINGS)
    }
}
