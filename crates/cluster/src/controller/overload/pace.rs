//! How fast the committed position has lately moved, in seconds of capture time for each second that passed.

use std::collections::VecDeque;

use crosstap_timing::{CaptureTime, Micros, SteadyTime};

use super::LASTING;

/// The moments at which the position moved. It moves a batch at a time, so readings in between would only add noise.
#[derive(Default)]
pub struct CommitPace(VecDeque<Advance>);

#[derive(Clone, Copy)]
pub struct Advance {
    pub at: SteadyTime,
    /// Of the slowest node.
    pub position: CaptureTime,
    /// Of all that run.
    pub mean: CaptureTime,
    /// What all taps had captured beyond the slowest node.
    pub backlog: Micros,
    /// All open connections, the half-open included, for each established one.
    pub open_per_established: f64,
}

impl Advance {
    pub fn gain_of_slowest(&self, later: &Advance) -> Micros {
        later.position - self.position
    }

    /// Nodes that race ahead send more copies, and so slow the others down until they have caught up. That is no lack of
    /// capacity, so the better of the two positions counts.
    pub fn gain_of_cluster(&self, later: &Advance) -> Micros {
        self.gain_of_slowest(later).max(later.mean.saturating_since(self.mean))
    }
}

impl CommitPace {
    pub fn add(&mut self, advance: Advance) {
        self.0.push_back(advance);
        while self.0.get(1).is_some_and(|second| advance.at - second.at >= LASTING) {
            self.0.pop_front();
        }
    }

    /// The speeds in so many equal `parts` of the last `span`, from the lowest to the highest. `None` unless all that
    /// time is known, and the position has moved in each part.
    pub fn speeds(
        &self,
        span: Micros,
        parts: u64,
        gain: fn(&Advance, &Advance) -> Micros,
    ) -> Option<Vec<f64>> {
        let speed = |part| {
            let (from, to) = (self.before(span * (part + 1) / parts)?, self.before(span * part / parts)?);
            (to.at > from.at).then(|| gain(from, to).share_of(to.at - from.at))
        };
        let mut speeds: Vec<_> = (0..parts).map(speed).collect::<Option<_>>()?;
        speeds.sort_by(f64::total_cmp);
        Some(speeds)
    }

    /// The slowest node's speed from where it stood at `time`. `None` if it has not moved since.
    pub fn speed_since(&self, time: SteadyTime) -> Option<f64> {
        let (from, to) = (self.0.iter().rfind(|advance| advance.at <= time)?, self.0.back()?);
        (to.at > from.at).then(|| from.gain_of_slowest(to).share_of(to.at - from.at))
    }

    /// The backlogs in the last `span`, if all that time is known.
    pub fn backlogs(&self, span: Micros) -> Option<impl Iterator<Item = Micros>> {
        Some(self.within(span)?.map(|advance| advance.backlog))
    }

    /// The highest in the last `span`, as a multiple of the lowest that is known.
    pub fn rise_in_open_per_established(&self, span: Micros) -> Option<f64> {
        let ratio = |advance: &Advance| advance.open_per_established;
        Some(self.within(span)?.map(ratio).reduce(f64::max)? / self.0.iter().map(ratio).reduce(f64::min)?)
    }

    fn within(&self, span: Micros) -> Option<impl Iterator<Item = &Advance>> {
        let first = self.before(span)?;
        Some(self.0.iter().filter(|advance| advance.at >= first.at))
    }

    /// How much further behind than at its best the position has stayed for all of the last `span`.
    pub fn slip(&self, span: Micros) -> Micros {
        let Some((first, recent)) = self.0.front().zip(self.before(span)) else { return Micros::ZERO };
        let least_lost = |since: SteadyTime| {
            let advances = self.0.iter().filter(|advance| advance.at >= since);
            advances
                .map(|advance| {
                    (advance.at - first.at).signed() - (advance.position - first.position).signed()
                })
                .min()
                .unwrap_or_default()
        };
        least_lost(recent.at).abs_diff(least_lost(first.at))
    }

    /// The latest advance that came at least so long before the last.
    fn before(&self, age: Micros) -> Option<&Advance> {
        let last = self.0.back()?;
        self.0.iter().rfind(|advance| last.at - advance.at >= age)
    }
}
