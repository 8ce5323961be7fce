//! Takes runs as they were sorted. Within one process that is much cheaper than coding slices.

use crosstap_packet::batch::{RunSource, SegmentBatch};
use crosstap_packet::{FlowKey, Row, TapId, prefetch, prefetch_bytes};
use crosstap_timing::CaptureTime;
use fearless_simd::{Level, dispatch};

use super::groups::{Groups, KeyUniqueness};
use crate::RowRun;

/// Covers a short run. The processor's own prefetcher takes over in a long one.
const RUN_PREFETCH_BYTES: usize = 4 * size_of::<Row>();
/// How many keys ahead their runs are fetched.
const KEYS_AHEAD: usize = 6;

/// Consecutive items of one key at one tap. There is at least one.
#[derive(Clone, Copy)]
pub struct PlainRun<'a> {
    pub tap: TapId,
    pub key: &'a FlowKey,
    pub items: RowRun<'a>,
}

/// Reads sorted runs into batches. It carries nothing from step to step but its memory.
#[derive(Default)]
pub struct RunReader {
    groups: Groups,
}

impl RunReader {
    /// Gives `take` all packets of the step from `start` on, a batch at a time. `runs` are in (tap, position) order.
    pub fn read(
        &mut self,
        start: CaptureTime,
        runs: &[PlainRun],
        keys: KeyUniqueness,
        batch: &mut SegmentBatch,
        mut take: impl FnMut(&mut SegmentBatch),
    ) {
        let packets = |run: usize| runs[run].items.items().len();
        dispatch!(Level::new(), simd => self.groups.find(simd, runs.len(), keys, |run| runs[run].key, packets));
        batch.clear(start);
        let mut own = Vec::new();
        for group in 0..self.groups.len() {
            for PlainRun { key, items, .. } in self.groups.runs(group + KEYS_AHEAD).map(|run| runs[run]) {
                prefetch(key);
                let rows = items.items();
                prefetch_bytes(rows.as_ptr().cast(), size_of_val(rows).min(RUN_PREFETCH_BYTES));
            }
            own.clear();
            own.extend(self.groups.runs(group).map(|run| (runs[run].tap, runs[run].items)));
            while !batch.push_runs(runs[self.groups.first_run(group)].key, &mut own) {
                batch.hand_over(&mut take);
            }
        }
        batch.hand_over(&mut take);
    }

    pub fn memory_bytes(&self) -> usize {
        self.groups.memory_bytes()
    }
}
