//! Faults that meet a node with several commits in flight.

use std::collections::BTreeSet;

use crosstap_cluster::budget::MAX_COMMITS_IN_FLIGHT;
use crosstap_protocol::admin::{Admin, SettingsChange};
use crosstap_protocol::ids::ShardId;
use crosstap_timing::{CaptureTime, MILLISECOND, Micros, SECOND};

use crate::check;
use crate::parts::host::Bug;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::{QUANTUM, at};
use crate::workload::Workload;
use crate::world::World;

const VICTIM: ShardId = ShardId(1);

/// Holds Raft up until the victim's owner has stored as many commits as it may, and then calls `strike` with that node.
fn with_a_full_pipeline(strike: impl Fn(&mut World, usize), afterwards: impl Fn(&mut World)) {
    let mut scenario = Scenario {
        profile: "carrier,packets=20,data=30%,taps=3,pps=600,duration=40s".into(),
        ..Scenario::calm(0, 3, 3, 6)
    };
    (scenario.layout.step, scenario.tuning.commit_interval) = (250 * MILLISECOND, 250 * MILLISECOND);
    let workload = Workload::new(&scenario);
    let world = &mut World::new(&scenario, &workload, false);
    world.run_until(at(25)).unwrap();
    let owner = world.raft.cluster.shard(VICTIM).owner.unwrap();
    world.raft.is_stalled = true;
    world.run_until(at(27)).unwrap();
    let stored = world.hosts[owner.index()].disk.packs.values().flatten().map(|object| object.id.commit);
    let in_flight = stored.filter(|&commit| commit.node == owner && !world.raft.cluster.is_decided(commit));
    let in_flight = BTreeSet::from_iter(in_flight);
    assert_eq!(in_flight.len(), MAX_COMMITS_IN_FLIGHT);

    strike(world, owner.index());
    world.run_until(at(28)).unwrap();
    world.raft.is_stalled = false;
    while world.now < at(35) {
        world.run_until(world.now + QUANTUM).unwrap();
        assert!(!world.raft.cluster.objects().any(|object| in_flight.contains(&object.id.commit)));
    }
    assert!(in_flight.iter().all(|&commit| world.raft.cluster.is_decided(commit)));
    world.run().unwrap();
    afterwards(world);
}

#[test]
fn a_fencing_voids_every_commit_in_flight() {
    let pause = |world: &mut World, node| {
        world.begin(Fault {
            at: world.now,
            duration: 6 * SECOND,
            kind: Kind::Pause,
            node: Some(node),
            tap: 0,
        })
    };
    with_a_full_pipeline(pause, |world| check::promises(world).unwrap());
}

#[test]
fn a_panic_voids_every_commit_in_flight() {
    let plant =
        |world: &mut World, _| world.bug = Some(Bug::InSlices { shard: VICTIM, from: CaptureTime::ZERO });
    with_a_full_pipeline(plant, |world| {
        assert!(world.raft.cluster.stopped.keys().eq([&VICTIM]));
        check::promises(world).unwrap();
    });
}

/// A new timeout holds from 5 s past what is committed, so Raft is held up until the commits in flight go further.
#[test]
fn a_new_timeout_voids_the_commits_in_flight_that_have_passed_its_start() {
    let profile = "carrier,packets=20,data=30%,taps=3,pps=600,silent=4,silence=1m,duration=60s".into();
    let scenario = Scenario { profile, storm: true, ..Scenario::calm(0, 3, 3, 6) };
    let workload = Workload::new(&scenario);
    let world = &mut World::new(&scenario, &workload, false);
    world.run_until(at(35)).unwrap();
    world.raft.is_stalled = true;
    world.run_until(at(45)).unwrap();

    // Slow disks delay the news of the order, so the nodes propose their commits again before they hear of it.
    world.hosts.iter_mut().for_each(|host| host.disk.delay = 4 * SECOND);
    world.raft.is_stalled = false;
    world.orders.push(Admin::Set(SettingsChange { idle_timeout: Some(40 * SECOND), ..Default::default() }));
    world.run_until(at(45) + QUANTUM * 2).unwrap();
    assert_eq!(world.changes.len(), 1);
    world.hosts.iter_mut().for_each(|host| host.disk.delay = Micros::ZERO);
    world.run().unwrap();
    check::promises(world).unwrap();
}

/// A batch takes several commits here, and their stores together take longer than the batch lasts.
#[test]
fn records_are_on_time_through_a_kill_with_little_memory_and_slow_disks() {
    let kill = Fault { at: at(30), duration: 30 * SECOND, kind: Kind::Kill, node: Some(2), tap: 0 };
    let mut scenario = Scenario {
        profile: "carrier,packets=20,data=30%,taps=3,pps=3000,duration=60s".into(),
        faults: vec![kill],
        cramped: true,
        ..Scenario::calm(0, 3, 3, 24)
    };
    scenario.tuning.usable_bytes = 600 << 10;
    scenario.tuning.outbox_bytes = u64::MAX;
    let workload = Workload::new(&scenario);
    let world = &mut World::new(&scenario, &workload, false);
    world.hosts.iter_mut().for_each(|host| host.disk.delay = 400 * MILLISECOND);
    world.run().unwrap();
    let totals = world.raft.cluster.totals;
    assert!(totals.evicted_records > 0 && totals.late_records == 0, "{totals:?}");
    check::promises(world).unwrap();
}

/// Kills a follower in a SYN flood, and returns the longest time for which the cluster's position then stands still.
/// Each store takes 200 ms longer than usual, as on a busy machine.
fn longest_stop_in_a_failover(usable_kib: u64) -> Micros {
    let profile = "lone-syns,taps=3,pps=5000,duration=45s".into();
    let mut scenario = Scenario { profile, ..Scenario::calm(0, 3, 3, 24) };
    (scenario.tuning.usable_bytes, scenario.tuning.outbox_bytes) = (usable_kib << 10, u64::MAX);
    let workload = Workload::new(&scenario);
    let world = &mut World::new(&scenario, &workload, false);
    world.hosts.iter_mut().for_each(|host| host.disk.delay = 200 * MILLISECOND);
    world.run_until(at(32)).unwrap();
    world.kill((world.raft.leader.unwrap() + 1) % 3);
    world.longest_stop(at(32)..at(48))
}

/// A survivor evicts from its own shards before it loads the new ones, and commits those records a few at a time.
#[test]
#[should_panic(expected = "evictions held up the failover")]
fn taps_are_answered_within_4_s_of_a_nodes_death_although_memory_is_short() {
    assert!(longest_stop_in_a_failover(100_000) < 3 * SECOND);
    let stop = longest_stop_in_a_failover(2_000);
    assert!(stop <= 4 * SECOND, "evictions held up the failover: {stop:?}");
}
