//! Keeps recorded traffic out of the future. The cluster's time would follow it there, and refuse all later packets.

use std::time::{Duration, SystemTime};

use anyhow::bail;
use crosstap_timing::SECOND;

use crate::shared::{Closed, Shared};

/// Traffic that is no further ahead than this, as from a host whose clock is a little fast, waits for its time.
const WAIT_US: u64 = 60 * SECOND;

pub(super) struct TimeLimit<'a> {
    shared: &'a Shared,
    max_skew_us: u64,
    /// The latest that the cluster's clock could be when it was last read. Traffic from the past needs no new reading.
    latest_us: u64,
    /// The time that was too far ahead.
    refused_us: Option<u64>,
}

impl<'a> TimeLimit<'a> {
    pub fn new(shared: &'a Shared, max_skew_us: u64) -> TimeLimit<'a> {
        TimeLimit { shared, max_skew_us, latest_us: 0, refused_us: None }
    }

    /// Fails if the input has to end before `time_us`, or the agent is stopping.
    pub fn admit(&mut self, time_us: u64) -> Result<(), Closed> {
        if time_us > self.latest_us && time_us > self.read_clock()? + WAIT_US {
            self.refused_us = Some(time_us);
            return Err(Closed);
        }
        Ok(())
    }

    /// Returns once a watermark may be at `time_us`.
    pub fn wait_for(&mut self, time_us: u64) -> Result<(), Closed> {
        while time_us > self.latest_us && time_us > self.read_clock()? {
            self.shared.sleep(Duration::from_micros(SECOND.min(time_us - self.latest_us)))?;
        }
        Ok(())
    }

    fn read_clock(&mut self) -> Result<u64, Closed> {
        self.latest_us = self.shared.wait_for_clocks()?.latest_us(self.max_skew_us);
        Ok(self.latest_us)
    }

    pub fn has_refused(&self) -> bool {
        self.refused_us.is_some()
    }

    pub fn check(&self) -> anyhow::Result<()> {
        let Some(refused_us) = self.refused_us else { return Ok(()) };
        // The formatter ends with the year 9999.
        let date = |time_us: u64| {
            let time = SystemTime::UNIX_EPOCH + Duration::from_micros(time_us.min(253_402_300_799 * SECOND));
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
