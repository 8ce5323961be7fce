//! Decides which records are partial because a feed was incomplete or late.
//!
//! A connection's record has only the reasons that its own packets give. [`FeedMarks`] adds those of a window of time. The
//! exported record is marked for its whole life, and each booking only for its period.

mod clock_moves;
mod closed;
pub(crate) mod early;
pub(crate) mod exposure;
pub(crate) mod late;
mod late_keys;
mod outages;
pub(crate) mod owed;
mod skipped_tunnels;
pub(crate) mod unwatched;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use crosstap_packet::{FlowKey, Side, TapId};
use crosstap_record::{Bare, PartialReason, PartialReasons, PartialScope, Path, Record, Taps};
use crosstap_tcp::Connection;
use crosstap_timing::{CaptureTime, MICROSECOND};

use self::clock_moves::ClockMoves;
use self::closed::ClosedConnections;
use self::late_keys::LateKeys;
use self::outages::{FeedOutages, Outage};
use self::owed::OwedTime;
use self::skipped_tunnels::TunnelTimes;
use self::unwatched::{CaptureSpans, Exposure, Unwatched};
use crate::schedule::timeline::Timeline;
use crate::table::entry::{Entry, Tracked, only_reason};
use crate::table::hash::KeyHasher;

/// All that was missing from a shard's feeds, for as long as it can affect a record. Each window that it is asked
/// about ends at or after the [settled](Self::settled) time.
pub(crate) struct FeedMarks {
    outages: FeedOutages,
    /// The times in which a tap has shown one direction only. They leave that direction unwatched.
    lost_directions: FeedOutages,
    tunnels: TunnelTimes,
    unwatched: Unwatched,
    pub clock_moves: ClockMoves,
    pub closed: ClosedConnections,
    pub owed: OwedTime,
    pub late_keys: LateKeys,
}

impl FeedMarks {
    pub fn new(hasher: KeyHasher) -> FeedMarks {
        let (outages, lost_directions, tunnels, unwatched, clock_moves, closed, owed) = Default::default();
        let late_keys = LateKeys::new(hasher);
        FeedMarks { outages, lost_directions, tunnels, unwatched, clock_moves, closed, owed, late_keys }
    }

    /// Says that `tap` may have missed packets. Without a tap, it is the shard's own state that is lost.
    pub fn declare_outage(&mut self, tap: Option<TapId>, interval: Range<CaptureTime>, settled: CaptureTime) {
        self.outages.declare(Outage { tap, start: interval.start, end: interval.end }, settled);
    }

    pub fn declare_lost_direction(
        &mut self,
        tap: TapId,
        Range { start, end }: Range<CaptureTime>,
        settled: CaptureTime,
    ) {
        self.lost_directions.declare(Outage { tap: Some(tap), start, end }, settled);
    }

    /// The part of `gap` after what it has been told of the tap's lost direction.
    pub fn untold_loss(&self, tap: TapId, gap: Range<CaptureTime>) -> Range<CaptureTime> {
        self.lost_directions.end_of_gap_at(tap, gap.start).unwrap_or(gap.start)..gap.end
    }

    /// The taps whose packets from this time on it lacks so far. A direction that `but` has lost does not count.
    pub fn missing_since(&mut self, time: CaptureTime, but: TapId) -> BTreeSet<TapId> {
        let one_sided = self.lost_directions.during(time..CaptureTime::MAX - MICROSECOND).1;
        let mut missing = BTreeSet::from_iter(one_sided.iter().copied().filter(|&tap| tap != but));
        missing.extend(self.outages.during(time..CaptureTime::MAX - MICROSECOND).1);
        missing.extend(self.owed.before(CaptureTime::MAX).map(|(tap, _)| tap));
        missing
    }

    pub fn declare_skipped_tunnels(&mut self, interval: Range<CaptureTime>, settled: CaptureTime) {
        self.tunnels.declare(interval, settled);
    }

    /// No packet from before this is still to come.
    #[inline]
    pub fn settled(&self, time: &Timeline) -> CaptureTime {
        self.owed.start().map_or(time.horizon(), |start| start.min(time.horizon()))
    }

    pub fn set_spans(&mut self, spans: &CaptureSpans, time: &Timeline) {
        self.unwatched = Unwatched::new(spans.clone(), 2 * time.rules().max_skew);
    }

    /// Says whether it is the end of the run that closes records.
    pub fn set_finishing(&mut self, is_finishing: bool) {
        self.unwatched.is_finishing = is_finishing;
    }

