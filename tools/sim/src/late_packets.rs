//! Schedules in which the shards go on without a tap, and count its packets late. See journal/counting-late.md.
//!
//! The checkers hold each run to every promise. The tests add what no checker demands.

use std::collections::BTreeSet;

use crosstap_export::decode_records;
use crosstap_packet::{Flags, FlowKey, Packet, Segment, Side};
use crosstap_protocol::admin::SettingsChange;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_record::{PartialReason, PartialScope, Record};
use crosstap_timing::{CaptureTime, Micros, SECOND, SteadyTime};
use crosstap_verify::{connections, is_behind};

use crate::check;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::{TRAFFIC_STARTS, at};
use crate::workload::Workload;
use crate::world::World;

struct Run {
    records: Vec<Record>,
    /// The capture time at which the simulation began.
    zero: CaptureTime,
    has_refused: bool,
    late_records: u64,
    /// How often a shard took further late slices before it had moved on.
    steps_in_place: usize,
}

/// It strikes the first tap or the leader.
fn fault(kind: Kind, start_ms: u64, seconds: u64) -> Fault {
    Fault { at: SteadyTime::from_millis(start_ms), duration: seconds * SECOND, kind, node: None, tap: 0 }
}

fn stall() -> Fault {
    fault(Kind::TapStall, 30_000, 20)
}

fn scenario(faults: &[Fault]) -> Scenario {
    Scenario {
        profile: "carrier,packets=20,data=30%,taps=6,pps=200,duration=110s".into(),
        storm: faults.len() > 1,
        faults: faults.to_vec(),
        ..Scenario::calm(1, 4, 6, 8)
    }
}

#[track_caller]
fn play(scenario: &Scenario) -> Run {
    play_with(scenario, |_| {})
}

#[track_caller]
fn play_with(scenario: &Scenario, script: impl FnOnce(&mut World)) -> Run {
    play_workload(scenario, &Workload::new(scenario), script)
}

#[track_caller]
fn play_workload(scenario: &Scenario, workload: &Workload, script: impl FnOnce(&mut World)) -> Run {
    let mut world = World::new(scenario, workload, false);
    script(&mut world);
    if let Err(violation) = world.run().and_then(|()| check::promises(&mut world)) {
        panic!("{violation:?} after {:?}", scenario.faults);
    }
    let mut records = Vec::new();
    for (_, (bytes, _)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
        decode_records(bytes.clone(), &mut workload.labels(), |record| records.push(record)).unwrap();
    }
    Run {
        records,
        zero: world.capture_time(at(10)) - 10 * SECOND,
        has_refused: world
            .agents
            .iter()
            .flat_map(|agent| &agent.acks)
            .any(|ack| matches!(ack.status, AckStatus::Refused | AckStatus::Dropped)),
        late_records: world.raft.cluster.totals.late_records,
        steps_in_place: world.late_steps.len()
            - BTreeSet::from_iter(world.late_steps.iter().map(|step| (step.shard, step.position))).len(),
    }
}

impl Run {
    fn count(&self, is_wanted: impl Fn(&Record) -> bool) -> usize {
        self.records.iter().filter(|record| is_wanted(record)).count()
    }

    fn connections(&self) -> usize {
        self.count(|record| record.resumed_from.is_none())
    }

    fn reasons(&self) -> BTreeSet<&'static str> {
        self.records
            .iter()
            .flat_map(|record| record.partial_reasons.iter())
            .map(PartialReason::as_str)
            .collect()
    }

    /// Nothing is lost or late, and only the first tap is named.
    #[track_caller]
    fn assert_only_behind(&self, calm: &Run) {
        assert_eq!((self.has_refused, self.late_records, self.connections()), (false, 0, calm.connections()));
        assert!(
            self.reasons().contains("tap_behind") && !self.reasons().contains("tap_gap"),
            "{:?}",
            self.reasons()
        );
        assert_eq!(self.count(|record| record.missing_taps.iter().any(|&tap| tap != 0)), 0);
    }
}

#[test]
fn a_stall_cuts_and_hurts_only_connections_at_its_tap() {
    let (run, calm) = (play(&scenario(&[stall()])), play(&scenario(&[])));
    run.assert_only_behind(&calm);
    let is_elsewhere = |record: &Record| !record.c2s.taps.contains(&0) && !record.s2c.taps.contains(&0);
    let is_hurt = |record: &Record| record.partial_scope() == Some(PartialScope::OwnTaps);
    // The first piece of a connection that went on at the stalled tap may lack that tap.
    let at_tap = BTreeSet::from_iter(
        calm.records.iter().filter(|own| !is_elsewhere(own)).map(|own| (own.client, own.server)),
    );
    let is_spared = |record: &Record| {
        !at_tap.contains(&(record.client, record.server)) && !at_tap.contains(&(record.server, record.client))
    };
    assert!(run.count(|record| is_spared(record) && is_behind(record)) > 20);
    assert_eq!(run.count(|record| is_spared(record) && is_hurt(record)), 0);
    assert_eq!(run.count(is_spared), calm.count(is_spared));
}

