//! Turns a capture's timestamps into a time that never decreases.
//!
//! Frames in order pass straight through. Around any disorder they are copied and held: first in a
//! queue, where later frames tell a stray timestamp from a real silence, then in a sorter.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_packet::Frame;

use crate::sorter::{Held, Sorter};

/// Frames up to this far out of order are sorted. A longer step, either way, is a jump.
const JUMP_US: u64 = 1_000_000;
/// The most that the sorter holds. Frames that are later than this allows get a stand-in time.
const MAX_HELD_BYTES: usize = 8 << 20;
/// Frames are held until this many in a row were in order: after a jump, and after a small step back.
const CALM_AFTER_JUMP: u32 = 1024;
const CALM_AFTER_DISORDER: u32 = 65_536;
/// The end of pcap's range, in 2106. No shift carries a time past it.
pub(crate) const MAX_TIME_US: u64 = (1 << 32) * 1_000_000;

/// How long a frame may wait for later ones.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    sort_window_us: u64,
    /// A frame this far ahead of the one before is doubted until `witnesses` later frames have voted.
    doubted_jump_us: u64,
    witnesses: usize,
}

impl Patience {
    pub const FILE: Patience = Patience { sort_window_us: JUMP_US, doubted_jump_us: JUMP_US, witnesses: 64 };
    /// The next frame may be long in coming, so only a wild timestamp makes a frame wait for it.
    pub const PIPE: Patience = Patience { sort_window_us: 0, doubted_jump_us: 3600 * JUMP_US, witnesses: 1 };

    fn sorts(&self) -> bool {
        self.sort_window_us > 0
    }
}

pub(crate) struct Timeline {
    patience: Patience,
    /// The latest believed timestamp since the clock last stepped back.
    clock_us: Option<u64>,
    /// What is added to timestamps since the clock stepped back, and what was before that step.
    shift_us: u64,
    earlier_shift_us: u64,
    /// The timestamp of the frame last taken in, and the time of the frame last given out.
    taken_us: u64,
    given_us: u64,
    restamped: bool,
    /// Nothing is held. Only `given_us` is kept up to date, and the clock is `shift_us` behind it.
    passing: bool,
    calm_needed: u32,
    position: u64,
    unjudged: VecDeque<Held>,
    sorter: Sorter,
    released: Held,
}

impl Timeline {
    pub fn new(patience: Patience) -> Timeline {
        Timeline {
            patience,
            clock_us: None,
            shift_us: 0,
            earlier_shift_us: 0,
            taken_us: 0,
            given_us: 0,
            restamped: false,
            passing: false,
            calm_needed: CALM_AFTER_JUMP,
            position: 0,
            unjudged: VecDeque::new(),
            sorter: Sorter::default(),
            released: Held::default(),
        }
    }

    /// Whether the frame last given out has a stand-in time.
    #[inline]
    pub fn restamped(&self) -> bool {
        self.restamped
    }

    pub fn shift_us(&self) -> u64 {
        self.shift_us
    }

    /// The time of a frame that follows the last one closely, while none is held. Any other frame
    /// must go through [`Timeline::hold`].
    #[inline(always)]
    pub fn pass(&mut self, stamp_us: Option<u64>) -> Option<u64> {
        let stamp_us = stamp_us?;
        let time_us = stamp_us + self.shift_us;
        if !self.passing || time_us.wrapping_sub(self.given_us) > JUMP_US || time_us > MAX_TIME_US {
            return None;
        }
        (self.given_us, self.restamped) = (time_us, false);
        Some(time_us)
    }

    pub fn hold(&mut self, stamp_us: Option<u64>, link_type: u16, wire_len: u32, bytes: &[u8]) {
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
        self.taken_us = now_us;
        self.position += 1;
        let mut data = std::mem::take(&mut self.released.data);
        bytes.clone_into(&mut data);
        let (position, restamped) = (self.position, stamp_us.is_none());
        self.unjudged.push_back(Held { time_us: now_us, position, restamped, link_type, wire_len, data });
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
        self.given_us = first.time_us.min(MAX_TIME_US).max(self.given_us);
        self.restamped = first.restamped || self.given_us != first.time_us;
        let is_empty = self.unjudged.is_empty() && self.sorter.first_us().is_none();
        self.passing =
            is_empty && self.calm_needed == 0 && self.clock_us.is_some() && self.given_us == self.now_us();
        if self.passing {
            (self.unjudged, self.sorter) = Default::default();
        }
        self.released = first;
        true
    }

