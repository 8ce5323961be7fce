//! One key's lanes, from whose fronts the analysis takes packets.

use std::ops::Range;

use fearless_simd::Level;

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
    /// The instructions to analyse them with. Every level gives the same result.
    pub level: Level,
    left: usize,
    next_lane: usize,
    /// The [`Column::Time`] of the last packet.
    last_time: u32,
    /// Of a key with many lanes, each packet's lane in the low half, from the last packet to the first.
    turns: &'a [u64],
}

impl<'a> KeyLanes<'a> {
    #[inline(always)]
    pub(super) fn new(
        columns: &'a mut Columns,
        lanes: &'a mut [Lane],
        base_us: u64,
        turns: &'a mut Vec<u64>,
    ) -> KeyLanes<'a> {
        let (mut left, mut last_time) = (0, 0);
        for lane in lanes.iter().filter(|lane| !lane.is_empty()) {
            (left, last_time) = (left + lane.len(), columns.get(Column::Time, lane.end() - 1).max(last_time));
        }
        turns.clear();
        if lanes.len() > MOST_SEARCHED_LANES {
            list_turns(columns, lanes, turns);
        }
        let mut key =
            KeyLanes { columns, lanes, base_us, level: Level::new(), left, next_lane: 0, last_time, turns };
        key.find_next_lane();
        key
    }

    /// How many packets have yet to be taken.
    #[inline(always)]
    pub fn left(&self) -> usize {
        self.left
    }

    /// Says that its lanes were advanced past its next `packets`.
    #[inline(always)]
    pub fn note_taken(&mut self, packets: usize) {
        self.left -= packets;
        self.find_next_lane();
    }

    /// The position of the lane that has the next packet in (time, tap, position) order.
    #[inline(always)]
    pub fn next_lane(&self) -> Option<usize> {
        (self.left > 0).then_some(self.next_lane)
    }

    #[inline(always)]
    fn find_next_lane(&mut self) {
        let mut turn = self.turns.get(self.left.wrapping_sub(1)).copied().unwrap_or(u64::MAX);
        if self.turns.is_empty() {
            for (lane, at) in self.lanes.iter().zip(0..) {
                turn = turn.min(u64::from(self.columns.get(Column::Order, lane.start())) << 32 | at);
            }
        }
        self.next_lane = turn as u32 as usize;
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
        self.note_taken(1);
    }

    /// The [`Column::Order`] of the first packet at or after `time_us`, or else [`NEVER`].
    #[inline(always)]
    pub fn order_at(&self, time_us: u64) -> u32 {
        match time_us.saturating_sub(self.base_us) {
            time if time > self.last_time.into() => NEVER,
            time => self.search_order(time as u32),
        }
    }

    #[inline(never)]
    fn search_order(&self, time: u32) -> u32 {
        let first = |lane: &Lane| {
            let times = &self.columns.column(Column::Time)[lane.start()..lane.end()];
            self.columns.get(Column::Order, lane.start() + times.partition_point(|&own| own < time))
        };
        self.lanes.iter().map(first).min().unwrap_or(NEVER)
    }
}

#[cold]
fn list_turns(columns: &Columns, lanes: &[Lane], turns: &mut Vec<u64>) {
    for (lane, at) in lanes.iter().zip(0..) {
        turns.extend(
            (lane.start()..lane.end()).map(|slot| u64::from(columns.get(Column::Order, slot)) << 32 | at),
        );
    }
    turns.sort_unstable_by_key(|&turn| std::cmp::Reverse(turn));
}
