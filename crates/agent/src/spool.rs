//! Keeps on disk the slices that the cluster did not count, because packets cannot be captured again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Context;
use crosstap_host::clock::wall_time;
use crosstap_protocol::messages::SpoolState;
use crosstap_slice::{Batch, Slice, tap_of_spool};
use crosstap_store::has_room;
use crosstap_timing::{CaptureTime, Micros};

use crate::spool_file::SpoolFile;

/// What is known of a spool file's packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpoolKind {
    /// They are in no record.
    Lost,
    /// They were refused or dropped, but the cluster may have counted them all the same.
    Doubtful,
    /// A waiting successor had no room for them. They are doubtful, unless another agent is known to have them.
    Discarded,
    /// They were pending when the agent stopped, and no later agent can send them.
    Unanswered,
}

impl SpoolKind {
    fn as_str(self) -> &'static str {
        match self {
            SpoolKind::Lost => "lost",
            SpoolKind::Doubtful | SpoolKind::Discarded => "doubtful",
            SpoolKind::Unanswered => "unanswered",
        }
    }
}

/// Where a slice belongs in the spool.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SpoolPlace {
    pub step_start: CaptureTime,
    pub kind: SpoolKind,
}

/// One tap's spool files. A full spool takes no more until files are removed; none that holds packets is ever deleted.
pub struct Spool {
    dir: PathBuf,
    tap: String,
    step: Micros,
    limit_bytes: u64,
    /// What the limit leaves, as far as known without looking at the directory again.
    room_bytes: u64,
    open: BTreeMap<SpoolKind, SpoolFile>,
    /// This agent's files of lost packets, each with the end of its latest step.
    lost_until: BTreeMap<PathBuf, CaptureTime>,
    /// The size of the tap's files when the last write failed, if it did.
    failed_at_bytes: Option<u64>,
    /// The size of that write, if the file system had no room for it.
    unfitting_bytes: Option<u64>,
    has_overflowed: bool,
    pub packets: u64,
    unspooled: u64,
    /// The steps of the writes that have failed, until they are taken.
    pub failed_steps: Vec<Range<CaptureTime>>,
}

/// Makes sure that `dir` exists.
pub fn prepare(dir: &Path) -> anyhow::Result<()> {
    crosstap_store::make_private_dir(dir)
        .with_context(|| format!("spool directory {} (choose another with --spool)", dir.display()))
}

impl Spool {
    /// `limit_bytes` covers all of the tap's files in `dir`, whatever their kind and whoever wrote them.
    pub fn new(dir: &Path, tap: &str, step: Micros, limit_bytes: u64) -> Spool {
        let (dir, tap) = (dir.into(), tap.into());
        Spool {
            dir,
            tap,
            step,
            limit_bytes,
            room_bytes: 0,
            open: BTreeMap::new(),
            lost_until: BTreeMap::new(),
            failed_at_bytes: None,
            unfitting_bytes: None,
            has_overflowed: false,
            packets: 0,
            unspooled: 0,
            failed_steps: Vec::new(),
        }
    }

    /// Trouble is logged and never stops the tap.
    pub fn keep(&mut self, slices: Vec<(SpoolPlace, Slice)>) {
        if slices.is_empty() || self.limit_bytes == 0 {
            return;
        }
        let wanted = self.packets + slices.iter().map(|(_, slice)| u64::from(slice.packets)).sum::<u64>();
        let steps = BTreeSet::from_iter(slices.iter().map(|(place, _)| place.step_start));
        self.unfitting_bytes = None;
        let written = self.write(slices);
        self.failed_steps
            .extend(steps.into_iter().filter(|_| written.is_err()).map(|start| start..start + self.step));
        self.unspooled += wanted - self.packets;
        if let Err(error) = &written
            && self.failed_at_bytes.is_none()
        {
            tracing::error!(tap = self.tap, "packets that were not counted are not being kept: {error:#}");
        }
        self.failed_at_bytes = written.is_err().then(|| self.used_bytes().unwrap_or(0));
    }

