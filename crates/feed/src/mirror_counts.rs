//! Carries ERSPAN's sequence numbers over to a tap's next agent, since only the frame after a loss shows it.

use crosstap_packet::MirrorSession;
use crosstap_timing::{CaptureTime, SECOND};
use serde::{Deserialize, Serialize};

use crate::mirror_order::{MAX_LEAP, MAX_SESSIONS};

/// The last frame that an agent has had from each of the switches' counters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MirrorCounts {
    /// The end of that agent's batches.
    pub(crate) until: CaptureTime,
    pub(crate) last: Vec<NumberedFrame>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NumberedFrame {
    pub session: MirrorSession,
    pub number: u32,
    pub time: CaptureTime,
}

impl MirrorCounts {
    /// Takes out the counter that the next agent's `first` frame of it goes on from. Returns since when frames are missing.
    /// The first counter that a session shows always goes on from one, however far their numbers are apart.
    pub(crate) fn settle(&mut self, first: NumberedFrame, opens_session: bool) -> Option<CaptureTime> {
        let missing = |last: &NumberedFrame| first.number.wrapping_sub(last.number).wrapping_sub(1) as i32;
        let distance = |last: &NumberedFrame| u64::from(missing(last).unsigned_abs());
        let own = self.last.iter().enumerate().filter(|(_, last)| last.session == first.session);
        let nearest =
            own.clone().filter(|(_, last)| distance(last) < MAX_LEAP).min_by_key(|(_, last)| distance(last));
        let (place, _) = nearest.or(own.max_by_key(|(_, last)| last.time).filter(|_| opens_session))?;
        let last = self.last.swap_remove(place);
        let is_lost = match missing(&last) {
            // A switch that does not count repeats its number.
            -1 | 0 => false,
            1.. => last.time < first.time,
            // Both agents have had the frame, though perhaps at different times, unless the switch has started over.
            ..-1 => last.time.saturating_add(SECOND) < first.time,
        };
        is_lost.then_some(last.time)
    }

    /// What an agent leaves that has inherited these, and whose own batches end at `until`.
    pub(crate) fn followed_by(
        &self,
        own: impl Iterator<Item = NumberedFrame>,
        until: CaptureTime,
    ) -> MirrorCounts {
        let mut last = Vec::from_iter(self.last.iter().copied().chain(own));
        last.sort_by_key(|frame| std::cmp::Reverse(frame.time));
        last.truncate(MAX_SESSIONS);
        if last.is_empty() { MirrorCounts::default() } else { MirrorCounts { until, last } }
    }
}
