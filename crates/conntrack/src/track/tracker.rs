//! A tracker's parts, its settings and its figures. Its other methods are in the files beside this one.

use std::ops::Range;

use crosstap_clocks::KeySampler;
use crosstap_packet::{FlowKey, TapId};
use crosstap_record::LateGap;
use crosstap_tcp::Rules;
use crosstap_timing::{CaptureTime, ClockMove, MICROSECOND};

use super::state::TrackerState;
use crate::marks::late::late_gap;
use crate::marks::unwatched::CaptureSpans;
use crate::schedule::Schedule;
use crate::schedule::timeline::Timeline;
use crate::table::ConnectionStore;
use crate::table::entry::{Compact, Full, Tracked, flow_key};
use crate::table::hash::KeyHasher;
use crate::table::paged::Table;

/// Turns one shard's slices into one record per connection.
///
/// Tracks one shard's connections.
///
/// For each step in turn: declare its outages, [`analyse`](Self::analyse) its slices, then
/// [`advance`](Self::advance) to its end. Quiet steps need no calls, and `advance` may be left out until
/// records or a delta are wanted.
pub struct Tracker {
    pub(crate) v4: ConnectionStore<12>,
    pub(crate) v6: ConnectionStore<36>,
    pub(crate) state: TrackerState,
    pub(crate) budget_bytes: usize,
    pub(crate) keeps_deltas: bool,
    /// Whether late packets may have opened connections that are due to close by the horizon.
    pub(crate) has_overdue: bool,
    /// It is shown every key that is analysed. No record depends on it, and no delta holds it.
    pub clock_sampler: KeySampler,
}

/// A larger tracker would run out of the 32 bits that its slots and the places of its baselines have.
pub(super) const MAX_BUDGET_BYTES: usize = 48 << 30;

const _: () = assert!(MAX_BUDGET_BYTES / Table::<12, Compact>::ENTRY_BYTES < Full::FIRST_SLOT as usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Open connections without full state.
    pub half_open: u64,
    /// Open connections with full state.
    pub established: u64,
    /// Connections evicted over the shard's whole life. It survives a restore.
    pub evicted: u64,
    /// Silent connections that are remembered.
    pub dormant: u64,
    /// Those of them that were evicted over the shard's whole life, and others that had no record left to export.
    pub evicted_dormant: u64,
}

impl Tracker {
    /// An empty tracker with the largest budget. `hash_key` is a secret, and must be the same for a restore.
    pub fn new(rules: impl Into<Schedule>, hash_key: [u8; 16]) -> Tracker {
        let state = TrackerState::new(
            Timeline::at(rules.into(), CaptureTime::ZERO, CaptureTime::ZERO),
            KeyHasher::new(hash_key),
        );
        Tracker {
            v4: ConnectionStore::default(),
            v6: ConnectionStore::default(),
            state,
            budget_bytes: MAX_BUDGET_BYTES,
            keeps_deltas: false,
            has_overdue: false,
            clock_sampler: KeySampler::default(),
        }
    }