#[test]
fn every_node_warns_while_a_tap_has_owed_packets_for_over_10_s() {
    play_with(&scenario(&[stall()]), |world| {
        for (second, is_harmed) in [(29, false), (37, false), (43, true), (49, true), (56, false)] {
            world.run_until(at(second)).unwrap();
            for process in world.hosts.iter().filter_map(|host| host.process.as_ref()) {
                let harms = process.node.status().harms();
                let warns = harms.iter().any(|harm| harm.contains("a tap has owed packets"));
                assert_eq!((warns, harms.len()), (is_harmed, is_harmed.into()), "{harms:?} at {second} s");
            }
        }
    });
}

#[test]
fn a_tap_that_is_steadily_3_or_8_s_late_changes_no_record() {
    for (kind, lag) in [(Kind::TapLate, 3 * SECOND), (Kind::TapVeryLate, 8 * SECOND)] {
        // The fault only tells the checkers.
        let run = play_with(&scenario(&[fault(kind, 7_000, 1)]), |world| world.tap_lag[0] = lag);
        assert_eq!((run.reasons(), run.late_records), ([].into(), 0), "{kind:?}");
    }
}

/// The new owners must not take the stall and the failover together for a longer one, and lose packets or deadlines.
#[test]
fn the_leader_may_die_at_any_moment_of_a_stall() {
    let calm = play(&scenario(&[]));
    for after_ms in [50, 2_100, 3_900, 5_100, 7_000, 12_000, 19_900, 20_100, 20_500, 22_000] {
        play(&scenario(&[stall(), fault(Kind::Kill, 30_000 + after_ms, 60)])).assert_only_behind(&calm);
    }
}

#[test]
fn all_nodes_may_die_while_a_tap_owes_time() {
    let calm = play(&scenario(&[]));
    for after_ms in [3_900, 9_000, 15_000, 20_100, 20_400] {
        let mut scenario = scenario(&[stall(), fault(Kind::PowerCut, 30_000 + after_ms, 1)]);
        scenario.tuning.max_lag = 30 * SECOND;
        play(&scenario).assert_only_behind(&calm);
    }
}

/// Its next owner must neither count late slices again, nor lack them.
#[test]
fn a_shard_may_move_just_as_it_has_taken_late_slices() {
    let calm = play(&scenario(&[]));
    for start_ms in (49_500..52_000).step_by(250) {
        let drain = Fault { node: Some(1), ..fault(Kind::Drain, start_ms, 30) };
        play(&scenario(&[stall(), drain])).assert_only_behind(&calm);
    }
}

#[test]
fn a_node_may_die_while_it_takes_a_backlog_in_parts_that_fit_its_memory() {
    let with_little_memory = |faults: &[Fault]| {
        let mut scenario = scenario(faults);
        scenario.profile = "carrier,packets=300,data=100%,taps=6,pps=4000,duration=60s".into();
        (scenario.tuning.usable_bytes, scenario.cramped) = (600 << 10, true);
        play(&scenario)
    };
    let calm = with_little_memory(&[]);
    for start_ms in [50_100, 50_300, 50_700, 52_100] {
        let run = with_little_memory(&[stall(), fault(Kind::Kill, start_ms, 5)]);
        assert!(run.steps_in_place > 8, "{}", run.steps_in_place);
        run.assert_only_behind(&calm);
    }
}

#[test]
fn a_connection_whose_first_piece_closes_in_a_stall_counts_once() {
    let with_short_timeout = |faults: &[Fault]| {
        let mut scenario = scenario(faults);
        scenario.rules.idle_timeout = 5 * SECOND;
        play(&scenario)
    };
    let run = with_short_timeout(&[stall()]);
    assert!(run.count(|record| is_behind(record) && record.resumed_from.is_some()) > 10);
    assert!(!run.has_refused);
}

/// Each direction is picked up at a tap of its own, with numbers apart. Both records leave before the stall ends.
#[test]
fn a_connection_whose_two_directions_only_a_late_packet_ties_together_counts_once() {
    let scenario = scenario(&[stall()]);
    let start = Workload::new(&scenario).start - (TRAFFIC_STARTS - SteadyTime::ZERO);
    let [client, server] = ["192.0.2.1:40000", "192.0.2.2:443"].map(|end| end.parse().unwrap());
    let key = FlowKey::of(client, server).unwrap().0;
    let packets = [(1, 16, Side::Low, 0, 0), (2, 17, Side::High, 3000, 3000), (0, 32, Side::Low, 3000, 3100)];
    let packets = packets.map(|(tap, second, sender, seq, ack)| {
        let time = start + second * SECOND;
        let segment = Segment { time, sender, seq, ack, len: 100, flags: Flags::ACK, ..Segment::default() };
        (tap, Packet { key, segment })
    });
    let run = play_workload(&scenario, &Workload::with_packets(&scenario, &packets), |_| {});
    let pieces = Vec::from_iter(run.records.iter().filter(|record| record.server == server));
    assert_eq!(pieces.iter().filter(|piece| piece.resumed_from.is_none()).count(), 2);
    assert_eq!(connections(pieces).len(), 1);
}

