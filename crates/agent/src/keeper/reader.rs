//! Lists and reads the waiting batches in a tap's store.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use crosstap_protocol::messages;
use crosstap_protocol::tap_buffer::{BatchId, BatchList, BatchRead, Note, ReadFault, ReadJob, TapBuffer};
use crosstap_store::{BatchFile, FileError, FileName, Folder, Head};
use crosstap_timing::SteadyTime;

use super::{Store, name_of};

/// Reads get their turn when a listing has taken this long.
const LIST_SLICE: Duration = Duration::from_millis(200);

pub(super) struct StoreReader {
    store: Store,
    in_former: BTreeSet<BatchId>,
    listing: Listing,
    /// The files whose latest read has met an I/O error. That is logged once.
    failing: BTreeSet<BatchId>,
}

#[derive(Default)]
struct Listing {
    notes: BTreeMap<BatchId, Note>,
    unread: Vec<BatchId>,
    unusable: Vec<anyhow::Error>,
    failure: Option<anyhow::Error>,
    /// Whether the one before has failed.
    has_failed: bool,
}

pub(super) enum ReadOutcome {
    Listed(Option<BatchList>),
    Read(Result<BatchRead, ReadFault>),
}

pub(super) fn note_in(file: &BatchFile) -> anyhow::Result<Note> {
    Ok(messages::decode(&file.note()?)?)
}

impl StoreReader {
    pub fn new(store: Store) -> StoreReader {
        StoreReader {
            store,
            in_former: BTreeSet::new(),
            listing: Listing::default(),
            failing: BTreeSet::new(),
        }
    }

    pub fn perform(&mut self, job: ReadJob) -> ReadOutcome {
        match job {
            ReadJob::List => ReadOutcome::Listed(self.list()),
            ReadJob::Read { id, shards } => ReadOutcome::Read(self.read(id, &shards)),
        }
    }

    pub fn report(&mut self, outcome: ReadOutcome, buffer: &mut TapBuffer, now: SteadyTime) {
        let list = match outcome {
            ReadOutcome::Listed(list) => list,
            ReadOutcome::Read(read) => return buffer.handle_read(read, now),
        };
        let (tap, before) = (&self.store.tap, buffer.inherited_packets());
        if let batches @ 1.. = buffer.handle_listed(list, now) {
            tracing::error!(tap, "{batches} waiting batches were found too late, and go to the spool");
        }
        if !buffer.is_listing() {
            self.listing = Listing::default();
        }
        if let packets @ 1.. = buffer.inherited_packets() - before {
            tracing::info!(tap, "sending {packets} packets that an earlier agent has left");
        }
    }

    /// `None` if its time has run out first. A note is read only once, so a second listing is quick.
    fn list(&mut self) -> Option<BatchList> {
        let began = Instant::now();
        if self.listing.unread.is_empty() {
            self.begin_listing();
        }
        while let Some(id) = self.listing.unread.pop() {
            let note = self.open(id).and_then(|file| note_in(&file));
            match note.with_context(|| self.path_of(id).display().to_string()) {
                Ok(note) => _ = self.listing.notes.insert(id, note),
                Err(error) => match fault_of(&error) {
                    // It has been answered since it was listed.
                    ReadFault::Gone => {}
                    ReadFault::Damaged => self.listing.unusable.push(error),
                    ReadFault::Failed => self.listing.failure = Some(error),
                },
            }
            if began.elapsed() > LIST_SLICE && !self.listing.unread.is_empty() {
                return None;
            }
        }
        let (tap, listing) = (&self.store.tap, &mut self.listing);
        let (unusable, failure) = (std::mem::take(&mut listing.unusable), listing.failure.take());
        if !std::mem::replace(&mut listing.has_failed, failure.is_some()) {
            if let Some(first) = unusable.first() {
                let count = unusable.len();
                tracing::error!(
                    tap,
                    "{count} waiting batches cannot be sent, and are left alone, such as {first:#}"
                );
            }
            if let Some(error) = failure {
                tracing::error!(tap, "the waiting batches cannot all be listed yet: {error:#}");
            }
        }
        Some(BatchList {
            batches: listing.notes.clone().into_iter().collect(),
            has_failed: listing.has_failed,
        })
    }

