//! Puts one shard's items in order: by run, and within a run as their heads came.

use crosstap_packet::{KeyWords, Segment, Side, prefetch_far};
use fearless_simd::{Level, Simd, dispatch};

use super::closed::ClosedStep;
use super::table::{Head, LOOK_AHEAD, Opening, push};
use super::tail::Tail;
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
    cursors: Vec<Cursor>,
    /// The most room that a shard has needed in this step.
    most_items: usize,
}

/// A direction, while the log is read backwards.
struct Cursor {
    /// That of the next head to be read.
    tail: Tail,
    run: u32,
    sender: Side,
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
        dispatch!(level, simd => self.fill(simd, &step.logs[usize::from(shard)], step.origin_us));
    }

    /// A counting sort, after [`join`](Self::join) has counted.
    #[inline(always)]
    fn fill<S: Simd>(&mut self, simd: S, log: &[Head], origin_us: u64) {
        self.most_items = self.most_items.max(log.len());
        self.items.resize(self.items.len().max(log.len()), Segment::default());
        let (cursors, starts, items) = (&mut self.cursors[..], &mut self.starts[..], &mut self.items[..]);
        for head in log.iter().rev() {
            prefetch_far(std::ptr::from_ref(head).wrapping_sub(4 * LOOK_AHEAD));
            let cursor = &mut cursors[head.direction as usize];
            let start = &mut starts[cursor.run as usize];
            *start -= 1;
            let (followers, folded) = (cursor.tail.followers(simd, &head.brief), cursor.tail.folded());
            let time_us = origin_us.wrapping_add(head.brief.time.into());
            items[*start as usize] =
                Segment { folded, followers, ..head.brief.segment(&head.options, time_us, cursor.sender) };
            cursor.tail = head.ended;
        }
    }

    /// Makes one run of a key's directions, and leaves in `starts` where each ends.
    #[inline(always)]
    fn join<S: Simd>(&mut self, simd: S, shard: u16, step: &ClosedStep) {
        self.keys.clear();
        self.starts.clear();
        self.cursors.clear();
        self.index.reset(step.places(shard).len());
        for at in step.places(shard) {
            let ahead = |by: usize| step.order.get(at + by).map(|&ahead| &step.openings[ahead as usize]);
            ahead(4 * LOOK_AHEAD).inspect(|&ahead| prefetch_far(ahead));
            ahead(2 * LOOK_AHEAD)
                .inspect(|ahead| prefetch_far(&step.directions[ahead.direction as usize].latest));
            let &Opening { key, key_hash, direction, sender } = &step.openings[step.order[at] as usize];
            let (direction, new) = (&step.directions[direction as usize], self.keys.len() as u32);
            let hash = RunIndex::usable(key_hash);
            let run =
                self.index.find_or_add_with(simd, hash, new, |run| self.keys[run as usize].matches(&key));
            if run == new {
                push(&mut self.keys, || key);
                self.starts.push(0);
            }
            self.starts[run as usize] += direction.heads;
            let folded = direction.counts.since_head(direction.counts);
            push(&mut self.cursors, || Cursor {
                tail: Tail::of(simd, &direction.latest, folded),
                run,
                sender,
            });
        }
        self.starts.push(0);
        self.starts.iter_mut().fold(0, |start, end| {
            *end += start;
            *end
        });
    }

    /// Gives memory back if an earlier step needed far more.
    pub fn end_step(&mut self) {
        if self.items.len() > 4 * std::mem::take(&mut self.most_items).max(64) {
            *self = SortedRuns::default();
        }
    }
}
