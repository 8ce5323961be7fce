//! Which samples of the taps' health the leader leaves in the sink.

use crosstap_export::TapHealth;
use crosstap_export::layout::minute_start;
use crosstap_timing::{CaptureTime, MICROSECOND, MINUTE, Micros};

/// The taps' health at one capture time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SampledTaps {
    pub time: CaptureTime,
    pub taps: Vec<TapHealth>,
}

impl SampledTaps {
    /// A minute's very start is kept for openings, and the microsecond after it for a [`beginning`](Self::beginning).
    pub fn before(committed: CaptureTime, taps: Vec<TapHealth>) -> SampledTaps {
        let start = (committed - MICROSECOND).floor(MINUTE);
        SampledTaps {
            time: (committed - MICROSECOND).clamp(start + 2 * MICROSECOND, start + MINUTE - MICROSECOND),
            taps,
        }
    }

    /// What to write of this sample, given the one written last.
    pub fn news(&self, last: Option<&SampledTaps>) -> Vec<SampledTaps> {
        let Some(last) = last else { return vec![self.clone()] };
        if last.time == self.time {
            // A tap that is waited for holds the time still, while its lag grows.
            let has_grown = self.taps.iter().zip(&last.taps).any(|(now, last)| now.lag > last.lag);
            return has_grown.then(|| self.clone()).into_iter().collect();
        }
        // With the totals that it began with, a minute needs no earlier one, which may be removed.
        let start = self.time.floor(MINUTE);
        let is_just_before = (start.saturating_sub(TapHealth::REACH)..start).contains(&last.time);
        let opening = is_just_before.then(|| last.edited(start, |tap| tap.lag = None));
        opening.into_iter().chain([self.clone()]).collect()
    }

    /// Says that a new cluster's totals began at zero: as `first_minute` opened or, if it has no minute to itself, just
    /// before this sample.
    pub fn beginning(&self, first_minute: Option<u64>) -> SampledTaps {
        self.edited(first_minute.map_or(self.time - MICROSECOND, minute_start), |tap| {
            (tap.lag, tap.gap, tap.retired) = (None, Micros::ZERO, false);
        })
    }

    fn edited(&self, time: CaptureTime, edit: impl Fn(&mut TapHealth)) -> SampledTaps {
        let mut taps = self.taps.clone();
        taps.iter_mut().for_each(edit);
        SampledTaps { time, taps }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::SECOND;

    use super::*;

    const GAP: Micros = Micros::from_micros(4);

    fn sample(second: u64, lag: Micros, gap: Micros) -> SampledTaps {
        let tap = TapHealth { lag: Some(lag), gap, ..TapHealth::default() };
        SampledTaps::before(CaptureTime::from_secs(second), vec![tap])
    }

    fn news(last: &SampledTaps, now: &SampledTaps) -> Vec<(CaptureTime, Option<Micros>, Micros)> {
        let news = now.news(Some(last)).into_iter();
        news.map(|sample| (sample.time, sample.taps[0].lag, sample.taps[0].gap)).collect()
    }

    #[test]
    fn a_growing_lag_is_written_while_the_time_stands_still_and_an_idle_cluster_writes_nothing() {
        let last = sample(70, 9 * SECOND, GAP);
        assert_eq!(
            news(&last, &sample(70, 19 * SECOND, 5 * MICROSECOND)),
            [(last.time, Some(19 * SECOND), 5 * MICROSECOND)]
        );
        assert_eq!(news(&last, &last), []);
    }

    #[test]
    fn a_minute_opens_with_the_totals_from_just_before_it() {
        let now = sample(126, Micros::ZERO, 9 * MICROSECOND);
        let own = (now.time, Some(Micros::ZERO), 9 * MICROSECOND);
        assert_eq!(news(&sample(116, Micros::ZERO, GAP), &now), [(minute_start(2), None, GAP), own]);
        assert_eq!(news(&sample(122, Micros::ZERO, GAP), &now), [own]);
        assert_eq!(
            news(&sample(30, Micros::ZERO, GAP), &now),
            [own],
            "the gaps may be those of the minute between"
        );
    }
}
