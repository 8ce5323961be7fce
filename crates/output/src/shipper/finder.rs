//! Finds the files that a share has yet to deliver.
//!
//! Most files appear in the newest folders, but one can appear in any: a node may have been cut off from the sink, or an
//! old capture may be replayed. So each round looks at the newest folders, and moves two sweeps on by a few folders. One
//! circles through the last hours, and the other through the whole sink.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use crosstap_export::layout::{LONG_RECORDS, RECORDS, RecordPath, folder_range, minute_folder};
use crosstap_sink::{MinuteWalk, Registration, ShipperCursor, Sink, SinkError, WalkOrder};

use super::Share;

const ROOTS: [&str; 2] = [RECORDS, LONG_RECORDS];
/// Under each root, in each round.
const NEWEST_FOLDERS: usize = 3;
/// Under each root, in each round of each sweep.
const SWEPT_FOLDERS: usize = 3;
const RECENT_MINUTES: u64 = 180;
/// A folder that is further ahead of this host's clock does not count among the newest, which it would crowd out.
const AHEAD_MINUTES: u64 = 2;

/// A minute, and the root under which it has a folder.
type Folder = (u64, &'static str);

pub struct Finder<'a> {
    sink: &'a Sink,
    cursor: &'a ShipperCursor,
    registration: Registration,
    share: Share,
    recent: Sweep,
    whole: Sweep,
    has_swept_all: bool,
    /// The folders that are to be listed next. They stay here through a failure, so that a sweep misses none.
    due: BTreeSet<Folder>,
    /// A hash of the listing of each folder that had nothing to deliver, which saves reading its receipts again.
    settled: HashMap<Folder, u64>,
    hasher: RandomState,
}

impl<'a> Finder<'a> {
    pub fn new(
        sink: &'a Sink,
        cursor: &'a ShipperCursor,
        registration: Registration,
        share: Share,
    ) -> Finder<'a> {
        let (recent, whole, due, settled, hasher) = Default::default();
        Finder {
            sink,
            cursor,
            registration,
            share,
            recent,
            whole,
            has_swept_all: false,
            due,
            settled,
            hasher,
        }
    }

    /// Whether the rounds so far have covered every folder that the sink had at the start.
    pub fn has_swept_all(&self) -> bool {
        self.has_swept_all
    }

    /// One round: the paths of some undelivered files, oldest first. Without the present minute, it only sweeps the whole
    /// sink.
    pub async fn find(&mut self, now_minute: Option<u64>) -> Result<Vec<String>, SinkError> {
        // An empty mount point would pass for a sink with nothing to deliver.
        self.sink.top().await?;
        let from_minute = self.registration.from_minute;
        if self.due.is_empty() {
            self.has_swept_all |= self
                .whole
                .advance(self.sink, |root| folder_range(root, &(from_minute..u64::MAX)), &mut self.due)
                .await?;
            if let Some(now) = now_minute {
                let end = now + AHEAD_MINUTES;
                self.recent
                    .advance(self.sink, |_| now.saturating_sub(RECENT_MINUTES)..end, &mut self.due)
                    .await?;
                for root in ROOTS {
                    let mut newest = MinuteWalk::new(self.sink, root, 0..end, WalkOrder::NewestFirst);
                    take_folders(&mut newest, root, NEWEST_FOLDERS, &mut self.due).await?;
                }
            }
        }
        let mut paths = Vec::new();
        for folder in self.due.clone() {
            paths.extend(self.undelivered(folder).await?);
        }
        self.due.clear();
        Ok(paths)
    }

    /// Forgets what it has seen, so that expired folders take no memory.
    pub fn forget(&mut self) {
        self.settled.clear();
    }

    async fn undelivered(&mut self, folder @ (minute, root): Folder) -> Result<Vec<String>, SinkError> {
        let name = minute_folder(root, minute);
        let mut paths = self.sink.list(&name).await?;
        let listing = self.hasher.hash_one(&paths);
        if self.settled.get(&folder) == Some(&listing) {
            return Ok(Vec::new());
        }
        let delivered = self.cursor.delivered(&name).await?;
        let is_covered =
            |path: &str| RecordPath::parse(path).is_some_and(|file| self.registration.covers(&file));
        paths.retain(|path| self.share.owns(path) && !delivered.contains(path) && is_covered(path));
        if paths.is_empty() {
            self.settled.insert(folder, listing);
        }
        Ok(paths)
    }
}

