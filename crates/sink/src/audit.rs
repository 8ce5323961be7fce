//! Tells from a sink's listings whether files are missing or do not belong.
//!
//! A commit's record file and its summaries share a name, so each shows that the other should be there. The
//! record file's name also lists the commit's summaries of nearby minutes in which it has no records, and the commit
//! with records before it. The leader's [`Progress`] names the commits that no later one does. What leaves no such
//! trace shows in the writers' [counts](crate::counts).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};

use crate::chains::CommitChains;
use crate::counts::{self, StatedCounts};
use crate::summaries::Listing;
use crate::{
    Expired, FileKind, MinuteWalk, Progress, ShipperCursor, Sink, SinkError, Stated, WalkOrder, holes,
    list_late_gaps,
};
use crosstap_export::layout::{
    LISTED_MINUTES, LONG_RECORDS, RECORDS, RecordPath, SUMMARIES, UNFINISHED, WITHOUT_RECORDS,
};
use crosstap_export::summary::summary_path;
use crosstap_export::{EarlierCommit, FormatError, Problem, layout};

const REQUESTS_AT_ONCE: usize = 16;
/// The audit stops once it has found this many.
const MAX_PROBLEMS: usize = 1000;
/// A node publishes a commit's files one by one, so a young file's counterpart may be on its way.
pub const PUBLISHING_TIME: Duration = Duration::from_secs(30);
/// A store's own expiry by age takes the oldest day's record files in no particular order.
const EXPIRY_TIME: Duration = Duration::from_secs(24 * 60 * 60);
/// A record file that has been counted holds one day at most.
const MOST_MINUTES: usize = layout::DAY_MINUTES as usize;

#[derive(Default)]
pub struct AuditFindings {
    pub problems: Vec<Problem>,
    /// The minutes that may lack a summary because of them.
    pub doubtful: Vec<Range<u64>>,
}

/// What [`find_losses`] finds.
#[derive(Default)]
pub(crate) struct Losses {
    /// Earlier files may have expired, so nothing shows which are missing.
    pub checked: Range<u64>,
    pub minutes: BTreeSet<u64>,
}

/// What an audit looks for.
#[derive(Clone, Copy)]
enum Sought<'a> {
    Problems,
    /// Only the record files that are missing, and for which this shipper has no receipt.
    Losses(Option<&'a ShipperCursor>),
}

/// The problems that [`inspect`] finds.
pub async fn audit(sink: &Sink, minutes: Range<u64>, source: FileKind) -> Result<Vec<Problem>, SinkError> {
    Ok(inspect(sink, minutes, source).await?.problems)
}

/// Checks the sink's files for these minutes, except those that the [`Expired`] marks cover. Without a mark, the operator
/// may be deleting files. Then what is older than the oldest record file counts as expired, and the same goes for
/// summaries unless they are the source.
pub async fn inspect(sink: &Sink, minutes: Range<u64>, source: FileKind) -> Result<AuditFindings, SinkError> {
    Ok(seek(sink, minutes, source, Sought::Problems).await?.0)
}

/// The minutes that lack a record file, other than one which the `shipper` has delivered.
pub(crate) async fn find_losses(
    sink: &Sink,
    minutes: Range<u64>,
    shipper: Option<&ShipperCursor>,
) -> Result<Losses, SinkError> {
    // Most sinks lack nothing, and then no receipt need be read.
    let (_, losses) = seek(sink, minutes.clone(), FileKind::Records, Sought::Losses(None)).await?;
    if shipper.is_none() || losses.minutes.is_empty() {
        return Ok(losses);
    }
    Ok(seek(sink, minutes, FileKind::Records, Sought::Losses(shipper)).await?.1)
}

/// The same, but no file of these `minutes` passes for expired.
pub(crate) async fn find_losses_without_expiry(
    sink: &Sink,
    minutes: Range<u64>,
    shipper: &ShipperCursor,
) -> Result<Losses, SinkError> {
    let expired = Expired::read(sink).await?.with_records_mark(minutes.start);
    Ok(inspect_kept(sink, minutes, FileKind::Records, Sought::Losses(Some(shipper)), &expired).await?.1)
}

