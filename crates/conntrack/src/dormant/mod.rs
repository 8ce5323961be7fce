//! Connections whose record has closed for silence, and which are known again if they resume.
//!
//! Whether a segment resumes one is `crosstap_tcp`'s decision. This module keeps them, and sees to it that a piece
//! is partial if it would have been known as a later one with more memory or with nothing missing.

pub(crate) mod entry;
mod eviction;
pub(crate) mod table;

use std::ops::Range;

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_record::{Ending, Handshake, PartialReason, PartialScope, Record};
use crosstap_tcp::{Connection, MAX_RETRY_SILENCE_US, is_retry_due};

use self::entry::DormantEntry;
use self::table::DormantTable;
use crate::eviction::filter::EvictionFilter;
use crate::state::{CloseCause, TrackerState};
use crate::table::entry::{Entry, EvictionRank, Full, Tracked, flow_key};

/// Forgotten entries are swept out at multiples of this time.
const SWEEP_US: u64 = 1 << 22;

/// The place of attempts in what is listed by table. Established connections come first.
const ATTEMPTS: usize = 1;

#[derive(Default)]
pub(crate) struct Dormant {
    pub established: DormantTable,
    /// Handshakes that are still being retried. They are few and apart, so that a new SYN's look-up stays in the
    /// cache.
    pub attempts: DormantTable,
    /// How many were evicted over the shard's whole life.
    pub evicted: u64,
    /// Covers the last packets of all evicted connections that could resume, dormant or not, except attempts.
    pub evicted_seen_us: Range<u64>,
    pub evicted_attempts: EvictionFilter,
    scratch: Vec<u8>,
}

impl Dormant {
    pub fn len(&self) -> usize {
        self.established.len() + self.attempts.len()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.established.memory_bytes()
            + self.attempts.memory_bytes()
            + self.evicted_attempts.memory_bytes()
            + self.scratch.capacity()
    }

    pub fn earliest_exposure_us(&self) -> u64 {
        let entries = self.established.entries().chain(self.attempts.entries());
        entries.map(|entry| entry.exposed_since_us()).min().unwrap_or(u64::MAX)
    }
}

impl TrackerState {
    /// An outage that ends within one idle timeout before this time, or later, may have changed the record. A
    /// connection that was picked up midway may have had an earlier piece, anywhere in the resume window.
    #[inline]
    pub fn exposure_us(&self, conn: &impl Tracked, record: &Record) -> u64 {
        let is_picked_up = record.handshake == Handshake::Midstream && record.resumed_from_us.is_none();
        let since_us = conn.exposed_since_us();
        if is_picked_up {
            since_us.min(self.timeouts.resumable_since_us(record.first_seen_us))
        } else {
            since_us
        }
    }

    /// Whether a connection is worth remembering, or would be if a gap in `window` had hidden nothing. `may_go_on`
    /// is what its own ending says.
    #[inline]
    pub fn can_resume(
        &mut self,
        conn: &impl Tracked,
        record: &Record,
        may_go_on: bool,
        window: Range<u64>,
    ) -> bool {
        if !may_go_on {
            return record.ending == Ending::Fin
                && self.outages.overlap(window.clone())
                && self.old_gap_may_have_closed(conn, window.end);
        }
        conn.rank() != EvictionRank::HalfOpen
            || is_retry_due(record, &self.rules)
            || self.outages.touch(record.c2s.taps.iter().chain(&record.s2c.taps), window)
    }

