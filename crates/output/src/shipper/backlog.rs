//! Finds the files that no share has delivered, so that any one share can speak for all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Instant, SystemTime};

use crosstap_export::layout::{
    LONG_RECORDS, RECORDS, RecordPath, USUAL_SPAN_MINUTES, minute_folder, minute_of, minute_start,
};
use crosstap_report::{Evidence, TimeRange};
use crosstap_sink::{
    MinuteWalk, PUBLISHING_TIME, Pace, Progress, Registration, ShipperCursor, Sink, SinkError, WalkOrder,
    folder_of, unfinished_analysis,
};
use crosstap_timing::CaptureTime;
use crosstap_timing::spans::Spans;

use crate::lock;
use crate::unshipped::is_older;

/// Once so many folders have overdue files, all later minutes count as late without a look.
const MOST_LATE_FOLDERS: usize = 64;

/// A minute, and the path of one of its folders.
type Folder = (u64, String);

/// The oldest folders in which the delivery's sweeps have seen a file without a receipt.
#[derive(Default)]
pub struct Sightings {
    folders: Mutex<BTreeMap<Folder, bool>>,
    /// Whether they have listed every folder in this run.
    has_swept: AtomicBool,
}

impl Sightings {
    pub fn add(&self, file: &RecordPath) {
        let mut folders = lock(&self.folders);
        folders.insert((file.minutes.start, folder_of(&file.path).into()), false);
        if folders.len() > MOST_LATE_FOLDERS {
            folders.pop_last();
        }
    }

    pub fn note_swept(&self) {
        self.has_swept.store(true, Ordering::Relaxed);
    }

    fn take(&self) -> BTreeMap<Folder, bool> {
        std::mem::take(&mut lock(&self.folders))
    }
}

pub struct Backlog<'a> {
    sink: &'a Sink,
    cursor: &'a ShipperCursor,
    registration: &'a Registration,
    sightings: &'a Sightings,
    /// Earlier minutes have all their receipts, but for the `open` folders.
    from_minute: u64,
    /// That rests on an earlier run, and the sweeps of this one have not yet been through.
    is_unchecked: bool,
    /// Each with whether the cluster was already late with its files.
    open: BTreeMap<Folder, bool>,
    /// What the cluster called late at the last look.
    owed: Spans,
    /// The minutes in which to seek lost files, each with the time at which a look passed them.
    passed: Vec<(Instant, Spans)>,
}

