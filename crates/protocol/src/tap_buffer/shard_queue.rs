//! One shard's share of a tap's buffer.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_slice::{LostDirection, Slice};
use crosstap_timing::{CaptureTime, ClockMove, MICROSECOND};

use super::ack::{Ack, AckStatus};
use crate::ids::ShardId;
use crate::messages::{Gaps, Part, ShardAck};
use crate::spans::Spans;
use crate::tier::{Precedence, Tier};
use crate::turn::{QUIET_PART_BYTES, SLICE_OVERHEAD_BYTES};

#[derive(Default)]
pub(super) struct ShardQueue {
    /// Slices that wait for an ack, each with the start of its step, oldest first.
    pub held: VecDeque<(CaptureTime, Slice)>,
    /// The time of which any slices are only on the disk.
    pub away: Spans,
    /// What is away before this is not waited for.
    skips_until: CaptureTime,
    /// While this is set, a new slice waits until all before it are answered.
    pub holds_back: bool,
    pub gaps: Spans,
    /// The time before this is that of earlier agents. It has `inherited_gaps` in place of `gaps`.
    inherited_until: CaptureTime,
    inherited_gaps: Spans,
    /// See [`Gaps::earlier`]. Each goes with every part, until one that covers time after its key has been committed.
    earlier_gaps: Vec<(CaptureTime, Range<CaptureTime>)>,
    /// The same, for those that may lie in the time of earlier agents.
    pub others_gaps: Vec<(CaptureTime, Range<CaptureTime>)>,
    /// See [`Gaps::lost_directions`]. Each is kept until the shard has committed some time.
    lost_directions: Vec<(CaptureTime, LostDirection)>,
    /// See [`Gaps::unread`].
    pub unread: Spans,
    /// See [`Gaps::tunnels`].
    pub tunnels: Spans,
    /// See [`Gaps::clock_moves`]. Each goes with every part that reaches its start, up to the one that covers the time beside it.
    pub clock_moves: Vec<(CaptureTime, ClockMove)>,
    /// The node that owns the shard, while it is connected.
    pub route: Option<usize>,
    /// The same, also while it is not.
    pub last_route: Option<usize>,
    pub assigned_version: u64,
    /// The routed node has been sent all time before this.
    pub sent: CaptureTime,
    /// Some node may have seen the slices before this, so they cannot be dropped.
    ever_sent: CaptureTime,
    /// What that was when the shard was last assigned. An earlier owner may have counted those.
    sent_earlier: CaptureTime,
    pub committed: CaptureTime,
    refused: Spans,
    /// As its owner last said.
    pub tier: Tier,
    /// If it has ever been paused, the time that it had passed may have been refused to the predecessor too.
    pub was_paused: bool,
}

pub(super) fn cost_bytes(slice: &Slice) -> u64 {
    slice.bytes.len() as u64 + SLICE_OVERHEAD_BYTES
}

impl ShardQueue {
    pub fn hold(&mut self, step_start: CaptureTime, slice: Slice) {
        match self.held.back() {
            Some(&(last, _)) if last > step_start => {
                self.held.insert(self.index_from(step_start), (step_start, slice))
            }
            _ => self.held.push_back((step_start, slice)),
        }
    }

    pub fn slice_at(&self, step_start: CaptureTime) -> Option<&Slice> {
        self.held
            .get(self.index_from(step_start))
            .filter(|(start, _)| *start == step_start)
            .map(|(_, slice)| slice)
    }

    /// Whether the shard needs the step, and no node has seen it.
    pub fn is_unsent(&self, step_start: CaptureTime) -> bool {
        step_start >= self.ever_sent.max(self.committed).max(self.skips_until)
    }

    /// Leaves the batch of `span` to the disk.
    pub fn evict(&mut self, span: Range<CaptureTime>, step_start: CaptureTime) -> Option<Slice> {
        let has_slice = self.slice_at(step_start).is_some();
        // The file may have a slice that was dropped, which must not come back.
        if has_slice || !(self.gaps.contains(step_start) || self.inherited_gaps.contains(step_start)) {
            self.away.insert(span.start.max(self.ever_sent)..span.end);
        }
        self.slice_at(step_start)?;
        self.held.remove(self.index_from(step_start)).map(|(_, slice)| slice)
    }

