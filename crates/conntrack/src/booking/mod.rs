//! Books what connections do into the summaries.
//!
//! Capture time is cut into periods by *lines*. Once a period is over, each connection that had packets in it
//! books its `traffic`: the difference between its record now and its [`Baseline`]. That happens in a sweep at
//! the line, or before the connection's next packet or as it closes if that comes first.
//!
//! Counting the connection itself (`count`) is put off to the last line that keeps the reports timely, so that its
//! handshake and path have shown. Its first traffic waits for that line if it can, so most connections are booked once.
//!
//! A connection that is booked up to date keeps no baseline, since its state gives one. A compact entry has no
//! room for one, so it is counted with its first traffic, and from then on books every packet at once.

mod baseline;
mod count;
pub(crate) mod doubts;
pub(crate) mod lines;
mod links;
pub(crate) mod provisional;
mod traffic;

use crosstap_record::{Booking, PartialScope, Path, Record, Standing, TrackerOutput};
use crosstap_tcp::{Connection, Rules};
use crosstap_timing::{CaptureTime, MICROSECOND, MINUTE, Micros, SECOND};

pub(crate) use self::baseline::Baseline;
use self::lines::{LONGEST_WAIT, line, next_line};
use self::links::BookedLinks;
use self::provisional::{Books, ProvisionalLoss};
use crate::event::Closed;
use crate::marks::FeedMarks;
use crate::marks::exposure::exposure;
use crate::schedule::timeline::Timeline;
use crate::table::arena::{Arena, ArenaOffset};
use crate::table::entry::{Counted, Entry, Full, Tracked};

/// What a gap hid shows when it is acknowledged or retransmitted: a round trip later, and at most this much more
/// (RFC 6298, section 2.4).
const SHOWS_WITHIN: Micros = SECOND;

const LEFT_OUT: Option<PartialScope> = Some(PartialScope::OwnTaps);

impl<const N: usize, S: Tracked> Entry<N, S> {
    /// The baseline of an entry that is booked up to date.
    pub fn as_baseline(&self, rules: &Rules) -> Baseline {
        booked_up_to(&self.conn, self.reasons.counted(), &self.record(rules))
    }

    /// What it has booked, if anything. `record` is its own.
    #[inline]
    fn booked(&self, record: &Record, arena: &Arena) -> Option<Baseline> {
        match self.conn.baseline() {
            Some(place) => Baseline::decode(arena.get(place)?),
            None => (self.reasons.counted() != Counted::No)
                .then(|| booked_up_to(&self.conn, self.reasons.counted(), record)),
        }
    }
}

/// The baseline of a connection that has booked all of its own `record`.
pub(crate) fn booked_up_to(conn: &impl Tracked, counted: Counted, record: &Record) -> Baseline {
    let is_uncounted_attempt =
        counted == Counted::No && record.resumed_from.is_none() && record.handshake.is_attempt();
    let is_followed = matches!(counted, Counted::As(_)) || is_uncounted_attempt;
    Baseline::of(record, conn.rtt_samples(), is_followed.then(|| count::outcome(conn, record)).flatten())
}

/// The circumstances of a booking.
#[derive(Clone, Copy)]
struct Occasion {
    now: CaptureTime,
    /// The scope of all that the record holds.
    whole: Option<PartialScope>,
    /// Whether the count may wait for a later booking.
    can_wait: bool,
    /// Up to which the other connections have been booked. `CaptureTime::MAX` if this one closes.
    line: CaptureTime,
}

/// Books entries. It is made for one piece of work, from the parts of a tracker that booking may touch.
pub(crate) struct Bookkeeper<'a> {
    baselines: &'a mut Arena,
    marks: &'a mut FeedMarks,
    time: &'a Timeline,
    out: Books<'a>,
}

impl<'a> Bookkeeper<'a> {
    #[inline]
    pub fn new(
        (baselines, ledger): (&'a mut Arena, &'a mut ProvisionalLoss),
        marks: &'a mut FeedMarks,
        time: &'a Timeline,
        out: &'a mut dyn TrackerOutput,
    ) -> Self {
        let out = Books { out, ledger, owed_from: marks.owed.start() };
        Bookkeeper { baselines, marks, time, out }
    }

