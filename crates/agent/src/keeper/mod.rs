//! The threads that do the buffer's jobs in the tap's store, so that a disk which hangs holds up nothing else. One reads and
//! one writes, so that slow syncs do not hold up what the cluster waits for.

mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::Scope;
use std::time::{Duration, Instant};

use anyhow::Context;
use crosstap_host::clock::steady;
use crosstap_protocol::tap_buffer::{BatchId, TapBuffer};
use crosstap_store::{FileName, Folder, Reader, Retention, Standing};
use crosstap_timing::Micros;
use parking_lot::MutexGuard;
use reader::{StoreReader, note_in};
use writer::{StoreWriter, is_unspooled};

use crate::shared::{SharedTap, SharedTapState};

/// How often they look for jobs that have come due, and for files that have expired. All else wakes them.
const ROUND: Duration = Duration::from_secs(1);
/// How long a tap's start may wait for the disk of its kept packets.
const PREPARE_WAIT: Duration = Duration::from_millis(250);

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

/// One agent's view of the tap's folders.
struct Store {
    tap: String,
    feed: u64,
    sharding: u64,
    step: Micros,
    folder: Folder,
    /// If packets are kept elsewhere, the one in the spool directory, where an agent that kept none has left its batches.
    former: Option<Folder>,
}

pub struct Keeper<'a> {
    shared: &'a SharedTap,
    reader: StoreReader,
    writer: StoreWriter,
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
        let store = || Store {
            tap: shared.name.clone(),
            feed: shared.hello.feed,
            sharding,
            step: shared.hello.step,
            folder: folder(keep.map_or(spool_dir, |keep| &keep.dir), keep.map(|keep| keep.retention)),
            former: keep.map(|_| folder(spool_dir, None)),
        };
        Keeper { shared, reader: StoreReader::new(store()), writer: StoreWriter::new(store()) }
    }

    /// Set `is_over` under the tap's lock, and signal the change.
    pub fn spawn<'scope>(&'scope mut self, scope: &'scope Scope<'scope, '_>, is_over: &'scope AtomicBool) {
        let Keeper { shared, reader, writer } = self;
        scope.spawn(|| run_reader(shared, reader, is_over));
        scope.spawn(|| run_writer(shared, writer, is_over));
    }

    /// Writes all that still waits. Call it once the spool has had every ack.
    pub fn finish(&mut self, state: &mut SharedTapState) {
        state.buffer.flush_to_disk();
        while let Some(job) = state.buffer.poll_write_job(true, steady()) {
            let is_unspooled = is_unspooled(&job, &state.spool_queue);
            state.buffer.handle_written(self.writer.perform(job, is_unspooled), steady());
        }
        let packets = stored_packets(&state.buffer);
        if packets > 0 {
            let folder = self.writer.path().display();
            tracing::warn!(
                tap = self.shared.name,
                "{packets} packets wait in {folder} for the tap's next agent"
            );
        }
    }
}

fn run_reader(shared: &SharedTap, reader: &mut StoreReader, is_over: &AtomicBool) {
    let mut state = shared.state.lock();
    while !is_over.load(Ordering::Relaxed) {
        let is_spool_idle = state.spool_queue.is_idle();
        let Some(job) = state.buffer.poll_read_job(is_spool_idle, steady()) else {
            shared.disk_changed.wait_for(&mut state, ROUND);
            continue;
        };
        let outcome = MutexGuard::unlocked(&mut state, || reader.perform(job));
        reader.report(outcome, &mut state.buffer, steady());
        shared.collect_acks(&mut state);
        shared.wake_keeper(&state);
        shared.pushed.send_replace(());
        shared.changed.notify_all();
    }
}

fn run_writer(shared: &SharedTap, writer: &mut StoreWriter, is_over: &AtomicBool) {
    let (mut state, mut expired_at) = (shared.state.lock(), Instant::now());
    while !is_over.load(Ordering::Relaxed) {
        let is_spool_idle = state.spool_queue.is_idle();
        match state.buffer.poll_write_job(is_spool_idle, steady()) {
            Some(job) => {
                let is_unspooled = is_unspooled(&job, &state.spool_queue);
                let is_done = MutexGuard::unlocked(&mut state, || writer.perform(job, is_unspooled));
                state.buffer.handle_written(is_done, steady());
                shared.wake_keeper(&state);
            }
            None => _ = shared.disk_changed.wait_for(&mut state, ROUND),
        }
        if expired_at.elapsed() >= ROUND {
            MutexGuard::unlocked(&mut state, || writer.expire());
            expired_at = Instant::now();
        }
    }
}

/// Keeps searches from the waiting files whose clock the agent cannot vouch for.
pub(crate) fn checking_clocks(store: Reader, shared: Arc<SharedTap>) -> Reader {
    store.checking_clocks(move |file| {
        note_in(file).is_ok_and(|note| shared.state.lock().buffer.is_on_time(&note))
    })
}

fn name_of(BatchId { from, to, feed }: BatchId) -> FileName {
    FileName { from, to, feed, standing: Standing::Waiting }
}

fn stored_packets(buffer: &TapBuffer) -> u64 {
    buffer.counters().pending - buffer.unstored().map(|(_, slice)| u64::from(slice.packets)).sum::<u64>()
}
