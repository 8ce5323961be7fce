//! Brings all taps' runs of one key together and feeds them to the tables in order.

use std::hint::select_unpredictable as select;
use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_slice::{RunPlace, Runs, runs};

use crate::Tracker;
use crate::cpu::{prefetch_bytes, same_key};
use crate::table::{SlotHint, is_compact};
use crate::track::merge::interleave::{Interleaver, ListedRun, Rows};
use crate::track::merge::{Key, LookUp, sort_by_shape};
use crate::track::state::Emit;

/// Covers most runs. The processor's own prefetcher takes over in a long one.
const RUN_PREFETCH_BYTES: usize = 193;
/// How many runs ahead their bytes are fetched.
const RUNS_AHEAD: usize = 6;
const NONE: u32 = u32::MAX;

/// Working memory for [`Tracker::analyse`]. It carries nothing from call to call; keep one per thread.
#[derive(Default)]
pub struct Scratch {
    v4: Groups<12>,
    v6: Groups<36>,
    lists: Lists,
    rows: Rows,
}

/// One IP version's keys, and spare room for sorting them.
type Groups<const N: usize> = [Vec<Group<N>>; 2];

#[derive(Default)]
struct Lists {
    /// The runs in tap order, each with its group's number.
    by_tap: Vec<(ListedRun, u32)>,
    /// The same in the order of the sorted groups.
    by_group: Vec<ListedRun>,
    /// An open-addressed table of the groups' numbers. Later, where each group's next run goes in `by_group`.
    table: Vec<u32>,
    slots: Vec<u32>,
}

/// The runs of one key.
#[derive(Clone, Copy)]
struct Group<const N: usize> {
    look_up: LookUp,
    key: [u8; N],
    /// Its position before sorting.
    number: u32,
    runs: u32,
    /// Equal for keys that have equally many runs of like lengths.
    shape: u32,
}

impl<const N: usize> Default for Group<N> {
    #[inline(always)]
    fn default() -> Self {
        Group { look_up: LookUp::default(), key: [0; N], number: 0, runs: 0, shape: 0 }
    }
}

impl<const N: usize> Group<N> {
    #[inline(always)]
    fn class(&self) -> usize {
        let kind = match self.look_up.hint {
            SlotHint::Absent => 0,
            SlotHint::Only(slot) => 1 + usize::from(is_compact(slot)),
            SlotHint::Several => 3,
        };
        kind << 8 | self.shape.min(255) as usize
    }

    #[inline(always)]
    fn add(&mut self, run: &RunPlace) {
        const LONG: u32 = 5;
        self.runs += 1;
        self.shape = self.shape.min(255) * (LONG + 1) + run.items().min(LONG);
    }
}

impl Scratch {
    /// It grows to suit the largest step that it has seen.
    pub fn memory_bytes(&self) -> usize {
        fn bytes<T>(list: &Vec<T>) -> usize {
            list.capacity() * size_of::<T>()
        }
        let Lists { by_tap, by_group, table, .. } = &self.lists;
        let groups: usize = self.v4.iter().map(bytes).chain(self.v6.iter().map(bytes)).sum();
        groups + bytes(by_tap) + bytes(by_group) + bytes(table) + self.rows.memory_bytes()
    }
}

impl Tracker {
    pub(crate) fn merge(
        &mut self,
        Scratch { v4, v6, lists, rows }: &mut Scratch,
        step: Range<u64>,
        slices: &[(TapId, &[u8])],
        out: Emit,
    ) {
        let mut listings: Vec<_> = slices.iter().map(|(_, bytes)| runs(bytes, step.clone())).collect();
        let sources = slices.iter().zip(&listings).map(|((tap, _), runs)| (*tap, runs.source())).collect();
        let interleaver = &mut Interleaver::new(sources, rows);
        // One IP version at a time, so that no branch depends on it.
        self.group(&mut listings, Runs::v4_left, Runs::next_v4, &mut v4[0], lists);
        self.absorb_groups(v4, |key| Key::V4(key), lists, interleaver, out);
        self.group(&mut listings, Runs::v6_left, Runs::next_v6, &mut v6[0], lists);
        self.absorb_groups(v6, |key| Key::V6(key), lists, interleaver, out);
    }

    /// Lists one IP version's runs, and makes a group for each key.
    #[inline(never)]
    fn group<'a, const N: usize>(
        &self,
        listings: &mut [Runs<'a>],
        left: impl Fn(&Runs<'a>) -> usize,
        next: impl Fn(&mut Runs<'a>) -> Option<([u8; N], RunPlace)>,
        groups: &mut Vec<Group<N>>,
        Lists { by_tap, table, .. }: &mut Lists,
    ) {
        let most_runs: usize = listings.iter().map(left).sum();
        let mask = (4 * most_runs).next_power_of_two() - 1;
        table.clear();
        table.resize(mask + 1, NONE);
        groups.clear();
        by_tap.clear();
        for (runs, source) in listings.iter_mut().zip(0..) {
            while let Some((key, place)) = next(runs) {
                // No predictor can tell whether a key is new. So each gets a group, which is dropped if it has one.
                let (hash, new) = (self.state.hasher.hash(&key), groups.len() as u32);
                groups.push(Group {
                    look_up: LookUp { hash, ..LookUp::default() },
                    key,
                    number: new,
                    ..Group::default()
                });
                let mut at = hash as usize & mask;
                let number = loop {
                    let number = table[at].min(new);
                    if same_key(&groups[number as usize].key, &key) {
                        break number;
                    }
                    at = (at + 1) & mask;
                };
                table[at] = number;
                groups[number as usize].add(&place);
                groups.truncate(select(number == new, new + 1, new) as usize);
                by_tap.push((ListedRun { place, source }, number));
            }
        }
    }

    #[inline(never)]
    fn absorb_groups<const N: usize>(
        &mut self,
        [groups, spare]: &mut Groups<N>,
        as_key: impl Fn(&[u8; N]) -> Key,
        Lists { by_tap, by_group, table, slots }: &mut Lists,
        interleaver: &mut Interleaver,
        out: Emit,
    ) {
        self.fill_hints(groups, |group| (matches!(as_key(&group.key), Key::V6(_)), &mut group.look_up));
        sort_by_shape::<_, 1024>(groups, spare, Group::class);
        groups.iter().fold(0, |start, group| {
            table[group.number as usize] = start;
            start + group.runs
        });
        by_group.resize(by_tap.len(), ListedRun::default());
        for &(run, number) in &*by_tap {
            by_group[table[number as usize] as usize] = run;
            table[number as usize] += 1;
        }

        let mut start = 0;
        self.absorb_keys(
            groups.len(),
            |at| (as_key(&groups[at].key), groups[at].look_up),
            |at, absorb| {
                let own = start..start + groups[at].runs as usize;
                for ahead in by_group.iter().skip(start + RUNS_AHEAD).take(own.len()) {
                    prefetch_bytes(interleaver.start(ahead), RUN_PREFETCH_BYTES);
                }
                start = own.end;
                interleaver.feed(&by_group[own], absorb);
            },
            slots,
            out,
        );
    }
}
