//! Writes digests, and replaces those whose minutes have gained or lost files.
//!
//! Readers check that a digest was made of the files that are there, but do not audit its minutes. So one is made only of
//! minutes in which nothing is wrong, be they empty, and is audited again in every round: what shows a loss can come later.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_export::layout::{SUMMARIES, USUAL_SPAN_MINUTES, minute_folder};
use crosstap_export::summary::{DigestBuilder, Wanted};

use crate::digests::{DigestSpan, LENGTHS, SHORT_RANGE, list_day, list_notes};
use crate::stamps::{note_path, stamps_of};
use crate::{
    Expired, FileKind, MinuteWalk, Sink, SinkError, WalkOrder, inspect, off_thread, read_digest, read_minute,
};

/// The most new spans that one step takes on, so that catching up does not hold up the caller's other work.
const NEW_SPANS_PER_STEP: usize = 3;

/// Keeps the digests of a growing sink up to date, a little at each step.
#[derive(Default)]
pub struct Digester {
    /// New spans begin here.
    reached: u64,
    /// Where two rounds stand, each of which goes back in time and then starts over: one through the last hours, and
    /// one through all the sink.
    rounds: [u64; 2],
}

impl Digester {
    /// No more summaries are expected for the minutes before `settled`.
    pub async fn step(&mut self, sink: &Sink, settled: u64) -> Result<(), SinkError> {
        let end = DigestSpan::around(settled, LENGTHS[0]).minutes().start;
        let recent = end.saturating_sub(SHORT_RANGE);
        // A young sink is as quick to read without digests.
        if find_span(sink, 0..recent, WalkOrder::OldestFirst).await?.is_none() {
            return Ok(());
        }
        let due = first_auditable(sink).await?..end;
        self.reached = self.reached.clamp(recent, end);
        for _ in 0..NEW_SPANS_PER_STEP {
            let Some(span) = find_span(sink, self.reached..end, WalkOrder::OldestFirst).await? else { break };
            self.reached = span.minutes().end;
            renew(sink, span, &due).await?;
        }
        for (round, first) in self.rounds.iter_mut().zip([recent, 0]) {
            let span = find_span(sink, first..(*round).clamp(first, end), WalkOrder::NewestFirst).await?;
            *round = span.map_or(end, |span| span.minutes().start);
            if let Some(span) = span {
                renew(sink, span, &due).await?;
            }
        }
        Ok(())
    }
}

/// Brings all digests of the minutes before `settled` up to date at once.
pub async fn digest_all(sink: &Sink, settled: u64) -> Result<(), SinkError> {
    let end = settled - settled % LENGTHS[0];
    let Some(first) = find_span(sink, 0..end, WalkOrder::OldestFirst).await? else { return Ok(()) };
    let mut reached = first.minutes().start;
    if find_span(sink, reached + SHORT_RANGE..u64::MAX, WalkOrder::OldestFirst).await?.is_none() {
        return Ok(());
    }
    while let Some(span) = find_span(sink, reached..end, WalkOrder::OldestFirst).await? {
        reached = span.minutes().end;
        renew(sink, span, &(0..end)).await?;
    }
    Ok(())
}

/// An audit cannot tell what a sink's oldest end lacks. If the cluster has moved here, the files before it may yet be copied in.
async fn first_auditable(sink: &Sink) -> Result<u64, SinkError> {
    let mut walk = MinuteWalk::new(sink, SUMMARIES, 0..u64::MAX, WalkOrder::OldestFirst);
    let Some(oldest) = walk.next_with_files().await? else { return Ok(u64::MAX) };
    let has_expired_to_there = Expired::read(sink).await?.before(FileKind::Summaries) >= Some(oldest);
    Ok(if has_expired_to_there { oldest } else { oldest + USUAL_SPAN_MINUTES })
}

/// The shortest span around the first of these minutes that has a folder.
async fn find_span(
    sink: &Sink,
    minutes: Range<u64>,
    order: WalkOrder,
) -> Result<Option<DigestSpan>, SinkError> {
    let minute = MinuteWalk::new(sink, SUMMARIES, minutes, order).next().await?;
    Ok(minute.map(|minute| DigestSpan::around(minute, LENGTHS[0])))
}

/// Renews the digest of a shortest span, and those of the longer ones around it that lie within `due`.
async fn renew(sink: &Sink, shortest: DigestSpan, due: &Range<u64>) -> Result<(), SinkError> {
    let minute = shortest.minutes().start;
    let mut day = Day { sink, digests: list_day(sink, minute).await? };
    // Retention would delete a digest that begins earlier.
    let first_kept = Expired::read(sink).await?.before(FileKind::Summaries).unwrap_or(0);
    let is_due =
        |span: DigestSpan| first_kept.max(due.start) <= span.minutes().start && span.minutes().end <= due.end;
    // The stamp is taken first, so that it cannot stand for a change that the listing has missed.
    let stamp = stamps_of(sink, vec![shortest.minutes()]).await?.and_then(|mut stamps| stamps.pop());
    let path = if is_due(shortest) { day.make_of_minutes(shortest).await? } else { None };
    keep_only_note(sink, shortest, path.as_ref().zip(stamp).map(|(path, stamp)| note_path(path, stamp)))
        .await?;
    day.keep_only(shortest, path).await?;
    for &[part_length, length] in LENGTHS.array_windows() {
        let span = DigestSpan::around(minute, length);
        let path = if is_due(span) { day.make_of_digests(span, part_length).await? } else { None };
        day.keep_only(span, path).await?;
    }
    Ok(())
}

