//! The leader's task of making the Raft group match [`Machine::peers`], and how a node leaves its office or the group.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, Instant as _, RaftMetrics};
use tokio::sync::watch;

use crate::Consensus;
use crate::boot::{Boot, is_majority, is_quorum};
use crate::interface::{Machine, Peer};
use crate::local::Local;
use crate::machine::Raft;
use crate::types::{Address, Name, RaftMembership, Types};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Time for a retired node to learn of it, and for a new voter to catch up before the old one leaves.
const GRACE: Duration = Duration::from_secs(2);
const MARK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A peer is caught up if it answered this recently and lacks at most this many entries.
const CAUGHT_UP_SILENCE: Duration = crosstap_timing::ELECTION_MAX.to_duration();
const CAUGHT_UP_ENTRIES: u64 = 100;

impl<M: Machine> Consensus<M> {
    /// Those whose votes count now. A voter of [`Machine::peers`] joins them only once it has caught up, is fit and is marked.
    pub fn voters(&self) -> watch::Receiver<Vec<String>> {
        self.local.voters.subscribe()
    }

    /// Resolves once the group does without this node's vote. A voter that [`Machine::peers`] no longer lists must
    /// run until then, since the change of the group may itself need that vote. A leader must also have a successor.
    pub async fn released(&self) {
        Boot::new(&self.local, false).await_release().await;
    }

    /// Resolves once this node has been taken out of the group, even if its own state will never say so.
    pub async fn removed(&self) {
        Boot::new(&self.local, false).await_removal().await;
    }
}

pub async fn reconcile<M: Machine>(local: &Local<M>, raft: &Raft<M>) -> Infallible {
    let (state, mut marking) = (&local.state, Marking::default());
    let (mut wanted, mut wanted_since) = (Vec::new(), Instant::now());
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if !raft.is_leader() {
            continue;
        }
        let metrics = raft.metrics().borrow_watched().clone();
        // Until a leader has applied an entry of its own, its state may lack earlier leaders' commands.
        if metrics.last_applied.as_ref().is_none_or(|applied| applied.leader_id != metrics.vote.leader_id) {
            continue;
        }
        let peers = state.borrow().peers();
        if peers != wanted {
            (wanted, wanted_since) = (peers, Instant::now());
        }
        let group = metrics.membership_config.membership();
        let mut ready = caught_up(&metrics);
        ready.retain(|name| {
            group.voter_ids().any(|voter| voter == *name) || state.borrow().is_fit_to_vote(name.as_str())
        });
        for peer in wanted.iter().filter(|peer| peer.voter) {
            let name = peer.name.as_str().into();
            let is_new = ready.contains(&name) && !group.voter_ids().any(|voter| voter == name);
            if is_new && !marking.mark(local, &name).await {
                ready.remove(&name);
            }
        }
        if !group.voter_ids().any(|name| name == metrics.id) {
            hand_over(raft, None).await;
        } else if let Some(change) = next_change(group, &wanted, &ready, wanted_since.elapsed() > GRACE) {
            match raft.change_membership(change.clone(), true).await {
                Ok(_) => tracing::info!(?change, "changed the Raft group"),
                Err(error) => tracing::debug!(?change, %error, "could not change the Raft group yet"),
            }
        }
    }
}

/// The leader's marking of new voters. Without the marks, the disk of a node that once voted alone could pass for current.
#[derive(Default)]
struct Marking {
    /// When each node's mark last failed.
    failed_at: BTreeMap<Name, Instant>,
}

impl Marking {
    async fn mark<M: Machine>(&mut self, local: &Local<M>, name: &Name) -> bool {
        if self.failed_at.get(name).is_some_and(|at| at.elapsed() < MARK_AGAIN_AFTER) {
            return false;
        }
        let Err(error) = local.marks.add_voter(name.as_str()).await else {
            self.failed_at.remove(name);
            return true;
        };
        if self.failed_at.insert(name.clone(), Instant::now()).is_none() {
            tracing::warn!("node {name} gets no vote until it can be marked in the sink: {error}");
        }
        false
    }
}