    /// `overflow` is a number of further packets that came faster than the disk took them.
    pub fn review(&mut self, overflow: u64) -> SpoolState {
        if overflow > 0 && self.limit_bytes > 0 {
            self.unspooled += overflow;
            if !std::mem::replace(&mut self.has_overflowed, true) {
                tracing::error!(
                    tap = self.tap,
                    "packets that were not counted are not all being kept: the disk of {} is too slow",
                    self.dir.display()
                );
            }
        }
        // A file that was removed takes its room on the disk for as long as it is open.
        self.open.retain(|_, file| file.is_untouched());
        let has_shrunk = |&failed_bytes: &u64| self.used_bytes().is_ok_and(|bytes| bytes < failed_bytes);
        let fits = self.unfitting_bytes.is_some_and(|bytes| has_room(&self.dir, bytes).unwrap_or(false));
        self.failed_at_bytes = self.failed_at_bytes.filter(|bytes| !fits && !has_shrunk(bytes));
        self.unfitting_bytes = self.failed_at_bytes.and(self.unfitting_bytes);
        SpoolState { full: self.failed_at_bytes.is_some(), unspooled: self.unspooled }
    }

    /// Another agent may deliver the time from `from` on. Renames the files that call any of it lost.
    pub fn doubt_from(&mut self, from: CaptureTime) {
        for (path, _) in self.lost_until.extract_if(.., |_, until| *until > from) {
            let doubtful = path.with_extension("").with_extension("doubtful.spool");
            match fs::rename(&path, &doubtful).and_then(|()| File::open(&self.dir)?.sync_all()) {
                Ok(()) => tracing::warn!(tap = self.tap, "{} is now {}", path.display(), doubtful.display()),
                Err(error) => tracing::warn!(
                    tap = self.tap,
                    "the tap's other agent may deliver packets of {}, which cannot be renamed: {error}",
                    path.display()
                ),
            }
        }
    }

    fn write(&mut self, mut slices: Vec<(SpoolPlace, Slice)>) -> anyhow::Result<()> {
        slices.sort_by_key(|(place, slice)| (*place, slice.shard));
        for step in slices.chunk_by(|a, b| a.0 == b.0) {
            let SpoolPlace { step_start: from, kind } = step[0].0;
            let slices = step.iter().map(|(_, slice)| slice.clone()).collect();
            let batch = Batch { from, to: from + self.step, lossy: true, slices, ..Batch::default() };
            self.append(kind, &batch).with_context(|| self.dir.display().to_string())?;
            self.packets += batch.packets();
        }
        Ok(())
    }

    fn append(&mut self, kind: SpoolKind, batch: &Batch) -> anyhow::Result<()> {
        self.open.retain(|_, file| file.is_untouched());
        let bytes = batch.slices.iter().map(|slice| slice.bytes.len() as u64).sum();
        prepare(&self.dir)?;
        if self.room_bytes < bytes {
            self.room_bytes = self.limit_bytes.saturating_sub(self.used_bytes()?);
            anyhow::ensure!(self.room_bytes >= bytes, "the spool has reached --spool-size");
        }
        if !has_room(&self.dir, bytes)? {
            self.unfitting_bytes = Some(bytes);
            anyhow::bail!("its file system is nearly full");
        }
        let added_bytes = if let Some(file) = self.open.get_mut(&kind)
            && let before_bytes = file.bytes()
            && file.append(batch)?
        {
            file.bytes() - before_bytes
        } else {
            let name = format!("{}.{}.{}.spool", self.tap, wall_time().as_micros(), kind.as_str());
            let file = SpoolFile::create(&self.dir, &name, self.step, batch)?;
            tracing::warn!(tap = self.tap, "keeping {} packets in {}", kind.as_str(), file.path.display());
            let bytes = file.bytes();
            self.open.insert(kind, file);
            bytes
        };
        self.room_bytes = self.room_bytes.saturating_sub(added_bytes);
        if kind == SpoolKind::Lost {
            let until = self.lost_until.entry(self.open[&kind].path.clone()).or_default();
            *until = batch.to.max(*until);
        }
        Ok(())
    }

