//! How many steps the workers may take while the node waits for a tap, and catches up afterwards.
//!
//! They can analyse a backlog far faster than the links can carry its commits. TCP knows no priorities, so the copies and
//! uploads of the records that are due would then wait among those of all later ones, and Raft's messages would be lost.
//! So the analysis runs only a little ahead of what has reached the sink. `journal/21-nodes-on-one-machine.md` has the runs.

use std::collections::VecDeque;

use crosstap_protocol::ids::CommitId;
use crosstap_timing::{MICROSECOND, Micros, SteadyTime};

/// One commit interval is analysed while the last one's output travels.
const INTERVALS_AHEAD: u64 = 2;
/// However slow the sink is, the analysis may run this much as fast as the traffic. Half-full links must carry that
/// with a site's nodes gone, and with early records on top.
const LEAST_PACE_PERCENT: u64 = 125;

/// Steps are counted as in [`Effort`](crate::worker::Effort).
pub(crate) struct Ration {
    step: Micros,
    /// The capture time that one commit is meant to cover.
    interval: Micros,
    /// The commits that are on their way to the sink, oldest first, each with the steps that were taken before its own, and
    /// when it began.
    undelivered: VecDeque<(CommitId, u64, SteadyTime)>,
    /// How long the last one took to get there.
    delivery: Micros,
    /// The steps that had been taken when the latest commit began.
    cut: u64,
    /// The limit in force, and up to when the least pace has been added to it.
    limit: Option<(u64, SteadyTime)>,
}

impl Ration {
    pub fn new(interval: Micros, step: Micros) -> Ration {
        Ration {
            step,
            interval: interval.max(step),
            undelivered: VecDeque::new(),
            delivery: Micros::ZERO,
            cut: 0,
            limit: None,
        }
    }

    pub fn handle_start(&mut self, commit: CommitId, steps: u64, now: SteadyTime) {
        self.undelivered.push_back((commit, std::mem::replace(&mut self.cut, steps), now));
    }

    pub fn forget_delivered(&mut self, now: SteadyTime, is_on_its_way: impl Fn(CommitId) -> bool) {
        while let Some((.., began_at)) = self.undelivered.pop_front_if(|(commit, ..)| !is_on_its_way(*commit))
        {
            self.delivery = now - began_at;
        }
    }

    /// How long the limit now makes a batch take, as a share of its length.
    pub fn batch_percent(&self, now: SteadyTime) -> u64 {
        let oldest = self.undelivered.front().map_or(Micros::ZERO, |&(.., began_at)| now - began_at);
        (100 * self.delivery.max(oldest) / (INTERVALS_AHEAD * self.interval))
            .min(100 * 100 / LEAST_PACE_PERCENT)
    }

    pub fn limit(&self) -> Option<u64> {
        self.limit.map(|(steps, _)| steps)
    }

    pub fn lift(&mut self) {
        (self.limit, self.delivery) = (None, Micros::ZERO);
        self.undelivered.clear();
    }

    /// Sets the limit or raises it, for workers that have taken so many `steps` with so many `shards`.
    pub fn renew(&mut self, now: SteadyTime, steps: u64, shards: u64) {
        let window = (INTERVALS_AHEAD * shards * self.interval).div_ceil(self.step);
        let per_step = (self.step * 100 / (LEAST_PACE_PERCENT * shards.max(1))).max(MICROSECOND);
        let (limit, paced_until) = self.limit.unwrap_or((steps + window, now));
        let paced = (now - paced_until) / per_step;
        let delivered = self.undelivered.front().map_or(steps, |&(_, earlier, _)| earlier);
        let limit = (limit + paced).max(delivered + window).min(steps + window);
        self.limit = Some((limit, paced_until + paced * per_step));
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::ids::NodeId;
    use crosstap_timing::SECOND;

    use super::*;

    #[test]
    fn the_limit_follows_what_has_reached_the_sink_or_else_the_clock_and_nothing_is_saved_up() {
        let ration = &mut Ration::new(2 * SECOND, 2 * SECOND);
        let limit = |ration: &mut Ration, second, steps| {
            ration.renew(SteadyTime::from_secs(second), steps, 10);
            ration.limit().unwrap()
        };
        assert_eq!([limit(ration, 0, 0), limit(ration, 20, 0)], [20, 20]);
        for sequence in [1, 2] {
            ration.handle_start(
                CommitId { node: NodeId(0), epoch: 1, sequence },
                10 * sequence,
                SteadyTime::from_secs(19),
            );
        }
        assert_eq!(limit(ration, 20, 20), 20);
        ration.forget_delivered(SteadyTime::from_secs(20), |commit| commit.sequence == 2);
        assert_eq!(
            [20, 21, 30].map(|second| ration.batch_percent(SteadyTime::from_secs(second))),
            [25, 50, 80]
        );
        assert_eq!([limit(ration, 20, 20), limit(ration, 22, 30)], [30, 42]);
    }
}
