//! The only voter, which has no other to tell it what it has missed.

use crosstap_consensus::{Peer, Readiness};

use crate::assert_held_back;
use crate::harness::{Cluster, Command, wait_until};

/// A cluster that has grown to three voters and is off. Node 0 has its log from the time when it was alone.
fn with_the_old_disk_of_a_lone_voter() -> Cluster {
    let mut cluster = Cluster::new(3, 0);
    cluster.seeds.truncate(1);
    cluster.start([0]);
    cluster.add(0);
    cluster.kill([0]);
    let copy = std::fs::read(cluster.log_file(0)).unwrap();
    cluster.start([0]);
    cluster.seeds = cluster.peers.clone();
    cluster.commit(0, Command::SetPeers(cluster.peers.clone()));
    cluster.start(1..3);
    wait_until_all_vote(&cluster);
    cluster.add(0);
    cluster.converge(0..3);

    cluster.kill(0..3);
    std::fs::write(cluster.log_file(0), copy).unwrap();
    cluster
}

fn assert_waits_for_the_others(mut cluster: Cluster) {
    cluster.start([0]);
    let waits = || cluster.readiness(0).obstacle().is_some_and(|why| why.contains("no answer from n1, n2"));
    wait_until("it has decided", || waits() || cluster.readiness(0) == Readiness::Ready);
    assert!(waits(), "it runs the old cluster by itself");
    cluster.seeds = cluster.peers.clone();
    cluster.start(1..3);
    cluster.converge(0..3);
}

#[test]
fn a_disk_from_its_time_as_the_only_voter_does_not_let_a_node_go_on_without_the_voters_in_its_file() {
    assert_waits_for_the_others(with_the_old_disk_of_a_lone_voter());
}

#[test]
fn a_lone_voters_old_disk_does_not_go_on_though_its_file_is_as_old() {
    let mut cluster = with_the_old_disk_of_a_lone_voter();
    cluster.seeds.truncate(1);
    assert_waits_for_the_others(cluster);
}

#[test]
fn the_only_voter_does_not_wait_for_one_that_it_added_just_before_a_crash() {
    let mut cluster = Cluster::new(2, 0);
    cluster.seeds.truncate(1);
    cluster.start([0]);
    cluster.add(0);
    cluster.seeds = cluster.peers.clone();
    cluster.commit(0, Command::SetPeers(cluster.peers.clone()));
    cluster.kill([0]);
    cluster.start([0]);
    let waits = || cluster.readiness(0).obstacle().is_some_and(|why| why.contains("no answer from n1"));
    wait_until("it has decided", || waits() || cluster.readiness(0) == Readiness::Ready);
    assert!(!waits(), "it takes n1 for a voter that was never added");
}

#[test]
fn a_lone_voters_old_disk_waits_for_nodes_that_it_knows_only_as_learners_once_they_have_voted() {
    let mut cluster = Cluster::running(1, 2);
    cluster.kill(0..3);
    let copy = std::fs::read(cluster.log_file(0)).unwrap();
    cluster.start(0..3);
    cluster.commit(0, Command::SetPeers(all_as_voters(&cluster)));
    wait_until_all_vote(&cluster);
    cluster.add(0);
    cluster.converge(0..3);
    cluster.kill(0..3);
    std::fs::write(cluster.log_file(0), copy).unwrap();
    assert_waits_for_the_others(cluster);
}

