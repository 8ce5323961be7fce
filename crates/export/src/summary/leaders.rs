//! Chooses the rows that a full table keeps.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;

const TIE_BITS: u32 = 16;

/// Orders rows by their amounts, and equal ones by their keys, so that some of them lead whatever order they came in.
#[inline]
pub fn rank(amount: u64, key: impl Hash) -> u64 {
    let tie = FixedState::default().hash_one(key) >> (u64::BITS - TIE_BITS);
    if amount == 0 { 0 } else { amount.min(u64::MAX >> TIE_BITS) << TIE_BITS | tie }
}

/// The least rank that no more than `leaders` of `ranks` exceed.
pub fn bar(mut ranks: Vec<u64>, leaders: usize) -> u64 {
    if ranks.len() > leaders { *ranks.select_nth_unstable_by(leaders, |a, b| b.cmp(a)).1 } else { 0 }
}
