//! The reading half of the model.

#![allow(unsafe_code, reason = "unchecked reads in the decoder's inner loop")]

use crosstap_packet::{Flags, Marks, Segment, Side};

use super::{Expected, FLAG_BITS, LEN_BITS, Model, Step, more, opening, short};
use crate::codec::bytes::{FieldReader, copy_padded, read_varint};

/// Bytes taken from the slice for one short segment.
const WINDOW: usize = 16;
const _: () = assert!(short::BYTES <= WINDOW);

/// Where a short segment's optional fields are. Those that are absent are read from the zeros after the window.
#[derive(Clone, Copy)]
#[repr(align(8))]
struct Layout {
    time_high: u8,
    ack: u8,
    len_flags: u8,
    timestamps: u8,
    ip_id: u8,
    window: u8,
    bytes: u8,
}

/// By control byte.
static LAYOUTS: [Layout; 256] = {
    const fn place(control: usize, bit: u8, width: u8, end: &mut u8) -> u8 {
        if control as u8 & bit == 0 {
            return WINDOW as u8;
        }
        *end += width;
        *end - width
    }
    const fn layout(control: usize) -> Layout {
        let end = &mut 2;
        Layout {
            time_high: place(control, short::TIME, 1, end),
            ack: place(control, short::ACK, 2, end),
            len_flags: place(control, short::LEN_FLAGS, 2, end),
            timestamps: place(control, short::TIMESTAMPS, 2, end),
            ip_id: place(control, short::IP_ID, 2, end),
            window: place(control, short::WINDOW, 2, end),
            bytes: *end,
        }
    }
    let (mut layouts, mut control) = ([layout(0); 256], 0);
    while control < 256 {
        layouts[control] = layout(control);
        control += 1;
    }
    layouts
};

impl Model {
    #[inline(always)]
    pub fn read_opening(&mut self, bytes: &[u8], at: &mut usize) {
        let spare = &mut [0; opening::BYTES];
        let mut fields = FieldReader::new(bytes, *at, spare);
        let ([ttl], seq) = (fields.always(), u32::from_le_bytes(fields.always()));
        let (ack, timestamps) =
            (fields.optional::<4>(opening::ACK), fields.optional::<8>(opening::TIMESTAMPS));
        *at += fields.len;
        self.open(fields.control, ttl, seq, ack as u32, timestamps);
    }

