//! What waiting for a silent tap must come to, in three sites with two nodes and two taps each.

use std::collections::BTreeSet;

use crosstap_protocol::admin::Admin;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{CaptureTime, DEFAULT_MAX_LAG, ELECTION_MAX, MILLISECOND, Micros, SECOND, SteadyTime};

use crate::scenario::{Fault, Kind, Scenario};
use crate::time::at;
use crate::workload::Workload;
use crate::world::World;
use crate::{Figures, check};

struct WaitCost {
    figures: Figures,
    /// The sites of the taps that were given up on, and of those that had packets refused.
    given_up: BTreeSet<usize>,
    refused: BTreeSet<usize>,
    /// The site in which the first fault's node is.
    site: usize,
    /// When the cluster first gave a tap up.
    first_give_up: Option<SteadyTime>,
    /// As `status` counts them.
    late_records: u64,
    /// The longest time without a new record file.
    longest_wait: Micros,
}

/// Each fault is its kind, its node (`None` is the leader), and its start and length in seconds.
fn play(faults: &[(Kind, Option<usize>, u64, u64)]) -> WaitCost {
    play_with(DEFAULT_MAX_LAG, faults)
}

fn play_with(max_lag: Micros, faults: &[(Kind, Option<usize>, u64, u64)]) -> WaitCost {
    play_faults(max_lag, faults.iter().map(fault).collect())
}

fn fault(&(kind, node, start, length): &(Kind, Option<usize>, u64, u64)) -> Fault {
    Fault { at: at(start), duration: length * SECOND, kind, node, tap: 0 }
}

fn play_faults(max_lag: Micros, faults: Vec<Fault>) -> WaitCost {
    play_scenario(&scenario(max_lag, faults))
}

fn scenario(max_lag: Micros, faults: Vec<Fault>) -> Scenario {
    let mut scenario = Scenario {
        sites: 3,
        profile: "carrier,packets=20,data=30%,taps=6,pps=200,duration=110s".into(),
        storm: faults.len() > 1,
        faults,
        ..Scenario::calm(1, 6, 6, 12)
    };
    scenario.tuning.max_lag = max_lag;
    scenario
}

fn play_scenario(scenario: &Scenario) -> WaitCost {
    let workload = Workload::new(scenario);
    let mut world = World::new(scenario, &workload, false);
    world.run().unwrap();
    check::promises(&mut world).unwrap();
    let taps = world.raft.cluster.taps.iter().enumerate();
    let refused =
        world.agents.iter().filter(|agent| agent.acks.iter().any(|a| a.status != AckStatus::Counted));
    let arrivals: BTreeSet<_> = world.sink.values().map(|&(_, at)| at).collect();
    let waits = arrivals.iter().zip(arrivals.iter().skip(1)).map(|(&last, &next)| next - last);
    WaitCost {
        figures: world.figures,
        given_up: taps.filter(|(_, tap)| tap.given_up > CaptureTime::ZERO).map(|(tap, _)| tap % 3).collect(),
        refused: refused.map(|agent| agent.tap % 3).collect(),
        site: world.begun[0].node.unwrap() % 3,
        first_give_up: world.give_ups.first().map(|give_up| give_up.at),
        late_records: world.raft.cluster.totals.late_records,
        longest_wait: waits.max().unwrap(),
    }
}

fn assert_nothing_lost(WaitCost { figures, given_up, refused, .. }: WaitCost) {
    assert!(figures.records > 1000);
    assert_eq!((figures.partial_records, given_up.len(), refused.len()), (0, 0, 0));
}

/// Records name taps as behind, and nothing else was wrong with any.
fn assert_only_behind(WaitCost { figures, given_up, refused, late_records, .. }: WaitCost) {
    assert!(figures.records > 1000 && figures.partial_records > 0, "{figures:?}");
    assert_eq!((figures.is_whole, given_up.len(), refused.len(), late_records), (true, 0, 0, 0));
}

