//! Times as users type them.

use std::ops::{Range, RangeInclusive};
use std::time::{SystemTime, UNIX_EPOCH};

use chrono::{DateTime, Datelike, NaiveDateTime};
use clap::{ArgMatches, Command};
use crosstap_export::layout::{minute_of, minutes_until};
use crosstap_timing::{CaptureTime, DAY, DurationError, Micros, parse_duration};

/// A range of time. On a command line it has the options of [`TypedRange`].
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct TimeRange {
    pub from: Option<CaptureTime>,
    pub to: Option<CaptureTime>,
}

impl TimeRange {
    pub(crate) fn overlaps(&self, times: RangeInclusive<CaptureTime>) -> bool {
        self.from.is_none_or(|from| from <= *times.end()) && self.to.is_none_or(|to| *times.start() < to)
    }

    pub fn is_backwards(&self) -> bool {
        self.from.zip(self.to).is_some_and(|(from, to)| from >= to)
    }

    /// Every minute that the range touches.
    pub fn minutes(&self) -> Range<u64> {
        minute_of(self.from.unwrap_or(CaptureTime::ZERO))..self.to.map_or(u64::MAX, minutes_until)
    }
}

/// A range whose ends may lack their day or their year.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct TypedRange {
    /// Only events, or records last seen, at or after TIME: "2027-01-05 09:30" (UTC), RFC 3339, an age such as 15m, or
    /// 09:30 for the latest such time
    #[arg(long, visible_alias = "since", value_name = "TIME", value_parser = TypedTime::parse)]
    from: Option<TypedTime>,
    /// Only events, or records last seen, before TIME. One without a day is the first such time after --from
    #[arg(long, value_name = "TIME", value_parser = TypedTime::parse)]
    to: Option<TypedTime>,
}

impl TypedRange {
    /// An end takes what it lacks from the other end, or else is the latest such time up to `present`.
    pub fn resolve(self, present: CaptureTime) -> TimeRange {
        let before_end = match self.to {
            Some(TypedTime::Exact(to)) => to.saturating_sub(Micros::from_micros(1)),
            _ => present,
        };
        let from = self.from.map(|from| from.latest_up_to(before_end));
        let to = self.to.map(|to| from.map_or(to.latest_up_to(present), |from| to.first_from(from)));
        TimeRange { from, to }
    }
}

impl clap::Args for TimeRange {
    fn augment_args(command: Command) -> Command {
        TypedRange::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        TypedRange::augment_args_for_update(command)
    }
}

