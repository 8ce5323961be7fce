//! Adds one worker's bookings to the tables of their minutes.

use std::collections::BTreeMap;

use crosstap_record::{Bare, Booking, LinkBooking, NatId, NatLeg, PartialScope, Path, Record};

use super::lasting::Lasting;
use super::leg_tables::LegTables;
use super::minute_tables::MinuteTables;
use super::nats::LegBooking;
use super::{GroupOnLink, NO_NAME, file, links};
use crate::labels::Labels;
use crate::layout::minute_of;

/// Tables larger than this are encoded, which makes them ten times smaller, and started afresh. See [`Summariser::room_bytes`].
const TABLE_BYTES: usize = 1_500_000;
/// The limit for the tables of servers. It has room for two minutes' tables at their fullest.
const SERVER_BYTES: usize = 2_000_000;
/// The limit for all [`Lasting`] tables. Only autonomous systems and thousands of groups come near it.
const LASTING_BYTES: usize = 16_000_000;
const BOOKINGS_BETWEEN_CHECKS: u32 = 256;

/// Keys are ids in [`Labels::names`].
#[derive(Default)]
pub struct Summariser {
    minutes: BTreeMap<u64, MinuteTables>,
    legs: BTreeMap<(u64, NatId), LegTables>,
    lasting: BTreeMap<u64, Lasting>,
    /// A minute, and a summary file for it.
    encoded: Vec<(u64, Vec<u8>)>,
    encoded_bytes: usize,
    table_bytes: usize,
    bookings: u32,
    /// How much memory the tables may take, if that is more than [`TABLE_BYTES`].
    pub room_bytes: usize,
}

impl Summariser {
    /// Adds what only a finished record shows, for so many `connections` that are alike in it.
    #[inline]
    pub fn note_record(&mut self, record: &Record, connections: u32, labels: &Labels) {
        if !record.missing_taps.is_empty() || record.rtt_taps.is_some() || record.path != Path::NoReply {
            self.minutes.entry(minute_of(record.last_seen)).or_default().note_record(
                record,
                connections,
                labels,
            );
        }
    }

    pub fn book(&mut self, booking: &Booking, labels: &Labels) {
        if labels.has_nats() && self.book_if_leg(booking, labels) {
            return;
        }
        if let Some(now) = booking.revised_at {
            self.minutes.entry(minute_of(now)).or_default().tables.revisions.book(booking, labels);
            self.lasting.entry(minute_of(now)).or_default().routes.book(booking, labels);
            return self.count_booking(labels);
        }
        let minute = minute_of(booking.time);
        self.lasting.entry(minute).or_default().book(booking, labels, || {
            let tables = self.minutes.entry(minute).or_default();
            tables.book_groups(booking, labels);
            tables.book_taps(booking, 1, labels);
        });
        self.count_booking(labels);
    }

    /// Books a leg of a NAT. Returns false for any other booking.
    #[inline(never)]
    fn book_if_leg(&mut self, booking: &Booking, labels: &Labels) -> bool {
        let taps = booking.taps[0].iter().chain(booking.taps[1]).copied();
        let Some(leg) = labels.leg([booking.client.ip(), booking.server.ip()], taps) else { return false };
        let (own, minute) = (&LegBooking::new(booking, leg, labels), minute_of(booking.time));
        if let Some(now) = booking.revised_at {
            self.minutes.entry(minute_of(now)).or_default().tables.revisions.book_leg(own, labels);
            self.lasting.entry(minute_of(now)).or_default().routes.book_leg(own, labels);
        } else {
            self.lasting.entry(minute).or_default().book_leg(own, labels, || {
                let tables = self.legs.entry((minute, leg.nat)).or_default();
                tables.book_groups(own, labels);
                tables.book_taps(own, 1, labels);
            });
        }
        self.count_booking(labels);
        true
    }

    #[inline]
    fn count_booking(&mut self, labels: &Labels) {
        if self.bookings.is_multiple_of(BOOKINGS_BETWEEN_CHECKS) {
            self.check_size(labels);
        }
        self.bookings = self.bookings.wrapping_add(1);
    }

    /// Books `rows`, which are of one shape and minute, with their endpoints. `like` is the record of one.
    pub fn book_bare_endpoints(&mut self, like: &Record, rows: &[Bare], labels: &Labels) {
        let Some(mut booking) = rows[0].booking(like) else { return };
        if let Some(leg) = like.nat {
            return self.book_bare_legs(booking, leg, rows, labels);
        }
        let minute = minute_of(booking.time);
        self.lasting.entry(minute).or_default().book_bare(&booking, rows, labels);
        if !labels.groups().names().is_empty() {
            let tables = self.minutes.entry(minute).or_default();
            for row in rows {
                (booking.client, booking.server) = (row.client().into(), row.server().into());
                tables.book_groups(&booking, labels);
            }
        }
        self.check_size(labels);
    }

