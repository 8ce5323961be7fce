//! The writing half of the model.

use crosstap_packet::Segment;

use super::{Expected, FLAG_BITS, LEN_BITS, Model, next_seq, opening, short};
use crate::codec::bytes::{Fields, Output};

impl Model {
    /// Begins a run with an opening, which holds the parts of its `first` segment that nothing predicts.
    #[inline(always)]
    pub fn write_first(&mut self, first: &Segment, step_start_us: u64, mut out: impl Output) {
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
        let expected = self.open(control, first.ttl, first.seq, first.ack, timestamps);
        self.write_against(expected, first, step_start_us, out);
    }

    #[inline(always)]
    pub fn write(&mut self, segment: &Segment, step_start_us: u64, out: impl Output) {
        self.write_against(self.sides[segment.sender as usize], segment, step_start_us, out);
    }

    #[inline(always)]
    fn write_against(
        &mut self,
        expected: Expected,
        segment: &Segment,
        step_start_us: u64,
        mut out: impl Output,
    ) {
        let elapsed_us = (segment.time_us - step_start_us) as u32;
        let difference = Difference::new(segment, &expected, elapsed_us - self.elapsed_us);
        if !difference.is_short(segment) {
            return self.write_long(segment, elapsed_us, out);
        }
        self.learn(segment, elapsed_us);
        difference.write_short(segment.sender as u8 * short::HIGH_SIDE, &mut out);
    }

    /// It computes the difference again, so that the common path need not keep it in registers.
    #[inline(never)]
    fn write_long(&mut self, segment: &Segment, elapsed_us: u32, mut out: impl Output) {
        let expected = &self.sides[segment.sender as usize];
        let difference = Difference::new(segment, expected, elapsed_us - self.elapsed_us);
        self.learn(segment, elapsed_us);
        difference.write_short((segment.sender as u8 * short::HIGH_SIDE) | short::MORE, &mut out);
        difference.write_more(segment, &mut out);
    }

    #[inline(always)]
    fn learn(&mut self, segment: &Segment, elapsed_us: u32) {
        self.elapsed_us = elapsed_us;
        let expected = &mut self.sides[segment.sender as usize];
        *expected = Expected {
            seq: next_seq(segment),
            ack: segment.ack,
            ack_step: segment.ack.wrapping_sub(expected.ack) as u16,
            len: segment.len,
            ts_val: segment.ts_val,
            ts_ecr: segment.ts_ecr,
            window: segment.window,
            ip_id: segment.ip_id,
            ip_id_step: (segment.ip_id != expected.ip_id).into(),
            flags: segment.flags.0,
            ttl: segment.ttl,
            marks: segment.marks.0,
        };
    }
}

/// The length, window, flags and TTL. They lie side by side in memory, so one load gets them all.
#[derive(Clone, Copy)]
struct Steady(u64);

impl Steady {
    /// The bits that a short segment has no room for.
    const LONG: Steady = Steady::new(u32::MAX << LEN_BITS, 0, u8::MAX << FLAG_BITS, u8::MAX);

    #[inline(always)]
    const fn new(len: u32, window: u16, flags: u8, ttl: u8) -> Steady {
        Steady(len as u64 | (window as u64) << 32 | (flags as u64) << 48 | (ttl as u64) << 56)
    }

    #[inline(always)]
    fn split(self) -> (u32, u16, u8, u8) {
        (self.0 as u32, (self.0 >> 32) as u16, (self.0 >> 48) as u8, (self.0 >> 56) as u8)
    }
}

/// How a segment differs from what was expected.
struct Difference {
    time: u32,
    seq: u32,
    ack: u32,
    ts_val: u32,
    ts_ecr: u32,
    steady: Steady,
    ip_id: u16,
    marks: u8,
}

