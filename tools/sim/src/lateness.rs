//! Holds the late count and the worst delay in `status` against the times at which files reached the sink.

use crosstap_protocol::status::Totals;
use crosstap_timing::{EXPORT_ALLOWANCE_US, HEARTBEAT_US, SECOND};

use crate::Violation;
use crate::scenario::Kind;
use crate::world::World;

/// Takes each record's last packet and arrival, both in capture time. A file that is uploaded twice is counted
/// by the later time, so this bound is on one side only.
pub fn none_is_uncounted(world: &World, times_us: impl Iterator<Item = (u64, u64)>) -> Result<(), Violation> {
    use Kind::*;
    let scenario = world.scenario;
    // With these faults every tap keeps time, so a deadline begins with the end of its last packet's step.
    let spares_taps =
        |kind| matches!(kind, Kill | SlowDisk | FullDisk | EmptyDisk | PowerCut | SinkOutage | Join | Drain);
    if !(0..scenario.taps).all(|tap| scenario.is_live(tap))
        || !scenario.faults.iter().all(|f| spares_taps(f.kind))
    {
        return Ok(());
    }
    let error_us = scenario.layout.step_us + 2 * HEARTBEAT_US + SECOND / 4;
    let least =
        expected(world, times_us.map(|(seen_us, at_us)| (seen_us, at_us.saturating_sub(seen_us + error_us))));
    let Totals { late_records, worst_delay_us, .. } = world.raft.cluster.totals;
    if late_records < least.0 || worst_delay_us < least.1 {
        return Err(Violation::UncountedLateness(format!(
            "{:?} is below {least:?}",
            (late_records, worst_delay_us)
        )));
    }
    Ok(())
}

/// The number of late records and the worst delay, from each record's last packet and delay.
fn expected(world: &World, delays_us: impl Iterator<Item = (u64, u64)>) -> (u64, u64) {
    let schedule = world.schedule_of_timeouts();
    delays_us.fold((0, 0), |(late, worst_us), (seen_us, us)| {
        (
            late + u64::from(seen_us + us > schedule.deadline_us(seen_us) + EXPORT_ALLOWANCE_US),
            worst_us.max(us),
        )
    })
}

#[cfg(test)]
mod tests {
    use crosstap_export::{Labels, decode_records};
    use crosstap_protocol::status::Status;

    use super::*;
    use crate::check;
    use crate::scenario::{Fault, Scenario};
    use crate::workload::Workload;

    /// The traffic runs from the 6th second to the 66th. Each fault has its start and length in seconds.
    fn scenario(faults: &[(Kind, u64, u64)]) -> Scenario {
        let fault = |&(kind, at, length)| Fault {
            at_us: at * SECOND,
            for_us: length * SECOND,
            kind,
            node: None,
            tap: 0,
        };
        let mut scenario = Scenario {
            profile: "carrier,packets=20,data=30%,taps=3,pps=600,duration=60s".into(),
            faults: faults.iter().map(fault).collect(),
            storm: true,
            ..Scenario::calm(1, 3, 3, 8)
        };
        scenario.tuning.outbox_bytes = u64::MAX;
        scenario
    }

    fn status(world: &World) -> Status {
        world.hosts[world.raft.leader.unwrap()].process.as_ref().unwrap().node.status()
    }

    /// `delay_us` gives a record's true delay from its last packet and its arrival, both in capture time.
    /// Returns the late count.
    #[track_caller]
    fn assert_agrees(world: &World, totals: Totals, delay_us: impl Fn(u64, u64) -> u64) -> u64 {
        let mut delays_us = Vec::new();
        for (_, (bytes, at_us)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
            let at_us = world.capture_time_us(*at_us);
            let keep = |record: crosstap_record::Record| {
                delays_us.push((record.last_seen_us, delay_us(record.last_seen_us, at_us)))
            };
            decode_records(bytes.clone(), &mut Labels::default(), keep).unwrap();
        }
        let least = expected(
            world,
            delays_us.iter().map(|&(seen_us, us)| (seen_us, us.saturating_sub(SECOND * 3 / 4))),
        );
        let most = expected(world, delays_us.iter().map(|&(seen_us, us)| (seen_us, us + SECOND * 3 / 4)));
        assert!((least.0..=most.0).contains(&totals.late_records), "{totals:?} {least:?} {most:?}");
        assert!((least.1..=most.1).contains(&totals.worst_delay_us), "{totals:?} {least:?} {most:?}");
        totals.late_records
    }

