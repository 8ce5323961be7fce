//! The files in `counts/`, in which writers state [how many files](FileCounts) the sink has had for each minute.
//!
//! | Name | Holds |
//! |---|---|
//! | `WRITER.open` | The writer's latest page, which grows |
//! | `WRITER.PAGE.START-END` | An earlier page, whose minutes lie in this range |
//!
//! A file is counted only once the sink has it. So read the counts before listing, and a page that is absent or behind raises no alarm.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use crosstap_export::layout::{
    COUNTS, DAY_MINUTES, USUAL_SPAN_MINUTES, is_committed_summary, is_exported, minute_folder, minutes_text,
};
use crosstap_export::{ExportFile, FileCount, FileCounts};
use crosstap_host::sealed::{seal, unseal};
use futures::{StreamExt, TryStreamExt, stream};

use crate::summaries::Listing;
use crate::{Expired, FileKind, MinuteWalk, RecordWalk, Sink, SinkError, WalkOrder};

const OPEN: &str = "open";
const REQUESTS_AT_ONCE: usize = 16;
const DAY: Duration = Duration::from_secs(60 * DAY_MINUTES);

/// The file for a writer's page with this number, while that grows.
pub fn open_page(writer: &str, number: u64, counts: &FileCounts) -> ExportFile {
    let bytes = seal(&serde_json::to_vec(&(number, counts)).expect("its keys are numbers"));
    ExportFile { path: format!("{COUNTS}/{writer}.{OPEN}"), bytes: bytes.into() }
}

pub fn closed_page(writer: &str, number: u64, counts: &FileCounts) -> ExportFile {
    let Range { start, end } = counts.span();
    ExportFile {
        path: format!("{COUNTS}/{writer}.{number}.{start}-{end}"),
        ..open_page(writer, number, counts)
    }
}

/// For a new writer. If the sink's files have all been removed, that was done to make room for it.
pub async fn forget_counts_if_emptied(sink: &Sink) -> Result<(), SinkError> {
    if sink.folders("").await?.iter().any(|folder| is_exported(folder)) {
        return Ok(());
    }
    sink.delete_all(COUNTS, sink.list(COUNTS).await?).await
}

/// What all writers have stated of some minutes.
#[derive(Default)]
pub(crate) struct StatedCounts {
    pub counts: FileCounts,
    /// The paths of pages that make no sense.
    pub damaged: Vec<String>,
}

impl StatedCounts {
    pub async fn read(sink: &Sink, minutes: &Range<u64>) -> Result<StatedCounts, SinkError> {
        let is_needed = |path: &String| {
            span_of(path)
                .map_or(path.ends_with(OPEN), |span| span.start < minutes.end && minutes.start < span.end)
        };
        let fetch = |path: String| async move {
            match sink.get(&path).await {
                Err(error) if error.is_not_found() => Ok(None),
                file => file.map(|file| Some((path, file))),
            }
        };
        let paths = Vec::from_iter(sink.list(COUNTS).await?.into_iter().filter(is_needed));
        let mut files = stream::iter(paths).map(fetch).buffered(REQUESTS_AT_ONCE);
        let (mut stated, mut seen) = (StatedCounts::default(), BTreeSet::new());
        while let Some(found) = files.try_next().await? {
            let Some((path, file)) = found else { continue };
            let writer = path.split('.').next().unwrap_or_default().to_owned();
            match unseal(&file).and_then(|json| serde_json::from_slice::<(u64, FileCounts)>(json).ok()) {
                // A closed page is listed before the open one that it was.
                Some((number, counts)) if seen.insert((writer, number)) => {
                    stated.counts.add(&counts, minutes)
                }
                Some(_) => {}
                None => stated.damaged.push(path),
            }
        }
        Ok(stated)
    }

