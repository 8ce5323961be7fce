//! Lets written slices leave memory, and reads them back just before they are sent.
//!
//! | memory | |
//! |---|---|
//! | over a quarter full | Written slices leave it, the newest first, unless they are about to be sent |
//! | over half | Only the very next step of each shard stays, and is read only once all before it is answered |
//!
//! A slice that has been sent stays until its answer. So one that the disk loses is in no record. Once overdue ones fill half of
//! the memory, a shard is sent no more until it answers.

use std::collections::BTreeSet;

use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SteadyTime};

use super::{BatchId, BatchRead, HUNG_AFTER, RETRY_AFTER, ReadFault, ReadJob, Reading, WRITE_AFTER};
use crate::ids::ShardId;
use crate::tap_buffer::{AckStatus, ShardQueue, TapBuffer, cost_bytes};

/// How many steps are read beyond a shard's next one.
const STEPS_AHEAD: u64 = 2;

impl TapBuffer {
    pub(in crate::tap_buffer) fn evict(&mut self) {
        let mut before = CaptureTime::MAX;
        while self.held_bytes > self.capacity.bytes / 4
            && let Some(&to) = self.disk.resident.range(..before).next_back()
        {
            let (step_start, ahead) = (self.step_of(to - MICROSECOND), self.read_ahead());
            let stored = self.disk.stored.get_mut(&to).expect("a resident batch is stored");
            let (span, mut some_stay) = (stored.id.from..to, false);
            for queue in self.queues.iter_mut().filter(|queue| queue.is_unsent(step_start)) {
                if queue.route.is_some() && span.start <= queue.sent + ahead {
                    some_stay = true;
                } else if let Some(slice) = queue.evict(span.clone(), step_start) {
                    stored.away_packets += u64::from(slice.packets);
                    stored.away_bytes += cost_bytes(&slice);
                    self.disk.away_bytes += cost_bytes(&slice);
                    self.held_bytes -= cost_bytes(&slice);
                }
            }
            if !some_stay {
                self.disk.resident.remove(&to);
            }
            before = to;
        }
    }

    /// Call it after a batch and after acks.
    pub(in crate::tap_buffer) fn review_window(&mut self) {
        let is_overdue =
            |queue: &ShardQueue| queue.oldest().is_some_and(|oldest| oldest + WRITE_AFTER < self.captured);
        let holds_back = self.disk.usage.waits
            && self.is_memory_short()
            && self.queues.iter().filter(|queue| is_overdue(queue)).map(ShardQueue::sent_bytes).sum::<u64>()
                > self.capacity.bytes / 2;
        if std::mem::replace(&mut self.disk.holds_back, holds_back) != holds_back {
            self.queues.iter_mut().for_each(|queue| queue.holds_back = holds_back);
        }
    }

    fn is_memory_short(&self) -> bool {
        self.held_bytes > self.capacity.bytes / 2
    }

    /// Whether one of these shards can be read on only once the cluster has answered, which is no lag of the tap's own.
    pub(in crate::tap_buffer) fn lacks_room_to_read(&self, shards: &[ShardId]) -> bool {
        let waits = |queue: &ShardQueue| {
            queue.awaits_disk() && queue.oldest().is_some_and(|oldest| oldest < queue.sent)
        };
        self.is_memory_short() && shards.iter().any(|shard| waits(&self.queues[shard.index()]))
    }

    fn read_ahead(&self) -> Micros {
        if self.is_memory_short() { Micros::ZERO } else { STEPS_AHEAD * self.hello.step }
    }

    /// What is about to be sent comes first. Then comes what only has to be spooled, since its shard is past it.
    pub(super) fn poll_read(&mut self, is_spool_idle: bool, now: SteadyTime) -> Option<ReadJob> {
        if self.disk.stored.is_empty() {
            return None;
        }
        let (ahead, is_short) = (self.read_ahead(), self.is_memory_short());
        let to_send = |queue: &ShardQueue| {
            let next = queue.next_away().filter(|&next| queue.route.is_some() && next <= queue.sent + ahead);
            next.filter(|&next| !is_short || queue.oldest().is_none_or(|oldest| oldest >= next))
        };
        let to_spool = |queue: &ShardQueue| queue.oldest_away().filter(|&time| time < queue.committed);
        let first_to_send =
            self.queues.iter().filter_map(|queue| Some((queue.tier.precedence(), to_send(queue)?)));
        let (id, shards) = match first_to_send.min() {
            Some((_, time)) => self.read_of(time, to_send),
            None if !is_spool_idle => return None,
            None => self.read_of(self.queues.iter().filter_map(to_spool).min()?, to_spool),
        };
        if now < self.disk.stored[&id.to].retry_at {
            return None;
        }
        self.disk.reading = Some(Reading::Batch { id, shards: shards.clone() });
        Some(ReadJob::Read { id, shards })
    }

    /// The batch that has `time`, and the shards that want some of it.
    fn read_of(
        &self,
        time: CaptureTime,
        wanted: impl Fn(&ShardQueue) -> Option<CaptureTime>,
    ) -> (BatchId, Vec<u16>) {
        let id = self.stored_at(time).expect("time that is away is stored").id;
        (id, self.shards_where(|queue| wanted(queue).is_some_and(|time| (id.from..id.to).contains(&time))))
    }

