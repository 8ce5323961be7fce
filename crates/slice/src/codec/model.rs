//! Codes each segment of a run as its difference from what the earlier ones predict.
//!
//! The differences that are common fit in a control byte and a few short fields, which are handled
//! without a branch. The others follow as varints. docs/slice-format.md has the layout.

mod read;

use std::ops::Range;

use crosstap_packet::{Flags, Marks, Segment};

use super::bytes::{Fields, Output};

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

/// What one endpoint's next segment is expected to hold.
#[derive(Clone, Copy)]
struct Expected {
    seq: u32,
    /// These two are the last segment's: the ACK is expected to advance as it did then.
    ack: u32,
    ack_step: u16,
    len: u32,
    ts_val: u32,
    ts_ecr: u32,
    window: u16,
    ip_id: u16,
    /// One if the last segment changed the ID, else zero.
    ip_id_step: u8,
    flags: u8,
    ttl: u8,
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

    /// Begins a run with the parts of its `first` segment that nothing predicts.
    #[inline(always)]
    pub fn write_opening(&mut self, first: &Segment, step_start_us: u64, out: &mut impl Output) {
        let time = ((first.time_us - step_start_us) >> 16).min(0xff >> opening::TIME_SHIFT) as u8;
        let control = (first.sender as u8 * opening::HIGH_SIDE) | time << opening::TIME_SHIFT;
        let timestamps = u64::from(first.ts_val) | u64::from(first.ts_ecr) << 32;
        out.write::<{ opening::BYTES }>(|room| {
            let mut fields = Fields::new(room, control);
            fields.always([first.ttl]);
            fields.always(first.seq.to_le_bytes());
            fields.optional(opening::ACK, first.ack != 0, first.ack.to_le_bytes());
            fields.optional(opening::TIMESTAMPS, timestamps != 0, timestamps.to_le_bytes());
            fields.finish()
        });
        self.open(control, first.ttl, first.seq, first.ack, timestamps);
    }

    /// The opening also shows roughly where the other endpoint stands.
    #[inline(always)]
    fn open(&mut self, control: u8, ttl: u8, seq: u32, ack: u32, timestamps: u64) {
        let (ts_val, ts_ecr) = (timestamps as u32, (timestamps >> 32) as u32);
        let marks = Marks::TIMESTAMPS.0 * u8::from(timestamps != 0);
        let both = Expected { flags: Flags::ACK.0, ttl, marks, ..Expected::BLANK };
        let sender = usize::from(control & opening::HIGH_SIDE);
        self.elapsed_us = u32::from(control >> opening::TIME_SHIFT) << 16;
        self.sides[sender] = Expected { seq, ack, ts_val, ts_ecr, ..both };
        self.sides[sender ^ 1] = Expected { seq: ack, ack: seq, ts_val: ts_ecr, ts_ecr: ts_val, ..both };
    }

