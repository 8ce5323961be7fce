//! Lets a worker's fuller shards use the memory that its emptier ones leave.
//!
//! Each shard is sure of its share. One share is never lent, so any shard can grow to its own before the borrowers
//! have to give way, and the tables never take more than all shares together.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_protocol::ids::ShardId;

/// So that no shard grows too large to be moved to another node.
const MOST_SHARES: usize = 2;

pub struct TableBudget {
    share_bytes: usize,
    shard_bytes: BTreeMap<ShardId, usize>,
    /// Their sum.
    used_bytes: usize,
    /// Those above their share that could evict.
    borrowers: BTreeSet<ShardId>,
}

impl TableBudget {
    pub fn new(share_bytes: usize, shards: impl IntoIterator<Item = (ShardId, usize)>) -> TableBudget {
        let (shard_bytes, borrowers) = Default::default();
        let mut budget = TableBudget { share_bytes, shard_bytes, used_bytes: 0, borrowers };
        shards.into_iter().for_each(|(shard, bytes)| budget.add(shard, bytes));
        budget
    }

    pub fn add(&mut self, shard: ShardId, bytes: usize) {
        self.remove(shard);
        self.shard_bytes.insert(shard, bytes);
        self.used_bytes += bytes;
        self.borrowers.extend((bytes > self.share_bytes).then_some(shard));
    }

    pub fn clear(&mut self) {
        *self = TableBudget::new(self.share_bytes, []);
    }

    pub fn remove(&mut self, shard: ShardId) {
        self.used_bytes -= self.shard_bytes.remove(&shard).unwrap_or(0);
        self.borrowers.remove(&shard);
    }

    /// What a shard may take now.
    pub fn of(&self, shard: ShardId) -> usize {
        let others_bytes = self.used_bytes - self.shard_bytes[&shard];
        let left_bytes = self.lendable_bytes().saturating_sub(others_bytes);
        left_bytes.clamp(self.share_bytes, self.share_bytes.saturating_mul(MOST_SHARES))
    }

    /// Notes the size of a shard that has done all it can to keep to [`of`](Self::of).
    pub fn settle(&mut self, shard: ShardId, bytes: usize) {
        self.add(shard, bytes);
        if bytes > self.of(shard) {
            self.borrowers.remove(&shard);
        }
    }

    /// A shard that has to give memory back.
    pub fn oversized(&self) -> Option<ShardId> {
        self.borrowers.last().copied().filter(|_| self.used_bytes > self.lendable_bytes())
    }

    fn lendable_bytes(&self) -> usize {
        self.share_bytes.saturating_mul(self.shard_bytes.len().saturating_sub(1))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn budget_of(sizes: &[usize]) -> TableBudget {
        TableBudget::new(100, (0..).map(ShardId).zip(sizes.iter().copied()))
    }

    #[test]
    fn a_shard_borrows_what_is_left_up_to_a_second_share() {
        let sizes: [&[usize]; 4] = [&[90], &[90, 0, 0, 0], &[90, 80, 80, 10], &[90, 90, 90, 90]];
        assert_eq!(sizes.map(|sizes| budget_of(sizes).of(ShardId(0))), [100, 200, 130, 100]);
    }

    #[test]
    fn a_shard_that_cannot_shrink_is_asked_once() {
        let mut budget = budget_of(&[90, 150]);
        assert_eq!(budget.oversized(), Some(ShardId(1)));
        budget.settle(ShardId(1), 120);
        assert_eq!(budget.oversized(), None);
    }

    #[test]
    fn shards_that_grow_at_random_keep_their_shares_and_the_total() {
        let (rng, mut sizes) = (&mut StdRng::seed_from_u64(0), [0; 5]);
        let mut budget = budget_of(&sizes);
        for _ in 0..10_000 {
            let (shard, wanted) = match budget.oversized() {
                Some(shard) => (shard, sizes[usize::from(shard.0)]),
                None => (ShardId(rng.random_range(0..5)), rng.random_range(0..250)),
            };
            let size = wanted.min(budget.of(shard));
            sizes[usize::from(shard.0)] = size;
            budget.settle(shard, size);
            assert!(size >= wanted.min(100) && sizes.iter().sum::<usize>() <= 500, "{sizes:?}");
        }
    }
}
