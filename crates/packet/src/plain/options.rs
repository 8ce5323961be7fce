//! The usual sets of TCP options, besides timestamps alone.

use std::hint::select_unpredictable as select;

use fearless_simd::prelude::*;
use fearless_simd::{u8x32, u32x8};

use crate::layer::be32;
use crate::{Extra, Flags, Marks, Parsed, Row, tcp};

/// Replaces the options of `out`. `end` is the last bytes of the headers, which end with the `options`.
#[inline(always)]
pub fn replace<S: Simd>(simd: S, options: &[u8], end: &[u8; 32], out: &mut Parsed) {
    let usual = match out.row.flags().any(Flags::SYN) {
        true => read_offers(simd, end, options.len() / 4, out),
        false => read_one_block(end, options.len() / 4, out),
    };
    if usual.is_none() {
        tcp::replace_options(options, options.len(), out);
    }
}

/// Reads a SYN's options, which are the last so many words of `end`, if they fill whole words as common systems lay
/// them out: the MSS, and then window scale, SACK permission and timestamps in any order.
#[inline(always)]
fn read_offers<S: Simd>(simd: S, end: &[u8; 32], len: usize, out: &mut Parsed) -> Option<()> {
    use tcp::option::{END, MSS, NOP, SACK_PERMITTED, TIMESTAMPS, WINDOW_SCALE};
    let first = 8usize.checked_sub(len).filter(|&first| first < 8)?;
    let words: u32x8<S> = u8x32::load_array_ref(simd, end).bitcast();
    let are = |bytes: [u8; 4]| words.simd_eq(u32::from_le_bytes(bytes));
    let scales = (words & 0xff_ffff).simd_eq(u32::from_le_bytes([NOP, WINDOW_SCALE, 3, 0])).to_bitmask();
    let last = are([SACK_PERMITTED, 2, END, END]).to_bitmask() & 0x80;
    let ignored = scales | are([NOP, NOP, SACK_PERMITTED, 2]).to_bitmask() | last;
    let starts = (are(tcp::STAMPS_START) | are([SACK_PERMITTED, 2, TIMESTAMPS, 10])).to_bitmask();
    // Nothing may be left but the three words of timestamps.
    let left = !ignored & 0xfe << first & 0xff;
    let start = left & left.wrapping_neg() & starts & 0x3f;
    let [kind, option_len, high, low] = end.as_chunks().0[first];
    if (left & !(7 * start) != 0) | ([kind, option_len] != [MSS, 4]) | ([high, low] == [0, 0]) {
        return None;
    }
    let stamps = end[4 * (start | 0x20).trailing_zeros() as usize + 4..].first_chunk()?;
    let (stamps, marks) = select(start != 0, (u64::from_be_bytes(*stamps), Row::STAMPED), (0, 0));
    // The last scale counts. A timestamp may look like one.
    let scales = scales & 0xfe << first & 0xff & !(7 * start);
    let sack_end = select(scales != 0, u32::from(end[4 * (scales | 1).ilog2() as usize + 3]) + 1, 0);
    set_options(stamps, marks, Extra { mss: u16::from_be_bytes([high, low]), sack_end, ..Extra::NONE }, out);
    Some(())
}

/// Reads options, which are the last so many words of `end`, if they are one SACK block, alone or after timestamps.
#[inline(always)]
fn read_one_block(end: &[u8; 32], len: usize, out: &mut Parsed) -> Option<()> {
    use tcp::option::{NOP, SACK};
    let is_stamped = (len == 6) & (end[8..12] == tcp::STAMPS_START);
    if (end[20..24] != [NOP, NOP, SACK, 10]) | !(is_stamped | (len == 3)) {
        return None;
    }
    let (sack_start, sack_end) = (be32(end, 24), be32(end, 28));
    let is_below_ack =
        out.row.flags().any(Flags::ACK) & ((sack_start.wrapping_sub(out.row.0[Row::ACK]) as i32) < 0);
    let marks = select(is_below_ack, Marks::SACK | Marks::DSACK, Marks::SACK);
    let extra = Extra { sack_start, sack_end, marks, ..Extra::NONE };
    let (stamps, marks) =
        select(is_stamped, (u64::from_be_bytes(*end[12..].first_chunk()?), Row::STAMPED), (0, 0));
    set_options(stamps, marks, extra, out);
    Some(())
}

#[inline(always)]
fn set_options(stamps: u64, marks: u32, extra: Extra, out: &mut Parsed) {
    let Row(row) = &mut out.row;
    (row[Row::TS_VAL], row[Row::TS_ECR]) = ((stamps >> 32) as u32, stamps as u32);
    row[Row::CLOCK] = row[Row::CLOCK] & !Row::STAMPED | marks | Row::EXTRA;
    out.extra = extra;
}
