//! One growing list for each shard, and the memory that is kept for them.
//!
//! A list lies in chunks, which a sealed shard gives back to a pool. So a tap holds little more than one step, however
//! its traffic moves between the shards, and no item is moved to make room.

use std::sync::{Arc, Mutex, MutexGuard};

use crosstap_packet::{CACHE_LINE_BYTES, Extra, Row, prefetch_far};

use crate::rows::{Chunks, DirectionOpening};

/// While the pool is empty, a shard's chunks grow by this factor, and take three steps to their full length. A quiet
/// tap has many shards too.
const GROWTH: usize = 4;
/// How far beyond the last item memory is fetched. With many shards, anything further would leave the cache unused.
const AHEAD_BYTES: usize = 96;

/// All that a step logs.
pub struct StepLists {
    /// The allocator gives a larger chunk a page of its own, of which up to a third is wasted.
    pub rows: Lists<Row, 512>,
    /// About a tenth of the packets bring an opening, and as many an extra.
    pub openings: Lists<DirectionOpening, 256>,
    pub extras: Lists<Extra, 512>,
}

/// A full chunk has `CHUNK` items.
pub struct Lists<T, const CHUNK: usize> {
    /// Each shard's last chunk. Every item needs one, so they lie close together.
    tails: Vec<Vec<T>>,
    stock: Stock<T, CHUNK>,
}

struct Stock<T, const CHUNK: usize> {
    /// Each shard's other chunks.
    full: Vec<Chunks<T>>,
    pool: Arc<Mutex<Vec<Vec<T>>>>,
}

impl StepLists {
    pub fn new(shards: usize) -> StepLists {
        StepLists { rows: Lists::new(shards), openings: Lists::new(shards), extras: Lists::new(shards) }
    }

    /// Takes out the lists for another thread, and leaves empty ones with the same pools.
    pub fn take(&mut self) -> StepLists {
        StepLists { rows: self.rows.take(), openings: self.openings.take(), extras: self.extras.take() }
    }
}

impl<T: Copy, const CHUNK: usize> Lists<T, CHUNK> {
    pub fn new(shards: usize) -> Self {
        let full = Vec::from_iter((0..shards).map(|_| Chunks::default()));
        Lists { tails: vec![Vec::new(); shards], stock: Stock { full, pool: Arc::default() } }
    }

    fn take(&mut self) -> Self {
        let mut empty = Lists::new(self.tails.len());
        empty.stock.pool = Arc::clone(&self.stock.pool);
        std::mem::replace(self, empty)
    }

    #[inline(always)]
    pub fn appender(&mut self) -> Appender<'_, T, CHUNK> {
        Appender { tails: &mut self.tails, stock: &mut self.stock }
    }

    /// Ends the step, and takes out each shard's list.
    pub fn close(&mut self) -> impl Iterator<Item = Chunks<T>> {
        // The step has not needed these.
        let mut pool = locked(&self.stock.pool);
        let kept = pool.len() / 2;
        pool.truncate(kept);
        self.stock.full.iter_mut().zip(&mut self.tails).map(|(full, tail)| {
            full.push(std::mem::take(tail));
            std::mem::take(full)
        })
    }

    /// Keeps the memory of a list that has been sealed.
    pub fn reuse(&mut self, list: Chunks<T>) {
        let mut pool = locked(&self.stock.pool);
        for mut chunk in list.into_chunks().filter(|chunk| chunk.capacity() == CHUNK) {
            chunk.clear();
            pool.push(chunk);
        }
    }
}

/// Lets a loop keep the tails' address in a register.
pub struct Appender<'a, T, const CHUNK: usize> {
    tails: &'a mut [Vec<T>],
    stock: &'a mut Stock<T, CHUNK>,
}

impl<T: Copy, const CHUNK: usize> Appender<'_, T, CHUNK> {
    /// Starts fetching the memory for a shard's next item, which may lie in two cache lines.
    #[inline(always)]
    pub fn expect(&self, shard: u16) {
        let next = self.tails[usize::from(shard)].as_ptr_range().end;
        prefetch_far(next);
        if !CACHE_LINE_BYTES.is_multiple_of(size_of::<T>()) {
            prefetch_far(next.wrapping_add(1));
        }
    }

    #[inline(always)]
    pub fn append(&mut self, shard: u16, item: &T) -> &mut T {
        let tail = &mut self.tails[usize::from(shard)];
        while tail.len() == tail.capacity() {
            self.stock.replace(shard, tail);
        }
        let item = tail.push_mut(*item);
        prefetch_far(std::ptr::from_ref(item).wrapping_byte_add(AHEAD_BYTES));
        item
    }
}

impl<T, const CHUNK: usize> Stock<T, CHUNK> {
    /// Takes a shard's `tail`, which is full, and gives it an empty one.
    #[cold]
    #[inline(never)]
    fn replace(&mut self, shard: u16, tail: &mut Vec<T>) {
        let len = (GROWTH * tail.len()).clamp(CHUNK / GROWTH.pow(3), CHUNK);
        let kept = locked(&self.pool).pop();
        let next = kept.unwrap_or_else(|| Vec::with_capacity(len));
        (0..AHEAD_BYTES)
            .step_by(CACHE_LINE_BYTES)
            .for_each(|bytes| prefetch_far(next.as_ptr().wrapping_byte_add(bytes)));
        self.full[usize::from(shard)].push(std::mem::replace(tail, next));
    }
}

fn locked<T>(pool: &Mutex<T>) -> MutexGuard<'_, T> {
    pool.lock().expect("nothing panics under the lock")
}
