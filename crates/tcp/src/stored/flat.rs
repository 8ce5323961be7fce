//! A connection's state as a list of numbers, and the difference between two such lists as bytes.
//!
//! A whole state is stored as its difference from a [typical](FlatState::set_typical) one. A difference has one or more chunks, each for
//! [`CHUNK`] groups:
//!
//! | part | content |
//! |---|---|
//! | one byte | a bit for each group that changed; the highest says that another chunk follows |
//! | a byte for each of those | a bit for each lane that changed |
//! | a number for each of those | in lanes 0 and 1 how far it rose, in 2 and 3 how far it moved either way, and else the new value |
//!
//! The rare parts of the state follow, whole, if they changed.

use std::hint::select_unpredictable as select;

use crosstap_packet::set_bits;

use super::{Reader, Stored, number_bytes, unzigzag, zigzag};

/// Numbers that tend to change together. The first two *lanes* are for those that rise, and the next two for those that drift.
pub type Group = [u32; LANES];

const LANES: usize = 8;
const CHUNK: usize = 7;
const MORE: u8 = 1 << CHUNK;
/// This lane of the first group stands for the rare parts, and its number is their length.
const RARE_LANE: usize = 7;
/// Far more than the vantages of both directions need.
const MAX_GROUPS: usize = 300 * CHUNK;

/// A connection's state, in a form in which a change is quick to find and short to write.
#[derive(Clone, Debug, Default)]
pub struct FlatState {
    /// Zeros follow the last one.
    pub(crate) groups: Vec<Group>,
    /// What few connections have, or few change: in the bytes of [`Stored`].
    pub(crate) rare: Vec<u8>,
}

impl FlatState {
    pub fn clear(&mut self) {
        self.groups.clear();
        self.rare.clear();
    }

    /// Appends what [`FlatState::apply`] needs to turn `before` into this.
    #[inline]
    pub fn put_change(&self, before: &FlatState, out: &mut Vec<u8>) {
        let is_rare_new = !self.rare.is_empty() && self.rare != before.rare;
        let groups = self.groups.len().max(before.groups.len());
        let (mut end, mut last_head) = (out.len(), None);
        for first in (0..groups.max(1)).step_by(CHUNK) {
            let (mut numbers, mut masks) = ([[0; LANES]; LANES], [0; LANES]);
            for at in 0..CHUNK.min(groups - first) {
                (numbers[at], masks[at]) = compare(before.group(first + at), self.group(first + at));
            }
            if first == 0 && is_rare_new {
                (numbers[0][RARE_LANE], masks[0]) = (self.rare.len() as u32, masks[0] | 1 << RARE_LANE);
            }
            let head = out.len();
            put_chunk(numbers.as_flattened(), masks, out);
            if out[head] != MORE || first == 0 {
                (end, last_head) = (out.len(), Some(head));
            }
        }
        out.truncate(end);
        last_head.into_iter().for_each(|head| out[head] &= !MORE);
        if is_rare_new {
            out.extend_from_slice(&self.rare);
        }
    }

    /// Reads one change, and moves `input` past it. After `None` the state is meaningless.
    pub fn apply(&mut self, input: &mut &[u8]) -> Option<()> {
        let (reader, mut rare_bytes) = (&mut Reader { bytes: input, version: 0 }, None);
        for first in (0..MAX_GROUPS).step_by(CHUNK) {
            let head = u8::get(reader)?;
            let masks = reader.bytes.split_off(..(head & !MORE).count_ones() as usize)?;
            if self.groups.len() < first + CHUNK {
                self.groups.resize(first + CHUNK, Group::default());
            }
            for (at, &mask) in set_bits((head & !MORE).into()).zip(masks) {
                let group = &mut self.groups[first + at];
                for lane in set_bits(mask.into()) {
                    let number = u32::get(reader)?;
                    match (first + at, lane) {
                        (0, RARE_LANE) => rare_bytes = Some(number as usize),
                        _ => group[lane] = changed(group[lane], number, lane),
                    }
                }
            }
            if head & MORE == 0 {
                if let Some(len) = rare_bytes {
                    reader.bytes.split_off(..len)?.clone_into(&mut self.rare);
                }
                *input = reader.bytes;
                return Some(());
            }
        }
        None
    }

