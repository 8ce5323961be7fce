//! Turns a capture's timestamps into a time that never decreases.
//!
//! Frames in order pass straight through. Around any disorder they are copied and held: first in a
//! queue, where later frames tell a stray timestamp from a real silence, then in a sorter.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, HOUR, Micros, SECOND};

use crate::clock_step::is_in_true_order;
use crate::records::Record;
use crate::silences::Silences;
use crate::sorter::{Held, Seam, Sorter, Sorting};

/// Frames up to this far out of order are sorted. A longer step, either way, is a jump.
pub(crate) const JUMP_US: Micros = SECOND;
/// A shorter step back is taken for disorder between receive queues, and is too short to leave a gap.
const SMALL_STEP_US: Micros = Micros::from_millis(10);
/// How many frames from before a small step back are compared with those after it.
const COMPARED_FRAMES: usize = 256;
/// A silence between joined files is a gap if it is this many times as long as is usual, after
/// at least so many frames.
const SEAM_GAP_FACTOR: u64 = 4;
const FRAMES_BEFORE_SEAM_GAP: u64 = 16;
/// A clock that starts at zero, as in a simulator, has its second frame within this time.
const NEAR_ZERO_US: CaptureTime = CaptureTime::ZERO.plus(HOUR);
/// Frames are held until this many in a row were in order: after a jump, and after a small step back.
const CALM_AFTER_JUMP: u32 = 1024;
const CALM_AFTER_DISORDER: u32 = 65_536;
/// The end of pcap's range, in 2106. No shift carries a time past it.
pub(crate) const MAX_TIME_US: CaptureTime = CaptureTime::from_secs(1 << 32);

/// How long a frame may wait for later ones.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    sort_window_us: Micros,
    /// A frame this far ahead of the one before is held until `witnesses` later frames show whether the clock
    /// really moved or its timestamp is wrong.
    doubted_jump_us: Micros,
    witnesses: usize,
}

impl Patience {
    pub const FILE: Patience = Patience { sort_window_us: JUMP_US, doubted_jump_us: JUMP_US, witnesses: 64 };
    /// On a pipe the next frame may be long in coming, so only a frame with a wildly wrong timestamp waits
    /// for it.
    pub const PIPE: Patience =
        Patience { sort_window_us: Micros::ZERO, doubted_jump_us: JUMP_US.times(3600), witnesses: 1 };

    fn sorts(&self) -> bool {
        self.sort_window_us > Micros::ZERO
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
    pub shift_us: Micros,
}

pub(crate) struct Timeline {
    patience: Patience,
    pub sorting: Sorting,
    first_stamp_us: Option<CaptureTime>,
    /// The frames that are held at the start, as far as they have come, needed no holding.
    pub starts_calmly: bool,
    /// That is taken for granted, and they are not held. Then `starts_calmly` tells of all frames so far.
    pub trusts_start: bool,
    /// The capture went back over time that it had covered, as when two are joined end to end.
    pub has_restarted: bool,
    /// Between two frames that were given out with no gap between them.
    silences: Silences,
    /// Frames from this timestamp on are held, because the next file may have some to go between them.
    hold_from_us: CaptureTime,
    /// Where the clock stood when it stepped back a little. Frames keep that time until it is back there.
    floor_us: CaptureTime,
    /// The position before which no further small step is looked into.
    next_step_check: u64,
    /// How many frames in a row came far too late to be sorted.
    unsortable: u32,
    /// The latest believed timestamp since the clock last stepped back.
    clock_us: Option<CaptureTime>,
    /// What is added to timestamps since the clock stepped back, and what was before that step.
    shift_us: Micros,
    earlier_shift_us: Micros,
    /// The timestamp of the frame last taken in, and the time of the frame last given out.
    taken_us: CaptureTime,
    given_us: CaptureTime,
    restamped: bool,
    after_gap: bool,
    /// Nothing is held. Only `given_us` is kept up to date, and the clock is `shift_us` behind it.
    passing: bool,
    calm_needed: u32,
    position: u64,
    unjudged: VecDeque<Held>,
    sorter: Sorter,
    released: Held,
}

/// Passes frames for a [`Timeline`], and tells it the last one's time when it is dropped.
pub(crate) struct Passage<'a> {
    last_us: CaptureTime,
    shift_us: Micros,
    /// It takes no frame after a longer silence, and none from this time on.
    pub silence_us: Micros,
    pub end_us: CaptureTime,
    given_us: &'a mut CaptureTime,
}