    /// Books what an entry has from earlier periods, before its key gets a packet at `now`.
    pub fn book_overdue<const N: usize, S: Tracked>(&mut self, entry: &mut Entry<N, S>, now: CaptureTime) {
        // A step may reach past a line whose sweep is still to come. The result must be that sweep's.
        self.book_lines(entry, now);
        let is_open = now < self.time.deadline(entry.conn.last_seen());
        let is_first_minute = entry.conn.first_seen().floor(MINUTE) == now.floor(MINUTE);
        let can_wait = entry.reasons.counted() == Counted::No
            && now < entry.count_line()
            && (is_first_minute || entry.conn.baseline().is_some());
        if is_open && entry.has_unbooked() && !can_wait {
            self.book(entry, None, now + MICROSECOND);
        }
    }

    /// Keeps the baseline of an entry that is booked up to date, before it takes a packet.
    pub fn keep_baseline<const N: usize>(&mut self, entry: &Entry<N, Full>) -> ArenaOffset {
        self.store_baseline(&entry.as_baseline(self.time.rules()), self.time.clock())
    }

    /// Adds to an entry's baseline what another has `booked`, whose packets it takes over at `now`.
    pub fn inherit<const N: usize>(
        &mut self,
        entry: &mut Entry<N, Full>,
        booked: &Baseline,
        now: CaptureTime,
    ) {
        let mut own = entry.booked(&entry.record(self.time.rules()), self.baselines).unwrap_or_default();
        own.add_traffic(booked);
        entry.conn.baseline = Some(self.store_baseline(&own, now));
    }

    /// Keeps a baseline until the sweep after `now` and after every packet so far.
    fn store_baseline(&mut self, baseline: &Baseline, now: CaptureTime) -> ArenaOffset {
        baseline.encode(|bytes| self.baselines.add(bytes, next_line(now.max(self.time.clock()))))
    }

    /// Books an entry as the sweeps after the horizon do, up to `until`.
    pub fn book_lines<const N: usize, S: Tracked>(&mut self, entry: &mut Entry<N, S>, until: CaptureTime) {
        let mut after = self.time.horizon();
        while let Some(line) = entry.sweep_line(after, self.time).filter(|&line| line <= until) {
            self.book(entry, None, line);
            after = line;
        }
    }

    /// Books an open entry's traffic up to `now`, and its count if that is due. `before` stands in for a compact
    /// entry's baseline.
    pub fn book<const N: usize, S: Tracked>(
        &mut self,
        entry: &mut Entry<N, S>,
        before: Option<&Baseline>,
        now: CaptureTime,
    ) {
        let can_wait = now < entry.count_line() && entry.conn.connection().is_some();
        let record = entry.record(self.time.rules());
        let own = if before.is_none() { entry.booked(&record, self.baselines) } else { None };
        let whole = self.whole_scope(&entry.conn, &record, now);
        let occasion = Occasion { now, whole, can_wait, line: line(now) };
        let links = &mut BookedLinks::default();
        let counted = self.book_record(entry, &record, before.or(own.as_ref()), occasion, links);
        if let Some(connection) = entry.conn.connection_mut() {
            links.mark_booked(connection);
            connection.begin_period();
        }
        entry.reasons.set_counted(counted);
        // Only its baseline says that an entry which is not counted has booked traffic.
        let kept = (counted == Counted::No)
            .then(|| self.store_baseline(&booked_up_to(&entry.conn, counted, &record), now));
        entry.conn.set_baseline(kept);
    }

    /// Books the rest of a connection. Returns how it is counted. `None` if no later piece may replace that count.
    #[inline]
    pub fn handle_closed<const N: usize, S: Tracked>(&mut self, closed: &Closed<N, S>) -> Option<Standing> {
        let (entry, record, closed_at) = (closed.entry, closed.record, closed.window.end);
        let whole = self.whole_scope(&entry.conn, record, closed_at);
        let counted = entry.reasons.counted();
        let counted = if !entry.has_unbooked() {
            // Loss that was held back at the last line is all that can be left.
            let has_loss = record.c2s.lost_between.or(record.s2c.lost_between).is_some();
            if let Some(connection) = entry.conn.connection().filter(|_| has_loss) {
                let (traffic, rtt) = Default::default();
                let mut period = Booking { scope: whole, counted: None, traffic, rtt, ..Booking::of(record) };
                BookedLinks::default().book(
                    connection,
                    record,
                    &mut period,
                    [CaptureTime::MAX, closed_at],
                    (self.time.rules(), self.marks),
                    &mut self.out,
                );
            }
            // Its count can change only by a gap, or because a side that has been silent can speak no more.
            match counted {
                Counted::As(standing) if whole != standing.scope || record.path == Path::OneWay => {
                    let baseline = entry.booked(record, self.baselines);
                    let one_sided = self.marks.one_sided(self.whole_since(&entry.conn, record)..closed_at);
                    count::follow(
                        &entry.conn,
                        record,
                        (counted, baseline.as_ref()),
                        (whole, one_sided),
                        false,
                        &mut self.out,
                    )
                }
                _ => counted,
            }
        } else {
            let baseline = entry.booked(record, self.baselines);
            let occasion = Occasion { now: closed_at, whole, can_wait: false, line: CaptureTime::MAX };
            self.book_record(entry, record, baseline.as_ref(), occasion, &mut BookedLinks::default())
        };
        match counted {
            Counted::As(standing) => Some(standing),
            Counted::No | Counted::Finally => None,
        }
    }

