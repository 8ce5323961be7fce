//! Finds and reads digests, each of which stands for all the summaries of a span of minutes.
//!
//! They lie in their day's folder, and are named `0940-10m-CHECK.digest` after their start, their length and a checksum
//! of the names of the files that they were made from.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_export::layout::{DAY_MINUTES, SUMMARIES, folder_minutes, minute_folder};
use crosstap_export::summary::{Digest, Wanted};
use futures::{StreamExt, TryStreamExt, stream};

use crate::stamps::{note_path, notes_among, stamps_of};
use crate::store::NO_FOLDERS;
use crate::{Sink, SinkError, off_thread};

/// The lengths of digests in minutes. Each divides the next.
pub(crate) const LENGTHS: [u64; 4] = [10, 60, 360, DAY_MINUTES];
/// A range of up to so many minutes is read minute by minute.
pub(crate) const SHORT_RANGE: u64 = 180;
/// A cluster digests no minute that is younger. Handshakes that are retried, and stalls that end, seldom add to an older one.
pub const SETTLING_MINUTES: u64 = 15;
const LISTINGS_AT_ONCE: usize = 16;

/// Minutes that a digest may stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DigestSpan {
    start: u64,
    length: u64,
}

impl DigestSpan {
    pub fn around(minute: u64, length: u64) -> DigestSpan {
        DigestSpan { start: minute - minute % length, length }
    }

    pub fn minutes(self) -> Range<u64> {
        self.start..self.start + self.length
    }

    /// The path of its digest if that is made of the files at `sources`.
    pub fn path_for(self, sources: &[String]) -> String {
        self.path(crc32fast::hash(sources.join(" ").as_bytes()))
    }

    fn path(self, checksum: u32) -> String {
        let (hour, minute) = (self.start % DAY_MINUTES / 60, self.start % 60);
        format!("{}/{hour:02}{minute:02}-{}m-{checksum:08x}.digest", day_folder(self.start), self.length)
    }

    /// Reads a digest's path. `None` if crosstap could not have given a digest this path.
    fn of_path(path: &str) -> Option<DigestSpan> {
        let (day, name) = path.strip_prefix(SUMMARIES)?.strip_prefix('/')?.split_once('/')?;
        let (time, rest) = name.strip_suffix(".digest")?.split_once('-')?;
        let ((hour, minute), (length, checksum)) = (time.split_at_checked(2)?, rest.split_once("m-")?);
        let length = length.parse().ok().filter(|length| LENGTHS.contains(length))?;
        let span = DigestSpan::around(folder_minutes(&format!("{day}/{hour}/{minute}"))?.start, length);
        (span.path(u32::from_str_radix(checksum, 16).ok()?) == path).then_some(span)
    }
}

fn day_folder(minute: u64) -> String {
    let mut folder = minute_folder(SUMMARIES, minute);
    folder.truncate(folder.len() - "/09/41".len());
    folder
}

/// The paths of the digests of a minute's day. A span has several only if two writers saw different files.
pub(crate) async fn list_day(
    sink: &Sink,
    minute: u64,
) -> Result<BTreeMap<DigestSpan, Vec<String>>, SinkError> {
    let mut spans = BTreeMap::<_, Vec<_>>::new();
    for path in sink.entries(&day_folder(minute)).await?.files {
        if let Some(span) = DigestSpan::of_path(&path) {
            spans.entry(span).or_default().push(path);
        }
    }
    Ok(spans)
}

/// The [notes of stamps](crate::stamps) in a minute's day, each with its digest's span and path.
pub(crate) async fn list_notes(
    sink: &Sink,
    minute: u64,
) -> Result<Vec<(String, DigestSpan, String)>, SinkError> {
    let files = if sink.is_directory() { sink.entries(&day_folder(minute)).await?.files } else { Vec::new() };
    let notes = notes_among(&files).into_iter();
    Ok(notes
        .filter_map(|(note, digest)| Some((note.into(), DigestSpan::of_path(digest)?, digest.into())))
        .collect())
}

