//! Gathers a step's packets by shard and key.
//!
//! Packets wait in a group, and pass through one short loop after another, some of which fetch memory for the next.
//! They go to their shard's log, which is small enough to be sorted in the cache when the step is sealed.
//! A SYN or RST opens no direction, so a flood of SYNs takes none.

mod closed;
mod group;
mod sort;
mod table;

pub use closed::ClosedStep;
use crosstap_packet::Parsed;
use fearless_simd::{Level, dispatch};
use group::{GROUP_PACKETS, Group};
pub use sort::SortedRuns;
use table::{Direction, Entry, Opening, STAND_INS, Table};

use crate::Sharding;
use crate::darkness::Activity;

/// One that fills, one whose buckets are being fetched, and one whose directions are.
const GROUPS: usize = 3;

/// Holds the runs of one step after another. Every packet is an item of its own.
pub struct StepSorter {
    /// A ring. The one at `filling` has `len` packets so far, and the two before it are on their way.
    groups: Box<[Group; GROUPS]>,
    filling: usize,
    /// What the packets' times count from.
    origin_us: u64,
    table: Table,
    activity: Activity,
    closed: ClosedStep,
    sorted: SortedRuns,
    /// The vector instructions that it uses: at first the processor's best.
    pub level: Level,
}

/// How much a step holds.
#[derive(Clone, Copy)]
pub struct StepSize {
    directions: usize,
    /// Directions, and packets without one. There are no more runs than this.
    pub openings: usize,
    pub items: usize,
}

impl StepSize {
    /// The most that one packet adds to [`bytes`](Self::bytes).
    pub const MOST_PACKET_BYTES: usize = StepSize { directions: 1, openings: 1, items: 1 }.bytes();

    pub const fn bytes(self) -> usize {
        self.directions * size_of::<Direction>()
            + self.openings * size_of::<Opening>()
            + self.items * size_of::<Entry>()
    }
}

impl StepSorter {
    pub fn new(sharding: Sharding) -> StepSorter {
        StepSorter {
            groups: Box::default(),
            filling: 0,
            origin_us: 0,
            table: Table::new(sharding),
            activity: Activity::default(),
            sorted: SortedRuns::default(),
            closed: ClosedStep::default(),
            level: Level::new(),
        }
    }

    /// Where to put a packet for [`accept`](Self::accept). Any other call may move it.
    #[inline(always)]
    pub fn next_place(&mut self) -> &mut Parsed {
        &mut self.free_places().1[0]
    }

    /// What the places count time from, and at least one.
    #[inline(always)]
    pub(crate) fn free_places(&mut self) -> (u64, &mut [Parsed]) {
        let group = &mut self.groups[self.filling];
        (self.origin_us, &mut group.packets[group.len % GROUP_PACKETS..])
    }

    /// Takes the packet in the next place. Packets must come in time order.
    #[inline(always)]
    pub fn accept(&mut self, time_us: u64) {
        self.next_place().brief.time = time_us.wrapping_sub(self.origin_us) as u32;
        self.accept_many(1);
    }

    #[inline(always)]
    pub(crate) fn accept_many(&mut self, packets: usize) {
        let group = &mut self.groups[self.filling];
        group.len += packets;
        if group.len == GROUP_PACKETS {
            self.move_groups();
        }
    }

    /// Says where the next packet's step begins.
    pub fn begin(&mut self, step_start_us: u64) {
        self.catch_up();
        self.origin_us = step_start_us;
    }

    /// With every packet so far in it.
    pub(crate) fn activity(&mut self) -> &Activity {
        self.catch_up();
        &self.activity
    }

    pub fn size(&mut self) -> StepSize {
        self.catch_up();
        self.size_so_far()
    }

    /// Without the last few packets.
    #[inline(always)]
    pub(crate) fn size_so_far(&self) -> StepSize {
        let Table { directions, openings, packets, .. } = &self.table;
        StepSize { directions: directions.len() - STAND_INS, openings: openings.len(), items: *packets }
    }

    /// Passes on the runs of each shard that has any, in shard order. Afterwards it is ready for the next step.
    pub fn seal(&mut self, each: impl FnMut(u16, &SortedRuns)) {
        self.close();
        self.seal_closed(usize::MAX, each);
    }

    pub(crate) fn detach(&mut self) -> ClosedStep {
        self.close();
        std::mem::take(&mut self.closed)
    }

    pub(crate) fn reuse(&mut self, mut step: ClosedStep) {
        self.catch_up();
        while let Some(shard) = step.shards.next() {
            step.release(shard, &mut self.table);
        }
        self.closed = step;
    }

    /// After a seal, frees the room that is kept for the next step.
    pub(crate) fn shrink(&mut self) {
        self.table.logs.iter_mut().for_each(Vec::shrink_to_fit);
        self.table.openings.shrink_to_fit();
        self.table.directions.shrink_to_fit();
        self.sorted = SortedRuns::default();
    }

    /// Ends the step, so that the next can begin before it is sealed. The one before it must be sealed.
    pub(crate) fn close(&mut self) {
        self.catch_up();
        self.closed.take(&mut self.table, self.origin_us);
    }

    #[inline(always)]
    pub(crate) fn has_closed_step(&self) -> bool {
        !self.closed.shards.is_empty()
    }

    /// Seals shards of the closed step until they have had so many items. Returns how many of those are left over.
    pub(crate) fn seal_closed(&mut self, mut items: usize, mut each: impl FnMut(u16, &SortedRuns)) -> usize {
        let StepSorter { table, closed, sorted, level, .. } = self;
        while items > 0
            && let Some(shard) = closed.shards.next()
        {
            let log = &closed.logs[usize::from(shard)];
            if !log.is_empty() {
                sorted.sort_with(*level, closed, shard);
                each(shard, sorted);
            }
            items = items.saturating_sub(log.len());
            closed.release(shard, table);
            if closed.shards.is_empty() {
                sorted.end_step();
            }
        }
        items
    }

    fn catch_up(&mut self) {
        (0..GROUPS).for_each(|_| self.move_groups());
    }

    /// Takes each group one stage further. The memory that a stage asks for comes while the next group is parsed.
    #[inline(never)]
    fn move_groups(&mut self) {
        let StepSorter { groups, filling, table, activity, origin_us, level, .. } = self;
        let oldest = (*filling + 1) % GROUPS;
        let [group, later] = groups.get_disjoint_mut([oldest, (oldest + 1) % GROUPS]).expect("they differ");
        let new = dispatch!(*level, simd => group.find_directions(simd, table));
        dispatch!(*level, simd => later.guess(simd, table));
        dispatch!(*level, _ => group.assign_shards(new, table));
        group.log(*origin_us, table, activity);
        group.len = 0;
        dispatch!(*level, simd => groups[*filling].hash(simd, table));
        *filling = oldest;
    }
}