    /// Everything allocated, whether in use or not, but for what has been written of the next delta.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of::<Tracker>()
            + self.v4.memory_bytes()
            + self.v6.memory_bytes()
            + self.state.marks.memory_bytes()
            + self.state.dormant.memory_bytes()
            + self.state.early.memory_bytes()
            + self.state.filter.memory_bytes()
            + self.state.removals.memory_bytes()
            + self.state.baselines.memory_bytes()
            + self.state.provisional.memory_bytes()
    }

    /// Takes a schedule that differs from its own only from the horizon on.
    pub fn set_schedule(&mut self, schedule: Schedule) {
        let time = &mut self.state.time;
        *time = Timeline::at(schedule, time.horizon(), time.clock());
    }

    /// Ends the round of patches: the next delta stores every patched connection whole.
    pub(crate) fn end_patches(&mut self) {
        self.state.patches.end_round();
        self.v4.tables.full.end_patches();
        self.v6.tables.full.end_patches();
    }

    /// The rules that are in force.
    pub fn rules(&self) -> Rules {
        *self.state.time.rules()
    }

    pub fn stats(&self) -> Stats {
        Stats {
            half_open: (self.v4.half_open() + self.v6.half_open()) as u64,
            established: (self.v4.tables.full.len() + self.v6.tables.full.len()) as u64,
            evicted: self.state.evicted,
            dormant: self.state.dormant.len() as u64,
            evicted_dormant: self.state.dormant.evicted(),
        }
    }

    /// The keys of its open and dormant connections, except those in `brief`.
    pub fn some_keys(&self) -> impl Iterator<Item = FlowKey> {
        fn of<const N: usize, S: Tracked>(table: &Table<N, S>) -> impl Iterator<Item = &[u8]> {
            (S::FIRST_SLOT..table.next_slot()).map(|slot| &table.get(slot).key[..])
        }
        let (v4, v6) = (&self.v4.tables, &self.v6.tables);
        let open = of(&v4.full).chain(of(&v4.compact)).chain(of(&v6.full)).chain(of(&v6.compact));
        open.chain(self.state.dormant.keys()).map(flow_key)
    }

    /// Says that `tap` may have missed packets during `interval`. That marks no record that has left. If any can have, it
    /// returns what their readers must [join to them](crosstap_record::Record::mark_late).
    pub fn declare_gap(&mut self, tap: TapId, interval: Range<CaptureTime>) -> Option<LateGap> {
        self.state.marks.declare_outage(Some(tap), interval.clone(), self.settled());
        self.give_up(Some(tap), &interval);
        self.late_gap(tap, interval)
    }

    /// Says that `tap` may have missed one direction during `interval`. What it showed still counts. Otherwise it is like
    /// [`declare_gap`](Self::declare_gap).
    pub fn declare_lost_direction(&mut self, tap: TapId, interval: Range<CaptureTime>) -> Option<LateGap> {
        self.state.marks.declare_lost_direction(tap, interval.clone(), self.settled());
        self.give_up(Some(tap), &interval);
        self.late_gap(tap, interval)
    }

    /// The part of such an interval that has not been declared to it, perhaps at an earlier owner.
    pub fn untold_loss(&self, tap: TapId, interval: Range<CaptureTime>) -> Option<Range<CaptureTime>> {
        Some(self.state.marks.untold_loss(tap, interval)).filter(|rest| !rest.is_empty())
    }

    /// No record is still to close that ends before this time.
    fn settled(&self) -> CaptureTime {
        if self.has_overdue { CaptureTime::ZERO } else { self.state.marks.settled(&self.state.time) }
    }

    /// The records that have left while the tap owed that time name it already.
    fn late_gap(&self, tap: TapId, interval: Range<CaptureTime>) -> Option<LateGap> {
        let owed_from = self.state.marks.owed.of_tap(tap);
        let was_owed = owed_from.is_some_and(|from| from <= interval.start.saturating_add(MICROSECOND));
        late_gap(tap, interval, &self.state.time).filter(|_| !was_owed)
    }

    /// Says what time each tap's capture covers. A capture's start must be given before any packet is analysed, and its
    /// end before the tracker advances past it. They are no part of the deltas.
    pub fn set_spans(&mut self, spans: &CaptureSpans) {
        self.state.marks.set_spans(spans, &self.state.time);
    }

    /// Has it remember closed connections in a sixteenth of its budget, to mark one that a wrong clock shows again.
    pub fn remember_closed(&mut self, remembers: bool) {
        self.state.marks.closed.set_room(if remembers { self.budget_bytes / 16 } else { 0 });
    }

    /// Says that some tap skipped TCP in tunnels that may be real, throughout `interval`.
    pub fn declare_skipped_tunnels(&mut self, interval: Range<CaptureTime>) {
        self.state.marks.declare_skipped_tunnels(interval, self.settled());
    }

    /// Says that the clock of `tap` has moved. That counts for the records which close after `from`, so call it before
    /// advancing past that time.
    pub fn declare_clock_move(&mut self, tap: TapId, clock_move: ClockMove, from: CaptureTime) {
        self.state.marks.clock_moves.declare(tap, clock_move, from, &self.state.time);
    }

    /// Says that what the shard knew of `interval` is lost.
    pub fn declare_state_lost(&mut self, interval: Range<CaptureTime>) {
        self.state.marks.declare_outage(None, interval.clone(), self.settled());
        self.give_up(None, &interval);
    }
}
