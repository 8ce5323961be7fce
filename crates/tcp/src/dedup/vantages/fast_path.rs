//! The common case among vantages in series: the leader brings the next segment, or a follower its copy.

use crosstap_packet::{Segment, TapId};

use super::Vantage;
use crate::connection::HalfConnection;
use crate::dedup::same_tap::Fingerprint;
use crate::fast_path::newly_acked;
use crate::seq::{MAX_JUMP, SegmentExt};

impl HalfConnection {
    /// Takes in an ordinary segment, apart from counting and timing it, and returns how far it moves its
    /// vantage's acknowledgement on. `None` leaves the state unchanged.
    #[inline(always)]
    pub fn try_observe_in_series(&mut self, tap: TapId, segment: &Segment, lag_us: u32) -> Option<u32> {
        match self.vantages.as_ref()?.list.len() {
            2 => self.try_among::<2>(tap, segment, lag_us),
            3 => self.try_among::<3>(tap, segment, lag_us),
            _ => None,
        }
    }

    /// The number of vantages is a constant so that the loops over them unroll.
    #[inline(always)]
    fn try_among<const VANTAGES: usize>(
        &mut self,
        tap: TapId,
        segment: &Segment,
        lag_us: u32,
    ) -> Option<u32> {
        let vantages = self
            .vantages
            .as_deref()
            .filter(|vantages| vantages.series_score.is_proof() && vantages.duplicates.is_none())?;
        let list: &[Vantage; VANTAGES] = vantages.list.as_slice().try_into().ok()?;
        let now_us = segment.short_time();
        let at = list.iter().position(|vantage| (vantage.tap, vantage.ttl) == (tap, segment.ttl))?;
        let vantage = &list[at];
        if !(vantage.has_position && vantage.has_ack && list.iter().all(|vantage| vantage.active)) {
            return None;
        }
        let fingerprint = Fingerprint::of(segment);
        let acked =
            newly_acked(segment, &vantage.stream, vantage.ack, || fingerprint == vantage.fingerprint)?;
        let end = segment.seq() + segment.len;
        let at_edge = segment.seq() == self.stream.next;
        let is_copy = vantage.expects_copy(self.is_advanced_by(segment), self.is_timely(segment, lag_us));
        let is_plain = if is_copy {
            !end.is_after(self.stream.next) && (segment.len == 0 || self.holds(segment))
        } else {
            let is_overdue = |vantage: &Vantage| vantage.is_overdue(now_us, lag_us);
            at_edge && segment.ack() - self.ack <= MAX_JUMP && !list.iter().any(is_overdue)
        };
        if !is_plain {
            return None;
        }

        let vantages = self.vantages.as_deref_mut()?;
        vantages.count_copy(is_copy, if is_copy { segment.len } else { 0 });
        let list: &mut [Vantage; VANTAGES] = vantages.list.as_mut_slice().try_into().ok()?;
        if !is_copy {
            list.iter_mut().for_each(|vantage| vantage.miss(now_us));
        }
        vantages.probe.time(list, at, segment, fingerprint, !is_copy, lag_us);
        let vantage = &mut list[at];
        vantage.settle(is_copy, true);
        vantage.stream.next = end;
        vantage.note_latest(segment, fingerprint);
        if !is_copy {
            (self.stream.next, self.ack) = (end, segment.ack());
            self.note_latest(segment, fingerprint);
        }
        Some(acked)
    }

    /// Whether all of a segment has been seen. Bytes before the stream's start have not.
    #[inline(always)]
    fn holds(&self, segment: &Segment) -> bool {
        self.stream.holds(segment)
            && !(self.stream.start.is_after(segment.seq()) && self.start_is_comparable())
    }
}
