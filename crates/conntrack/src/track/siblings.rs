//! Gives each segment on one key to the connection that it belongs to.
//!
//! Several connections can be open on one key, as when a NAT reuses a port: they are siblings. `crosstap_tcp`
//! decides which takes a segment. This module keeps their entries, and spreads taint: if one sibling's state
//! is incomplete, that decision may be wrong, so the others' records must be partial too.

mod flood;
mod late;
mod streak;

use arrayvec::ArrayVec;
use crosstap_packet::batch::{KeyPackets, SegmentBatch};
use crosstap_packet::{Flags, Segment, TapId};
use crosstap_record::{PartialReason, PartialReasons};
use crosstap_tcp::{
    Allowance, Bound, Connection, Fit, HalfOpen, Packets, Rules, Siblings, Sighting, flood_goes_on,
};
use crosstap_timing::{CaptureTime, MICROSECOND};

use self::streak::Streak;
use crate::booking::lines::next_line;
use crate::dormant::Recall;
use crate::event::CloseCause;
use crate::marks::exposure::open_exposure;
use crate::table::LookUp;
use crate::table::entry::{Compact, Counted, Entry, EntryReasons, Full, MAX_SIBLINGS, Tracked, only_reason};
use crate::table::{ConnectionStore, Moved, in_table, is_compact};
use crate::track::outlet::Emit;
use crate::track::state::TrackerState;

/// The open connections on one key. Nearly always there is one, or none.
pub(crate) struct SiblingSet<'a, 'b, const N: usize> {
    store: &'a mut ConnectionStore<N>,
    state: &'a mut TrackerState,
    out: Emit<'a, 'b>,
    key: &'a [u8; N],
    hash: u64,
    /// Oldest first.
    slots: &'a mut Vec<u32>,
    streak: Streak,
}

/// Why a connection's state may differ from what it would be with nothing missing.
#[derive(Clone, Copy)]
struct Taint {
    reasons: PartialReasons,
    /// Set if an outage overlaps the connection. See [`Tracked::exposed_since`].
    exposed_since: Option<CaptureTime>,
}

type Sightings<'a> = ArrayVec<Sighting<'a>, { SegmentBatch::MAX_KEY_SEGMENTS }>;

/// Lists `packets` by their times, unless they lie in lanes.
#[inline(always)]
fn list_in_order<'a>(packets: &KeyPackets<'a>, sightings: &mut Sightings<'a>) {
    if let KeyPackets::Segments(segments) = *packets {
        sightings.extend(segments.iter().map(|(tap, segment)| (*tap, segment)));
        sightings.sort_by_key(|(_, segment)| segment.time);
    }
}

impl<'a, 'b, const N: usize> SiblingSet<'a, 'b, N> {
    #[inline]
    pub fn look_up(
        store: &'a mut ConnectionStore<N>,
        state: &'a mut TrackerState,
        out: Emit<'a, 'b>,
        key: &'a [u8; N],
        LookUp { hash, hint }: LookUp,
        slots: &'a mut Vec<u32>,
    ) -> Self {
        slots.clear();
        store.find_hinted(key, hash, hint, |slot| slots.push(slot));
        let mut siblings = SiblingSet { store, state, out, key, hash, slots, streak: Streak::default() };
        if siblings.slots.len() > 1 {
            siblings.sort();
        }
        siblings
    }

    /// Takes the key's packets in one batch.
    #[inline(always)]
    pub fn absorb_packets(&mut self, packets: KeyPackets) {
        let mut sightings = Sightings::new();
        list_in_order(&packets, &mut sightings);
        // A key in lanes is too long to be brief, but may continue a connection that was.
        if self.slots.is_empty()
            && self.store.absorb_brief((self.key, self.hash), &sightings, self.slots, self.state)
        {
            return;
        }
        match packets {
            KeyPackets::Segments(_) => self.absorb(&mut &sightings[..]),
            KeyPackets::Lanes(mut lanes) => self.absorb(&mut lanes),
        }
    }

