//! What waiting for a silent tap must come to, in three sites with two nodes and two taps each.

use std::collections::BTreeSet;

use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::SECOND;

use crate::scenario::{Fault, Kind, Scenario};
use crate::workload::Workload;
use crate::world::World;
use crate::{Figures, check};

struct Outcome {
    figures: Figures,
    /// The sites of the taps that were given up on, and of those that had packets refused.
    given_up: BTreeSet<usize>,
    refused: BTreeSet<usize>,
    /// The site in which the first fault's node is.
    site: usize,
    /// The longest time without a new record file, and when it ended.
    longest_wait: (u64, u64),
}

/// Each fault is its kind, its node (`None` is the leader), and its start and length in seconds.
fn play(faults: &[(Kind, Option<usize>, u64, u64)]) -> Outcome {
    let fault =
        |&(kind, node, at, length)| Fault { at_us: at * SECOND, for_us: length * SECOND, kind, node, tap: 0 };
    let scenario = Scenario {
        sites: 3,
        profile: "carrier,packets=20,data=30%,taps=6,pps=200,duration=110s".into(),
        storm: faults.len() > 1,
        faults: faults.iter().map(fault).collect(),
        ..Scenario::calm(1, 6, 6, 12)
    };
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    world.run().unwrap();
    check::promises(&mut world).unwrap();
    let taps = world.raft.cluster.taps.iter().enumerate();
    let refused =
        world.agents.iter().filter(|agent| agent.acks.iter().any(|a| a.status != AckStatus::Counted));
    let arrivals_us: BTreeSet<_> = world.sink.values().map(|&(_, at_us)| at_us).collect();
    let waits = arrivals_us.iter().zip(arrivals_us.iter().skip(1)).map(|(&last, &next)| (next - last, next));
    Outcome {
        figures: world.figures,
        given_up: taps.filter(|(_, tap)| tap.given_up_us > 0).map(|(tap, _)| tap % 3).collect(),
        refused: refused.map(|agent| agent.tap % 3).collect(),
        site: world.begun[0].node.unwrap() % 3,
        longest_wait: waits.max().unwrap(),
    }
}

fn assert_nothing_lost(Outcome { figures, given_up, refused, .. }: Outcome) {
    assert!(figures.records > 1000);
    assert_eq!((figures.partial_records, given_up.len(), refused.len()), (0, 0, 0));
}

#[test]
fn a_tap_that_stalls_for_12_s_loses_nothing() {
    assert_nothing_lost(play(&[(Kind::TapStall, None, 30, 12)]));
}

#[test]
fn a_site_that_is_cut_off_for_20_s_loses_nothing() {
    for node in [None, Some(0), Some(1), Some(2)] {
        assert_nothing_lost(play(&[(Kind::CutSite, node, 30, 20)]));
    }
}

#[test]
fn only_the_taps_of_a_site_that_stays_away_are_given_up_on() {
    for node in [None, Some(0), Some(1), Some(2)] {
        let outcome = play(&[(Kind::CutSite, node, 30, 60)]);
        assert_eq!([outcome.given_up, outcome.refused], [[outcome.site].into(), [outcome.site].into()]);
        assert!(outcome.figures.partial_records > 0);
        assert!((60 * SECOND..62 * SECOND).contains(&outcome.longest_wait.1), "{:?}", outcome.longest_wait);
    }
}

#[test]
fn a_killed_agent_is_not_waited_for() {
    let outcome = play(&[(Kind::TapDies, None, 30, 0)]);
    assert_eq!(outcome.given_up, [0].into());
    assert!(outcome.figures.worst_delay_us < 24 * SECOND, "{:?}", outcome.figures);
}

#[test]
fn a_tap_that_was_given_up_on_is_not_waited_for_again_after_a_power_cut() {
    let outcome = play(&[(Kind::TapDies, None, 30, 0), (Kind::PowerCut, None, 50, 2)]);
    assert_eq!(outcome.given_up, [0].into());
    assert!(outcome.longest_wait.0 < 12 * SECOND, "{:?}", outcome.longest_wait);
}

#[test]
fn no_tap_is_given_up_on_while_the_cluster_is_away_for_longer_than_max_lag() {
    assert_nothing_lost(play(&[(Kind::PowerCut, None, 30, 45), (Kind::SinkOutage, None, 30, 45)]));
    assert_nothing_lost(play(&[0, 1, 2].map(|node| (Kind::CutSite, Some(node), 30, 45))));
    assert_nothing_lost(play(&[0, 1, 2, 3, 4, 5].map(|node| (Kind::Pause, Some(node), 30, 45))));
    assert_nothing_lost(play(&[(Kind::CutFromTaps, None, 30, 45)]));
}
