//! Decides how far a live pipe has come while it gives no frame. Its link may be quiet, or its frames held up.

use crosstap_timing::SECOND;

/// How long a capture tool may buffer a frame. libpcap hands frames over at least once a second.
pub(super) const PIPE_DELAY_US: u64 = 2 * SECOND;
/// Rounds that are this far apart show that the agent did not run. Its reader then gets `CATCH_UP_US` to find
/// what waits in the pipe.
const ASLEEP_US: u64 = SECOND / 2;
const CATCH_UP_US: u64 = SECOND;
/// What the nodes are asked to allow for those two.
const SOURCE_DELAY_US: u64 = PIPE_DELAY_US + CATCH_UP_US;
/// Frames are regular once they have come for `REGULAR_US` with no pause longer than `PAUSE_US`.
const PAUSE_US: u64 = 5 * SECOND;
const REGULAR_US: u64 = 30 * SECOND;
/// After a longer pause that takes `UNUSUAL` times the pause, up to `REGULAR_AT_LAST_US`, since the traffic may
/// come in bursts.
const UNUSUAL: u64 = 10;
const REGULAR_AT_LAST_US: u64 = 600 * SECOND;

#[derive(Debug, PartialEq)]
pub(super) enum Progress {
    /// The agent has only just woken, and knows nothing.
    Unknown,
    /// Every frame before this time has come.
    Reached(u64),
    /// Frames from before this time may be on their way, but can be waited for no longer.
    Overdue(u64),
}

/// All times are the wall clock's.
pub(super) struct PipePace {
    step_us: u64,
    pub max_lag_us: u64,
    round_us: u64,
    /// The latest round that came after a sleep.
    woke_us: u64,
    /// The latest round that had a frame.
    heard_us: u64,
    has_frame: bool,
    /// The last frame's stamp, or zero.
    frame_us: u64,
    /// The oldest stamp since [`was_held_up`](Self::was_held_up) was last asked.
    oldest_us: u64,
    regular_from_us: u64,
    longest_pause_us: u64,
}

impl PipePace {
    pub fn new(step_us: u64, max_lag_us: u64, now_us: u64) -> PipePace {
        PipePace {
            step_us,
            max_lag_us,
            round_us: now_us,
            woke_us: 0,
            heard_us: 0,
            has_frame: false,
            frame_us: 0,
            oldest_us: u64::MAX,
            regular_from_us: u64::MAX,
            longest_pause_us: 0,
        }
    }

    /// Takes every frame, be it TCP or not.
    #[inline]
    pub fn handle_frame(&mut self, time_us: u64) {
        let pause_us = if self.frame_us == 0 { 0 } else { time_us.abs_diff(self.frame_us) };
        if self.frame_us == 0 || pause_us > PAUSE_US {
            self.regular_from_us = time_us + (UNUSUAL * pause_us).clamp(REGULAR_US, REGULAR_AT_LAST_US);
            self.longest_pause_us = 0;
        } else {
            self.longest_pause_us = self.longest_pause_us.max(pause_us);
        }
        (self.frame_us, self.has_frame) = (time_us, true);
        self.oldest_us = self.oldest_us.min(time_us);
    }

    /// Whether a frame since the last call came too late. The tool's own buffer may then have overflowed, at any
    /// time until now, and it need not say so.
    pub fn was_held_up(&mut self, now_us: u64, max_skew_us: u64) -> bool {
        std::mem::replace(&mut self.oldest_us, u64::MAX) < now_us.saturating_sub(PIPE_DELAY_US + max_skew_us)
    }

    /// Whether the pipe's frames ended no more than a usual pause after this time.
    pub fn ended_near(&self, time_us: u64) -> bool {
        self.frame_us <= time_us + PAUSE_US
    }

    /// Whether a long silence would be out of character.
    pub fn is_regular(&self) -> bool {
        self.regular_from_us <= self.frame_us
    }

