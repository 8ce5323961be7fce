//! One tap's folder, as its agent writes it: adding files, releasing them, and expiry.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use crosstap_slice::Slice;
use crosstap_timing::CaptureTime;

use crate::file::{BatchFile, FileError, Head, write_batch};
use crate::name::{FileName, Standing, folder_of, list};

/// How often it looks for what another agent of the tap has written, or someone has removed.
const RESCAN: Duration = Duration::from_secs(60);
/// An unfinished file of this age has lost its writer.
const ABANDONED: Duration = Duration::from_secs(60);
/// It leaves a tenth of the file system to others, or this much if that is less.
const SPARE_BYTES: u64 = 4 << 30;

/// The limits within which answered batches are kept.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// From when a file was written.
    pub age: Duration,
    /// For all of the tap's files. Waiting ones count, but are never deleted.
    pub bytes: u64,
}

/// It touches no disk until it is used, and makes its folder for the first file.
pub struct Folder {
    pub path: PathBuf,
    tap: String,
    sharding: u64,
    waiting_bytes: u64,
    /// `None` if nothing is kept.
    retention: Option<Retention>,
    files: BTreeMap<FileName, Known>,
    /// Those of another cluster or a later release.
    foreign: BTreeSet<FileName>,
    scanned_at: Option<SystemTime>,
}

struct Known {
    bytes: u64,
    written_at: SystemTime,
}

/// Makes sure that `dir` exists, also after a power cut. It is private, since it is to hold subscribers' addresses.
pub fn make_private_dir(dir: &Path) -> io::Result<()> {
    let missing =
        Vec::from_iter(dir.ancestors().take_while(|dir| dir.file_name().is_some() && !dir.exists()));
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    missing.iter().try_for_each(|dir| File::open(dir.join(".."))?.sync_all())
}

/// Whether the file system of `dir` can take `bytes` more, and still leave others their share.
pub fn has_room(dir: &Path, bytes: u64) -> io::Result<bool> {
    free_and_spare_bytes(dir).map(|(free_bytes, spare_bytes)| bytes + spare_bytes <= free_bytes)
}

fn free_and_spare_bytes(dir: &Path) -> io::Result<(u64, u64)> {
    let disk = rustix::fs::statvfs(dir)?;
    Ok((disk.f_bavail * disk.f_frsize, (disk.f_blocks * disk.f_frsize / 10).min(SPARE_BYTES)))
}

impl Folder {
    /// `sharding` is the digest that this store's files have. Its waiting and unspooled files may take `waiting_bytes`.
    pub fn new(
        dir: &Path,
        tap: &str,
        sharding: u64,
        waiting_bytes: u64,
        retention: Option<Retention>,
    ) -> Folder {
        let (path, tap, files, foreign) = (folder_of(dir, tap), tap.into(), BTreeMap::new(), BTreeSet::new());
        Folder { path, tap, sharding, waiting_bytes, retention, files, foreign, scanned_at: None }
    }

    pub fn path_of(&self, name: FileName) -> PathBuf {
        self.path.join(name.to_text(&self.tap))
    }

    pub fn list_waiting(&self) -> io::Result<Vec<FileName>> {
        Ok(list(&self.path, &self.tap)?
            .into_iter()
            .filter(|name| name.standing == Standing::Waiting)
            .collect())
    }

    /// A file with a `note` waits, and any other is kept. It is synced and has its name, or else it is not there.
    pub fn write(
        &mut self,
        feed: u64,
        head: Head,
        note: Option<&[u8]>,
        slices: &[Slice],
        now: SystemTime,
    ) -> io::Result<()> {
        let standing = if note.is_some() { Standing::Waiting } else { Standing::Kept };
        let name = FileName { from: head.from, to: head.to, feed, standing };
        make_private_dir(&self.path)?;
        self.make_room(standing, slices.iter().map(|slice| slice.bytes.len() as u64).sum(), now)?;
        let [unfinished, path] = [name.with(Standing::Unfinished), name].map(|name| self.path_of(name));
        let write = || {
            let file = File::options().write(true).create_new(true).mode(0o600).open(&unfinished)?;
            let bytes = write_batch(&file, head, note.unwrap_or_default(), slices, self.retention.is_some())?;
            file.sync_data()?;
            fs::rename(&unfinished, &path)?;
            File::open(&self.path)?.sync_all().map(|()| bytes)
        };
        let bytes = write()
            .inspect_err(|_| [&unfinished, &path].into_iter().for_each(|path| _ = fs::remove_file(path)))?;
        self.files.insert(name, Known { bytes, written_at: now });
        Ok(())
    }

    /// Tells searches that the capture has missed packets in a time whose files are written already. `later` is the head of
    /// the batch that has brought this news. The mark is a kept file without slices that is lossy and not whole.
    pub fn mark_lossy(
        &mut self,
        feed: u64,
        later: Head,
        gap: Range<CaptureTime>,
        now: SystemTime,
    ) -> io::Result<()> {
        if self.retention.is_none() || gap.is_empty() {
            return Ok(());
        }
        let head = Head { from: gap.start, to: gap.end, lossy: true, is_whole: false, ..later };
        // Under another feed, it cannot take a batch's name.
        self.write(!feed, head, None, &[], now)
    }

