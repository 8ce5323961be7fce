//! Decides which files are one tap, and which interfaces of a file are taps of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{bail, ensure};
use crosstap_capture::{CaptureFile, Interfaces, MAX_OVERLAP};
use crosstap_timing::{CaptureTime, SignedMicros};
use rayon::prelude::*;

use crate::arguments::List;
use crate::input::InputFile;
use crate::names::{self, Numbered};
use crate::tap::CapturedTap;
use crate::{clocks, overlaps};

pub type InputFiles = Vec<Arc<InputFile>>;

/// With more interfaces than this, a file is copied apart, instead of being read by each.
const MAX_READERS: usize = 16;

/// The taps, in name order.
pub fn group(lists: Vec<List<Arc<InputFile>>>, tolerance: SignedMicros) -> anyhow::Result<Vec<CapturedTap>> {
    let grouper = Grouper { tolerance };
    let (mut named, mut listed) = (BTreeMap::<String, InputFiles>::new(), Vec::new());
    let mut found = BTreeMap::<String, Vec<InputFiles>>::new();
    let is_alone = lists.len() == 1;
    for List { name, folder, files } in lists.into_iter().filter(|list| !list.files.is_empty()) {
        // Folders for each day hold the same taps again.
        match (name, folder.filter(|folder| is_alone || !names::is_date(folder))) {
            (Some(name), _) => named.entry(name).or_default().extend(files),
            (None, None) => listed.extend(files),
            (None, Some(folder)) => match without_namesake_copies(files)? {
                files if grouper.is_sequence(&files) => found.entry(folder).or_default().push(files),
                files => grouper.add_rotations(files, &mut found)?,
            },
        }
    }
    grouper.add_rotations(without_namesake_copies(listed)?, &mut found)?;

    let mut taps = Vec::new();
    for (name, groups) in found {
        let files = in_order(groups.concat());
        ensure!(!name.is_empty(), "{} gives no tap name; write NAME={0}", files[0].name());
        if groups.len() > 1 && !grouper.is_sequence(&files) {
            return Err(clash(&groups[0][0], &groups[1][0], &name));
        }
        taps.extend(by_interface(name, files));
    }
    grouper.warn_of_successors(&taps);
    for (name, files) in named {
        taps.push(CapturedTap::new(name, without_copies(files)?, Interfaces::All));
    }
    taps.sort_by(|a, b| a.name.cmp(&b.name));
    match taps.windows(2).find(|pair| pair[0].name == pair[1].name) {
        Some(pair) => Err(clash(&pair[0].files[0], &pair[1].files[0], &pair[0].name)),
        None => taps.iter().try_for_each(overlaps::refuse_within_tap).map(|()| taps),
    }
}

fn clash(one: &InputFile, other: &InputFile, name: &str) -> anyhow::Error {
    anyhow::anyhow!(
        "{} and {} would both be tap {name:?}; write NAME=FILE for each, with one name if they are one \
         tap's consecutive files and with two if they are not",
        one.name(),
        other.name(),
    )
}

/// Sorts files by their first frames, since a shell puts `cap10` before `cap2`. Files without a frame come last.
pub fn in_order(mut files: InputFiles) -> InputFiles {
    files.sort_by_cached_key(|file| (file.head.first.unwrap_or(CaptureTime::MAX), names::rank(&file.path)));
    files
}

struct Grouper {
    tolerance: SignedMicros,
}

impl Grouper {
    /// Files are one tap's if their names differ only in numbers and dates, and each follows the one before.
    fn add_rotations(
        &self,
        files: InputFiles,
        found: &mut BTreeMap<String, Vec<InputFiles>>,
    ) -> anyhow::Result<()> {
        let alike = split_by(files, |file| {
            (file.is_pipe().then(|| file.path.clone()), Numbered::of(&file.path).texts)
        });
        for files in alike {
            let groups = self.sequences(files);
            overlaps::refuse_split_rotation(&groups, self.tolerance)?;
            for files in groups {
                let name = names::rotation_name(&Vec::from_iter(files.iter().map(|file| &*file.path)));
                found.entry(name).or_default().push(files);
            }
        }
        Ok(())
    }

