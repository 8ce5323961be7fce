//! What has been read from a tap but not yet analysed: sealed blocks, and the one that is being filled.
//!
//! A block ends on a line between two windows, unless the window does not fit into the memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::Packet;
use crosstap_slice::{ClosedStep, Cutter, Grid, OpenStep, StepSize, WINDOW};
use crosstap_timing::{CaptureTime, MICROSECOND};

use crate::block::{TapBlock, sharding};
use crate::portion::{Items, Portion};
use crate::steps::Steps;

pub const WINDOWS: Grid = Grid::new(WINDOW);
/// The fewest packets between two looks at the memory.
const MIN_CHECK_PACKETS: usize = 32;
/// With a smaller quota, the room that every shard's list keeps would be a large part of it.
const ROOMY_BYTES: usize = 512 << 10;

/// A smaller step is sorted at once, which makes it smaller still.
const UNSORTED_BYTES: usize = 2 << 20;

/// How far a tap is to read.
#[derive(Clone, Copy, Default)]
pub struct ReadQuota {
    /// A line between two windows.
    pub until: CaptureTime,
    /// The tap stops at an earlier window's end if it holds this much...
    pub enough_bytes: usize,
    /// ...and anywhere if it holds this much.
    pub most_bytes: usize,
}

impl ReadQuota {
    pub const ALL: ReadQuota =
        ReadQuota { until: CaptureTime::MAX, enough_bytes: usize::MAX, most_bytes: usize::MAX };
}

pub struct TapQueue {
    blocks: VecDeque<Portion>,
    block_bytes: usize,
    open: OpenStep,
    /// Unsorted steps that rounds may still be using.
    lent: Vec<Arc<ClosedStep>>,
    /// Items that were made elsewhere, and so are not for `open`.
    items: Vec<Packet>,
    items_window_end: CaptureTime,
    items_end: CaptureTime,
    /// The time of the open block's first packet, if it has one.
    first: Option<CaptureTime>,
    /// Nothing before this time is still to be sealed.
    watermark: CaptureTime,
    /// Rounds may go this far, whatever has come into doubt since.
    pub released: CaptureTime,
    step: Range<CaptureTime>,
    /// How capture time is cut into steps. It is set before the first packet.
    pub steps: Option<Steps>,
    quota: ReadQuota,
    /// Once the quota is used up, the time that the tap still reads on to have settled.
    full_at: Option<CaptureTime>,
}

impl TapQueue {
    pub fn new() -> TapQueue {
        TapQueue {
            blocks: VecDeque::new(),
            block_bytes: 0,
            open: OpenStep::new(sharding()),
            lent: Vec::new(),
            items: Vec::new(),
            items_window_end: CaptureTime::ZERO,
            items_end: CaptureTime::ZERO,
            first: None,
            watermark: CaptureTime::ZERO,
            released: CaptureTime::ZERO,
            step: CaptureTime::ZERO..CaptureTime::ZERO,
            steps: None,
            quota: ReadQuota::default(),
            full_at: Some(CaptureTime::ZERO),
        }
    }

    pub fn set_quota(&mut self, quota: ReadQuota) {
        let free = self.lent.extract_if(.., |step| Arc::strong_count(step) == 1).filter_map(Arc::into_inner);
        free.max_by_key(ClosedStep::items).into_iter().for_each(|step| self.open.reuse(step));
        self.quota = quota;
        let is_full = self.watermark >= quota.until || self.block_bytes >= quota.enough_bytes;
        self.full_at = is_full.then_some(self.watermark.min(quota.until));
    }

    /// All gaps before `vouched` are known.
    #[inline]
    pub fn is_full(&self, vouched: CaptureTime) -> bool {
        self.full_at.is_some_and(|time| time <= vouched)
    }

    /// Lets rounds go as far as every item is in a block, and every gap is known.
    pub fn release(&mut self, vouched: CaptureTime) {
        self.released = self.released.max(self.watermark.min(vouched));
    }

