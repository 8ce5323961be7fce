//! Refuses files that neither follow each other nor run together.
//!
//! A rotation with a stray timestamp or a clock step at a change of file looks like the captures of several taps. Split,
//! it would have its clocks "corrected". Joined, two taps would have their packets counted twice. Only the user can tell.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{anyhow, ensure};
use crosstap_capture::MAX_OVERLAP;
use crosstap_timing::{CaptureTime, Micros, SignedMicros};

use crate::clocks;
use crate::grouping::{InputFiles, follows_in_time, in_order, split_by};
use crate::input::InputFile;
use crate::names::RotationNumbers;
use crate::tap::CapturedTap;
use crate::text::seconds;

/// Refuses a tap with a file that begins before the one before it ends.
pub fn refuse_within_tap(tap: &CapturedTap) -> anyhow::Result<()> {
    for [earlier, later] in tap.files.array_windows() {
        let Some(first) = later.head.first else { break };
        if earlier.contents.order_of(&tap.interfaces).last <= first + MAX_OVERLAP {
            continue;
        }
        // That highest timestamp may be a stray, or from before a step back.
        let Some(mut capture) = earlier.open_preview(&tap.interfaces) else { continue };
        capture.expect_file(Some(first));
        while let Ok(Some(_)) = capture.next_frame() {}
        let overlap = capture.reached().saturating_since(first);
        ensure!(
            overlap <= MAX_OVERLAP,
            "{} begins {} before {} ends, so they cannot both be tap {}; write a NAME= for each if they are two taps'; \
             if a timestamp is stray or the clock stepped back, join the files with `mergecap -a`",
            later.name(),
            seconds(overlap),
            earlier.name(),
            tap.name,
        );
    }
    Ok(())
}

/// Takes like-named files, in groups that are to be a tap each. Where their names could be one rotation's, some groups
/// must run together, and each of the others must have its middle in the time of one of those.
pub fn refuse_split_rotation(groups: &[InputFiles], tolerance: SignedMicros) -> anyhow::Result<()> {
    let timed = |files: &InputFiles| {
        InputFiles::from_iter(files.iter().filter(|file| file.head.first.is_some()).cloned())
    };
    let groups = Vec::from_iter(groups.iter().map(timed).filter(|files| !files.is_empty()));
    let group_of = BTreeMap::from_iter(
        groups.iter().enumerate().flat_map(|(at, files)| files.iter().map(move |file| (&file.path, at))),
    );
    let runs = Vec::from_iter(groups.iter().map(|files| FileSeries::of(files, tolerance.unsigned_abs())));
    let serial = RotationNumbers::of(group_of.keys().map(|path| path.as_path()));
    for files in split_by(in_order(groups.concat()), |file| serial.rest(&file.path)) {
        let members = BTreeSet::from_iter(files.iter().map(|file| group_of[&file.path]));
        let others = |at: usize| members.iter().filter(move |&&other| other != at).map(|&other| &runs[other]);
        let runs_with_another =
            |&&at: &&usize| others(at).any(|other| other.holds(&runs[at]) && runs[at].holds(other));
        let together = Vec::from_iter(members.iter().filter(runs_with_another).map(|&at| &runs[at]));
        let is_tap = |&at: &usize| {
            together.iter().any(|run| run.holds(&runs[at]))
                || others(at).any(|other| other.is_on_another_clock(&runs[at], serial.is_date, tolerance))
        };
        let splits = || files.array_windows().filter(|[a, b]| group_of[&a.path] != group_of[&b.path]);
        if let Some(first) = splits().next().filter(|_| !members.iter().all(is_tap)) {
            let [earlier, later] = splits().find(|[a, b]| !follows_in_time(a, b)).unwrap_or(first);
            return Err(anyhow!(
                "{} and {} are named like files of one rotation, but its files neither all follow each other nor run \
                 together; write a NAME= before each tap's files or folder; if a timestamp is stray or the clock \
                 stepped back, join the files with `mergecap -a`",
                earlier.name(),
                later.name(),
            ));
        }
    }
    Ok(())
}

/// The time of files that follow each other.
struct FileSeries {
    first: Arc<InputFile>,
    /// Widened by what clocks may differ.
    span: RangeInclusive<CaptureTime>,
    middle: CaptureTime,
}

impl FileSeries {
    fn of(files: &InputFiles, tolerance: Micros) -> FileSeries {
        let orders = || files.iter().map(|file| file.contents.order);
        let frames: u128 = orders().map(|order| u128::from(order.frames)).sum();
        let sum_us: u128 =
            orders().map(|order| u128::from(order.frames) * u128::from(order.middle.as_micros())).sum();
        let (first, last) = (files[0].head.first, orders().map(|order| order.last).max());
        FileSeries {
            first: files[0].clone(),
            span: first.unwrap_or(CaptureTime::ZERO).saturating_sub(tolerance)
                ..=last.unwrap_or(CaptureTime::ZERO) + tolerance,
            middle: CaptureTime::from_micros((sum_us / frames.max(1)) as u64),
        }
    }

    fn holds(&self, other: &FileSeries) -> bool {
        self.span.contains(&other.middle)
    }

    /// Whether they run together once a clock is corrected. Dated files that adjoin prove nothing, since what a later
    /// one resends also looks like the same traffic.
    fn is_on_another_clock(&self, other: &FileSeries, is_dated: bool, tolerance: SignedMicros) -> bool {
        let mut pair = [&self.first, &other.first];
        pair.sort_by_key(|file| file.head.first);
        !(is_dated && adjoins(pair[0], pair[1])) && clocks::show_the_same_traffic(pair[0], pair[1], tolerance)
    }
}

/// Whether a file follows after a silence that is shorter than the one before it lasts.
fn adjoins(earlier: &InputFile, later: &InputFile) -> bool {
    let halfway = earlier.head.first.zip(later.head.first).map(|(a, b)| a.min(b) + a.abs_diff(b) / 2);
    follows_in_time(earlier, later) && halfway.is_some_and(|time| earlier.end_by(time).is_none())
}
