//! Takes closed connections out of the tables.
//!
//! Most connections are bare, and go straight into a narrow row, which saves building a whole record. That short cut
//! applies only where [`TrackerState::close`] would do no more than export the whole record or none, book all of it or
//! none, and note an eviction.

use crosstap_record::{Handshake, PartialReason, Standing};
use crosstap_tcp::{HalfOpen, may_retry_late};
use crosstap_timing::{CaptureTime, Micros};

use super::outlet::Emit;
use super::state::TrackerState;
use crate::cpu::prefetch;
use crate::event::CloseCause;
use crate::table::entry::{Compact, Counted, Entry, only_reason};
use crate::table::paged::Leaver;
use crate::table::{ConnectionStore, Moved, Tables, in_table, is_compact};

impl<const N: usize> ConnectionStore<N> {
    /// Exports a connection's record and forgets it.
    #[inline]
    pub fn close(&mut self, slot: u32, cause: CloseCause, state: &mut TrackerState, out: Emit) -> Moved {
        in_table!(&self.tables, slot, |table| {
            let entry = table.get(slot);
            state.close(entry, state.hasher.hash(&entry.key), cause, out)
        });
        self.remove_closed(slot, cause, state)
    }

    #[inline]
    fn remove_closed(&mut self, slot: u32, cause: CloseCause, state: &mut TrackerState) -> Moved {
        let key = *self.tables.key(slot);
        let hash = state.hasher.hash(&key);
        let moved = self.remove(hash, slot, &state.hasher);
        if cause == CloseCause::Evicted {
            // Its later packets may join any other connection on its key.
            let mut siblings = Vec::new();
            self.find(&key, hash, |sibling| siblings.push(sibling));
            if !siblings.is_empty() {
                // Then no record begins with them, and nothing would show that it was to be remembered.
                state.dormant.note_evicted_attempt(hash, state.time.clock());
            }
            siblings
                .into_iter()
                .for_each(|sibling| self.mark(sibling, only_reason(PartialReason::AfterEviction)));
        }
        moved
    }

    /// Forgets a connection whose packets another one's record will hold.
    pub fn discard(&mut self, hash: u64, slot: u32, state: &mut TrackerState) -> Moved {
        in_table!(&self.tables, slot, |table| state.removals.note(table.get(slot)));
        self.remove(hash, slot, &state.hasher)
    }

    /// Closes the connections in `due`, which is sorted by descending slot, so that no removal moves
    /// one that is still to come.
    pub fn close_all(&mut self, due: &[Leaver], cause: CloseCause, state: &mut TrackerState, out: Emit) {
        const LOOK_AHEAD: usize = 8;
        for (at, &Leaver { slot, .. }) in due.iter().enumerate() {
            if let Some(ahead) = due.get(at + LOOK_AHEAD) {
                self.prefetch_index(state.hasher.hash(self.tables.key(ahead.slot)));
            }
            // The entries at the table's end are about to move into the holes.
            in_table!(&self.tables, slot, |table| if table.len() > 2 * LOOK_AHEAD {
                prefetch(table.get(table.next_slot() - 2 * LOOK_AHEAD as u32));
                self.prefetch_index(state.hasher.hash(&table.get(table.next_slot() - LOOK_AHEAD as u32).key));
            });
            if is_compact(slot) && state.close_if_plain(self.tables.compact.get(slot), cause, out) {
                self.remove_closed(slot, cause, state);
            } else {
                self.close(slot, cause, state, out);
            }
        }
    }

    /// Closes every connection. That needs no work on the index.
    pub fn close_rest(&mut self, cause: CloseCause, state: &mut TrackerState, out: Emit) {
        self.close_brief(CaptureTime::MAX, cause, state, out);
        let Tables { compact, full } = std::mem::take(self).tables;
        compact.drain(|entry| {
            if !state.close_if_plain(entry, cause, out) {
                state.close(entry, state.hasher.hash(&entry.key), cause, out);
            }
        });
        full.drain(|entry| state.close(entry, state.hasher.hash(&entry.key), cause, out));
    }

