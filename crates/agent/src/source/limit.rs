//! Keeps recorded traffic out of the future. The cluster's time would follow it there, and refuse all later packets.

use std::time::SystemTime;

use anyhow::bail;
use crosstap_timing::{CaptureTime, Micros, SECOND};

use crate::shared::{Closed, Shared};

/// Traffic that is no further ahead than this, as from a host whose clock is a little fast, waits for its time.
const WAIT_US: Micros = Micros::from_secs(60);

pub(super) struct TimeLimit<'a> {
    shared: &'a Shared,
    max_skew_us: Micros,
    /// The latest that the cluster's clock could be when it was last read. Traffic from the past needs no new reading.
    latest_us: CaptureTime,
    /// The time that was too far ahead.
    refused_us: Option<CaptureTime>,
}

impl<'a> TimeLimit<'a> {
    pub fn new(shared: &'a Shared, max_skew_us: Micros) -> TimeLimit<'a> {
        TimeLimit { shared, max_skew_us, latest_us: CaptureTime::ZERO, refused_us: None }
    }

    /// Fails if the input has to end before `time_us`, or the agent is stopping.
    pub fn admit(&mut self, time_us: CaptureTime) -> Result<(), Closed> {
        if time_us > self.latest_us && time_us > self.read_clock()? + WAIT_US {
            self.refused_us = Some(time_us);
            return Err(Closed);
        }
        Ok(())
    }

    /// Returns once a watermark may be at `time_us`.
    pub fn wait_for(&mut self, time_us: CaptureTime) -> Result<(), Closed> {
        while time_us > self.latest_us && time_us > self.read_clock()? {
            self.shared.sleep(SECOND.min(time_us - self.latest_us).to_duration())?;
        }
        Ok(())
    }

    fn read_clock(&mut self) -> Result<CaptureTime, Closed> {
        self.latest_us = self.shared.wait_for_clocks()?.latest_us(self.max_skew_us);
        Ok(self.latest_us)
    }

    pub fn has_refused(&self) -> bool {
        self.refused_us.is_some()
    }

    pub fn check(&self) -> anyhow::Result<()> {
        let Some(refused_us) = self.refused_us else { return Ok(()) };
        // The formatter ends with the year 9999.
        let date = |time_us: CaptureTime| {
            let time =
                SystemTime::UNIX_EPOCH + time_us.since_zero().min(253_402_300_799 * SECOND).to_duration();
            humantime::format_rfc3339_seconds(time)
        };
        bail!(
            "the input is refused from a frame dated {} on, because the cluster's clock says {}; \
             correct the times, or use `crosstap analyze`",
            date(refused_us),
            date(self.latest_us)
        )
    }
}
