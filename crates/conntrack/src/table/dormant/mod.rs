//! Dormant connections of both IP versions, packed end to end in small pages.
//!
//! A page's entries fell silent together, so they are also stored and forgotten together.

pub(crate) mod entry;

use crosstap_timing::{CaptureTime, MICROSECOND};

use self::entry::DormantEntry;
use crate::cpu::prefetch;
use crate::table::entry::allocated_bytes;
use crate::table::hash::KeyHasher;
use crate::table::index::{Hashes, Index};

/// A slot is a page's number and an offset of this many bits. Only a page's first entry may end beyond that.
const OFFSET_BITS: u32 = 12;
const PAGE_BYTES: usize = 1 << OFFSET_BITS;
/// It leaves room for an entry and a tombstone.
const MAX_PAGES: usize = (1 << (u32::BITS - OFFSET_BITS)) - 2;
/// A page is packed anew when one part in this many belongs to entries that have resumed.
const GONE_SHARE: usize = 4;
/// The most entries on one key, with its tombstone. Every segment that begins a record there reads the numbers of all.
const MAX_PER_KEY: usize = 32;

#[derive(Default)]
pub(crate) struct DormantTable {
    pages: Vec<DormantPage>,
    index: Index,
    len: usize,
    heap_bytes: usize,
    /// It holds nothing that was last seen before this.
    forgotten_before: CaptureTime,
    pub changes: Changes,
}

struct DormantPage {
    bytes: Vec<u8>,
    gone_bytes: usize,
    /// No entry was last seen before this.
    earliest: CaptureTime,
    /// The horizon of the latest delta that holds its entries.
    stored: Option<CaptureTime>,
}

/// What has happened since the last delta.
#[derive(Default)]
pub(crate) struct Changes {
    pub added_bytes: usize,
    /// The names of the stored entries that have resumed or were dropped.
    pub resumed: Vec<u8>,
    /// Every stored entry that was last seen before this has been evicted.
    pub evicted_before: CaptureTime,
}

impl DormantPage {
    /// Those that are not gone, with their offsets.
    fn entries(&self) -> impl Iterator<Item = (usize, DormantEntry<'_>)> {
        let mut rest = &self.bytes[..];
        let all =
            std::iter::from_fn(move || Some((self.bytes.len() - rest.len(), DormantEntry::take(&mut rest)?)));
        all.filter(|(_, entry)| !entry.is_gone())
    }

    fn heap_bytes(&self) -> usize {
        allocated_bytes(self.bytes.capacity())
    }
}

fn slot(page: usize, offset: usize) -> u32 {
    u32::try_from(page << OFFSET_BITS | offset).expect("a full table is evicted from")
}

fn locate(slot: u32) -> (usize, usize) {
    (slot as usize >> OFFSET_BITS, slot as usize % PAGE_BYTES)
}

fn entry_at(pages: &[DormantPage], slot: u32) -> DormantEntry<'_> {
    let (page, offset) = locate(slot);
    DormantEntry::take(&mut &pages[page].bytes[offset..]).expect("an entry starts at every slot")
}

