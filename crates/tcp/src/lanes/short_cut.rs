//! The common case among lanes in series: the leader brings the next segment, or a follower its copy.

use crosstap_packet::{Segment, TapId};

use super::Lane;
use crate::mirror::Print;
use crate::sender::Sender;
use crate::seq::{self, MAX_JUMP, after};
use crate::short_cut::newly_acked;

impl Sender {
    /// Takes in an ordinary segment, apart from counting and timing it, and returns how far it moves its
    /// lane's acknowledgement on. `None` leaves the state unchanged.
    #[inline(always)]
    pub fn try_observe_in_series(&mut self, tap: TapId, segment: &Segment, lag_us: u32) -> Option<u32> {
        match self.lanes.as_ref()?.list.len() {
            2 => self.try_among::<2>(tap, segment, lag_us),
            3 => self.try_among::<3>(tap, segment, lag_us),
            _ => None,
        }
    }

    /// The number of lanes is a constant so that the loops over them unroll.
    #[inline(always)]
    fn try_among<const LANES: usize>(&mut self, tap: TapId, segment: &Segment, lag_us: u32) -> Option<u32> {
        let lanes =
            self.lanes.as_deref().filter(|lanes| lanes.evidence.is_proof() && lanes.mirror.is_none())?;
        let list: &[Lane; LANES] = lanes.list.as_slice().try_into().ok()?;
        let now_us = seq::clock(segment);
        let at = list.iter().position(|lane| (lane.tap, lane.ttl) == (tap, segment.ttl))?;
        let lane = &list[at];
        if !(lane.has_position && lane.has_ack && list.iter().all(|lane| lane.active)) {
            return None;
        }
        let print = Print::of(segment);
        let acked = newly_acked(segment, &lane.stream, lane.ack, || print == lane.print)?;
        let end = segment.seq.wrapping_add(segment.len);
        let at_edge = segment.seq == self.stream.next;
        let is_copy = lane.is_owed(self.is_extended_by(segment), self.is_timely(segment, lag_us));
        let is_plain = if is_copy {
            !after(end, self.stream.next) && (segment.len == 0 || self.holds(segment))
        } else {
            let is_overdue = |lane: &Lane| lane.is_overdue(now_us, lag_us);
            at_edge && segment.ack.wrapping_sub(self.ack) <= MAX_JUMP && !list.iter().any(is_overdue)
        };
        if !is_plain {
            return None;
        }

        let lanes = self.lanes.as_deref_mut()?;
        lanes.count_copy(is_copy, if is_copy { segment.len } else { 0 });
        let list: &mut [Lane; LANES] = lanes.list.as_mut_slice().try_into().ok()?;
        if !is_copy {
            list.iter_mut().for_each(|lane| lane.miss(now_us));
        }
        let lane = &mut list[at];
        lane.settle(is_copy, true);
        lane.stream.next = end;
        lane.note_latest(segment, print);
        if !is_copy {
            (self.stream.next, self.ack) = (end, segment.ack);
            self.note_latest(segment, print);
        }
        Some(acked)
    }

    /// Whether all of a segment has been seen. Below a young stream's start, nothing has.
    #[inline(always)]
    pub fn holds(&self, segment: &Segment) -> bool {
        self.stream.holds(segment) && !(after(self.stream.start, segment.seq) && self.is_young())
    }
}