/// Asks a voter that has caught up to take over from this leader, and says whether there is one. It is the
/// `preferred` one if possible, and else the one with the most entries.
pub async fn hand_over<M: Machine>(raft: &Raft<M>, preferred: Option<&str>) -> bool {
    let metrics = raft.metrics().borrow_watched().clone();
    let heirs = heirs(metrics.membership_config.membership(), &metrics.id, &caught_up(&metrics));
    let held = |name: &Name| metrics.replication.as_ref().and_then(|held| held.get(name));
    match heirs.into_iter().max_by_key(|name| (Some(name.as_str()) == preferred, held(name))) {
        Some(heir) => raft.trigger().transfer_leader(heir).await.is_ok(),
        None => false,
    }
}

/// None without a quorum: the heir would be left a candidate, and the boot rule wants a leader while a voter is silent.
fn heirs(group: &RaftMembership, leader: &Name, caught_up: &BTreeSet<Name>) -> Vec<Name> {
    let can_elect = is_quorum(group, |name| caught_up.contains(name));
    group.voter_ids().filter(|name| can_elect && name != leader && caught_up.contains(name)).collect()
}

pub fn has_answered(metrics: &RaftMetrics<Types>, name: &Name, within: Duration) -> bool {
    let answered = metrics.heartbeat.as_ref().and_then(|answered| answered.get(name)?.as_ref());
    answered.is_some_and(|at| at.elapsed() < within)
}

fn caught_up(metrics: &RaftMetrics<Types>) -> BTreeSet<Name> {
    let peers = metrics.replication.iter().flatten().filter(|(name, held)| {
        has_answered(metrics, name, CAUGHT_UP_SILENCE)
            && held
                .as_ref()
                .is_some_and(|held| Some(held.index + CAUGHT_UP_ENTRIES) >= metrics.last_log_index)
    });
    peers.map(|(name, _)| name.clone()).chain([metrics.id.clone()]).collect()
}

/// One step towards `peers`. No step waits for a learner, and none leaves the voters without a live majority.
fn next_change(
    group: &RaftMembership,
    peers: &[Peer],
    caught_up: &BTreeSet<Name>,
    grace_over: bool,
) -> Option<ChangeMembers<Name, Address>> {
    let addresses: BTreeMap<Name, _> =
        peers.iter().map(|peer| (peer.name.as_str().into(), &peer.address)).collect();
    let moved = addresses.iter().filter(|(name, address)| group.get_node(name) != Some(address));
    let moved: BTreeMap<_, _> =
        moved.map(|(name, address)| (name.clone(), Address::clone(address))).collect();
    if !moved.is_empty() {
        // This is safe for voters too: the seat, not the address, says which process counts.
        return Some(ChangeMembers::SetNodes(moved));
    }

    let current: BTreeSet<_> = group.voter_ids().collect();
    let wanted = peers.iter().filter(|peer| peer.voter).map(|peer| Name::from(peer.name.as_str()));
    let (voters, late): (BTreeSet<_>, BTreeSet<_>) =
        wanted.partition(|name| current.contains(name) || caught_up.contains(name));
    let differs = *group.get_joint_config() != [voters.clone()];
    if differs && (late.is_empty() || grace_over) && is_majority(&voters, |name| caught_up.contains(name)) {
        return Some(ChangeMembers::ReplaceAllVoters(voters));
    }

    let retired: BTreeSet<_> =
        group.non_write_voter_ids().filter(|name| !addresses.contains_key(name)).collect();
    (grace_over && !retired.is_empty()).then_some(ChangeMembers::RemoveNodes(retired))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_has_heirs_only_while_one_could_be_elected() {
        let names = ["n0", "n1", "n2", "n3", "n4"].map(Name::from);
        let group = RaftMembership::new_with_defaults(vec![names.iter().cloned().collect()], []);
        let heirs_of = |running: usize| heirs(&group, &names[0], &names[..running].iter().cloned().collect());
        assert_eq!((heirs_of(2), heirs_of(3)), (Vec::new(), names[1..3].to_vec()));
    }
}
