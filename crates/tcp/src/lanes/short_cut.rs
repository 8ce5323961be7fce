//! The common case among lanes in series: the leader brings the next segment, or a follower its copy.

use crosstap_packet::{Segment, TapId};

use crate::Rules;
use crate::mirror::Print;
use crate::seen::Seen;
use crate::sender::Sender;
use crate::seq::{self, after};

impl Sender {
    /// The part of [`Sender::try_observe_ordinary`] for a direction with lanes.
    #[inline]
    pub fn try_observe_ordinary_in_series(
        &mut self,
        tap: TapId,
        segment: &Segment,
        rules: &Rules,
    ) -> Option<Seen> {
        let lanes =
            self.lanes.as_deref_mut().filter(|lanes| lanes.evidence.is_proof() && lanes.mirror.is_none())?;
        let list = &mut lanes.list[..];
        let (now_us, lag_us) = (seq::clock(segment), rules.lag_us());
        let at = list.iter().position(|lane| (lane.tap, lane.ttl) == (tap, segment.ttl))?;
        let lane = &list[at];
        if !(lane.has_position && lane.has_ack) || list.len() < 2 || !list.iter().all(|lane| lane.active) {
            return None;
        }
        let seen = Seen::of_ordinary(segment, &lane.stream, lane.ack)?;
        let (print, end) = (Print::of(segment), segment.seq.wrapping_add(segment.len));
        let leads = segment.seq == self.stream.next && lane.ack == self.ack;
        if leads {
            let mut others = list.iter().enumerate().filter(|(other, _)| *other != at);
            if others.any(|(_, lane)| lane.missed > 0 && now_us.wrapping_sub(lane.since_us) > lag_us) {
                return None;
            }
            list.iter_mut().for_each(|lane| lane.miss(now_us));
            list[at].owed = 0;
        } else {
            let follows = lane.owed > 0
                && !after(end, self.stream.next)
                && !after(segment.ack, self.ack)
                && !after(segment.ts_val, self.ts_val)
                && now_us.wrapping_sub(self.last_us) <= lag_us
                && (segment.len == 0 || !self.stream.has_holes());
            if !follows {
                return None;
            }
            list[at].owed -= 1;
            lanes.copies = lanes.copies.wrapping_add(1);
            lanes.copied_bytes = lanes.copied_bytes.wrapping_add(segment.len.into());
        }
        list[at].stream.next = end;
        list[at].note_latest(segment, print);
        if leads {
            self.advance(segment, print);
        }
        Some(if (tap, segment.ttl) == (self.tap, self.ttl) { seen } else { Seen::default() })
    }
}