/// Deletes the digests that stand for a minute which has just gained a file. So it counts at once in [`unchecked_stretches`] too.
pub async fn withdraw_digests(sink: &Sink, minute: u64) -> Result<(), SinkError> {
    // A longer digest may be made of one just before that is deleted, so it looks again.
    for _ in LENGTHS {
        let mut day = list_day(sink, minute).await?;
        let spans = LENGTHS.iter().filter_map(|&length| day.remove(&DigestSpan::around(minute, length)));
        let paths = Vec::from_iter(spans.flatten());
        if paths.is_empty() {
            break;
        }
        for path in paths {
            sink.delete(&path).await?;
        }
    }
    Ok(())
}

/// A part of a range of minutes.
#[derive(Clone, Debug)]
pub struct MinuteStretch {
    pub minutes: Range<u64>,
    /// The path of the digest that stands for exactly these minutes.
    pub digest: Option<String>,
}

/// Divides `minutes` among as few digests as can be, of up to `longest` minutes each, and the stretches between them. It
/// takes only digests that were made of the files which are there now, and whose minutes pass `is_usable`.
pub async fn stretches(
    sink: &Sink,
    minutes: Range<u64>,
    longest: u64,
    is_usable: impl Fn(&Range<u64>) -> bool,
) -> Result<Vec<MinuteStretch>, SinkError> {
    let mut digests = digests_within(sink, &minutes, longest).await?;
    digests.retain(|span, _| is_usable(&span.minutes()));
    let current = current_paths(sink, digests.keys().copied().collect()).await?;
    digests.retain(|span, path| current.get(span) == Some(path));
    Ok(divide(minutes, digests))
}

/// Like [`stretches`], but it lists no minute. So it may miss a file until the leader has renewed that minute's digests.
pub async fn unchecked_stretches(sink: &Sink, minutes: Range<u64>) -> Result<Vec<MinuteStretch>, SinkError> {
    let digests = digests_within(sink, &minutes, u64::MAX).await?;
    Ok(divide(minutes, digests))
}

/// The paths of notes, and of their digests.
type StampNotes = BTreeMap<DigestSpan, Vec<(String, String)>>;

/// The paths that digests of these `spans`, and of those within them, would get now.
async fn current_paths(
    sink: &Sink,
    spans: Vec<DigestSpan>,
) -> Result<BTreeMap<DigestSpan, String>, SinkError> {
    let hours = BTreeSet::from_iter(
        spans.iter().flat_map(|span| span.minutes().step_by(60)).map(|minute| minute / 60),
    );
    let mut notes = StampNotes::new();
    for day in BTreeSet::from_iter(hours.iter().map(|hour| hour * 60 / DAY_MINUTES)) {
        for (note, span, digest) in list_notes(sink, day * DAY_MINUTES).await? {
            notes.entry(span).or_default().push((note, digest));
        }
    }
    let listings =
        stream::iter(Vec::from_iter(hours.into_iter().map(|hour| shortest_paths(sink, hour * 60, &notes))));
    let mut parts = listings.buffered(LISTINGS_AT_ONCE).try_concat().await?;
    let mut paths = BTreeMap::from_iter(parts.clone());
    for &length in &LENGTHS[1..] {
        parts = paths_of_sources(parts.into_iter().map(|(span, path)| (span.start, path)), length);
        paths.extend(parts.clone());
    }
    Ok(paths)
}

