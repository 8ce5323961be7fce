//! The mechanisms that tracking drives beside its tables, and the order in which they learn of a closed connection.

use crosstap_packet::Segment;
use crosstap_record::PartialReason;
use crosstap_timing::CaptureTime;

use super::outlet::Emit;
use crate::booking::Bookkeeper;
use crate::booking::doubts::DoubtedMinutes;
use crate::booking::provisional::ProvisionalLoss;
use crate::changes::patches::Patches;
use crate::changes::removals::Removals;
use crate::dormant::Dormant;
use crate::event::{CloseCause, Closed};
use crate::marks::early::EarlyExports;
use crate::marks::{FeedMarks, exposure};
use crate::schedule::timeline::Timeline;
use crate::table::arena::Arena;
use crate::table::entry::{Entry, Full, Tracked};
use crate::table::filter::EvictionFilter;
use crate::table::hash::KeyHasher;

/// Each part owns its state, and none of them sees this whole.
pub(crate) struct TrackerState {
    pub time: Timeline,
    pub hasher: KeyHasher,
    pub marks: FeedMarks,
    pub early: EarlyExports,
    pub baselines: Arena,
    pub doubts: DoubtedMinutes,
    pub provisional: ProvisionalLoss,
    pub dormant: Dormant,
    pub filter: EvictionFilter,
    pub evicted: u64,
    pub removals: Removals,
    pub patches: Patches,
}

impl TrackerState {
    pub fn new(time: Timeline, hasher: KeyHasher) -> TrackerState {
        let (early, baselines, doubts, provisional, filter, removals, patches) = Default::default();
        let (marks, dormant) = (FeedMarks::new(hasher.clone()), Dormant::new(hasher.clone()));
        TrackerState {
            time,
            hasher,
            marks,
            early,
            baselines,
            doubts,
            provisional,
            dormant,
            filter,
            evicted: 0,
            removals,
            patches,
        }
    }

    #[inline]
    pub fn bookkeeper<'a>(&'a mut self, out: Emit<'a, '_>) -> Bookkeeper<'a> {
        Bookkeeper::new(
            (&mut self.baselines, &mut self.provisional),
            &mut self.marks,
            &self.time,
            out.output(),
        )
    }

    /// Books the rest of an entry, remembers it if it may resume, and exports its record.
    #[inline]
    pub fn close<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        hash: u64,
        cause: CloseCause,
        out: Emit,
    ) {
        let mut record = entry.record(self.time.rules());
        let own_ending = record.ending;
        record.ending = cause.ending(own_ending);
        if let Some(connection) = entry.conn.connection().filter(|_| cause == CloseCause::EndOfFeed) {
            self.marks.clear_gaps_of_the_cut(connection, &mut record, &self.time);
        }
        if cause == CloseCause::Evicted {
            record.partial_reasons.insert(PartialReason::Evicted);
            self.note_eviction(hash, record.last_seen);
        }
        self.note_removal(entry);
        let closed_at = cause.closed(record.last_seen, &self.time);
        let window = exposure::window(&entry.conn, &record, closed_at, &self.time);

        let settled = self.marks.settled(&self.time);
        let closed =
            Closed { entry, hash, cause, record: &record, own_ending, window: window.clone(), settled };
        let counted = self.bookkeeper(out).handle_closed(&closed);
        self.dormant.handle_closed(&closed, counted, &mut self.marks, &self.time);

        self.marks.mark(&entry.conn, &mut record, window, &self.time);
        self.marks.closed.add(&record);
        if self.early.close(entry, &mut record) {
            out.push(record);
        }
    }

    /// A restore skips expired entries anyway, so only early removals need noting.
    #[inline]
    pub fn note_removal<const N: usize, S: Tracked>(&mut self, entry: &Entry<N, S>) {
        if self.time.deadline(entry.conn.last_seen()) > self.time.horizon() {
            self.removals.note(entry);
        }
    }

    pub fn note_eviction(&mut self, hash: u64, last_seen: CaptureTime) {
        self.filter.insert(hash, self.time.deadline(last_seen));
        if self.early.has_exported(last_seen) {
            // Like a dormant connection, it has no record left to export.
            self.dormant.count_evicted(1);
        } else {
            self.evicted = self.evicted.saturating_add(1);
        }
    }

    /// Whether the record that `opener` begins, perhaps as a `resumed` piece, might differ had nothing been evicted.
    #[inline(always)]
    pub fn follows_eviction(&mut self, hash: u64, opener: &Segment, resumed: Option<&Full>) -> bool {
        if self.filter.contains(hash, opener.time) {
            // Eviction may have cut a handshake into parts, none of which shows that a late retry is due.
            self.dormant.note_evicted_attempt(hash, opener.time);
            return true;
        }
        self.dormant.follows_eviction(hash, opener, resumed, &self.time)
    }
}
