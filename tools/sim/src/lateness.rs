//! Holds the late count and the worst delay in `status` against the times at which files reached the sink.

use crosstap_protocol::status::Totals;
use crosstap_timing::{CaptureTime, HEARTBEAT, MICROSECOND, Micros, SECOND, SteadyTime};

use crate::Violation;
use crate::deadlines::Deadlines;
use crate::gaps::possible_gaps;
use crate::scenario::Kind;
use crate::time::TRAFFIC_STARTS;
use crate::world::World;

/// A record in the sink. Its last packet and its arrival are both in capture time.
pub struct Arrival {
    pub seen: CaptureTime,
    /// The same, or if it has late packets, when their tap was heard again.
    pub heard: CaptureTime,
    pub at: CaptureTime,
    /// How many changes of the settings had been ordered when it was committed. No later one moves its deadline.
    pub changes_before: usize,
}

/// A file that is uploaded twice is counted by the later time, so this bound is on one side only.
pub fn none_is_uncounted(world: &World, arrivals: &[Arrival]) -> Result<(), Violation> {
    use Kind::*;
    let scenario = world.scenario;
    // With these faults every tap keeps time, so a deadline begins with the end of its last packet's step.
    let spares_taps =
        |kind| matches!(kind, Kill | SlowDisk | FullDisk | EmptyDisk | PowerCut | SinkOutage | Join | Drain);
    // So it does if they are only out of reach, unless one is given up on.
    let cuts_taps =
        |kind| matches!(kind, Pause | Isolate | OneWay | CutFromTaps | CutFromOneTap | CutSite | CutTapsOff);
    let mut kinds = scenario.faults.iter().map(|fault| fault.kind);
    let are_taps_spared =
        kinds.all(|kind| spares_taps(kind) || (cuts_taps(kind) && world.give_ups.is_empty()));
    if !(0..scenario.taps).all(|tap| scenario.is_live(tap)) {
        return Ok(());
    }
    let (deadlines, gaps) = (Deadlines::new(world), possible_gaps(world));
    let start = |seen| {
        if are_taps_spared {
            return scenario.layout.ceil(seen + MICROSECOND);
        }
        // The cluster counts from when it gave a tap up, which is within that tap's gap.
        let absences = gaps.iter().filter(|gap| gap.give_up_from.is_some() && gap.span.start <= seen);
        let heard = deadlines.start(seen) + SECOND / 4;
        absences.map(|gap| gap.span.end).fold(heard, Ord::max)
    };
    // No watermark passes anything before the last of the first agents has started, up to a second into the traffic.
    let starts =
        world.agents.iter().map(|agent| agent.started).filter(|&time| time <= TRAFFIC_STARTS + SECOND);
    let fed = world.capture_time(starts.max().unwrap_or(SteadyTime::ZERO));
    let error = 2 * HEARTBEAT + SECOND / 4;
    let latest_start = |seen| {
        // In a lull, a busy tap's watermark waits to see whether its mirror has gone dark.
        let held = world.agents.iter().flat_map(|agent| &agent.held);
        let released = held.filter(|(batch, _)| batch.contains(&seen)).map(|&(_, at)| at);
        // A wrong clock can stamp a packet before there was any traffic.
        let start = released.fold(start(seen), Ord::max).max(world.capture_time(TRAFFIC_STARTS));
        (start + error).max(fed + HEARTBEAT)
    };
    // Only a tap that holds the shards up has records exported before the time that an order is dated to.
    let may_be_early = !are_taps_spared || scenario.faults.iter().any(|fault| cuts_taps(fault.kind));
    let earlier = world.deadlines_before_backdated_orders();
    let in_force =
        Vec::from_iter((0..=world.changes.len()).map(|count| world.deadline_after(&world.changes[..count])));
    let least = arrivals.iter().fold(
        (0, Micros::ZERO),
        |(late, worst), &Arrival { seen, heard, at, changes_before }| {
            let (delay, allowed) =
                (at.saturating_since(latest_start(heard)), in_force[changes_before].allowed(seen));
            // A record that was exported before an order shortened its timeout is held to the one that it had then.
            let was_in_time = earlier.iter().any(|(from, then)| seen < *from && delay <= then.allowed(seen));
            let may_precede = world
                .backdated_orders()
                .any(|time| !time.is_empty() && seen < time.start && at <= time.end + allowed + error);
            let is_late = delay > allowed && !(may_be_early && was_in_time && may_precede);
            (late + u64::from(is_late), delay.max(worst))
        },
    );
    let Totals { late_records, worst_delay, .. } = world.raft.cluster.totals;
    if late_records < least.0 || worst_delay < least.1 {
        return Err(Violation::UncountedLateness(format!(
            "{:?} is below {:?}",
            (late_records, worst_delay.as_micros()),
            (least.0, least.1.as_micros())
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use crosstap_export::{Labels, decode_records};
    use crosstap_protocol::admin::{MaxLag, SettingsChange};
    use crosstap_protocol::status::Status;
    use crosstap_timing::{DAY, MILLISECOND, SignedMicros};
    use crosstap_verify::is_behind;

    use super::*;
    use crate::check;
    use crate::scenario::{Fault, Scenario, WrongClock};
    use crate::time::at;
    use crate::workload::Workload;

    /// The traffic runs from the 6th second to the 66th. Each fault has its start and length in seconds.
    fn scenario(faults: &[(Kind, u64, u64)]) -> Scenario {
        let fault = |&(kind, start, length)| Fault {
            at: at(start),
            duration: length * SECOND,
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

    /// The number of late records and the worst delay, from each record's last packet and delay.
    fn expected(world: &World, delays: impl Iterator<Item = (CaptureTime, Micros)>) -> (u64, Micros) {
        let deadline = world.deadline();
        delays.fold((0, Micros::ZERO), |(late, worst), (seen, duration)| {
            (late + u64::from(duration > deadline.allowed(seen)), worst.max(duration))
        })
    }

    fn status(world: &World) -> Status {
        world.hosts[world.raft.leader.unwrap()].process.as_ref().unwrap().node.status()
    }

    /// Each record's last packet and delay. `delay` gives the delay from the last packet and the arrival, both in capture time.
    fn delays(
        world: &World,
        delay: impl Fn(CaptureTime, CaptureTime) -> Micros,
    ) -> Vec<(CaptureTime, Micros)> {
        let mut delays = Vec::new();
        for (_, (bytes, at)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
            let at = world.capture_time(*at);
            let keep = |record: crosstap_record::Record| {
                delays.push((record.last_seen, delay(record.last_seen, at)))
            };
            decode_records(bytes.clone(), &mut Labels::default(), keep).unwrap();
        }
        delays
    }

    /// `delay` gives a record's true delay. Returns the late count.
    #[track_caller]
    fn assert_agrees(
        world: &World,
        totals: Totals,
        delay: impl Fn(CaptureTime, CaptureTime) -> Micros,
    ) -> u64 {
        let delays = delays(world, delay);
        let least = expected(
            world,
            delays.iter().map(|&(seen, duration)| (seen, duration.saturating_sub(SECOND * 3 / 4))),
        );
        let most = expected(world, delays.iter().map(|&(seen, duration)| (seen, duration + SECOND * 3 / 4)));
        assert!((least.0..=most.0).contains(&totals.late_records), "{totals:?} {least:?} {most:?}");
        assert!((least.1..=most.1).contains(&totals.worst_delay), "{totals:?} {least:?} {most:?}");
        totals.late_records
    }

    fn late_records(
        scenario: &Scenario,
        delay: impl Fn(&World, CaptureTime, CaptureTime) -> Micros,
    ) -> (u64, u64) {
        let workload = Workload::new(scenario);
        let mut world = World::new(scenario, &workload, false);
        world.run().unwrap();
        check::promises(&mut world).unwrap();
        let totals = world.raft.cluster.totals;
        (assert_agrees(&world, totals, |seen, at| delay(&world, seen, at)), totals.records)
    }

    /// A watermark passes a packet at the end of its batch.
    fn batch_end(world: &World, seen: CaptureTime) -> CaptureTime {
        world.scenario.layout.ceil(seen + MICROSECOND)
    }

    fn since_last_batch(world: &World, seen: CaptureTime, at: CaptureTime) -> Micros {
        at - batch_end(world, seen)
    }

    /// For a packet in a stall between these seconds, the delay since its end.
    fn since_stall(from: u64, until: u64) -> impl Fn(&World, CaptureTime, CaptureTime) -> Micros {
        move |world, seen, arrived| {
            let stall = world.capture_time(at(from))..world.capture_time(at(until));
            let sent = batch_end(world, seen);
            arrived.saturating_since(if stall.contains(&sent) { stall.end } else { sent })
        }
    }

    #[test]
    fn outages_of_the_sink_and_of_all_nodes_are_counted_as_the_sink_shows_them() {
        assert_eq!(late_records(&scenario(&[]), since_last_batch).0, 0);
        for faults in [[(Kind::SinkOutage, 25, 30)], [(Kind::PowerCut, 30, 25)], [(Kind::PowerCut, 50, 40)]] {
            let (late, all) = late_records(&scenario(&faults), since_last_batch);
            assert!((all / 10..all).contains(&late), "{late} of {all}");
        }
    }

    #[test]
    fn nodes_that_restart_over_and_over_count_their_files_from_their_first_upload() {
        let cuts = Vec::from_iter((25..55).step_by(3).map(|start| (Kind::PowerCut, start, 0)));
        let mut scenario = scenario(&cuts);
        scenario.faults.iter_mut().for_each(|fault| fault.duration = SECOND / 2);
        assert_eq!(late_records(&scenario, since_last_batch).0, 0);
    }

    #[test]
    fn nodes_that_restart_over_and_over_count_none_late_beside_a_wrong_clock() {
        let cuts = Vec::from_iter((25..55).step_by(3).map(|start| (Kind::PowerCut, start, 0)));
        // The host is a node's, or has only a tap.
        for (host, error_ms) in [(0, 400), (0, -400), (0, 60_000), (0, -60_000), (100, 400), (100, -400)] {
            let mut scenario = scenario(&cuts);
            scenario.faults.iter_mut().for_each(|fault| fault.duration = SECOND / 2);
            let (tap_hosts, error) = (vec![100, 101, 102], SignedMicros::from_millis(error_ms));
            scenario.wrong_clock = Some(WrongClock { tap_hosts, host, error, span: at(0)..SteadyTime::MAX });
            assert_eq!(late_records(&scenario, since_last_batch).0, 0, "host {host}, {error_ms} ms");
        }
    }

    /// See journal/bugs/late-count-after-a-stall.md.
    #[test]
    fn a_restart_of_all_nodes_just_after_a_give_up_moves_no_deadline() {
        let mut scenario = scenario(&[(Kind::TapStall, 20, 70), (Kind::PowerCut, 47, 14)]);
        scenario.tuning.max_lag = 24 * SECOND;
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run_until(at(80)).unwrap();
        // No deadline of what was open began before the give-up.
        let given_up = world.give_ups[0].at;
        let after = given_up + 30 * SECOND;
        for (_, (bytes, _)) in
            world.sink.iter().filter(|(path, file)| path.ends_with(".parquet") && file.1 > after)
        {
            let is_new =
                |record: crosstap_record::Record| assert!(record.last_seen > world.capture_time(at(50)));
            decode_records(bytes.clone(), &mut Labels::default(), is_new).unwrap();
        }
        assert_eq!(world.raft.cluster.totals.late_records, 0, "records that were on time count as late");
    }

    #[test]
    fn nodes_that_restart_in_a_second_stall_know_the_deadlines_of_the_first() {
        let mut scenario =
            scenario(&[(Kind::TapStall, 20, 19), (Kind::TapStall, 49, 19), (Kind::PowerCut, 62, 1)]);
        scenario.tuning.max_lag = 24 * SECOND;
        let delay = |world: &World, seen, at| {
            since_stall(20, 39)(world, seen, at).min(since_stall(49, 68)(world, seen, at))
        };
        assert_eq!(late_records(&scenario, delay).0, 0);
    }

    #[test]
    fn a_deadline_begins_on_time_though_one_node_hears_the_taps_late() {
        for kind in [Kind::Pause, Kind::Isolate, Kind::CutFromTaps, Kind::CutFromOneTap] {
            for (start, length) in [(20, 2), (16, 8), (14, 12)] {
                let mut scenario = scenario(&[(kind, start, length), (Kind::SinkOutage, 25, 25)]);
                scenario.faults[0].node = Some(1);
                assert!(late_records(&scenario, since_last_batch).0 > 100);
            }
        }
    }

    #[test]
    fn a_deadline_begins_on_time_though_all_nodes_hear_the_taps_late() {
        let scenario = scenario(&[(Kind::SinkOutage, 25, 25)]);
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        for second in 10..18 {
            world.run_until(at(second)).unwrap();
            world.network.tap_delay += SECOND / 2;
        }
        world.run().unwrap();
        assert!(
            assert_agrees(&world, world.raft.cluster.totals, |seen, arrived| since_last_batch(
                &world, seen, arrived
            )) > 100
        );
    }

    #[test]
    fn heartbeats_that_waited_through_a_pause_do_not_outvote_a_lone_nodes_clock() {
        let mut scenario =
            Scenario { nodes: 1, ..scenario(&[(Kind::Pause, 20, 19), (Kind::TapStall, 35, 10)]) };
        scenario.faults[0].node = Some(0);
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run_until(at(42)).unwrap();
        assert_eq!(status(&world).nodes[0].clock_error, None);
    }

    #[test]
    fn a_lone_node_with_a_wrong_clock_measures_delays_rightly_while_it_hears_no_tap() {
        for error in [3_600, -3_600].map(SignedMicros::from_secs) {
            // Its files reach the sink in the cut, or just after the pause.
            for fault in [(Kind::CutFromTaps, 38, 15), (Kind::Pause, 38, 15)] {
                let mut scenario = Scenario { nodes: 1, ..scenario(&[fault, (Kind::SinkOutage, 20, 26)]) };
                scenario.faults[0].node = Some(0);
                let tap_hosts = vec![100, 101, 102];
                scenario.wrong_clock =
                    Some(WrongClock { tap_hosts, host: 0, error, span: at(0)..SteadyTime::MAX });
                assert!(late_records(&scenario, since_last_batch).0 > 0);
            }
        }
    }

    #[test]
    fn a_paced_replay_of_old_traffic_is_as_late_as_live_traffic() {
        for (start, length) in [(30, 2), (30, 25), (50, 40), (64, 3), (64, 30)] {
            let faults = [(Kind::PowerCut, start, length)];
            late_records(&Scenario { replay_age: 369 * DAY, ..scenario(&faults) }, since_last_batch);
        }
    }

    #[test]
    fn a_restart_neither_hides_nor_adds_the_lag_of_a_late_tap() {
        // The tap falls behind long before the open records, or after them.
        for late_at in [7, 39] {
            let scenario = scenario(&[(Kind::TapVeryLate, late_at, 1), (Kind::PowerCut, 40, 20)]);
            let (late, _) = late_records(&scenario, |world, seen, arrived| {
                let is_behind = batch_end(world, seen) > world.capture_time(at(late_at));
                since_last_batch(world, seen, arrived).saturating_sub(u64::from(is_behind) * 8 * SECOND)
            });
            assert!(late > 100);
        }
    }

    #[test]
    fn a_late_taps_lag_is_not_counted_if_all_taps_end_during_an_outage() {
        for (start, length) in [(50, 40), (60, 20), (64, 30)] {
            let scenario = scenario(&[(Kind::TapVeryLate, 7, 1), (Kind::PowerCut, start, length)]);
            let (late, _) = late_records(&scenario, |world, seen, at| {
                since_last_batch(world, seen, at).saturating_sub(8 * SECOND)
            });
            assert!(late > 100);
        }
    }

    #[test]
    fn packets_from_a_clock_that_is_far_behind_make_no_record_of_a_new_cluster_late() {
        for scenario in [3_000_829, 3_501_316].map(Scenario::from_seed) {
            let workload = Workload::new(&scenario);
            let mut world = World::new(&scenario, &workload, false);
            world.run().unwrap();
            let Totals { late_records, worst_delay, .. } = world.raft.cluster.totals;
            assert!(late_records == 0 && worst_delay < 17 * SECOND, "{late_records}, {worst_delay:?}");
        }
    }

    #[test]
    fn a_stall_is_counted_as_the_sink_shows_it_after_max_lag_was_raised() {
        let mut scenario = scenario(&[(Kind::TapStall, 20, 35), (Kind::SinkOutage, 25, 45)]);
        let max_lag = Some(MaxLag::Micros(60 * SECOND));
        scenario.changes.push((at(25), SettingsChange { max_lag, ..Default::default() }));
        // Without late packets, a record of the stall may count from any time up to the stall's end.
        let late = late_without_late_packets(&scenario, at(18));
        assert!(late > 100);
    }

    /// `idle-timeout` is 45 s from about the 35th second to the 53rd, and `usual_ms` before and after.
    fn with_a_longer_timeout(usual_ms: u64, faults: &[(Kind, u64, u64)]) -> Scenario {
        let mut scenario = scenario(faults);
        scenario.rules.idle_timeout = usual_ms * MILLISECOND;
        let set = |duration| SettingsChange { idle_timeout: Some(duration), ..Default::default() };
        scenario.changes = vec![(at(30), set(45 * SECOND)), (at(48), set(usual_ms * MILLISECOND))];
        scenario
    }

    fn cramped(mut scenario: Scenario) -> Scenario {
        (scenario.cramped, scenario.tuning.usable_bytes) = (true, 130_000);
        scenario
    }

    #[test]
    fn records_that_take_over_30_s_under_a_longer_timeout_are_not_late() {
        let scenario = cramped(with_a_longer_timeout(18_000, &[]));
        let worst = std::cell::Cell::new(Micros::ZERO);
        let delay = |world: &World, seen, at: CaptureTime| {
            let delay = at.saturating_since(batch_end(world, seen));
            worst.set(delay.max(worst.get()));
            delay
        };
        assert_eq!(late_records(&scenario, delay).0, 0);
        assert!(worst.get() > 33 * SECOND);
    }

    #[test]
    fn the_last_records_that_a_shorter_timeout_closed_do_not_get_the_deadline_of_the_next() {
        // Neither timeout is a whole number of buckets.
        for usual_ms in [17_900, 18_100] {
            let scenario = with_a_longer_timeout(usual_ms, &[(Kind::SinkOutage, 30, 20)]);
            assert!(late_records(&scenario, since_last_batch).0 > 100);
        }
    }

    /// See journal/looser-checks.md.
    #[test]
    fn a_shorter_timeout_moves_the_deadline_of_evicted_records_that_wait_for_the_sink() {
        let scenario = cramped(with_a_longer_timeout(18_000, &[(Kind::SinkOutage, 30, 50)]));
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run().unwrap();
        let least = |seen, at: CaptureTime| at.saturating_since(batch_end(&world, seen) + SECOND);
        let late = expected(&world, delays(&world, least).into_iter()).0;
        assert!(world.raft.cluster.totals.late_records >= late, "late records are not counted");
    }

    /// Holds the count in `status` between two: of the records without late packets that took too long from their batch, and
    /// of all that took too long from their last packet. Returns the first. It has only those that were last seen `before`.
    #[track_caller]
    fn late_without_late_packets(scenario: &Scenario, before: SteadyTime) -> u64 {
        let workload = Workload::new(scenario);
        let mut world = World::new(scenario, &workload, false);
        world.run().unwrap();
        let (mut least, mut most) = (Vec::new(), Vec::new());
        for (_, (bytes, at)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
            let keep = |record: crosstap_record::Record| {
                let (seen, at) = (record.last_seen, world.capture_time(*at));
                let has_tap = |tap| record.c2s.taps.contains(tap) || record.s2c.taps.contains(tap);
                if !(is_behind(&record) && record.missing_taps.iter().any(has_tap))
                    && seen < world.capture_time(before)
                {
                    least.push((seen, since_last_batch(&world, seen, at).saturating_sub(SECOND)));
                }
                most.push((seen, at + SECOND - seen));
            };
            decode_records(bytes.clone(), &mut Labels::default(), keep).unwrap();
        }
        let [least, most] = [least, most].map(|delays| expected(&world, delays.into_iter()).0);
        let counted = world.raft.cluster.totals.late_records;
        assert!((least..=most).contains(&counted), "{counted} are counted, of {least} to {most}");
        least
    }

    #[test]
    fn a_deadline_runs_while_a_capturing_tap_is_cut_off() {
        for kind in [Kind::CutTapsOff, Kind::CutSite] {
            let late = |more: &[_]| {
                let mut scenario = Scenario { sites: 3, ..scenario(&[&[(kind, 15, 42)], more].concat()) };
                scenario.tuning.max_lag = 60 * SECOND;
                late_without_late_packets(&scenario, at(66))
            };
            assert_eq!([late(&[]), late(&[(Kind::PowerCut, 35, 3)])], [0, 0], "{kind:?}");
            // If all taps are cut off, all packets of that time are late ones.
            assert!(late(&[(Kind::SinkOutage, 25, 40)]) > 100 || kind == Kind::CutTapsOff);
        }
    }

    /// See journal/bugs/late-count-after-a-long-cut.md.
    #[test]
    fn giving_up_on_a_tap_that_is_cut_off_moves_no_deadline() {
        let faults = [(Kind::CutSite, 15, 60), (Kind::SinkOutage, 25, 40)];
        let mut scenario = Scenario { sites: 3, ..scenario(&faults) };
        scenario.tuning.max_lag = 24 * SECOND;
        assert!(late_records(&scenario, since_last_batch).0 > 100);
    }

    #[test]
    fn nor_does_it_for_a_node_that_has_started_in_the_cut() {
        for restart in [Kind::Kill, Kind::PowerCut] {
            let faults = [(Kind::CutSite, 15, 60), (restart, 20, 1), (Kind::SinkOutage, 25, 40)];
            let mut scenario = Scenario { sites: 3, nodes: 6, ..scenario(&faults) };
            (scenario.faults[0].node, scenario.faults[1].node) = (Some(0), Some(4));
            scenario.tuning.max_lag = 24 * SECOND;
            assert!(late_records(&scenario, since_last_batch).0 > 100);
        }
    }

    #[test]
    fn a_node_that_has_started_in_a_stall_counts_from_the_give_up() {
        let mut scenario = scenario(&[(Kind::TapStall, 10, 50), (Kind::Kill, 15, 1)]);
        scenario.tuning.max_lag = 40 * SECOND;
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run().unwrap();
        assert!(!world.give_ups.is_empty());
        assert_eq!(world.raft.cluster.totals.late_records, 0);
    }

    #[test]
    fn a_restart_of_all_nodes_in_or_after_a_stall_moves_no_deadline() {
        for (start, length) in [(25, 3), (30, 25), (42, 20)] {
            let faults =
                [(Kind::TapStall, 20, 21), (Kind::PowerCut, start, length), (Kind::SinkOutage, 22, 50)];
            let mut scenario = scenario(&faults);
            scenario.tuning.max_lag = 60 * SECOND;
            assert!(late_records(&scenario, since_stall(20, 41)).0 > 100);
        }
    }

    #[test]
    fn a_file_that_was_in_the_sink_when_all_nodes_failed_is_not_late_for_being_uploaded_again() {
        // Some of these fall between an upload and the entry that says so.
        for at_ms in (40_100..40_500).step_by(50) {
            let mut scenario = scenario(&[(Kind::PowerCut, 0, 25)]);
            scenario.faults[0].at = SteadyTime::from_millis(at_ms);
            late_records(&scenario, since_last_batch);
        }
    }

    #[test]
    fn the_count_outlasts_the_taps_and_every_node() {
        let faults = [(Kind::SinkOutage, 10, 120), (Kind::PowerCut, 80, 5)];
        let (late, all) = late_records(&scenario(&faults), since_last_batch);
        assert_eq!(late, all);
    }

    #[test]
    fn the_deadline_of_a_packet_in_a_stall_runs_from_its_end() {
        let (late, _) = late_records(&scenario(&[(Kind::TapStall, 30, 25)]), since_stall(30, 55));
        assert_eq!(late, 0);
    }

    #[test]
    fn records_that_are_overdue_in_the_outbox_count_already() {
        let scenario = scenario(&[(Kind::SinkOutage, 10, 120)]);
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run_until(at(80)).unwrap();
        let waiting = status(&world);
        assert!(world.sink.is_empty() && waiting.warnings()[0].contains("overdue"));
        world.run().unwrap();
        let late = assert_agrees(&world, waiting.totals, |seen, _| {
            since_last_batch(&world, seen, world.capture_time(at(80)))
        });
        assert!(late > 100 && late == waiting.overdue_records);
    }

    #[test]
    fn recorded_traffic_is_never_late() {
        let scenario = Scenario { live: false, ..scenario(&[(Kind::SinkOutage, 7, 100)]) };
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run().unwrap();
        let totals = world.raft.cluster.totals;
        assert!(world.now > at(100) && totals.records > 0);
        assert_eq!((totals.late_records, totals.worst_delay), (0, Micros::ZERO));
    }

    /// A tap tells when it sealed its batches only up to its watermark, which a narrow link holds back until the
    /// 90th second. The faults come in the 87th, and the sink is away until long after.
    fn assert_counted_behind_a_narrow_link(faults: &[(Kind, u64, u64)]) {
        let mut scenario =
            scenario(&[&[(Kind::TapNarrow, 20, 70), (Kind::SinkOutage, 80, 40)], faults].concat());
        scenario.profile = scenario.profile.replace("duration=60s", "duration=120s");
        scenario.tuning.max_lag = 60 * SECOND;
        // The first agent has sealed these batches on time.
        assert!(late_without_late_packets(&scenario, at(84)) > 100);
    }

    #[test]
    fn running_nodes_count_the_late_records_of_a_killed_agents_backlog() {
        assert_counted_behind_a_narrow_link(&[]);
        for seconds in [3, 20] {
            assert_counted_behind_a_narrow_link(&[(Kind::TapRestart, 87, seconds)]);
        }
    }

    /// Nodes that restart then know only from their shards how far that agent had sealed.
    #[test]
    fn all_late_records_are_counted_if_an_agent_is_killed_on_an_overloaded_link() {
        assert_counted_behind_a_narrow_link(&[(Kind::TapRestart, 87, 3), (Kind::PowerCut, 87, 1)]);
    }
}
