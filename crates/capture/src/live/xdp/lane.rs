//! The memory that a [recorder](super::recorder) fills, and its reader.
//!
//! Each CPU writes a *lane*: a chain of chunks that it takes from one pool. So no word has two writers, the number of
//! receive queues does not matter, and a single busy queue can use all memory. The chunk that was freed last is taken
//! first, so a reader that keeps up works in the processor's cache.
//!
//! A chunk has the frames' bytes from its start upwards, and an entry for each from its end downwards. Putting frames in
//! order takes only the entries.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::entries::Entries;
use super::gate::{Board, CPU_BYTES};
use crate::live::bpf::Map;
use crate::live::mapping::Mapping;
use crate::live::scan::{Finder, FrameRing, Progress};

pub const CHUNK_BYTES: usize = 64 << 10;
pub const ENTRY_BYTES: usize = 16;
/// Behind it lies the word that leads to the next chunk.
pub const FIRST_ENTRY: usize = CHUNK_BYTES - 2 * ENTRY_BYTES;
/// The gate's notes lie above the length.
pub const NOTES_SHIFT: i32 = 12;
/// Where a lane's head has its chunk's bytes of frames.
pub const USED_SHIFT: i32 = 16;
/// A frame's place has 32 bits.
const MOST_CHUNKS: usize = (1 << 32) / CHUNK_BYTES;

/// Places in an entry.
pub mod entry {
    pub const STAMP: i16 = 0;
    pub const WIRE_LEN: i16 = 8;
    pub const START: i16 = 12;
    pub const LEN_AND_NOTES: i16 = 14;
}

/// Places in a lane's state. The reader looks at the head and the drops.
pub mod state {
    /// The chunk's number in the upper half. Below are its bytes of frames, and where its next entry belongs.
    pub const HEAD: i16 = 0;
    pub const CHUNK: i16 = if cfg!(target_endian = "little") { HEAD + 4 } else { HEAD };
    pub const DROPS: i16 = 8;
    pub const NEXT_HEAD: i16 = 16;
    pub const SPARE: i16 = 24;
    pub const WIRE_LEN: i16 = 32;
    pub const KEPT: i16 = 36;
}

pub struct Pool {
    pub chunks: Map,
    pub count: usize,
    pub memory: Arc<Mapping>,
    /// The numbers of the chunks that are in no lane.
    pub free: Map,
    pub states: Map,
    state_memory: Mapping,
}

impl Pool {
    /// It takes the largest power of two within `bytes`, but at least four chunks for each CPU.
    pub fn new(bytes: usize, cpus: usize) -> io::Result<Pool> {
        let count = (1 << (bytes / CHUNK_BYTES).ilog2()).max(4 * cpus.next_power_of_two()).min(MOST_CHUNKS);
        let state_bytes = cpus.next_power_of_two() * CPU_BYTES;
        let (chunks, free, states) =
            (Map::array(CHUNK_BYTES, count)?, Map::stack(count)?, Map::array(state_bytes, 1)?);
        let (memory, state_memory) =
            (Arc::new(chunks.mapped(count * CHUNK_BYTES)?), states.mapped(state_bytes)?);
        // Each lane begins in the chunk that has its CPU's number.
        for cpu in 0..cpus {
            state_memory
                .word(cpu * CPU_BYTES + state::HEAD as usize)
                .store(first_head(cpu), Ordering::Relaxed);
        }
        (cpus..count).rev().try_for_each(|chunk| free.push(chunk as u32))?;
        Ok(Pool { chunks, count, memory, free, states, state_memory })
    }
}

fn first_head(cpu: usize) -> u64 {
    (cpu as u64) << 32 | FIRST_ENTRY as u64
}

pub struct Lane {
    pool: Arc<Pool>,
    cpu: usize,
    /// The chunk that is being read, and how many of its frames have been.
    chunk: u32,
    count: u32,
    /// The latest time that one of those was given.
    latest_ns: u64,
    /// The chunks that have been read, each with that time.
    held: VecDeque<(u32, u64)>,
    /// What the last [look](Lane::look) found: the head, and a time before which all frames are behind it.
    head: u64,
    settled_ns: u64,
    drops: u64,
    /// How far the wall clock is ahead of the stamps'.
    offset_ns: u64,
    progress: Progress,
}

impl Lane {
    pub fn new(pool: &Arc<Pool>, cpu: usize) -> Lane {
        Lane {
            pool: Arc::clone(pool),
            cpu,
            chunk: cpu as u32,
            count: 0,
            latest_ns: 0,
            held: VecDeque::new(),
            head: first_head(cpu),
            settled_ns: 0,
            drops: 0,
            offset_ns: 0,
            progress: Progress::default(),
        }
    }

    /// Finds what the next [`collect`](FrameRing::collect) may take, and returns how many frames have found no room
    /// since the last look. The clock has shown `now_ns` before this call.
    pub fn look(&mut self, board: &Board, now_ns: u64, offset_ns: u64) -> u64 {
        self.offset_ns = offset_ns;
        self.settled_ns =
            board.busy_since(self.cpu).map_or(now_ns, |stamp_ns| stamp_ns.wrapping_add(offset_ns));
        let drops = self.read(state::DROPS);
        self.head = self.read(state::HEAD);
        drops - std::mem::replace(&mut self.drops, drops)
    }

    fn read(&self, at: i16) -> u64 {
        self.pool.state_memory.word(self.cpu * CPU_BYTES + at as usize).load(Ordering::Acquire)
    }
}

impl FrameRing for Lane {
    fn progress(&self) -> Progress {
        self.progress
    }

    fn collect(&mut self, now_ns: u64, mut most_frames: usize, finder: &mut Finder) -> u64 {
        let memory = &self.pool.memory;
        loop {
            let (start, is_last) =
                (self.chunk as usize * CHUNK_BYTES, self.chunk == (self.head >> 32) as u32);
            let link = || memory.word(start + FIRST_ENTRY + ENTRY_BYTES).load(Ordering::Relaxed);
            let end = if is_last { self.head } else { link() };
            let (left, mut latest_ns) =
                ((FIRST_ENTRY - usize::from(end as u16)) / ENTRY_BYTES - self.count as usize, self.latest_ns);
            let taken = left.min(most_frames);
            if taken > 0 {
                let numbers = self.count as usize..self.count as usize + taken;
                // SAFETY: they are complete. The chunk is freed only once the watermark has passed their times.
                let entries = unsafe { Entries::new(memory, start as u32, numbers, self.offset_ns) };
                latest_ns = latest_ns.max(finder.take_all(entries));
            }
            (self.count, self.latest_ns, most_frames) =
                (self.count + taken as u32, latest_ns, most_frames - taken);
            self.progress.has_backlog = taken < left;
            if is_last || taken < left {
                break;
            }
            self.held.push_back((self.chunk, latest_ns));
            (self.chunk, self.count) = ((end >> 32) as u32, 0);
        }
        self.progress.covered_ns = if self.progress.has_backlog { self.latest_ns } else { self.settled_ns };
        self.progress.covered_ns.min(now_ns)
    }

    fn release_before(&mut self, time_ns: u64) {
        // The stack has room for all, but the kernel may give up waiting for its lock.
        while let Some(&(chunk, latest_ns)) = self.held.front()
            && latest_ns < time_ns
            && self.pool.free.push(chunk).is_ok()
        {
            self.held.pop_front();
        }
    }
}
