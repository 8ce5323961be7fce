//! A dense array of entries in small pages.
//!
//! Removal moves the last entry into the hole, so memory follows the number of entries both ways and
//! nothing is ever copied to grow. There are no timers or LRU links: each page knows a lower bound of
//! its entries' last packet times, and expiry and eviction read only the pages that can be due.

use std::ops::Range;

use crosstap_timing::CaptureTime;

use crate::cpu::{prefetch, set_bits};
use crate::table::entry::{Entry, EvictionRank, Tracked, allocated_bytes};

pub(crate) struct Table<const N: usize, S> {
    pages: Vec<TablePage<N, S>>,
    len: usize,
    changed: usize,
    heap_bytes: usize,
    /// The share of `heap_bytes` and of the pages that strays take.
    stray_bytes: usize,
    /// No entry was last seen before this.
    earliest: CaptureTime,
}

struct TablePage<const N: usize, S> {
    entries: Vec<Entry<N, S>>,
    /// No entry of each rank was last seen before this.
    earliest: [CaptureTime; EvictionRank::COUNT],
    /// One bit per entry that changed since the last delta.
    changed: u64,
    /// One bit per entry that has had patches since a delta last held it whole. It is not `changed` by those.
    patched: u64,
}

/// An entry that is about to expire or be evicted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Leaver {
    pub last_seen: CaptureTime,
    pub slot: u32,
}

impl<const N: usize, S> Default for Table<N, S> {
    fn default() -> Self {
        Table {
            pages: Vec::new(),
            len: 0,
            changed: 0,
            heap_bytes: 0,
            stray_bytes: 0,
            earliest: CaptureTime::MAX,
        }
    }
}

impl<const N: usize, S: Tracked> Table<N, S> {
    pub const ENTRY_BYTES: usize = size_of::<Entry<N, S>>();
    const PAGE_BYTES: usize = page_bytes(Self::ENTRY_BYTES);
    /// Entries per page.
    const PAGE: usize = Self::PAGE_BYTES / Self::ENTRY_BYTES;

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn changed(&self) -> usize {
        self.changed
    }

    #[inline]
    pub fn is_changed(&self, slot: u32) -> bool {
        let (page, at) = Self::locate(slot);
        self.pages[page].changed >> at & 1 == 1
    }

    /// Notes that patches hold all of an entry's changes.
    #[inline]
    pub fn mark_patched(&mut self, slot: u32) {
        let (page, at) = Self::locate(slot);
        let page = &mut self.pages[page];
        self.changed -= usize::from(replace_bit(&mut page.changed, at, false));
        page.patched |= 1 << at;
    }

    /// Makes every patched entry count as changed.
    pub fn end_patches(&mut self) {
        for page in &mut self.pages {
            self.changed += (page.patched & !page.changed).count_ones() as usize;
            page.changed |= std::mem::take(&mut page.patched);
        }
    }

    /// Makes every entry count as changed.
    pub fn forget_stored(&mut self) {
        for page in &mut self.pages {
            page.changed = u64::MAX.unbounded_shr(u64::BITS - page.entries.len() as u32);
        }
        self.changed = self.len;
    }

    pub fn earliest(&self) -> CaptureTime {
        self.earliest
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.pages.len() * allocated_bytes(Self::PAGE_BYTES)
            + self.pages.capacity() * size_of::<TablePage<N, S>>()
            + self.heap_bytes
    }

    pub fn stray_bytes(&self) -> usize {
        self.stray_bytes
    }

    #[inline]
    fn stray_bytes_of(entry: &Entry<N, S>) -> usize {
        if entry.conn.is_stray() { Self::ENTRY_BYTES + entry.conn.heap_bytes() } else { 0 }
    }

    /// The slot that the next entry will get.
    #[inline]
    pub fn next_slot(&self) -> u32 {
        S::FIRST_SLOT + self.len as u32
    }

    #[inline]
    pub fn get(&self, slot: u32) -> &Entry<N, S> {
        let (page, at) = Self::locate(slot);
        &self.pages[page].entries[at]
    }

    #[inline]
    pub fn try_get(&self, slot: u32) -> Option<&Entry<N, S>> {
        let (page, at) = Self::locate(slot);
        self.pages.get(page)?.entries.get(at)
    }

    /// Starts loading the header of a slot's page.
    #[inline]
    pub fn prefetch_page(&self, slot: u32) {
        if let Some(page) = self.pages.get(Self::locate(slot).0) {
            prefetch(page);
        }
    }

    /// Changes an entry, marks it for the next delta, and updates its page's time bounds.
    #[inline]
    pub fn update<R>(&mut self, slot: u32, change: impl FnOnce(&mut Entry<N, S>) -> R) -> R {
        let (page, at) = Self::locate(slot);
        let page = &mut self.pages[page];
        let entry = &mut page.entries[at];
        self.heap_bytes -= entry.conn.heap_bytes();
        self.stray_bytes -= Self::stray_bytes_of(entry);
        let result = change(entry);
        self.stray_bytes += Self::stray_bytes_of(entry);
        self.heap_bytes += entry.conn.heap_bytes();
        self.changed += usize::from(page.changed >> at & 1 == 0);
        page.changed |= 1 << at;
        page.lower_bound_to(at);
        result
    }

