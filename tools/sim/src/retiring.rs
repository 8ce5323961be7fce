//! A tap is missing, and not merely absent, until the order that retires it.

use crosstap_export::decode_records;
use crosstap_protocol::admin::Admin;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_record::Record;
use crosstap_timing::{DAY, SECOND};

use crate::scenario::{Fault, Kind, Scenario};
use crate::time::at;
use crate::workload::Workload;
use crate::world::World;

/// Each fault is its kind, and its start and length in seconds.
fn scenario(faults: &[(Kind, u64, u64)]) -> Scenario {
    let fault =
        |&(kind, start, length)| Fault { at: at(start), duration: length * SECOND, kind, node: None, tap: 0 };
    let mut scenario = Scenario {
        profile: "carrier,packets=20,data=30%,taps=3,pps=200,duration=130s".into(),
        storm: true,
        faults: faults.iter().map(fault).collect(),
        ..Scenario::calm(1, 4, 3, 6)
    };
    scenario.tuning.max_lag = 600 * SECOND;
    scenario.rules.resume_window = scenario.rules.idle_timeout;
    scenario
}

/// Retires the first tap in that second, after `prepare`.
fn assert_holds_from(second: u64, scenario: &Scenario, prepare: impl FnOnce(&mut World)) {
    let workload = Workload::new(scenario);
    let mut world = World::new(scenario, &workload, false);
    prepare(&mut world);
    world.run_until(at(second)).unwrap();
    world.orders.push(Admin::RetireTap(workload.tap_names[0].clone()));
    world.run().unwrap();
    let mut others = world.agents.iter().filter(|agent| agent.tap != 0).flat_map(|agent| &agent.acks);
    assert!(others.all(|ack| ack.status == AckStatus::Counted), "another tap's packets were refused");

    let (order, mut counts) = (world.capture_time(at(second)), [0, 0]);
    let window = scenario.rules.resume_window + 2 * SECOND;
    let mut check = |record: Record| {
        let is_marked = record.missing_taps.contains(&0);
        if (world.capture_time(at(20))..order).contains(&record.first_seen) {
            assert!(is_marked, "the retirement is dated before its order");
            counts[0] += 1;
        } else if record.first_seen > order + window {
            assert!(!is_marked, "the retirement is dated after its order");
            counts[1] += 1;
        }
    };
    for (_, (bytes, _)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
        decode_records(bytes.clone(), &mut workload.labels(), &mut check).unwrap();
    }
    assert!(counts.iter().all(|&count| count > 50), "{counts:?}");
}

#[test]
fn a_retirement_holds_from_its_order_though_the_cluster_trails_by_under_a_minute() {
    assert_holds_from(60, &scenario(&[(Kind::TapStall, 15, 90)]), |_| {});
}

const RESTART: [(Kind, u64, u64); 2] = [(Kind::CutTapsOff, 15, 90), (Kind::PowerCut, 20, 60)];

#[test]
fn a_retirement_is_not_dated_back_by_a_restart_while_no_tap_is_heard() {
    assert_holds_from(90, &scenario(&RESTART), |_| {});
}

#[test]
fn nor_forward_to_the_wall_clock_if_the_traffic_is_old() {
    assert_holds_from(90, &Scenario { replay_age: 30 * DAY, ..scenario(&RESTART) }, |_| {});
}

#[test]
fn nor_if_the_order_comes_before_the_shards_are_loaded() {
    assert_holds_from(80, &Scenario { replay_age: 30 * DAY, ..scenario(&RESTART) }, |_| {});
}

#[test]
fn nor_by_a_leader_without_shards() {
    let scenario = Scenario { replay_age: 30 * DAY, ..scenario(&RESTART) };
    assert_holds_from(90, &scenario, |world| {
        world.orders.push(Admin::DrainNode(world.raft.cluster.members[0].spec.name.clone()));
        world.run_until(at(88)).unwrap();
        assert_eq!(world.raft.cluster.shard_counts()[0], 0);
        world.raft.leader = Some(0);
    });
}
