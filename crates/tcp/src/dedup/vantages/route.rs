//! Which vantages are on a direction's route, and in what order.
//!
//! A vantage that the route has left stays in the series until that is certain. It must not become the neighbour of
//! the one that replaced it, since no packet has crossed both.

use std::cmp::Reverse;
use std::ops::Range;

use crosstap_packet::{Flags, Segment};
use crosstap_timing::SignedMicros;
use smallvec::SmallVec;

use super::Vantages;
use super::delay::{LAST_PLACE, Probe, STEADY};
use super::extras::{Extras, Link};
use super::join::Join;
use super::loss_between::filled_behind;
use super::sighting::PlacedSighting;
use super::vantage::Vantage;
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::same_tap::COPY_DELAY;
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::SegmentContext;
use crate::work;

/// What it takes to order two vantages, and to see whether one is the other's rival.
const ORDERING_STEPS: usize = 16;

/// A shorter round trip between two taps may be the jitter of their stamps.
const LEAST_ROUND_TRIP: SignedMicros = SignedMicros::from_micros(200);
/// A mirror's queue can delay its stamps this much, and so put one of three taps in another's place.
const LEAST_ROUND_TRIP_AGAINST_ROUTERS: SignedMicros = SignedMicros::from_millis(10);
/// Stamps that are [steady](super::delay::STEADY) have too little jitter to explain even this.
const LEAST_STEADY_ROUND_TRIP: SignedMicros = SignedMicros::from_micros(4 * STEADY.as_micros() as i64);
/// Stamps in whole microseconds can put two equal delays this far apart.
const ROUNDING: SignedMicros = SignedMicros::from_micros(2);
/// With the acknowledgements unseen, bytes this far behind the newest are taken to have arrived.
pub(super) const UNSEEN_FLIGHT: u32 = 1 << 20;

/// Two neighbours on the route.
#[derive(Clone, Copy)]
pub(super) struct Hop<'a> {
    pub(super) up: &'a Vantage,
    pub(super) down: &'a Vantage,
    /// Their indexes.
    pub(super) at: [usize; 2],
    /// Only their clocks order them.
    pub(super) is_guessed: bool,
    /// Nothing orders one of them and a third, which may therefore stand between the two.
    pub(super) may_skip_tap: bool,
    /// One of them stands on a [sprayed branch](Vantage::shares_out_with), so their repeats do not compare.
    pub(super) is_sprayed: bool,
    /// One of them [misses much](Vantages::misses_much), with the same effect.
    pub(super) is_half_seen: bool,
    /// The second does.
    pub(super) is_down_partial: bool,
}

impl<'a> Hop<'a> {
    pub(super) fn between(at: [usize; 2], up: &'a Vantage, down: &'a Vantage) -> Hop<'a> {
        let [is_guessed, may_skip_tap, is_sprayed, is_half_seen, is_down_partial] = [false; 5];
        Hop { up, down, at, is_guessed, may_skip_tap, is_sprayed, is_half_seen, is_down_partial }
    }

    pub(super) fn link(&self) -> Link {
        (self.up.tap, self.down.tap)
    }

    /// Whether the direction gets as far as its upstream vantage and no further.
    pub(super) fn stops(&self) -> bool {
        self.down.is_cut_off() && self.up.has_shown_retries_before(self.down)
    }

    /// Whether it is sure to be the link on which the direction has stopped.
    pub(super) fn is_cut(&self) -> bool {
        self.stops() && !self.may_skip_tap
    }
}

/// The links among taps whose order is unknown.
pub(super) fn unordered_links(hops: &[Hop]) -> SmallVec<[Link; 2]> {
    hops.iter().filter(|hop| hop.may_skip_tap).map(Hop::link).collect()
}

impl Vantages {
    #[inline]
    pub(super) fn join(&self) -> Option<Join> {
        self.extras.as_ref()?.join
    }

    /// Whether a segment's bytes may first have been sent on another route.
    pub(super) fn precedes_join(&self, segment: &Segment) -> bool {
        self.join().is_some_and(|join| join.front.is_after(segment.seq()))
    }

    /// Whether vantage `at` has only taken a segment's bytes over from the others, so that another clock has timed their original.
    pub(super) fn has_joined_after(&self, at: usize, segment: &Segment) -> bool {
        self.precedes_join(segment) && self.tally(at).is_late()
    }

