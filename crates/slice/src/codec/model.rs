//! Codes each segment of a run as its difference from what the earlier ones predict.
//!
//! A segment is a control word and then its fields. The control word gives each field one of a few
//! bit widths, so neither direction has a branch that depends on the traffic, apart from one for
//! fields that seldom change.

use std::hint::select_unpredictable as select;

use crosstap_packet::{Flags, Marks, Segment, Side};

use super::bits::{BitWriter, peek};

/// No segment takes fewer bytes than this.
pub const MIN_SEGMENT_BYTES: usize = CONTROL_BITS as usize / 8;

/// A field's code in the control word and the `N` widths that the code chooses from.
struct Field<const N: usize> {
    shift: u32,
    widths: [u8; N],
    masks: [u32; N],
    /// By a value's bit length: the first code that holds it, in place, above its width in the low byte.
    narrowest: [u32; 33],
}

impl<const N: usize> Field<N> {
    const fn new(shift: u32, widths: [u8; N]) -> Self {
        let mut field = Field { shift, widths, masks: [0; N], narrowest: [0; 33] };
        let mut code = N;
        while code > 0 {
            code -= 1;
            field.masks[code] = ((1u64 << widths[code]) - 1) as u32;
            let mut length = 0;
            while length <= widths[code] as usize {
                field.narrowest[length] = (code as u32) << (shift + 8) | widths[code] as u32;
                length += 1;
            }
        }
        field
    }

    /// The value's bits and their number. Its code is added to `control`.
    #[inline(always)]
    fn pack(&self, value: u32, control: &mut u32) -> (u64, u32) {
        let entry = self.narrowest[(u64::from(value) << 1 | 1).ilog2() as usize];
        *control |= entry >> 8;
        (value.into(), entry & 0xff)
    }

    /// As `pack`, but if `guessed`, no bits and the code [`GUESSED`].
    #[inline(always)]
    fn pack_unless(&self, guessed: bool, value: u32, control: &mut u32) -> (u64, u32) {
        *control |= u32::from(guessed) << self.shift;
        self.pack(select(guessed, 0, value), control)
    }

    #[inline(always)]
    fn code(&self, control: u32) -> usize {
        (control >> self.shift) as usize % N
    }

    /// Takes the field from the low end of `word`, and moves `bit` past it.
    #[inline(always)]
    fn unpack(&self, control: u32, word: &mut u64, bit: &mut usize) -> u32 {
        let code = self.code(control);
        let value = *word as u32 & self.masks[code];
        *word >>= self.widths[code];
        *bit += usize::from(self.widths[code]);
        value
    }
}

/// In `ACK` and `LEN`, the second code of width zero: the value is the field's second guess.
const GUESSED: usize = 1;

const SENDER_BIT: u32 = 1;
const SELDOM_BIT: u32 = 2;
const TIME: Field<8> = Field::new(2, [0, 3, 6, 9, 12, 15, 18, 32]);
const SEQ: Field<2> = Field::new(5, [0, 32]);
const WINDOW: Field<2> = Field::new(6, [0, 16]);
const ACK: Field<4> = Field::new(7, [0, 0, 16, 32]);
const IP_ID: Field<4> = Field::new(9, [0, 1, 5, 16]);
const LEN: Field<4> = Field::new(11, [0, 0, 11, 32]);
const FLAGS: Field<2> = Field::new(13, [0, 5]);
const TS_VAL: Field<4> = Field::new(14, [0, 3, 8, 32]);
const TS_ECR: Field<4> = Field::new(16, [0, 3, 8, 32]);
const CONTROL_BITS: u32 = 18;

/// The flags that `FLAGS` carries. URG, ECE and CWR go with the fields that seldom change.
const COMMON_FLAGS: u8 = 0x1f;

