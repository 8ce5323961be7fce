//! Everything a tracker knows apart from its tables, and how a connection becomes a record.

use crosstap_record::{Ending, PartialReason, Record};
use crosstap_tcp::Rules;

use crate::Output;
use crate::checkpoint::{Patches, Removals};
use crate::marks::early::EarlyExports;
use crate::marks::outages::FeedOutages;
use crate::schedule::Timeouts;
use crate::table::arena::Arena;
use crate::table::entry::{Entry, Tracked};
use crate::table::filter::EvictionFilter;
use crate::table::hash::KeyHasher;
use crate::track::dormant::Dormant;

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
    pub patches: Patches,
    pub baselines: Arena,
    pub evicted: u64,
    pub dormant: Dormant,
    pub early: EarlyExports,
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

impl CloseCause {
    /// The ending of a record whose packets show `own`.
    #[inline]
    pub fn ending(self, own: Ending) -> Ending {
        match self {
            CloseCause::Evicted => Ending::Evicted,
            CloseCause::EndOfFeed if own == Ending::Idle => Ending::EndOfFeed,
            _ => own,
        }
    }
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

    #[inline]
    pub fn closed_us(&self, last_seen_us: u64, cause: CloseCause) -> u64 {
        match cause {
            CloseCause::Idle => self.deadline_us(last_seen_us),
            CloseCause::Displaced(now_us) => now_us + 1,
            CloseCause::EndOfFeed => self.horizon_us,
            CloseCause::Evicted => self.clock_us,
        }
    }

    /// A restore skips expired entries anyway, so only early removals need noting.
    #[inline]
    pub fn note_removal<const N: usize, S: Tracked>(&mut self, entry: &Entry<N, S>) {
        if self.deadline_us(entry.conn.last_seen_us()) > self.horizon_us {
            self.removals.note(entry);
        }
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
        let own_ending = record.ending;
        record.ending = cause.ending(own_ending);
        let closed_us = self.closed_us(record.last_seen_us, cause);
        if cause == CloseCause::Evicted {
            record.partial_reasons.insert(PartialReason::Evicted);
            self.filter.insert(hash, self.deadline_us(record.last_seen_us));
            let has_no_record = self.early.has_exported(record.last_seen_us);
            let count = if has_no_record { &mut self.dormant.evicted } else { &mut self.evicted };
            *count = count.saturating_add(1);
        }
        self.note_removal(entry);
        // An outage anywhere in this window may have hidden one of its packets.
        let window = self.silent_before_us(self.exposure_us(&entry.conn, &record))..closed_us;
        let can_resume = self.can_resume(&entry.conn, &record);
        if !can_resume && matches!(cause, CloseCause::Idle | CloseCause::Evicted) {
            self.leave_trace(entry, hash, own_ending, &record, window.clone());
        }
        let own_reasons = record.partial_reasons;
        if record.resumed_from_us.is_some() {
            self.mark_earlier_taps(&entry.conn, &mut record, window.clone());
        }
        // The summaries count it all the same, so only the exported record has this reason.
        let booked_reasons = record.partial_reasons;
        self.mark_hidden_tries(&mut record, window.clone());
        self.outages.with_marks(&mut record, window.clone(), |record| {
            self.early.close(entry, record, out);
        });
        record.partial_reasons = booked_reasons;
        let scope = self.outages.with_marks(&mut record, window, Record::partial_scope);
        let counted = self.book_closed(entry, &mut record, scope, closed_us, out);
        if can_resume {
            // The next piece finds the outages by itself.
            record.partial_reasons = own_reasons;
            self.fall_silent(entry, hash, cause, &record, counted);
        }
    }
}
