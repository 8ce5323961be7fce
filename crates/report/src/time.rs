//! Times as users type them.

use std::ops::{Range, RangeInclusive};
use std::time::{SystemTime, UNIX_EPOCH};

use chrono::{DateTime, NaiveDateTime};
use crosstap_export::layout::{minute_of, minutes_until};
use crosstap_timing::{CaptureTime, DurationError, Micros, parse_duration};

/// A range of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct TimeRange {
    /// Only events, or records last seen, at or after TIME: "2027-01-05 09:30" (UTC), RFC 3339, or an age such as 15m
    #[arg(long = "from", value_name = "TIME", value_parser = parse_time)]
    pub from: Option<CaptureTime>,
    /// Only events, or records last seen, before TIME
    #[arg(long = "to", value_name = "TIME", value_parser = parse_time)]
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

pub(crate) fn now() -> CaptureTime {
    CaptureTime::ZERO
        + Micros::from_duration(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default())
}

/// Reads a date, a date and time in UTC or with an offset, or an age.
pub fn parse_time(text: &str) -> Result<CaptureTime, String> {
    let text = text.trim();
    match parse_duration(text) {
        Ok(age) => return Ok(now().saturating_sub(Micros::from_duration(age))),
        Err(error @ DurationError::Ambiguous) => return Err(error.to_string()),
        Err(_) => {}
    }
    let spaced = text.replace('T', " ");
    let in_utc =
        |rest| NaiveDateTime::parse_from_str(&format!("{}{rest}", spaced.trim_end_matches('Z')), "%F %T%.f");
    let with_offset = |format| DateTime::parse_from_str(&spaced, format);
    let time = (["", ":00", " 00:00:00"].into_iter().find_map(|rest| in_utc(rest).ok())).or_else(|| {
        ["%F %T%.f%#z", "%F %R%#z"].into_iter().find_map(|f| Some(with_offset(f).ok()?.naive_utc()))
    });
    time.and_then(|time| time.and_utc().timestamp_micros().try_into().ok()).map(CaptureTime::from_micros).ok_or_else(|| {
        format!("{text:?} is not a time since 1970; write 2027-01-05T09:30:00Z, \"2027-01-05 09:30\" (UTC) or an age such as 15m")
    })
}