#[test]
fn a_tap_that_stalls_for_4_s_marks_nothing() {
    for start in 30..33 {
        assert_nothing_lost(play(&[(Kind::TapStall, None, start, 4)]));
    }
}

#[test]
fn a_tap_that_stalls_within_max_lag_costs_no_packet_and_no_deadline() {
    for (max_lag, seconds) in
        [(DEFAULT_MAX_LAG, 12), (DEFAULT_MAX_LAG, 22), (30 * SECOND, 28), (60 * SECOND, 55)]
    {
        assert_only_behind(play_with(max_lag, &[(Kind::TapStall, None, 30, seconds)]));
    }
}

/// With the default settings such a node is fenced long before it would vote to give the tap up. Here it votes first.
#[test]
fn one_owner_that_misses_a_tap_for_over_max_lag_cannot_give_it_up() {
    for node in [None, Some(4)] {
        let mut scenario = scenario(3 * SECOND, vec![fault(&(Kind::CutFromOneTap, node, 30, 20))]);
        scenario.tuning.failure_timeout = 5 * SECOND;
        let WaitCost { figures, given_up, refused, .. } = play_scenario(&scenario);
        assert_eq!((figures.is_whole, given_up.len(), refused.len()), (true, 0, 0));
    }
}

#[test]
fn a_site_that_is_cut_off_for_20_s_costs_no_packet_and_no_deadline() {
    for node in [None, Some(0), Some(1), Some(2)] {
        assert_only_behind(play(&[(Kind::CutSite, node, 30, 20)]));
    }
}

/// The site's nodes have a batch from every tap, and have not committed it.
fn cut_after_a_batch(seconds: u64) -> Fault {
    Fault { at: SteadyTime::from_millis(32_050), ..fault(&(Kind::CutSite, None, 0, seconds)) }
}

#[test]
fn a_long_site_cut_costs_no_packet_within_a_long_max_lag() {
    let WaitCost { figures, given_up, refused, .. } = play_faults(60 * SECOND, vec![cut_after_a_batch(45)]);
    assert_eq!((figures.is_whole, given_up, refused), (true, [].into(), [].into()));
}

/// Packets that only the silent taps still hold are late packets, and due from the end of the cut.
#[test]
fn a_long_site_cut_keeps_the_deadline_with_a_long_max_lag() {
    let WaitCost { late_records, .. } = play_faults(60 * SECOND, vec![cut_after_a_batch(45)]);
    assert_eq!(late_records, 0, "records waited for the site");
}

#[test]
fn a_long_site_cut_keeps_the_deadline_with_the_default_max_lag() {
    assert_eq!(play_faults(DEFAULT_MAX_LAG, vec![cut_after_a_batch(45)]).late_records, 0);
}

/// The node has the tap's last batch, and has not committed it.
fn play_a_kill_as_a_tap_stalls(max_lag: Micros) -> WaitCost {
    let faults = [(Kind::TapStall, None, 0, 45), (Kind::Kill, None, 0, 60)];
    let faults = faults.iter().map(|each| Fault { at: SteadyTime::from_millis(32_050), ..fault(each) });
    play_faults(max_lag, faults.collect())
}

#[test]
fn a_node_that_fails_as_a_tap_falls_silent_costs_no_packet_within_a_long_max_lag() {
    let WaitCost { refused, .. } = play_a_kill_as_a_tap_stalls(60 * SECOND);
    assert!(refused.is_empty(), "packets were refused within max-lag");
}

#[test]
fn a_node_that_fails_as_a_tap_falls_silent_keeps_the_deadline_with_a_long_max_lag() {
    let WaitCost { late_records, .. } = play_a_kill_as_a_tap_stalls(60 * SECOND);
    assert_eq!(late_records, 0, "records waited for the tap's last batch");
}

#[test]
fn a_node_that_fails_as_a_tap_falls_silent_keeps_the_deadline_with_the_default_max_lag() {
    assert_eq!(play_a_kill_as_a_tap_stalls(DEFAULT_MAX_LAG).late_records, 0);
}

