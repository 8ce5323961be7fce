//! The vote, the log, the snapshot and the tenures: read from memory, and written in order to one file.
//!
//! With one file, whatever goes wrong with the disk leaves a state that the node really had at some time.
//! That is the one fault which the boot rule has to handle.

mod disk;
mod format;
mod image;
mod synced;
#[cfg(test)]
mod tests;

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use crosstap_timing::{ELECTION_MAX, QUIET_LEADER};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, LogState, RaftLogReader};
use tokio::sync::{oneshot, watch};

use self::disk::{DiskJob, LONGEST_WRITE, LogFile};
pub use self::image::{Image, LogRecord};
use self::synced::SyncedBytes;
use crate::types::{LogEntry, LogId, Name, Types, Vote};

pub use disk::{is_damage, remake_directory};

/// One replication request takes entries until their commands pass this size.
const REQUEST_BYTES: usize = 1 << 20;
/// A slower disk than this holds up no election for longer.
const LONGEST_VOTE_SYNC: Duration = Duration::from_millis(1500);

/// A write that takes this long is slow.
const SLOW_WRITE: Duration = Duration::from_millis(200);

/// What the directory holds, unless its log is damaged. It blocks, and changes no file.
pub fn read(dir: &Path) -> io::Result<Option<Image>> {
    let (_, loaded) = LogFile::open(dir)?;
    Ok((!loaded.damaged).then_some(loaded.image))
}

#[derive(Clone)]
pub struct LogStore {
    image: Arc<Mutex<Image>>,
    jobs: mpsc::Sender<DiskJob>,
    synced: SyncedBytes,
    election_until: watch::Sender<Instant>,
    overdue_at: watch::Receiver<Option<Instant>>,
    /// Whose log it is. Only the handle that openraft has knows that.
    owner: Option<Name>,
    /// Whether the file was found damaged when it was opened.
    pub damaged: bool,
    /// The disk's error, if that is why.
    pub read_error: Option<String>,
}

impl LogStore {
    /// Blocks while it reads the directory.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let (disk, loaded) = LogFile::open(dir)?;
        let (read_error, synced) = (disk.read_error.clone(), disk.synced.clone());
        let (jobs, queue) = mpsc::channel();
        let (writing, overdue_at) = watch::channel(None);
        std::thread::Builder::new().name("raft-disk".into()).spawn(move || disk.run(queue, writing))?;
        Ok(Self {
            image: Arc::new(Mutex::new(loaded.image)),
            jobs,
            synced,
            election_until: watch::Sender::new(Instant::now()),
            overdue_at,
            owner: None,
            damaged: loaded.damaged,
            read_error,
        })
    }

    pub fn owned_by(&self, name: &Name) -> Self {
        Self { owner: Some(name.clone()), ..self.clone() }
    }

    /// Whether another node is the only voter. This log then stands in for that one's, as far as it is known to be committed.
    fn is_witness(&self) -> bool {
        let voters = self.image().membership().map(|(group, _)| Vec::from_iter(group.voter_ids()));
        matches!((voters.as_deref(), &self.owner), (Some([voter]), Some(owner)) if voter != owner)
    }

    /// What has been written so far, whether or not it has reached the disk.
    pub fn image(&self) -> MutexGuard<'_, Image> {
        self.image.lock().expect("no panic happens under this lock")
    }

    /// Whether the election that this node last voted in may still be waiting for the network, or for disks as slow as its own.
    pub fn is_in_election(&self) -> bool {
        Instant::now() < *self.election_until.borrow()
    }

    /// Whether the write that is under way, if any, is slow.
    pub fn is_slow(&self) -> bool {
        self.writing_for() > SLOW_WRITE
    }

    /// How long the write that is under way has taken. Zero if there is none.
    pub fn writing_for(&self) -> Duration {
        self.overdue_at.borrow().map_or(Duration::ZERO, |at| Instant::now() + LONGEST_WRITE - at)
    }

    /// Whether the disk returns all that was written. If not, the file is written anew from memory. It blocks.
    pub fn check(&self) -> io::Result<bool> {
        let is_intact = self.synced.are_intact()?;
        if !is_intact {
            tracing::warn!("the Raft log on the disk is damaged or gone; writing it anew");
            self.jobs.send(DiskJob::Rewrite).map_err(|_| closed())?;
        }
        Ok(is_intact)
    }

    pub async fn write_durably(&self, record: LogRecord) -> io::Result<()> {
        let (flushed, outcome) = Types::oneshot();
        self.write(record, Some(IOFlushed::signal(flushed)))?;
        outcome.await.map_err(|_| closed())?
    }

    pub async fn close(&self) {
        let (closing, done) = oneshot::channel();
        if self.jobs.send(DiskJob::Close(closing)).is_ok() {
            let until = self.overdue_at.borrow().unwrap_or(Instant::now() + LONGEST_WRITE);
            tokio::time::timeout_at(until.into(), done).await.ok();
        }
    }

    fn write(&self, record: LogRecord, flushed: Option<IOFlushed<Types>>) -> io::Result<()> {
        if self.overdue_at.borrow().is_some_and(|at| Instant::now() >= at) {
            return Err(io::Error::other(format!(
                "the disk has not taken the Raft log for {LONGEST_WRITE:?}"
            )));
        }
        let mut image = self.image();
        image.apply(record.clone());
        self.jobs.send(DiskJob::Write(Box::new(record), flushed)).map_err(|_| closed())
    }
}

/// How long an election may go on after a vote that took `sync` to store. The winner and its followers each have one more
/// to store. If that outlasts the winner's lease, it keeps quiet for a while before they hear of it.
///
/// The vote and the winner's first heartbeat also take a round trip. A rival that began to campaign meanwhile could not win,
/// but could depose the winner.
fn rest_of_election(sync: Duration) -> Duration {
    let lease = ELECTION_MAX.to_duration();
    let quiet = if 2 * sync > lease { lease + QUIET_LEADER.to_duration() } else { Duration::ZERO };
    2 * sync.min(LONGEST_VOTE_SYNC) + quiet + crosstap_timing::ROUND_TRIP.to_duration()
}

fn closed() -> io::Error {
    io::Error::other("the Raft log is closed")
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<LogEntry>> {
        let from = (range.start_bound().cloned(), std::ops::Bound::Unbounded);
        let image = self.image();
        let within = image.entries.range(from).take_while(|(index, _)| range.contains(index));
        Ok(within.map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<LogEntry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut bytes = 0;
        entries.retain(|entry| {
            let fits = bytes < REQUEST_BYTES;
            if let EntryPayload::Normal(command) = &entry.payload {
                bytes += command.0.len();
            }
            fits
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.image().vote.clone())
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let image = self.image();
        Ok(LogState { last_purged_log_id: image.purged.clone(), last_log_id: image.last_in_log() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let began = Instant::now();
        self.election_until.send_replace(began + LONGEST_VOTE_SYNC);
        self.write_durably(LogRecord::Vote(vote.clone())).await?;
        self.election_until.send_replace(Instant::now() + rest_of_election(began.elapsed()));
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let record = LogRecord::Committed(committed);
        if self.is_witness() { self.write_durably(record).await } else { self.write(record, None) }
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.image().committed.clone())
    }

    async fn append<I: IntoIterator<Item = LogEntry> + Send>(
        &mut self,
        entries: I,
        flushed: IOFlushed<Types>,
    ) -> io::Result<()> {
        self.write(LogRecord::Append(entries.into_iter().collect()), Some(flushed))
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.write(LogRecord::TruncateAfter(last_log_id), None)
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.write(LogRecord::Purge(log_id), None)
    }
}
