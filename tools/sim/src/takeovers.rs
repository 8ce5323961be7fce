//! Agents that are replaced by successors, alone and in an upgrade.

use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{MICROSECOND, MILLISECOND, Micros, SECOND, SteadyTime};

use crate::check;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::{QUANTUM, at};
use crate::workload::Workload;
use crate::world::World;

const TAPS: usize = 3;
const BEGIN: SteadyTime = at(20);

fn scenario(seed: u64, faults: Vec<Fault>) -> Scenario {
    Scenario {
        profile: format!("carrier,packets=20,data=30%,seed={seed},taps={TAPS},pps=150,duration=60s"),
        faults,
        ..Scenario::calm(seed, 3, TAPS, 6)
    }
}

/// Checks every promise of a run in which `operate` has acted, and then lets `inspect` see it.
fn play(scenario: &Scenario, operate: impl FnOnce(&mut World), inspect: impl FnOnce(&World)) {
    let workload = Workload::new(scenario);
    let mut world = World::new(scenario, &workload, false);
    world.run_until(BEGIN).unwrap();
    operate(&mut world);
    let result = world.run().and_then(|()| check::promises(&mut world));
    result.unwrap_or_else(|violation| panic!("{:?}: {violation:?}", scenario.faults));
    inspect(&world);
}

fn has_acks(world: &World, status: AckStatus) -> bool {
    world.agents.iter().flat_map(|agent| &agent.acks).any(|ack| ack.status == status)
}

/// With no gap, the checks have held every record against the run without faults.
fn assert_seamless(world: &World) {
    let faults = &world.scenario.faults;
    (0..TAPS as u16).for_each(|tap| assert_eq!(world.raft.cluster.gap(tap), Micros::ZERO, "{faults:?}"));
    assert!(world.give_ups.is_empty(), "{faults:?}");
    assert!(world.agents.iter().all(|agent| agent.rejection.is_none()), "{faults:?}");
    assert!(!has_acks(world, AckStatus::Refused) && !has_acks(world, AckStatus::Dropped), "{faults:?}");
    assert!(world.raft.cluster.taps[0].incarnation > 1, "{faults:?}");
}

#[test]
fn agents_that_are_replaced_in_turn_leave_no_gap_and_nothing_to_spool() {
    let operate = |world: &mut World| {
        for turn in 0..2 * TAPS {
            world.start_successor(turn % TAPS);
            world.run_until(world.now + 5300 * MILLISECOND).unwrap();
        }
    };
    play(&scenario(0, Vec::new()), operate, |world| {
        assert_seamless(world);
        assert!(world.raft.cluster.taps.iter().all(|tap| tap.incarnation == 3));
        assert!(world.agents.iter().all(|agent| agent.unacked.is_empty()));
    });
}

#[test]
fn the_checks_catch_an_overlap_from_before_the_successor_began() {
    let scenario = scenario(0, Vec::new());
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    world.run_until(BEGIN).unwrap();
    world.start_successor(0);
    world.run().unwrap();
    world.agents[0].acks[0].status = AckStatus::Overlap;
    let result = format!("{:?}", check::promises(&mut world));
    assert!(result.contains("was left to another agent, but none pushed it"), "{result}");
}

#[test]
fn a_fault_of_the_nodes_at_any_moment_of_a_takeover_leaves_no_gap() {
    let kinds =
        [Kind::Kill, Kind::Pause, Kind::Isolate, Kind::CutFromOneTap, Kind::CutTapsOff, Kind::PowerCut];
    for seed in 0..8 * kinds.len() {
        let (kind, moment) = (kinds[seed % kinds.len()], (seed / kinds.len()) as u64);
        let at = BEGIN + moment * 700 * MILLISECOND;
        let node = [None, Some(2)][moment as usize % 2];
        let scenario = scenario(seed as u64, vec![Fault { at, duration: 6 * SECOND, kind, node, tap: 0 }]);
        let operate = |world: &mut World| {
            world.run_until(BEGIN + 300 * MILLISECOND).unwrap();
            world.start_successor(0);
        };
        play(&scenario, operate, assert_seamless);
    }
}