impl Passage<'_> {
    #[inline(always)]
    pub fn pass(&mut self, stamp_us: CaptureTime) -> Option<CaptureTime> {
        let time_us = stamp_us + self.shift_us;
        (time_us.wrapping_since(self.last_us) <= self.silence_us && time_us < self.end_us).then(|| {
            self.last_us = time_us;
            time_us
        })
    }
}

impl Drop for Passage<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.given_us = self.last_us;
    }
}

impl Timeline {
    pub fn new(patience: Patience) -> Timeline {
        Timeline {
            patience,
            sorting: Sorting::UNPREPARED,
            first_stamp_us: None,
            starts_calmly: true,
            trusts_start: false,
            has_restarted: false,
            silences: Silences::default(),
            hold_from_us: MAX_TIME_US,
            floor_us: CaptureTime::ZERO,
            next_step_check: 0,
            unsortable: 0,
            clock_us: None,
            shift_us: Micros::ZERO,
            earlier_shift_us: Micros::ZERO,
            taken_us: CaptureTime::ZERO,
            given_us: CaptureTime::ZERO,
            restamped: false,
            after_gap: false,
            passing: false,
            calm_needed: CALM_AFTER_JUMP,
            position: 0,
            unjudged: VecDeque::new(),
            sorter: Sorter::default(),
            released: Held::default(),
        }
    }

    /// Of the frame last given out.
    #[inline]
    pub fn repair(&self) -> Repair {
        Repair { restamped: self.restamped, after_gap: self.after_gap, shift_us: self.shift_us }
    }

    pub fn hold_from(&mut self, stamp_us: Option<CaptureTime>) {
        self.hold_from_us = stamp_us.unwrap_or(MAX_TIME_US).min(MAX_TIME_US);
    }

    /// The timestamp that the capture has reached. One stray frame does not move it.
    pub fn reached_us(&self) -> CaptureTime {
        if self.passing {
            return self.given_us - self.shift_us;
        }
        let newest = self.unjudged.iter().rev().take(2).map(|frame| frame.time_us).min();
        newest.max(self.clock_us).unwrap_or(CaptureTime::ZERO)
    }

    /// The time of a frame that follows the last one closely, while none is held. Any other frame
    /// must go through [`Timeline::hold`].
    #[inline(always)]
    pub fn pass(&mut self, stamp_us: Option<CaptureTime>) -> Option<CaptureTime> {
        let stamp_us = stamp_us?;
        let time_us = stamp_us + self.shift_us;
        let silence_us = time_us.wrapping_since(self.given_us);
        if !self.passing || silence_us > JUMP_US || time_us >= self.hold_from_us {
            return None;
        }
        self.silences.add(silence_us, time_us);
        (self.given_us, self.restamped, self.after_gap) = (time_us, false, false);
        Some(time_us)
    }

