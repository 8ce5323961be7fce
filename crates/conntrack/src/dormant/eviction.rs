//! Evicts dormant connections, and says which new records may be their later pieces.
//!
//! A filter that lasted for the whole resume window would take much of the memory that eviction frees. But a later
//! piece of an established connection begins without a handshake, which few others do, so all such records are
//! marked. Only a handshake that is retried begins like any new connection, and needs a filter.

use crosstap_packet::{Flags, Segment};
use crosstap_record::PartialReason;
use crosstap_tcp::{Connection, MAX_HANDSHAKE_US};

use super::Dormant;
use crate::state::TrackerState;
use crate::table::entry::Full;

impl TrackerState {
    /// Evicts the longest silent ones, strays first and then attempts, until they have freed `wanted_bytes` or are down to
    /// `kept_bytes`. False if there was none to evict.
    pub fn evict_dormant(&mut self, wanted_bytes: usize, kept_bytes: usize) -> bool {
        let bytes = wanted_bytes.min(self.dormant.table_bytes().saturating_sub(kept_bytes));
        let count = self.dormant.len();
        if bytes == 0 || count == 0 {
            return false;
        }
        let Dormant { established, attempts, strays, evicted_attempts, .. } = &mut self.dormant;
        let are_attempts = strays.len() == 0 && attempts.len() > 0;
        let (table, others) = match (strays.len(), attempts.len()) {
            (0, 0) => (established, None),
            (0, _) => (attempts, None),
            _ => (strays, Some([&*established, &*attempts])),
        };
        let (mut seen_us, mut has_rival) = (None, false);
        table.evict(bytes, &self.hasher, |entry| {
            let last_seen_us = entry.last_seen_us();
            let (first_us, last_us) = seen_us.unwrap_or((last_seen_us, last_seen_us));
            seen_us = Some((first_us.min(last_seen_us), last_us.max(last_seen_us)));
            let until_us = retries_until_us(last_seen_us);
            let hash = entry.hash(&self.hasher);
            has_rival |=
                others.is_none_or(|others| others.iter().any(|other| other.holds(entry.key(), hash)));
            if until_us > self.horizon_us && entry.connection().may_retry_handshake() {
                evicted_attempts.insert(hash, until_us);
            }
        });
        if let Some((first_us, last_us)) = seen_us.filter(|_| !are_attempts) {
            self.note_evicted(first_us, has_rival);
            self.note_evicted(last_us, has_rival);
        }
        self.dormant.evicted = self.dormant.evicted.saturating_add((count - self.dormant.len()) as u64);
        true
    }

    /// Notes the eviction of an established connection or a stray, which will not be known again. `is_rival` is false
    /// if it cannot have come before a dormant connection that stays.
    pub fn note_evicted(&mut self, last_seen_us: u64, is_rival: bool) {
        // What follows within the idle timeout would have kept it remembered for longer.
        let until_us = self.deadline_us(last_seen_us);
        if is_rival {
            self.dormant.evicted_rivals_until_us = self.dormant.evicted_rivals_until_us.max(until_us);
        }
        let seen_us = &mut self.dormant.evicted_seen_us;
        if seen_us.end <= self.timeouts.forgotten_before_us(self.horizon_us) {
            seen_us.start = last_seen_us;
        }
        *seen_us = seen_us.start.min(last_seen_us)..seen_us.end.max(until_us);
    }

    /// Notes that a handshake on this key may be retried, and will not be known again.
    pub fn note_evicted_attempt(&mut self, hash: u64, last_seen_us: u64) {
        self.dormant.evicted_attempts.insert(hash, retries_until_us(last_seen_us));
    }

    /// Whether the record that `opener` begins, perhaps as a `resumed` piece, might differ had nothing been evicted.
    #[inline]
    pub fn follows_eviction(&mut self, hash: u64, opener: &Segment, resumed: Option<&Full>) -> bool {
        if self.filter.contains(hash, opener.time_us) {
            // Eviction may have cut a handshake into parts, none of which shows that a late retry is due.
            self.note_evicted_attempt(hash, opener.time_us);
            return true;
        }
        match resumed {
            Some(piece) => self.may_be_evicted_ones(&piece.connection, hash),
            None => self.may_resume_evicted(hash, opener),
        }
    }

    /// Whether `opener` might have resumed a connection, had that not been evicted.
    #[inline]
    fn may_resume_evicted(&self, hash: u64, opener: &Segment) -> bool {
        let (seen_us, now_us) = (&self.dormant.evicted_seen_us, opener.time_us);
        let may_be_established = || {
            let from_us = seen_us.start.max(self.timeouts.forgotten_before_us(now_us));
            from_us < seen_us.end.min(self.silent_before_us(now_us))
        };
        self.dormant.evicted_attempts.contains(hash, now_us)
            || (seen_us.end > 0 && !is_of_handshake(opener) && may_be_established())
    }

    /// Whether a new later `piece` follows an eviction, or might have resumed a newer connection on its key, had
    /// that not been evicted.
    fn may_be_evicted_ones(&self, piece: &Connection, hash: u64) -> bool {
        let closed_us = piece.silent_since_us().map(|since_us| self.deadline_us(since_us));
        piece.inherited_reasons().contains(PartialReason::AfterEviction)
            || self.dormant.evicted_attempts.contains(hash, piece.first_seen_us())
            || closed_us.is_some_and(|closed_us| self.dormant.evicted_rivals_until_us > closed_us)
    }
}

/// It covers the whole back-off at once. If each marked retry renewed its key, so would each false positive, and a
/// filter that was once too full would stay so.
fn retries_until_us(last_seen_us: u64) -> u64 {
    last_seen_us.saturating_add(MAX_HANDSHAKE_US + 1)
}

fn is_of_handshake(segment: &Segment) -> bool {
    segment.flags.any(Flags::SYN) || crosstap_tcp::is_refusal(segment)
}