impl DormantTable {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn entries(&self) -> impl Iterator<Item = DormantEntry<'_>> {
        self.pages.iter().flat_map(DormantPage::entries).map(|(_, entry)| entry)
    }

    /// Whether the table's slots are nearly used up, which takes at most 4 GiB.
    pub fn is_full(&self) -> bool {
        self.pages.len() >= MAX_PAGES
    }

    pub fn page_bytes(&self) -> usize {
        self.heap_bytes
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.pages.capacity() * size_of::<DormantPage>()
            + self.heap_bytes
            + self.index.memory_bytes()
            + self.changes.resumed.capacity()
    }

    /// False if it holds no key with this hash. It reads only the index.
    #[inline(always)]
    pub fn may_hold(&self, hash: u64) -> bool {
        let mut found = false;
        self.index.candidates(hash, |_| found = true);
        found
    }

    pub fn holds(&self, key: &[u8], hash: u64) -> bool {
        let mut found = false;
        self.find(key, hash, |_, _| found = true);
        found
    }

    pub fn find<'a>(&'a self, key: &[u8], hash: u64, mut visit: impl FnMut(u32, DormantEntry<'a>)) {
        self.index.candidates(hash, |slot| {
            let entry = entry_at(&self.pages, slot);
            if entry.key() == key {
                visit(slot, entry);
            }
        });
    }

    /// `stored` is the horizon of the delta that holds the entry, if one does.
    pub fn insert(&mut self, entry: DormantEntry, stored: Option<CaptureTime>, hasher: &KeyHasher) {
        let len = entry.bytes.len();
        let has_room = |page: &DormantPage| page.stored == stored && page.bytes.len() + len <= PAGE_BYTES;
        if !self.pages.last().is_some_and(has_room) {
            if self.pages.len() == self.pages.capacity() {
                self.pages.reserve_exact(self.pages.len() / 8 + 1);
            }
            self.pages.push(DormantPage {
                bytes: Vec::new(),
                gone_bytes: 0,
                earliest: CaptureTime::MAX,
                stored,
            });
        }
        let number = self.pages.len() - 1;
        let offset = self.pages[number].bytes.len();
        self.index.insert(entry.hash(hasher), slot(number, offset), &(&self.pages[..], hasher));
        self.edit_page(number, |page| {
            if offset + len > page.bytes.capacity() {
                page.bytes.reserve_exact(len.max(offset.min(PAGE_BYTES - offset)));
            }
            page.bytes.extend_from_slice(entry.bytes);
            page.earliest = page.earliest.min(entry.last_seen());
        });
        self.len += 1;
        self.changes.added_bytes += if stored.is_none() { len } else { 0 };
    }

    /// Drops the oldest entries of a key that is full, and leaves a tombstone for the newest of them.
    pub fn limit_key(&mut self, key: &[u8], hash: u64, hasher: &KeyHasher) {
        loop {
            let (mut count, mut oldest) = (0, None::<(u32, DormantEntry)>);
            self.find(key, hash, |slot, entry| {
                count += 1;
                if oldest.is_none_or(|(_, oldest)| entry.age_order() < oldest.age_order()) {
                    oldest = Some((slot, entry));
                }
            });
            let Some((slot, oldest)) = oldest.filter(|_| count >= MAX_PER_KEY) else { return };
            let tombstone = oldest.tombstone();
            self.remove(hash, slot, hasher);
            if count == MAX_PER_KEY {
                let tombstone = DormantEntry::take(&mut &tombstone[..]).expect("it was just written");
                return self.insert(tombstone, None, hasher);
            }
        }
    }

    /// Takes out an entry that has resumed or is dropped.
    pub fn remove(&mut self, hash: u64, slot: u32, hasher: &KeyHasher) {
        let (number, offset) = locate(slot);
        let DormantEntry { bytes, name, .. } = entry_at(&self.pages, slot);
        if self.pages[number].stored.is_some() {
            let resumed = &mut self.changes.resumed;
            if resumed.capacity() - resumed.len() < name.len() {
                resumed.reserve_exact(resumed.len() / 8 + name.len());
            }
            resumed.extend_from_slice(name);
        }
        let len = bytes.len();
        let page = &mut self.pages[number];
        DormantEntry::mark_gone(&mut page.bytes[offset..]);
        page.gone_bytes += len;
        self.index.remove(hash, slot);
        self.len -= 1;
        if page.gone_bytes * GONE_SHARE >= page.bytes.len() {
            self.repack(number, hasher, |_| true);
        }
    }

    /// Appends the entries that no delta from `needed_from` on holds, for the delta at `horizon`.
    pub fn store_due(&mut self, needed_from: CaptureTime, horizon: CaptureTime, out: &mut Vec<u8>) {
        for number in 0..self.pages.len() {
            if self.pages[number].stored.is_none_or(|stored| stored < needed_from) {
                self.edit_page(number, |page| {
                    match page.gone_bytes {
                        0 => out.extend_from_slice(&page.bytes),
                        _ => page.entries().for_each(|(_, entry)| out.extend_from_slice(entry.bytes)),
                    }
                    page.stored = Some(horizon);
                    // Nothing will be added to it any more.
                    page.bytes.shrink_to_fit();
                });
            }
        }
    }

    #[inline]
    pub fn forget_before(&mut self, time: CaptureTime, hasher: &KeyHasher) {
        if time > self.forgotten_before {
            self.forgotten_before = time;
            self.remove_before(time, hasher, |_| {});
        }
    }

    /// Evicts the longest silent entries, for about `bytes`. It is not empty.
    pub fn evict(&mut self, bytes: usize, hasher: &KeyHasher, evicted: impl FnMut(DormantEntry)) {
        let count = bytes.div_ceil(self.memory_bytes() / self.len).clamp(1, self.len);
        let mut times: Vec<CaptureTime> = self.entries().map(|entry| entry.last_seen()).collect();
        let before = times.select_nth_unstable(count - 1).1.saturating_add(MICROSECOND);
        self.remove_before(before, hasher, evicted);
        self.changes.evicted_before = self.changes.evicted_before.max(before);
    }

    fn remove_before(
        &mut self,
        time: CaptureTime,
        hasher: &KeyHasher,
        mut removed: impl FnMut(DormantEntry),
    ) {
        for number in (0..self.pages.len()).rev() {
            if self.pages[number].earliest < time {
                self.repack(number, hasher, |entry| {
                    let stays = entry.last_seen() >= time;
                    if !stays {
                        removed(entry);
                    }
                    stays
                });
            }
        }
        self.index.shrink(&(&self.pages[..], hasher));
        self.pages.shrink_to_fit();
    }

    /// Packs the entries of a page that stay. If none does, the last page takes its number.
    fn repack(&mut self, number: usize, hasher: &KeyHasher, mut stays: impl FnMut(DormantEntry) -> bool) {
        let (mut bytes, mut earliest) =
            (Vec::with_capacity(self.pages[number].bytes.len()), CaptureTime::MAX);
        for (offset, entry) in self.pages[number].entries() {
            if !stays(entry) {
                self.index.remove(entry.hash(hasher), slot(number, offset));
                self.len -= 1;
                continue;
            }
            if offset != bytes.len() {
                self.index.replace(entry.hash(hasher), slot(number, offset), slot(number, bytes.len()));
            }
            bytes.extend_from_slice(entry.bytes);
            earliest = earliest.min(entry.last_seen());
        }
        bytes.shrink_to_fit();
        self.edit_page(number, |page| {
            *page = DormantPage { bytes, gone_bytes: 0, earliest, stored: page.stored }
        });
        if self.pages[number].bytes.is_empty() {
            self.pages.swap_remove(number);
            for (offset, entry) in self.pages.get(number).into_iter().flat_map(DormantPage::entries) {
                self.index.replace(entry.hash(hasher), slot(self.pages.len(), offset), slot(number, offset));
            }
        }
    }

    fn edit_page(&mut self, number: usize, edit: impl FnOnce(&mut DormantPage)) {
        let page = &mut self.pages[number];
        self.heap_bytes -= page.heap_bytes();
        edit(page);
        self.heap_bytes += page.heap_bytes();
    }
}

impl Hashes for (&[DormantPage], &KeyHasher) {
    fn prefetch(&self, slot: u32) {
        let (page, offset) = locate(slot);
        prefetch(&self.0[page].bytes[offset]);
    }

    fn hash_of(&self, slot: u32) -> u64 {
        entry_at(self.0, slot).hash(self.1)
    }
}
