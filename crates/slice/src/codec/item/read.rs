//! Reads a run's items. Any bytes give some items: in order, inside the step, and with the run's followers among them.

use std::hint::select_unpredictable as select;
use std::ops::Range;

use crosstap_packet::{Flags, Followers, Marks, Segment, Side};
use fearless_simd::prelude::*;
use fearless_simd::u32x8;

use super::{
    Both, Expected, ITEM_ROOM, SIGNED, control, expected_advances, first, first_flags, first_marks, more,
    side, unzigzag,
};
use crate::codec::bytes::{FieldReader, window};
use crate::codec::lanes::{ROOM, front_mut, lanes};
use crate::codec::layouts::{HEADS, TAILS};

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
    followers_left: u32,
    /// The last item's time within the step, and its sender.
    elapsed_us: u32,
    sender: Side,
}

impl<'a> Reader<'a> {
    /// Turns to the run that begins at `at`. It has at most 255 followers for each item.
    #[inline(always)]
    pub fn restart(&mut self, slice: &'a [u8], step: Step, at: u32, [items_left, followers_left]: [u32; 2]) {
        self.cursor = Cursor { slice, at: at as usize, step, items_left, followers_left, ..self.cursor };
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
            cursor.read_first(simd, first);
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
    fn read_first<S: Simd>(&mut self, simd: S, item: &mut Segment) {
        let spare = &mut None;
        let mut fields = FieldReader::<{ first::ROOM }>::new(window(self.slice, self.at, spare));
        let time_and_ttl = u32::from_le_bytes(fields.always());
        let (mut elapsed_us, has_tail) = (time_and_ttl >> 1 & first::LARGE, time_and_ttl & 1);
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
        if has_tail | self.followers_left == 0 {
            return;
        }
        self.at += fields.len;
        let spare = &mut None;
        let [control, packed @ ..] = window::<{ 1 + ROOM }>(self.slice, self.at, spare);
        let (tail, count, len) = TAILS.unpack(simd, control >> control::LAYOUT_SHIFT, packed);
        self.at += 1 + len;
        self.add_tail(tail, count, 0, item);
        item.flags.0 = select(item.folded == 0, item.flags.0, item.flags.0 & Flags::PSH.0 | Flags::ACK.0);
        item.mss = select(item.folded == 0, item.mss, 0);
        if control & control::MORE != 0 {
            self.at += read_more(self.slice, self.at, item);
        }
    }

    #[inline(always)]
    fn read_later<S: Simd>(&mut self, simd: S, both: &mut Both, last: &mut [u32; 8], item: &mut Segment) {
        let spare = &mut None;
        let &[control, layout, ref packed @ ..] = window::<ITEM_ROOM>(self.slice, self.at, spare);
        let (head, pause_us, head_len) =
            HEADS.unpack(simd, layout, packed.first_chunk().expect("it is longer"));
        let packed = packed[head_len..].first_chunk().expect("it is longer");
        let (tail, count, tail_len) = TAILS.unpack(simd, control >> control::LAYOUT_SHIFT, packed);
        (self.at, self.items_left) = (self.at + 2 + head_len + tail_len, self.items_left - 1);
        self.elapsed_us += pause_us.min(self.room_us());

        let (expected, sender) = (&mut both[side(control)], sender_of(control));
        let (zigzags, signed) = (expected.swap_repeats(head), lanes(simd, SIGNED));
        expected.remember(zigzags);
        let differences = (zigzags >> signed) ^ (lanes(simd, [0; 8]) - (zigzags & signed));
        let own = expected.lanes(self.elapsed_us, sender != self.sender, lanes(simd, *last)) + differences;
        (*front_mut(item), *last) = (*own, *own);
        // The length again, from where it does not wait for the item before.
        (item.time_us, item.len, self.sender) =
            (self.step.start_us + u64::from(self.elapsed_us), zigzags[6], sender);
        (item.flags, item.ttl, item.marks, item.sender) = (Flags::ACK, expected.ttl, expected.marks, sender);
        (item.sack_start, item.sack_end, item.mss) = (0, 0, 0);
        item.ip_id = expected.ip_id.wrapping_add(head[1] as u16);
        self.add_tail(tail, count, expected.repeats[3], item);
        expected.learn(own, item, self.elapsed_us);
        if control & control::MORE != 0 {
            self.at += read_more(self.slice, self.at, item);
            expected.learn_more(own, item, self.elapsed_us);
        }
    }

    #[inline(always)]
    fn add_tail<S: Simd>(&mut self, tail: u32x8<S>, count: u32, ack_step: u32, item: &mut Segment) {
        // Whatever the bytes say, only a stretch has followers' numbers, and it has no MSS and only the flag PSH.
        static ALLOWED: [[u32; 8]; 2] =
            [[0, 0, 0, 0, 0, 0, !0, !0], [0xff, !0, !0, !0, !0, !0, 0xff00 | Flags::PSH.0 as u32, 0]];
        let count = count & 0xff;
        let [_, advance, span_us, ip_id, ts_val, ts_ecr, shape, mss] =
            *(tail & u32x8::load_array_ref(tail.simd, &ALLOWED[usize::from(count != 0)]));
        let expected = expected_advances(item, count as u16, ack_step);
        let advance = expected[0].wrapping_add(unzigzag(advance) as u16);
        let (bytes, ip_id) = (select(item.len != 0, advance, 0), expected[1].wrapping_add(ip_id as u16));
        item.followers = Followers {
            span_us,
            bytes,
            acked: advance ^ bytes,
            ts_val: ts_val as u16,
            ts_ecr: ts_ecr as u16,
            ip_id,
        };
        (item.flags.0, item.ttl) = (item.flags.0 ^ shape as u8, item.ttl ^ (shape >> 8) as u8);
        (item.folded, item.mss) = (count as u8, item.mss ^ mss as u16);
        if u64::from(self.followers_left).wrapping_sub(count.into())
            > u64::from(u8::MAX) * u64::from(self.items_left)
            || count > advance.into()
            || span_us > self.room_us()
            || span_us >= Followers::MAX_SPAN_US
        {
            make_possible(item, self.followers_left, self.items_left, self.room_us());
        }
        self.followers_left -= u32::from(item.folded);
    }

    /// The time from the last item to the step's last microsecond.
    #[inline(always)]
    fn room_us(&self) -> u32 {
        self.step.last_elapsed_us - self.elapsed_us
    }
}

/// Whatever their bytes say, a run's items take all its followers and no others, so that they hold exactly the packets that
/// [`check`](crate::check) has counted. This changes an item as little as that takes, and so that its stretch is possible.
#[cold]
#[inline(never)]
fn make_possible(item: &mut Segment, followers_left: u32, later_items: u32, room_us: u32) {
    let least = followers_left.saturating_sub(later_items.saturating_mul(u8::MAX.into()));
    item.folded = u32::from(item.folded).clamp(least, followers_left) as u8;
    let followers = &mut item.followers;
    if item.folded == 0 {
        *followers = Followers::default();
        return;
    }
    let advance = if item.len != 0 { &mut followers.bytes } else { &mut followers.acked };
    *advance = (*advance).max(item.folded.into());
    followers.span_us = followers.span_us.min(room_us).min(Followers::MAX_SPAN_US - 1);
    (item.flags.0, item.mss) = (item.flags.0 & Flags::PSH.0 | Flags::ACK.0, 0);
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
    item.followers.acked |= select(item.folded != 0, fields.optional::<2>(more::ACKED) as u16, 0);
    fields.len
}

#[inline(always)]
fn sender_of(control: u8) -> Side {
    if side(control) == 0 { Side::Low } else { Side::High }
}
