//! Divides a connection's figures between its two legs, and says which rows get which.
//!
//! The inside leg gives the count and the round trips, and the outside leg turns the path asymmetric. A direction's traffic
//! comes from the leg that it enters the NAT by. The other leg only says how much of its loss lies beyond all taps.

use std::net::{IpAddr, SocketAddr};

use crosstap_record::{Booking, End, Leg, NatLeg, Opening, PartialScope, Path, RttTerms, Traffic};

use super::LegBalance;
use crate::labels::Labels;
use crate::summary::scope::each_tap_and_site;
use crate::summary::{Aggregate, Count, Merge, NameId, Scope};

/// A booking of one leg.
pub struct LegBooking<'a> {
    pub leg: NatLeg,
    pub whole: &'a Booking<'a>,
    /// Its part of the connection. The far end has the address that it has outside.
    pub share: Booking<'a>,
    balance: LegBalance,
}

/// What a row takes of a leg.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    /// The row does not get the other leg.
    Whole,
    /// The same, and the row is to have the connection's path all the same.
    Subscriber,
    Share,
}

impl<'a> LegBooking<'a> {
    #[inline]
    pub fn new(whole: &'a Booking<'a>, leg: NatLeg, labels: &Labels) -> LegBooking<'a> {
        let (mut share, mut balance) = (whole.clone(), LegBalance::default());
        let is_inside = leg.leg == Leg::Inside;
        if let Some((opening, sign)) = change(whole) {
            let is_established = !opening.handshake.is_attempt();
            // A handshake that fails may never cross the NAT, so it counts on its client's side.
            if is_inside != (is_established || leg.end == End::Client) {
                let (new, old) = path_change(opening, whole.scope).unzip();
                (share.counted, share.replaced) = if sign > 0 { (new, old) } else { (old, new) };
            }
            if is_established {
                balance.unpaired = Count(if is_inside { sign } else { -sign });
                balance.asymmetric[leg.leg as usize] =
                    Count(sign * i64::from(opening.path == Path::Asymmetric));
                let is_one_way = is_inside && opening.path == Path::OneWay && !opening.may_be_two_way;
                balance.one_way_inside = Count(sign * i64::from(is_one_way));
                if whole.scope == Some(PartialScope::OwnTaps) {
                    balance.left_out = Count(-balance.unpaired.0);
                }
            }
        }
        if !is_inside {
            share.rtt = RttTerms::default();
        }
        let enters = leg.end as usize ^ usize::from(!is_inside);
        let [entering, leaving] = [enters, 1 - enters].map(|at| &whole.traffic[at].counts);
        balance.surplus_bytes[leg.leg as usize] =
            Count(-entering[Traffic::BYTES].saturating_add(entering[Traffic::GAP_BYTES]));
        balance.surplus_bytes[1 - leg.leg as usize] = Count(leaving[Traffic::BYTES]);
        if !whole.is_attempt && whole.scope != Some(PartialScope::OwnTaps) {
            balance.entering_packets[leg.leg as usize] = Count(entering[Traffic::PACKETS]);
            balance.add_unseen(whole, leg);
        }
        // What was lost after the upstream leg's taps was lost between taps, unless the downstream leg has it too.
        move_loss(&mut share.traffic[enters], &whole.traffic[enters], -1);
        share.traffic[1 - enters] = Traffic::default();
        move_loss(&mut share.traffic[1 - enters], &whole.traffic[1 - enters], 1);
        let mut own = LegBooking { leg, whole, share, balance };
        own.set_ends(whole.client, whole.server, labels);
        own
    }

    /// Makes it stand for a connection that differs only in its ends. Those of `whole` stay as they are.
    #[inline]
    pub fn set_ends(&mut self, client: SocketAddr, server: SocketAddr, labels: &Labels) {
        (self.share.client, self.share.server) = (client, server);
        let far = if self.leg.end == End::Client { &mut self.share.server } else { &mut self.share.client };
        if far.is_ipv6() && self.leg.leg == Leg::Inside {
            far.set_ip(labels.groups().nats().as_outside(self.leg.nat, far.ip()));
        }
    }

    #[inline]
    pub fn part(&self, part: Part) -> &Booking<'a> {
        if part == Part::Share { &self.share } else { self.whole }
    }

    /// The booking's traffic is that of all the `connections`.
    #[inline]
    pub fn add_to(&self, row: &mut Aggregate, part: Part, connections: i64) {
        row.add(self.part(part), connections);
        match part {
            Part::Share if self.balance != LegBalance::default() => {
                row.add_legs(&self.balance);
                // The inside leg has counted the connection as if this one were symmetric.
                if self.leg.leg == Leg::Outside {
                    row.unsure.others.merge(&self.balance.left_out);
                }
            }
            Part::Subscriber if self.whole.scope != Some(PartialScope::OwnTaps) => {
                row.add_legs(&LegBalance {
                    half_known_paths: self.balance.unpaired,
                    one_way_inside: self.balance.one_way_inside,
                    ..LegBalance::default()
                })
            }
            _ => {}
        }
    }

    /// The address that the NAT rewrites, and the other one as it is outside.
    #[inline]
    pub fn near_and_far(&self) -> [IpAddr; 2] {
        let ends = [self.share.client.ip(), self.share.server.ip()];
        [ends[self.leg.end as usize], ends[1 - self.leg.end as usize]]
    }

    /// What the server's row takes. A server behind the NAT has a row for each of its addresses.
    #[inline]
    pub fn servers_part(&self) -> Part {
        if self.leg.end == End::Client { Part::Share } else { Part::Whole }
    }

    /// The group that takes the leg as [`Part::Subscriber`].
    #[inline]
    pub fn subscribers_group(&self, labels: &Labels) -> Option<NameId> {
        let mut found = None;
        self.each_group(labels, |group, part| found = found.or((part == Part::Subscriber).then_some(group)));
        found
    }

    #[inline]
    pub fn each_group(&self, labels: &Labels, mut visit: impl FnMut(NameId, Part)) {
        if labels.groups().names().is_empty() {
            return;
        }
        let [near, far] = self.near_and_far().map(|end| labels.groups().group_of(end).map(NameId::from));
        far.into_iter().for_each(|group| visit(group, Part::Share));
        match (near.filter(|_| near != far), self.leg.leg) {
            (Some(group), Leg::Inside) => visit(group, Part::Subscriber),
            // A group with subscribers has their inside legs, so its pool adds nothing.
            (Some(group), Leg::Outside) if !labels.nat(self.leg.nat).inside_groups.contains(&group) => {
                visit(group, Part::Whole)
            }
            _ => {}
        }
    }

    #[inline]
    pub fn each_system(&self, labels: &Labels, mut visit: impl FnMut(u32, Part)) {
        let Some(systems) = labels.groups().systems() else { return };
        let [near, far] = self.near_and_far().map(|end| systems.of(end));
        far.into_iter().for_each(|number| visit(number, Part::Share));
        if let Some(number) = near.filter(|_| near != far) {
            let alone = if self.leg.leg == Leg::Inside { Part::Subscriber } else { Part::Whole };
            visit(
                number,
                if labels.nat(self.leg.nat).systems.contains(&number) { Part::Share } else { alone },
            );
        }
    }

    /// Visits the total, and once each tap, site and group.
    #[inline]
    pub fn each_place(&self, labels: &Labels, mut visit: impl FnMut(Scope, NameId, Part)) {
        each_tap_and_site(self.whole, labels, |scope, name| {
            let has_both = scope == Scope::Total
                || (scope == Scope::Site && labels.nat(self.leg.nat).sites.contains(&name));
            visit(scope, name, if has_both { Part::Share } else { Part::Whole });
        });
        self.each_group(labels, |group, part| visit(Scope::Group, group, part));
    }

    pub(super) fn balance(&self) -> &LegBalance {
        &self.balance
    }
}

