//! A lane's *head*: how many packets it has, its unit, and its first packet.

use crosstap_packet::{Flags, Marks, Side};
use fearless_simd::prelude::*;

use super::bits::{BitReader, BitWriter};
use super::fields::{Field, FieldGroup, SAME, ZERO, change, near, value};
use super::symbols::shape::{MARKS_SHIFT, MSS_SHIFT, TTL_SHIFT, mark};
use super::symbols::{PacketFields, clocks};

#[derive(Clone, Copy, Default)]
pub struct Head {
    pub first: PacketFields,
    pub sender: Side,
    /// At most 65,535.
    pub unit: u32,
    /// How many of the piece's packets are in later lanes.
    pub rest: u32,
}

const BIT: Field = &[value(0, 1)];
const WORD_OR_ZERO: Field = &[ZERO, value(0, 32)];

/// A smaller unit takes twice the bits.
pub const LEAST_USUAL_UNIT: u32 = 1205;

/// Whether the piece has several lanes, and the sequence number, ACK, TSval and TSecr of its first lane.
const NUMBERS: FieldGroup<5> =
    FieldGroup::new([BIT, &[value(0, 32)], WORD_OR_ZERO, WORD_OR_ZERO, WORD_OR_ZERO]);

/// The same four numbers in a later lane, which is expected to answer the previous one.
const ANSWERS: FieldGroup<4> = {
    const SEQUENCE: Field = &[change(-1, 2), ZERO, near(16), value(0, 32)];
    const STAMP: Field = &[ZERO, SAME, near(9), value(0, 32)];
    FieldGroup::new([SEQUENCE, SEQUENCE, STAMP, STAMP])
};

/// In a piece with several lanes: [`Head::rest`], and the time, which is expected to be the piece's.
const PLACE: FieldGroup<2> = FieldGroup::new([
    &[ZERO, value(1, 3), value(9, 6), value(0, 10)],
    &[SAME, change(1, 13), change(1, 16), change(0, 24)],
]);

const HEADER: FieldGroup<9> = FieldGroup::new([
    // The sender, and whether `RARE` follows.
    BIT,
    BIT,
    // Flags.
    &[
        value(Flags::ACK.0 as i32, 0),
        value((Flags::ACK.0 | Flags::PSH.0) as i32, 0),
        value(Flags::SYN.0 as i32, 0),
        value(0, 8),
    ],
    // TTL, window and IP ID.
    &[value(33, 5), value(97, 5), value(224, 5), value(0, 8)],
    &[value(64_240, 0), value(65_535, 0), value(0, 14), value(0, 16)],
    &[ZERO, value(0, 16)],
    // The MSS, and the unit as `rotate` leaves it. That is expected to be the previous lane's, or else the commonest.
    &[ZERO, value(1460, 0), value(LEAST_USUAL_UNIT as i32, 8), value(0, 16)],
    &[ZERO, SAME, value(LEAST_USUAL_UNIT as i32 / 4 + 1, 6), value(0, 16)],
    // The length, in which the unit changes places with `FULL`.
    &[ZERO, value(FULL as i32, 0), value(0, 11), value(0, 32)],
]);
const FULL: u32 = u32::MAX;

/// The marks, XOR the timestamps mark if TSval is not zero. Then the SACK block's hole and length, and the tie.
const RARE: FieldGroup<4> = FieldGroup::new([
    &[value(0, 5)],
    &[ZERO, value(-2048, 12), value(0, 17), value(0, 32)],
    &[ZERO, value(0, 11), value(0, 17), value(0, 32)],
    &[ZERO, value(1, 0), value(2, 4), value(0, clocks::TIE_BITS)],
]);

impl Head {
    /// How many values [`summary`](Self::summary) has.
    pub const SUMMARIES: usize = 32;

    /// What the first packet says about the second. It stands in for the previous packet's symbols.
    #[inline(always)]
    pub fn summary(&self) -> usize {
        let [len, _, _, _, ip_id, control, ..] = self.first.shape;
        let flags = control & u32::from(Flags::SYN.0 | Flags::ACK.0);
        (flags | control >> MARKS_SHIFT & 1 | u32::from(len != 0) << 2 | u32::from(ip_id != 0) << 3) as usize
    }