/// What one endpoint's next segment is expected to hold.
#[derive(Clone, Copy, Default)]
struct Expected {
    seq: u32,
    ack: u32,
    /// The last non-zero advance of `ack`.
    ack_step: u32,
    /// The last non-zero length.
    len: u32,
    ts_val: u32,
    ts_ecr: u32,
    window: u16,
    ip_id: u16,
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

impl From<std::ops::Range<u64>> for Step {
    #[inline]
    fn from(step: std::ops::Range<u64>) -> Step {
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
    started: bool,
}

impl Model {
    #[inline]
    pub fn new() -> Model {
        let expected = Expected { flags: Flags::ACK.0, ..Expected::default() };
        Model { elapsed_us: 0, sides: [expected; 2], started: false }
    }

    #[inline(always)]
    pub fn write(&mut self, segment: &Segment, step_start_us: u64, out: &mut BitWriter) {
        let elapsed_us = (segment.time_us - step_start_us) as u32;
        let expected = &self.sides[segment.sender as usize];
        let flag_changes = segment.flags.0 ^ expected.flags;
        let seldom = (segment.ttl ^ expected.ttl
            | segment.marks.0 ^ expected.marks
            | flag_changes & !COMMON_FLAGS) as u32
            | u32::from(segment.mss)
            | segment.sack_start
            | segment.sack_end
            != 0;
        let mut control = (segment.sender as u32 * SENDER_BIT) | (u32::from(seldom) * SELDOM_BIT);
        let c = &mut control;
        let ack_step = segment.ack.wrapping_sub(expected.ack);
        let time = TIME.pack(elapsed_us - std::mem::replace(&mut self.elapsed_us, elapsed_us), c);
        let seq = SEQ.pack(segment.seq.wrapping_sub(expected.seq), c);
        let window = WINDOW.pack((segment.window ^ expected.window).into(), c);
        let ack = ACK.pack_unless(ack_step == expected.ack_step, ack_step, c);
        let ip_id = IP_ID.pack(segment.ip_id.wrapping_sub(expected.ip_id).into(), c);
        let len = LEN.pack_unless(segment.len == expected.len, segment.len, c);
        let flags = FLAGS.pack((flag_changes & COMMON_FLAGS).into(), c);
        let ts_val = TS_VAL.pack(segment.ts_val.wrapping_sub(expected.ts_val), c);
        let ts_ecr = TS_ECR.pack(segment.ts_ecr.wrapping_sub(expected.ts_ecr), c);

        let mut put = |low: (u64, u32), high: (u64, u32)| out.put(low.0 | high.0 << low.1, low.1 + high.1);
        put((control.into(), CONTROL_BITS), time);
        put(seq, window);
        put(ack, ip_id);
        put(len, flags);
        put(ts_val, (0, 0));
        put(ts_ecr, (0, 0));
        if seldom {
            write_seldom(segment, out);
        }
        self.learn(segment);
    }