    fn make_room(&mut self, standing: Standing, bytes: u64, now: SystemTime) -> io::Result<()> {
        self.scan_if_due(now)?;
        let waiting = self
            .files
            .iter()
            .filter(|(name, _)| !matches!(name.standing, Standing::Kept | Standing::Unfinished));
        if standing == Standing::Waiting
            && waiting.map(|(_, own)| own.bytes).sum::<u64>() + bytes > self.waiting_bytes
        {
            return Err(io::Error::other("its waiting and unspooled batches have reached --outage-size"));
        }
        let (free_bytes, spare_bytes) = free_and_spare_bytes(&self.path)?;
        let lacking = (bytes + spare_bytes).saturating_sub(free_bytes);
        // The spool may share the file system, and cannot delete kept files itself.
        let wanted = (bytes + spare_bytes + spare_bytes / 2).saturating_sub(free_bytes);
        let excess =
            self.retention.map_or(0, |retention| (self.bytes() + bytes).saturating_sub(retention.bytes));
        if self.delete_oldest(wanted.max(excess))? < lacking {
            return Err(io::Error::other("its file system is nearly full"));
        }
        Ok(())
    }

    /// A waiting file is answered. Another agent of the tap may have been first.
    pub fn release(&mut self, name: FileName) -> io::Result<()> {
        if self.retention.is_none() {
            return self.delete(name);
        }
        self.rename(name, Standing::Kept)
    }

    /// Gives a waiting file another standing.
    pub fn rename(&mut self, name: FileName, standing: Standing) -> io::Result<()> {
        unless_gone(fs::rename(self.path_of(name), self.path_of(name.with(standing))))?;
        if let Some(known) = self.files.remove(&name) {
            self.files.insert(name.with(standing), known);
        }
        Ok(())
    }

    /// Deletes the kept files that are beyond the limits. Call it every few seconds.
    pub fn expire(&mut self, now: SystemTime) -> io::Result<()> {
        let Some(retention) = self.retention else { return Ok(()) };
        self.scan_if_due(now)?;
        for name in self.older_than(retention.age, Standing::Kept, now) {
            self.delete_if_own(name)?;
        }
        self.delete_oldest(self.bytes().saturating_sub(retention.bytes)).map(drop)
    }

    fn bytes(&self) -> u64 {
        self.files.values().map(|own| own.bytes).sum()
    }

    fn older_than(&self, age: Duration, standing: Standing, now: SystemTime) -> Vec<FileName> {
        let is_old = |own: &Known| now.duration_since(own.written_at).is_ok_and(|own| own > age);
        self.files
            .iter()
            .filter(|(name, own)| name.standing == standing && is_old(own))
            .map(|(name, _)| *name)
            .collect()
    }

    /// Deletes kept files until they make up `bytes`, and returns how many they did.
    fn delete_oldest(&mut self, bytes: u64) -> io::Result<u64> {
        let mut freed = 0;
        while freed < bytes
            && self.retention.is_some()
            && let Some((&name, own)) = self.oldest_kept()
        {
            freed += own.bytes * u64::from(!self.is_foreign(name));
            self.delete_if_own(name)?;
        }
        Ok(freed)
    }

    /// Of those that overlap, the one that was written first. So the mark of a gap outlasts the batches that it covers.
    fn oldest_kept(&self) -> Option<(&FileName, &Known)> {
        let mut kept = self.files.iter().filter(|(name, _)| name.standing == Standing::Kept).peekable();
        let end = kept.peek()?.0.to;
        let first = kept.next().into_iter();
        first.chain(kept.take_while(|(name, _)| name.from < end)).min_by_key(|(_, own)| own.written_at)
    }

    /// A file whose head is damaged is taken for what its name says.
    fn is_foreign(&self, name: FileName) -> bool {
        match BatchFile::open(&self.path_of(name)) {
            Ok(file) => file.head.sharding != self.sharding,
            Err(error) => matches!(error, FileError::Version(_)),
        }
    }

    fn delete_if_own(&mut self, name: FileName) -> io::Result<()> {
        if !self.is_foreign(name) {
            return self.delete(name);
        }
        self.files.remove(&name);
        self.foreign.insert(name);
        Ok(())
    }

    /// One that cannot be deleted is tried again after the next scan, and holds up no other meanwhile.
    pub fn delete(&mut self, name: FileName) -> io::Result<()> {
        self.files.remove(&name);
        unless_gone(fs::remove_file(self.path_of(name)))
    }

    fn scan_if_due(&mut self, now: SystemTime) -> io::Result<()> {
        if self.scanned_at.is_some_and(|at| now.duration_since(at).is_ok_and(|since| since < RESCAN)) {
            return Ok(());
        }
        let names = list(&self.path, &self.tap)?;
        let mut before = std::mem::take(&mut self.files);
        for name in names.into_iter().filter(|name| !self.foreign.contains(name)) {
            let look = || {
                let found = self.path_of(name).symlink_metadata().ok().filter(fs::Metadata::is_file)?;
                Some(Known { bytes: found.len(), written_at: found.modified().ok()? })
            };
            let known = before.remove(&name).or_else(look);
            self.files.extend(known.map(|known| (name, known)));
        }
        self.scanned_at = Some(now);
        self.older_than(ABANDONED, Standing::Unfinished, now)
            .into_iter()
            .try_for_each(|name| self.delete(name))
    }
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
