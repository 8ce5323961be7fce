//! A step that outgrows its memory is coded in parts. Their slices are joined when it ends.

use std::collections::VecDeque;

use crate::{Slice, join};

/// The parts of a step that have been coded, in time order. Each has its slices in shard order.
#[derive(Default)]
pub struct StepParts(pub Vec<VecDeque<Slice>>);

impl StepParts {
    pub fn bytes(&self) -> u64 {
        self.0.iter().flatten().map(|slice| slice.bytes.len() as u64).sum()
    }

    /// Takes out the first shard that is left, as one slice. Also says how many bytes it had to join.
    pub fn join_next(&mut self) -> Option<(Slice, usize)> {
        let shard = self.0.iter().filter_map(|part| part.front()).map(|slice| slice.shard).min()?;
        let slices = self.take(shard);
        let bytes = if slices.len() > 1 { slices.iter().map(|slice| slice.bytes.len()).sum() } else { 0 };
        Some((join_shard(slices), bytes))
    }

    /// Takes out a shard's slices, in time order.
    pub fn take(&mut self, shard: u16) -> Vec<Slice> {
        let take = |part: &mut VecDeque<Slice>| {
            part.remove(part.binary_search_by_key(&shard, |slice| slice.shard).ok()?)
        };
        self.0.iter_mut().filter_map(take).collect()
    }
}

/// Makes one of a shard's slices, which are in time order. There is at least one.
pub fn join_shard(mut slices: Vec<Slice>) -> Slice {
    if slices.len() == 1 {
        return slices.remove(0);
    }
    let bytes = join(slices.iter().map(|slice| &slice.bytes[..])).expect("they have just been written");
    Slice { shard: slices[0].shard, packets: slices.iter().map(|slice| slice.packets).sum(), bytes }
}
