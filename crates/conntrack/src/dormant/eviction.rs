//! Evicts dormant connections, and says which new records may be their later pieces.
//!
//! A filter that lasted for the whole resume window would take much of the memory that eviction frees. But a later
//! piece of an established connection begins without a handshake, which few others do, so all such records are
//! marked. Only a handshake that is retried begins like any new connection, and needs a filter.

use crosstap_packet::{Flags, Segment};
use crosstap_record::PartialReason;
use crosstap_tcp::{Connection, MAX_HANDSHAKE};
use crosstap_timing::{CaptureTime, MICROSECOND};

use super::Dormant;
use crate::schedule::timeline::Timeline;
use crate::table::entry::Full;

/// One part in this many is evicted when a table has no slots left.
const FULL_SHARE: usize = 128;

impl Dormant {
    /// How many were evicted over the shard's whole life.
    pub fn evicted(&self) -> u64 {
        self.evicted
    }

    pub fn count_evicted(&mut self, connections: usize) {
        self.evicted = self.evicted.saturating_add(connections as u64);
    }

    /// Sets the memory of the filter of evicted attempts, and of the one that late packets ask.
    pub fn limit_filter(&mut self, bytes: usize, time: &Timeline) {
        self.evicted_attempts.allow(bytes, time.clock(), MAX_HANDSHAKE);
        self.evicted_overtaken.allow(bytes, time.clock(), time.rules().idle_timeout);
    }

    /// Evicts the longest silent ones, overtaken ones first, then strays and then attempts, until they have freed `wanted_bytes` or are down to
    /// `kept_bytes`. False if there was none to evict.
    pub fn evict(&mut self, wanted_bytes: usize, kept_bytes: usize, time: &Timeline) -> bool {
        let held_bytes = self.table_bytes() + self.overtaken.memory_bytes();
        let (bytes, count) = (wanted_bytes.min(held_bytes.saturating_sub(kept_bytes)), self.len());
        if bytes > 0 && self.evict_overtaken(bytes, time) {
            return true;
        }
        if bytes == 0 || count == 0 {
            return false;
        }
        let Dormant { established, attempts, strays, evicted_attempts, evicted_overtaken, .. } = self;
        let are_attempts = strays.len() == 0 && attempts.len() > 0;
        let (table, others) = match (strays.len(), attempts.len()) {
            (0, 0) => (established, None),
            (0, _) => (attempts, None),
            _ => (strays, Some([&*established, &*attempts])),
        };
        let (mut seen, mut has_rival) = (None, false);
        table.evict(bytes, &self.hasher, |entry| {
            let last_seen = entry.last_seen();
            let (first, last) = seen.unwrap_or((last_seen, last_seen));
            seen = Some((first.min(last_seen), last.max(last_seen)));
            let until = retries_until(last_seen);
            let hash = entry.hash(&self.hasher);
            if time.deadline(last_seen) > self.settled {
                evicted_overtaken.insert(hash, time.deadline(last_seen));
            }
            has_rival |=
                others.is_none_or(|others| others.iter().any(|other| other.holds(entry.key(), hash)));
            if until > time.horizon() && !entry.is_trace() && entry.connection().may_retry_handshake() {
                evicted_attempts.insert(hash, until);
            }
        });
        if let Some((first, last)) = seen.filter(|_| !are_attempts) {
            self.note_evicted(first, has_rival, time);
            self.note_evicted(last, has_rival, time);
        }
        self.count_evicted(count - self.len());
        true
    }

    /// Evicts until every table has a slot for one more, whatever the budget allows.
    #[inline]
    pub(super) fn make_room(&mut self, time: &Timeline) {
        while self.all_tables().any(|table| table.is_full()) {
            self.evict(self.memory_bytes() / FULL_SHARE, 0, time);
        }
    }

    /// Notes the eviction of an established connection or a stray, which will not be known again. `is_rival` is false
    /// if it cannot have come before a dormant connection that stays.
    pub fn note_evicted(&mut self, last_seen: CaptureTime, is_rival: bool, time: &Timeline) {
        // What follows within the idle timeout would have kept it remembered for longer.
        let until = time.deadline(last_seen);
        if is_rival {
            self.evicted_rivals_until = self.evicted_rivals_until.max(until);
        }
        let seen = &mut self.evicted_seen;
        if seen.end <= time.forgotten_before(time.horizon()) {
            seen.start = last_seen;
        }
        *seen = seen.start.min(last_seen)..seen.end.max(until);
    }

    /// Notes that a handshake on this key may be retried, and will not be known again.
    pub fn note_evicted_attempt(&mut self, hash: u64, last_seen: CaptureTime) {
        self.evicted_attempts.insert(hash, retries_until(last_seen));
    }

