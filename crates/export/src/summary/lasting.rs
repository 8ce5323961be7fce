//! The tables of one minute that a worker keeps in memory until the cut. The other tables have a row for each pair of
//! taps, so they outgrow their room and are encoded many times before that.

use crosstap_record::{Bare, Booking, End, Leg};

use super::nats::{LegBooking, NatFinder, PairedSample, Part};
use super::round_trips::Timed;
use super::scope::each_place;
use super::tallies::Tallies;
use super::{
    Aggregate, Cuts, NO_NAME, RoundTrips, RouteCounts, SCOPES, Servers, SummaryTable, SummaryTables, Victims,
};
use crate::labels::Labels;

#[derive(Default)]
pub struct Lasting {
    servers: Servers,
    tallies: Tallies,
    victims: Victims,
    pub routes: RouteCounts,
    pub cuts: Cuts,
    round_trips: [SummaryTable<RoundTrips>; SCOPES],
    systems: SummaryTable<Aggregate>,
    paired: PairedSample,
    suspects: NatFinder,
}

impl Lasting {
    /// A server's row is seldom in the cache, so it is fetched while the other tables take the booking, `meanwhile` too.
    #[inline]
    pub fn book(&mut self, booking: &Booking, labels: &Labels, meanwhile: impl FnOnce()) {
        let ends = [booking.client.ip(), booking.server.ip()];
        let server = self.servers.row(ends[1]);
        server.prefetch();
        meanwhile();
        self.victims.add(booking, [ends[1]]);
        if RouteCounts::concerns(booking) {
            self.routes.book(booking, labels);
        }
        if let Some(timed) = Timed::of(booking) {
            // Only one of a connection's counts has its round trips.
            if booking.counted.is_some_and(|opening| opening.rtt_min_us.is_some()) {
                self.suspects.add_counted(booking.record, labels);
            }
            each_place(booking, labels, |scope, name| {
                self.round_trips[scope as usize].row((name, NO_NAME)).add(&timed)
            });
        }
        if let Some(systems) = labels.groups().systems() {
            for number in systems.of_either(ends) {
                self.systems.row((number, NO_NAME)).add(booking, 1);
                if !booking.is_attempt && !labels.groups().names().is_empty() {
                    self.cuts.book(booking, number, ends, labels);
                }
            }
        }
        server.add(booking, 1);
    }

    /// Books each of `rows` as `booking`, which is a whole bare connection.
    pub fn book_bare(&mut self, booking: &Booking, rows: &[Bare], labels: &Labels) {
        let servers = rows.iter().map(|row| row.server().0);
        self.tallies.add(booking, servers.clone(), &mut self.servers);
        self.victims.add(booking, servers);
        if let Some(systems) = labels.groups().systems() {
            for number in rows.iter().flat_map(|row| systems.of_either([row.client().0, row.server().0])) {
                self.systems.row((number, NO_NAME)).add(booking, 1);
            }
        }
    }

    /// Like [`Lasting::book`].
    #[inline]
    pub fn book_leg(&mut self, booking: &LegBooking, labels: &Labels, meanwhile: impl FnOnce()) {
        let address = booking.share.server.ip();
        self.servers.row(address).prefetch();
        meanwhile();
        self.victims.add(&booking.share, [address]);
        if RouteCounts::concerns(booking.whole) {
            self.routes.book_leg(booking, labels);
        }
        if let Some(timed) = Timed::of(booking.whole) {
            booking.each_place(labels, |scope, name, part| {
                if part != Part::Share || booking.leg.leg == Leg::Inside {
                    self.round_trips[scope as usize].row((name, NO_NAME)).add(&timed);
                }
            });
        }
        self.book_legs_systems(booking, labels);
        if !booking.whole.is_attempt && labels.groups().systems().is_some() {
            self.cuts.book_leg(booking, labels);
        }
        self.paired.add_leg(booking, labels);
        booking.add_to(self.servers.row(address), booking.servers_part(), 1);
    }

    #[inline]
    pub fn book_legs_systems(&mut self, booking: &LegBooking, labels: &Labels) {
        booking
            .each_system(labels, |number, part| booking.add_to(self.systems.row((number, NO_NAME)), part, 1));
    }

    /// Books each of `rows` with its server, as `like`, which is a whole bare leg.
    pub fn book_bare_servers(&mut self, like: &LegBooking, rows: &[Bare], labels: &Labels) {
        let (booking, is_far_inside) =
            (like.part(like.servers_part()), (like.leg.leg, like.leg.end) == (Leg::Inside, End::Client));
        let servers = rows.iter().map(|row| row.server().0).map(|address| match is_far_inside {
            true => labels.groups().nats().as_outside(like.leg.nat, address),
            false => address,
        });
        if booking.counted.is_some() || booking.traffic.iter().any(|traffic| traffic.packets() != 0) {
            self.tallies.add(booking, servers.clone(), &mut self.servers);
        }
        self.victims.add(&like.share, servers);
    }

    pub fn server_bytes(&self) -> usize {
        self.servers.memory_bytes() + self.tallies.memory_bytes()
    }

    pub fn memory_bytes(&self) -> usize {
        let timed_rows: usize = self.round_trips.iter().map(|table| table.rows.len()).sum();
        self.server_bytes()
            + self.victims.memory_bytes()
            + self.routes.memory_bytes()
            + self.cuts.memory_bytes()
            + self.systems.memory_bytes()
            + self.paired.memory_bytes()
            + self.suspects.memory_bytes()
            + timed_rows * RoundTrips::USUAL_HEAP_BYTES
    }

    pub fn move_to(mut self, tables: &mut SummaryTables) {
        self.tallies.settle(&mut self.servers);
        (tables.servers, tables.victims) = (self.servers, self.victims);
        (tables.round_trips, tables.systems) = (self.round_trips, self.systems);
        (tables.routes, tables.cuts) = (self.routes, self.cuts);
        (tables.paired, tables.suspects) = (self.paired, self.suspects);
    }
}
