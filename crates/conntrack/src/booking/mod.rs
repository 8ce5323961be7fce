//! Books what connections do into the summaries.
//!
//! Capture time is cut into periods by *lines*. Once a period is over, each connection that had packets in it
//! books its `traffic`: the difference between its record now and its [`Baseline`]. That happens in a sweep at
//! the line, or before the connection's next packet or as it closes if that comes first.
//!
//! Its `count` waits for the last line that is soon enough, so that its handshake and path have shown by then.
//! Its first traffic waits with it if it can, so most connections are booked once.
//!
//! A connection that is booked up to date keeps no baseline, since its state gives one. A compact entry has no
//! room for one, so it is counted with its first traffic, and from then on books every packet at once.

mod baseline;
mod count;
mod links;
mod sweep;
mod traffic;

use std::ops::Range;

use crosstap_record::{Booking, PartialReason, PartialScope, Record};
use crosstap_tcp::Connection;
use crosstap_timing::{BOOKING_PERIOD_US, DEFAULT_IDLE_TIMEOUT_US, MILLISECOND, SECOND};

pub(crate) use self::baseline::Baseline;
use self::links::Links;
use crate::table::arena::{Arena, Place};
use crate::table::entry::{Counted, Entry, Tracked, flow_key, only_reason};
use crate::track::state::{Emit, TrackerState};

pub(crate) const MINUTE_US: u64 = 60 * SECOND;
const _: () = assert!(MINUTE_US.is_multiple_of(BOOKING_PERIOD_US));

/// A connection's count may wait this long after its first packet, in case it closes and books then.
/// So a lone SYN is booked only once, also with its copies at other taps, and about as soon as its record is out.
const LONGEST_WAIT_US: u64 = DEFAULT_IDLE_TIMEOUT_US + 100 * MILLISECOND;

/// What a gap hid shows when it is acknowledged or retransmitted: a round trip later, and at most this much more
/// (RFC 6298, section 2.4).
const SHOWS_WITHIN_US: u64 = SECOND;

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
    /// Whether traffic or its count has yet to be booked.
    #[inline]
    fn has_unbooked(&self) -> bool {
        self.reasons.counted() == Counted::No || self.conn.baseline().is_some()
    }

    /// No packet that has yet to be booked or counted is earlier than this.
    #[inline]
    pub fn unbooked_since_us(&self) -> Option<u64> {
        match self.reasons.counted() {
            Counted::No => Some(self.conn.first_seen_us()),
            _ => self.conn.baseline().map(|_| line_us(self.conn.last_seen_us())),
        }
    }

    /// Whether it has packets to book from before the period of `now_us`.
    #[inline]
    fn is_overdue(&self, now_us: u64) -> bool {
        self.conn.last_seen_us() < line_us(now_us) && self.has_unbooked()
    }

    /// The line at which it is counted, unless it closes first.
    #[inline]
    fn count_line_us(&self) -> u64 {
        line_us(self.conn.first_seen_us().saturating_add(LONGEST_WAIT_US))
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
        self.baseline_at(&self.record(state))
    }

    fn baseline_at(&self, record: &Record) -> Baseline {
        let is_followed = matches!(self.reasons.counted(), Counted::AsAttempt(_));
        let attempt = is_followed.then(|| count::outcome(&self.conn, record)).flatten();
        Baseline::of(
            record,
            self.conn.rtt_samples(),
            attempt.filter(|attempt| count::is_followed(attempt.handshake, attempt.path, true)),
        )
    }

    /// What it has booked, if anything. `record` is its own.
    #[inline]
    fn booked(&self, record: &Record, arena: &Arena) -> Option<Baseline> {
        match self.conn.baseline() {
            Some(place) => Baseline::decode(arena.get(place)?),
            None => (self.reasons.counted() != Counted::No).then(|| self.baseline_at(record)),
        }
    }
}

/// The circumstances of a booking.
#[derive(Clone, Copy)]
struct Occasion {
    now_us: u64,
    /// The scope of all that the record holds.
    whole: Option<PartialScope>,
    /// Whether the count may wait for a later booking.
    can_wait: bool,
    /// Up to which the other connections have been booked. `u64::MAX` if this one closes.
    line_us: u64,
}

impl TrackerState {
    /// Whether a connection closes so soon after it began that its first booking can wait for that.
    #[inline]
    pub fn closes_unswept(&self, first_seen_us: u64, last_seen_us: u64) -> bool {
        self.deadline_us(last_seen_us) <= first_seen_us.saturating_add(LONGEST_WAIT_US)
    }

