//! Compares each packet of a lane with the one before it, sixteen at a time.

use crosstap_packet::batch::{Column, Columns, WIDTH, misc, shape};
use crosstap_packet::{Flags, Marks, Side, set_bits};
use fearless_simd::prelude::*;
use fearless_simd::{mask32x16, u32x16};

use super::{Part, Span, before_first};
use crate::dedup::same_tap::Fingerprint;
use crate::seq::{MAX_JUMP, SeqNumber, ShortTime, Timestamp};
use crate::sequence::{MAX_UNMERGED_BYTES, SWEEP_BITS};

/// No number of a lane crosses a multiple of this within a span. So none moves further.
pub const REACH: u32 = MAX_JUMP;
const _: () = assert!(REACH == 1 << shape::TTL_SHIFT, "a change of TTL is found as a crossing");

/// How a packet follows the one before it. These bits are kept in [`Column::Notes`].
pub mod class {
    use crate::connection::SeenFlags;

    /// It is not ordinary, whatever the state.
    pub const UNUSUAL: u32 = 1;
    /// Only its fingerprint can tell this duplicate ACK from a mirror's copy.
    pub const MAY_BE_COPY: u32 = 1 << 1;
    pub const SKIPS_IDS: u32 = 1 << 2;
    /// It crosses a line at which holes are swept.
    pub const SWEEPS: u32 = 1 << 3;
    pub const DATA: u32 = 1 << 4;
    /// It acknowledges more, without a SACK block or with one.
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

    /// It has timestamps.
    pub const ECHO_PAST: u32 = 1 << (crate::rtt::STAMP_BITS - 1);
    /// It has data.
    pub const DATA_PAST: u32 = 1 << 30;
    /// It acknowledges more.
    pub const ACK_PAST: u32 = 1 << 31;

    const _: () = assert!(ECHOABLE < DUPLICATE_PLAIN && ECHOABLE < DUPLICATE_SACK && DUPLICATE < ECHO_PAST);
}

/// What the state says of the packet before a lane's next.
#[derive(Clone, Copy)]
pub struct Before {
    pub next: SeqNumber,
    pub ack: SeqNumber,
    pub ts_val: Option<Timestamp>,
    pub time_us: ShortTime,
    pub fingerprint: Fingerprint,
    pub ttl: u8,
}

