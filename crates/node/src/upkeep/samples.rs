//! Which samples of the taps' health the leader leaves in the sink.

use crosstap_export::TapHealth;
use crosstap_export::layout::{MINUTE_US, minute_of};

/// The taps' health at one capture time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample {
    pub time_us: u64,
    pub taps: Vec<TapHealth>,
}

impl Sample {
    /// A minute's very start is kept for openings, and the microsecond after it for a [`beginning`](Self::beginning).
    pub fn before(committed_us: u64, taps: Vec<TapHealth>) -> Sample {
        let start_us = minute_of(committed_us - 1) * MINUTE_US;
        Sample { time_us: (committed_us - 1).clamp(start_us + 2, start_us + MINUTE_US - 1), taps }
    }

    /// What to write of this sample, given the one written last.
    pub fn news(&self, last: Option<&Sample>) -> Vec<Sample> {
        let Some(last) = last else { return vec![self.clone()] };
        if last.time_us == self.time_us {
            // A tap that is waited for holds the time still, while its lag grows.
            let has_grown = self.taps.iter().zip(&last.taps).any(|(now, last)| now.lag_us > last.lag_us);
            return has_grown.then(|| self.clone()).into_iter().collect();
        }
        // With the totals that it began with, a minute needs no earlier one, which may be removed.
        let start_us = self.time_us - self.time_us % MINUTE_US;
        let is_just_before = (start_us.saturating_sub(TapHealth::REACH_US)..start_us).contains(&last.time_us);
        let opening = is_just_before.then(|| last.edited(start_us, |tap| tap.lag_us = None));
        opening.into_iter().chain([self.clone()]).collect()
    }

    /// Says that a new cluster's totals began at zero: as `first_minute` opened or, if it has no minute to itself, just
    /// before this sample.
    pub fn beginning(&self, first_minute: Option<u64>) -> Sample {
        self.edited(first_minute.map_or(self.time_us - 1, |minute| minute * MINUTE_US), |tap| {
            (tap.lag_us, tap.gap_us, tap.retired) = (None, 0, false);
        })
    }

    fn edited(&self, time_us: u64, edit: impl Fn(&mut TapHealth)) -> Sample {
        let mut taps = self.taps.clone();
        taps.iter_mut().for_each(edit);
        Sample { time_us, taps }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    fn sample(second: u64, lag_us: u64, gap_us: u64) -> Sample {
        let tap = TapHealth { lag_us: Some(lag_us), gap_us, ..TapHealth::default() };
        Sample::before(second * SECOND, vec![tap])
    }

    fn news(last: &Sample, now: &Sample) -> Vec<(u64, Option<u64>, u64)> {
        let news = now.news(Some(last)).into_iter();
        news.map(|sample| (sample.time_us, sample.taps[0].lag_us, sample.taps[0].gap_us)).collect()
    }

    #[test]
    fn a_growing_lag_is_written_while_the_time_stands_still_and_an_idle_cluster_writes_nothing() {
        let last = sample(70, 9 * SECOND, 4);
        assert_eq!(news(&last, &sample(70, 19 * SECOND, 5)), [(last.time_us, Some(19 * SECOND), 5)]);
        assert_eq!(news(&last, &last), []);
    }

    #[test]
    fn a_minute_opens_with_the_totals_from_just_before_it() {
        let now = sample(126, 0, 9);
        let own = (now.time_us, Some(0), 9);
        assert_eq!(news(&sample(116, 0, 4), &now), [(120 * SECOND, None, 4), own]);
        assert_eq!(news(&sample(122, 0, 4), &now), [own]);
        assert_eq!(news(&sample(30, 0, 4), &now), [own], "the gaps may be those of the minute between");
    }
}
