//! Where files lie in a sink. `docs/sink.md` shows the tree.
//!
//! Folder names hold no `=`, since DuckDB and ClickHouse would turn those into extra columns.

use std::ops::Range;

use chrono::{DateTime, NaiveDateTime};

pub const RECORDS: &str = "connections";
pub const SUMMARIES: &str = "summaries";

pub const MINUTE_US: u64 = 60_000_000;
/// The last minute of the year 9999. Later times are filed under it.
const LAST_MINUTE: u64 = 253_402_300_799 / 60;

/// The number of the minute, counted from the Unix epoch, that holds `time_us`.
pub fn minute_of(time_us: u64) -> u64 {
    (time_us / MINUTE_US).min(LAST_MINUTE)
}

/// `ROOT/2027-01-05/09/41`
pub fn minute_folder(root: &str, minute: u64) -> String {
    let time = DateTime::from_timestamp(minute as i64 * 60, 0).expect("minutes end with the year 9999");
    format!("{root}/{}", time.format("%Y-%m-%d/%H/%M"))
}

/// The minutes that a day's, an hour's or a minute's folder holds.
pub fn folder_minutes(folder: &str) -> Option<Range<u64>> {
    let (_root, time) = folder.split_once('/')?;
    let (rest, minutes) = [("/00/00", 24 * 60), ("/00", 60), ("", 1)].get(time.matches('/').count())?;
    let start = NaiveDateTime::parse_from_str(&format!("{time}{rest}"), "%Y-%m-%d/%H/%M").ok()?;
    let start = u64::try_from(start.and_utc().timestamp() / 60).ok()?;
    Some(start..start + minutes)
}

/// A record file lies under the minute of its earliest `last_seen`, and its name ends with the number of
/// minutes that it spans.
pub(crate) fn record_path(name: &str, minutes: Range<u64>) -> String {
    format!("{}/{name}.{}m.parquet", minute_folder(RECORDS, minutes.start), minutes.end - minutes.start)
}
