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

#[cfg(test)]
mod tests {
    use crosstap_protocol::status::Abandoned;
    use crosstap_timing::SECOND;

    use crate::scenario::{Fault, Kind, Scenario};
    use crate::time::at;
    use crate::workload::Workload;
    use crate::world::World;

    fn abandoned_after_two_disks_are_lost(copies: u8) -> Abandoned {
        let fault =
            Fault { at: at(25), duration: 15 * SECOND, kind: Kind::BothCopiesLost, node: None, tap: 0 };
        let scenario = Scenario {
            profile: "carrier,packets=20,data=30%,taps=3,pps=600,duration=40s".into(),
            faults: vec![fault],
            sites: 7,
            storm: copies == 2,
            copies,
            ..Scenario::calm(0, 7, 3, 14)
        };
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run().unwrap();
        crate::check::promises(&mut world).unwrap();
        world.raft.cluster.abandoned
    }

    #[test]
    fn three_copies_outlast_two_disks_that_are_lost_at_once() {
        assert_eq!(abandoned_after_two_disks_are_lost(3), Abandoned::default());
    }

    #[test]
    fn what_two_lost_disks_take_of_two_copies_is_counted_as_abandoned() {
        assert!(abandoned_after_two_disks_are_lost(2).connections > 0);
    }
}
