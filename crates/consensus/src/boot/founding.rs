//! Founding a cluster, which happens only when nobody has one.

use std::collections::BTreeMap;
use std::io;

use futures::FutureExt;
use futures::future::BoxFuture;
use openraft::StoredMembership;

use super::rule::Poll;
use crate::interface::{Machine, Peer};
use crate::types::{LogId, Membership, Name, SnapshotData, SnapshotMeta, Vote, encode};

/// What lies outside the log, and may forbid a new cluster.
pub struct Founding {
    /// Whether this node holds data of some cluster. It may rejoin that one, but none is founded beside it.
    pub has_leftovers: bool,
    /// The founder's last step before it founds. It waits for as long as this gives a reason, in words for the operator.
    pub prepare: Box<dyn Fn() -> BoxFuture<'static, Result<(), String>> + Send + Sync>,
}

impl Default for Founding {
    fn default() -> Self {
        Founding { has_leftovers: false, prepare: Box::new(|| async { Ok(()) }.boxed()) }
    }
}

pub fn with_leftovers(poll: &Poll) -> Vec<Name> {
    poll.reports.iter().filter(|(_, report)| report.has_leftovers).map(|(name, _)| name.clone()).collect()
}

/// The one node that may found the cluster: the configured voter with the first name.
pub fn founder(seeds: &[Peer]) -> Option<Name> {
    seeds.iter().filter(|seed| seed.voter).map(|seed| seed.name.as_str()).min().map(Name::from)
}

/// The nodes that must still confirm that they have no cluster: all voters, or all nodes if there is one voter.
pub fn missing_consent(seeds: &[Peer], poll: &Poll, force: bool) -> Vec<Name> {
    let lone_voter = seeds.iter().filter(|seed| seed.voter).count() == 1;
    let needed = seeds.iter().filter(|seed| seed.voter || lone_voter).map(|seed| seed.name.as_str().into());
    let empty = |name: &Name| {
        poll.reports.get(name).is_some_and(|report| report.cluster.is_none() && (force || !report.damaged))
    };
    needed.filter(|name| !empty(name)).collect()
}

/// The first state, as a snapshot at index 0, from which every other node gets it.
pub fn first_snapshot<M: Machine>(
    me: &Name,
    seeds: &[Peer],
    genesis: &M,
) -> io::Result<(SnapshotMeta, SnapshotData)> {
    let voters = seeds.iter().filter(|seed| seed.voter).map(|seed| seed.name.as_str().into()).collect();
    let nodes: BTreeMap<Name, _> =
        seeds.iter().map(|seed| (seed.name.as_str().into(), seed.address.clone())).collect();
    let membership = Membership::new(vec![voters], nodes).map_err(io::Error::other)?;
    let vote = Vote::new(0, me.clone());
    let log_id = Some(LogId::new(vote.leader_id.clone(), 0));
    let meta = SnapshotMeta {
        last_membership: StoredMembership::new(log_id.clone(), membership),
        last_log_id: log_id,
    };
    let data = SnapshotData { cluster: rand::random(), state: encode(genesis)? };
    Ok((meta, data))
}
