//! How long the reader sleeps between rounds. poll(2) cannot tell it: a ring stays readable while the reader holds a slot.
//!
//! A round costs some 80 µs however few frames it has: a wake-up with cold caches, and questions to the kernel about the
//! interface. So a slow tap has long rounds. If its memory would not hold a sudden flood meanwhile, it sleeps in *naps*.

use std::time::{Duration, Instant};

const SHORTEST: Duration = Duration::from_millis(5);
const LONGEST: Duration = Duration::from_millis(40);
/// A round of so many frames takes over ten times that fixed cost.
const ROUND_FRAMES: u32 = 10_000;
/// The frames that a full 100 Gb/s brings in a second.
const FLOOD_FRAMES: f64 = 16e6;
/// A flood may fill this share of the memory before the reader wakes.
const FLOODED_SHARE: f64 = 0.1;

pub(super) struct Pace {
    nap: Duration,
    next: Duration,
    began: Instant,
    /// From the start of the round before to that of the present one.
    elapsed: Duration,
}

impl Pace {
    /// For memory that holds about so many frames.
    pub fn new(frames: usize) -> Pace {
        let nap =
            Duration::from_secs_f64(FLOODED_SHARE * frames as f64 / FLOOD_FRAMES).clamp(SHORTEST, LONGEST);
        Pace { nap, next: SHORTEST, began: Instant::now(), elapsed: Duration::ZERO }
    }

    /// `new_frames` tells about how many have come since the last round, if the capture has a cheap way to know.
    pub fn begin_round(&mut self, has_backlog: bool, new_frames: impl Fn() -> Option<usize>) {
        let mut left =
            if has_backlog { Duration::ZERO } else { self.next.saturating_sub(self.began.elapsed()) };
        while !left.is_zero() {
            std::thread::sleep(left.min(self.nap));
            left = left.saturating_sub(self.nap);
            if new_frames().is_none_or(|frames| frames > ROUND_FRAMES as usize) {
                break;
            }
        }
        let before = std::mem::replace(&mut self.began, Instant::now());
        self.elapsed = self.began - before;
    }

    /// The round has given so many frames.
    pub fn end_round(&mut self, frames: usize) {
        self.next = (self.elapsed * ROUND_FRAMES / frames.max(1) as u32).clamp(SHORTEST, LONGEST);
    }
}
