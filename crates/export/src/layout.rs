//! Where files lie in a sink. `docs/sink.md` shows the tree.
//!
//! Folder names hold no `=`, since DuckDB and ClickHouse would turn those into extra columns.

use std::ops::Range;

use chrono::{DateTime, NaiveDateTime, Utc};
use crosstap_timing::{CaptureTime, MINUTE};
use siphasher::sip::SipHasher;

pub const RECORDS: &str = "connections";
/// Holds the record files that span more than [`USUAL_SPAN_MINUTES`], which a look-up by time could not
/// otherwise find without listing every earlier folder.
pub const LONG_RECORDS: &str = "connections/long";
pub const USUAL_SPAN_MINUTES: u64 = 2;
/// Holds the gaps that were found after some of their records had left.
pub const LATE_GAPS: &str = "late-gaps";
pub const SUMMARIES: &str = "summaries";
/// Follows a commit's name in its summary of a minute in which none of its records ended.
pub const WITHOUT_RECORDS: &str = ".open";
/// Ends the name of a summary that holds only pauses of shards.
pub const PAUSED: &str = ".paused.health";
/// An empty file among a minute's summaries. It says that an operator gave up some of that minute's traffic.
const ABANDONED: &str = "abandoned.lost";
/// Each node leaves a mark here as it starts, so a new cluster's sink holds only this.
pub const NODES: &str = "nodes";
/// Holds the marks that say up to when retention has deleted files.
pub const EXPIRED: &str = "expired";
/// Holds the numbers of files that writers have given the sink.
pub const COUNTS: &str = "counts";
/// A file that is there while `analyze` writes to the sink, and stays if the run is cut short.
pub const UNFINISHED: &str = "analyze-unfinished";
/// All that `analyze` leaves if it has nothing to export, so that its sink is no empty folder.
pub const NOTHING_FOUND: &str = "analyze-found-nothing";

pub const MARKER_PREFIX: &str = ".crosstap-";

/// The name of the empty file that shows a directory to be the sink of the cluster with this secret.
pub fn marker_name(secret: &[u8; 16]) -> String {
    format!("{MARKER_PREFIX}{:016x}", SipHasher::new_with_key(secret).hash(b"the sink's marker"))
}

pub const DAY_MINUTES: u64 = 24 * 60;
/// The last minute of the year 9999. Later times are filed under it.
const LAST_MINUTE: u64 = 253_402_300_799 / 60;

/// The number of the minute, counted from the Unix epoch, that holds `time`.
pub fn minute_of(time: CaptureTime) -> u64 {
    (time.since_zero() / MINUTE).min(LAST_MINUTE)
}

/// How many minutes begin before `end`.
pub fn minutes_until(end: CaptureTime) -> u64 {
    end.as_micros().div_ceil(MINUTE.as_micros())
}

/// When a minute begins. The open end of a range of minutes, `u64::MAX`, gives the latest time.
pub const fn minute_start(minute: u64) -> CaptureTime {
    CaptureTime::from_micros(minute.saturating_mul(MINUTE.as_micros()))
}

fn date_of(minute: u64) -> DateTime<Utc> {
    DateTime::from_timestamp(minute.min(LAST_MINUTE) as i64 * 60, 0).expect("minutes end with the year 9999")
}

/// `ROOT/2027-01-05/09/41`
pub fn minute_folder(root: &str, minute: u64) -> String {
    format!("{root}/{}", date_of(minute).format("%Y-%m-%d/%H/%M"))
}

/// Where the mark lies that says that some of a minute's traffic was given up.
pub fn abandoned_path(minute: u64) -> String {
    format!("{}/{ABANDONED}", minute_folder(SUMMARIES, minute))
}

/// The minute that a summary is filed under. `None` if the path is not a summary's.
pub fn summary_minute(path: &str) -> Option<u64> {
    let (folder, _) = path.strip_prefix(SUMMARIES)?.strip_prefix('/')?.rsplit_once('/')?;
    folder_minutes(folder).map(|minutes| minutes.start)
}

/// `2027-01-05 09:41`, or `2027-01-05 09:41 to 2027-01-05 09:43` with both ends included.
pub fn minutes_text(minutes: Range<u64>) -> String {
    let [first, last] =
        [minutes.start, minutes.end - 1].map(|minute| date_of(minute).format("%Y-%m-%d %H:%M"));
    if minutes.end - minutes.start == 1 { first.to_string() } else { format!("{first} to {last}") }
}

/// The minutes that a folder holds, given as `2027-01-05`, `2027-01-05/09` or `2027-01-05/09/41`.
pub fn folder_minutes(time: &str) -> Option<Range<u64>> {
    let (rest, minutes) = [("/00/00", DAY_MINUTES), ("/00", 60), ("", 1)].get(time.matches('/').count())?;
    let start = NaiveDateTime::parse_from_str(&format!("{time}{rest}"), "%Y-%m-%d/%H/%M").ok()?;
    let start = u64::try_from(start.and_utc().timestamp() / 60).ok()?;
    // The parser also takes `9` for `09`, which would make a stray folder count the minute twice.
    (minute_folder("", start)[1..] == format!("{time}{rest}")).then_some(start..start + minutes)
}

