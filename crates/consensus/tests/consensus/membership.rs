use std::fs;

use crosstap_consensus::{Peer, Readiness};

use crate::harness::{Cluster, Command, wait_until};

fn set_peers(cluster: &Cluster, through: usize, voters: &[usize], learners: &[usize]) {
    let peer = |node: &usize| Peer { voter: voters.contains(node), ..cluster.peers[*node].clone() };
    cluster.commit(through, Command::SetPeers(voters.iter().chain(learners).map(peer).collect()));
}

/// Waits until the node has left the group, which comes after any change of voters.
fn wait_until_removed(cluster: &mut Cluster, node: usize, through: usize) {
    wait_until("the node gets no more commands", || {
        cluster.add(through);
        std::thread::sleep(std::time::Duration::from_millis(50));
        cluster.leader_seen_by(node).is_none()
            && cluster.state(node).numbers.len() + 10 < cluster.confirmed.len()
    });
}

#[test]
fn one_node_grows_to_three_voters_that_outlive_it() {
    let mut cluster = Cluster::new(1, 3);
    cluster.seeds.truncate(1);
    cluster.start(0..4);
    set_peers(&cluster, 0, &[0], &[1, 2, 3]);
    cluster.converge(0..4);
    set_peers(&cluster, 0, &[0, 1, 2], &[]);
    wait_until_removed(&mut cluster, 3, 1);
    cluster.kill([0]);
    cluster.add(1);
    cluster.converge([1, 2]);
}

#[test]
fn all_voters_are_replaced_and_a_node_from_before_finds_the_new_ones() {
    let mut cluster = Cluster::running(3, 5);
    let old = fs::read(cluster.log_file(6)).unwrap();
    cluster.kill([6, 7]);
    set_peers(&cluster, 0, &[3, 4, 5], &[6, 7]);
    for retired in 0..3 {
        wait_until_removed(&mut cluster, retired, 3);
        assert_eq!(cluster.state(retired).peers.len(), 5, "a retired node learns of it");
    }
    cluster.kill(0..6);
    fs::write(cluster.log_file(6), old).unwrap();
    cluster.wipe(7);
    cluster.start(3..8);
    cluster.add(6);
    cluster.converge(3..8);
}

#[test]
fn a_demoted_leader_hands_over_and_stays_as_a_learner() {
    let mut cluster = Cluster::running(3, 1);
    let (leader, mut voters) = cluster.roles(3);
    voters.push(3);
    set_peers(&cluster, leader, &voters, &[leader]);
    wait_until("another node leads", || cluster.leader_seen_by(leader).is_some_and(|new| new != leader));
    cluster.add(leader);
    cluster.converge(0..4);
    cluster.kill([leader, voters[0]]);
    cluster.add(3);
}

#[test]
fn a_dead_node_is_not_promoted_and_holds_up_no_other_change() {
    let mut cluster = Cluster::running(1, 3);
    cluster.kill([1, 2]);
    std::thread::sleep(crate::LONG_ENOUGH);
    set_peers(&cluster, 0, &[0, 1, 2], &[]);
    wait_until_removed(&mut cluster, 3, 0);
    cluster.start([1, 2]);
    cluster.converge(0..3);
}

#[test]
fn a_voter_is_reached_at_its_new_address() {
    let mut cluster = Cluster::running(3, 0);
    cluster.kill([2]);
    cluster.change_address(2);
    set_peers(&cluster, 0, &[0, 1, 2], &[]);
    // Only its own file has the new address.
    cluster.seeds = cluster.peers.clone();
    cluster.start([2]);
    cluster.add(2);
    cluster.converge(0..3);
}

#[test]
fn a_voter_that_was_replaced_at_another_address_makes_no_majority() {
    assert!(!replaced_voter_counts(false));
}

#[test]
fn nor_does_a_replaced_voter_that_knew_of_the_new_address() {
    assert!(!replaced_voter_counts(true), "two processes have one vote");
}

