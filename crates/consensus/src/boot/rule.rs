//! The boot rule: from the peers' reports, a bound on everything that this node may have forgotten.
//!
//! A node cannot tell whether its disk is the one it last wrote. It may have promised a candidate to follow
//! no earlier leader, or told a leader that it holds an entry. So it takes no part in Raft until it has a
//! [`Floor`]. No committed entry is lost as long as the voters that have lost something, and have not caught
//! up since, are a minority.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::rpc::Tenure;
use crate::types::{Address, ClusterId, LogId, Name, RaftMembership, Vote};

pub const CAMPAIGN_LIMIT: Duration = crosstap_timing::CAMPAIGN_LIMIT.to_duration();
pub const QUARANTINE: Duration = crosstap_timing::QUARANTINE.to_duration();

/// What a node holds at the moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BootReport {
    pub cluster: Option<ClusterId>,
    pub tenure: Option<Tenure>,
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
    pub committed: Option<LogId>,
    /// The latest membership in its log, and whether that is known to be committed.
    pub membership: Option<(RaftMembership, bool)>,
    /// It found its log damaged, and has no floor yet.
    pub damaged: bool,
    /// It has caught up with its floor.
    pub trusted: bool,
    /// Its own address, if its log shows that the group has or had it there.
    pub home: Option<Address>,
    /// See [`Founding::has_leftovers`](super::Founding::has_leftovers).
    pub has_leftovers: bool,
}

impl BootReport {
    /// An old disk that looks sound does not count.
    fn shows_a_loss(&self) -> bool {
        self.vote.is_none() || self.damaged
    }
}

/// No promise that the node made before its boot is above `vote`. Any log that reaches `log` holds all the
/// entries that were or will be committed on the strength of what the node said before its boot.
#[derive(Clone, Debug, PartialEq)]
pub struct Floor {
    pub vote: Option<Vote>,
    pub log: Option<LogId>,
}

/// Why there is no floor yet.
#[derive(Debug, PartialEq)]
pub enum Obstacle {
    NoCluster,
    TwoClusters,
    Silent(Vec<Name>),
    /// These voters have empty or damaged disks, or those of former hosts, and are enough to have committed entries alone.
    DisksLost(Vec<Name>),
    Quarantine,
}

/// One round of asking. Every report was made after this boot.
pub struct Poll {
    pub me: Name,
    /// This node's own report is among them.
    pub reports: BTreeMap<Name, BootReport>,
    /// Whether a report was left out because it came from another cluster than this node's.
    pub met_another_cluster: bool,
    /// Whether the round began a [`QUARANTINE`] after the voters that answered had heard of this process.
    pub after_quarantine: bool,
}

impl Poll {
    pub fn floor(&self) -> Result<Floor, Obstacle> {
        let (membership, committed) = self.membership()?;
        let shows_a_loss = |name: &Name| self.reports.get(name).is_some_and(BootReport::shows_a_loss);
        // Voters that have only moved back must go on, so this counts only beside a loss that shows.
        let has_loss = membership.voter_ids().any(|name| shows_a_loss(&name));
        let lost = |name: &Name| shows_a_loss(name) || (has_loss && self.is_old_host(name, membership));
        let just_founded = self
            .reports
            .values()
            .all(|report| report.last_log.iter().all(|log| log.index == 0) && !report.damaged);
        if !just_founded && membership.get_joint_config().iter().any(|voters| is_majority(voters, lost)) {
            return Err(Obstacle::DisksLost(membership.voter_ids().filter(lost).collect()));
        }

        // A leader or candidate may be the only one that knows what this node promised, so it must answer.
        let contenders = self.contenders();
        let witnesses: BTreeSet<_> = membership.voter_ids().chain(contenders.iter().cloned()).collect();
        let silent: Vec<_> =
            witnesses.iter().filter(|name| !self.reports.contains_key(name)).cloned().collect();
        if !silent.is_empty() && !self.has_confirmed_leader(membership) {
            return Err(if self.met_another_cluster {
                Obstacle::TwoClusters
            } else {
                Obstacle::Silent(silent)
            });
        }
        // A silent voter, or one on its way out of the group, may be a candidate that nobody else has heard of.
        if (!silent.is_empty() || !committed) && !self.after_quarantine {
            return Err(Obstacle::Quarantine);
        }

        // A learner's uncommitted entries do not count: no voter may have them to supply.
        let held = |(name, report): (&Name, &BootReport)| match witnesses.contains(name) {
            true => report.last_log.clone(),
            false => report.committed.clone(),
        };
        Ok(Floor { vote: self.highest_vote().cloned(), log: self.reports.iter().filter_map(held).max() })
    }

