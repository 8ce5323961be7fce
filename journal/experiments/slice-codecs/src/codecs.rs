//! Two other ways to code a slice's segments. A run's first segment is its difference from zero.

use bitpacking::{BitPacker, BitPacker4x};
use crosstap_packet::Segment;

use crate::residual::{FIELDS, Model, Residual};

pub trait Codec: Default {
    fn encode(&mut self, runs: &[Vec<Segment>], out: &mut Vec<u8>);
    /// `counts` has each run's number of segments, as the directory would.
    fn decode(&mut self, bytes: &[u8], counts: &[usize], out: &mut [Segment]);
}

#[inline(always)]
fn subtract_all(runs: &[Vec<Segment>], mut take: impl FnMut(bool, Residual)) {
    for run in runs {
        take(true, Model::default().subtract(&run[0]));
        let mut model = Model::after(&run[0]);
        run[1..].iter().for_each(|segment| take(false, model.subtract(segment)));
    }
}

#[inline(always)]
fn add_all(counts: &[usize], mut out: &mut [Segment], mut next: impl FnMut(bool) -> Residual) {
    for &count in counts {
        let run = out.split_off_mut(..count).unwrap();
        run[0] = Model::default().add(&next(true));
        let mut model = Model::after(&run[0]);
        run[1..].iter_mut().for_each(|segment| *segment = model.add(&next(false)));
    }
}

/// A varint that lists the non-zero differences, then those as varints.
#[derive(Default)]
pub struct Varints;

#[inline(always)]
fn put(out: &mut Vec<u8>, mut value: u32) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline(always)]
fn take(bytes: &mut &[u8]) -> u32 {
    let mut value = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *bytes.split_off_first().unwrap();
        value |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    value
}

impl Codec for Varints {
    fn encode(&mut self, runs: &[Vec<Segment>], out: &mut Vec<u8>) {
        subtract_all(runs, |_, residual| {
            put(out, (1..FIELDS).fold(0, |listed, at| listed | u32::from(residual[at] != 0) << (at - 1)));
            put(out, residual[0]);
            residual[1..].iter().filter(|&&value| value != 0).for_each(|&value| put(out, value));
        });
    }

    fn decode(&mut self, mut bytes: &[u8], counts: &[usize], out: &mut [Segment]) {
        add_all(counts, out, |_| {
            let listed = take(&mut bytes) << 1 | 1;
            std::array::from_fn(|at| if listed >> at & 1 == 1 { take(&mut bytes) } else { 0 })
        });
    }
}

/// One column per field for first segments and one for later ones, bit-packed with SIMD in blocks of 128.
#[derive(Default)]
pub struct Columns([[Vec<u32>; FIELDS]; 2]);

const BLOCK: usize = BitPacker4x::BLOCK_LEN;

/// A last, partial block keeps only the 16-byte rows that hold values.
fn packed_len(values: usize, width: u8) -> usize {
    (values.div_ceil(4) * usize::from(width)).div_ceil(32) * 16
}

impl Codec for Columns {
    fn encode(&mut self, runs: &[Vec<Segment>], out: &mut Vec<u8>) {
        self.0.as_flattened_mut().iter_mut().for_each(Vec::clear);
        subtract_all(runs, |first, residual| {
            self.0[usize::from(first)]
                .iter_mut()
                .zip(residual)
                .for_each(|(column, value)| column.push(value));
        });
        let (packer, mut packed) = (BitPacker4x::new(), [0; 4 * BLOCK]);
        for column in self.0.as_flattened_mut() {
            let len = column.len();
            column.resize(len.next_multiple_of(BLOCK), 0);
            for (at, block) in column.chunks(BLOCK).enumerate() {
                let width = packer.num_bits(block);
                packer.compress(block, &mut packed, width);
                out.push(width);
                out.extend_from_slice(&packed[..packed_len(BLOCK.min(len - at * BLOCK), width)]);
            }
        }
    }

    fn decode(&mut self, mut bytes: &[u8], counts: &[usize], out: &mut [Segment]) {
        let (packer, mut padded) = (BitPacker4x::new(), [0; 4 * BLOCK]);
        for (columns, len) in self.0.iter_mut().zip([out.len() - counts.len(), counts.len()]) {
            for column in columns {
                column.resize(len.next_multiple_of(BLOCK), 0);
                for (at, block) in column.chunks_mut(BLOCK).enumerate() {
                    let width = *bytes.split_off_first().unwrap();
                    let packed = bytes.split_off(..packed_len(BLOCK.min(len - at * BLOCK), width)).unwrap();
                    padded[..packed.len()].copy_from_slice(packed);
                    packer.decompress(&padded, block, width);
                }
            }
        }
        let mut rows = [0; 2];
        add_all(counts, out, |first| {
            let kind = usize::from(first);
            rows[kind] += 1;
            std::array::from_fn(|field| self.0[kind][field][rows[kind] - 1])
        });
    }
}
