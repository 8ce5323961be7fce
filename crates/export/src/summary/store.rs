//! Reads and rolls up the summary files of a minute.
//!
//! Commits' files are never changed or deleted here, and a reader uses at most one roll-up. So whatever
//! runs at the same time, stops halfway or arrives late, every commit is counted exactly once.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Summary, Wanted};
use crate::{Sink, SinkError, layout, off_thread};

const FILES_AT_ONCE: usize = 8;
/// [`roll_up`] looks back until it has passed this many minutes in a row that need nothing.
const SETTLED_MINUTES: usize = 3;

/// Everything that the sink holds for the minute.
pub async fn read_minute(sink: &Sink, minute: u64, wanted: Wanted) -> Result<Summary, SinkError> {
    let mut attempts = 0;
    loop {
        attempts += 1;
        match Listing::of(sink, minute).await?.read(sink, wanted).await {
            // A larger roll-up has replaced the one listed.
            Err(error) if error.is_not_found() && attempts < 4 => {}
            result => return result.map(|(summary, _)| summary),
        }
    }
}

/// Brings the roll-ups of the newest minutes up to date, and returns how many it wrote.
///
/// Reports are right without it, only slower. A minute that fails does not hold up the others.
pub async fn roll_up(sink: &Sink) -> Result<usize, SinkError> {
    let mut minutes =
        layout::MinuteWalk::new(sink, layout::SUMMARIES, 0..u64::MAX, layout::Order::NewestFirst);
    let (mut due, mut settled) = (Vec::new(), 0);
    while settled < SETTLED_MINUTES
        && let Some(minute) = minutes.next().await?
    {
        let listing = Listing::of(sink, minute).await?;
        if listing.is_settled() {
            settled += 1;
        } else {
            settled = 0;
            due.push(minute);
        }
    }
    // Oldest first, so that an interrupted run leaves no hole behind settled minutes.
    let mut outcome = Ok(due.len());
    for &minute in due.iter().rev() {
        if let Err(error) = roll_up_minute(sink, minute).await
            && !error.is_not_found()
        {
            outcome = Err(error);
        }
    }
    outcome
}

async fn roll_up_minute(sink: &Sink, minute: u64) -> Result<(), SinkError> {
    let listing = Listing::of(sink, minute).await?;
    let (summary, covers) = listing.read(sink, Wanted::ALL).await?;
    let (name, file) = off_thread(move || {
        let covers: Vec<&str> = covers.iter().map(String::as_str).collect();
        let name = format!("{}-{:08x}.rollup", covers.len(), crc32fast::hash(covers.join("/").as_bytes()));
        (name, summary.encode(&covers))
    })
    .await;
    sink.put(&listing.path(&name), file.into()).await?;
    match listing.best_roll_up() {
        Some(replaced) if replaced.name != name => sink.delete(&listing.path(&replaced.name)).await,
        _ => Ok(()),
    }
}

/// The names of a minute's files.
struct Listing {
    folder: String,
    summaries: Vec<String>,
    roll_ups: Vec<RollUp>,
}

/// The one that covers the most files is the greatest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct RollUp {
    files_covered: usize,
    name: String,
}

impl Listing {
    async fn of(sink: &Sink, minute: u64) -> Result<Listing, SinkError> {
        let folder = layout::minute_folder(layout::SUMMARIES, minute);
        let (mut summaries, mut roll_ups) = (Vec::new(), Vec::new());
        for path in sink.list(&folder).await? {
            let name = path[folder.len() + 1..].to_owned();
            if name.ends_with(".summary") {
                summaries.push(name);
            } else if name.ends_with(".rollup")
                && let Some(Ok(files_covered)) = name.split('-').next().map(str::parse)
            {
                roll_ups.push(RollUp { files_covered, name });
            }
        }
        Ok(Listing { folder, summaries, roll_ups })
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.folder)
    }

    fn best_roll_up(&self) -> Option<&RollUp> {
        self.roll_ups.iter().max()
    }

    /// Whether a roll-up would save readers nothing.
    fn is_settled(&self) -> bool {
        self.summaries.len() <= self.best_roll_up().map_or(1, |best| best.files_covered)
    }

    /// The minute's summary, and the names of the commits' files in it.
    async fn read(&self, sink: &Sink, wanted: Wanted) -> Result<(Summary, BTreeSet<String>), SinkError> {
        let (mut summary, mut covered) = (Summary::default(), BTreeSet::new());
        if let Some(RollUp { name, .. }) = self.best_roll_up() {
            let path = self.path(name);
            let file = sink.get(&path).await?;
            let covers;
            (summary, covers) = add_file(summary, sink, &path, file, wanted).await?;
            covered.extend(covers);
        }
        let rest = self.summaries.iter().filter(|&name| covered.insert(name.clone()));
        let paths: Vec<String> = rest.map(|name| self.path(name)).collect();
        let fetch = |path: String| async move { Ok::<_, SinkError>((sink.get(&path).await?, path)) };
        let mut files = stream::iter(paths).map(fetch).buffer_unordered(FILES_AT_ONCE);
        while let Some((file, path)) = files.try_next().await? {
            summary = add_file(summary, sink, &path, file, wanted).await?.0;
        }
        Ok((summary, covered))
    }
}

async fn add_file(
    mut summary: Summary,
    sink: &Sink,
    path: &str,
    file: Bytes,
    wanted: Wanted,
) -> Result<(Summary, Vec<String>), SinkError> {
    let added = off_thread(move || {
        let covers = summary.add_file(&file, wanted)?.into_iter().map(String::from).collect();
        Ok((summary, covers))
    });
    added.await.map_err(|error| sink.unreadable(path, error))
}
