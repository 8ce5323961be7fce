//! A table that drops all but its leading rows when it is full.
//!
//! The most that a dropped row had is remembered, which bounds what a row can lack.

use std::hash::Hash;

use super::Merge;
use super::leaders::{bar, rank};

/// A row that can lead by any of `N` amounts.
pub trait Weighed<const N: usize>: Merge + Clone {
    fn amounts(&self) -> [u64; N];
}

#[derive(Clone)]
pub struct BoundedTable<K, V, const N: usize> {
    /// Each row, and the part of `dropped` from the times at which it was kept.
    rows: foldhash::HashMap<K, (V, [u64; N])>,
    /// Summed over every time that rows were dropped: the most that one of them had.
    dropped: [u64; N],
}

impl<K, V, const N: usize> Default for BoundedTable<K, V, N> {
    fn default() -> Self {
        BoundedTable { rows: Default::default(), dropped: [0; N] }
    }
}

impl<K: Copy + Eq + Hash, V: Weighed<N>, const N: usize> BoundedTable<K, V, N> {
    /// Each row with the most that it can lack, in no particular order.
    pub fn rows(&self) -> impl Iterator<Item = (K, &V, [u64; N])> {
        let error =
            |survived: &[u64; N]| std::array::from_fn(|at| self.dropped[at].saturating_sub(survived[at]));
        self.rows.iter().map(move |(key, (row, survived))| (*key, row, error(survived)))
    }

    /// The most that a key without a row can have.
    pub fn most_unlisted(&self) -> [u64; N] {
        self.dropped
    }

    #[inline(always)]
    pub(super) fn row(&mut self, key: K) -> &mut V {
        &mut self.rows.entry(key).or_insert_with(|| (V::default(), [0; N])).0
    }

    pub(super) fn rows_mut(&mut self) -> impl Iterator<Item = (K, &mut V)> {
        self.rows.iter_mut().map(|(key, (row, _))| (*key, row))
    }

    /// Adds the [`rows`](Self::rows) of a table that has `dropped` so much.
    pub(super) fn add_rows(
        &mut self,
        dropped: [u64; N],
        rows: impl IntoIterator<Item = (K, impl std::borrow::Borrow<V>, [u64; N])>,
    ) {
        add(&mut self.dropped, dropped);
        for (key, row, error) in rows {
            let (own, survived) = self.rows.entry(key).or_insert_with(|| (V::default(), [0; N]));
            own.merge(row.borrow());
            add(survived, std::array::from_fn(|at| dropped[at].saturating_sub(error[at])));
        }
    }

    /// If it has `max_rows` or more, it keeps only the leaders by each amount: one in `kept_share` of that number.
    #[inline(always)]
    pub(super) fn limit(&mut self, max_rows: usize, kept_share: usize) {
        if self.rows.len() >= max_rows {
            self.keep(max_rows / kept_share);
        }
    }

    #[inline(never)]
    fn keep(&mut self, leaders: usize) {
        let ranks = |key: &K, row: &V| row.amounts().map(|amount| rank(amount, key));
        let all = Vec::from_iter(self.rows.iter().map(|(key, (row, _))| ranks(key, row)));
        let bars: [u64; N] = std::array::from_fn(|at| bar(all.iter().map(|own| own[at]).collect(), leaders));
        let (mut kept, mut most) = (Vec::new(), [0; N]);
        // Draining leaves no tombstones, so the table does not grow.
        for (key, (row, survived)) in self.rows.drain() {
            if ranks(&key, &row).iter().zip(bars).any(|(&rank, bar)| rank > bar) {
                kept.push((key, (row, survived)));
            } else {
                most.iter_mut().zip(row.amounts()).for_each(|(most, own)| *most = own.max(*most));
            }
        }
        self.rows.extend(kept);
        self.rows.values_mut().for_each(|(_, survived)| add(survived, most));
        add(&mut self.dropped, most);
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<(K, (V, [u64; N]))>()
    }
}

fn add<const N: usize>(sums: &mut [u64; N], terms: [u64; N]) {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum = sum.saturating_add(term));
}