#[test]
fn a_site_cut_keeps_the_deadline_of_a_short_idle_timeout() {
    let mut scenario = scenario(DEFAULT_MAX_LAG, vec![cut_after_a_batch(20)]);
    scenario.rules.idle_timeout = 4 * SECOND;
    let WaitCost { late_records, refused, .. } = play_scenario(&scenario);
    assert!(refused.is_empty());
    assert_eq!(late_records, 0, "records missed the shorter deadline");
}

#[test]
fn a_failover_may_take_all_its_time_just_as_busy_connections_come_due() {
    let scenario = scenario(60 * SECOND, vec![fault(&(Kind::TapStall, None, 31, 45))]);
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    world.run_until(SteadyTime::from_millis(56_200)).unwrap();
    world.begin(Fault { at: world.now, ..fault(&(Kind::Kill, None, 0, 60)) });
    // The deadline's budget has 3.9 s for a failover, of which the new leader needs a heartbeat.
    world.raft.election = Some(world.now + 3650 * MILLISECOND);
    world.run().unwrap();
    assert_eq!(world.raft.cluster.totals.late_records, 0, "the failover made records late");
}

/// The leader is killed at several moments around the give-up, and the next is elected after `election`.
fn late_records_as_the_default_wait_ends(election: Micros) -> u64 {
    // A tap that stalls at the end of a batch is given up on latest.
    let stall = Fault { at: SteadyTime::from_millis(31_900), ..fault(&(Kind::TapStall, None, 0, 45)) };
    let scenario = scenario(DEFAULT_MAX_LAG, vec![stall]);
    let workload = Workload::new(&scenario);
    let late_records = |at_ms: u64| {
        let mut world = World::new(&scenario, &workload, false);
        world.run_until(SteadyTime::from_millis(at_ms)).unwrap();
        world.begin(Fault { at: world.now, ..fault(&(Kind::Kill, None, 0, 60)) });
        world.raft.election = Some(world.now + election);
        world.run().unwrap();
        world.raft.cluster.totals.late_records
    };
    (55_400..56_600).step_by(200).map(late_records).sum()
}

#[test]
fn a_split_vote_may_come_just_as_a_wait_ends() {
    assert_eq!(late_records_as_the_default_wait_ends(3 * ELECTION_MAX), 0);
}

#[test]
fn two_split_votes_may_come_just_as_a_wait_ends() {
    assert_eq!(
        late_records_as_the_default_wait_ends(3650 * MILLISECOND),
        0,
        "the election made records late"
    );
}

#[test]
fn a_node_may_lose_all_answers_to_its_stores_while_a_tap_falls_behind() {
    cut_a_node_off_as_a_tap_falls_behind(true);
}

#[test]
fn a_nodes_links_may_all_go_dead_unnoticed_while_a_tap_falls_behind() {
    cut_a_node_off_as_a_tap_falls_behind(false);
}

fn cut_a_node_off_as_a_tap_falls_behind(stores_outlast_cuts: bool) {
    let late_records = |at_ms| {
        let cut = Fault {
            at: SteadyTime::from_millis(at_ms),
            duration: SECOND,
            ..fault(&(Kind::OneWay, Some(1), 0, 0))
        };
        let faults = vec![fault(&(Kind::TapVeryLate, Some(0), 22, 1)), cut];
        let profile = "carrier,packets=20,data=30%,taps=3,pps=200,duration=50s".into();
        let scenario = Scenario {
            sites: 3,
            profile,
            storm: true,
            faults,
            stores_outlast_cuts,
            ..Scenario::calm(1, 3, 3, 6)
        };
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run().unwrap();
        world.raft.cluster.totals.late_records
    };
    for at_ms in (33_500..36_000).step_by(250) {
        assert_eq!(late_records(at_ms), 0, "the lost stores made records late, at {at_ms} ms");
    }
}