    fn begin_listing(&mut self) {
        let (store, listing) = (&self.store, &mut self.listing);
        let mut ids_in = |folder: &Folder| {
            let names = folder.list_waiting().with_context(|| folder.path.display().to_string());
            let names = names.map_err(|error| listing.failure = Some(error)).unwrap_or_default();
            let ids = names.into_iter().map(|FileName { from, to, feed, .. }| BatchId { from, to, feed });
            BTreeSet::from_iter(ids.filter(|id| id.feed != store.feed))
        };
        let mut ids = ids_in(&store.folder);
        self.in_former.extend(&store.former.as_ref().map(ids_in).unwrap_or_default() - &ids);
        ids.extend(&self.in_former);
        // What an earlier listing has found is still there, unless this one says otherwise.
        listing.notes.retain(|id, _| ids.remove(id) || listing.failure.is_some());
        listing.unread = ids.into_iter().collect();
    }

    fn path_of(&self, id: BatchId) -> PathBuf {
        let former = self.store.former.as_ref().filter(|_| self.in_former.contains(&id));
        former.unwrap_or(&self.store.folder).path_of(name_of(id))
    }

    fn open(&self, id: BatchId) -> anyhow::Result<BatchFile> {
        let file = BatchFile::open(&self.path_of(id))?;
        let Head { sharding, step, from, to, .. } = file.head;
        ensure!(
            (sharding, step) == (self.store.sharding, self.store.step),
            "it was written for another cluster"
        );
        ensure!((from, to) == (id.from, id.to), "it does not have the time that its name says");
        Ok(file)
    }

    fn read(&mut self, id: BatchId, shards: &[u16]) -> Result<BatchRead, ReadFault> {
        let mut errors = Vec::new();
        let read = self.open(id).and_then(|file| {
            let mut read = BatchRead::default();
            for listed in file.table()?.iter().filter(|listed| shards.binary_search(&listed.shard).is_ok()) {
                match file.slice(listed).map_err(anyhow::Error::from) {
                    Ok(slice) => read.slices.push(slice),
                    Err(error) => {
                        let is_damaged = fault_of(&error) == ReadFault::Damaged;
                        let faulty = if is_damaged { &mut read.damaged } else { &mut read.failed };
                        faulty.push((listed.shard, listed.packets));
                        errors.push(error);
                    }
                }
            }
            Ok(read)
        });
        self.log(id, &Vec::from_iter(errors.iter().chain(read.as_ref().err())));
        read.map_err(|error| fault_of(&error))
    }

    fn log(&mut self, id: BatchId, errors: &[&anyhow::Error]) {
        let (tap, path) = (&self.store.tap, self.path_of(id));
        let first = |fault| errors.iter().find(|error| fault_of(error) == fault);
        // The tap's other agent releases the files for which it has the answers.
        let gone = first(ReadFault::Gone).filter(|_| id.feed == self.store.feed);
        if let Some(error) = first(ReadFault::Damaged).or(gone) {
            tracing::error!(tap, "packets of {} are lost: {error:#}", path.display());
        }
        match first(ReadFault::Failed) {
            Some(error) if self.failing.insert(id) => {
                tracing::error!(tap, "{} cannot be read, and is tried again: {error:#}", path.display())
            }
            Some(_) => {}
            None => _ = self.failing.remove(&id),
        }
    }
}

fn fault_of(error: &anyhow::Error) -> ReadFault {
    match error.downcast_ref() {
        Some(FileError::Io(error)) if error.kind() == ErrorKind::NotFound => ReadFault::Gone,
        Some(FileError::Io(_)) => ReadFault::Failed,
        _ => ReadFault::Damaged,
    }
}