    /// The active vantages, with their indexes, but for those that a route change may have left.
    pub(super) fn on_route(&self) -> impl Iterator<Item = (usize, &Vantage)> + Clone {
        let join = self.join();
        let is_on_route = move |&(at, vantage): &(usize, &Vantage)| {
            vantage.active
                && join.is_none_or(|join| join.includes(at, vantage) || self.stays_cut_off(vantage, join))
        };
        self.list.iter().enumerate().filter(is_on_route)
    }

    /// Whether a vantage is silent behind a link that the route still leads to, since the new vantage has joined before it.
    fn stays_cut_off(&self, vantage: &Vantage, join: Join) -> bool {
        let Some(((up, _), _)) = self.held_flight().filter(|_| vantage.is_cut_off()) else { return false };
        let joined_ttl = self.list.get(usize::from(join.vantage)).map_or(0, |own| own.ttl);
        let is_still_crossed = |(at, own): (usize, &Vantage)| {
            own.active && own.tap == up && own.ttl < joined_ttl && join.includes(at, own)
        };
        self.list.iter().enumerate().any(is_still_crossed)
    }

    /// The links of the series, from the sender on. `peer` is the other direction's.
    pub(super) fn hops(&self, peer: Option<&Vantages>) -> SmallVec<[Hop<'_>; 2]> {
        let mut hops = SmallVec::new();
        // Nearly every series has two, and needs no sorting.
        if let [first, second] = &self.list[..]
            && self.join().is_none()
        {
            if first.active && second.active && self.in_series() && first.tap != second.tap {
                let votes = self.upstream_votes(first, second, peer);
                let (up, down, at) =
                    if votes < 0 { (second, first, [1, 0]) } else { (first, second, [0, 1]) };
                hops.push(Hop { is_guessed: votes == 0, ..Hop::between(at, up, down) });
            }
            return hops;
        }
        let mut chain: SmallVec<[_; 4]> = self.on_route().filter(|_| self.in_series()).collect();
        work::count_steps(ORDERING_STEPS * chain.len().pow(2));
        // Where nothing orders two, the one that joined first is upstream. A tie would put a tap whose TTL is still
        // unknown between two others.
        let precedes = |(at, own), (other_at, other)| match self.upstream_votes(own, other, peer) {
            0 => at < other_at,
            votes => votes > 0,
        };
        chain.sort_by_cached_key(|&own| {
            Reverse(self.on_route().filter(|&other| precedes(own, other)).count())
        });
        let has_rival = |end: &Vantage, other_end: &Vantage| {
            chain.iter().any(|&(_, third)| {
                ![end.tap, other_end.tap].contains(&third.tap)
                    && end.ttl == third.ttl
                    // Between two that have seen the same repeats, it would have seen them too.
                    && (end.repeats() != other_end.repeats() || third.repeats() >= end.repeats())
                    && self.order_by_ttl(end, third) == 0
                    && order_by_time(end, third, peer) == 0
                    && filled_behind(end, third) == 0
                    && filled_behind(third, end) == 0
            })
        };
        // It showed the handshake between the two, and has shown nothing since.
        let skips_handshakes_tap = |ends: Range<usize>| {
            chain.iter().any(|&(at, own)| own.ttl == 0 && at > ends.start && at < ends.end)
        };
        let is_on_branch = |end: &Vantage| {
            let all = || chain.iter().map(|&(_, own)| own);
            all().any(|other| end.shares_out_with(other, all()) && order_by_time(end, other, peer) == 0)
        };
        let is_partial = |place| place > 0 && self.misses_much(&chain, place);
        let hop = |(place, (&(first, up), &(second, down)))| Hop {
            is_half_seen: is_partial(place) || is_partial(place + 1),
            is_down_partial: is_partial(place + 1) || is_on_branch(down),
            up,
            down,
            at: [first, second],
            is_guessed: self.upstream_votes(up, down, peer) <= 0,
            is_sprayed: is_on_branch(up) || is_on_branch(down),
            may_skip_tap: has_rival(up, down) || has_rival(down, up) || skips_handshakes_tap(first..second),
        };
        hops.extend(
            chain
                .iter()
                .zip(chain.iter().skip(1))
                .enumerate()
                .map(hop)
                .filter(|hop| hop.up.tap != hop.down.tap),
        );
        hops.iter_mut().for_each(|hop| hop.may_skip_tap |= hop.is_sprayed);
        hops
    }