    /// The line after `after_us` at which the sweep books an entry, unless it closes soon enough.
    #[inline]
    fn sweep_line_us<const N: usize, S: Tracked>(&self, entry: &Entry<N, S>, after_us: u64) -> Option<u64> {
        if !entry.has_unbooked() {
            return None;
        }
        let last_seen_us = entry.conn.last_seen_us();
        let (deadline_us, mut line_us) =
            (self.deadline_us(last_seen_us), next_line_us(last_seen_us.max(after_us)));
        // A link would seem dead if what stopped on it were booked sooner than what crossed it.
        if entry.conn.baseline().is_none() && !entry.conn.connection().is_some_and(Connection::crosses_link) {
            if self.closes_unswept(entry.conn.first_seen_us(), last_seen_us) {
                return None;
            }
            line_us = line_us.max(entry.count_line_us());
        }
        (line_us < deadline_us).then_some(line_us)
    }

    /// Books an entry as the sweeps after the horizon do, up to `until_us`.
    fn book_lines<const N: usize, S: Tracked>(&mut self, entry: &mut Entry<N, S>, until_us: u64, out: Emit) {
        let mut after_us = self.horizon_us;
        while let Some(line_us) = self.sweep_line_us(entry, after_us).filter(|&line_us| line_us <= until_us) {
            self.book(entry, None, line_us, out);
            after_us = line_us;
        }
    }

    /// Books an open entry's traffic up to `now_us`, and its count if that is due. `before` stands in for a compact
    /// entry's baseline.
    pub fn book<const N: usize, S: Tracked>(
        &mut self,
        entry: &mut Entry<N, S>,
        before: Option<&Baseline>,
        now_us: u64,
        out: Emit,
    ) {
        let can_wait = now_us < entry.count_line_us() && entry.conn.connection().is_some();
        self.book_open(entry, before, now_us, can_wait, out);
    }

    /// Books an open entry up to `now_us`, and counts it however young it is.
    pub fn book_all<const N: usize, S: Tracked>(&mut self, entry: &mut Entry<N, S>, now_us: u64, out: Emit) {
        self.book_open(entry, None, now_us, false, out);
    }

    fn book_open<const N: usize, S: Tracked>(
        &mut self,
        entry: &mut Entry<N, S>,
        before: Option<&Baseline>,
        now_us: u64,
        can_wait: bool,
        out: Emit,
    ) {
        let mut record = entry.record(self);
        let own = if before.is_none() { entry.booked(&record, &self.baselines) } else { None };
        let whole = self.whole_scope(&entry.conn, &mut record, now_us);
        let occasion = Occasion { now_us, whole, can_wait, line_us: line_us(now_us) };
        let links = &mut Links::default();
        let counted = self.book_record(entry, &mut record, before.or(own.as_ref()), occasion, links, out);
        if let Some(connection) = entry.conn.connection_mut() {
            links.mark_booked(connection);
            connection.begin_period();
        }
        entry.reasons.set_counted(counted);
        // Only its baseline says that an entry which is not counted has booked traffic.
        let kept = (counted == Counted::No).then(|| self.store_baseline(&entry.baseline_at(&record), now_us));
        entry.conn.set_baseline(kept);
    }

