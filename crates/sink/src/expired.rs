//! The empty files in `expired/`, by which readers tell files that have expired from files that are missing.
//!
//! | Name | Says |
//! |---|---|
//! | `connections-before-MINUTE` | The *mark*: earlier records are given up. It is written before anything is deleted. The latest counts, so two writers at once cannot move it back. |
//! | `connections-gone-MINUTE.MINUTE` | The cluster's time has gone back behind a mark. Records of these minutes had been given up by then. |
//! | `connections-held-MINUTE.MINUTE.MINUTE` | The records between the first two minutes stay until the third has expired. |
//!
//! Summaries have the same three. A minute is written as `2027-01-05_09_40`.

use std::ops::Range;

use crosstap_export::layout::{
    EXPIRED, RecordPath, folder_minutes, minute_folder, minutes_text, summary_minute,
};

use crate::{FileKind, MinuteWalk, Sink, SinkError, WalkOrder};

const BEFORE: &str = "before";
const GONE: &str = "gone";
const HELD: &str = "held";

/// What retention has given up of records and summaries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Expired {
    paths: Vec<String>,
}

impl Expired {
    pub async fn read(sink: &Sink) -> Result<Expired, SinkError> {
        Ok(Expired { paths: sink.list(EXPIRED).await? })
    }

    pub fn before(&self, source: FileKind) -> Option<u64> {
        self.notes(source, BEFORE).map(|(_, [minute])| minute).max()
    }

    /// The part of `minutes` that has not expired.
    pub fn kept(&self, source: FileKind, minutes: &Range<u64>) -> Range<u64> {
        self.before(source).unwrap_or(0).min(minutes.end).max(minutes.start)..minutes.end
    }

    /// What to tell a user who has asked about `minutes`, if any of them have expired.
    pub fn note(&self, source: FileKind, minutes: &Range<u64>) -> Option<String> {
        let what = if source == FileKind::Records { "Records" } else { "Summaries" };
        let before = (self.before(source).filter(|&minute| minute > minutes.start))
            .map(|minute| format!("{what} from before {} have expired.", minutes_text(minute..minute + 1)));
        let gone = self.gone(source).filter(|gone| gone.start < minutes.end && minutes.start < gone.end);
        let gone = gone.map(|gone| {
            format!("{what} of {} had expired before the cluster's time went back.", minutes_text(gone))
        });
        before.into_iter().chain(gone).reduce(|all, next| format!("{all} {next}"))
    }

    /// Whether the minute had expired before the cluster's time went back. It may have new files.
    pub(crate) fn is_gone(&self, source: FileKind, minute: u64) -> bool {
        self.gone(source).any(|gone| gone.contains(&minute))
    }

    fn gone(&self, source: FileKind) -> impl Iterator<Item = Range<u64>> {
        self.notes(source, GONE).map(|(_, [start, end])| start..end)
    }

    /// Whether the files of `minute` must stay, although it is before `first_kept`.
    pub(crate) fn is_held(&self, source: FileKind, minute: u64, first_kept: u64) -> bool {
        self.notes(source, HELD)
            .any(|(_, [start, end, until])| (start..end).contains(&minute) && first_kept <= until)
    }

    /// Lets the files of `minutes` count as no older than the minute `until`.
    pub(crate) async fn hold(
        sink: &Sink,
        source: FileKind,
        minutes: Range<u64>,
        until: u64,
    ) -> Result<(), SinkError> {
        put_note(sink, source, HELD, [minutes.start, minutes.end, until]).await
    }

    pub(crate) async fn note_gone(
        sink: &Sink,
        source: FileKind,
        minutes: Range<u64>,
    ) -> Result<(), SinkError> {
        put_note(sink, source, GONE, [minutes.start, minutes.end]).await
    }

    /// Marks everything before `minute` as expired, unless more is already.
    pub(crate) async fn mark(&self, sink: &Sink, source: FileKind, minute: u64) -> Result<(), SinkError> {
        let latest = self.before(source);
        if latest >= Some(minute) {
            return Ok(());
        }
        put_note(sink, source, BEFORE, [minute]).await?;
        // The latest stays for now. A listing that runs meanwhile might otherwise miss both it and the new one.
        let ends = (self.notes(source, BEFORE).map(|(path, [end])| (path, end)))
            .chain(self.notes(source, GONE).map(|(path, [_, end])| (path, end)))
            .chain(self.notes(source, HELD).map(|(path, [_, _, until])| (path, until)));
        let spent = ends.filter(|&(_, end)| Some(end) < latest).map(|(path, _)| path.clone()).collect();
        sink.delete_all(EXPIRED, spent).await
    }

    /// The same notes, but with the mark of records at `minute`.
    pub(crate) fn with_records_mark(mut self, minute: u64) -> Expired {
        self.paths.retain(|path| !path.starts_with(&prefix(FileKind::Records, BEFORE)));
        self.paths.push(note_path(FileKind::Records, BEFORE, [minute]));
        self
    }

    /// Moves the mark back to `minute`.
    pub(crate) async fn lower(&self, sink: &Sink, source: FileKind, minute: u64) -> Result<(), SinkError> {
        put_note(sink, source, BEFORE, [minute]).await?;
        let later = self
            .notes(source, BEFORE)
            .filter(|&(_, [own])| own > minute)
            .map(|(path, _)| path.clone())
            .collect();
        sink.delete_all(EXPIRED, later).await
    }

    /// The paths of the notes of one sort, each with its minutes.
    fn notes<const N: usize>(&self, source: FileKind, sort: &str) -> std::vec::IntoIter<(&String, [u64; N])> {
        let prefix = prefix(source, sort);
        let minute = |text: &str| Some(folder_minutes(&text.replace('_', "/"))?.start);
        let notes = self.paths.iter().filter_map(|path| {
            let minutes: Option<Vec<_>> = path.strip_prefix(&prefix)?.split('.').map(minute).collect();
            Some((path, minutes?.try_into().ok()?))
        });
        Vec::from_iter(notes).into_iter()
    }
}

/// Whether the record file or summary at `path` may be gone for its age: it has expired, or all that are left are younger.
pub async fn is_outlived(sink: &Sink, path: &str) -> Result<bool, SinkError> {
    let of_records = RecordPath::parse(path).map(|file| (FileKind::Records, file.minutes.start));
    let Some((kind, minute)) =
        of_records.or(summary_minute(path).map(|minute| (FileKind::Summaries, minute)))
    else {
        return Ok(false);
    };
    Ok(Expired::read(sink).await?.before(kind) > Some(minute)
        || first_minute(sink, kind).await? > Some(minute))
}

pub async fn has_records(sink: &Sink) -> Result<bool, SinkError> {
    Ok(first_minute(sink, FileKind::Records).await?.is_some())
}

async fn first_minute(sink: &Sink, kind: FileKind) -> Result<Option<u64>, SinkError> {
    MinuteWalk::new(sink, kind.roots()[0], 0..u64::MAX, WalkOrder::OldestFirst).next_with_files().await
}

async fn put_note<const N: usize>(
    sink: &Sink,
    source: FileKind,
    sort: &str,
    minutes: [u64; N],
) -> Result<(), SinkError> {
    sink.put(&note_path(source, sort, minutes), Default::default()).await
}

fn note_path<const N: usize>(source: FileKind, sort: &str, minutes: [u64; N]) -> String {
    prefix(source, sort) + &minutes.map(|minute| minute_folder("", minute)[1..].replace('/', "_")).join(".")
}

fn prefix(source: FileKind, sort: &str) -> String {
    format!("{EXPIRED}/{}-{sort}-", source.roots()[0])
}
