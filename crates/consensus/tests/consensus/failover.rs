use crosstap_consensus::Error;

use crate::assert_held_back;
use crate::harness::{Cluster, Command, wait_until};

#[test]
fn a_killed_leader_is_replaced_and_rejoins() {
    let mut cluster = Cluster::running(3, 1);
    let (leader, _) = cluster.roles(3);
    cluster.kill([leader]);
    cluster.add(3);
    cluster.start([leader]);
    cluster.add(leader);
    cluster.converge(0..4);
}

#[test]
fn a_paused_leader_is_replaced_and_follows_when_it_wakes() {
    let mut cluster = Cluster::running(3, 0);
    let (leader, followers) = cluster.roles(3);
    let paused = cluster.pause(leader);
    cluster.add(followers[0]);
    drop(paused);
    cluster.add(leader);
    cluster.converge(0..3);
}

#[test]
fn a_leader_that_is_cut_off_confirms_nothing_and_knows_it() {
    let mut cluster = Cluster::running(3, 0);
    let (leader, followers) = cluster.roles(3);
    cluster.isolate(&[leader]);
    let doomed = cluster.propose(leader, Command::Add(u64::MAX, Default::default()));
    cluster.add(followers[0]);
    assert!(matches!(cluster.join(doomed), Err(Error::Unconfirmed(_))));
    assert_eq!(cluster.leader_seen_by(leader), None);
    cluster.heal();
    cluster.converge(0..3);
    assert!(!cluster.state(leader).numbers.contains(&u64::MAX));
}

#[test]
fn a_follower_that_cannot_hear_the_leader_does_not_stop_the_others() {
    let mut cluster = Cluster::running(3, 0);
    let (leader, followers) = cluster.roles(3);
    cluster.cut([(leader, followers[0])]);
    wait_until("the follower has lost this leader", || cluster.leader_seen_by(followers[0]) != Some(leader));
    cluster.add(followers[1]);
    cluster.heal();
    cluster.converge(0..3);
}

#[test]
fn a_leader_that_reaches_one_follower_does_not_keep_it_from_voting() {
    let mut cluster = Cluster::running(5, 0);
    let (leader, followers) = cluster.roles(5);
    cluster.kill([followers[0]]);
    cluster.cut(followers[2..].iter().flat_map(|&far| [(leader, far), (far, leader)]));
    cluster.add(followers[3]);
    cluster.converge(followers[1..].iter().copied());
}

#[test]
fn an_idle_sole_voter_stays_leader() {
    let mut cluster = Cluster::running(1, 0);
    std::thread::sleep(crate::LONG_ENOUGH);
    assert_eq!(cluster.leader_seen_by(0), Some(0));
    cluster.add(0);
}

#[test]
fn rolling_restarts_lose_nothing() {
    let mut cluster = Cluster::running(3, 1);
    for (round, node) in (0..4).cycle().take(8).enumerate() {
        if round < 4 {
            let consensus = cluster.node(node);
            cluster.join(cluster.spawn(node, async move { consensus.shutdown().await }));
            let late = cluster.propose(node, Command::Add(0, Default::default()));
            assert!(matches!(cluster.join(late), Err(Error::Stopped)));
        }
        cluster.kill([node]);
        cluster.add((node + 1) % 4);
        cluster.start([node]);
        cluster.converge([node]);
    }
    cluster.converge(0..4);
}

#[test]
fn with_one_of_five_voters_gone_the_others_still_restart() {
    let mut cluster = Cluster::running(5, 0);
    let (leader, followers) = cluster.roles(5);
    cluster.kill([followers[0], leader]);
    cluster.start([leader]);
    cluster.converge([leader]);
    // The restarted voter is needed for a majority now.
    cluster.kill([followers[1]]);
    cluster.add(leader);
    cluster.converge([leader, followers[2], followers[3]]);
}

#[test]
fn a_leader_that_takes_no_calls_can_step_down() {
    let mut cluster = Cluster::running(3, 0);
    let (leader, followers) = cluster.roles(3);
    cluster.cut(followers.iter().map(|&follower| (follower, leader)));
    wait_until("another node leads", || {
        let consensus = cluster.node(leader);
        cluster.join(cluster.spawn(leader, async move { consensus.step_down(None).await }));
        cluster.leader_seen_by(followers[0]).is_some_and(|new| new != leader)
    });
    cluster.add(followers[0]);
    cluster.heal();
    cluster.converge(0..3);
}

#[test]
fn a_leader_that_crashes_over_and_over_is_replaced() {
    let mut cluster = Cluster::running(3, 0);
    let (leader, followers) = cluster.roles(3);
    wait_until("another node leads", || {
        cluster.kill([leader]);
        cluster.start([leader]);
        std::thread::sleep(std::time::Duration::from_millis(500));
        cluster.leader_seen_by(followers[0]).is_some_and(|new| new != leader)
    });
    cluster.add(leader);
    cluster.converge(0..3);
}

#[test]
fn after_a_power_cut_the_cluster_waits_for_all_its_voters() {
    let mut cluster = Cluster::running(3, 2);
    cluster.kill(0..5);
    cluster.start([0, 1, 3]);
    assert_held_back(&cluster, &[0, 1, 3], "no answer from n2");
    cluster.start([2]);
    cluster.add(3);
    cluster.converge(0..4);
}

#[test]
fn force_vote_does_without_a_voter_that_never_returns() {
    let mut cluster = Cluster::running(3, 0);
    cluster.kill(0..3);
    cluster.start_with(1, true);
    cluster.start_with(2, true);
    cluster.add(1);
    cluster.converge([1, 2]);
}

#[test]
fn an_oversized_command_is_refused() {
    let cluster = Cluster::running(1, 0);
    let refusal = cluster.join(cluster.propose(0, Command::Add(0, vec![0; 16 << 20].into())));
    assert!(matches!(refusal, Err(Error::BadCommand(_))));
}

#[test]
fn a_node_reaches_most_voters_only_from_their_side_of_a_cut() {
    let cluster = Cluster::running(3, 1);
    cluster.isolate(&[2, 3]);
    let reaches = |node| {
        let consensus = cluster.node(node);
        cluster.join(cluster.spawn(node, async move { consensus.reaches_most_voters().await }))
    };
    assert!(!reaches(2) && !reaches(3));
    wait_until("the others reach each other", || reaches(0) && reaches(1));
}