    /// The same for a vector of first packets.
    #[inline(always)]
    pub fn summaries<S: Simd>(len: S::u32s, ip_id: S::u32s, control: S::u32s) -> S::u32s {
        let flags = control & u32::from(Flags::SYN.0 | Flags::ACK.0);
        flags | control >> MARKS_SHIFT & 1 | len.min(1) << 2 | ip_id.min(1) << 3
    }

    /// The numbers that are expected of the next lane, if this is its `sender`.
    #[inline(always)]
    fn answers(&self, sender: Side) -> [u32; 4] {
        let own @ [seq, ack, ts_val, ts_ecr] = self.numbers();
        if sender == self.sender { own } else { [ack, seq, ts_ecr, ts_val] }
    }

    #[inline(always)]
    fn numbers(&self) -> [u32; 4] {
        let PacketFields { shape: [len, end, ack, ..], clocks: [_, ts_val, ts_ecr, _] } = self.first;
        [end.wrapping_sub(len), ack, ts_val, ts_ecr]
    }

    /// `previous` is the head of the previous lane in the piece, and `piece_time` the time of its first packet.
    #[inline(always)]
    pub fn write(&self, out: &mut BitWriter, previous: Option<&Head>, piece_time: u32) {
        let [len, _, _, window, ip_id, control, hole, block] = self.first.shape;
        let (numbers @ [seq, ack, ts_val, ts_ecr], [time, _, _, tie]) = (self.numbers(), self.first.clocks);
        let marks = (control ^ expected_marks(ts_val)) >> MARKS_SHIFT & 0xff;
        let is_rare = marks | hole | block | tie != 0;
        let header = [
            self.sender as u32,
            is_rare.into(),
            control & 0xff,
            window >> TTL_SHIFT,
            window & 0xffff,
            ip_id,
            control >> MSS_SHIFT,
            rotate(self.unit),
            swap_unit(len, self.unit),
        ];
        HEADER.write(out, header, [expected_unit(previous); _]);
        match previous {
            None => NUMBERS.write(out, [(self.rest > 0).into(), seq, ack, ts_val, ts_ecr], [0; _]),
            Some(previous) => ANSWERS.write(out, numbers, previous.answers(self.sender)),
        }
        if previous.is_some() || self.rest > 0 {
            PLACE.write(out, [self.rest, time], [0, piece_time]);
        }
        if is_rare {
            RARE.write(out, [marks, hole, block, tie], [0; _]);
        }
    }

    #[inline(always)]
    pub fn read(bits: &mut BitReader, previous: Option<&Head>, piece_time: u32) -> Head {
        let [sender, is_rare, flags, ttl, window, ip_id, mss, unit, len] =
            HEADER.read(bits, [expected_unit(previous); _]);
        let unit = u32::from((unit as u16).rotate_left(2));
        let (sender, len) = (if sender == 0 { Side::Low } else { Side::High }, swap_unit(len, unit));
        let (has_place, [seq, ack, ts_val, ts_ecr]) = match previous {
            None => {
                let [has_lanes, numbers @ ..] = NUMBERS.read(bits, [0; _]);
                (has_lanes != 0, numbers)
            }
            Some(previous) => (true, ANSWERS.read(bits, previous.answers(sender))),
        };
        let [rest, time] = if has_place { PLACE.read(bits, [0, piece_time]) } else { [0, piece_time] };
        let [marks, hole, block, tie] = if is_rare != 0 { RARE.read(bits, [0; _]) } else { [0; _] };
        let control = flags | (marks << MARKS_SHIFT ^ expected_marks(ts_val)) | mss << MSS_SHIFT;
        let shape = [len, seq.wrapping_add(len), ack, window | ttl << TTL_SHIFT, ip_id, control, hole, block];
        Head { first: PacketFields { shape, clocks: [time, ts_val, ts_ecr, tie] }, sender, unit, rest }
    }
}

#[inline(always)]
fn expected_marks(ts_val: u32) -> u32 {
    mark(Marks::TIMESTAMPS) * u32::from(ts_val != 0)
}

/// Most units are multiples of four.
#[inline(always)]
fn rotate(unit: u32) -> u32 {
    (unit as u16).rotate_right(2).into()
}

#[inline(always)]
fn expected_unit(previous: Option<&Head>) -> u32 {
    rotate(previous.map_or(1448, |head| head.unit))
}

#[inline(always)]
fn swap_unit(len: u32, unit: u32) -> u32 {
    std::hint::select_unpredictable((unit != 0) & ((len == unit) | (len == FULL)), len ^ unit ^ FULL, len)
}