    /// Whether the record that `opener` begins, perhaps as a `resumed` piece, might differ had no connection been
    /// evicted that could resume.
    #[inline(always)]
    pub fn follows_eviction(
        &self,
        hash: u64,
        opener: &Segment,
        resumed: Option<&Full>,
        time: &Timeline,
    ) -> bool {
        match resumed {
            Some(piece) => self.may_be_evicted_ones(&piece.connection, hash, time),
            None => self.may_resume_evicted(hash, opener, time),
        }
    }

    /// Whether `opener` might have resumed a connection, had that not been evicted.
    #[inline(always)]
    fn may_resume_evicted(&self, hash: u64, opener: &Segment, time: &Timeline) -> bool {
        let (seen, now) = (&self.evicted_seen, opener.time);
        let may_be_established = || {
            let from = seen.start.max(time.forgotten_before(now));
            from < seen.end.min(time.silent_before(now))
        };
        self.evicted_attempts.contains(hash, now)
            || (seen.end > CaptureTime::ZERO && !is_of_handshake(opener) && may_be_established())
    }

    /// Whether a new later `piece` follows an eviction, or might have resumed a newer connection on its key, had
    /// that not been evicted.
    fn may_be_evicted_ones(&self, piece: &Connection, hash: u64, time: &Timeline) -> bool {
        let closed = piece.silent_since().map(|since| time.deadline(since));
        piece.inherited_reasons().contains(PartialReason::AfterEviction)
            || self.evicted_attempts.contains(hash, piece.first_seen())
            || closed.is_some_and(|closed| self.evicted_rivals_until > closed)
    }
}

/// It covers the whole back-off at once. If each marked retry renewed its key, so would each false positive, and a
/// filter that was once too full would stay so.
fn retries_until(last_seen: CaptureTime) -> CaptureTime {
    last_seen.saturating_add(MAX_HANDSHAKE + MICROSECOND)
}

/// A reset counts as one whatever its other flags, and so can resume an established connection.
pub(super) fn is_of_handshake(segment: &Segment) -> bool {
    (segment.flags.any(Flags::SYN) && !segment.flags.any(Flags::RST)) || crosstap_tcp::is_refusal(segment)
}

#[cfg(test)]
mod tests {
    use crosstap_packet::Side;
    use crosstap_tcp::Rules;
    use crosstap_timing::{Micros, SECOND};

    use super::*;
    use crate::event::{CloseCause, Closed};
    use crate::marks::FeedMarks;
    use crate::table::dormant::entry::DormantEntry;
    use crate::table::entry::Entry;
    use crate::table::hash::KeyHasher;

    const NOW: CaptureTime = CaptureTime::from_secs(10_000);

    #[test]
    fn a_table_without_slots_evicts_whatever_its_budget() {
        const PAGES: u32 = 1 << 20;
        let rules =
            Rules { idle_timeout: SECOND, resume_window: 2 * NOW.since_zero(), max_skew: Micros::ZERO };
        let (time, hasher) = (Timeline::at(rules.into(), NOW, NOW), KeyHasher::new([0; 16]));
        let mut dormant = Dormant::new(hasher.clone());
        // Entries of different deltas share no page.
        for number in 0..PAGES {
            let (mut key, mut bytes) = ([1; 12], Vec::new());
            key[..4].copy_from_slice(&number.to_le_bytes());
            let seen = CaptureTime::from_micros(number.into());
            DormantEntry::put((&key, 0), seen, CaptureTime::ZERO, &mut bytes, |_| {});
            dormant.established.insert(DormantEntry::take(&mut &bytes[..]).unwrap(), Some(seen), &hasher);
        }
        let segment = Segment { time: NOW, flags: Flags::ACK, window: 1, ttl: 60, ..Segment::default() };
        let mut connection = Connection::open(0, &Segment { sender: Side::Low, ..segment }, &rules);
        connection.observe_by_general_path(0, &Segment { sender: Side::High, ..segment }, &rules);
        let key = [10, 0, 0, 1, 0, 1, 10, 0, 0, 2, 0, 1];
        let entry = &Entry { key, sibling_id: 0, reasons: Default::default(), conn: Full::new(connection) };
        let (hash, record, window) = (hasher.hash(&key), &entry.record(&rules), NOW..NOW + SECOND);
        let closed = Closed {
            entry,
            hash,
            cause: CloseCause::Idle,
            record,
            own_ending: record.ending,
            window,
            settled: NOW,
        };
        dormant.handle_closed(&closed, None, &mut FeedMarks::new(hasher.clone()), &time);

        assert_eq!(dormant.len() as u64 + dormant.evicted(), u64::from(PAGES) + 1);
        assert!((1..u64::from(PAGES) / 50).contains(&dormant.evicted()), "{}", dormant.evicted());
        assert!(dormant.established.holds(&key, hash));
    }
}
