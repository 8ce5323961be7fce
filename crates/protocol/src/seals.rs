//! When a live tap sealed each of its batches. Deadlines run from then, whether or not any node was listening.
//!
//! The tap and each node keep the list on their own steady clocks, and ages travel between them. No wall clock is read.

use std::ops::RangeInclusive;

use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SteadyTime};
use serde::{Deserialize, Serialize};

/// Beyond this many, neighbours are merged. They make the first heartbeat on a link 6 KB long.
pub const SEALS_KEPT: usize = 256;

/// One batch, or a run of them that were all sealed equally long after their ends. It begins where the one before ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    /// The ends of the first and the last batch, in capture time.
    pub ends: RangeInclusive<CaptureTime>,
    /// How long ago the last was sealed.
    pub age: Micros,
}

#[derive(Default)]
pub struct Seals {
    runs: Vec<SealRun>,
}

struct SealRun {
    first: CaptureTime,
    last: CaptureTime,
    /// On the steady clock, which may have started later.
    sealed_us: i128,
}

impl SealRun {
    fn lag_us(&self) -> i128 {
        self.sealed_us - i128::from(self.last.as_micros())
    }

    /// Of the batch that ends at `end`.
    fn age(&self, end: CaptureTime, now: SteadyTime) -> Micros {
        let sealed_us = self.lag_us() + i128::from(end.clamp(self.first, self.last).as_micros());
        Micros::from_micros((i128::from(now.as_micros()) - sealed_us).clamp(0, u64::MAX.into()) as u64)
    }
}

impl Seals {
    /// The end of the first batch.
    pub fn first_end(&self) -> Option<CaptureTime> {
        self.runs.first().map(|run| run.first)
    }

    /// The end of the last batch.
    pub fn end(&self) -> CaptureTime {
        self.runs.last().map_or(CaptureTime::ZERO, |run| run.last)
    }

    /// What is known already stays as it is.
    pub fn add(&mut self, Seal { ends, age }: Seal, now: SteadyTime) {
        let (first, last) = ends.into_inner();
        if last <= self.end() {
            return;
        }
        let sealed_us = i128::from(now.as_micros()) - i128::from(age.as_micros());
        self.runs.push(SealRun { first: first.min(last), last, sealed_us });
        if self.runs.len() > SEALS_KEPT {
            // The older a batch is, the less its error matters, so that old stalls do not crowd out new ones.
            let cost = |&index: &usize| {
                let (run, next) = (&self.runs[index], &self.runs[index + 1]);
                (run.lag_us().abs_diff(next.lag_us()) << 32) / u128::from((last - run.last).as_micros())
            };
            let index = (0..SEALS_KEPT).min_by_key(cost).expect("some are kept");
            self.runs[index].first = self.runs.remove(index).first;
        }
    }

    /// Adds batches from before the first, which are taken to have been sealed as long after their ends as the last one.
    pub fn add_earlier(&mut self, ends: RangeInclusive<CaptureTime>) {
        let (first, last) = ends.into_inner();
        let Some(lag_us) = self.runs.last().map(SealRun::lag_us) else { return };
        self.runs.drain(..self.index_after(last));
        self.runs.insert(0, SealRun { first, last, sealed_us: lag_us + i128::from(last.as_micros()) });
        self.runs.iter_mut().skip(1).for_each(|run| run.first = run.first.max(last + MICROSECOND));
    }

    /// How long ago the batch was sealed that has the time `seen`, whose grid step ends at `step_end`.
    pub fn age(&self, seen: CaptureTime, step_end: CaptureTime, now: SteadyTime) -> Option<Micros> {
        self.runs.get(self.index_after(seen)).map(|run| run.age(step_end, now))
    }

    /// The batches that end after `from`, up to `until`.
    pub fn between(&self, from: CaptureTime, until: CaptureTime, now: SteadyTime) -> Vec<Seal> {
        let runs = self.runs[self.index_after(from)..].iter();
        runs.take_while(|run| from < until && run.first <= until)
            .map(|run| {
                let last = run.last.min(until);
                Seal { ends: run.first..=last, age: run.age(last, now) }
            })
            .collect()
    }

    pub fn forget_after(&mut self, capture: CaptureTime) {
        self.runs.truncate(self.index_after(capture));
    }

    fn index_after(&self, capture: CaptureTime) -> usize {
        self.runs.partition_point(|run| run.last <= capture)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::{MILLISECOND, SECOND};

    use super::*;

    fn at(second: u64) -> SteadyTime {
        SteadyTime::from_secs(second)
    }

    #[test]
    fn a_node_that_has_just_started_learns_of_a_stall_an_hour_ago_among_many_older_ones() {
        // For a day the tap stalls for 40 s in every two hours. Otherwise its lag varies by 20 ms.
        let sealed = |end_s: u64| {
            let stalled_s = (3640u64.saturating_sub(end_s % 7200)).min(41) % 41;
            (end_s + stalled_s) * SECOND + end_s * 7919 % 20 * MILLISECOND * u64::from(stalled_s == 0)
        };
        let (mut tap, mut node) = (Seals::default(), Seals::default());
        for end_s in (2..=86_400).step_by(2) {
            let seal = Seal {
                ends: CaptureTime::from_secs(end_s)..=CaptureTime::from_secs(end_s),
                age: Micros::ZERO,
            };
            tap.add(seal, SteadyTime::ZERO + sealed(end_s));
        }
        let told = tap.between(CaptureTime::ZERO, CaptureTime::MAX, at(86_401));
        assert_eq!(told.len(), SEALS_KEPT);
        told.into_iter().for_each(|seal| node.add(seal, at(1)));
        for end_s in (80_000..=86_400).step_by(2) {
            let age = node
                .age(CaptureTime::from_secs(end_s) - MICROSECOND, CaptureTime::from_secs(end_s), at(1))
                .unwrap();
            assert!(age.abs_diff(86_401 * SECOND - sealed(end_s)) < 20 * MILLISECOND, "{end_s}");
        }
        assert_eq!(node.age(CaptureTime::from_secs(86_400), CaptureTime::from_secs(86_402), at(1)), None);
    }

    #[test]
    fn all_steps_of_one_long_batch_were_sealed_together() {
        let mut seals = Seals::default();
        seals.add(Seal { ends: CaptureTime::from_secs(50)..=CaptureTime::from_secs(50), age: SECOND }, at(9));
        assert_eq!(seals.age(CaptureTime::from_secs(1), CaptureTime::from_secs(2), at(10)), Some(2 * SECOND));
    }
}
