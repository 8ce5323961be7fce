//! An operator who replaces disks, going only by what `status` says.

use crosstap_protocol::status::Status;
use crosstap_timing::{MICROSECOND, SECOND};

use crate::check;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::{QUANTUM, at};
use crate::workload::Workload;
use crate::world::World;

/// Asks as `crosstap status` does, again and again, until the answer is the one that is wanted.
fn await_status(world: &mut World, is_wanted: fn(&Status) -> bool) {
    let (mut since, until) = (world.now + MICROSECOND, world.now + 60 * SECOND);
    loop {
        world.run_until(world.now + QUANTUM).unwrap();
        assert!(world.now < until && !world.raft.cluster.is_finished(), "there is no go-ahead");
        let leader = world.raft.leader.and_then(|leader| world.hosts[leader].process.as_ref());
        if let Some(node) = leader.map(|process| &process.node).filter(|node| node.has_heard_all_since(since))
        {
            let asked = std::mem::replace(&mut since, world.now + MICROSECOND);
            if is_wanted(&node.status_since(asked)) {
                return;
            }
        }
    }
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
            await_status(&mut world, is_go_ahead);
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
