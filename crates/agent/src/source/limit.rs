//! Keeps recorded traffic out of the future. The cluster's time would follow it there, and refuse all later packets.

use std::time::{Instant, SystemTime};

use anyhow::bail;
use crosstap_timing::{CaptureTime, Micros, RECONNECT, SECOND};

use crate::shared::{SharedTap, Stopping};

/// Traffic that is no further ahead than this, as from a host whose clock is a little fast, waits for its time.
const WAIT: Micros = Micros::from_secs(60);

pub(super) struct TimeLimit<'a> {
    shared: &'a SharedTap,
    max_skew: Micros,
    /// The latest that the cluster's clock could be when it was last read. Traffic from the past needs no new reading.
    latest: CaptureTime,
    /// The time that was too far ahead.
    refused: Option<CaptureTime>,
    /// A live source waits only so long for the cluster's clock, and then goes by its host's, as a capture does.
    guesses_from: Option<Instant>,
}

impl<'a> TimeLimit<'a> {
    pub fn new(shared: &'a SharedTap, max_skew: Micros) -> TimeLimit<'a> {
        let guesses_from = shared.hello.live.then(|| Instant::now() + RECONNECT.to_duration());
        TimeLimit { shared, max_skew, latest: CaptureTime::ZERO, refused: None, guesses_from }
    }

    /// Fails if the input has to end before `time`, or the agent is stopping.
    pub fn admit(&mut self, time: CaptureTime) -> Result<(), Stopping> {
        if time > self.latest && time > self.read_clock()? + WAIT {
            self.refused = Some(time);
            return Err(Stopping);
        }
        Ok(())
    }

    /// Returns once a watermark may be at `time`.
    pub fn wait_for(&mut self, time: CaptureTime) -> Result<(), Stopping> {
        while time > self.latest && time > self.read_clock()? {
            self.shared.sleep(SECOND.min(time - self.latest).to_duration())?;
        }
        Ok(())
    }

    fn read_clock(&mut self) -> Result<CaptureTime, Stopping> {
        self.latest = self.shared.wait_for_clocks(self.guesses_from)?.latest(self.max_skew);
        Ok(self.latest)
    }

    pub fn has_refused(&self) -> bool {
        self.refused.is_some()
    }

    pub fn check(&self) -> anyhow::Result<()> {
        let Some(refused) = self.refused else { return Ok(()) };
        // The formatter ends with the year 9999.
        let date = |instant: CaptureTime| {
            let time =
                SystemTime::UNIX_EPOCH + instant.since_zero().min(253_402_300_799 * SECOND).to_duration();
            humantime::format_rfc3339_seconds(time)
        };
        bail!(
            "the input is refused from a frame dated {} on, because the cluster's clock says {}; \
             correct the times, or use `crosstap analyze`",
            date(refused),
            date(self.latest)
        )
    }
}
