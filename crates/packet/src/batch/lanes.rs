//! One key's lanes, from whose fronts the analysis takes packets.

use std::ops::Range;

use crosstap_timing::{CaptureTime, Micros};
use fearless_simd::Level;

use super::{Column, Columns, FIRST_SLOT, NEVER, SLOTS, TapSegment};
use crate::{Side, TapId};

/// So many lanes are open, if there are as many.
const FEW_LANES: usize = 8;
/// With more open lanes than this, sorting is faster than a search of them all for each packet.
const MOST_SEARCHED_LANES: usize = 24;

/// Consecutive slots that hold packets of one direction at one tap, in the tap's order.
///
/// A mirror may show both sides of a router. So packets with odd and even TTLs should have lanes of their own, but only
/// speed depends on that. The slot before a lane and the slot after it belong to no lane, and are overwritten.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lane {
    start: u16,
    end: u16,
    pub tap: TapId,
    pub sender: Side,
}

const _: () = assert!(2 * SLOTS <= u16::MAX as usize);

impl Lane {
    #[inline(always)]
    pub fn new(tap: TapId, sender: Side, slots: Range<usize>) -> Lane {
        debug_assert!(slots.is_empty() || (slots.start >= FIRST_SLOT && slots.end < SLOTS));
        Lane { start: slots.start as u16, end: slots.end as u16, tap, sender }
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

/// A long key may come as many lanes that follow each other in time. Only the earliest are *open*, so that the cost of a
/// packet does not grow with the key's length.
pub struct KeyLanes<'a> {
    pub columns: &'a mut Columns,
    /// What [`Column::Time`] counts from.
    pub base: CaptureTime,
    /// The instructions to analyse them with. Every level gives the same result.
    pub level: Level,
    /// The open ones, and then the others by their first packets.
    lanes: &'a mut [Lane],
    open: usize,
    /// The [`Column::Order`] of the first packet in no open lane.
    horizon: u32,
    left: usize,
    next_lane: usize,
    /// The [`Column::Time`] of the last packet.
    last_time: u32,
    /// Once very many lanes are open, each packet's lane in the low half, from the last packet to the next.
    turns: &'a mut Vec<u64>,
    unnoted_end: &'a mut usize,
}

impl<'a> KeyLanes<'a> {
    #[inline(always)]
    pub(super) fn new(
        columns: &'a mut Columns,
        lanes: &'a mut [Lane],
        base: CaptureTime,
        turns: &'a mut Vec<u64>,
        unnoted_end: &'a mut usize,
    ) -> KeyLanes<'a> {
        let (mut left, mut last_time) = (0, 0);
        for lane in lanes.iter().filter(|lane| !lane.is_empty()) {
            (left, last_time) = (left + lane.len(), columns.get(Column::Time, lane.end() - 1).max(last_time));
        }
        let (mut open, mut horizon) = (lanes.len(), NEVER);
        if open > FEW_LANES {
            lanes.sort_unstable_by_key(|lane| columns.get(Column::Order, lane.start()));
            (open, horizon) = (0, 0);
        }
        turns.clear();
        let level = Level::new();
        let mut key = KeyLanes {
            columns,
            base,
            level,
            lanes,
            open,
            horizon,
            left,
            next_lane: 0,
            last_time,
            turns,
            unnoted_end,
        };
        key.find_next_lane();
        key
    }

    /// The slots of the whole batch whose [`Column::Notes`] have yet to be filled. Only the first call gets them.
    #[inline(always)]
    pub fn take_unnoted_slots(&mut self) -> Option<Range<usize>> {
        Some(FIRST_SLOT..std::mem::take(self.unnoted_end)).filter(|slots| !slots.is_empty())
    }

    /// They hold all packets up to [`order_at`](Self::order_at). Some may be empty.
    #[inline(always)]
    pub fn open_lanes(&self) -> &[Lane] {
        &self.lanes[..self.open]
    }

    /// For a caller that advances the open lanes itself, and then calls [`note_taken`](Self::note_taken).
    #[inline(always)]
    pub fn open_mut(&mut self) -> (&mut Columns, &mut [Lane]) {
        (self.columns, &mut self.lanes[..self.open])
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

    /// The position of the open lane that has the next packet in (time, tap, position) order.
    #[inline(always)]
    pub fn next_lane(&self) -> Option<usize> {
        (self.left > 0).then_some(self.next_lane)
    }

    #[inline(always)]
    fn find_next_lane(&mut self) {
        let turn = match self.turns.get(self.left.wrapping_sub(1)) {
            Some(&turn) => turn,
            None => self.search_open_lanes(),
        };
        self.next_lane = turn as u32 as usize;
        if (turn >> 32) as u32 > self.horizon {
            self.open_more();
        }
    }

    #[inline(always)]
    fn search_open_lanes(&self) -> u64 {
        let mut turn = u64::MAX;
        for (lane, at) in self.open_lanes().iter().zip(0..) {
            turn = turn.min(u64::from(self.columns.get(Column::Order, lane.start())) << 32 | at);
        }
        turn
    }

    /// Drops the lanes that have ended, and opens at least one.
    #[inline(never)]
    fn open_more(&mut self) {
        let mut ended = 0;
        for at in 0..self.open {
            if self.lanes[at].is_empty() {
                self.lanes.swap(at, ended);
                ended += 1;
            }
        }
        self.lanes = &mut std::mem::take(&mut self.lanes)[ended..];
        self.open = (self.open - ended + 1).max(FEW_LANES).min(self.lanes.len());
        if self.open > MOST_SEARCHED_LANES {
            self.open = self.lanes.len();
            list_turns(self.columns, self.lanes, self.turns);
        }
        self.horizon =
            self.lanes.get(self.open).map_or(NEVER, |lane| self.columns.get(Column::Order, lane.start()));
        self.find_next_lane();
    }

    /// The next packet of a lane that has one.
    #[inline(always)]
    pub fn front(&self, lane: usize) -> TapSegment {
        let lane = &self.lanes[lane];
        (lane.tap, self.columns.segment(lane.start(), lane.sender, self.base))
    }

    #[inline(always)]
    pub fn drop_front(&mut self, lane: usize) {
        self.lanes[lane].start += 1;
        self.note_taken(1);
    }

    /// The [`Column::Order`] of the first packet at or after `instant` or in no open lane, or else [`NEVER`].
    #[inline(always)]
    pub fn order_at(&self, instant: CaptureTime) -> u32 {
        match instant.saturating_since(self.base) {
            time if time > Micros::from_narrow(self.last_time) => self.horizon,
            time => self.search_order(time.as_narrow()),
        }
    }

    #[inline(never)]
    fn search_order(&self, time: u32) -> u32 {
        let first = |lane: &Lane| {
            let times = &self.columns.column(Column::Time)[lane.start()..lane.end()];
            self.columns.get(Column::Order, lane.start() + times.partition_point(|&own| own < time))
        };
        self.open_lanes().iter().map(first).fold(self.horizon, u32::min)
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
