//! Keeps on disk the slices that the cluster did not count, because packets cannot be captured again.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use crosstap_clock::wall_us;
use crosstap_protocol::messages::SpoolState;
use crosstap_slice::{Batch, Slice, SpoolWriter};

/// One tap's spool files of one kind. A full spool takes no more until files are removed; none is ever deleted.
pub struct Spool {
    dir: PathBuf,
    tap: String,
    kind: &'static str,
    step_us: u64,
    limit_bytes: u64,
    open: Option<OpenFile>,
    /// The size of the tap's files when the last write failed, if it did.
    failed_at_bytes: Option<u64>,
    has_overflowed: bool,
    pub packets: u64,
    unspooled: u64,
}

struct OpenFile {
    writer: SpoolWriter<File>,
    room_bytes: u64,
}

/// Makes sure that `dir` exists. Spools hold subscribers' addresses, so it is private.
pub fn prepare(dir: &Path) -> anyhow::Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    created.with_context(|| format!("spool directory {} (choose another with --spool)", dir.display()))
}

impl Spool {
    /// `limit_bytes` covers all of the tap's files in `dir`, whatever their kind and whoever wrote them.
    pub fn new(dir: &Path, tap: &str, kind: &'static str, step_us: u64, limit_bytes: u64) -> Spool {
        let (dir, tap) = (dir.into(), tap.into());
        Spool {
            dir,
            tap,
            kind,
            step_us,
            limit_bytes,
            open: None,
            failed_at_bytes: None,
            has_overflowed: false,
            packets: 0,
            unspooled: 0,
        }
    }

    /// Writes slices, each given with the start of its step. Trouble is logged and never stops the tap.
    pub fn keep(&mut self, slices: Vec<(u64, Slice)>) {
        if slices.is_empty() || self.limit_bytes == 0 {
            return;
        }
        let wanted = self.packets + slices.iter().map(|(_, slice)| u64::from(slice.packets)).sum::<u64>();
        let written = self.write(slices);
        self.unspooled += wanted - self.packets;
        if let Err(error) = &written {
            self.open = None;
            if self.failed_at_bytes.is_none() {
                tracing::error!(
                    tap = self.tap,
                    "packets that were not counted are not being kept: {error:#}"
                );
            }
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
        let has_shrunk = |&failed_bytes: &u64| self.used_bytes().is_ok_and(|bytes| bytes < failed_bytes);
        self.failed_at_bytes = self.failed_at_bytes.filter(|bytes| !has_shrunk(bytes));
        SpoolState { full: self.failed_at_bytes.is_some(), unspooled: self.unspooled }
    }

    fn write(&mut self, mut slices: Vec<(u64, Slice)>) -> anyhow::Result<()> {
        slices.sort_by_key(|(step_us, slice)| (*step_us, slice.shard));
        for step in slices.chunk_by(|a, b| a.0 == b.0) {
            let (from_us, slices) = (step[0].0, step.iter().map(|(_, slice)| slice.clone()).collect());
            let batch = Batch { from_us, to_us: from_us + self.step_us, lossy: true, slices };
            let bytes = batch.slices.iter().map(|slice| slice.bytes.len() as u64).sum();
            let file = match self.open.take().filter(|file| file.room_bytes >= bytes) {
                Some(file) => file,
                None => self.create(bytes)?,
            };
            let OpenFile { writer, room_bytes } = self.open.insert(file);
            let written =
                writer.append(&batch).and_then(|bytes| writer.get_mut().sync_data().map(|()| bytes));
            *room_bytes = room_bytes.saturating_sub(written.with_context(|| self.dir.display().to_string())?);
            self.packets += batch.packets();
        }
        Ok(())
    }

    fn create(&self, needed_bytes: u64) -> anyhow::Result<OpenFile> {
        prepare(&self.dir)?;
        let used_bytes = self.used_bytes().with_context(|| self.dir.display().to_string())?;
        let room_bytes = self.limit_bytes.saturating_sub(used_bytes);
        anyhow::ensure!(
            room_bytes >= needed_bytes,
            "the spool in {} has reached --spool-size",
            self.dir.display()
        );
        let path = self.dir.join(format!("{}.{}.{}.spool", self.tap, wall_us(), self.kind));
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        let writer = file.and_then(|file| SpoolWriter::new(file, self.step_us));
        let writer = writer.with_context(|| path.display().to_string())?;
        tracing::warn!(tap = self.tap, "keeping {} packets in {}", self.kind, path.display());
        Ok(OpenFile { writer, room_bytes })
    }

    fn used_bytes(&self) -> io::Result<u64> {
        let mut bytes = 0;
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().rsplitn(4, '.').nth(3) == Some(&self.tap) {
                bytes += entry.metadata()?.len();
            }
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slice(step_us: u64) -> Vec<(u64, Slice)> {
        vec![(step_us, Slice { shard: 0, packets: 10, bytes: vec![0; 1000].into() })]
    }

    #[test]
    fn a_full_spool_keeps_its_files_and_goes_on_once_they_are_removed() {
        let dir = tempfile::tempdir().unwrap();
        let mut spool = Spool::new(dir.path(), "a", "lost", 1000, 3500);
        (0..10).for_each(|step| spool.keep(slice(step * 1000)));
        assert_eq!(spool.packets, 30);
        assert_eq!(spool.review(0), SpoolState { full: true, unspooled: 70 });

        let mut successor = Spool::new(dir.path(), "a", "unanswered", 1000, 3500);
        successor.keep(slice(0));
        assert_eq!(successor.packets, 0);

        let files: Vec<_> = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path()).collect();
        assert_eq!(files.len(), 1);
        fs::remove_file(&files[0]).unwrap();
        assert_eq!(spool.review(5), SpoolState { full: false, unspooled: 75 });
        spool.keep(slice(0));
        assert_eq!(spool.packets, 40);
    }
}
