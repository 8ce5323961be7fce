//! A connection's state as a list of numbers. `change` writes the difference between two such lists.

use super::{StateReader, Stored};

/// Numbers that tend to change together. The first two *lanes* are for those that rise, and the next two for those that drift.
pub type LaneGroup = [u32; LANES];

pub(super) const LANES: usize = 8;
/// Every full state has so many groups. One with vantages then has a group for each direction, and two for each vantage.
pub const COMMON_GROUPS: usize = 8;

/// A connection's state, in a form in which a change is quick to find and short to write.
#[derive(Clone, Debug, Default)]
pub struct FlatState {
    /// Zeros follow the last one.
    pub(crate) groups: Vec<LaneGroup>,
    /// What few connections have, or few change: in the bytes of [`Stored`].
    pub(crate) rare: Vec<u8>,
}

impl FlatState {
    pub fn clear(&mut self) {
        self.groups.clear();
        self.rare.clear();
    }

    #[inline(always)]
    pub(super) fn group(&self, at: usize) -> &LaneGroup {
        self.groups.get(at).unwrap_or(&[0; LANES])
    }

    pub(crate) fn reader(&self, version: u8) -> FlatReader<'_> {
        FlatReader { groups: self.groups.iter(), rare: StateReader { bytes: &self.rare, version } }
    }
}

/// Reads the groups and the rare parts in the order in which they were added.
pub struct FlatReader<'a> {
    groups: std::slice::Iter<'a, LaneGroup>,
    pub rare: StateReader<'a>,
}

impl<'a> FlatReader<'a> {
    pub fn without_groups(rare: StateReader<'a>) -> FlatReader<'a> {
        FlatReader { groups: [].iter(), rare }
    }

    pub fn group(&mut self) -> LaneGroup {
        self.groups.next().copied().unwrap_or_default()
    }

    /// Reads a rare part if a flag has announced it.
    pub fn rare_if<T: Stored>(&mut self, is_present: bool) -> Option<Option<T>> {
        if is_present { T::get(&mut self.rare).map(Some) } else { Some(None) }
    }
}

/// The low and the high half of a number, which go into different lanes.
#[inline(always)]
pub fn split(number: u64) -> (u32, u32) {
    (number as u32, (number >> 32) as u32)
}

pub fn join(low: u32, high: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}
