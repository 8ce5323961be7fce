//! Writes a run's items.

use std::hint::select_unpredictable as select;

use crosstap_packet::{Flags, Marks, Segment};
use fearless_simd::prelude::*;
use fearless_simd::u32x8;

use super::{
    Both, Expected, ITEM_ROOM, SIGNED, control, expected_advances, first, first_flags, first_marks, more,
    pair, side, zigzag,
};
use crate::codec::bytes::{Buffer, Fields};
use crate::codec::lanes::{ROOM, front, lanes};
use crate::codec::layouts::{CHOSEN, HEADS, TAILS};

/// This many items are drafted, and then packed.
const ITEMS_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct RunWriter {
    pub coded: Buffer,
    both: Both,
    drafts: [Draft; ITEMS_AT_ONCE],
}

/// An item whose lanes are worked out. With packing in the same loop, too much waits for one long chain.
#[derive(Clone, Copy, Default)]
#[repr(C, align(32))]
struct Draft {
    head: [u32; 8],
    tail: [u32; 8],
    layouts: [u8; 2],
    control: u8,
    expected_marks: Marks,
}

impl RunWriter {
    /// Appends a run's items, of which there is at least one, to `coded`. Returns how many followers they have.
    #[inline(always)]
    pub fn write<S: Simd>(&mut self, simd: S, items: &[Segment], step_start_us: u64) -> u32 {
        let (mut last, rest) = items.split_first().expect("a run has an item");
        let (marks, elapsed_us) = (first_marks(last), (last.time_us - step_start_us) as u32);
        let (has_more, mut followers) = (has_more(last, marks), u32::from(last.folded));
        let has_tail = has_more | (followers != 0) | !rest.is_empty();
        self.coded.write(|room| write_first(last, elapsed_us, has_tail, room));
        if !has_tail {
            return 0;
        }
        let ([heads, tails], room) = (&**CHOSEN, self.coded.room::<{ 1 + ROOM }>());
        let tail = tail_of(simd, last, 0, [0, 0]);
        let layout = TAILS.choose(tails, tail);
        let len = TAILS.pack(simd, layout, &tail, start_of(&mut room[1..]));
        room[0] = layout << control::LAYOUT_SHIFT | (control::MORE * u8::from(has_more));
        self.coded.len += 1 + len;
        if has_more {
            self.coded.write(|room| write_more(last, marks, room));
        }
        let mut last_own = Expected::open(simd, &mut self.both, last, elapsed_us);
        for chunk in rest.chunks(ITEMS_AT_ONCE) {
            for (item, draft) in chunk.iter().zip(&mut self.drafts) {
                let (expected, now_us) =
                    (&mut self.both[side(item.sender as u8)], (item.time_us - step_start_us) as u32);
                let own = lanes(simd, *front(item)) & lanes(simd, [0, 0, !0, !0, !0, !0, !0, 0xffff]);
                let head = head_of([last_own, own], [last, item], expected, now_us);
                let shape = u16::from_le_bytes([item.flags.0 ^ Flags::ACK.0, item.ttl ^ expected.ttl]);
                let tail = tail_of(simd, item, expected.repeats[3], [shape, item.mss]);
                let (expected_marks, has_more) = (expected.marks, self::has_more(item, expected.marks));
                *draft = Draft {
                    head: *head,
                    tail: *tail,
                    layouts: [HEADS.choose(heads, head), TAILS.choose(tails, tail)],
                    control: (control::MORE * u8::from(has_more)) | (item.sender as u8 * control::HIGH_SIDE),
                    expected_marks,
                };
                (last, last_own, followers) = (item, own, followers + u32::from(item.folded));
                expected.learn_more(own, item, now_us);
            }
            let (all, mut at) = (self.coded.room::<{ (ITEM_ROOM + more::ROOM) * ITEMS_AT_ONCE }>(), 0);
            for (item, draft) in chunk.iter().zip(&self.drafts) {
                at += draft.pack(simd, start_of(&mut all[at..]));
                if draft.control & control::MORE != 0 {
                    at += write_more(item, draft.expected_marks, start_of(&mut all[at..]));
                }
            }
            self.coded.len += at;
        }
        followers
    }
}

impl Draft {
    #[inline(always)]
    fn pack<S: Simd>(&self, simd: S, room: &mut [u8; ITEM_ROOM]) -> usize {
        let [head_layout, tail_layout] = self.layouts;
        [room[0], room[1]] = [tail_layout << control::LAYOUT_SHIFT | self.control, head_layout];
        let len = 2 + HEADS.pack(simd, head_layout, &self.head, start_of(&mut room[2..]));
        len + TAILS.pack(simd, tail_layout, &self.tail, start_of(&mut room[len..]))
    }
}

