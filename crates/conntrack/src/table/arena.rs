//! Holds a shard's encoded baselines in large chunks.
//!
//! The next line's sweep ends every baseline, so they are only appended, and freed a chunk at a time. An allocation
//! for each would take twice the memory.

use std::collections::VecDeque;
use std::num::NonZeroU32;

use crosstap_timing::CaptureTime;

use crate::bytes::{put_with_length, take_with_length};
use crate::cpu::prefetch_bytes;
use crate::table::entry::allocated_bytes;

const CHUNK_BYTES: usize = 1024;
/// A [`ArenaOffset`] tells this many chunks apart, which is enough for 60 GB of tables in one shard.
const MAX_CHUNKS: u32 = u32::MAX / CHUNK_BYTES as u32 + 1;

#[derive(Default)]
pub(crate) struct Arena {
    chunks: VecDeque<ArenaChunk>,
    /// How many chunks have been freed. It wraps.
    freed: u32,
    chunk_bytes: usize,
}

struct ArenaChunk {
    bytes: Vec<u8>,
    /// The sweep at this line ends the last of its baselines.
    until: CaptureTime,
}

/// A baseline's place in an [`Arena`]: its chunk's number, and then one more than its start, in as many bits as
/// [`CHUNK_BYTES`] needs. It starts with its length.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ArenaOffset(NonZeroU32);

impl Arena {
    /// Keeps `bytes`, which are not empty, until the horizon reaches `until`.
    pub fn add(&mut self, bytes: &[u8], until: CaptureTime) -> ArenaOffset {
        let most_bytes = 1 + size_of::<u64>() + bytes.len();
        if self.chunks.back().is_none_or(|last| last.bytes.len() + most_bytes > CHUNK_BYTES) {
            assert!(self.chunks.len() < MAX_CHUNKS as usize, "a shard has over 4 GB of baselines");
            let chunk = ArenaChunk {
                bytes: Vec::with_capacity(CHUNK_BYTES.max(most_bytes)),
                until: CaptureTime::ZERO,
            };
            self.chunk_bytes += allocated_bytes(chunk.bytes.capacity());
            self.chunks.push_back(chunk);
        }
        let at = self.chunks.len() - 1;
        let chunk = &mut self.chunks[at];
        let place =
            self.freed.wrapping_add(at as u32) % MAX_CHUNKS * CHUNK_BYTES as u32 + chunk.bytes.len() as u32;
        put_with_length(&mut chunk.bytes, |out| out.extend_from_slice(bytes));
        chunk.until = chunk.until.max(until);
        ArenaOffset(NonZeroU32::MIN.saturating_add(place))
    }

    /// `None` once it has been freed.
    #[inline]
    pub fn get(&self, place: ArenaOffset) -> Option<&[u8]> {
        let place = place.0.get() - 1;
        let chunk =
            self.chunks.get(((place / CHUNK_BYTES as u32).wrapping_sub(self.freed) % MAX_CHUNKS) as usize)?;
        take_with_length(&mut &chunk.bytes[place as usize % CHUNK_BYTES..])
    }

    /// Frees what the sweeps up to `horizon` have ended.
    #[inline]
    pub fn free(&mut self, horizon: CaptureTime) {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.until <= horizon) {
            self.chunk_bytes -= allocated_bytes(chunk.bytes.capacity());
            self.freed = self.freed.wrapping_add(1);
            if self.chunks.is_empty() {
                self.chunks = VecDeque::new();
            }
        }
    }

    /// Fetches the baselines into the cache, since a pass over the table reads them in no order.
    pub fn prefetch(&self) {
        self.chunks.iter().for_each(|chunk| prefetch_bytes(chunk.bytes.as_ptr(), chunk.bytes.len()));
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.chunk_bytes + self.chunks.capacity() * size_of::<ArenaChunk>()
    }
}
