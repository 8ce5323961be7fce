//! The keys that have had late packets.
//!
//! Those packets were analysed out of turn. So to the connections on such a key, and to no others, that time is like a gap
//! of the tap. It marks them with `tap_behind`, and also the pieces and retries that follow them.

use std::collections::BTreeMap;

use crosstap_packet::{FlowKey, TapId};
use crosstap_timing::CaptureTime;
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::bytes::{put, put_times, put_with_length, take, take_times, take_with_length};
use crate::table::hash::KeyHasher;

/// For each tap, the tracker's clock when it last had late packets from it.
type Lateness = SmallVec<[(TapId, CaptureTime); 1]>;

pub(crate) struct LateKeys {
    hasher: KeyHasher,
    by_hash: HashMap<u64, Lateness>,
    /// What holds for every key, since there was no room to tell them apart.
    of_all: Lateness,
    /// No time in either is later.
    latest: CaptureTime,
    /// When a delta last held all keys. Later ones hold only what was `added` since the one before.
    stored: Option<CaptureTime>,
    added: Vec<(TapId, CaptureTime, u64)>,
}

impl LateKeys {
    pub fn new(hasher: KeyHasher) -> LateKeys {
        let (by_hash, of_all, latest, stored, added) = Default::default();
        LateKeys { hasher, by_hash, of_all, latest, stored, added }
    }

    pub fn insert(&mut self, hash: u64, tap: TapId, clock: CaptureTime) {
        if add(self.by_hash.entry(hash).or_default(), tap, clock) {
            self.added.extend(self.stored.map(|_| (tap, clock, hash)));
        }
        self.latest = self.latest.max(clock);
    }

    /// False if no key has had late packets that bear on any time from `since` on.
    #[inline(always)]
    pub fn has_any(&self, since: CaptureTime) -> bool {
        self.latest > since
    }

    /// The taps whose late packets on `key` bear on some time from `since` on.
    pub fn taps(&self, key: &FlowKey, since: CaptureTime) -> impl Iterator<Item = TapId> + use<'_> {
        let hash = match key {
            FlowKey::V4(key) => self.hasher.hash(key),
            FlowKey::V6(key) => self.hasher.hash(key),
        };
        self.taps_by_hash(hash, since)
    }

    #[inline]
    pub fn taps_by_hash(&self, hash: u64, since: CaptureTime) -> impl Iterator<Item = TapId> {
        let own = self.has_any(since).then(|| self.by_hash.get(&hash)).flatten();
        let all = own.into_iter().flatten().chain(&self.of_all);
        all.filter(move |&&(_, clock)| clock > since).map(|&(tap, _)| tap)
    }

    /// Forgets the keys whose late packets all came `before` that time, unless they still `have_connections`.
    pub fn forget(&mut self, before: CaptureTime, have_connections: impl Fn(u64) -> bool) {
        self.by_hash.retain(|&hash, own| own.iter().any(|&(_, at)| at >= before) || have_connections(hash));
        self.by_hash.shrink_to_fit();
    }

    /// If the keys take more than `bytes`, it treats all keys alike.
    pub fn fit(&mut self, bytes: usize) {
        if self.memory_bytes() > bytes {
            for (tap, clock) in std::mem::take(&mut self.by_hash).into_values().flatten() {
                add(&mut self.of_all, tap, clock);
            }
            self.of_all.sort_unstable();
            (self.stored, self.added) = (None, Vec::new());
        }
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.by_hash.capacity() * (size_of::<(u64, Lateness)>() + 1)
            + self.added.capacity() * size_of::<(TapId, CaptureTime, u64)>()
    }

    fn is_due_whole(&self, needed_from: CaptureTime) -> bool {
        self.stored.is_none_or(|stored| stored < needed_from)
    }

    pub fn delta_bytes_estimate(&self, needed_from: CaptureTime) -> usize {
        let keys = if self.is_due_whole(needed_from) { self.by_hash.len() } else { self.added.len() };
        2 + size_of::<u64>() * (keys + 3 * self.of_all.len())
    }

    /// Appends its part of the delta at `horizon`, which makes those before `needed_from` needless: whether it is whole, and
    /// for each tap and time a list of hashes. An empty list stands for all keys.
    pub fn put(&mut self, needed_from: CaptureTime, horizon: CaptureTime, out: &mut Vec<u8>) {
        let (is_whole, mut keys) = (self.is_due_whole(needed_from), std::mem::take(&mut self.added));
        if is_whole {
            let all = self
                .by_hash
                .iter()
                .flat_map(|(&hash, own)| own.iter().map(move |&(tap, at)| (tap, at, hash)));
            (keys, self.stored) = (all.collect(), Some(horizon));
        }
        // The map's order differs from run to run, and a delta must not.
        keys.sort_unstable();
        let mut lists = BTreeMap::<_, Vec<u64>>::new();
        keys.into_iter().for_each(|(tap, clock, hash)| lists.entry((tap, clock)).or_default().push(hash));
        let of_all = self.of_all.iter().filter(|_| is_whole).map(|&own| (own, Vec::new()));
        out.push(is_whole.into());
        put_with_length(out, |out| {
            for ((tap, clock), hashes) in lists.into_iter().chain(of_all) {
                put(out, [tap.into()]);
                put_times(out, [clock]);
                put_with_length(out, |out| hashes.into_iter().for_each(|hash| put(out, [hash])));
            }
        });
    }

    /// Reads its part of the delta that was `taken` then. Deltas come newest first, and none before a whole one counts.
    pub fn load(&mut self, input: &mut &[u8], taken: CaptureTime) -> Option<()> {
        let (is_whole, lists) = (*input.split_off_first()? != 0, &mut take_with_length(input)?);
        if self.stored.is_some() {
            return Some(());
        }
        while !lists.is_empty() {
            let (tap, [clock]) = (take::<1>(lists)?[0].try_into().ok()?, take_times(lists)?);
            let hashes = take_with_length(lists)?.as_chunks().0;
            hashes.iter().for_each(|&hash| self.insert(u64::from_le_bytes(hash), tap, clock));
            if hashes.is_empty() {
                add(&mut self.of_all, tap, clock);
                self.latest = self.latest.max(clock);
            }
        }
        self.stored = is_whole.then_some(taken);
        Some(())
    }
}

/// Returns whether that is news.
fn add(lateness: &mut Lateness, tap: TapId, clock: CaptureTime) -> bool {
    match lateness.iter_mut().find(|(own, _)| *own == tap) {
        Some((_, known)) => std::mem::replace(known, clock.max(*known)) < clock,
        None => {
            lateness.push((tap, clock));
            true
        }
    }
}
