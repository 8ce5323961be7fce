//! A direction's vantages, which count the [steps](crate::work) of a loop over them.

use std::ops::{Deref, DerefMut};

use smallvec::SmallVec;

use super::vantage::Vantage;
use crate::work;

/// Most loops only test a flag or a TTL, and what takes longer counts for itself.
const VANTAGES_PER_STEP: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct VantageList(SmallVec<[Vantage; 2]>);

impl VantageList {
    #[inline(always)]
    pub fn iter(&self) -> std::slice::Iter<'_, Vantage> {
        if self.0.spilled() {
            work::count_steps(self.0.len().div_ceil(VANTAGES_PER_STEP));
        }
        self.0.iter()
    }
}

impl FromIterator<Vantage> for VantageList {
    #[inline]
    fn from_iter<I: IntoIterator<Item = Vantage>>(all: I) -> VantageList {
        VantageList(all.into_iter().collect())
    }
}

impl Deref for VantageList {
    type Target = SmallVec<[Vantage; 2]>;

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for VantageList {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
