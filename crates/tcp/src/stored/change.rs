//! The difference between two flat states, as bytes.
//!
//! It begins with bits, lowest first: one or more chunks, each for [`CHUNK`] groups.
//!
//! | part of a chunk | content |
//! |---|---|
//! | eight bits | one for each group that changed |
//! | eight bits for each of those | one for each lane that changed |
//! | a number for each of those, in its lane's [`Code`] | in lanes 0 and 1 how far it rose, in 2 and 3 how far it moved either way, and else the new value |
//! | one bit | whether another chunk follows |
//!
//! If the rare parts changed, whole bytes follow: how many at their start and at their end stay the same, unless there
//! were none, and then the new ones between those.

use std::hint::select_unpredictable as select;

use crosstap_packet::set_bits;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x8};

use super::bits::{Pending, StateBitReader, StateBitWriter, with_room};
use super::code::Code;
use super::flat::{FlatState, LANES, LaneGroup};
use super::{StateReader, Stored, unzigzag};

pub(super) const CHUNK: usize = 8;
/// This lane of the first group stands for the rare parts, and its number is that of their new bytes.
pub(super) const RARE_LANE: usize = 7;
/// Far more than the vantages of both directions need.
pub(super) const MAX_GROUPS: usize = 2_100;

impl FlatState {
    /// Appends what [`FlatState::apply`] needs to turn `before` into this.
    pub fn put_change(&self, before: &FlatState, code: &Code, out: &mut Vec<u8>) {
        let is_rare_new = !(self.rare.is_empty() && before.rare.is_empty()) && self.rare != before.rare;
        let (head, tail) = if is_rare_new { common_ends(&before.rare, &self.rare) } else { (0, 0) };
        let new_rare = &self.rare[head..self.rare.len() - tail];

        let rare_bytes = is_rare_new.then_some(new_rare.len() as u32);
        dispatch!(Level::new(), simd => self.put_chunks(simd, before, rare_bytes, code, out));
        if is_rare_new {
            if !before.rare.is_empty() {
                (head as u64, tail as u64).put(out);
            }
            out.extend_from_slice(new_rare);
        }
    }

    #[inline(always)]
    fn put_chunks(
        &self,
        simd: impl Simd,
        before: &FlatState,
        rare_bytes: Option<u32>,
        code: &Code,
        out: &mut Vec<u8>,
    ) {
        let (mut numbers, pending) = ([[0; LANES]; CHUNK], &mut Pending::default());
        let lanes =
            self.compare_chunk(simd, before, 0, &mut numbers) | u64::from(rare_bytes.is_some()) << RARE_LANE;
        numbers[0][RARE_LANE] = rare_bytes.unwrap_or(0);
        with_room(
            out,
            pending,
            #[inline(always)]
            |bits| put_chunk(0, lanes, &numbers, code, bits),
        );
        let mut written = 1;
        for chunk in 1..self.groups.len().max(before.groups.len()).div_ceil(CHUNK) {
            // Chunks without a change are written only to reach one that has some.
            let lanes = self.compare_chunk(simd, before, chunk, &mut numbers);
            while lanes != 0 && written <= chunk {
                with_room(
                    out,
                    pending,
                    #[inline(always)]
                    |bits| {
                        bits.put(1, 1);
                        put_chunk(written, if written == chunk { lanes } else { 0 }, &numbers, code, bits);
                    },
                );
                written += 1;
            }
        }
        pending.finish(out);
    }

    /// Gives each lane of a chunk its number, and returns a bit for each that has changed.
    #[inline(always)]
    fn compare_chunk(
        &self,
        simd: impl Simd,
        before: &FlatState,
        chunk: usize,
        numbers: &mut [LaneGroup; CHUNK],
    ) -> u64 {
        let (mut lanes, first) = (0, chunk * CHUNK);
        let [old, new] = [before, self].map(|state| state.groups.get(first..).unwrap_or_default());
        // Most states keep their number of groups.
        let both = old.len().min(new.len()).min(CHUNK);
        for at in 0..both {
            let mask;
            (numbers[at], mask) = compare(simd, &old[at], &new[at]);
            lanes |= u64::from(mask) << (LANES * at);
        }
        for (at, numbers) in (both..old.len().max(new.len())).zip(&mut numbers[both..]) {
            let mask;
            (*numbers, mask) = compare(simd, before.group(first + at), self.group(first + at));
            lanes |= u64::from(mask) << (LANES * at);
        }
        lanes
    }

