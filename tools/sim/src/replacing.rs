//! An operator who replaces disks and restarts nodes, going only by what `status` says.

use std::sync::Arc;

use crosstap_protocol::status::Status;
use crosstap_timing::{MICROSECOND, Micros, SECOND};

use crate::check;
use crate::network::Cut;
use crate::parts::sink::Mount;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::{QUANTUM, at};
use crate::workload::Workload;
use crate::world::World;

/// Asks as `crosstap status` does, again and again, until the answer is the one that is wanted.
fn await_status(world: &mut World, patience: Micros, is_wanted: fn(&Status) -> bool) -> bool {
    let (mut since, until) = (world.now + MICROSECOND, world.now + patience);
    while world.now < until && !world.raft.cluster.is_finished() {
        world.run_until(world.now + QUANTUM).unwrap();
        let leader = world.raft.leader.and_then(|leader| world.hosts[leader].process.as_ref());
        if let Some(node) = leader.map(|process| &process.node).filter(|node| node.has_heard_all_since(since))
        {
            let asked = std::mem::replace(&mut since, world.now + MICROSECOND);
            if is_wanted(&node.status_since(asked)) {
                return !world.raft.cluster.is_finished();
            }
        }
    }
    false
}

fn replace_disks_in_turn(is_go_ahead: fn(&Status) -> bool) {
    for (seed, nodes, kind) in [
        (0, 3, Kind::EmptyDisk),
        (1, 5, Kind::EmptyDisk),
        (2, 3, Kind::RolledBackDisk),
        (3, 4, Kind::EmptyDisk),
    ] {
        let scenario = Scenario {
            profile: format!("carrier,packets=20,data=30%,seed={seed},taps=3,pps=300,duration=90s"),
            // Restarts in quick succession may make records late.
            storm: true,
            ..Scenario::calm(seed, nodes, 3, 12)
        };
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run_until(at(30)).unwrap();
        for node in 0..nodes {
            world.begin(Fault { at: world.now, duration: SECOND / 10, kind, node: Some(node), tap: 0 });
            assert!(await_status(&mut world, 60 * SECOND, is_go_ahead), "there is no go-ahead");
            for object in world.raft.cluster.objects() {
                let has =
                    |node: usize| world.hosts[node].disk.packs.values().flatten().any(|o| o.matches(object));
                assert!((0..nodes).filter(|&node| has(node)).count() >= 2, "seed {seed}: {object:?}");
            }
        }
        world.run().unwrap();
        check::promises(&mut world).unwrap();
    }
}

#[test]
fn disks_that_are_replaced_on_the_go_ahead_lose_nothing() {
    replace_disks_in_turn(|status| status.may_restart);
}

#[test]
fn disks_that_are_replaced_once_no_piece_is_short_of_copies_lose_nothing() {
    replace_disks_in_turn(|status| status.ready && status.pieces_short_of_copies == 0);
}

#[test]
fn what_a_dead_node_held_is_copied_again_after_10_s() {
    let scenario = Scenario {
        profile: "carrier,packets=20,data=30%,taps=3,pps=300,duration=60s".into(),
        ..Scenario::calm(0, 5, 3, 12)
    };
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    world.run_until(at(30)).unwrap();
    world.kill(4);
    // The failure timeout comes first, and then a look for what is lacking and one for what has been copied.
    world.run_until(at(44)).unwrap();
    for object in world.raft.cluster.objects() {
        let has = |node: usize| world.hosts[node].disk.packs.values().flatten().any(|o| o.matches(object));
        assert!((0..4).filter(|&node| has(node)).count() >= 2, "one copy of {object:?}");
    }
}

