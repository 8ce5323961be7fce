//! The marks by which readers tell files that have expired from files that are missing.
//!
//! A mark is an empty file such as `expired/connections-before-2027-01-05_09_40`, and is written before anything is
//! deleted. The latest of its kind counts, so two writers at once cannot move it back.

use std::ops::Range;

use crosstap_export::layout::{EXPIRED, folder_minutes, minute_folder, minutes_text};

use crate::{FileKind, Sink, SinkError};

/// The minutes before which retention has given up records and summaries, if it has given up any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Expired {
    records: Option<u64>,
    summaries: Option<u64>,
}

impl Expired {
    pub async fn read(sink: &Sink) -> Result<Expired, SinkError> {
        let paths = sink.list(EXPIRED).await?;
        let latest = |source| paths.iter().filter_map(|path| marked_minute(source, path)).max();
        Ok(Expired { records: latest(FileKind::Records), summaries: latest(FileKind::Summaries) })
    }

    pub fn before(&self, source: FileKind) -> Option<u64> {
        match source {
            FileKind::Records => self.records,
            FileKind::Summaries => self.summaries,
        }
    }

    /// The part of `minutes` that has not expired.
    pub fn kept(&self, source: FileKind, minutes: &Range<u64>) -> Range<u64> {
        self.before(source).unwrap_or(0).min(minutes.end).max(minutes.start)..minutes.end
    }

    /// What to tell a user who has asked about `minutes`, if any of them have expired.
    pub fn note(&self, source: FileKind, minutes: &Range<u64>) -> Option<String> {
        let minute = self.before(source).filter(|&minute| minute > minutes.start)?;
        let what = if source == FileKind::Records { "Records" } else { "Summaries" };
        Some(format!("{what} from before {} have expired.", minutes_text(minute..minute + 1)))
    }

    /// Marks everything before `minute` as expired, unless more is already.
    pub(crate) async fn mark(sink: &Sink, source: FileKind, minute: u64) -> Result<(), SinkError> {
        let mut marks = sink.list(EXPIRED).await?;
        marks.retain(|path| marked_minute(source, path).is_some());
        let new = mark_path(source, minute);
        // The latest stays for now. A listing that runs meanwhile might otherwise miss both it and the new one.
        if marks.pop().is_none_or(|latest| latest < new) {
            sink.put(&new, Default::default()).await?;
            sink.delete_all(EXPIRED, marks).await?;
        }
        Ok(())
    }
}

fn mark_prefix(source: FileKind) -> String {
    format!("{EXPIRED}/{}-before-", source.roots()[0])
}

/// The path of a mark. Such paths sort as their minutes do.
fn mark_path(source: FileKind, minute: u64) -> String {
    mark_prefix(source) + &minute_folder("", minute)[1..].replace('/', "_")
}

fn marked_minute(source: FileKind, path: &str) -> Option<u64> {
    Some(folder_minutes(&path.strip_prefix(&mark_prefix(source))?.replace('_', "/"))?.start)
}