impl<S: Simd> Span<'_, S> {
    /// Writes the state into the slot before `start` as if it were a packet, so that a first packet is no special case.
    #[inline(always)]
    pub(super) fn write_before(&mut self, start: usize, before: &Before) {
        let stamped = u32::from(before.ts_val.is_some()) * marks(Marks::TIMESTAMPS);
        self.columns.set(Column::End, start - 1, before.next.0);
        self.columns.set(Column::Ack, start - 1, before.ack.0);
        self.columns.set(Column::TsVal, start - 1, before.ts_val.map_or(0, |ts_val| ts_val.0));
        self.columns.set(Column::Time, start - 1, before.time_us - ShortTime::of(self.base_us));
        self.columns.set(Column::Shape, start - 1, u32::from(before.ttl) << shape::TTL_SHIFT);
        self.columns.set(Column::Misc, start - 1, u32::from(before.fingerprint.ip_id) | stamped);
    }

    /// Extends `part` up to the span's end, or to its first packet that has one of `stops`, and ends the span there.
    #[inline(always)]
    pub fn extend(&mut self, part: &mut Part, before: &Before, stops: u32) {
        self.write_before(part.start, before);
        let Some(lane) = self.lanes.get(part.lane) else { return };
        // An earlier span may have classified more than it took. But the first packet now follows the state.
        let (mut slot, mut noted, furthest) =
            (part.start, usize::from(lane.noted), part.start + self.longest);
        loop {
            let classes = if slot == part.start || slot + WIDTH > noted {
                noted = noted.max(slot + WIDTH);
                self.classify(slot)
            } else {
                self.load(Column::Notes, slot)
            };
            let found = (classes & stops).simd_ne(0) | self.load(Column::Order, slot).simd_ge(self.limit);
            let mut count = before_first(found.to_bitmask());
            let doubted = (classes & class::MAY_BE_COPY).simd_ne(0).to_bitmask() & ((1 << count) - 1);
            if doubted != 0 {
                let latest = (slot == part.start).then_some(before.fingerprint);
                count = find_copy(self.columns, slot, doubted, latest).unwrap_or(count);
            }
            slot += count;
            if count < WIDTH || slot >= furthest {
                break;
            }
        }
        self.lanes[part.lane].noted = noted as u16;
        part.end = slot.min(furthest);
        self.end_before(part.end);
    }

    /// A slot's classes depend only on it and the slot before, so those that it writes beyond the lane are true too.
    #[inline(always)]
    fn classify(&mut self, slot: usize) -> u32x16<S> {
        let [end, earlier_end] = self.with_earlier(Column::End, slot);
        let [ack, earlier_ack] = self.with_earlier(Column::Ack, slot);
        let [ts_val, earlier_ts_val] = self.with_earlier(Column::TsVal, slot);
        let [shape, earlier_shape] = self.with_earlier(Column::Shape, slot);
        let [misc, earlier_misc] = self.with_earlier(Column::Misc, slot);
        let (len, acked, crossed) = (self.load(Column::Len, slot), ack - earlier_ack, end ^ earlier_end);

        // A number that falls has a difference with high bits.
        let moved = crossed
            | (acked | (ack ^ earlier_ack))
            | ((ts_val - earlier_ts_val) | (ts_val ^ earlier_ts_val))
            | (shape ^ earlier_shape);
        let wrong = ((end - len) ^ earlier_end)
            | (moved & !(REACH - 1))
            | (len & u32::MAX << SWEEP_BITS)
            | ((shape ^ flags(Flags::ACK)) & flags(Flags::SYN | Flags::FIN | Flags::RST | Flags::ACK))
            | (misc & marks(Marks::DSACK | Marks::RESTAMPED))
            | ((misc ^ earlier_misc) & marks(Marks::TIMESTAMPS));
        let id_step = (misc - earlier_misc) & misc::IP_ID;
        let (has_data, advances) = (len.simd_ne(0), acked.simd_ne(0));
        let is_stamped = (misc & marks(Marks::TIMESTAMPS)).simd_ne(0);
        let has_sack = (misc & marks(Marks::SACK)).simd_ne(0);
        let may_sack = (misc & marks(Marks::SACK | Marks::OPTIONS_CUT)).simd_ne(0);

        let advance = self.either(has_sack, class::ADVANCE_SACK, class::ADVANCE_PLAIN)
            | self.either(is_stamped & !has_data, class::ACK_PAST | class::ECHOABLE, class::ACK_PAST);
        let duplicate = self.either(may_sack, class::DUPLICATE_SACK, class::DUPLICATE_PLAIN)
            | self.either(id_step.simd_eq(0), class::MAY_BE_COPY, 0);
        let classes = advances.select(advance, has_data.select(u32x16::splat(self.simd, 0), duplicate))
            | self.either(wrong.simd_ne(0) | (shape & shape::WINDOW).simd_eq(0), class::UNUSUAL, 0)
            | self.either(id_step.simd_gt(1) | len.simd_gt(MAX_UNMERGED_BYTES), class::SKIPS_IDS, 0)
            | self.either((crossed & u32::MAX << SWEEP_BITS).simd_ne(0), class::SWEEPS, 0)
            | self.either(has_data, class::DATA | class::DATA_PAST, 0)
            | self.either(is_stamped, class::ECHO_PAST, 0);
        self.columns.store(Column::Notes, slot, classes);
        classes
    }

    /// The values from `slot` on, and those of the packets before them.
    #[inline(always)]
    fn with_earlier(&self, column: Column, slot: usize) -> [u32x16<S>; 2] {
        [self.load(column, slot), self.load(column, slot - 1)]
    }

    #[inline(always)]
    fn either(&self, condition: mask32x16<S>, if_true: u32, if_false: u32) -> u32x16<S> {
        condition.select(u32x16::splat(self.simd, if_true), u32x16::splat(self.simd, if_false))
    }
}

/// Finds the first of a vector's `doubted` packets that has the fingerprint of the one before it, and clears the doubt
/// of those that it passes. `latest` stands for the packet before a span's first.
#[inline(never)]
fn find_copy(
    columns: &mut Columns,
    first: usize,
    doubted: u64,
    latest: Option<Fingerprint>,
) -> Option<usize> {
    let fingerprint = |columns: &Columns, slot| Fingerprint::of(&columns.segment(slot, Side::Low, 0));
    let mut known = latest.map(|latest| (first - 1, latest));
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
