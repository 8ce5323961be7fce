//! An eviction filter's changed generations as bytes.

use std::ops::Range;

use crosstap_timing::CaptureTime;

use super::{EvictionFilter, FilterBlock, Generation};
use crate::bytes::{put, put_times, take, take_times};

impl EvictionFilter {
    /// Makes the next delta hold all of it.
    pub fn forget_stored(&mut self) {
        self.generations.iter_mut().for_each(|generation| generation.changed = true);
    }

    pub fn changed_bytes(&self) -> usize {
        let changed = self.generations.iter().filter(|generation| generation.changed);
        changed.map(|generation| size_of_val(&*generation.blocks)).sum()
    }

    /// The delta will be deleted at `deleted`, so the next one repeats the generations that last longer.
    pub fn put(&mut self, deleted: CaptureTime, out: &mut Vec<u8>) {
        let changed = self.generations.iter().filter(|generation| generation.changed).count();
        put(out, [self.next_id, changed as u64]);
        for generation in &mut self.generations {
            if generation.changed {
                generation.changed = generation.outlives(deleted);
                let Generation { id, begun, until, keys, ref blocks, .. } = *generation;
                put(out, [id]);
                put_times(out, [begun, until]);
                put(out, [keys, blocks.len() as u64]);
                blocks.iter().for_each(|&block| put(out, block));
            }
        }
    }

    /// `lifetime` is that of the newest delta. `moved` gives a generation's end under today's timeouts.
    pub fn load(
        &mut self,
        input: &mut &[u8],
        lifetime: Range<CaptureTime>,
        moved: impl Fn(CaptureTime) -> CaptureTime,
    ) -> Option<()> {
        let [next_id, generations] = take(input)?;
        self.next_id = self.next_id.max(next_id);
        for _ in 0..generations {
            let [id] = take(input)?;
            let [begun, until] = take_times(input)?;
            let [keys, blocks] = take(input)?;
            let blocks: Box<[FilterBlock]> = (0..blocks).map(|_| take(input)).collect::<Option<_>>()?;
            if blocks.is_empty() {
                return None;
            }
            let mut generation = Generation { id, begun, until: moved(until), keys, blocks, changed: false };
            generation.changed = generation.outlives(lifetime.end);
            if generation.outlives(lifetime.start) {
                self.add(generation);
            }
        }
        Some(())
    }
}