async fn seek(
    sink: &Sink,
    minutes: Range<u64>,
    source: FileKind,
    sought: Sought<'_>,
) -> Result<(AuditFindings, Losses), SinkError> {
    let mut expired = Expired::read(sink).await?;
    loop {
        let (found, losses) = inspect_kept(sink, minutes.clone(), source, sought, &expired).await?;
        // What seems to be missing may have expired meanwhile.
        if (found.problems.is_empty() && losses.minutes.is_empty())
            || std::mem::replace(&mut expired, Expired::read(sink).await?) == expired
        {
            return Ok((found, losses));
        }
    }
}

async fn inspect_kept(
    sink: &Sink,
    minutes: Range<u64>,
    source: FileKind,
    sought: Sought<'_>,
    expired: &Expired,
) -> Result<(AuditFindings, Losses), SinkError> {
    let kept = expired.kept(source, &minutes);
    let stated = StatedCounts::read(sink, &kept).await?;
    let walk = |root| MinuteWalk::new(sink, root, 0..u64::MAX, WalkOrder::OldestFirst);
    let first = |root| async move { walk(root).next().await };
    let (top, usual, long, summaries) =
        futures::try_join!(sink.top(), first(RECORDS), first(LONG_RECORDS), first(SUMMARIES))?;
    // A report needs no record file, and so need not wait for this.
    let filled = match usual {
        Some(_) if source == FileKind::Records => walk(RECORDS).next_with_files().await?.unwrap_or(u64::MAX),
        minute => minute.unwrap_or(0),
    };
    let records_from = expired.before(FileKind::Records).or(usual.into_iter().chain(long).min());
    let oldest_summary = if source == FileKind::Summaries { 0 } else { summaries.unwrap_or(u64::MAX) };
    // Summaries name the commit before them also once their records have expired. The oldest may name one that has gone by age.
    let audited_from = match (source, expired.before(FileKind::Records)) {
        (FileKind::Summaries, Some(first_kept)) if minutes.start < first_kept => {
            walk(SUMMARIES).next_with_files().await?.map(|oldest| first_kept.min(oldest + 1))
        }
        _ => records_from,
    };
    let mut audit = Audit {
        sink,
        source,
        sought,
        began: SystemTime::now(),
        expired,
        minutes: minutes.start.max(audited_from.unwrap_or(u64::MAX))..minutes.end,
        records_expired_before: expired.before(FileKind::Records),
        first_usual_minute: usual.unwrap_or(0),
        first_filled_minute: filled,
        oldest_file: None,
        summaries_from: expired.before(FileKind::Summaries).unwrap_or(oldest_summary),
        open: Vec::new(),
        summaries_only: BTreeSet::new(),
        listed: BTreeMap::new(),
        chains: CommitChains::default(),
        found: AuditFindings::default(),
        lost: BTreeSet::new(),
        counted: BTreeMap::new(),
    };
    if top.files.iter().any(|path| path == UNFINISHED) {
        audit.found.problems.push(sink.problem(UNFINISHED, UNFINISHED_TEXT));
        audit.found.doubtful.push(0..u64::MAX);
    }
    if !audit.minutes.is_empty() {
        audit.run().await?;
    }
    if audit.found.problems.len() < MAX_PROBLEMS {
        audit.compare_counts(&stated).await?;
    }
    Ok((audit.found, Losses { checked: audit.minutes, minutes: audit.lost }))
}

const UNFINISHED_TEXT: &str =
    "the run of `crosstap analyze` that writes here has not finished, so records are missing";

/// Says so if `analyze` is writing to the sink, or was cut short.
pub async fn unfinished_analysis(sink: &Sink) -> Result<Option<Problem>, SinkError> {
    match sink.modified(UNFINISHED).await {
        Err(error) if error.is_not_found() => Ok(None),
        found => found.map(|_| Some(sink.problem(UNFINISHED, UNFINISHED_TEXT))),
    }
}

struct Audit<'a> {
    sink: &'a Sink,
    source: FileKind,
    sought: Sought<'a>,
    began: SystemTime,
    expired: &'a Expired,
    minutes: Range<u64>,
    /// Retention's mark. With it, the next two fields are not needed to guess what has expired.
    records_expired_before: Option<u64>,
    first_usual_minute: u64,
    /// The folders from that minute to this one are empty, as expiry by age leaves them.
    first_filled_minute: u64,
    /// One of the first record files, once they have been sought.
    oldest_file: Option<String>,
    /// Summaries before this minute have expired.
    summaries_from: u64,
    /// The record files that reach beyond the minutes checked so far.
    open: Vec<OpenFile>,
    /// The latest minutes' summaries without records, by minute and commit.
    summaries_only: BTreeSet<(u64, String)>,
    /// The summaries without records that record files list, each with that file's path. They are yet to be checked.
    listed: BTreeMap<(u64, String), String>,
    chains: CommitChains,
    found: AuditFindings,
    /// The minutes that are known to lack a record file.
    lost: BTreeSet<u64>,
    /// How many files of the source each minute has.
    counted: BTreeMap<u64, u32>,
}

