//! The next segment or acknowledgement of a flowing stream, which is what nearly every packet is.
//!
//! This is a fast path through [`FullState::observe`]: it does the same, or else changes nothing.

use crosstap_packet::{Marks, Segment, Side, TapId};

use crate::connection::{FullState, HalfConnection, PairMut, SeenFlags, is_ordinary};
use crate::dedup::same_tap::Fingerprint;
use crate::seq::{MAX_JUMP, SegmentExt, SeqNumber};
use crate::sequence::{Ack, Data, Observation, Stream};
use crate::{Rules, Sighting};

impl FullState {
    /// Takes in segments for as long as they come in time and simply continue their streams. Those fit
    /// without being asked. Returns how many it took.
    #[inline]
    pub fn observe_ordinary(&mut self, sightings: &[Sighting], rules: &Rules) -> usize {
        match sightings.last() {
            Some((_, last)) if rules.has_expired(self.last_us, last.time_us) => {
                self.observe_timely(sightings, rules)
            }
            _ => self.fast_path(sightings, rules),
        }
    }

    #[cold]
    fn observe_timely(&mut self, sightings: &[Sighting], rules: &Rules) -> usize {
        let take = |sighting: &&Sighting| {
            !rules.has_expired(self.last_us, sighting.1.time_us) && self.fast_path(&[**sighting], rules) == 1
        };
        sightings.iter().take_while(take).count()
    }

    #[inline(never)]
    pub fn fast_path(&mut self, sightings: &[Sighting], rules: &Rules) -> usize {
        let (mut rest, lag_us) = (sightings, rules.lag_us());
        // Each side's latest segment, if its fingerprint has yet to be taken. Most fingerprints are never
        // needed.
        let (mut low, mut high) = (None, None);
        while let [(tap, segment), later @ ..] = rest
            // With a copy of the code for each side, every field is at a fixed place.
            && match segment.sender {
                Side::Low => self.pair_mut(Side::Low).take(*tap, segment, &mut low, lag_us, rules),
                Side::High => self.pair_mut(Side::High).take(*tap, segment, &mut high, lag_us, rules),
            }
        {
            rest = later;
        }
        for (sender, unhashed) in self.halves.iter_mut().zip([low, high]) {
            sender.fingerprint = unhashed.map_or(sender.fingerprint, Fingerprint::of);
        }
        let taken = sightings.len() - rest.len();
        if let Some((_, last)) = sightings[..taken].last() {
            self.last_us = self.last_us.max(last.time_us);
        }
        taken
    }
}

impl PairMut<'_> {
    #[inline(always)]
    fn take<'a>(
        &mut self,
        tap: TapId,
        segment: &'a Segment,
        unhashed: &mut Option<&'a Segment>,
        lag_us: u32,
        rules: &Rules,
    ) -> bool {
        let sender = &mut *self.sender;
        if !sender.allows_fast_path(segment) {
            return false;
        }
        let silence_us = segment.short_time() - sender.last_us;
        if sender.vantages.is_some() {
            let Some(acked) = sender.try_observe_in_series(tap, segment, lag_us) else { return false };
            sender.count_sighting(segment);
            if sender.is_timed_by(tap, segment) {
                self.time_ordinary(segment, acked, silence_us, rules);
            }
            return true;
        }
        if !sender.is_timed_by(tap, segment) || sender.skips_ip_ids(segment) {
            return false;
        }
        let repeats_fingerprint =
            || Fingerprint::of(segment) == unhashed.map_or(sender.fingerprint, Fingerprint::of);
        let Some(acked) = newly_acked(segment, &sender.stream, sender.ack, repeats_fingerprint) else {
            return false;
        };
        (sender.stream.next, sender.ack) = (segment.seq() + segment.len, segment.ack());
        (*unhashed, sender.fingerprint.ip_id) = (Some(segment), segment.ip_id);
        sender.note_times(segment);
        sender.count_sighting(segment);
        self.time_ordinary(segment, acked, silence_us, rules);
        true
    }

    #[inline(always)]
    fn time_ordinary(&mut self, segment: &Segment, acked: u32, silence_us: u32, rules: &Rules) {
        let data = if segment.len > 0 { Data::InOrder } else { Data::None };
        let ack = match (acked, segment.len) {
            (1.., _) => Ack::Advances,
            (0, 0) => Ack::Duplicate,
            _ => Ack::None,
        };
        self.time(segment, Observation { timed: true, data, ack, moved: false }, silence_us, rules);
    }
}

impl HalfConnection {
    /// Whether the handshake is over, and the segment says nothing but its numbers.
    #[inline(always)]
    fn allows_fast_path(&self, segment: &Segment) -> bool {
        let unsettled = SeenFlags::RIVAL_ISNS | SeenFlags::RESET | SeenFlags::TIMING_PARALLEL;
        let is_settled =
            |rare: SeenFlags| self.seen & (SeenFlags::PLAIN_ACK | unsettled | rare) == SeenFlags::PLAIN_ACK;
        let passes_fin = || self.has(SeenFlags::FIN) && segment.end().is_after(self.stream.next);
        is_ordinary(segment)
            && !segment.marks.any(Marks::DSACK | Marks::RESTAMPED)
            && segment.window != 0
            && !self.is_first_to_follow_syn(segment)
            && (is_settled(SeenFlags::FIN | SeenFlags::DOUBTED_COPY)
                || (is_settled(SeenFlags::empty()) && !passes_fin() && !self.awaits_late_copy()))
    }

    #[inline(always)]
    fn is_timed_by(&self, tap: TapId, segment: &Segment) -> bool {
        (tap, segment.ttl) == (self.tap, self.ttl)
    }
}

/// How far an ordinary segment moves `ack` on, if it continues `stream`, and neither falls behind `ack` nor
/// repeats the packet before it.
#[inline(always)]
pub fn newly_acked(
    segment: &Segment,
    stream: &Stream,
    ack: SeqNumber,
    repeats_fingerprint: impl FnOnce() -> bool,
) -> Option<u32> {
    let acked = segment.ack() - ack;
    let is_next = stream.simply_continues(segment.seq(), segment.len)
        && acked <= MAX_JUMP
        && (acked | segment.len != 0 || !repeats_fingerprint());
    is_next.then_some(acked)
}
