//! Sorts one shard's rows for a tracker in the same process: by run, and within a run as they came.

use crosstap_packet::{KeyWords, Row, Side, prefetch};
use crosstap_timing::CaptureTime;
use fearless_simd::{Level, dispatch};

use super::join::JoinedRuns;
use super::store::number;
use super::{RowLog, RowRun, RowStore, Sorted};
use crate::ClosedStep;

/// One shard's runs of a step, in the order of their first packets.
#[derive(Default)]
pub struct SortedRuns {
    joined: JoinedRuns,
    /// Where each run's items start, and then where the last one's end.
    starts: Vec<u32>,
    /// It has as many rows as any shard needed, so that it needs no clearing.
    store: RowStore,
    /// The most room that a shard has needed in this step.
    most_items: usize,
}

impl SortedRuns {
    /// Each run's key, and its items.
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (&KeyWords, RowRun<'_>)> {
        self.joined
            .keys
            .iter()
            .zip(self.starts.array_windows().map(|&[start, end]| self.store.run(start..end)))
    }

    /// Adds one run after another to a store that has only rows of the same step.
    pub fn append_to(&self, store: &mut RowStore) {
        store.append(&self.store, self.starts.last().map_or(0, |&end| end as usize));
    }

    /// Takes the runs of one of a step's shards, in place of those that it had.
    pub fn sort(&mut self, step: &ClosedStep, shard: u16) {
        self.sort_log(Level::new(), step.log(shard), step.origin());
    }

    pub(crate) fn sort_log(&mut self, level: Level, log: &RowLog, origin: CaptureTime) {
        self.joined.join(level, &log.openings);
        dispatch!(level, _ => self.fill(log, origin));
    }

    /// A counting sort.
    #[inline(always)]
    fn fill(&mut self, log: &RowLog, origin: CaptureTime) {
        self.most_items = self.most_items.max(log.packets());
        self.store.rows.resize(self.store.rows.len().max(self.most_items), Row::default());
        self.store.extras.clear();
        log.extras.chunks().for_each(|chunk| self.store.extras.extend_from_slice(chunk));
        self.store.origin = origin;
        self.starts.clear();
        self.starts.resize(self.joined.keys.len() + 1, 0);
        let (lanes, ends, items) = (&self.joined.lanes[..], &mut self.starts[1..], &mut self.store.rows[..]);
        let lane = |row: &Row| lanes[row.0[Row::NUMBER] as usize] as usize;
        for (chunk, next) in log.rows.with_next() {
            for (at, row) in chunk.iter().enumerate() {
                prefetch(next.wrapping_add(at));
                ends[lane(row) / Sorted::LANES] += 1;
            }
        }
        ends.iter_mut().fold(0, |start, end| start + std::mem::replace(end, start));
        let mut extras = 0;
        for chunk in log.rows.chunks() {
            for row in chunk {
                let (end, sender) =
                    (&mut ends[lane(row) / Sorted::LANES], [Side::Low, Side::High][lane(row) % 2]);
                let item = &mut items[std::mem::replace(end, *end + 1) as usize];
                *item = *row;
                item.0[Row::NUMBER] = number(extras, sender);
                extras += usize::from(row.has(Row::EXTRA));
            }
        }
    }

    /// Gives memory back if an earlier step needed far more.
    pub fn end_step(&mut self) {
        if self.store.rows.len() > 4 * std::mem::take(&mut self.most_items).max(64) {
            *self = SortedRuns::default();
        }
    }
}
