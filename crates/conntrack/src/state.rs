//! Everything a tracker knows apart from its tables, and how a connection becomes a record.

use crosstap_record::{Ending, PartialReason};
use crosstap_tcp::{Rules, may_go_on};

use crate::Output;
use crate::booking::Arena;
use crate::delta::Removals;
use crate::dormant::Dormant;
use crate::eviction::filter::EvictionFilter;
use crate::hash::KeyHasher;
use crate::outages::FeedOutages;
use crate::schedule::Timeouts;
use crate::table::entry::{Entry, Tracked};

pub(crate) type Emit<'a, 'b> = &'a mut (dyn Output + 'b);

pub(crate) struct TrackerState {
    /// Those of the current period of `timeouts`.
    pub rules: Rules,
    pub timeouts: Timeouts,
    pub hasher: KeyHasher,
    /// Every record that was due by this time has been closed.
    pub horizon_us: u64,
    /// Every packet analysed so far lies before this time. Inside a step it is ahead of the horizon.
    pub clock_us: u64,
    pub outages: FeedOutages,
    pub filter: EvictionFilter,
    pub removals: Removals,
    pub baselines: Arena,
    pub evicted: u64,
    pub dormant: Dormant,
}

/// Why a record closes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CloseCause {
    Idle,
    EndOfFeed,
    Evicted,
    /// Closed early, to make room on its key for a connection that began at this time.
    Displaced(u64),
}

impl TrackerState {
    pub fn set_timeouts(&mut self, timeouts: Timeouts) {
        (self.rules, self.timeouts) = (timeouts.rules(), timeouts);
    }

    /// The first instant at which a packet can no longer join a connection.
    #[inline]
    pub fn deadline_us(&self, last_seen_us: u64) -> u64 {
        self.timeouts.deadline_us(last_seen_us)
    }

    /// At `now_us`, the connections last seen before the returned time have expired. It is also the earliest
    /// time of a packet that could belong to a connection first seen at `now_us`.
    #[inline]
    pub fn silent_before_us(&self, now_us: u64) -> u64 {
        self.timeouts.silent_before_us(now_us)
    }

    /// Emits an entry's record, with its ending and its reasons for being partial, and remembers it if it may resume.
    #[inline]
    pub fn close<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        hash: u64,
        cause: CloseCause,
        out: Emit,
    ) {
        let mut record = entry.record(self);
        let deadline_us = self.deadline_us(entry.conn.last_seen_us());
        let may_go_on = may_go_on(&record);
        let closed_us = match cause {
            CloseCause::Idle => deadline_us,
            CloseCause::Displaced(now_us) => now_us + 1,
            CloseCause::EndOfFeed => {
                if record.ending == Ending::Idle {
                    record.ending = Ending::EndOfFeed;
                }
                self.horizon_us
            }
            CloseCause::Evicted => {
                record.ending = Ending::Evicted;
                record.partial_reasons.insert(PartialReason::Evicted);
                self.filter.insert(hash, deadline_us);
                self.evicted = self.evicted.saturating_add(1);
                self.clock_us
            }
        };
        // A restore skips expired entries anyway, so only early removals need noting.
        if deadline_us > self.horizon_us {
            self.removals.note(entry);
        }
        // An outage anywhere in this window may have hidden one of its packets.
        let window = self.silent_before_us(self.exposure_us(&entry.conn, &record))..closed_us;
        let can_resume = self.can_resume(&entry.conn, &record, may_go_on, window.clone());
        let own_reasons = record.partial_reasons;
        if record.resumed_from_us.is_some() {
            self.mark_earlier_taps(&entry.conn, &mut record, window.clone());
        }
        let scope = self.outages.with_marks(&mut record, window, |record| {
            out.record(record);
            record.partial_scope()
        });
        let counted = self.book_closed(entry, &mut record, scope, closed_us, out);
        if can_resume {
            // The next piece finds the outages by itself.
            record.partial_reasons = own_reasons;
            self.fall_silent(entry, hash, cause, &record, counted);
        }
    }
}