    /// The minutes that have had files of this kind, in order, each with their number.
    pub fn of(&self, kind: FileKind) -> impl Iterator<Item = (u64, u32)> {
        let pick = move |FileCount { records, summaries }| {
            if kind == FileKind::Records { records } else { summaries }
        };
        self.counts.iter().map(move |(minute, count)| (minute, pick(count))).filter(|&(_, count)| count > 0)
    }
}

/// The minutes in a closed page's name.
fn span_of(path: &str) -> Option<Range<u64>> {
    let (start, end) = path.rsplit_once('.')?.1.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

/// How many files of this kind the sink has for the minute.
pub(crate) async fn listed(sink: &Sink, kind: FileKind, minute: u64) -> Result<u32, SinkError> {
    if kind == FileKind::Summaries {
        let names = Listing::of(sink, minute).await?.held(sink).await?;
        return Ok(names.keys().filter(|name| is_committed_summary(name)).count() as u32);
    }
    let (mut files, mut count) = (RecordWalk::new(sink, minute..minute + 1, WalkOrder::OldestFirst), 0);
    while files.next().await?.is_some() {
        count += 1;
    }
    Ok(count)
}

/// The minute before which files of this kind are gone from the sink's oldest end. They may have been removed by age on
/// purpose, or be in a sink that the cluster has left. `None` if that end is whole, or is over a day before `from`.
pub(crate) async fn removed_before(sink: &Sink, kind: FileKind, from: u64) -> Result<Option<u64>, SinkError> {
    let (pages, mut oldest) = (sink.list(COUNTS).await?, None);
    if pages.is_empty() {
        return Ok(None);
    }
    for root in kind.roots() {
        let mut walk = MinuteWalk::new(sink, root, 0..u64::MAX, WalkOrder::OldestFirst);
        if let Some(minute) = walk.next_with_files().await? {
            oldest = Some((minute, minute_folder(root, minute)));
            break;
        }
    }
    let first = oldest.as_ref().map_or(u64::MAX, |(minute, _)| *minute);
    if from >= first.saturating_add(DAY_MINUTES) {
        return Ok(None);
    }
    let edge = first.saturating_add(USUAL_SPAN_MINUTES);
    // The last page before the first file tells as much as all earlier ones.
    let start = pages
        .iter()
        .filter_map(|path| span_of(path))
        .filter(|span| span.end <= first)
        .map(|span| span.start)
        .max()
        .unwrap_or(0);
    let mut is_short = false;
    for (minute, count) in Vec::from_iter(StatedCounts::read(sink, &(start..edge)).await?.of(kind)) {
        is_short = is_short || listed(sink, kind, minute).await? < count;
    }
    let Some((_, folder)) = oldest.filter(|_| is_short) else { return Ok(is_short.then_some(u64::MAX)) };
    // A store's own expiry by age takes the oldest day's files in no particular order.
    let written = match sink.list(&folder).await?.first() {
        Some(path) => sink.modified(path).await.ok(),
        None => None,
    };
    let is_old = written.is_none_or(|time| SystemTime::now().duration_since(time).is_ok_and(|age| age > DAY));
    Ok(Some(if is_old { first + DAY_MINUTES } else { edge }))
}

/// What to tell a user who has asked about `minutes`, if the sink no longer has all their files at its oldest end.
pub async fn removal_note(
    sink: &Sink,
    kind: FileKind,
    minutes: &Range<u64>,
) -> Result<Option<String>, SinkError> {
    let expired = Expired::read(sink).await?;
    if expired.before(kind).is_some() {
        return Ok(expired.note(kind, minutes));
    }
    let what = if kind == FileKind::Records { "records" } else { "summaries" };
    let end = removed_before(sink, kind, minutes.start).await?.filter(|&end| minutes.start < end);
    Ok(end.map(|end| {
        let time = if end < u64::MAX {
            format!(" from before {}", minutes_text(end..end + 1))
        } else {
            String::new()
        };
        format!(
            "The answer may not be whole: {what}{time} have been deleted, or were left in an earlier sink."
        )
    }))
}
