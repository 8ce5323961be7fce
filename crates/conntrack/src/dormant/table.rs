//! Dormant connections of both IP versions, held as the bytes in which they are stored.

use crosstap_tcp::STATE_VERSION;

use crate::cpu::prefetch;
use crate::hash::KeyHasher;
use crate::table::entry::allocated_bytes;
use crate::table::index::{Hashes, Index};

/// Set beside the sibling id.
const IS_V6: u8 = 0x80;
/// In place of the time at which an entry was stored.
pub(crate) const UNSTORED: u64 = u64::MAX;

pub(crate) struct DormantEntry {
    /// Its sibling id and IP version, its key, its exposure, the version of its state, and that state.
    bytes: Box<[u8]>,
    pub last_seen_us: u64,
    /// The horizon of the latest delta that holds it.
    pub stored_us: u64,
}

impl DormantEntry {
    /// Starts an entry's bytes afresh. Its state comes next.
    pub fn begin<const N: usize>(key: &[u8; N], sibling_id: u8, exposed_since_us: u64, out: &mut Vec<u8>) {
        out.clear();
        out.push(sibling_id | if N > 12 { IS_V6 } else { 0 });
        out.extend_from_slice(key);
        out.extend_from_slice(&exposed_since_us.to_le_bytes());
        out.push(STATE_VERSION);
    }

    pub fn new(bytes: &[u8], last_seen_us: u64) -> DormantEntry {
        DormantEntry { bytes: bytes.into(), last_seen_us, stored_us: UNSTORED }
    }

    /// The length of the name with which `bytes` start.
    pub fn name_len(bytes: &[u8]) -> usize {
        1 + if bytes.first().is_some_and(|head| head & IS_V6 != 0) { 36 } else { 12 }
    }

    /// Whether stored bytes hold all that comes before the state.
    pub fn is_whole(bytes: &[u8]) -> bool {
        bytes.len() > DormantEntry::name_len(bytes) + size_of::<u64>()
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Its sibling id and key. With the time of its last packet, that names it in deltas.
    pub fn name(&self) -> &[u8] {
        &self.bytes[..DormantEntry::name_len(&self.bytes)]
    }

    pub fn hash(&self, hasher: &KeyHasher) -> u64 {
        match <&[u8; 12]>::try_from(&self.name()[1..]) {
            Ok(v4) => hasher.hash(v4),
            Err(_) => hasher.hash::<36>(self.name()[1..].try_into().expect("a key is IPv4 or IPv6")),
        }
    }

    pub fn exposed_since_us(&self) -> u64 {
        u64::from_le_bytes(*self.bytes[self.name().len()..].first_chunk().expect("it is whole"))
    }

    /// Its state, after the version that it is in.
    pub fn state(&self) -> (u8, &[u8]) {
        let rest = &self.bytes[self.name().len() + size_of::<u64>()..];
        (rest[0], &rest[1..])
    }

    fn heap_bytes(&self) -> usize {
        allocated_bytes(self.bytes.len())
    }
}

#[derive(Default)]
pub(crate) struct DormantTable {
    entries: Vec<DormantEntry>,
    index: Index,
    heap_bytes: usize,
    /// It holds nothing that was last seen before this.
    forgotten_before_us: u64,
    pub changes: Changes,
}

/// What has happened since the last delta.
#[derive(Default)]
pub(crate) struct Changes {
    pub added_bytes: usize,
    /// The name and the last packet's time of each stored entry that has resumed.
    pub resumed: Vec<u8>,
    /// Every stored entry that was last seen before this has been evicted.
    pub evicted_before_us: u64,
}

impl DormantTable {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn entries(&self) -> &[DormantEntry] {
        &self.entries
    }

    pub fn entries_mut(&mut self) -> &mut [DormantEntry] {
        &mut self.entries
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<DormantEntry>()
            + self.heap_bytes
            + self.index.memory_bytes()
            + self.changes.resumed.capacity()
    }

