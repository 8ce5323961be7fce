//! Books what connections do into the summaries of the minute in which they do it.
//!
//! Capture time is cut into periods by *lines*. Once a period is over, each connection that had packets in it
//! books the difference between its record now and its [`Baseline`], the record as it was last booked. That
//! happens in a sweep at the line, or before the connection's next packet or as it closes if that comes first.
//!
//! A connection that is booked up to date keeps no baseline, since its state gives one. A compact entry has no
//! room for one, so once booked it books every packet at once.

mod arena;
mod baseline;
mod difference;
mod links;
mod recount;

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_record::{Booking, LinkBooking, PartialReason, PartialScope, Record};
use crosstap_tcp::Connection;
use crosstap_timing::{BOOKING_PERIOD_US, DEFAULT_IDLE_TIMEOUT_US, MILLISECOND};

pub(crate) use self::arena::{Arena, Place};
pub(crate) use self::baseline::Baseline;
use self::difference::{Scopes, is_same_minute};
use self::links::Since;
use crate::cpu::prefetch;
use crate::state::{Emit, TrackerState};
use crate::table::entry::{Compact, Entry, Full, Tracked, flow_key, only_reason};
use crate::table::{Store, Stored, in_table};

/// A connection's first booking may wait this long after its first packet, in case it closes and books then.
/// So a lone SYN is booked only once, also with its copies at other taps, and about as soon as its record is out.
const LONGEST_WAIT_US: u64 = DEFAULT_IDLE_TIMEOUT_US + 100 * MILLISECOND;

/// The latest line up to `time_us`.
#[inline]
fn line_us(time_us: u64) -> u64 {
    time_us - time_us % BOOKING_PERIOD_US
}

/// The first line after `time_us`.
#[inline]
pub(crate) fn next_line_us(time_us: u64) -> u64 {
    line_us(time_us).saturating_add(BOOKING_PERIOD_US)
}

impl<const N: usize, S: Tracked> Entry<N, S> {
    #[inline]
    fn has_unbooked(&self) -> bool {
        self.reasons.booked_scope().is_none() || self.conn.baseline().is_some()
    }

    /// Whether it has packets to book from before the period of `now_us`.
    #[inline]
    fn is_overdue(&self, now_us: u64) -> bool {
        self.conn.last_seen_us() < line_us(now_us) && self.has_unbooked()
    }

    /// Its record as it stands, with the reasons to be partial that it carries itself.
    #[inline]
    pub fn record(&self, state: &TrackerState) -> Record {
        let mut record = self.conn.record(&flow_key(&self.key), &state.rules);
        record.partial_reasons.0 |= self.reasons.get().0;
        record
    }

    /// The baseline of an entry that is booked up to date.
    pub fn as_baseline(&self, state: &TrackerState) -> Baseline {
        Baseline::of(&self.record(state), self.conn.rtt_samples())
    }

    /// What it has booked, if anything. `record` is its own.
    fn booked(&self, record: &Record, arena: &Arena) -> Option<(Baseline, Option<PartialScope>)> {
        let scope = self.reasons.booked_scope()?;
        let baseline = self.conn.baseline().and_then(|place| Baseline::decode(arena.get(place)?));
        Some((baseline.unwrap_or_else(|| Baseline::of(record, self.conn.rtt_samples())), scope))
    }
}

impl TrackerState {
    /// The line beyond the horizon at which the sweep books an entry, unless it closes soon enough.
    #[inline]
    fn sweep_line_us<const N: usize, S: Tracked>(&self, entry: &Entry<N, S>) -> Option<u64> {
        let last_seen_us = entry.conn.last_seen_us();
        let deadline_us = self.deadline_us(last_seen_us);
        let is_spared = match entry.reasons.booked_scope() {
            // A link would seem dead if what stopped on it were booked sooner than what crossed it.
            None => {
                deadline_us <= entry.conn.first_seen_us().saturating_add(LONGEST_WAIT_US)
                    && !entry.conn.connection().is_some_and(Connection::crosses_link)
            }
            Some(_) => entry.conn.baseline().is_none(),
        };
        if is_spared {
            return None;
        }
        Some(next_line_us(last_seen_us.max(self.horizon_us))).filter(|&line_us| line_us < deadline_us)
    }

