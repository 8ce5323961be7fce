//! How many deltas a shard keeps under a long idle timeout.

use crosstap_timing::{MILLISECOND, SECOND};

use crate::check;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::at;
use crate::workload::Workload;
use crate::world::World;

#[test]
fn a_long_idle_timeout_keeps_few_deltas_and_survives_failovers() {
    for seed in 0..3 {
        let kill = |(node, at_s)| Fault {
            at: at(at_s),
            duration: 5 * SECOND,
            kind: Kind::Kill,
            node: Some(node),
            tap: 0,
        };
        let mut scenario = Scenario {
            profile: format!(
                "carrier,packets=20,data=30%,seed={seed},taps=3,pps=300,duration=90s,silent=3,silence=50s"
            ),
            faults: [(0, 25), (1, 50), (2, 75)].map(kill).into(),
            ..Scenario::calm(seed, 3, 3, 96)
        };
        scenario.rules.idle_timeout = [3600, 40, 3600][seed as usize] * SECOND;
        (scenario.layout.step, scenario.tuning.commit_interval) = (250 * MILLISECOND, 250 * MILLISECOND);
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        for second in 1..90 {
            world.run_until(at(second)).unwrap();
            let longest = world.raft.cluster.shards().map(|(_, shard)| shard.chain.len()).max();
            // That many are reserved in a node's memory budget.
            assert!(longest <= Some(76), "seed {seed}: {longest:?} deltas after {second} s");
        }
        world.run().unwrap();
        check::promises(&mut world).unwrap();
    }
}