    #[inline(always)]
    pub fn write(&mut self, segment: &Segment, step_start_us: u64, out: &mut impl Output) {
        let expected = &mut self.sides[segment.sender as usize];
        let elapsed_us = (segment.time_us - step_start_us) as u32;
        let time = elapsed_us - std::mem::replace(&mut self.elapsed_us, elapsed_us);
        let seq = segment.seq.wrapping_sub(expected.seq);
        let ack = segment.ack.wrapping_sub(expected.ack) ^ u32::from(expected.ack_step);
        let len = segment.len ^ expected.len;
        let flags = segment.flags.0 ^ expected.flags;
        let ts_val = segment.ts_val.wrapping_sub(expected.ts_val);
        let ts_ecr = segment.ts_ecr.wrapping_sub(expected.ts_ecr);
        let ip_id = segment.ip_id.wrapping_sub(expected.ip_id).wrapping_sub(expected.ip_id_step.into());
        let window = segment.window ^ expected.window;
        let (ttl, marks) = (segment.ttl ^ expected.ttl, segment.marks.0 ^ expected.marks);
        expected.learn(segment);

        let seldom = u32::from(ttl | marks | flags >> FLAG_BITS);
        let sack = segment.sack_start | segment.sack_end;
        let high = (time | ack) >> 16 | len >> LEN_BITS | (ts_val | ts_ecr) >> 8;
        let has_more = high | seq | seldom | u32::from(segment.mss) | sack != 0;
        out.write::<{ short::BYTES }>(|room| {
            let control = (segment.sender as u8 * short::HIGH_SIDE) | (u8::from(has_more) * short::MORE);
            let mut fields = Fields::new(room, control);
            fields.always([time as u8]);
            fields.optional(short::TIME, (time >> 8) as u8 != 0, [(time >> 8) as u8]);
            let mut pair = |bit, value: u16| fields.optional(bit, value != 0, value.to_le_bytes());
            pair(short::ACK, ack as u16);
            pair(short::LEN_FLAGS, (len % (1 << LEN_BITS)) as u16 | u16::from(flags) << LEN_BITS);
            pair(short::TIMESTAMPS, u16::from_le_bytes([ts_val as u8, ts_ecr as u8]));
            pair(short::IP_ID, ip_id);
            pair(short::WINDOW, window);
            fields.finish()
        });
        if has_more {
            let seldom = u32::from_le_bytes([ttl, marks, flags >> FLAG_BITS, 0]);
            let rest = More { time, seq, ack, len, ts_val, ts_ecr, seldom };
            rest.write(segment, out);
        }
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

    #[inline(always)]
    fn learn(&mut self, segment: &Segment) {
        *self = Expected {
            seq: next_seq(segment),
            ack: segment.ack,
            ack_step: segment.ack.wrapping_sub(self.ack) as u16,
            len: segment.len,
            ts_val: segment.ts_val,
            ts_ecr: segment.ts_ecr,
            window: segment.window,
            ip_id: segment.ip_id,
            ip_id_step: (segment.ip_id != self.ip_id).into(),
            flags: segment.flags.0,
            ttl: segment.ttl,
            marks: segment.marks.0,
        };
    }
}

#[inline(always)]
fn next_seq(segment: &Segment) -> u32 {
    segment.seq.wrapping_add(segment.len).wrapping_add(segment.flags.any(Flags::SYN | Flags::FIN).into())
}

/// The differences that a short segment has no room for. The bits that it does hold are not
/// written here.
struct More {
    time: u32,
    seq: u32,
    ack: u32,
    len: u32,
    ts_val: u32,
    ts_ecr: u32,
    /// A byte each for the TTL, the marks, and URG, ECE and CWR.
    seldom: u32,
}

impl More {
    #[inline(always)]
    fn write(&self, segment: &Segment, out: &mut impl Output) {
        let (ts_val, ts_ecr) = (zigzag(self.ts_val, 8), zigzag(self.ts_ecr, 8));
        let sack_ahead = zigzag(segment.sack_start.wrapping_sub(segment.ack), 0);
        let single = [
            (more::TIME, self.time >> 16),
            (more::SEQ, zigzag(self.seq, 0)),
            (more::ACK, zigzag(self.ack, 16)),
            (more::LEN, self.len >> LEN_BITS),
            (more::TTL_MARKS_FLAGS, self.seldom),
            (more::MSS, segment.mss.into()),
        ];
        let mut listed = single.iter().fold(0, |listed, &(bit, value)| listed | (bit * u8::from(value != 0)));
        listed |= more::TIMESTAMPS * u8::from(ts_val | ts_ecr != 0);
        listed |= more::SACK * u8::from(segment.sack_start | segment.sack_end != 0);
        out.write::<1>(|room| Fields::new(room, listed).finish());
        for (_, value) in single {
            if value != 0 {
                out.varint(value);
            }
        }
        if listed & more::TIMESTAMPS != 0 {
            out.varint(ts_val);
            out.varint(ts_ecr);
        }
        if listed & more::SACK != 0 {
            out.varint(sack_ahead);
            out.varint(segment.sack_end.wrapping_sub(segment.sack_start));
        }
    }
}

/// Drops the `low_bits` of a signed difference, and makes it small if it is near zero.
#[inline(always)]
fn zigzag(difference: u32, low_bits: u32) -> u32 {
    let high = difference as i32 >> low_bits;
    (high << 1 ^ high >> 31) as u32
}
