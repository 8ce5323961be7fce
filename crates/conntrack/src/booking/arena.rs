//! Where a shard's coded baselines lie.
//!
//! The next line's sweep ends every baseline, so they are only appended, and freed a chunk at a time. An allocation
//! for each would take twice the memory.

use std::collections::VecDeque;
use std::num::NonZeroU32;

use super::next_line_us;
use crate::cpu::prefetch_bytes;
use crate::table::entry::allocated_bytes;

const CHUNK_BYTES: usize = 1024;

#[derive(Default)]
pub(crate) struct Arena {
    chunks: VecDeque<Chunk>,
    /// How many chunks have been freed. It wraps.
    freed: u32,
    chunk_bytes: usize,
}

struct Chunk {
    bytes: Vec<u8>,
    /// The sweep at this line ends the last of its baselines.
    until_us: u64,
}

/// A baseline's place in an [`Arena`].
#[derive(Clone, Copy)]
pub(crate) struct Place {
    chunk: u32,
    /// The length, then the start in as many bits as [`CHUNK_BYTES`] needs.
    span: NonZeroU32,
}

impl Arena {
    /// Keeps `bytes`, which are not empty, for a connection whose packets all lie before `clock_us`.
    pub fn add(&mut self, bytes: &[u8], clock_us: u64) -> Place {
        if self.chunks.back().is_none_or(|last| last.bytes.len() + bytes.len() > CHUNK_BYTES) {
            let chunk = Chunk { bytes: Vec::with_capacity(CHUNK_BYTES.max(bytes.len())), until_us: 0 };
            self.chunk_bytes += allocated_bytes(chunk.bytes.capacity());
            self.chunks.push_back(chunk);
        }
        let at = self.chunks.len() - 1;
        let chunk = &mut self.chunks[at];
        let span =
            NonZeroU32::new((bytes.len() * CHUNK_BYTES + chunk.bytes.len()) as u32).expect("it has a length");
        chunk.bytes.extend_from_slice(bytes);
        chunk.until_us = next_line_us(clock_us.saturating_sub(1));
        Place { chunk: self.freed.wrapping_add(at as u32), span }
    }

    /// `None` once it has been freed.
    #[inline]
    pub fn get(&self, place: Place) -> Option<&[u8]> {
        let (span, chunk) =
            (place.span.get() as usize, self.chunks.get(place.chunk.wrapping_sub(self.freed) as usize)?);
        Some(&chunk.bytes[span % CHUNK_BYTES..][..span / CHUNK_BYTES])
    }

    /// Frees what the sweeps up to `horizon_us` have ended.
    #[inline]
    pub fn free(&mut self, horizon_us: u64) {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.until_us <= horizon_us) {
            self.chunk_bytes -= allocated_bytes(chunk.bytes.capacity());
            self.freed = self.freed.wrapping_add(1);
            if self.chunks.is_empty() {
                self.chunks = VecDeque::new();
            }
        }
    }

    /// Before a pass over the table, which reads the baselines in no order.
    pub fn prefetch(&self) {
        self.chunks.iter().for_each(|chunk| prefetch_bytes(chunk.bytes.as_ptr(), chunk.bytes.len()));
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.chunk_bytes + self.chunks.capacity() * size_of::<Chunk>()
    }
}