#[inline(always)]
fn start_of<const N: usize>(room: &mut [u8]) -> &mut [u8; N] {
    room.first_chunk_mut().expect("room was made")
}

#[inline(always)]
fn head_of<S: Simd>(
    [last_own, own]: [u32x8<S>; 2],
    [last, item]: [&Segment; 2],
    expected: &mut Expected,
    now_us: u32,
) -> u32x8<S> {
    let (simd, signed) = (own.simd, lanes(own.simd, SIGNED));
    let differences = own - expected.lanes(now_us, item.sender != last.sender, last_own);
    let zigzags = (differences << signed) ^ (lanes(simd, [0; 8]) - ((differences >> 31) & signed));
    let first_two = [(item.time_us - last.time_us) as u32, item.ip_id.wrapping_sub(expected.ip_id).into()];
    let head = expected.swap_repeats(zigzags) | pair(simd, first_two, [!0, !0, 0, 0, 0, 0, 0, 0]);
    expected.remember(zigzags);
    head
}

#[inline(always)]
fn tail_of<S: Simd>(simd: S, item: &Segment, ack_step: u32, [shape, mss]: [u16; 2]) -> u32x8<S> {
    let (followers, [advance, ip_id]) =
        (&item.followers, expected_advances(item, item.folded.into(), ack_step));
    let advance = select(item.len != 0, followers.bytes, followers.acked).wrapping_sub(advance);
    lanes(
        simd,
        [
            item.folded.into(),
            zigzag(advance.cast_signed().into()),
            followers.span_us,
            followers.ip_id.wrapping_sub(ip_id).into(),
            followers.ts_val.into(),
            followers.ts_ecr.into(),
            shape.into(),
            mss.into(),
        ],
    )
}

#[inline(always)]
fn write_first(item: &Segment, elapsed_us: u32, has_tail: bool, room: &mut [u8; first::ROOM]) -> usize {
    let mut fields = Fields::new(room, item.sender as u32 * first::HIGH_SIDE);
    let is_large = (elapsed_us >= first::LARGE) | (item.len > u16::MAX.into());
    let time = select(is_large, first::LARGE, elapsed_us) << 1 | u32::from(has_tail);
    fields.always((time | u32::from(item.ttl) << 24).to_le_bytes());
    fields.always(item.seq.to_le_bytes());
    fields.always(item.window.to_le_bytes());
    fields.unless_zero::<4>(first::ACK, item.ack);
    fields.unless_zero::<4>(first::TS_VAL, item.ts_val);
    fields.unless_zero::<4>(first::TS_ECR, item.ts_ecr);
    fields.unless_zero::<2>(first::IP_ID, item.ip_id.into());
    fields.unless_zero::<2>(first::LEN, item.len);
    fields.unless_zero::<1>(first::FLAGS, (item.flags.0 ^ first_flags(item.mss != 0).0).into());
    fields.unless_zero::<2>(first::MSS, item.mss.into());
    if is_large {
        fields.always(elapsed_us.to_le_bytes());
        fields.always(item.len.to_le_bytes());
    }
    fields.finish()
}

#[inline(always)]
fn has_more(item: &Segment, expected: Marks) -> bool {
    let others = u32::from(acked_beside_data(item)) | u32::from(item.marks.0 ^ expected.0);
    u64::from(item.sack_start) | u64::from(item.sack_end) << 32 | u64::from(others) != 0
}

/// Writes what few items have.
#[inline(never)]
fn write_more(item: &Segment, expected: Marks, room: &mut [u8; more::ROOM]) -> usize {
    let has_sack = item.sack_start | item.sack_end != 0;
    let start = zigzag(item.sack_start.wrapping_sub(item.ack).cast_signed());
    let len = item.sack_end.wrapping_sub(item.sack_start);
    let sack_choice = select(has_sack, ((start | len | 0x100).ilog2() / 8) as usize, 0);
    let marks = item.marks.0 ^ expected.0;
    let mut fields = Fields::new(room, sack_choice as u32);
    fields.number(start, more::SACK_BYTES[sack_choice]);
    fields.number(len, more::SACK_BYTES[sack_choice]);
    fields.unless_zero::<1>(more::MARKS, (marks ^ (Marks::SACK.0 * u8::from(has_sack))).into());
    fields.unless_zero::<2>(more::ACKED, acked_beside_data(item).into());
    fields.finish()
}

#[inline(always)]
fn acked_beside_data(item: &Segment) -> u16 {
    select(item.len != 0, item.followers.acked, 0)
}
