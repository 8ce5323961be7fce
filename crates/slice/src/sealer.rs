//! Turns one shard's log into its slice.

use fearless_simd::Level;

use crate::rows::RowLog;
use crate::{Slice, SliceWriter, Sorter};

/// Working memory. No slice depends on what it has sealed before, so each thread may have its own.
#[derive(Default)]
pub struct Sealer {
    sorter: Sorter,
    writer: SliceWriter,
    /// The most packets that a shard has had: in this step, and in any before it.
    most_packets: usize,
    room_packets: usize,
}

impl Sealer {
    pub fn seal(&mut self, shard: u16, log: &RowLog) -> Slice {
        let sorted = self.sorter.sort(Level::new(), log);
        self.most_packets = self.most_packets.max(sorted.packets);
        Slice { shard, packets: sorted.packets as u32, bytes: self.writer.write_sorted(&sorted) }
    }

    /// Gives memory back if an earlier step needed far more.
    pub fn end_step(&mut self) {
        const FEW_PACKETS: usize = 1024;
        let most_packets = std::mem::take(&mut self.most_packets);
        self.room_packets = self.room_packets.max(most_packets);
        if self.room_packets > 4 * most_packets.max(FEW_PACKETS) {
            *self = Sealer::default();
        }
    }
}