    #[inline(always)]
    fn group(&self, at: usize) -> &Group {
        self.groups.get(at).unwrap_or(&[0; LANES])
    }

    pub(crate) fn reader(&self, version: u8) -> FlatReader<'_> {
        FlatReader { groups: self.groups.iter(), rare: Reader { bytes: &self.rare, version } }
    }
}

/// Reads the groups and the rare parts in the order in which they were added.
pub struct FlatReader<'a> {
    groups: std::slice::Iter<'a, Group>,
    pub rare: Reader<'a>,
}

impl FlatReader<'_> {
    pub fn group(&mut self) -> Group {
        self.groups.next().copied().unwrap_or_default()
    }

    /// Reads a rare part if a flag has announced it.
    pub fn rare_if<T: Stored>(&mut self, is_present: bool) -> Option<Option<T>> {
        if is_present { T::get(&mut self.rare).map(Some) } else { Some(None) }
    }
}

#[inline(always)]
fn change(old: u32, new: u32, lane: usize) -> u32 {
    match lane {
        0 | 1 => new.wrapping_sub(old),
        2 | 3 => zigzag(new.wrapping_sub(old).cast_signed()),
        _ => new,
    }
}

fn changed(old: u32, change: u32, lane: usize) -> u32 {
    let difference = select(lane < 2, change, unzigzag(change).cast_unsigned());
    select(lane < 4, old, 0).wrapping_add(select(lane < 4, difference, change))
}

/// The number for each lane, and a bit for each that has changed.
#[inline(always)]
fn compare(old: &Group, new: &Group) -> (Group, u8) {
    let same = |from: usize| {
        let half = |group: &Group| wide::u32x4::from_array(std::array::from_fn(|lane| group[from + lane]));
        half(old).simd_eq(half(new)).to_bitmask() as u8
    };
    (std::array::from_fn(|lane| change(old[lane], new[lane], lane)), !(same(0) | same(4) << 4))
}

/// One loop over all the chunk's lanes, since each loop's end is a mispredicted branch.
#[inline(always)]
fn put_chunk(numbers: &[u32], masks: [u8; LANES], out: &mut Vec<u8>) {
    let lanes = u64::from_le_bytes(masks);
    if lanes == 0 {
        return out.push(MORE);
    }
    let (mut bytes, mut len, mut head) = ([0; 1 + CHUNK * (1 + 5 * LANES) + 8], 1, MORE);
    for (at, &mask) in masks[..CHUNK].iter().enumerate() {
        bytes[len] = mask;
        len += usize::from(mask != 0);
        head |= u8::from(mask != 0) << at;
    }
    bytes[0] = head;
    for lane in set_bits(lanes) {
        let (number, number_len) = number_bytes(numbers[lane].into());
        bytes[len..len + 8].copy_from_slice(&number);
        len += number_len;
    }
    out.extend_from_slice(&bytes[..len]);
}

/// The low and the high half of a number, which go into different lanes.
#[inline(always)]
pub fn split(number: u64) -> (u32, u32) {
    (number as u32, (number >> 32) as u32)
}

pub fn join(low: u32, high: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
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
                state.groups.resize(rng.random_range(1..30), Group::default());
                state.rare = (0..rng.random_range(0..3)).map(|_| rng.random_range(0..2)).collect();
            }
            let chance = *[0.0, 0.01, 0.3, 1.0].choose(rng).unwrap();
            for (at, number) in state.groups.as_flattened_mut().iter_mut().enumerate() {
                if at != RARE_LANE && rng.random_bool(chance) {
                    *number = (u64::from(rng.next_u32()) >> rng.random_range(0..=32)) as u32;
                }
            }
            let mut bytes = vec![9];
            state.put_change(&before, &mut bytes);
            let input = &mut &bytes[1..];
            rebuilt.apply(input).unwrap();
            assert!(input.is_empty());
            assert!((0..40).all(|at| rebuilt.group(at) == state.group(at)));
            assert!(state.rare.is_empty() || rebuilt.rare == state.rare);
            if state.groups == before.groups && state.rare == before.rare {
                assert_eq!(bytes, [9, 0]);
            }
        }
    }
}
