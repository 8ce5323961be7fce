//! Bookings, added up.

use std::collections::BTreeMap;

use crosstap_packet::TapId;
use crosstap_record::{Booking, LinkBooking, Opening, Outcome, PartialScope, Record, Traffic};

use crate::{SECOND, START_US};

/// Keyed by everything that decides a booking's rows, and by what is summed. Zeros are left out. The second field is
/// the loss on all links that reports do not leave out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sums(BTreeMap<(Row, &'static str), i64>, i64);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    /// Counted from `START_US`.
    pub minute: u64,
    pub taps: [Vec<TapId>; 2],
    pub scope: Option<PartialScope>,
    pub server_port: u16,
}

impl Sums {
    /// A handshake that the first piece left pending counts as the joined row has it.
    pub fn of(records: &[Record]) -> Sums {
        let mut sums = Sums::default();
        let mut later = BTreeMap::<_, Vec<&Record>>::new();
        for piece in records {
            if let Some(began_us) = piece.resumed_from_us {
                later
                    .entry((piece.client, piece.server, piece.client_isn, began_us))
                    .or_default()
                    .push(piece);
            }
        }
        for record in records {
            let mut booking = Booking::of(record);
            if record.handshake.is_pending()
                && let Some(pieces) =
                    later.remove(&(record.client, record.server, record.client_isn, record.first_seen_us))
            {
                let Outcome { handshake, path, .. } =
                    pieces.iter().fold(Outcome::of(record), |outcome, piece| outcome.followed_by(piece));
                booking.counted = booking.counted.map(|opening| Opening { handshake, path, ..opening });
            }
            sums.book(&booking);
        }
        sums
    }

    pub fn book(&mut self, booking: &Booking) {
        let row = Row {
            minute: booking.time_us.saturating_sub(START_US) / (60 * SECOND),
            taps: booking.taps.map(<[TapId]>::to_vec),
            scope: booking.scope,
            server_port: booking.server.port(),
        };
        for (opening, sign) in [(booking.counted, 1), (booking.retracted, -1)] {
            let Some(opening) = opening else { continue };
            for what in ["connections", opening.handshake.as_str(), opening.path.as_str()] {
                self.add(&row, what, sign);
            }
            self.add(&row, "rtt_handshake_us", sign * i64::from(opening.handshake_rtt_us.unwrap_or(0)));
            self.add(&row, "rtt_base_us", sign * i64::from(opening.rtt_min_us.unwrap_or(0)));
        }
        for traffic in &booking.traffic {
            Traffic::COLUMNS.iter().zip(traffic.counts).for_each(|(what, count)| self.add(&row, what, count));
        }
        self.add(&row, "rtt_terms", booking.rtt.count);
        self.add(&row, "rtt_sum_us", booking.rtt.sum_us);
    }

    pub fn book_links(&mut self, booking: &LinkBooking) {
        if booking.scope != Some(PartialScope::OwnTaps) {
            self.1 += booking.passages.iter().flatten().map(|passage| i64::from(passage.lost)).sum::<i64>();
        }
    }

    pub fn lost_on_links(&self) -> i64 {
        self.1
    }

    fn add(&mut self, row: &Row, what: &'static str, term: i64) {
        if term != 0 {
            let key = (row.clone(), what);
            let sum = self.0.remove(&key).unwrap_or(0) + term;
            self.0.extend((sum != 0).then_some((key, sum)));
        }
    }

    pub fn merge(&mut self, other: &Sums) {
        other.0.iter().for_each(|((row, what), &sum)| self.add(row, what, sum));
        self.1 += other.1;
    }

    pub fn sum(&self, what: &str, is_wanted: impl Fn(&Row) -> bool) -> i64 {
        self.0.iter().filter(|((row, own), _)| *own == what && is_wanted(row)).map(|(_, sum)| sum).sum()
    }

    pub fn by_minute<const MINUTES: usize>(&self, what: &str) -> [i64; MINUTES] {
        std::array::from_fn(|minute| self.sum(what, |row| row.minute == minute as u64))
    }

    /// Over all rows, of all that is a sum of records' columns however the records are divided into periods.
    pub fn totals(&self) -> BTreeMap<&'static str, i64> {
        let mut totals = BTreeMap::new();
        self.0.iter().for_each(|((_, what), sum)| *totals.entry(*what).or_default() += sum);
        totals.retain(|what, sum| *sum != 0 && !what.starts_with("rtt_"));
        totals
    }

    #[track_caller]
    pub fn assert_same(&self, other: &Sums, context: impl std::fmt::Debug) {
        let differs = self.0.keys().chain(other.0.keys()).find(|key| self.0.get(key) != other.0.get(key));
        assert_eq!(differs.map(|key| (key, self.0.get(key), other.0.get(key))), None, "{context:?}");
    }
}
