//! Brings all taps' runs of one key together and feeds them to the tables in order.

use std::ops::Range;

use crosstap_packet::{FlowKey, TapId};
use crosstap_slice::{Run, runs};

use crate::Tracker;
use crate::books::Sink;
use crate::family::Family;
use crate::interleave::Interleaver;

/// How many keys ahead each stage of a look-up starts.
const LOOK_AHEAD: usize = 8;
/// Keys between two checks of the budget.
const BUDGET_CHECK_KEYS: usize = 8;
const NONE: u32 = u32::MAX;

/// Working memory for [`Tracker::analyse`]. It carries nothing from call to call; keep one per thread.
#[derive(Default)]
pub struct Scratch {
    /// Always empty. Only its allocation is kept.
    listed: Vec<Listed<'static>>,
    groups: Vec<Group>,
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
struct Group {
    hash: u64,
    first: u32,
    last: u32,
}

impl Scratch {
    /// It grows to suit the largest step that it has seen.
    pub fn memory_bytes(&self) -> usize {
        self.listed.capacity() * size_of::<Listed>()
            + self.groups.capacity() * size_of::<Group>()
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
        out: Sink,
    ) {
        let mut listed = recycle(std::mem::take(&mut scratch.listed));
        for &(tap, bytes) in slices {
            listed.extend(runs(bytes, step.clone()).map(|run| Listed { run, tap, next: NONE }));
        }
        self.group(&mut listed, scratch);

        let Scratch { groups, interleaver, slots, .. } = scratch;
        let is_v4 = |group: &Group| matches!(listed[group.first as usize].run.key, FlowKey::V4(_));
        for (at, group) in groups.iter().enumerate() {
            match groups.get(at + 2 * LOOK_AHEAD) {
                Some(ahead) if is_v4(ahead) => self.v4.prefetch_index(ahead.hash),
                Some(ahead) => self.v6.prefetch_index(ahead.hash),
                None => {}
            }
            match groups.get(at + LOOK_AHEAD) {
                Some(ahead) if is_v4(ahead) => self.v4.prefetch_entries(ahead.hash),
                Some(ahead) => self.v6.prefetch_entries(ahead.hash),
                None => {}
            }
            let first = &listed[group.first as usize];
            let chain = std::iter::successors(Some(first), |run| listed.get(run.next as usize));
            let runs = chain.map(|listed| (listed.tap, &listed.run));
            match &first.run.key {
                FlowKey::V4(key) => {
                    let mut family =
                        Family::look_up(&mut self.v4, &mut self.books, out, key, group.hash, slots);
                    interleaver.feed(step.start, runs, |sightings| family.absorb(sightings));
                }
                FlowKey::V6(key) => {
                    let mut family =
                        Family::look_up(&mut self.v6, &mut self.books, out, key, group.hash, slots);
                    interleaver.feed(step.start, runs, |sightings| family.absorb(sightings));
                }
            }
            if at % BUDGET_CHECK_KEYS == 0 {
                self.enforce_budget(out);
            }
        }
        scratch.listed = recycle(listed);
    }

    /// Chains the runs by key. Groups are in the order of their first runs.
    fn group(&self, listed: &mut [Listed], Scratch { groups, by_key, .. }: &mut Scratch) {
        let mask = (2 * listed.len()).next_power_of_two() - 1;
        by_key.clear();
        by_key.resize(mask + 1, NONE);
        groups.clear();
        for run in 0..listed.len() {
            let hash = match &listed[run].run.key {
                FlowKey::V4(key) => self.books.hasher.hash(key),
                FlowKey::V6(key) => self.books.hasher.hash(key),
            };
            let mut at = hash as usize & mask;
            loop {
                match groups.get_mut(by_key[at] as usize) {
                    None => {
                        by_key[at] = groups.len() as u32;
                        groups.push(Group { hash, first: run as u32, last: run as u32 });
                        break;
                    }
                    Some(group)
                        if group.hash == hash
                            && listed[group.last as usize].run.key == listed[run].run.key =>
                    {
                        listed[group.last as usize].next = run as u32;
                        group.last = run as u32;
                        break;
                    }
                    Some(_) => at = (at + 1) & mask,
                }
            }
        }
    }
}

/// Empties a list and frees it of its borrow. Collecting in place keeps the allocation.
fn recycle<'a>(mut listed: Vec<Listed<'_>>) -> Vec<Listed<'a>> {
    listed.clear();
    listed.into_iter().map(|_| unreachable!()).collect()
}
