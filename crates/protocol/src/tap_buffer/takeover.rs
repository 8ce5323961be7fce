//! The buffer's part in a takeover, on both sides: the successor's, and that of the agent which it replaces.
//!
//! For some seconds both capture the same packets. Each lets go of those that are the other's to deliver, as *overlap*.

use crosstap_slice::{Batch, Grid};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SteadyTime};

use super::hold::Hold;
use super::seam::Seam;
use super::{Ack, ShardQueue, TapBuffer};
use crate::messages::{ShardAck, Tally};

/// A successor keeps this part of its buffer free: for the batch that is being filled, and for what it captures between
/// registering and its first acks.
const RESERVE_DIVISOR: u64 = 4;

impl TapBuffer {
    /// Makes this agent a successor, which registers no feed until [`take_over`](Self::take_over). Call it before
    /// anything else. `host` is that of the agent's [`ClockId`](crate::clock::ClockId).
    pub fn hold(&mut self, host: u64) {
        assert!(
            self.hello.live && self.captured == CaptureTime::ZERO,
            "only a live feed can hold, and from its start"
        );
        (self.hold, self.seam, self.is_holding) = (Some(Hold::new(host)), Some(Seam::default()), true);
    }

    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    /// Whether it is a successor that has yet to learn where some shard changes over to it.
    pub fn awaits_seam(&self) -> bool {
        self.seam.is_some() && self.queues.iter().any(|queue| queue.last_route.is_none())
    }

    /// Whether it holds, and a node says that the tap's agent is running.
    pub fn waits_for_predecessor(&self) -> bool {
        self.is_holding && self.hold.as_ref().is_some_and(Hold::has_running_predecessor)
    }

    /// From when on a successor that no node has welcomed yet has every packet.
    pub fn holds_from(&self) -> Option<CaptureTime> {
        self.hold.as_ref()?.whole_from()
    }

    /// The end of the predecessor's last batch that a node has told this successor of, or zero.
    pub fn predecessor_reached(&self) -> CaptureTime {
        self.seam.as_ref().map_or(CaptureTime::ZERO, |seam| seam.last_told)
    }

    /// For how long a successor can hold its traffic, at the mean rate of what it holds now. `None` if that is nothing.
    pub fn can_hold(&self) -> Option<Micros> {
        let held = self.captured - self.oldest().filter(|_| self.held_bytes + self.disk.away_bytes > 0)?;
        let most_us = u128::from(held.as_micros()) * u128::from(self.hold_limit_bytes())
            / u128::from(self.held_bytes + self.disk.away_bytes);
        Some(most_us.try_into().map_or(Micros::MAX, Micros::from_micros))
    }

    /// Whether it is time to call [`take_over`](Self::take_over).
    pub fn may_take_over(&self, now: SteadyTime) -> bool {
        self.is_holding
            && self.clock.unmet().is_none()
            && self.hold.as_ref().is_some_and(|hold| hold.is_over(self.roster.called(), now))
    }

    /// Asks every node to register the feed, which ends the predecessor.
    pub fn take_over(&mut self) {
        self.is_holding = false;
        self.send_heartbeats();
    }

    /// If a successor has replaced this agent, from when on that one has every packet.
    pub fn replaced_from(&self) -> Option<CaptureTime> {
        self.replaced_from
    }

    /// Whether it has been replaced, and a node that has not heard of that may yet answer what the successor lacks.
    pub fn awaits_last_acks(&self) -> bool {
        self.replaced_from.zip(self.oldest()).is_some_and(|(from, oldest)| oldest < from)
            && self.is_welcome_anywhere()
    }

    /// Lets go of the slices from `from` on, which the tap's other agent delivers. Call it only at the agent's end.
    pub fn leave_to_other_agent(&mut self, from: CaptureTime) {
        self.release_overlap(from..CaptureTime::MAX, false);
        self.leave_stored(from);
    }

    /// Declares a gap in the time of the tap's earlier agents. It is repeated until the shards have committed the time
    /// after `told_until`, which must lie beyond all that has been sent, also by those agents.
    pub fn declare_inherited_gap(&mut self, gap: std::ops::Range<CaptureTime>, told_until: CaptureTime) {
        self.queues.iter_mut().for_each(|queue| queue.others_gaps.push((told_until, gap.clone())));
    }

