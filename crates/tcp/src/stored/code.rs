//! How many bits each number of a change takes.
//!
//! Each lane has four usual widths, commonest first. A number in the nth of them follows n - 1 zeros and a one. Any
//! other follows four zeros and a one, and has all its 32 bits.

use super::bits::{StateBitReader, StateBitWriter};
use super::change::CHUNK;
use super::flat::LANES;
use super::widths;

const USUAL_WIDTHS: usize = 4;

/// The usual widths of each lane of a group.
pub(super) type GroupWidths = [[u8; USUAL_WIDTHS]; LANES];

/// The codes of all lanes, for one kind of change: those of the first chunk, the second, and any later one.
pub struct Code([[LaneCode; CHUNK * LANES]; 3]);

impl Code {
    /// For the change from a [typical](crate::FlatState::set_typical) state to a whole one.
    pub const WHOLE: &Code = {
        static CODE: Code = Code::new(&widths::WHOLE);
        &CODE
    };
    /// For what a few seconds do to a state.
    pub const PATCH: &Code = {
        static CODE: Code = Code::new(&widths::PATCH);
        &CODE
    };

    const fn new([timing, packets, loss, start, fixed, copies, view, vantage]: &[GroupWidths; 8]) -> Code {
        let chunks = [
            [timing, packets, loss, packets, loss, start, fixed, fixed],
            [copies, copies, view, vantage, view, vantage, view, vantage],
            [view, vantage, view, vantage, view, vantage, view, vantage],
        ];
        let (mut code, mut at) = ([[LaneCode::new([0; USUAL_WIDTHS]); CHUNK * LANES]; 3], 0);
        while at < chunks.len() * CHUNK * LANES {
            let (chunk, lane) = (at / (CHUNK * LANES), at % (CHUNK * LANES));
            code[chunk][lane] = LaneCode::new(chunks[chunk][lane / LANES][lane % LANES]);
            at += 1;
        }
        Code(code)
    }

    #[inline(always)]
    pub(super) fn lanes(&self, chunk: usize) -> &[LaneCode; CHUNK * LANES] {
        &self.0[chunk.min(self.0.len() - 1)]
    }
}

#[derive(Clone, Copy)]
pub(super) struct LaneCode {
    /// The shortest form, by a number's significant bits.
    forms: [NumberForm; u32::BITS as usize + 1],
    /// By how many zeros precede the number.
    widths: [u8; USUAL_WIDTHS + 1],
}

#[derive(Clone, Copy)]
struct NumberForm {
    zeros: u8,
    total_bits: u8,
}

impl LaneCode {
    const fn new([a, b, c, d]: [u8; USUAL_WIDTHS]) -> LaneCode {
        let widths = [a, b, c, d, u32::BITS as u8];
        let (mut forms, mut zeros) = ([NumberForm { zeros: 0, total_bits: u8::MAX }; _], 0);
        while zeros <= USUAL_WIDTHS as u8 {
            let (width, mut significant) = (widths[zeros as usize], 0);
            while significant <= width as usize {
                if zeros + 1 + width < forms[significant].total_bits {
                    forms[significant] = NumberForm { zeros, total_bits: zeros + 1 + width };
                }
                significant += 1;
            }
            zeros += 1;
        }
        LaneCode { forms, widths }
    }

    #[inline(always)]
    pub fn put(&self, number: u32, bits: &mut StateBitWriter) {
        let after_a_one = u64::from(number) << 1 | 1;
        let NumberForm { zeros, total_bits } = self.forms[after_a_one.ilog2() as usize];
        bits.put(after_a_one << zeros, total_bits.into());
    }

    #[inline]
    pub fn take(&self, bits: &mut StateBitReader) -> u32 {
        let zeros = bits.peek().trailing_zeros().min(USUAL_WIDTHS as u32);
        (bits.take(zeros + 1 + u32::from(self.widths[zeros as usize])) >> (zeros + 1)) as u32
    }
}