    /// Brings an open entry's bookings up to date at `now_us`. `before` stands in for a compact entry's baseline.
    pub fn book<const N: usize, S: Tracked>(
        &mut self,
        entry: &mut Entry<N, S>,
        before: Option<Baseline>,
        now_us: u64,
        out: Emit,
    ) {
        let mut record = entry.record(self);
        let booked =
            before.zip(entry.reasons.booked_scope()).or_else(|| entry.booked(&record, &self.baselines));
        let whole = self.whole_scope(&entry.conn, &mut record, now_us);
        let (scope, since) = self.book_difference(&entry.conn, &mut record, booked, whole, now_us, out);
        let passages = links::book(entry, &record, since, line_us(now_us), &self.rules, out);
        if let Some(connection) = entry.conn.connection_mut() {
            passages.iter().for_each(|(sender, passages)| connection.mark_booked(*sender, passages));
            if let Some(outcome) = connection.recount().and_then(|own| recount::book(own, &record, out)) {
                connection.mark_recounted(outcome);
            }
        }
        entry.reasons.set_booked_scope(scope);
        entry.conn.set_baseline(None);
    }

    /// Books the rest of an entry that closes at `closed_us`. `exported` is the scope of its record.
    /// Returns the scope under which it stays counted.
    #[inline]
    pub fn book_closed<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        record: &mut Record,
        exported: Option<PartialScope>,
        closed_us: u64,
        out: Emit,
    ) -> Option<PartialScope> {
        if let Some(own) = entry.conn.connection().and_then(Connection::recount) {
            recount::book(own, record, out);
        }
        let is_later_piece = record.resumed_from_us.is_some();
        let whole = if is_later_piece { self.whole_scope(&entry.conn, record, closed_us) } else { exported };
        let (scope, since) = match entry.reasons.booked_scope() {
            None if is_same_minute(record.first_seen_us, record.last_seen_us) => {
                out.book(&Booking { scope: whole, ..Booking::of(record) });
                if !LinkBooking::concerns(record) {
                    return whole;
                }
                (whole, Since::start(record, whole))
            }
            Some(scope) if scope == whole && !entry.has_unbooked() => {
                // Loss that was held back at the last line is all that can be left.
                if record.c2s.lost_between.or(record.s2c.lost_between).is_none() {
                    return whole;
                }
                (scope, Since::end(record, scope))
            }
            _ => {
                let booked = entry.booked(record, &self.baselines);
                self.book_difference(&entry.conn, record, booked, whole, closed_us, out)
            }
        };
        links::book(entry, record, since, u64::MAX, &self.rules, out);
        scope
    }

    /// Returns the scope under which the connection is counted from now on, and what its links have to book.
    fn book_difference(
        &mut self,
        conn: &impl Tracked,
        record: &mut Record,
        booked: Option<(Baseline, Option<PartialScope>)>,
        whole: Option<PartialScope>,
        now_us: u64,
        out: Emit,
    ) -> (Option<PartialScope>, Since) {
        let Some((baseline, counted)) = booked else {
            difference::book_first(record, whole, out);
            return (whole, Since::start(record, whole));
        };
        // What a gap hid shows at the next packet, so the period reaches back to the last one that was booked.
        let window = record.first_seen_us.saturating_add(baseline.age_us)..now_us;
        let period = whole.and_then(|_| self.scope_during(window, conn, record));
        let since = difference::since(record, conn.rtt_samples(), &baseline, period);
        (
            difference::book(record, conn.rtt_samples(), baseline, Scopes { counted, whole, period }, out),
            since,
        )
    }

    /// The scope of all that a record holds at `now_us`. A later piece's record is partial if any piece before it
    /// was, which would leave a connection out for good, so its bookings look back only over the last silence.
    fn whole_scope(&mut self, conn: &impl Tracked, record: &mut Record, now_us: u64) -> Option<PartialScope> {
        let silent_since_us = conn.connection().and_then(Connection::silent_since_us);
        let since_us =
            silent_since_us.unwrap_or_else(|| self.silent_before_us(self.exposure_us(conn, record)));
        self.scope_during(since_us..now_us, conn, record)
    }

    /// The record's scope if only the outages in `window` counted.
    #[inline]
    fn scope_during(
        &mut self,
        window: Range<u64>,
        conn: &impl Tracked,
        record: &mut Record,
    ) -> Option<PartialScope> {
        if record.resumed_from_us.is_some() {
            record.partial_reasons.0 &= !only_reason(PartialReason::EarlierTapGap).0;
            self.mark_earlier_taps(conn, record, window.clone());
        }
        self.outages.with_marks(record, window, Record::partial_scope)
    }

    /// Takes back what an entry has booked, because another connection takes over its packets at `now_us`.
    pub fn retract<const N: usize, S: Tracked>(&self, entry: &Entry<N, S>, now_us: u64, out: Emit) {
        let record = entry.record(self);
        if let Some((baseline, scope)) = entry.booked(&record, &self.baselines) {
            difference::retract(&record, &baseline, scope, now_us, out);
        }
    }
}