    /// Takes `packets` one booking period at a time.
    #[inline(never)]
    fn absorb(&mut self, packets: &mut impl Packets) {
        let _allowance = Allowance::for_packets(packets.left());
        while let Some(now) = packets.next_time(Bound::NONE) {
            self.slots.iter().for_each(|&slot| self.store.book_earlier(slot, now, self.state, self.out));
            let period =
                Bound { last: now.max(next_line(now) - MICROSECOND), heeds_dormant: true, ..Bound::NONE };
            while packets.next_time(period).is_some() {
                self.absorb_some(packets, period);
            }
        }
    }

    /// Takes the packets that need no decision, and the next one.
    #[inline(always)]
    fn absorb_some(&mut self, packets: &mut impl Packets, period: Bound) {
        if let [only] = self.slots[..]
            && !self.state.early.has_exported(self.last_seen(0))
        {
            self.extend(only, packets, period);
        }
        self.extend_flood(packets, period);
        let Some((tap, segment)) = packets.pop(period) else { return };
        if self.slots.is_empty() {
            self.insert(0, tap, &segment, packets, period);
        } else if self.is_swamped(segment.time) {
            self.begin_flood(MAX_SIBLINGS - 1, tap, &segment);
        } else if let Some(member) = self.too_costly(segment.time) {
            self.begin_flood(member, tap, &segment);
        } else {
            self.place(tap, &segment, &{ *self.state.time.rules() });
            self.extend_streak(packets, period);
        }
    }

    /// Gives the next packets to the key's flood, if it has one.
    #[inline]
    fn extend_flood(&mut self, packets: &mut impl Packets, period: Bound) {
        let Some(now) = packets.next_time(period) else { return };
        let is_running = |&slot: &u32| {
            let connection = (!is_compact(slot)).then(|| &self.store.tables.full.get(slot).conn.connection);
            connection.is_some_and(|it| {
                it.is_flooded() && flood_goes_on(it.last_seen(), now, self.state.time.rules())
            })
        };
        let Some(member) = self.slots.iter().rposition(is_running) else { return };
        let rules = *self.state.time.rules();
        self.begin_piece(member, now);
        self.prepare_full(member);
        self.edit(member, |connection| connection.count_flood(packets, period, &rules));
    }

    /// Whether connections come so fast that the key is full of ones that have overflowed and are still active.
    fn is_swamped(&self, now: CaptureTime) -> bool {
        let is_lost = |member| {
            self.reasons(member).contains(PartialReason::Overflow)
                && flood_goes_on(self.last_seen(member), now, self.state.time.rules())
        };
        self.slots.len() >= MAX_SIBLINGS && (0..MAX_SIBLINGS).all(is_lost)
    }

    /// The member that is to count the key's packets, if they have taken all the steps that they may.
    #[inline(always)]
    fn too_costly(&self, now: CaptureTime) -> Option<usize> {
        if !Allowance::is_spent() {
            return None;
        }
        let open = (0..self.slots.len()).filter(|&member| !self.has_expired(member, now));
        open.max_by_key(|&member| self.last_seen(member))
    }

    /// Whether `taker`'s review finds the key flooded.
    #[cold]
    fn fails_review(&self, taker: usize, now: CaptureTime) -> bool {
        let open = Vec::from_iter((0..self.slots.len()).filter(|&member| !self.has_expired(member, now)));
        let record = |&member: &usize| {
            let slot = self.slots[member];
            in_table!(&self.store.tables, slot, |table| table.get(slot).record(self.state.time.rules()))
        };
        let records = Vec::from_iter(open.iter().map(record));
        flood::is_flooded(&records, open.partition_point(|&member| member < taker), now)
    }

    /// Has `member` count this segment and all that follow it closely. They may be any sibling's, so all are marked.
    #[cold]
    fn begin_flood(&mut self, member: usize, tap: TapId, segment: &Segment) {
        let (now, rules) = (segment.time, *self.state.time.rules());
        let taint = Taint { reasons: only_reason(PartialReason::Overflow), exposed_since: None };
        (0..self.slots.len()).for_each(|sibling| self.propagate(taint, sibling, now));
        self.begin_piece(member, now);
        self.prepare_full(member);
        self.edit(member, |connection| connection.begin_flood(tap, segment, &rules));
    }

    #[inline]
    fn begin_piece(&mut self, member: usize, now: CaptureTime) {
        let slot = self.slots[member];
        in_table!(&self.store.tables, slot, |table| self.state.early.begin_piece(
            table.get(slot),
            now,
            self.state.time.rules()
        ));
    }