    /// Seals the open block if the quota leaves it no room. Returns how many packets may come before the next call.
    /// Unless time `moves_on`, nothing is gained by waiting for the window's end.
    pub fn check_room(&mut self, moves_on: bool) -> usize {
        let room_bytes = if moves_on { self.quota.most_bytes } else { self.quota.enough_bytes };
        let packets = room_bytes.saturating_sub(self.held_bytes()) / StepSize::MOST_PACKET_BYTES;
        if packets < MIN_CHECK_PACKETS {
            self.seal();
            // There is no room to wait for a silent source, so its gap marks only the records that are still open.
            (self.full_at, self.released) = (Some(CaptureTime::ZERO), self.watermark);
        }
        packets.max(MIN_CHECK_PACKETS)
    }

    pub fn held_bytes(&mut self) -> usize {
        self.block_bytes + self.open.size().bytes() + 2 * size_of_val(&self.items[..])
    }

    /// No item that it holds is earlier.
    pub fn start(&self) -> Option<CaptureTime> {
        self.blocks.front().map(|portion| portion.span.start).or(self.first)
    }

    /// One past the newest packet's time; zero if there was none.
    pub fn end(&self) -> CaptureTime {
        self.open.end().max(self.items_end)
    }

    /// Where the newest packet's window ends, or zero once it is sealed.
    pub fn window_end(&self) -> CaptureTime {
        self.open.window_end()
    }

    /// Items must come in time order.
    pub fn push_item(&mut self, item: Packet) {
        let time = item.segment.time;
        if time >= self.items_window_end {
            self.items_window_end = self.enter_window(time).end.min(WINDOWS.step_at(time).end);
        }
        self.items_end = self.items_end.max(time.saturating_add(MICROSECOND));
        self.items.push(item);
    }

    pub fn seal(&mut self) {
        let Some(first) = self.first.take() else { return };
        let sorted = |block: TapBlock| (block.bytes(), Items::Sorted(Arc::new(block)));
        let (bytes, items) = if let Some(last) = self.items.last() {
            (self.watermark, self.items_window_end) = (last.segment.time, CaptureTime::ZERO);
            sorted(TapBlock::of_items(std::mem::take(&mut self.items)))
        } else {
            self.watermark = self.open.end() - MICROSECOND;
            match self.open.size().bytes() {
                bytes if bytes < UNSORTED_BYTES => sorted(TapBlock::of_step(&mut self.open)),
                bytes => (bytes, Items::Unsorted(self.lent.push_mut(Arc::new(self.open.detach())).clone())),
            }
        };
        if self.quota.most_bytes < ROOMY_BYTES {
            self.open.shrink();
        }
        self.blocks.push_back(Portion::whole(items, bytes, first..self.watermark + MICROSECOND));
        self.block_bytes += bytes;
    }

    /// Seals the last block, and frees the room for more.
    pub fn finish(&mut self) {
        self.seal();
        self.lent.clear();
        (self.items_end, self.open) = (self.end(), OpenStep::new(sharding()));
    }

    /// Removes the items that are stamped before `end`.
    pub fn take_before(&mut self, end: CaptureTime) -> Vec<Portion> {
        let whole = self.blocks.partition_point(|portion| portion.span.end <= end);
        let mut taken = Vec::from_iter(self.blocks.drain(..whole));
        self.block_bytes -= taken.iter().map(|portion| portion.bytes).sum::<usize>();
        let straddling = self.blocks.front_mut().filter(|portion| portion.span.start < end);
        taken.extend(straddling.map(|portion| portion.split_before(end)));
        taken
    }
}

impl Cutter for TapQueue {
    #[inline(always)]
    fn open_step(&mut self) -> &mut OpenStep {
        &mut self.open
    }

    fn enter_window(&mut self, time: CaptureTime) -> Range<CaptureTime> {
        let is_full = self.full_at.is_some()
            || time >= self.quota.until
            || (self.first.is_some() && self.held_bytes() >= self.quota.enough_bytes);
        if is_full || time >= self.step.end {
            self.seal();
            self.step = self.steps.as_ref().expect("the run has begun").at(time);
        }
        if self.first.is_none() {
            (self.first, self.watermark) = (Some(time), self.watermark.max(WINDOWS.floor(time)));
        }
        self.full_at = self.full_at.or(is_full.then_some(self.watermark));
        self.step.clone()
    }
}
