//! A set of a direction's vantages, in one byte.

use crate::stored::{StateReader, Stored};

/// Indexes of vantages. The ninth shares the bit of the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct VantageSet(pub(super) u8);

impl VantageSet {
    pub(super) const CAPACITY: usize = u8::BITS as usize;

    /// Returns whether it was there.
    pub(super) fn remove(&mut self, at: usize) -> bool {
        let was_there = self.contains(at);
        self.0 &= !1u8.rotate_left(at as u32);
        was_there
    }

    pub(super) fn insert(&mut self, at: usize) {
        self.0 |= 1u8.rotate_left(at as u32);
    }

    pub(super) fn contains(self, at: usize) -> bool {
        self.0.rotate_right(at as u32) & 1 != 0
    }
}

impl FromIterator<usize> for VantageSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> VantageSet {
        let mut set = VantageSet::default();
        indexes.into_iter().for_each(|at| set.insert(at));
        set
    }
}

impl Stored for VantageSet {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(self.0);
    }

    fn get(input: &mut StateReader) -> Option<VantageSet> {
        u8::get(input).map(VantageSet)
    }
}