    fn used_bytes(&self) -> io::Result<u64> {
        let mut bytes = 0;
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            if tap_of_spool(&entry.file_name().to_string_lossy()) == Some(&self.tap) {
                bytes += entry.metadata()?.len();
            }
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::MILLISECOND;

    use super::*;

    fn slice(step_start: CaptureTime) -> Vec<(SpoolPlace, Slice)> {
        vec![(
            SpoolPlace { step_start, kind: SpoolKind::Lost },
            Slice { shard: 0, packets: 10, bytes: vec![0; 1000].into() },
        )]
    }

    #[test]
    fn a_full_spool_keeps_its_files_and_goes_on_once_they_are_removed() {
        let dir = tempfile::tempdir().unwrap();
        let mut spool = Spool::new(dir.path(), "a", MILLISECOND, 3500);
        (0..10).for_each(|step| spool.keep(slice(CaptureTime::from_millis(step))));
        assert_eq!(spool.packets, 30);
        assert_eq!(spool.review(0), SpoolState { full: true, unspooled: 70 });

        let mut successor = Spool::new(dir.path(), "a", MILLISECOND, 3500);
        successor.keep(slice(CaptureTime::ZERO));
        assert_eq!(successor.packets, 0);

        let files: Vec<_> = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path()).collect();
        assert_eq!(files.len(), 1);
        fs::remove_file(&files[0]).unwrap();
        assert_eq!(spool.review(5), SpoolState { full: false, unspooled: 75 });
        spool.keep(slice(CaptureTime::ZERO));
        assert_eq!(spool.packets, 40);
    }

    /// `/proc` has no free block.
    #[test]
    fn a_spool_writes_nothing_to_a_file_system_that_is_nearly_full_and_is_full_only_for_so_long() {
        let mut spool = Spool::new(Path::new("/proc/sys"), "a", MILLISECOND, 1 << 20);
        spool.keep(slice(CaptureTime::ZERO));
        assert_eq!(spool.review(0), SpoolState { full: true, unspooled: 10 });
        let roomy = tempfile::tempdir().unwrap();
        spool.dir = roomy.path().into();
        assert_eq!(spool.review(0), SpoolState { full: false, unspooled: 10 });
    }

    fn files(dir: &Path) -> Vec<PathBuf> {
        fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    /// How many entries each file has. All must be whole.
    fn entries(dir: &Path) -> Vec<usize> {
        let count = |path| {
            let mut reader = crosstap_slice::SpoolReader::new(File::open(path).unwrap()).unwrap();
            std::iter::from_fn(|| reader.next_entry().unwrap()).count()
        };
        files(dir).into_iter().map(count).collect()
    }

    #[test]
    fn a_file_that_was_removed_moved_or_emptied_is_not_written_again() {
        let (dir, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut spool = Spool::new(dir.path(), "a", MILLISECOND, 1 << 20);
        spool.keep(slice(CaptureTime::ZERO));
        fs::remove_file(&files(dir.path())[0]).unwrap();
        spool.keep(slice(CaptureTime::from_millis(1)));
        assert_eq!(entries(dir.path()), [1]);

        fs::rename(&files(dir.path())[0], elsewhere.path().join("kept")).unwrap();
        (2..4).for_each(|step| spool.keep(slice(CaptureTime::from_millis(step))));
        assert_eq!([entries(dir.path()), entries(elsewhere.path())], [[2], [1]]);

        let emptied = files(dir.path()).remove(0);
        fs::write(&emptied, "").unwrap();
        spool.keep(slice(CaptureTime::from_millis(4)));
        fs::remove_file(emptied).unwrap();
        assert_eq!(entries(dir.path()), [1]);
    }

    #[test]
    fn packets_that_come_while_a_file_is_moved_to_another_disk_are_kept() {
        let (dir, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut spool = Spool::new(dir.path(), "a", MILLISECOND, 1 << 20);
        (0..2).for_each(|step| spool.keep(slice(CaptureTime::from_millis(step))));
        let moved = files(dir.path()).remove(0);
        fs::copy(&moved, elsewhere.path().join("kept")).unwrap();
        (2..5).for_each(|step| spool.keep(slice(CaptureTime::from_millis(step))));
        fs::remove_file(moved).unwrap();
        assert_eq!([entries(elsewhere.path()), entries(dir.path())].concat(), [2, 3]);
    }

    #[test]
    fn each_kind_has_its_own_file_within_one_limit() {
        let dir = tempfile::tempdir().unwrap();
        let mut spool = Spool::new(dir.path(), "a", MILLISECOND, 3500);
        for kind in [SpoolKind::Lost, SpoolKind::Doubtful].repeat(3) {
            spool.keep(vec![(
                SpoolPlace { step_start: CaptureTime::ZERO, kind },
                slice(CaptureTime::ZERO).remove(0).1,
            )]);
        }
        assert_eq!((spool.packets, files(dir.path()).len()), (30, 2));
    }
}
