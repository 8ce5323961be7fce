use std::fs;

use crate::assert_held_back;
use crate::harness::{Cluster, wait_until};

fn flip_a_bit(cluster: &Cluster, node: usize) {
    let mut bytes = fs::read(cluster.log_file(node)).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(cluster.log_file(node), bytes).unwrap();
}

#[test]
fn any_one_node_with_an_empty_damaged_or_old_disk_rejoins() {
    let mut cluster = Cluster::running(3, 1);
    let old: Vec<_> = (0..4).map(|node| fs::read(cluster.log_file(node)).unwrap()).collect();
    for fault in ["empty", "damaged", "old"] {
        let (leader, followers) = cluster.roles(3);
        for node in [followers[0], 3, leader] {
            for _ in 0..5 {
                cluster.add(node);
            }
            cluster.converge(0..4);
            cluster.kill([node]);
            match fault {
                "empty" => cluster.wipe(node),
                "damaged" => flip_a_bit(&cluster, node),
                _ => fs::write(cluster.log_file(node), &old[node]).unwrap(),
            }
            cluster.start([node]);
            cluster.converge(0..4);
            assert!(fault != "damaged" || cluster.dir(node).join("raft.log.damaged").exists());
        }
    }
}

/// Commits a command that only two of three voters hold, stops all three, and rolls one of the two back.
/// Returns the one that has it, the one that forgot it, and the one that never had it.
fn forget_a_commit(cluster: &mut Cluster) -> [usize; 3] {
    let (holder, followers) = cluster.roles(3);
    let (forgetter, outsider) = (followers[0], followers[1]);
    let old = fs::read(cluster.log_file(forgetter)).unwrap();
    cluster.kill([outsider]);
    cluster.add(holder);
    cluster.add(holder);
    cluster.add(holder);
    cluster.kill([holder, forgetter]);
    fs::write(cluster.log_file(forgetter), old).unwrap();
    [holder, forgetter, outsider]
}

#[test]
fn a_rolled_back_voter_does_not_elect_one_that_lacks_a_commit() {
    let mut cluster = Cluster::running(3, 0);
    let [holder, forgetter, outsider] = forget_a_commit(&mut cluster);
    cluster.start([forgetter, outsider]);
    assert_held_back(&cluster, &[forgetter, outsider], &format!("no answer from n{holder}"));

    // They hear of the commit, and the holder cannot send it: they still must not elect each other.
    cluster.cut([(holder, forgetter), (holder, outsider)]);
    cluster.start([holder]);
    std::thread::sleep(crate::LONG_ENOUGH);
    assert_eq!([forgetter, outsider].map(|node| cluster.leader_seen_by(node)), [None, None]);

    cluster.heal();
    cluster.add(outsider);
    cluster.converge(0..3);
}

#[test]
fn a_node_with_commits_that_force_vote_gave_up_stops_and_says_so() {
    let mut cluster = Cluster::running(3, 0);
    let kept = cluster.confirmed.clone();
    let [holder, forgetter, outsider] = forget_a_commit(&mut cluster);
    cluster.confirmed = kept;
    cluster.start_with(forgetter, true);
    cluster.start_with(outsider, true);
    cluster.add(outsider);

    cluster.start([holder]);
    let consensus = cluster.node(holder);
    let failure = cluster.join(cluster.spawn(holder, async move { consensus.failed().await }));
    assert!(failure.to_string().contains("has since lost"), "{failure}");
    cluster.kill([holder]);
    cluster.wipe(holder);
    cluster.start([holder]);
    cluster.converge(0..3);
}

#[test]
fn a_power_cut_that_also_wipes_a_voter_needs_no_operator() {
    let mut cluster = Cluster::running(3, 0);
    let [_, forgetter, outsider] = forget_a_commit(&mut cluster);
    cluster.wipe(forgetter);
    cluster.start(0..3);
    cluster.add(outsider);
    cluster.converge(0..3);
}

