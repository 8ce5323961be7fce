//! Compares each packet of a lane with the one before it.

use std::hint::select_unpredictable as select;
use std::ops::Range;

use crosstap_packet::batch::{Column, Columns, SLOTS, WIDTH, misc, shape};
use crosstap_packet::{Flags, Marks, Side, set_bits};
use crosstap_timing::CaptureTime;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch};

use self::class::only_if;
use super::{LanePackets, Train, before_first};
use crate::dedup::same_tap::Fingerprint;
use crate::seq::{MAX_JUMP, SeqNumber, ShortTime, Timestamp};
use crate::sequence::{MAX_UNMERGED_BYTES, SWEEP_BITS};

/// No number of a lane crosses a multiple of this within a train. So none moves further.
pub const REACH: u32 = MAX_JUMP;
const _: () = assert!(REACH == 1 << shape::TTL_SHIFT, "a change of TTL is found as a crossing");

/// How a packet follows the one before it. These bits are kept in [`Column::Notes`].
pub mod class {
    use crate::connection::SeenFlags;

    /// The packet is not ordinary, whatever the state.
    pub const UNUSUAL: u32 = 1;
    /// Only its fingerprint can tell this duplicate ACK from a mirror's copy.
    pub const MAY_BE_COPY: u32 = 1 << 1;
    pub const SKIPS_IDS: u32 = 1 << 2;
    /// The packet crosses a line at which holes are swept.
    pub const SWEEPS: u32 = 1 << 3;
    pub const DATA: u32 = 1 << 4;
    /// The packet acknowledges more, without a SACK block or with one.
    pub const ADVANCE_PLAIN: u32 = 1 << 5;
    pub const ADVANCE_SACK: u32 = 1 << 6;
    /// A pure ACK with timestamps that acknowledges more.
    pub const ECHOABLE: u32 = 1 << 7;
    /// Duplicate ACKs have the bits of the flags that they set.
    pub const DUPLICATE_PLAIN: u32 = SeenFlags::PLAIN_DUPLICATE.bits();
    pub const DUPLICATE_SACK: u32 = SeenFlags::SACK.bits();
    pub const DUPLICATE: u32 = DUPLICATE_PLAIN | DUPLICATE_SACK;

    // These three concern the timing only once a number has reached a threshold. Each is the sign bit of that
    // comparison, so that the difference itself can clear it.

    /// The packet has timestamps.
    pub const ECHO_PAST: u32 = 1 << (crate::rtt::STAMP_BITS - 1);
    /// The packet has data.
    pub const DATA_PAST: u32 = 1 << 30;
    /// The packet acknowledges more.
    pub const ACK_PAST: u32 = 1 << 31;

    #[inline(always)]
    pub fn only_if(condition: bool, classes: u32) -> u32 {
        std::hint::select_unpredictable(condition, classes, 0)
    }

    const _: () = assert!(ECHOABLE < DUPLICATE_PLAIN && ECHOABLE < DUPLICATE_SACK && DUPLICATE < ECHO_PAST);
}

/// What the state says of the packet before a lane's next.
#[derive(Clone, Copy)]
pub struct Before {
    pub next: SeqNumber,
    pub ack: SeqNumber,
    pub ts_val: Option<Timestamp>,
    pub time: ShortTime,
    pub fingerprint: Fingerprint,
    pub ttl: u8,
}

/// The columns that a packet is compared with the next in.
#[derive(Clone, Copy)]
struct Compared {
    end: u32,
    ack: u32,
    ts_val: u32,
    shape: u32,
    misc: u32,
}

impl Compared {
    #[inline(always)]
    fn at(columns: &Columns, slot: usize) -> Compared {
        let get = |column| columns.column(column)[slot];
        Compared {
            end: get(Column::End),
            ack: get(Column::Ack),
            ts_val: get(Column::TsVal),
            shape: get(Column::Shape),
            misc: get(Column::Misc),
        }
    }

    #[inline(always)]
    fn of(before: &Before) -> Compared {
        Compared {
            end: before.next.0,
            ack: before.ack.0,
            ts_val: before.ts_val.map_or(0, |ts_val| ts_val.0),
            shape: u32::from(before.ttl) << shape::TTL_SHIFT,
            misc: u32::from(before.fingerprint.ip_id)
                | only_if(before.ts_val.is_some(), marks(Marks::TIMESTAMPS)),
        }
    }
}

/// Classifies all of a batch's `slots`, whatever lanes they are in. The compiler makes a vector loop of it.
#[inline(never)]
pub(super) fn classify_all(level: Level, columns: &mut Columns, slots: Range<usize>) {
    dispatch!(level, _ => for slot in slots.start.max(1)..slots.end.min(SLOTS) {
        let classes = classify(columns, slot, Compared::at(columns, slot - 1));
        columns.all_mut()[Column::Notes as usize][slot] = classes;
    });
}

