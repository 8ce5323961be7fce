//! One key's lanes, from whose fronts the analysis takes packets.

use std::ops::Range;

use super::{Column, Columns, NEVER, SLOTS, TapSegment};
use crate::{Side, TapId};

/// With more lanes than this, sorting is faster than a search of them all for each packet.
const MOST_SEARCHED_LANES: usize = 24;

/// Consecutive slots that hold packets of one direction at one tap, in the tap's order.
///
/// A mirror may show both sides of a router. So packets with odd and even TTLs should have lanes of their own, but only
/// speed depends on that. The slot before a lane and the slot after it belong to no lane, and are overwritten.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lane {
    start: u16,
    end: u16,
    /// The analysis has filled [`Column::Notes`] up to this slot.
    pub noted: u16,
    pub tap: TapId,
    pub sender: Side,
}

const _: () = assert!(2 * SLOTS <= u16::MAX as usize);

impl Lane {
    #[inline(always)]
    pub fn new(tap: TapId, sender: Side, slots: Range<usize>) -> Lane {
        debug_assert!(slots.is_empty() || (slots.start >= super::FIRST_SLOT && slots.end < SLOTS));
        Lane { start: slots.start as u16, end: slots.end as u16, noted: 0, tap, sender }
    }

    /// The slot of its next packet.
    #[inline(always)]
    pub fn start(&self) -> usize {
        self.start.into()
    }

    #[inline(always)]
    pub fn end(&self) -> usize {
        self.end.into()
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.end() - self.start()
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.start == self.end
    }

    /// Drops the packets before `slot`.
    #[inline(always)]
    pub fn advance_to(&mut self, slot: usize) {
        debug_assert!((self.start()..=self.end()).contains(&slot));
        self.start = slot as u16;
    }
}

pub struct KeyLanes<'a> {
    pub columns: &'a mut Columns,
    pub lanes: &'a mut [Lane],
    /// What [`Column::Time`] counts from.
    pub base_us: u64,
}

impl<'a> KeyLanes<'a> {
    #[inline(always)]
    pub(super) fn new(columns: &'a mut Columns, lanes: &'a mut [Lane], base_us: u64) -> KeyLanes<'a> {
        KeyLanes { columns, lanes, base_us }
    }

    /// How many packets have yet to be taken.
    #[inline(always)]
    pub fn left(&self) -> usize {
        self.lanes.iter().map(Lane::len).sum()
    }

    /// The position of the lane that has the next packet in (time, tap, position) order.
    #[inline(always)]
    pub fn next_lane(&self) -> Option<usize> {
        let (mut least, mut found) = (NEVER, 0);
        for (at, lane) in self.lanes.iter().enumerate() {
            let order = self.columns.get(Column::Order, lane.start());
            (least, found) = std::hint::select_unpredictable(order < least, (order, at), (least, found));
        }
        (least != NEVER).then_some(found)
    }

    /// The next packet of a lane that has one.
    #[inline(always)]
    pub fn front(&self, lane: usize) -> TapSegment {
        let lane = &self.lanes[lane];
        (lane.tap, self.columns.segment(lane.start(), lane.sender, self.base_us))
    }

    #[inline(always)]
    pub fn drop_front(&mut self, lane: usize) {
        self.lanes[lane].start += 1;
    }

    #[inline(always)]
    pub fn pop(&mut self) -> Option<TapSegment> {
        let lane = self.next_lane()?;
        let packet = self.front(lane);
        self.drop_front(lane);
        Some(packet)
    }

    /// Takes all that is left, and shows it to `take` in (time, tap, position) order.
    #[inline(always)]
    pub fn drain(&mut self, mut take: impl FnMut(TapSegment)) {
        if self.lanes.len() > MOST_SEARCHED_LANES {
            return self.drain_by_sorting(&mut take);
        }
        while let Some(packet) = self.pop() {
            take(packet);
        }
    }

    #[cold]
    fn drain_by_sorting(&mut self, take: &mut dyn FnMut(TapSegment)) {
        let mut all = Vec::new();
        for (at, lane) in self.lanes.iter().enumerate() {
            all.extend((lane.start()..lane.end()).map(|slot| (self.columns.get(Column::Order, slot), at)));
        }
        all.sort_unstable();
        for (_, lane) in all {
            take(self.front(lane));
            self.drop_front(lane);
        }
    }
}