impl<const N: usize> Store<N> {
    /// Runs the sweeps of the lines after `state.horizon_us`, up to `horizon_us`.
    pub fn book_due(&mut self, horizon_us: u64, state: &mut TrackerState, out: Emit) {
        self.book_table::<Compact>(horizon_us, state, out);
        self.book_table::<Full>(horizon_us, state, out);
    }

    /// Books what the sweeps have spared, now that a new idle timeout may keep it open for longer.
    pub fn book_spared(&mut self, state: &mut TrackerState, out: Emit) {
        let now_us = state.horizon_us;
        let slots = [
            Compact::FIRST_SLOT..self.tables.compact.next_slot(),
            Full::FIRST_SLOT..self.tables.full.next_slot(),
        ];
        for slot in slots.into_iter().flatten() {
            in_table!(&mut self.tables, slot, |table| if table.get(slot).is_overdue(now_us) {
                table.update(slot, |entry| state.book(entry, None, now_us, out));
            });
        }
    }

    fn book_table<S: Stored>(&mut self, horizon_us: u64, state: &mut TrackerState, out: Emit) {
        /// Entries between the fetching of one's heap and its booking.
        const LOOK_AHEAD: usize = 4;
        /// Entries between the fetching of one and the first look at it.
        const SCAN_AHEAD: u32 = 8;
        let table = S::table(&mut self.tables);
        let (mut slots, mut due) = (S::FIRST_SLOT..table.next_slot(), VecDeque::new());
        loop {
            while due.len() <= LOOK_AHEAD
                && let Some(slot) = slots.next()
            {
                table.try_get(slot + SCAN_AHEAD).into_iter().for_each(prefetch);
                let entry = table.get(slot);
                if let Some(line_us) = state.sweep_line_us(entry).filter(|&line_us| line_us <= horizon_us) {
                    entry.conn.prefetch_heap();
                    due.push_back((slot, line_us));
                }
            }
            let Some((slot, line_us)) = due.pop_front() else { return };
            table.update(slot, |entry| state.book(entry, None, line_us, out));
        }
    }

    /// Books what an entry has from earlier periods, before its key gets a packet at `now_us`.
    #[inline]
    pub fn book_earlier(&mut self, slot: u32, now_us: u64, state: &mut TrackerState, out: Emit) {
        if in_table!(&self.tables, slot, |table| table.get(slot).is_overdue(now_us)) {
            self.book_overdue(slot, now_us, state, out);
        }
    }

    #[inline(never)]
    fn book_overdue(&mut self, slot: u32, now_us: u64, state: &mut TrackerState, out: Emit) {
        in_table!(&mut self.tables, slot, |table| {
            let entry = table.get(slot);
            // A step may reach past a line whose sweep is still to come. The result must be that sweep's.
            let line_us = state.sweep_line_us(entry).filter(|&line_us| line_us <= now_us);
            let is_open = now_us < state.deadline_us(entry.conn.last_seen_us());
            let first_seen_us = entry.conn.first_seen_us();
            let can_wait = entry.reasons.booked_scope().is_none()
                && is_same_minute(first_seen_us, now_us)
                && next_line_us(now_us) <= first_seen_us.saturating_add(LONGEST_WAIT_US);
            if let Some(at_us) = line_us.or((is_open && !can_wait).then_some(now_us + 1)) {
                table.update(slot, |entry| state.book(entry, None, at_us, out));
            }
        });
    }

    /// Gives a full entry that is booked up to date its baseline, before it takes a packet. False if it needs none.
    #[inline]
    pub fn keep_baseline(&mut self, slot: u32, state: &mut TrackerState) -> bool {
        let lacks_it = !self.tables.full.get(slot).has_unbooked();
        if lacks_it {
            self.add_baseline(slot, state);
        }
        lacks_it
    }

    #[inline(never)]
    fn add_baseline(&mut self, slot: u32, state: &mut TrackerState) {
        let bytes = self.tables.full.get(slot).as_baseline(state).encode();
        let place = state.baselines.add(&bytes, state.clock_us);
        self.tables.full.update_same_rank(slot, |conn| conn.baseline = Some(place));
    }
}
