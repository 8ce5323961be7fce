//! Reads one tap's files as one capture on the corrected clock, and says where it has gaps.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use anyhow::anyhow;
use crosstap_capture::{Burst, CaptureFile, Dropped, Interfaces, MAX_OVERLAP, PAUSE};
use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::clocks::ClockSteps;
use crate::input::InputFile;
use crate::tap::CapturedTap;
use crate::tap_clock::TapClock;
use crate::text::seconds;
use crate::{PrescanEnd, missing_file, names};

/// How many frames are read one by one before a burst is tried again.
const SINGLE_FRAMES: u32 = 1024;
const MAX_WARNINGS: u32 = 10;

pub enum CaptureEvent<'a> {
    /// A frame, and whether its time is a stand-in. Times never decrease.
    Frame(&'a Frame<'a>, bool),
    /// Frames with their true times. Those that are not taken from it come again.
    Burst(Burst<'a>),
    /// Frames may be missing in this time, which starts no earlier than the last frame.
    Gap(Range<CaptureTime>),
    /// Something could not be read. Its gap is reported too.
    Fault(anyhow::Error),
    /// The last event.
    End(CaptureEnd),
}

/// How a capture ends.
#[derive(Clone, Copy)]
pub struct CaptureEnd {
    /// The end of its [span](CapturedTap::span).
    pub covers_until: CaptureTime,
    /// Where a gap begins that lasts for as long as other taps go on.
    pub missing_from: Option<CaptureTime>,
    /// The rest of it could not be read.
    pub is_broken: bool,
}

pub struct TapReader {
    capture: Option<CaptureFile>,
    /// The index of the file that is being read, and of the next.
    current: usize,
    next: usize,
    /// By file: the names or the even lengths show that one is missing or lost before it.
    skips: Vec<bool>,
    /// By file: a counter in the names shows that none is.
    follows: Vec<bool>,
    has_fault: bool,
    restart_is_known: bool,
    has_ended: bool,
    warnings: u32,
    lacks_clock: bool,
    clock: TapClock,
    tap: CapturedTap,
}

impl TapReader {
    pub fn new(mut tap: CapturedTap) -> TapReader {
        // The gaps that the files tell of by their own timestamps.
        let (mut gaps, mut told) = (std::mem::take(&mut tap.gaps), Vec::new());
        let first = tap.first().unwrap_or(CaptureTime::ZERO);
        for (at, file) in tap.files.iter().enumerate() {
            let dropped = file.contents.dropped.iter().filter(|d| tap.interfaces.contains(&d.interface));
            told.extend(dropped.map(|dropped| within_neighbours(span(dropped, &tap.files[..at]), &tap, at)));
            if file.contents.is_corrupt {
                let name = file.name();
                tracing::warn!(
                    "{name}: its compression is damaged, so any frame may be wrong and its records are partial"
                );
                told.push(within_neighbours(CaptureTime::ZERO..CaptureTime::MAX, &tap, at));
            }
            if file.contents.order_of(&tap.interfaces).has_two_clocks() {
                let name = file.name();
                tracing::warn!(
                    "{name}: its frames are stamped by two clocks in turn, so all records are partial"
                );
                gaps.push(CaptureTime::ZERO..CaptureTime::MAX);
            }
            if let frames @ 1.. = known_drops(file, &tap) {
                let name = file.name();
                tracing::warn!(
                    "{name}: its capture dropped {frames} frames, so records of that time are partial"
                );
            }
        }
        if !told.is_empty() {
            let steps = ClockSteps::of(&tap);
            gaps.extend(
                told.iter().map(|gap| steps.undo_corrected(gap.start)..steps.undo_corrected(gap.end)),
            );
        }
        let step_finder = tap.step_finder.take();
        let restarting =
            tap.files.iter().find(|file| file.head.restarts && tap.interfaces == Interfaces::All);
        if let Some(file) = restarting {
            tracing::warn!("{}: {RESTARTS}; all records are partial", file.name());
            gaps.push(CaptureTime::ZERO..CaptureTime::MAX);
        }
        // A gap that began at time zero would show as decades in a cluster's status.
        gaps.iter_mut().filter(|gap| gap.start == CaptureTime::ZERO).for_each(|gap| gap.start = first);
        let timed = || tap.files.iter().filter(|file| file.head.first.is_some());
        let paths: Vec<_> = tap.paths().collect();
        let (mut skips, follows) = (names::skips(&paths), names::follows(&paths));
        for (at, is_hole) in missing_file::holes(&tap.files).into_iter().enumerate() {
            skips[at] |= is_hole && !follows[at];
        }
        let mut lost = BTreeSet::from_iter(tap.files.iter().flat_map(|file| file.empty_neighbours.iter()));
        let patterns = BTreeSet::from_iter(paths.iter().map(|path| names::Numbered::of(path).texts));
        lost.retain(|path| patterns.contains(&names::Numbered::of(path).texts));
        lost.extend(tap.files.iter().filter(|file| file.is_lost()).map(|file| &file.path));
        for lost in lost {
            for (skips, pair) in skips[1..].iter_mut().zip(paths.windows(2)) {
                *skips |= names::is_between(pair[0], lost, pair[1]);
            }
        }
        TapReader {
            capture: None,
            current: 0,
            next: 0,
            skips,
            follows,
            has_fault: false,
            restart_is_known: restarting.is_some(),
            has_ended: false,
            warnings: 0,
            lacks_clock: timed().next().is_some() && timed().all(|file| file.head.lacks_clock),
            clock: TapClock::new(tap.clock_offset, gaps, step_finder).following(&tap.clock_changes),
            tap,
        }
    }

