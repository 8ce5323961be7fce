//! Reads and rolls up the summary files of a minute.
//!
//! Commits' files are never changed or deleted here, and a reader uses at most one roll-up. So whatever
//! runs at the same time, stops halfway or arrives late, every commit is counted exactly once.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};

use crate::misdated::misdated_path;
use crate::{Sink, SinkError, off_thread};
use crosstap_export::summary::{Summary, Wanted, covers};
use crosstap_export::{FormatError, layout};

const FILES_AT_ONCE: usize = 8;
/// [`roll_up_before`] looks back until it has passed this many minutes in a row that need nothing.
pub const SETTLED_MINUTES: usize = 3;

/// Everything that the sink holds for the minute. Files that make no sense are left out, and named as problems.
pub async fn read_minute(sink: &Sink, minute: u64, wanted: Wanted) -> Result<Summary, SinkError> {
    let mut attempts = 0;
    loop {
        attempts += 1;
        match Listing::of(sink, minute).await?.read(sink, wanted).await {
            // A larger roll-up has replaced the one listed.
            Err(error) if error.is_not_found() && attempts < 4 => {}
            Err(error) => return Err(error),
            Ok(MinuteReading { mut summary, unreadable, .. }) => {
                let problems = unreadable.into_iter().map(|(path, cause)| {
                    let minute = layout::minutes_text(minute..minute + 1);
                    let effect = if path.ends_with(".rollup") {
                        format!(
                            "Only the other files of {minute} are counted; delete it if they are all there"
                        )
                    } else {
                        format!("Its share of {minute} is not counted")
                    };
                    sink.problem(&path, format!("{cause}. {effect}"))
                });
                summary.problems.extend(problems);
                return Ok(summary);
            }
        }
    }
}

/// Brings every minute's roll-up up to date, and returns how many it wrote.
///
/// Reports are right without it, only slower. A minute that fails does not hold up the others.
pub async fn roll_up(sink: &Sink) -> Result<usize, SinkError> {
    roll_up_back(sink, u64::MAX, usize::MAX, u64::MAX, |_, _| true).await
}

/// [`roll_up`] of the newest minutes, for a writer that has reached the minute before `end`. What a wrong clock once left in later minutes
/// is settled, and would end the search. It leaves those minutes to other writers for which `is_own` does not hold.
/// The servers of a minute may take `server_bytes` of memory.
pub async fn roll_up_before(
    sink: &Sink,
    end: u64,
    server_bytes: u64,
    is_own: impl Fn(u64, &Listing) -> bool,
) -> Result<usize, SinkError> {
    roll_up_back(sink, end, SETTLED_MINUTES, server_bytes, is_own).await
}

async fn roll_up_back(
    sink: &Sink,
    end: u64,
    most_settled: usize,
    server_bytes: u64,
    is_own: impl Fn(u64, &Listing) -> bool,
) -> Result<usize, SinkError> {
    let mut minutes = crate::MinuteWalk::new(sink, layout::SUMMARIES, 0..end, crate::WalkOrder::NewestFirst);
    let (mut due, mut settled) = (Vec::new(), 0);
    while settled < most_settled
        && let Some(minute) = minutes.next().await?
    {
        let listing = Listing::of(sink, minute).await?;
        if listing.is_settled() {
            settled += 1;
        } else {
            settled = 0;
            due.extend(is_own(minute, &listing).then_some(minute));
        }
    }
    // Oldest first, so that an interrupted run leaves no hole behind settled minutes.
    let mut outcome = Ok(due.len());
    for &minute in due.iter().rev() {
        if let Err(error) = roll_up_minute(sink, minute, Wanted { server_bytes, ..Wanted::ALL }).await
            && !error.is_not_found()
        {
            outcome = Err(error);
        }
    }
    outcome
}

/// The first of the minutes up to `last` that follow every health sample and roll-up among them. A minute gets its first of
/// either from a leader, so to one that has yet to write any, those that it finds are an earlier cluster's.
pub async fn first_unkept_minute(sink: &Sink, last: u64) -> Result<Option<u64>, SinkError> {
    let mut minutes =
        crate::MinuteWalk::new(sink, layout::SUMMARIES, 0..last + 1, crate::WalkOrder::NewestFirst);
    let mut first = last;
    while let Some(minute) = minutes.next().await? {
        let listing = Listing::of(sink, minute).await?;
        if !listing.roll_ups.is_empty() || listing.has_health_sample() {
            return Ok((minute < last).then_some(first));
        }
        first = minute;
    }
    Ok(Some(first))
}