/// Circles through folders, oldest first.
#[derive(Default)]
struct Sweep {
    /// The walks that have not reached their end in this lap.
    walks: Vec<(&'static str, MinuteWalk)>,
}

impl Sweep {
    /// Adds its next folders to `due`, and returns whether that ends a lap. A new lap covers the `minutes` of each root.
    async fn advance(
        &mut self,
        sink: &Sink,
        minutes: impl Fn(&str) -> Range<u64>,
        due: &mut BTreeSet<Folder>,
    ) -> Result<bool, SinkError> {
        // A walk skips the folder that it failed to list, so a failure drops the walks, and the lap begins again.
        let mut walks = std::mem::take(&mut self.walks);
        if walks.is_empty() {
            walks.extend(
                ROOTS.map(|root| (root, MinuteWalk::new(sink, root, minutes(root), WalkOrder::OldestFirst))),
            );
        }
        let mut unfinished = Vec::new();
        for (root, mut walk) in walks {
            if take_folders(&mut walk, root, SWEPT_FOLDERS, due).await? {
                unfinished.push((root, walk));
            }
        }
        self.walks = unfinished;
        Ok(self.walks.is_empty())
    }
}

/// Returns whether the walk had so many.
async fn take_folders(
    walk: &mut MinuteWalk,
    root: &'static str,
    count: usize,
    due: &mut BTreeSet<Folder>,
) -> Result<bool, SinkError> {
    for _ in 0..count {
        let Some(minute) = walk.next().await? else { return Ok(false) };
        due.insert((minute, root));
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 30_000_000;

    /// Puts an empty file in the sink, and returns its path.
    fn add(sink: &Sink, minute: u64, name: &str, span: u64) -> String {
        let folder = minute_folder(if span > 2 { LONG_RECORDS } else { RECORDS }, minute);
        std::fs::create_dir_all(sink.location(&folder)).unwrap();
        let path = format!("{folder}/{name}.{span}m.parquet");
        std::fs::write(sink.location(&path), "").unwrap();
        path
    }

    /// Runs rounds, and notes what they find as delivered.
    async fn deliver(finder: &mut Finder<'_>, rounds: usize) -> Vec<String> {
        let mut all = Vec::new();
        for _ in 0..rounds {
            let paths = finder.find(Some(NOW)).await.unwrap();
            finder.cursor.note_delivered(&finder.share.to_string(), &paths).await.unwrap();
            all.extend(paths);
        }
        all.sort();
        all
    }

    fn finder<'a>(sink: &'a Sink, cursor: &'a ShipperCursor, share: &str) -> Finder<'a> {
        Finder::new(
            sink,
            cursor,
            Registration { from_minute: 0, addresses: "real".into() },
            share.parse().unwrap(),
        )
    }

    #[tokio::test]
    async fn a_late_file_is_found_in_any_folder_and_a_rewritten_one_is_not() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        let cursor = ShipperCursor::new(&sink, "test");
        let minutes = (0..60).rev().map(|age| NOW - 20 * age).chain((1..6).map(|days| NOW + 1440 * days));
        let early = Vec::from_iter(minutes.map(|minute| add(&sink, minute, "early", 1)));
        let lap = early.len() / SWEPT_FOLDERS + 1;
        let mut finder = finder(&sink, &cursor, "1/1");
        assert_eq!(deliver(&mut finder, lap).await, early);
        assert!(finder.has_swept_all());

        add(&sink, NOW, "early", 1);
        let newest = [add(&sink, NOW, "a", 1), add(&sink, NOW + 1, "a", 1), add(&sink, NOW - 500, "a", 501)];
        assert_eq!(deliver(&mut finder, 1).await, newest);
        let recent = [add(&sink, NOW - 160, "a", 1)];
        assert_eq!(deliver(&mut finder, 5).await, recent);
        let old = [add(&sink, 7, "a", 1), add(&sink, NOW - 1000, "a", 2), add(&sink, NOW + 1440, "a", 1)];
        assert_eq!(deliver(&mut finder, 2 * lap).await, old);
    }

    #[tokio::test]
    async fn shares_divide_the_files_and_their_number_can_change() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        let cursor = ShipperCursor::new(&sink, "test");
        let files = Vec::from_iter((10..70).map(|number| add(&sink, NOW, &format!("n{number}"), 1)));
        let mut found = Vec::new();
        for share in ["1/2", "1/3", "2/3", "3/3"] {
            let own = deliver(&mut finder(&sink, &cursor, share), 1).await;
            assert!(!own.is_empty());
            found.extend(own);
        }
        found.sort();
        assert_eq!(found, files);
    }
}