impl LegBalance {
    #[inline]
    fn add_unseen(&mut self, booking: &Booking, leg: NatLeg) {
        for (at, Traffic { counts, known, .. }) in booking.traffic.iter().enumerate() {
            self.gap_bytes.add(counts[Traffic::GAP_BYTES]);
            if [&booking.record.s2c, &booking.record.c2s][at].taps.is_empty() {
                self.blind_packets[leg.leg as usize][1 ^ at ^ leg.end as usize].add(counts[Traffic::PACKETS]);
            }
            if known >> Traffic::LOST_AFTER_TAP & 1 == 0 {
                let placed = [Traffic::LOST_BEFORE_TAP, Traffic::LOST_BETWEEN_TAPS, Traffic::LOST_AFTER_TAP];
                self.unplaced.add(placed.iter().fold(counts[Traffic::RETRANSMISSIONS], |rest, &cause| {
                    rest.saturating_sub(counts[cause])
                }));
            }
        }
    }
}

/// The count that a tracker's booking makes or takes back. None does both.
#[inline]
pub(super) fn change<'a>(booking: &'a Booking) -> Option<(&'a Opening, i64)> {
    booking.counted.as_ref().zip(Some(1)).or(booking.replaced.as_ref().zip(Some(-1)))
}

/// What a leg that does not count its connection has to say of the path: a count to make, and one to take back for it.
fn path_change(opening: &Opening, scope: Option<PartialScope>) -> Option<(Opening, Opening)> {
    let symmetric = Opening::untimed(opening.handshake, Path::Symmetric);
    let is_news = matches!(opening.path, Path::Asymmetric | Path::OneWay) || opening.is_unsure;
    let path = if opening.path == Path::NoReply { Path::Symmetric } else { opening.path };
    let Opening { may_be_two_way, is_unsure, .. } = *opening;
    (is_news && scope != Some(PartialScope::OwnTaps))
        .then_some((Opening { path, may_be_two_way, is_unsure, ..symmetric }, symmetric))
}

/// Adds to `share` the loss after the taps of `whole`, `times` over, and takes as much off its loss between taps.
#[inline]
fn move_loss(share: &mut Traffic, whole: &Traffic, times: i64) {
    let (after, between) = (Traffic::LOST_AFTER_TAP, Traffic::LOST_BETWEEN_TAPS);
    share.counts[after] += times * whole.counts[after];
    share.counts[between] -= times * whole.counts[after];
    share.known |= (whole.known >> after & 1) * (1 << after | 1 << between);
}
