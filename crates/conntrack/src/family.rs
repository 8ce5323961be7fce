//! Gives each segment on one key to the connection that it belongs to.

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_record::{PartialReason, PartialReasons};
use crosstap_tcp::{Connection, Fit, HalfOpen, Rules, Siblings, Sighting};

use crate::books::{Books, Cause, Emit};
use crate::entry::{Compact, Entry, Full, LANES, Marks, State, flow_key, only};
use crate::pipeline::LookUp;
use crate::store::{Moved, Store, in_table, is_compact};

/// The connections that stand side by side on one key. Nearly always there is one, or none.
pub(crate) struct Family<'a, 'b, const N: usize> {
    store: &'a mut Store<N>,
    books: &'a mut Books,
    out: Emit<'a, 'b>,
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
        out: Emit<'a, 'b>,
        key: &'a [u8; N],
        LookUp { hash, forecast }: LookUp,
        slots: &'a mut Vec<u32>,
    ) -> Self {
        slots.clear();
        store.find_forecast(key, hash, forecast, |slot| slots.push(slot));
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
                self.insert(*tap, segment);
            } else {
                self.place(*tap, segment, &{ self.books.rules });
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
        let rules = &self.books.rules;
        let (taken, since_us) = if is_compact(slot) {
            self.store.tables.compact.update(slot, |entry| {
                let mut half_open = entry.state.0;
                let refused =
                    sightings.iter().position(|(tap, segment)| !half_open.try_observe(*tap, segment, rules));
                entry.state = Compact(half_open);
                (refused.unwrap_or(sightings.len()), entry.state.exposed_since_us())
            })
        } else {
            let table = &mut self.store.tables.full;
            let (mut taken, since_us) = table.prolong(slot, |state| {
                (state.connection.observe_ordinary(sightings, rules), state.exposed_since_us)
            });
            if taken < sightings.len() {
                taken += table
                    .update(slot, |entry| entry.state.connection.observe_fitting(&sightings[taken..], rules));
            }
            (taken, since_us)
        };
        self.books.gaps.note_exposure(since_us);
        taken
    }

    /// A connection in doubt may be taking a segment that is another's, or may be losing one of its own.
    fn share_doubt(&mut self, taker: usize, is_contested: bool, tap: TapId, segment: &Segment) {
        let now_us = segment.time_us;
        if is_contested {
            for rival in 0..self.slots.len() {
                if let Some(doubt) = self.doubt(rival, now_us)
                    && self.fit(rival, tap, segment).is_some()
                {
                    self.cast(doubt, taker, now_us);
                }
            }
        }
        if let Some(doubt) = self.doubt(taker, now_us) {
            (0..self.slots.len()).for_each(|sibling| self.cast(doubt, sibling, now_us));
        }
    }

    fn fit(&self, member: usize, tap: TapId, segment: &Segment) -> Option<Fit> {
        self.read(member, |connection| connection.fit(tap, segment, &self.books.rules))
    }

    /// Returns the new member's place.
    fn open_beside(&mut self, tap: TapId, segment: &Segment) -> usize {
        let now_us = segment.time_us;
        for member in (0..self.slots.len()).rev() {
            if self.is_over(member, now_us) {
                self.close(member, Cause::Idle);
            }
        }
        let overflowed = self.slots.len() >= LANES && self.displace(segment);
        self.insert(tap, segment);
        let new = self.slots.len() - 1;
        if overflowed {
            self.store.mark(self.slots[new], only(PartialReason::Overflow));
        }
        // The others may have turned the segment away only because their state is incomplete. But one that
        // saw its own start knows a foreign SYN for certain, which ends doubt on a key that is reused for ever.
        for sibling in 0..new {
            if let Some(doubt) = self.doubt(sibling, now_us)
                && self.adds_to(doubt, new, now_us)
                && !(segment.flags.any(Flags::SYN) && self.saw_its_start(sibling))
            {
                self.cast(doubt, new, now_us);
            }
        }
        let slot = self.slots[new];
        if new > 0 && self.birth(self.slots[new - 1]) > self.birth(slot) {
            self.sort();
        }
        self.slots.iter().rposition(|&known| known == slot).expect("it was just added")
    }

    #[inline]
    fn insert(&mut self, tap: TapId, segment: &Segment) {
        let Books { rules, hasher, filter, gaps, .. } = &mut *self.books;
        let lane_of = |slot| in_table!(&self.store.tables, slot, |table| table.get(slot).lane);
        let lane =
            self.slots.iter().fold(0u64, |used, &slot| used | 1 << lane_of(slot)).trailing_ones() as u8;
        let mut marks = Marks::default();
        if filter.contains(self.hash, segment.time_us) {
            marks.insert(only(PartialReason::AfterEviction));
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

    /// Frees a lane by closing the longest silent connection early, and marks it unless it had ended. If copies
    /// of its packets may still come from a tap whose clock is ahead, they will go astray: then it marks all.
    ///
    /// Returns whether `opener` may belong to a connection that was closed so. Those that stay were heard from
    /// later, so the key is full for as long as such a packet can come.
    #[cold]
    fn displace(&mut self, opener: &Segment) -> bool {
        let now_us = opener.time_us;
        let member =
            (0..self.slots.len()).min_by_key(|&member| self.last_seen_us(member)).expect("it is full");
        let overflowed = now_us.saturating_sub(self.last_seen_us(member)) <= self.books.rules.max_skew_us;
        if overflowed {
            let doubt = Doubt { marks: only(PartialReason::Overflow), exposed_since_us: None };
            (0..self.slots.len()).for_each(|member| self.cast(doubt, member, now_us));
        }
        let (has_ended, is_half_open) =
            self.read(member, |oldest| (oldest.is_closed(), oldest.is_half_open()));
        if !has_ended {
            self.store.mark(self.slots[member], only(PartialReason::Overflow));
        }
        self.close(member, Cause::Displaced(now_us));
        let may_be_retry = is_half_open && !has_ended;
        overflowed || may_be_retry || !opener.flags.any(Flags::SYN)
    }

    #[inline]
    fn doubt(&mut self, member: usize, now_us: u64) -> Option<Doubt> {
        let (marks, since_us) = (self.marks(member), self.exposed_since_us(member));
        let touched = self.books.gaps.overlap(self.books.silent_before_us(since_us)..now_us + 1);
        ((touched || !marks.is_empty()) && !self.is_over(member, now_us))
            .then_some(Doubt { marks, exposed_since_us: touched.then_some(since_us) })
    }

    fn adds_to(&mut self, doubt: Doubt, member: usize, now_us: u64) -> bool {
        match self.doubt(member, now_us) {
            Some(own) => {
                doubt.marks.0 & !own.marks.0 != 0
                    || doubt.exposed_since_us.is_some() && own.exposed_since_us.is_none()
            }
            None => !self.is_over(member, now_us),
        }
    }

    fn cast(&mut self, doubt: Doubt, member: usize, now_us: u64) {
        if !self.adds_to(doubt, member, now_us) {
            return;
        }
        self.store.mark(self.slots[member], doubt.marks);
        if let Some(since_us) =
            doubt.exposed_since_us.filter(|&since_us| since_us < self.exposed_since_us(member))
        {
            let slot = self.promote(member);
            self.store.tables.full.update(slot, |entry| entry.state.exposed_since_us = since_us);
            self.books.gaps.note_exposure(since_us);
        }
    }

    fn saw_its_start(&self, member: usize) -> bool {
        let (slot, key) = (self.slots[member], &flow_key(self.key));
        in_table!(&self.store.tables, slot, |table| table.get(slot).state.record(key, &self.books.rules))
            .client_isn
            .is_some()
    }

    /// Whether a member only waits to be closed. When that happens must make no difference.
    fn is_over(&self, member: usize, now_us: u64) -> bool {
        now_us >= self.books.deadline_us(self.last_seen_us(member))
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

    #[inline]
    fn marks(&self, member: usize) -> PartialReasons {
        let slot = self.slots[member];
        in_table!(&self.store.tables, slot, |table| table.get(slot).marks).reasons()
    }

    #[inline]
    fn exposed_since_us(&self, member: usize) -> u64 {
        let slot = self.slots[member];
        in_table!(&self.store.tables, slot, |table| table.get(slot).state.exposed_since_us())
    }
}

impl<const N: usize> Siblings for Family<'_, '_, N> {
    #[inline]
    fn count(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    fn last_seen_us(&self, member: usize) -> u64 {
        let slot = self.slots[member];
        in_table!(&self.store.tables, slot, |table| table.get(slot).state.last_seen_us())
    }

    #[inline]
    fn read<T>(&self, member: usize, read: impl FnOnce(&Connection) -> T) -> T {
        let slot = self.slots[member];
        if is_compact(slot) {
            read(&{ self.store.tables.compact.get(slot).state.0 }.promote(&self.books.rules))
        } else {
            read(&self.store.tables.full.get(slot).state.connection)
        }
    }

    fn edit(&mut self, member: usize, edit: impl FnOnce(&mut Connection)) {
        let slot = self.promote(member);
        self.store.tables.full.update(slot, |Entry { state, .. }| {
            edit(&mut state.connection);
            self.books.gaps.note_exposure(state.exposed_since_us);
        });
    }

    fn remove(&mut self, member: usize, heir: usize, now_us: u64) -> Connection {
        if let Some(doubt) = self.doubt(member, now_us) {
            self.cast(doubt, heir, now_us);
        }
        let connection = self.read(member, Connection::clone);
        let moved = self.store.discard(self.hash, self.slots.remove(member), self.books);
        self.follow(moved);
        connection
    }

    fn open(&mut self, tap: TapId, segment: &Segment, _rules: &Rules) -> usize {
        self.open_beside(tap, segment)
    }

    fn observe(&mut self, member: usize, is_contested: bool, tap: TapId, segment: &Segment, rules: &Rules) {
        if self.slots.len() > 1 {
            self.share_doubt(member, is_contested, tap, segment);
        }
        if !is_compact(self.slots[member]) || self.extend(self.slots[member], &[(tap, segment)]) == 0 {
            self.edit(member, |connection| connection.observe(tap, segment, rules));
        }
    }
}
