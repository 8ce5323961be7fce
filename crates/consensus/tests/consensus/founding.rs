use crate::assert_held_back;
use crate::harness::Cluster;

#[test]
fn a_single_node_founds_a_cluster_and_keeps_it_across_a_kill() {
    let mut cluster = Cluster::running(1, 0);
    cluster.kill([0]);
    cluster.start([0]);
    cluster.add(0);
    cluster.converge([0]);
}

#[test]
fn founding_waits_for_every_voter_but_for_no_learner() {
    let mut cluster = Cluster::new(3, 2);
    cluster.start([0, 1, 3]);
    assert_held_back(&cluster, &[0, 1, 3], "needs n2 running");
    cluster.start([2]);
    cluster.add(3);
    cluster.converge(0..4);
}

#[test]
fn only_the_founders_genesis_counts() {
    let mut cluster = Cluster::new(3, 0);
    for node in 0..3 {
        cluster.ballast = vec![node as u64];
        cluster.start([node]);
    }
    cluster.converge(0..3);
    assert_eq!(cluster.state(2).ballast, [0]);
}

#[test]
fn a_wiped_founder_with_a_wiped_minority_founds_no_second_cluster() {
    let mut cluster = Cluster::running(5, 0);
    cluster.kill([0, 1]);
    cluster.wipe(0);
    cluster.wipe(1);
    cluster.isolate(&[0, 1]);
    cluster.start([0, 1]);
    cluster.add(2);
    assert_held_back(&cluster, &[0, 1], "needs n2, n3, n4 running");
    cluster.heal();
    cluster.converge(0..5);
}

#[test]
fn a_wiped_lone_voter_does_not_erase_its_learner() {
    let mut cluster = Cluster::running(1, 1);
    cluster.kill([0]);
    cluster.wipe(0);
    cluster.start([0]);
    assert_held_back(&cluster, &[0], "empty or damaged disks (n0)");

    // The learner's copy brings it back.
    cluster.kill([0]);
    std::fs::copy(cluster.log_file(1), cluster.log_file(0)).unwrap();
    cluster.start([0]);
    cluster.add(1);
    cluster.converge(0..2);
}

#[test]
fn a_cluster_founded_anew_leaves_a_node_of_the_old_one_alone() {
    let mut cluster = Cluster::running(3, 1);
    cluster.kill(0..4);
    (0..3).for_each(|node| cluster.wipe(node));
    let old_log = std::fs::read(cluster.log_file(3)).unwrap();
    cluster.start(0..3);
    cluster.add(0);
    cluster.start([3]);
    assert_held_back(&cluster, &[3], "two clusters");
    assert!(std::fs::read(cluster.log_file(3)).unwrap() == old_log);
}