    /// As [`update`](Self::update), for a change that keeps the entry's rank and heap size. Its last packet
    /// time only grows, so the page's bounds still hold.
    #[inline]
    pub fn update_same_rank<R>(&mut self, slot: u32, change: impl FnOnce(&mut S) -> R) -> R {
        let (page, at) = Self::locate(slot);
        let page = &mut self.pages[page];
        self.changed += usize::from(page.changed >> at & 1 == 0);
        page.changed |= 1 << at;
        let conn = &mut page.entries[at].conn;
        let before = cfg!(debug_assertions).then(|| (conn.rank(), conn.heap_bytes()));
        let result = change(conn);
        debug_assert_eq!(before, Some((conn.rank(), conn.heap_bytes())));
        result
    }

    #[inline]
    pub fn push(&mut self, entry: Entry<N, S>) {
        let at = self.len % Self::PAGE;
        if at == 0 {
            self.add_page();
        }
        self.heap_bytes += entry.conn.heap_bytes();
        self.stray_bytes += Self::stray_bytes_of(&entry);
        self.earliest = self.earliest.min(entry.conn.last_seen());
        let page = &mut self.pages[self.len / Self::PAGE];
        page.entries.push(entry);
        page.changed |= 1 << at;
        page.lower_bound_to(at);
        self.len += 1;
        self.changed += 1;
    }

    /// Takes an entry out. Unless it was the last, the entry from `next_slot()` now has its slot.
    #[inline]
    pub fn swap_remove(&mut self, slot: u32) -> Entry<N, S> {
        self.len -= 1;
        let (last_page, last_at) = (&mut self.pages[self.len / Self::PAGE], self.len % Self::PAGE);
        let mut entry = last_page.entries.pop().expect("no page is empty");
        let mut changed = replace_bit(&mut last_page.changed, last_at, false);
        let patched = replace_bit(&mut last_page.patched, last_at, false);
        if slot != self.next_slot() {
            let (page, at) = Self::locate(slot);
            let page = &mut self.pages[page];
            std::mem::swap(&mut page.entries[at], &mut entry);
            changed = replace_bit(&mut page.changed, at, changed);
            replace_bit(&mut page.patched, at, patched);
            page.lower_bound_to(at);
        }
        if last_at == 0 {
            self.drop_page();
        }
        self.changed -= usize::from(changed);
        self.heap_bytes -= entry.conn.heap_bytes();
        self.stray_bytes -= Self::stray_bytes_of(&entry);
        entry
    }

    /// Visits every entry, freeing the pages as it goes.
    pub fn drain(self, mut visit: impl FnMut(&Entry<N, S>)) {
        let mut pages = self.pages.into_iter();
        while let Some(page) = pages.next() {
            let mut ahead = pages.as_slice().iter().map(|page| &page.entries);
            ahead.next().into_iter().flatten().for_each(|entry| entry.conn.prefetch_heap());
            ahead.next().into_iter().flatten().for_each(prefetch);
            page.entries.iter().for_each(&mut visit);
        }
    }

    pub fn begin_expiry(&mut self) -> usize {
        self.earliest = CaptureTime::MAX;
        self.pages.len()
    }

    /// Lists the entries last seen before `cutoff` in the pages below `*pages`, highest slot first,
    /// until it has `limit`. The caller removes them in that order and calls again until `*pages` is zero,
    /// having started at what `begin_expiry` returned.
    pub fn list_expired(
        &mut self,
        cutoff: CaptureTime,
        pages: &mut usize,
        limit: usize,
        due: &mut Vec<Leaver>,
    ) {
        while *pages > 0 && due.len() < limit {
            *pages -= 1;
            if let Some(ahead) = pages.checked_sub(2).map(|ahead| &self.pages[ahead])
                && ahead.earliest() < cutoff
            {
                ahead.entries.iter().for_each(prefetch);
            }
            let page = &mut self.pages[*pages];
            if page.earliest() < cutoff {
                page.list_leaving(
                    |last_seen, _| last_seen < cutoff,
                    |last_seen, at| due.push(Leaver { last_seen, slot: Self::slot(*pages, at) }),
                );
            }
            self.earliest = self.earliest.min(page.earliest());
        }
    }

    /// Each page's lower bound for `rank`, leaving out pages known to have no such entry.
    pub fn bounds(&self, rank: EvictionRank) -> impl Iterator<Item = CaptureTime> {
        self.pages
            .iter()
            .map(move |page| page.earliest[rank as usize])
            .filter(|&bound| bound != CaptureTime::MAX)
    }

