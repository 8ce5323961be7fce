use crate::check;
use crate::scenario::Scenario;
use crate::time::at;
use crate::workload::Workload;
use crate::world::World;

fn scenario(seed: u64, taps: usize, seconds: u64) -> Scenario {
    let profile = format!("carrier,packets=20,data=30%,seed={seed},taps={taps},pps=150,duration={seconds}s");
    Scenario { profile, ..Scenario::calm(seed, 3, taps, 4) }
}

#[test]
fn a_recording_among_live_taps_is_turned_away_and_holds_nothing_up_whichever_came_first() {
    let mut came_first = Vec::new();
    for seed in 0..8 {
        let scenario =
            Scenario { recorded_tap: Some(1), storm: true, taps_change: true, ..scenario(seed, 2, 50) };
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run_until(at(50)).unwrap();
        let recording = world.agents.iter().find(|agent| agent.tap == 1).unwrap();
        assert!(recording.rejection.as_ref().is_some_and(|reason| reason.contains("crosstap analyze")));
        assert!(world.raft.cluster.lowest_position() >= world.capture_time(at(44)));
        came_first.push(world.raft.cluster.taps[1].feed.is_some());
        world.run().unwrap();
        check::promises(&mut world).unwrap();
    }
    assert!(came_first.contains(&true) && came_first.contains(&false));
}