    /// Call it many times a second. The silence of a tap that `is_busy` is left to the rule for dark mirrors.
    pub fn handle_round(&mut self, now_us: u64, is_busy: bool) -> Progress {
        if std::mem::replace(&mut self.round_us, now_us).abs_diff(now_us) > ASLEEP_US {
            self.woke_us = now_us;
        }
        if std::mem::take(&mut self.has_frame) {
            self.heard_us = now_us;
            return Progress::Reached(self.frame_us);
        }
        if now_us.abs_diff(self.woke_us) < CATCH_UP_US {
            return Progress::Unknown;
        }
        let due_us = now_us - PIPE_DELAY_US;
        let awaited_us = if now_us.abs_diff(self.heard_us) < PIPE_DELAY_US {
            // It may be in the middle of a backlog.
            self.frame_us
        } else if self.is_regular() && !is_busy {
            // The last frame's batch must leave, or the cluster might give the tap up and refuse it.
            self.frame_us + (2 * self.longest_pause_us).saturating_sub(PIPE_DELAY_US).max(self.step_us)
        } else {
            due_us
        };
        if awaited_us < due_us && self.frame_us + self.max_lag_us < now_us {
            Progress::Overdue(due_us)
        } else {
            Progress::Reached(awaited_us.min(due_us))
        }
    }