    /// Lists the entries of `rank` last seen during `times`; any seen earlier have been listed before.
    /// The caller removes each, or hands it to `keep`.
    pub fn list_silent(
        &mut self,
        rank: EvictionRank,
        times: Range<CaptureTime>,
        mut list: impl FnMut(Leaver),
    ) {
        for (number, page) in self.pages.iter_mut().enumerate() {
            if page.earliest[rank as usize] < times.end {
                page.list_leaving(
                    |last_seen, own_rank| last_seen < times.end && own_rank == rank,
                    |last_seen, at| {
                        if last_seen >= times.start {
                            list(Leaver { last_seen, slot: Self::slot(number, at) });
                        }
                    },
                );
            }
        }
    }

    /// Keeps an entry that `list_silent` listed.
    pub fn keep(&mut self, slot: u32) {
        let (page, at) = Self::locate(slot);
        self.pages[page].lower_bound_to(at);
    }

    /// Visits the changed entries. Each counts as unchanged from now on, unless `visit` returns true.
    pub fn take_changed(&mut self, mut visit: impl FnMut(&mut Entry<N, S>) -> bool) {
        const LOOK_AHEAD: usize = 2;
        if std::mem::take(&mut self.changed) == 0 {
            return;
        }
        for number in 0..self.pages.len() {
            if let Some(ahead) = self.pages.get(number + LOOK_AHEAD) {
                set_bits(ahead.changed).for_each(|at| prefetch(&ahead.entries[at]));
            }
            if let Some(next) = self.pages.get(number + 1) {
                set_bits(next.changed).for_each(|at| next.entries[at].conn.prefetch_heap());
            }
            let page = &mut self.pages[number];
            page.patched &= !page.changed;
            for at in set_bits(std::mem::take(&mut page.changed)) {
                let still_changed = visit(&mut page.entries[at]);
                page.changed |= u64::from(still_changed) << at;
                self.changed += usize::from(still_changed);
            }
        }
    }

    fn add_page(&mut self) {
        if self.pages.len() == self.pages.capacity() {
            self.pages.reserve_exact(self.pages.len() / 8 + 1);
        }
        self.pages.push(TablePage {
            entries: Vec::with_capacity(Self::PAGE),
            earliest: [CaptureTime::MAX; EvictionRank::COUNT],
            changed: 0,
            patched: 0,
        });
    }

    fn drop_page(&mut self) {
        self.pages.pop();
        if self.pages.len() <= self.pages.capacity() / 2 {
            self.pages.shrink_to_fit();
        }
    }

    #[inline]
    fn locate(slot: u32) -> (usize, usize) {
        let position = (slot - S::FIRST_SLOT) as usize;
        (position / Self::PAGE, position % Self::PAGE)
    }

    #[inline]
    fn slot(page: usize, at: usize) -> u32 {
        S::FIRST_SLOT + (page * Self::PAGE + at) as u32
    }
}

impl<const N: usize, S: Tracked> TablePage<N, S> {
    #[inline]
    fn earliest(&self) -> CaptureTime {
        self.earliest.into_iter().fold(CaptureTime::MAX, CaptureTime::min)
    }

    /// Lists the entries that `leave`, last first, and makes the bounds exact for the rest.
    #[inline]
    fn list_leaving(
        &mut self,
        leave: impl Fn(CaptureTime, EvictionRank) -> bool,
        mut list: impl FnMut(CaptureTime, usize),
    ) {
        let mut earliest = [CaptureTime::MAX; EvictionRank::COUNT];
        for (at, Entry { conn, .. }) in self.entries.iter().enumerate().rev() {
            let (last_seen, rank) = (conn.last_seen(), conn.rank());
            if leave(last_seen, rank) {
                list(last_seen, at);
            } else {
                earliest[rank as usize] = earliest[rank as usize].min(last_seen);
            }
        }
        self.earliest = earliest;
    }

    /// Makes the bounds hold for the entry at `at`.
    #[inline]
    fn lower_bound_to(&mut self, at: usize) {
        let conn = &self.entries[at].conn;
        let bound = &mut self.earliest[conn.rank() as usize];
        *bound = conn.last_seen().min(*bound);
    }
}

/// Returns what the bit was.
#[inline]
fn replace_bit(bits: &mut u64, at: usize, value: bool) -> bool {
    let was = *bits >> at & 1 == 1;
    *bits ^= u64::from(was != value) << at;
    was
}

/// Pages are small, so that four nearly empty ones fit the smallest budget. Of the sizes that
/// size-class allocators round to, this picks the one that wastes least.
const fn page_bytes(entry_bytes: usize) -> usize {
    const OVERHEAD: usize = allocated_bytes(size_of::<TablePage<0, ()>>());
    let (mut best, mut size) = (1024, 1536);
    while size <= 3584 && size / entry_bytes <= u64::BITS as usize {
        if size / entry_bytes * (best + OVERHEAD) > best / entry_bytes * (size + OVERHEAD) {
            best = size;
        }
        size += 512;
    }
    assert!(best >= entry_bytes && best / entry_bytes <= u64::BITS as usize);
    best
}
