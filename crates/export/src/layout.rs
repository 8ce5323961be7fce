//! Where files lie in a sink. `docs/sink.md` shows the tree.
//!
//! Folder names hold no `=`, since DuckDB and ClickHouse would turn those into extra columns.

use std::ops::Range;

use chrono::{DateTime, NaiveDateTime};

use crate::{Sink, SinkError};

pub const RECORDS: &str = "connections";
/// Holds the record files that span more than [`USUAL_SPAN_MINUTES`], which a look-up by time could not
/// otherwise find without listing every earlier folder.
const LONG_RECORDS: &str = "connections/long";
const USUAL_SPAN_MINUTES: u64 = 2;
pub const SUMMARIES: &str = "summaries";
/// Each node leaves a mark here as it starts, so a new cluster's sink holds only this.
pub const NODES: &str = "nodes";

pub const MINUTE_US: u64 = 60_000_000;
/// The last minute of the year 9999. Later times are filed under it.
const LAST_MINUTE: u64 = 253_402_300_799 / 60;

/// The number of the minute, counted from the Unix epoch, that holds `time_us`.
pub fn minute_of(time_us: u64) -> u64 {
    (time_us / MINUTE_US).min(LAST_MINUTE)
}

/// `ROOT/2027-01-05/09/41`
pub(crate) fn minute_folder(root: &str, minute: u64) -> String {
    let time = DateTime::from_timestamp(minute as i64 * 60, 0).expect("minutes end with the year 9999");
    format!("{root}/{}", time.format("%Y-%m-%d/%H/%M"))
}

/// The minutes that a folder holds, given as `2027-01-05`, `2027-01-05/09` or `2027-01-05/09/41`.
fn folder_minutes(time: &str) -> Option<Range<u64>> {
    let (rest, minutes) = [("/00/00", 24 * 60), ("/00", 60), ("", 1)].get(time.matches('/').count())?;
    let start = NaiveDateTime::parse_from_str(&format!("{time}{rest}"), "%Y-%m-%d/%H/%M").ok()?;
    let start = u64::try_from(start.and_utc().timestamp() / 60).ok()?;
    Some(start..start + minutes)
}

/// A record file lies under the minute of its earliest `last_seen`, and its name ends with the number of
/// minutes that it spans.
pub(crate) fn record_path(name: &str, minutes: Range<u64>) -> String {
    let span = minutes.end - minutes.start;
    let root = if span > USUAL_SPAN_MINUTES { LONG_RECORDS } else { RECORDS };
    format!("{}/{name}.{span}m.parquet", minute_folder(root, minutes.start))
}

fn record_minutes(path: &str, root: &str) -> Option<Range<u64>> {
    let (folder, name) = path.strip_prefix(root)?.strip_prefix('/')?.rsplit_once('/')?;
    let span: u64 = name.strip_suffix("m.parquet")?.rsplit_once('.')?.1.parse().ok()?;
    let start = folder_minutes(folder)?.start;
    Some(start..start.saturating_add(span))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Order {
    #[default]
    OldestFirst,
    NewestFirst,
}

/// Finds the minutes within a range that have a folder, and lists no more than it must.
pub struct MinuteWalk {
    sink: Sink,
    root: &'static str,
    minutes: Range<u64>,
    order: Order,
    /// Folders with their minutes, the next one last.
    pending: Vec<(String, Range<u64>)>,
}

impl MinuteWalk {
    pub fn new(sink: &Sink, root: &'static str, minutes: Range<u64>, order: Order) -> MinuteWalk {
        MinuteWalk { sink: sink.clone(), root, minutes, order, pending: vec![(root.to_owned(), 0..u64::MAX)] }
    }

    pub async fn next(&mut self) -> Result<Option<u64>, SinkError> {
        while let Some((folder, minutes)) = self.pending.pop() {
            if minutes.end - minutes.start == 1 {
                return Ok(Some(minutes.start));
            }
            let mut folders = self.sink.folders(&folder).await?;
            if self.order == Order::OldestFirst {
                folders.reverse();
            }
            for folder in folders {
                let minutes = folder_minutes(&folder[self.root.len() + 1..]);
                self.pending
                    .extend(Some(folder).zip(minutes.filter(|minutes| overlap(minutes, &self.minutes))));
            }
        }
        Ok(None)
    }
}

/// Finds the record files that may hold a `last_seen` within a range of minutes, roughly in time order.
pub struct RecordWalk {
    usual: MinuteWalk,
    long: MinuteWalk,
    minutes: Range<u64>,
    /// The next one last.
    paths: Vec<String>,
}

impl RecordWalk {
    pub fn new(sink: &Sink, minutes: Range<u64>, order: Order) -> RecordWalk {
        let earliest = minutes.start.saturating_sub(USUAL_SPAN_MINUTES - 1);
        RecordWalk {
            usual: MinuteWalk::new(sink, RECORDS, earliest..minutes.end, order),
            long: MinuteWalk::new(sink, LONG_RECORDS, 0..minutes.end, order),
            minutes,
            paths: Vec::new(),
        }
    }

    pub async fn next(&mut self) -> Result<Option<String>, SinkError> {
        for walk in [&mut self.usual, &mut self.long] {
            while self.paths.is_empty()
                && let Some(minute) = walk.next().await?
            {
                self.paths = walk.sink.list(&minute_folder(walk.root, minute)).await?;
                self.paths.retain(|path| {
                    record_minutes(path, walk.root).is_some_and(|held| overlap(&held, &self.minutes))
                });
                if walk.order == Order::OldestFirst {
                    self.paths.reverse();
                }
            }
        }
        Ok(self.paths.pop())
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}