    fn is_due(&self, draining: bool) -> bool {
        self.sorter.first_us().is_some_and(|first_us| {
            self.now_us().saturating_sub(first_us) >= self.patience.sort_window_us
                || self.sorter.bytes() > MAX_HELD_BYTES
                || (draining && self.unjudged.is_empty())
        })
    }

    #[inline(always)]
    pub fn released(&self) -> Frame<'_> {
        let Held { link_type, wire_len, ref data, .. } = self.released;
        Frame { time_us: self.given_us, link_type, wire_len, data }
    }

    fn now_us(&self) -> u64 {
        self.clock_us.unwrap_or(0) + self.shift_us
    }

    /// Gives the oldest unjudged frame its time and moves it to the sorter, if enough is known.
    fn judge_next(&mut self, draining: bool) -> bool {
        let Some(front) = self.unjudged.front() else { return false };
        let doubted = match self.clock_us {
            Some(clock_us) if front.time_us + JUMP_US < clock_us => self.patience.sorts(),
            Some(clock_us) => front.time_us > clock_us + self.patience.doubted_jump_us,
            None => self.patience.sorts(),
        };
        if doubted && !draining && self.unjudged.len() <= self.patience.witnesses {
            return false;
        }
        let Some(mut frame) = self.unjudged.pop_front() else { return false };
        if frame.restamped || (doubted && self.is_outvoted(frame.time_us)) {
            frame.time_us = self.clock_us.or_else(|| self.witnesses().min()).unwrap_or(0);
            frame.restamped = true;
        } else {
            frame.restamped = self.follow_clock(frame.time_us);
        }
        frame.time_us += self.shift_us;
        self.sorter.push(frame);
        true
    }

    fn witnesses(&self) -> impl Iterator<Item = u64> {
        let next = self.unjudged.iter().take(self.patience.witnesses);
        next.filter(|frame| !frame.restamped).map(|frame| frame.time_us)
    }

    /// Whether the following frames mostly return to where the clock was, and do not go on from `stamp_us`.
    fn is_outvoted(&self, stamp_us: u64) -> bool {
        let near_clock_us = self.clock_us.unwrap_or(0).saturating_sub(JUMP_US);
        let votes = |range: Range<u64>| self.witnesses().filter(|us| range.contains(us)).count();
        if stamp_us < near_clock_us {
            votes(near_clock_us..u64::MAX) > votes(0..near_clock_us)
        } else {
            let near_stamp_us = stamp_us.saturating_sub(JUMP_US);
            votes(near_clock_us..near_stamp_us) > votes(near_stamp_us..u64::MAX)
        }
    }

    /// Moves the clock to a believed timestamp. Returns whether that changed the shift.
    fn follow_clock(&mut self, stamp_us: u64) -> bool {
        let (clock_us, now_us, shift_us) = (self.clock_us.unwrap_or(stamp_us), self.now_us(), self.shift_us);
        self.clock_us = Some(clock_us.max(stamp_us));
        if stamp_us + JUMP_US < clock_us {
            // Time goes on from where it was, so the intervals after the step stay true.
            (self.earlier_shift_us, self.shift_us) =
                (shift_us, now_us.min(MAX_TIME_US).max(stamp_us) - stamp_us);
            self.clock_us = Some(stamp_us);
        } else if stamp_us > clock_us + JUMP_US {
            // If the clock has caught up again, the shift is no longer needed.
            let fits = |shift_us: &u64| stamp_us + shift_us + JUMP_US >= now_us;
            self.shift_us =
                [0, self.earlier_shift_us].into_iter().find(fits).unwrap_or(shift_us).min(shift_us);
        }
        self.shift_us != shift_us
    }
}
