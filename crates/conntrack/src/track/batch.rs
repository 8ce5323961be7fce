//! Works through a batch's keys, and fetches each one's memory while the keys before it are analysed.

use crosstap_packet::batch::{BatchKey, RunSource, SegmentBatch};
use crosstap_packet::{Flags, FlowKey};
use crosstap_slice::{PlainRun, RunReader, StepReader};

use crate::table::LookUp;
use crate::table::entry::{Full, Tracked};
use crate::track::outlet::Emit;
use crate::track::siblings::SiblingSet;
use crate::track::tracker::Tracker;

/// Keys between two stages of a look-up: page header, entry, the entry's heap blocks, theirs, and use.
const STAGE: usize = 4;
/// How many keys ahead index buckets are fetched. Half way, they are read.
const BUCKETS_AHEAD: usize = 16;
/// Keys between two checks of the budget.
const BUDGET_CHECK_KEYS: usize = 8;

/// Working memory for [`Tracker::analyse`]. It carries nothing from call to call; keep one per thread.
pub type TrackerScratch = BatchScratch<StepReader>;
/// The same for [`Tracker::analyse_runs`].
pub type RunScratch = BatchScratch<RunReader>;

#[derive(Default)]
pub struct BatchScratch<Reader> {
    pub(crate) reader: Reader,
    pub(crate) batch: SegmentBatch,
    pub(crate) queue: KeyQueue,
}

impl TrackerScratch {
    /// The size of this working memory, which grows to suit the largest step so far.
    pub fn memory_bytes(&self) -> usize {
        self.reader.memory_bytes()
            + self.batch.memory_bytes()
            + self.queue.keys.capacity() * size_of::<Queued>()
    }
}

/// A batch's keys that are left to analyse.
#[derive(Default)]
pub(crate) struct KeyQueue {
    keys: Vec<Queued>,
    /// The slots of the key in hand.
    slots: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
struct Queued {
    look_up: LookUp,
    /// Its position in the batch.
    at: u32,
    is_v6: bool,
    /// Set only if it has a single packet, and surely no connection.
    is_new: bool,
}

/// Evaluates `$body` with `$store` bound to the store of one IP version.
macro_rules! in_store {
    ($tracker:expr, $is_v6:expr, |$store:ident| $body:expr) => {
        if $is_v6 {
            let $store = &$tracker.v6;
            $body
        } else {
            let $store = &$tracker.v4;
            $body
        }
    };
}

impl Tracker {
    #[inline(never)]
    pub(crate) fn absorb_batch(&mut self, batch: &mut SegmentBatch, queue: &mut KeyQueue, out: Emit) {
        let KeyQueue { keys, slots } = queue;
        self.queue_keys(batch, keys, out);
        for turn in 0..keys.len() + 4 * STAGE {
            let at_stage = |stage: usize| keys.get(turn.wrapping_sub(stage * STAGE)).copied();
            if let Some(Queued { look_up: LookUp { hash, hint }, is_v6, .. }) = at_stage(0) {
                in_store!(self, is_v6, |store| store.prefetch_place(hash, hint));
            }
            if let Some(Queued { look_up: LookUp { hash, hint }, is_v6, .. }) = at_stage(1) {
                in_store!(self, is_v6, |store| store.prefetch_entries(hash, hint));
            }
            if let Some(Queued { look_up, is_v6, .. }) = at_stage(2) {
                in_store!(self, is_v6, |store| store.likely_full(look_up.hint))
                    .into_iter()
                    .for_each(Full::prefetch_heap);
            }
            if let Some(Queued { look_up, is_v6, .. }) = at_stage(3) {
                in_store!(self, is_v6, |store| store.likely_full(look_up.hint))
                    .into_iter()
                    .for_each(Full::prefetch_further_heap);
            }
            let Some(Queued { look_up, at, .. }) = at_stage(4) else { continue };
            if self.clock_sampler.wants(look_up.hash) {
                self.sample_key(batch, at as usize, look_up.hash);
            }
            match batch.packets(at as usize) {
                (FlowKey::V4(key), packets) => {
                    self.v4.with_patch(key, look_up, &mut self.state, |store, state| {
                        SiblingSet::look_up(store, state, out, key, look_up, slots).absorb_packets(packets);
                    })
                }
                (FlowKey::V6(key), packets) => {
                    self.v6.with_patch(key, look_up, &mut self.state, |store, state| {
                        SiblingSet::look_up(store, state, out, key, look_up, slots).absorb_packets(packets);
                    })
                }
            }
            if turn % BUDGET_CHECK_KEYS == 0 {
                self.enforce_budget(out);
            }
        }
        self.enforce_budget(out);
    }

