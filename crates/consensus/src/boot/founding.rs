//! Founding a cluster, which happens only when nobody has one.

use std::collections::BTreeMap;
use std::io;

use crosstap_protocol::boot::{self, DiskReport};
use futures::FutureExt;
use futures::future::BoxFuture;
use openraft::StoredMembership;

use super::rule::Poll;
use crate::interface::{Machine, Peer};
use crate::types::{LogId, Name, RaftMembership, SnapshotData, SnapshotMeta, Vote, encode};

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

/// Why the other nodes' answers allow this one no founding. With `force`, a damaged log counts as none.
pub fn check_consent(seeds: &[Peer], poll: &Poll, force: bool) -> Result<(), String> {
    let disks = poll.reports.iter().map(|(name, report)| DiskReport {
        name: name.as_str(),
        is_empty: report.cluster.is_none() && (force || !report.damaged),
        has_leftovers: report.has_leftovers,
    });
    boot::check_consent(poll.me.as_str(), seeds, &Vec::from_iter(disks))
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
    let membership = RaftMembership::new(vec![voters], nodes).map_err(io::Error::other)?;
    let vote = Vote::new(0, me.clone());
    let log_id = Some(LogId::new(vote.leader_id.clone(), 0));
    let meta = SnapshotMeta {
        last_membership: StoredMembership::new(log_id.clone(), membership),
        last_log_id: log_id,
    };
    let data = SnapshotData { cluster: rand::random(), state: encode(genesis)? };
    Ok((meta, data))
}