    /// Called for every connection that has had a packet, so that the outages since its exposure are kept.
    #[inline]
    pub fn note_exposure(&mut self, since: CaptureTime) {
        self.outages.note_exposure(since);
    }

    /// Forgets what no connection can overlap any more. `dormant` gives the earliest exposure of the dormant ones.
    /// It looks once in an idle timeout, and returns whether it has.
    #[inline]
    pub fn forget(&mut self, time: &Timeline, dormant: impl FnOnce() -> CaptureTime) -> bool {
        self.outages.forget(time, self.settled(time), dormant)
    }

    /// Whether the key with this `hash` has lacked packets in `window`, or has had them late. Owed time does not count yet.
    #[inline]
    pub fn has_outage(&mut self, hash: u64, window: Range<CaptureTime>) -> bool {
        let since = window.start;
        self.outages.overlap(window) || self.has_late_packets(hash, since)
    }

    #[inline]
    pub fn has_late_packets(&self, hash: u64, since: CaptureTime) -> bool {
        self.late_keys.taps_by_hash(hash, since).next().is_some()
    }

    /// Whether a connection may lack what `tap` showed of it in `window`, or has had that late.
    pub fn has_gap(&self, tap: TapId, record: &Record, window: Range<CaptureTime>) -> bool {
        self.is_behind(tap, record, window.clone()) || self.outages.has_gap(tap, window)
    }

    /// Whether `tap` owes some of `window`, or has given the connection packets of it late.
    pub fn is_behind(&self, tap: TapId, record: &Record, window: Range<CaptureTime>) -> bool {
        self.owed.of_tap(tap).is_some_and(|from| from < window.end)
            || self.late_taps(record, window.start).any(|late| late == tap)
    }

    /// Whether a connection's key has had late packets that bear on the time `since` then.
    pub fn had_late_packets(&self, record: &Record, since: CaptureTime) -> bool {
        self.late_taps(record, since).next().is_some()
    }

    #[inline]
    fn late_taps(&self, record: &Record, since: CaptureTime) -> impl Iterator<Item = TapId> {
        let key = self.late_keys.has_any(since).then(|| FlowKey::of(record.client, record.server)).flatten();
        key.into_iter().flat_map(move |(key, _)| self.late_keys.taps(&key, since))
    }

    /// Whether a gap at `tap` marks a connection that it picks up at `now`.
    pub fn may_hide_earlier_piece(&mut self, tap: TapId, now: CaptureTime, time: &Timeline) -> bool {
        self.outages.during(time.resumable_since(now)..now).1.contains(&tap)
    }

    /// What [`mark`](Self::mark) and [`scope`](Self::scope) do, for a bare connection that only outages can mark. Returns
    /// its missing taps, or `None` for any other connection.
    #[inline(always)]
    pub fn mark_bare(&mut self, bare: &mut Bare, until: CaptureTime, time: &Timeline) -> Option<&[TapId]> {
        let (path, seen) = (bare.shape.path, (bare.first_seen, bare.last_seen()));
        let window = time.silent_before(bare.first_seen)..until;
        if self.tunnels.touch(&window, || path == Path::OneWay)
            || self.lost_directions.overlap(window.clone())
            || self.unwatched.touches(|| Exposure::new(path, seen, window.clone()))
        {
            return None;
        }
        if self.late_keys.has_any(CaptureTime::ZERO) {
            let since = window.start.min(tries_since(bare.first_seen, time));
            if self.late_keys.has_any(since) && self.late_keys.taps(&bare.key, since).next().is_some() {
                return None;
            }
        }
        let is_owed = self.owed.start().is_some();
        if is_owed && (!self.owed.are_all_before(until) || self.owed.concerns(bare.all_taps(), seen.1)) {
            return None;
        }
        let is_after_gap = self.may_hide_tries(bare.first_seen, window.clone(), time);
        let (of_outages, gaps) = self.outages.during(window);
        bare.shape.partial_reasons.0 |= of_outages.0;
        bare.shape.scope = bare.partial_scope_under(bare.shape.partial_reasons, gaps);
        if is_after_gap {
            bare.shape.partial_reasons.insert(PartialReason::AfterGap);
        }
        if !is_owed {
            return Some(gaps);
        }
        bare.shape.partial_reasons.insert(PartialReason::TapBehind);
        Some(self.owed.with_gaps(gaps))
    }

