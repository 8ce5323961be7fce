//! A queue of things due in the future, in slots of equal length.

use std::collections::VecDeque;

use crosstap_packet::{CACHE_LINE_BYTES, prefetch_far};

/// A busier tap has longer chunks, and needs more of them in reserve. To keep all would hold on to the memory of the
/// largest burst so far, which grows for as long as the traffic lasts.
const SPARE_PER_CHUNK_ITEM: usize = 64;

/// Slots are made of equal chunks. None is ever copied to grow, and the next to be filled is
/// the last that was emptied, which is still in the processor's cache.
pub struct Calendar<T> {
    slots: VecDeque<Slot<T>>,
    /// The number of the slot at the front.
    next: i64,
    chunk_len: usize,
    spare: Vec<Vec<T>>,
}

struct Slot<T> {
    filling: Vec<T>,
    full: Vec<Vec<T>>,
}

impl<T> Calendar<T> {
    pub fn new(first_slot: i64, chunk_len: usize) -> Calendar<T> {
        Calendar { slots: VecDeque::new(), next: first_slot, chunk_len, spare: Vec::new() }
    }

    /// The slot that `pop` empties next.
    pub fn next_slot(&self) -> i64 {
        self.next
    }

    /// The item is made once there is room, so that it is written straight to its place.
    #[inline(always)]
    pub fn push(&mut self, slot: i64, item: impl FnOnce() -> T) {
        let ahead = usize::try_from(slot - self.next).expect("nothing is scheduled in the past");
        loop {
            match self.slots.get_mut(ahead) {
                Some(Slot { filling, .. }) if filling.len() < filling.capacity() => {
                    filling.push(item());
                    return prefetch(filling.as_ptr_range().end, 1);
                }
                _ => self.make_room(ahead),
            }
        }
    }

    #[cold]
    fn make_room(&mut self, ahead: usize) {
        if ahead >= self.slots.len() {
            self.slots.resize_with(ahead + 1, || Slot { filling: Vec::new(), full: Vec::new() });
        }
        let fresh = self.spare.pop().unwrap_or_else(|| Vec::with_capacity(self.chunk_len));
        let slot = &mut self.slots[ahead];
        let full = std::mem::replace(&mut slot.filling, fresh);
        if !full.is_empty() {
            slot.full.push(full);
        }
    }

    /// The next slot's items in the order of their pushing, in chunks to be given back to `recycle`.
    pub fn pop(&mut self) -> Vec<Vec<T>> {
        self.next += 1;
        let Some(Slot { filling, mut full }) = self.slots.pop_front() else { return Vec::new() };
        if !filling.is_empty() {
            full.push(filling);
        }
        full
    }

    pub fn recycle(&mut self, mut chunk: Vec<T>) {
        if self.spare.len() < SPARE_PER_CHUNK_ITEM * self.chunk_len {
            chunk.clear();
            self.spare.push(chunk);
        }
    }
}

/// Starts loading the memory of `count` items.
#[inline(always)]
fn prefetch<T>(items: *const T, count: usize) {
    let lines = (count * size_of::<T>()).div_ceil(CACHE_LINE_BYTES);
    (0..lines).for_each(|line| prefetch_far(items.cast::<u8>().wrapping_add(line * CACHE_LINE_BYTES)));
}

/// Starts loading the chunk after the one at `index`, which was filled too long ago to be in the cache.
pub fn prefetch_next<T>(chunks: &[Vec<T>], index: usize) {
    if let Some(next) = chunks.get(index + 1) {
        prefetch(next.as_ptr(), next.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_calendar_does_not_keep_the_memory_of_its_largest_burst() {
        let mut calendar = Calendar::new(0, 4);
        let spare_after = [10_000, 100_000].map(|items| {
            (0..items).for_each(|item| calendar.push(calendar.next_slot(), || item));
            calendar.pop().into_iter().for_each(|chunk| calendar.recycle(chunk));
            calendar.spare.len()
        });
        assert_eq!(spare_after[0], spare_after[1]);
    }
}
