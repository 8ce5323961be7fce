//! Makes the [`Note`] for a batch's file.

use crosstap_slice::{Batch, Slice};
use crosstap_timing::MICROSECOND;

use super::note::{Note, ShardNote};
use crate::tap_buffer::{TapBuffer, cost_bytes};

impl TapBuffer {
    /// `slices` are those that go into the file.
    pub(super) fn note_on(&self, batch: &Batch, slices: &[Slice]) -> Note {
        let (span, step_start) = (batch.from..batch.to, self.step_of(batch.to - MICROSECOND));
        // A successor learns only later where its slices meet its predecessor's, and whether they fit there.
        // While no node answers, they cannot meet yet.
        let may_meet = self.sessions.iter().any(Option::is_some) || batch.movable.digest != 0;
        let seam = batch.from..batch.from + u64::from(self.awaits_seam() && may_meet) * MICROSECOND;
        let unspooled_from = self.disk.unspooled_from();
        let mut shards = Vec::<(u16, ShardNote)>::new();
        for (shard, queue) in (0..).zip(&self.queues) {
            let is_in_file = slices.binary_search_by_key(&shard, |slice| slice.shard).is_ok();
            let is_settled = is_in_file && queue.slice_at(step_start).is_none();
            let committed =
                queue.committed.min(queue.oldest_anywhere().unwrap_or(unspooled_from)).min(unspooled_from);
            let mut note = ShardNote { committed, is_settled, gaps: queue.gaps.clipped(span.clone()) };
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
