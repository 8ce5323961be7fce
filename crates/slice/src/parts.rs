//! A step that outgrows its memory is coded in parts. Their slices are joined when it ends.

use std::collections::VecDeque;

use crate::{Slice, join};

/// In time order, each with its slices in shard order.
#[derive(Default)]
pub struct Parts(pub Vec<VecDeque<Slice>>);

impl Parts {
    pub fn bytes(&self) -> u64 {
        self.0.iter().flatten().map(|slice| slice.bytes.len() as u64).sum()
    }

    /// Takes out the first shard that is left, as one slice.
    pub fn join_next(&mut self) -> Option<Slice> {
        let shard = self.0.iter().filter_map(|part| part.front()).map(|slice| slice.shard).min()?;
        let mut slices: Vec<_> =
            self.0.iter_mut().filter_map(|part| part.pop_front_if(|slice| slice.shard == shard)).collect();
        if slices.len() == 1 {
            return slices.pop();
        }
        let bytes = join(slices.iter().map(|slice| &slice.bytes[..])).expect("they have just been written");
        Some(Slice { shard, packets: slices.iter().map(|slice| slice.packets).sum(), bytes })
    }
}
