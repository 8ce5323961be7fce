//! The fields of a lane's packets, and the classes of those after its first.
//!
//! A packet has two parts: its *shape* and its *clocks*. A part's *symbol* is the numbers of its fields' classes, the
//! first field's in the lowest bits. A field is expected to have the value that it had in the lane's previous packet.

use crosstap_packet::{Flags, Marks, Segment, Side};
use crosstap_timing::{CaptureTime, Micros};

use super::bits::low_bits;
use super::fields::{Class, Field, SAME, ZERO, change, near, number_bits, numbers_bits, value};

/// A packet, in the fields that the codec predicts.
#[derive(Clone, Copy, Default)]
pub struct PacketFields {
    pub shape: [u32; 8],
    pub clocks: [u32; 4],
}

/// A scaled class of the shape counts in the lane's *unit*, which is meant to be the size of a full segment.
pub mod shape {
    use super::*;

    pub const LEN: usize = 0;
    /// The sequence number plus the length. Its classes of values are special: they hold its change less the
    /// length, and only the first goes with a scaled length.
    pub const END: usize = 1;
    pub const ACK: usize = 2;
    /// The window, with the TTL in the highest byte.
    pub const WINDOW: usize = 3;
    /// Its upper half means nothing.
    pub const IP_ID: usize = 4;
    /// From the lowest bits up: the flags, the marks and the MSS.
    pub const CONTROL: usize = 5;
    /// The SACK block's start, less the ACK if there is a SACK mark.
    pub const HOLE: usize = 6;
    /// The SACK block's length.
    pub const BLOCK: usize = 7;

    pub const TTL_SHIFT: u32 = 24;
    pub const MARKS_SHIFT: u32 = 8;
    pub const MSS_SHIFT: u32 = 16;

    /// Where marks lie in [`CONTROL`].
    pub const fn mark(marks: Marks) -> u32 {
        (marks.0 as u32) << MARKS_SHIFT
    }

    /// The bits that a lane seldom changes. A class of values leaves out the previous packet's.
    pub const LASTING: [u32; 8] = {
        let mut lasting = [0; 8];
        lasting[WINDOW] = 0xff << TTL_SHIFT;
        lasting[CONTROL] = mark(Marks::TIMESTAMPS) | mark(Marks::OPTIONS_CUT) | mark(Marks::RESTAMPED);
        lasting
    };

    const fn ack_with(more: u32) -> Class {
        value((Flags::ACK.0 as u32 | more) as i32, 0)
    }

    #[rustfmt::skip]
    pub const FIELDS: [Field; 8] = [
        &[ZERO, value(1, 0).scaled(), value(2, 5).scaled(), value(1, 9), value(513, 10), value(0, 16), value(0, 32)],
        &[ZERO, value(1, 0), change(2, 0).scaled(), near(3).scaled(), near(8).scaled(), near(13), near(18), change(0, 32)],
        &[
            SAME, change(1, 0).scaled(), change(2, 0).scaled(), change(1, 0), change(3, 5).scaled(), change(2, 9),
            change(514, 10), change(1538, 10), change(2562, 9), change(0, 17), change(0, 32),
        ],
        &[SAME, change(-3, 3), near(6), near(10), value(0, 16), value(0, 32)],
        &[SAME, change(1, 0), change(2, 3), change(0, 16)],
        &[
            ack_with(0), ack_with(Flags::PSH.0 as u32), ack_with(mark(Marks::SACK)), ack_with(Flags::FIN.0 as u32),
            value(0, 11), value(0, 32),
        ],
        &[ZERO, SAME, value(1, 0).scaled(), value(-2, 6).scaled(), value(-2048, 12), value(0, 17), value(0, 32)],
        &[
            ZERO, SAME, change(1, 0).scaled(), value(1, 0).scaled(), value(2, 6).scaled(), change(1, 11), value(0, 17),
            value(0, 32),
        ],
    ];

    /// The numbers of the length's scaled classes.
    pub const SCALED_LENS: std::ops::Range<u32> = 1..3;

    /// How many kinds of shapes there are.
    pub const KINDS: usize = 4;

    /// What a shape says about its packet's clocks: whether it has payload, and whether its ACK has moved.
    pub fn kind(symbol: u32) -> usize {
        usize::from(number(&FIELDS, symbol, LEN) != 0) + 2 * usize::from(number(&FIELDS, symbol, ACK) != 0)
    }
}

/// A scaled class of the clocks counts from the [`ticks`](clocks::TICKS_PER_US) of the packet's pause.
pub mod clocks {
    use super::*;

