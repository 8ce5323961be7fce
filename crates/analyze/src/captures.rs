//! A tap made of consecutive capture files.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use crosstap_capture::{CaptureError, CaptureFile, Fault};

use crate::inputs::Kind;
use crate::{Inlet, Tap};

/// What an open capture holds, plain and gzipped: its buffer, and some frames that wait to be sorted.
const PLAIN_BYTES: usize = 152 << 10;
const GZIPPED_BYTES: usize = 232 << 10;
/// A file may begin this long before its predecessor ends, as when a capture from several queues is
/// rotated. Any more, and the two are not one tap's consecutive files.
const MAX_OVERLAP_US: u64 = 1_000_000;

pub fn open(name: String, files: Vec<(PathBuf, Kind)>) -> anyhow::Result<Tap> {
    let plain = files.iter().all(|(_, kind)| *kind == Kind::Capture);
    let mut starts = Vec::new();
    for (path, kind) in &files {
        let is_pipe = *kind == Kind::Pipe;
        ensure!(
            !is_pipe || files.len() == 1,
            "{} is not a file, so it cannot share tap {name:?}",
            path.display()
        );
        starts.push((if is_pipe { None } else { first_time_us(path)? }, path.clone()));
    }
    // A shell puts `cap10` before `cap2`.
    starts.sort_by_key(|(time_us, _)| time_us.unwrap_or(u64::MAX));
    let mut captures = Captures { waiting: starts.into(), open: None, time_us: 0, previous: PathBuf::new() };
    if let [(path, Kind::Pipe)] = &files[..] {
        captures.open = Some((CaptureFile::open(path)?, path.clone()));
        captures.waiting.clear();
    }
    let mut tap = Tap::new(name, move |inlet| captures.read(inlet));
    tap.buffer_bytes = if plain { PLAIN_BYTES } else { GZIPPED_BYTES };
    Ok(tap)
}

/// A file that is merely cut short must not stop the others from being read: it is reported in its turn.
fn first_time_us(path: &Path) -> Result<Option<u64>, CaptureError> {
    match CaptureFile::open(path) {
        Ok(mut file) => Ok(file.next_frame().ok().flatten().map(|frame| frame.time_us)),
        Err(CaptureError { fault: Fault::Empty | Fault::Truncated { .. }, .. }) => Ok(None),
        Err(error) => Err(error),
    }
}

struct Captures {
    /// The unread files, each with the time of its first frame.
    waiting: VecDeque<(Option<u64>, PathBuf)>,
    open: Option<(CaptureFile, PathBuf)>,
    time_us: u64,
    previous: PathBuf,
}

impl Captures {
    fn read(&mut self, inlet: &mut Inlet) -> bool {
        let Some((file, path)) = &mut self.open else {
            return self.open_next(inlet);
        };
        while !inlet.is_full() {
            match file.next_flagged() {
                Ok(Some((frame, restamped))) => {
                    self.time_us = frame.time_us;
                    inlet.frame(&frame, restamped);
                }
                Err(error) => inlet.fault(error.into()),
                Ok(None) => {
                    if file.time_shift_us() > 0 {
                        let shift = Duration::from_micros(file.time_shift_us());
                        tracing::warn!(
                            "{}: its clock stepped back, so later times are shifted by {shift:?}",
                            path.display()
                        );
                    }
                    self.previous = std::mem::take(path);
                    self.open = None;
                    break;
                }
            }
        }
        true
    }

    fn open_next(&mut self, inlet: &mut Inlet) -> bool {
        let Some((start_us, path)) = self.waiting.pop_front() else {
            return false;
        };
        if start_us.is_some_and(|start_us| start_us + MAX_OVERLAP_US < self.time_us) {
            inlet.fault(anyhow!(
                "{}: not read, because it begins before {} ends; give it a tap name of its own",
                path.display(),
                self.previous.display(),
            ));
            return true;
        }
        match CaptureFile::open(&path) {
            Ok(file) => self.open = Some((file, path)),
            Err(error) => inlet.fault(error.into()),
        }
        true
    }
}