    fn book_bare_legs(&mut self, like: Booking, leg: NatLeg, rows: &[Bare], labels: &Labels) {
        let (minute, mut own) = (minute_of(like.time), LegBooking::new(&like, leg, labels));
        let lasting = self.lasting.entry(minute).or_default();
        lasting.book_bare_servers(&own, rows, labels);
        if !labels.groups().names().is_empty() || labels.groups().systems().is_some() {
            let tables = self.legs.entry((minute, leg.nat)).or_default();
            for row in rows {
                own.set_ends(row.client().into(), row.server().into(), labels);
                tables.book_groups(&own, labels);
                lasting.book_legs_systems(&own, labels);
            }
        }
        self.check_size(labels);
    }

    /// Books so many `connections` with the taps of `like`, which has the least of their RTTs, and this `record`.
    pub fn book_bare_taps(&mut self, like: &Bare, record: &Record, connections: u32, labels: &Labels) {
        if !like.shape.is_only_booking {
            self.note_record(record, connections, labels);
        }
        let Some(mut booking) = like.booking(record) else { return };
        let counts = booking.traffic.iter_mut().flat_map(|traffic| &mut traffic.counts);
        counts.for_each(|count| *count *= i64::from(connections));
        let minute = minute_of(booking.time);
        match record.nat {
            None => self.minutes.entry(minute).or_default().book_taps(&booking, connections.into(), labels),
            Some(leg) => {
                let own = LegBooking::new(&booking, leg, labels);
                self.legs.entry((minute, leg.nat)).or_default().book_taps(&own, connections.into(), labels);
            }
        }
        self.count_booking(labels);
    }

    fn check_size(&mut self, labels: &Labels) {
        self.table_bytes = self
            .minutes
            .values()
            .map(MinuteTables::memory_bytes)
            .chain(self.legs.values().map(LegTables::memory_bytes))
            .sum();
        let server_bytes: usize = self.lasting.values().map(Lasting::server_bytes).sum();
        if server_bytes > SERVER_BYTES || self.lasting_bytes() > LASTING_BYTES {
            self.encode_all(labels);
        } else if self.table_bytes > TABLE_BYTES.max(self.room_bytes) {
            self.encode(labels);
        }
    }

    pub fn book_links(&mut self, booking: &LinkBooking, labels: &Labels) {
        let leg = if labels.has_nats() { labels.leg_of(booking.record) } else { None };
        links::book(booking, leg, |time, up, down, add| {
            let key = (labels.name_ids(up).tap, labels.name_ids(down).tap);
            add(self.minutes.entry(minute_of(time)).or_default().tables.links.row(key));
        });
        if let Some(leg) = leg {
            self.legs
                .entry((minute_of(booking.record.last_seen), leg.nat))
                .or_default()
                .book_links(booking, leg);
        }
        if !labels.groups().names().is_empty() {
            self.book_links_by_group(booking, leg, labels);
        }
        let passages =
            booking.passages.iter().flatten().filter(|_| booking.scope != Some(PartialScope::OwnTaps));
        for passage in passages.filter(|passage| passage.missed_bytes != [0; 2]) {
            let tables = &mut self.minutes.entry(minute_of(booking.record.last_seen)).or_default().tables;
            for (tap, bytes) in [passage.up, passage.down].into_iter().zip(passage.missed_bytes) {
                tables.missed_bytes.row((labels.name_ids(tap).tap, NO_NAME)).add(bytes.cast_signed());
            }
        }
    }

    #[inline(never)]
    fn book_links_by_group(&mut self, booking: &LinkBooking, leg: Option<NatLeg>, labels: &Labels) {
        let record = booking.record;
        let ends = leg.map_or([record.client.ip(), record.server.ip()], |leg| {
            LegBooking::new(&Booking::blank(record), leg, labels).near_and_far()
        });
        for group in labels.groups().of_either(ends) {
            for passage in booking.passages.iter().flatten() {
                let link = (labels.name_ids(passage.up).tap, labels.name_ids(passage.down).tap);
                let times = [record.last_seen, passage.lost_earlier().unwrap_or(record.last_seen)];
                for (term, time) in
                    GroupOnLink::of(passage, booking).iter().zip(times).filter(|(term, _)| !term.is_empty())
                {
                    self.lasting.entry(minute_of(time)).or_default().cuts.add_to_link(link, group, term);
                }
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.table_bytes + self.lasting_bytes() + self.encoded_bytes
    }

    fn lasting_bytes(&self) -> usize {
        self.lasting.values().map(Lasting::memory_bytes).sum()
    }

    /// Summary files with their minutes; a minute may have several.
    pub fn finish(mut self, labels: &Labels) -> Vec<(u64, Vec<u8>)> {
        self.encode_all(labels);
        self.encoded
    }

    /// Encodes the tables, after which bookings may come with other labels.
    pub fn encode_all(&mut self, labels: &Labels) {
        for (minute, lasting) in std::mem::take(&mut self.lasting) {
            lasting.move_to(&mut self.minutes.entry(minute).or_default().tables);
        }
        self.encode(labels);
    }

    fn encode(&mut self, labels: &Labels) {
        for ((minute, nat), legs) in std::mem::take(&mut self.legs) {
            legs.move_to(&mut self.minutes.entry(minute).or_default().tables, nat, labels);
        }
        for (minute, tables) in std::mem::take(&mut self.minutes) {
            let file = file::encode_labelled(&tables.finish(labels), labels);
            self.encoded_bytes += file.capacity();
            self.encoded.push((minute, file));
        }
        self.table_bytes = 0;
    }
}
