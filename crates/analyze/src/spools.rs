//! A tap made of spool files, and of the files of its store.

use std::collections::HashMap;
use std::fs::File;
use std::iter::Peekable;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::vec;

use anyhow::{Context, ensure};
use crosstap_packet::Packet;
use crosstap_slice::{Slice, SpoolEntry, SpoolError, SpoolReader, runs};
use crosstap_store::BatchFile;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::{Inlet, TapInput};

pub fn open(name: String, paths: impl Iterator<Item = PathBuf>) -> anyhow::Result<TapInput> {
    let (mut files, mut entries, mut faults) = (Vec::new(), Vec::new(), Vec::new());
    for path in paths {
        let named = |error: SpoolError| anyhow::Error::new(error).context(path.display().to_string());
        let file = File::open(&path).with_context(|| path.display().to_string())?;
        if file.metadata()?.len() == 0 {
            tracing::warn!("{} is empty, and is left out", path.display());
            continue;
        }
        let mut reader = match SpoolReader::new(file) {
            Ok(reader) => reader,
            Err(SpoolError::Foreign) => {
                match BatchFile::open(&path).with_context(|| path.display().to_string()) {
                    Ok(BatchFile { head, .. }) => {
                        // The tap may have learned only later of what it missed.
                        entries.push((
                            files.len(),
                            Entry { from: head.from, to: head.to, lossy: true, in_spool: None },
                        ));
                        files.push((path, head.step));
                    }
                    Err(error) => faults.push(error),
                }
                continue;
            }
            Err(error @ SpoolError::Truncated(_)) => {
                faults.push(named(error));
                continue;
            }
            Err(error) => return Err(named(error)),
        };
        while let Some(entry) = reader.next_entry().map_err(|error| faults.push(named(error))).ok().flatten()
        {
            let SpoolEntry { from, to, lossy, .. } = entry;
            entries.push((files.len(), Entry { from, to, lossy, in_spool: Some(entry) }));
        }
        files.push((path, reader.step()));
    }
    let step = files.first().map_or(MICROSECOND, |&(_, step)| step);
    ensure!(
        files.iter().all(|&(_, files_step)| files_step == step),
        "the spools of tap {name:?} have different batch lengths; analyze them separately"
    );
    entries.sort_by_key(|(_, entry)| entry.to);
    let gaps = gaps(entries.iter().map(|(_, entry)| *entry).collect(), step);
    let paths = files.into_iter().map(|(path, _)| path).collect();
    let mut spools = Spools {
        paths,
        entries: entries.into_iter().peekable(),
        step_length: step,
        step: Vec::new().into_iter(),
    };
    let mut tap = TapInput::new(name, move |inlet| spools.read(inlet));
    gaps.into_iter().for_each(|gap| tap.inlet.feed.gaps.lose(gap));
    tap.inlet.faults = faults;
    Ok(tap)
}

#[derive(Clone, Copy)]
struct Entry {
    from: CaptureTime,
    to: CaptureTime,
    lossy: bool,
    /// `None` for a file of the store, which has one batch.
    in_spool: Option<SpoolEntry>,
}

impl Entry {
    fn read(&self, path: &Path) -> anyhow::Result<Vec<Slice>> {
        if let Some(entry) = &self.in_spool {
            return Ok(SpoolReader::new(File::open(path)?)?.read(entry)?.slices);
        }
        let file = BatchFile::open(path)?;
        Ok(file.table()?.iter().map(|listed| file.slice(listed)).collect::<Result<_, _>>()?)
    }
}

/// All time that no entry covers, or that a lossy one does.
fn gaps(mut entries: Vec<Entry>, step: Micros) -> Vec<Range<CaptureTime>> {
    entries.sort_by_key(|entry| entry.from);
    let (mut gaps, mut covered) = (Vec::new(), CaptureTime::ZERO);
    for entry in entries {
        if entry.from > covered {
            gaps.push(covered..entry.from);
        }
        if entry.lossy {
            gaps.push(entry.from..entry.to);
        }
        covered = covered.max(entry.to);
    }
    // Only the last batch of a feed ends off the grid.
    if covered.floor(step) == covered {
        gaps.push(covered..CaptureTime::MAX);
    }
    gaps
}

struct Spools {
    /// The spool files. Each is open only while an entry is read, since there may be more than a process can hold open.
    paths: Vec<PathBuf>,
    /// The unread entries in time order, each with its file's index.
    entries: Peekable<vec::IntoIter<(usize, Entry)>>,
    step_length: Micros,
    /// The rest of the current step's packets.
    step: vec::IntoIter<Packet>,
}

impl Spools {
    fn read(&mut self, inlet: &mut Inlet) -> bool {
        while !inlet.is_full() {
            match self.step.next() {
                Some(packet) => inlet.packet(packet),
                None => return self.decode_step(inlet),
            }
        }
        true
    }

    fn decode_step(&mut self, inlet: &mut Inlet) -> bool {
        let step_of = |entry: &Entry| (entry.to - MICROSECOND).floor(self.step_length);
        let Some(step_start) = self.entries.peek().map(|(_, entry)| step_of(entry)) else {
            return false;
        };
        let mut packets = Vec::new();
        while let Some((file, entry)) = self.entries.next_if(|(_, entry)| step_of(entry) == step_start) {
            let path = &self.paths[file];
            match entry.read(path).with_context(|| path.display().to_string()) {
                Ok(slices) => {
                    for slice in &slices {
                        for run in runs(&slice.bytes, step_start..step_start + self.step_length) {
                            packets.extend(
                                run.segments().map(|segment| (file, Packet { key: run.key, segment })),
                            );
                        }
                    }
                }
                Err(error) => {
                    inlet.faults.push(error);
                    inlet.feed.gaps.lose(step_start..entry.to);
                }
            }
        }
        self.step = merge(packets).into_iter();
        true
    }
}

/// Puts packets in time order, each of which comes with its file's index. Several agents of a tap may have spooled the
/// same packets, in slices that are cut differently. A mirror can also repeat a packet within one microsecond. So each
/// counts as often as any one file has it.
fn merge(mut packets: Vec<(usize, Packet)>) -> Vec<Packet> {
    packets.sort_by_key(|(_, packet)| packet.segment.time);
    let mut merged = Vec::new();
    for instant in packets.chunk_by(|one, next| one.1.segment.time == next.1.segment.time) {
        let has_one_file = instant.iter().all(|&(file, _)| file == instant[0].0);
        let (mut in_file, mut kept) = (HashMap::new(), HashMap::new());
        let is_new = |entry: &&(usize, Packet)| {
            has_one_file || {
                let count = *in_file.entry(**entry).and_modify(|count| *count += 1).or_insert(1_u32);
                let kept = kept.entry(entry.1).or_insert(0);
                std::mem::replace(kept, count.max(*kept)) < count
            }
        };
        merged.extend(instant.iter().filter(is_new).map(|&(_, packet)| packet));
    }
    merged
}
