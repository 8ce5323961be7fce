//! Turns a capture's timestamps into a time that never decreases.
//!
//! Frames in order pass straight through. Around any disorder they are copied and held: first in a
//! queue, where later frames tell a stray timestamp from a real silence, then in a sorter.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, HOUR, Micros, SECOND};

use crate::clock_step::is_in_true_order;
use crate::records::{MAX_TIME, PacketRecord};
use crate::silences::Silences;
use crate::sorter::{FrameSeam, FrameSorter, HeldFrame, Sorting};

/// Frames up to this far out of order are sorted. A longer step, either way, is a jump.
pub(crate) const JUMP: Micros = SECOND;
/// A shorter step back is taken for disorder between receive queues, and is too short to leave a gap.
const SMALL_STEP: Micros = Micros::from_millis(10);
/// How many frames from before a small step back are compared with those after it.
const COMPARED_FRAMES: usize = 256;
/// A silence between joined files is a gap if it is this many times as long as is usual, after
/// at least so many frames.
const SEAM_GAP_FACTOR: u64 = 4;
const FRAMES_BEFORE_SEAM_GAP: u64 = 16;
/// A clock that starts at zero, as in a simulator, has its second frame within this time.
const NEAR_ZERO: CaptureTime = CaptureTime::ZERO.plus(HOUR);
/// Frames are held until this many in a row were in order: after a jump, and after a small step back.
const CALM_AFTER_JUMP: u32 = 1024;
const CALM_AFTER_DISORDER: u32 = 65_536;

/// How long a frame may wait for later ones.
#[derive(Clone, Copy)]
pub(crate) struct SortLimits {
    sort_window: Micros,
    /// A frame this far ahead of the one before is held until `witnesses` later frames show whether the clock
    /// really moved or its timestamp is wrong.
    doubted_jump: Micros,
    witnesses: usize,
}

impl SortLimits {
    pub const FILE: SortLimits = SortLimits { sort_window: JUMP, doubted_jump: JUMP, witnesses: 64 };
    /// On a pipe the next frame may be long in coming, so only a frame with a wildly wrong timestamp waits
    /// for it.
    pub const PIPE: SortLimits =
        SortLimits { sort_window: Micros::ZERO, doubted_jump: JUMP.times(3600), witnesses: 1 };

    fn sorts(&self) -> bool {
        self.sort_window > Micros::ZERO
    }
}

/// What was done about a frame's timestamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Repair {
    /// The frame's time is a stand-in, from which no RTT may be taken.
    pub restamped: bool,
    /// Frames are missing since the one before, or the time between the two is not known.
    pub after_gap: bool,
    /// What is being added to the capture's timestamps, because its clock stepped back.
    pub shift: Micros,
}

pub(crate) struct StampTimeline {
    patience: SortLimits,
    pub sorting: Sorting,
    first_stamp: Option<CaptureTime>,
    /// The frames that are held at the start, as far as they have come, needed no holding.
    pub starts_calmly: bool,
    /// That is taken for granted, and they are not held. Then `starts_calmly` tells of all frames so far.
    pub trusts_start: bool,
    /// The capture went back over time that it had covered, as when two are joined end to end.
    pub has_restarted: bool,
    /// Between two frames that were given out with no gap between them.
    silences: Silences,
    /// Frames from this timestamp on are held, because the next file may have some to go between them.
    hold_from: CaptureTime,
    /// Where the clock stood when it stepped back a little. Frames keep that time until it is back there.
    floor: CaptureTime,
    /// The position before which no further small step is looked into.
    next_step_check: u64,
    /// How many frames in a row came far too late to be sorted.
    unsortable: u32,
    /// The latest believed timestamp since the clock last stepped back.
    clock: Option<CaptureTime>,
    /// What is added to timestamps since the clock stepped back, and what was before that step.
    shift: Micros,
    earlier_shift: Micros,
    /// The timestamp of the frame last taken in, and the time of the frame last given out.
    taken: CaptureTime,
    given: CaptureTime,
    restamped: bool,
    after_gap: bool,
    /// Nothing is held. Only `given` is kept up to date, and the clock is `shift` behind it.
    passing: bool,
    calm_needed: u32,
    position: u64,
    unjudged: VecDeque<HeldFrame>,
    sorter: FrameSorter,
    released: HeldFrame,
}

