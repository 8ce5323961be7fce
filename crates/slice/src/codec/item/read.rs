//! Reads a run's items. Any bytes give some items, in order and inside the step.

use std::hint::select_unpredictable as select;
use std::ops::Range;

use super::{
    Both, Expected, ITEM_ROOM, SIGNED, control, first, first_flags, first_marks, more, side, unzigzag,
};
use crate::codec::bytes::{FieldReader, window};
use crate::codec::lanes::lanes;
use crate::codec::layouts::HEADS;
use crosstap_packet::{Flags, Marks, Segment, Side};
use fearless_simd::prelude::*;

/// The times that a run's items may have.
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

/// Its fields stay in memory while it reads. Copied out, they would only be spilled.
#[derive(Clone, Default)]
pub struct Reader<'a> {
    both: Both,
    /// The last item's lanes.
    last: [u32; 8],
    cursor: Cursor<'a>,
    is_open: bool,
}

#[derive(Clone, Copy, Default)]
struct Cursor<'a> {
    /// The whole slice, so that words can be loaded past the run's end.
    slice: &'a [u8],
    at: usize,
    step: Step,
    items_left: u32,
    /// The last item's time within the step, and its sender.
    elapsed_us: u32,
    sender: Side,
}

impl<'a> Reader<'a> {
    /// Turns to the run that begins at `at`.
    #[inline(always)]
    pub fn restart(&mut self, slice: &'a [u8], step: Step, at: u32, items_left: u32) {
        self.cursor = Cursor { slice, at: at as usize, step, items_left, ..self.cursor };
        self.is_open = false;
    }

    #[inline(always)]
    pub fn items_left(&self) -> usize {
        self.cursor.items_left as usize
    }

    /// Fills `items`, which are no more than are left. It tells `stamp` each one's place and its time within the step.
    #[inline(always)]
    pub fn read<S: Simd>(&mut self, simd: S, items: &mut [Segment], mut stamp: impl FnMut(usize, u32)) {
        let (cursor, mut items) = (&mut self.cursor, items.iter_mut().enumerate());
        if !self.is_open
            && let Some((place, first)) = items.next()
        {
            cursor.read_first(first);
            stamp(place, cursor.elapsed_us);
            self.is_open = true;
            if cursor.items_left > 0 {
                self.last = *Expected::open(simd, &mut self.both, first, cursor.elapsed_us);
            }
        }
        for (place, item) in items {
            cursor.read_later(simd, &mut self.both, &mut self.last, item);
            stamp(place, cursor.elapsed_us);
        }
    }
}

