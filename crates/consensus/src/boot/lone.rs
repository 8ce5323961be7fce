//! Gathers what [`OnlyVoter`] needs to check that the disk of a cluster's only voter is current.

use std::collections::BTreeSet;

use crosstap_protocol::boot::{LoggedSink, OnlyVoter};
use futures::future::BoxFuture;

use super::rule::{BootReport, Poll};
use crate::interface::{Machine, Peer};

/// The marks that nodes leave in the sink, which is not rolled back with any node's disk. Errors are for the operator.
pub trait SinkMarks: Send + Sync {
    /// The nodes that have run, or have been given a vote. It fails if the sink is away, or shows that the log is out of date, and says what to do.
    fn read(&self, logged: LoggedSink) -> BoxFuture<'_, Result<BTreeSet<String>, String>>;

    /// Marks a node that is to get a vote, durably.
    fn add_voter<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<(), String>>;
}

/// Whether this is the report of an only voter whose log holds nothing but the founding. It may lack its mark.
pub fn is_new(own: &BootReport) -> bool {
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
    let (name, is_new) = (poll.me.as_str(), is_new(&poll.reports[&poll.me]));
    OnlyVoter { name, seeds, peers: &state.peers(), is_new }.check_seat(
        marks,
        |name| state.has_retired(name),
        |name| poll.reports.contains_key(&name.into()),
    )
}
