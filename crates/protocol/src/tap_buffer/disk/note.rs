//! What a waiting batch's file says besides its slices, so that a later agent can send it as its own agent would have.

use std::ops::Range;

use crosstap_slice::{Batch, LostDirection, Slice};
use crosstap_timing::{CaptureTime, ClockMove, MICROSECOND};
use serde::{Deserialize, Serialize};

use crate::spans::Spans;
use crate::tap_buffer::{TapBuffer, cost_bytes};

/// It is stored in postcard encoding, so a change needs a new version of the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// The one that the agent followed.
    pub(super) cluster: Option<u64>,
    /// Set if the agent went by its host's clock, and had yet to hear whether that was right.
    pub(super) guessed: Option<BootTime>,
    /// Of the slices that await an answer.
    pub(super) packets: u64,
    pub(super) bytes: u64,
    /// Each stands for so many shards in a row.
    shards: Vec<(u16, ShardNote)>,
    pub(super) earlier_gap: Option<Range<CaptureTime>>,
    pub(super) tunnels: Vec<Range<CaptureTime>>,
    pub(super) lost_directions: Vec<LostDirection>,
    pub(super) clock_moves: Vec<(CaptureTime, ClockMove)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ShardNote {
    pub committed: CaptureTime,
    /// The file's slice is there only to be kept, and must not be sent.
    pub is_settled: bool,
    pub gaps: Spans,
}

/// When a host was booted, by the clock that an agent goes by. Two agents that agree on it give frames the same times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BootTime {
    /// See [`ClockId::host`](crate::clock::ClockId::host). It differs from boot to boot.
    pub host: u64,
    pub at: CaptureTime,
}

impl Note {
    pub(super) fn shards(&self) -> impl Iterator<Item = &ShardNote> {
        self.shards.iter().flat_map(|(count, note)| std::iter::repeat_n(note, usize::from(*count)))
    }
}

impl TapBuffer {
    /// `slices` are those that go into the file.
    pub(super) fn note_on(&self, batch: &Batch, slices: &[Slice]) -> Note {
        let (span, step_start) = (batch.from..batch.to, self.step_of(batch.to - MICROSECOND));
        // A successor learns only later where its slices meet its predecessor's, and whether they fit there.
        // While no node answers, they cannot meet yet.
        let may_meet = self.sessions.iter().any(Option::is_some) || batch.movable.digest != 0;
        let seam = batch.from..batch.from + u64::from(self.awaits_seam() && may_meet) * MICROSECOND;
        let mut shards = Vec::<(u16, ShardNote)>::new();
        for (shard, queue) in (0..).zip(&self.queues) {
            let is_in_file = slices.binary_search_by_key(&shard, |slice| slice.shard).is_ok();
            let is_settled = is_in_file && queue.slice_at(step_start).is_none();
            let mut note =
                ShardNote { committed: queue.committed, is_settled, gaps: queue.gaps.clipped(span.clone()) };
            note.gaps.insert(seam.clone());
            match shards.last_mut() {
                Some((count, last)) if *last == note => *count += 1,
                _ => shards.push((1, note)),
            }
        }
        let awaited = || self.queues.iter().filter_map(|queue| queue.slice_at(step_start));
        let last = self.queues.iter().min_by_key(|queue| queue.committed).expect("there are shards");
        Note {
            cluster: self.roster.cluster(),
            guessed: self.is_provisional.then_some(self.boot_time),
            packets: awaited().map(|slice| u64::from(slice.packets)).sum(),
            bytes: awaited().map(cost_bytes).sum(),
            shards,
            earlier_gap: batch.earlier_gap.clone(),
            tunnels: batch.tunnels.clone(),
            lost_directions: batch.lost_directions.clone(),
            clock_moves: last.clock_moves.iter().filter(|(from, _)| span.contains(from)).cloned().collect(),
        }
    }
}
