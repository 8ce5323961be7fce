//! Which nodes a tap calls, and which of them it believes.
//!
//! A node's key outlasts its membership, and can found another cluster. So a tap *follows* one cluster at a time, says
//! nothing to the nodes of any other, and stops calling a node that its cluster has retired.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_timing::{MINUTE, Micros, NEW_LINK, SteadyTime};
use serde::{Deserialize, Serialize};

use super::TapBuffer;
use crate::messages::{Introduction, NodeAddress};

/// A cluster that was founded anew on half of the nodes or fewer is followed once the old one has been away for this long.
/// A reboot of all its nodes fits in that.
const FOUNDED_ANEW: Micros = MINUTE;

/// What a tap's next agent needs in order to go on following its cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Followed {
    cluster: u64,
    members: BTreeSet<String>,
}

pub(super) struct Roster {
    /// Only ever appended to, like `entries`.
    nodes: Vec<NodeAddress>,
    entries: Vec<Entry>,
    followed: Option<u64>,
    /// The newest state of that cluster that a node has listed its nodes from.
    version: u64,
    /// The latest list on each node's present link, with its version.
    lists: BTreeMap<usize, (u64, Vec<NodeAddress>)>,
    /// Since when nodes have answered that could stand in for the followed cluster, and none of that cluster has.
    alone_since: Option<SteadyTime>,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    standing: Standing,
    /// The cluster that it named on its latest link, and when that link was last known to be up.
    heard: Option<(u64, SteadyTime)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Standing {
    /// Only the configuration or an earlier cluster names it.
    #[default]
    Unconfirmed,
    /// The followed cluster lists it, as of this version of its state.
    Listed(u64),
    /// That cluster listed it to the tap's previous agent.
    Recalled,
    Retired,
}

impl Roster {
    pub fn new(nodes: Vec<NodeAddress>) -> Roster {
        let entries = vec![Entry::default(); nodes.len()];
        Roster { nodes, entries, followed: None, version: 0, lists: BTreeMap::new(), alone_since: None }
    }

    pub fn is_called(&self, node: usize) -> bool {
        self.entries[node].standing != Standing::Retired
    }

    pub fn cluster(&self) -> Option<u64> {
        self.followed
    }

    pub fn called(&self) -> usize {
        (0..self.nodes.len()).filter(|&node| self.is_called(node)).count()
    }

    /// A node of the followed cluster has spoken.
    pub fn handle_heard(&mut self, node: usize, now: SteadyTime) {
        (self.entries[node].heard, self.alone_since) = (self.followed.map(|cluster| (cluster, now)), None);
    }

    pub fn handle_disconnected(&mut self, node: usize) {
        self.lists.remove(&node);
    }

    /// A cluster that is restored from a backup counts its versions anew. So once most nodes have spoken on their present
    /// links, the newest of those lists holds, whatever came on earlier ones.
    fn handle_list(&mut self, node: usize, list: Vec<NodeAddress>, version: u64) {
        self.lists.insert(node, (version, list.clone()));
        self.take_in(list, version);
        let newest = self.lists.values().max_by_key(|(version, _)| version);
        let is_restored =
            |(newest, _): &&(u64, _)| *newest < self.version && 2 * self.lists.len() > self.called();
        if let Some((version, list)) = newest.filter(is_restored).cloned() {
            self.version = version;
            for entry in &mut self.entries {
                if let Standing::Listed(listed) = &mut entry.standing {
                    *listed = version.min(*listed);
                }
            }
            self.take_in(list, version);
        }
    }

    /// Any list brings a node in, since a cluster that is recovered from an older state may have a retired one again.
    /// Only a newer list than all that had it takes it out.
    fn take_in(&mut self, list: Vec<NodeAddress>, version: u64) {
        self.version = self.version.max(version);
        for address in list {
            let node = self.nodes.iter().position(|known| known.name == address.name).unwrap_or_else(|| {
                self.nodes.push(address.clone());
                self.entries.push(Entry::default());
                self.nodes.len() - 1
            });
            // A node that was retired while it was away never learns of later moves.
            if version == self.version {
                self.nodes[node] = address;
            }
            let standing = &mut self.entries[node].standing;
            if !matches!(*standing, Standing::Listed(listed) if listed > version) {
                *standing = Standing::Listed(version);
            }
        }
        for entry in &mut self.entries {
            match entry.standing {
                Standing::Listed(listed) if listed < version => {
                    *entry = Entry { standing: Standing::Retired, heard: None }
                }
                // This list may be from before it was added.
                Standing::Recalled => entry.standing = Standing::Unconfirmed,
                _ => {}
            }
        }
    }