impl Cursor<'_> {
    #[inline(always)]
    fn read_first(&mut self, item: &mut Segment) {
        let spare = &mut None;
        let mut fields = FieldReader::<{ first::ROOM }>::new(window(self.slice, self.at, spare));
        let time_and_ttl = u32::from_le_bytes(fields.always());
        let (mut elapsed_us, has_more) = (time_and_ttl >> 1 & first::LARGE, time_and_ttl & 1);
        self.sender = sender_of((fields.control & first::HIGH_SIDE) as u8);
        *item = Segment {
            ttl: (time_and_ttl >> 24) as u8,
            seq: u32::from_le_bytes(fields.always()),
            window: u16::from_le_bytes(fields.always()),
            ack: fields.optional::<4>(first::ACK) as u32,
            ts_val: fields.optional::<4>(first::TS_VAL) as u32,
            ts_ecr: fields.optional::<4>(first::TS_ECR) as u32,
            ip_id: fields.optional::<2>(first::IP_ID) as u16,
            len: fields.optional::<2>(first::LEN) as u32,
            flags: Flags(
                fields.optional::<1>(first::FLAGS) as u8 ^ first_flags(fields.control & first::MSS != 0).0,
            ),
            mss: fields.optional::<2>(first::MSS) as u16,
            sender: self.sender,
            ..Segment::default()
        };
        if elapsed_us == first::LARGE {
            (elapsed_us, item.len) =
                (u32::from_le_bytes(fields.always()), u32::from_le_bytes(fields.always()));
        }
        self.elapsed_us = elapsed_us.min(self.step.last_elapsed_us);
        (item.time_us, item.marks) = (self.step.start_us + u64::from(self.elapsed_us), first_marks(item));
        self.items_left -= 1;
        self.at += fields.len;
        if has_more != 0 {
            self.at += read_more(self.slice, self.at, item);
        }
    }

    #[inline(always)]
    fn read_later<S: Simd>(&mut self, simd: S, both: &mut Both, last: &mut [u32; 8], item: &mut Segment) {
        let spare = &mut None;
        let &[control, layout, ref packed @ ..] = window::<ITEM_ROOM>(self.slice, self.at, spare);
        let (head, pause_us, head_len) = HEADS.unpack(simd, layout, packed);
        (self.at, self.items_left) = (self.at + 2 + head_len, self.items_left - 1);
        self.elapsed_us += pause_us.min(self.room_us());

        let (expected, sender) = (&mut both[side(control)], sender_of(control));
        let (zigzags, signed) = (expected.swap_repeats(head), lanes(simd, SIGNED));
        expected.remember(zigzags);
        let differences = (zigzags >> signed) ^ (lanes(simd, [0; 8]) - (zigzags & signed));
        let own = expected.lanes(self.elapsed_us, sender != self.sender, lanes(simd, *last)) + differences;
        let [_, _, seq, ack, ts_val, ts_ecr, len, window] = *own;
        *item = Segment {
            time_us: self.step.start_us + u64::from(self.elapsed_us),
            seq,
            ack,
            ts_val,
            ts_ecr,
            len,
            window: window as u16,
            flags: Flags(control >> control::FLAGS_SHIFT),
            ttl: expected.ttl,
            ip_id: expected.ip_id.wrapping_add(head[1] as u16),
            marks: expected.marks,
            sender,
            ..Segment::default()
        };
        (*last, self.sender) = (*own, sender);
        if control & control::MORE != 0 {
            self.at += read_more(self.slice, self.at, item);
        }
        expected.learn(own, item, self.elapsed_us);
    }

    /// The time from the last item to the step's last microsecond.
    #[inline(always)]
    fn room_us(&self) -> u32 {
        self.step.last_elapsed_us - self.elapsed_us
    }
}

/// Where the run that begins at `at` ends, if it has so many `items`: at least one.
pub fn end_of_run(slice: &[u8], at: usize, items: u32) -> usize {
    let (mut cursor, item) =
        (Cursor { slice, at, items_left: items, ..Cursor::default() }, &mut Segment::default());
    cursor.read_first(item);
    (1..items).fold(cursor.at, |at, _| {
        let spare = &mut None;
        let &[control, layout, ref packed @ ..] = window::<ITEM_ROOM>(slice, at, spare);
        let at = at + 2 + HEADS.packed_len(layout, packed);
        if control & control::MORE == 0 { at } else { at + read_more(slice, at, item) }
    })
}

/// Adds what few items have, and returns how many bytes that took.
#[inline(never)]
fn read_more(slice: &[u8], at: usize, item: &mut Segment) -> usize {
    let spare = &mut None;
    let mut fields = FieldReader::<{ more::ROOM }>::new(window(slice, at, spare));
    let sack_bytes = more::SACK_BYTES[fields.control as usize % 4];
    let start = fields.number(sack_bytes);
    item.sack_start = select(sack_bytes != 0, item.ack, 0).wrapping_add(unzigzag(start));
    item.sack_end = item.sack_start.wrapping_add(fields.number(sack_bytes));
    item.marks.0 ^= fields.optional::<1>(more::MARKS) as u8 ^ (Marks::SACK.0 * u8::from(sack_bytes != 0));
    item.flags.0 ^= fields.optional::<1>(more::FLAGS) as u8;
    item.ttl ^= fields.optional::<1>(more::TTL) as u8;
    item.mss ^= fields.optional::<2>(more::MSS) as u16;
    fields.len
}

#[inline(always)]
fn sender_of(control: u8) -> Side {
    if side(control) == 0 { Side::Low } else { Side::High }
}
