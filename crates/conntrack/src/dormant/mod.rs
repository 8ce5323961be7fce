//! Connections whose record has closed for silence, and which are known again if they resume.
//!
//! Whether a segment resumes one is `crosstap_tcp`'s decision. This module keeps the dormant connections. If an
//! eviction or an outage may have hidden one, the record that could have resumed it is marked as partial.

mod eviction;
mod late;
pub(crate) mod stored;

use std::ops::Range;

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_record::{Ending, PartialReason, Record, Standing};
use crosstap_tcp::{Connection, MAX_RETRY_SILENCE, is_retry_due, may_be_established};
use crosstap_timing::{CaptureTime, Micros};

use self::eviction::is_of_handshake;
pub(crate) use self::late::{is_late_piece, joins_once_closed};
use crate::event::{CloseCause, Closed};
use crate::marks::FeedMarks;
use crate::marks::exposure::exposure;
use crate::schedule::timeline::Timeline;
use crate::table::dormant::DormantTable;
use crate::table::dormant::entry::DormantEntry;
use crate::table::entry::{Full, Tracked, flow_key};
use crate::table::filter::EvictionFilter;
use crate::table::hash::KeyHasher;

/// Forgotten entries are swept out at multiples of this time.
const SWEEP: Micros = Micros::from_micros(1 << 22);

/// The places in what is listed by table.
const ESTABLISHED: usize = 0;
const ATTEMPTS: usize = 1;
const STRAYS: usize = 2;
const OVERTAKEN: usize = 3;

pub(crate) struct Dormant {
    established: DormantTable,
    /// Handshakes that are still being retried. They are forgotten sooner.
    attempts: DormantTable,
    /// They resume like established connections. They are apart so that a flood of them is evicted first.
    strays: DormantTable,
    /// Those that cannot resume, but have closed while a tap owed time. Only late packets find them.
    overtaken: DormantTable,
    /// How many were evicted over the shard's whole life.
    evicted: u64,
    /// Covers the last packets of all evicted connections that could resume, dormant or not, except attempts.
    evicted_seen: Range<CaptureTime>,
    /// The end of that range, leaving out the strays that were alone on their keys.
    evicted_rivals_until: CaptureTime,
    evicted_attempts: EvictionFilter,
    /// The keys of the evicted ones whose records were still open in time that a tap owes. Only late packets ask.
    evicted_overtaken: EvictionFilter,
    /// No late packet can come from before this time, as of the last sweep.
    settled: CaptureTime,
    hasher: KeyHasher,
    scratch: Vec<u8>,
}

/// What a key's dormant connections say of a segment that no open one takes.
#[derive(Default)]
pub(crate) struct Recall {
    /// The later piece that it begins. It is boxed, or every new connection would pay for copying its room.
    pub resumed: Option<Box<Full>>,
    /// If it begins none, it may still belong to one whose numbers have moved on unseen.
    pub is_in_doubt: bool,
    /// It may belong to one that was dropped because the key was full.
    pub may_be_dropped: bool,
    /// It passed over a newer one that knows less than it would have without an eviction.
    pub has_evicted_rival: bool,
    /// It may belong to one that has [left a trace](Dormant::leave_trace), and shares this exposure with it.
    pub exposed_since: Option<CaptureTime>,
}