/// Passes frames for a [`StampTimeline`], and tells it the last one's time when it is dropped.
pub(crate) struct FastPass<'a> {
    last: CaptureTime,
    shift: Micros,
    /// It takes no frame after a longer silence, and none from this time on.
    pub silence: Micros,
    pub end: CaptureTime,
    given: &'a mut CaptureTime,
}

impl FastPass<'_> {
    #[inline(always)]
    pub fn pass(&mut self, stamp: CaptureTime) -> Option<CaptureTime> {
        let time = stamp + self.shift;
        (time.wrapping_since(self.last) <= self.silence && time < self.end).then(|| {
            self.last = time;
            time
        })
    }
}

impl Drop for FastPass<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.given = self.last;
    }
}

impl StampTimeline {
    pub fn new(patience: SortLimits) -> StampTimeline {
        StampTimeline {
            patience,
            sorting: Sorting::UNPREPARED,
            first_stamp: None,
            starts_calmly: true,
            trusts_start: false,
            has_restarted: false,
            silences: Silences::default(),
            hold_from: MAX_TIME,
            floor: CaptureTime::ZERO,
            next_step_check: 0,
            unsortable: 0,
            clock: None,
            shift: Micros::ZERO,
            earlier_shift: Micros::ZERO,
            taken: CaptureTime::ZERO,
            given: CaptureTime::ZERO,
            restamped: false,
            after_gap: false,
            passing: false,
            calm_needed: CALM_AFTER_JUMP,
            position: 0,
            unjudged: VecDeque::new(),
            sorter: FrameSorter::default(),
            released: HeldFrame::default(),
        }
    }

    /// Of the frame last given out.
    #[inline]
    pub fn repair(&self) -> Repair {
        Repair { restamped: self.restamped, after_gap: self.after_gap, shift: self.shift }
    }

    pub fn hold_from(&mut self, stamp: Option<CaptureTime>) {
        self.hold_from = stamp.unwrap_or(MAX_TIME).min(MAX_TIME);
    }

    /// The timestamp that the capture has reached. One stray frame does not move it.
    pub fn reached(&self) -> CaptureTime {
        if self.passing {
            return self.given - self.shift;
        }
        let newest = self.unjudged.iter().rev().take(2).map(|frame| frame.time).min();
        newest.max(self.clock).unwrap_or(CaptureTime::ZERO)
    }

    /// The time of a frame that follows the last one closely, while none is held. Any other frame
    /// must go through [`StampTimeline::hold`].
    #[inline(always)]
    pub fn pass(&mut self, stamp: Option<CaptureTime>) -> Option<CaptureTime> {
        let stamp = stamp?;
        let time = stamp + self.shift;
        let silence = time.wrapping_since(self.given);
        if !self.passing || silence > JUMP || time >= self.hold_from {
            return None;
        }
        self.silences.add(silence, time);
        (self.given, self.restamped, self.after_gap) = (time, false, false);
        Some(time)
    }