/// The same for the shortest spans of the hour that begins with the minute `start`.
async fn shortest_paths(
    sink: &Sink,
    start: u64,
    notes: &StampNotes,
) -> Result<Vec<(DigestSpan, String)>, SinkError> {
    let spans = Vec::from_iter(
        (start..start + 60).step_by(LENGTHS[0] as usize).map(|minute| DigestSpan::around(minute, LENGTHS[0])),
    );
    if let Some(stamps) = stamps_of(sink, spans.iter().map(|span| span.minutes()).collect()).await? {
        let noted = |(span, stamp)| {
            let (_, digest) =
                notes.get(&span)?.iter().find(|(note, digest)| *note == note_path(digest, stamp))?;
            Some((span, digest.clone()))
        };
        if let Some(paths) =
            spans.into_iter().zip(stamps).filter(|&(_, stamp)| stamp != NO_FOLDERS).map(noted).collect()
        {
            return Ok(paths);
        }
    }
    let first = minute_folder(SUMMARIES, start);
    let hour = &first[..first.len() - "/00".len()];
    let minute = |path: &str| {
        let (folder, _) = path[hour.len() + 1..].split_once('/').filter(|(folder, _)| folder.len() == 2)?;
        folder.parse().ok().filter(|&minute: &u64| minute < 60)
    };
    let files = sink.list(hour).await?.into_iter().filter_map(|path| Some((start + minute(&path)?, path)));
    Ok(paths_of_sources(files, LENGTHS[0]))
}

/// The paths of the digests of `length` minutes that are made of `sources`: paths in order, each with its first minute.
fn paths_of_sources(sources: impl Iterator<Item = (u64, String)>, length: u64) -> Vec<(DigestSpan, String)> {
    let mut spans = BTreeMap::<_, Vec<_>>::new();
    sources
        .for_each(|(minute, path)| spans.entry(DigestSpan::around(minute, length)).or_default().push(path));
    spans.into_iter().map(|(span, sources)| (span, span.path_for(&sources))).collect()
}

async fn digests_within(
    sink: &Sink,
    minutes: &Range<u64>,
    longest: u64,
) -> Result<BTreeMap<DigestSpan, String>, SinkError> {
    if minutes.end.saturating_sub(minutes.start) <= SHORT_RANGE || longest < LENGTHS[0] {
        return Ok(BTreeMap::new());
    }
    let folders = sink.folders(SUMMARIES).await?;
    let days = folders.iter().filter_map(|folder| folder_minutes(&folder[SUMMARIES.len() + 1..]));
    let days = days.filter(|day| day.start < minutes.end && minutes.start < day.end);
    let listings = stream::iter(Vec::from_iter(days.map(|day| list_day(sink, day.start))));
    let listings: Vec<_> = listings.buffered(LISTINGS_AT_ONCE).try_collect().await?;
    let digests = listings.into_iter().flatten().filter(|(span, paths)| {
        paths.len() == 1
            && span.length <= longest
            && minutes.start <= span.start
            && span.minutes().end <= minutes.end
    });
    Ok(digests.map(|(span, mut paths)| (span, paths.remove(0))).collect())
}

fn divide(minutes: Range<u64>, digests: BTreeMap<DigestSpan, String>) -> Vec<MinuteStretch> {
    let mut digests = Vec::from_iter(digests);
    digests.sort_by_key(|(span, _)| (span.start, std::cmp::Reverse(span.length)));
    let (mut stretches, mut reached) = (Vec::new(), minutes.start);
    for (span, path) in digests {
        if span.start >= reached {
            stretches.push(MinuteStretch { minutes: reached..span.start, digest: None });
            stretches.push(MinuteStretch { minutes: span.minutes(), digest: Some(path) });
            reached = span.minutes().end;
        }
    }
    stretches.push(MinuteStretch { minutes: reached..minutes.end, digest: None });
    stretches.retain(|stretch| !stretch.minutes.is_empty());
    stretches
}

/// Reads a digest. `None` if it is damaged or has just been replaced. The minutes' own files then give the answer.
pub async fn read_digest(sink: &Sink, path: String, wanted: Wanted) -> Result<Option<Digest>, SinkError> {
    match sink.get(&path).await {
        Ok(file) => Ok(off_thread(move || Digest::decode(&file, &path, wanted).ok()).await),
        Err(error) if error.is_not_found() => Ok(None),
        Err(error) => Err(error),
    }
}