    /// Each vantage's [place](super::delay::Timing::place). Only three or more that their TTLs do not order need one.
    pub(super) fn places(&self, peer: Option<&Vantages>) -> SmallVec<[u8; 8]> {
        let known = self.list.iter().map(|vantage| vantage.timing.place()).collect();
        let hops = if self.list.len() > 2 { self.hops(peer) } else { return known };
        let shares_ttl = |hop: &Hop| hop.up.ttl == hop.down.ttl;
        let is_ordered = |hop: &Hop| !shares_ttl(hop) || order_by_round_trip(hop.up, hop.down, peer) > 0;
        if !((2..LAST_PLACE.into()).contains(&hops.len())
            && hops.iter().any(shares_ttl)
            && hops.iter().all(is_ordered))
        {
            return known;
        }
        let mut places = SmallVec::from_elem(0, self.list.len());
        for (place, hop) in (1..).zip(&hops) {
            (places[hop.at[0]], places[hop.at[1]]) = (place, place + 1);
        }
        places
    }

    /// Keeps the order for when the route changes. The other direction may have moved on by then.
    pub(super) fn remember_places(&mut self, peer: Option<&Vantages>) {
        let places = self.places(peer);
        self.list.iter_mut().zip(places).for_each(|(own, place)| own.timing = own.timing.with_place(place));
    }

    /// The link on which the direction is stopped.
    pub(super) fn cut_link(&self) -> Option<Link> {
        self.hops(None).into_iter().find(Hop::is_cut).map(|hop| hop.link())
    }

    /// The vantage of the series that has just shown a joining one's packet at the same tap. That tap sees both sides of a
    /// router, and the route has not changed.
    pub(super) fn twin_of(&self, sighting: &PlacedSighting) -> Option<usize> {
        let (tap, now) = (self.list[sighting.at].tap, sighting.segment.short_time());
        let is_twin = |other: &Vantage| {
            other.active
                && (other.tap, other.fingerprint) == (tap, sighting.fingerprint)
                && now - other.latest <= COPY_DELAY
        };
        self.list.iter().position(is_twin).filter(|_| self.in_series())
    }

    /// Call it before the first sighting of a vantage is counted.
    pub(super) fn note_join(
        &mut self,
        sighting: &PlacedSighting,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) {
        let segment = sighting.segment;
        // After a retransmission, the rest of its flight may follow.
        let is_sent_anew = sighting.is_newest()
            || sighting.fingerprint.counts_up_from(sender.fingerprint)
            || !sighting.timely;
        let may_be_retry =
            !segment.flags.any(Flags::SYN) && (is_sent_anew || sender.stream.counters().retransmissions > 0);
        let join = Join {
            vantage: sighting.at as u8,
            end: segment.end(),
            ack: segment.flags.any(Flags::ACK).then_some(segment.ack()),
            front: if may_be_retry { sender.stream.next } else { segment.end() },
        };
        let is_included = |(at, vantage): (usize, &Vantage)| !vantage.active || join.includes(at, vantage);
        let (is_late, is_syn) = (self.is_late(sender, segment, context), segment.flags.any(Flags::SYN));
        // A slow clock may show the SYN only when a short connection has no more packets to time.
        if is_syn && sender.has(SeenFlags::PLAIN_ACK) && self.list.len() == 2 {
            let HalfConnection { ack, fingerprint, last, .. } = *sender;
            self.probe = Probe::of_latest(sender.stream.next, ack, fingerprint, last, &mut self.list[0]);
            self.list[sighting.at].timing.await_probe();
        }
        if is_late && !is_syn {
            // The earlier TTLs do not compare with the new vantage's.
            self.edit_extras(|extras| extras.former_ttls = Box::default());
            if self.held_flight().is_none_or(|(_, end)| segment.seq().is_after(end)) {
                // A slow clock shows an original late, but with its own headers.
                let is_resent = |hop: &Hop| {
                    sighting.coverage.repeated > 0
                        && (is_sent_anew
                            || sender.has_older_timestamp_than(segment)
                            || hop.down.has_missed_retry())
                };
                let is_stop =
                    |hop: &Hop| hop.stops() || (is_resent(hop) && hop.has_swallowed(segment, context));
                self.hold_flight(is_stop, sender.stream.next, context.ack);
            }
            if self.join().is_none()
                && self.had_crossed(segment)
                && self.predecessor(sighting, sender, context).is_none()
            {
                self.take_back_retry();
            }
            self.settle_losses(context.ack, Some(segment.short_time()));
        }
        if is_late {
            self.edit_extras(|extras| extras.tally(sighting.at).set_late());
        }
        if is_late || (is_syn && !self.list.iter().enumerate().all(is_included)) {
            self.edit_extras(|extras| extras.join = Some(join));
        }
    }