    /// Closes those last seen before `cutoff`. A restore must know by that time alone that they are gone.
    #[inline]
    pub fn close_brief(
        &mut self,
        cutoff: CaptureTime,
        cause: CloseCause,
        state: &mut TrackerState,
        out: Emit,
    ) {
        if self.brief.earliest() < cutoff {
            self.brief.drain(
                cutoff,
                HalfOpen::last_seen,
                #[inline(always)]
                |key, half_open| {
                    let entry = state.early.brief_entry(key, half_open);
                    if !state.export_if_plain(&entry, cause, out) {
                        state.close(&{ entry }, state.hasher.hash(key), cause, out);
                    }
                },
            );
            self.brief.shrink(&state.hasher);
        }
    }
}

impl TrackerState {
    /// False if the short cut is not for this entry, which then has yet to be closed.
    #[inline(always)]
    fn close_if_plain<const N: usize>(
        &mut self,
        entry: &Entry<N, Compact>,
        cause: CloseCause,
        out: Emit,
    ) -> bool {
        let is_plain = self.export_if_plain(entry, cause, out);
        if is_plain {
            self.note_removal(entry);
        }
        is_plain
    }

    /// The same, but it notes no removal.
    #[inline(always)]
    fn export_if_plain<const N: usize>(
        &mut self,
        entry: &Entry<N, Compact>,
        cause: CloseCause,
        out: Emit,
    ) -> bool {
        let TrackerState { time, marks, early, .. } = self;
        let Some(mut bare) = entry.bare(time.rules()) else { return false };
        let last = bare.last_seen();
        let lacks_client = (bare.shape.handshake, bare.shape.sides[0].sightings) == (Handshake::HalfOpen, 0);
        if lacks_client
            || may_retry_late(Micros::from_narrow(bare.span_us), time.rules())
            || early.has_piece(entry)
        {
            return false;
        }
        if cause == CloseCause::Evicted {
            bare.shape.partial_reasons.insert(PartialReason::Evicted);
        }
        let Some(missing_taps) = marks.mark_bare(&mut bare, cause.closed(last, time), time) else {
            return false;
        };
        let is_booked = [Counted::Finally, Counted::As(Standing::of(bare.shape.scope))]
            .contains(&entry.reasons.counted());
        if !is_booked && !entry.books_all_at_once() {
            return false;
        }
        let shape = &mut bare.shape;
        (shape.ending, shape.is_booked, shape.is_only_booking) =
            (cause.ending(shape.ending), is_booked, early.has_exported(last));
        out.push_narrow(bare, missing_taps);
        if cause == CloseCause::Evicted {
            self.note_eviction(self.hasher.hash(&entry.key), last);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use crosstap_packet::{Flags, Segment, Side};
    use crosstap_record::{Booking, Record, RecordBatch, TrackerOutput};
    use crosstap_tcp::Rules;
    use crosstap_timing::{MICROSECOND, MILLISECOND, SECOND};
    use rand::prelude::*;

    use super::*;
    use crate::marks::early::EarlyExports;
    use crate::marks::owed::OwedTime;
    use crate::schedule::timeline::Timeline;
    use crate::table::hash::KeyHasher;
    use crate::track::outlet::RecordOutlet;

    const START: CaptureTime = CaptureTime::from_secs(6_000);

    #[derive(Debug, Default, PartialEq)]
    struct Seen {
        records: Vec<Record>,
        bookings: Vec<String>,
    }

    impl TrackerOutput for Seen {
        fn write(&mut self, batch: &RecordBatch) {
            self.records.extend(batch.records());
            batch.book_narrow(|booking| self.book(booking));
        }

        fn book(&mut self, booking: &Booking) {
            let (partial_reasons, missing_taps) = Default::default();
            let record = &Record { partial_reasons, missing_taps, ..booking.record.clone() };
            self.bookings.push(format!("{:?}", Booking { record, ..*booking }));
        }
    }

    /// A SYN, often at the end of a minute, with late copies, retries and answers at up to four taps.
    fn handshake(rng: &mut StdRng, rules: &Rules) -> HalfOpen {
        let time = START + MILLISECOND * if rng.random() { rng.random_range(0..70_000) } else { 59_990 };
        let mut syn = Segment {
            time,
            flags: Flags::SYN,
            sender: Side::Low,
            seq: 7,
            ttl: 60,
            window: 1,
            ..Segment::default()
        };
        let mut half_open = HalfOpen::open(0, &syn, rules).unwrap();
        let flags = Flags::ACK | *[Flags::SYN, Flags::RST].choose(rng).unwrap();
        for _ in 0..rng.random_range(0..5) {
            syn.time += Micros::from_micros(*[0, 20, 40_000, 600_000, 3_000_000].choose(rng).unwrap());
            let answer = Segment { flags, sender: Side::High, seq: 0, ack: 8, ..syn };
            half_open.try_observe(rng.random_range(0..4), [syn, answer].choose(rng).unwrap(), rules);
        }
        half_open
    }

    /// `None` if the short cut is wanted, and does not apply.
    fn close_one(seed: u64, is_short_cut: bool) -> Option<(Seen, usize, u64)> {
        let rng = &mut StdRng::seed_from_u64(seed);
        let rules = Rules {
            idle_timeout: *[4, 18].choose(rng).unwrap() * SECOND,
            resume_window: 600 * SECOND,
            max_skew: *[10, 700].choose(rng).unwrap() * MILLISECOND,
        };
        let half_open = handshake(rng, &rules);
        let (entry, now) = (
            EarlyExports::default().brief_entry(&[10, 0, 0, 1, 0, 1, 10, 0, 0, 2, 0, 1], half_open),
            half_open.last_seen() + MICROSECOND,
        );
        let mut state = TrackerState::new(Timeline::at(rules.into(), now, now), KeyHasher::new([0; 16]));
        let gap = now + 30 * SECOND - MILLISECOND * rng.random_range(0..200_000);
        match rng.random_range(0..4) {
            3 => state.marks.declare_outage(
                rng.random_ratio(9, 10).then(|| rng.random_range(0..8)),
                now - MICROSECOND..now,
                state.time.horizon(),
            ),
            0 => state.marks.declare_outage(
                Some(rng.random_range(0..5)),
                gap..gap + SECOND,
                state.time.horizon(),
            ),
            1 => state.marks.declare_skipped_tunnels(gap..gap + SECOND, state.time.horizon()),
            _ => {}
        }
        if rng.random_ratio(1, 3) {
            let debt = |_| (rng.random_range(0..8), now + MILLISECOND * rng.random_range(0..20_000));
            state.marks.owed = OwedTime::of(Vec::from_iter(BTreeMap::from_iter((0..2).map(debt))));
        }
        if rng.random_ratio(1, 5) {
            state.marks.late_keys.insert(state.hasher.hash(&entry.key), rng.random_range(0..8), gap);
        }
        let (cause, mut seen) = (
            *[CloseCause::Idle, CloseCause::EndOfFeed, CloseCause::Evicted].choose(rng).unwrap(),
            Seen::default(),
        );
        let is_closed = RecordOutlet::with(&mut seen, |out| {
            if is_short_cut {
                return state.close_if_plain(&entry, cause, out);
            }
            state.close(&entry, state.hasher.hash(&entry.key), cause, out);
            true
        });
        seen.bookings.sort();
        is_closed.then(|| (seen, state.dormant.len(), state.evicted))
    }

    #[test]
    fn the_short_cut_exports_books_and_remembers_what_the_general_way_does() {
        let mut taken = 0;
        for seed in 0..10_000 {
            if let Some(by_short_cut) = close_one(seed, true) {
                assert_eq!(Some(by_short_cut), close_one(seed, false), "{seed}");
                taken += 1;
            }
        }
        assert!((3_000..9_000).contains(&taken), "{taken}");
    }
}