    /// The disk has lost the batch of `span`.
    pub fn lose_away(&mut self, span: Range<CaptureTime>) {
        self.away.remove(span.clone());
        self.gaps.insert(span.clone());
        self.inherited_gaps.insert(span);
    }

    /// Has the shard refuse all time that is away. Its slices go to the spool once they can be read.
    pub fn skip_away(&mut self) {
        for span in self.away.within(self.skips_until..CaptureTime::MAX) {
            self.unread.insert(span.clone());
            self.gaps.insert(span.clone());
            self.inherited_gaps.insert(span);
        }
        self.skips_until = self.skips_until.max(self.away.end());
    }

    pub fn oldest_away(&self) -> Option<CaptureTime> {
        self.away.iter().next().map(|span| span.start)
    }

    /// The first time that has to come back from the disk before it can be sent. A paused shard sends no slices.
    pub fn next_away(&self) -> Option<CaptureTime> {
        self.away
            .within(self.sent.max(self.skips_until)..CaptureTime::MAX)
            .next()
            .filter(|_| !self.is_paused())
            .map(|span| span.start)
    }

    /// Whether its next step has to be read first, or is left for the disk to take.
    pub fn awaits_disk(&self) -> bool {
        let is_new = || self.is_unsent(self.sent) && self.slice_at(self.sent).is_some() && !self.is_paused();
        self.next_away() == Some(self.sent)
            || (self.holds_back && self.oldest() < Some(self.sent) && is_new())
    }

    /// The cost of the slices that a node may have seen, which cannot leave memory.
    pub fn sent_bytes(&self) -> u64 {
        self.held.range(..self.index_from(self.ever_sent)).map(|(_, slice)| cost_bytes(slice)).sum()
    }

    /// Earlier agents have captured the time before `until`, and all packets of the part that is `sound`.
    pub fn inherit(&mut self, until: CaptureTime, sound: &Spans, earlier_gaps: &Spans) {
        assert_eq!(self.ever_sent.max(self.skips_until), CaptureTime::ZERO, "it has passed inherited time");
        let own = std::mem::take(&mut self.earlier_gaps);
        earlier_gaps.iter().for_each(|gap| self.add_earlier_gap(gap));
        (self.inherited_until, self.inherited_gaps) = (until, Spans::before(until));
        sound.iter().for_each(|span| self.inherited_gaps.remove(span));
        own.into_iter().for_each(|(_, gap)| self.add_earlier_gap(gap));
    }

    pub fn add_earlier_gap(&mut self, gap: Range<CaptureTime>) {
        let start = gap.start.max(self.inherited_until);
        self.earlier_gaps.push((self.ever_sent.max(self.committed).max(gap.end), start..gap.end.max(start)));
    }

    /// Takes it from the batch that ends at `told_by`.
    pub fn add_lost_direction(&mut self, lost: LostDirection, told_by: CaptureTime) {
        self.lost_directions.retain(|(_, known)| known.span.start != lost.span.start);
        self.lost_directions.push((told_by.max(lost.span.end), lost));
    }

    pub fn forget_gaps(&mut self) {
        (self.gaps, self.tunnels, self.earlier_gaps, self.clock_moves, self.lost_directions) =
            Default::default();
    }

    pub fn oldest(&self) -> Option<CaptureTime> {
        self.held.front().map(|&(step_start, _)| step_start)
    }

    /// In memory or on the disk.
    pub fn oldest_anywhere(&self) -> Option<CaptureTime> {
        self.oldest().into_iter().chain(self.oldest_away()).min()
    }