/// A record file's name lists its commit's summaries [`WITHOUT_RECORDS`] up to this many minutes before or after
/// its folder's, so that listings show when one is missing.
pub const LISTED_MINUTES: u64 = 2;

/// What a record file's path says.
pub struct RecordPath {
    pub path: String,
    /// The name of the commit that wrote the file.
    pub name: String,
    pub minutes: Range<u64>,
    /// A bit for each minute that may be listed, from the earliest.
    listed: u8,
}

impl RecordPath {
    /// The file lies under the minute of its earliest `last_seen`, and its name ends with the number of minutes
    /// that it spans. `has_summary_only` tells the minutes in which the commit has a summary and no records.
    pub(crate) fn new(name: &str, minutes: Range<u64>, has_summary_only: impl Fn(u64) -> bool) -> RecordPath {
        let listed = listable(minutes.start)
            .fold(0, |bits, (bit, minute)| bits | u8::from(has_summary_only(minute)) << bit);
        let span = minutes.end - minutes.start;
        let root = if span > USUAL_SPAN_MINUTES { LONG_RECORDS } else { RECORDS };
        let list = if listed == 0 { String::new() } else { format!("{WITHOUT_RECORDS}{listed}") };
        let path = format!("{}/{name}{list}.{span}m.parquet", minute_folder(root, minutes.start));
        RecordPath { path, name: name.to_owned(), minutes, listed }
    }

    /// Reads a record file's path. `None` if crosstap could not have given a file this path.
    pub fn parse(path: &str) -> Option<RecordPath> {
        let rest = path.strip_prefix(LONG_RECORDS).or(path.strip_prefix(RECORDS))?;
        let (folder, file) = rest.strip_prefix('/')?.rsplit_once('/')?;
        let (name, span) = file.strip_suffix("m.parquet")?.rsplit_once('.')?;
        let list =
            name.rsplit_once(WITHOUT_RECORDS).and_then(|(name, bits)| Some((name, bits.parse().ok()?)));
        let (name, listed) = list.unwrap_or((name, 0));
        let start = folder_minutes(folder)?.start;
        let minutes = start..start.checked_add(span.parse().ok()?)?;
        let file =
            RecordPath { path: path.to_owned(), name: name.to_owned(), minutes: minutes.clone(), listed };
        let has_summary_only = |minute| file.summary_only_minutes().any(|own| own == minute);
        (is_name(name)
            && !minutes.is_empty()
            && RecordPath::new(name, minutes, has_summary_only).path == path)
            .then_some(file)
    }

    /// The nearby minutes in which its commit has a summary and no records.
    pub fn summary_only_minutes(&self) -> impl Iterator<Item = u64> {
        listable(self.minutes.start).filter(|(bit, _)| self.listed >> bit & 1 == 1).map(|(_, minute)| minute)
    }
}

/// The minutes that a record file under `minute` can list, each with its bit.
fn listable(minute: u64) -> impl Iterator<Item = (u64, u64)> {
    (0..=2 * LISTED_MINUTES).filter_map(move |bit| Some((bit, (minute + bit).checked_sub(LISTED_MINUTES)?)))
}

/// Whether a commit could have this name. File managers name copies with spaces and brackets.
pub fn is_name(name: &str) -> bool {
    name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte))
}

/// Whether the name has the form `NODE-BOOT-EPOCH-SEQUENCE`, unlike those that `analyze` gives.
pub fn is_nodes_commit(name: &str) -> bool {
    let parts: Vec<_> = name.rsplitn(4, '-').collect();
    parts.len() == 4 && parts[..3].iter().all(|number| u64::from_str_radix(number, 16).is_ok())
}

/// Whether the name is `analyze` or has the form `analyze-WRITER-SEQUENCE`.
pub fn is_analyzes_commit(name: &str) -> bool {
    let numbers = name.strip_prefix("analyze-").and_then(|rest| rest.split_once('-'));
    name == "analyze" || numbers.is_some_and(|(a, b)| a.parse::<u64>().and(b.parse::<u64>()).is_ok())
}

/// The minutes whose folders under `root` may hold something about `minutes`.
pub fn folder_range(root: &str, minutes: &Range<u64>) -> Range<u64> {
    match root {
        RECORDS => minutes.start.saturating_sub(USUAL_SPAN_MINUTES - 1)..minutes.end,
        LONG_RECORDS => 0..minutes.end,
        _ => minutes.clone(),
    }
}

/// Whether `analyze` or a node gives this name.
pub fn is_commit(name: &str) -> bool {
    is_analyzes_commit(name) || crate::CommitName::parse(name).is_some()
}

/// Whether a summary's file name is a commit's, and not that of a leader's sample.
pub fn is_committed_summary(name: &str) -> bool {
    let name = name.strip_suffix(".summary");
    name.is_some_and(|name| name.strip_suffix(PAUSED).or(name.strip_suffix(".health")).is_none_or(is_commit))
}

/// Whether a folder at the sink's top holds records or summaries.
pub fn is_exported(folder: &str) -> bool {
    [RECORDS, SUMMARIES].contains(&folder)
}
