//! Takes runs as they were sorted. Within one process that is much cheaper than coding slices.

use std::hint::select_unpredictable as select;
use std::ops::Range;

use crosstap_packet::{Flags, FlowKey, Segment, TapId, prefetch_bytes};
use crosstap_slice::RunIndex;
use crosstap_tcp::Sighting;

use crate::cpu::prefetch;
use crate::track::merge::{BUCKETS_AHEAD, BUDGET_CHECK_KEYS, LookUp, STAGE, sort_by_shape};
use crate::track::state::Emit;
use crate::{Output, Tracker};

const NONE: u32 = u32::MAX;
/// Covers a short run. The processor's own prefetcher takes over in a long one.
const RUN_PREFETCH_BYTES: usize = 4 * size_of::<Segment>();

/// Consecutive items of one key at one tap. There is at least one.
#[derive(Clone, Copy)]
pub struct PlainRun<'a> {
    pub tap: TapId,
    pub key: &'a FlowKey,
    pub items: &'a [Segment],
}

/// Whether several of a step's runs may have the same key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keys {
    Distinct,
    Repeated,
}

/// Working memory for [`Tracker::analyse_runs`]. It carries nothing from call to call.
#[derive(Default)]
pub struct RunScratch {
    groups: Vec<Group>,
    spare_groups: Vec<Group>,
    index: RunIndex,
    /// For each run, its key's next one.
    next: Vec<u32>,
    slots: Vec<u32>,
}

/// The runs of one key, as a chain.
#[derive(Clone, Copy, Default)]
struct Group {
    look_up: LookUp,
    first: u32,
    last: u32,
    items: u32,
    is_v6: bool,
    /// Whether all it has is one SYN.
    is_single_syn: bool,
}

impl Tracker {
    /// As [`analyse`](Self::analyse), for a step's `runs` in (tap, position) order.
    pub fn analyse_runs(
        &mut self,
        scratch: &mut RunScratch,
        step: Range<u64>,
        runs: &[PlainRun],
        keys: Keys,
        out: &mut impl Output,
    ) {
        self.begin_step(&step, out);
        self.group_runs(runs, keys, scratch);
        let RunScratch { groups, spare_groups, next, slots, .. } = scratch;
        self.absorb_single_syns(runs, groups, out);
        sort_by_shape::<_, 32>(groups, spare_groups, |group| {
            usize::from(group.is_v6) << 4 | group.items.min(15) as usize
        });
        self.fill_hints(groups, |group| (group.is_v6, &mut group.look_up));
        let chain = |at: usize| {
            let after = |&run: &u32| Some(next[run as usize]).filter(|&run| run != NONE);
            std::iter::successors(groups.get(at).map(|group| group.first), after)
                .map(|run| &runs[run as usize])
        };
        let mut sightings = Vec::new();
        self.absorb_keys(
            groups.len(),
            |at| (runs[groups[at].first as usize].key.into(), groups[at].look_up),
            |at, absorb| {
                for ahead in chain(at + STAGE / 2) {
                    prefetch_bytes(
                        ahead.items.as_ptr().cast(),
                        size_of_val(ahead.items).min(RUN_PREFETCH_BYTES),
                    );
                }
                interleave(chain(at), &mut sightings);
                absorb(&sightings);
            },
            slots,
            out,
        );
    }

