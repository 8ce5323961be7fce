//! A step that takes no more packets, and is sealed shard by shard while the next one fills.

use std::ops::Range;

use super::table::{Entry, Opening, Table, recycle};

#[derive(Default)]
pub struct ClosedStep {
    pub(super) origin_us: u64,
    pub(super) openings: Vec<Opening>,
    pub(super) logs: Vec<Vec<Entry>>,
    /// The openings in shard order, and where each shard's end.
    pub(super) order: Vec<u32>,
    ends: Vec<u32>,
    /// The shards that have yet to be sealed.
    pub(super) shards: Range<u16>,
}

impl ClosedStep {
    /// Takes the table's step, and leaves it ready for the next.
    pub(super) fn take(&mut self, table: &mut Table, origin_us: u64) {
        assert!(self.shards.is_empty(), "the last step is sealed first");
        self.ends.clone_from(&table.sizes);
        self.ends.iter_mut().fold(0, |start, end| start + std::mem::replace(end, start));
        recycle(&mut self.order);
        self.order.resize(table.shards.len(), 0);
        for (&shard, opening) in table.shards.iter().zip(0..) {
            let end = &mut self.ends[usize::from(shard)];
            self.order[*end as usize] = opening;
            *end += 1;
        }
        self.logs.resize(table.logs.len(), Vec::new());
        std::mem::swap(&mut self.logs, &mut table.logs);
        std::mem::swap(&mut self.openings, &mut table.openings);
        (self.origin_us, self.shards) = (origin_us, 0..self.logs.len() as u16);
        table.restart();
    }

    pub fn items(&self) -> usize {
        self.logs.iter().map(Vec::len).sum()
    }

    /// Where a shard's openings lie in `order`.
    #[inline(always)]
    pub(super) fn places(&self, shard: u16) -> Range<usize> {
        let start = shard.checked_sub(1).map_or(0, |before| self.ends[usize::from(before)]);
        start as usize..self.ends[usize::from(shard)] as usize
    }

    /// Gives the table the memory that a sealed shard no longer needs, so that a tap holds little more than one step.
    pub(super) fn release(&mut self, shard: u16, table: &mut Table) {
        hand_over(&mut self.logs[usize::from(shard)], &mut table.logs[usize::from(shard)]);
        if self.shards.is_empty() {
            hand_over(&mut self.openings, &mut table.openings);
        }
    }
}

/// Empties `old`, and moves `new` into its memory.
fn hand_over<T>(old: &mut Vec<T>, new: &mut Vec<T>) {
    recycle(old);
    old.append(new);
    *new = std::mem::take(old);
}