    /// Microseconds since the step began. Its change is the *pause*.
    pub const TIME: usize = 0;
    pub const TS_VAL: usize = 1;
    pub const TS_ECR: usize = 2;
    /// See [`Sorted`](crate::Sorted). Its class is one of changes exactly if the pause is zero.
    pub const TIE: usize = 3;

    /// Most hosts count milliseconds. A pause's ticks are its product with the first number, shifted by the second.
    pub const TICKS_PER_US: (u32, u32) = (131, 17);
    /// So that no tie wraps before a reader has seen it grow too large.
    pub const TIE_BITS: u8 = 30;

    /// The pause plus two has two classes for each of its first octaves, and then one for each.
    pub const HALVED_OCTAVES: u32 = 11;
    const PAUSES: [Class; 35] = {
        let (mut classes, mut number, mut base) = ([SAME; 35], 0, 0);
        while number < classes.len() as u32 {
            let width = if number < 2 * HALVED_OCTAVES { number / 2 } else { number + 1 - HALVED_OCTAVES };
            classes[number as usize] = change(base, width as u8);
            (number, base) = (number + 1, base + (1 << width));
        }
        classes
    };

    /// TSval's first class is only for packets without timestamps, so that a symbol tells that to the next.
    #[rustfmt::skip]
    pub const FIELDS: [Field; 4] = [
        &PAUSES,
        &[SAME, SAME.scaled(), change(1, 0).scaled(), change(-3, 3).scaled(), near(12).scaled(), change(0, 32)],
        &[
            SAME, change(1, 0), change(0, 1).scaled(), change(2, 2), near(4).scaled(), near(6).scaled(),
            change(6, 6), near(8).scaled(), change(70, 9), change(0, 16), change(0, 32),
        ],
        &[ZERO, change(1, 0), value(1, 1), change(2, 1), value(0, TIE_BITS), change(1, TIE_BITS)],
    ];
}

/// The number of one field's class in a symbol.
#[inline(always)]
pub fn number(fields: &[Field], symbol: u32, at: usize) -> usize {
    low_bits((symbol >> numbers_bits(fields, at)).into(), number_bits(fields[at])) as usize
}

/// A symbol's classes. A number that no class has stands for the last.
#[inline(always)]
pub fn classes<const N: usize>(fields: &[Field; N], symbol: u32) -> [Class; N] {
    let mut classes = [ZERO; N];
    unrolled!(for at in 0..N {
        classes[at] = fields[at][number(fields, symbol, at).min(fields[at].len() - 1)];
    });
    classes
}

impl PacketFields {
    /// Of a `segment` whose time counts from the start of its step.
    #[inline(always)]
    pub fn new(segment: &Segment) -> PacketFields {
        let &Segment { seq, ack, ts_val, ts_ecr, len, sack_start, sack_end, marks, .. } = segment;
        let window = u32::from(segment.window) | u32::from(segment.ttl) << shape::TTL_SHIFT;
        let control =
            u32::from(segment.flags.0) | shape::mark(marks) | u32::from(segment.mss) << shape::MSS_SHIFT;
        let (hole, block) = (
            sack_start.wrapping_sub(ack * u32::from(marks.any(Marks::SACK))),
            sack_end.wrapping_sub(sack_start),
        );
        PacketFields {
            shape: [len, seq.wrapping_add(len), ack, window, segment.ip_id.into(), control, hole, block],
            clocks: [segment.time.since_zero().as_narrow(), ts_val, ts_ecr, 0],
        }
    }

    #[inline(always)]
    pub fn segment(&self, sender: Side, step_start: CaptureTime) -> Segment {
        let [len, end, ack, window, ip_id, control, hole, block] = self.shape;
        let [time, ts_val, ts_ecr, _] = self.clocks;
        let marks = Marks((control >> shape::MARKS_SHIFT) as u8);
        let sack_start = hole.wrapping_add(ack * u32::from(marks.any(Marks::SACK)));
        Segment {
            time: step_start.wrapping_add(Micros::from_narrow(time)),
            seq: end.wrapping_sub(len),
            ack,
            ts_val,
            ts_ecr,
            len,
            window: window as u16,
            flags: Flags(control as u8),
            ttl: (window >> shape::TTL_SHIFT) as u8,
            sack_start,
            sack_end: sack_start.wrapping_add(block),
            mss: (control >> shape::MSS_SHIFT) as u16,
            ip_id: ip_id as u16,
            marks,
            sender,
        }
    }
}