    /// Takes out of `groups` the single SYNs on new keys. They need no sorting, no hints and no merging.
    fn absorb_single_syns(&mut self, runs: &[PlainRun], groups: &mut Vec<Group>, out: Emit) {
        let count =
            |is_v6| groups.iter().filter(|group| group.is_single_syn & (group.is_v6 == is_v6)).count();
        let (v4, v6) = (count(false), count(true));
        if v4 + v6 == 0 {
            return;
        }
        if self.memory_bytes() < self.budget_bytes / 2 && v4 + v6 < self.budget_bytes / 256 {
            self.v4.brief.reserve(v4, &self.state.hasher);
            self.v6.brief.reserve(v6, &self.state.hasher);
        }
        let mut kept = 0;
        for at in 0..groups.len() {
            if let Some(ahead) = groups.get(at + BUCKETS_AHEAD).filter(|ahead| ahead.is_single_syn) {
                let hash = ahead.look_up.hash;
                if ahead.is_v6 { self.v6.prefetch_indexes(hash) } else { self.v4.prefetch_indexes(hash) }
            }
            let group = groups[at];
            let is_taken = group.is_single_syn && {
                let (PlainRun { tap, key, items }, hash) = (runs[group.first as usize], group.look_up.hash);
                match key {
                    FlowKey::V4(key) => self.v4.absorb_single(key, hash, (tap, &items[0]), &mut self.state),
                    FlowKey::V6(key) => self.v6.absorb_single(key, hash, (tap, &items[0]), &mut self.state),
                }
            };
            if !is_taken {
                groups[kept] = group;
                kept += 1;
            } else if (at - kept) % BUDGET_CHECK_KEYS == 0 {
                self.enforce_budget(out);
            }
        }
        groups.truncate(kept);
        self.v4.brief.shrink(&self.state.hasher);
        self.v6.brief.shrink(&self.state.hasher);
    }

    /// Groups are in the order of their first runs.
    fn group_runs(
        &self,
        runs: &[PlainRun],
        keys: Keys,
        RunScratch { groups, index, next, .. }: &mut RunScratch,
    ) {
        index.reset(if keys == Keys::Distinct { 0 } else { runs.len() });
        groups.clear();
        next.clear();
        next.resize(runs.len(), NONE);
        for (at, run) in (0..).zip(runs) {
            runs.get(at as usize + STAGE).inspect(|ahead| prefetch(ahead.key));
            let hash = self.hash(run.key);
            let is_own = |group: usize| runs[groups[group].first as usize].key == run.key;
            let found = match keys {
                Keys::Distinct => groups.len(),
                Keys::Repeated => index.find_or_add(RunIndex::usable(hash as u32), groups.len(), is_own),
            };
            let items = run.items.len() as u32;
            match groups.get_mut(found) {
                Some(group) => {
                    next[std::mem::replace(&mut group.last, at) as usize] = at;
                    (group.items, group.is_single_syn) = (group.items + items, false);
                }
                None => {
                    let (look_up, is_v6) =
                        (LookUp { hash, ..LookUp::default() }, matches!(run.key, FlowKey::V6(_)));
                    let is_single_syn = matches!(run.items, [only] if only.flags.any(Flags::SYN));
                    groups.push(Group { look_up, first: at, last: at, items, is_v6, is_single_syn });
                }
            }
        }
    }
}

/// Puts one key's items in (time, tap, position) order.
#[inline]
fn interleave<'a>(runs: impl Iterator<Item = &'a PlainRun<'a>> + Clone, sightings: &mut Vec<Sighting<'a>>) {
    let all = |run: PlainRun<'a>| run.items.iter().map(move |item| (run.tap, item));
    sightings.clear();
    let mut few = runs.clone().copied();
    match [few.next(), few.next(), few.next()] {
        [Some(only), None, _] => sightings.extend(all(only)),
        [Some(mut a), Some(mut b), None] => {
            while let (Some(first), Some(second)) = (a.items.first(), b.items.first()) {
                let is_first = first.time_us <= second.time_us;
                sightings.push(select(is_first, (a.tap, first), (b.tap, second)));
                (a.items, b.items) = (&a.items[usize::from(is_first)..], &b.items[usize::from(!is_first)..]);
            }
            sightings.extend(all(if a.items.is_empty() { b } else { a }));
        }
        _ => {
            runs.for_each(|&run| sightings.extend(all(run)));
            sightings.sort_by_key(|(_, item)| item.time_us);
        }
    }
}