    /// Whether the voter starts at an address that the group has left. Its disk then lacks what a successor has taken.
    fn is_old_host(&self, name: &Name, membership: &RaftMembership) -> bool {
        let home =
            self.reports.get(name).filter(|report| !report.trusted).and_then(|report| report.home.as_ref());
        home.is_some_and(|home| membership.get_node(name) != Some(home))
    }

    /// The operator's override: the best that a majority of the voters knows, whatever their disks hold.
    pub fn forced_floor(&self) -> Option<Floor> {
        let (membership, _) = self.membership().ok()?;
        let log = membership.voter_ids().filter_map(|name| self.reports.get(&name)?.last_log.clone()).max();
        let enough = self.after_quarantine && is_quorum(membership, |name| self.reports.contains_key(name));
        enough.then(|| Floor { vote: self.highest_vote().cloned(), log })
    }

    /// The membership in the freshest log, since this node's own may be long out of date.
    pub fn membership(&self) -> Result<(&RaftMembership, bool), Obstacle> {
        let clusters: BTreeSet<_> = self.reports.values().filter_map(|report| report.cluster).collect();
        if clusters.len() > 1 {
            return Err(Obstacle::TwoClusters);
        }
        let freshest = self.reports.values().max_by_key(|report| (&report.last_log, &report.committed));
        let (membership, committed) =
            freshest.and_then(|report| report.membership.as_ref()).ok_or(Obstacle::NoCluster)?;
        Ok((membership, *committed))
    }

    /// The latest known leader, and everyone who has been voted for since.
    pub fn contenders(&self) -> BTreeSet<Name> {
        let leader = self.latest_leader().map(|vote| &vote.leader_id);
        self.votes()
            .filter(|vote| Some(&vote.leader_id) >= leader)
            .map(|vote| vote.leader_id.node_id.clone())
            .collect()
    }

    fn votes(&self) -> impl Iterator<Item = &Vote> {
        self.reports.values().filter_map(|report| report.vote.as_ref())
    }

    fn latest_leader(&self) -> Option<&Vote> {
        self.votes().filter(|vote| vote.committed).max_by_key(|vote| &vote.leader_id)
    }

    /// Whether a committed membership gives this node no vote, and no booting voter would wait for it as the leader.
    pub fn is_released(&self) -> bool {
        let is_out = |group: &RaftMembership| !group.voter_ids().any(|name| name == self.me);
        self.membership().is_ok_and(|(group, committed)| committed && is_out(group))
            && self.latest_leader().is_none_or(|vote| vote.leader_id.node_id != self.me)
    }

    /// Whether the others' highest vote is a leader's own, and a quorum of them knows of none higher. This node's
    /// vote is left out, as it would be if its disk had lost it.
    fn has_confirmed_leader(&self, membership: &RaftMembership) -> bool {
        let others = self.reports.iter().filter(|(name, _)| **name != self.me).map(|(_, report)| report);
        highest_vote(others)
            .is_some_and(|vote| vote.committed && self.is_running_peer(&vote.leader_id.node_id))
            && is_quorum(membership, |name| self.is_running_peer(name))
    }

    /// One that is booting may have forgotten something itself, and so vouches for nothing.
    fn is_running_peer(&self, name: &Name) -> bool {
        *name != self.me && self.reports.get(name).is_some_and(|report| report.trusted)
    }

    /// Whether this node was the leader, and enough voters are running to elect another.
    pub fn can_be_succeeded(&self) -> bool {
        self.highest_vote().is_some_and(|vote| vote.leader_id.node_id == self.me) && self.others_can_commit()
    }

    pub fn others_can_commit(&self) -> bool {
        self.membership()
            .is_ok_and(|(membership, _)| is_quorum(membership, |name| self.is_running_peer(name)))
    }

    /// If this node is the only voter, the node with the most committed entries beyond its log. No leader can send it those.
    pub fn fresher_member(&self) -> Option<&Name> {
        let is_alone = self.membership().ok()?.0.voter_ids().all(|name| name == self.me);
        let (name, freshest) = self.reports.iter().max_by_key(|(_, report)| &report.committed)?;
        (is_alone && freshest.committed > self.reports.get(&self.me)?.last_log).then_some(name)
    }

