//! Puts one shard's items in order: by run, and within a run as they came.

use crosstap_packet::{KeyWords, Segment, Side, prefetch_far};
use fearless_simd::{Level, Simd, dispatch};

use super::closed::ClosedStep;
use super::table::{Entry, LOOK_AHEAD, Opening, push};
use crate::RunIndex;

/// One shard's runs of a step, in the order of their first packets.
#[derive(Default)]
pub struct SortedRuns {
    keys: Vec<KeyWords>,
    /// Where each run's items start, and then where the last one's end.
    starts: Vec<u32>,
    /// As long as any shard needed, so that it needs no clearing.
    items: Vec<Segment>,
    index: RunIndex,
    /// For each of the shard's openings, its run and its sender.
    openings: Vec<(u32, Side)>,
    /// The most room that a shard has needed in this step.
    most_items: usize,
}

impl SortedRuns {
    /// Each run's key, and its items.
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (&KeyWords, &[Segment])> {
        let items =
            self.starts.array_windows().map(|&[start, end]| &self.items[start as usize..end as usize]);
        self.keys.iter().zip(items)
    }

    /// The items of one run after another.
    pub fn items(&self) -> &[Segment] {
        &self.items[..self.starts.last().map_or(0, |&end| end as usize)]
    }

    /// Takes the runs of one of a step's shards, in place of those that it had.
    pub fn sort(&mut self, step: &ClosedStep, shard: u16) {
        self.sort_with(Level::new(), step, shard);
    }

    pub(super) fn sort_with(&mut self, level: Level, step: &ClosedStep, shard: u16) {
        dispatch!(level, simd => self.join(simd, shard, step));
        self.fill(&step.logs[usize::from(shard)], step.origin_us);
    }

    /// A counting sort.
    fn fill(&mut self, log: &[Entry], origin_us: u64) {
        self.most_items = self.most_items.max(log.len());
        self.items.resize(self.items.len().max(log.len()), Segment::default());
        self.starts.clear();
        self.starts.resize(self.keys.len() + 1, 0);
        let (openings, starts, items) = (&self.openings[..], &mut self.starts[..], &mut self.items[..]);
        log.iter().for_each(|entry| starts[openings[entry.opening as usize].0 as usize] += 1);
        starts.iter_mut().fold(0, |start, end| {
            *end += start;
            *end
        });
        for Entry { brief, options, opening } in log.iter().rev() {
            let (run, sender) = openings[*opening as usize];
            let start = &mut starts[run as usize];
            *start -= 1;
            items[*start as usize] =
                brief.segment(options, origin_us.wrapping_add(brief.time.into()), sender);
        }
    }

    /// Makes one run of a key's openings.
    #[inline(always)]
    fn join<S: Simd>(&mut self, simd: S, shard: u16, step: &ClosedStep) {
        self.keys.clear();
        self.openings.clear();
        self.index.reset(step.places(shard).len());
        for at in step.places(shard) {
            step.order
                .get(at + 4 * LOOK_AHEAD)
                .inspect(|&&ahead| prefetch_far(&step.openings[ahead as usize]));
            let &Opening { key, key_hash, sender } = &step.openings[step.order[at] as usize];
            let (hash, new) = (RunIndex::usable(key_hash), self.keys.len() as u32);
            let run =
                self.index.find_or_add_with(simd, hash, new, |run| self.keys[run as usize].matches(&key));
            if run == new {
                push(&mut self.keys, || key);
            }
            self.openings.push((run, sender));
        }
    }

    /// Gives memory back if an earlier step needed far more.
    pub fn end_step(&mut self) {
        if self.items.len() > 4 * std::mem::take(&mut self.most_items).max(64) {
            *self = SortedRuns::default();
        }
    }
}
