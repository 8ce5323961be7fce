//! Works out which minutes a page shows.

use std::ops::Range;
use std::time::Duration;

use crosstap_export::TapHealth;
use crosstap_export::layout::minute_of;
use crosstap_report::text::Value;
use crosstap_report::{TimeRange, TypedRange};
use crosstap_timing::{CaptureTime, DurationError, MINUTE, Micros, parse_duration};

/// A running cluster's latest minute ended less than this many minutes ago.
const SILENT_MINUTES: u64 = 2;
/// A running cluster's latest sample is younger than this. The page asks every 10 s, and so warns within 30.
const OLD: Micros = TapHealth::INTERVAL.times(2);

/// The times in the page's address.
#[derive(clap::Args)]
pub struct PageRange {
    #[command(flatten)]
    time: TypedRange,
    /// Its length, if it has no `from`.
    #[arg(long, default_value = "1h", value_parser = parse_length)]
    range: Duration,
}

fn parse_length(text: &str) -> Result<Duration, String> {
    match parse_duration(text) {
        Ok(Duration::ZERO) | Err(DurationError::Unreadable(_)) => {
            Err("write a length of time above zero with its unit, such as 15m, 6h or 7d".into())
        }
        length => length.map_err(|error| error.to_string()),
    }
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
    ) -> Result<ShownMinutes, String> {
        let end = latest.map(|latest| latest + MINUTE);
        // The page prints times without their day, also of recorded traffic.
        let typed = self.time.resolve(end.unwrap_or(current_time));
        let to = typed.to.or(end);
        let from = typed.from.or(to.map(|to| to.saturating_sub(Micros::from_duration(self.range))));
        let time = TimeRange { from, to };
        if let Some((from, to)) = from.zip(to).filter(|_| time.is_backwards()) {
            let [from, to] = [from, to].map(|time| Value::Time(time).for_table());
            let end = if typed.to.is_some() { "it ends" } else { "the sink's latest minute ends" };
            return Err(format!("The range must begin before {end}, at {to}, but it begins at {from}."));
        }
        let (minutes, now) = (to.map(|_| time.minutes()), minute_of(current_time));
        let filling = now.saturating_sub(1)..now + SILENT_MINUTES;
        let is_live =
            typed.to.is_none() && latest.is_some_and(|instant| filling.contains(&minute_of(instant)));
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
        let period = PageRange { time: TypedRange::default(), range: Duration::from_secs(3600) };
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