#[test]
fn the_voter_of_two_nodes_waits_for_the_other_and_loses_nothing_on_an_old_disk() {
    let mut cluster = Cluster::running(1, 1);
    let old = std::fs::read(cluster.log_file(0)).unwrap();
    (0..3).for_each(|_| cluster.add(0));
    cluster.converge(0..2);
    cluster.kill(0..2);
    std::fs::write(cluster.log_file(0), old).unwrap();

    cluster.start([0]);
    let says =
        |cluster: &Cluster, words| cluster.readiness(0).obstacle().is_some_and(|why| why.contains(words));
    let waits = || says(&cluster, "no answer from n1");
    wait_until("it has decided", || waits() || cluster.readiness(0) == Readiness::Ready);
    assert!(waits(), "it goes on from the old disk");
    cluster.start([1]);
    wait_until("it asks for the other's log", || says(&cluster, "n1 has a fresher Raft log"));
    cluster.kill([0]);
    std::fs::copy(cluster.log_file(1), cluster.log_file(0)).unwrap();
    cluster.start([0]);
    cluster.add(0);
    cluster.converge(0..2);

    // Sound disks need no operator, and one can do without a node that is gone for good.
    cluster.kill(0..2);
    cluster.start(0..2);
    cluster.converge(0..2);
    cluster.kill(0..2);
    cluster.start_with(0, true);
    cluster.commit(0, Command::SetPeers(cluster.peers[..1].to_vec()));
    cluster.kill([0]);
    cluster.start([0]);
    cluster.converge([0]);
}

#[test]
fn the_only_voter_waits_while_the_sink_is_away_or_lacks_its_mark() {
    let mut cluster = Cluster::running(1, 0);
    cluster.kill([0]);
    let marks = cluster.sink.0.lock().unwrap().take();
    cluster.start([0]);
    assert_held_back(&cluster, &[0], "the sink is away");
    *cluster.sink.0.lock().unwrap() = Some(Default::default());
    assert_held_back(&cluster, &[0], "no mark of this node");
    *cluster.sink.0.lock().unwrap() = marks;
    cluster.converge([0]);

    cluster.kill([0]);
    cluster.sink.0.lock().unwrap().take();
    cluster.start_with(0, true);
    cluster.converge([0]);
}

#[test]
fn a_founder_that_is_killed_before_it_has_marked_the_sink_starts_again() {
    let mut cluster = Cluster::new(1, 0);
    let marks = cluster.sink.0.lock().unwrap().take();
    cluster.start([0]);
    assert_held_back(&cluster, &[0], "does not take this node's mark");
    cluster.kill([0]);
    *cluster.sink.0.lock().unwrap() = marks;
    for _ in 0..2 {
        cluster.start([0]);
        cluster.add(0);
        cluster.kill([0]);
    }
}

#[test]
fn no_node_gets_a_vote_until_the_sink_has_its_mark() {
    let mut cluster = Cluster::running(1, 2);
    let marks = cluster.sink.0.lock().unwrap().take();
    cluster.commit(0, Command::SetPeers(all_as_voters(&cluster)));
    std::thread::sleep(crate::LONG_ENOUGH);
    cluster.add(0);
    assert_eq!(*cluster.node(0).voters().borrow(), ["n0"]);
    *cluster.sink.0.lock().unwrap() = marks;
    wait_until_all_vote(&cluster);
}

fn all_as_voters(cluster: &Cluster) -> Vec<Peer> {
    cluster.peers.iter().map(|peer| Peer { voter: true, ..peer.clone() }).collect()
}

fn wait_until_all_vote(cluster: &Cluster) {
    wait_until("all vote", || (0..3).all(|node| cluster.node(node).voters().borrow().len() == 3));
}

/// The voter's node acknowledges a commit only once the other has seen it.
#[test]
fn the_only_voters_old_disk_loses_no_commit_that_the_other_node_has_seen() {
    let mut cluster = Cluster::running(1, 1);
    let old = std::fs::read(cluster.log_file(0)).unwrap();
    cluster.add(0);
    cluster.converge(0..2);
    // A power cut leaves only what the node had written by then.
    let synced = std::fs::read(cluster.log_file(1)).unwrap();
    cluster.kill(0..2);
    std::fs::write(cluster.log_file(0), old).unwrap();
    std::fs::write(cluster.log_file(1), &synced).unwrap();

    cluster.start(0..2);
    let waits =
        || cluster.readiness(0).obstacle().is_some_and(|why| why.contains("n1 has a fresher Raft log"));
    wait_until("it has decided", || waits() || cluster.readiness(0) == Readiness::Ready);
    assert!(waits(), "it goes on without a commit that was seen");
    cluster.kill([0]);
    std::fs::write(cluster.log_file(0), synced).unwrap();
    cluster.start([0]);
    cluster.converge(0..2);
}
