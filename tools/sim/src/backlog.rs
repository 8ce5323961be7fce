//! How the outbox drains into a sink that is narrow, slow or out of one node's reach.

use crosstap_timing::{Micros, SECOND, SteadyTime};

use crate::check;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::at;
use crate::workload::Workload;
use crate::world::World;

/// Exports are steady from here on.
const STEADY: SteadyTime = at(30);
const OUTAGE: SteadyTime = at(50);
const OUTAGE_OVER: SteadyTime = at(100);
/// Before the traffic ends.
const END: SteadyTime = at(250);

fn scenario(nodes: usize, faults: Vec<Fault>) -> Scenario {
    let mut scenario = Scenario {
        profile: "lone-syns,taps=1,pps=200,duration=250s".into(),
        storm: !faults.is_empty(),
        faults,
        ..Scenario::calm(1, nodes, 1, 2 * nodes as u16)
    };
    scenario.tuning.outbox_bytes = u64::MAX;
    scenario
}

fn stored_bytes_at(world: &mut World, time: SteadyTime) -> f64 {
    world.run_until(time).unwrap();
    world.sink.values().map(|(bytes, _)| bytes.len() as f64).sum()
}

fn outbox_bytes(world: &World) -> f64 {
    world.raft.cluster.outbox().map(|file| file.object.len as f64).sum()
}

#[test]
fn the_outbox_takes_room_that_the_disk_has_gained_since_the_start() {
    let outage =
        Fault { at: OUTAGE, duration: OUTAGE_OVER - OUTAGE, kind: Kind::SinkOutage, node: None, tap: 0 };
    let mut scenario = scenario(1, vec![outage]);
    scenario.tuning.outbox_bytes = 1;
    let workload = Workload::new(&scenario);
    let world = &mut World::new(&scenario, &workload, false);
    world.run_until(STEADY).unwrap();
    world.post(world.current_process(0), Micros::ZERO, crosstap_cluster::node::Input::OutboxRoom(u64::MAX));
    world.run_until(OUTAGE_OVER).unwrap();
    assert!(world.raft.cluster.lowest_position() > world.capture_time(OUTAGE_OVER - 10 * SECOND));
}

#[test]
fn after_an_outage_the_outbox_shrinks_on_a_link_with_little_headroom() {
    let outage =
        Fault { at: OUTAGE, duration: OUTAGE_OVER - OUTAGE, kind: Kind::SinkOutage, node: None, tap: 0 };
    for (nodes, headroom) in [(1, 1.15), (3, 1.15), (7, 1.15), (3, 2.0)] {
        let scenario = scenario(nodes, vec![outage]);
        let workload = Workload::new(&scenario);
        let world = &mut World::new(&scenario, &workload, false);
        let steady = -stored_bytes_at(world, STEADY) + stored_bytes_at(world, OUTAGE);
        let steady = steady / (OUTAGE - STEADY).as_secs_f64();
        world.sink_link.bytes_per_second = Some(headroom * steady);
        let (before, backlog) = (stored_bytes_at(world, OUTAGE_OVER), outbox_bytes(world));
        let useful = (stored_bytes_at(world, END) - before) / world.sink_link.carried_bytes;
        let left = outbox_bytes(world) / backlog;
        println!(
            "{nodes} nodes, headroom {headroom}: {useful:.2} of the bytes were new, {left:.2} of the outbox is left"
        );
        assert!(useful > 0.9 && left < if headroom < 2.0 { 0.9 } else { 0.1 });
        world.sink_link.bytes_per_second = None;
        world.run().unwrap();
        check::promises(world).unwrap();
    }
}

#[test]
fn a_backlog_is_reported_a_few_files_at_a_time_while_the_log_takes_none() {
    const OVER: SteadyTime = at(200);
    let outage = Fault { at: STEADY, duration: OVER - STEADY, kind: Kind::SinkOutage, node: None, tap: 0 };
    let scenario = scenario(3, vec![outage]);
    let workload = Workload::new(&scenario);
    let world = &mut World::new(&scenario, &workload, false);
    world.run_until(OVER - SECOND).unwrap();
    assert!(world.raft.cluster.outbox().count() > 300);
    world.raft.is_stalled = true;
    world.run_until(OVER + 20 * SECOND).unwrap();
    let before = world.raft.proposals;
    world.run_until(OVER + 21 * SECOND).unwrap();
    let proposals = world.raft.proposals - before;
    assert!((1..150).contains(&proposals), "{proposals} in a second");
    world.raft.is_stalled = false;
    world.run_until(END).unwrap();
    assert!(world.raft.cluster.outbox().count() < 20);
}

fn assert_on_time(change: impl Fn(&mut World)) {
    let scenario =
        Scenario { profile: "lone-syns,taps=1,pps=200,duration=80s".into(), ..scenario(3, Vec::new()) };
    let workload = Workload::new(&scenario);
    let world = &mut World::new(&scenario, &workload, false);
    world.run_until(STEADY).unwrap();
    change(world);
    world.run().unwrap();
    check::promises(world).unwrap();
}

#[test]
fn records_are_on_time_if_the_sink_takes_seconds_to_answer() {
    assert_on_time(|world| world.sink_link.delay = 3 * SECOND);
}

#[test]
fn records_are_on_time_if_one_node_cannot_reach_the_sink() {
    assert_on_time(|world| world.sink_link.unreachable_from = Some(1));
}
