//! Whose answers a starting node needs before it acts without other voters: as a cluster's founder, or as its only voter.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// A node as Raft knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub name: String,
    pub address: String,
    pub voter: bool,
}

/// What a node that has answered holds. The asking node's own disk is among these.
pub struct DiskReport<'a> {
    pub name: &'a str,
    /// It has no Raft log, and no sign of having had one.
    pub is_empty: bool,
    /// It holds committed data of some cluster.
    pub has_leftovers: bool,
}

/// The one node that may found the cluster: the configured voter with the first name.
pub fn founder(seeds: &[Peer]) -> Option<&str> {
    seeds.iter().filter(|seed| seed.voter).map(|seed| seed.name.as_str()).min()
}

/// Why `me`, which has found no cluster, may not found one, in words for the operator. All voters must confirm that they
/// have none, or all nodes if there is one voter.
pub fn check_consent(me: &str, seeds: &[Peer], disks: &[DiskReport]) -> Result<(), String> {
    let with_leftovers = Vec::from_iter(disks.iter().filter(|disk| disk.has_leftovers).map(|disk| disk.name));
    if !with_leftovers.is_empty() {
        return Err(format!(
            "no cluster was found, and an earlier one's data is on {}; start a node that has its Raft log, or \
             to begin anew, move those data directories away, with the records that they have not published",
            with_leftovers.join(", ")
        ));
    }
    let has_one_voter = seeds.iter().filter(|seed| seed.voter).count() == 1;
    let needed = seeds.iter().filter(|seed| seed.voter || has_one_voter).map(|seed| seed.name.as_str());
    let is_empty = |name| disks.iter().any(|disk| disk.name == name && disk.is_empty);
    let missing = Vec::from_iter(needed.filter(|&name| !is_empty(name)));
    if !missing.is_empty() {
        return Err(format!(
            "no cluster was found, and founding one needs {} running, with empty disks",
            missing.join(", ")
        ));
    }
    match founder(seeds) {
        Some(founder) if founder == me => Ok(()),
        founder => Err(format!("the cluster is for {} to found", founder.unwrap_or_default())),
    }
}

/// The sink by a node's own log.
#[derive(Default)]
pub struct LoggedSink {
    /// Where this node reaches it, if the log says so.
    pub address: Option<String>,
    /// How often it has been moved.
    pub moves: u64,
}

/// A starting node that is the only voter, by the freshest log that it has heard of.
///
/// No other voter can tell it that its disk is a copy, or is old. So it starts only at the address in its log, and
/// only once every node that the sink knows of has shown how far its own log goes.
pub struct OnlyVoter<'a> {
    pub name: &'a str,
    /// The nodes in its configuration.
    pub seeds: &'a [Peer],
    /// The nodes in its own log.
    pub peers: &'a [Peer],
    /// Its log holds nothing but the founding, so it may lack its mark.
    pub is_new: bool,
}

impl OnlyVoter<'_> {
    /// Why it must wait, in words for the operator. `marks` are the nodes that have a mark in the sink.
    pub fn check_seat(
        &self,
        marks: Result<BTreeSet<String>, String>,
        has_retired: impl Fn(&str) -> bool,
        has_answered: impl Fn(&str) -> bool,
    ) -> Result<(), String> {
        let &OnlyVoter { name: me, seeds, peers, is_new } = self;
        if let (Some(own), Some(logged)) = (named(seeds, me), named(peers, me))
            && own.address != logged.address
        {
            return Err(format!(
                "this node is the only voter, and its log has it at {}, not {}; if no copy of it runs there, start \
                 it once with --force-vote, and run `admin add-node {me}`",
                logged.address, own.address
            ));
        }

        let unproven = "this node is the only voter, and only the sink can show that its disk is current";
        let marks = marks.map_err(|error| format!("{unproven}: {error}, or see --force-vote"))?;
        if !marks.contains(me) && !is_new {
            return Err(format!(
                "{unproven}, but it has no mark of this node, so the sink is unmounted or was emptied; bring it \
                 back, or if it was emptied, create the empty file nodes/{me}.mark in it, or see --force-vote"
            ));
        }

        let is_later_voter =
            |seed: &&Peer| seed.voter && !named(peers, &seed.name).is_some_and(|peer| peer.voter);
        let in_file = seeds.iter().filter(is_later_voter).map(|seed| seed.name.as_str());
        // A node without a vote counts too: its log may have commits that this disk has lost.
        let witnesses = in_file.chain(marks.iter().map(String::as_str)).filter(|name| !has_retired(name));
        let silent: BTreeSet<_> = witnesses.filter(|name| !has_answered(name)).collect();
        if silent.is_empty() {
            return Ok(());
        }
        Err(format!(
            "there is no answer from {}, which the configuration or the marks in the sink's nodes/ name, and this \
             node's disk may be older than theirs; if that is for good, see --force-vote",
            Vec::from_iter(silent).join(", ")
        ))
    }
}

fn named<'a>(peers: &'a [Peer], name: &str) -> Option<&'a Peer> {
    peers.iter().find(|peer| peer.name == name)
}
