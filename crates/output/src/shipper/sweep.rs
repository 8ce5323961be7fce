//! Chooses the folders in which a share looks for files.
//!
//! Most files appear in the newest folders, but one can appear in any: a node may have been cut off from the sink, or an
//! old capture may be replayed. So three sweeps each move on by a few folders in a round.

use std::collections::BTreeSet;

use crosstap_export::layout::{LONG_RECORDS, RECORDS, folder_range, minute_folder};
use crosstap_sink::{MinuteWalk, Sink, SinkError, WalkOrder};
use tokio::time::Instant;

use super::hangs::{HUNG_AFTER, within};

/// Under each root, for each second that a round takes.
const FOLDERS_IN_A_ROUND: usize = 3;
/// If a slow store draws the rounds out, each takes so many times as many at most, so that a lap lasts no longer.
const MOST_ROUNDS_IN_ONE: f64 = 10.0;
const RECENT_MINUTES: u64 = 180;
/// A folder that is further ahead of this host's clock does not count among the newest, which it would crowd out.
const AHEAD_MINUTES: u64 = 2;

/// What a sweep circles through.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Newest,
    Recent,
    Whole { from_minute: u64 },
}

pub struct Sweep {
    pub reach: Reach,
    /// The walks that have not reached their end in this lap.
    walks: Vec<(&'static str, MinuteWalk)>,
    pub laps: u64,
    last_round: Option<Instant>,
    /// Why days or hours could not be listed, in this lap and in the one before.
    unlisted: [BTreeSet<String>; 2],
}

impl Sweep {
    pub fn new(reach: Reach) -> Sweep {
        Sweep { reach, walks: Vec::new(), laps: 0, last_round: None, unlisted: Default::default() }
    }

    /// How many days or hours it has had to pass over of late.
    pub fn unlisted(&self) -> usize {
        self.unlisted[0].union(&self.unlisted[1]).count()
    }

    /// One round: its next folders. If the whole sink fails, the lap begins again, since a walk skips what it failed to list.
    pub async fn advance(&mut self, sink: &Sink, now_minute: u64) -> Result<Vec<String>, SinkError> {
        let mut walks = std::mem::take(&mut self.walks);
        if walks.is_empty() {
            walks.extend([RECORDS, LONG_RECORDS].map(|root| (root, self.walk(sink, root, now_minute))));
        }
        let last_round = self.last_round.replace(Instant::now()).filter(|_| self.reach != Reach::Newest);
        let seconds =
            last_round.map_or(1.0, |began| began.elapsed().as_secs_f64().clamp(1.0, MOST_ROUNDS_IN_ONE));
        let count = (seconds * FOLDERS_IN_A_ROUND as f64).ceil() as usize;
        let (mut folders, mut unfinished) = (Vec::new(), Vec::new());
        'roots: for (root, mut walk) in walks {
            let wanted = folders.len() + count;
            while folders.len() < wanted {
                match within(HUNG_AFTER, (sink, root), walk.next()).await {
                    Ok(Some(minute)) => folders.push(minute_folder(root, minute)),
                    Ok(None) => continue 'roots,
                    Err(error) => {
                        within(HUNG_AFTER, (sink, RECORDS), sink.folders(RECORDS)).await?;
                        self.pass_over(error.to_string());
                    }
                }
            }
            unfinished.extend((self.reach != Reach::Newest).then_some((root, walk)));
        }
        self.walks = unfinished;
        if self.walks.is_empty() {
            self.laps += 1;
            self.unlisted[1] = std::mem::take(&mut self.unlisted[0]);
        }
        Ok(folders)
    }

    fn walk(&self, sink: &Sink, root: &'static str, now: u64) -> MinuteWalk {
        let (minutes, order) = match self.reach {
            Reach::Newest => (0..now + AHEAD_MINUTES, WalkOrder::NewestFirst),
            Reach::Recent => {
                (now.saturating_sub(RECENT_MINUTES)..now + AHEAD_MINUTES, WalkOrder::OldestFirst)
            }
            Reach::Whole { from_minute } => {
                (folder_range(root, &(from_minute..u64::MAX)), WalkOrder::OldestFirst)
            }
        };
        MinuteWalk::new(sink, root, minutes, order)
    }

    fn pass_over(&mut self, cause: String) {
        if !self.unlisted.iter().any(|causes| causes.contains(&cause)) {
            tracing::error!("{cause}. Other folders go first");
        }
        self.unlisted[0].insert(cause);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 30_000_000;

    async fn rounds(sweep: &mut Sweep, sink: &Sink, count: usize) -> Vec<String> {
        let mut folders = Vec::new();
        for _ in 0..count {
            folders.extend(sweep.advance(sink, NOW).await.unwrap());
        }
        folders
    }

    #[tokio::test(start_paused = true)]
    async fn a_lap_of_the_last_three_hours_takes_a_minute_however_slow_its_rounds_are() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        for age in 0..RECENT_MINUTES {
            std::fs::create_dir_all(sink.location(&minute_folder(RECORDS, NOW - age))).unwrap();
        }
        for round_ms in [1000, 1700, 5000] {
            let (mut sweep, mut found) = (Sweep::new(Reach::Recent), BTreeSet::new());
            for _ in 0..=60_000 / round_ms {
                found.extend(sweep.advance(&sink, NOW).await.unwrap());
                tokio::time::advance(std::time::Duration::from_millis(round_ms)).await;
            }
            assert_eq!(found.len() as u64, RECENT_MINUTES, "{round_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn every_folder_comes_round_and_the_later_ones_sooner() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        let add = |root, minute| {
            std::fs::create_dir_all(sink.location(&minute_folder(root, minute))).unwrap();
            minute_folder(root, minute)
        };
        let minutes = (0..60).rev().map(|age| NOW - 20 * age).chain((1..6).map(|days| NOW + 1440 * days));
        let early = Vec::from_iter(minutes.map(|minute| add(RECORDS, minute)));
        let lap = early.len() / FOLDERS_IN_A_ROUND + 1;
        let mut whole = Sweep::new(Reach::Whole { from_minute: 0 });
        assert_eq!((rounds(&mut whole, &sink, lap).await, whole.laps), (early, 1));

        for (mut sweep, count, folders) in [
            (Sweep::new(Reach::Newest), 1, [(RECORDS, NOW), (RECORDS, NOW + 1), (LONG_RECORDS, NOW - 500)]),
            (
                Sweep::new(Reach::Recent),
                5,
                [(RECORDS, NOW - 160), (RECORDS, NOW - 61), (LONG_RECORDS, NOW - 9)],
            ),
            (whole, 2 * lap, [(RECORDS, 7), (RECORDS, NOW - 1000), (RECORDS, NOW + 1440)]),
        ] {
            let wanted = folders.map(|(root, minute)| add(root, minute));
            let found = rounds(&mut sweep, &sink, count).await;
            assert!(wanted.iter().all(|folder| found.contains(folder)), "{wanted:?}");
        }
    }
}
