//! Divides the memory between readers, packets on their way, tables and output.

use anyhow::ensure;
use bytesize::ByteSize;
use crosstap_packet::Packet;

use crate::round::MIN_READ_PACKETS;
use crate::{Settings, Tap};

const MIB: usize = 1 << 20;
/// The program's own pages, and the allocator's partly filled ones.
const PROGRAM_BYTES: usize = 22 * MIB;
/// Two rounds are in memory at once, one being read and one being analysed, and the analysis needs working
/// memory for each packet too.
const BYTES_PER_ROUND_PACKET: usize = 3 * size_of::<Packet>();
const MAX_ROUND_PACKETS: usize = 1 << 18;
const MAX_OUTPUT_BYTES: usize = 1024 * MIB;

/// The allocator keeps a heap for each thread, so a small budget has room for only a few.
const BYTES_PER_THREAD: usize = 64 * MIB;

impl Settings {
    /// As many of the threads as the memory has room for.
    pub fn usable_threads(&self) -> usize {
        self.threads.min(self.memory_bytes / BYTES_PER_THREAD).max(1)
    }
}

pub struct Budget {
    pub threads: usize,
    pub round_packets: usize,
    pub output_bytes: usize,
    pub table_bytes: usize,
}

impl Budget {
    pub fn divide(settings: Settings, taps: &[Tap]) -> anyhow::Result<Budget> {
        let memory_bytes = settings.memory_bytes;
        let reader_bytes: usize =
            taps.iter().map(|tap| tap.buffer_bytes + MIN_READ_PACKETS * BYTES_PER_ROUND_PACKET).sum();
        let needed = reader_bytes + (reader_bytes / 4).max(MIB / 4);
        ensure!(
            memory_bytes >= needed,
            "--memory {} is too little to read {} taps at once; give at least {}MiB",
            ByteSize(memory_bytes as u64),
            taps.len(),
            needed.div_ceil(MIB),
        );
        let rest = memory_bytes - reader_bytes;
        let round_packets = (rest / 8 / BYTES_PER_ROUND_PACKET).min(MAX_ROUND_PACKETS);
        let output_bytes = (rest / 8).min(MAX_OUTPUT_BYTES);
        let rest = rest - PROGRAM_BYTES.min(rest / 2) - round_packets * BYTES_PER_ROUND_PACKET - output_bytes;
        // The allocator keeps some of what the tables give back.
        Ok(Budget {
            threads: settings.usable_threads(),
            round_packets,
            output_bytes,
            table_bytes: rest - rest / 5,
        })
    }
}
