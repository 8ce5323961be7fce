//! A list of recent packets in which a search takes few steps, however long it is.

use std::collections::vec_deque::{Iter, IterMut};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use crate::stored::{StateReader, Stored};

/// No search covers more packets than this. A longer list has an index.
const MAX_SEARCHED: usize = 256;
/// B-tree nodes can be half empty.
const INDEX_ENTRY_BYTES: usize = 2 * size_of::<(RecentKey, usize)>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RecentKey {
    pub vantage: u8,
    pub seq: u32,
    pub hash: u32,
}

/// A packet that can be listed.
pub(super) trait Keyed {
    fn key(&self) -> RecentKey;
}

#[derive(Clone, Debug)]
pub(super) struct RecentPackets<P> {
    list: VecDeque<P>,
    /// Made from the list when it is needed, and not stored.
    index: Option<Box<KeyIndex>>,
}

#[derive(Clone, Debug)]
struct KeyIndex {
    /// The number of each key's newest packet. They count up from the oldest one's, which is `first`.
    numbers: BTreeMap<RecentKey, usize>,
    first: usize,
}

impl<P> Default for RecentPackets<P> {
    fn default() -> Self {
        RecentPackets { list: VecDeque::new(), index: None }
    }
}

impl<P: Keyed> RecentPackets<P> {
    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn front(&self) -> Option<&P> {
        self.list.front()
    }

    pub fn iter(&self) -> Iter<'_, P> {
        self.list.iter()
    }

    /// The caller must not change a packet's key, here or through a search, since the index holds the keys.
    pub fn iter_mut(&mut self) -> IterMut<'_, P> {
        self.list.iter_mut()
    }

    pub fn heap_bytes(&self) -> usize {
        self.list.capacity() * size_of::<P>()
            + self.index.as_ref().map_or(0, |index| index.numbers.len() * INDEX_ENTRY_BYTES)
    }

    pub fn push_back(&mut self, packet: P) {
        if let Some(index) = &mut self.index {
            index.numbers.insert(packet.key(), index.first + self.list.len());
        }
        self.list.push_back(packet);
    }

    pub fn pop_front(&mut self) {
        let oldest = self.list.pop_front();
        self.index.take_if(|_| self.list.len() < MAX_SEARCHED / 2);
        if let (Some(oldest), Some(index)) = (oldest, &mut self.index) {
            if index.numbers[&oldest.key()] == index.first {
                index.numbers.remove(&oldest.key());
            }
            index.first += 1;
        }
    }

    /// The packets among which to look for a key: all of a short list, and else the newest that has it.
    pub fn like(&mut self, key: RecentKey) -> IterMut<'_, P> {
        self.search(|index| index.numbers.get(&key).map(|number| number - index.first).map(|at| at..at + 1))
    }

    /// The packets among which to look for the bytes from a key's `seq` on: all of a short list, and else the
    /// neighbours of the one that begins last before them.
    pub fn around(&mut self, key: RecentKey) -> IterMut<'_, P> {
        let up_to = |seq| RecentKey { seq: 0, hash: 0, ..key }..=RecentKey { seq, hash: u32::MAX, ..key };
        self.search(|index| {
            let last_up_to = |seq| index.numbers.range(up_to(seq)).next_back();
            // Sequence numbers wrap.
            let (_, number) = last_up_to(key.seq).or_else(|| last_up_to(u32::MAX))?;
            let from = (number - index.first).saturating_sub(MAX_SEARCHED / 2);
            Some(from..from + MAX_SEARCHED)
        })
    }

    fn search(&mut self, find: impl FnOnce(&KeyIndex) -> Option<Range<usize>>) -> IterMut<'_, P> {
        let len = self.list.len();
        if len <= MAX_SEARCHED {
            return self.list.iter_mut();
        }
        let index = self.index.get_or_insert_with(|| {
            let mut numbers = BTreeMap::new();
            numbers.extend(self.list.iter().map(P::key).zip(0..));
            Box::new(KeyIndex { numbers, first: 0 })
        });
        let found = find(index).unwrap_or(0..0);
        self.list.range_mut(found.start..found.end.min(len))
    }
}

impl<P: PartialEq> PartialEq for RecentPackets<P> {
    fn eq(&self, other: &Self) -> bool {
        self.list == other.list
    }
}

impl<P: Eq> Eq for RecentPackets<P> {}

impl<P: Stored> Stored for RecentPackets<P> {
    fn put(&self, out: &mut Vec<u8>) {
        self.list.put(out);
    }

    fn get(input: &mut StateReader) -> Option<Self> {
        Some(RecentPackets { list: Stored::get(input)?, index: None })
    }
}
