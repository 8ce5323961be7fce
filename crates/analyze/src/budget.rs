//! Divides the memory between readers, packets on their way, tables and output.

use anyhow::ensure;
use bytesize::ByteSize;
use crosstap_packet::batch::SegmentBatch;

use crate::round::MIN_TAP_BYTES;
use crate::{AnalysisSettings, TapInput};

const MIB: usize = 1 << 20;
/// The program's own pages, and the allocator's partly filled ones.
const PROGRAM_BYTES: usize = 22 * MIB;
/// What a tap holds takes this many times as much memory: its lists grow by doubling, they are copied when they are
/// sealed, and one round is analysed while the next is read.
const HELD_COPIES: usize = 3;
const MAX_HELD_BYTES: usize = 1024 * MIB;
/// What a tap needs for sorting, however little it holds.
const SORTER_BYTES: usize = 40 << 10;
const MAX_OUTPUT_BYTES: usize = 1024 * MIB;

/// The allocator keeps a heap for each thread, so a small budget has room for only a few.
const BYTES_PER_THREAD: usize = 64 * MIB;

impl AnalysisSettings {
    /// The number of threads to run: `threads`, or fewer if the memory has no room for so many.
    pub fn usable_threads(&self) -> usize {
        self.threads.min(self.memory_bytes / BYTES_PER_THREAD).max(1)
    }
}

pub struct Budget {
    pub threads: usize,
    /// What all taps may hold, beyond [`MIN_TAP_BYTES`] each.
    pub held_bytes: usize,
    pub output_bytes: usize,
    pub table_bytes: usize,
}

impl Budget {
    pub fn divide(settings: AnalysisSettings, taps: &[TapInput]) -> anyhow::Result<Budget> {
        let memory_bytes = settings.memory_bytes;
        let reader_bytes: usize =
            taps.iter().map(|tap| tap.buffer_bytes + SORTER_BYTES + MIN_TAP_BYTES * HELD_COPIES).sum();
        let needed = reader_bytes + (reader_bytes / 4).max(MIB / 4);
        ensure!(
            memory_bytes >= needed,
            "--memory {} is too little to read {} taps at once; give at least {}MiB",
            ByteSize(memory_bytes as u64),
            taps.len(),
            needed.div_ceil(MIB),
        );
        let rest = memory_bytes - reader_bytes;
        let held_bytes = (rest / 8 / HELD_COPIES).min(MAX_HELD_BYTES);
        let output_bytes = (rest / 8).min(MAX_OUTPUT_BYTES);
        let fixed_bytes = PROGRAM_BYTES + settings.usable_threads() * SegmentBatch::RESERVED_BYTES;
        let rest = rest - fixed_bytes.min(rest / 2) - held_bytes * HELD_COPIES - output_bytes;
        // The allocator keeps some of what the tables give back.
        Ok(Budget {
            threads: settings.usable_threads(),
            held_bytes,
            output_bytes,
            table_bytes: rest - rest / 5,
        })
    }
}
