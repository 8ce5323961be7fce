//! The common case among lanes in series: the leader brings the next segment, or a follower its copy.

use crosstap_packet::{Marks, Segment, TapId};

use super::Lane;
use crate::mirror::Print;
use crate::sender::{Sender, Shown};
use crate::seq::{self, after};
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
            self.lanes.as_deref_mut().filter(|lanes| lanes.evidence.is_proof() && lanes.mirror.is_none())?;
        let list: &mut [Lane; LANES] = lanes.list.as_mut_slice().try_into().ok()?;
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
        let is_newest = (at_edge && segment.len > 0)
            || after(segment.ack, self.ack)
            || (segment.marks.any(Marks::TIMESTAMPS)
                && self.shown.contains(Shown::TIMESTAMPS)
                && after(segment.ts_val, self.ts_val));
        let is_copy = !is_newest && lane.owed > 0 && now_us.wrapping_sub(self.last_us) <= lag_us;
        if is_copy {
            if after(end, self.stream.next) || (segment.len > 0 && !self.stream.holds(segment)) {
                return None;
            }
            list[at].owed -= 1;
            lanes.copies = lanes.copies.wrapping_add(1);
            lanes.copied_bytes = lanes.copied_bytes.wrapping_add(segment.len.into());
        } else {
            let is_overdue = |lane: &Lane| lane.missed > 0 && now_us.wrapping_sub(lane.since_us) > lag_us;
            if !at_edge || after(self.ack, segment.ack) || list.iter().any(is_overdue) {
                return None;
            }
            list.iter_mut().for_each(|lane| lane.miss(now_us));
            list[at].owed = 0;
        }
        let lane = &mut list[at];
        (lane.stream.next, lane.ack) = (end, segment.ack);
        (lane.print, lane.since_us, lane.missed) = (print, now_us, 0);
        if !is_copy {
            (self.stream.next, self.ack) = (end, segment.ack);
            self.note_latest(segment, print);
        }
        Some(acked)
    }
}