    /// Skips the frames that were prescanned, and gives only the events after them.
    pub fn after(mut self, PrescanEnd { last }: PrescanEnd) -> TapReader {
        self.clock.skip_to(last);
        TapReader { next: self.tap.files.len(), ..self }
    }

    /// Passes on events until `each` returns false for a frame. Returns false after the last event.
    #[inline]
    pub fn read(&mut self, mut each: impl FnMut(CaptureEvent) -> bool) -> bool {
        while !self.has_ended {
            let Some(capture) = &mut self.capture else {
                self.go_on(&mut each);
                continue;
            };
            let clock = &mut self.clock;
            let mut frames_left = SINGLE_FRAMES;
            if !self.lacks_clock
                && let Some(goes_on) = clock.pass_burst(capture, |burst| each(CaptureEvent::Burst(burst)))
            {
                if !goes_on {
                    return true;
                }
                frames_left = 1;
            }
            let end = loop {
                match capture.next_with_repair() {
                    Ok(Some((mut frame, repair))) => {
                        let ordinary = clock.pass(frame.time, repair);
                        let is_special = ordinary.is_none();
                        frame.time = match ordinary {
                            Some(time) => time,
                            None => clock.advance(frame, repair, &mut |gap| _ = each(CaptureEvent::Gap(gap))),
                        };
                        frames_left -= 1;
                        let goes_on = each(CaptureEvent::Frame(&frame, repair.restamped | self.lacks_clock));
                        if is_special || !goes_on || frames_left == 0 {
                            break Ok(Some(goes_on));
                        }
                    }
                    Ok(None) => break Ok(None),
                    Err(error) => break Err(error),
                }
            };
            match end {
                Ok(Some(goes_on)) => {
                    self.check_restart(&mut each);
                    if !goes_on {
                        return true;
                    }
                }
                Ok(None) => self.go_on(&mut each),
                Err(error) => self.fail(error.into(), &mut each),
            }
        }
        false
    }

    fn fail(&mut self, fault: anyhow::Error, each: &mut dyn FnMut(CaptureEvent) -> bool) {
        self.has_fault = true;
        each(CaptureEvent::Fault(fault));
    }

    /// A connection then lies in two stretches of time, and those before the restart may be closed already.
    fn check_restart(&mut self, each: &mut dyn FnMut(CaptureEvent) -> bool) {
        if self.capture.as_ref().is_some_and(CaptureFile::has_restarted) && !self.restart_is_known {
            self.restart_is_known = true;
            self.clock
                .report(CaptureTime::ZERO..CaptureTime::MAX, &mut |gap| _ = each(CaptureEvent::Gap(gap)));
            let name = self.tap.files[self.current].name();
            each(CaptureEvent::Fault(anyhow!(
                "{name}: {RESTARTS}; later records are partial, and earlier ones may be wrong"
            )));
        }
    }

    /// Opens the next file that can be read, or ends.
    #[cold]
    fn go_on(&mut self, each: &mut dyn FnMut(CaptureEvent) -> bool) {
        let Some(file) = self.tap.files.get(self.next).cloned() else {
            if let Some(capture) = self.capture.as_mut().filter(|capture| capture.expects_file()) {
                return capture.expect_file(None);
            }
            return self.end(each);
        };
        self.next += 1;
        let previous = Arc::clone(&self.tap.files[self.current]);
        let reached = self.capture.as_ref().map_or(CaptureTime::ZERO, CaptureFile::reached);
        let is_file_missing = !self.has_fault && self.is_missing_between(&previous, &file, reached);
        let mut next = match file.open(&self.tap.interfaces) {
            Ok(next) => next,
            Err(error) => return self.fail(error.into(), each),
        };
        next.expect(self.tap.sorting(self.next - 1));
        if is_file_missing {
            let silence = seconds(file.head.first.unwrap_or(CaptureTime::ZERO).saturating_since(reached));
            let (name, previous) = (file.name(), previous.name());
            self.warn(format!(
                "{silence} are missing between {previous} and {name}, so records near them are partial"
            ));
        }
        // A file without a frame does not end the gap that a fault began.
        let after_gap = is_file_missing || self.has_fault;
        self.has_fault &= file.head.first.is_none();
        match &mut self.capture {
            Some(capture) => capture.go_on_with(next, after_gap),
            None if self.tap.files.len() == 1 && file.head.starts_calmly => {
                self.capture.insert(next).trust_start()
            }
            None => self.capture = Some(next),
        }
        self.current = self.next - 1;
        let next_time = self.tap.files.get(self.next).and_then(|file| file.head.first);
        self.capture.iter_mut().for_each(|capture| capture.expect_file(next_time));
    }

