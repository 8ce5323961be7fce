//! Checks that a successor and its predecessor have cut the traffic into the same batches.
//!
//! A shard changes from one agent to the other at the end of some batch. If the two have put a frame on different sides
//! of that *line*, it counts twice or not at all. Such a [movable](crosstap_slice::Movable) frame shows in the batch's
//! tally. Without the predecessor's tally, a line is sound only if no such frame is near it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_timing::CaptureTime;

use crate::messages::Tally;
use crate::spans::Spans;

/// The cluster would have to trail by more batches than this for one to be missed. That one then passes for different.
const OWN_KEPT: usize = 1024;

/// Each side's tallies, by the end of their batch.
#[derive(Default)]
pub(super) struct Seam {
    own: BTreeMap<CaptureTime, Tally>,
    /// Only those that have yet to be compared.
    predecessors: BTreeMap<CaptureTime, Tally>,
    /// The ends of own batches on which there is no verdict yet.
    unchecked: BTreeSet<CaptureTime>,
    /// The lines that one of this agent's movable packets may have crossed.
    reach: Spans,
    /// Where the shards stood when this agent met them.
    positions: BTreeSet<CaptureTime>,
    /// They may also have had the predecessor's slices up to any line until this one.
    pub last_told: CaptureTime,
    moved_until: CaptureTime,
}

impl Seam {
    pub fn add_own(&mut self, tally: Tally, reach: Option<Range<CaptureTime>>) {
        self.own.insert(tally.end, tally);
        self.unchecked.insert(tally.end);
        reach.into_iter().for_each(|reach| self.reach.insert(reach));
        if self.own.len() > OWN_KEPT
            && let Some((end, _)) = self.own.pop_first()
        {
            self.unchecked.remove(&end);
            self.reach.forget_before(end);
        }
    }

    pub fn add_predecessors(&mut self, tallies: &[Tally]) {
        self.predecessors.extend(tallies.iter().map(|&tally| (tally.end, tally)));
        self.last_told = tallies.iter().map(|tally| tally.end).fold(self.last_told, Ord::max);
    }

    pub fn add_positions(&mut self, lines: Vec<CaptureTime>) {
        self.positions.extend(lines);
    }

    /// The end of the latest batch in which both agents had movable packets, but not the same, or other corrections.
    pub fn moved_until(&self) -> CaptureTime {
        self.moved_until
    }

    /// The next line at which the two differ, or may.
    pub fn poll_mismatch(&mut self) -> Option<CaptureTime> {
        let captured = *self.own.last_key_value()?.0;
        while let Some(next) = self.predecessors.first_entry().filter(|next| *next.key() <= captured) {
            let (end, other) = next.remove_entry();
            self.unchecked.remove(&end);
            // A quiet step may be part of a longer batch.
            let own = self.own.get(&end).copied().unwrap_or(Tally { packets: 0, digest: 0, ..other });
            if own != other {
                if (own.digest != 0 && other.digest != 0) || own.taken != other.taken {
                    self.moved_until = self.moved_until.max(end);
                }
                return Some(end);
            }
        }
        let may_change_at = |line: &CaptureTime| *line <= self.last_told || self.positions.contains(line);
        let line =
            self.unchecked.iter().copied().filter(may_change_at).find(|&line| self.reach.contains(line))?;
        self.unchecked.take(&line)
    }
}
