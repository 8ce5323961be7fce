//! Parquet's integer encodings, as `Encodings.md` of the format defines them.

const DELTA_BLOCK: usize = 128;
const DELTA_MINIBLOCK: usize = 32;

/// Appends `values` in the hybrid encoding: one run if they are all equal, else bit-packed.
pub fn hybrid(out: &mut Vec<u8>, values: &[u16], width: u32) {
    let Some(&first) = values.first() else { return };
    if values.iter().fold(0, |difference, value| difference | (value ^ first)) == 0 {
        return run(out, first, values.len(), width);
    }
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
    let first = values.first().copied().unwrap_or(0);
    delta_header(out, DELTA_BLOCK, DELTA_BLOCK / DELTA_MINIBLOCK, values.len(), first);
    for start in (1..values.len()).step_by(DELTA_BLOCK) {
        let count = DELTA_BLOCK.min(values.len() - start);
        let mut block = [0; DELTA_BLOCK];
        let pairs = values[start..start + count].iter().zip(&values[start - 1..]);
        for (delta, (value, previous)) in block.iter_mut().zip(pairs) {
            *delta = value.wrapping_sub(*previous);
        }
        let least = block[..count].iter().copied().min().unwrap_or(0);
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

fn pack_miniblock(out: &mut Vec<u8>, values: &[i64; DELTA_MINIBLOCK], width: u32) {
    let mut packed = [0; DELTA_MINIBLOCK * 8 + 8];
    let (mut word, mut used, mut at) = (0u64, 0, 0);
    for &value in values {
        word |= (value as u64) << used;
        used += width;
        if used >= 64 {
            packed[at..at + 8].copy_from_slice(&word.to_le_bytes());
            at += 8;
            used -= 64;
            word = (value as u64).checked_shr(width - used).unwrap_or(0);
        }
    }
    packed[at..at + 8].copy_from_slice(&word.to_le_bytes());
    out.extend_from_slice(&packed[..DELTA_MINIBLOCK / 8 * width as usize]);
}

/// Appends the first `count` of `bytes`, with a copy of fixed size.
#[inline(always)]
pub fn append_first<const N: usize>(out: &mut Vec<u8>, bytes: [u8; N], count: usize) {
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
