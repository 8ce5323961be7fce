//! A segment in 32 bytes, as a tap logs it and the slice codec takes it.

use crosstap_timing::{CaptureTime, Micros};

use crate::{Flags, Marks, Segment, Side};

/// The fields that every segment has. They are plain words, so that a row is one vector and sixteen rows transpose
/// into columns. The constants name the words, and the bits of [`CLOCK`](Self::CLOCK).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, align(32))]
pub struct Row(pub [u32; 8]);

/// The fields that few segments have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Extra {
    pub sack_start: u32,
    pub sack_end: u32,
    /// See [`Segment::mss`].
    pub mss: u16,
    /// The upper half of the payload's length.
    pub len_high: u16,
    /// Only [`Marks::SACK`] and [`Marks::DSACK`].
    pub marks: Marks,
}

impl Extra {
    pub const NONE: Extra = Extra { sack_start: 0, sack_end: 0, mss: 0, len_high: 0, marks: Marks(0) };
    const MARKS: u8 = Marks::SACK.0 | Marks::DSACK.0;
}

impl Row {
    pub const SEQ: usize = 0;
    pub const ACK: usize = 1;
    pub const TS_VAL: usize = 2;
    pub const TS_ECR: usize = 3;
    /// From the lowest bits up: the lower half of the payload's length, and the IP ID.
    pub const SIZES: usize = 4;
    /// From the lowest bits up: the window, the flags and the TTL.
    pub const CONTROL: usize = 5;
    /// The time, and the marks above it.
    pub const CLOCK: usize = 6;
    /// Whatever the row's holder needs beside it.
    pub const NUMBER: usize = 7;

    /// Microseconds since the step began.
    pub const TIME: u32 = 0xff_ffff;
    pub const STAMPED: u32 = Row::mark(Marks::TIMESTAMPS);
    /// The marks that a direction is expected to keep.
    pub const STICKY: u32 = Row::mark(Marks::OPTIONS_CUT) | Row::mark(Marks::RESTAMPED);
    pub const V6: u32 = 1 << 29;
    /// The row has an [`Extra`], which is never [`Extra::NONE`].
    pub const EXTRA: u32 = 1 << 31;

    const MARKS: u32 = Row::STAMPED | Row::STICKY;

    /// Where marks other than an [`Extra`]'s lie in [`CLOCK`](Self::CLOCK).
    pub const fn mark(marks: Marks) -> u32 {
        (marks.0 as u32) << 24
    }

    /// Where flags lie in [`CONTROL`](Self::CONTROL).
    pub const fn flag(flags: Flags) -> u32 {
        (flags.0 as u32) << 16
    }

    /// All of a segment but its sender, at this `time` within its step.
    #[inline(always)]
    pub fn new(segment: &Segment, time: u32, is_v6: bool) -> (Row, Extra) {
        let &Segment { seq, ack, ts_val, ts_ecr, len, sack_start, sack_end, mss, marks, .. } = segment;
        let extra = Extra {
            sack_start,
            sack_end,
            mss,
            len_high: (len >> 16) as u16,
            marks: Marks(marks.0 & Extra::MARKS),
        };
        let sizes = len & 0xffff | u32::from(segment.ip_id) << 16;
        let control = u32::from(segment.window) | Row::flag(segment.flags) | u32::from(segment.ttl) << 24;
        let kind = (Row::V6 * u32::from(is_v6)) | (Row::EXTRA * u32::from(extra != Extra::NONE));
        let clock = time & Row::TIME | Row::mark(marks) & Row::MARKS | kind;
        (Row([seq, ack, ts_val, ts_ecr, sizes, control, clock, 0]), extra)
    }

    #[inline(always)]
    pub fn time(&self) -> u32 {
        self.0[Row::CLOCK] & Row::TIME
    }

    #[inline(always)]
    pub fn set_time(&mut self, time: u32) {
        self.0[Row::CLOCK] = self.0[Row::CLOCK] & !Row::TIME | time & Row::TIME;
    }

    #[inline(always)]
    pub fn mark_restamped(&mut self) {
        self.0[Row::CLOCK] |= Row::mark(Marks::RESTAMPED);
    }

    /// Whether any of these bits of [`CLOCK`](Self::CLOCK) is set.
    #[inline(always)]
    pub fn has(&self, bits: u32) -> bool {
        self.0[Row::CLOCK] & bits != 0
    }

    #[inline(always)]
    pub fn flags(&self) -> Flags {
        Flags((self.0[Row::CONTROL] >> 16) as u8)
    }

    #[inline(always)]
    pub fn ttl(&self) -> u8 {
        (self.0[Row::CONTROL] >> 24) as u8
    }

    /// `extra` is the row's own, or else [`Extra::NONE`].
    #[inline(always)]
    pub fn segment(&self, extra: &Extra, step_start: CaptureTime, sender: Side) -> Segment {
        let [seq, ack, ts_val, ts_ecr, sizes, control, clock, _] = self.0;
        Segment {
            time: step_start.wrapping_add(Micros::from_narrow(self.time())),
            seq,
            ack,
            ts_val,
            ts_ecr,
            len: sizes & 0xffff | u32::from(extra.len_high) << 16,
            window: control as u16,
            flags: self.flags(),
            ttl: self.ttl(),
            sack_start: extra.sack_start,
            sack_end: extra.sack_end,
            mss: extra.mss,
            ip_id: (sizes >> 16) as u16,
            marks: Marks(((clock & Row::MARKS) >> 24) as u8 | extra.marks.0),
            sender,
        }
    }
}