    /// False if it holds no key with this hash. It reads only the index.
    #[inline]
    pub fn may_hold(&self, hash: u64) -> bool {
        let mut found = false;
        self.index.candidates(hash, |_| found = true);
        found
    }

    pub fn find<'a>(&'a self, key: &[u8], hash: u64, mut visit: impl FnMut(u32, &'a DormantEntry)) {
        self.index.candidates(hash, |slot| {
            let entry = &self.entries[slot as usize];
            if entry.name()[1..] == *key {
                visit(slot, entry);
            }
        });
    }

    pub fn insert(&mut self, hash: u64, entry: DormantEntry, hasher: &KeyHasher) {
        self.index.insert(hash, self.entries.len() as u32, &(&self.entries[..], hasher));
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(self.entries.len() / 8 + 1);
        }
        self.heap_bytes += entry.heap_bytes();
        self.changes.added_bytes += if entry.stored_us == UNSTORED { entry.bytes.len() } else { 0 };
        self.entries.push(entry);
    }

    /// Takes out an entry that has resumed.
    pub fn remove(&mut self, hash: u64, slot: u32, hasher: &KeyHasher) -> DormantEntry {
        let entry = self.swap_remove(hash, slot, hasher);
        if entry.stored_us != UNSTORED {
            let resumed = &mut self.changes.resumed;
            let needed = entry.name().len() + size_of::<u64>();
            if resumed.capacity() - resumed.len() < needed {
                resumed.reserve_exact(resumed.len() / 8 + needed);
            }
            resumed.extend_from_slice(entry.name());
            resumed.extend_from_slice(&entry.last_seen_us.to_le_bytes());
        }
        entry
    }

    #[inline]
    pub fn forget_before(&mut self, time_us: u64, hasher: &KeyHasher) {
        if time_us > self.forgotten_before_us {
            self.forgotten_before_us = time_us;
            self.remove_if(|entry| entry.last_seen_us < time_us, hasher, |_| {});
            if self.entries.len() <= self.entries.capacity() / 4 * 3 {
                self.entries.shrink_to_fit();
            }
        }
    }

    /// Evicts the longest silent entries, for about `bytes`. It is not empty.
    pub fn evict(&mut self, bytes: usize, hasher: &KeyHasher, evicted: impl FnMut(&DormantEntry)) {
        let count = bytes.div_ceil(self.memory_bytes() / self.len()).clamp(1, self.len());
        let mut times_us: Vec<u64> = self.entries.iter().map(|entry| entry.last_seen_us).collect();
        let newest_us = *times_us.select_nth_unstable(count - 1).1;
        self.remove_if(|entry| entry.last_seen_us <= newest_us, hasher, evicted);
        self.changes.evicted_before_us = self.changes.evicted_before_us.max(newest_us.saturating_add(1));
        self.entries.shrink_to_fit();
    }

    fn remove_if(
        &mut self,
        leaves: impl Fn(&DormantEntry) -> bool,
        hasher: &KeyHasher,
        mut removed: impl FnMut(&DormantEntry),
    ) {
        for slot in (0..self.entries.len()).rev() {
            if leaves(&self.entries[slot]) {
                removed(&self.swap_remove(self.entries[slot].hash(hasher), slot as u32, hasher));
            }
        }
        self.index.shrink(&(&self.entries[..], hasher));
    }

    fn swap_remove(&mut self, hash: u64, slot: u32, hasher: &KeyHasher) -> DormantEntry {
        self.index.remove(hash, slot);
        let entry = self.entries.swap_remove(slot as usize);
        if let Some(moved) = self.entries.get(slot as usize) {
            self.index.replace(moved.hash(hasher), self.entries.len() as u32, slot);
        }
        self.heap_bytes -= entry.heap_bytes();
        entry
    }
}

impl Hashes for (&[DormantEntry], &KeyHasher) {
    fn prefetch(&self, slot: u32) {
        prefetch(&self.0[slot as usize].bytes[0]);
    }

    fn hash_of(&self, slot: u32) -> u64 {
        self.0[slot as usize].hash(self.1)
    }
}
