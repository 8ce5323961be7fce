//! Writes a run's items.

use std::hint::select_unpredictable as select;

use crosstap_packet::{Flags, Marks, Segment};
use fearless_simd::prelude::*;
use fearless_simd::u32x8;

use super::{
    Both, Expected, ITEM_ROOM, SIGNED, control, first, first_flags, first_marks, more, pair, side, zigzag,
};
use crate::codec::bytes::{Buffer, Fields};
use crate::codec::lanes::lanes;
use crate::codec::layouts::{CHOSEN, HEADS};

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
    layout: u8,
    control: u8,
    usual: Usual,
}

impl RunWriter {
    /// Appends a run's items, of which there is at least one, to `coded`.
    #[inline(always)]
    pub fn write<S: Simd>(&mut self, simd: S, items: &[Segment], step_start_us: u64) {
        let (mut last, rest) = items.split_first().expect("a run has an item");
        let usual = Usual { marks: first_marks(last), ..Usual::of(last) };
        let (has_more, elapsed_us) = (has_more(last, usual), (last.time_us - step_start_us) as u32);
        self.coded.write(|room| write_first(last, elapsed_us, has_more, room));
        if has_more {
            self.coded.write(|room| write_more(last, usual, room));
        }
        if rest.is_empty() {
            return;
        }
        let chosen = &**CHOSEN;
        let mut last_own = Expected::open(simd, &mut self.both, last, elapsed_us);
        for chunk in rest.chunks(ITEMS_AT_ONCE) {
            for (item, draft) in chunk.iter().zip(&mut self.drafts) {
                let (expected, now_us) =
                    (&mut self.both[side(item.sender as u8)], (item.time_us - step_start_us) as u32);
                let &Segment { seq, ack, ts_val, ts_ecr, len, window, .. } = item;
                let own = lanes(simd, [0, 0, seq, ack, ts_val, ts_ecr, len, window.into()]);
                let head = head_of([last_own, own], [last, item], expected, now_us);
                let flags = item.flags.0 << control::FLAGS_SHIFT;
                let usual = Usual {
                    flags: Flags(flags >> control::FLAGS_SHIFT),
                    ttl: expected.ttl,
                    marks: expected.marks,
                    mss: 0,
                };
                let more = control::MORE * u8::from(self::has_more(item, usual));
                let control = flags | more | (item.sender as u8 * control::HIGH_SIDE);
                *draft = Draft { head: *head, layout: HEADS.choose(chosen, head), control, usual };
                (last, last_own) = (item, own);
                expected.learn(own, item, now_us);
            }
            let (all, mut at) = (self.coded.room::<{ (ITEM_ROOM + more::ROOM) * ITEMS_AT_ONCE }>(), 0);
            for (item, draft) in chunk.iter().zip(&self.drafts) {
                at += draft.pack(simd, start_of(&mut all[at..]));
                if draft.control & control::MORE != 0 {
                    at += write_more(item, draft.usual, start_of(&mut all[at..]));
                }
            }
            self.coded.len += at;
        }
    }
}

/// The fields that only "more" can change, as they are without it.
#[derive(Clone, Copy, Default, PartialEq)]
struct Usual {
    flags: Flags,
    ttl: u8,
    marks: Marks,
    mss: u16,
}

impl Usual {
    #[inline(always)]
    fn of(item: &Segment) -> Usual {
        Usual { flags: item.flags, ttl: item.ttl, marks: item.marks, mss: item.mss }
    }
}

impl Draft {
    #[inline(always)]
    fn pack<S: Simd>(&self, simd: S, room: &mut [u8; ITEM_ROOM]) -> usize {
        [room[0], room[1]] = [self.control, self.layout];
        2 + HEADS.pack(simd, self.layout, &self.head, start_of(&mut room[2..]))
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
fn write_first(item: &Segment, elapsed_us: u32, has_more: bool, room: &mut [u8; first::ROOM]) -> usize {
    let mut fields = Fields::new(room, item.sender as u32 * first::HIGH_SIDE);
    let is_large = (elapsed_us >= first::LARGE) | (item.len > u16::MAX.into());
    let time = select(is_large, first::LARGE, elapsed_us) << 1 | u32::from(has_more);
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
fn has_more(item: &Segment, usual: Usual) -> bool {
    (item.sack_start | item.sack_end != 0) | (Usual::of(item) != usual)
}

/// Writes what few items have.
#[inline(never)]
fn write_more(item: &Segment, usual: Usual, room: &mut [u8; more::ROOM]) -> usize {
    let has_sack = item.sack_start | item.sack_end != 0;
    let start = zigzag(item.sack_start.wrapping_sub(item.ack).cast_signed());
    let len = item.sack_end.wrapping_sub(item.sack_start);
    let sack_choice = select(has_sack, ((start | len | 0x100).ilog2() / 8) as usize, 0);
    let marks = item.marks.0 ^ usual.marks.0;
    let mut fields = Fields::new(room, sack_choice as u32);
    fields.number(start, more::SACK_BYTES[sack_choice]);
    fields.number(len, more::SACK_BYTES[sack_choice]);
    fields.unless_zero::<1>(more::MARKS, (marks ^ (Marks::SACK.0 * u8::from(has_sack))).into());
    fields.unless_zero::<1>(more::FLAGS, (item.flags.0 ^ usual.flags.0).into());
    fields.unless_zero::<1>(more::TTL, (item.ttl ^ usual.ttl).into());
    fields.unless_zero::<2>(more::MSS, (item.mss ^ usual.mss).into());
    fields.finish()
}
