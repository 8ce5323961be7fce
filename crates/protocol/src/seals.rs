//! When a live tap sealed each of its batches. Deadlines run from then, whether or not any node was listening.
//!
//! The tap and each node keep the list on their own steady clocks, and ages travel between them. No wall clock is read.

use std::ops::RangeInclusive;

use crosstap_timing::{CaptureTime, Micros, SteadyTime};
use serde::{Deserialize, Serialize};

/// Beyond this many, neighbours are merged. They make the first heartbeat on a link 6 KB long.
pub const SEALS_KEPT: usize = 256;

/// One batch, or a run of them that were all sealed equally long after their ends. It begins where the one before ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    /// The ends of the first and the last batch, in capture time.
    pub ends_us: RangeInclusive<CaptureTime>,
    /// How long ago the last was sealed.
    pub age_us: Micros,
}

#[derive(Default)]
pub struct Seals {
    runs: Vec<Run>,
}

struct Run {
    first_us: CaptureTime,
    last_us: CaptureTime,
    /// On the steady clock, which may have started later.
    sealed_us: i128,
}

impl Run {
    fn lag_us(&self) -> i128 {
        self.sealed_us - i128::from(self.last_us.as_micros())
    }

    /// Of the batch that ends at `end_us`.
    fn age_us(&self, end_us: CaptureTime, now: SteadyTime) -> Micros {
        let sealed_us = self.lag_us() + i128::from(end_us.clamp(self.first_us, self.last_us).as_micros());
        Micros::from_micros((i128::from(now.as_micros()) - sealed_us).clamp(0, u64::MAX.into()) as u64)
    }
}

impl Seals {
    /// The end of the last batch.
    pub fn end_us(&self) -> CaptureTime {
        self.runs.last().map_or(CaptureTime::ZERO, |run| run.last_us)
    }

    /// What is known already stays as it is.
    pub fn add(&mut self, Seal { ends_us, age_us }: Seal, now: SteadyTime) {
        let (first_us, last_us) = ends_us.into_inner();
        if last_us <= self.end_us() {
            return;
        }
        let sealed_us = i128::from(now.as_micros()) - i128::from(age_us.as_micros());
        self.runs.push(Run { first_us: first_us.min(last_us), last_us, sealed_us });
        if self.runs.len() > SEALS_KEPT {
            // The older a batch is, the less its error matters, so that old stalls do not crowd out new ones.
            let cost = |&index: &usize| {
                let (run, next) = (&self.runs[index], &self.runs[index + 1]);
                (run.lag_us().abs_diff(next.lag_us()) << 32) / u128::from((last_us - run.last_us).as_micros())
            };
            let index = (0..SEALS_KEPT).min_by_key(cost).expect("some are kept");
            self.runs[index].first_us = self.runs.remove(index).first_us;
        }
    }

    /// How long ago the batch was sealed that has the time `seen_us`, whose grid step ends at `step_end_us`.
    pub fn age_us(&self, seen_us: CaptureTime, step_end_us: CaptureTime, now: SteadyTime) -> Option<Micros> {
        self.runs.get(self.index_after(seen_us)).map(|run| run.age_us(step_end_us, now))
    }

    /// The batches that end after `from_us`, up to `until_us`.
    pub fn between(&self, from_us: CaptureTime, until_us: CaptureTime, now: SteadyTime) -> Vec<Seal> {
        let runs = self.runs[self.index_after(from_us)..].iter();
        runs.take_while(|run| from_us < until_us && run.first_us <= until_us)
            .map(|run| {
                let last_us = run.last_us.min(until_us);
                Seal { ends_us: run.first_us..=last_us, age_us: run.age_us(last_us, now) }
            })
            .collect()
    }

    pub fn forget_after(&mut self, capture_us: CaptureTime) {
        self.runs.truncate(self.index_after(capture_us));
    }

    fn index_after(&self, capture_us: CaptureTime) -> usize {
        self.runs.partition_point(|run| run.last_us <= capture_us)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::{MICROSECOND, MILLISECOND, SECOND};

    use super::*;

    fn at(second: u64) -> SteadyTime {
        SteadyTime::from_secs(second)
    }

    #[test]
    fn a_node_that_has_just_started_learns_of_a_stall_an_hour_ago_among_many_older_ones() {
        // For a day the tap stalls for 40 s in every two hours. Otherwise its lag varies by 20 ms.
        let sealed_us = |end_s: u64| {
            let stalled_s = (3640u64.saturating_sub(end_s % 7200)).min(41) % 41;
            (end_s + stalled_s) * SECOND + end_s * 7919 % 20 * MILLISECOND * u64::from(stalled_s == 0)
        };
        let (mut tap, mut node) = (Seals::default(), Seals::default());
        for end_s in (2..=86_400).step_by(2) {
            let seal = Seal {
                ends_us: CaptureTime::from_secs(end_s)..=CaptureTime::from_secs(end_s),
                age_us: Micros::ZERO,
            };
            tap.add(seal, SteadyTime::ZERO + sealed_us(end_s));
        }
        let told = tap.between(CaptureTime::ZERO, CaptureTime::MAX, at(86_401));
        assert_eq!(told.len(), SEALS_KEPT);
        told.into_iter().for_each(|seal| node.add(seal, at(1)));
        for end_s in (80_000..=86_400).step_by(2) {
            let age_us = node
                .age_us(CaptureTime::from_secs(end_s) - MICROSECOND, CaptureTime::from_secs(end_s), at(1))
                .unwrap();
            assert!(age_us.abs_diff(86_401 * SECOND - sealed_us(end_s)) < 20 * MILLISECOND, "{end_s}");
        }
        assert_eq!(node.age_us(CaptureTime::from_secs(86_400), CaptureTime::from_secs(86_402), at(1)), None);
    }

    #[test]
    fn all_steps_of_one_long_batch_were_sealed_together() {
        let mut seals = Seals::default();
        seals.add(
            Seal { ends_us: CaptureTime::from_secs(50)..=CaptureTime::from_secs(50), age_us: SECOND },
            at(9),
        );
        assert_eq!(
            seals.age_us(CaptureTime::from_secs(1), CaptureTime::from_secs(2), at(10)),
            Some(2 * SECOND)
        );
    }
}
