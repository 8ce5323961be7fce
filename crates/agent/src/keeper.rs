//! The thread that does the buffer's jobs in the tap's store, so that a disk which hangs holds up nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use crosstap_host::clock::steady;
use crosstap_protocol::messages;
use crosstap_protocol::tap_buffer::{BatchId, BatchRead, BatchWrite, DiskJob, Note, TapBuffer};
use crosstap_store::{BatchFile, FileError, FileName, Folder, Head, Retention, Standing};
use crosstap_timing::Micros;
use parking_lot::MutexGuard;

use crate::shared::{SharedTap, SharedTapState};

/// How often it looks for batches that have waited too long, and for files that have expired. All else wakes it.
const ROUND: Duration = Duration::from_secs(1);
/// How long a tap's start may wait for the disk of its kept packets.
const PREPARE_WAIT: Duration = Duration::from_millis(250);
/// Other jobs get their turn when a listing has taken this long.
const LIST_SLICE: Duration = Duration::from_millis(200);

/// Where and for how long a tap keeps all its packets.
#[derive(Clone, Debug)]
pub struct Keep {
    pub dir: PathBuf,
    pub retention: Retention,
}

impl Keep {
    /// Fails if the directory is wrong. A disk that is full or hangs must not keep the tap from capturing.
    pub(crate) fn prepare(&self, tap: &str) -> anyhow::Result<()> {
        let (folder, (done, made)) = (crosstap_store::folder_of(&self.dir, tap), mpsc::channel());
        std::thread::spawn(move || done.send(crosstap_store::make_private_dir(&folder)));
        match made.recv_timeout(PREPARE_WAIT) {
            Ok(Err(error)) if !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                Err(error).with_context(|| format!("--keep-packets {}", self.dir.display()))
            }
            _ => Ok(()),
        }
    }
}

pub struct Keeper<'a> {
    shared: &'a SharedTap,
    sharding: u64,
    folder: Folder,
    /// If packets are kept elsewhere, the one in the spool directory, where an agent that kept none has left its batches.
    former: Option<Folder>,
    in_former: BTreeSet<BatchId>,
    /// Whether the last write failed, and whether the last deletion did. Each is logged once.
    has_failed: [bool; 2],
    has_left_files: bool,
    listing: Listing,
}

#[derive(Default)]
struct Listing {
    notes: BTreeMap<BatchId, Note>,
    unread: Vec<BatchId>,
    unusable: Vec<anyhow::Error>,
}

enum Outcome {
    Listed(Option<Vec<(BatchId, Note)>>),
    Written(bool),
    Read(Option<BatchRead>),
    Released,
}