    /// What cannot be read is dropped, and a gap. After an I/O error it is tried again first, and it still goes to the spool
    /// if it can be read later.
    pub fn handle_read(&mut self, read: Result<BatchRead, ReadFault>, now: SteadyTime) {
        let (id, mut shards) = match self.disk.reading.take() {
            Some(Reading::Batch { id, shards }) => (id, shards),
            Some(Reading::Stray(stray)) => return self.handle_stray(stray, read, now),
            _ => panic!("no read was running"),
        };
        let has_failed =
            read.as_ref().map_or_else(|&own| own == ReadFault::Failed, |own| !own.failed.is_empty());
        let retry_at = self.note_read(has_failed, &shards, now);
        let retries = retry_at.is_some();
        self.disk.unreadable = self.disk.unreadable.saturating_add(u8::from(has_failed && !retries));
        let (span, step_start) = (id.from..id.to, self.step_of(id.to - MICROSECOND));
        let lacking = self.shards_where(|queue| queue.away.contains(id.to - MICROSECOND));
        // Where a shard is past the batch, another agent may have delivered it.
        let is_passed = self.queues.iter().any(|queue| queue.committed > id.from);
        let Some(stored) = self.disk.stored.get_mut(&id.to).filter(|stored| stored.id == id) else { return };
        stored.retry_at = retry_at.unwrap_or(SteadyTime::ZERO);
        stored.remains.is_doubtful |= has_failed && is_passed && self.has_predecessor;
        let BatchRead { slices, damaged: mut lost, failed } = match read {
            Ok(read) => read,
            Err(_) if retries => return,
            Err(fault) => {
                lacking.iter().for_each(|&shard| self.queues[usize::from(shard)].lose_away(span.clone()));
                stored.remains.add_shards(lacking.into_iter().filter(|_| has_failed));
                stored.remains.release.is_damaged |= fault == ReadFault::Damaged;
                let packets = std::mem::take(&mut stored.away_packets);
                self.disk.away_bytes -= std::mem::take(&mut stored.away_bytes);
                return self.count_unreadable(id, packets);
            }
        };
        stored.remains.release.is_damaged |= !lost.is_empty();
        if retries {
            shards.retain(|shard| failed.iter().all(|(own, _)| own != shard));
        } else {
            stored.remains.add_shards(failed.iter().map(|&(shard, _)| shard));
            lost.extend(failed);
        }
        let lost_packets: u64 = lost.iter().map(|&(_, packets)| u64::from(packets)).sum();
        let bytes: u64 = slices.iter().map(cost_bytes).sum();
        stored.away_packets -=
            lost_packets + slices.iter().map(|slice| u64::from(slice.packets)).sum::<u64>();
        // A later release may code the slices that it inherits in more bytes.
        let away_bytes = bytes.min(stored.away_bytes);
        (stored.away_bytes, self.disk.away_bytes) =
            (stored.away_bytes - away_bytes, self.disk.away_bytes - away_bytes);
        self.held_bytes += bytes;
        self.disk.resident.insert(id.to);
        self.count_unreadable(id, lost_packets);
        lost.into_iter().for_each(|(shard, _)| self.queues[usize::from(shard)].lose_away(span.clone()));
        slices.into_iter().for_each(|slice| self.queues[usize::from(slice.shard)].hold(step_start, slice));
        for shard in shards.into_iter().map(ShardId) {
            self.queues[shard.index()].away.remove(span.clone());
            self.release_acked(shard);
        }
    }

    /// Returns when the read is to be tried again. A disk that has failed for good costs one wait, and not one for each file.
    fn note_read(&mut self, has_failed: bool, shards: &[u16], now: SteadyTime) -> Option<SteadyTime> {
        let (began, earlier) = (self.disk.read_began_at, self.disk.failed_reads.take());
        let earlier = earlier.filter(|own| began < own.end + HUNG_AFTER);
        let since = earlier.as_ref().map_or(began, |own| own.start);
        self.disk.failed_reads = has_failed.then_some(since..now);
        if !has_failed || now >= since + HUNG_AFTER {
            return None;
        }
        let took = now - began;
        if RETRY_AFTER + took < self.spare_lag(shards) {
            return Some(now + RETRY_AFTER);
        }
        // Even a tap that cannot wait tries twice, unless the read takes longer than its batch lasts.
        (earlier.is_none() && took < self.hello.step).then_some(now)
    }

    /// For how long these shards can still be held up. A tap that is given up loses its sound packets too.
    fn spare_lag(&self, shards: &[u16]) -> Micros {
        // A watermark moves by whole steps. The last quarter is for the link, and for the reads that follow.
        let most = self.max_lag.saturating_sub(2 * self.hello.step) / 4 * 3;
        // However many files are bad, the waits add up to little. A backlog that does not shrink would pass for overload.
        let most = most / 2u64.saturating_pow(self.disk.unreadable.into());
        let nodes =
            BTreeSet::from_iter(shards.iter().filter_map(|&shard| self.queues[usize::from(shard)].route));
        let lags = nodes.into_iter().map(|node| self.backlogs[node].owed(self.sent(node)));
        most.saturating_sub(lags.max().unwrap_or_default())
    }

    /// An earlier agent that is still running removes the files for which it gets its answers.
    fn count_unreadable(&mut self, id: BatchId, packets: u64) {
        let is_delivered = id.feed != self.hello.feed && self.committed() >= id.to;
        let status = if is_delivered { AckStatus::Overlap } else { AckStatus::Dropped };
        self.count_answer(self.step_of(id.to - MICROSECOND), packets, status);
    }
}
