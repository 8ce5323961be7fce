//! Notices when the clock that stamps a live pipe's frames steps forward.
//!
//! A frame that seems younger than those before it may only have been passed on sooner. But no tool can pass one on
//! before it has come, so only a stamp from the future shows a step.

use crosstap_timing::{CaptureTime, Micros};

/// Frames are looked at once a round, which hides up to a round's length of their lead.
const LEAST_STEP: Micros = Micros::from_millis(30);
/// A lead may grow by one part in so many of the time, as that of a clock that is slewed.
const SLEW: u64 = 2000;

#[derive(Default)]
pub(super) struct PipeLead {
    /// How far the stamps are known to be ahead of the host's clock, and when that was last looked at.
    known: Option<(Micros, CaptureTime)>,
}

impl PipeLead {
    /// Takes the newest stamp of a round that has had frames. Returns whether the clock has stepped.
    pub fn handle_round(&mut self, newest: CaptureTime, now: CaptureTime) -> bool {
        let lead = newest.saturating_since(now);
        let (known, since) = self.known.unwrap_or((lead, now));
        let has_stepped = lead >= known + LEAST_STEP;
        let most = if has_stepped { lead } else { known + now.saturating_since(since) / SLEW };
        self.known = Some((lead.min(most).max(known), now));
        has_stepped
    }
}