struct OpenFile {
    file: RecordPath,
    /// The minutes checked so far in which it has a summary.
    summarised: BTreeSet<u64>,
}

/// A problem, and the minutes that may lack a summary because of it.
type AuditedProblem = (Problem, Vec<u64>);

/// A file whose counterpart is not listed.
enum Unpaired {
    Summary {
        name: String,
        minute: u64,
        /// The summary's own path, or the roll-up's if only that is left.
        holder: String,
    },
    Records(OpenFile),
    /// The file at this path names the commit before its own.
    Successor(EarlierCommit, String),
    /// The leader says that the sink has had this file.
    Last(RecordPath),
    /// A record file lists a summary of this minute.
    Listing {
        path: String,
        name: String,
        minute: u64,
    },
}

impl Unpaired {
    /// The minute whose records are missing, if that is what it shows.
    fn lost_minute(&self) -> Option<u64> {
        match self {
            Unpaired::Summary { minute, .. } => Some(*minute),
            Unpaired::Successor(commit, _) => Some(commit.minute),
            Unpaired::Last(file) => Some(file.minutes.start),
            Unpaired::Records(_) | Unpaired::Listing { .. } => None,
        }
    }
}

impl Audit<'_> {
    async fn run(&mut self) -> Result<(), SinkError> {
        let sink = self.sink;
        let mut last_files = match Stated::read(sink).await? {
            Stated::Progress { progress, .. } => {
                Vec::from_iter(progress.last_files.iter().filter_map(|path| RecordPath::parse(path)))
            }
            Stated::Nothing | Stated::Damaged => Vec::new(),
        };
        let shipper = if let Sought::Losses(shipper) = self.sought { shipper } else { None };
        let mut folders = BTreeMap::<u64, BTreeSet<&str>>::new();
        for root in [RECORDS, LONG_RECORDS, SUMMARIES] {
            let mut minutes = layout::folder_range(root, &self.minutes);
            if root != SUMMARIES && self.source == FileKind::Summaries {
                minutes.start = minutes.start.min(self.minutes.start.saturating_sub(LISTED_MINUTES));
                minutes.end = minutes.end.saturating_add(LISTED_MINUTES);
            }
            for tree in [root.to_owned()].into_iter().chain(shipper.map(|shipper| shipper.path(root))) {
                let mut walk = MinuteWalk::new(sink, &tree, minutes.clone(), WalkOrder::OldestFirst);
                while let Some(minute) = walk.next().await? {
                    folders.entry(minute).or_default().insert(root);
                }
            }
        }
        let listings = folders.into_iter().map(|(minute, roots)| list_minute(sink, shipper, minute, roots));
        let mut listings = stream::iter(listings.collect::<Vec<_>>()).buffered(REQUESTS_AT_ONCE);
        while let Some((minute, records, summaries)) = listings.try_next().await? {
            let mut unpaired = self.close_before(minute);
            unpaired.extend(self.pair(minute, records, summaries));
            self.judge_all(unpaired).await?;
            if self.found.problems.len() >= MAX_PROBLEMS && matches!(self.sought, Sought::Problems) {
                self.found.doubtful.push(minute..u64::MAX);
                return Ok(());
            }
        }
        let mut unpaired = self.close_before(u64::MAX);
        // The last commits of a range are named only in the minute after it.
        if self.minutes.end < u64::MAX {
            let later = sink.list(&layout::minute_folder(RECORDS, self.minutes.end)).await?;
            later
                .iter()
                .filter_map(|path| RecordPath::parse(path))
                .for_each(|file| self.chains.add(&file.name, &file.path));
        }
        let mut unseen =
            Vec::from_iter(self.chains.unseen().filter(|(commit, _)| self.minutes.contains(&commit.minute)));
        last_files.retain(|file| self.minutes.start <= file.minutes.start && !self.chains.has(&file.name));
        let later =
            Vec::from_iter(last_files.extract_if(.., |file| !self.minutes.contains(&file.minutes.start)));
        if matches!(self.sought, Sought::Problems) {
            let look = |file| async move {
                Ok::<_, SinkError>(holes::lacks_commit(sink, &file).await?.then_some(file))
            };
            let missing: Vec<_> =
                stream::iter(later).map(look).buffered(REQUESTS_AT_ONCE).try_collect().await?;
            last_files.extend(missing.into_iter().flatten());
        }
        if self.records_expired_before.is_none() && !(unseen.is_empty() && last_files.is_empty()) {
            let start = self.find_oldest_end().await?;
            unseen.retain(|(commit, _)| commit.minute >= start);
            last_files.retain(|file| file.minutes.start >= start);
        }
        unpaired.extend(last_files.into_iter().map(Unpaired::Last));
        unpaired.extend(unseen.into_iter().map(|(commit, path)| Unpaired::Successor(commit, path)));
        self.judge_all(unpaired).await
    }

    /// Finds the minutes that have fewer files than their writers state.
    async fn compare_counts(&mut self, stated: &StatedCounts) -> Result<(), SinkError> {
        let (sink, source) = (self.sink, self.source);
        let is_short = |&(minute, count): &(u64, u32)| {
            self.counted.get(&minute).is_none_or(|&listed| listed < count)
                && !self.expired.is_gone(source, minute)
        };
        let short = Vec::from_iter(stated.of(source).filter(is_short));
        let start = match short.first() {
            Some(&(minute, _)) if self.expired.before(source).is_none() => {
                counts::removed_before(sink, source, minute).await?.unwrap_or(0)
            }
            _ => 0,
        };
        let mut runs = Vec::<Range<u64>>::new();
        for (minute, count) in short.into_iter().filter(|&(minute, _)| minute >= start) {
            // Files of gaps were not listed, and nor were summaries that have outlived their records.
            if counts::listed(sink, source, minute).await? < count {
                match runs.last_mut() {
                    Some(run) if run.end == minute => run.end += 1,
                    _ => runs.push(minute..minute + 1),
                }
            }
        }
        self.seek_late_gaps(stated).await?;
        if matches!(self.sought, Sought::Losses(_)) {
            self.lost.extend(runs.into_iter().flatten());
            return Ok(());
        }
        let text = "it is damaged, so some missing files would go unnoticed. Delete it";
        self.found.problems.extend(stated.damaged.iter().map(|path| sink.problem(path, text)));
        for run in runs.into_iter().take(MAX_PROBLEMS) {
            let is_named = |minute| {
                self.lost.contains(&minute) || self.found.doubtful.iter().any(|own| own.contains(&minute))
            };
            if !run.clone().all(is_named) {
                let readers = if source == FileKind::Records { "Look-ups" } else { "Reports" };
                let text = format!(
                    "files are missing, by the numbers in {}. {readers} lack part of {}",
                    layout::COUNTS,
                    layout::minutes_text(run.clone())
                );
                self.found
                    .problems
                    .push(sink.problem(&layout::minute_folder(source.roots()[0], run.start), text));
            }
            self.found.doubtful.extend((source == FileKind::Summaries).then_some(run));
        }
        Ok(())
    }

    /// Finds those that are missing, unless the files of their minutes are gone too.
    async fn seek_late_gaps(&mut self, stated: &StatedCounts) -> Result<(), SinkError> {
        let Some(start) = stated.counts.late_gaps().map(|(_, minutes)| minutes.start).min() else {
            return Ok(());
        };
        let present = BTreeMap::from_iter(list_late_gaps(self.sink, start..u64::MAX).await?);
        let sent = match self.sought {
            Sought::Losses(Some(shipper)) => shipper.sent_late_gaps().await?,
            _ => Default::default(),
        };
        let is_missing = |path: &str| !present.contains_key(path) && !sent.contains(path);
        for (path, minutes) in stated.counts.late_gaps().filter(|(path, _)| is_missing(path)) {
            let with_files = self.counted.range(minutes.clone()).filter(|&(_, &files)| files > 0);
            let with_files = Vec::from_iter(with_files.map(|(&minute, _)| minute));
            if with_files.is_empty() || self.expired.is_gone(self.source, minutes.start) {
                continue;
            }
            if matches!(self.sought, Sought::Losses(_)) {
                self.lost.extend(with_files);
            } else {
                let minutes = layout::minutes_text(minutes);
                let text = format!("it is missing. Records of {minutes} may be partial without saying so");
                self.found.problems.push(self.sink.problem(path, text));
            }
        }
        Ok(())
    }

    /// Notes the first filled minute, and returns the minute after the sink's oldest record files. What came before them may have
    /// been removed by age, or be in a sink that the cluster has left.
    async fn find_oldest_end(&mut self) -> Result<u64, SinkError> {
        let mut oldest = (u64::MAX, u64::MAX);
        for root in [RECORDS, LONG_RECORDS] {
            let mut walk = MinuteWalk::new(self.sink, root, 0..u64::MAX, WalkOrder::OldestFirst);
            let Some(minute) = walk.next_with_files().await? else { continue };
            if root == RECORDS {
                self.first_filled_minute = minute;
            }
            let paths = self.sink.list(&layout::minute_folder(root, minute)).await?;
            if minute < oldest.0 {
                self.oldest_file = paths.first().cloned();
            }
            let ends = paths.iter().filter_map(|path| Some(RecordPath::parse(path)?.minutes.end));
            oldest = oldest.min((minute, ends.max().unwrap_or(minute + 1)));
        }
        Ok(oldest.1)
    }

    /// Takes in a minute's files, and returns the summaries that no record file accounts for.
    fn pair(
        &mut self,
        minute: u64,
        records: Vec<String>,
        mut summaries: BTreeMap<String, String>,
    ) -> Vec<Unpaired> {
        if self.source == FileKind::Summaries {
            self.counted.insert(minute, summaries.len() as u32);
        }
        for path in records.into_iter().filter(|path| path.ends_with(".parquet")) {
            match RecordPath::parse(&path) {
                Some(file) => {
                    self.chains.add(&file.name, &path);
                    for minute in
                        file.minutes.clone().take(MOST_MINUTES).filter(|_| self.source == FileKind::Records)
                    {
                        *self.counted.entry(minute).or_default() += 1;
                    }
                    let is_read =
                        |minute: &u64| self.source == FileKind::Summaries && self.minutes.contains(minute);
                    let listed = file.summary_only_minutes().filter(is_read);
                    self.listed.extend(listed.map(|minute| ((minute, file.name.clone()), path.clone())));
                    self.open.push(OpenFile { file, summarised: BTreeSet::new() });
                }
                None => {
                    let text = format!("{}. It was not read", FormatError::Misnamed);
                    self.found.problems.push(self.sink.problem(&path, text));
                }
            }
        }
        for open in self.open.iter_mut().filter(|open| summaries.remove(&open.file.name).is_some()) {
            open.summarised.insert(minute);
        }
        let mut unpaired = Vec::new();
        for (name, holder) in summaries {
            match name.strip_suffix(WITHOUT_RECORDS) {
                Some(commit) => _ = self.summaries_only.insert((minute, commit.to_owned())),
                None => {
                    self.chains.add(&name, &holder);
                    unpaired.push(Unpaired::Summary { name, minute, holder })
                }
            }
        }
        unpaired
    }

    /// Drops the record files that end before the minute, and returns those that lack a summary.
    fn close_before(&mut self, minute: u64) -> Vec<Unpaired> {
        let closed: Vec<_> = self.open.extract_if(.., |open| open.file.minutes.end <= minute).collect();
        let lacks_some = |open: &OpenFile| self.lacking(open, open.file.minutes.clone()).next().is_some();
        let mut unpaired: Vec<_> = closed.into_iter().filter(lacks_some).map(Unpaired::Records).collect();
        for (summary, path) in self.listed.extract_if(..(minute, String::new()), |_, _| true) {
            if !self.summaries_only.contains(&summary)
                && !self.expired.is_gone(FileKind::Summaries, summary.0)
            {
                unpaired.push(Unpaired::Listing { path, name: summary.1, minute: summary.0 });
            }
        }
        self.summaries_only.retain(|(own, _)| own + LISTED_MINUTES >= minute);
        unpaired
    }

    /// Those of `minutes` that are checked and have no summary of the file.
    fn lacking(&self, open: &OpenFile, minutes: Range<u64>) -> impl Iterator<Item = u64> {
        let start = minutes.start.max(self.minutes.start).max(self.summaries_from);
        (start..minutes.end.min(self.minutes.end)).filter(|&minute| {
            !open.summarised.contains(&minute) && !self.expired.is_gone(FileKind::Summaries, minute)
        })
    }

    async fn judge_all(&mut self, mut unpaired: Vec<Unpaired>) -> Result<(), SinkError> {
        let seeks_losses = matches!(self.sought, Sought::Losses(_));
        unpaired.retain(|file| !seeks_losses || file.lost_minute().is_some());
        let judged: Vec<_> = unpaired.iter().map(|file| self.judge(file)).collect();
        let outcomes: Vec<_> = stream::iter(judged).buffered(REQUESTS_AT_ONCE).collect().await;
        for (file, outcome) in unpaired.iter().zip(outcomes) {
            // A file that has gone since it was listed needs no counterpart.
            let outcome = outcome.or_else(|error| if error.is_not_found() { Ok(None) } else { Err(error) });
            let Some((problem, doubtful)) = outcome? else { continue };
            self.lost.extend(file.lost_minute());
            if !seeks_losses {
                self.found.problems.push(problem);
                self.found.doubtful.extend(doubtful.into_iter().map(|minute| minute..minute + 1));
            }
        }
        Ok(())
    }

    async fn judge(&self, unpaired: &Unpaired) -> Result<Option<AuditedProblem>, SinkError> {
        Ok(match unpaired {
            Unpaired::Summary { name, minute, holder } => {
                self.judge_summary(name, *minute, holder).await?.map(|problem| (problem, Vec::new()))
            }
            Unpaired::Successor(commit, path) => self.judge_successor(commit.minute, path).await?,
            Unpaired::Last(file) => self.judge_last(file).await?,
            Unpaired::Records(open) => self.judge_records(open).await?,
            Unpaired::Listing { path, name, minute } => {
                self.judge_listing(path, name, *minute).await?.map(|problem| (problem, vec![*minute]))
            }
        })
    }

    async fn judge_summary(
        &self,
        name: &str,
        minute: u64,
        holder: &str,
    ) -> Result<Option<Problem>, SinkError> {
        // A report does not read record files, so a missing one matters only as a sign that an older summary
        // may be a copy.
        if self.source == FileKind::Summaries
            && (layout::is_nodes_commit(name) || layout::is_analyzes_commit(name))
        {
            return Ok(None);
        }
        if self.may_lack_records(minute, holder, layout::is_nodes_commit(name)).await? {
            return Ok(None);
        }
        let text = format!(
            "its record file is missing, or it is a copy. Reports count records of {} that look-ups do not find",
            layout::minutes_text(minute..minute + 1)
        );
        Ok(Some(self.sink.problem(&summary_path(minute, name), text)))
    }

    async fn judge_records(&self, open: &OpenFile) -> Result<Option<AuditedProblem>, SinkError> {
        let RecordPath { path, name, minutes, .. } = &open.file;
        if self.is_being_published(path, name).await? {
            return Ok(None);
        }
        let footer = match self.sink.footer(path).await {
            Err(SinkError::Unreadable { cause, .. }) => {
                return Ok(Some((
                    self.sink.problem(path, cause),
                    self.lacking(open, minutes.clone()).collect(),
                )));
            }
            footer => footer?,
        };
        // No record may have ended between its first minute and its last. A footer of version 1 does not say.
        let summarised = footer.minutes().chain([minutes.start, minutes.end - 1].map(|end| end..end + 1));
        let lacking: Vec<_> = summarised.flat_map(|minutes| self.lacking(open, minutes)).collect();
        Ok(lacking.first().copied().map(|minute| {
            let text = format!(
                "its summary is missing, or it is a copy. Look-ups find records of {} that reports do not count",
                layout::minutes_text(minute..minute + 1)
            );
            (self.sink.problem(path, text), lacking)
        }))
    }

    /// No file was listed of the commit before that of `path`, which had records in `minute`.
    async fn judge_successor(&self, minute: u64, path: &str) -> Result<Option<AuditedProblem>, SinkError> {
        let outlives_records =
            self.source == FileKind::Summaries && self.records_expired_before > Some(minute);
        let is_excused = if outlives_records {
            self.age(path).await? < PUBLISHING_TIME
        } else {
            self.may_lack_records(minute, path, true).await?
        };
        if self.has_given_up_summaries(minute)
            || is_excused
            || Listing::of(self.sink, minute).await?.is_abandoned
        {
            return Ok(None);
        }
        let text = format!(
            "every file of the commit before it is missing. Reports and look-ups lack records of {}",
            layout::minutes_text(minute..minute + 1)
        );
        Ok(Some((self.sink.problem(path, text), vec![minute])))
    }

    /// No file was listed of an epoch's last commit.
    async fn judge_last(&self, file: &RecordPath) -> Result<Option<AuditedProblem>, SinkError> {
        let minute = file.minutes.start;
        let may_have_expired = match (self.records_expired_before, &self.oldest_file) {
            (Some(first_kept), _) => minute < first_kept || self.expired.is_gone(FileKind::Records, minute),
            (None, Some(oldest)) => self.is_in_oldest_day(minute) && self.age(oldest).await? > EXPIRY_TIME,
            (None, None) => true,
        };
        if may_have_expired || self.has_given_up_summaries(minute) {
            return Ok(None);
        }
        let first = holes::first_minute(self.sink, file).await?;
        let doubtful = Vec::from_iter(first.max(self.minutes.start)..(minute + 1).min(self.minutes.end));
        let text = format!(
            "every file of its commit is missing, though {} names it. Reports and look-ups lack records of {}",
            Progress::PATH,
            layout::minutes_text(first..file.minutes.end)
        );
        Ok((!doubtful.is_empty()).then(|| (self.sink.problem(&file.path, text), doubtful)))
    }

    fn has_given_up_summaries(&self, minute: u64) -> bool {
        self.source == FileKind::Summaries
            && (minute < self.summaries_from || self.expired.is_gone(FileKind::Summaries, minute))
    }

    fn is_in_oldest_day(&self, minute: u64) -> bool {
        minute.saturating_sub(self.first_filled_minute) < EXPIRY_TIME.as_secs() / 60
    }

    /// Whether a record file of `minute` that the file `witness` shows may have expired, or be on its way.
    async fn may_lack_records(&self, minute: u64, witness: &str, is_nodes: bool) -> Result<bool, SinkError> {
        if let Some(first_kept) = self.records_expired_before {
            return Ok(minute < first_kept
                || self.expired.is_gone(FileKind::Records, minute)
                || (is_nodes && self.age(witness).await? < PUBLISHING_TIME));
        }
        if !is_nodes {
            return Ok(minute < self.first_filled_minute && self.age(witness).await? > EXPIRY_TIME);
        }
        if minute < self.first_usual_minute {
            return Ok(true);
        }
        let age = self.age(witness).await?;
        Ok(age < PUBLISHING_TIME || (self.is_in_oldest_day(minute) && age > EXPIRY_TIME))
    }

    async fn judge_listing(&self, path: &str, name: &str, minute: u64) -> Result<Option<Problem>, SinkError> {
        let text = format!(
            "its commit's summary of {} is missing, or it is a copy. Reports lack what open connections did then",
            layout::minutes_text(minute..minute + 1)
        );
        Ok((!self.is_being_published(path, name).await?).then(|| self.sink.problem(path, text)))
    }

    async fn is_being_published(&self, path: &str, name: &str) -> Result<bool, SinkError> {
        Ok(layout::is_nodes_commit(name) && self.age(path).await? < PUBLISHING_TIME)
    }

    async fn age(&self, path: &str) -> Result<Duration, SinkError> {
        Ok(self.began.duration_since(self.sink.modified(path).await?).unwrap_or_default())
    }
}

/// The paths in the minute's record folders and in the `shipper`'s receipts for them, and its [`Listing::commits`].
async fn list_minute(
    sink: &Sink,
    shipper: Option<&ShipperCursor>,
    minute: u64,
    roots: BTreeSet<&str>,
) -> Result<(u64, Vec<String>, BTreeMap<String, String>), SinkError> {
    let (mut records, mut summaries) = (Vec::new(), BTreeMap::new());
    for root in roots {
        match root {
            SUMMARIES => summaries = Listing::of(sink, minute).await?.commits(sink).await?,
            _ => {
                let folder = layout::minute_folder(root, minute);
                let mut paths = BTreeSet::from_iter(sink.list(&folder).await?);
                if let Some(shipper) = shipper {
                    paths.extend(shipper.delivered(&folder).await?);
                }
                records.extend(paths);
            }
        }
    }
    Ok((minute, records, summaries))
}
