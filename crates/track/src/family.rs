//! Gives each segment on one key to the connection that it belongs to.

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_record::{PartialReason, PartialReasons};
use crosstap_tcp::{Connection, Fit, HalfOpen};

use crate::books::{Books, Cause, Sink};
use crate::entry::{Compact, Entry, Full, LANES, State, only};
use crate::store::{Moved, Store, in_table, is_compact};

pub(crate) type Sighting<'a> = (TapId, &'a Segment);

/// The connections that stand side by side on one key. Nearly always there is one, or none.
pub(crate) struct Family<'a, 'b, const N: usize> {
    store: &'a mut Store<N>,
    books: &'a mut Books,
    out: Sink<'a, 'b>,
    key: &'a [u8; N],
    hash: u64,
    /// Oldest first.
    slots: &'a mut Vec<u32>,
}

/// Why a connection's state may differ from what it would be with nothing missing.
#[derive(Clone, Copy)]
struct Doubt {
    marks: PartialReasons,
    /// Set if a gap has touched it.
    exposed_since_us: Option<u64>,
}

impl<'a, 'b, const N: usize> Family<'a, 'b, N> {
    #[inline]
    pub fn look_up(
        store: &'a mut Store<N>,
        books: &'a mut Books,
        out: Sink<'a, 'b>,
        key: &'a [u8; N],
        hash: u64,
        slots: &'a mut Vec<u32>,
    ) -> Self {
        slots.clear();
        store.find(key, hash, |slot| slots.push(slot));
        let mut family = Family { store, books, out, key, hash, slots };
        if family.slots.len() > 1 {
            family.sort();
        }
        family
    }

    /// Takes the key's next segments, in (time, tap, position) order.
    #[inline]
    pub fn absorb(&mut self, mut sightings: &[Sighting]) {
        loop {
            if let [only] = self.slots[..] {
                sightings = &sightings[self.extend(only, sightings)..];
            }
            let Some(((tap, segment), rest)) = sightings.split_first() else { return };
            if self.slots.is_empty() {
                self.open(*tap, segment);
            } else {
                self.place(*tap, segment);
            }
            sightings = rest;
            if sightings.is_empty() {
                return;
            }
        }
    }

    /// Feeds a key's only connection for as long as nothing has to be decided. Returns how many it took.
    #[inline]
    fn extend(&mut self, slot: u32, sightings: &[Sighting]) -> usize {
        let books = &*self.books;
        let (taken, since_us) = if is_compact(slot) {
            self.store.tables.compact.update(slot, |entry| {
                let mut half_open = entry.state.0;
                let refused = sightings.iter().position(|(tap, segment)| {
                    segment.time_us >= books.deadline_us(half_open.last_seen_us())
                        || !half_open.try_observe(*tap, segment, &books.rules)
                });
                entry.state = Compact(half_open);
                (refused.unwrap_or(sightings.len()), entry.state.exposed_since_us())
            })
        } else {
            self.store.tables.full.update(slot, |Entry { state, .. }| {
                let mut taken = 0;
                for (tap, segment) in sightings {
                    if segment.time_us >= books.deadline_us(state.last_seen_us())
                        || state.connection.fit(*tap, segment, &books.rules).is_none()
                    {
                        break;
                    }
                    state.connection.observe(*tap, segment, &books.rules);
                    taken += 1;
                }
                (taken, state.exposed_since_us)
            })
        };
        self.books.gaps.note_exposure(since_us);
        taken
    }

    /// The general case, for one segment.
    fn place(&mut self, tap: TapId, segment: &Segment) {
        let mut best: Option<(Fit, usize)> = None;
        let mut member = 0;
        while member < self.slots.len() {
            if segment.time_us >= self.books.deadline_us(self.last_seen_us(member)) {
                self.close(member, Cause::Idle);
            } else {
                best = best.max(self.fit(member, tap, segment).map(|fit| (fit, member)));
                member += 1;
            }
        }
        match best {
            Some((_, member)) => {
                self.observe(member, tap, segment);
                // A connection in doubt may have taken a segment that was another's.
                if self.slots.len() > 1
                    && let Some(doubt) = self.doubt(member, segment.time_us)
                {
                    (0..self.slots.len()).for_each(|sibling| self.cast(doubt, sibling));
                }
            }
            None => self.open_beside(tap, segment),
        }
    }

    fn fit(&self, member: usize, tap: TapId, segment: &Segment) -> Option<Fit> {
        let (slot, rules) = (self.slots[member], &self.books.rules);
        if is_compact(slot) {
            { self.store.tables.compact.get(slot).state.0 }.promote(rules).fit(tap, segment, rules)
        } else {
            self.store.tables.full.get(slot).state.connection.fit(tap, segment, rules)
        }
    }

    fn observe(&mut self, member: usize, tap: TapId, segment: &Segment) {
        if is_compact(self.slots[member]) && self.extend(self.slots[member], &[(tap, segment)]) == 1 {
            return;
        }
        let slot = self.promote(member);
        self.store.tables.full.update(slot, |Entry { state, .. }| {
            state.connection.observe(tap, segment, &self.books.rules);
            self.books.gaps.note_exposure(state.exposed_since_us);
        });
    }