    fn longest_silent(&self) -> usize {
        (0..self.slots.len()).min_by_key(|&member| self.last_seen(member)).expect("there is one")
    }

    /// Feeds a key's only connection for as long as nothing has to be decided. Returns how many it took.
    #[inline]
    fn extend(&mut self, slot: u32, packets: &mut impl Packets, period: Bound) -> usize {
        let (taken, since) = if is_compact(slot) {
            if self.store.tables.compact.get(slot).reasons.counted() != Counted::No {
                return self.extend_booked(slot, packets, period);
            }
            let rules = self.state.time.rules();
            self.store.tables.compact.update(slot, |entry| {
                let mut half_open = entry.conn.0;
                let taken =
                    packets.offer_each(period, |tap, segment| half_open.try_observe(tap, segment, rules));
                entry.conn = Compact(half_open);
                (taken, entry.conn.exposed_since())
            })
        } else {
            let is_new_baseline = self.store.keep_baseline(slot, self.state, self.out);
            let (table, rules) = (&mut self.store.tables.full, self.state.time.rules());
            let room = flood::until_review(table.get(slot).conn.connection.full_sightings());
            let (taken, since) = table.update(slot, |Entry { conn, .. }| {
                (
                    conn.connection.observe(packets, Bound { packets: room, ..period }, rules),
                    conn.exposed_since,
                )
            });
            if is_new_baseline && taken == 0 {
                table.update(slot, |entry| entry.conn.set_baseline(None));
            }
            (taken, since)
        };
        self.state.marks.note_exposure(since);
        taken
    }

    /// As [`extend`](Self::extend), for a compact entry that has been booked, and so books each segment.
    #[inline(never)]
    fn extend_booked(&mut self, slot: u32, packets: &mut impl Packets, period: Bound) -> usize {
        self.store.tables.compact.update(slot, |entry| {
            self.state.marks.note_exposure(entry.conn.exposed_since());
            packets.offer_each(period, |tap, segment| {
                let mut half_open = entry.conn.0;
                let is_taken = half_open.try_observe(tap, segment, self.state.time.rules());
                if is_taken {
                    let before = entry.as_baseline(self.state.time.rules());
                    entry.conn = Compact(half_open);
                    self.state.bookkeeper(self.out).book(entry, Some(&before), segment.time + MICROSECOND);
                }
                is_taken
            })
        })
    }

    /// Makes a member ready to take packets in its full state.
    fn prepare_full(&mut self, member: usize) {
        let slot = self.promote(member);
        self.store.keep_baseline(slot, self.state, self.out);
    }

    /// Called before `taker` takes a segment. A tainted rival that also fits may be its true owner, which
    /// taints the taker. A tainted taker may be taking a sibling's segment, which taints them all.
    fn spread_taint(&mut self, taker: usize, is_contested: bool, tap: TapId, segment: &Segment) {
        let now = segment.time;
        if is_contested {
            for rival in 0..self.slots.len() {
                if let Some(taint) = self.taint(rival, now)
                    && self.is_new_to(taint, taker, now)
                    && self.fit(rival, tap, segment).is_some()
                {
                    self.propagate(taint, taker, now);
                }
            }
        }
        if let Some(taint) = self.taint(taker, now) {
            // Not the taker itself: its siblings may all have expired, and a record must not depend on their removal.
            let siblings = (0..self.slots.len()).filter(|&sibling| sibling != taker);
            siblings.for_each(|sibling| self.propagate(taint, sibling, now));
        }
    }

    fn fit(&self, member: usize, tap: TapId, segment: &Segment) -> Option<Fit> {
        self.read(member, |connection| connection.fit(tap, segment, self.state.time.rules()))
    }