    /// A gap can make one FIN pass for the end. If the gap is recent, it marks whatever follows by itself.
    #[inline(never)]
    fn old_gap_may_have_closed(&mut self, conn: &impl Tracked, closed_us: u64) -> bool {
        !conn.read(&self.rules, Connection::has_shown_both_fins)
            && !self.outages.overlap(self.silent_before_us(conn.last_seen_us())..closed_us)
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
            CloseCause::Idle => self.remember(entry, record, scope),
            CloseCause::Evicted if entry.conn.rank() == EvictionRank::HalfOpen => {
                self.note_evicted_attempt(hash, record.last_seen_us)
            }
            CloseCause::Evicted => self.note_evicted(record.last_seen_us),
            CloseCause::EndOfFeed | CloseCause::Displaced(_) => {}
        }
    }

    fn remember<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        record: &Record,
        scope: Option<PartialScope>,
    ) {
        let (exposure_us, last_seen_us) = (self.exposure_us(&entry.conn, record), record.last_seen_us);
        let kind = usize::from(entry.conn.rank() == EvictionRank::HalfOpen);
        let is_wanted = self.timeouts.forgotten_before_us(self.deadline_us(last_seen_us)) <= last_seen_us;
        if !is_wanted || last_seen_us < self.swept_before_us()[kind] {
            return;
        }
        let Dormant { established, attempts, scratch, .. } = &mut self.dormant;
        scratch.clear();
        DormantEntry::put((&entry.key, entry.sibling_id), last_seen_us, exposure_us, scratch, |out| {
            let key = flow_key(&entry.key);
            entry.conn.read(&self.rules, |connection| {
                connection.encode_dormant(&key, record, scope, &self.rules, out)
            })
        });
        let dormant = DormantEntry::take(&mut &scratch[..]).expect("it was just written");
        [established, attempts][kind].insert(dormant, None, &self.hasher);
    }

    /// The later piece that `segment` begins, if it resumes a dormant connection. Of several, the one that was
    /// seen last gets it.
    #[inline]
    pub fn resume(&mut self, key: &[u8], hash: u64, tap: TapId, segment: &Segment) -> Option<Full> {
        let is_syn = segment.flags.any(Flags::SYN) && !segment.flags.any(Flags::ACK);
        let is_near =
            self.dormant.attempts.may_hold(hash) || (!is_syn && self.dormant.established.may_hold(hash));
        if is_near { self.resume_newest(key, hash, tap, segment) } else { None }
    }

    #[inline(never)]
    fn resume_newest(&mut self, key: &[u8], hash: u64, tap: TapId, segment: &Segment) -> Option<Full> {
        let forgotten_before_us = self.timeouts.forgotten_before_us(segment.time_us);
        let tables = [&mut self.dormant.established, &mut self.dormant.attempts];
        let mut known = Vec::new();
        for (kind, table) in tables.iter().enumerate() {
            table.find(key, hash, |slot, entry| known.push((entry, kind, slot)));
        }
        known.sort_unstable_by_key(|(entry, ..)| (entry.last_seen_us(), entry.state));
        let (connection, exposed_since_us, kind, slot) =
            known.into_iter().rev().find_map(|(entry, kind, slot)| {
                let last_seen_us = entry.last_seen_us();
                let resumed = Connection::resume(
                    entry.state,
                    entry.version,
                    last_seen_us,
                    (tap, segment),
                    &self.rules,
                )?;
                // A retry that a gap hid would have kept an attempt remembered. Its next one looks like a new
                // connection, so nothing else would mark it.
                let is_remembered = last_seen_us >= forgotten_before_us
                    || (kind == ATTEMPTS
                        && self
                            .outages
                            .touch(resumed.earlier_taps().iter(), last_seen_us..segment.time_us + 1));
                is_remembered.then_some((resumed, entry.exposed_since_us(), kind, slot))
            })?;
        tables[kind].remove(hash, slot, &self.hasher);
        self.outages.note_exposure(exposed_since_us);
        Some(Full { exposed_since_us, ..Full::new(connection) })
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
        let [established_us, attempts_us] = self.swept_before_us();
        self.dormant.established.forget_before(established_us, &self.hasher);
        self.dormant.attempts.forget_before(attempts_us, &self.hasher);
        self.dormant.evicted_attempts.forget(self.horizon_us);
        if self.dormant.len() == 0 {
            self.dormant.scratch = Vec::new();
        }
    }

    /// No established connection and no attempt is held that was last seen before these times. They follow from
    /// the horizon alone, so a restored tracker holds the same.
    #[inline]
    pub fn swept_before_us(&self) -> [u64; 2] {
        let swept_us = self.horizon_us / SWEEP_US * SWEEP_US;
        [self.timeouts.forgotten_before_us(swept_us), swept_us.saturating_sub(MAX_RETRY_SILENCE_US)]
    }
}
