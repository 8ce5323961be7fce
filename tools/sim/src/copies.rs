//! Checks, as each commit is proposed, that the loss of a site could not take both copies of an object.

use std::collections::BTreeSet;

use crosstap_cluster::state::{ClusterState, Commit, Member};
use crosstap_protocol::status::Membership;

/// `cluster` is the proposer's. A commit during which nodes came or went is left to repair.
pub fn assert_two_sites(cluster: &ClusterState, commit: &Commit) {
    let sites = |test: fn(&Member) -> bool| {
        let members =
            cluster.members.iter().filter(|member| member.membership == Membership::Active && test(member));
        members.map(|member| &member.spec.site).collect::<BTreeSet<_>>().len()
    };
    if sites(|_| true) < 3 || sites(|member| member.up) < 2 || cluster.placed_version > commit.state_version {
        return;
    }
    let deltas = commit.shards.iter().map(|shard| &shard.delta.object);
    for object in deltas.chain(commit.files.iter().map(|file| &file.object)) {
        let sites: BTreeSet<_> = object.holders.iter().map(|&node| &cluster.member(node).spec.site).collect();
        assert!(sites.len() >= 2, "all copies of {object:?} are in one site");
    }
}