    /// Where the group has this node.
    pub fn listed_address(&self) -> Option<&Address> {
        self.membership().ok()?.0.get_node(&self.me)
    }

    pub fn highest_vote(&self) -> Option<&Vote> {
        highest_vote(self.reports.values())
    }
}

fn highest_vote<'a>(reports: impl Iterator<Item = &'a BootReport>) -> Option<&'a Vote> {
    reports.filter_map(|report| report.vote.as_ref()).max_by_key(|vote| (&vote.leader_id, vote.committed))
}

pub fn is_quorum(membership: &RaftMembership, counts: impl Fn(&Name) -> bool) -> bool {
    membership.get_joint_config().iter().all(|voters| is_majority(voters, &counts))
}

pub fn is_majority(voters: &BTreeSet<Name>, counts: impl Fn(&Name) -> bool) -> bool {
    2 * voters.iter().filter(|name| counts(name)).count() > voters.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// n2 asks, and n4 is silent. Each of the others has its vote's term and node, whether that won, and its trust.
    fn poll(answers: [(u64, &str, bool, bool); 4]) -> Poll {
        let names = ["n0", "n1", "n2", "n3", "n4"].map(Name::from);
        let membership = RaftMembership::new_with_defaults(vec![names.iter().cloned().collect()], []);
        let report = |(term, node, committed, trusted): (u64, &str, bool, bool)| BootReport {
            vote: Some(Vote { committed, ..Vote::new(term, node.into()) }),
            last_log: Some(LogId::new(Vote::new(1, "n0".into()).leader_id, 7)),
            membership: Some((membership.clone(), true)),
            trusted,
            ..BootReport::default()
        };
        let reports = names.iter().cloned().zip(answers.map(report)).collect();
        Poll { me: "n2".into(), reports, met_another_cluster: false, after_quarantine: true }
    }

    const RUNNING: (u64, &str, bool, bool) = (1, "n0", true, true);
    const BOOTING: (u64, &str, bool, bool) = (1, "n0", true, false);

    #[test]
    fn a_voter_that_died_as_a_candidate_rejoins_while_another_is_down() {
        let floor = poll([RUNNING, RUNNING, (2, "n2", false, false), RUNNING]).floor().unwrap();
        assert_eq!(floor.vote, Some(Vote::new(2, "n2".into())));
    }

    #[test]
    fn a_leader_that_has_left_the_group_is_released_only_once_it_is_succeeded() {
        let is_released = |successor| {
            let led = (1, "n2", true, true);
            let mut poll = poll([successor, led, led, led]);
            let group = RaftMembership::new_with_defaults(vec![["n0".into()].into()], []);
            poll.reports.values_mut().for_each(|report| report.membership = Some((group.clone(), true)));
            poll.is_released()
        };
        let votes = [(1, "n2", true, true), (2, "n0", false, true), (2, "n0", true, true)];
        assert_eq!(votes.map(is_released), [false, false, true]);
    }

    /// No safe rule passes this. The model has a history that looks the same, in which going on loses a commit.
    #[test]
    #[should_panic(expected = "four of five voters stay stopped")]
    fn four_of_five_voters_go_on_when_two_of_them_are_booting() {
        let poll = poll([RUNNING, RUNNING, BOOTING, BOOTING]);
        assert_ne!(
            poll.floor(),
            Err(Obstacle::Silent(vec!["n4".into()])),
            "four of five voters stay stopped"
        );
    }

    #[test]
    fn voters_at_addresses_that_the_group_has_left_count_as_lost_only_beside_a_lost_disk() {
        let floor = |homes: usize, wiped: usize, standing| {
            let mut poll = poll([standing; 4]);
            poll.reports.insert("n4".into(), poll.reports[&poll.me].clone());
            poll.reports.values_mut().take(homes).for_each(|report| report.home = Some("former".into()));
            poll.reports.values_mut().rev().take(wiped).for_each(|report| *report = BootReport::default());
            poll.floor().is_ok()
        };
        assert!(floor(5, 0, BOOTING) && floor(1, 1, BOOTING) && floor(2, 1, RUNNING));
        assert!(!floor(2, 1, BOOTING));
    }

    #[test]
    fn force_vote_ends_the_wait_of_four_voters_for_the_fifth() {
        assert!(poll([RUNNING, RUNNING, BOOTING, BOOTING]).forced_floor().is_some());
    }
}
