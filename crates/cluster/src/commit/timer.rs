//! When a node's changes are due for a commit.
//!
//! With live taps, that is as soon as the last batch of the interval is analysed. Waiting for a batch and waiting for
//! a commit are then the same time, and the commit's bytes cross the network while no slices do. Recorded traffic,
//! and a node that is behind, go by the clock.

use crosstap_timing::{SECOND, SteadyTime};

/// A takeover or a give-up has used up part of the records' deadline, so commits come more often for this long.
const HURRY_US: u64 = 3 * SECOND;
const HURRY_INTERVAL_US: u64 = SECOND / 2;

#[derive(Default)]
pub(crate) struct CommitTimer {
    started_at: Option<SteadyTime>,
    /// When the first change since then was reported.
    changed_at: Option<SteadyTime>,
    hurry_until: SteadyTime,
}

/// The settings, and in capture time how far the node's slowest shard has come.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub interval_us: u64,
    pub step_us: u64,
    pub committed_us: u64,
    pub analysed_us: u64,
    /// How far all live taps have come. `None` for recorded traffic.
    pub passed_us: Option<u64>,
}

impl CommitTimer {
    pub fn hurry(&mut self, now: SteadyTime) {
        self.hurry_until = now + HURRY_US;
    }

    pub fn handle_progress(&mut self, now: SteadyTime, has_changes: bool) {
        self.changed_at = has_changes.then(|| self.changed_at.unwrap_or(now));
    }

    pub fn handle_start(&mut self, now: SteadyTime) {
        (self.started_at, self.changed_at) = (Some(now), None);
    }

    pub fn is_due(&self, now: SteadyTime, pace: Pace) -> bool {
        let Pace { interval_us, step_us, committed_us, analysed_us, passed_us } = pace;
        let has_passed =
            |since: Option<SteadyTime>, wait_us| since.is_none_or(|since| now >= since + wait_us);
        let has_caught_up = passed_us.is_some_and(|passed_us| passed_us < analysed_us + step_us);
        let is_last_step = analysed_us > committed_us && analysed_us + step_us > committed_us + interval_us;
        // The interval tends to end while a batch is being analysed, which then gets some time to finish.
        let is_overdue = has_passed(self.started_at, interval_us)
            && has_passed(self.changed_at, step_us.min(interval_us) / 2);
        (has_caught_up && is_last_step)
            || is_overdue
            || (now < self.hurry_until && has_passed(self.started_at, HURRY_INTERVAL_US))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::MILLISECOND;

    /// The times of the commits in the first 7 s, after one at 0.1 s. Each batch arrives as it ends, and takes
    /// `work_ms` to analyse. All times are in milliseconds.
    fn commits_ms(step_ms: u64, work_ms: u64, passed_ms: impl Fn(u64) -> Option<u64>) -> Vec<u64> {
        let at = |ms| SteadyTime::from_micros(ms * MILLISECOND);
        let (mut timer, mut committed_ms, mut commits) = (CommitTimer::default(), 0, Vec::new());
        timer.handle_start(at(100));
        for now_ms in (100..7000).step_by(50) {
            let (line_ms, analysed_ms) =
                (now_ms / step_ms * step_ms, u64::saturating_sub(now_ms, work_ms) / step_ms * step_ms);
            let pace = Pace {
                interval_us: 2 * SECOND,
                step_us: step_ms * MILLISECOND,
                committed_us: committed_ms * MILLISECOND,
                analysed_us: analysed_ms * MILLISECOND,
                passed_us: passed_ms(line_ms).map(|ms| ms * MILLISECOND),
            };
            if line_ms > committed_ms {
                timer.handle_progress(at(now_ms), true);
                if timer.is_due(at(now_ms), pace) {
                    timer.handle_start(at(now_ms));
                    committed_ms = analysed_ms;
                    commits.push(now_ms);
                }
            }
        }
        commits
    }

    #[test]
    fn a_commit_follows_the_last_batch_of_its_interval() {
        assert_eq!(commits_ms(2000, 600, Some), [2600, 4600, 6600]);
        assert_eq!(commits_ms(1000, 50, Some), [2050, 4050, 6050]);
        assert_eq!(commits_ms(250, 50, Some), [2050, 4050, 6050]);
        assert_eq!(commits_ms(5000, 50, Some), [5050]);
    }

    #[test]
    fn shards_that_are_done_wait_a_second_at_most_for_a_slow_one() {
        assert_eq!(commits_ms(2000, 1500, Some), [3000, 3500, 5500]);
    }

    #[test]
    fn a_backlog_and_recorded_traffic_go_by_the_clock() {
        assert_eq!(commits_ms(2000, 50, |_| Some(60_000)), [3000, 5000]);
        assert_eq!(commits_ms(250, 0, |_| None), [2100, 4100, 6100]);
    }
}
