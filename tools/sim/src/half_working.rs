//! Faults that leave a node half working, in nine nodes with five voters and in five with three.
//!
//! They are not among the scenario's faults, so the checkers excuse nothing for them.

use std::collections::BTreeSet;

use crosstap_protocol::status::TapState;
use crosstap_timing::{MILLISECOND, Micros, SECOND, SteadyTime};

use crate::check;
use crate::network::Cut;
use crate::scenario::Scenario;
use crate::time::at;
use crate::workload::Workload;
use crate::world::World;

const FAULT: SteadyTime = at(30);
/// Long enough for a node that has stalled to be tried again.
const END: SteadyTime = FAULT.plus(Micros::from_secs(50));

/// `fault` acts on the node that it is given until `END`, and returns the nodes that it has hit. That node is the
/// leader, then another voter, then a node without a vote.
fn play(fault: impl Fn(&mut World, usize) -> Vec<usize>) {
    for (seed, nodes, role) in (0..6).map(|seed| (seed, [5, 9][seed as usize / 3], seed % 3)) {
        let scenario = Scenario {
            sites: 3,
            profile: format!("carrier,packets=20,data=30%,seed={seed},taps=3,pps=150,duration=100s"),
            ..Scenario::calm(seed, nodes, 3, 18)
        };
        let workload = Workload::new(&scenario);
        let world = &mut World::new(&scenario, &workload, false);
        world.run_until(FAULT + seed * 330 * MILLISECOND).unwrap();
        let (leader, before) = (world.raft.leader.unwrap(), world.raft.cluster.clone());
        let node = [leader, (leader + 1) % scenario.voters(), nodes - 1][role as usize];
        let hit = BTreeSet::from_iter(fault(world, node));
        world.run_until(END).unwrap();
        world.network.cuts.clear();
        world.hosts[node].disk.delay = Micros::ZERO;
        world.run().unwrap();

        let (case, cluster) =
            (format!("node {node} of {nodes}, with leader {leader}"), world.raft.cluster.clone());
        assert_eq!(cluster.totals.late_records, 0, "{case}: late records");
        let fenced = (0..nodes).filter(|&node| cluster.members[node].epoch != before.members[node].epoch);
        assert!(
            fenced.clone().all(|node| hit.contains(&node)),
            "{case}: fenced {:?}",
            Vec::from_iter(fenced)
        );
        check::promises(world).unwrap_or_else(|violation| panic!("{case}: {violation:?}"));
    }
}

#[test]
fn a_node_that_takes_no_calls_holds_nothing_up() {
    play(|world, node| {
        world.network.cuts.push(Cut::Port(node));
        vec![node]
    });
}

#[test]
fn a_node_that_reaches_few_others_holds_nothing_up() {
    play(|world, node| {
        // A leader keeps just its quorum, and another node just the leader.
        let (leader, voters) = (world.raft.leader.unwrap(), world.scenario.voters());
        let friends: Vec<_> = match node == leader {
            true => (0..voters).filter(|&voter| voter != node).take(voters / 2).collect(),
            false => vec![leader],
        };
        let others = (0..world.scenario.nodes).filter(|other| !friends.contains(other));
        world.network.cuts.extend(others.map(|other| Cut::Between(node, other)));
        vec![node]
    });
}

#[test]
fn a_node_that_crashes_over_and_over_holds_nothing_up() {
    for life_ms in [100, 800, 2000] {
        play(|world, node| {
            // The middle life is long enough to boot and report, but not to commit.
            world.hosts[node].disk.delay = 900 * MILLISECOND;
            while world.now < END {
                world.kill(node);
                // A leader that restarts waits for an election.
                world.raft.leader.take_if(|leader| *leader == node);
                world.run_until(world.now + 700 * MILLISECOND).unwrap();
                world.hosts[node].powered = true;
                world.run_until(world.now + life_ms * MILLISECOND).unwrap();
            }
            vec![node]
        });
    }
}

#[test]
fn a_node_whose_disk_hangs_holds_nothing_up() {
    play(|world, node| {
        world.hosts[node].disk.delay = END - FAULT;
        vec![node]
    });
}

#[test]
fn the_nodes_of_a_site_that_no_tap_reaches_lose_their_shards_together() {
    play(|world, node| {
        let site: Vec<_> = (0..world.scenario.nodes).filter(|other| other % 3 == node % 3).collect();
        world.network.cuts.extend(site.iter().map(|&node| Cut::NodeFromTaps(node)));
        world.run_until(world.now + 5 * SECOND).unwrap();
        let counts = world.raft.cluster.shard_counts();
        assert!(site.iter().all(|&node| counts[node] == 0), "{site:?} still have shards: {counts:?}");
        site
    });
}

#[test]
fn a_leader_that_is_fenced_leaves_its_office() {
    play(|world, node| {
        world.network.cuts.push(Cut::NodeFromTaps(node));
        world.run_until(world.now + 5 * SECOND).unwrap();
        assert_ne!(world.raft.leader, Some(node));
        vec![node]
    });
}

#[test]
fn a_tap_that_most_nodes_go_on_without_is_missing_to_the_leader_that_hears_it() {
    let profile = "lone-syns,taps=3,pps=200,duration=90s".into();
    let scenario = Scenario { profile, ..Scenario::calm(1, 3, 3, 6) };
    let workload = Workload::new(&scenario);
    let world = &mut World::new(&scenario, &workload, false);
    world.run_until(at(20)).unwrap();
    let leader = world.raft.leader.unwrap();
    world.network.cuts.extend((0..3).filter(|&node| node != leader).map(|node| Cut::NodeFromTap(node, 0)));
    let states_at = |world: &mut World, time| {
        world.run_until(time).unwrap();
        let statuses = world.hosts[..3].iter().map(|host| host.process.as_ref().unwrap().node.status());
        Vec::from_iter(statuses.map(|status| (status.taps[0].state, status.taps[1].state)))
    };
    for time in at(50).steps_until(at(60), 330 * MILLISECOND) {
        assert_eq!(states_at(world, time), [(TapState::Missing, TapState::Live); 3], "{time:?}");
    }
    world.network.cuts.clear();
    assert_eq!(states_at(world, at(70)), [(TapState::Live, TapState::Live); 3]);
}

/// See journal/bugs/congested-link-between-two-sites.md.
#[test]
#[should_panic(expected = "records are partial")]
fn a_congested_link_between_two_sites_marks_nothing_while_the_third_is_idle() {
    let profile = "carrier,packets=20,data=30%,taps=3,pps=600,duration=90s".into();
    let mut scenario = Scenario { sites: 3, profile, ..Scenario::calm(1, 3, 3, 12) };
    // With long batches, the model's narrow link is silent for so long that it passes for a cut one.
    scenario.layout.step = 250 * MILLISECOND;
    let workload = Workload::new(&scenario);
    let world = &mut World::new(&scenario, &workload, false);
    world.run_until(FAULT).unwrap();
    for agent in world.agents.iter_mut().filter(|agent| agent.tap < 2) {
        (agent.narrow_until, agent.narrow_to) = (END, Some(1 - agent.tap));
    }
    world.run().unwrap();
    let totals = world.raft.cluster.totals;
    assert_eq!(totals.partial_records, 0, "records are partial, and {} late", totals.late_records);
}