impl<'a> Keeper<'a> {
    pub fn new(
        shared: &'a SharedTap,
        sharding: u64,
        spool_dir: &Path,
        outage_bytes: u64,
        keep: Option<&Keep>,
    ) -> Keeper<'a> {
        let folder = |dir, retention| Folder::new(dir, &shared.name, sharding, outage_bytes, retention);
        let in_spool = folder(spool_dir, None);
        let (folder, former) = match keep {
            Some(keep) => (folder(&keep.dir, Some(keep.retention)), Some(in_spool)),
            None => (in_spool, None),
        };
        Keeper {
            shared,
            sharding,
            folder,
            former,
            in_former: BTreeSet::new(),
            has_failed: [false; 2],
            has_left_files: false,
            listing: Listing::default(),
        }
    }

    /// Set `is_over` under the tap's lock, and signal the change.
    pub fn run(&mut self, is_over: &AtomicBool) {
        let (shared, mut expired_at) = (self.shared, Instant::now());
        let mut state = shared.state.lock();
        while !is_over.load(Ordering::Relaxed) {
            let is_spool_idle = state.spool_queue.is_idle();
            match state.buffer.poll_disk(is_spool_idle, steady()) {
                Some(job) => {
                    let is_unspooled = is_unspooled(&job, &state);
                    let outcome = MutexGuard::unlocked(&mut state, || self.perform(job, is_unspooled));
                    self.report(outcome, &mut state);
                }
                None => _ = shared.disk_changed.wait_for(&mut state, ROUND),
            }
            if expired_at.elapsed() >= ROUND {
                MutexGuard::unlocked(&mut state, || self.expire());
                expired_at = Instant::now();
            }
        }
    }

    /// Writes all that still waits. Call it once the spool has had every ack.
    pub fn finish(&mut self, state: &mut SharedTapState) {
        state.buffer.flush_to_disk();
        while let Some(job) = state.buffer.poll_disk(true, steady()) {
            let is_unspooled = is_unspooled(&job, state);
            let outcome = self.perform(job, is_unspooled);
            self.report(outcome, state);
        }
        let packets = stored_packets(&state.buffer);
        if packets > 0 {
            let folder = self.folder.path.display();
            tracing::warn!(
                tap = self.shared.name,
                "{packets} packets wait in {folder} for the tap's next agent"
            );
        }
    }

    fn perform(&mut self, job: DiskJob, is_unspooled: bool) -> Outcome {
        match job {
            DiskJob::List => Outcome::Listed(self.list()),
            DiskJob::Write(write) => Outcome::Written(self.write(write)),
            DiskJob::Read { id, shards } => Outcome::Read(self.read(id, &shards)),
            DiskJob::Release(id) => {
                if is_unspooled && !std::mem::replace(&mut self.has_left_files, true) {
                    let (tap, folder) = (&self.shared.name, self.folder_with(id).path.display());
                    tracing::error!(
                        tap,
                        "the spool cannot take some batches that were not counted; they stay in {folder}"
                    );
                }
                let release = if is_unspooled { Folder::release_unspooled } else { Folder::release };
                let released = release(self.folder_with(id), name_of(id));
                self.in_former.remove(&id);
                self.note_deletion(released);
                Outcome::Released
            }
        }
    }

    fn report(&mut self, outcome: Outcome, state: &mut SharedTapState) {
        match outcome {
            Outcome::Listed(left) => {
                if let batches @ 1.. = state.buffer.handle_listed(left, steady()) {
                    tracing::error!(
                        tap = self.shared.name,
                        "the disk was too slow to list: {batches} waiting batches go to the spool"
                    );
                }
                if !state.buffer.is_listing() {
                    self.listing = Listing::default();
                }
                if let packets @ 1.. = state.buffer.inherited_packets() {
                    tracing::info!(
                        tap = self.shared.name,
                        "sending {packets} packets that an earlier agent has left"
                    );
                }
            }
            Outcome::Written(is_stored) => {
                state.is_store_failing = !is_stored;
                return state.buffer.handle_written(is_stored, steady());
            }
            Outcome::Read(read) => state.buffer.handle_read(read),
            Outcome::Released => return,
        }
        self.shared.collect_acks(state);
        self.shared.pushed.send_replace(());
        self.shared.changed.notify_all();
    }

    /// `None` if its time has run out first. A note is read only once, so a second listing is quick.
    fn list(&mut self) -> Option<Vec<(BatchId, Note)>> {
        let began = Instant::now();
        if self.listing.unread.is_empty() {
            self.begin_listing();
        }
        while let Some(id) = self.listing.unread.pop() {
            let path = self.folder_with(id).path_of(name_of(id));
            match self.note_in(&path, id).with_context(|| path.display().to_string()) {
                Ok(note) => _ = self.listing.notes.insert(id, note),
                // It has been answered since it was listed.
                Err(_) if !path.exists() => {}
                Err(error) => self.listing.unusable.push(error),
            }
            if began.elapsed() > LIST_SLICE && !self.listing.unread.is_empty() {
                return None;
            }
        }
        let unusable = std::mem::take(&mut self.listing.unusable);
        if let Some(first) = unusable.first() {
            let (tap, count) = (&self.shared.name, unusable.len());
            tracing::error!(
                tap,
                "{count} waiting batches cannot be sent, and are left alone, such as {first:#}"
            );
        }
        Some(self.listing.notes.clone().into_iter().collect())
    }

    fn begin_listing(&mut self) {
        let (tap, feed) = (&self.shared.name, self.shared.hello.feed);
        let ids_in = |folder: &Folder| {
            let complain = |error: &_| tracing::error!(tap, "cannot list {}: {error}", folder.path.display());
            let names = folder.list_waiting().inspect_err(complain).unwrap_or_default().into_iter();
            let ids = names.map(|FileName { from, to, feed, .. }| BatchId { from, to, feed });
            BTreeSet::from_iter(ids.filter(|id| id.feed != feed))
        };
        let mut ids = ids_in(&self.folder);
        self.in_former = &self.former.as_ref().map(ids_in).unwrap_or_default() - &ids;
        ids.extend(&self.in_former);
        self.listing.notes.retain(|id, _| ids.remove(id));
        self.listing.unread = ids.into_iter().collect();
    }

    fn note_in(&self, path: &Path, id: BatchId) -> anyhow::Result<Note> {
        Ok(messages::decode(&self.open(path, id)?.note()?)?)
    }

    fn open(&self, path: &Path, id: BatchId) -> anyhow::Result<BatchFile> {
        let file = BatchFile::open(path)?;
        let Head { sharding, step, from, to, .. } = file.head;
        ensure!((sharding, step) == (self.sharding, self.step()), "it was written for another cluster");
        ensure!((from, to) == (id.from, id.to), "it does not have the time that its name says");
        Ok(file)
    }

    fn write(&mut self, BatchWrite { id, lossy, earlier_gap, is_whole, note, slices }: BatchWrite) -> bool {
        let head =
            Head { sharding: self.sharding, step: self.step(), from: id.from, to: id.to, lossy, is_whole };
        let note = note.as_ref().map(messages::encode);
        let now = SystemTime::now();
        if let Some(Err(error)) = earlier_gap.map(|gap| self.folder.mark_lossy(id.feed, head, gap, now)) {
            tracing::warn!(tap = self.shared.name, "a gap cannot be noted beside the kept packets: {error}");
        }
        let written = self.folder.write(id.feed, head, note.as_deref(), &slices, now);
        let (tap, folder) = (&self.shared.name, self.folder.path.display());
        match (&written, std::mem::replace(&mut self.has_failed[0], written.is_err())) {
            (Err(error), false) => tracing::error!(tap, "batches cannot be written to {folder}: {error}"),
            (Ok(()), true) => tracing::info!(tap, "batches are written to {folder} again"),
            _ => {}
        }
        written.is_ok()
    }

    fn read(&mut self, id: BatchId, shards: &[u16]) -> Option<BatchRead> {
        let (path, tap) = (self.folder_with(id).path_of(name_of(id)), &self.shared.name);
        let read = || {
            let (file, mut read, mut fault) =
                (self.open(&path, id)?, BatchRead::default(), None::<FileError>);
            for listed in file.table()?.iter().filter(|listed| shards.binary_search(&listed.shard).is_ok()) {
                match file.slice(listed) {
                    Ok(slice) => read.slices.push(slice),
                    Err(error) => {
                        read.damaged.push((listed.shard, listed.packets));
                        fault = Some(error);
                    }
                }
            }
            if let Some(error) = fault {
                tracing::error!(tap, "{} slices of {} are lost: {error}", read.damaged.len(), path.display());
            }
            anyhow::Ok(read)
        };
        // The tap's other agent releases the files for which it has the answers.
        let read = read();
        if let Err(error) = &read
            && (id.feed == self.shared.hello.feed || path.exists())
        {
            tracing::error!(tap, "{} is lost: {error:#}", path.display());
        }
        read.ok()
    }

    fn expire(&mut self) {
        let expired = self.folder.expire(SystemTime::now());
        self.note_deletion(expired);
    }

    fn note_deletion(&mut self, result: std::io::Result<()>) {
        if let Err(error) = result
            && !std::mem::replace(&mut self.has_failed[1], true)
        {
            let folder = self.folder.path.display();
            tracing::error!(
                tap = self.shared.name,
                "files in {folder} cannot be deleted or renamed: {error}"
            );
        }
    }

    fn folder_with(&mut self, id: BatchId) -> &mut Folder {
        self.former.as_mut().filter(|_| self.in_former.contains(&id)).unwrap_or(&mut self.folder)
    }

    fn step(&self) -> Micros {
        self.shared.hello.step
    }
}

/// Whether the job releases a file with packets that the spool should have, and lacks.
fn is_unspooled(job: &DiskJob, state: &SharedTapState) -> bool {
    matches!(job, DiskJob::Release(id) if state.spool_queue.unspooled.within(id.from..id.to).next().is_some())
}

fn name_of(BatchId { from, to, feed }: BatchId) -> FileName {
    FileName { from, to, feed, standing: Standing::Waiting }
}

fn stored_packets(buffer: &TapBuffer) -> u64 {
    buffer.counters().pending - buffer.unstored().map(|(_, slice)| u64::from(slice.packets)).sum::<u64>()
}