#[test]
fn owed_time_becomes_a_gap_if_the_agent_dies() {
    for (kind, after_ms) in [Kind::TapRestart, Kind::TapDies, Kind::TapAndNodeDie, Kind::TapUsurped]
        .into_iter()
        .flat_map(|kind| [3_000, 12_000, 20_050].map(|after_ms| (kind, after_ms)))
    {
        let run = play(&scenario(&[stall(), fault(kind, 30_000 + after_ms, 2)]));
        assert_eq!(run.late_records, 0, "{kind:?} after {after_ms} ms");
    }
}

#[test]
fn a_tap_may_be_retired_while_it_owes_time() {
    for after_ms in [3_000, 12_000, 20_050] {
        assert_eq!(
            play(&scenario(&[stall(), fault(Kind::TapRetired, 30_000 + after_ms, 2)])).late_records,
            0
        );
    }
}

#[test]
fn a_successor_may_take_over_while_its_tap_pays_its_debt() {
    let calm = play(&scenario(&[]));
    let cut = Fault { node: Some(0), ..fault(Kind::CutSite, 30_000, 20) };
    for (trouble, at_ms) in [(stall(), 50_050), (stall(), 51_000), (cut, 45_000), (cut, 50_050)] {
        let run = play_with(&Scenario { sites: 3, nodes: 6, ..scenario(&[trouble]) }, |world| {
            world.run_until(SteadyTime::from_millis(at_ms)).unwrap();
            world.start_successor(0);
        });
        assert_eq!(
            (run.has_refused, run.late_records, run.connections()),
            (false, 0, calm.connections()),
            "{at_ms} ms"
        );
    }
}

#[test]
fn connections_count_once_although_the_timeouts_are_shortened_in_a_stall() {
    let [calm, stalled] = [&[][..], &[stall()]].map(|faults| {
        let mut scenario = scenario(faults);
        let (idle_timeout, resume_window) = (Some(2 * SECOND), Some(Micros::ZERO));
        scenario.changes.push((at(40), SettingsChange { idle_timeout, resume_window, ..Default::default() }));
        play(&scenario).connections()
    });
    assert_eq!(stalled, calm, "connections count twice");
}

#[test]
fn a_paid_stall_does_not_hide_an_earlier_gap_of_its_tap() {
    let run = play(&scenario(&[fault(Kind::TapRestart, 22_000, 2), stall()]));
    assert!(run.reasons().is_superset(&["tap_gap", "tap_behind"].into()));
}

#[test]
fn a_tap_that_is_away_for_minutes_is_named_throughout() {
    for max_lag in [24, 300].map(Micros::from_secs) {
        let mut scenario = scenario(&[fault(Kind::TapStall, 30_000, 200)]);
        scenario.profile = "carrier,packets=20,data=30%,taps=6,pps=100,duration=260s".into();
        scenario.tuning.max_lag = max_lag;
        let run = play(&scenario);
        let is_meanwhile = |record: &Record| (14..210).contains(&(record.last_seen - run.zero).as_secs());
        assert!(run.count(is_meanwhile) > 500);
        assert_eq!(run.count(|record| is_meanwhile(record) && record.missing_taps[..] != [0]), 0);
        assert_eq!((run.late_records, run.has_refused), (0, max_lag < 200 * SECOND));
    }
}

#[test]
fn two_taps_may_stall_over_and_over() {
    let stalls = [(20, 0), (27, 1), (42, 0), (55, 1), (64, 0)];
    let stalls = stalls.map(|(start, tap)| Fault { tap, ..fault(Kind::TapStall, start * 1000, 20) });
    let run = play(&scenario(&stalls));
    assert_eq!((run.has_refused, run.late_records), (false, 0));
}

/// Half of the taps are no majority, so the shards go on only as records come due.
#[test]
fn one_of_two_taps_may_stall() {
    let of_two = |faults: &[Fault]| {
        let profile = "carrier,packets=20,data=30%,taps=2,pps=200,duration=110s".into();
        play(&Scenario { profile, faults: faults.to_vec(), ..Scenario::calm(1, 3, 2, 8) })
    };
    of_two(&[stall()]).assert_only_behind(&of_two(&[]));
}