    /// For frames that [`StampTimeline::pass`] would take and that change nothing but the time.
    #[inline(always)]
    pub fn passage(&mut self) -> Option<FastPass<'_>> {
        (self.passing && !self.restamped && !self.after_gap).then(|| FastPass {
            last: self.given,
            shift: self.shift,
            silence: self.silences.routine,
            end: self.hold_from,
            given: &mut self.given,
        })
    }

    /// The time of the frame last given out.
    pub fn given(&self) -> CaptureTime {
        self.given
    }

    pub fn usual_silence(&self) -> Micros {
        self.silences.usual(self.given)
    }

    pub fn hold(&mut self, record: &PacketRecord, bytes: &[u8], seam: FrameSeam, after_gap: bool) {
        let PacketRecord { link_type, wire_len, has_stand_in, .. } = *record;
        // Writers that have no clock leave zeros.
        let stamp = record.time.filter(|&stamp| stamp > CaptureTime::ZERO || self.position == 0);
        if std::mem::take(&mut self.passing) {
            self.taken = self.given - self.shift;
            self.clock = Some(self.taken);
        }
        let now = stamp.unwrap_or(self.taken);
        self.calm_needed = if now.abs_diff(self.taken) > JUMP {
            self.calm_needed.max(CALM_AFTER_JUMP)
        } else if now < self.taken && self.patience.sorts() {
            CALM_AFTER_DISORDER
        } else {
            self.calm_needed.saturating_sub(1)
        };
        if self.position <= CALM_AFTER_JUMP.into() || self.trusts_start {
            let follows = seam == FrameSeam::None && now.wrapping_since(self.taken) <= JUMP;
            self.starts_calmly &=
                stamp > Some(CaptureTime::ZERO) && !after_gap && (self.position == 0 || follows);
            if self.trusts_start && self.position == 0 {
                (self.position, self.calm_needed) = (CALM_AFTER_JUMP.into(), 0);
            }
        }
        if now >= self.hold_from || self.sorting.holds_always {
            self.calm_needed = self.calm_needed.max(CALM_AFTER_JUMP);
        }
        self.taken = now;
        self.position += 1;
        let spare = Some(std::mem::take(&mut self.released.data));
        let fits = |spare: &Vec<u8>| (bytes.len()..=bytes.len() * 3 / 2).contains(&spare.capacity());
        let mut data = spare.filter(fits).unwrap_or_default();
        bytes.clone_into(&mut data);
        let (position, restamped) = (self.position, stamp.is_none());
        let frame = HeldFrame {
            time: now,
            position,
            restamped,
            has_stand_in,
            after_gap,
            seam,
            link_type,
            wire_len,
            data,
        };
        self.unjudged.push_back(frame);
    }

    /// Makes the next frame [`StampTimeline::released`], unless it has to wait for more input.
    pub fn release(&mut self, input_ended: bool) -> bool {
        let draining = input_ended || self.calm_needed == 0;
        while !self.is_due(draining) {
            if !self.judge_next(draining) {
                return false;
            }
        }
        let Some(first) = self.sorter.pop() else { return false };
        self.after_gap = self.finds_gap_before(&first);
        self.given = first.time.min(MAX_TIME).max(self.given);
        self.restamped = first.restamped || first.has_stand_in || self.given != first.time;
        let is_empty = self.unjudged.is_empty() && self.sorter.first().is_none();
        let has_clock = self.clock.is_some_and(|clock| clock > CaptureTime::ZERO);
        self.passing = is_empty && self.calm_needed == 0 && has_clock && self.given == self.now();
        if self.passing {
            (self.unjudged, self.sorter) = Default::default();
        }
        self.released = first;
        true
    }

    fn finds_gap_before(&mut self, frame: &HeldFrame) -> bool {
        let is_unsortable = frame.time + SMALL_STEP < self.given;
        self.unsortable = if is_unsortable { self.unsortable.saturating_add(1) } else { 0 };
        let silence = if self.given == CaptureTime::ZERO {
            Micros::ZERO
        } else {
            frame.time.saturating_since(self.given)
        };
        let is_seam_gap = frame.seam == FrameSeam::Header
            && frame.position > FRAMES_BEFORE_SEAM_GAP
            && silence > SMALL_STEP.max(SEAM_GAP_FACTOR * self.usual_silence());
        // One late frame is a stray. Several mean that the clock stepped, or that their order is lost.
        let is_gap = frame.after_gap || is_seam_gap || self.unsortable == 2;
        if !is_gap {
            self.silences.add(silence, frame.time);
        }
        is_gap
    }

    fn is_due(&self, draining: bool) -> bool {
        self.sorter.first().is_some_and(|first| {
            self.now().saturating_since(first) >= self.patience.sort_window
                || self.sorter.bytes() > self.sorting.max_bytes
                || (draining && self.unjudged.is_empty())
        })
    }

    #[inline(always)]
    pub fn released(&self) -> Frame<'_> {
        Frame { time: self.given, ..self.released.frame() }
    }

    fn now(&self) -> CaptureTime {
        self.clock.unwrap_or(CaptureTime::ZERO) + self.shift
    }

    /// Gives the oldest unjudged frame its time and moves it to the sorter, if enough is known.
    fn judge_next(&mut self, draining: bool) -> bool {
        let Some(front) = self.unjudged.front() else { return false };
        let doubted = match self.clock {
            Some(clock) if front.time + JUMP < clock => self.patience.sorts(),
            Some(clock) => front.time > clock + self.patience.doubted_jump,
            None => self.patience.sorts(),
        };
        let may_have_stepped = !doubted && self.may_have_stepped(front);
        if (doubted || may_have_stepped) && !draining && self.unjudged.len() <= self.patience.witnesses {
            return false;
        }
        let has_stepped = may_have_stepped && self.has_stepped();
        let Some(mut frame) = self.unjudged.pop_front() else { return false };
        if has_stepped {
            (self.floor, frame.after_gap) = (self.clock.unwrap_or(CaptureTime::ZERO), true);
        }
        if frame.restamped || (doubted && self.is_outvoted(frame.time)) {
            frame.time = self.clock.or_else(|| self.witnesses().min()).unwrap_or(CaptureTime::ZERO);
            frame.restamped = true;
        } else {
            self.follow_clock(&mut frame);
        }
        frame.time += self.shift;
        self.sorter.push(frame);
        true
    }

    fn may_have_stepped(&self, frame: &HeldFrame) -> bool {
        self.patience.sorts()
            && frame.seam == FrameSeam::None
            && frame.position >= self.next_step_check
            && self.clock.is_some_and(|clock| frame.time + SMALL_STEP < clock && clock > self.floor)
            && self.sorter.newest().next().is_some_and(|newest| newest.position + 1 == frame.position)
    }

    /// Whether the oldest unjudged frame is early because the clock stepped back, and not out of order.
    fn has_stepped(&mut self) -> bool {
        self.next_step_check = self.position;
        let after = self.unjudged.iter().take(self.patience.witnesses).filter(|frame| !frame.restamped);
        let after = after.map(|held| Frame { time: held.time + self.shift, ..held.frame() });
        is_in_true_order(self.sorter.newest().take(COMPARED_FRAMES).map(HeldFrame::frame), after)
    }

    fn witnesses(&self) -> impl Iterator<Item = CaptureTime> {
        let next = self.unjudged.iter().take(self.patience.witnesses);
        next.filter(|frame| !frame.restamped).map(|frame| frame.time)
    }

    /// Whether the following frames mostly return to where the clock was, and do not go on from `stamp`.
    fn is_outvoted(&self, stamp: CaptureTime) -> bool {
        if stamp == CaptureTime::ZERO && self.clock.is_none() {
            let next = self.unjudged.front();
            return next.is_none_or(|next| next.restamped || next.time > NEAR_ZERO);
        }
        let near_clock = self.clock.unwrap_or(CaptureTime::ZERO).saturating_sub(JUMP);
        let votes = |range: Range<CaptureTime>| self.witnesses().filter(|time| range.contains(time)).count();
        if stamp < near_clock {
            votes(near_clock..CaptureTime::MAX) > votes(CaptureTime::ZERO..near_clock)
        } else {
            let near_stamp = stamp.saturating_sub(JUMP);
            votes(near_clock..near_stamp) > votes(near_stamp..CaptureTime::MAX)
        }
    }

    /// Moves the clock to a believed timestamp.
    fn follow_clock(&mut self, frame: &mut HeldFrame) {
        let stamp = frame.time;
        let first_stamp = *self.first_stamp.get_or_insert(stamp);
        let (clock, now, shift) = (self.clock.unwrap_or(stamp), self.now(), self.shift);
        self.clock = Some(clock.max(stamp));
        if stamp + JUMP < clock {
            // Time goes on from where it was, so the intervals after the step stay true.
            (self.earlier_shift, self.shift) = (shift, now.min(MAX_TIME).max(stamp) - stamp);
            (self.clock, self.floor, frame.after_gap) = (Some(stamp), CaptureTime::ZERO, true);
            self.has_restarted |= frame.seam == FrameSeam::Header || stamp.abs_diff(first_stamp) < JUMP;
        } else if stamp > clock + JUMP {
            // If the clock has caught up again, the shift is no longer needed.
            let fits = |&shift: &Micros| stamp + shift + JUMP >= now;
            self.shift =
                [Micros::ZERO, self.earlier_shift].into_iter().find(fits).unwrap_or(shift).min(shift);
        }
        frame.after_gap |= self.shift != shift;
        frame.restamped = self.shift != shift || stamp < self.floor;
        frame.time = stamp.max(self.floor);
    }
}
