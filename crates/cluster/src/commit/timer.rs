//! When a node's changes are due for a commit.
//!
//! With live taps, that is as soon as its slowest shard has analysed the last batch of an interval. Waiting for a batch
//! and waiting for a commit are then the same time. A backlog is committed as fast as it is analysed, and so is the time that
//! a takeover or a give-up sets free. Changes that this leaves waiting, as all of a recording's do, are due once an interval.

use crosstap_timing::{CaptureTime, DEFAULT_COMMIT_INTERVAL, Micros, SteadyTime};

pub(crate) struct CommitTimer {
    interval: Micros,
    step: Micros,
    /// The position of the slowest shard.
    analysed: CaptureTime,
    /// Where that was at the last cut, or where a shard that has been loaded since began.
    cut: CaptureTime,
    started_at: Option<SteadyTime>,
    /// When the first change since then was reported.
    changed_at: Option<SteadyTime>,
    is_hastened: bool,
}

impl CommitTimer {
    pub fn new(interval: Micros, step: Micros) -> CommitTimer {
        CommitTimer {
            interval,
            step,
            analysed: CaptureTime::ZERO,
            cut: CaptureTime::ZERO,
            started_at: None,
            changed_at: None,
            is_hastened: false,
        }
    }

    pub fn handle_progress(&mut self, now: SteadyTime, analysed: CaptureTime, has_changes: bool) {
        self.cut = if has_changes { self.cut.min(analysed) } else { analysed };
        self.analysed = analysed;
        self.changed_at = has_changes.then(|| self.changed_at.unwrap_or(now));
    }

    pub fn handle_start(&mut self, now: SteadyTime) {
        (self.started_at, self.changed_at, self.is_hastened) = (Some(now), None, false);
        self.cut = self.analysed;
    }

    /// The next commit waits no longer than it would by default.
    pub fn hasten(&mut self) {
        self.is_hastened = true;
    }

    pub fn is_due(&self, now: SteadyTime, is_live: impl FnOnce() -> bool) -> bool {
        let CommitTimer { interval, step, analysed, cut, started_at, changed_at, is_hastened } = *self;
        let interval = if is_hastened { interval.min(DEFAULT_COMMIT_INTERVAL) } else { interval };
        let Some(changed_at) = changed_at else { return false };
        let is_last_step = analysed > cut && analysed + step > cut + interval;
        // The interval tends to end while a batch is being analysed, which then gets some time to finish.
        let is_overdue = started_at.is_none_or(|started_at| now >= started_at + interval)
            && now >= changed_at + step.min(interval) / 2;
        is_overdue || (is_last_step && is_live())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::{MILLISECOND, SECOND};

    /// The times of the commits in the first 7 s, after one at 0.1 s. `positions` gives those of the slowest shard and the
    /// quickest at each time. All are in milliseconds.
    fn commits_ms(step_ms: u64, is_live: bool, positions: impl Fn(u64) -> [u64; 2]) -> Vec<u64> {
        let at = SteadyTime::from_millis;
        let mut timer = CommitTimer::new(2 * SECOND, step_ms * MILLISECOND);
        let mut committed = [0; 2];
        timer.handle_start(at(100));
        let commits = |&now_ms: &u64| {
            let positions = positions(now_ms);
            // A shard that has just been loaded has no changes.
            committed[0] = positions[0].min(committed[0]);
            timer.handle_progress(at(now_ms), CaptureTime::from_millis(positions[0]), positions != committed);
            let is_due = timer.is_due(at(now_ms), || is_live);
            if is_due {
                timer.handle_start(at(now_ms));

                committed = positions;
            }
            is_due
        };
        (100..7000).step_by(50).filter(commits).collect()
    }

    /// Each batch arrives as it ends, and takes `work_ms` to analyse.
    fn punctual_ms(step_ms: u64, work_ms: u64, is_live: bool) -> Vec<u64> {
        let positions =
            |now_ms: u64| [now_ms.saturating_sub(work_ms), now_ms].map(|ms| ms / step_ms * step_ms);
        commits_ms(step_ms, is_live, positions)
    }

    #[test]
    fn a_commit_follows_the_last_batch_of_its_interval() {
        assert_eq!(punctual_ms(2000, 600, true), [2600, 4600, 6600]);
        assert_eq!(punctual_ms(1000, 50, true), [2050, 4050, 6050]);
        assert_eq!(punctual_ms(250, 50, true), [2050, 4050, 6050]);
        assert_eq!(punctual_ms(5000, 50, true), [5050]);
    }

    #[test]
    fn shards_that_are_done_wait_a_second_at_most_for_a_slow_one() {
        assert_eq!(punctual_ms(2000, 1500, true), [3000, 3500, 5500]);
    }

    #[test]
    fn a_backlog_is_committed_as_fast_as_it_is_analysed() {
        let positions = |now_ms: u64| [(now_ms / 500).min(3) * 2000; 2];
        assert_eq!(commits_ms(2000, true, positions), [500, 1000, 1500]);
    }

    #[test]
    fn a_shard_that_was_taken_over_is_committed_as_soon_as_it_has_reached_the_others() {
        let positions = |now_ms| match now_ms {
            ..2000 => [0, 0],
            2200..2400 => [0, 2000],
            _ => [2000, 2000],
        };
        assert_eq!(commits_ms(2000, true, positions), [2000, 2400]);
    }

    #[test]
    fn recorded_traffic_is_committed_once_an_interval() {
        assert_eq!(punctual_ms(250, 0, false), [2100, 4100, 6100]);
    }
}
