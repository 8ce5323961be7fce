//! Keeps the only voter from acting on a commit that no other node's log has.
//!
//! Raft commits on that voter's disk alone. If the disk is lost or rolled back, the cluster goes on from another node's
//! log. So until one has reported the commit, no tap is told of it, its files are not published, and nothing that it
//! replaces is deleted. Beside an only voter, the other nodes see no state that is not on their disks.

use std::collections::VecDeque;

use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::ToTap;

use super::{Context, Output};

#[derive(Default)]
pub(super) struct Witness {
    /// Whether this node is the only voter, and commits go to another node's disk too.
    is_needed: bool,
    committed_bytes: u64,
    /// The version of the cluster state that brought the latest commit.
    commit_version: u64,
    /// The latest that another node has reported.
    seen_version: u64,
    /// Each with the version that it waits for.
    held: VecDeque<(u64, Output)>,
}

/// `voters` are those that Raft counts. They and the declared ones change one after the other.
pub(super) fn only_voter(cx: &Context, voters: &[NodeId]) -> Option<NodeId> {
    let mut declared = cx.cluster.nodes().filter(|(_, member)| member.spec.voter).map(|(node, _)| node);
    match (voters, declared.next(), declared.next()) {
        (&[voter], ..) | (_, Some(voter), None) => Some(voter),
        _ => None,
    }
}

impl Witness {
    /// Returns whether the cluster state has a new commit.
    pub fn follow(&mut self, cx: &Context, voters: &[NodeId]) -> bool {
        let cluster = &cx.cluster;
        self.is_needed = only_voter(cx, voters) == Some(cx.me) && !cluster.is_alone(cx.me);
        let is_new = std::mem::replace(&mut self.committed_bytes, cluster.totals.committed_bytes)
            != self.committed_bytes;
        if is_new {
            self.commit_version = cluster.version;
        }
        is_new
    }

    pub fn handle_report(&mut self, state_version: u64) {
        self.seen_version = self.seen_version.max(state_version);
    }

    pub fn is_needed(&self) -> bool {
        self.is_needed
    }

    pub fn is_safe(&self, version: u64) -> bool {
        !self.is_needed || version <= self.seen_version
    }

    /// The next of the node's outputs that may be carried out.
    pub fn poll(&mut self, outputs: &mut VecDeque<Output>) -> Option<Output> {
        if self.held.front().is_some_and(|&(version, _)| self.is_safe(version)) {
            return self.held.pop_front().map(|(_, output)| output);
        }
        loop {
            let output = outputs.pop_front()?;
            if self.is_safe(self.commit_version) || !rests_on_commits(&output) {
                return Some(output);
            }
            self.held.push_back((self.commit_version, output));
        }
    }
}

fn rests_on_commits(output: &Output) -> bool {
    match output {
        // An agent that is replaced waits for no more answers.
        Output::ToTap { message, .. } => matches!(message, ToTap::ShardAcks(_) | ToTap::Replaced { .. }),
        output => matches!(output, Output::Publish { .. } | Output::Delete { .. }),
    }
}
