//! Connections whose record has closed for silence, and which are known again if they resume.
//!
//! Whether a segment resumes one is `crosstap_tcp`'s decision. This module keeps them, and sees to it that a piece
//! is partial if it would have been known as a later one with more memory or with nothing missing.

mod eviction;

use std::ops::Range;

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_record::{Ending, Handshake, PartialReason, PartialScope, Record};
use crosstap_tcp::{Connection, MAX_RETRY_SILENCE_US, is_retry_due};

use self::eviction::is_of_handshake;
use crate::table::dormant::DormantTable;
use crate::table::dormant::entry::DormantEntry;
use crate::table::entry::{Entry, Full, Tracked, flow_key};
use crate::table::filter::EvictionFilter;
use crate::track::state::{CloseCause, TrackerState};

/// Forgotten entries are swept out at multiples of this time.
const SWEEP_US: u64 = 1 << 22;

/// The places in what is listed by table.
const ESTABLISHED: usize = 0;
const ATTEMPTS: usize = 1;
const STRAYS: usize = 2;

#[derive(Default)]
pub(crate) struct Dormant {
    pub established: DormantTable,
    /// Handshakes that are still being retried. They are few and apart, so that a new SYN's look-up stays in the
    /// cache.
    pub attempts: DormantTable,
    /// They resume like established connections. They are apart so that a flood of them is evicted first.
    pub strays: DormantTable,
    /// How many were evicted over the shard's whole life.
    pub evicted: u64,
    /// Covers the last packets of all evicted connections that could resume, dormant or not, except attempts.
    pub evicted_seen_us: Range<u64>,
    /// The end of that range, leaving out the strays that were alone on their keys.
    pub evicted_rivals_until_us: u64,
    pub evicted_attempts: EvictionFilter,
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
    /// It may belong to one that has [left a trace](TrackerState::leave_trace), and shares this exposure with it.
    pub exposed_since_us: Option<u64>,
}

impl Dormant {
    pub fn tables(&self) -> [&DormantTable; 3] {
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
        self.table_bytes() + self.evicted_attempts.memory_bytes() + self.scratch.capacity()
    }

    pub fn earliest_exposure_us(&self) -> u64 {
        let entries = self.tables().into_iter().flat_map(DormantTable::entries);
        entries.map(|entry| entry.exposed_since_us()).min().unwrap_or(u64::MAX)
    }
}

impl TrackerState {
    /// An outage that ends within one idle timeout before this time, or later, may have changed the record. A
    /// connection that was picked up midway may have had an earlier piece, anywhere in the resume window.
    #[inline]
    pub fn exposure_us(&self, conn: &impl Tracked, record: &Record) -> u64 {
        let is_picked_up = record.handshake == Handshake::Midstream && record.resumed_from_us.is_none();
        self.exposure_if_us(is_picked_up, conn)
    }

    /// The same without a record.
    #[inline]
    pub fn open_exposure_us(&self, conn: &impl Tracked) -> u64 {
        self.exposure_if_us(conn.connection().is_some_and(Connection::is_picked_up), conn)
    }

    #[inline]
    fn exposure_if_us(&self, is_picked_up: bool, conn: &impl Tracked) -> u64 {
        let since_us = conn.exposed_since_us();
        if is_picked_up {
            since_us.min(self.timeouts.resumable_since_us(conn.first_seen_us()))
        } else {
            since_us
        }
    }

    /// Marks a record if an outage before `window` may have hidden earlier tries of its handshake. Nothing in a slow
    /// retry says that it is one, so this holds for every connection that begins within a back-off of the outage.
    #[inline]
    pub fn mark_hidden_tries(&mut self, record: &mut Record, window: Range<u64>) {
        let began_us = record.resumed_from_us.unwrap_or(record.first_seen_us);
        if self.may_hide_tries(began_us, window) {
            record.partial_reasons.insert(PartialReason::AfterGap);
        }
    }

    #[inline(always)]
    pub fn may_hide_tries(&mut self, began_us: u64, window: Range<u64>) -> bool {
        let since_us = self.silent_before_us(self.timeouts.tried_since_us(began_us));
        self.outages.has_ended(since_us + 1, window) && self.timeouts.resumable_since_us(began_us) < began_us
    }

    /// Whether a connection is worth remembering. `record` is its own.
    #[inline]
    pub fn can_resume(&self, conn: &impl Tracked, record: &Record) -> bool {
        let known_since_us = self.timeouts.forgotten_before_us(record.last_seen_us);
        (!conn.is_half_open() || is_retry_due(record, known_since_us, &self.rules))
            && conn.read(&self.rules, Connection::may_go_on)
    }

