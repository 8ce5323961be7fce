//! How sure one direction can be that a link's taps are neighbours, and that both show all packets.
//!
//! A report weighs that over all directions, and so can decide what none of them can.

use crosstap_record::{Detour, Passage};
use crosstap_timing::{SignedMicros, SignedShortMicros};

use super::Vantages;
use super::loss_between::{PARTIAL_SHARE, filled_behind, skipped};
use super::route::{Hop, RoundTrip, order_by_round_trip};
use super::vantage::Vantage;
use crate::seq::SeqNumber;

/// A corrected clock and the usual noise can stamp a copy this much before its original.
const NOISE: SignedMicros = SignedMicros::from_micros(100);

/// How well the order of two taps is known.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Certainty {
    /// The stamps that give it contradict each other.
    Doubtful,
    /// It is right unless a tap's stamps jitter.
    Likely,
    Certain,
}

impl Vantages {
    /// How sure it is that no third tap stands between a link's two. `peer` is the other direction's.
    pub(super) fn adjacency(&self, hop: &Hop, peer: Option<&Vantages>) -> Certainty {
        if hop.is_sprayed || hop.is_half_seen {
            return if hop.up.ttl == hop.down.ttl { Certainty::Likely } else { Certainty::Certain };
        }
        let thirds = self.on_route().filter(|(_, third)| ![hop.up.tap, hop.down.tap].contains(&third.tap));
        let orders = thirds.flat_map(|(third, _)| hop.at.map(|end| self.certainty([end, third], peer)));
        orders.min().unwrap_or(Certainty::Certain)
    }

    fn certainty(&self, at: [usize; 2], peer: Option<&Vantages>) -> Certainty {
        let [own, other] = at.map(|at| &self.list[at]);
        let (order, by_ttl) = (self.upstream_votes(own, other, peer).signum(), self.order_by_ttl(own, other));
        if (by_ttl != 0 && by_ttl == order) || filled_behind(own, other) > 0 || filled_behind(other, own) > 0
        {
            return Certainty::Certain;
        }
        let round_trip = RoundTrip::between(own, other, peer);
        let Some(trip) = round_trip.filter(|_| order_by_round_trip(own, other, peer) != 0) else {
            return Certainty::Likely;
        };
        match () {
            _ if trip.is_firm() => Certainty::Certain,
            _ if own.repeats().cmp(&other.repeats()) as i32 == -order => Certainty::Doubtful,
            _ if self.has_jittered(own, other, peer) => Certainty::Doubtful,
            _ => Certainty::Likely,
        }
    }

    /// Whether a packet has passed two taps against the order that their round trip gives them, which jitter may explain.
    fn has_jittered(&self, own: &Vantage, other: &Vantage, peer: Option<&Vantages>) -> bool {
        let Some((trip, peer)) =
            RoundTrip::between(own, other, peer).filter(|trip| !trip.is_firm()).zip(peer)
        else {
            return false;
        };
        // Each way's first packet has put the vantages in the list.
        let place = |all: &Vantages, own: &Vantage| all.list.iter().position(|each| each.tap == own.tap);
        let ways = [
            (trip.out, place(self, own) < place(self, other)),
            (trip.back, place(peer, other) < place(peer, own)),
        ];
        let is_reversed = trip.out + trip.back < SignedMicros::ZERO;
        ways.into_iter().any(|(delay, began_in_order)| {
            let is_in_order = delay > SignedMicros::ZERO;
            delay.abs() > NOISE && (is_in_order == is_reversed || is_in_order != began_in_order)
        })
    }

    /// Whether one of a link's taps has skipped much that arrived, and then gone on. One direction may do so by chance.
    pub(super) fn may_be_sampled(&self, Hop { up, down, .. }: &Hop, ack: Option<SeqNumber>) -> bool {
        let lacks = |own: &Vantage| skipped(&own.stream, ack).bytes;
        let stream_len = u64::from(up.stream.next.later(down.stream.next) - up.stream.start);
        let stream_len = stream_len.max(self.copied_bytes / self.list.len() as u64);
        lacks(up).abs_diff(lacks(down)) > stream_len / PARTIAL_SHARE
    }
}

impl Hop<'_> {
    /// `None` if the latest probe has gone past the upstream tap, perhaps by another way.
    pub(super) fn delay_us(&self) -> Option<i32> {
        let (up, down) = (self.up.timing, self.down.timing);
        let is_of_one_way = !up.awaits_probe() || down.awaits_probe();
        down.freshly_after(up).filter(|_| is_of_one_way).map(SignedShortMicros::as_micros)
    }

    /// `None` if a TTL is unknown, or the latest packet has gone past the upstream tap.
    pub(super) fn routers(&self) -> Option<i16> {
        let Hop { up, down, .. } = self;
        (up.ttl != 0 && down.ttl != 0 && up.missed <= down.missed)
            .then(|| i16::from(up.ttl) - i16::from(down.ttl))
    }
}

/// Gives the `passages` of `hops` what the packets that went past a middle tap show of their way.
#[inline]
pub(super) fn add_detours(hops: &[Hop], passages: &mut [Passage]) {
    for (at, (first, second)) in (1..).zip(hops.iter().zip(hops.iter().skip(1))) {
        if passages[at].may_be_sampled && !(first.is_guessed || second.is_guessed) {
            let outer = Hop::between([first.at[0], second.at[1]], first.up, second.down);
            let routers = outer.routers().filter(|_| second.up.missed > second.down.missed);
            let has_missed_probe = second.up.timing.awaits_probe() && !second.down.timing.awaits_probe();
            let delay_us = outer.delay_us().filter(|_| has_missed_probe);
            passages[at].detour = (routers.is_some() || delay_us.is_some()).then_some(Detour {
                from: first.up.tap,
                routers,
                delay_us,
            });
        }
    }
}
