//! Times a side from the tap that is nearest its end.
//!
//! A direction's samples begin at the vantage that showed it first. The same segment is also timed to the last tap
//! that it passes, and that passage is taken off its sample.

use crosstap_packet::{Marks, Segment, TapId};
use crosstap_timing::{ShortMicros, SignedShortMicros};

use super::Vantages;
use crate::connection::HalfConnection;
use crate::seq::{SegmentExt, SeqNumber};
use crate::stored::{StateReader, Stored};

/// How long a timed segment took from the timing vantage to a later tap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimedPassage {
    pub took: ShortMicros,
    pub tap: TapId,
    pub ttl: u8,
    /// That tap has merged it with the segments that followed it.
    pub is_merged: bool,
}

/// A time from a direction's last tap to the receiver and back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NearSide {
    pub time: SignedShortMicros,
    pub tap: TapId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct NearTiming {
    /// With the end of its segment.
    passage: Option<(SeqNumber, TimedPassage)>,
    least: Option<NearSide>,
}

impl TimedPassage {
    /// `side_rtt` is from the timing vantage to the answer at `answer_tap`. If the direction passes that tap too,
    /// only a passage to there will do, since one clock then times the rest.
    #[inline]
    pub fn rest_of(
        self,
        side_rtt: SignedShortMicros,
        answer_tap: TapId,
        passes_answer_tap: impl FnOnce() -> bool,
    ) -> Option<NearSide> {
        (!self.took.is_zero() && (self.tap == answer_tap || !passes_answer_tap()))
            .then(|| NearSide { time: side_rtt.saturating_sub(self.took.cast_signed()), tap: self.tap })
    }
}

impl Vantages {
    #[inline(always)]
    pub fn tap_of(&self, vantage: usize) -> TapId {
        self.list[vantage].tap
    }
}

impl HalfConnection {
    /// Takes in any sighting, in case it is a copy of the segment that is being timed. One at the tap that times the
    /// `peer`'s answers is preferred to any other.
    #[inline(always)]
    pub fn note_passage(&mut self, tap: TapId, segment: &Segment, peer: &HalfConnection) {
        if tap != self.tap
            && let Some(timed_end) = self.sample.timed_end()
            && let Some(took) = self
                .sample
                .age_of(&Segment { len: segment.len - merged_after(timed_end, segment), ..*segment })
            && took.cast_signed() > SignedShortMicros::ZERO
            && (segment.seq_len() > 0 && segment.ttl <= self.ttl && !segment.marks.any(Marks::RESTAMPED))
            && let Some(vantages) = &mut self.vantages
            && (timed_end == segment.end() || vantages.list.len() == 2)
        {
            let (end, ttl, is_merged) = (segment.end(), segment.ttl, timed_end != segment.end());
            let answers_at = |tap| peer.sightings > 0 && peer.tap == tap;
            let is_better = vantages.near.passage.is_none_or(|(known_end, known)| {
                let is_further =
                    ttl < known.ttl || (ttl == known.ttl && tap != known.tap && took > known.took);
                known_end != end || (answers_at(tap), is_further) > (answers_at(known.tap), false)
            });
            if is_better {
                vantages.near.passage = Some((end, TimedPassage { took, tap, ttl, is_merged }));
            }
        }
    }

    /// The end of the frame that a later tap has merged the timed segment into.
    #[inline(always)]
    pub fn timed_frame_end(&self) -> Option<SeqNumber> {
        self.vantages.as_ref()?.near.passage.filter(|(_, passage)| passage.is_merged).map(|(end, _)| end)
    }

    /// Gives the segment that is being timed a passage which was noted elsewhere.
    pub fn adopt_passage(&mut self, passage: Option<TimedPassage>) {
        if let Some(vantages) = &mut self.vantages {
            vantages.near.passage = self.sample.timed_end().zip(passage);
        }
    }

    /// Takes in the sample of the segment that ends at `end`, whose answer passed `answer_tap`.
    #[inline(always)]
    pub fn time_near_side(&mut self, end: SeqNumber, side_rtt: SignedShortMicros, answer_tap: TapId) {
        if let Some(Vantages { near, list, .. }) = self.vantages.as_deref_mut()
            && let Some((_, passage)) = near
                .passage
                .take_if(|(known_end, _)| !known_end.is_after(end))
                .filter(|&(known_end, _)| known_end == end)
            && let Some(side) = passage
                .rest_of(side_rtt, answer_tap, || list.iter().any(|own| own.active && own.tap == answer_tap))
            && near.least.is_none_or(|least| side.time < least.time)
        {
            near.least = Some(side);
        }
    }

    /// The shortest so far. `None` if no sample has passed a later tap.
    pub fn near_side(&self) -> Option<NearSide> {
        self.vantages.as_ref()?.near.least
    }

    pub fn forget_near_side(&mut self) {
        self.vantages.iter_mut().for_each(|vantages| vantages.near = NearTiming::default());
    }
}

/// How many bytes follow `end` in a frame that holds it.
#[inline(always)]
fn merged_after(end: SeqNumber, frame: &Segment) -> u32 {
    Some(frame.end() - end).filter(|&rest| rest < frame.len).unwrap_or(0)
}

impl Stored for NearTiming {
    fn put(&self, out: &mut Vec<u8>) {
        self.least.map(|NearSide { time, tap }| (time, tap)).put(out);
        self.passage
            .map(|(end, TimedPassage { took, tap, ttl, is_merged })| ((end, took), (tap, (ttl, is_merged))))
            .put(out);
    }

    fn get(input: &mut StateReader) -> Option<NearTiming> {
        let least = Option::get(input)?.map(|(time, tap)| NearSide { time, tap });
        let passage = Option::get(input)?
            .map(|((end, took), (tap, (ttl, is_merged)))| (end, TimedPassage { took, tap, ttl, is_merged }));
        Some(NearTiming { passage, least })
    }
}
