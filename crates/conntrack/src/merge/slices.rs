//! Brings all taps' runs of one key together and feeds them to the tables in order.

use std::ops::Range;

use crosstap_packet::{FlowKey, TapId};
use crosstap_slice::{Run, runs};

use crate::Tracker;
use crate::cpu::{prefetch, prefetch_bytes, same_key};
use crate::merge::interleave::Interleaver;
use crate::merge::{LookUp, STAGE, sort_by_shape};
use crate::state::Emit;
use crate::table::{SlotHint, is_compact};

/// Covers a short run. The processor's own prefetcher takes over in a long one.
const RUN_PREFETCH_BYTES: usize = 65;
const NONE: u32 = u32::MAX;

/// Working memory for [`Tracker::analyse`]. It carries nothing from call to call; keep one per thread.
#[derive(Default)]
pub struct Scratch {
    /// Always empty. Only their allocations are kept.
    lists: [Vec<Listed<'static>>; 2],
    groups: Vec<Group>,
    spare_groups: Vec<Group>,
    /// An open-addressed table of positions in `groups`.
    by_key: Vec<u32>,
    interleaver: Interleaver,
    slots: Vec<u32>,
}

struct Listed<'a> {
    run: Run<'a>,
    tap: TapId,
    /// The key's next run.
    next: u32,
}

/// The runs of one key, as a chain in tap order.
#[derive(Clone, Copy, Default)]
struct Group {
    look_up: LookUp,
    first: u32,
    last: u32,
    /// Equal for keys that have equally many runs of like lengths.
    shape: u8,
}

impl Group {
    #[inline]
    fn class(&self) -> usize {
        let kind = match self.look_up.hint {
            SlotHint::Absent => 0,
            SlotHint::Only(slot) => 1 + usize::from(is_compact(slot)),
            SlotHint::Several => 3,
        };
        kind << 8 | usize::from(self.shape)
    }

    #[inline]
    fn add(&mut self, at: usize, run: &Run) {
        const LONG: u8 = 5;
        self.last = at as u32;
        self.shape = self.shape.saturating_mul(LONG + 1).saturating_add(run.packets.min(LONG.into()) as u8);
    }
}

impl Scratch {
    /// It grows to suit the largest step that it has seen.
    pub fn memory_bytes(&self) -> usize {
        (self.lists[0].capacity() + self.lists[1].capacity()) * size_of::<Listed>()
            + (self.groups.capacity() + self.spare_groups.capacity()) * size_of::<Group>()
            + self.by_key.capacity() * size_of::<u32>()
            + self.interleaver.memory_bytes()
    }
}

impl Tracker {
    pub(crate) fn merge(
        &mut self,
        scratch: &mut Scratch,
        step: Range<u64>,
        slices: &[(TapId, &[u8])],
        out: Emit,
    ) {
        // One IP version at a time, so that the branches on it are predictable.
        let mut lists = std::mem::take(&mut scratch.lists).map(recycle);
        for &(tap, bytes) in slices {
            for run in runs(bytes, step.clone()) {
                lists[usize::from(matches!(run.key, FlowKey::V6(_)))].push(Listed { run, tap, next: NONE });
            }
        }
        for listed in &mut lists {
            self.group(listed, scratch);
            // Any key will do: it only picks the IP version's store.
            let key = &listed.first().map_or(FlowKey::default(), |listed| listed.run.key);
            self.fill_hints(&mut scratch.groups, |group| (key, &mut group.look_up));
            sort_by_shape::<_, 1024>(&mut scratch.groups, &mut scratch.spare_groups, Group::class);
            self.absorb_groups(listed, scratch, out);
        }
        scratch.lists = lists.map(recycle);
    }

    fn absorb_groups(&mut self, listed: &[Listed], scratch: &mut Scratch, out: Emit) {
        let Scratch { groups, interleaver, slots, .. } = scratch;
        let chain = |at: usize| {
            let first = groups.get(at).map(|group| &listed[group.first as usize]);
            std::iter::successors(first, |run| listed.get(run.next as usize))
        };
        self.absorb_keys(
            groups.len(),
            |at| (&listed[groups[at].first as usize].run.key, groups[at].look_up),
            |at, absorb| {
                if let Some(ahead) = groups.get(at + 4 * STAGE) {
                    prefetch(&listed[ahead.first as usize]);
                    prefetch(&listed[ahead.last as usize]);
                }
                chain(at + STAGE)
                    .for_each(|ahead| prefetch_bytes(ahead.run.bytes().as_ptr(), RUN_PREFETCH_BYTES));
                interleaver.feed(chain(at).map(|listed| (listed.tap, &listed.run)), absorb);
            },
            slots,
            out,
        );
    }

    /// Chains the runs by key. Groups are in the order of their first runs.
    fn group(&self, listed: &mut [Listed], Scratch { groups, by_key, .. }: &mut Scratch) {
        let mask = (4 * listed.len()).next_power_of_two() - 1;
        by_key.clear();
        by_key.resize(mask + 1, NONE);
        groups.clear();
        for run in 0..listed.len() {
            let hash = self.hash(&listed[run].run.key);
            let mut at = hash as usize & mask;
            loop {
                match groups.get_mut(by_key[at] as usize) {
                    None => {
                        by_key[at] = groups.len() as u32;
                        let look_up = LookUp { hash, ..LookUp::default() };
                        let group = groups.push_mut(Group { look_up, first: run as u32, ..Group::default() });
                        group.add(run, &listed[run].run);
                        break;
                    }
                    Some(group)
                        if group.look_up.hash == hash
                            && is_same(&listed[group.last as usize].run.key, &listed[run].run.key) =>
                    {
                        listed[group.last as usize].next = run as u32;
                        group.add(run, &listed[run].run);
                        break;
                    }
                    Some(_) => at = (at + 1) & mask,
                }
            }
        }
    }
}

#[inline]
fn is_same(a: &FlowKey, b: &FlowKey) -> bool {
    match (a, b) {
        (FlowKey::V4(a), FlowKey::V4(b)) => same_key(a, b),
        (FlowKey::V6(a), FlowKey::V6(b)) => same_key(a, b),
        _ => false,
    }
}

/// Empties a list and frees it of its borrow. Collecting in place keeps the allocation.
fn recycle<'a>(mut listed: Vec<Listed<'_>>) -> Vec<Listed<'a>> {
    listed.clear();
    listed.into_iter().map(|_| unreachable!()).collect()
}