    /// Files whose names differ in other letters may be a rotation too, or two taps across a route change.
    fn warn_of_successors(&self, taps: &[CapturedTap]) {
        let mut taps = Vec::from_iter(taps.iter().filter(|tap| tap.files[0].head.first.is_some()));
        taps.sort_by_key(|tap| tap.files[0].head.first);
        let succeeds = |pair: &&[&CapturedTap]| {
            let last = pair[0].files.iter().rfind(|file| file.head.first.is_some());
            last.is_some_and(|last| self.is_sequence(&[last.clone(), pair[1].files[0].clone()]))
        };
        if let Some([earlier, later]) = taps.windows(2).find(succeeds) {
            tracing::warn!(
                "tap {} begins after tap {} has ended; if their files are one tap's, write the same NAME= \
                 before each",
                later.name,
                earlier.name
            );
        }
    }

    /// Where names have both a tap's number and a counter, the tap's is the one that leaves fewest groups.
    fn sequences(&self, files: InputFiles) -> Vec<InputFiles> {
        /// Each further one multiplies the work.
        const MAX_NUMBERS_TRIED: usize = 3;
        if self.is_sequence(&files) {
            return vec![files];
        }
        let names: Vec<_> = files.iter().map(|file| Numbered::of(&file.path)).collect();
        let splits = names::varying(&names)
            .into_iter()
            .map(|at| split_by(files.clone(), |file| Numbered::of(&file.path).numbers.swap_remove(at)));
        let mut splits: Vec<_> = splits.collect();
        splits.sort_by_key(Vec::len);
        let mut best: Vec<_> = files.into_iter().map(|file| vec![file]).collect();
        for split in splits.into_iter().take(MAX_NUMBERS_TRIED) {
            if split.len() < best.len() {
                let groups: Vec<_> = split.into_iter().flat_map(|files| self.sequences(files)).collect();
                best = std::cmp::min_by_key(best, groups, Vec::len);
            }
        }
        best
    }

    fn is_sequence(&self, files: &[Arc<InputFile>]) -> bool {
        // Files without a frame come last. They do not break what the others show to be a rotation.
        let timed = files.partition_point(|file| file.head.first.is_some());
        let files = if timed > 1 { &files[..timed] } else { files };
        let follow = |pair: &[Arc<InputFile>]| self.follows(&pair[0], &pair[1]);
        // Captures of the same time show it at once, so that is tried before any file is read to its end.
        let overlap = |pair: &[Arc<InputFile>]| {
            pair[1].head.first.is_some_and(|first| first + MAX_OVERLAP < pair[0].head.reached)
        };
        let is_one_run = || names::is_one_run(&Vec::from_iter(files.iter().map(|file| &*file.path)));
        !files.windows(2).any(overlap)
            && (is_one_run() || (files.par_windows(2).all(follow) && !self.starts_over(files)))
    }

    /// Whether files that follow each other are several taps' rotations, on clocks that are far apart.
    fn starts_over(&self, files: &[Arc<InputFile>]) -> bool {
        /// Each is compared with every other.
        const MAX_STARTS: usize = 6;
        let is_after_silence = |&at: &usize| {
            let silent_from =
                files[at].head.first.map(|time| time.saturating_sub(self.tolerance.unsigned_abs()));
            at == 0 || silent_from.is_some_and(|from| files[at - 1].end_by(from).is_some())
        };
        let starts = Vec::from_iter((0..files.len()).filter(is_after_silence).take(MAX_STARTS));
        // Neighbours have been compared already.
        let mut pairs =
            starts.iter().flat_map(|&a| starts.iter().filter(move |&&b| b > a + 1).map(move |&b| (a, b)));
        pairs.any(|(a, b)| clocks::show_the_same_traffic(&files[a], &files[b], self.tolerance))
    }

    fn follows(&self, earlier: &Arc<InputFile>, later: &Arc<InputFile>) -> bool {
        if earlier.head.first.is_none() || later.head.first.is_none() {
            // Nothing tells an idle tap from an idle part of a rotation, but a counter or a date does.
            let has_long_number =
                |file: &InputFile| Numbered::of(&file.path).numbers.iter().any(|n| names::digits(n) >= 4);
            return has_long_number(later)
                || names::default_name(&earlier.path) == names::default_name(&later.path);
        }
        follows_in_time(earlier, later) && !clocks::show_the_same_traffic(earlier, later, self.tolerance)
    }
}

