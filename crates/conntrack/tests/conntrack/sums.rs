//! Bookings, added up.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::TapId;
use crosstap_record::{Booking, Fate, HandshakeOutcome, LinkBooking, Opening, PartialScope, Record, Traffic};
use crosstap_timing::MINUTE;

use crate::START;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sums {
    /// Keyed by everything that decides a booking's rows, and by what is summed. Zeros are left out.
    sums: BTreeMap<(Row, &'static str), i64>,
    /// Over all links, of what reports do not leave out.
    lost_on_links: i64,
    /// Also of what they leave out.
    packets_on_links: u64,
    pub links: BTreeSet<(TapId, TapId)>,
    /// Those with a loss, a delay or a fate.
    pub measured_links: BTreeSet<(TapId, TapId)>,
    /// By minute.
    rtt_extremes_us: BTreeMap<u64, (u32, u32)>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    /// Counted from `START`.
    pub minute: u64,
    pub taps: [Vec<TapId>; 2],
    pub scope: Option<PartialScope>,
    pub server_port: u16,
}

impl Sums {
    /// A connection counts with the handshake and the path of its joined row.
    pub fn of(records: &[Record]) -> Sums {
        let mut sums = Sums::default();
        let connections = crosstap_verify::connections(records);
        for pieces in &connections {
            let (first, rest) = (pieces[0], &pieces[1..]);
            let HandshakeOutcome { handshake, path, .. } =
                rest.iter().fold(HandshakeOutcome::of(first), |outcome, piece| outcome.followed_by(piece));
            let booking = Booking::of(first);
            let counted = booking.counted.map(|opening| Opening { handshake, path, ..opening });
            sums.book(&Booking { counted, ..booking });
            rest.iter().for_each(|piece| sums.book(&Booking { counted: None, ..Booking::of(piece) }));
        }
        let traffic = [crosstap_verify::late_successes(&connections), Traffic::default()];
        records.iter().take(1).for_each(|any| sums.book(&Booking { traffic, ..Booking::blank(any) }));
        sums
    }

    pub fn book(&mut self, booking: &Booking) {
        let row = Row {
            minute: booking.time.saturating_since(START) / MINUTE,
            taps: booking.taps.map(<[TapId]>::to_vec),
            scope: booking.scope,
            server_port: booking.server.port(),
        };
        for (opening, sign) in [(booking.counted, 1), (booking.replaced, -1)] {
            let Some(opening) = opening else { continue };
            for what in ["connections", opening.handshake.as_str(), opening.path.as_str()] {
                self.add(&row, what, sign);
            }
            self.add(&row, "unsure", sign * i64::from(opening.is_unsure));
            self.add(&row, "rtt_handshake_us", sign * i64::from(opening.handshake_rtt_us.unwrap_or(0)));
            self.add(&row, "rtt_base_us", sign * i64::from(opening.rtt_min_us.unwrap_or(0)));
        }
        for traffic in &booking.traffic {
            Traffic::COLUMNS.iter().zip(traffic.counts).for_each(|(what, count)| self.add(&row, what, count));
            self.add(&row, "merged_segments", traffic.merged_segments);
        }
        if let Some((min_us, max_us)) = booking.rtt.extremes_us {
            self.note_extremes(row.minute, (min_us, max_us));
        }
        self.add(&row, "rtt_terms", booking.rtt.count);
        self.add(&row, "rtt_sum_us", booking.rtt.sum_us);
    }

    pub fn book_links(&mut self, booking: &LinkBooking) {
        self.packets_on_links +=
            booking.passages.iter().flatten().map(|passage| passage.packets).sum::<u64>();
        let with_packets = booking.passages.iter().flatten().filter(|passage| passage.packets > 0);
        self.links.extend(with_packets.map(|passage| (passage.up, passage.down)));
        let measured = (booking.passages.iter().flatten())
            .filter(|own| own.lost != 0 || own.delay_us.is_some() || own.fate != Fate::Unknown);
        self.measured_links.extend(measured.map(|passage| (passage.up, passage.down)));
        let counted = (booking.passages.iter().flatten())
            .filter(|passage| booking.scope != Some(PartialScope::OwnTaps) || passage.is_of_stall());
        self.lost_on_links += counted.map(|passage| i64::from(passage.lost)).sum::<i64>();
    }

    pub fn lost_on_links(&self) -> i64 {
        self.lost_on_links
    }

    pub fn packets_on_links(&self) -> u64 {
        self.packets_on_links
    }

    fn add(&mut self, row: &Row, what: &'static str, term: i64) {
        if term != 0 {
            let key = (row.clone(), what);
            let sum = self.sums.remove(&key).unwrap_or(0) + term;
            self.sums.extend((sum != 0).then_some((key, sum)));
        }
    }

    pub fn merge(&mut self, other: &Sums) {
        other.sums.iter().for_each(|((row, what), &sum)| self.add(row, what, sum));
        self.lost_on_links += other.lost_on_links;
        self.packets_on_links += other.packets_on_links;
        self.links.extend(&other.links);
        self.measured_links.extend(&other.measured_links);
        other
            .rtt_extremes_us
            .iter()
            .for_each(|(&minute, &extremes_us)| self.note_extremes(minute, extremes_us));
    }

    fn note_extremes(&mut self, minute: u64, (min_us, max_us): (u32, u32)) {
        let own = self.rtt_extremes_us.entry(minute).or_insert((min_us, max_us));
        *own = (own.0.min(min_us), own.1.max(max_us));
    }

    pub fn rtt_extremes_us(&self) -> Vec<(u32, u32)> {
        self.rtt_extremes_us.values().copied().collect()
    }

    pub fn sum(&self, what: &str, is_wanted: impl Fn(&Row) -> bool) -> i64 {
        self.sums.iter().filter(|((row, own), _)| *own == what && is_wanted(row)).map(|(_, sum)| sum).sum()
    }

    pub fn by_minute<const MINUTES: usize>(&self, what: &str) -> [i64; MINUTES] {
        std::array::from_fn(|minute| self.sum(what, |row| row.minute == minute as u64))
    }

    /// Over all rows, of all that is a sum of records' columns however the records are divided into periods.
    pub fn totals(&self) -> BTreeMap<&'static str, i64> {
        let mut totals = BTreeMap::new();
        self.sums.iter().for_each(|((_, what), sum)| *totals.entry(*what).or_default() += sum);
        totals.retain(|what, sum| *sum != 0 && (*what == "connections" || Traffic::COLUMNS.contains(what)));
        totals
    }

    /// What is counted once for each connection.
    pub fn counts(&self) -> Sums {
        let of_periods = ["rtt_terms", "rtt_sum_us", "merged_segments"];
        let mut sums = self.sums.clone();
        sums.retain(|(_, what), _| !Traffic::COLUMNS.contains(what) && !of_periods.contains(what));
        Sums { sums, ..Sums::default() }
    }

    /// The rows in which more connections of some kind were taken back than counted.
    pub fn negative_counts(&self) -> Vec<(Row, &'static str)> {
        self.counts().sums.into_iter().filter(|(_, sum)| *sum < 0).map(|(key, _)| key).collect()
    }

    #[track_caller]
    pub fn assert_same(&self, other: &Sums, context: impl std::fmt::Debug) {
        let differs =
            self.sums.keys().chain(other.sums.keys()).find(|key| self.sums.get(key) != other.sums.get(key));
        assert_eq!(differs.map(|key| (key, self.sums.get(key), other.sums.get(key))), None, "{context:?}");
        assert_eq!(self.rtt_extremes_us, other.rtt_extremes_us, "{context:?}");
    }
}