#[test]
fn when_most_voters_lose_their_disks_the_operator_decides() {
    let mut cluster = Cluster::running(3, 0);
    cluster.kill(0..3);
    cluster.wipe(0);
    cluster.wipe(1);
    cluster.start(0..3);
    assert_held_back(&cluster, &[0, 1, 2], "empty or damaged disks (n0, n1)");
    cluster.kill([0]);
    cluster.start_with(0, true);
    cluster.add(1);
    cluster.converge(0..3);
}

#[test]
fn a_lone_voter_with_a_damaged_log_does_not_carry_on_with_less() {
    let mut cluster = Cluster::running(1, 0);
    (0..5).for_each(|_| cluster.add(0));
    cluster.kill([0]);
    flip_a_bit(&cluster, 0);
    cluster.start([0]);
    assert_held_back(&cluster, &[0], "disks");
}

#[test]
fn a_node_that_cannot_read_its_log_rejoins_if_others_have_it_and_otherwise_fails() {
    let mut cluster = Cluster::running(3, 0);
    cluster.add(0);
    cluster.converge(0..3);
    let spoil = |cluster: &Cluster, node| {
        fs::remove_file(cluster.log_file(node)).unwrap();
        // Reading this from its start gives EIO, as a bad sector does.
        std::os::unix::fs::symlink("/proc/self/mem", cluster.log_file(node)).unwrap();
    };
    cluster.kill([0]);
    spoil(&cluster, 0);
    cluster.start([0]);
    cluster.converge(0..3);

    cluster.kill(0..3);
    spoil(&cluster, 0);
    cluster.start([0]);
    let node = cluster.node(0);
    let failure = cluster.spawn(0, async move { node.failed().await.to_string() });
    wait_until("it fails", || failure.is_finished());
    assert!(cluster.join(failure).contains("raft.log: Input/output error"));
}

#[test]
fn a_lone_voter_that_was_given_a_stale_log_names_the_node_with_a_fresher_one() {
    let mut cluster = Cluster::running(1, 2);
    let stale = fs::read(cluster.log_file(2)).unwrap();
    cluster.kill([2]);
    (0..3).for_each(|_| cluster.add(0));
    cluster.converge(0..2);
    cluster.kill([0]);
    fs::write(cluster.log_file(0), stale).unwrap();
    cluster.start([0, 2]);
    let names_it =
        || cluster.readiness(0).obstacle().is_some_and(|why| why.contains("n1 has a fresher Raft log"));
    wait_until("it names the node", names_it);
    cluster.kill([0]);
    fs::copy(cluster.log_file(1), cluster.log_file(0)).unwrap();
    cluster.start([0]);
    cluster.add(0);
    cluster.converge(0..3);
}

#[test]
fn the_log_is_purged_while_a_learner_is_dead_and_another_hangs() {
    let mut cluster = Cluster::running(3, 2);
    cluster.kill([3]);
    let paused = cluster.pause(4);
    let (leader, _) = cluster.roles(3);
    cluster.add_many(leader, 1600, 2000);
    wait_until("the log has been purged", || {
        cluster.add(leader);
        fs::metadata(cluster.log_file(leader)).unwrap().len() < 1_500_000
    });
    drop(paused);
    cluster.start([3]);
    cluster.converge(0..5);
    cluster.kill(0..5);
    cluster.start(0..5);
    cluster.converge(0..5);
}

#[test]
fn a_hung_disk_stalls_nobody_else_and_its_failure_is_reported() {
    for on_leader in [false, true] {
        let mut cluster = Cluster::running(3, 0);
        let (leader, followers) = cluster.roles(3);
        let victim = if on_leader { leader } else { followers[0] };
        // The next rewrite of the log blocks on opening this pipe.
        let pipe = cluster.dir(victim).join("raft.log.new");
        wait_until("no rewrite is under way", || {
            std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success()
        });
        cluster.add_many(followers[1], 1200, 0);
        cluster.converge([leader, followers[1]]);

        // A pipe takes the bytes, and then refuses to sync them.
        std::thread::spawn(|| fs::read(pipe));
        let consensus = cluster.node(victim);
        let failure = cluster.join(cluster.spawn(victim, async move { consensus.failed().await }));
        assert!(failure.to_string().contains("raft.log"), "{failure}");
        cluster.add(followers[1]);
    }
}