impl clap::FromArgMatches for TimeRange {
    fn from_arg_matches(matches: &ArgMatches) -> Result<TimeRange, clap::Error> {
        Ok(TypedRange::from_arg_matches(matches)?.resolve(now()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        TimeRange::from_arg_matches(matches).map(|range| *self = range)
    }
}

/// All are in UTC.
#[derive(Clone, Copy)]
enum TypedTime {
    Exact(CaptureTime),
    /// So long after any midnight.
    Daily(Micros),
    /// This time, in any year.
    Yearly(NaiveDateTime),
}

/// It has every day that any year has.
const LEAP_YEAR: i32 = 2000;
/// The most years from one leap year to the next.
const LEAP_CYCLE: i32 = 8;

impl TypedTime {
    fn parse(text: &str) -> Result<TypedTime, String> {
        let text = text.trim();
        match parse_duration(text) {
            Ok(age) => return Ok(TypedTime::Exact(now().saturating_sub(Micros::from_duration(age)))),
            Err(error @ DurationError::Ambiguous) => return Err(error.to_string()),
            Err(_) => {}
        }
        let spaced = text.trim_end_matches("UTC").trim_end().replace('T', " ");
        let in_utc = |before: &str| {
            let complete = |rest| format!("{before}{}{rest}", spaced.trim_end_matches('Z'));
            let forms = ["", ":00", " 00:00:00"].map(complete);
            forms.iter().find_map(|form| NaiveDateTime::parse_from_str(form, "%F %T%.f").ok())
        };
        let with_offset = |format| Some(DateTime::parse_from_str(&spaced, format).ok()?.naive_utc());
        let exact = in_utc("").or_else(|| ["%F %T%.f%#z", "%F %R%#z"].into_iter().find_map(with_offset));
        let daily = || in_utc("1970-01-01 ").filter(|_| spaced.contains(':')).and_then(capture_time);
        (exact.and_then(capture_time).map(TypedTime::Exact))
            .or_else(|| daily().map(|time| TypedTime::Daily(time.since_zero())))
            .or_else(|| in_utc(&format!("{LEAP_YEAR}-")).map(TypedTime::Yearly))
            .ok_or_else(|| {
                format!("{text:?} is not a time since 1970; write 2027-01-05T09:30:00Z, \"2027-01-05 09:30\" or 09:30 (UTC), or an age such as 15m")
            })
    }

    /// When it comes, in order, from well before `time` to well after it.
    fn around(self, time: CaptureTime) -> Vec<CaptureTime> {
        match self {
            TypedTime::Exact(exact) => vec![exact],
            TypedTime::Daily(after_midnight) => {
                let today = time.floor(DAY).saturating_add(after_midnight);
                vec![today.saturating_sub(DAY), today, today.saturating_add(DAY)]
            }
            TypedTime::Yearly(yearly) => {
                let date = DateTime::from_timestamp_micros(time.as_micros().cast_signed());
                let year = date.unwrap_or_default().year();
                let years = year - LEAP_CYCLE..=year + LEAP_CYCLE;
                years.filter_map(|year| capture_time(yearly.with_year(year)?)).collect()
            }
        }
    }

    fn latest_up_to(self, end: CaptureTime) -> CaptureTime {
        self.around(end).into_iter().reduce(|last, next| if next <= end { next } else { last }).unwrap_or(end)
    }

    fn first_from(self, start: CaptureTime) -> CaptureTime {
        self.around(start)
            .into_iter()
            .reduce(|last, next| if last < start { next } else { last })
            .unwrap_or(start)
    }
}

fn capture_time(time: NaiveDateTime) -> Option<CaptureTime> {
    time.and_utc().timestamp_micros().try_into().ok().map(CaptureTime::from_micros)
}

pub(crate) fn now() -> CaptureTime {
    CaptureTime::ZERO
        + Micros::from_duration(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default())
}

/// Reads a date, a date and time in UTC or with an offset, or an age. Without its day or year, it is the latest such time.
pub fn parse_time(text: &str) -> Result<CaptureTime, String> {
    Ok(TypedTime::parse(text)?.latest_up_to(now()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ends as they are typed, at half past midnight on 1 January 2027.
    fn range(from: &str, to: &str) -> [Option<CaptureTime>; 2] {
        let [from, to] = [from, to].map(|text| (!text.is_empty()).then(|| TypedTime::parse(text).unwrap()));
        let TimeRange { from, to } = TypedRange { from, to }.resolve(parse_time("2027-01-01 00:30").unwrap());
        [from, to]
    }

    #[test]
    fn an_end_takes_its_day_or_year_from_the_other_end_or_the_present() {
        for (typed, meant) in [
            (["00:10", ""], ["2027-01-01 00:10", ""]),
            (["3:01", ""], ["2026-12-31 03:01", ""]),
            (["", "00:30:00 UTC"], ["", "2027-01-01 00:30"]),
            (["23:50", "00:10"], ["2026-12-31 23:50", "2027-01-01 00:10"]),
            (["00:10", "01:00Z"], ["2027-01-01 00:10", "2027-01-01 01:00"]),
            (["00:10", "00:10"], ["2027-01-01 00:10", "2027-01-01 00:10"]),
            (["2026-03-04 08:01", "08:03 UTC"], ["2026-03-04 08:01", "2026-03-04 08:03"]),
            (["22:00", "2026-03-04 01:00 UTC"], ["2026-03-03 22:00", "2026-03-04 01:00"]),
            (["12-31 10:03:40", "01-01"], ["2026-12-31 10:03:40", "2027-01-01"]),
            (["02-29", ""], ["2024-02-29", ""]),
        ] {
            assert_eq!(range(typed[0], typed[1]), meant.map(|text| parse_time(text).ok()), "{typed:?}");
        }
    }

    #[test]
    fn what_is_no_time_is_refused() {
        for text in ["", "UTC", "9", "24:00", "09:60", "02-30", "13-01 09:00", "09:30+01:00", "1969-12-31"] {
            assert!(parse_time(text).unwrap_err().contains("is not a time"), "{text}");
        }
    }
}
