//! Works out which minutes a page shows.

use std::ops::Range;
use std::time::Duration;

use crosstap_export::TapHealth;
use crosstap_export::layout::minute_of;
use crosstap_report::{ReportError, TimeRange};
use crosstap_timing::{CaptureTime, MINUTE, Micros};

/// A running cluster's latest minute ended less than this many minutes ago.
const SILENT_MINUTES: u64 = 2;
/// A running cluster's latest sample is younger than this. The page asks every 10 s, and so warns within 30.
const OLD: Micros = TapHealth::INTERVAL.times(2);

/// The times in the page's address.
#[derive(clap::Args)]
pub struct PageRange {
    #[command(flatten)]
    time: TimeRange,
    /// Its length, if it has no `from`.
    #[arg(long, default_value = "1h", value_parser = crosstap_timing::parse_duration)]
    range: Duration,
}

#[derive(Debug, PartialEq)]
pub struct ShownMinutes {
    /// The minutes to show. Without a `to` they end with the sink's latest, so that recorded traffic shows as well as
    /// live. An empty sink then has none.
    pub minutes: Option<Range<u64>>,
    /// The part of `minutes` that live taps are no longer filling.
    pub finished: Option<Range<u64>>,
}

impl PageRange {
    pub fn resolve(
        &self,
        latest: Option<CaptureTime>,
        current_time: CaptureTime,
    ) -> Result<ShownMinutes, ReportError> {
        let end = latest.map(|latest| latest + MINUTE);
        let to = self.time.to.or(end);
        let from = self.time.from.or(to.map(|to| to.saturating_sub(Micros::from_duration(self.range))));
        let time = TimeRange { from, to };
        if time.is_backwards() {
            return Err(ReportError::Question(
                "The range must begin before it ends, or before the sink does.",
            ));
        }
        let (minutes, now) = (to.map(|_| time.minutes()), minute_of(current_time));
        let filling = now.saturating_sub(1)..now + SILENT_MINUTES;
        let is_live =
            self.time.to.is_none() && latest.is_some_and(|instant| filling.contains(&minute_of(instant)));
        let finished = minutes.clone().map(|all| if is_live { all.start..filling.start } else { all });
        Ok(ShownMinutes { minutes, finished: finished.filter(|minutes| !minutes.is_empty()) })
    }
}

/// How old the sink's newest data is, if a running cluster would have written more since.
pub fn silent_for(reached: CaptureTime, now: CaptureTime) -> Option<Micros> {
    now.checked_since(reached).filter(|&age| age > OLD)
}

#[cfg(test)]
mod tests {
    use crosstap_export::layout::minute_start;
    use crosstap_timing::SECOND;

    use super::*;

    fn last_hour(latest: u64, now: u64) -> ShownMinutes {
        let period = PageRange { time: TimeRange::default(), range: Duration::from_secs(3600) };
        period.resolve(Some(minute_start(latest)), minute_start(now) + 20 * SECOND).unwrap()
    }

    #[test]
    fn a_pin_leaves_out_the_minutes_that_are_still_being_filled() {
        let live = ShownMinutes { minutes: Some(941..1001), finished: Some(941..999) };
        assert_eq!(last_hour(1000, 1000), live);
    }

    #[test]
    fn a_sink_that_has_stopped_growing_is_finished_and_says_how_old_it_is() {
        let old = ShownMinutes { minutes: Some(941..1001), finished: Some(941..1001) };
        assert_eq!(last_hour(1000, 1005), old);
        assert_eq!(
            [0, 19, 26].map(|now| silent_for(CaptureTime::from_secs(5), CaptureTime::from_secs(now))),
            [None, None, Some(21 * SECOND)]
        );
    }
}
