//! A queue of things due in the future, in slots of equal length.

use std::ops::Range;

use crosstap_packet::prefetch_far;

/// A busier tap has longer chunks, and needs more of them in reserve. To keep all would hold on to the memory of the
/// largest burst so far, which grows for as long as the traffic lasts.
const SPARE_PER_CHUNK_ITEM: usize = 64;
/// A push fetches the memory of the item this much further on in its chunk.
const PREFETCH_ITEMS: usize = 3;

/// Slots are made of equal chunks. None is ever copied to grow, and the next to be filled is
/// the last that was emptied, which is still in the processor's cache.
pub struct Calendar<T> {
    /// Each slot's last chunk, at the slot's number modulo the length, which is a power of two.
    filling: Vec<Vec<T>>,
    /// Its other chunks, likewise.
    full: Vec<Vec<Vec<T>>>,
    /// The number of the slot at the front.
    next: i64,
    chunk_len: usize,
    spare: Vec<Vec<T>>,
}

impl<T> Calendar<T> {
    pub fn new(first_slot: i64, chunk_len: usize) -> Calendar<T> {
        Calendar {
            filling: vec![Vec::new()],
            full: vec![Vec::new()],
            next: first_slot,
            chunk_len,
            spare: Vec::new(),
        }
    }

    /// The slot that `pop` empties next.
    pub fn next_slot(&self) -> i64 {
        self.next
    }

    /// The item is made once there is room, so that it is written straight to its place.
    #[inline(always)]
    pub fn push(&mut self, slot: i64, item: impl FnOnce() -> T) {
        let has_room = |chunk: &Vec<T>| chunk.len() != chunk.capacity();
        while (slot - self.next) as usize >= self.filling.len() || !has_room(&self.filling[self.place(slot)])
        {
            self.make_room(slot);
        }
        let place = self.place(slot);
        let chunk = &mut self.filling[place];
        prefetch_far(chunk.as_ptr().wrapping_add(chunk.len() + PREFETCH_ITEMS));
        chunk.push(item());
    }

    #[inline(always)]
    fn place(&self, slot: i64) -> usize {
        slot as usize & (self.filling.len() - 1)
    }

    #[cold]
    #[inline(never)]
    fn make_room(&mut self, slot: i64) {
        let ahead = usize::try_from(slot - self.next).expect("nothing is scheduled in the past");
        if ahead >= self.filling.len() {
            return self.double();
        }
        let fresh = self.spare.pop().unwrap_or_else(|| Vec::with_capacity(self.chunk_len));
        let place = self.place(slot);
        let full = std::mem::replace(&mut self.filling[place], fresh);
        if !full.is_empty() {
            self.full[place].push(full);
        }
    }

    /// Reaches twice as far into the future.
    fn double(&mut self) {
        let len = self.filling.len();
        self.filling.resize_with(2 * len, Vec::new);
        self.full.resize_with(2 * len, Vec::new);
        for slot in self.next..self.next + len as i64 {
            let place = self.place(slot);
            self.filling.swap(place % len, place);
            self.full.swap(place % len, place);
        }
    }

    /// The next slot's items in the order of their pushing, in chunks to be given back to `recycle`.
    pub fn pop(&mut self) -> Vec<Vec<T>> {
        let place = self.place(self.next);
        self.next += 1;
        let mut chunks = std::mem::take(&mut self.full[place]);
        chunks.extend(Some(std::mem::take(&mut self.filling[place])).filter(|last| !last.is_empty()));
        chunks
    }

    /// Where the next slot's items lie in memory.
    pub fn next_addresses(&self) -> Vec<Range<usize>> {
        let place = self.place(self.next);
        let chunks = self.full[place].iter().chain([&self.filling[place]]);
        chunks.map(|chunk| chunk.as_ptr_range()).map(|items| items.start.addr()..items.end.addr()).collect()
    }

    pub fn recycle(&mut self, mut chunk: Vec<T>) {
        if self.spare.len() < SPARE_PER_CHUNK_ITEM * self.chunk_len {
            chunk.clear();
            self.spare.push(chunk);
        }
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
