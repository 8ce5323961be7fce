//! A set of a direction's vantages, in one byte.

/// Indexes of vantages. The ninth shares the bit of the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct VantageSet(pub(super) u8);

impl VantageSet {
    pub(super) fn insert(&mut self, at: usize) {
        self.0 |= 1u8.rotate_left(at as u32);
    }

    pub(super) fn contains(self, at: usize) -> bool {
        self.0.rotate_right(at as u32) & 1 != 0
    }
}
