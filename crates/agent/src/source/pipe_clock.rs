//! Tells a pipe whose stamps come from a slow clock from one whose tool buffers them.
//!
//! A tool hands over all that it holds. So some of its frames are fresh, and none is older than its last delivery.

use crosstap_timing::{MILLISECOND, SECOND};

/// How long a frame that has been flushed may take to arrive.
const TRANSIT_US: u64 = 200 * MILLISECOND;
/// Rounds that are closer than this may have had pieces of one delivery.
const DELIVERY_US: u64 = 100 * MILLISECOND;
/// The clock is behind after so many signs over so much time, with no fresh frame among them. A backlog passes sooner.
const SIGNS: u32 = 3;
const LASTING_US: u64 = 5 * SECOND;

#[derive(Default)]
pub(super) struct PipeClock {
    /// The oldest and newest stamps of this round.
    stamps_us: Option<(u64, u64)>,
    /// When the last delivery came.
    delivered_us: u64,
    /// Deliveries since the last fresh frame that should have come with the one before.
    signs: u32,
    first_sign_us: u64,
    is_behind: bool,
}

impl PipeClock {
    #[inline]
    pub fn handle_frame(&mut self, time_us: u64) {
        let (oldest_us, newest_us) = self.stamps_us.unwrap_or((time_us, time_us));
        self.stamps_us = Some((oldest_us.min(time_us), newest_us.max(time_us)));
    }

    /// Whether the stamps are beyond `max-skew`, as far as can be told. Only a fresh frame ends that.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Call it many times a second, with the wall clock's time.
    pub fn handle_round(&mut self, now_us: u64, max_skew_us: u64) {
        let Some((oldest_us, newest_us)) = self.stamps_us.take() else { return };
        if now_us <= newest_us + max_skew_us + TRANSIT_US {
            *self = PipeClock { delivered_us: now_us, ..PipeClock::default() };
        } else if now_us.abs_diff(self.delivered_us) >= DELIVERY_US
            && oldest_us + max_skew_us < std::mem::replace(&mut self.delivered_us, now_us)
        {
            if self.signs == 0 {
                self.first_sign_us = now_us;
            }
            self.signs = self.signs.saturating_add(1);
            self.is_behind |= self.signs >= SIGNS && now_us >= self.first_sign_us + LASTING_US;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn us(ms: u64) -> u64 {
        1_800_000_000 * SECOND + ms * MILLISECOND
    }

    /// The first and last time in a minute at which the clock is behind. `arrival_ms` says when a stamp comes.
    fn behind_ms(every_ms: usize, arrival_ms: impl Fn(u64) -> u64) -> Option<(u64, u64)> {
        let (mut clock, mut stamps_ms) = (PipeClock::default(), (300..).step_by(every_ms).peekable());
        let behind_ms = Vec::from_iter((0..=60_000).step_by(20).filter(|&now_ms| {
            while let Some(ms) = stamps_ms.next_if(|&ms| arrival_ms(ms) <= now_ms) {
                clock.handle_frame(us(ms));
            }
            clock.handle_round(us(now_ms), 250 * MILLISECOND);
            clock.is_behind()
        }));
        Some((*behind_ms.first()?, *behind_ms.last()?))
    }

    #[test]
    fn a_slow_clock_is_found_in_seconds_whether_or_not_its_tool_buffers() {
        for (slow_ms, flush_ms) in [(500, 1), (1500, 1), (2200, 1), (600, 250), (600, 1000)] {
            for every_ms in [1, 100] {
                let found = behind_ms(every_ms, |ms| (ms + slow_ms).next_multiple_of(flush_ms));
                assert!(matches!(found, Some((..9000, 60_000))), "{slow_ms} ms slow: {found:?}");
            }
        }
    }

    #[test]
    fn a_clock_that_is_set_right_is_trusted_again() {
        let found = behind_ms(10, |ms| if ms < 19_000 { ms + 1000 } else { ms });
        assert!(matches!(found, Some((_, 19_900..=20_000))), "{found:?}");
    }

    #[test]
    fn a_true_clock_is_trusted_behind_buffers_distance_and_backlogs() {
        for every_ms in [1, 70, 500, 1000, 1010, 7000] {
            for (flush_ms, transit_ms) in [(1, 0), (1, 400), (250, 150), (1000, 0), (1000, 150), (2000, 0)] {
                let found = behind_ms(every_ms, |ms| ms.next_multiple_of(flush_ms) + transit_ms);
                assert_eq!(found, None, "every {every_ms} ms, flushed every {flush_ms}");
            }
            let catching_up = |ms: u64| ms.max(ms / 10_000 * 10_000 + 1800 + ms % 10_000 / 2);
            assert_eq!(behind_ms(every_ms, catching_up), None);
        }
    }

    /// An open bug: see journal/bugs/pipe-with-a-slow-clock.md.
    #[test]
    #[should_panic(expected = "the slow clock passes for a buffer")]
    fn a_slow_clock_behind_a_sparse_pipe_is_found() {
        assert!(behind_ms(1000, |ms| ms + 700).is_some(), "the slow clock passes for a buffer");
    }

    /// When a buffer of 36 frames is full. A tool that does not flush passes on only those.
    fn filled_ms(stamp_ms: u64, every_ms: u64) -> u64 {
        300 + (stamp_ms - 300 + 1).next_multiple_of(36 * every_ms)
    }

    /// So no rule finds the slow clock within the 18 s for which records wait, and trusts the true one.
    #[test]
    fn a_true_and_a_slow_clock_can_give_the_same_frames_at_the_same_times_behind_a_tool_that_does_not_flush()
    {
        let arrival_ms = |slow_ms: u64| move |ms: u64| (filled_ms(ms, 28) + slow_ms).next_multiple_of(1000);
        assert!((300..25_000).step_by(28).all(|ms| arrival_ms(0)(ms) == arrival_ms(500)(ms)));
        assert!(matches!(behind_ms(28, arrival_ms(500)), Some((..9000, _))));
    }

    /// Also open. The tool gets a block of frames each second.
    #[test]
    #[should_panic(expected = "the buffer passes for a slow clock")]
    fn a_true_clock_is_trusted_behind_a_tool_that_does_not_flush() {
        let behind =
            |every_ms: u64| behind_ms(every_ms as usize, |ms| filled_ms(ms, every_ms).next_multiple_of(1000));
        assert_eq!((10..30).find_map(behind), None, "the buffer passes for a slow clock");
    }
}