    fn is_missing_between(&self, previous: &InputFile, file: &InputFile, reached: CaptureTime) -> bool {
        let (Some(capture), Some(first)) = (&self.capture, file.head.first) else { return false };
        let (silence, usual) = (first.saturating_since(reached), capture.usual_silence());
        self.skips[self.next - 1]
            || (silence > (usual / 2).min(PAUSE)
                && missing_file::is_missing_between(
                    previous,
                    file,
                    &self.tap.interfaces,
                    self.follows[self.next - 1],
                ))
    }

    fn warn(&mut self, text: String) {
        self.warnings += 1;
        if self.warnings <= MAX_WARNINGS {
            tracing::warn!("{text}");
        }
    }

    fn end(&mut self, each: &mut dyn FnMut(CaptureEvent) -> bool) {
        self.has_ended = true;
        let (clock, name) = (&self.clock, &self.tap.name);
        if clock.shift > Micros::ZERO {
            let shift = seconds(clock.shift);
            tracing::warn!("tap {name}: its clock stepped back, so later times are shifted by {shift}");
        }
        if clock.unplanned_gaps > 0 {
            let gaps = clock.unplanned_gaps;
            tracing::warn!("tap {name}: gaps from dropped frames, missing files or clock steps: {gaps}");
        }
        self.capture = None;
        let is_broken = self.has_fault;
        let missing_from = if is_broken { Some(clock.last()) } else { clock.unfinished_gap() };
        // What a broken capture lacks is a gap, which says more.
        let covers_until =
            if self.tap.is_complete || is_broken { CaptureTime::MAX } else { self.covers_until() };
        each(CaptureEvent::End(CaptureEnd { covers_until, missing_from, is_broken }));
    }

    /// Just after the last frame, or the end that its file states.
    fn covers_until(&self) -> CaptureTime {
        let last = self.tap.files.iter().rfind(|file| file.head.first.is_some()).or(self.tap.files.last());
        let stated = last.and_then(|file| file.contents.stated_end(&self.tap.interfaces));
        stated
            .map_or(CaptureTime::ZERO, |time| time.saturating_add_signed(-self.clock.offset))
            .max(self.clock.last())
            + MICROSECOND
    }
}

const RESTARTS: &str = "it goes back over time that it has covered, as captures do that are joined out of \
    order or from different taps. Give them as separate files";

/// Drops before an interface's first frame in a file reach back to its last in the `earlier` ones.
fn span(dropped: &Dropped, earlier: &[Arc<InputFile>]) -> Range<CaptureTime> {
    if !dropped.is_before_frame || dropped.span.start > CaptureTime::ZERO {
        return dropped.span.clone();
    }
    let own = Interfaces::Only(dropped.interface.clone());
    let last = earlier.iter().rev().map(|file| file.contents.order_of(&own)).find(|order| order.frames > 0);
    let first = || earlier.first()?.head.first;
    last.map(|order| order.last).or_else(first).unwrap_or(CaptureTime::ZERO)..dropped.span.end
}

/// A span of the timestamps of a tap's file, on the corrected clock. An open end reaches to the neighbouring file.
fn within_neighbours(span: Range<CaptureTime>, tap: &CapturedTap, at: usize) -> Range<CaptureTime> {
    let start = match span.start {
        CaptureTime::ZERO => tap.files[..at].last().and_then(|file| file.end_by(CaptureTime::MAX)),
        start => Some(start),
    };
    let end = match span.end {
        CaptureTime::MAX => tap.files.get(at + 1).and_then(|file| Some(file.head.first? + MAX_OVERLAP)),
        end => Some(end),
    };
    start.map_or(CaptureTime::ZERO, |time| tap.corrected(time))
        ..end.map_or(CaptureTime::MAX, |time| tap.corrected(time))
}

fn known_drops(file: &InputFile, tap: &CapturedTap) -> u64 {
    let own = file.contents.dropped.iter().filter(|dropped| tap.interfaces.contains(&dropped.interface));
    own.fold(0, |frames, dropped| frames.saturating_add(dropped.frames))
}
