//! Which samples of the taps' health the leader leaves in the sink.

use crosstap_export::TapHealth;
use crosstap_export::layout::minute_start;
use crosstap_timing::{CaptureTime, MICROSECOND, MINUTE, Micros};

/// The taps' health at one capture time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample {
    pub time_us: CaptureTime,
    pub taps: Vec<TapHealth>,
}

impl Sample {
    /// A minute's very start is kept for openings, and the microsecond after it for a [`beginning`](Self::beginning).
    pub fn before(committed_us: CaptureTime, taps: Vec<TapHealth>) -> Sample {
        let start_us = (committed_us - MICROSECOND).floor(MINUTE);
        Sample {
            time_us: (committed_us - MICROSECOND)
                .clamp(start_us + 2 * MICROSECOND, start_us + MINUTE - MICROSECOND),
            taps,
        }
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
        let start_us = self.time_us.floor(MINUTE);
        let is_just_before = (start_us.saturating_sub(TapHealth::REACH_US)..start_us).contains(&last.time_us);
        let opening = is_just_before.then(|| last.edited(start_us, |tap| tap.lag_us = None));
        opening.into_iter().chain([self.clone()]).collect()
    }

    /// Says that a new cluster's totals began at zero: as `first_minute` opened or, if it has no minute to itself, just
    /// before this sample.
    pub fn beginning(&self, first_minute: Option<u64>) -> Sample {
        self.edited(first_minute.map_or(self.time_us - MICROSECOND, minute_start), |tap| {
            (tap.lag_us, tap.gap_us, tap.retired) = (None, Micros::ZERO, false);
        })
    }

    fn edited(&self, time_us: CaptureTime, edit: impl Fn(&mut TapHealth)) -> Sample {
        let mut taps = self.taps.clone();
        taps.iter_mut().for_each(edit);
        Sample { time_us, taps }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::SECOND;

    use super::*;

    const GAP_US: Micros = Micros::from_micros(4);

    fn sample(second: u64, lag_us: Micros, gap_us: Micros) -> Sample {
        let tap = TapHealth { lag_us: Some(lag_us), gap_us, ..TapHealth::default() };
        Sample::before(CaptureTime::from_secs(second), vec![tap])
    }

    fn news(last: &Sample, now: &Sample) -> Vec<(CaptureTime, Option<Micros>, Micros)> {
        let news = now.news(Some(last)).into_iter();
        news.map(|sample| (sample.time_us, sample.taps[0].lag_us, sample.taps[0].gap_us)).collect()
    }

    #[test]
    fn a_growing_lag_is_written_while_the_time_stands_still_and_an_idle_cluster_writes_nothing() {
        let last = sample(70, 9 * SECOND, GAP_US);
        assert_eq!(
            news(&last, &sample(70, 19 * SECOND, 5 * MICROSECOND)),
            [(last.time_us, Some(19 * SECOND), 5 * MICROSECOND)]
        );
        assert_eq!(news(&last, &last), []);
    }

    #[test]
    fn a_minute_opens_with_the_totals_from_just_before_it() {
        let now = sample(126, Micros::ZERO, 9 * MICROSECOND);
        let own = (now.time_us, Some(Micros::ZERO), 9 * MICROSECOND);
        assert_eq!(news(&sample(116, Micros::ZERO, GAP_US), &now), [(minute_start(2), None, GAP_US), own]);
        assert_eq!(news(&sample(122, Micros::ZERO, GAP_US), &now), [own]);
        assert_eq!(
            news(&sample(30, Micros::ZERO, GAP_US), &now),
            [own],
            "the gaps may be those of the minute between"
        );
    }
}