    fn open_beside(&mut self, tap: TapId, segment: &Segment) {
        let overflowed = self.slots.len() >= LANES && self.displace(segment.time_us);
        self.open(tap, segment);
        let new = self.slots.len() - 1;
        if overflowed {
            self.store.mark(self.slots[new], only(PartialReason::Overflow));
        }
        // A SYN starts afresh, which is what ends doubt on a key that is reused for ever. Anything else
        // may have been turned away only because the others' state is incomplete.
        if !segment.flags.any(Flags::SYN) {
            for sibling in 0..new {
                if let Some(doubt) = self.doubt(sibling, segment.time_us) {
                    self.cast(doubt, new);
                }
            }
        }
        if new > 0 && self.birth(self.slots[new - 1]) > self.birth(self.slots[new]) {
            self.sort();
        }
    }

    #[inline]
    fn open(&mut self, tap: TapId, segment: &Segment) {
        let Books { rules, hasher, filter, gaps, .. } = &mut *self.books;
        let lane_of = |slot| in_table!(&self.store.tables, slot, |table| table.get(slot).lane);
        let lane =
            self.slots.iter().fold(0u64, |used, &slot| used | 1 << lane_of(slot)).trailing_ones() as u8;
        let mut marks = PartialReasons::default();
        if filter.contains(self.hash, segment.time_us) {
            marks.insert(PartialReason::AfterEviction);
        }
        gaps.note_exposure(segment.time_us);
        let key = *self.key;
        self.slots.push(match HalfOpen::open(tap, segment, rules) {
            Some(half_open) => {
                self.store.insert(self.hash, Entry { key, lane, marks, state: Compact(half_open) }, hasher)
            }
            None => {
                let state = Full::new(Connection::open(tap, segment, rules));
                self.store.insert(self.hash, Entry { key, lane, marks, state }, hasher)
            }
        });
    }

    /// Frees a lane by closing the longest silent connection early. If copies of its packets may still
    /// come from a tap whose clock is ahead, they will go astray: then it marks all and returns true.
    #[cold]
    fn displace(&mut self, now_us: u64) -> bool {
        let member =
            (0..self.slots.len()).min_by_key(|&member| self.last_seen_us(member)).expect("it is full");
        let overflowed = now_us.saturating_sub(self.last_seen_us(member)) <= self.books.rules.max_skew_us;
        if overflowed {
            let doubt = Doubt { marks: only(PartialReason::Overflow), exposed_since_us: None };
            (0..self.slots.len()).for_each(|member| self.cast(doubt, member));
        }
        self.close(member, Cause::Displaced(now_us));
        overflowed
    }

    fn doubt(&mut self, member: usize, now_us: u64) -> Option<Doubt> {
        let (marks, since_us) = self.standing(member);
        let touched = self.books.gaps.overlap(self.books.exposure_start_us(since_us)..now_us + 1);
        (touched || !marks.is_empty())
            .then_some(Doubt { marks, exposed_since_us: touched.then_some(since_us) })
    }

    fn cast(&mut self, doubt: Doubt, member: usize) {
        let (marks, own_since_us) = self.standing(member);
        if doubt.marks.0 & !marks.0 != 0 {
            self.store.mark(self.slots[member], doubt.marks);
        }
        if let Some(since_us) = doubt.exposed_since_us.filter(|&since_us| since_us < own_since_us) {
            let slot = self.promote(member);
            self.store.tables.full.update(slot, |entry| entry.state.exposed_since_us = since_us);
            self.books.gaps.note_exposure(since_us);
        }
    }

    /// Makes sure that a member has full state, and returns its slot.
    fn promote(&mut self, member: usize) -> u32 {
        if is_compact(self.slots[member]) {
            let (slot, moved) =
                self.store.promote(self.hash, self.slots[member], &self.books.hasher, &self.books.rules);
            self.slots[member] = slot;
            self.follow(moved);
        }
        self.slots[member]
    }

    fn close(&mut self, member: usize, cause: Cause) {
        let moved = self.store.close(self.slots.remove(member), cause, self.books, self.out);
        self.follow(moved);
    }

    fn follow(&mut self, moved: Moved) {
        self.slots.iter_mut().filter(|slot| **slot == moved.from).for_each(|slot| *slot = moved.to);
    }

    fn sort(&mut self) {
        let mut slots = std::mem::take(self.slots);
        slots.sort_by_cached_key(|&slot| self.birth(slot));
        *self.slots = slots;
    }

    /// Orders the members by age, whatever slots they happen to have.
    fn birth(&self, slot: u32) -> (u64, u8) {
        in_table!(&self.store.tables, slot, |table| (
            table.get(slot).state.first_seen_us(),
            table.get(slot).lane
        ))
    }

    fn last_seen_us(&self, member: usize) -> u64 {
        let slot = self.slots[member];
        in_table!(&self.store.tables, slot, |table| table.get(slot).state.last_seen_us())
    }

    fn standing(&self, member: usize) -> (PartialReasons, u64) {
        let slot = self.slots[member];
        in_table!(&self.store.tables, slot, |table| (
            table.get(slot).marks,
            table.get(slot).state.exposed_since_us()
        ))
    }
}
