//! How fast the committed position has lately moved, in seconds of capture time for each second that passed.

use std::collections::VecDeque;

use crosstap_timing::{CaptureTime, Micros, SteadyTime};

use super::LASTING_US;

/// The moments at which the position moved. It moves a batch at a time, so readings in between would only add noise.
#[derive(Default)]
pub struct Pace(VecDeque<Advance>);

#[derive(Clone, Copy)]
pub struct Advance {
    pub at: SteadyTime,
    /// Of the slowest node.
    pub position_us: CaptureTime,
    /// Of all that run.
    pub mean_us: CaptureTime,
    /// What all taps had captured beyond the slowest node.
    pub backlog_us: Micros,
}

impl Advance {
    pub fn gain_of_slowest_us(&self, later: &Advance) -> Micros {
        later.position_us - self.position_us
    }

    /// Nodes that race ahead send more copies, and so slow the others down until they have caught up. That is no lack of
    /// capacity, so the better of the two positions counts.
    pub fn gain_of_cluster_us(&self, later: &Advance) -> Micros {
        self.gain_of_slowest_us(later).max(later.mean_us.saturating_since(self.mean_us))
    }
}

impl Pace {
    pub fn add(&mut self, advance: Advance) {
        self.0.push_back(advance);
        while self.0.get(1).is_some_and(|second| advance.at - second.at >= LASTING_US) {
            self.0.pop_front();
        }
    }

    /// The speeds in so many equal `parts` of the last `span_us`, from the lowest to the highest. `None` unless all that
    /// time is known, and the position has moved in each part.
    pub fn speeds(
        &self,
        span_us: Micros,
        parts: u64,
        gain_us: fn(&Advance, &Advance) -> Micros,
    ) -> Option<Vec<f64>> {
        let speed = |part| {
            let (from, to) =
                (self.before(span_us * (part + 1) / parts)?, self.before(span_us * part / parts)?);
            (to.at > from.at).then(|| gain_us(from, to).share_of(to.at - from.at))
        };
        let mut speeds: Vec<_> = (0..parts).map(speed).collect::<Option<_>>()?;
        speeds.sort_by(f64::total_cmp);
        Some(speeds)
    }

    /// The backlogs in the last `span_us`, if all that time is known.
    pub fn backlogs_us(&self, span_us: Micros) -> Option<impl Iterator<Item = Micros>> {
        let first = self.before(span_us)?;
        Some(self.0.iter().filter(|advance| advance.at >= first.at).map(|advance| advance.backlog_us))
    }

    /// How much further behind than at its best the position has stayed for all of the last `span_us`.
    pub fn slip_us(&self, span_us: Micros) -> Micros {
        let Some((first, recent)) = self.0.front().zip(self.before(span_us)) else { return Micros::ZERO };
        let least_lost_us = |since: SteadyTime| {
            let advances = self.0.iter().filter(|advance| advance.at >= since);
            advances
                .map(|advance| {
                    (advance.at - first.at).signed() - (advance.position_us - first.position_us).signed()
                })
                .min()
                .unwrap_or_default()
        };
        least_lost_us(recent.at).abs_diff(least_lost_us(first.at))
    }

    /// The latest advance that came at least so long before the last.
    fn before(&self, age_us: Micros) -> Option<&Advance> {
        let last = self.0.back()?;
        self.0.iter().rfind(|advance| last.at - advance.at >= age_us)
    }
}
