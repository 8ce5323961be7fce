//! Decodes Parquet's integer encodings. `None` means that the bytes are damaged.
//!
//! Most pages repeat one value. The decoders may then give it just once, so their output is indexed through [`at`].

/// The largest block that is decoded. Those that crosstap writes are far smaller, so a larger one is damage.
const MAX_DELTA_BLOCK: usize = 1 << 16;

/// The value at `index` of a decoder's output, in which a single value may stand for all.
#[inline(always)]
pub fn at<T: Copy>(values: &[T], index: usize) -> T {
    values[index.min(values.len().wrapping_sub(1))]
}

/// Takes what is preceded by its length.
pub fn with_length<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?);
    input.split_off(..length as usize)
}

/// Replaces `out` with `count` values in the hybrid encoding.
pub fn hybrid(mut input: &[u8], width: usize, count: usize, out: &mut Vec<u16>) -> Option<()> {
    out.clear();
    while out.len() < count {
        let (header, left) = (varint(&mut input).filter(|_| width <= u16::BITS as usize)?, count - out.len());
        let (length, is_packed) = (left.min((header >> 1) as usize), header & 1 == 1);
        if is_packed {
            let (start, values) = (out.len(), left.min(8 * length));
            out.resize(start + values, 0);
            unpack(input, width, &mut out[start..], |value| value as u16);
            input.split_off(..values.div_ceil(8) * width)?;
        } else {
            let bytes = input.split_off(..width.div_ceil(8))?;
            let value = bytes.iter().rev().fold(0, |value, &byte| value << 8 | u16::from(byte));
            if length == count {
                out.push(value);
                break;
            }
            out.resize(out.len() + length, value);
        }
    }
    Some(())
}

/// Replaces `out` with `count` values in DELTA_BINARY_PACKED, and moves past them.
pub fn deltas(input: &mut &[u8], count: usize, out: &mut Vec<i64>) -> Option<()> {
    let [block, miniblocks, stated] = [varint(input)?, varint(input)?, varint(input)?].map(|n| n as usize);
    let miniblock = block.checked_div(miniblocks).filter(|&values| values > 0 && values % 8 == 0)?;
    let (mut latest, mut done) = (signed_varint(input)?, 1);
    if stated != count || block > MAX_DELTA_BLOCK {
        return None;
    }
    out.clear();
    out.push(latest);
    while done < count {
        let least = signed_varint(input)?;
        for &width in input.split_off(..miniblocks)?.iter().take((count - done).div_ceil(miniblock)) {
            let (width, packed, start) =
                (Some(usize::from(width)).filter(|&width| width <= 64)?, *input, done);
            input.split_off(..miniblock / 8 * width)?;
            done = count.min(start + miniblock);
            let is_still_constant = width == 0 && least == 0 && out.len() == 1;
            if !is_still_constant {
                out.resize(count, latest);
                unpack(packed, width, &mut out[start..done], |delta| {
                    latest = latest.wrapping_add(least.wrapping_add_unsigned(delta));
                    latest
                });
            }
        }
    }
    Some(())
}

/// Fills `out` from the values of `width` bits at the start of `packed`. Bits beyond its end count as zero.
#[inline(always)]
fn unpack<T>(packed: &[u8], width: usize, out: &mut [T], mut convert: impl FnMut(u64) -> T) {
    let mask = u64::MAX.unbounded_shr(u64::BITS - width as u32);
    let fits_a_word = width + 7 <= u64::BITS as usize;
    for (index, value) in out.iter_mut().enumerate() {
        let (byte, shift) = (index * width / 8, index * width % 8);
        let bits = match packed.get(byte..byte + 8) {
            Some(word) if fits_a_word => u64::from_le_bytes(word.try_into().expect("8 bytes")) >> shift,
            _ => bits_at(packed, byte, shift),
        };
        *value = convert(bits & mask);
    }
}

#[cold]
fn bits_at(packed: &[u8], byte: usize, shift: usize) -> u64 {
    let bytes = packed.iter().skip(byte).take(9);
    (bytes.rev().fold(0, |bits, &byte| bits << 8 | u128::from(byte)) >> shift) as u64
}

fn varint(input: &mut &[u8]) -> Option<u64> {
    // Parquet and postcard write a number in the same way, as ULEB128.
    let (number, rest) = postcard::take_from_bytes(input).ok()?;
    *input = rest;
    Some(number)
}

fn signed_varint(input: &mut &[u8]) -> Option<i64> {
    varint(input).map(|zigzag| (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::encode::bits as encode;

    #[test]
    fn values_of_every_width_come_back_and_a_cut_is_noticed() {
        let rng = &mut StdRng::seed_from_u64(1);
        for (width, count) in (0..=64).flat_map(|width| [1, 2, 33, 129, 700].map(|count| (width, count))) {
            let mut values = vec![0; count];
            values[rng.random_range(0..count)..]
                .fill_with(|| rng.random::<u64>().unbounded_shr(64 - width).cast_signed());
            let (mut bytes, mut read) = (Vec::new(), Vec::new());
            encode::deltas(&mut bytes, &values);
            let mut input = &bytes[..];
            deltas(&mut input, count, &mut read).unwrap();
            assert!(input.is_empty() && (0..count).all(|index| at(&read, index) == values[index]));
            assert_eq!(deltas(&mut &bytes[..bytes.len() - 1], count, &mut read), None);

            if (1..=16).contains(&width) {
                let values = Vec::from_iter(values.iter().map(|&value| value as u16));
                let (mut bytes, mut read) = (Vec::new(), Vec::new());
                encode::hybrid(&mut bytes, &values, width);
                hybrid(&bytes, width as usize, count, &mut read).unwrap();
                assert!((0..count).all(|index| at(&read, index) == values[index]));
                assert_eq!(hybrid(&bytes[..bytes.len() - 1], width as usize, count, &mut read), None);
            }
        }
    }
}