    /// Opens a connection beside the key's others, and returns its position among them.
    fn open_beside(&mut self, tap: TapId, segment: &Segment) -> usize {
        let now = segment.time;
        self.close_expired(now);
        let displaced = (self.slots.len() >= MAX_SIBLINGS).then(|| self.displace(segment));
        let (sibling_id, overflowed) = displaced.unwrap_or_else(|| (self.free_id(), false));
        self.insert(sibling_id, tap, segment, &mut &[][..], Bound::NONE);
        let new = self.slots.len() - 1;
        if overflowed {
            self.store.mark(self.slots[new], only_reason(PartialReason::Overflow));
        }
        // A tainted sibling may have refused the segment only because its state is incomplete. But one that
        // knows its client's ISN can tell for certain that a SYN elsewhere is not its own. Without that exception,
        // taint would never end on a key that is reused without pause.
        for sibling in 0..new {
            if let Some(taint) = self.taint(sibling, now)
                && self.is_new_to(taint, new, now)
                && !self.read(sibling, |known| known.is_apart_from_syn(segment))
            {
                self.propagate(taint, new, now);
            }
        }
        let order = self.age_order(self.slots[new]);
        let place = self.slots[..new].partition_point(|&slot| self.age_order(slot) < order);
        self.slots[place..].rotate_right(1);
        place
    }

    fn close_expired(&mut self, now: CaptureTime) {
        for member in (0..self.slots.len()).rev() {
            if self.has_expired(member, now) {
                self.close(member, CloseCause::Idle);
            }
        }
    }

    fn free_id(&self) -> u8 {
        self.slots.iter().fold(0u64, |used, &slot| used | 1 << self.sibling_id(slot)).trailing_ones() as u8
    }

    fn sibling_id(&self, slot: u32) -> u8 {
        in_table!(&self.store.tables, slot, |table| table.get(slot).sibling_id)
    }

    /// Opens a connection with `segment`. It takes the key's `next` packets too, so that it
    /// goes straight into the table that it ends up in.
    #[inline]
    fn insert(
        &mut self,
        sibling_id: u8,
        tap: TapId,
        segment: &Segment,
        next: &mut impl Packets,
        period: Bound,
    ) {
        let Recall { resumed, is_in_doubt, may_be_dropped, has_evicted_rival, exposed_since } =
            self.state.dormant.resume(self.key, self.hash, tap, segment, &self.state.time);
        resumed.iter().for_each(|piece| self.state.marks.note_exposure(piece.exposed_since));
        let is_after_eviction = self.state.follows_eviction(self.hash, segment, resumed.as_deref());
        let TrackerState { time, hasher, marks, .. } = &mut *self.state;
        let rules = time.rules();
        let mut reasons = EntryReasons::default();
        if is_after_eviction || has_evicted_rival {
            reasons.insert(only_reason(PartialReason::AfterEviction));
        }
        if may_be_dropped {
            reasons.insert(only_reason(PartialReason::Overflow));
        }
        marks.note_exposure(segment.time);
        let (key, mut bound) = (*self.key, Bound { packets: flood::until_review(1), ..period });
        let may_be_compact = resumed.is_none() && exposed_since.is_none() && !is_in_doubt;
        let mut conn = match HalfOpen::open(tap, segment, rules).filter(|_| may_be_compact) {
            Some(mut half_open) => {
                bound.packets -=
                    next.offer_each(bound, |tap, segment| half_open.try_observe(tap, segment, rules));
                let mut connection = half_open.promote(rules);
                if connection.observe(next, bound, rules) == 0 {
                    let entry = Entry { key, sibling_id, reasons, conn: Compact(half_open) };
                    return self.slots.push(self.store.insert(self.hash, entry, hasher));
                }
                Full::new(connection)
            }
            None => {
                // A gap at this tap explains why the numbers have moved on, and marks the record too. But that mark leaves
                // only the first bookings out of the reports.
                let is_ambiguous = is_in_doubt && !marks.may_hide_earlier_piece(tap, segment.time, time);
                let open = if is_ambiguous { Connection::open_in_doubt } else { Connection::open };
                resumed.map_or_else(|| Full::new(open(tap, segment, rules)), |piece| *piece)
            }
        };
        if let Some(since) = exposed_since {
            conn.exposed_since = conn.exposed_since.min(since);
            marks.note_exposure(since);
        }
        self.slots.push(self.store.insert(self.hash, Entry { key, sibling_id, reasons, conn }, hasher));
    }