/// One fault begins and stays. If `status` then allows it, a node is switched off for 30 s, and returns with an empty disk.
/// No record may be lost or late. Returns whether it always allowed that: with three nodes, four, and four in three sites.
fn wipe_a_node_on_the_go_ahead(begin_fault: fn(&mut World)) -> [bool; 3] {
    let is_allowed = |nodes, sites, wiped: usize| {
        let scenario = Scenario {
            sites,
            profile: "carrier,packets=20,data=30%,taps=3,pps=100,duration=70s".into(),
            ..Scenario::calm(wiped as u64, nodes, 3, 12)
        };
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run_until(at(10)).unwrap();
        begin_fault(&mut world);
        world.run_until(at(22)).unwrap();
        let is_allowed = await_status(&mut world, 5 * SECOND, |status| status.may_restart);
        if is_allowed {
            let (kind, node) = (Kind::EmptyDisk, Some(wiped));
            world.begin(Fault { at: world.now, duration: 30 * SECOND, kind, node, tap: 0 });
            let outcome = world.run().and_then(|()| check::promises(&mut world));
            outcome.unwrap_or_else(|violation| {
                panic!("without node {wiped} of {nodes} in {sites} sites: {violation:?}")
            });
        }
        is_allowed
    };
    // Every node is tried, also after one was not allowed.
    [(3, 1), (4, 1), (4, 3)]
        .map(|(nodes, sites)| (0..nodes).filter(|&wiped| is_allowed(nodes, sites, wiped)).count() == nodes)
}

#[test]
fn a_sound_cluster_gives_the_go_ahead() {
    assert_eq!(wipe_a_node_on_the_go_ahead(|_| {}), [true; 3]);
}

#[test]
fn the_go_ahead_is_right_beside_a_full_disk() {
    assert_eq!(wipe_a_node_on_the_go_ahead(|world| world.hosts[1].disk.full = true), [false, true, false]);
}

#[test]
fn the_go_ahead_is_right_beside_a_disk_that_damages_all_objects_or_some() {
    assert_eq!(wipe_a_node_on_the_go_ahead(|world| world.hosts[1].disk.damages_one_in = 1), [false; 3]);
    assert_eq!(wipe_a_node_on_the_go_ahead(|world| world.hosts[1].disk.damages_one_in = 30), [false; 3]);
}

#[test]
fn the_go_ahead_is_right_beside_a_slow_disk() {
    assert_eq!(wipe_a_node_on_the_go_ahead(|world| world.hosts[1].disk.delay = SECOND), [true; 3]);
}

#[test]
fn the_go_ahead_is_right_while_two_voters_cannot_reach_each_other() {
    let cut_followers_apart = |world: &mut World| {
        let leader = world.raft.leader.unwrap();
        world.network.cuts.push(Cut::Between((leader + 1) % 3, (leader + 2) % 3));
    };
    assert_eq!(wipe_a_node_on_the_go_ahead(cut_followers_apart), [false; 3]);
}

#[test]
fn the_go_ahead_is_right_while_a_tap_cannot_reach_a_node() {
    assert_eq!(
        wipe_a_node_on_the_go_ahead(|world| world.network.cuts.push(Cut::NodeFromTap(1, 0))),
        [true; 3]
    );
}

#[test]
fn the_go_ahead_is_right_while_a_node_lacks_the_sink() {
    let unmount_and_await_records = |world: &mut World| {
        world.places.mounts.insert(1, Mount::Empty);
        world.run_until(at(35)).unwrap();
    };
    assert_eq!(wipe_a_node_on_the_go_ahead(unmount_and_await_records), [false; 3]);
}

/// Two nodes have new addresses, which one tap's firewall does not allow.
fn move_two_nodes(world: &mut World) {
    for node in 0..2 {
        world.network.cuts.push(Cut::NodeFromTap(node, 0));
        world.begin(Fault {
            at: world.now,
            duration: SECOND / 10,
            kind: Kind::Kill,
            node: Some(node),
            tap: 0,
        });
        Arc::make_mut(&mut Arc::make_mut(&mut world.raft.cluster).members[node]).admitted = false;
        world.run_until(world.now + 15 * SECOND).unwrap();
    }
}

#[test]
fn the_go_ahead_is_right_while_two_nodes_are_not_admitted() {
    assert_eq!(wipe_a_node_on_the_go_ahead(move_two_nodes), [false, true, true]);
}

#[test]
fn moved_nodes_that_a_tap_cannot_reach_lose_their_shards_and_the_tap_is_not_given_up() {
    let scenario = Scenario {
        profile: "carrier,packets=20,data=30%,taps=3,pps=100,duration=80s".into(),
        ..Scenario::calm(0, 3, 3, 12)
    };
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    world.run_until(at(10)).unwrap();
    move_two_nodes(&mut world);
    assert_eq!(world.raft.cluster.shard_counts(), [0, 0, 12]);
    world.run().unwrap();
    assert!(world.give_ups.is_empty());
    check::promises(&mut world).unwrap();
}