pub fn follows_in_time(earlier: &InputFile, later: &InputFile) -> bool {
    earlier.head.first.zip(later.head.first).is_some_and(|(earlier_time, later_time)| {
        // Frames from several queues overlap a little where the file is changed.
        let overlap = MAX_OVERLAP.min(later_time.saturating_since(earlier_time) / 10);
        later_time > earlier_time && earlier.end_by(later_time + overlap).is_some()
    })
}

/// Keeps the files' order within each group.
pub fn split_by<Key: Ord>(files: InputFiles, key: impl Fn(&InputFile) -> Key) -> Vec<InputFiles> {
    let mut groups = BTreeMap::<Key, InputFiles>::new();
    files.into_iter().for_each(|file| groups.entry(key(&file)).or_default().push(file));
    groups.into_values().collect()
}

/// Equal files with different names may be two taps in series.
fn without_namesake_copies(files: InputFiles) -> anyhow::Result<InputFiles> {
    let namesakes = split_by(files, |file| names::default_name(&file.path));
    Ok(in_order(namesakes.into_iter().map(without_copies).collect::<Result<Vec<_>, _>>()?.concat()))
}

/// Puts one tap's files in order, without those whose frames are all the start of another's.
fn without_copies(files: InputFiles) -> anyhow::Result<InputFiles> {
    let mut paths = BTreeSet::new();
    for file in files.iter().filter(|file| !file.is_pipe()) {
        if !paths.insert(file.path.canonicalize()?) {
            bail!("{} is given twice", file.name());
        }
    }
    let mut kept = InputFiles::new();
    for mut file in in_order(files) {
        let same_start = kept.iter_mut().rev().take_while(|other| other.head.first == file.head.first);
        let mut original = None;
        for other in same_start.filter(|other| other.head.first.is_some()) {
            if !is_start_of(&file, other) {
                if !is_start_of(other, &file) {
                    continue;
                }
                std::mem::swap(other, &mut file);
            }
            original = Some(other.name());
            break;
        }
        match original {
            Some(original) => tracing::warn!("{} only repeats {original}, and is left out", file.name()),
            None => kept.push(file),
        }
    }
    Ok(kept)
}

fn is_start_of(part: &InputFile, whole: &InputFile) -> bool {
    let open = || CaptureFile::sorting("", whole.bytes().ok()?, Interfaces::All).ok();
    let Some(mut whole) = open() else { return false };
    let mut is_same = true;
    part.look_at_frames(&Interfaces::All, |frame| {
        let other = whole.next_frame().ok().flatten();
        is_same = other.is_some_and(|other| (other.time, other.data) == (frame.time, frame.data));
        is_same
    });
    is_same
}

/// A tap for each interface that has frames. The first also takes the drops of those that have none.
fn by_interface(name: String, files: InputFiles) -> Vec<CapturedTap> {
    let is_split = files.iter().any(|file| in_use(file).count() > 1);
    let labels = Vec::from_iter(BTreeSet::from_iter(files.iter().flat_map(|file| in_use(file)).cloned()));
    if !is_split {
        return vec![CapturedTap::new(name, files, Interfaces::All)];
    }
    let crowded = files.iter().filter(|file| in_use(file).count() > MAX_READERS);
    if let Err(error) = crowded.map(Arc::as_ref).try_for_each(InputFile::take_apart) {
        let folder = std::env::temp_dir();
        tracing::warn!(
            "the interfaces of {name} cannot be copied apart in {}, so each reads all the others too: {error}",
            folder.display()
        );
    }
    let tap = |(at, (label, name)): (usize, (&String, String))| {
        let interfaces =
            if at == 0 { Interfaces::AllBut(labels[1..].into()) } else { Interfaces::Only(label.clone()) };
        CapturedTap::new(name, files.clone(), interfaces)
    };
    labels.iter().zip(names::interface_names(&name, &labels)).enumerate().map(tap).collect()
}

fn in_use(file: &InputFile) -> impl Iterator<Item = &String> {
    file.contents.interfaces.iter().filter(|(_, order)| order.frames > 0).map(|(label, _)| label)
}