    /// Whether an outage before `window`, or a capture's late start, may have hidden earlier tries of a handshake.
    /// Nothing in a slow retry says that it is one, so this holds for every connection that begins within a back-off.
    #[inline(always)]
    pub fn may_hide_tries(
        &mut self,
        began: CaptureTime,
        window: Range<CaptureTime>,
        time: &Timeline,
    ) -> bool {
        if self.unwatched.late_start().is_none() && self.outages.is_empty() {
            return false;
        }
        let since = tries_since(began, time) + MICROSECOND;
        let has_begun =
            self.unwatched.late_start().is_some_and(|instant| (since..=window.start).contains(&instant));
        (has_begun || self.outages.has_ended(since, window)) && time.resumable_since(began) < began
    }

    /// Gives a connection's own `record` all the marks that it is exported with.
    #[inline]
    pub fn mark(
        &mut self,
        conn: &impl Tracked,
        record: &mut Record,
        window: Range<CaptureTime>,
        time: &Timeline,
    ) {
        if conn.connection().is_some() {
            self.clock_moves.clear_spoiled(record, window.end);
        }
        let mut reasons = record.partial_reasons;
        // The summaries count it all the same, so only the exported record has this reason.
        if self.may_hide_tries(began(record), window.clone(), time) {
            reasons.insert(PartialReason::AfterGap);
        }
        let mut behind = Vec::from_iter(self.owed.before(window.end).map(|(tap, _)| tap));
        if self.late_keys.has_any(CaptureTime::ZERO) {
            behind.extend(self.late_taps(record, window.start.min(tries_since(began(record), time))));
        }
        let missing = self.add_reasons(conn, record, (window, behind), &mut reasons);
        if !missing.is_empty() {
            record.missing_taps = Taps::from_slice(&missing);
        }
        record.partial_reasons = reasons;
    }

    /// Captures that end together do so only to within their clocks' tolerance. So the last acknowledgements may be of bytes
    /// that passed their own tap just after its end. Those are no gap, and nothing tells them from one.
    pub fn clear_gaps_of_the_cut(&self, connection: &Connection, record: &mut Record, time: &Timeline) {
        let client = if record.client < record.server { Side::Low } else { Side::High };
        for (sender, own) in [(client, &mut record.c2s), (client.other(), &mut record.s2c)] {
            let was_cut = |&tap: &TapId| self.unwatched.was_cut_before(tap, record.last_seen, time.horizon());
            if own.gap_bytes > Some(0) && own.taps.iter().any(was_cut) && connection.is_outrun_by_acks(sender)
            {
                (own.gaps, own.gap_bytes) = (None, None);
            }
        }
    }

