//! Turns the files that a user names into taps on one clock, for `analyze`, `replay` and `tap` alike.
//!
//! [`open`] looks at the start of every file, and groups the files into taps. [`Grouped::align`] compares the taps'
//! clocks. A [`TapReader`] then gives one tap's frames, its gaps, and the end of the time that it covers.

mod arguments;
mod clocks;
mod grouping;
mod input;
mod missing_file;
mod names;
mod overlaps;
mod packets;
mod pipe;
mod prescan;
mod reader;
mod sample;
mod tap;
mod tap_clock;
mod temp_copy;
mod text;
mod tunnels;
mod unreadable;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, bail, ensure};
use crosstap_capture::Interfaces;
use crosstap_timing::{Micros, SignedMicros};

use crate::arguments::List;
use crate::input::InputFile;
pub use crate::pipe::{Pipe, is_pipe};
pub use crate::prescan::{PrescanEnd, PrescanReader, Prescanned};
pub use crate::reader::{CaptureEnd, CaptureEvent, TapReader};
pub use crate::tap::CapturedTap;

#[derive(Clone, Copy)]
pub struct Options {
    /// How far a tap's clock may be off.
    pub max_skew: Micros,
    /// How many threads to use: at least one.
    pub threads: usize,
    /// The process's budget. Small taps are prescanned only if they fit an eighth of it.
    pub memory_bytes: u64,
}

/// Taps of both kinds, each in name order.
pub struct Inputs {
    pub captured: Vec<CapturedTap>,
    /// The spool files of each tap that has spools.
    pub spooled: BTreeMap<String, Vec<PathBuf>>,
}

/// Taps whose clocks have yet to be compared.
pub struct Grouped {
    inputs: Inputs,
    /// The captured taps that have a NAT between them.
    nat_pairs: Vec<[usize; 2]>,
    pool: rayon::ThreadPool,
    tolerance: SignedMicros,
    memory_bytes: u64,
}

/// Takes `[NAME=]PATH` arguments, where a path is a file, a folder, a glob pattern, a pipe or `-`.
/// Pipes are read to their ends and copied. A missing, foreign or unreadable file is refused here, before any work.
pub fn open(arguments: &[impl AsRef<OsStr>], options: Options) -> anyhow::Result<Grouped> {
    open_until(arguments, options, Arc::default())
}

/// Whether any of the arguments names a pipe. It reads none, and fails for arguments that [`open_until`] would refuse at once.
pub fn has_pipe(arguments: &[impl AsRef<OsStr>]) -> anyhow::Result<bool> {
    let lists = arguments::expand(arguments)?;
    Ok(lists.iter().flat_map(|list| &list.files).any(|path| is_pipe(path).unwrap_or(false)))
}

/// Setting `stop` ends each pipe with a fault, after all that has been read from it.
pub fn open_until(
    arguments: &[impl AsRef<OsStr>],
    options: Options,
    stop: Arc<AtomicBool>,
) -> anyhow::Result<Grouped> {
    let mut lists = arguments::expand(arguments)?;
    let spooled = arguments::take_spools(&mut lists)?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads).build();
    let pool = pool.with_context(|| format!("cannot start {} threads", options.threads))?;
    // Two taps may be off in opposite directions.
    let tolerance = options.max_skew.signed() * 2;
    let captured = pool.install(|| {
        let folders = Vec::from_iter(lists.iter().map(List::taps_folder));
        let lists = input::survey(lists, &stop)?;
        for (list, folder) in lists.iter().zip(folders).filter(|(list, _)| list.files.is_empty()) {
            let is_same_tap = |other: &&List<_>| {
                other.name == list.name && (list.name.is_some() || other.folder == list.folder)
            };
            let has_more = list.name.as_ref().is_some_and(|name| spooled.contains_key(name))
                || lists.iter().filter(is_same_tap).any(|other| !other.files.is_empty());
            // Without its tap, the others' connections would look one-way.
            if let Some(folder) = folder.filter(|_| !has_more) {
                bail!("{} holds no capture: its files are empty or something else", folder.display());
            }
        }
        let mut taps = grouping::group(lists, tolerance)?;
        tunnels::choose_depths(&mut taps)?;
        taps.iter().try_for_each(unreadable::check).map(|()| taps)
    })?;
    ensure!(!captured.is_empty() || !spooled.is_empty(), "none of the files is a capture");
    if let Some(tap) = captured.iter().find(|tap| spooled.contains_key(&tap.name)) {
        bail!("tap {:?} has both spools and captures; give them different names", tap.name);
    }
    Ok(Grouped {
        inputs: Inputs { captured, spooled },
        nat_pairs: Vec::new(),
        pool,
        tolerance,
        memory_bytes: options.memory_bytes,
    })
}

/// Makes tap `name` of one pipe that was opened from `path`. The pipe is read to its end and copied.
pub fn open_pipe(name: &str, path: &Path, pipe: Pipe) -> anyhow::Result<CapturedTap> {
    let files = vec![Arc::new(InputFile::of_pipe(path, pipe)?)];
    let mut tap = CapturedTap::new(name.into(), files, Interfaces::All);
    tunnels::choose_depths(std::slice::from_mut(&mut tap))?;
    unreadable::check(&tap)?;
    Ok(tap)
}

impl Grouped {
    pub fn inputs(&self) -> &Inputs {
        &self.inputs
    }

    /// Takes the user's word for whether every capture covers the whole run.
    pub fn with_complete(mut self, is_complete: bool) -> Grouped {
        self.inputs.captured.iter_mut().for_each(|tap| tap.is_complete = is_complete);
        self
    }

    /// Takes the names of each NAT's inside taps and of its outside ones, so that their clocks can be compared.
    pub fn with_nats<'a>(mut self, nats: impl Iterator<Item = [&'a [String]; 2]>) -> Grouped {
        let find = |name: &String| self.inputs.captured.iter().position(|tap| tap.name == *name);
        for [inside, outside] in nats {
            let pairs = inside
                .iter()
                .filter_map(find)
                .flat_map(|a| outside.iter().filter_map(find).map(move |b| [a, b]));
            self.nat_pairs.extend(pairs.filter(|[a, b]| a != b));
        }
        self
    }

    pub fn align(self) -> Inputs {
        self.align_reading(&()).0
    }

    /// As [`align`](Self::align). It also returns what `reader` has made of each tap whose frames needed no correction.
    pub fn align_reading<R: PrescanReader>(self, reader: &R) -> (Inputs, Vec<Prescanned<R::Output>>) {
        let Grouped { mut inputs, nat_pairs, pool, tolerance, memory_bytes } = self;
        let taps = &mut inputs.captured;
        let prescanned = pool.install(|| {
            if taps.len() < 2 {
                return Vec::from_iter(taps.iter().map(|_| None));
            }
            let prescanned = clocks::align(taps, &nat_pairs, tolerance, memory_bytes, reader);
            let is_right = |tap: &CapturedTap| tap.largest_clock_offset().is_zero() && tap.gaps.is_empty();
            prescanned
                .into_iter()
                .zip(&*taps)
                .map(|(prescanned, tap)| prescanned.filter(|_| is_right(tap)))
                .collect()
        });
        (inputs, prescanned)
    }
}
