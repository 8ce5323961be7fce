//! Turns one shard's log into its slice.

use fearless_simd::Level;

use crate::rows::Log;
use crate::{Slice, SliceWriter, SortedRuns};

/// Working memory. No slice depends on what it has sealed before, so each thread may have its own.
#[derive(Default)]
pub struct Sealer {
    sorter: SortedRuns,
    pub writer: SliceWriter,
}

impl Sealer {
    pub fn seal(&mut self, shard: u16, log: &Log, step_start_us: u64) -> Slice {
        self.sorter.sort_log(Level::new(), log, step_start_us);
        let (bytes, packets) = self.writer.write(self.sorter.iter(), step_start_us);
        Slice { shard, packets, bytes }
    }

    /// Gives memory back if an earlier step needed far more.
    pub fn end_step(&mut self) {
        self.sorter.end_step();
    }
}
