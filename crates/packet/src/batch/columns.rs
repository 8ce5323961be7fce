//! Packets as columns of 32-bit numbers. A *slot* is one packet's place in all of them.

use std::hint::select_unpredictable as select;

use crosstap_timing::{CaptureTime, Micros};
use fearless_simd::prelude::*;
use fearless_simd::u32x16;

use crate::{Flags, Marks, Segment, Side};

/// The slots in a vector.
pub const WIDTH: usize = 16;
pub const SLOTS: usize = 1 << 14;
/// No lane starts earlier. A reader must not write to the slots before it, which stand for lanes without packets.
pub const FIRST_SLOT: usize = 2 * WIDTH;
/// The [`Column::Order`] of the slot after a lane.
pub const NEVER: u32 = u32::MAX;
/// A column has room for a vector at its last slot, and for a few more so that the columns fall into different cache sets.
const ROOM: usize = SLOTS + 5 * WIDTH;
const COLUMNS: usize = Column::Notes as usize + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    /// Any number below [`NEVER`] that sorts a key's packets by (time, tap, position). No two of a key are equal.
    Order,
    /// Microseconds since the batch's base.
    Time,
    /// The sequence number plus the length.
    End,
    Len,
    Ack,
    TsVal,
    TsEcr,
    /// See [`shape`].
    Shape,
    /// See [`misc`].
    Misc,
    /// These three count as zero unless the slot has [`misc::HAS_RARE`].
    SackStart,
    SackEnd,
    Mss,
    /// The analysis keeps here what it has found out about each packet. A reader leaves it alone.
    Notes,
}

/// The parts of [`Column::Shape`].
pub mod shape {
    pub const WINDOW: u32 = 0xffff;
    pub const FLAGS_SHIFT: u32 = 16;
    pub const TTL_SHIFT: u32 = 24;
}

/// The parts of [`Column::Misc`]. Higher bits are ignored.
pub mod misc {
    pub const IP_ID: u32 = 0xffff;
    pub const MARKS_SHIFT: u32 = 16;
    pub const HAS_RARE: u32 = 1 << 24;
}

/// Slots are taken modulo [`SLOTS`], so no access needs a check of its bounds.
#[derive(bytemuck::Zeroable)]
#[repr(C, align(64))]
pub struct Columns([[u32; ROOM]; COLUMNS]);

impl Default for Box<Columns> {
    fn default() -> Box<Columns> {
        let mut columns: Box<Columns> = bytemuck::zeroed_box();
        columns.0[Column::Order as usize][..FIRST_SLOT].fill(NEVER);
        columns
    }
}

impl Columns {
    pub(super) const BYTES: usize = size_of::<Columns>();

    #[inline(always)]
    pub fn get(&self, column: Column, slot: usize) -> u32 {
        self.0[column as usize][slot % SLOTS]
    }

    #[inline(always)]
    pub fn set(&mut self, column: Column, slot: usize, value: u32) {
        self.0[column as usize][slot % SLOTS] = value;
    }

    #[inline(always)]
    pub fn column(&self, column: Column) -> &[u32] {
        &self.0[column as usize]
    }

    /// All of the columns, indexed by [`Column`], for a reader that writes several at once.
    #[inline(always)]
    pub fn all_mut(&mut self) -> &mut [[u32; ROOM]; COLUMNS] {
        &mut self.0
    }

    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S, column: Column, slot: usize) -> u32x16<S> {
        let values = self.0[column as usize][slot % SLOTS..].first_chunk().expect("a column has room");
        u32x16::load_array_ref(simd, values)
    }

    #[inline(always)]
    pub fn store<S: Simd>(&mut self, column: Column, slot: usize, values: u32x16<S>) {
        *self.0[column as usize][slot % SLOTS..].first_chunk_mut().expect("a column has room") = *values;
    }

    #[inline(always)]
    pub fn segment(&self, slot: usize, sender: Side, base: CaptureTime) -> Segment {
        let [shape, misc, len] =
            [self.get(Column::Shape, slot), self.get(Column::Misc, slot), self.get(Column::Len, slot)];
        // Most slots of the rare columns are never written, and so are not in the cache. The first holds zeros.
        let rare = |column| self.get(column, select(misc & misc::HAS_RARE != 0, slot, 0));
        Segment {
            time: base.wrapping_add(Micros::from_narrow(self.get(Column::Time, slot))),
            seq: self.get(Column::End, slot).wrapping_sub(len),
            ack: self.get(Column::Ack, slot),
            ts_val: self.get(Column::TsVal, slot),
            ts_ecr: self.get(Column::TsEcr, slot),
            len,
            window: shape as u16,
            flags: Flags((shape >> shape::FLAGS_SHIFT) as u8),
            ttl: (shape >> shape::TTL_SHIFT) as u8,
            sack_start: rare(Column::SackStart),
            sack_end: rare(Column::SackEnd),
            mss: rare(Column::Mss) as u16,
            ip_id: misc as u16,
            marks: Marks((misc >> misc::MARKS_SHIFT) as u8),
            sender,
        }
    }

    /// Stores all of a segment but its sender, which its lane tells.
    #[inline(always)]
    pub fn set_segment(&mut self, slot: usize, order: u32, segment: &Segment, base: CaptureTime) {
        let mut misc = u32::from(segment.ip_id) | u32::from(segment.marks.0) << misc::MARKS_SHIFT;
        if segment.sack_start | segment.sack_end | u32::from(segment.mss) != 0 {
            misc |= misc::HAS_RARE;
            self.set(Column::SackStart, slot, segment.sack_start);
            self.set(Column::SackEnd, slot, segment.sack_end);
            self.set(Column::Mss, slot, segment.mss.into());
        }
        let shape = u32::from(segment.window)
            | u32::from(segment.flags.0) << shape::FLAGS_SHIFT
            | u32::from(segment.ttl) << shape::TTL_SHIFT;
        self.set(Column::Order, slot, order);
        self.set(Column::Time, slot, segment.time.wrapping_since(base).as_narrow());
        self.set(Column::End, slot, segment.seq.wrapping_add(segment.len));
        self.set(Column::Len, slot, segment.len);
        self.set(Column::Ack, slot, segment.ack);
        self.set(Column::TsVal, slot, segment.ts_val);
        self.set(Column::TsEcr, slot, segment.ts_ecr);
        self.set(Column::Shape, slot, shape);
        self.set(Column::Misc, slot, misc);
    }
}
