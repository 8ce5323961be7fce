//! Notices when the clock that stamps a live pipe's frames steps forward.
//!
//! A frame that seems younger than those before it may only have been passed on sooner. So it shows a step only if it
//! comes from the future, or if the frames' least age had been steady until then.

use crosstap_timing::{CaptureTime, Micros, SignedMicros};

use crate::plateau::Plateau;

/// Frames are looked at once a round, which hides up to a round's length of their lead.
const LEAST_STEP: Micros = Micros::from_millis(30);
/// A lead may grow by one part in so many of the time, as that of a clock that is slewed.
const SLEW: u64 = 2000;
/// A tool that hands sparse frames over in blocks does not keep their age steady for so long.
const STEADY_PERIODS: usize = 6;

pub(super) struct PipeLead {
    /// How far the stamps are known to be ahead of the host's clock, and when that was last looked at.
    known: Option<(SignedMicros, CaptureTime)>,
    ages: Plateau,
}

impl Default for PipeLead {
    fn default() -> PipeLead {
        PipeLead { known: None, ages: Plateau::new(STEADY_PERIODS, LEAST_STEP / 2) }
    }
}

impl PipeLead {
    /// Takes the newest stamp of a round that has had frames. Returns whether the clock has stepped.
    pub fn handle_round(&mut self, newest: CaptureTime, now: CaptureTime) -> bool {
        let lead = newest.signed_since(now);
        let (known, since) = self.known.unwrap_or((lead.max(SignedMicros::ZERO), now));
        let has_stepped = lead >= known + LEAST_STEP.signed();
        if has_stepped {
            self.ages.clear();
        }
        let most = if has_stepped { lead } else { known + (now.saturating_since(since) / SLEW).signed() };
        let known = lead.min(most).max(known);
        self.known = Some((self.ages.add(-lead, now).map_or(known, |age| known.min(-age)), now));
        has_stepped
    }

    /// The clock has stepped back by so much, and may return at any moment.
    pub fn handle_step_back(&mut self, step: Micros) {
        self.known.iter_mut().for_each(|(known, _)| *known -= step.signed());
        self.ages.clear();
    }
}