#[test]
fn a_site_cut_beside_a_late_tap_keeps_the_deadline() {
    // The site's nodes have not committed the last 8 s of its taps.
    assert_only_behind(play(&[(Kind::TapVeryLate, Some(0), 7, 1), (Kind::CutSite, Some(1), 51, 20)]));
}

#[test]
fn the_leader_may_die_just_as_held_up_records_come_due() {
    for at_ms in [53_790, 54_120, 54_560, 55_000, 56_000] {
        let kill = Fault { at: SteadyTime::from_millis(at_ms), ..fault(&(Kind::Kill, None, 0, 60)) };
        let faults = vec![fault(&(Kind::TapStall, None, 31, 45)), kill];
        assert_eq!(play_faults(DEFAULT_MAX_LAG, faults).late_records, 0, "at {at_ms} ms");
    }
}

#[test]
fn a_restart_of_all_nodes_does_not_begin_the_wait_afresh() {
    for restart_at in [36, 42, 50] {
        let outcome = play(&[(Kind::TapStall, None, 30, 60), (Kind::PowerCut, None, restart_at, 1)]);
        // After a restart, nodes find a leader and give the taps 3 s to connect.
        let latest = (at(30) + DEFAULT_MAX_LAG + SECOND).max(at(restart_at + 8));
        assert!(outcome.first_give_up.is_some_and(|time| time <= latest), "{:?}", outcome.first_give_up);
    }
}

#[test]
fn only_the_taps_of_a_site_that_stays_away_are_given_up_on() {
    for node in [None, Some(0), Some(1), Some(2)] {
        let outcome = play(&[(Kind::CutSite, node, 30, 60)]);
        assert_eq!([outcome.given_up, outcome.refused], [[outcome.site].into(), [outcome.site].into()]);
        assert!(outcome.figures.partial_records > 0);
        let waited = outcome.first_give_up.unwrap() - at(30);
        assert!(waited.abs_diff(DEFAULT_MAX_LAG) < SECOND, "{waited:?}");
        assert!(
            outcome.late_records == 0 && outcome.figures.worst_delay < 30 * SECOND,
            "{:?}",
            outcome.figures
        );
    }
}

#[test]
fn the_shards_catch_up_once_a_silent_tap_is_given_up_on() {
    let scenario = scenario(DEFAULT_MAX_LAG, vec![fault(&(Kind::TapStall, None, 30, 60))]);
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    for time in (at(33) + DEFAULT_MAX_LAG).steps_until(at(90), SECOND) {
        world.run_until(time).unwrap();
        let trail = world.capture_time(time) - world.raft.cluster.lowest_position();
        assert!(trail < 5 * SECOND, "the shards trail by {trail:?} at {time:?}");
    }
}

#[test]
fn a_killed_agent_is_not_waited_for() {
    let outcome = play(&[(Kind::TapDies, None, 30, 0)]);
    assert_eq!(outcome.given_up, [0].into());
    assert!(outcome.figures.worst_delay < 24 * SECOND, "{:?}", outcome.figures);
}

#[test]
fn a_tap_that_was_given_up_on_is_not_waited_for_again_after_a_power_cut() {
    let outcome = play(&[(Kind::TapDies, None, 30, 0), (Kind::PowerCut, None, 50, 2)]);
    assert_eq!(outcome.given_up, [0].into());
    assert!(outcome.longest_wait < 12 * SECOND, "{:?}", outcome.longest_wait);
}

#[test]
fn no_tap_is_given_up_on_while_the_cluster_is_away_for_longer_than_max_lag() {
    assert_nothing_lost(play(&[(Kind::PowerCut, None, 30, 45), (Kind::SinkOutage, None, 30, 45)]));
    assert_nothing_lost(play(&[0, 1, 2].map(|node| (Kind::CutSite, Some(node), 30, 45))));
    assert_nothing_lost(play(&[0, 1, 2, 3, 4, 5].map(|node| (Kind::Pause, Some(node), 30, 45))));
    assert_nothing_lost(play(&[(Kind::CutFromTaps, None, 30, 45)]));
}

