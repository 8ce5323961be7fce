//! Every shard's log while a step fills, and the memory that is kept for them.
//!
//! Rows lie in chunks, which a sealed shard gives back to a pool. So a tap holds little more than one step, however
//! its traffic moves between the shards, and no row is moved to make room.

use crosstap_packet::{CACHE_LINE_BYTES, Row, prefetch_far};

use super::StepSize;
use super::group::{Group, places};
use crate::rows::{Log, Opening};

/// While the pool is empty, a shard's chunks double from the first size to the second. A quiet tap has many shards too.
const FIRST_CHUNK_ROWS: usize = 8;
const CHUNK_ROWS: usize = 1024;
/// A log keeps room to list so many chunks, which is more than a full tap's shard has.
const KEPT_CHUNK_PLACES: usize = 32;
/// How far beyond the end of a list its memory is fetched.
const AHEAD_BYTES: usize = 256;

pub struct Logs {
    /// Each shard's last chunk, which its log does not have yet. Every packet needs one, so they lie close together.
    tails: Vec<Vec<Row>>,
    logs: Vec<Log>,
    pool: Vec<Vec<Row>>,
    size: StepSize,
}

impl Logs {
    pub fn new(shards: u16) -> Logs {
        let logs = Vec::from_iter((0..shards).map(|_| Log::default()));
        Logs { tails: vec![Vec::new(); shards.into()], logs, pool: Vec::new(), size: StepSize::default() }
    }

    #[inline(always)]
    pub fn size(&self) -> StepSize {
        self.size
    }

    /// Returns the opening's number.
    #[inline(always)]
    pub fn open(&mut self, shard: u16, opening: &Opening) -> u32 {
        let openings = &mut self.logs[usize::from(shard)].openings;
        append(openings, opening);
        self.size.openings += 1;
        openings.len() as u32 - 1
    }

    /// Logs a group that has its routes.
    #[inline(always)]
    pub fn add(&mut self, group: &Group, with_extras: u64) {
        let tails = &mut self.tails[..];
        for (packet, route) in group.packets[group.places()].iter().zip(&group.routes) {
            let tail = &mut tails[usize::from(route.shard)];
            while tail.len() == tail.capacity() {
                add_chunk(tail, &mut self.logs[usize::from(route.shard)], &mut self.pool);
            }
            let row = tail.push_mut(packet.row);
            row.0[Row::NUMBER] = route.opening;
            prefetch_far(std::ptr::from_ref(row).wrapping_byte_add(AHEAD_BYTES));
        }
        for at in places(with_extras) {
            append(&mut self.logs[usize::from(group.routes[at].shard)].extras, &group.packets[at].extra);
        }
        self.size.items += group.len;
        self.size.extras += with_extras.count_ones() as usize;
    }

    /// Ends the step, and exchanges its logs for those in `closed`, which are empty.
    pub fn close(&mut self, closed: &mut Vec<Log>) {
        for (log, tail) in self.logs.iter_mut().zip(&mut self.tails) {
            log.chunks.extend(Some(std::mem::take(tail)).filter(|tail| !tail.is_empty()));
        }
        closed.resize_with(self.logs.len(), Log::default);
        std::mem::swap(&mut self.logs, closed);
        // The step has not needed these.
        self.pool.truncate(self.pool.len() / 2);
        self.size = StepSize::default();
    }

    /// Empties a shard's log of a closed step, and keeps its memory.
    pub fn reuse(&mut self, shard: u16, old: &mut Log) {
        for mut chunk in old.chunks.drain(..).filter(|chunk| chunk.capacity() == CHUNK_ROWS) {
            chunk.clear();
            self.pool.push(chunk);
        }
        let log = &mut self.logs[usize::from(shard)];
        hand_over(&mut old.openings, &mut log.openings);
        hand_over(&mut old.extras, &mut log.extras);
        old.chunks.shrink_to(KEPT_CHUNK_PLACES);
    }

    /// Between steps, frees all that it keeps.
    pub fn shrink(&mut self) {
        self.logs.fill_with(Log::default);
        self.pool = Vec::new();
    }
}

#[cold]
#[inline(never)]
fn add_chunk(tail: &mut Vec<Row>, log: &mut Log, pool: &mut Vec<Vec<Row>>) {
    let rows = (2 * tail.len()).clamp(FIRST_CHUNK_ROWS, CHUNK_ROWS);
    let next = pool.pop().unwrap_or_else(|| Vec::with_capacity(rows));
    (0..AHEAD_BYTES)
        .step_by(CACHE_LINE_BYTES)
        .for_each(|bytes| prefetch_far(next.as_ptr().wrapping_byte_add(bytes)));
    log.chunks.extend(Some(std::mem::replace(tail, next)).filter(|full| !full.is_empty()));
}

#[inline(always)]
fn append<T: Copy>(list: &mut Vec<T>, value: &T) {
    list.extend_from_slice(std::slice::from_ref(value));
    prefetch_far(list.as_ptr_range().end.wrapping_byte_add(AHEAD_BYTES));
}

/// Empties `old`, and moves `new` into its memory. It gives some back if an earlier step needed far more, as in a burst.
fn hand_over<T>(old: &mut Vec<T>, new: &mut Vec<T>) {
    let used = old.len();
    old.clear();
    if old.capacity() > 4 * used.max(4) {
        old.shrink_to(old.capacity() / 2);
    }
    old.append(new);
    *new = std::mem::take(old);
}
