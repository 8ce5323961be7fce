//! Checks that the disk of a cluster's only voter is current, before that voter takes part.
//!
//! No other voter can tell it that its disk is a copy, or is old. So it starts only at the address in its log, and
//! only once every node that the sink knows of has shown how far its own log goes.

use std::collections::BTreeSet;

use futures::future::BoxFuture;

use super::rule::{Poll, Report};
use crate::interface::{Machine, Peer};
use crate::types::{Name, list};

/// The marks that nodes leave in the sink, which is not rolled back with any node's disk. Errors are for the operator.
pub trait SinkMarks: Send + Sync {
    /// The nodes that have run, or have been given a vote. It fails if the sink is away, or shows that the log is out of date, and says what to do.
    fn read(&self, logged: LoggedSink) -> BoxFuture<'_, Result<BTreeSet<String>, String>>;

    /// Marks a node that is to get a vote, durably.
    fn add_voter<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<(), String>>;
}

/// The sink by a node's own log.
#[derive(Default)]
pub struct LoggedSink {
    /// Where this node reaches it, if the log says so.
    pub address: Option<String>,
    /// How often it has been moved.
    pub moves: u64,
}

/// Whether this is the report of an only voter whose log holds nothing but the founding. It may lack its mark.
pub fn is_new(own: &Report) -> bool {
    own.last_log.as_ref().is_some_and(|last| last.index == 0)
        && own.membership.as_ref().is_some_and(|(group, _)| group.voter_ids().count() == 1)
}

/// Why the only voter must wait, in words for the operator. `state` is that of its own log.
pub fn check_seat<M: Machine>(
    state: &M,
    seeds: &[Peer],
    poll: &Poll,
    marks: Result<BTreeSet<String>, String>,
) -> Result<(), String> {
    let (me, peers) = (poll.me.as_str(), state.peers());
    if let (Some(own), Some(logged)) = (named(seeds, me), named(&peers, me))
        && own.address != logged.address
    {
        return Err(format!(
            "this node is the only voter, and its log has it at {}, not {}; if no copy of it runs there, start it \
             once with --force-vote, and run `admin add-node {me}`",
            logged.address, own.address
        ));
    }

    let unproven = "this node is the only voter, and only the sink can show that its disk is current";
    let marks = marks.map_err(|error| format!("{unproven}: {error}, or see --force-vote"))?;
    if !marks.contains(me) && !is_new(&poll.reports[&poll.me]) {
        return Err(format!(
            "{unproven}, but it has no mark of this node, so the sink is unmounted or was emptied; bring it \
             back, or if it was emptied, create the empty file nodes/{me}.mark in it, or see --force-vote"
        ));
    }

    let is_later_voter =
        |seed: &&Peer| seed.voter && !named(&peers, &seed.name).is_some_and(|peer| peer.voter);
    let in_file = seeds.iter().filter(is_later_voter).map(|seed| seed.name.as_str());
    // A node without a vote counts too: its log may have commits that this disk has lost.
    let witnesses = in_file.chain(marks.iter().map(String::as_str)).filter(|name| !state.has_retired(name));
    let silent: BTreeSet<_> =
        witnesses.map(Name::from).filter(|name| !poll.reports.contains_key(name)).collect();
    if silent.is_empty() {
        return Ok(());
    }
    Err(format!(
        "there is no answer from {}, which the configuration or the marks in the sink's nodes/ name, and this \
         node's disk may be older than theirs; if that is for good, see --force-vote",
        list(&Vec::from_iter(silent))
    ))
}

fn named<'a>(peers: &'a [Peer], name: &str) -> Option<&'a Peer> {
    peers.iter().find(|peer| peer.name == name)
}