#[test]
fn a_backlog_at_a_tap_is_waited_for_until_max_lag_if_no_node_has_failed() {
    // The sink is down, so the nodes stop committing and withhold turns.
    let faults = [(Kind::SinkOutage, Some(0), 10, 30), (Kind::TapStall, Some(0), 35, 40)];
    let mut scenario = Scenario {
        profile: "carrier,packets=20,taps=2,pps=60k,duration=80s".into(),
        storm: true,
        faults: faults.iter().map(fault).collect(),
        ..Scenario::calm(1, 3, 2, 6)
    };
    (scenario.tuning.max_lag, scenario.tuning.usable_bytes) = (60 * SECOND, 4 << 20);
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    world.run().unwrap();
    let acks = world.agents.iter().flat_map(|agent| &agent.acks);
    let refused: u32 = acks.filter(|ack| ack.status != AckStatus::Counted).map(|ack| ack.slice.packets).sum();
    assert_eq!(refused, 0);
}

#[test]
fn a_tap_is_not_retired_as_of_a_time_long_past() {
    let refusal = |max_lag| {
        let scenario = scenario(max_lag, vec![fault(&(Kind::TapStall, None, 15, 90))]);
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run_until(at(90)).unwrap();
        let leader = &world.hosts[world.raft.leader.unwrap()].process.as_ref().unwrap().node;
        leader.risk_of(&Admin::RetireTap(workload.tap_names[0].clone()), SteadyTime::ZERO)
    };
    assert!(refusal(600 * SECOND).is_some_and(|reason| reason.contains("through that time without")));
    assert_eq!(refusal(DEFAULT_MAX_LAG), None);
}

#[test]
fn nor_is_a_tap_retired_so_while_no_tap_is_heard() {
    let scenario = scenario(600 * SECOND, vec![fault(&(Kind::CutTapsOff, None, 15, 90))]);
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    world.run_until(at(90)).unwrap();
    let leader = &world.hosts[world.raft.leader.unwrap()].process.as_ref().unwrap().node;
    assert!(leader.risk_of(&Admin::RetireTap(workload.tap_names[0].clone()), SteadyTime::ZERO).is_some());
}

#[test]
fn distant_nodes_catch_up_in_time_after_a_cut_of_22_s() {
    for (kind, at_ms) in
        [Kind::CutSite, Kind::CutTapsOff].into_iter().flat_map(|kind| [(kind, 30_500), (kind, 31_700)])
    {
        let cut = Fault { at: SteadyTime::from_millis(at_ms), ..fault(&(kind, Some(1), 0, 22)) };
        let scenario = scenario(DEFAULT_MAX_LAG, vec![cut]);
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        // Raft's model has fewer round trips than the real one, so this is twice what may be.
        world.network.distance = 280 * MILLISECOND;
        world.run().unwrap();
        assert_eq!(world.raft.cluster.totals.late_records, 0, "{kind:?} at {at_ms} ms");
    }
}

/// The longest that a shard's commits stand still around 30 s, with the distance of the test above.
fn longest_stop(faults: &[(Kind, Option<usize>, u64, u64)]) -> Micros {
    let scenario = scenario(DEFAULT_MAX_LAG, faults.iter().map(fault).collect());
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    world.network.distance = 280 * MILLISECOND;
    world.longest_stop(at(20)..at(45))
}

#[test]
#[should_panic(expected = "taps wait over 4 s for their answers")]
fn taps_are_answered_within_4_s_of_a_distant_leaders_death() {
    assert!(longest_stop(&[]) < 3 * SECOND);
    let stop = longest_stop(&[(Kind::Kill, None, 30, 60)]);
    assert!(stop <= 4 * SECOND, "taps wait over 4 s for their answers: {stop:?}");
}