    /// Whether a vantage that joins with this segment has missed the direction's start. Otherwise it only has a slow
    /// clock, and will see every event itself.
    pub(super) fn is_late(
        &self,
        sender: &HalfConnection,
        segment: &Segment,
        context: &SegmentContext,
    ) -> bool {
        let is_old = context.is_resumed || segment.short_time() - context.origin.time > context.lag;
        match segment.flags.any(Flags::SYN) {
            // It may be the first to show the first retry.
            true => {
                is_old
                    && (sender.has(SeenFlags::SYN_UNTIMED)
                        || (!sender.has(SeenFlags::PLAIN_ACK) && context.silence > context.lag))
            }
            false => is_old || sender.has(SeenFlags::ANY_SYN),
        }
    }

    /// Forgets a join that no longer matters.
    pub(super) fn review_join(&mut self, sender: &HalfConnection, ack: Option<SeqNumber>) {
        let arrived = ack.unwrap_or(sender.stream.next - UNSEEN_FLIGHT);
        self.review_flight(arrived);
        let Some(join) = self.join() else { return };
        let (active, has_arrived) = (self.active().count(), !join.front.is_after(arrived));
        // A retransmission from before it that one vantage has left out must be left out by those that trail, too.
        let owes_repeat = |vantage: &Vantage| {
            vantage.pending_copies > 0
                && !vantage.stream.next.is_after(join.front)
                && vantage.repeats() < sender.stream.counters().repeats
        };
        if active < 2 || (has_arrived && self.on_route().count() == active && !self.active().any(owes_repeat))
        {
            self.edit_extras(|extras| extras.join = None);
            if self.list.len() == 2 && sender.stream.counters().repeats == 0 {
                self.edit_extras(Extras::clear_balance);
            }
        }
    }

    /// Positive if `own` is upstream of `other`. Any one sign can mislead, so two outweigh the third: a middlebox may
    /// raise the TTL, a proxy may retransmit from between the taps, and a mirror's queue may delay stamps.
    pub(super) fn upstream_votes(&self, own: &Vantage, other: &Vantage, peer: Option<&Vantages>) -> i32 {
        let by_time = match order_by_time(own, other, peer) {
            0 => 0,
            order => peer.and_then(|peer| self.order_by_bare_handshake(own, other, peer)).unwrap_or(order),
        };
        let by_ttl = self.order_by_ttl(own, other);
        let shown = |vantage: &Vantage| (vantage.repeats(), !vantage.is_cut_off());
        let by_loss = shown(own).cmp(&shown(other)) as i32;
        let (up, down) = if by_loss > 0 { (own, other) } else { (other, own) };
        // Repeats alone may be those of a proxy, which sets the TTL too.
        let is_borne_out = down.is_cut_off() || filled_behind(up, down) > 0;
        // A proxy would have set the TTL, so jitter is the likelier cause of a short round trip against the repeats.
        let is_jitter = (by_time * by_loss < 0 && by_ttl == 0 && self.list.len() > 2)
            && RoundTrip::between(own, other, peer).is_some_and(|trip| !trip.is_firm());
        let by_time = if is_jitter { 0 } else { by_time };
        6 * by_time + 4 * by_ttl + if is_borne_out { 3 } else { 1 } * by_loss
    }

    /// The order in which the first packets passed two taps, if their answers passed them the other way round, and the TTLs of
    /// one direction agree. An optimiser's early ACKs look just like the receiver's if they are bare, so they must not overturn it.
    fn order_by_bare_handshake(&self, own: &Vantage, other: &Vantage, peer: &Vantages) -> Option<i32> {
        if !(own.has_bare_headers() || peer.active().any(Vantage::has_bare_headers)) {
            return None;
        }
        let order_in = |all: &Vantages| {
            let find = |tap| all.list.iter().enumerate().rfind(|(_, vantage)| vantage.tap == tap);
            let ((at, own), (other_at, other)) = (find(own.tap)?, find(other.tap)?);
            (!all.has_latecomers()).then(|| (other_at.cmp(&at) as i32, all.order_by_ttl(own, other)))
        };
        let ((out, out_by_ttl), (back, back_by_ttl)) = (order_in(self)?, order_in(peer)?);
        (out == -back && (out == out_by_ttl || back == back_by_ttl)).then_some(out)
    }