    /// For frames that [`Timeline::pass`] would take and that change nothing but the time.
    #[inline(always)]
    pub fn passage(&mut self) -> Option<Passage<'_>> {
        (self.passing && !self.restamped && !self.after_gap).then(|| Passage {
            last_us: self.given_us,
            shift_us: self.shift_us,
            silence_us: self.silences.routine_us,
            end_us: self.hold_from_us,
            given_us: &mut self.given_us,
        })
    }

    /// The time of the frame last given out.
    pub fn given_us(&self) -> CaptureTime {
        self.given_us
    }

    pub fn usual_silence_us(&self) -> Micros {
        self.silences.usual_us(self.given_us)
    }

    pub fn hold(&mut self, record: &Record, bytes: &[u8], seam: Seam, after_gap: bool) {
        let Record { link_type, wire_len, .. } = *record;
        // Writers that have no clock leave zeros.
        let stamp_us = record.time_us.filter(|&stamp_us| stamp_us > CaptureTime::ZERO || self.position == 0);
        if std::mem::take(&mut self.passing) {
            self.taken_us = self.given_us - self.shift_us;
            self.clock_us = Some(self.taken_us);
        }
        let now_us = stamp_us.unwrap_or(self.taken_us);
        self.calm_needed = if now_us.abs_diff(self.taken_us) > JUMP_US {
            self.calm_needed.max(CALM_AFTER_JUMP)
        } else if now_us < self.taken_us && self.patience.sorts() {
            CALM_AFTER_DISORDER
        } else {
            self.calm_needed.saturating_sub(1)
        };
        if self.position <= CALM_AFTER_JUMP.into() || self.trusts_start {
            let follows = seam == Seam::None && now_us.wrapping_since(self.taken_us) <= JUMP_US;
            self.starts_calmly &=
                stamp_us > Some(CaptureTime::ZERO) && !after_gap && (self.position == 0 || follows);
            if self.trusts_start && self.position == 0 {
                (self.position, self.calm_needed) = (CALM_AFTER_JUMP.into(), 0);
            }
        }
        if now_us >= self.hold_from_us || self.sorting.holds_always {
            self.calm_needed = self.calm_needed.max(CALM_AFTER_JUMP);
        }
        self.taken_us = now_us;
        self.position += 1;
        let spare = Some(std::mem::take(&mut self.released.data));
        let fits = |spare: &Vec<u8>| (bytes.len()..=bytes.len() * 3 / 2).contains(&spare.capacity());
        let mut data = spare.filter(fits).unwrap_or_default();
        bytes.clone_into(&mut data);
        let (position, restamped) = (self.position, stamp_us.is_none());
        let frame = Held { time_us: now_us, position, restamped, after_gap, seam, link_type, wire_len, data };
        self.unjudged.push_back(frame);
    }

    /// Makes the next frame [`Timeline::released`], unless it has to wait for more input.
    pub fn release(&mut self, input_ended: bool) -> bool {
        let draining = input_ended || self.calm_needed == 0;
        while !self.is_due(draining) {
            if !self.judge_next(draining) {
                return false;
            }
        }
        let Some(first) = self.sorter.pop() else { return false };
        self.after_gap = self.finds_gap_before(&first);
        self.given_us = first.time_us.min(MAX_TIME_US).max(self.given_us);
        self.restamped = first.restamped || self.given_us != first.time_us;
        let is_empty = self.unjudged.is_empty() && self.sorter.first_us().is_none();
        let has_clock = self.clock_us.is_some_and(|clock_us| clock_us > CaptureTime::ZERO);
        self.passing = is_empty && self.calm_needed == 0 && has_clock && self.given_us == self.now_us();
        if self.passing {
            (self.unjudged, self.sorter) = Default::default();
        }
        self.released = first;
        true
    }

    fn finds_gap_before(&mut self, frame: &Held) -> bool {
        let is_unsortable = frame.time_us + SMALL_STEP_US < self.given_us;
        self.unsortable = if is_unsortable { self.unsortable.saturating_add(1) } else { 0 };
        let silence_us = if self.given_us == CaptureTime::ZERO {
            Micros::ZERO
        } else {
            frame.time_us.saturating_since(self.given_us)
        };
        let is_seam_gap = frame.seam == Seam::Header
            && frame.position > FRAMES_BEFORE_SEAM_GAP
            && silence_us > SMALL_STEP_US.max(SEAM_GAP_FACTOR * self.usual_silence_us());
        // One late frame is a stray. Several mean that the clock stepped, or that their order is lost.
        let is_gap = frame.after_gap || is_seam_gap || self.unsortable == 2;
        if !is_gap {
            self.silences.add(silence_us, frame.time_us);
        }
        is_gap
    }

    fn is_due(&self, draining: bool) -> bool {
        self.sorter.first_us().is_some_and(|first_us| {
            self.now_us().saturating_since(first_us) >= self.patience.sort_window_us
                || self.sorter.bytes() > self.sorting.max_bytes
                || (draining && self.unjudged.is_empty())
        })
    }

    #[inline(always)]
    pub fn released(&self) -> Frame<'_> {
        Frame { time_us: self.given_us, ..self.released.frame() }
    }

    fn now_us(&self) -> CaptureTime {
        self.clock_us.unwrap_or(CaptureTime::ZERO) + self.shift_us
    }

    /// Gives the oldest unjudged frame its time and moves it to the sorter, if enough is known.
    fn judge_next(&mut self, draining: bool) -> bool {
        let Some(front) = self.unjudged.front() else { return false };
        let doubted = match self.clock_us {
            Some(clock_us) if front.time_us + JUMP_US < clock_us => self.patience.sorts(),
            Some(clock_us) => front.time_us > clock_us + self.patience.doubted_jump_us,
            None => self.patience.sorts(),
        };
        let may_have_stepped = !doubted && self.may_have_stepped(front);
        if (doubted || may_have_stepped) && !draining && self.unjudged.len() <= self.patience.witnesses {
            return false;
        }
        let has_stepped = may_have_stepped && self.has_stepped();
        let Some(mut frame) = self.unjudged.pop_front() else { return false };
        if has_stepped {
            (self.floor_us, frame.after_gap) = (self.clock_us.unwrap_or(CaptureTime::ZERO), true);
        }
        if frame.restamped || (doubted && self.is_outvoted(frame.time_us)) {
            frame.time_us = self.clock_us.or_else(|| self.witnesses().min()).unwrap_or(CaptureTime::ZERO);
            frame.restamped = true;
        } else {
            self.follow_clock(&mut frame);
        }
        frame.time_us += self.shift_us;
        self.sorter.push(frame);
        true
    }

    fn may_have_stepped(&self, frame: &Held) -> bool {
        self.patience.sorts()
            && frame.seam == Seam::None
            && frame.position >= self.next_step_check
            && self
                .clock_us
                .is_some_and(|clock_us| frame.time_us + SMALL_STEP_US < clock_us && clock_us > self.floor_us)
            && self.sorter.newest().next().is_some_and(|newest| newest.position + 1 == frame.position)
    }

    /// Whether the oldest unjudged frame is early because the clock stepped back, and not out of order.
    fn has_stepped(&mut self) -> bool {
        self.next_step_check = self.position;
        let after = self.unjudged.iter().take(self.patience.witnesses).filter(|frame| !frame.restamped);
        let after = after.map(|held| Frame { time_us: held.time_us + self.shift_us, ..held.frame() });
        is_in_true_order(self.sorter.newest().take(COMPARED_FRAMES).map(Held::frame), after)
    }

    fn witnesses(&self) -> impl Iterator<Item = CaptureTime> {
        let next = self.unjudged.iter().take(self.patience.witnesses);
        next.filter(|frame| !frame.restamped).map(|frame| frame.time_us)
    }

    /// Whether the following frames mostly return to where the clock was, and do not go on from `stamp_us`.
    fn is_outvoted(&self, stamp_us: CaptureTime) -> bool {
        if stamp_us == CaptureTime::ZERO && self.clock_us.is_none() {
            let next = self.unjudged.front();
            return next.is_none_or(|next| next.restamped || next.time_us > NEAR_ZERO_US);
        }
        let near_clock_us = self.clock_us.unwrap_or(CaptureTime::ZERO).saturating_sub(JUMP_US);
        let votes = |range: Range<CaptureTime>| self.witnesses().filter(|us| range.contains(us)).count();
        if stamp_us < near_clock_us {
            votes(near_clock_us..CaptureTime::MAX) > votes(CaptureTime::ZERO..near_clock_us)
        } else {
            let near_stamp_us = stamp_us.saturating_sub(JUMP_US);
            votes(near_clock_us..near_stamp_us) > votes(near_stamp_us..CaptureTime::MAX)
        }
    }

    /// Moves the clock to a believed timestamp.
    fn follow_clock(&mut self, frame: &mut Held) {
        let stamp_us = frame.time_us;
        let first_stamp_us = *self.first_stamp_us.get_or_insert(stamp_us);
        let (clock_us, now_us, shift_us) = (self.clock_us.unwrap_or(stamp_us), self.now_us(), self.shift_us);
        self.clock_us = Some(clock_us.max(stamp_us));
        if stamp_us + JUMP_US < clock_us {
            // Time goes on from where it was, so the intervals after the step stay true.
            (self.earlier_shift_us, self.shift_us) =
                (shift_us, now_us.min(MAX_TIME_US).max(stamp_us) - stamp_us);
            (self.clock_us, self.floor_us, frame.after_gap) = (Some(stamp_us), CaptureTime::ZERO, true);
            self.has_restarted |= frame.seam == Seam::Header || stamp_us.abs_diff(first_stamp_us) < JUMP_US;
        } else if stamp_us > clock_us + JUMP_US {
            // If the clock has caught up again, the shift is no longer needed.
            let fits = |&shift_us: &Micros| stamp_us + shift_us + JUMP_US >= now_us;
            self.shift_us = [Micros::ZERO, self.earlier_shift_us]
                .into_iter()
                .find(fits)
                .unwrap_or(shift_us)
                .min(shift_us);
        }
        frame.after_gap |= self.shift_us != shift_us;
        frame.restamped = self.shift_us != shift_us || stamp_us < self.floor_us;
        frame.time_us = stamp_us.max(self.floor_us);
    }
}
