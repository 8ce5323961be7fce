//! Counts established connections by their route, in total and by prefix, autonomous system and group.
//!
//! Failed handshakes have none, so a scan or a flood neither moves the shares nor fills the tables. `journal/routes.md` has the design.

mod key;
mod table;

use std::net::IpAddr;
use std::ops::Range;

use crosstap_record::{Booking, End, Leg, Opening, PartialScope};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

pub use key::{RouteKey, RoutePlace, RouteScope, Sight, WayKey};
pub use table::{CountTable, RouteCount, WRITTEN_ROUTES};

use super::append::each_at_once;
use super::nats::LegBooking;
use super::{NameId, PREFIX_BITS, Summary, Wanted};
use crate::Labels;
use crate::layout::minute_of;

const SCOPES: usize = RouteScope::Group as usize + 1;
const ALL_MINUTES: Range<u64> = 0..u64::MAX;

#[derive(Default)]
pub struct RouteCounts {
    /// By [`RouteScope`].
    own: [CountTable; SCOPES],
    /// Like [`super::Revisions`], they are no part of this summary's own counts.
    revisions: [CountTable; SCOPES],
    /// Some of its traffic is from before version 6, and in no row.
    pub has_uncounted: bool,
}

/// The tables as a file has them. A reader skips the ones that it does not want.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredRoutes<'a> {
    #[serde(borrow, serialize_with = "each_at_once")]
    own: [&'a [u8]; SCOPES],
    #[serde(borrow, serialize_with = "each_at_once")]
    revisions: [&'a [u8]; SCOPES],
    has_uncounted: bool,
}

impl RouteCounts {
    pub fn table(&self, scope: RouteScope) -> &CountTable {
        &self.own[scope as usize]
    }

    /// Whether a booking counts an established connection, or takes such a count back.
    #[inline(always)]
    pub(super) fn concerns(booking: &Booking) -> bool {
        let is_established = |opening: &Opening| !opening.handshake.is_attempt();
        booking.counted.as_ref().is_some_and(is_established)
            || booking.replaced.as_ref().is_some_and(is_established)
    }

    #[inline(never)]
    pub(super) fn book(&mut self, booking: &Booking, labels: &Labels) {
        let (ends, groups) = ([booking.client.ip(), booking.server.ip()], labels.groups());
        for (route, connections) in routes(booking, None, labels) {
            let mut add = self.add_with_server(booking, ends[1], (&route, connections), labels);
            if let Some(systems) = groups.systems() {
                systems
                    .of_either(ends)
                    .for_each(|number| add(RouteScope::System, RoutePlace::System(number)));
            }
            if !groups.names().is_empty() {
                groups.of_either(ends).for_each(|group| add(RouteScope::Group, RoutePlace::Group(group)));
            }
        }
    }

    /// Each leg counts, under a key of its own.
    #[inline(never)]
    pub(super) fn book_leg(&mut self, booking: &LegBooking, labels: &Labels) {
        let leg = (labels.nat(booking.leg.nat).name, booking.leg.leg, booking.leg.end);
        for (route, connections) in routes(booking.whole, Some(leg), labels) {
            let mut add =
                self.add_with_server(booking.whole, booking.share.server.ip(), (&route, connections), labels);
            booking.each_system(labels, |number, _| add(RouteScope::System, RoutePlace::System(number)));
            booking.each_group(labels, |group, _| add(RouteScope::Group, RoutePlace::Group(group)));
        }
    }

    /// Adds to the total and to the server's prefix. Returns what adds the same to further places.
    #[inline(always)]
    fn add_with_server(
        &mut self,
        booking: &Booking,
        server: IpAddr,
        (route, connections): (&RouteKey, i64),
        labels: &Labels,
    ) -> impl FnMut(RouteScope, RoutePlace) {
        let (tables, minute) = match booking.revised_at {
            None => (&mut self.own, 0),
            Some(_) => (&mut self.revisions, minute_of(booking.time) as u32),
        };
        let mut add = move |scope, place| tables[scope as usize].add(minute, place, route, connections);
        let routed = labels.groups().systems().and_then(|systems| systems.prefix_of(server));
        let prefix =
            routed.unwrap_or_else(|| IpNet::new_assert(server, PREFIX_BITS[usize::from(server.is_ipv6())]));
        add(RouteScope::Total, RoutePlace::Total);
        add(RouteScope::Prefix, RoutePlace::of_prefix(prefix));
        add
    }

    /// Says that its own counts, which are complete, are of this minute. One that lacks some keeps none.
    pub fn date(&mut self, minute: u64) {
        if self.has_uncounted {
            self.own = Default::default();
        }
        self.own.iter_mut().for_each(|table| table.date(minute as u32));
    }

    /// Treats one minute's counts as if these taps had been known to be missing.
    pub(super) fn leave_out(&mut self, late: &[NameId]) {
        let doubt = |route: &RouteKey| match route.sight {
            _ if route.ways.iter().any(|way| way.taps.iter().any(|tap| late.contains(tap))) => {
                route.blank(Sight::Unknown)
            }
            Sight::Whole => RouteKey { sight: Sight::Partial, ..route.clone() },
            _ => route.clone(),
        };
        self.own.iter_mut().for_each(|table| table.rekey(doubt));
    }

    pub(super) fn merge(&mut self, other: &RouteCounts, mut name: impl FnMut(NameId) -> NameId) {
        let tables = self.own.iter_mut().chain(&mut self.revisions);
        for (own, other) in tables.zip(other.own.iter().chain(&other.revisions)) {
            own.merge(other, &ALL_MINUTES, &mut name);
        }
        self.has_uncounted |= other.has_uncounted;
    }

    pub(super) fn encode(&self, mut name: impl FnMut(NameId) -> NameId) -> postcard::Result<Vec<u8>> {
        let tables = self.own.iter().chain(&self.revisions).map(|table| table.encode(&mut name));
        let tables = tables.collect::<postcard::Result<Vec<_>>>()?;
        let [own, revisions] = [0, SCOPES].map(|first| std::array::from_fn(|at| &tables[first + at][..]));
        postcard::to_stdvec(&StoredRoutes { own, revisions, has_uncounted: self.has_uncounted })
    }

    pub(super) fn add_encoded(
        &mut self,
        bytes: &[u8],
        wanted: Wanted,
        mut name: impl FnMut(NameId) -> NameId,
    ) -> postcard::Result<()> {
        let stored: StoredRoutes = postcard::from_bytes(bytes)?;
        self.has_uncounted |= stored.has_uncounted;
        let is_wanted =
            |at: &usize| wanted.routes.map_or(wanted.scope.is_none(), |scope| scope as usize == *at);
        for at in (0..SCOPES).filter(is_wanted) {
            self.own[at].add_encoded(stored.own[at], &mut name)?;
            if wanted.revisions {
                self.revisions[at].add_encoded(stored.revisions[at], &mut name)?;
            }
        }
        Ok(())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.own.iter().chain(&self.revisions).map(CountTable::memory_bytes).sum()
    }
}

/// The route that a booking counts and the one that it takes back, each with its sign.
#[inline(always)]
fn routes(
    booking: &Booking,
    leg: Option<(NameId, Leg, End)>,
    labels: &Labels,
) -> impl Iterator<Item = (RouteKey, i64)> {
    let way = move |at: usize| {
        WayKey::new(booking.taps[at].iter().map(|&tap| labels.name_ids(tap).tap), booking.order[at])
    };
    [(&booking.counted, 1), (&booking.replaced, -1)].into_iter().filter_map(move |(opening, sign)| {
        let opening = opening.as_ref().filter(|opening| !opening.handshake.is_attempt())?;
        let (ways, sight) = match booking.scope {
            _ if opening.may_be_two_way => (Default::default(), Sight::Unknown),
            Some(PartialScope::OwnTaps) => (Default::default(), Sight::Unknown),
            Some(PartialScope::OtherTaps | PartialScope::Origin) => ([way(0), way(1)], Sight::Partial),
            None => ([way(0), way(1)], Sight::Whole),
        };
        Some((RouteKey { ways, leg, sight }, sign))
    })
}

impl Summary {
    /// Gathers what `later` says of the routes of these `minutes`.
    pub(super) fn gather_route_revisions(&mut self, later: &Summary, minutes: &Range<u64>) {
        let mut name = self.names.translate(&later.names);
        for (own, later) in self.tables.routes.revisions.iter_mut().zip(&later.tables.routes.revisions) {
            own.merge(later, minutes, &mut name);
        }
    }

    /// Adds to the dated routes of these `minutes` what has been `gathered` for them.
    pub fn revise_routes(&mut self, gathered: &Summary, minutes: &Range<u64>) {
        self.tables.routes.revisions = Default::default();
        self.gather_route_revisions(gathered, minutes);
        let RouteCounts { own, revisions, .. } = &mut self.tables.routes;
        own.iter_mut().zip(std::mem::take(revisions)).for_each(|(own, revisions)| own.revise(&revisions));
    }
}
