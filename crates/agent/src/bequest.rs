//! What a tap's agents on one host pass on, so that a loss is marked although it shows only after a change of agent.
//!
//! That is the numbers of the mirrors' last frames, and each late gap until the cluster has it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use crosstap_feed::MirrorCounts;
use crosstap_protocol::messages::Hello;
use crosstap_protocol::tap_buffer::TapBuffer;
use crosstap_timing::CaptureTime;

use crate::mark::Mark;
use crate::shared::{SharedTap, SharedTapState, beyond_all_batches};

pub struct Bequest {
    spool_dir: PathBuf,
    tap: String,
    hello: Hello,
    /// It is read once this is the tap's agent, since a predecessor writes it until then.
    counts: Option<Mark<MirrorCounts>>,
    folder: GapFolder,
    /// Each gap that the buffer has, and the time after which a commit has it too.
    declared: BTreeMap<[CaptureTime; 2], CaptureTime>,
    has_failed: bool,
}

impl Bequest {
    pub fn new(spool_dir: &Path, tap: &str, hello: Hello) -> Bequest {
        Bequest {
            spool_dir: spool_dir.into(),
            tap: tap.into(),
            hello,
            counts: None,
            folder: GapFolder::of(spool_dir, tap),
            declared: BTreeMap::new(),
            has_failed: false,
        }
    }

    /// Does one round of work, and holds the tap's lock for none on the disk.
    pub fn review(&mut self, shared: &SharedTap) {
        let mut state = shared.state.lock();
        if !is_taps_agent(&state.buffer) {
            return;
        }
        let (gaps, counts) = (std::mem::take(&mut state.bequest.late_gaps), state.bequest.own_counts.take());
        let committed = state.buffer.committed();
        drop(state);
        self.write(gaps, counts);
        let inherited_counts = self.counts.is_none().then(|| {
            let mark =
                Mark::open(&self.spool_dir, &self.tap, "mirrors", "the numbers of its mirrors' frames");
            self.counts.insert(mark).value.get_or_insert_default().clone()
        });
        // One that cannot be removed stays here, so that it is not declared again.
        self.declared.retain(|&[start, end], told| committed <= *told || !self.folder.remove(start..end));
        let left = self.folder.list();
        let left = self.unless_failed(left).unwrap_or_default();
        let state = &mut *shared.state.lock();
        for gap in left {
            self.declared.entry([gap.start, gap.end]).or_insert_with(|| {
                let told_until = beyond_all_batches(self.hello);
                state.buffer.declare_inherited_gap(gap, told_until);
                told_until
            });
        }
        state.bequest.inherited_counts = inherited_counts.or(state.bequest.inherited_counts.take());
    }

    /// Writes what the source has found last.
    pub fn finish(&mut self, state: &mut SharedTapState) {
        let counts = state.bequest.own_counts.take().filter(|_| is_taps_agent(&state.buffer));
        self.write(std::mem::take(&mut state.bequest.late_gaps), counts);
    }

    /// The gaps go first, since the numbers no longer show them.
    fn write(&mut self, gaps: Vec<Range<CaptureTime>>, counts: Option<MirrorCounts>) {
        for gap in gaps {
            self.declared.insert([gap.start, gap.end], beyond_all_batches(self.hello));
            let added = self.folder.add(gap);
            self.unless_failed(added);
        }
        self.counts.as_mut().zip(counts).into_iter().for_each(|(mark, counts)| mark.write(counts));
    }

    /// Trouble is logged once, and never stops the tap.
    fn unless_failed<T>(&mut self, outcome: io::Result<T>) -> Option<T> {
        if let Err(error) = &outcome
            && !std::mem::replace(&mut self.has_failed, true)
        {
            tracing::warn!("{}: {error}; a change of agent may lose a late gap", self.folder.0.display());
        }
        outcome.ok()
    }
}

fn is_taps_agent(buffer: &TapBuffer) -> bool {
    !buffer.is_holding() && buffer.replaced_from().is_none()
}

/// A hidden folder with an empty file for each gap, so that any number of agents can add theirs.
pub struct GapFolder(PathBuf);

impl GapFolder {
    pub fn of(spool_dir: &Path, tap: &str) -> GapFolder {
        GapFolder(spool_dir.join(format!(".{tap}.gaps")))
    }

    pub fn add(&self, gap: Range<CaptureTime>) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        File::create(self.path(gap))?.sync_all()
    }

    /// Returns whether it is gone.
    fn remove(&self, gap: Range<CaptureTime>) -> bool {
        fs::remove_file(self.path(gap)).err().is_none_or(|error| error.kind() == io::ErrorKind::NotFound)
    }

    fn list(&self) -> io::Result<Vec<Range<CaptureTime>>> {
        let gap = |name: &str| {
            let (start, end) = name.split_once('-')?;
            Some(CaptureTime::from_micros(start.parse().ok()?)..CaptureTime::from_micros(end.parse().ok()?))
        };
        match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries?
                .filter_map(|entry| entry.map(|entry| entry.file_name().to_str().and_then(gap)).transpose())
                .collect(),
        }
    }

    fn path(&self, gap: Range<CaptureTime>) -> PathBuf {
        self.0.join(format!("{}-{}", gap.start.as_micros(), gap.end.as_micros()))
    }
}
