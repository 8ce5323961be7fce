//! One shard's share of a tap's buffer.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_slice::Slice;
use crosstap_timing::{CaptureTime, MICROSECOND};

use super::{Ack, AckStatus};
use crate::ids::ShardId;
use crate::messages::{Gaps, Part, ShardAck};
use crate::spans::Spans;
use crate::turn::{QUIET_PART_BYTES, SLICE_OVERHEAD_BYTES};

#[derive(Default)]
pub(super) struct ShardQueue {
    /// Slices that wait for an ack, each with the start of its step, oldest first.
    pub held: VecDeque<(CaptureTime, Slice)>,
    pub gaps: Spans,
    /// See [`Gaps::unread`].
    pub unread: Spans,
    /// See [`Gaps::tunnels`].
    pub tunnels: Spans,
    /// The node that owns the shard, while it is connected.
    pub route: Option<usize>,
    /// The same, also while it is not.
    pub last_route: Option<usize>,
    pub assigned_version: u64,
    /// The routed node has been sent all time before this.
    pub sent_us: CaptureTime,
    /// Some node may have seen the slices before this, so they cannot be dropped.
    ever_sent_us: CaptureTime,
    /// What that was when the shard was last assigned. An earlier owner may have counted those.
    sent_earlier_us: CaptureTime,
    pub committed_us: CaptureTime,
    refused: Spans,
    /// As its owner last said.
    is_paused: bool,
}

pub(super) fn cost_bytes(slice: &Slice) -> u64 {
    slice.bytes.len() as u64 + SLICE_OVERHEAD_BYTES
}

impl ShardQueue {
    pub fn hold(&mut self, step_start_us: CaptureTime, slice: Slice) {
        self.held.push_back((step_start_us, slice));
    }

    pub fn oldest_us(&self) -> Option<CaptureTime> {
        self.held.front().map(|&(step_start_us, _)| step_start_us)
    }

    /// Returns whether the shard now goes to `node`, which must be sent every slice that has no ack.
    pub fn handle_ack(&mut self, node: usize, ack: ShardAck) -> bool {
        let ShardAck { assigned_version, committed_us, refused, is_paused, .. } = ack;
        // An ack reports only what is committed, so it holds even if it comes from a former owner.
        if committed_us >= self.committed_us {
            (self.committed_us, self.refused) = (committed_us, refused);
            self.gaps.forget_before(committed_us);
            self.tunnels.forget_before(committed_us);
        }
        // Any owner is better than none: a cluster that is recovered from an older state counts its versions anew.
        let starts_over = assigned_version > self.assigned_version || self.route.is_none();
        if starts_over {
            if assigned_version != self.assigned_version {
                self.sent_earlier_us = self.ever_sent_us;
            }
            (self.route, self.last_route) = (Some(node), Some(node));
            (self.assigned_version, self.sent_us) = (assigned_version, CaptureTime::ZERO);
        }
        if self.route == Some(node) {
            self.is_paused = is_paused;
        }
        self.sent_us = self.sent_us.max(committed_us);
        starts_over
    }

    /// The oldest slice, if the cluster has decided on it. `has_predecessor` says that another feed had the tap before,
    /// and that feed is known to have delivered the time from `overlap_from_us` on.
    pub fn pop_acked(
        &mut self,
        has_predecessor: bool,
        overlap_from_us: CaptureTime,
        step_end_us: impl Fn(CaptureTime) -> CaptureTime,
    ) -> Option<Ack> {
        let step_start_us = self.oldest_us().filter(|&step_start_us| step_start_us < self.committed_us)?;
        let is_refused = self.refused.contains(step_start_us);
        // What the shard has counted for this step came from an agent that could not read all of it.
        let step_us = step_start_us..step_end_us(step_start_us);
        let has_more =
            !is_refused && self.refused.within(step_us).any(|span| !self.unread.contains(span.start));
        let ack =
            self.remove(0, if is_refused || has_more { AckStatus::Refused } else { AckStatus::Counted })?;
        // A shard that meets a feed refuses all the time that it has covered, however it did that.
        let is_before_meeting = is_refused
            && self.refused.within(CaptureTime::ZERO..step_start_us + MICROSECOND).next()
                == Some(CaptureTime::ZERO..step_start_us + MICROSECOND);
        if is_before_meeting && step_start_us >= overlap_from_us {
            return Some(Ack { status: AckStatus::Overlap, ..ack });
        }
        Some(Ack {
            is_doubtful: has_more
                || (is_before_meeting && (has_predecessor || step_start_us < self.sent_earlier_us)),
            ..ack
        })
    }

