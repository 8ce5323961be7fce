//! Joins the directions in a shard's log into one run for each key.

use crosstap_packet::{KeyWords, prefetch};
use fearless_simd::{Level, Simd, dispatch};

use super::Sorted;
use super::log::{Chunks, DirectionOpening};
use crate::RunIndex;

#[derive(Default)]
pub struct JoinedRuns {
    index: RunIndex,
    /// The runs' keys, in the order of their first packets.
    pub keys: Vec<KeyWords>,
    /// For each opening: its run's number times [`Sorted::LANES`], plus its sender.
    pub lanes: Vec<u32>,
}

impl JoinedRuns {
    /// Takes these openings, in place of those that it had.
    pub fn join(&mut self, level: Level, openings: &Chunks<DirectionOpening>) {
        dispatch!(level, simd => self.join_with(simd, openings));
    }

    #[inline(always)]
    fn join_with<S: Simd>(&mut self, simd: S, openings: &Chunks<DirectionOpening>) {
        let JoinedRuns { index, keys, lanes } = self;
        keys.clear();
        lanes.resize(openings.len(), 0);
        index.reset(openings.len());
        let mut lanes = &mut lanes[..];
        for (chunk, next) in openings.with_next() {
            let lanes = lanes.split_off_mut(..chunk.len()).expect("there is one for each opening");
            for (at, (DirectionOpening { key, key_hash, sender }, lane)) in
                chunk.iter().zip(lanes).enumerate()
            {
                prefetch(next.wrapping_add(at));
                let (hash, new) = (RunIndex::usable(*key_hash), keys.len() as u32);
                let run = index.find_or_add(simd, hash, new, |run| keys[run as usize].matches(key));
                if run == new {
                    keys.extend_from_slice(std::slice::from_ref(key));
                }
                *lane = Sorted::LANES as u32 * run + *sender as u32;
            }
        }
    }
}