    /// A busy pipe's watermark follows its frames, so it asks only for the latest one's age. More would put off the
    /// give-up if its link is too narrow.
    pub fn source_delay_us(&self, now_us: u64, is_busy: bool) -> u64 {
        if is_busy { now_us.saturating_sub(self.frame_us).min(SOURCE_DELAY_US) } else { SOURCE_DELAY_US }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use crosstap_timing::MILLISECOND;

    use super::Progress::*;
    use super::*;

    fn us(ms: u64) -> u64 {
        1_800_000_000 * SECOND + ms * MILLISECOND
    }

    /// Rounds with a frame at every multiple of `every_ms`. Returns what the last one said.
    fn run(pace: &mut PipePace, span_ms: Range<u64>, every_ms: u64) -> Progress {
        let round = |ms: u64| {
            if ms.is_multiple_of(every_ms) {
                pace.handle_frame(us(ms));
            }
            pace.handle_round(us(ms), false)
        };
        span_ms.step_by(20).map(round).reduce(|_, later| later).unwrap()
    }

    fn silence(pace: &mut PipePace, span_ms: Range<u64>) -> Progress {
        run(pace, span_ms, u64::MAX)
    }

    fn after_frames(until_ms: u64, every_ms: u64) -> PipePace {
        let mut pace = PipePace::new(2 * SECOND, 24 * SECOND, us(0));
        run(&mut pace, 0..until_ms + 1, every_ms);
        pace
    }

    #[test]
    fn a_regular_pipe_that_falls_silent_is_waited_for_after_its_last_batch_and_then_has_a_gap() {
        for (every_ms, held_ms) in [(500, 42_000), (4000, 46_000)] {
            let pace = &mut after_frames(40_000, every_ms);
            assert_eq!(silence(pace, 40_020..64_001), Reached(us(held_ms)));
            assert_eq!(silence(pace, 64_020..64_021), Overdue(us(62_020)));
            assert_eq!(silence(pace, 64_040..900_001), Overdue(us(898_000)));
        }
    }

    #[test]
    fn a_pipes_usual_pauses_hold_nothing_up() {
        assert_eq!(silence(&mut after_frames(40_000, 4000), 40_020..43_981), Reached(us(41_980)));
    }

    #[test]
    fn a_pipe_with_rare_frames_or_bursts_is_quiet() {
        for (until_ms, every_ms) in [(60_000, 6000), (20_000, 100)] {
            let pace = &mut after_frames(until_ms, every_ms);
            assert_eq!(silence(pace, until_ms + 20..100_001), Reached(us(98_000)));
            run(pace, 100_020..160_000, 100);
            assert_eq!(silence(pace, 160_000..200_001), Reached(us(198_000)));
        }
    }

    #[test]
    fn a_busy_pipes_silence_goes_on_to_be_judged_as_darkness() {
        let pace = &mut after_frames(40_000, 20);
        silence(pace, 40_020..50_000);
        assert_eq!(pace.handle_round(us(50_000), true), Reached(us(48_000)));
    }

    #[test]
    fn an_agent_that_was_paused_does_not_pass_the_frames_that_wait_for_it() {
        let pace = &mut after_frames(1000, 1000);
        assert_eq!(silence(pace, 23_000..23_900), Unknown);
        pace.handle_frame(us(2000));
        assert_eq!(silence(pace, 23_900..25_000), Reached(us(2000)));
        assert_eq!(silence(pace, 25_000..27_001), Reached(us(25_000)));
    }

    #[test]
    fn a_backlog_shows_once_that_the_pipe_was_held_up_though_fresh_frames_follow_it() {
        let pace = &mut PipePace::new(2 * SECOND, 24 * SECOND, us(0));
        let mut is_late = |stamps_ms: &[u64], now_ms| {
            stamps_ms.iter().for_each(|&ms| pace.handle_frame(us(ms)));
            pace.was_held_up(us(now_ms), 250 * MILLISECOND)
        };
        assert!(!is_late(&[0, 1000], 2250) && !is_late(&[], 16_000));
        assert!(is_late(&[1500, 3000, 17_000], 17_000));
        assert!(!is_late(&[17_010], 17_020));
    }

    /// An open bug: see journal/bugs/held-up-pipe.md.
    #[test]
    #[should_panic(expected = "passed frames that were held up")]
    fn a_sparse_or_young_pipe_that_stalls_is_waited_for_or_has_a_gap() {
        let passes = [(60_000, 6000), (20_000, 100)].map(|(until_ms, every_ms)| {
            let progress = silence(&mut after_frames(until_ms, every_ms), until_ms + 20..until_ms + 40_000);
            matches!(progress, Reached(time_us) if time_us > us(until_ms + 30_000))
        });
        assert!(!passes.contains(&true), "the watermark passed frames that were held up");
    }

    #[test]
    fn a_quiet_pipes_agent_can_stall_for_nearly_max_lag() {
        let pace = &mut after_frames(0, 1000);
        let Reached(watermark_us) = silence(pace, 20..10_001) else { panic!("a quiet pipe goes on") };
        let excused_us = watermark_us + pace.source_delay_us(us(10_000), false);
        let woke_us = us(10_000) + pace.max_lag_us - SECOND;
        for now_us in (woke_us..).step_by(20_000) {
            assert!(now_us - excused_us <= pace.max_lag_us, "the tap is over max-lag behind when it wakes");
            if matches!(pace.handle_round(now_us, false), Reached(time_us) if time_us > us(20_000)) {
                break;
            }
        }
    }

    /// An open bug: see journal/bugs/drops-behind-a-backlog.md.
    #[test]
    #[should_panic(expected = "a stall within max-lag is a gap")]
    fn a_pipe_that_stalls_within_max_lag_and_drops_nothing_has_no_gap() {
        let pace = &mut after_frames(40_000, 500);
        pace.was_held_up(us(40_000), 250 * MILLISECOND);
        silence(pace, 40_020..50_000);
        (40_500..=50_000).step_by(500).for_each(|ms| pace.handle_frame(us(ms)));
        assert!(!pace.was_held_up(us(50_000), 250 * MILLISECOND), "a stall within max-lag is a gap");
    }

    #[test]
    fn frames_that_are_always_too_late_do_not_hold_the_watermark() {
        let pace = &mut PipePace::new(2 * SECOND, 24 * SECOND, us(3_600_000));
        pace.handle_frame(us(0));
        assert_eq!(silence(pace, 3_600_000..3_600_021), Overdue(us(3_598_020)));
    }

    #[test]
    fn of_pipes_with_fresh_frames_only_one_that_is_not_busy_asks_for_more_than_max_lag() {
        let pace = after_frames(40_000, 20);
        let delays_us = [true, false].map(|is_busy| pace.source_delay_us(us(40_000), is_busy));
        assert_eq!(delays_us, [0, PIPE_DELAY_US + CATCH_UP_US]);
    }

    #[test]
    fn a_busy_pipe_that_has_just_fallen_silent_can_stall_for_nearly_max_lag() {
        let mut pace = after_frames(0, 20);
        let rounds = (0..=6000).step_by(20).map(|ms| pace.handle_round(us(ms), true));
        let Some(Progress::Reached(watermark_us)) = rounds.last() else { panic!("it has no watermark") };
        let woke_us = us(6000) + pace.max_lag_us - SECOND;
        assert!(
            woke_us - (watermark_us + pace.source_delay_us(us(6000), true)) <= pace.max_lag_us,
            "the tap is over max-lag behind when it wakes"
        );
    }
}