    /// Returns whether the shard now goes to `node`, which must be sent every slice that has no ack.
    pub fn handle_ack(&mut self, node: usize, ack: ShardAck) -> bool {
        let ShardAck { assigned_version, committed, refused, tier, .. } = ack;
        self.was_paused |= tier == Tier::Paused;
        // An ack reports only what is committed, so it holds even if it comes from a former owner.
        if committed >= self.committed {
            (self.committed, self.refused) = (committed, refused);
            self.gaps.forget_before(committed);
            self.inherited_gaps.forget_before(committed);
            self.tunnels.forget_before(committed);
            self.clock_moves.retain(|&(from, _)| from >= committed);
            self.lost_directions.retain(|&(until, _)| committed <= until);
            if !self.refused.contains(committed.saturating_sub(MICROSECOND)) {
                self.earlier_gaps.retain(|&(told_from, _)| committed <= told_from);
                self.others_gaps.retain(|&(told_from, _)| committed <= told_from);
            }
        }
        // Any owner is better than none: a cluster that is recovered from an older state counts its versions anew.
        let starts_over = assigned_version > self.assigned_version || self.route.is_none();
        if starts_over {
            if assigned_version != self.assigned_version {
                self.sent_earlier = self.ever_sent;
            }
            (self.route, self.last_route) = (Some(node), Some(node));
            (self.assigned_version, self.sent) = (assigned_version, CaptureTime::ZERO);
        }
        if self.route == Some(node) {
            self.tier = tier;
        }
        self.sent = self.sent.max(committed);
        starts_over
    }

    /// The oldest slice, if the cluster has decided on it. `has_predecessor` says that another feed had the tap before,
    /// and that feed is known to have delivered the time from `overlap_from` on. From `fed_from` on it has probably done so.
    pub fn pop_acked(
        &mut self,
        has_predecessor: bool,
        overlap_from: CaptureTime,
        fed_from: CaptureTime,
        step_end: impl Fn(CaptureTime) -> CaptureTime,
    ) -> Option<Ack> {
        let step_start = self.oldest().filter(|&step_start| step_start < self.committed)?;
        let is_refused = self.refused.contains(step_start);
        // What the shard has counted for this step came from an agent that could not read all of it.
        let step = step_start..step_end(step_start);
        let has_more = !is_refused && self.refused.within(step).any(|span| !self.unread.contains(span.start));
        let ack =
            self.remove(0, if is_refused || has_more { AckStatus::Refused } else { AckStatus::Counted })?;
        // A shard that meets a feed refuses all the time that it has covered, however it did that.
        let is_before_meeting = is_refused
            && self.refused.within(CaptureTime::ZERO..step_start + MICROSECOND).next()
                == Some(CaptureTime::ZERO..step_start + MICROSECOND);
        let is_delivered = is_before_meeting && !self.was_paused;
        // Its own agent has sent it, and did not live to hear the answer.
        if is_delivered && (fed_from..self.inherited_until).contains(&step_start) {
            return Some(Ack { status: AckStatus::Overlap, is_doubtful: true, ..ack });
        }
        if is_delivered && step_start >= overlap_from {
            return Some(Ack { status: AckStatus::Overlap, ..ack });
        }
        Some(Ack {
            is_doubtful: has_more
                || (is_refused && step_start < self.inherited_until)
                || (is_before_meeting && (has_predecessor || step_start < self.sent_earlier)),
            ..ack
        })
    }

    /// Lets go of the oldest slice whose step starts in `span`.
    pub fn pop_overlap(&mut self, span: &Range<CaptureTime>) -> Option<Ack> {
        let index = self.index_from(span.start);
        self.held.get(index).filter(|(step_start, _)| span.contains(step_start))?;
        if self.is_paused() {
            // The successor takes what the shard has passed for delivered, so only this agent can spool it.
            return self.remove(index, AckStatus::Refused).map(|ack| Ack { is_doubtful: true, ..ack });
        }
        self.remove(index, AckStatus::Overlap)
    }

    /// Declares a gap at `from`, where the tap begins to count, if a slice from before that is held. Connections
    /// there lack its packets. Acks cannot tell this, since a shard that has lost its state refuses all earlier time too.
    pub fn mark_refused_start(&mut self, from: CaptureTime) {
        if self.oldest().is_some_and(|step_start| step_start < from) {
            self.gaps.insert(from..from + MICROSECOND);
        }
    }