async fn roll_up_minute(sink: &Sink, minute: u64, wanted: Wanted) -> Result<(), SinkError> {
    let listing = Listing::of(sink, minute).await?;
    let MinuteReading { summary, covers, unreadable } = listing.read(sink, wanted).await?;
    if let Some((path, cause)) = unreadable.into_iter().next() {
        return Err(sink.unreadable(&path, cause));
    }
    let name = RollUp::name_for(&Vec::from_iter(covers.iter().map(String::as_str)));
    let path = listing.path(&name);
    let file = off_thread(move || {
        summary.encode(&Vec::from_iter([&path].into_iter().chain(&covers).map(String::as_str)))
    })
    .await;
    sink.put(&listing.path(&name), file.into()).await?;
    match listing.best_roll_up() {
        Some(replaced) if replaced.name != name => sink.delete(&listing.path(&replaced.name)).await,
        _ => Ok(()),
    }
}

/// The names of a minute's files.
pub struct Listing {
    minute: u64,
    folder: String,
    pub summaries: Vec<String>,
    roll_ups: Vec<RollUp>,
    pub is_abandoned: bool,
    has_misdated: bool,
}

/// The one that covers the most files is the greatest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct RollUp {
    files_covered: usize,
    name: String,
}

impl Listing {
    pub async fn of(sink: &Sink, minute: u64) -> Result<Listing, SinkError> {
        let folder = layout::minute_folder(layout::SUMMARIES, minute);
        let (mut summaries, mut roll_ups) = (Vec::new(), Vec::new());
        let paths = sink.list(&folder).await?;
        let is_abandoned = paths.contains(&layout::abandoned_path(minute));
        let has_misdated = paths.contains(&misdated_path(minute));
        for path in paths {
            let name = path[folder.len() + 1..].to_owned();
            if name.ends_with(".summary") {
                summaries.push(name);
            } else if name.ends_with(".rollup")
                && let Some(Ok(files_covered)) = name.split('-').next().map(str::parse)
            {
                roll_ups.push(RollUp { files_covered, name });
            }
        }
        Ok(Listing { minute, folder, summaries, roll_ups, is_abandoned, has_misdated })
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.folder)
    }

    /// The names of the summaries that a clock which ran ahead has left here.
    pub async fn misdated(&self, sink: &Sink) -> Result<BTreeSet<String>, SinkError> {
        let list =
            if self.has_misdated { sink.get(&misdated_path(self.minute)).await? } else { Default::default() };
        Ok(String::from_utf8_lossy(&list).lines().map(String::from).collect())
    }

    pub fn has_health_sample(&self) -> bool {
        self.summaries.iter().any(|name| name.ends_with(".health.summary"))
    }

    fn best_roll_up(&self) -> Option<&RollUp> {
        self.roll_ups.iter().max()
    }

    /// Whether a roll-up would save readers nothing.
    fn is_settled(&self) -> bool {
        self.summaries.len() <= self.best_roll_up().map_or(1, |best| best.files_covered)
    }

    /// The names of the commits that have a summary here, each with the path of that or of the roll-up that holds it.
    pub async fn commits(&self, sink: &Sink) -> Result<BTreeMap<String, String>, SinkError> {
        let commit = |(file, holder): (String, String)| {
            let name = file.strip_suffix(".summary").filter(|name| !name.ends_with(".health"))?;
            Some((name.to_owned(), holder))
        };
        Ok(self.held(sink).await?.into_iter().filter_map(commit).collect())
    }

    /// The names of all summaries, each with its path or that of the roll-up that holds it.
    pub async fn held(&self, sink: &Sink) -> Result<BTreeMap<String, String>, SinkError> {
        let mut held = BTreeMap::new();
        let mut add = |file: &str, holder: &str| _ = held.insert(file.to_owned(), self.path(holder));
        if let Some(roll_up) = self.best_roll_up().filter(|roll_up| !roll_up.stands_for(&self.summaries)) {
            match sink.get(&self.path(&roll_up.name)).await {
                // A damaged one is named by whoever reads the minute.
                Ok(file) => {
                    covers(&file, self.minute).iter().flatten().for_each(|own| add(own, &roll_up.name))
                }
                // A larger one has replaced it, so the minute is too young to have lost its summaries.
                Err(error) if error.is_not_found() => {}
                Err(error) => return Err(error),
            }
        }
        self.summaries.iter().for_each(|file| add(file, file));
        Ok(held)
    }

    async fn read(&self, sink: &Sink, wanted: Wanted) -> Result<MinuteReading, SinkError> {
        let (mut reading, misdated) = (MinuteReading::default(), self.misdated(sink).await?);
        if let Some(RollUp { name, .. }) = self.best_roll_up() {
            let (path, minute) = (self.path(name), self.minute);
            let file = sink.get(&path).await?;
            reading = off_thread(move || MinuteReading::of_roll_up(path, minute, &file, wanted)).await;
            // One that covers a later file too was made without them.
            if self.has_misdated && reading.covers.is_subset(&misdated) {
                reading.forget_feeds();
            }
        }
        let rest = self.summaries.iter().filter(|&name| reading.covers.insert(name.clone()));
        let (early, timely): (Vec<_>, Vec<_>) = rest.partition(|&name| misdated.contains(name));
        let [early, timely] =
            [early, timely].map(|names| Vec::from_iter(names.iter().map(|name| self.path(name))));
        if !early.is_empty() {
            let mut early = MinuteReading::default().with_summaries(sink, early, wanted).await?;
            early.forget_feeds();
            reading.summary.merge(&early.summary);
            reading.unreadable.append(&mut early.unreadable);
        }
        reading = reading.with_summaries(sink, timely, wanted).await?;
        reading.summary.is_abandoned = self.is_abandoned;
        Ok(reading)
    }
}