impl<'a> Backlog<'a> {
    pub fn new(
        cursor: &'a ShipperCursor,
        registration: &'a Registration,
        sightings: &'a Sightings,
    ) -> Backlog<'a> {
        let (open, owed, passed) = Default::default();
        Backlog {
            sink: cursor.sink(),
            cursor,
            registration,
            sightings,
            from_minute: 0,
            is_unchecked: false,
            open,
            owed,
            passed,
        }
    }

    /// Leaves to the delivery's sweeps what an earlier run has found delivered.
    pub fn resume(&mut self, earlier: &Progress) {
        self.from_minute = minute_of(first(&earlier.late_records).min(earlier.open_from));
        self.is_unchecked = self.from_minute > 0;
    }

    /// Whether files may have come, while no shipper ran, to the folders that the last look has passed over.
    pub fn is_unchecked(&self) -> bool {
        self.is_unchecked
    }

    /// A file is late if it was written before `due`. At `limit` the look ends, and the next goes on from there. It may be
    /// dropped at any point.
    pub async fn look(&mut self, due: SystemTime, limit: Instant) -> Result<Progress, SinkError> {
        let cluster = Evidence::of_sink(self.sink).await?.progress();
        let Progress { last_heard, owing_taps, latest_gaps, .. } = cluster.clone().unwrap_or_default();
        let (pace, mut owed, unwritten) = match cluster {
            Some(cluster) => (cluster.pace, cluster.late_records, Some(cluster.open_from)),
            None => Default::default(),
        };
        if unfinished_analysis(self.sink).await?.is_some() {
            owed.insert(CaptureTime::ZERO..CaptureTime::MAX);
        }
        self.take_in(&owed, unwritten);
        let began_at = self.from_minute;
        self.passed.push((Instant::now(), Spans::default()));
        let mut progress = Progress {
            pace,
            late_records: owed.clone(),
            last_heard,
            owing_taps,
            latest_gaps,
            ..Progress::default()
        };
        let (mut late_folders, mut is_through) = (0, true);
        for (folder, is_owed) in self.folders().await? {
            let minute = folder.0;
            let is_out_of_time = minute > self.from_minute && Instant::now() > limit;
            self.from_minute =
                self.from_minute.max(minute.min(minute_of(unwritten.unwrap_or(CaptureTime::MAX))));
            self.pass(began_at..minute);
            if late_folders == MOST_LATE_FOLDERS || is_out_of_time {
                (progress.pace, is_through) = (Pace::Behind, false);
                if late_folders == MOST_LATE_FOLDERS {
                    progress.late_records.insert(minute_start(minute)..CaptureTime::MAX);
                }
                break;
            }
            let files = self.undelivered(&folder.1).await?;
            let Some(end) = files.iter().map(|file| file.minutes.end).max() else {
                self.open.remove(&folder);
                self.pass(minute..minute + USUAL_SPAN_MINUTES);
                continue;
            };
            self.open.insert(folder, is_owed);
            if is_owed || self.has_older(&files, due).await? {
                progress.late_records.insert(minute_start(minute)..minute_start(end));
                late_folders += 1;
            }
        }
        if is_through {
            self.pass(began_at..u64::MAX);
        }
        self.owed = owed;
        progress.lost_records = self.seek_losses().await?;
        progress.open_from = unwritten.filter(|_| is_through).unwrap_or(minute_start(self.from_minute));
        if let Some(((minute, _), _)) = self.open.first_key_value() {
            progress.open_from = progress.open_from.min(minute_start(*minute));
            progress.pace = progress.pace.max(Pace::OnTime);
        }
        Ok(progress)
    }

    fn pass(&mut self, minutes: Range<u64>) {
        let (_, spans) = self.passed.last_mut().expect("each look adds an entry");
        spans.insert(
            minute_start(minutes.start.max(self.registration.from_minute))..minute_start(minutes.end),
        );
    }

    /// A folder also has no undelivered file if that has vanished. A young one is missed only after a while, so the
    /// minutes are checked once more then.
    async fn seek_losses(&mut self) -> Result<Spans, SinkError> {
        let ripe = self.passed.partition_point(|(at, _)| at.elapsed() > PUBLISHING_TIME);
        let mut due = Spans::default();
        for (_, spans) in self.passed[..ripe].iter().chain(self.passed.last()) {
            spans.iter().for_each(|span| due.insert(span));
        }
        for span in due.iter() {
            let time = TimeRange {
                from: Some(span.start),
                to: Some(span.end).filter(|&end| end < CaptureTime::MAX),
            };
            self.cursor.seek_losses(time.minutes()).await?;
        }
        self.passed.drain(..ripe);
        self.cursor.lost().await
    }

    /// Goes back to wherever files may have appeared since the last look.
    fn take_in(&mut self, owed: &Spans, unwritten: Option<CaptureTime>) {
        self.is_unchecked &= !self.sightings.has_swept.load(Ordering::Relaxed);
        let sighted = self.sightings.take();
        let overflow = sighted.keys().next().filter(|_| sighted.len() == MOST_LATE_FOLDERS);
        let arrived = (*owed != self.owed).then(|| first(&self.owed));
        let starts =
            arrived.into_iter().chain(unwritten).map(minute_of).chain(overflow.map(|folder| folder.0));
        self.from_minute = starts.fold(self.from_minute, u64::min);
        sighted.into_keys().for_each(|folder| _ = self.open.entry(folder).or_default());
    }

    async fn folders(&self) -> Result<BTreeMap<Folder, bool>, SinkError> {
        let mut folders = self.open.clone();
        for root in [RECORDS, LONG_RECORDS] {
            let mut walk =
                MinuteWalk::new(self.sink, root, self.from_minute..u64::MAX, WalkOrder::OldestFirst);
            while let Some(minute) = walk.next().await? {
                *folders.entry((minute, minute_folder(root, minute))).or_default() |=
                    self.owed.contains(minute_start(minute));
            }
        }
        Ok(folders)
    }

    async fn undelivered(&self, folder: &str) -> Result<Vec<RecordPath>, SinkError> {
        let paths = self.sink.entries(folder).await?.files;
        let mut files = Vec::from_iter(paths.iter().filter_map(|path| RecordPath::parse(path)));
        files.retain(|file| self.registration.covers(file));
        if !files.is_empty() {
            let delivered = self.cursor.delivered(folder).await?;
            files.retain(|file| !delivered.contains(&file.path));
        }
        Ok(files)
    }

    async fn has_older(&self, files: &[RecordPath], due: SystemTime) -> Result<bool, SinkError> {
        for file in files {
            match is_older(self.sink, file, due).await {
                // Retention deletes only what has been delivered.
                Err(error) if error.is_not_found() => {}
                Ok(false) => {}
                outcome => return outcome,
            }
        }
        Ok(false)
    }
}

fn first(spans: &Spans) -> CaptureTime {
    spans.iter().next().map_or(CaptureTime::MAX, |span| span.start)
}
