//! Turns the files that a user names into taps on one clock, for `analyze`, `replay` and `tap` alike.
//!
//! [`open`] looks at the start of every file. From that it groups files into taps, compares the taps'
//! clocks, and finds the time that a tap did not cover. A [`Reader`] then gives one tap's frames and gaps.

mod arguments;
mod clocks;
mod coverage;
mod flows;
mod grouping;
mod input;
mod missing_file;
mod names;
mod pipe;
mod reader;
mod sample;
mod tail;
mod tap;
mod tap_clock;
mod unreadable;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::path::PathBuf;

use anyhow::{Context, bail};

pub use crate::input::PIPE_START_BYTES;
pub use crate::pipe::{Pipe, is_pipe};
pub use crate::reader::{Event, Reader};
pub use crate::tap::CapturedTap;

#[derive(Clone, Copy)]
pub struct Options {
    /// How far a tap's clock may be off.
    pub max_skew_us: u64,
    /// At least one.
    pub threads: usize,
}

/// Taps of both kinds, each in name order.
pub struct Inputs {
    pub captured: Vec<CapturedTap>,
    /// The spool files of each tap that has spools.
    pub spooled: BTreeMap<String, Vec<PathBuf>>,
}

/// Takes `[NAME=]PATH` arguments, where a path is a file, a folder, a glob pattern, a pipe or `-`.
/// A missing, foreign or unreadable file is refused here, before any work.
pub fn open(arguments: &[impl AsRef<OsStr>], options: Options) -> anyhow::Result<Inputs> {
    let mut lists = arguments::expand(arguments)?;
    let spooled = arguments::take_spools(&mut lists)?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads).build();
    let pool = pool.with_context(|| format!("cannot start {} threads", options.threads))?;
    // Two taps may be off in opposite directions.
    let tolerance_us = 2 * options.max_skew_us as i64;
    let captured = pool.install(|| {
        let mut taps = grouping::group(input::survey(lists)?, tolerance_us)?;
        taps.iter_mut().try_for_each(unreadable::check)?;
        if taps.len() > 1 {
            let samples = clocks::align(&mut taps, tolerance_us);
            coverage::find_gaps(&mut taps, &samples, tolerance_us as u64);
        }
        anyhow::Ok(taps)
    })?;
    if let Some(tap) = captured.iter().find(|tap| spooled.contains_key(&tap.name)) {
        bail!("tap {:?} has both spools and captures; give them different names", tap.name);
    }
    Ok(Inputs { captured, spooled })
}

fn seconds(span_us: u64) -> String {
    format!("{:.3} s", span_us as f64 / 1e6)
}