    pub fn can_drop(&self, from: CaptureTime) -> bool {
        self.held.back().is_some_and(|&(step_start, _)| self.first_droppable(from) <= step_start)
    }

    fn first_droppable(&self, from: CaptureTime) -> CaptureTime {
        from.max(self.ever_sent).max(self.inherited_until)
    }

    /// Drops the oldest slice in `span` that was never sent, leaving a gap that reaches to the next one.
    pub fn drop_oldest_unsent(&mut self, span: Range<CaptureTime>) -> Option<Ack> {
        let index = self.index_from(self.first_droppable(span.start));
        let ack = self.remove(index, AckStatus::Dropped)?;
        self.gaps
            .insert(ack.step_start..self.held.get(index).map_or(span.end, |&(step_start, _)| step_start));
        Some(ack)
    }

    pub fn next_step(&self) -> (Precedence, CaptureTime) {
        (self.tier.precedence(), self.sent)
    }

    /// What [`next_part`](Self::next_part) will cost.
    pub fn next_cost_bytes(&self) -> u64 {
        self.slice_at(self.sent).filter(|_| !self.is_paused()).map_or(QUIET_PART_BYTES, cost_bytes)
    }

    /// Sends the step at `sent`, and the quiet time that follows it. A paused shard also passes all steps before
    /// `prompt_sent`, since it may have been deferred for minutes.
    pub fn next_part(&mut self, shard: ShardId, captured: CaptureTime, prompt_sent: CaptureTime) -> Part {
        let from = if self.is_paused() { self.sent.max(prompt_sent) } else { self.sent };
        let mut unsent = self.held.range(self.index_from(from)..).peekable();
        let slice = unsent.next_if(|(step_start, _)| *step_start == self.sent).map(|(_, slice)| slice);
        // It stays held until the refusal is committed, like any other slice.
        let slice = slice.filter(|_| !self.is_paused());
        let to = unsent.next().map_or(captured, |&(step_start, _)| step_start);
        let to = self.next_away().map_or(to, |away| away.min(to));
        let mut gaps = self.gaps.clipped(self.sent.max(self.inherited_until)..to);
        self.inherited_gaps.within(self.sent..to).for_each(|gap| gaps.insert(gap));
        // The shard has gone back to before an ack, and those slices are gone.
        gaps.insert(self.sent..self.committed.min(to));
        let mut earlier = Spans::default();
        let earlier_gaps = self
            .earlier_gaps
            .iter()
            .chain(&self.others_gaps)
            .filter(|(_, gap)| gap.start < to && !self.is_paused());
        earlier_gaps.for_each(|(_, gap)| earlier.insert(gap.start..gap.end.min(to)));
        let lost_directions = self.lost_directions.iter().map(|(_, lost)| lost);
        let part = Part {
            shard,
            covers: to - self.sent,
            gaps: Gaps {
                missed: gaps,
                earlier,
                unread: self.unread.clipped(self.sent + u64::from(slice.is_some()) * MICROSECOND..to),
                tunnels: self.tunnels.clipped(self.sent..to),
                clock_moves: self
                    .clock_moves
                    .iter()
                    .filter(|(until, own)| self.sent <= *until && own.span.start < to)
                    .map(|(_, own)| (own.span.start, own.clone()))
                    .collect(),
                lost_directions: lost_directions.filter(|lost| lost.span.start < to).cloned().collect(),
                is_withheld: self.is_paused(),
            },
            slice: slice.map(|slice| slice.bytes.clone()).unwrap_or_default(),
            packets: slice.map_or(0, |slice| slice.packets),
        };
        (self.sent, self.ever_sent) = (to, self.ever_sent.max(to));
        part
    }

    fn is_paused(&self) -> bool {
        self.tier == Tier::Paused
    }

    fn index_from(&self, time: CaptureTime) -> usize {
        self.held.partition_point(|&(step_start, _)| step_start < time)
    }

    fn remove(&mut self, index: usize, status: AckStatus) -> Option<Ack> {
        let (step_start, slice) = self.held.remove(index)?;
        Some(Ack { step_start, slice, status, is_doubtful: false })
    }
}
