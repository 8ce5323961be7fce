//! The thread that writes the log file, so that a slow disk holds up nothing but its own confirmations.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use openraft::storage::IOFlushed;
use rustix::io::Errno;
use tokio::sync::{oneshot, watch};

use super::format::{self, Loaded};
use super::image::{Image, LogRecord};
use super::synced::SyncedBytes;
use crate::types::Types;

const LOG_FILE: &str = "raft.log";
const NEW_FILE: &str = "raft.log.new";
const DAMAGED_FILE: &str = "raft.log.damaged";
/// An earlier release's. It is read with the log, and removed once the log has its content.
const TENURES_FILE: &str = "tenures";

/// A write that takes this long has failed. Later records wait for it in memory.
pub const LONGEST_WRITE: Duration = Duration::from_secs(60);

pub enum DiskJob {
    /// If nobody waits for a confirmation, the record goes out with the next write.
    Write(Box<LogRecord>, Option<IOFlushed<Types>>),
    /// Replaces the file, which no longer holds what was written to it.
    Rewrite,
    /// Writes what is waiting, and drops the sender once the directory is free.
    Close(oneshot::Sender<()>),
}

pub struct LogFile {
    dir: PathBuf,
    /// The open directory, which carries the lock.
    handle: File,
    /// `None` until the first write, which replaces the file and with it any faulty end.
    log: Option<File>,
    damaged: bool,
    /// What ended the reading of a damaged log, if the disk did.
    pub read_error: Option<String>,
    pub synced: SyncedBytes,
    image: Image,
    unwritten: Vec<LogRecord>,
    /// After one failed write, what is on the disk is unknown, so every later one fails too.
    failure: Option<String>,
}