async fn keep_only_note(sink: &Sink, span: DigestSpan, mut wanted: Option<String>) -> Result<(), SinkError> {
    for (note, own, _) in list_notes(sink, span.minutes().start).await? {
        if own == span && wanted.take_if(|wanted| *wanted == note).is_none() {
            sink.delete(&note).await?;
        }
    }
    match wanted {
        Some(note) => sink.put(&note, Default::default()).await,
        None => Ok(()),
    }
}

/// One day's digests. Its methods that make one return its path, or `None` if the span can have none.
struct Day<'a> {
    sink: &'a Sink,
    digests: BTreeMap<DigestSpan, Vec<String>>,
}

impl Day<'_> {
    async fn make_of_minutes(&self, span: DigestSpan) -> Result<Option<String>, SinkError> {
        let (minutes, sources) = self.list_minutes(span).await?;
        let path = span.path_for(&sources);
        if minutes.is_empty() || !self.is_sound(span).await? {
            return Ok(None);
        }
        if self.paths(span).contains(&path) {
            return Ok(Some(path));
        }
        let mut builder = DigestBuilder::default();
        for minute in minutes {
            let summary = read_minute(self.sink, minute, Wanted::ALL).await?;
            if summary.is_abandoned || !summary.problems.is_empty() {
                return Ok(None);
            }
            builder = off_thread(move || builder.with_minute(minute, summary)).await;
        }
        self.put(path, builder, async { Ok(self.list_minutes(span).await?.1 == sources) }).await
    }

    async fn is_sound(&self, span: DigestSpan) -> Result<bool, SinkError> {
        Ok(inspect(self.sink, span.minutes(), FileKind::Summaries).await?.problems.is_empty())
    }

    /// The minutes that have files, and those files.
    async fn list_minutes(&self, span: DigestSpan) -> Result<(Vec<u64>, Vec<String>), SinkError> {
        let (mut minutes, mut sources) = (Vec::new(), Vec::new());
        for minute in span.minutes() {
            let paths = self.sink.list(&minute_folder(SUMMARIES, minute)).await?;
            minutes.extend((!paths.is_empty()).then_some(minute));
            sources.extend(paths);
        }
        Ok((minutes, sources))
    }

    async fn make_of_digests(&self, span: DigestSpan, part_length: u64) -> Result<Option<String>, SinkError> {
        let (mut sources, mut empty) = (Vec::new(), Vec::new());
        for start in span.minutes().step_by(part_length as usize) {
            let part = DigestSpan::around(start, part_length);
            match self.paths(part) {
                [path] => sources.push(path.clone()),
                [] if find_span(self.sink, part.minutes(), WalkOrder::OldestFirst).await?.is_none() => {
                    empty.push(part)
                }
                _ => return Ok(None),
            }
        }
        for part in empty {
            if !self.is_sound(part).await? {
                return Ok(None);
            }
        }
        let path = span.path_for(&sources);
        if self.paths(span).contains(&path) {
            return Ok(Some(path));
        }
        let mut builder = DigestBuilder::default();
        for source in &sources {
            let Some(digest) = read_digest(self.sink, source.clone(), Wanted::ALL).await? else {
                // The next round makes it anew.
                return self.sink.delete(source).await.map(|()| None);
            };
            builder = off_thread(move || builder.with_digest(digest)).await;
        }
        let is_current = async {
            let day = list_day(self.sink, span.minutes().start).await?;
            Ok(sources.iter().all(|source| day.values().any(|paths| paths.contains(source))))
        };
        self.put(path, builder, is_current).await
    }

    /// `is_current` looks at the sources again, since they may have changed while they were read.
    async fn put(
        &self,
        path: String,
        builder: DigestBuilder,
        is_current: impl Future<Output = Result<bool, SinkError>>,
    ) -> Result<Option<String>, SinkError> {
        let own_path = path.clone();
        let Some(file) = off_thread(move || builder.encode(&own_path)).await else { return Ok(None) };
        self.sink.put(&path, file.into()).await?;
        if is_current.await? { Ok(Some(path)) } else { self.sink.delete(&path).await.map(|()| None) }
    }

    async fn keep_only(&mut self, span: DigestSpan, path: Option<String>) -> Result<(), SinkError> {
        for old in self.digests.insert(span, Vec::from_iter(path.clone())).unwrap_or_default() {
            if Some(&old) != path.as_ref() {
                self.sink.delete(&old).await?;
            }
        }
        Ok(())
    }

    fn paths(&self, span: DigestSpan) -> &[String] {
        self.digests.get(&span).map_or(&[], Vec::as_slice)
    }
}
