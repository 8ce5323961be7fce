//! Deletes records and summaries that have outlived their periods.
//!
//! No clock decides a file's age, since on one machine all clocks jump together. A minute is as old as the number of
//! later minutes that have a folder in the sink, and those appear no faster than time really passes.

use std::collections::BTreeSet;
use std::time::Duration;

use crosstap_export::layout::{
    NODES, RECORDS, RecordPath, SUMMARIES, abandoned_path, folder_minutes, minute_folder,
};
use crosstap_export::summary::Absence;

use crate::digests::list_day;
use crate::{Expired, FileKind, MinuteWalk, Shippers, Sink, SinkError, WalkOrder};

/// When the taps' clocks jump, the gap that they leave gets files for its first minute and its last ones. So many
/// minutes are kept beyond a period, since they may never have passed.
const SPARE_MINUTES: usize = 1 + Absence::LAST_MINUTES as usize;

/// How long files are kept. `None` is for ever.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    pub records: Option<Duration>,
    pub summaries: Option<Duration>,
}

impl Retention {
    /// Leaves a node's own periods in the sink, in seconds, for [`Retention::longest_of`].
    pub async fn announce(self, sink: &Sink, node: &str) -> Result<(), SinkError> {
        if self == Retention::default() {
            return sink.delete(&announcement_path(node)).await;
        }
        let word =
            |period: Option<Duration>| period.map_or("ever".into(), |period| period.as_secs().to_string());
        let text = format!("{} {}\n", word(self.records), word(self.summaries));
        sink.put(&announcement_path(node), text.into()).await
    }

    /// The longest periods among these and what `nodes` have announced. One that has announced nothing, or nothing that
    /// can be read, keeps files for ever. So a node with an outdated configuration cannot delete what the others keep.
    pub async fn longest_of(mut self, sink: &Sink, nodes: &[String]) -> Result<Retention, SinkError> {
        for node in nodes {
            let bytes = match sink.get(&announcement_path(node)).await {
                Err(error) if error.is_not_found() => return Ok(Retention::default()),
                bytes => bytes?,
            };
            let text = String::from_utf8_lossy(&bytes);
            let mut seconds = text.split_whitespace().map(|word| word.parse().ok());
            for period in [&mut self.records, &mut self.summaries] {
                *period = period
                    .zip(seconds.next().flatten())
                    .map(|(own, other)| own.max(Duration::from_secs(other)));
            }
        }
        Ok(self)
    }
}

fn announcement_path(node: &str) -> String {
    format!("{NODES}/{node}.keep")
}

/// Applies a [`Retention`] to one sink, again and again.
pub struct Expirer {
    pub retention: Retention,
    /// The minutes that have been seen to have a folder, in order.
    minutes: Vec<u64>,
}

/// What one [`Expirer::sweep`] did.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Swept {
    pub deleted_files: usize,
    /// Record files that have expired, but that a shipper has yet to deliver.
    pub spared_files: usize,
    /// The names of such shippers.
    pub awaiting_shippers: BTreeSet<String>,
}

impl Expirer {
    pub fn new(retention: Retention) -> Expirer {
        Expirer { retention, minutes: Vec::new() }
    }

    /// Deletes what has expired. Minutes from `present` on age nothing. It may be dropped at any point, or run on
    /// several nodes at once.
    pub async fn sweep(&mut self, sink: &Sink, present: u64) -> Result<Swept, SinkError> {
        self.count_minutes(sink, present).await?;
        // If one kind fails, the other must still make room.
        let (mut swept, mut outcome) = (Swept::default(), Ok(()));
        if let Some(first_kept) = self.first_kept(self.retention.records) {
            outcome = delete_records(sink, first_kept, &mut swept).await;
        }
        if let Some(first_kept) = self.first_kept(self.retention.summaries) {
            outcome = outcome.and(delete_summaries(sink, first_kept, &mut swept).await);
        }
        outcome.map(|()| swept)
    }

    /// A running cluster leaves a summary in every minute. Records count too, since they may be kept for longer.
    async fn count_minutes(&mut self, sink: &Sink, present: u64) -> Result<(), SinkError> {
        let (start, mut new) = (self.minutes.last().map_or(0, |last| last + 1), BTreeSet::new());
        for root in [SUMMARIES, RECORDS] {
            let mut walk = MinuteWalk::new(sink, root, start..present, WalkOrder::OldestFirst);
            while let Some(minute) = walk.next().await? {
                new.insert(minute);
            }
        }
        self.minutes.extend(new);
        Ok(())
    }

    /// The minute after the latest that has outlived `period`, if any has.
    fn first_kept(&self, period: Option<Duration>) -> Option<u64> {
        let kept = period?.as_secs().div_ceil(60) as usize + SPARE_MINUTES;
        self.minutes.iter().nth_back(kept).map(|expired| expired + 1)
    }
}

async fn delete_records(sink: &Sink, first_kept: u64, swept: &mut Swept) -> Result<(), SinkError> {
    let shippers = Shippers::registered(sink).await?;
    Expired::mark(sink, FileKind::Records, first_kept).await?;
    for root in FileKind::Records.roots() {
        let mut walk = MinuteWalk::new(sink, root, 0..first_kept, WalkOrder::OldestFirst);
        while let Some(minute) = walk.next().await? {
            let folder = minute_folder(root, minute);
            let paths = sink.list(&folder).await?;
            let mut files = Vec::from_iter(paths.iter().filter_map(|path| RecordPath::parse(path)));
            files.retain(|file| file.minutes.end <= first_kept);
            let awaited = shippers.awaited(&files).await?;
            files.retain(|file| !awaited.contains_key(&file.path));
            swept.spared_files += awaited.len();
            swept.awaiting_shippers.extend(awaited.into_values());
            swept.deleted_files += files.len();
            sink.delete_all(&folder, files.into_iter().map(|file| file.path).collect()).await?;
        }
    }
    Ok(())
}

async fn delete_summaries(sink: &Sink, first_kept: u64, swept: &mut Swept) -> Result<(), SinkError> {
    Expired::mark(sink, FileKind::Summaries, first_kept).await?;
    for folder in sink.folders(SUMMARIES).await? {
        let day = folder_minutes(&folder[SUMMARIES.len() + 1..]);
        let Some(day) = day.filter(|day| day.start < first_kept) else { continue };
        // A digest goes with its first minute, since it holds that minute's addresses too.
        let digests = list_day(sink, day.start).await?.into_iter();
        let expired = digests.filter(|(span, _)| span.minutes().start < first_kept);
        let paths = Vec::from_iter(expired.flat_map(|(_, paths)| paths));
        swept.deleted_files += paths.len();
        sink.delete_all(&folder, paths).await?;
    }
    let mut walk = MinuteWalk::new(sink, SUMMARIES, 0..first_kept, WalkOrder::OldestFirst);
    while let Some(minute) = walk.next().await? {
        let (folder, abandoned) = (minute_folder(SUMMARIES, minute), abandoned_path(minute));
        let mut paths = sink.entries(&folder).await?.files;
        paths.retain(|path| path.ends_with(".summary") || path.ends_with(".rollup") || *path == abandoned);
        swept.deleted_files += paths.len();
        sink.delete_all(&folder, paths).await?;
    }
    Ok(())
}