    /// Asks the index about each key. A single SYN on a new key is taken at once, since it has nothing to wait for.
    #[inline(never)]
    fn queue_keys(&mut self, batch: &SegmentBatch, queue: &mut Vec<Queued>, out: Emit) {
        let (keys, mut kept) = (batch.keys(), 0);
        queue.resize(keys.len(), Queued::default());
        for turn in 0..keys.len() + BUCKETS_AHEAD {
            if let Some(BatchKey { key, packets, .. }) = keys.get(turn) {
                let (hash, is_v6) = (self.hash(key), matches!(key, FlowKey::V6(_)));
                (queue[turn].look_up.hash, queue[turn].is_v6) = (hash, is_v6);
                match packets {
                    1 => in_store!(self, is_v6, |store| store.prefetch_indexes(hash)),
                    _ => in_store!(self, is_v6, |store| store.prefetch_index(hash)),
                }
            }
            let halfway = turn.wrapping_sub(BUCKETS_AHEAD / 2);
            if let Some(BatchKey { packets, .. }) = keys.get(halfway) {
                let Queued { look_up, is_v6, is_new, .. } = &mut queue[halfway];
                in_store!(self, *is_v6, |store| {
                    look_up.hint = store.hint(look_up.hash);
                    *is_new = *packets == 1 && store.is_new_or_prefetch(*look_up);
                });
            }
            let Some(at) = turn.checked_sub(BUCKETS_AHEAD) else { continue };
            let queued @ Queued { look_up: LookUp { hash, .. }, is_new, .. } = queue[at];
            let syn = batch.only_segment(&keys[at]).filter(|(_, only)| only.flags.any(Flags::SYN));
            let is_taken = syn.is_some_and(|(tap, syn)| match &keys[at].key {
                FlowKey::V4(key) => self.v4.absorb_single((key, hash), is_new, (*tap, syn), &mut self.state),
                FlowKey::V6(key) => self.v6.absorb_single((key, hash), is_new, (*tap, syn), &mut self.state),
            });
            if !is_taken {
                queue[kept] = Queued { at: at as u32, ..queued };
                kept += 1;
            } else if (at - kept) % BUDGET_CHECK_KEYS == 0 {
                self.enforce_budget(out);
            }
        }
        queue.truncate(kept);
    }

    /// Makes room for all of a step's single SYNs at once. A long step can have millions.
    pub(crate) fn expect_single_syns(&mut self, runs: &[PlainRun]) {
        let [mut v4, mut v6] = [0; 2];
        for run in
            runs.iter().filter(|run| matches!(run.items.items(), [only] if only.flags().any(Flags::SYN)))
        {
            let is_v6 = matches!(run.key, FlowKey::V6(_));
            (v4, v6) = (v4 + usize::from(!is_v6), v6 + usize::from(is_v6));
        }
        if v4 + v6 > 0 && self.memory_bytes() < self.budget_bytes / 2 && v4 + v6 < self.budget_bytes / 256 {
            self.v4.brief.reserve(v4, &self.state.hasher);
            self.v6.brief.reserve(v6, &self.state.hasher);
        }
    }

    #[inline]
    pub(crate) fn hash(&self, key: &FlowKey) -> u64 {
        match key {
            FlowKey::V4(key) => self.state.hasher.hash(key),
            FlowKey::V6(key) => self.state.hasher.hash(key),
        }
    }
}
