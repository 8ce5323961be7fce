//! Which nodes keep being slow to store this node's copies, because of their disks or the way to them.
//!
//! Commits go around such a node, so it makes nothing late until another is taken away.

use std::collections::BTreeMap;
use std::sync::Arc;

use crosstap_protocol::ids::NodeId;
use crosstap_protocol::status::Membership;
use crosstap_timing::{Micros, SteadyTime};

use super::replicate::{SLOW_DISK, SlowDisks};
use crate::state::Member;

/// How soon a disk is tried again and found slow, once it is no longer the last choice.
const RETRIED_WITHIN: Micros = Micros::from_secs(10);

/// For each node, the first and the latest time in [`SlowDisks`] of a run without a quick spell.
#[derive(Default)]
pub(crate) struct Laggards(BTreeMap<NodeId, (SteadyTime, SteadyTime)>);

impl Laggards {
    /// A node that is down or draining gets no copies, so it cannot show that it has recovered.
    pub fn note(&mut self, slow_disks: &SlowDisks, members: &[Arc<Member>], now: SteadyTime) {
        let is_spared = |member: &Member| !member.up || member.membership == Membership::Draining;
        let spared = self.at(now).into_iter().filter(|node| is_spared(&members[node.index()]));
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
    use crate::state::ClusterState;

    /// Two nodes that are up and active, unless a `change` to the second says otherwise.
    fn members(change: impl FnOnce(&mut Member)) -> Vec<Arc<Member>> {
        let mut member = Member { up: true, ..(*ClusterState::sample(&[]).members[0]).clone() };
        let first = Arc::new(member.clone());
        change(&mut member);
        vec![first, Arc::new(member)]
    }

    #[test]
    fn a_node_lags_from_its_second_slow_spell_in_a_row_until_it_has_been_quick() {
        let mut laggards = Laggards::default();
        let lagging = (0..200).filter(|&second| {
            let now = SteadyTime::from_secs(second);
            if [0, 1, 2, 60, 81, 104, 150].contains(&second) {
                laggards.note(&SlowDisks::from([(NodeId(1), now + SLOW_DISK)]), &members(|_| {}), now);
            }
            laggards.at(now) == [NodeId(1)]
        });
        assert_eq!(Vec::from_iter(lagging), Vec::from_iter(81..134));
    }

    #[test]
    fn a_node_that_was_off_for_a_while_lags_until_it_has_shown_otherwise() {
        let (mut laggards, mut slow_disks) = (Laggards::default(), SlowDisks::new());
        let lagging = (0..200).filter(|&second| {
            let now = SteadyTime::from_secs(second);
            slow_disks.extend([0, 21].contains(&second).then_some((NodeId(1), now + SLOW_DISK)));
            laggards.note(&slow_disks, &members(|own| own.up = !(25..60).contains(&second)), now);
            laggards.at(now) == [NodeId(1)]
        });
        assert_eq!(Vec::from_iter(lagging), Vec::from_iter(21..89));
    }

    #[test]
    #[should_panic(expected = "it passes for quick")]
    fn a_node_that_has_only_just_turned_slow_lags() {
        let (mut laggards, now) = (Laggards::default(), SteadyTime::ZERO);
        laggards.note(&SlowDisks::from([(NodeId(1), now + SLOW_DISK)]), &members(|_| {}), now);
        assert!(laggards.at(SteadyTime::from_secs(10)) == [NodeId(1)], "it passes for quick");
    }

    #[test]
    fn a_node_that_is_drained_while_it_lags_goes_on_lagging() {
        for (drained_at, lags) in [(30, true), (60, false)] {
            let (mut laggards, mut slow_disks) = (Laggards::default(), SlowDisks::new());
            for second in 0..200 {
                let now = SteadyTime::from_secs(second);
                slow_disks.extend([0, 21].contains(&second).then_some((NodeId(1), now + SLOW_DISK)));
                let membership = if second >= drained_at { Membership::Draining } else { Membership::Active };
                laggards.note(&slow_disks, &members(|own| own.membership = membership), now);
            }
            assert_eq!(laggards.at(SteadyTime::from_secs(200)) == [NodeId(1)], lags, "{drained_at}");
        }
    }
}
