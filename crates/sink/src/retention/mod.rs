//! Deletes records and summaries that have outlived their periods.
//!
//! That takes evidence that a file is crosstap's, that it is [old](age), and that every shipper has delivered it.

mod age;
mod periods;
mod reopening;

use std::collections::BTreeSet;

use crosstap_export::layout::{
    LATE_GAPS, RecordPath, SUMMARIES, abandoned_path, folder_minutes, is_commit, minute_folder,
};

use self::age::PassedMinutes;
pub use self::periods::Retention;
pub use self::reopening::reopen_expired_minutes;
use crate::digests::{list_day, list_notes};
use crate::misdated::misdated_path;
use crate::own_names::SummaryFile;
use crate::store::DELETES_AT_ONCE;
use crate::{
    Expired, FileKind, MinuteWalk, RecordWalk, Shippers, Sink, SinkError, WalkOrder, list_late_gaps,
};

/// Applies a [`Retention`] to one sink, again and again.
pub struct Expirer {
    pub retention: Retention,
    passed: PassedMinutes,
}

/// What one [`Expirer::sweep`] did.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Swept {
    pub deleted_files: usize,
    /// Record files that have expired, but that a shipper has yet to deliver.
    pub spared_files: usize,
    /// The names of such shippers.
    pub awaiting_shippers: BTreeSet<String>,
    /// Folders of expired records that a note in `expired/` holds.
    pub held_folders: usize,
}

impl Expirer {
    pub fn new(retention: Retention) -> Expirer {
        Expirer { retention, passed: PassedMinutes::default() }
    }

    /// Deletes what has expired. Minutes from `present` on age nothing. It may be dropped at any point, or run on
    /// several nodes at once.
    pub async fn sweep(&mut self, sink: &Sink, present: u64) -> Result<Swept, SinkError> {
        let mut swept = Swept::default();
        let renewal = async { Shippers::registered(sink).await?.renew().await }.await;
        // If one kind fails, the other must still make room.
        let records = self.delete_records(sink, present, &mut swept).await;
        let summaries = self.delete_summaries(sink, present, &mut swept).await;
        records.and(summaries).and(delete_late_gaps(sink, &mut swept).await).and(renewal).map(|()| swept)
    }

    async fn delete_records(
        &mut self,
        sink: &Sink,
        present: u64,
        swept: &mut Swept,
    ) -> Result<(), SinkError> {
        let Some(first_kept) = self.passed.first_kept(sink, present, self.retention.records).await? else {
            return Ok(());
        };
        let expired = Expired::read(sink).await?;
        expired.mark(sink, FileKind::Records, first_kept).await?;
        for root in FileKind::Records.roots() {
            let mut walk = MinuteWalk::new(sink, root, 0..first_kept, WalkOrder::OldestFirst);
            while let Some(minute) = walk.next().await? {
                if expired.is_held(FileKind::Records, minute, first_kept) {
                    swept.held_folders += 1;
                    continue;
                }
                let folder = minute_folder(root, minute);
                let paths = sink.entries(&folder).await?.files;
                let mut files = Vec::from_iter(paths.iter().filter_map(|path| RecordPath::parse(path)));
                files.retain(|file| file.minutes.end <= first_kept && is_commit(&file.name));
                sink.delete_staged(&folder).await?;
                delete_delivered(sink, &folder, files, swept).await?;
            }
        }
        Ok(())
    }

    async fn delete_summaries(
        &mut self,
        sink: &Sink,
        present: u64,
        swept: &mut Swept,
    ) -> Result<(), SinkError> {
        let Some(first_kept) = self.passed.first_kept(sink, present, self.retention.summaries).await? else {
            return Ok(());
        };
        let expired = Expired::read(sink).await?;
        expired.mark(sink, FileKind::Summaries, first_kept).await?;
        for folder in sink.folders(SUMMARIES).await? {
            let day = folder_minutes(&folder[SUMMARIES.len() + 1..]);
            let Some(day) = day.filter(|day| day.start < first_kept) else { continue };
            // A digest goes with its first minute, since it holds that minute's addresses too.
            let digests = list_day(sink, day.start).await?.into_iter();
            let expired = digests.filter(|(span, _)| span.minutes().start < first_kept);
            let mut paths = Vec::from_iter(expired.flat_map(|(_, paths)| paths));
            swept.deleted_files += paths.len();
            let notes = list_notes(sink, day.start).await?.into_iter();
            paths.extend(
                notes.filter(|(_, span, _)| span.minutes().start < first_kept).map(|(note, ..)| note),
            );
            sink.delete_all(&folder, paths).await?;
        }
        let mut walk = MinuteWalk::new(sink, SUMMARIES, 0..first_kept, WalkOrder::OldestFirst);
        while let Some(minute) = walk.next().await? {
            if expired.is_held(FileKind::Summaries, minute, first_kept) {
                continue;
            }
            let (folder, notes) =
                (minute_folder(SUMMARIES, minute), [abandoned_path(minute), misdated_path(minute)]);
            sink.delete_staged(&folder).await?;
            let mut paths = sink.entries(&folder).await?.files;
            paths.retain(|path| SummaryFile::of(path, minute).is_some() || notes.contains(path));
            swept.deleted_files += paths.len();
            sink.delete_all(&folder, paths).await?;
        }
        Ok(())
    }
}

/// Deletes the late gaps whose minutes have neither records nor summaries left, and that every shipper has sent.
async fn delete_late_gaps(sink: &Sink, swept: &mut Swept) -> Result<(), SinkError> {
    let expired = Expired::read(sink).await?;
    let first_kept = expired.before(FileKind::Records).min(expired.before(FileKind::Summaries)).unwrap_or(0);
    let mut gaps = list_late_gaps(sink, 0..first_kept).await?;
    if gaps.is_empty() {
        return Ok(());
    }
    let shippers = Shippers::registered(sink).await?;
    shippers.keep_sent(&mut gaps).await?;
    for (path, minutes) in gaps {
        let mut records = RecordWalk::new(sink, minutes.clone(), WalkOrder::OldestFirst);
        if minutes.end <= first_kept && records.next().await?.is_none() {
            swept.deleted_files += 1;
            sink.delete_all(&minute_folder(LATE_GAPS, minutes.end - 1), vec![path.clone()]).await?;
            shippers.forget_late_gap(&path).await?;
        }
    }
    Ok(())
}

/// Deletes those of a folder's `files` that no shipper awaits. One may register at any time, so it looks before each few.
async fn delete_delivered(
    sink: &Sink,
    folder: &str,
    mut files: Vec<RecordPath>,
    swept: &mut Swept,
) -> Result<(), SinkError> {
    loop {
        let awaited = Shippers::registered(sink).await?.awaited(&files).await?;
        files.retain(|file| !awaited.contains_key(&file.path));
        swept.spared_files += awaited.len();
        swept.awaiting_shippers.extend(awaited.into_values());
        let paths = Vec::from_iter(files.drain(..files.len().min(DELETES_AT_ONCE)).map(|file| file.path));
        swept.deleted_files += paths.len();
        sink.delete_all(folder, paths).await?;
        if files.is_empty() {
            return Ok(());
        }
    }
}