    /// Chooses the cluster to follow, and returns whether that is another than before.
    fn choose(&mut self, now: SteadyTime) -> bool {
        let leading = |counts: &dyn Fn(&Entry) -> bool| {
            let mut votes = BTreeMap::<u64, usize>::new();
            let heard = self.entries.iter().filter(|entry| counts(entry)).filter_map(|entry| entry.heard);
            for (cluster, _) in heard.filter(|&(_, at)| now < at + NEW_LINK) {
                *votes.entry(cluster).or_default() += 1;
            }
            votes.into_iter().max_by_key(|&(_, votes)| votes)
        };
        let majority = leading(&|_| true).filter(|&(_, votes)| 2 * votes > self.called());
        let minority = leading(&|entry| self.followed.is_none() || entry.standing != Standing::Unconfirmed)
            .filter(|&(cluster, _)| Some(cluster) != self.followed);
        self.alone_since = minority.map(|_| self.alone_since.unwrap_or(now));
        let patience = if self.followed.is_some() { FOUNDED_ANEW } else { NEW_LINK };
        let has_waited = self.alone_since.is_some_and(|since| now >= since + patience);
        let Some((cluster, _)) = majority.or(minority.filter(|_| has_waited)) else { return false };
        if self.followed.replace(cluster) == Some(cluster) {
            return false;
        }
        (self.version, self.alone_since) = (0, None);
        for entry in self.entries.iter_mut().filter(|entry| entry.standing != Standing::Retired) {
            entry.standing = Standing::Unconfirmed;
        }
        true
    }
}

impl TapBuffer {
    /// Every node that it has known. The list grows, and addresses change, as the cluster says.
    pub fn nodes(&self) -> &[NodeAddress] {
        &self.roster.nodes
    }

    /// `None` until a node of the cluster has listed its members.
    pub fn followed(&self) -> Option<Followed> {
        let Roster { nodes, entries, followed, .. } = &self.roster;
        let listed =
            nodes.iter().zip(entries).filter(|(_, entry)| matches!(entry.standing, Standing::Listed(_)));
        let members = BTreeSet::from_iter(listed.map(|(node, _)| node.name.clone()));
        followed.filter(|_| !members.is_empty()).map(|cluster| Followed { cluster, members })
    }

    /// Goes on as the tap's previous agent would have. Due before any link.
    pub fn recall_followed(&mut self, Followed { cluster, members }: &Followed) {
        self.roster.followed = Some(*cluster);
        for (node, entry) in self.roster.nodes.iter().zip(&mut self.roster.entries) {
            if members.contains(&node.name) {
                entry.standing = Standing::Recalled;
            }
        }
    }

    /// Whether to keep a link to the node. That ends when the cluster retires it.
    pub fn is_called(&self, node: usize) -> bool {
        self.roster.is_called(node)
    }

    /// Whether a node that has begun its link so is in the cluster that the tap follows. Ask again several times a
    /// second while the link lasts, and call [`handle_connected`](Self::handle_connected) only once it is.
    pub fn follows(&mut self, node: usize, Introduction { cluster }: Introduction, now: SteadyTime) -> bool {
        if !self.is_called(node) {
            return false;
        }
        // The first look ends a wait whose nodes have not answered since.
        let mut has_changed = self.roster.choose(now);
        self.roster.entries[node].heard = Some((cluster, now));
        has_changed |= self.roster.choose(now);
        if has_changed {
            self.expected.handle_new_cluster();
            (0..self.sessions.len()).for_each(|node| self.handle_disconnected(node));
        }
        self.roster.followed == Some(cluster)
    }

    /// Whether the node's link is still in use. The buffer gives it up if the node is retired, or if it turns to
    /// another cluster.
    pub fn is_connected(&self, node: usize) -> bool {
        self.sessions[node].is_some()
    }

    pub(super) fn handle_node_list(&mut self, sender: usize, list: Vec<NodeAddress>, version: u64) {
        self.roster.handle_list(sender, list, version);
        let nodes = self.nodes().len();
        self.sessions.resize_with(nodes, || None);
        self.backlogs.resize_with(nodes, Default::default);
        for node in 0..nodes {
            if !self.is_called(node) {
                self.handle_disconnected(node);
            }
        }
    }
}
