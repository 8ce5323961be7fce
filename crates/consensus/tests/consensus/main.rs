//! Whole clusters under faults. After each, every node must hold every command that was confirmed.

mod disks;
mod failover;
mod founding;
mod handover;
mod harness;
mod lone;
mod membership;
mod narrow;
mod random;
mod twins;

use std::time::Duration;

use crosstap_consensus::Readiness;
use harness::{Cluster, wait_until};

/// Longer than the quarantine after a boot plus an election: what has not happened by then is held back.
const LONG_ENOUGH: Duration = Duration::from_millis(3500);

/// Checks that the nodes wait for the stated reason, and keep out of Raft however long they are left.
#[track_caller]
fn assert_held_back(cluster: &Cluster, nodes: &[usize], reason: &str) {
    std::thread::sleep(LONG_ENOUGH);
    for &node in nodes {
        wait_until(reason, || match cluster.readiness(node) {
            Readiness::Waiting(why) => why.contains(reason),
            other => panic!("node {node} is {other:?}"),
        });
    }
}
