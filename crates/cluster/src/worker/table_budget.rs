//! Lets a node's fuller shards use the memory that its emptier ones leave.
//!
//! Each shard is sure of its share. One share for each thread is never lent, and a shard grows by at most a share at a
//! time. So the shards that are being analysed can grow before the borrowers have to give way, and the tables never take
//! more than all shares together.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_protocol::ids::ShardId;

pub struct TableBudget {
    share_bytes: usize,
    threads: usize,
    shard_bytes: BTreeMap<ShardId, usize>,
    /// Their sum.
    used_bytes: usize,
    /// Those above their share that could evict.
    borrowers: BTreeSet<ShardId>,
}

impl TableBudget {
    pub fn new(
        share_bytes: usize,
        threads: usize,
        shards: impl IntoIterator<Item = (ShardId, usize)>,
    ) -> TableBudget {
        let (shard_bytes, borrowers) = Default::default();
        let mut budget = TableBudget { share_bytes, threads, shard_bytes, used_bytes: 0, borrowers };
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
        *self = TableBudget::new(self.share_bytes, self.threads, []);
    }

    pub fn remove(&mut self, shard: ShardId) {
        self.used_bytes -= self.shard_bytes.remove(&shard).unwrap_or(0);
        self.borrowers.remove(&shard);
    }

    /// Gives a shard its budget for one task. If that is over its share, it counts as a borrower meanwhile.
    pub fn allow(&mut self, shard: ShardId) -> usize {
        let bytes = self.of(shard);
        self.borrowers.extend((bytes > self.share_bytes).then_some(shard));
        bytes
    }

    /// What a shard may take now. That is two shares at most, so that it can still be moved to another node.
    fn of(&self, shard: ShardId) -> usize {
        let own_bytes = self.shard_bytes[&shard];
        let left_bytes = self.lendable_bytes().saturating_sub(self.used_bytes - own_bytes);
        left_bytes.clamp(self.share_bytes, self.share_bytes.saturating_add(own_bytes.min(self.share_bytes)))
    }

    /// Notes the size of a shard that has done all it can to keep to what it was [allowed](Self::allow).
    pub fn settle(&mut self, shard: ShardId, bytes: usize, allowed_bytes: usize) {
        self.add(shard, bytes);
        if bytes > allowed_bytes {
            self.borrowers.remove(&shard);
        }
    }

    /// A shard that has to give memory back.
    pub fn oversized(&self) -> Option<ShardId> {
        self.borrowers.last().copied().filter(|_| self.used_bytes > self.lendable_bytes())
    }

    fn lendable_bytes(&self) -> usize {
        self.share_bytes.saturating_mul(self.shard_bytes.len().saturating_sub(self.threads))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn budget_of(sizes: &[usize]) -> TableBudget {
        TableBudget::new(100, 1, (0..).map(ShardId).zip(sizes.iter().copied()))
    }

    #[test]
    fn a_shard_borrows_what_is_left_up_to_a_second_share() {
        let sizes: [&[usize]; 4] = [&[90], &[90, 0, 0, 0], &[90, 80, 80, 10], &[90, 90, 90, 90]];
        assert_eq!(sizes.map(|sizes| budget_of(sizes).of(ShardId(0))), [100, 190, 130, 100]);
        assert_eq!(budget_of(&[150, 0, 0, 0]).of(ShardId(0)), 200);
    }

    #[test]
    fn a_shard_that_cannot_shrink_is_asked_once() {
        let mut budget = budget_of(&[90, 150]);
        assert_eq!(budget.oversized(), Some(ShardId(1)));
        budget.settle(ShardId(1), 120, 100);
        assert_eq!(budget.oversized(), None);
    }

    #[test]
    fn shards_that_grow_at_random_keep_their_shares_and_the_total() {
        let (rng, mut sizes, mut running) = (&mut StdRng::seed_from_u64(0), [0; 7], BTreeMap::new());
        let mut budget = TableBudget { threads: 3, ..budget_of(&sizes) };
        for _ in 0..30_000 {
            let shard = ShardId(rng.random_range(0..7));
            let size = &mut sizes[shard.index()];
            if let Some(allowed) = running.remove(&shard) {
                budget.settle(shard, *size, allowed);
            } else if running.len() < 3 && budget.oversized().is_none_or(|oversized| oversized == shard) {
                let wanted = if budget.oversized().is_some() { *size } else { rng.random_range(0..250) };
                running.insert(shard, budget.allow(shard));
                *size = wanted.min(budget.of(shard));
                assert!(*size >= wanted.min(100) && sizes.iter().sum::<usize>() <= 700, "{sizes:?}");
            }
        }
    }
}