    /// Any bits give some segment, stamped inside the step and not before its predecessor.
    #[inline(always)]
    pub fn read(&mut self, bytes: &[u8], bit: &mut usize, step: Step) -> Segment {
        let word = &mut peek(bytes, *bit);
        let control = *word as u32;
        *word >>= CONTROL_BITS;
        *bit += CONTROL_BITS as usize;
        let sender = if control & SENDER_BIT == 0 { Side::Low } else { Side::High };
        let expected = &self.sides[sender as usize];

        self.elapsed_us =
            self.elapsed_us.saturating_add(TIME.unpack(control, word, bit)).min(step.last_elapsed_us);
        let word = &mut peek(bytes, *bit);
        let seq = expected.seq.wrapping_add(SEQ.unpack(control, word, bit));
        let window = expected.window ^ WINDOW.unpack(control, word, bit) as u16;
        let word = &mut peek(bytes, *bit);
        let ack_step =
            select(ACK.code(control) == GUESSED, expected.ack_step, ACK.unpack(control, word, bit));
        let ip_id = expected.ip_id.wrapping_add(IP_ID.unpack(control, word, bit) as u16);
        let word = &mut peek(bytes, *bit);
        let len = select(LEN.code(control) == GUESSED, expected.len, LEN.unpack(control, word, bit));
        let flags = Flags(expected.flags ^ FLAGS.unpack(control, word, bit) as u8);
        let ts_val = expected.ts_val.wrapping_add(TS_VAL.unpack(control, &mut peek(bytes, *bit), bit));
        let ts_ecr = expected.ts_ecr.wrapping_add(TS_ECR.unpack(control, &mut peek(bytes, *bit), bit));

        let mut segment = Segment {
            time_us: step.start_us + u64::from(self.elapsed_us),
            seq,
            ack: expected.ack.wrapping_add(ack_step),
            len,
            ts_val,
            ts_ecr,
            sack_start: 0,
            sack_end: 0,
            window,
            ip_id,
            mss: 0,
            ttl: expected.ttl,
            flags,
            marks: Marks(expected.marks),
            sender,
        };
        if control & SELDOM_BIT != 0 {
            read_seldom(&mut segment, bytes, bit);
        }
        self.learn(&segment);
        segment
    }

    #[inline(always)]
    fn learn(&mut self, segment: &Segment) {
        let next_seq = (segment.seq.wrapping_add(segment.len))
            .wrapping_add(segment.flags.any(Flags::SYN | Flags::FIN).into());
        let marks = segment.marks.0 & !(Marks::SACK | Marks::DSACK).0;
        let expected = &mut self.sides[segment.sender as usize];
        let ack_step = segment.ack.wrapping_sub(expected.ack);
        *expected = Expected {
            seq: next_seq,
            ack: segment.ack,
            ack_step: select(ack_step == 0, expected.ack_step, ack_step),
            len: select(segment.len == 0, expected.len, segment.len),
            ts_val: segment.ts_val,
            ts_ecr: segment.ts_ecr,
            window: segment.window,
            ip_id: segment.ip_id,
            flags: segment.flags.0 & !COMMON_FLAGS | Flags::ACK.0,
            ttl: segment.ttl,
            marks,
        };
        if !self.started {
            // The first segment also shows roughly where the other endpoint stands.
            self.started = true;
            let other = &mut self.sides[segment.sender.other() as usize];
            (other.seq, other.ack) = (segment.ack, next_seq);
            (other.ts_val, other.ts_ecr) = (segment.ts_ecr, segment.ts_val);
        }
    }
}

#[inline(always)]
fn write_seldom(segment: &Segment, out: &mut BitWriter) {
    let sack = segment.sack_start | segment.sack_end != 0;
    let mss = segment.mss != 0;
    let fixed = u64::from(segment.ttl)
        | u64::from(segment.marks.0) << 8
        | u64::from(segment.flags.0 >> 5) << 16
        | u64::from(sack) << 19
        | u64::from(mss) << 20;
    out.put(fixed | u64::from(segment.mss) << 21, 21 + 16 * u32::from(mss));
    if sack {
        out.put(segment.sack_start.into(), 32);
        out.put(segment.sack_end.into(), 32);
    }
}

#[inline(always)]
fn read_seldom(segment: &mut Segment, bytes: &[u8], bit: &mut usize) {
    let word = peek(bytes, *bit);
    let (sack, mss) = (word >> 19 & 1 != 0, word >> 20 & 1 != 0);
    segment.ttl = word as u8;
    segment.marks = Marks((word >> 8) as u8);
    segment.flags = Flags(segment.flags.0 & COMMON_FLAGS | ((word >> 16) as u8) << 5);
    segment.mss = select(mss, (word >> 21) as u16, 0);
    *bit += 21 + 16 * usize::from(mss);
    if sack {
        segment.sack_start = peek(bytes, *bit) as u32;
        segment.sack_end = peek(bytes, *bit + 32) as u32;
        *bit += 64;
    }
}