    /// Makes room on a full key by closing the longest silent connection early. Its record is partial unless
    /// it had ended. If it was seen within the maximum skew, copies of its packets may still come from a tap
    /// whose clock is ahead and go to a sibling, so all siblings are tainted.
    ///
    /// Returns its id, and whether `opener` may belong to a displaced connection. The remaining siblings expire later
    /// than that one would have, so the key stays full, and this check runs, for as long as such a packet can
    /// come.
    #[cold]
    fn displace(&mut self, opener: &Segment) -> (u8, bool) {
        let now = opener.time;
        let member = self.longest_silent();
        let sibling_id = self.sibling_id(self.slots[member]);
        let overflowed = now.saturating_since(self.last_seen(member)) <= self.state.time.rules().max_skew;
        if overflowed {
            let taint = Taint { reasons: only_reason(PartialReason::Overflow), exposed_since: None };
            (0..self.slots.len()).for_each(|member| self.propagate(taint, member, now));
        }
        let (has_ended, is_half_open) =
            self.read(member, |oldest| (oldest.is_closed(), oldest.is_half_open()));
        if !has_ended {
            self.store.mark(self.slots[member], only_reason(PartialReason::Overflow));
        }
        self.close(member, CloseCause::Displaced(now));
        let may_be_retry = is_half_open && !has_ended;
        (sibling_id, overflowed || may_be_retry || !opener.flags.any(Flags::SYN))
    }

    /// What a member passes on. One that was picked up midway would know more if a gap had not hidden an earlier piece.
    #[inline]
    fn taint(&mut self, member: usize, now: CaptureTime) -> Option<Taint> {
        let mut since = self.exposed_since(member);
        if self.may_follow_outage(since, now) {
            let slot = self.slots[member];
            since = in_table!(&self.store.tables, slot, |table| open_exposure(
                &table.get(slot).conn,
                &self.state.time
            ));
        }
        self.taint_since(since, member, now)
    }

    /// Whether an outage up to `now` may have hidden anything of a connection that is exposed `since`.
    #[inline]
    fn may_follow_outage(&mut self, since: CaptureTime, now: CaptureTime) -> bool {
        let earliest = self.state.time.silent_before(self.state.time.resumable_since(since));
        self.state.marks.has_outage(self.hash, earliest..now.saturating_add(MICROSECOND))
    }

    #[inline]
    fn taint_since(&mut self, since: CaptureTime, member: usize, now: CaptureTime) -> Option<Taint> {
        let reasons = self.reasons(member);
        let touched =
            self.state.marks.has_outage(self.hash, self.state.time.silent_before(since)..now + MICROSECOND);
        ((touched || !reasons.is_empty()) && !self.has_expired(member, now))
            .then_some(Taint { reasons, exposed_since: touched.then_some(since) })
    }

    /// Whether `taint` says anything that a live member is not tainted with already.
    fn is_new_to(&mut self, taint: Taint, member: usize, now: CaptureTime) -> bool {
        match self.taint_since(self.exposed_since(member), member, now) {
            Some(own) => {
                taint.reasons.0 & !own.reasons.0 != 0
                    || taint.exposed_since.is_some() && own.exposed_since.is_none()
            }
            None => !self.has_expired(member, now),
        }
    }

    /// Passes `taint` on to a member.
    fn propagate(&mut self, taint: Taint, member: usize, now: CaptureTime) {
        if !self.is_new_to(taint, member, now) {
            return;
        }
        self.store.mark(self.slots[member], taint.reasons);
        if let Some(since) = taint.exposed_since.filter(|&since| since < self.exposed_since(member)) {
            let slot = self.promote(member);
            self.store.tables.full.update(slot, |entry| entry.conn.exposed_since = since);
            self.state.marks.note_exposure(since);
        }
    }

    /// Whether a member is past its idle timeout but not yet closed. It must be treated as closed, so that
    /// records do not depend on when expiry runs.
    fn has_expired(&self, member: usize, now: CaptureTime) -> bool {
        now >= self.state.time.deadline(self.last_seen(member))
    }

    /// Makes sure that a member has full state, and returns its slot.
    fn promote(&mut self, member: usize) -> u32 {
        if is_compact(self.slots[member]) {
            let (slot, moved) = self.store.promote(
                self.hash,
                self.slots[member],
                &self.state.hasher,
                self.state.time.rules(),
            );
            self.slots[member] = slot;
            self.follow(moved);
        }
        self.slots[member]
    }