    /// Fills `segments` from the bytes at `at`, and returns where they end. Any bytes give some segments,
    /// stamped inside the step and in order.
    #[inline(always)]
    pub fn read(
        &mut self,
        bytes: &[u8],
        mut at: usize,
        step: Step,
        segments: &mut [Segment],
        mut stamp: impl FnMut(usize, u32),
    ) -> usize {
        let (mut elapsed_us, last_us) = (u64::from(self.elapsed_us), u64::from(step.last_elapsed_us));
        let mut staged = [0; WINDOW + 2];
        for (place, segment) in segments.iter_mut().enumerate() {
            let control = copy_padded::<WINDOW>(bytes, at, staged.first_chunk_mut().expect("it is longer"));
            let layout = &LAYOUTS[usize::from(control)];
            at += usize::from(layout.bytes);
            // SAFETY: no place in a layout is above `WINDOW`, and two more bytes follow that.
            let pair = |place: u8| unsafe { staged.as_ptr().add(place.into()).cast::<[u8; 2]>().read() };
            let number = |place: u8| u16::from_le_bytes(pair(place));

            elapsed_us += u64::from(u16::from_le_bytes([staged[1], pair(layout.time_high)[0]]));
            segment.sender = if control & short::HIGH_SIDE == 0 { Side::Low } else { Side::High };
            let expected = &mut self.sides[segment.sender as usize];
            expected.ack_step ^= number(layout.ack);
            expected.ack = expected.ack.wrapping_add(expected.ack_step.into());
            segment.ack = expected.ack;
            let [ts_val, ts_ecr] = pair(layout.timestamps);
            expected.ts_val = expected.ts_val.wrapping_add(ts_val.into());
            segment.ts_val = expected.ts_val;
            expected.ts_ecr = expected.ts_ecr.wrapping_add(ts_ecr.into());
            segment.ts_ecr = expected.ts_ecr;
            expected.window ^= number(layout.window);
            segment.window = expected.window;
            let ip_id_step = number(layout.ip_id).wrapping_add(expected.ip_id_step.into());
            (expected.ip_id, expected.ip_id_step) =
                (expected.ip_id.wrapping_add(ip_id_step), (ip_id_step != 0).into());
            segment.ip_id = expected.ip_id;
            let len_flags = u32::from(number(layout.len_flags));
            expected.len ^= len_flags % (1 << LEN_BITS);
            expected.flags ^= (len_flags >> LEN_BITS) as u8;
            (segment.seq, segment.len, segment.flags) = (expected.seq, expected.len, Flags(expected.flags));
            expected.seq = super::next_seq(segment);
            (segment.ttl, segment.marks) = (expected.ttl, Marks(expected.marks));
            (segment.sack_start, segment.sack_end, segment.mss) = (0, 0, 0);

            if control & short::MORE != 0 {
                let more_us;
                (at, more_us) = expected.read_more(bytes, at, segment);
                elapsed_us += u64::from(more_us);
            }
            elapsed_us = elapsed_us.min(last_us);
            segment.time_us = step.start_us + elapsed_us;
            stamp(place, elapsed_us as u32);
        }
        self.elapsed_us = elapsed_us as u32;
        at
    }
}

impl Expected {
    /// Corrects a segment, and what was learnt from it, by the varints at `at`. Returns where they end,
    /// and the time to add.
    #[inline(never)]
    fn read_more(&mut self, bytes: &[u8], mut at: usize, segment: &mut Segment) -> (usize, u32) {
        let listed = bytes.get(at).copied().unwrap_or(0);
        at += 1;
        let mut next = || read_varint(bytes, &mut at);
        let more_us = if listed & more::TIME != 0 { next() << 16 } else { 0 };
        if listed & more::SEQ != 0 {
            segment.seq = segment.seq.wrapping_add(unzigzag(next(), 0));
        }
        if listed & more::ACK != 0 {
            segment.ack = segment.ack.wrapping_add(unzigzag(next(), 16));
            self.ack = segment.ack;
        }
        if listed & more::LEN != 0 {
            segment.len ^= next() << LEN_BITS;
            self.len = segment.len;
        }
        if listed & more::TTL_MARKS_FLAGS != 0 {
            let [ttl, marks, flags, _] = next().to_le_bytes();
            (self.ttl, self.marks, self.flags) =
                (self.ttl ^ ttl, self.marks ^ marks, self.flags ^ flags << FLAG_BITS);
            (segment.ttl, segment.marks, segment.flags) = (self.ttl, Marks(self.marks), Flags(self.flags));
        }
        if listed & more::MSS != 0 {
            segment.mss = next() as u16;
        }
        if listed & more::TIMESTAMPS != 0 {
            self.ts_val = self.ts_val.wrapping_add(unzigzag(next(), 8));
            self.ts_ecr = self.ts_ecr.wrapping_add(unzigzag(next(), 8));
            (segment.ts_val, segment.ts_ecr) = (self.ts_val, self.ts_ecr);
        }
        if listed & more::SACK != 0 {
            segment.sack_start = segment.ack.wrapping_add(unzigzag(next(), 0));
            segment.sack_end = segment.sack_start.wrapping_add(next());
        }
        self.seq = super::next_seq(segment);
        (at, more_us)
    }
}

#[inline(always)]
fn unzigzag(value: u32, low_bits: u32) -> u32 {
    (value >> 1 ^ (value & 1).wrapping_neg()) << low_bits
}
