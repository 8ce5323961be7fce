//! Cuts one tap's packets into batches on a grid of capture time.
//!
//! A tap's batches tile time from zero without holes. All of a batch's packets lie in the step that holds its last
//! microsecond, and any earlier part is quiet. A batch ends on the grid, except for the last of a feed, which ends just after
//! its last packet. A batch is **lossy** if the tap may have missed packets anywhere in it. A packet stamped before its
//! predecessor or before the open step is moved up to there and marked, so that it gives no RTT sample.

use std::collections::VecDeque;

use bytes::Bytes;
use crosstap_packet::{Marks, Packet};

use crate::codec::{GROUP_PACKETS, StepEncoder};
use crate::{Grid, MAX_STEP_US, Sharding};

/// One shard's part of a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    pub shard: u16,
    pub packets: u32,
    pub bytes: Bytes,
}

/// What a tap saw in `from_us..to_us`.
///
/// A tap's batches tile time from zero. All of a batch's packets lie in the grid step that holds
/// `to_us - 1`. `to_us` is on the grid, except in the last batch of a feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    pub from_us: u64,
    pub to_us: u64,
    /// The tap may have missed packets anywhere in the interval.
    pub lossy: bool,
    /// The slices that hold packets, in shard order.
    pub slices: Vec<Slice>,
}

impl Batch {
    /// The grid step that holds the packets, as [`runs`](crate::runs) wants it.
    pub fn step(&self, step_us: u64) -> std::ops::Range<u64> {
        Grid::new(step_us).step_at(self.to_us.saturating_sub(1))
    }

    pub fn packets(&self) -> u64 {
        self.slices.iter().map(|slice| u64::from(slice.packets)).sum()
    }
}

/// Feed it with [`push`](Self::push) and [`advance`](Self::advance), end with [`finish`](Self::finish),
/// and collect with [`poll_batch`](Self::poll_batch). The same calls always give the same bytes.
pub struct Batcher {
    grid: Grid,
    /// The open step starts here, where the last sealed batch ended.
    from_us: u64,
    /// Batches that start before this time are lossy.
    gap_until_us: u64,
    /// One past the newest packet's time.
    end_us: u64,
    /// Its first `pending` packets wait to be encoded together.
    group: Box<[Packet; GROUP_PACKETS]>,
    pending: usize,
    encoder: StepEncoder,
    sealed: VecDeque<Batch>,
}

impl Batcher {
    /// # Panics
    /// If `step_us` is zero or above [`MAX_STEP_US`].
    pub fn new(sharding: Sharding, step_us: u64) -> Batcher {
        assert!((1..=MAX_STEP_US).contains(&step_us), "a step of {step_us} us is out of range");
        Batcher {
            group: Box::new([Packet::default(); GROUP_PACKETS]),
            pending: 0,
            grid: Grid::new(step_us),
            from_us: 0,
            gap_until_us: 0,
            end_us: 0,
            encoder: StepEncoder::new(sharding),
            sealed: VecDeque::new(),
        }
    }

    /// Adds a packet, first sealing the steps before it. A packet stamped before its predecessor or
    /// before the open step is moved up to there and marked [`Marks::RESTAMPED`].
    #[inline]
    pub fn push(&mut self, packet: &Packet) {
        *self.next_place() = *packet;
        self.accept(packet.segment.time_us);
    }

    /// Where to put a packet for [`accept`](Self::accept).
    #[inline]
    pub(crate) fn next_place(&mut self) -> &mut Packet {
        &mut self.group[self.pending % GROUP_PACKETS]
    }

    /// Takes the packet in the next place, which is stamped `time_us`.
    #[inline(always)]
    pub(crate) fn accept(&mut self, time_us: u64) {
        let end_us = time_us.saturating_add(1);
        if end_us >= self.end_us
            && time_us.checked_sub(self.from_us).is_some_and(|us| us < self.grid.step_us())
        {
            self.end_us = end_us;
        } else {
            self.accept_late_or_in_later_step();
        }
        self.pending += 1;
        if self.pending == GROUP_PACKETS {
            self.encode_pending();
        }
    }

    #[cold]
    fn accept_late_or_in_later_step(&mut self) {
        let mut packet = *self.next_place();
        let segment = &mut packet.segment;
        let earliest_us = self.end_us.saturating_sub(1).max(self.from_us);
        if segment.time_us < earliest_us {
            (segment.time_us, segment.marks) = (earliest_us, segment.marks | Marks::RESTAMPED);
        }
        self.advance(segment.time_us);
        self.end_us = segment.time_us.saturating_add(1);
        *self.next_place() = packet;
    }

    /// Promises that no packet before `time_us` will come, and seals up to the grid line at or below it.
    pub fn advance(&mut self, time_us: u64) {
        let line_us = self.grid.floor(time_us);
        if line_us <= self.from_us {
            return;
        }
        if self.end_us > self.from_us {
            self.seal(self.from_us + self.grid.step_us());
        }
        // The quiet stretch is lossy only as far as the gap reaches.
        let gap_line_us = self.grid.ceil(self.gap_until_us);
        for to_us in [gap_line_us.min(line_us), line_us] {
            if to_us > self.from_us {
                self.seal(to_us);
            }
        }
    }

    /// Says that packets were lost between the last packet or [`advance`](Self::advance) and `until_us`.
    pub fn declare_gap(&mut self, until_us: u64) {
        self.gap_until_us = self.gap_until_us.max(until_us).max(self.from_us + 1);
    }

    /// Seals the last batch and returns the end of the feed: the end of that batch, or zero if there
    /// never was one. Nothing may be pushed afterwards.
    pub fn finish(&mut self) -> u64 {
        if self.gap_until_us > self.end_us.max(self.from_us) {
            // A loss after the last packet has to be reported too.
            self.advance(self.grid.ceil(self.gap_until_us));
        } else if self.end_us > self.from_us {
            self.seal(self.end_us);
        }
        self.from_us
    }

    #[inline]
    pub fn poll_batch(&mut self) -> Option<Batch> {
        self.sealed.pop_front()
    }

    fn encode_pending(&mut self) {
        self.encoder.add(&self.group[..std::mem::take(&mut self.pending)], self.from_us);
    }

    fn seal(&mut self, to_us: u64) {
        self.encode_pending();
        let slices = self.encoder.seal();
        let lossy = self.gap_until_us > self.from_us;
        self.sealed.push_back(Batch { from_us: self.from_us, to_us, lossy, slices });
        self.from_us = to_us;
    }
}