    /// 1 if `own` has the higher TTL, -1 if `other` has, and 0 if they are equal or unknown.
    pub(super) fn order_by_ttl(&self, own: &Vantage, other: &Vantage) -> i32 {
        // A new TTL may have reached only one of the two so far.
        let ttl = |vantage: &Vantage| {
            let formers =
                self.extras.iter().filter(|_| own.missed.max(other.missed) > 0 && own.tap != other.tap);
            let first = formers.flat_map(|extras| &extras.former_ttls).rfind(|(tap, _)| *tap == vantage.tap);
            first.map_or(vantage.ttl, |&(_, ttl)| ttl)
        };
        match ttl(own).cmp(&ttl(other)) as i32 {
            _ if own.ttl == 0 || other.ttl == 0 => 0,
            0 if self.list.len() > 2 => {
                i32::from(self.has_skipped_to(own, other)) - i32::from(self.has_skipped_to(other, own))
            }
            order => order,
        }
    }

    /// Whether `other` has had a lower TTL than `own`, and got the same one only by a short cut round it.
    fn has_skipped_to(&self, own: &Vantage, other: &Vantage) -> bool {
        let formers = |tap| {
            let all = self.extras.iter().flat_map(|extras| &extras.former_ttls);
            all.filter(move |(at, _)| *at == tap).map(|&(_, ttl)| ttl)
        };
        (own.missed > other.missed && !own.is_cut_off() && formers(own.tap).next().is_none())
            && formers(other.tap).any(|ttl| ttl < own.ttl)
    }
}

/// How many routers lead from one tap to another, or zero if the TTLs do not show it. Unlike a middlebox that sets the
/// TTL, routers take the same number off both ways.
fn routers_between(ttls @ [own, other, own_back, other_back]: [u8; 4]) -> i64 {
    let [out, back] = [i64::from(own) - i64::from(other), i64::from(other_back) - i64::from(own_back)];
    if out == back && !ttls.contains(&0) { out } else { 0 }
}

/// As [`order_by_round_trip`], or else as earlier round trips had it.
fn order_by_time(own: &Vantage, other: &Vantage, peer: Option<&Vantages>) -> i32 {
    match (order_by_round_trip(own, other, peer), own.timing.place(), other.timing.place()) {
        (0, own @ 1.., other @ 1..) => other.cmp(&own) as i32,
        (order, ..) => order,
    }
}

/// The delays from one tap to another and back, each by their own clocks. The offset between those is not in the sum.
pub(super) struct RoundTrip {
    pub(super) out: SignedMicros,
    pub(super) back: SignedMicros,
    is_steady: bool,
    /// See [`routers_between`].
    routers: i64,
}

impl RoundTrip {
    /// Whether no jitter explains it.
    pub(super) fn is_firm(&self) -> bool {
        self.is_steady || (self.out + self.back).abs() >= LEAST_ROUND_TRIP_AGAINST_ROUTERS
    }

    pub(super) fn between(own: &Vantage, other: &Vantage, peer: Option<&Vantages>) -> Option<RoundTrip> {
        let at_tap = |tap| peer?.active().find(|vantage| vantage.tap == tap);
        let all @ [_, _, own_back, other_back] = [own, other, at_tap(own.tap)?, at_tap(other.tap)?];
        let [out, back] =
            [other.timing.after(own.timing)?.signed(), own_back.timing.after(other_back.timing)?.signed()];
        // With equal clocks, the way back is a second sample of the delay.
        let is_steady = all.iter().all(|own| own.timing.is_steady()) || (out - back).abs() <= ROUNDING;
        Some(RoundTrip { out, back, is_steady, routers: routers_between(all.map(|own| own.ttl)) })
    }
}

/// 1 if the round trip between two taps shows that `own` is upstream, -1 if `other` is, and 0 if it is unknown or too short.
pub(super) fn order_by_round_trip(own: &Vantage, other: &Vantage, peer: Option<&Vantages>) -> i32 {
    let Some(RoundTrip { out, back, is_steady, routers }) = RoundTrip::between(own, other, peer) else {
        return 0;
    };
    let order = (out + back).as_micros().signum();
    let least = match routers * order {
        _ if is_steady => LEAST_STEADY_ROUND_TRIP,
        ..0 if peer.is_some_and(|peer| peer.list.len() > 2) => LEAST_ROUND_TRIP_AGAINST_ROUTERS,
        _ => LEAST_ROUND_TRIP,
    };
    if (out + back).abs() >= least { order as i32 } else { 0 }
}
