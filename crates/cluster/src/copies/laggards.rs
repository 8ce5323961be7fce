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
    pub fn note(&mut self, slow_disks: &SlowDisks) {
        for (&node, &until) in slow_disks {
            let (first, latest) = self.0.entry(node).or_insert((until, until));
            if until > *latest + SLOW_DISK + RETRIED_WITHIN {
                *first = until;
            }
            *latest = until;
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
                laggards.note(&SlowDisks::from([(NodeId(1), now + SLOW_DISK)]));
            }
            laggards.at(now) == [NodeId(1)]
        });
        assert_eq!(Vec::from_iter(lagging), Vec::from_iter(81..134));
    }
}
