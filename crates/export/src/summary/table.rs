//! One table of a summary: rows that merge by key.

use super::{Merge, NO_NAME, NameId, RowKey};

const MOST_BY_NAME: usize = 1024;

/// Rows by key, in the order of their first use.
#[derive(Default)]
pub struct SummaryTable<V> {
    indexes: foldhash::HashMap<RowKey, u32>,
    /// The positions of the rows whose key is one small number or none, plus one. They are spared the hash.
    by_name: Vec<u32>,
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
    #[inline(always)]
    pub(super) fn position(&mut self, key: RowKey) -> usize {
        match self.by_name.get(place_by_name(key)) {
            Some(&known @ 1..) => known as usize - 1,
            _ => self.find_or_add(key),
        }
    }

    fn find_or_add(&mut self, key: RowKey) -> usize {
        let index = *self.indexes.entry(key).or_insert_with(|| {
            self.rows.push((key, V::default()));
            self.rows.len() as u32 - 1
        });
        if let place @ ..MOST_BY_NAME = place_by_name(key) {
            self.by_name.resize(self.by_name.len().max(place + 1), 0);
            self.by_name[place] = index + 1;
        }
        index as usize
    }

    pub(super) fn merge(&mut self, other: &SummaryTable<V>, own: impl Fn(NameId) -> NameId) {
        other
            .rows
            .iter()
            .for_each(|((first, second), value)| self.row((own(*first), own(*second))).merge(value));
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<(RowKey, V)>()
            + self.indexes.capacity() * size_of::<(RowKey, u64)>()
            + self.by_name.capacity() * size_of::<u32>()
    }
}

#[inline(always)]
fn place_by_name((first, second): RowKey) -> usize {
    if second == NO_NAME { first.wrapping_add(1) as usize } else { usize::MAX }
}
