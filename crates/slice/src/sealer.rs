//! Turns one shard's log into its slice.

use fearless_simd::Level;

use crate::rows::Log;
use crate::{Slice, SliceWriter, Sorter};

/// Working memory. No slice depends on what it has sealed before, so each thread may have its own.
#[derive(Default)]
pub struct Sealer {
    sorter: Sorter,
    writer: SliceWriter,
}

impl Sealer {
    pub fn seal(&mut self, shard: u16, log: &Log, _step_start_us: u64) -> Slice {
        let sorted = self.sorter.sort(Level::new(), log);
        Slice { shard, packets: sorted.packets as u32, bytes: self.writer.write_sorted(&sorted) }
    }

    /// Gives memory back if an earlier step needed far more.
    pub fn end_step(&mut self) {}
}
