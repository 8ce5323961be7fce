//! Keeps most handshakes without data out of the tables.
//!
//! A connection is *brief* if it is half open, alone on its key, carries no mark, has had all its packets within
//! one step, and will close before it has to be booked. Nothing changes it until it expires. So it is appended
//! to a log (`table::brief`), where it costs no removal, no change tracking and half the memory.
//!
//! Any other event, such as another packet or an eviction, first *moves* the connection into the compact table. So a key
//! is never in both, and all rules are written for the tables alone.

use crosstap_packet::{Flags, Segment};
use crosstap_tcp::{HalfOpen, Sighting};
use crosstap_timing::CaptureTime;

use super::state::TrackerState;
use crate::booking::lines::{closes_unswept, next_line};
use crate::table::{ConnectionStore, LookUp, SlotHint};

impl<const N: usize> ConnectionStore<N> {
    /// Takes the next sightings on a key that had no entry in the tables at its look-up, if they are a brief
    /// connection. If not, it adds to `slots` the entry that the key has there now.
    #[inline(always)]
    pub fn absorb_brief(
        &mut self,
        (key, hash): (&[u8; N], u64),
        sightings: &[Sighting],
        slots: &mut Vec<u32>,
        state: &mut TrackerState,
    ) -> bool {
        if let Some(half_open) = self.brief.take(key, hash) {
            slots.push(self.insert(hash, state.early.brief_entry(key, half_open), &state.hasher));
        } else if self.brief.has_moved_any {
            self.find(key, hash, |slot| slots.push(slot));
        }
        let (&[(tap, first), ref rest @ ..], true) = (sightings, slots.is_empty()) else { return false };
        match rest {
            [] => self.begin_brief_of_one(key, hash, (tap, first), state),
            _ => self.begin_brief_of_several(key, hash, sightings, state),
        }
    }

    #[inline(always)]
    pub fn prefetch_indexes(&self, hash: u64) {
        self.prefetch_index(hash);
        self.brief.prefetch_index(hash);
    }

    /// Whether a key with a single sighting is surely in neither the tables nor the log. If not, its entries are fetched.
    #[inline(always)]
    pub fn is_new_or_prefetch(&self, LookUp { hash, hint }: LookUp) -> bool {
        if matches!(hint, SlotHint::Absent) {
            return !self.brief.prefetch_rows(hash);
        }
        self.prefetch_entries(hash, hint);
        false
    }

    /// Takes a key's only sighting in a step, if it is a brief connection.
    #[inline(always)]
    pub fn absorb_single(
        &mut self,
        (key, hash): (&[u8; N], u64),
        is_new: bool,
        sighting: Sighting,
        state: &mut TrackerState,
    ) -> bool {
        (is_new || !self.knows(key, hash)) && self.begin_brief_of_one(key, hash, sighting, state)
    }

    #[inline(never)]
    pub fn knows(&self, key: &[u8; N], hash: u64) -> bool {
        let mut is_known = self.brief.holds(key, hash);
        self.find(key, hash, |_| is_known = true);
        is_known
    }

    /// This is by far the commonest, and its state stays in registers.
    #[inline(always)]
    fn begin_brief_of_one(
        &mut self,
        key: &[u8; N],
        hash: u64,
        (tap, first): Sighting,
        state: &mut TrackerState,
    ) -> bool {
        let Some(half_open) = HalfOpen::open(tap, first, state.time.rules()) else { return false };
        self.begin_brief(key, hash, first, half_open, state)
    }

    #[inline(never)]
    fn begin_brief_of_several(
        &mut self,
        key: &[u8; N],
        hash: u64,
        sightings: &[Sighting],
        state: &mut TrackerState,
    ) -> bool {
        let &[(tap, first), .., (_, last)] = sightings else { return false };
        let may_be_brief = last.flags.any(Flags::SYN | Flags::RST)
            && last.time < next_line(first.time)
            && closes_unswept(first.time, last.time, &state.time);
        let Some(mut half_open) =
            may_be_brief.then(|| HalfOpen::open(tap, first, state.time.rules())).flatten()
        else {
            return false;
        };
        sightings[1..].iter().all(|(tap, segment)| half_open.try_observe(*tap, segment, state.time.rules()))
            && self.begin_brief(key, hash, first, half_open, state)
    }

    /// False if the connection that `first` has opened is not brief after all.
    #[inline(always)]
    fn begin_brief(
        &mut self,
        key: &[u8; N],
        hash: u64,
        first: &Segment,
        half_open: HalfOpen,
        state: &mut TrackerState,
    ) -> bool {
        let is_brief = closes_unswept(first.time, half_open.last_seen(), &state.time)
            && !state.early.has_exported(first.time)
            && first.time >= state.early.brief_count().0
            && !state.dormant.concerns(key, hash)
            && !state.follows_eviction(hash, first, None);
        state.marks.note_exposure(first.time);
        is_brief && self.brief.push(key, hash, half_open, &state.hasher)
    }

    /// Moves those that began before `before` into the compact table.
    pub fn move_brief(&mut self, before: CaptureTime, state: &TrackerState) {
        let hasher = &state.hasher;
        if self.brief.earliest() < before {
            let mut log = std::mem::take(&mut self.brief);
            log.has_moved_any = true;
            log.drain(before, HalfOpen::first_seen, |key, half_open| {
                self.insert(hasher.hash(key), state.early.brief_entry(key, half_open), hasher);
            });
            self.brief = log;
            self.brief.shrink(hasher);
        }
    }
}