    /// Takes a connection that can resume, and whose `record` has just closed and is counted under `scope`.
    #[inline(never)]
    pub fn fall_silent<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        hash: u64,
        cause: CloseCause,
        record: &Record,
        scope: Option<PartialScope>,
    ) {
        match cause {
            CloseCause::Idle => self.remember(entry, hash, record, scope),
            CloseCause::Evicted => {
                if entry.conn.read(&self.rules, Connection::may_retry_handshake) {
                    self.note_evicted_attempt(hash, record.last_seen_us);
                }
                if !entry.conn.is_half_open() {
                    let is_rival = !entry.conn.is_stray()
                        || self.dormant.tables().iter().any(|table| table.holds(&entry.key, hash));
                    self.note_evicted(record.last_seen_us, is_rival);
                }
            }
            CloseCause::EndOfFeed | CloseCause::Displaced(_) => {}
        }
    }

    fn remember<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        hash: u64,
        record: &Record,
        scope: Option<PartialScope>,
    ) {
        let kind = match &entry.conn {
            conn if conn.is_half_open() => ATTEMPTS,
            conn if conn.is_stray() => STRAYS,
            _ => ESTABLISHED,
        };
        let rules = self.rules;
        self.keep(entry, hash, record, kind, |out| {
            let key = flow_key(&entry.key);
            entry.conn.read(&rules, |connection| connection.encode_dormant(&key, record, scope, &rules, out))
        });
    }

    /// Takes a connection that cannot resume, and whose `record` has just closed. An outage in its `window` may have
    /// changed which of the key's connections took the packets that ended it: any of them takes a reset. Then what
    /// follows might have been a later piece. That is partial anyway if the outage is near the last packet.
    #[inline]
    pub fn leave_trace<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        hash: u64,
        own_ending: Ending,
        record: &Record,
        window: Range<u64>,
    ) {
        let is_end_in_doubt =
            own_ending == Ending::Reset || record.partial_reasons.contains(PartialReason::Ambiguous);
        if own_ending == Ending::Reset
            && record.partial_reasons.contains(PartialReason::AfterEviction)
            && self.dormant.evicted_seen_us.end > self.timeouts.forgotten_before_us(record.last_seen_us)
            && entry.conn.read(&self.rules, Connection::may_retry_handshake)
        {
            // Its SYN-ACK may have been an evicted connection's, which would go on and take the next one.
            self.note_evicted_attempt(hash, record.last_seen_us);
        }
        let near_end = self.silent_before_us(record.last_seen_us)..window.end;
        if is_end_in_doubt
            && !entry.conn.is_half_open()
            && self.outages.overlap(window)
            && !self.outages.overlap(near_end)
        {
            let kind = if entry.conn.is_stray() { STRAYS } else { ESTABLISHED };
            match record.ending {
                // There is no room for the trace either.
                Ending::Evicted => self.note_evicted(record.last_seen_us, true),
                _ => self.keep(entry, hash, record, kind, |_| {}),
            }
        }
    }

    #[inline(never)]
    fn keep<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        hash: u64,
        record: &Record,
        kind: usize,
        put_state: impl FnOnce(&mut Vec<u8>),
    ) {
        let (exposure_us, last_seen_us) = (self.exposure_us(&entry.conn, record), record.last_seen_us);
        let is_wanted = self.timeouts.forgotten_before_us(self.deadline_us(last_seen_us)) <= last_seen_us;
        if !is_wanted || last_seen_us < self.swept_before_us()[kind] {
            return;
        }
        self.make_dormant_room();
        let Dormant { established, attempts, strays, scratch, .. } = &mut self.dormant;
        scratch.clear();
        DormantEntry::put((&entry.key, entry.sibling_id), last_seen_us, exposure_us, scratch, put_state);
        let dormant = DormantEntry::take(&mut &scratch[..]).expect("it was just written");
        let table = &mut [established, attempts, strays][kind];
        table.insert(dormant, None, &self.hasher);
        table.limit_key(&entry.key, hash, &self.hasher);
    }

    /// Looks for the dormant connection that `segment` resumes. Of several, the one that was seen last gets it.
    #[inline]
    pub fn resume(&mut self, key: &[u8], hash: u64, tap: TapId, segment: &Segment) -> Recall {
        if self.may_resume(hash, segment) {
            self.resume_newest(key, hash, tap, segment)
        } else {
            Recall::default()
        }
    }

    /// Whether a dormant connection on `key` may have something to say of `segment`.
    #[inline]
    pub fn is_dormant(&self, key: &[u8], hash: u64, segment: &Segment) -> bool {
        let Dormant { established, attempts, strays, .. } = &self.dormant;
        self.may_resume(hash, segment)
            && (attempts.holds(key, hash)
                || (!is_syn(segment) && (established.holds(key, hash) || strays.holds(key, hash))))
    }

    /// The same by the hash alone.
    #[inline]
    fn may_resume(&self, hash: u64, segment: &Segment) -> bool {
        let Dormant { established, attempts, strays, .. } = &self.dormant;
        attempts.may_hold(hash) || (!is_syn(segment) && (established.may_hold(hash) || strays.may_hold(hash)))
    }

    #[inline(never)]
    fn resume_newest(&mut self, key: &[u8], hash: u64, tap: TapId, segment: &Segment) -> Recall {
        let forgotten_before_us = self.timeouts.forgotten_before_us(segment.time_us);
        let tables = [&mut self.dormant.established, &mut self.dormant.attempts, &mut self.dormant.strays];
        let mut known = Vec::new();
        for (kind, table) in tables.iter().enumerate() {
            table.find(key, hash, |slot, entry| known.push((entry, kind, slot)));
        }
        known.retain(|&(entry, kind, _)| {
            let silence_us = segment.time_us.saturating_sub(entry.last_seen_us());
            entry.last_seen_us() >= forgotten_before_us
                && if kind == ATTEMPTS { silence_us <= MAX_RETRY_SILENCE_US } else { !is_syn(segment) }
        });
        known.sort_unstable_by_key(|(entry, ..)| entry.age_order());
        let (mut may_be_dropped, mut is_in_doubt, mut follows_marked) = (false, false, false);
        let mut exposed_since_us = None;
        let found = known.into_iter().rev().find_map(|(entry, kind, slot)| {
            may_be_dropped |= entry.is_tombstone();
            if entry.is_trace() && !is_of_handshake(segment) {
                exposed_since_us = exposed_since_us.into_iter().chain([entry.exposed_since_us()]).min();
            }
            let Some(piece) = entry.connection().resume(tap, segment, &self.rules, &mut is_in_doubt) else {
                follows_marked |= entry.connection().reasons().contains(PartialReason::AfterEviction);
                return None;
            };
            Some((Full { exposed_since_us: entry.exposed_since_us(), ..Full::new(piece) }, kind, slot))
        });
        let resumed = found.map(|(piece, kind, slot)| {
            tables[kind].remove(hash, slot, &self.hasher);
            self.outages.note_exposure(piece.exposed_since_us);
            Box::new(piece)
        });
        let has_evicted_rival = follows_marked && resumed.is_some();
        Recall { resumed, is_in_doubt, may_be_dropped, has_evicted_rival, exposed_since_us }
    }

    /// A later piece's counts also depend on the taps that saw only the pieces before it.
    #[cold]
    pub fn mark_earlier_taps(&mut self, conn: &impl Tracked, record: &mut Record, window: Range<u64>) {
        let is_silent = |tap: &&TapId| !record.c2s.taps.contains(tap) && !record.s2c.taps.contains(tap);
        let touches =
            |piece: &Connection| self.outages.touch(piece.earlier_taps().iter().filter(is_silent), window);
        if conn.read(&self.rules, touches) {
            record.partial_reasons.insert(PartialReason::EarlierTapGap);
        }
    }

    #[inline]
    pub fn sweep_dormant(&mut self) {
        let [established_us, attempts_us, strays_us] = self.swept_before_us();
        self.dormant.established.forget_before(established_us, &self.hasher);
        self.dormant.attempts.forget_before(attempts_us, &self.hasher);
        self.dormant.strays.forget_before(strays_us, &self.hasher);
        self.dormant.evicted_attempts.forget(self.horizon_us);
        if self.dormant.len() == 0 {
            self.dormant.scratch = Vec::new();
        }
    }

    /// By table, nothing is held that was last seen before these times. They follow from
    /// the horizon alone, so a restored tracker holds the same.
    #[inline]
    pub fn swept_before_us(&self) -> [u64; 3] {
        let swept_us = self.horizon_us / SWEEP_US * SWEEP_US;
        let forgotten_before_us = self.timeouts.forgotten_before_us(swept_us);
        let attempts_us = forgotten_before_us.max(swept_us.saturating_sub(MAX_RETRY_SILENCE_US));
        [forgotten_before_us, attempts_us, forgotten_before_us]
    }
}

#[inline]
fn is_syn(segment: &Segment) -> bool {
    segment.flags.any(Flags::SYN) && !segment.flags.any(Flags::ACK)
}