#[test]
fn a_distant_leaders_death_makes_no_record_late() {
    for at_ms in (30_000..32_000).step_by(500) {
        let scenario = scenario(DEFAULT_MAX_LAG, Vec::new());
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.network.distance = 280 * MILLISECOND;
        world.run_until(SteadyTime::from_millis(at_ms)).unwrap();
        world.begin(Fault { at: world.now, ..fault(&(Kind::Kill, None, 0, 60)) });
        // The median that real nodes took at round trips of 300 ms.
        world.raft.election = Some(world.now + 3700 * MILLISECOND);
        world.run().unwrap();
        check::promises(&mut world).unwrap();
    }
}

#[test]
fn a_node_that_restarts_in_a_stall_exports_early_though_that_tap_was_once_given_up_on() {
    for node in [None, Some(2)] {
        let stall = |start, length| fault(&(Kind::TapStall, Some(0), start, length));
        let kill = Fault { at: SteadyTime::from_millis(75_800), ..fault(&(Kind::Kill, node, 0, 1)) };
        let outcome = play_faults(DEFAULT_MAX_LAG, vec![stall(15, 28), stall(75, 20), kill]);
        assert_eq!(outcome.late_records, 0, "{node:?}");
    }
}

#[test]
fn a_second_cut_or_stall_keeps_the_deadline_however_soon_it_follows_a_cut() {
    for second in [Kind::CutTapsOff, Kind::TapStall] {
        for pause in [4, 9, 15] {
            let cost = play(&[(Kind::CutTapsOff, None, 30, 18), (second, None, 48 + pause, 20)]);
            assert_eq!((cost.late_records, cost.refused.len()), (0, 0), "{second:?} after {pause} s");
        }
    }
}

#[test]
fn a_cut_link_between_two_sites_costs_nothing_while_the_third_can_carry_the_load() {
    for node in 0..3 {
        let cost = play(&[(Kind::CutLink, Some(node), 30, 50)]);
        assert_eq!(cost.late_records, 0);
        assert_nothing_lost(cost);
    }
}

#[test]
fn nor_does_it_if_the_third_site_has_missed_a_tap_shortly_before() {
    let blips = [2, 5].map(|node| (Kind::CutFromOneTap, Some(node), 20, 1));
    assert_nothing_lost(play(&[blips[0], blips[1], (Kind::CutLink, Some(0), 30, 50)]));
}

#[test]
fn nor_does_it_if_the_third_sites_disks_are_full() {
    for site in 0..3 {
        let full = [2, 5].map(|node| (Kind::FullDisk, Some((node + site) % 6), 20, 70));
        let cost = play(&[full[0], full[1], (Kind::CutLink, Some(site), 30, 50)]);
        assert_eq!(cost.late_records, 0);
        assert_nothing_lost(cost);
    }
}

#[test]
fn a_tap_that_stalls_for_8_s_as_most_nodes_come_back_loses_nothing() {
    for kind in [Kind::Pause, Kind::Isolate] {
        let mut faults = Vec::from_iter((0..5).map(|node| (kind, Some(node), 30, 28)));
        faults.push((Kind::TapStall, None, 57, 8));
        assert!(play(&faults).refused.is_empty(), "the tap was given up after {kind:?}");
    }
}

#[test]
fn a_node_that_loses_its_taps_just_after_anothers_restart_marks_nothing() {
    for start in 33..37 {
        let cost = play(&[(Kind::Kill, Some(4), 30, 2), (Kind::CutFromTaps, Some(5), start, 30)]);
        assert_eq!(cost.figures.partial_records, 0, "sound taps are blamed");
    }
}

/// See journal/bugs/slow-reads-hold-up-sound-nodes.md.
#[test]
#[should_panic(expected = "records waited for the slow disk")]
fn a_failover_keeps_the_deadline_although_the_only_copy_left_is_slow_to_read() {
    let faults = [(Kind::SlowReads(900 * MILLISECOND), Some(2), 10, 80), (Kind::Kill, Some(1), 40, 20)];
    let cost = play_scenario(&Scenario {
        nodes: 3,
        ..scenario(DEFAULT_MAX_LAG, faults.iter().map(fault).collect())
    });
    assert_eq!(cost.late_records, 0, "records waited for the slow disk");
}
