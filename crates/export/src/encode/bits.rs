//! Parquet's integer encodings, as `Encodings.md` of the format defines them.

use fearless_simd::{Level, dispatch};

const DELTA_BLOCK: usize = 128;
const DELTA_MINIBLOCK: usize = 32;

/// Values are looked at so many at a time, to find runs.
pub const STRETCH: usize = 64;

/// Appends `values` in the hybrid encoding: as runs where they are equal for whole stretches, and else bit-packed.
pub fn hybrid(out: &mut Vec<u8>, mut values: &[u16], width: u32) {
    let constant = |stretch: &[u16]| {
        (stretch.iter().fold(0, |difference, value| difference | (value ^ stretch[0])) == 0)
            .then_some(stretch[0])
    };
    while let Some(first) = values.chunks(STRETCH).next().map(constant) {
        let alike = values.chunks(STRETCH).take_while(|stretch| constant(stretch) == first);
        let (some, rest) = values.split_at(alike.map(<[_]>::len).sum());
        match first {
            Some(value) => run(out, value, some.len(), width),
            None => bit_packed(out, some, width),
        }
        values = rest;
    }
}

fn bit_packed(out: &mut Vec<u8>, values: &[u16], width: u32) {
    varint(out, (values.len().div_ceil(8) as u64) << 1 | 1);
    let mut pack = |group: &[u16; 8]| {
        if width <= 8 {
            let packed = group.iter().rev().fold(0, |packed, &value| packed << width | u64::from(value));
            append_first(out, packed.to_le_bytes(), width as usize);
        } else {
            let packed = group.iter().rev().fold(0, |packed, &value| packed << width | u128::from(value));
            append_first(out, packed.to_le_bytes(), width as usize);
        }
    };
    let (groups, rest) = values.as_chunks();
    groups.iter().for_each(&mut pack);
    if !rest.is_empty() {
        pack(&std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0)));
    }
}

/// Appends `count` times `value` in the hybrid encoding.
pub fn run(out: &mut Vec<u8>, value: u16, count: usize, width: u32) {
    varint(out, (count as u64) << 1);
    out.extend_from_slice(&value.to_le_bytes()[..width.div_ceil(8) as usize]);
}

/// Appends what `write` appends, preceded by its length.
pub fn with_length(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    write(out);
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Appends `values` as DELTA_BINARY_PACKED.
pub fn deltas(out: &mut Vec<u8>, values: &[i64]) {
    // The oldest x86-64 cannot compare vectors of 64-bit numbers, and is slow to shift by a variable.
    dispatch!(Level::new(), _ => append_deltas(out, values));
}

#[inline(always)]
fn append_deltas(out: &mut Vec<u8>, values: &[i64]) {
    let first = values.first().copied().unwrap_or(0);
    delta_header(out, DELTA_BLOCK, DELTA_BLOCK / DELTA_MINIBLOCK, values.len(), first);
    for start in (1..values.len()).step_by(DELTA_BLOCK) {
        let count = DELTA_BLOCK.min(values.len() - start);
        let mut block = [0; DELTA_BLOCK];
        let pairs = values[start..start + count].iter().zip(&values[start - 1..]);
        for (delta, (value, previous)) in block.iter_mut().zip(pairs) {
            *delta = value.wrapping_sub(*previous);
        }
        let least = block[..count].iter().fold(i64::MAX, |least, &delta| least.min(delta));
        block[..count].iter_mut().for_each(|delta| *delta = delta.wrapping_sub(least));
        varint(out, zigzag(least));
        let miniblocks = block.as_chunks::<DELTA_MINIBLOCK>().0;
        let widths: [u8; DELTA_BLOCK / DELTA_MINIBLOCK] = std::array::from_fn(|index| {
            width_of(miniblocks[index].iter().fold(0, |bits, &delta| bits | delta as u64)) as u8
        });
        out.extend_from_slice(&widths);
        for (miniblock, width) in miniblocks.iter().zip(widths).filter(|&(_, width)| width > 0) {
            pack_miniblock(out, miniblock, width.into());
        }
    }
}

/// Appends `count` times `value` as DELTA_BINARY_PACKED.
pub fn constant_deltas(out: &mut Vec<u8>, value: i64, count: usize) {
    const BLOCK: usize = 2048;
    delta_header(out, BLOCK, 1, count, value);
    // Each block is a least delta of zero and one miniblock of no width.
    out.resize(out.len() + 2 * count.saturating_sub(1).div_ceil(BLOCK), 0);
}

pub fn width_of(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

fn delta_header(out: &mut Vec<u8>, block: usize, miniblocks: usize, count: usize, first: i64) {
    for field in [block as u64, miniblocks as u64, count as u64, zigzag(first)] {
        varint(out, field);
    }
}

/// Packs a miniblock with code for its width, in which every shift and place is a constant.
fn pack_miniblock(out: &mut Vec<u8>, values: &[i64; DELTA_MINIBLOCK], width: u32) {
    macro_rules! for_widths {
        ($($width:literal)*) => {
            match width {
                $($width => pack(out, values, $width),)*
                _ => pack(out, values, width as usize),
            }
        };
    }
    for_widths!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32 33);
}

#[inline(always)]
fn pack(out: &mut Vec<u8>, values: &[i64; DELTA_MINIBLOCK], width: usize) {
    let start = out.len();
    // Eight values fill whole bytes. The last word of each eight reaches into the next, or into this spare room.
    out.resize(start + DELTA_MINIBLOCK / 8 * width + 8, 0);
    for (group, values) in values.as_chunks::<8>().0.iter().enumerate() {
        let room = &mut out[start + group * width..][..width + 8];
        let mut word = 0u64;
        for (index, &value) in values.iter().enumerate() {
            let (at, used) = (index * width / 64 * 8, index * width % 64);
            word |= (value as u64) << used;
            if used + width >= 64 {
                room[at..at + 8].copy_from_slice(&word.to_le_bytes());
                word = (value as u64).checked_shr(64 - used as u32).unwrap_or(0);
            }
        }
        room[width / 8 * 8..][..8].copy_from_slice(&word.to_le_bytes());
    }
    out.truncate(out.len() - 8);
}

/// Appends the first `count` of `bytes`, with a copy of fixed size.
#[inline(always)]
fn append_first<const N: usize>(out: &mut Vec<u8>, bytes: [u8; N], count: usize) {
    let length = out.len() + count;
    out.extend_from_slice(&bytes);
    out.truncate(length);
}

fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

fn varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}
