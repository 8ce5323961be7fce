//! One tap's captures, and what must be done to their times.

use std::hash::{Hash, Hasher};
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use crosstap_capture::{Compression, Interfaces, Sorting};
use crosstap_clocks::Correction;
use crosstap_slice::CaptureSpan;
use crosstap_timing::{CaptureTime, ClockMove, SignedMicros};

use crate::clocks::StepFinder;
use crate::input::InputFile;

/// A file is known by its length and this much of its start.
const IDENTITY_BYTES: u64 = 1 << 20;
/// So much of that is read at a time, and stays in the cache.
const HASHED_BYTES: usize = 64 << 10;

pub struct CapturedTap {
    pub name: String,
    /// In time order.
    pub(crate) files: Vec<Arc<InputFile>>,
    pub(crate) interfaces: Interfaces,
    /// How far the tap's clock is ahead. It is taken off every timestamp.
    pub clock_offset: SignedMicros,
    /// What is then taken off the result, if the clock moves. See [`Course`](crosstap_clocks::Course).
    pub(crate) clock_changes: Vec<Correction>,
    /// When the corrected clock still moves against the others, in order.
    pub clock_moves: Vec<ClockMove>,
    /// See [`Parser::depth`](crosstap_packet::Parser::depth).
    pub tunnel_depth: u8,
    /// What is known beforehand to be missing, on the corrected clock.
    pub(crate) gaps: Vec<Range<CaptureTime>>,
    /// The user states that it covers the whole run.
    pub is_complete: bool,
    pub(crate) first_stamp: Option<CaptureTime>,
    pub(crate) step_finder: Option<StepFinder>,
}

impl CapturedTap {
    pub(crate) fn new(name: String, files: Vec<Arc<InputFile>>, interfaces: Interfaces) -> CapturedTap {
        CapturedTap {
            name,
            first_stamp: files.first().and_then(|file| file.head.first),
            files,
            interfaces,
            clock_offset: SignedMicros::ZERO,
            clock_changes: Vec::new(),
            clock_moves: Vec::new(),
            tunnel_depth: 0,
            gaps: Vec::new(),
            is_complete: false,
            step_finder: None,
        }
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.files.iter().map(|file| &*file.path)
    }

    /// When its first frame came, on the corrected clock.
    pub fn first(&self) -> Option<CaptureTime> {
        Some(self.corrected(self.first_stamp?))
    }

    /// The time that it covers, on the corrected clock. Only its [`TapReader`](crate::TapReader) can tell the end.
    pub fn span(&self) -> CaptureSpan {
        let first = self.first().unwrap_or(CaptureTime::MAX);
        let stated = self.files.first().and_then(|file| file.contents.stated_start(&self.interfaces));
        let from = stated.map_or(first, |stated| self.corrected(stated).min(first));
        CaptureSpan {
            from: if self.is_complete { CaptureTime::ZERO } else { from },
            until: CaptureTime::MAX,
            first,
        }
    }

    pub(crate) fn corrected(&self, time: CaptureTime) -> CaptureTime {
        time.saturating_add_signed(-self.clock_offset)
    }

    /// As [`corrected`](Self::corrected), with the changes of a clock that moves.
    pub(crate) fn followed(&self, stamp: CaptureTime) -> CaptureTime {
        let time = self.corrected(stamp);
        self.clock_changes.iter().rfind(|own| own.from <= time).map_or(time, |own| own.apply(time))
    }

    /// The most that is taken off any timestamp, either way.
    pub fn largest_clock_offset(&self) -> SignedMicros {
        let later = self.clock_changes.iter().map(|own| self.clock_offset + own.target);
        later.chain([self.clock_offset]).max_by_key(|own| own.abs()).unwrap_or_default()
    }

    /// How its files were grouped, for the user. `None` if it is just one file.
    pub fn describe(&self) -> Option<String> {
        let files = match &self.files[..] {
            [_] if self.interfaces == Interfaces::All => return None,
            [first, .., last] => {
                format!("{} files, from {} to {}", self.files.len(), first.name(), last.name())
            }
            files => files.first()?.name(),
        };
        let mut described = self.files.iter().flat_map(|file| &file.contents.interfaces);
        Some(match described.find(|(label, order)| order.frames > 0 && self.interfaces.contains(label)) {
            Some((label, _)) if self.interfaces != Interfaces::All => {
                format!("tap {}: interface {label} of {files}", self.name)
            }
            _ => format!("tap {}: {files}", self.name),
        })
    }

    /// A guess at its size without compression.
    pub fn plain_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.plain_bytes()).sum()
    }

    /// What reading one of its files must be ready for.
    pub(crate) fn sorting(&self, at: usize) -> Sorting {
        let overlaps = |pair: &[Arc<InputFile>]| {
            pair[1].head.first.is_some_and(|time| time < pair[0].contents.order_of(&self.interfaces).last)
        };
        let (own, around) =
            (self.files[at].sorting(&self.interfaces), at.saturating_sub(1)..self.files.len().min(at + 2));
        if self.files[around].windows(2).any(overlaps) { own.with_overlap() } else { own }
    }

    /// The memory that its decompressor and its sorter hold.
    pub fn held_bytes(&self) -> usize {
        let decompressors =
            self.files.iter().filter_map(|file| file.compression).map(Compression::memory_bytes);
        let sorters = (0..self.files.len()).map(|at| self.sorting(at).memory_bytes());
        decompressors.max().unwrap_or(0) + sorters.max().unwrap_or(0)
    }

    /// Hashes what its frames and gaps depend on. Returns false if it has a pipe. The `hasher` must not care how
    /// bytes are divided among its calls.
    pub fn identify(&self, hasher: &mut impl Hasher) -> io::Result<bool> {
        for file in &self.files {
            hasher.write(&file.size_bytes.to_le_bytes());
            let mut start = BufReader::with_capacity(HASHED_BYTES, file.bytes()?.take(IDENTITY_BYTES));
            while !start.fill_buf()?.is_empty() {
                hasher.write(start.buffer());
                start.consume(start.buffer().len());
            }
        }
        // Settings that change no frame are left out, so that the hash does not depend on which other taps
        // are read with this one.
        if self.interfaces != Interfaces::All || self.clock_offset != SignedMicros::ZERO {
            (&self.interfaces, self.clock_offset).hash(hasher);
        }
        self.clock_changes.iter().for_each(|own| (own.from, own.target).hash(hasher));
        Ok(!self.files.iter().any(|file| file.is_pipe()))
    }
}