    /// Books the rest of an entry that closes at `closed_us`. `exported` is the scope of its record. Returns the scope
    /// under which it is counted if a later piece may replace that count, and else [`PartialScope::OwnTaps`].
    #[inline]
    pub fn book_closed<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        record: &mut Record,
        exported: Option<PartialScope>,
        closed_us: u64,
        out: Emit,
    ) -> Option<PartialScope> {
        let is_later_piece = record.resumed_from_us.is_some();
        let whole = if is_later_piece { self.whole_scope(&entry.conn, record, closed_us) } else { exported };
        let counted = entry.reasons.counted();
        let is_settled = [Counted::Finally, Counted::AsAttempt(whole)].contains(&counted);
        let counted = if is_settled && !entry.has_unbooked() {
            // Loss that was held back at the last line is all that can be left.
            let has_loss = record.c2s.lost_between.or(record.s2c.lost_between).is_some();
            if let Some(connection) = entry.conn.connection().filter(|_| has_loss) {
                let (traffic, rtt) = Default::default();
                let mut period = Booking { scope: whole, counted: None, traffic, rtt, ..Booking::of(record) };
                Links::default().book(connection, record, &mut period, u64::MAX, &self.rules, out);
            }
            counted
        } else {
            let baseline = entry.booked(record, &self.baselines);
            let occasion = Occasion { now_us: closed_us, whole, can_wait: false, line_us: u64::MAX };
            self.book_record(entry, record, baseline.as_ref(), occasion, &mut Links::default(), out)
        };
        match counted {
            Counted::AsAttempt(scope) => scope,
            Counted::No | Counted::Finally => Some(PartialScope::OwnTaps),
        }
    }

    /// Returns how the entry is counted from now on.
    #[inline(always)]
    fn book_record<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        record: &mut Record,
        baseline: Option<&Baseline>,
        Occasion { now_us, whole, can_wait, line_us }: Occasion,
        links: &mut Links,
        out: Emit,
    ) -> Counted {
        let (conn, taps) = (&entry.conn, baseline.map(|_| traffic::period_taps(&entry.conn, record)));
        let mut booking = match baseline.zip(taps.as_ref()) {
            None => traffic::all(conn, record, whole),
            Some((baseline, taps)) => {
                let scope = whole.and_then(|_| self.period_scope(conn, record, baseline, now_us));
                traffic::since(conn, record, baseline, taps, scope)
            }
        };
        let counted = match entry.reasons.counted() {
            Counted::Finally => Counted::Finally,
            Counted::No if record.resumed_from_us.is_none() => match can_wait {
                true => Counted::No,
                false => count::first(
                    record,
                    (whole, now_us < entry.count_line_us() && line_us != u64::MAX),
                    baseline.is_none().then_some(&mut booking),
                    out,
                ),
            },
            counted => count::follow(
                conn,
                record,
                (counted, baseline),
                (whole, record.last_seen_us < entry.count_line_us()),
                out,
            ),
        };
        if let Some(connection) = conn.connection().filter(|connection| connection.has_links()) {
            links.book(connection, record, &mut booking, line_us, &self.rules, out);
        }
        let time_us = count::first_time_us(record);
        if time_us / MINUTE_US != booking.time_us / MINUTE_US && traffic::has_attempts_packets(&booking) {
            let traffic = traffic::take_retries(&mut booking);
            out.book(&Booking { time_us, traffic, rtt: Default::default(), ..booking });
        }
        if traffic::is_news(&booking) {
            out.book(&booking);
        }
        counted
    }

    /// The scope of all that a record holds at `now_us`.
    fn whole_scope(&mut self, conn: &impl Tracked, record: &mut Record, now_us: u64) -> Option<PartialScope> {
        self.scope_during(self.whole_since_us(conn, record)..now_us, conn, record)
    }

    /// A later piece's record is partial if any piece before it was, which would leave a connection out for good,
    /// so its bookings look back only over the last silence.
    fn whole_since_us(&self, conn: &impl Tracked, record: &Record) -> u64 {
        let silent_since_us = conn.connection().and_then(Connection::silent_since_us);
        silent_since_us.unwrap_or_else(|| self.silent_before_us(self.exposure_us(conn, record)))
    }

    /// The scope of what has shown since `baseline`.
    #[cold]
    fn period_scope(
        &mut self,
        conn: &impl Tracked,
        record: &mut Record,
        baseline: &Baseline,
        now_us: u64,
    ) -> Option<PartialScope> {
        let booked_us = record.first_seen_us.saturating_add(baseline.age_us);
        let since_us = booked_us.saturating_sub(SHOWS_WITHIN_US + u64::from(record.rtt_max_us.unwrap_or(0)));
        self.scope_during(since_us.max(self.whole_since_us(conn, record))..now_us, conn, record)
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

    /// Keeps a baseline until the sweep after `now_us` and after every packet so far.
    fn store_baseline(&mut self, baseline: &Baseline, now_us: u64) -> Place {
        baseline.encode(|bytes| self.baselines.add(bytes, now_us.max(self.clock_us)))
    }

    /// Takes back an entry's count, and returns what it has booked.
    fn withdraw<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        now_us: u64,
        out: Emit,
    ) -> Option<Baseline> {
        let mut record = entry.record(self);
        let baseline = entry.booked(&record, &self.baselines)?;
        let scope = match entry.reasons.counted() {
            Counted::No => return Some(baseline),
            Counted::AsAttempt(scope) => scope,
            Counted::Finally => self.whole_scope(&entry.conn, &mut record, now_us + 1),
        };
        count::withdraw(&record, &baseline, scope, out);
        Some(baseline)
    }
}