impl Difference {
    #[inline(always)]
    fn new(segment: &Segment, expected: &Expected, time: u32) -> Difference {
        let steady = Steady::new(segment.len, segment.window, segment.flags.0, segment.ttl);
        let expected_steady = Steady::new(expected.len, expected.window, expected.flags, expected.ttl);
        Difference {
            time,
            seq: segment.seq.wrapping_sub(expected.seq),
            ack: segment.ack.wrapping_sub(expected.ack) ^ u32::from(expected.ack_step),
            ts_val: segment.ts_val.wrapping_sub(expected.ts_val),
            ts_ecr: segment.ts_ecr.wrapping_sub(expected.ts_ecr),
            steady: Steady(steady.0 ^ expected_steady.0),
            ip_id: segment.ip_id.wrapping_sub(expected.ip_id).wrapping_sub(expected.ip_id_step.into()),
            marks: segment.marks.0 ^ expected.marks,
        }
    }

    #[inline(always)]
    fn is_short(&self, segment: &Segment) -> bool {
        let high = ((self.time | self.ack) >> 8 | self.ts_val | self.ts_ecr) >> 8;
        let rare = high | self.seq | u32::from(self.marks) | u32::from(segment.mss);
        let sack = u64::from(segment.sack_start) | u64::from(segment.sack_end) << 32;
        u64::from(rare) | self.steady.0 & Steady::LONG.0 | sack == 0
    }

    #[inline(always)]
    fn write_short(&self, control: u8, out: &mut impl Output) {
        let (len, window, flags, _) = self.steady.split();
        let pairs = [
            (short::ACK, self.ack as u16),
            (short::LEN_FLAGS, (len % (1 << LEN_BITS)) as u16 | u16::from(flags) << LEN_BITS),
            (short::TIMESTAMPS, u16::from_le_bytes([self.ts_val as u8, self.ts_ecr as u8])),
            (short::IP_ID, self.ip_id),
            (short::WINDOW, window),
        ];
        let [time_low, time_high, ..] = self.time.to_le_bytes();
        out.write::<{ short::BYTES }>(|room| {
            let mut fields = Fields::new(room, control);
            fields.always([time_low]);
            fields.optional(short::TIME, time_high != 0, [time_high]);
            for (bit, value) in pairs {
                fields.optional(bit, value != 0, value.to_le_bytes());
            }
            fields.finish()
        });
    }

    /// Writes the bits that a short segment has no room for.
    #[inline(always)]
    fn write_more(&self, segment: &Segment, out: &mut impl Output) {
        let (len, _, flags, ttl) = self.steady.split();
        // In the order of their bits in the list. The last two bits stand for two varints each.
        let varints = [
            self.time >> 16,
            zigzag(self.seq, 0),
            zigzag(self.ack, 16),
            len >> LEN_BITS,
            u32::from_le_bytes([ttl, self.marks, flags >> FLAG_BITS, 0]),
            segment.mss.into(),
            zigzag(self.ts_val, 8),
            zigzag(self.ts_ecr, 8),
            zigzag(segment.sack_start.wrapping_sub(segment.ack), 0),
            segment.sack_end.wrapping_sub(segment.sack_start),
        ];
        let singles = varints[..6].iter().rfold(0, |bits, &value| bits << 1 | u32::from(value != 0));
        let timestamps = u32::from(varints[6] | varints[7] != 0);
        let sack = u32::from(segment.sack_start | segment.sack_end != 0);
        out.write::<1>(|room| Fields::new(room, (singles | timestamps << 6 | sack << 7) as u8).finish());
        // One loop that is hard to predict costs less than eight such branches.
        let mut left = singles | (timestamps * 3) << 6 | (sack * 3) << 8;
        while left != 0 {
            out.varint(varints[left.trailing_zeros() as usize]);
            left &= left - 1;
        }
    }
}

/// Drops the `low_bits` of a signed difference, and makes it small if it is near zero.
#[inline(always)]
fn zigzag(difference: u32, low_bits: u32) -> u32 {
    let high = difference as i32 >> low_bits;
    (high << 1 ^ high >> 31) as u32
}
