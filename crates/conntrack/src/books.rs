//! Everything a tracker knows apart from its tables, and how a connection becomes a record.

use crosstap_record::{Ending, PartialReason, Record};
use crosstap_tcp::Rules;

use crate::delta::Removals;
use crate::entry::{Entry, State, flow_key};
use crate::filter::EvictionFilter;
use crate::gaps::Gaps;
use crate::hash::KeyHasher;

/// Takes each record as it closes.
pub(crate) type Emit<'a, 'b> = &'a mut (dyn FnMut(&Record) + 'b);

pub(crate) struct Books {
    pub rules: Rules,
    pub hasher: KeyHasher,
    /// Every record that was due by this time has been closed.
    pub horizon_us: u64,
    /// Every packet analysed so far lies before this time. Inside a step it is ahead of the horizon.
    pub clock_us: u64,
    pub gaps: Gaps,
    pub filter: EvictionFilter,
    pub removals: Removals,
    pub evicted: u64,
}

/// Why a record closes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cause {
    Idle,
    EndOfFeed,
    Evicted,
    /// Its key had no free lane for a connection that began at this time.
    Displaced(u64),
}

impl Books {
    /// The first instant at which a packet can no longer join a connection.
    #[inline]
    pub fn deadline_us(&self, last_seen_us: u64) -> u64 {
        last_seen_us.saturating_add(self.rules.idle_timeout_us)
    }

    /// At `now_us`, the connections last seen before the returned time are over. So it is also the
    /// first instant at which a packet could have joined one that began at `now_us`.
    #[inline]
    pub fn silent_before_us(&self, now_us: u64) -> u64 {
        now_us.checked_sub(self.rules.idle_timeout_us).map_or(0, |last_due_us| last_due_us.saturating_add(1))
    }

    #[inline]
    pub fn close<const N: usize, S: State>(
        &mut self,
        entry: &Entry<N, S>,
        hash: u64,
        cause: Cause,
        out: Emit,
    ) {
        let mut record = entry.state.record(&flow_key(&entry.key), &self.rules);
        record.partial_reasons.0 |= entry.marks.reasons().0;
        let deadline_us = self.deadline_us(entry.state.last_seen_us());
        let closed_us = match cause {
            Cause::Idle => deadline_us,
            Cause::Displaced(now_us) => now_us + 1,
            Cause::EndOfFeed => {
                if record.ending == Ending::Idle {
                    record.ending = Ending::EndOfFeed;
                }
                self.horizon_us
            }
            Cause::Evicted => {
                record.ending = Ending::Evicted;
                record.partial_reasons.insert(PartialReason::Evicted);
                self.filter.insert(hash, deadline_us);
                self.evicted = self.evicted.saturating_add(1);
                self.clock_us
            }
        };
        // A restore drops by itself what is overdue.
        if deadline_us > self.horizon_us {
            self.removals.note(entry);
        }
        let exposed = self.silent_before_us(entry.state.exposed_since_us())..closed_us;
        self.gaps.export(&mut record, exposed, out);
    }
}