    /// Lets go of the oldest slice whose step starts in `span_us`.
    pub fn pop_overlap(&mut self, span_us: &Range<CaptureTime>) -> Option<Ack> {
        let index = self.index_from(span_us.start);
        self.held.get(index).filter(|(step_start_us, _)| span_us.contains(step_start_us))?;
        if self.is_paused {
            // The successor takes what the shard has passed for delivered, so only this agent can spool it.
            return self.remove(index, AckStatus::Refused).map(|ack| Ack { is_doubtful: true, ..ack });
        }
        self.remove(index, AckStatus::Overlap)
    }

    /// Declares a gap at `from_us`, where the tap begins to count, if a slice from before that is held. Connections
    /// there lack its packets. Acks cannot tell this, since a shard that has lost its state refuses all earlier time too.
    pub fn mark_refused_start(&mut self, from_us: CaptureTime) {
        if self.oldest_us().is_some_and(|step_start_us| step_start_us < from_us) {
            self.gaps.insert(from_us..from_us + MICROSECOND);
        }
    }

    pub fn can_drop(&self) -> bool {
        self.held.back().is_some_and(|&(step_start_us, _)| step_start_us >= self.ever_sent_us)
    }

    /// Drops the oldest slice that was never sent, leaving a gap that reaches to the next one.
    pub fn drop_oldest_unsent(&mut self, captured_us: CaptureTime) -> Option<Ack> {
        let index = self.index_from(self.ever_sent_us);
        let ack = self.remove(index, AckStatus::Dropped)?;
        self.gaps.insert(
            ack.step_start_us..self.held.get(index).map_or(captured_us, |&(step_start_us, _)| step_start_us),
        );
        Some(ack)
    }

    /// What [`next_part`](Self::next_part) will cost.
    pub fn next_cost_bytes(&self) -> u64 {
        let next =
            self.held.get(self.index_from(self.sent_us)).filter(|(start_us, _)| *start_us == self.sent_us);
        next.filter(|_| !self.is_paused).map_or(QUIET_PART_BYTES, |(_, slice)| cost_bytes(slice))
    }

    /// Sends the step at `sent_us`, and the quiet time that follows it.
    pub fn next_part(&mut self, shard: ShardId, captured_us: CaptureTime) -> Part {
        let mut unsent = self.held.range(self.index_from(self.sent_us)..).peekable();
        let slice =
            unsent.next_if(|(step_start_us, _)| *step_start_us == self.sent_us).map(|(_, slice)| slice);
        // It stays held until the refusal is committed, like any other slice.
        let slice = slice.filter(|_| !self.is_paused);
        let to_us = unsent.next().map_or(captured_us, |&(step_start_us, _)| step_start_us);
        let mut gaps = self.gaps.clipped(self.sent_us..to_us);
        // The shard has gone back to before an ack, and those slices are gone.
        gaps.insert(self.sent_us..self.committed_us.min(to_us));
        let part = Part {
            shard,
            covers_us: to_us - self.sent_us,
            gaps: Gaps {
                missed: gaps,
                unread: self.unread.clipped(self.sent_us + u64::from(slice.is_some()) * MICROSECOND..to_us),
                tunnels: self.tunnels.clipped(self.sent_us..to_us),
                is_withheld: self.is_paused,
            },
            slice: slice.map(|slice| slice.bytes.clone()).unwrap_or_default(),
            packets: slice.map_or(0, |slice| slice.packets),
        };
        (self.sent_us, self.ever_sent_us) = (to_us, self.ever_sent_us.max(to_us));
        part
    }

    fn index_from(&self, time_us: CaptureTime) -> usize {
        self.held.partition_point(|&(step_start_us, _)| step_start_us < time_us)
    }

    fn remove(&mut self, index: usize, status: AckStatus) -> Option<Ack> {
        let (step_start_us, slice) = self.held.remove(index)?;
        Some(Ack { step_start_us, slice, status, is_doubtful: false })
    }
}
