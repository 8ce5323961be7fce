//! Writes batches to a tap's store, and releases them.

use std::io;
use std::path::Path;
use std::time::SystemTime;

use crosstap_protocol::messages;
use crosstap_protocol::tap_buffer::{BatchWrite, Release, WriteJob};
use crosstap_store::{Folder, Head, Standing};

use super::{Store, name_of};
use crate::spool_queue::SpoolQueue;

pub(super) struct StoreWriter {
    store: Store,
    /// Each run of failures is logged once.
    is_write_failing: bool,
    is_release_failing: bool,
    is_expiry_failing: bool,
    is_leaving_files: bool,
}

/// Whether the job releases a file with packets that the spool should have, and lacks.
pub(super) fn is_unspooled(job: &WriteJob, queue: &SpoolQueue) -> bool {
    let WriteJob::Release(Release { id, is_damaged, .. }) = *job else { return false };
    is_damaged || queue.unspooled.within(id.from..id.to).next().is_some()
}

impl StoreWriter {
    pub fn new(store: Store) -> StoreWriter {
        StoreWriter {
            store,
            is_write_failing: false,
            is_release_failing: false,
            is_expiry_failing: false,
            is_leaving_files: false,
        }
    }

    pub fn path(&self) -> &Path {
        &self.store.folder.path
    }

    /// Returns whether it is done.
    pub fn perform(&mut self, job: WriteJob, is_unspooled: bool) -> bool {
        match job {
            WriteJob::Write(write) => {
                let written = self.write(write);
                self.store.log("written to", &mut self.is_write_failing, written)
            }
            WriteJob::Release(release) => {
                let released = self.release(release, is_unspooled);
                self.store.log("released in", &mut self.is_release_failing, released)
            }
        }
    }

    pub fn expire(&mut self) {
        let expired = self.store.folder.expire(SystemTime::now());
        self.store.log("expired in", &mut self.is_expiry_failing, expired);
    }

    fn write(&mut self, write: BatchWrite) -> io::Result<()> {
        let BatchWrite { id, lossy, earlier_gaps, is_whole, note, slices } = write;
        let Store { folder, sharding, step, .. } = &mut self.store;
        let head = Head { sharding: *sharding, step: *step, from: id.from, to: id.to, lossy, is_whole };
        let now = SystemTime::now();
        earlier_gaps.into_iter().try_for_each(|gap| folder.mark_lossy(id.feed, head, gap, now))?;
        folder.write(id.feed, head, note.as_ref().map(messages::encode).as_deref(), &slices, now)
    }

    fn release(&mut self, Release { id, is_mistimed, .. }: Release, is_unspooled: bool) -> io::Result<()> {
        let (was_leaving, name) = (std::mem::replace(&mut self.is_leaving_files, is_unspooled), name_of(id));
        if is_unspooled && !was_leaving {
            tracing::error!(
                tap = self.store.tap,
                "some batches were not counted, and are damaged or the spool cannot take them; they stay in {}",
                self.path().display()
            );
        }
        let release = |folder: &mut Folder| match (is_unspooled, is_mistimed) {
            (false, false) => folder.release(name),
            (false, true) => folder.delete(name),
            (true, false) => folder.rename(name, Standing::Unspooled),
            (true, true) => folder.rename(name, Standing::Mistimed),
        };
        let Store { folder, former, feed, .. } = &mut self.store;
        std::iter::once(folder).chain(former.as_mut().filter(|_| id.feed != *feed)).try_for_each(release)
    }
}

impl Store {
    /// Returns whether it has succeeded.
    fn log(&self, done: &str, is_failing: &mut bool, result: io::Result<()>) -> bool {
        let (tap, folder) = (&self.tap, self.folder.path.display());
        match (&result, std::mem::replace(is_failing, result.is_err())) {
            (Err(error), false) => tracing::error!(tap, "batches cannot be {done} {folder}: {error}"),
            (Ok(()), true) => tracing::info!(tap, "batches are {done} {folder} again"),
            _ => {}
        }
        result.is_ok()
    }
}