impl RollUp {
    /// `covers` are in order.
    fn name_for(covers: &[impl Borrow<str>]) -> String {
        format!("{}-{:08x}.rollup", covers.len(), crc32fast::hash(covers.join("/").as_bytes()))
    }

    fn stands_for(&self, summaries: &[String]) -> bool {
        self.name == RollUp::name_for(summaries)
    }
}

/// What has been read of a minute.
#[derive(Default)]
struct MinuteReading {
    summary: Summary,
    /// The names of the commits' files that it accounts for.
    covers: BTreeSet<String>,
    unreadable: Vec<(String, FormatError)>,
}

impl MinuteReading {
    fn of_roll_up(path: String, minute: u64, file: &[u8], wanted: Wanted) -> MinuteReading {
        let mut summary = Summary::default();
        match covers(file, minute).and_then(|covers| summary.add_file(file, None, wanted).map(|()| covers)) {
            Ok(covers) => MinuteReading {
                summary,
                covers: covers.into_iter().map(String::from).collect(),
                ..MinuteReading::default()
            },
            Err(cause) => MinuteReading { unreadable: vec![(path, cause)], ..MinuteReading::default() },
        }
    }

    fn forget_feeds(&mut self) {
        let tables = &mut self.summary.tables;
        (tables.absences, tables.health, tables.drops) = Default::default();
    }

    async fn with_summaries(
        mut self,
        sink: &Sink,
        paths: Vec<String>,
        wanted: Wanted,
    ) -> Result<MinuteReading, SinkError> {
        let fetch = |path: String| async move { Ok::<_, SinkError>((sink.get(&path).await?, path)) };
        let mut files = stream::iter(paths).map(fetch).buffer_unordered(FILES_AT_ONCE);
        while let Some((file, path)) = files.try_next().await? {
            self = off_thread(move || self.with_summary(path, &file, wanted)).await;
        }
        Ok(self)
    }

    fn with_summary(mut self, path: String, file: &[u8], wanted: Wanted) -> MinuteReading {
        if !path.rsplit('/').next().is_some_and(layout::is_name) {
            self.unreadable.push((path, FormatError::Misnamed));
        } else if let Err(cause) = self.summary.add_file(file, Some(&path), wanted) {
            self.unreadable.push((path, cause));
        }
        self
    }
}
