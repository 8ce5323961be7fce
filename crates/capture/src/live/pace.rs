//! How long the reader sleeps between rounds. poll(2) cannot tell it: a ring stays readable while the reader holds a slot.
//!
//! A round costs some 200 µs however few frames it has: a wake-up with cold caches, and questions to the kernel about the
//! interface. So a slow tap has long rounds, if a sudden flood would wake it, or its memory would hold that meanwhile.

use std::time::{Duration, Instant};

const SHORTEST: Duration = Duration::from_millis(5);
const LONGEST: Duration = Duration::from_millis(100);
/// A round of so many frames takes over ten times that fixed cost.
const ROUND_FRAMES: u32 = 30_000;
/// The frames that a full 100 Gb/s brings in a second.
const FLOOD_FRAMES: f64 = 16e6;
/// A flood may fill this share of the memory before the reader wakes.
pub(super) const FLOODED_SHARE: f64 = 0.1;
/// One thread takes so many frames a second with ease.
const EASY_FRAMES: f64 = 3.2e6;

pub(super) struct Pace {
    longest: Duration,
    next: Duration,
    began: Instant,
    /// From the start of the round before to that of the present one.
    elapsed: Duration,
    has_slept: bool,
}

impl Pace {
    /// For rings with so many slots, or else for a capture that a flood wakes.
    pub fn new(slots: Option<usize>) -> Pace {
        let flooded = |slots| Duration::from_secs_f64(FLOODED_SHARE * slots as f64 / FLOOD_FRAMES);
        let longest = slots.map_or(LONGEST, flooded).clamp(SHORTEST, LONGEST);
        Pace { longest, next: SHORTEST, began: Instant::now(), elapsed: Duration::ZERO, has_slept: true }
    }

    pub fn begin_round(&mut self, has_backlog: bool, sleep: impl FnOnce(Duration)) {
        let left = self.next.saturating_sub(self.began.elapsed());
        self.has_slept = !(has_backlog || left.is_zero());
        if self.has_slept {
            sleep(left);
        }
        let before = std::mem::replace(&mut self.began, Instant::now());
        self.elapsed = self.began - before;
    }

    /// The round has given so many frames. Returns whether they come fast, or the reader is behind.
    pub fn end_round(&mut self, frames: usize) -> bool {
        self.next = (self.elapsed * ROUND_FRAMES / frames.max(1) as u32).clamp(SHORTEST, self.longest);
        !self.has_slept || frames as f64 > EASY_FRAMES * self.elapsed.as_secs_f64()
    }
}