/// The packet has no branch, so that it can be done for many packets at once.
#[inline(always)]
fn classify(columns: &Columns, slot: usize, earlier: Compared) -> u32 {
    let Compared { end, ack, ts_val, shape, misc } = Compared::at(columns, slot);
    let (len, acked, crossed) =
        (columns.column(Column::Len)[slot], ack.wrapping_sub(earlier.ack), end ^ earlier.end);
    // A number that falls has a difference with high bits.
    let moved = crossed
        | (acked | (ack ^ earlier.ack))
        | (ts_val.wrapping_sub(earlier.ts_val) | (ts_val ^ earlier.ts_val))
        | (shape ^ earlier.shape);
    let wrong = (end.wrapping_sub(len) ^ earlier.end)
        | (moved & !(REACH - 1))
        | (len >> SWEEP_BITS)
        | ((shape ^ flags(Flags::ACK)) & flags(Flags::SYN | Flags::FIN | Flags::RST | Flags::ACK))
        | (misc & marks(Marks::DSACK | Marks::RESTAMPED))
        | ((misc ^ earlier.misc) & marks(Marks::TIMESTAMPS));
    let (id_step, has) = (misc.wrapping_sub(earlier.misc) & misc::IP_ID, |any| misc & marks(any) != 0);

    let advance = class::ACK_PAST
        | select(has(Marks::SACK), class::ADVANCE_SACK, class::ADVANCE_PLAIN)
        | only_if(has(Marks::TIMESTAMPS) & (len == 0), class::ECHOABLE);
    let duplicate =
        select(has(Marks::SACK | Marks::OPTIONS_CUT), class::DUPLICATE_SACK, class::DUPLICATE_PLAIN)
            | only_if(id_step == 0, class::MAY_BE_COPY);
    let may_hide_dsack =
        has(Marks::OPTIONS_CUT) & (has(Marks::SACK) | ((acked | len == 0) & !has(Marks::TIMESTAMPS)));
    select(acked != 0, advance, only_if(len == 0, duplicate))
        | only_if((wrong != 0) | may_hide_dsack | (shape & shape::WINDOW == 0), class::UNUSUAL)
        | only_if((id_step > 1) | (len > MAX_UNMERGED_BYTES), class::SKIPS_IDS)
        | only_if(crossed >> SWEEP_BITS != 0, class::SWEEPS)
        | only_if(len != 0, class::DATA | class::DATA_PAST)
        | only_if(has(Marks::TIMESTAMPS), class::ECHO_PAST)
}

impl<S: Simd> Train<'_, S> {
    /// Writes the state into the slot before `start` as if it were a packet, so that a first packet is no special case.
    #[inline(always)]
    pub(super) fn write_before(&mut self, start: usize, before: &Before) {
        let Compared { end, ack, ts_val, misc, .. } = Compared::of(before);
        self.columns.set(Column::End, start - 1, end);
        self.columns.set(Column::Ack, start - 1, ack);
        self.columns.set(Column::TsVal, start - 1, ts_val);
        self.columns.set(Column::Misc, start - 1, misc);
        self.columns.set(Column::Time, start - 1, (before.time - ShortTime::of(self.base)).as_micros());
    }

    /// Extends `part` up to the train's end, or to its first packet that has one of `stops`, and ends the train there.
    #[inline(always)]
    pub fn extend(&mut self, part: &mut LanePackets, before: &Before, stops: u32) {
        let (first, furthest) = (part.start % SLOTS, part.start + self.longest);
        let classes = classify(self.columns, first, Compared::of(before));
        self.columns.set(Column::Notes, first, classes);
        self.write_before(first, before);
        let is_copy =
            classes & class::MAY_BE_COPY != 0 && Fingerprint::of(&self.segment(first)) == before.fingerprint;
        if is_copy | (classes & stops != 0) | (self.order(first) >= self.limit) {
            return self.end_before(first);
        }
        let mut slot = first + 1;
        loop {
            let classes = self.load(Column::Notes, slot);
            let found = (classes & stops).simd_ne(0) | self.load(Column::Order, slot).simd_ge(self.limit);
            let mut count = before_first(found.to_bitmask());
            let doubted = (classes & class::MAY_BE_COPY).simd_ne(0).to_bitmask() & ((1 << count) - 1);
            if doubted != 0 {
                count = find_copy(self.columns, slot, doubted).unwrap_or(count);
            }
            if count < WIDTH || slot >= furthest {
                part.end = furthest.min(slot + count);
                return self.end_before(part.end);
            }
            slot += WIDTH;
        }
    }
}

/// Finds the first of a vector's `doubted` packets that has the fingerprint of the one before it, and clears the doubt
/// of those that it passes.
#[inline(never)]
fn find_copy(columns: &mut Columns, first: usize, doubted: u64) -> Option<usize> {
    let fingerprint =
        |columns: &Columns, slot| Fingerprint::of(&columns.segment(slot, Side::Low, CaptureTime::ZERO));
    let mut known = None;
    set_bits(doubted).find(|&at| {
        let (slot, own) = (first + at, fingerprint(columns, first + at));
        let earlier = match known.replace((slot, own)) {
            Some((known_slot, known)) if known_slot == slot - 1 => known,
            _ => fingerprint(columns, slot - 1),
        };
        if own != earlier {
            columns.set(Column::Notes, slot, columns.get(Column::Notes, slot) & !class::MAY_BE_COPY);
        }
        own == earlier
    })
}

#[inline(always)]
fn marks(marks: Marks) -> u32 {
    u32::from(marks.0) << misc::MARKS_SHIFT
}

#[inline(always)]
fn flags(flags: Flags) -> u32 {
    u32::from(flags.0) << shape::FLAGS_SHIFT
}