#[test]
fn a_successor_whose_predecessor_has_died_registers_before_the_tap_is_given_up_on() {
    let death = Fault { at: BEGIN, duration: Micros::ZERO, kind: Kind::TapDies, node: None, tap: 0 };
    let operate = |world: &mut World| {
        world.run_until(BEGIN + SECOND).unwrap();
        world.start_successor(0);
        world.run_until(world.now + SECOND / 2).unwrap();
        assert_eq!(world.raft.cluster.taps[0].incarnation, 2);
    };
    play(&scenario(0, vec![death]), operate, |world| {
        assert!(world.give_ups.is_empty() && world.raft.cluster.gap(0) > Micros::ZERO);
    });
}

/// The new agents hold for 20 s before the nodes stop. Their buffers last for about `buffer_s`.
fn upgrade(downtime_s: u64, buffer_s: u64, has_disk: bool, inspect: impl FnOnce(&World)) {
    let (at, duration) = (BEGIN + 20 * SECOND, downtime_s * SECOND);
    let mut scenario = scenario(1, vec![Fault { at, duration, kind: Kind::PowerCut, node: None, tap: 0 }]);
    scenario.tap_disk.waits = has_disk;
    let operate = |world: &mut World| {
        for tap in 0..TAPS {
            let slices = world.workload.batches[tap].iter().flat_map(|batch| &batch.slices);
            let cost_bytes: u64 = slices
                .map(|slice| slice.bytes.len() as u64 + crosstap_protocol::turn::SLICE_OVERHEAD_BYTES)
                .sum();
            world.start_agent_with(tap, true, cost_bytes * buffer_s / 60);
            world.agents[TAPS + tap].is_of_other_release = true;
        }
        world.run_until(at + SECOND).unwrap();
        assert_eq!(has_acks(world, AckStatus::Overlap), !has_disk, "the buffers have filled");
        world.agents.iter_mut().for_each(|agent| agent.is_of_other_release ^= true);
        world.run_until(at + duration + 10 * SECOND).unwrap();
        (0..TAPS).for_each(|old| world.stop_agent(old));
    };
    play(&scenario, operate, inspect);
}

#[test]
fn an_upgrade_leaves_no_gap_although_the_new_agents_have_discarded_committed_time() {
    upgrade(2, 24, false, assert_seamless);
}

#[test]
fn an_upgrade_that_outlasts_the_new_agents_buffers_leaves_no_gap_if_they_have_disks() {
    upgrade(15, 12, true, assert_seamless);
}

#[test]
fn time_that_a_new_agent_has_discarded_before_it_was_committed_is_a_gap_and_is_not_called_lost() {
    upgrade(15, 12, false, |world| {
        assert!(
            (0..TAPS as u16).all(|tap| (MICROSECOND..20 * SECOND).contains(&world.raft.cluster.gap(tap)))
        );
        assert!(!has_acks(world, AckStatus::Refused) && !has_acks(world, AckStatus::Dropped));
    });
}

/// The only voter holds its answers for that commit until the other node is back.
#[test]
fn a_takeover_leaves_nothing_unanswered_if_the_second_of_two_nodes_dies_just_after_a_commit() {
    for commits in 1..4 {
        let scenario = Scenario { nodes: 2, storm: true, ..scenario(commits, Vec::new()) };
        let operate = |world: &mut World| {
            world.start_successor(0);
            let last = world.raft.cluster.members[0].last_commit + commits;
            while world.raft.cluster.members[0].last_commit < last {
                world.run_until(world.now + QUANTUM).unwrap();
            }
            world.begin(Fault {
                at: world.now,
                duration: 15 * SECOND,
                kind: Kind::Kill,
                node: Some(1),
                tap: 0,
            });
        };
        play(&scenario, operate, |world| {
            assert_seamless(world);
            assert!(world.agents.iter().all(|agent| agent.unacked.is_empty()), "after {commits} commits");
        });
    }
}