    /// Reads one change that was written in `version`, and moves `input` past it. After `None` the state is meaningless.
    pub fn apply(&mut self, input: &mut &[u8], code: &Code, version: u8) -> Option<()> {
        if version <= 3 {
            return self.apply_version_3(input);
        }
        let (mut bits, mut rare_bytes) = (StateBitReader::new(input), None);
        for chunk in 0..MAX_GROUPS / CHUNK {
            if self.groups.len() < (chunk + 1) * CHUNK {
                self.groups.resize((chunk + 1) * CHUNK, LaneGroup::default());
            }
            let numbers = self.groups[chunk * CHUNK..].as_flattened_mut();
            let groups = set_bits(bits.take(CHUNK as u32));
            for lane in set_bits(groups.fold(0, |lanes, at| lanes | bits.take(LANES as u32) << (LANES * at)))
            {
                let number = code.lanes(chunk)[lane].take(&mut bits);
                match (chunk, lane) {
                    (0, RARE_LANE) => rare_bytes = Some(number as usize),
                    _ => numbers[lane] = changed(numbers[lane], number, lane % LANES),
                }
            }
            if bits.take(1) == 0 {
                let reader = &mut StateReader { bytes: bits.rest()?, version };
                rare_bytes.map_or(Some(()), |len| self.apply_rare(len, reader))?;
                *input = reader.bytes;
                return Some(());
            }
        }
        None
    }

    fn apply_rare(&mut self, new_bytes: usize, input: &mut StateReader) -> Option<()> {
        let (head, tail): (u32, u32) = if self.rare.is_empty() { (0, 0) } else { Stored::get(input)? };
        let end = self.rare.len().checked_sub(tail as usize).filter(|&end| end >= head as usize)?;
        self.rare.splice(head as usize..end, input.bytes.split_off(..new_bytes)?.iter().copied());
        Some(())
    }
}

/// One loop over all the chunk's lanes, since each loop's end is a mispredicted branch.
#[inline(always)]
fn put_chunk(chunk: usize, lanes: u64, numbers: &[LaneGroup; CHUNK], code: &Code, bits: &mut StateBitWriter) {
    let (mut groups, mut masks, mut mask_bits) = (0, 0u64, 0);
    for (at, mask) in lanes.to_le_bytes().into_iter().enumerate() {
        groups |= u64::from(mask != 0) << at;
        masks |= u64::from(mask) << mask_bits;
        mask_bits += u8::BITS * u32::from(mask != 0);
    }
    // The writer takes no 64 bits at once.
    let low_bits = mask_bits.min(u32::BITS);
    bits.put(groups | u64::from(masks as u32) << CHUNK, CHUNK as u32 + low_bits);
    bits.put(masks >> u32::BITS, mask_bits - low_bits);
    let (codes, numbers) = (code.lanes(chunk), numbers.as_flattened());
    for lane in set_bits(lanes) {
        codes[lane].put(numbers[lane], bits);
    }
}

/// How many bytes two lists share at their start, and how many of the rest at their end.
fn common_ends(old: &[u8], new: &[u8]) -> (usize, usize) {
    let head = old.iter().zip(new).take_while(|(old, new)| old == new).count();
    (head, old[head..].iter().rev().zip(new[head..].iter().rev()).take_while(|(old, new)| old == new).count())
}

pub(super) fn changed(old: u32, change: u32, lane: usize) -> u32 {
    let difference = select(lane < 2, change, unzigzag(change).cast_unsigned());
    select(lane < 4, old, 0).wrapping_add(select(lane < 4, difference, change))
}

/// The number for each lane, and a bit for each that has changed.
#[inline(always)]
fn compare(simd: impl Simd, old: &LaneGroup, new: &LaneGroup) -> (LaneGroup, u8) {
    let (old, new) = (u32x8::load_array_ref(simd, old), u32x8::load_array_ref(simd, new));
    let (lane, rise) = (u32x8::load_array(simd, [0, 1, 2, 3, 4, 5, 6, 7]), new - old);
    let zigzag = rise.simd_ge(1 << 31).select(!(rise << 1), rise << 1);
    let numbers = lane.simd_lt(2).select(rise, lane.simd_lt(4).select(zigzag, new));
    (*numbers, !old.simd_eq(new).to_bitmask() as u8)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_series_of_changes_rebuilds_each_state_while_it_grows_and_shrinks() {
        let rng = &mut StdRng::seed_from_u64(0);
        let (mut state, mut rebuilt) = (FlatState::default(), FlatState::default());
        for _ in 0..3000 {
            let before = state.clone();
            if rng.random_ratio(1, 5) {
                state.groups.resize(rng.random_range(1..30), LaneGroup::default());
                state.rare = (0..rng.random_range(0..6)).map(|_| rng.random_range(0..2)).collect();
            }
            let chance = *[0.0, 0.01, 0.3, 1.0].choose(rng).unwrap();
            for (at, number) in state.groups.as_flattened_mut().iter_mut().enumerate() {
                if at != RARE_LANE && rng.random_bool(chance) {
                    *number = (u64::from(rng.next_u32()) >> rng.random_range(0..=32)) as u32;
                }
            }
            let mut bytes = vec![9];
            state.put_change(&before, Code::PATCH, &mut bytes);
            let input = &mut &bytes[1..];
            rebuilt.apply(input, Code::PATCH, crate::STATE_VERSION).unwrap();
            assert!(input.is_empty());
            assert!((0..40).all(|at| rebuilt.group(at) == state.group(at)));
            assert_eq!(rebuilt.rare, state.rare);
            if state.groups == before.groups && state.rare == before.rare {
                assert_eq!(bytes, [9, 0, 0]);
            }
        }
    }
}