    /// An open connection's record up to the horizon, with its marks so far.
    pub fn record_so_far<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        time: &Timeline,
    ) -> Record {
        let mut record = entry.record(time.rules());
        let window = exposure::window(&entry.conn, &record, time.horizon(), time);
        self.mark(&entry.conn, &mut record, window, time);
        record
    }

    /// The scope of a connection's own `record` if only the outages in `window` counted.
    ///
    /// Owed time is mostly paid, and a booking that proves incomplete is then revised. So it counts only for a connection
    /// at that tap, and for one that has had packets in that time and closes. Readers doubt the others meanwhile.
    #[inline]
    pub fn scope(
        &mut self,
        conn: &impl Tracked,
        record: &Record,
        window: Range<CaptureTime>,
        time: &Timeline,
    ) -> Option<PartialScope> {
        let mut reasons =
            PartialReasons(record.partial_reasons.0 & !only_reason(PartialReason::EarlierTapGap).0);
        let counts = |&(tap, from): &(TapId, CaptureTime)| {
            let earlier = conn.connection().map_or(&[][..], Connection::earlier_taps);
            [&record.c2s.taps[..], &record.s2c.taps, earlier].iter().any(|taps| taps.contains(&tap))
                || (record.last_seen >= from && window.end >= time.deadline(record.last_seen))
        };
        let owing = self.owed.before(window.end).filter(counts).map(|(tap, _)| tap);
        let behind = Vec::from_iter(owing.chain(self.late_taps(record, window.start)));
        let missing = self.add_reasons(conn, record, (window, behind), &mut reasons);
        record.partial_scope_under(reasons, &missing)
    }

    /// The taps that had lost a direction in `window`.
    pub fn one_sided(&mut self, window: Range<CaptureTime>) -> &[TapId] {
        self.lost_directions.during(window).1
    }

    /// Adds to `reasons` those of the outages, skipped tunnels and unwatched time in `window`, and of the taps that
    /// were `behind`. Returns the missing taps.
    #[inline]
    fn add_reasons(
        &mut self,
        conn: &impl Tracked,
        record: &Record,
        (window, behind): (Range<CaptureTime>, Vec<TapId>),
        reasons: &mut PartialReasons,
    ) -> Cow<'_, [TapId]> {
        let is_own = |tap: &TapId| record.c2s.taps.contains(tap) || record.s2c.taps.contains(tap);
        let (of_outages, gaps) = self.outages.during(window.clone());
        reasons.0 |= of_outages.0;
        let mut gaps = Cow::from(gaps);
        if !behind.is_empty() {
            reasons.insert(PartialReason::TapBehind);
            gaps = joined(&gaps, behind).into();
        }
        // A later piece's counts also depend on the taps that saw only the pieces before it.
        if let Some(piece) = conn.connection().filter(|_| record.resumed_from.is_some())
            && piece.earlier_taps().iter().any(|tap| !is_own(tap) && gaps.binary_search(tap).is_ok())
        {
            reasons.insert(PartialReason::EarlierTapGap);
        }
        if self.closed.is_repeated_by(record) {
            reasons.insert(PartialReason::Ambiguous);
        }
        if self.tunnels.touch(&window, || record.path == Path::OneWay || record.lacks_bytes()) {
            reasons.insert(PartialReason::SkippedTunnel);
        }
        let exposure = || Exposure::new(record.path, (began(record), record.last_seen), window.clone());
        let (is_outside_a_span, one_sided) =
            (self.unwatched.touches(exposure), self.lost_directions.during(window.clone()).1);
        if !is_outside_a_span && one_sided.is_empty() {
            return gaps;
        }
        // Beside a gap, a tap of its own among the missing would read as having had that gap, and reports would
        // leave the record out.
        let spares_own = reasons.names_gaps() && !record.lacks_bytes();
        let mut missing = if is_outside_a_span { self.unwatched.taps(&exposure()) } else { Vec::new() };
        missing.extend_from_slice(one_sided);
        if spares_own {
            missing.retain(|tap| !is_own(tap));
        }
        reasons.insert(PartialReason::Unwatched);
        joined(&gaps, missing).into()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.outages.memory_bytes()
            + self.lost_directions.memory_bytes()
            + self.closed.memory_bytes()
            + self.late_keys.memory_bytes()
    }

    pub fn delta_bytes_estimate(&self) -> usize {
        self.outages.stored_bytes()
            + self.lost_directions.stored_bytes()
            + self.tunnels.stored_bytes()
            + self.clock_moves.stored_bytes()
            + self.owed.stored_bytes()
    }

    /// Appends its part of a delta. The captures' spans are not stored.
    pub fn put(&self, out: &mut Vec<u8>) {
        self.outages.put(out);
        self.tunnels.put(out);
        self.clock_moves.put(out);
        self.lost_directions.put(out);
        self.owed.put(out);
    }

    /// Reads its part of a delta of `version`.
    pub fn take(input: &mut &[u8], version: u8, time: &Timeline, hasher: &KeyHasher) -> Option<FeedMarks> {
        let mut marks = FeedMarks { outages: FeedOutages::take(input)?, ..FeedMarks::new(hasher.clone()) };
        marks.outages.begin_round(time.clock());
        if version >= 4 {
            marks.tunnels = TunnelTimes::take(input)?;
        }
        if version >= 5 {
            marks.clock_moves = ClockMoves::take(input)?;
            marks.lost_directions = FeedOutages::take(input)?;
        }
        if version >= 6 {
            marks.owed = OwedTime::take(input)?;
        }
        Some(marks)
    }
}

/// When a record's connection began, over all its pieces.
#[inline]
fn began(record: &Record) -> CaptureTime {
    record.resumed_from.unwrap_or(record.first_seen)
}

/// Packets from this time on may have been earlier tries of a handshake that `began` then.
#[inline]
fn tries_since(began: CaptureTime, time: &Timeline) -> CaptureTime {
    time.silent_before(time.tried_since(began))
}

/// In order, and without repeats.
fn joined(taps: &[TapId], more: impl IntoIterator<Item = TapId>) -> Vec<TapId> {
    let mut all = Vec::from_iter(taps.iter().copied().chain(more));
    all.sort_unstable();
    all.dedup();
    all
}