    /// Call it before the batch's slices are queued.
    pub(super) fn note_for_takeover(&mut self, batch: &Batch) {
        let taken = self.clock.taken().taken_at(batch.to);
        let tally = Tally { end: batch.to, packets: batch.packets(), digest: batch.movable.digest, taken };
        self.tallies.extend(self.hello.live.then_some(tally));
        self.tallies.drain(..self.tallies.len().saturating_sub(Tally::MOST_KEPT));
        self.seam.iter_mut().for_each(|seam| seam.add_own(tally, batch.movable.reach.clone()));
        self.mark_mismatches();
        self.hold.iter_mut().for_each(|hold| hold.handle_batch(batch));
        self.note_lacking_sources();
    }

    pub(super) fn note_lacking_sources(&mut self) {
        let until = self.lacks_sources_until();
        self.hold.iter_mut().for_each(|hold| hold.handle_lack(until));
    }

    /// A successor makes room by giving up its oldest steps, in all shards alike. Most likely they were committed long
    /// ago. They are declared a gap, which a shard heeds only if it still lacks that time.
    pub(super) fn discard_oldest_held(&mut self) {
        while self.held_bytes > self.hold_limit_bytes()
            && let Some(hold) = &mut self.hold
            && let Some(oldest) = self.queues.iter().filter_map(ShardQueue::oldest).min()
        {
            let until = (oldest + self.hello.step).min(self.captured);
            hold.handle_lack(until);
            let is_doubtful = !hold.is_delivered(until);
            self.queues.iter_mut().for_each(|queue| queue.gaps.insert(CaptureTime::ZERO..until));
            self.release_overlap(CaptureTime::ZERO..until, is_doubtful);
        }
    }

    /// A node has welcomed the feed.
    pub(super) fn end_hold(&mut self) {
        let Some(hold) = self.hold.take() else { return };
        self.overlap_from = self.fed_from.max(hold.beside_from());
        // Two clocks put many frames into different batches, whose tallies may agree by chance. Each shard changes
        // feeds where the predecessor's slices end, which can be a batch ahead of this agent's.
        if hold.has_other_clock() {
            let present = self.captured + self.source_delay + self.hello.step;
            let until = Grid::new(self.hello.step).ceil(present) + self.hello.step;
            self.queues.iter_mut().for_each(|queue| queue.gaps.insert(CaptureTime::ZERO..until));
        }
    }

    /// A shard's first ack says where it may change from the predecessor to this agent.
    pub(super) fn note_first_acks(&mut self, acks: &[ShardAck]) {
        let Some(seam) = &mut self.seam else { return };
        let is_first = |ack: &&ShardAck| {
            self.queues.get(ack.shard.index()).is_some_and(|queue| queue.last_route.is_none())
        };
        let lines = Vec::from_iter(acks.iter().filter(is_first).map(|ack| ack.committed));
        if !lines.is_empty() {
            seam.add_positions(lines);
            self.mark_mismatches();
        }
    }

    /// Declares a gap at the end of each batch in which the predecessor had other packets, or may have had.
    pub(super) fn mark_mismatches(&mut self) {
        let Some(seam) = &mut self.seam else { return };
        while let Some(line) = seam.poll_mismatch() {
            self.hold.iter_mut().for_each(|hold| hold.differs_until = seam.moved_until());
            self.queues.iter_mut().for_each(|queue| queue.gaps.insert(line..line + MICROSECOND));
        }
    }

    pub(super) fn release_overlap(&mut self, span: std::ops::Range<CaptureTime>, is_doubtful: bool) {
        for shard in 0..self.queues.len() {
            while let Some(ack) = self.queues[shard].pop_overlap(&span) {
                self.record_ack(Ack { is_doubtful: is_doubtful || ack.is_doubtful, ..ack });
            }
        }
    }

    fn oldest(&self) -> Option<CaptureTime> {
        self.queues.iter().filter_map(ShardQueue::oldest_anywhere).min()
    }

    fn hold_limit_bytes(&self) -> u64 {
        self.capacity.bytes() - self.capacity.bytes() / RESERVE_DIVISOR
    }
}