    fn late_records(scenario: &Scenario, delay_us: impl Fn(&World, u64, u64) -> u64) -> (u64, u64) {
        let workload = Workload::new(scenario);
        let mut world = World::new(scenario, &workload, false);
        world.run().unwrap();
        check::promises(&mut world).unwrap();
        let totals = world.raft.cluster.totals;
        (assert_agrees(&world, totals, |seen_us, at_us| delay_us(&world, seen_us, at_us)), totals.records)
    }

    fn since_last_packet(_: &World, seen_us: u64, at_us: u64) -> u64 {
        at_us - seen_us
    }

    #[test]
    fn outages_of_the_sink_and_of_all_nodes_are_counted_as_the_sink_shows_them() {
        assert_eq!(late_records(&scenario(&[]), since_last_packet).0, 0);
        for faults in [[(Kind::SinkOutage, 25, 30)], [(Kind::PowerCut, 30, 25)], [(Kind::PowerCut, 50, 40)]] {
            let (late, all) = late_records(&scenario(&faults), since_last_packet);
            assert!((all / 10..all).contains(&late), "{late} of {all}");
        }
    }

    #[test]
    fn a_deadline_begins_on_time_though_one_node_hears_the_taps_late() {
        for kind in [Kind::Pause, Kind::Isolate, Kind::CutFromTaps, Kind::CutFromOneTap] {
            for (at, length) in [(20, 2), (16, 8), (14, 12)] {
                let mut scenario = scenario(&[(kind, at, length), (Kind::SinkOutage, 25, 25)]);
                scenario.faults[0].node = Some(1);
                assert!(late_records(&scenario, since_last_packet).0 > 100);
            }
        }
    }

    #[test]
    fn the_count_outlasts_the_taps_and_every_node() {
        let faults = [(Kind::SinkOutage, 10, 120), (Kind::PowerCut, 80, 5)];
        let (late, all) = late_records(&scenario(&faults), since_last_packet);
        assert_eq!(late, all);
    }

    #[test]
    fn the_deadline_of_a_packet_in_a_stall_runs_from_its_end() {
        let (late, _) = late_records(&scenario(&[(Kind::TapStall, 30, 25)]), |world, seen_us, at_us| {
            let stall_us =
                world.capture_time_us(30 * SECOND) - SECOND / 4..world.capture_time_us(55 * SECOND);
            at_us - if stall_us.contains(&seen_us) { stall_us.end } else { seen_us }
        });
        assert!(late > 100);
    }

    #[test]
    fn records_that_are_overdue_in_the_outbox_count_already() {
        let scenario = scenario(&[(Kind::SinkOutage, 10, 120)]);
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run_until(80 * SECOND).unwrap();
        let waiting = status(&world);
        assert!(world.sink.is_empty() && waiting.warnings()[0].contains("overdue"));
        world.run().unwrap();
        let late =
            assert_agrees(&world, waiting.totals, |seen_us, _| world.capture_time_us(80 * SECOND) - seen_us);
        assert!(late > 100 && late == waiting.overdue_records);
    }

    #[test]
    fn recorded_traffic_is_never_late() {
        let scenario = Scenario { live: false, ..scenario(&[(Kind::SinkOutage, 7, 100)]) };
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run().unwrap();
        let totals = world.raft.cluster.totals;
        assert!(world.now_us > 100 * SECOND && totals.records > 0);
        assert_eq!((totals.late_records, totals.worst_delay_us), (0, 0));
    }
}