    /// Returns how the entry is counted from now on.
    #[inline(always)]
    fn book_record<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        record: &Record,
        baseline: Option<&Baseline>,
        Occasion { now, whole, can_wait, line }: Occasion,
        links: &mut BookedLinks,
    ) -> Counted {
        let (conn, taps) = (&entry.conn, baseline.map(|_| traffic::period_taps(&entry.conn, record)));
        let mut booking = match baseline.zip(taps.as_ref()) {
            None => traffic::all(conn, record, whole),
            Some((baseline, taps)) => {
                let scope = whole.and_then(|_| self.scope_since(conn, record, baseline.booked(record), now));
                traffic::since(conn, record, baseline, taps, scope)
            }
        };
        if let Some(baseline) = baseline.filter(|_| whole == LEFT_OUT && booking.scope != LEFT_OUT) {
            self.leave_out_corrections(conn, baseline, &mut booking, now);
        }
        if self.marks.clock_moves.spoil_round_trips(record, now) {
            booking.rtt = Default::default();
        }
        if let Some(baseline) = baseline.filter(|_| entry.reasons.counted() == Counted::No) {
            count::move_early_retries(&booking, record, baseline, &mut self.out);
        }
        let is_late = whole.is_some() && self.marks.had_late_packets(record, self::line(record.last_seen));
        let one_sided =
            if whole.is_some() { self.marks.one_sided(self.whole_since(conn, record)..now) } else { &[] };
        let counted = match entry.reasons.counted() {
            Counted::Finally => Counted::Finally,
            Counted::No if record.resumed_from.is_none() => match can_wait {
                true => Counted::No,
                false => count::first(
                    conn,
                    record,
                    (whole, one_sided),
                    baseline.is_none().then_some(&mut booking),
                    &mut self.out,
                ),
            },
            counted => {
                count::follow(conn, record, (counted, baseline), (whole, one_sided), is_late, &mut self.out)
            }
        };
        if let Some(connection) = conn.connection().filter(|connection| connection.has_links()) {
            links.book(
                connection,
                record,
                &mut booking,
                [line, now],
                (self.time.rules(), self.marks),
                &mut self.out,
            );
        }
        let is_followed = |_: &CaptureTime| conn.connection().and_then(Connection::attempt).is_some();
        let time = record.resumed_from.filter(is_followed).unwrap_or_else(|| count::first_time(record));
        if time.floor(MINUTE) != booking.time.floor(MINUTE) && traffic::has_attempts_packets(&booking) {
            let traffic = traffic::take_retries(&mut booking);
            self.book_traffic(&mut Booking { time, traffic, rtt: Default::default(), ..booking }, counted);
        }
        self.book_traffic(&mut booking, counted);
        counted
    }

    #[inline(always)]
    fn book_traffic(&mut self, booking: &mut Booking, counted: Counted) {
        if let Counted::As(standing) = counted
            && standing.scope != booking.scope
        {
            count::book_retries_in(standing.scope, booking, &mut self.out);
        }
        if traffic::is_news(booking) {
            self.out.book(booking);
        }
    }

    /// The scope of all that a record holds at `now`.
    fn whole_scope(
        &mut self,
        conn: &impl Tracked,
        record: &Record,
        now: CaptureTime,
    ) -> Option<PartialScope> {
        self.marks.scope(conn, record, self.whole_since(conn, record)..now, self.time)
    }

    /// A later piece's record is partial if any piece before it was, which would leave a connection out for good,
    /// so its bookings look back only over the last silence.
    fn whole_since(&self, conn: &impl Tracked, record: &Record) -> CaptureTime {
        let silent_since = conn.connection().and_then(Connection::silent_since);
        silent_since.unwrap_or_else(|| self.time.silent_before(exposure(conn, record, self.time)))
    }

    /// The scope of what has shown since it was `booked`.
    #[cold]
    fn scope_since(
        &mut self,
        conn: &impl Tracked,
        record: &Record,
        booked: CaptureTime,
        now: CaptureTime,
    ) -> Option<PartialScope> {
        let since = booked.saturating_sub(SHOWS_WITHIN + Micros::from_narrow(record.rtt_max_us.unwrap_or(0)));
        self.marks.scope(conn, record, since.max(self.whole_since(conn, record))..now, self.time)
    }

    /// Takes out of a `booking` that reports use what only corrects the periods that they left out, and books it there.
    #[cold]
    fn leave_out_corrections(
        &mut self,
        conn: &impl Tracked,
        baseline: &Baseline,
        booking: &mut Booking,
        now: CaptureTime,
    ) {
        let (record, booked) = (booking.record, baseline.booked(booking.record));
        let was_first = booked < record.first_seen.saturating_add(LONGEST_WAIT);
        let was_left_out = was_first || self.scope_since(conn, record, line(booked), now) == LEFT_OUT;
        let traffic = traffic::take_corrections(booking, baseline, was_left_out);
        let corrections = Booking { scope: LEFT_OUT, traffic, rtt: Default::default(), ..*booking };
        if traffic::is_news(&corrections) {
            self.out.book(&corrections);
        }
    }

    /// Called before a late packet makes an entry begin at `time`. If that is in another minute, so is its count.
    pub fn backdate<const N: usize>(&mut self, entry: &mut Entry<N, Full>, time: CaptureTime) {
        let connection = &entry.conn.connection;
        if time.floor(MINUTE) >= connection.began().floor(MINUTE) {
            return;
        }
        if connection.silent_since().is_some() {
            let record = entry.record(self.time.rules());
            let counted = (entry.reasons.counted(), entry.booked(&record, self.baselines));
            count::move_to(&entry.conn, &record, (counted.0, counted.1.as_ref()), time, &mut self.out);
        } else if matches!(entry.reasons.counted(), Counted::As(_)) {
            self.uncount(entry);
        }
    }

    /// Makes an open piece a later one of the `closed` connection. One count then stands for both.
    pub fn join<const N: usize>(&mut self, entry: &mut Entry<N, Full>, closed: Full) {
        let mut closed = Entry { key: entry.key, sibling_id: 0, reasons: Default::default(), conn: closed };
        if entry.conn.connection.resumed_from().is_some() {
            self.unite(entry, &closed);
        } else {
            self.uncount(entry);
            self.backdate(&mut closed, entry.conn.first_seen());
            entry.conn.connection.follow(&closed.conn.connection, self.time.rules());
        }
        entry.conn.exposed_since = entry.conn.exposed_since.min(closed.conn.exposed_since);
    }

    /// Joins two connections that have both been counted by earlier pieces.
    fn unite<const N: usize>(&mut self, entry: &mut Entry<N, Full>, closed: &Entry<N, Full>) {
        let rules = self.time.rules();
        let records = [entry.record(rules), closed.record(rules)];
        let booked = entry.booked(&records[0], self.baselines);
        let both = [
            (&entry.conn, &records[0], (entry.reasons.counted(), booked.as_ref())),
            (&closed.conn, &records[1], (Counted::No, None)),
        ];
        let Some(count) = count::unite(both, &mut self.out) else { return };
        entry.conn.connection.unite(&closed.conn.connection, count, rules);
        if let Some(booked) = booked {
            entry.reasons.set_counted(Counted::No);
            entry.conn.baseline =
                Some(self.store_baseline(&Baseline { outcome: None, ..booked }, self.time.clock()));
        }
    }

    fn uncount<const N: usize>(&mut self, entry: &mut Entry<N, Full>) {
        if let Some(booked) = self.withdraw(entry, self.time.horizon()) {
            entry.reasons.set_counted(Counted::No);
            entry.conn.baseline = Some(self.store_baseline(&booked, self.time.clock()));
        }
    }

    /// Takes back an entry's count, and returns what it has booked.
    pub fn withdraw<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        now: CaptureTime,
    ) -> Option<Baseline> {
        let record = entry.record(self.time.rules());
        let baseline = entry.booked(&record, self.baselines)?;
        let standing = match entry.reasons.counted() {
            Counted::No => return Some(baseline),
            Counted::As(standing) => standing,
            Counted::Finally => Standing::of(self.whole_scope(&entry.conn, &record, now + MICROSECOND)),
        };
        count::withdraw(&record, &baseline, standing, &mut self.out);
        Some(baseline)
    }
}
