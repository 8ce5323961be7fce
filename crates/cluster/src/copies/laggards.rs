//! Which nodes keep being slow to store this node's copies, because of their disks or the way to them.
//!
//! Commits go around such a node, so it makes nothing late until another is taken away.

use std::collections::BTreeMap;

use crosstap_protocol::ids::NodeId;
use crosstap_timing::{Micros, SteadyTime};

use super::replicate::{SLOW_DISK, SlowDisks};

/// How soon a disk is tried again and found slow, once it is no longer the last choice.
const RETRIED_WITHIN: Micros = Micros::from_secs(10);

/// For each node, the first and the latest time in [`SlowDisks`] of a run without a quick spell.
#[derive(Default)]
pub(crate) struct Laggards(BTreeMap<NodeId, (SteadyTime, SteadyTime)>);

impl Laggards {
    /// A node that `is_spared` gets no copies while others can take them, so it cannot show that it has recovered.
    pub fn note(&mut self, slow_disks: &SlowDisks, is_spared: impl Fn(NodeId) -> bool, now: SteadyTime) {
        let spared = self.at(now).into_iter().filter(|&node| is_spared(node));
        let spared = SlowDisks::from_iter(spared.map(|node| (node, now + SLOW_DISK)));
        for (&node, &until) in slow_disks.iter().chain(&spared) {
            let (first, latest) = self.0.entry(node).or_insert((until, until));
            if until > *latest + SLOW_DISK + RETRIED_WITHIN {
                *first = until;
            }
            *latest = until.max(*latest);
        }
    }

    /// One hiccup or restart does not count: these were slow again after they had been spared.
    pub fn at(&self, now: SteadyTime) -> Vec<NodeId> {
        let lags =
            |&(first, latest): &(_, SteadyTime)| latest >= first + SLOW_DISK && now < latest + RETRIED_WITHIN;
        self.0.iter().filter(|(_, run)| lags(run)).map(|(&node, _)| node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_lags_from_its_second_slow_spell_in_a_row_until_it_has_been_quick() {
        let mut laggards = Laggards::default();
        let lagging = (0..200).filter(|&second| {
            let now = SteadyTime::from_secs(second);
            if [0, 1, 2, 60, 81, 104, 150].contains(&second) {
                laggards.note(&SlowDisks::from([(NodeId(1), now + SLOW_DISK)]), |_| false, now);
            }
            laggards.at(now) == [NodeId(1)]
        });
        assert_eq!(Vec::from_iter(lagging), Vec::from_iter(81..134));
    }

    #[test]
    #[should_panic(expected = "it passes for quick")]
    fn a_node_that_was_off_for_a_while_lags_until_it_has_shown_otherwise() {
        let mut laggards = Laggards::default();
        for now in [0, 21].map(SteadyTime::from_secs) {
            laggards.note(&SlowDisks::from([(NodeId(1), now + SLOW_DISK)]), |_| false, now);
        }
        assert!(laggards.at(SteadyTime::from_secs(60)) == [NodeId(1)], "it passes for quick");
    }

    #[test]
    fn a_node_that_is_drained_while_it_lags_goes_on_lagging() {
        for (drained_at, lags) in [(30, true), (60, false)] {
            let (mut laggards, mut slow_disks) = (Laggards::default(), SlowDisks::new());
            for second in 0..200 {
                let now = SteadyTime::from_secs(second);
                slow_disks.extend([0, 21].contains(&second).then_some((NodeId(1), now + SLOW_DISK)));
                laggards.note(&slow_disks, |_| second >= drained_at, now);
            }
            assert_eq!(laggards.at(SteadyTime::from_secs(200)) == [NodeId(1)], lags, "{drained_at}");
        }
    }
}