impl Dormant {
    pub fn new(hasher: KeyHasher) -> Dormant {
        let (established, attempts, strays, overtaken, evicted_attempts, evicted_overtaken) =
            Default::default();
        Dormant {
            established,
            attempts,
            strays,
            overtaken,
            evicted: 0,
            evicted_seen: CaptureTime::ZERO..CaptureTime::ZERO,
            evicted_rivals_until: CaptureTime::ZERO,
            evicted_attempts,
            evicted_overtaken,
            settled: CaptureTime::ZERO,
            hasher,
            scratch: Vec::new(),
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.tables().into_iter().flat_map(DormantTable::entries).map(|entry| entry.key())
    }

    fn tables(&self) -> [&DormantTable; 3] {
        [&self.established, &self.attempts, &self.strays]
    }

    pub fn len(&self) -> usize {
        self.tables().map(DormantTable::len).iter().sum()
    }

    #[inline]
    fn table_bytes(&self) -> usize {
        self.tables().map(DormantTable::memory_bytes).iter().sum()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.table_bytes()
            + self.overtaken.memory_bytes()
            + self.evicted_attempts.memory_bytes()
            + self.evicted_overtaken.memory_bytes()
            + self.scratch.capacity()
    }

    pub fn earliest_exposure(&self) -> CaptureTime {
        let entries = self.all_tables().flat_map(DormantTable::entries);
        entries.map(|entry| entry.exposed_since()).min().unwrap_or(CaptureTime::MAX)
    }

    /// Remembers a connection if it may resume. Its record is counted with `standing`.
    #[inline]
    pub fn handle_closed<const N: usize, S: Tracked>(
        &mut self,
        closed: &Closed<N, S>,
        standing: Option<Standing>,
        marks: &mut FeedMarks,
        time: &Timeline,
    ) {
        let (conn, is_late) = (&closed.entry.conn, marks.has_late_packets(closed.hash, closed.window.start));
        let may_resume = can_resume(conn, closed.record, time)
            || (is_late && conn.read(time.rules(), |connection| late::may_resume(connection, time)));
        if may_resume {
            self.fall_silent(closed, standing, time);
        } else if matches!(closed.cause, CloseCause::Idle | CloseCause::Evicted) {
            self.leave_trace(closed, marks, time);
        }
        let (Record { c2s, s2c, .. }, last_seen) = (closed.record, conn.latest());
        if marks.owed.concerns(c2s.taps.iter().chain(&s2c.taps).copied(), last_seen)
            && closed.cause == CloseCause::Idle
            && !(may_resume && is_wanted(last_seen, time))
        {
            self.remember(closed, OVERTAKEN, standing, time);
        }
    }

    /// Takes a connection that can resume, and whose `record` has just closed and is counted with `standing`.
    #[inline(never)]
    fn fall_silent<const N: usize, S: Tracked>(
        &mut self,
        closed: &Closed<N, S>,
        standing: Option<Standing>,
        time: &Timeline,
    ) {
        let Closed { entry, hash, cause, record, .. } = *closed;
        match cause {
            CloseCause::Idle => self.remember(closed, table_of(&entry.conn, record), standing, time),
            CloseCause::Evicted => {
                if entry.conn.read(time.rules(), Connection::may_retry_handshake) {
                    self.note_evicted_attempt(hash, record.last_seen);
                }
                let kind = table_of(&entry.conn, record);
                if kind != ATTEMPTS {
                    let is_rival = kind == ESTABLISHED
                        || self.tables().iter().any(|table| table.holds(&entry.key, hash));
                    self.note_evicted(record.last_seen, is_rival, time);
                }
            }
            CloseCause::EndOfFeed | CloseCause::Displaced(_) => {}
        }
    }

    fn remember<const N: usize, S: Tracked>(
        &mut self,
        closed: &Closed<N, S>,
        kind: usize,
        standing: Option<Standing>,
        time: &Timeline,
    ) {
        let Closed { entry, record, .. } = *closed;
        let rules = time.rules();
        self.keep(closed, kind, time, |out| {
            let key = flow_key(&entry.key);
            entry.conn.read(rules, |connection| connection.encode_dormant(&key, record, standing, rules, out))
        });
    }

    /// Takes a connection that cannot resume, and whose `record` has just closed. An outage in its `window` may have
    /// changed which of the key's connections took the packets that ended it: any of them takes a reset. Then what
    /// follows might have been a later piece. That is partial anyway if the outage is near the last packet.
    #[inline]
    fn leave_trace<const N: usize, S: Tracked>(
        &mut self,
        closed: &Closed<N, S>,
        marks: &mut FeedMarks,
        time: &Timeline,
    ) {
        let Closed { entry, hash, own_ending, record, ref window, .. } = *closed;
        let is_end_in_doubt =
            own_ending == Ending::Reset || record.partial_reasons.contains(PartialReason::Ambiguous);
        if own_ending == Ending::Reset
            && record.partial_reasons.contains(PartialReason::AfterEviction)
            && self.evicted_seen.end > time.forgotten_before(record.last_seen)
            && entry.conn.read(time.rules(), Connection::may_retry_handshake)
        {
            // Its SYN-ACK may have been an evicted connection's, which would go on and take the next one.
            self.note_evicted_attempt(hash, record.last_seen);
        }
        let near_end = time.silent_before(record.last_seen)..window.end;
        if is_end_in_doubt
            && !entry.conn.is_half_open()
            && marks.has_outage(hash, window.clone())
            && !marks.has_outage(hash, near_end)
        {
            let kind = if entry.conn.is_stray() { STRAYS } else { ESTABLISHED };
            match record.ending {
                // There is no room for the trace either.
                Ending::Evicted => self.note_evicted(record.last_seen, true, time),
                _ => self.keep(closed, kind, time, |_| {}),
            }
        }
    }

    #[inline(never)]
    fn keep<const N: usize, S: Tracked>(
        &mut self,
        closed: &Closed<N, S>,
        kind: usize,
        time: &Timeline,
        put_state: impl FnOnce(&mut Vec<u8>),
    ) {
        let Closed { entry, hash, record, .. } = *closed;
        let (exposure, last_seen) = (exposure(&entry.conn, record, time), entry.conn.latest());
        if kind != OVERTAKEN
            && (!is_wanted(last_seen, time) || last_seen < swept_before(time, closed.settled)[kind])
        {
            return;
        }
        self.make_room(time);
        let Dormant { established, attempts, strays, overtaken, scratch, .. } = self;
        scratch.clear();
        DormantEntry::put((&entry.key, entry.sibling_id), last_seen, exposure, scratch, put_state);
        let dormant = DormantEntry::take(&mut &scratch[..]).expect("it was just written");
        let table = &mut [established, attempts, strays, overtaken][kind];
        table.insert(dormant, None, &self.hasher);
        table.limit_key(&entry.key, hash, &self.hasher);
    }

    /// Looks for the dormant connection that `segment` resumes. Of several, the one that was seen last gets it.
    #[inline]
    pub fn resume(
        &mut self,
        key: &[u8],
        hash: u64,
        tap: TapId,
        segment: &Segment,
        time: &Timeline,
    ) -> Recall {
        if self.may_resume(hash) {
            self.resume_newest(key, hash, tap, segment, time)
        } else {
            Recall::default()
        }
    }

    /// Whether a dormant connection on `key` may have something to say of its segments.
    #[inline(always)]
    pub fn concerns(&self, key: &[u8], hash: u64) -> bool {
        self.may_resume(hash) && self.holds(key, hash)
    }

    #[inline(never)]
    fn holds(&self, key: &[u8], hash: u64) -> bool {
        self.tables().iter().any(|table| table.holds(key, hash))
    }

    /// The same by the hash alone.
    #[inline(always)]
    fn may_resume(&self, hash: u64) -> bool {
        self.tables().iter().any(|table| table.may_hold(hash))
    }

    /// Whether [`resume`](Self::resume) would give a later piece.
    pub fn would_resume(
        &self,
        key: &[u8],
        hash: u64,
        tap: TapId,
        segment: &Segment,
        time: &Timeline,
    ) -> bool {
        let is_resumed =
            |(entry, ..): (DormantEntry, _, _)| entry.connection().is_resumed_by(tap, segment, time.rules());
        self.may_resume(hash) && self.candidates(key, hash, segment, time).into_iter().any(is_resumed)
    }

    /// The entries on `key` that `segment` is in time for, each with its table and its slot.
    fn candidates(
        &self,
        key: &[u8],
        hash: u64,
        segment: &Segment,
        time: &Timeline,
    ) -> Vec<(DormantEntry<'_>, usize, u32)> {
        let forgotten_before = time.forgotten_before(segment.time);
        let mut known = Vec::new();
        for (kind, table) in self.tables().into_iter().enumerate() {
            table.find(key, hash, |slot, entry| known.push((entry, kind, slot)));
        }
        known.retain(|&(entry, kind, _)| {
            let silence = segment.time.saturating_since(entry.last_seen());
            entry.last_seen() >= forgotten_before
                && match kind {
                    ATTEMPTS => silence <= MAX_RETRY_SILENCE,
                    _ if !is_syn(segment) => true,
                    STRAYS => silence <= MAX_RETRY_SILENCE,
                    _ => !entry.is_tombstone(),
                }
        });
        known
    }

    #[inline(never)]
    fn resume_newest(
        &mut self,
        key: &[u8],
        hash: u64,
        tap: TapId,
        segment: &Segment,
        time: &Timeline,
    ) -> Recall {
        let mut known = self.candidates(key, hash, segment, time);
        known.sort_unstable_by_key(|(entry, ..)| entry.age_order());
        let (mut may_be_dropped, mut is_in_doubt, mut follows_marked) = (false, false, false);
        let mut exposed_since = None;
        let found = known.into_iter().rev().find_map(|(entry, kind, slot)| {
            may_be_dropped |= entry.is_tombstone();
            if entry.is_trace() && !is_of_handshake(segment) {
                exposed_since = exposed_since.into_iter().chain([entry.exposed_since()]).min();
            }
            let Some(piece) = entry.connection().resume(tap, segment, time.rules(), &mut is_in_doubt) else {
                follows_marked |= (kind != ESTABLISHED || !is_syn(segment))
                    && entry.connection().reasons().contains(PartialReason::AfterEviction);
                return None;
            };
            Some((Full { exposed_since: entry.exposed_since(), ..Full::new(piece) }, kind, slot))
        });
        let resumed = found.map(|(piece, kind, slot)| {
            [&mut self.established, &mut self.attempts, &mut self.strays][kind].remove(
                hash,
                slot,
                &self.hasher,
            );
            Box::new(piece)
        });
        let has_evicted_rival = follows_marked && resumed.is_some();
        Recall { resumed, is_in_doubt, may_be_dropped, has_evicted_rival, exposed_since }
    }

    /// No late packet can come from before `settled`.
    #[inline]
    pub fn sweep(&mut self, time: &Timeline, settled: CaptureTime) {
        if self.overtaken.len() > 0 {
            self.overtaken.forget_before(time.silent_before(settled), &self.hasher);
        }
        let [established, attempts, strays] = swept_before(time, settled);
        self.established.forget_before(established, &self.hasher);
        self.attempts.forget_before(attempts, &self.hasher);
        self.strays.forget_before(strays, &self.hasher);
        self.evicted_attempts.forget(time.horizon());
        self.settle(settled);
        if self.len() == 0 {
            self.scratch = Vec::new();
        }
    }

    #[inline]
    pub fn settle(&mut self, settled: CaptureTime) {
        self.settled = settled;
        self.evicted_overtaken.forget(settled);
    }
}

#[inline]
fn is_syn(segment: &Segment) -> bool {
    segment.flags.any(Flags::SYN) && !segment.flags.any(Flags::ACK)
}

/// Where a connection is remembered. `record` is its own.
fn table_of(conn: &impl Tracked, record: &Record) -> usize {
    match () {
        _ if conn.is_stray() || may_be_established(record) => STRAYS,
        _ if conn.is_half_open() => ATTEMPTS,
        _ => ESTABLISHED,
    }
}

/// Whether the resume window leaves any time for a connection that was `last_seen` then.
#[inline]
fn is_wanted(last_seen: CaptureTime, time: &Timeline) -> bool {
    time.forgotten_before(time.deadline(last_seen)) <= last_seen
}

/// Whether a connection is worth remembering. `record` is its own.
#[inline]
fn can_resume(conn: &impl Tracked, record: &Record, time: &Timeline) -> bool {
    let known_since = time.forgotten_before(record.last_seen);
    (!conn.is_half_open() || is_retry_due(record, known_since, time.rules()) || may_be_established(record))
        && conn.read(time.rules(), Connection::may_go_on)
}

/// By table, nothing is held that was last seen before these times. They follow from
/// what is stored, so a restored tracker holds the same.
#[inline]
fn swept_before(time: &Timeline, settled: CaptureTime) -> [CaptureTime; 3] {
    let swept = settled.floor(SWEEP);
    let forgotten_before = time.forgotten_before(swept);
    let attempts = forgotten_before.max(swept.saturating_sub(MAX_RETRY_SILENCE));
    [forgotten_before, attempts, forgotten_before]
}