fn replaced_voter_counts(knew_of_it: bool) -> bool {
    let mut cluster = Cluster::running(3, 0);
    let old_seeds = cluster.seeds.clone();
    let old_log = fs::read(cluster.log_file(2)).unwrap();
    cluster.kill([2]);
    cluster.change_address(2);
    set_peers(&cluster, 0, &[0, 1, 2], &[]);
    cluster.seeds = cluster.peers.clone();
    cluster.start([2]);
    cluster.add(2);
    cluster.converge(0..3);

    // The earlier process, with its own disk and file, is what the others now reach under that name.
    cluster.kill([2]);
    if !knew_of_it {
        fs::write(cluster.log_file(2), old_log).unwrap();
    }
    cluster.seeds = old_seeds;
    cluster.start([2]);
    wait_until("it has booted", || !matches!(cluster.readiness(2), Readiness::Waiting(_)));
    cluster.kill([1]);
    cluster.join(cluster.propose(0, Command::Add(u64::MAX, Default::default()))).is_ok()
}

#[test]
fn another_name_for_a_needed_voters_address_stops_nothing() {
    for voters in [2, 3] {
        let mut cluster = Cluster::running(voters, 0);
        cluster.kill(2..voters);
        for node in 0..2 {
            cluster.peers[node].address = cluster.peers[node].address.replace("127.0.0.1", "localhost");
        }
        set_peers(&cluster, 0, &Vec::from_iter(0..voters), &[]);
        // The group changes within a few of these, and a voter that shunned its new name would stop the next.
        for _ in 0..10 {
            std::thread::sleep(std::time::Duration::from_millis(50));
            cluster.add(0);
        }
        cluster.converge(0..2);
    }
}

#[test]
fn one_of_two_voters_moves_while_the_other_holds_more_of_the_log() {
    let mut cluster = Cluster::running(2, 0);
    let old = fs::read(cluster.log_file(1)).unwrap();
    cluster.add(0);
    cluster.kill([1]);
    fs::write(cluster.log_file(1), old).unwrap();
    cluster.change_address(1);
    cluster.seeds = cluster.peers.clone();
    cluster.start([1]);
    set_peers(&cluster, 0, &[0, 1], &[]);
    cluster.converge(0..2);
}

#[test]
fn a_cluster_that_moved_while_it_was_down_starts_from_its_configuration() {
    let mut cluster = Cluster::running(3, 0);
    cluster.kill(0..3);
    (0..3).for_each(|node| cluster.change_address(node));
    cluster.seeds = cluster.peers.clone();
    cluster.start(0..3);
    cluster.add(1);
    cluster.converge(0..3);
}

#[test]
fn a_node_that_was_removed_while_it_was_cut_off_finds_out() {
    let mut cluster = Cluster::running(3, 1);
    let (leader, followers) = cluster.roles(3);
    let removals = [followers[0], 3, followers[1]].map(|node| {
        let consensus = cluster.node(node);
        cluster.spawn(node, async move { consensus.removed().await })
    });
    cluster.isolate(&[followers[0], 3]);
    set_peers(&cluster, leader, &[leader, followers[1]], &[]);
    // Until it has dropped them, the leader would send them the entry once it could.
    std::thread::sleep(crate::LONG_ENOUGH);
    cluster.heal();
    let [voter, learner, stayer] = removals;
    cluster.join(voter);
    cluster.join(learner);
    cluster.add(followers[1]);
    assert!(!stayer.is_finished());
}

#[test]
fn voters_that_stop_once_they_are_released_leave_a_working_group() {
    let mut cluster = Cluster::running(3, 0);
    let (leader, followers) = cluster.roles(3);
    for (retired, voters) in [(followers[0], vec![leader, followers[1]]), (leader, vec![followers[1]])] {
        set_peers(&cluster, followers[1], &voters, &[]);
        let consensus = cluster.node(retired);
        cluster.join(cluster.spawn(retired, async move { consensus.released().await }));
        cluster.kill([retired]);
        cluster.add(followers[1]);
    }
    cluster.kill([followers[1]]);
    cluster.start([followers[1]]);
    cluster.add(followers[1]);
}

#[test]
fn a_retired_node_that_has_not_heard_of_it_commits_nothing() {
    let mut cluster = Cluster::running(3, 1);
    let (leader, _) = cluster.roles(3);
    // Node 3 knows the leader, and gets no more entries.
    cluster.cut((0..3).map(|node| (node, 3)));
    set_peers(&cluster, leader, &[0, 1, 2], &[]);
    let outcome = cluster.join(cluster.propose(3, Command::Add(u64::MAX, Default::default())));
    cluster.add(leader);
    assert!(outcome.is_err() && !cluster.state(leader).numbers.contains(&u64::MAX));
}
