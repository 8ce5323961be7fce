//! A batch and its slices: what a tap sends for one step of capture time.

use std::ops::Range;

use bytes::Bytes;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::{Grid, LostDirection, Movable};

/// One shard's part of a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    pub shard: u16,
    pub packets: u32,
    pub bytes: Bytes,
}

/// What a tap saw in `from..to`.
///
/// A tap's batches tile time from zero. All of a batch's packets lie in the grid step that holds
/// `to - 1`. `to` is on the grid, except in the last batch of a feed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub from: CaptureTime,
    pub to: CaptureTime,
    /// The tap may have missed packets anywhere in the interval.
    pub lossy: bool,
    /// Time of earlier batches that has since turned out to lack packets.
    pub earlier_gap: Option<Range<CaptureTime>>,
    /// The times within the interval at which TCP was skipped in tunnels that may be real.
    pub tunnels: Vec<Range<CaptureTime>>,
    /// Those that have been found since the batch before, or have gone on. They may lie outside the interval.
    pub lost_directions: Vec<LostDirection>,
    pub movable: Movable,
    /// The slices that hold packets, in shard order.
    pub slices: Vec<Slice>,
}

impl Batch {
    /// The grid step that holds the packets, as [`runs`](crate::runs) wants it.
    pub fn step(&self, step: Micros) -> std::ops::Range<CaptureTime> {
        Grid::new(step).step_at(self.to.saturating_sub(MICROSECOND))
    }

    /// Takes off the time before `line`, which must precede the packets' step.
    pub fn split_off_quiet(&mut self, line: CaptureTime) -> Batch {
        let from = std::mem::replace(&mut self.from, line);
        let before = self.tunnels.iter().filter(|span| span.start < line);
        let tunnels = before.map(|span| span.start..span.end.min(line)).collect();
        self.tunnels.retain(|span| span.end > line);
        self.tunnels.iter_mut().for_each(|span| span.start = span.start.max(line));
        let lost_directions = self.lost_directions.clone();
        Batch { from, to: line, lossy: self.lossy, tunnels, lost_directions, ..Batch::default() }
    }

    pub fn packets(&self) -> u64 {
        self.slices.iter().map(|slice| u64::from(slice.packets)).sum()
    }
}