impl LogFile {
    /// Locks the directory and reads its log. It changes no file.
    pub fn open(dir: &Path) -> io::Result<(Self, Loaded)> {
        fs::create_dir_all(dir).map_err(naming(dir))?;
        let handle = lock(dir).map_err(naming(dir))?;
        let path = dir.join(LOG_FILE);
        let (mut bytes, mut read_error) = (Vec::new(), None);
        let mut loaded = match File::open(&path).and_then(|mut file| file.read_to_end(&mut bytes)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Loaded { image: Image::default(), damaged: false }
            }
            Err(error) if !is_damage(&error) => return Err(naming(&path)(error)),
            read => {
                let Loaded { image, damaged } = format::load(&bytes).map_err(naming(&path))?;
                read_error = read.map_err(|error| naming(&path)(error).to_string()).err();
                Loaded { image, damaged: damaged || read_error.is_some() }
            }
        };
        if loaded.damaged {
            tracing::warn!(path = %path.display(), read_error, "the Raft log is damaged; keeping what precedes the fault");
        }
        // That release took a file with any fault for an empty one too.
        if let Some(tenures) = format::load_tenures(&fs::read(dir.join(TENURES_FILE)).unwrap_or_default()) {
            loaded.image.apply(tenures);
        }
        let (dir, image, damaged) = (dir.to_owned(), loaded.image.clone(), loaded.damaged);
        Ok((
            Self {
                dir,
                handle,
                log: None,
                damaged,
                read_error,
                synced: SyncedBytes::of(path),
                image,
                unwritten: Vec::new(),
                failure: None,
            },
            loaded,
        ))
    }

    /// Does the jobs in order, with one `fsync` for all that have queued up. While it writes, `overdue_at` says
    /// when that will have taken too long.
    pub fn run(mut self, jobs: mpsc::Receiver<DiskJob>, overdue_at: watch::Sender<Option<Instant>>) {
        while let Ok(first) = jobs.recv() {
            let mut waiting = Vec::new();
            let (mut closing, mut rewrites) = (None, false);
            for job in [first].into_iter().chain(jobs.try_iter()) {
                match job {
                    DiskJob::Write(record, flushed) => {
                        self.image.apply((*record).clone());
                        self.unwritten.push(*record);
                        waiting.extend(flushed);
                    }
                    DiskJob::Rewrite => (self.log, rewrites) = (None, true),
                    DiskJob::Close(closed) => closing = Some(closed),
                }
            }
            let due = !waiting.is_empty() || closing.is_some();
            if self.failure.is_none() && (rewrites || (due && self.has_to_write())) {
                overdue_at.send_replace(Some(Instant::now() + LONGEST_WRITE));
                self.failure =
                    self.write().map_err(naming(&self.dir.join(LOG_FILE))).err().map(|e| e.to_string());
                overdue_at.send_replace(None);
            }
            for flushed in waiting {
                flushed.io_completed(
                    self.failure.clone().map_or(Ok(()), |failure| Err(io::Error::other(failure))),
                );
            }
            if closing.is_some() {
                return drop(self);
            }
        }
    }

    /// Tenures alone do not replace an empty or damaged log, since the next process has to find it so. The boot rule
    /// counts such a node as one that has forgotten. They go out with the first other record.
    fn has_to_write(&self) -> bool {
        let shows_a_loss = self.damaged || self.image.vote.is_none();
        self.unwritten.iter().any(|record| !(shows_a_loss && matches!(record, LogRecord::Tenures(_))))
    }

    fn write(&mut self) -> io::Result<()> {
        let records = std::mem::take(&mut self.unwritten);
        match &mut self.log {
            Some(log) if !records.iter().any(|record| matches!(record, LogRecord::Purge(_))) => {
                let bytes = format::batch(&records)?;
                log.write_all(&bytes)?;
                log.sync_data().map(|()| self.synced.add(&bytes))
            }
            _ => self.replace(),
        }
    }

    fn replace(&mut self) -> io::Result<()> {
        if remake_directory(&self.dir, self.handle.metadata()?.dev())? {
            self.handle = lock(&self.dir)?;
        }
        let (mut log, bytes) = (File::create(self.dir.join(NEW_FILE))?, format::whole_file(&self.image)?);
        log.write_all(&bytes)?;
        log.sync_all()?;
        if std::mem::take(&mut self.damaged)
            && let Err(error) = fs::copy(self.dir.join(LOG_FILE), self.dir.join(DAMAGED_FILE))
            && !is_damage(&error)
        {
            return Err(error);
        }
        self.synced.start_afresh();
        fs::rename(self.dir.join(NEW_FILE), self.dir.join(LOG_FILE))?;
        self.handle.sync_all()?;
        self.synced.add(&bytes);
        if self.log.replace(log).is_none() {
            _ = fs::remove_file(self.dir.join(TENURES_FILE));
            // The directory itself may be new, and so may those above it.
            for ancestor in fs::canonicalize(&self.dir)?.ancestors().skip(1).take(2) {
                File::open(ancestor)?.sync_all()?;
            }
        }
        Ok(())
    }
}

fn lock(dir: &Path) -> io::Result<File> {
    let handle = File::open(dir)?;
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => Err(io::Error::other("another node is using this directory")),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Makes a directory again if it has been removed from this `device`, and says whether it had. One that went with its mount
/// stays away, since the mount's return would hide what is written meanwhile.
pub fn remake_directory(dir: &Path, device: u64) -> io::Result<bool> {
    if dir.try_exists()? {
        return Ok(false);
    }
    let parent = File::open(dir.with_file_name("."))?;
    if parent.metadata()?.dev() != device {
        return Err(io::Error::new(ErrorKind::NotFound, "its disk has been unmounted"));
    }
    fs::create_dir(dir)?;
    parent.sync_all().map(|()| true)
}

/// Whether this is how a disk, or a file system with checksums, reports that stored bytes are gone.
pub fn is_damage(error: &io::Error) -> bool {
    match Errno::from_io_error(error) {
        // ext4, XFS and Btrfs say this of their own damaged structures.
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN) => true,
        errno => matches!(errno, Some(Errno::IO | Errno::BADMSG)),
    }
}

fn naming(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
