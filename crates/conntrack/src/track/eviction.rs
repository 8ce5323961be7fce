//! Keeps a tracker within its budget.

use std::ops::Range;

use crosstap_timing::{CaptureTime, MICROSECOND};

use crate::event::CloseCause;
use crate::table::entry::{Compact, EvictionRank, Full};
use crate::table::paged::{Leaver, Table};
use crate::table::{ConnectionStore, in_table};
use crate::track::outlet::Emit;
use crate::track::tracker::{MAX_BUDGET_BYTES, Tracker};

/// Each round frees this share of the budget more than it must, which pays for finding the oldest.
const SLACK_SHARE: usize = 128;
/// The most connections chosen at once, which bounds the working memory after a large cut of the budget.
const ROUND_LIMIT: usize = 1 << 16;
/// Dormant connections may keep one part in this many of the budget while handshakes are evicted. With no limit,
/// they could leave no room for any new connection.
const DORMANT_SHARE: usize = 4;
/// The share of the filter of evicted attempts.
const ATTEMPT_FILTER_SHARE: usize = 16;
const MAX_ATTEMPT_FILTER_BYTES: usize = 4 << 20;
/// The share that the keys with late packets may keep, and again the loss that those may take back.
const LATE_KEYS_SHARE: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Evictee {
    due: Leaver,
    is_v6: bool,
}

impl Tracker {
    /// From the next `analyse` or `advance` on, each returns with [`memory_bytes`](Self::memory_bytes)
    /// within `bytes`, or else with no connection left to evict.
    pub fn set_budget(&mut self, bytes: usize) {
        self.budget_bytes = bytes.min(MAX_BUDGET_BYTES);
        self.fit_attempt_filter();
    }

    #[inline]
    pub(crate) fn enforce_budget(&mut self, out: Emit) {
        if self.memory_bytes() > self.budget_bytes {
            self.evict(out);
        }
    }

    #[cold]
    fn evict(&mut self, out: Emit) {
        self.state.marks.late_keys.fit(self.budget_bytes / LATE_KEYS_SHARE);
        if self.state.provisional.memory_bytes() > self.budget_bytes / LATE_KEYS_SHARE {
            self.state.provisional.take_back(CaptureTime::ZERO, |_| true, out.output());
        }
        for rank in [EvictionRank::HalfOpen, EvictionRank::Closed, EvictionRank::Open] {
            loop {
                if self.v4.tables.full.len() + self.v6.tables.full.len() == 0 {
                    self.state.baselines.free(CaptureTime::MAX);
                }
                self.fit_filter();
                self.v4.shrink(&self.state.hasher);
                self.v6.shrink(&self.state.hasher);
                let Some(excess_bytes @ 1..) = self.memory_bytes().checked_sub(self.budget_bytes) else {
                    return;
                };
                let wanted_bytes = excess_bytes + self.budget_bytes / SLACK_SHARE;
                let kept_bytes =
                    if rank == EvictionRank::Open { 0 } else { self.budget_bytes / DORMANT_SHARE };
                if self.state.dormant.evict(wanted_bytes, kept_bytes, &self.state.time) {
                    continue;
                }
                let has_evicted = match rank {
                    EvictionRank::HalfOpen => self.evict_unproved(wanted_bytes, out),
                    _ => self.evict_oldest(rank, wanted_bytes, out),
                };
                if !has_evicted {
                    break;
                }
            }
        }
    }

    /// Anyone can make a half-open connection or a stray with one packet, and a real connection begins as either.
    /// So the kind that takes more memory gives way, and a flood of one leaves the other its half.
    fn evict_unproved(&mut self, wanted_bytes: usize, out: Emit) -> bool {
        let half_open_bytes = self.v4.half_open_bytes() + self.v6.half_open_bytes();
        let ranks: &[_] = match self.stray_bytes() {
            0 => &[EvictionRank::HalfOpen],
            bytes if bytes <= half_open_bytes => &[EvictionRank::HalfOpen, EvictionRank::Stray],
            _ => &[EvictionRank::Stray],
        };
        ranks.iter().any(|&rank| self.evict_oldest(rank, wanted_bytes, out))
    }

    fn stray_bytes(&self) -> usize {
        self.v4.tables.full.stray_bytes() + self.v6.tables.full.stray_bytes()
    }

    /// The filter may take half of the memory that the full connections leave, strays aside. It must not cause
    /// their eviction, and half-open connections and strays need the other half.
    fn fit_filter(&mut self) {
        let full_bytes =
            self.v4.tables.full.memory_bytes() + self.v6.tables.full.memory_bytes() - self.stray_bytes();
        let bytes = (self.budget_bytes.saturating_sub(full_bytes) / 2).max(self.budget_bytes / 16);
        self.state.filter.allow(bytes, self.state.time.clock(), self.state.time.rules().idle_timeout);
        self.fit_attempt_filter();
    }

