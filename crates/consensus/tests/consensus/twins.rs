//! Two processes under one voter's name.

use crosstap_consensus::{Peer, Readiness};

use crate::harness::{Cluster, Command, wait_until};

/// A second machine for `node`, and the file that has its address.
fn with_twin(cluster: &mut Cluster, node: usize) -> (usize, Vec<Peer>) {
    let twin = cluster.add_twin(node);
    let mut seeds = cluster.seeds.clone();
    seeds[node] = cluster.peers[twin].clone();
    (twin, seeds)
}

fn start_with_file(cluster: &mut Cluster, node: usize, seeds: &[Peer]) {
    cluster.seeds = seeds.to_vec();
    cluster.start([node]);
}

#[track_caller]
fn assert_ousted(cluster: &Cluster, node: usize) {
    let consensus = cluster.node(node);
    let error = cluster.join(cluster.spawn(node, async move { consensus.failed().await }));
    assert!(error.to_string().contains("another process has started"), "{error}");
}

#[track_caller]
fn assert_stands_aside(cluster: &Cluster, node: usize, reason: &str) {
    wait_until("it has looked at the group", || !matches!(cluster.readiness(node), Readiness::Waiting(_)));
    let readiness = cluster.readiness(node);
    assert!(format!("{readiness:?}").contains(reason), "it takes part: {readiness:?}");
}

#[test]
fn a_hung_leader_counts_for_nobody_once_its_successor_has_started_though_no_voter_has_the_new_address() {
    let mut cluster = Cluster::running(3, 0);
    let (leader, followers) = cluster.roles(3);
    let (twin, seeds) = with_twin(&mut cluster, leader);
    let hang = cluster.pause(leader);
    start_with_file(&mut cluster, twin, &seeds);
    wait_until("it has booted", || cluster.readiness(twin).obstacle().is_none());
    // Only the old process could make a majority with the other follower now.
    cluster.kill([twin, followers[0]]);
    drop(hang);
    let outcome = cluster.join(cluster.propose(followers[1], Command::Add(u64::MAX, Default::default())));
    assert!(outcome.is_err(), "the old process still has a vote");
    assert_ousted(&cluster, leader);
}

#[test]
fn a_running_voter_gives_way_to_a_second_process_only_when_the_group_has_its_address() {
    let mut cluster = Cluster::running(3, 0);
    let (twin, seeds) = with_twin(&mut cluster, 2);
    start_with_file(&mut cluster, twin, &seeds);
    assert_stands_aside(&cluster, twin, "another process runs as");
    cluster.add(2);
    cluster.commit(0, Command::SetPeers(seeds));
    assert_ousted(&cluster, 2);
    cluster.converge([0, 1, twin]);
    cluster.kill([1]);
    cluster.add(twin);
}

#[test]
fn the_old_host_does_not_displace_its_successor_whatever_its_disk_holds() {
    let mut cluster = Cluster::running(3, 0);
    let old_seeds = cluster.seeds.clone();
    let (twin, seeds) = with_twin(&mut cluster, 2);
    cluster.kill([2]);
    cluster.commit(0, Command::SetPeers(seeds.clone()));
    start_with_file(&mut cluster, twin, &seeds);
    cluster.converge([0, 1, twin]);

    start_with_file(&mut cluster, 2, &old_seeds);
    assert_stands_aside(&cluster, 2, "has moved");
    cluster.kill([2]);
    cluster.wipe(2);
    cluster.start([2]);
    assert_stands_aside(&cluster, 2, "another process runs as");

    // Node 0 has only the old address in its file, and needs the successor's answer to boot, and then its vote.
    cluster.kill([0]);
    cluster.start([0]);
    cluster.converge([0, 1, twin]);
    cluster.kill([1]);
    cluster.add(0);
    cluster.converge([0, twin]);
}

#[test]
fn a_voter_moves_back_to_an_address_that_it_had() {
    let mut cluster = Cluster::running(3, 0);
    let old_seeds = cluster.seeds.clone();
    let (twin, seeds) = with_twin(&mut cluster, 2);
    cluster.kill([2]);
    cluster.commit(0, Command::SetPeers(seeds.clone()));
    start_with_file(&mut cluster, twin, &seeds);
    cluster.converge([0, 1, twin]);
    cluster.kill([twin]);
    start_with_file(&mut cluster, 2, &old_seeds);
    assert_stands_aside(&cluster, 2, "has moved");
    cluster.commit(0, Command::SetPeers(old_seeds));
    cluster.add(2);
    cluster.converge(0..3);
}