    fn close(&mut self, member: usize, cause: CloseCause) {
        let moved = self.store.close(self.slots.remove(member), cause, self.state, self.out);
        self.follow(moved);
    }

    /// Updates `slots` after a removal has moved an entry.
    fn follow(&mut self, moved: Moved) {
        self.slots.iter_mut().filter(|slot| **slot == moved.from).for_each(|slot| *slot = moved.to);
    }

    fn sort(&mut self) {
        let mut slots = std::mem::take(self.slots);
        slots.sort_by_cached_key(|&slot| self.age_order(slot));
        *self.slots = slots;
    }

    /// Orders the members by age, whatever slots they happen to have.
    fn age_order(&self, slot: u32) -> (CaptureTime, u8) {
        in_table!(&self.store.tables, slot, |table| (
            table.get(slot).conn.first_seen(),
            table.get(slot).sibling_id
        ))
    }

    #[inline]
    fn reasons(&self, member: usize) -> PartialReasons {
        let slot = self.slots[member];
        in_table!(&self.store.tables, slot, |table| table.get(slot).reasons).get()
    }

    #[inline]
    fn exposed_since(&self, member: usize) -> CaptureTime {
        let slot = self.slots[member];
        in_table!(&self.store.tables, slot, |table| table.get(slot).conn.exposed_since())
    }
}

impl<const N: usize> Siblings for SiblingSet<'_, '_, N> {
    #[inline]
    fn count(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    fn last_seen(&self, member: usize) -> CaptureTime {
        let slot = self.slots[member];
        in_table!(&self.store.tables, slot, |table| table.get(slot).conn.last_seen())
    }

    #[inline]
    fn read<T>(&self, member: usize, read: impl FnOnce(&Connection) -> T) -> T {
        let slot = self.slots[member];
        in_table!(&self.store.tables, slot, |table| table.get(slot).conn.read(self.state.time.rules(), read))
    }

    fn edit(&mut self, member: usize, edit: impl FnOnce(&mut Connection)) {
        let slot = self.promote(member);
        self.store.tables.full.update(slot, |Entry { conn, .. }| {
            edit(&mut conn.connection);
            self.state.marks.note_exposure(conn.exposed_since);
        });
    }

    fn remove(&mut self, member: usize, successor: usize, now: CaptureTime) -> Connection {
        if let Some(taint) = self.taint(member, now) {
            self.propagate(taint, successor, now);
        }
        let connection = self.read(member, Connection::clone);
        self.prepare_full(successor);
        let slot = self.slots[member];
        let heir = self.store.tables.full.get(self.slots[successor]);
        in_table!(&self.store.tables, slot, |table| self.state.early.hand_over_piece(
            table.get(slot),
            heir,
            now,
            self.state.time.rules()
        ));
        self.store.hand_over(slot, self.slots[successor], now, self.state, self.out);
        let moved = self.store.discard(self.hash, self.slots.remove(member), self.state);
        self.follow(moved);
        connection
    }

    fn open(&mut self, tap: TapId, segment: &Segment, _rules: &Rules) -> usize {
        self.streak = Streak::default();
        self.open_beside(tap, segment)
    }

    fn would_resume(&mut self, tap: TapId, segment: &Segment, _rules: &Rules) -> bool {
        self.close_expired(segment.time);
        self.state.dormant.would_resume(self.key, self.hash, tap, segment, &self.state.time)
    }

    fn admit(&mut self, member: usize, is_contested: bool, tap: TapId, segment: &Segment) -> bool {
        if self.slots.len() > 1 {
            self.spread_taint(member, is_contested, tap, segment);
        }
        let slot = self.slots[member];
        if !is_compact(slot)
            && flood::until_review(self.store.tables.full.get(slot).conn.connection.full_sightings()) == 0
            && self.fails_review(member, segment.time)
        {
            self.begin_flood(member, tap, segment);
            return false;
        }
        self.begin_piece(member, segment.time);
        let is_taken = is_compact(slot) && self.extend(slot, &mut &[(tap, segment)][..], Bound::NONE) > 0;
        if !is_taken {
            self.prepare_full(member);
            self.streak.note_taker(member);
        }
        !is_taken
    }
}
