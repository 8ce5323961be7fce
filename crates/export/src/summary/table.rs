//! One table of a summary: rows that merge by key.

use super::{Merge, NameId, RowKey};

/// Rows by key, in the order of their first use.
#[derive(Default)]
pub struct SummaryTable<V> {
    indexes: foldhash::HashMap<RowKey, u32>,
    pub(super) rows: Vec<(RowKey, V)>,
}

impl<V: Merge> SummaryTable<V> {
    pub fn rows(&self) -> &[(RowKey, V)] {
        &self.rows
    }

    pub fn get(&self, key: RowKey) -> Option<&V> {
        self.indexes.get(&key).map(|&index| &self.rows[index as usize].1)
    }

    /// The row of `key`, which is added if it is new.
    #[inline]
    pub fn row(&mut self, key: RowKey) -> &mut V {
        let at = self.position(key);
        &mut self.rows[at].1
    }

    /// The position of the key's [`row`](Self::row).
    #[inline]
    pub(super) fn position(&mut self, key: RowKey) -> usize {
        let index = *self.indexes.entry(key).or_insert_with(|| {
            self.rows.push((key, V::default()));
            self.rows.len() as u32 - 1
        });
        index as usize
    }

    pub(super) fn merge(&mut self, other: &SummaryTable<V>, own: impl Fn(NameId) -> NameId) {
        other
            .rows
            .iter()
            .for_each(|((first, second), value)| self.row((own(*first), own(*second))).merge(value));
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<(RowKey, V)>() + self.indexes.capacity() * size_of::<(RowKey, u64)>()
    }
}
