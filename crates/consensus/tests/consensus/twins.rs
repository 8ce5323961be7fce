//! Two processes under one voter's name.

use std::fs;

use crosstap_consensus::{Peer, Readiness};

use crate::assert_held_back;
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

/// Node 2 is off, and a successor runs at another address. Gives the successor, and the file from before.
fn with_successor() -> (Cluster, usize, Vec<Peer>) {
    let mut cluster = Cluster::running(3, 0);
    let old_seeds = cluster.seeds.clone();
    let (twin, seeds) = with_twin(&mut cluster, 2);
    cluster.kill([2]);
    cluster.commit(0, Command::SetPeers(seeds.clone()));
    start_with_file(&mut cluster, twin, &seeds);
    // It follows the group's new address in every log.
    cluster.add(twin);
    cluster.converge([0, 1, twin]);
    (cluster, twin, old_seeds)
}

#[test]
fn a_voter_moves_back_to_an_address_that_it_had() {
    let (mut cluster, twin, old_seeds) = with_successor();
    cluster.kill([twin]);
    start_with_file(&mut cluster, 2, &old_seeds);
    assert_stands_aside(&cluster, 2, "has moved");
    cluster.commit(0, Command::SetPeers(old_seeds));
    cluster.add(2);
    cluster.converge(0..3);
}

#[test]
fn a_voter_that_moves_back_stands_aside_only_while_the_others_can_do_without_it() {
    let (mut cluster, twin, old_seeds) = with_successor();
    cluster.kill([twin]);
    start_with_file(&mut cluster, 2, &old_seeds);
    assert_stands_aside(&cluster, 2, "has moved");
    cluster.kill([0]);
    cluster.start([0]);
    cluster.commit(1, Command::SetPeers(old_seeds));
    cluster.converge(0..3);
}

/// Node 2 hangs and is replaced. Then the successor and the others are killed. Gives the successor, and what ends the hang.
fn with_a_hung_predecessor() -> (Cluster, usize, impl Sized) {
    let mut cluster = Cluster::running(3, 0);
    let (twin, seeds) = with_twin(&mut cluster, 2);
    // So that no news waits for it on an old link.
    cluster.isolate(&[2]);
    wait_until("it hears nobody", || cluster.leader_seen_by(2).is_none());
    let hang = cluster.pause(2);
    cluster.heal();
    cluster.commit(0, Command::SetPeers(seeds.clone()));
    cluster.add(0);
    start_with_file(&mut cluster, twin, &seeds);
    cluster.converge([0, 1, twin]);
    cluster.kill([twin, 0, 1]);
    (cluster, twin, hang)
}

#[test]
fn a_replaced_process_stays_out_though_all_others_restart_while_its_successor_is_silent() {
    let (mut cluster, twin, hang) = with_a_hung_predecessor();
    // The log is all that a node needs.
    for file in (0..2).flat_map(|node| fs::read_dir(cluster.dir(node)).unwrap()).flatten() {
        if file.file_name() != "raft.log" {
            fs::remove_file(file.path()).unwrap();
        }
    }
    cluster.start(0..2);
    drop(hang);
    let old = cluster.node(2);
    let ousted = cluster.spawn(2, async move { old.failed().await });
    let has_floor = || (0..2).any(|node| cluster.readiness(node).obstacle().is_none());
    wait_until("it is ousted or counted", || ousted.is_finished() || has_floor());
    assert!(!has_floor(), "the old process is counted");
    assert_ousted(&cluster, 2);
    cluster.start([twin]);
    cluster.converge([0, 1, twin]);
}

#[test]
fn a_replaced_process_stays_out_though_all_others_lose_their_tenures() {
    let (mut cluster, _, hang) = with_a_hung_predecessor();
    (0..2).for_each(|node| fs::write(cluster.log_file(node), "damage").unwrap());
    drop(hang);
    // Hearing of tenures must not make a damaged log pass for sound at the next start.
    for _ in 0..2 {
        cluster.start(0..2);
        assert_held_back(&cluster, &[0, 1], "empty or damaged disks");
        cluster.kill(0..2);
    }
}

/// With no tenure left to outrank, only the clock would order the two processes. So the later one takes no seat.
#[test]
fn a_successor_keeps_its_seat_or_waits_though_all_tenures_are_lost() {
    let (mut cluster, twin, hang) = with_a_hung_predecessor();
    [0, 1, twin].iter().for_each(|&node| fs::write(cluster.log_file(node), "damage").unwrap());
    cluster.start([0, 1, twin]);
    assert_held_back(&cluster, &[0, 1, twin], "no cluster was found");
    drop(hang);
    // Which reason they give depends on who answers for node 2.
    assert_held_back(&cluster, &[0, 1, twin], "");
}

#[test]
fn an_old_host_does_not_answer_for_its_silent_successor_to_a_voter_that_has_lost_its_disk() {
    let (mut cluster, twin, old_seeds) = with_successor();
    cluster.kill([1]);
    cluster.add(0);
    cluster.kill([0, twin]);
    cluster.wipe(0);
    cluster.seeds = old_seeds;
    cluster.start(0..3);
    let is_held_back = || cluster.readiness(1).obstacle().is_some_and(|why| why.contains("disks"));
    wait_until("it has decided", || cluster.readiness(1) == Readiness::Ready || is_held_back());
    let is_whole = cluster.state(1).numbers.is_superset(&cluster.confirmed);
    assert!(is_whole || is_held_back(), "the old host's disk is taken for the voter's");
}

#[test]
fn only_one_of_two_copies_of_the_only_voter_commits() {
    let mut cluster = Cluster::running(1, 0);
    let (twin, seeds) = with_twin(&mut cluster, 0);
    cluster.cut([(0, 0), (0, twin)]);
    fs::create_dir(cluster.dir(twin)).unwrap();
    fs::copy(cluster.log_file(0), cluster.log_file(twin)).unwrap();
    start_with_file(&mut cluster, twin, &seeds);
    assert_held_back(&cluster, &[twin], "its log has it at");
    cluster.add(0);

    // The operator moves it.
    cluster.kill([0, twin]);
    fs::copy(cluster.log_file(0), cluster.log_file(twin)).unwrap();
    cluster.start_with(twin, true);
    cluster.commit(twin, Command::SetPeers(seeds));
    cluster.kill([twin]);
    cluster.start([twin]);
    cluster.converge([twin]);
}

/// A copy of the only voter's machine, with its address. Calls to that address reach neither.
fn start_clone_of_the_only_voter(cluster: &mut Cluster) -> usize {
    let clone = cluster.add_twin(0);
    cluster.cut([(0, 0)]);
    fs::create_dir(cluster.dir(clone)).unwrap();
    fs::copy(cluster.log_file(0), cluster.log_file(clone)).unwrap();
    cluster.start([clone]);
    clone
}

#[test]
fn a_second_node_ends_one_of_two_clones_at_one_address() {
    let mut cluster = Cluster::running(1, 1);
    let clone = start_clone_of_the_only_voter(&mut cluster);
    let original = cluster.node(0);
    let end = cluster.join(cluster.spawn(0, async move { original.failed().await }));
    assert!(end.to_string().contains("has taken this one's place"), "{end}");
    cluster.add(clone);
    cluster.converge([clone, 1]);
}
