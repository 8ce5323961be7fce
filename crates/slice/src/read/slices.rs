//! Decodes all taps' slices of one shard's step.

use std::ops::Range;

use crosstap_packet::batch::{SLOTS, SegmentBatch};
use crosstap_packet::{Segment, TapId};

use super::groups::{Groups, Keys};
use crate::{Segments, runs};

/// It carries nothing from step to step but its memory.
#[derive(Default)]
pub struct StepReader {
    groups: Groups,
    /// For each run of the key in hand, the items that are decoded and in no batch yet.
    decoded: Vec<Vec<Segment>>,
}

impl StepReader {
    /// Gives `take` all packets of a step, a batch at a time. `slices` are in the order of their taps, which breaks ties in time.
    pub fn read(
        &mut self,
        step: Range<u64>,
        slices: &[(TapId, &[u8])],
        batch: &mut SegmentBatch,
        mut take: impl FnMut(&mut SegmentBatch),
    ) {
        let mut all = Vec::new();
        for &(tap, bytes) in slices {
            all.extend(runs(bytes, step.clone()).map(|run| (tap, run)));
        }
        self.groups.find(all.len(), Keys::Repeated, |run| &all[run].1.key);
        batch.clear(step.start);
        let mut readers: Vec<(TapId, Segments)> = Vec::new();
        for group in 0..self.groups.len() {
            let key = &all[self.groups.first_run(group)].1.key;
            readers.clear();
            readers.extend(self.groups.runs(group).map(|run| (all[run].0, all[run].1.segments())));
            if self.decoded.len() < readers.len() {
                self.decoded.resize(readers.len(), Vec::new());
            }
            loop {
                let horizon = self.decode(&mut readers);
                let ready = |run: usize, items: &[Segment]| {
                    horizon
                        .map_or(items.len(), |last| items.partition_point(|item| (item.time_us, run) <= last))
                };
                let runs = readers.iter().zip(&self.decoded).enumerate();
                let mut own =
                    Vec::from_iter(runs.map(|(run, ((tap, _), items))| (*tap, &items[..ready(run, items)])));
                while !batch.push_runs(key, &mut own) {
                    batch.hand_over(&mut take);
                }
                for (run, items) in self.decoded[..readers.len()].iter_mut().enumerate() {
                    items.drain(..ready(run, items));
                }
                if horizon.is_none() {
                    break;
                }
                batch.hand_over(&mut take);
            }
        }
        batch.hand_over(&mut take);
    }

    /// Decodes more of a key. Unless that is all, it returns the time and the run up to which nothing is missing.
    fn decode(&mut self, readers: &mut [(TapId, Segments)]) -> Option<(u64, usize)> {
        let most = (SLOTS / 2).div_ceil(readers.len());
        let runs = readers.iter_mut().zip(&mut self.decoded).enumerate();
        runs.filter_map(|(run, ((_, reader), items))| {
            let kept = items.len();
            items.resize(most.min(kept + reader.len()), Segment::default());
            reader.fill(&mut items[kept..]);
            (reader.len() > 0).then(|| (items[most - 1].time_us, run))
        })
        .min()
    }

    pub fn memory_bytes(&self) -> usize {
        self.groups.memory_bytes()
            + self.decoded.iter().map(Vec::capacity).sum::<usize>() * size_of::<Segment>()
    }
}