    fn fit_attempt_filter(&mut self) {
        let attempt_bytes = (self.budget_bytes / ATTEMPT_FILTER_SHARE).min(MAX_ATTEMPT_FILTER_BYTES);
        self.state.dormant.limit_filter(attempt_bytes, &self.state.time);
    }

    /// Evicts the longest silent connections of `rank`, for about `wanted_bytes`. False if there was none.
    fn evict_oldest(&mut self, rank: EvictionRank, wanted_bytes: usize, out: Emit) -> bool {
        let entry_bytes = match rank {
            EvictionRank::HalfOpen => Table::<36, Compact>::ENTRY_BYTES,
            _ => Table::<36, Full>::ENTRY_BYTES,
        };
        let wanted = wanted_bytes.div_ceil(entry_bytes).min(ROUND_LIMIT);
        let mut victims = self.oldest(rank, wanted);
        let newest = victims.iter().map(|victim| victim.due.last_seen).max();
        if rank == EvictionRank::HalfOpen && self.move_rivals(newest.filter(|_| victims.len() == wanted)) {
            victims.into_iter().for_each(|victim| self.spare(victim));
            return true;
        }
        let Some(newest) = newest else { return false };
        self.state.removals.gone_before(rank, newest);
        victims.sort_unstable_by_key(|&Evictee { due, is_v6 }| u64::from(is_v6) << 32 | u64::from(!due.slot));
        let v4_count = victims.partition_point(|victim| !victim.is_v6);
        let due: Vec<Leaver> = victims.into_iter().map(|victim| victim.due).collect();
        self.v4.close_all(&due[..v4_count], CloseCause::Evicted, &mut self.state, out);
        self.v6.close_all(&due[v4_count..], CloseCause::Evicted, &mut self.state, out);
        true
    }

    /// Moves brief connections into the tables if they may be older than the newest victim there, or if there are
    /// too few victims. They take more room there, so it moves about one step's at most. False if there is none.
    fn move_rivals(&mut self, newest_victim: Option<CaptureTime>) -> bool {
        let (v4, v6) = (&self.v4.brief, &self.v6.brief);
        let (earliest, newest) =
            (v4.earliest().min(v6.earliest()), newest_victim.unwrap_or(CaptureTime::MAX - MICROSECOND));
        let until = newest.min(v4.oldest_block().min(v6.oldest_block()).max(earliest));
        self.v4.move_brief(until + MICROSECOND, &self.state);
        self.v6.move_brief(until + MICROSECOND, &self.state);
        earliest <= until
    }

    /// Keeps one that has been listed.
    fn spare(&mut self, Evictee { due: Leaver { slot, .. }, is_v6 }: Evictee) {
        match is_v6 {
            false => in_table!(&mut self.v4.tables, slot, |table| table.keep(slot)),
            true => in_table!(&mut self.v6.tables, slot, |table| table.keep(slot)),
        }
    }

    /// The `wanted` longest silent connections of `rank`.
    fn oldest(&mut self, rank: EvictionRank, wanted: usize) -> Vec<Evictee> {
        let mut found = Vec::new();
        let mut bounds = Vec::new();
        let mut listed_before = CaptureTime::ZERO;
        // A page holds anything from one to dozens of the wanted entries, so each pass adjusts the number of
        // pages by what the last one yielded.
        let mut pages = wanted.div_ceil(16);
        while found.len() < wanted && listed_before < CaptureTime::MAX {
            bounds.clear();
            bounds.extend(self.v4.bounds(rank).chain(self.v6.bounds(rank)));
            let end = if pages < bounds.len() {
                *bounds.select_nth_unstable(pages).1 + MICROSECOND
            } else {
                CaptureTime::MAX
            };
            let before = found.len();
            self.v4.list_silent(rank, listed_before..end, |due| found.push(Evictee { due, is_v6: false }));
            self.v6.list_silent(rank, listed_before..end, |due| found.push(Evictee { due, is_v6: true }));
            listed_before = end;
            pages = (wanted.saturating_sub(found.len()) * pages)
                .div_ceil((found.len() - before).max(1))
                .min(4 * pages)
                + 1;
        }
        if found.len() > wanted {
            found.select_nth_unstable(wanted);
            found.drain(wanted..).for_each(|victim| self.spare(victim));
        }
        found
    }
}

impl<const N: usize> ConnectionStore<N> {
    fn half_open_bytes(&self) -> usize {
        self.tables.compact.memory_bytes() + self.brief.memory_bytes()
    }

    fn bounds(&self, rank: EvictionRank) -> impl Iterator<Item = CaptureTime> {
        self.tables.compact.bounds(rank).chain(self.tables.full.bounds(rank))
    }

    fn list_silent(&mut self, rank: EvictionRank, times: Range<CaptureTime>, mut list: impl FnMut(Leaver)) {
        self.tables.compact.list_silent(rank, times.clone(), &mut list);
        self.tables.full.list_silent(rank, times, &mut list);
    }
}
