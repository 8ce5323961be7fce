//! Codes each segment of a run as its difference from what the earlier ones predict.
//!
//! The differences that are common fit in a control byte and a few short fields, which are handled
//! without a branch. The others follow as varints. The parent module has the layout.

mod read;
mod write;

use std::ops::Range;

use crosstap_packet::{Flags, Marks, Segment};

/// No segment takes fewer bytes than this.
pub const MIN_SEGMENT_BYTES: usize = 2;

/// The bits of the control byte that opens a run.
mod opening {
    pub const HIGH_SIDE: u8 = 0x01;
    pub const ACK: u8 = 0x02;
    pub const TIMESTAMPS: u8 = 0x04;
    /// The other five bits are those of the time above the 16 that a short segment holds.
    pub const TIME_SHIFT: u32 = 3;
    pub const BYTES: usize = 18;
}

/// The bits of a segment's control byte.
mod short {
    pub const HIGH_SIDE: u8 = 0x01;
    pub const TIME: u8 = 0x02;
    pub const ACK: u8 = 0x04;
    pub const LEN_FLAGS: u8 = 0x08;
    pub const TIMESTAMPS: u8 = 0x10;
    pub const IP_ID: u8 = 0x20;
    pub const WINDOW: u8 = 0x40;
    pub const MORE: u8 = 0x80;
    pub const BYTES: usize = 13;
}

/// The bits of the byte that lists a segment's varints.
mod more {
    pub const TIME: u8 = 0x01;
    pub const SEQ: u8 = 0x02;
    pub const ACK: u8 = 0x04;
    pub const LEN: u8 = 0x08;
    pub const TTL_MARKS_FLAGS: u8 = 0x10;
    pub const MSS: u8 = 0x20;
    pub const TIMESTAMPS: u8 = 0x40;
    pub const SACK: u8 = 0x80;
}

/// The short field for both holds the low bits of the length, and above them FIN, SYN, RST, PSH and ACK.
const LEN_BITS: u32 = 11;
const FLAG_BITS: u32 = 5;

/// What one endpoint's next segment is expected to hold. The fields are in a [`Segment`]'s order.
#[derive(Clone, Copy)]
#[repr(C)]
struct Expected {
    seq: u32,
    /// The last segment's. It is expected to advance by `ack_step`, as it did then.
    ack: u32,
    ts_val: u32,
    ts_ecr: u32,
    len: u32,
    window: u16,
    flags: u8,
    ttl: u8,
    ip_id: u16,
    ack_step: u16,
    /// One if the last segment changed the ID, else zero.
    ip_id_step: u8,
    marks: u8,
}

/// The times that a run's segments may have.
#[derive(Clone, Copy, Default)]
pub struct Step {
    start_us: u64,
    last_elapsed_us: u32,
}

impl From<Range<u64>> for Step {
    #[inline]
    fn from(step: Range<u64>) -> Step {
        let last_elapsed_us = step.end.saturating_sub(step.start).saturating_sub(1);
        Step { start_us: step.start, last_elapsed_us: last_elapsed_us.try_into().unwrap_or(u32::MAX) }
    }
}

/// The state of one run, kept alike by its writer and its reader.
#[derive(Clone)]
pub struct Model {
    /// From the start of the step to the last segment.
    elapsed_us: u32,
    sides: [Expected; 2],
}

impl Model {
    pub const BLANK: Model = Model { elapsed_us: 0, sides: [Expected::BLANK; 2] };

    /// The opening also shows roughly where the other endpoint stands. Returns what is expected of its sender.
    #[inline(always)]
    fn open(&mut self, control: u8, ttl: u8, seq: u32, ack: u32, timestamps: u64) -> Expected {
        let (ts_val, ts_ecr) = (timestamps as u32, (timestamps >> 32) as u32);
        let marks = Marks::TIMESTAMPS.0 * u8::from(timestamps != 0);
        let both = Expected { flags: Flags::ACK.0, ttl, marks, ..Expected::BLANK };
        let sender = usize::from(control & opening::HIGH_SIDE);
        self.elapsed_us = u32::from(control >> opening::TIME_SHIFT) << 16;
        let expected = Expected { seq, ack, ts_val, ts_ecr, ..both };
        self.sides[sender] = expected;
        self.sides[sender ^ 1] = Expected { seq: ack, ack: seq, ts_val: ts_ecr, ts_ecr: ts_val, ..both };
        expected
    }
}

impl Expected {
    const BLANK: Expected = Expected {
        seq: 0,
        ack: 0,
        ack_step: 0,
        len: 0,
        ts_val: 0,
        ts_ecr: 0,
        window: 0,
        ip_id: 0,
        ip_id_step: 0,
        flags: 0,
        ttl: 0,
        marks: 0,
    };
}

#[inline(always)]
fn next_seq(segment: &Segment) -> u32 {
    segment.seq.wrapping_add(segment.len).wrapping_add(segment.flags.any(Flags::SYN | Flags::FIN).into())
}
