//! Lasting overload pauses shards, and nothing else does.

use crosstap_cluster::state::ShardMode;
use crosstap_export::{Labels, decode_records};
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::status::Status;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_protocol::turn::SLICE_OVERHEAD_BYTES;
use crosstap_timing::{MICROSECOND, SECOND};

use crate::check;
use crate::parts::host::Bug;
use crate::reference::Reference;
use crate::scenario::{Fault, Kind, Scenario};
use crate::summaries::is_inherent;
use crate::time::at;
use crate::workload::Workload;
use crate::world::World;

const SHARDS: u16 = 48;
const TAPS: usize = 6;
const PPS: u64 = 1000;
/// The tables are full by then, and the nodes' load has been measured.
const STEADY_S: u64 = 40;

#[derive(Clone, Copy)]
enum Limit {
    /// Every step of a shard takes as long. So little traffic swings by a fifth from minute to minute, and this load does not.
    Processor,
    /// A step takes as long as it has packets.
    ProcessorByPackets,
    Links,
}

/// The busiest tap's buffer holds `buffer_s` of its traffic.
fn setup(duration_s: u64, buffer_s: u64, edit: impl FnOnce(&mut Scenario)) -> (Scenario, Workload) {
    let mut scenario = Scenario {
        sites: 3,
        profile: format!(
            "carrier,packets=60,data=100%,skew=0,taps={TAPS},established=1000,pps={PPS},duration={duration_s}s"
        ),
        // Records are late for a while, so each test checks the deadline itself.
        storm: true,
        ..Scenario::calm(0, 3, TAPS, SHARDS)
    };
    scenario.tuning.outbox_bytes = u64::MAX;
    edit(&mut scenario);
    let workload = Workload::new(&scenario);
    let tap_bytes = workload.batches.iter().map(|batches| {
        let slices = batches.iter().flat_map(|batch| &batch.slices);
        slices.map(|slice| slice.bytes.len() as u64 + SLICE_OVERHEAD_BYTES).sum::<u64>()
    });
    scenario.live_buffer_bytes = tap_bytes.max().unwrap() * buffer_s / duration_s;
    // With a disk, no buffer would overflow.
    scenario.tap_disk.waits = false;
    (scenario, workload)
}

struct Run<'a> {
    world: World<'a>,
    /// What one node receives at the usual load.
    bytes_per_second: f64,
}

impl<'a> Run<'a> {
    fn start((scenario, workload): &'a (Scenario, Workload)) -> Run<'a> {
        const MEASURED_S: u64 = 10;
        let mut run = Run { world: World::new(scenario, workload, false), bytes_per_second: 0.0 };
        let [before, after] = [STEADY_S - MEASURED_S, STEADY_S].map(|second| {
            run.until(second);
            run.world.figures.tap_bytes + run.world.figures.stored_bytes
        });
        run.bytes_per_second = ((after - before) / MEASURED_S) as f64 / scenario.nodes as f64;
        run
    }

    /// From now on, the usual traffic is `load` times what the nodes can take.
    fn load(&mut self, limit: Limit, load: f64) {
        let Workload { start, end, batches, .. } = self.world.workload;
        let packets: u64 = batches.iter().flatten().map(|batch| batch.packets()).sum();
        let us_per_packet = (*end - *start).as_micros() as f64 / packets as f64;
        let us_per_step = self.world.scenario.layout.step.as_micros() as f64 / f64::from(SHARDS);
        let threads = self.world.scenario.nodes * self.world.scenario.tuning.workers;
        self.world.pauses.may_defer |= load > 1.0;
        for host in &mut self.world.hosts {
            host.speed = Default::default();
            match limit {
                Limit::Processor => host.speed.us_per_step = load * threads as f64 * us_per_step,
                Limit::ProcessorByPackets => host.speed.us_per_packet = load * threads as f64 * us_per_packet,
                Limit::Links => host.inbound.bytes_per_second = Some((self.bytes_per_second / load) as u64),
            }
        }
    }

    fn until(&mut self, second: u64) {
        self.world.run_until(at(second)).unwrap();
    }

    fn fault(&mut self, kind: Kind, seconds: u64) {
        self.world.begin(Fault { at: self.world.now, duration: seconds * SECOND, kind, node: None, tap: 0 });
    }

    /// For a minute.
    fn narrow_all_taps(&mut self) {
        let (at, duration) = (self.world.now, 60 * SECOND);
        for tap in 0..TAPS {
            self.world.begin(Fault { at, duration, kind: Kind::TapNarrow, node: None, tap });
        }
    }

    fn leaders_status(&self) -> Status {
        self.world.hosts[self.world.raft.leader.unwrap()].process.as_ref().unwrap().node.status()
    }

    fn paused(&self) -> u16 {
        self.world.raft.cluster.pause.shards
    }

    fn backlog_s(&self) -> u64 {
        (self.world.capture_time(self.world.now) - self.world.raft.cluster.lowest_settled()) / SECOND
    }

    fn has_dropped(&self) -> bool {
        self.world.agents.iter().flat_map(|agent| &agent.acks).any(|ack| ack.status == AckStatus::Dropped)
    }

    /// Lifts the limits, runs to the end and checks every promise.
    fn finish(&mut self) {
        for host in &mut self.world.hosts {
            (host.speed, host.inbound.bytes_per_second) = Default::default();
        }
        self.world.run().unwrap();
        check::promises(&mut self.world).unwrap();
    }

    /// Of all connections that ended in these seconds, the share that got a whole record within 30 s.
    fn share_whole_and_punctual(&self, from_s: u64, until_s: u64) -> f64 {
        let world = &self.world;
        let span = world.capture_time(at(from_s))..world.capture_time(at(until_s));
        let mut good = 0;
        for (_, (bytes, arrived)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
            decode_records(bytes.clone(), &mut Labels::default(), |record| {
                good += usize::from(
                    span.contains(&record.last_seen)
                        && record.partial_reasons.iter().all(is_inherent)
                        && world.capture_time(*arrived) <= record.last_seen + 30 * SECOND,
                );
            })
            .unwrap();
        }
        let all = Reference::new(world, world.schedule_of_timeouts()).records;
        good as f64 / all.iter().filter(|record| span.contains(&record.last_seen)).count() as f64
    }
}

/// Overloads the nodes by half until `until_s`. Shards must be paused before a buffer overflows, and return afterwards.
fn overload(limit: Limit, until_s: u64, inspect: impl FnOnce(&Run)) {
    let end_s = until_s + 280;
    // As at full load, a node has memory for only a few steps' slices.
    let setup = setup(end_s, 130, |scenario| scenario.tuning.usable_bytes = 2 << 20);
    let run = &mut Run::start(&setup);
    run.world.pauses.are_allowed = true;
    run.load(limit, 1.5);
    run.until(until_s);
    assert!((SHARDS / 3..SHARDS * 2 / 3).contains(&run.paused()), "{}", run.paused());
    run.load(limit, 0.3);
    run.until(end_s);
    assert_eq!(run.paused(), 0, "all shards return");
    run.finish();
    assert!(!run.has_dropped());
    inspect(run);
}

#[test]
fn a_tap_may_owe_time_while_shards_are_paused_and_return() {
    const END_S: u64 = 760;
    let setup = setup(END_S, 130, |scenario| scenario.tuning.usable_bytes = 2 << 20);
    let run = &mut Run::start(&setup);
    run.world.pauses.are_allowed = true;
    run.load(Limit::Processor, 1.5);
    let mut paused_in_debt = std::collections::BTreeSet::new();
    run.until(400);
    for second in 400..END_S - 30 {
        if second == 460 {
            run.load(Limit::Processor, 0.3);
        }
        if second % 50 == 0 {
            run.fault(Kind::TapStall, 18);
        }
        run.until(second + 1);
        paused_in_debt.extend((!run.world.raft.cluster.owed.is_empty()).then(|| run.paused()));
    }
    assert!(paused_in_debt.len() > 2, "{paused_in_debt:?}");
    run.finish();
}

#[test]
fn with_too_little_processor_half_of_all_connections_are_whole_and_punctual_after_eight_minutes() {
    overload(Limit::Processor, STEADY_S + 600, |run| {
        let share = run.share_whole_and_punctual(STEADY_S + 480, STEADY_S + 600);
        assert!(share >= 0.5, "{share}");
    });
}

/// The first pause keeps a majority running, which soon leaves too little room for catching up.
#[test]
fn more_shards_are_paused_when_a_growing_load_slows_the_catching_up() {
    const SECONDS: u64 = 540;
    let setup = setup(STEADY_S + SECONDS, 130, |scenario| scenario.tuning.usable_bytes = 2 << 20);
    let run = &mut Run::start(&setup);
    run.world.pauses.are_allowed = true;
    for second in (0..SECONDS).step_by(10) {
        run.load(Limit::Processor, 1.5 + 0.25 * second as f64 / 600.0);
        run.until(STEADY_S + second + 10);
    }
    let (backlog_s, paused) = (run.backlog_s(), run.paused());
    assert!(backlog_s <= 12 && paused < SHARDS * 3 / 5, "{backlog_s} s behind with {paused} paused");
    run.finish();
}

/// Once the others are paused, the fullest node gains only 6% on the clock. It would need ten minutes for an even part of
/// the backlog.
#[test]
fn a_majority_with_hardly_any_room_to_spare_goes_on_and_is_punctual() {
    let setup = setup(STEADY_S + 300, 130, |scenario| scenario.tuning.usable_bytes = 2 << 20);
    let run = &mut Run::start(&setup);
    run.world.pauses.are_allowed = true;
    run.load(Limit::Processor, 1.5);
    run.until(STEADY_S + 130);
    run.load(Limit::Processor, 1.68);
    run.until(STEADY_S + 300);
    run.finish();
    let share = run.share_whole_and_punctual(STEADY_S + 180, STEADY_S + 280);
    assert!(share >= 0.5, "{share}");
}

#[test]
fn deferred_shards_lose_nothing_if_the_overload_ends_before_a_pause() {
    let setup = setup(STEADY_S + 200, 130, |scenario| scenario.tuning.usable_bytes = 2 << 20);
    let run = &mut Run::start(&setup);
    run.load(Limit::Processor, 1.5);
    run.until(STEADY_S + 100);
    assert!(run.world.raft.cluster.pause.defers && run.backlog_s() > 60);
    run.load(Limit::Processor, 0.5);
    run.until(STEADY_S + 190);
    assert!(!run.world.raft.cluster.pause.defers);
    assert!(run.world.raft.cluster.members.iter().all(|member| member.epoch == 1), "a sound node was fenced");
    run.finish();
    assert!(!run.has_dropped());
}

#[test]
fn paused_shards_return_although_a_tap_is_steadily_late() {
    let late = Fault { at: at(7), duration: SECOND, kind: Kind::TapVeryLate, node: None, tap: 0 };
    let setup = setup(STEADY_S + 420, 70, |scenario| scenario.faults.push(late));
    let run = &mut Run::start(&setup);
    run.world.pauses.are_allowed = true;
    run.load(Limit::Processor, 1.5);
    run.until(STEADY_S + 190);
    assert!(run.paused() > 0);
    run.load(Limit::Processor, 0.3);
    run.until(STEADY_S + 420);
    assert_eq!(run.paused(), 0, "shards stay paused");
}

#[test]
fn records_are_punctual_a_minute_after_shards_are_paused() {
    let setup = setup(STEADY_S + 200, 130, |_| {});
    let run = &mut Run::start(&setup);
    run.world.pauses.are_allowed = true;
    run.load(Limit::Processor, 1.5);
    run.until(STEADY_S + 130);
    assert!(run.paused() > 0);
    run.until(STEADY_S + 190);
    assert!(run.backlog_s() <= 12, "still late");
}

/// At this scale a commit's fixed parts take most of a link, so no pause makes records punctual.
#[test]
fn too_narrow_links_pause_shards_too() {
    overload(Limit::Links, STEADY_S + 240, |_| {});
}

#[test]
fn nodes_that_catch_up_after_a_pause_do_not_look_overloaded() {
    let setup = setup(STEADY_S + 200, 70, |_| {});
    let run = &mut Run::start(&setup);
    run.world.pauses.are_allowed = true;
    // The shards that go on have little backlog at the pause, so a brief peak gives them one.
    for (load, until_s) in [(1.5, 130), (4.0, 160), (1.5, 190)] {
        run.load(Limit::Processor, load);
        run.until(STEADY_S + until_s);
    }
    assert!(run.paused() > 0 && run.backlog_s() > 8);
    for node in run.leaders_status().nodes {
        assert!((60..90).contains(&node.usage.unwrap().workers_percent), "{:?}", node.usage);
    }
}

#[test]
fn faults_during_a_pause_break_no_promise_and_a_shard_that_panicked_does_not_return() {
    const LAST: ShardId = ShardId(SHARDS - 1);
    let fault = |kind, at_s: u64| Fault { at: at(at_s), duration: 3 * SECOND, kind, node: None, tap: 0 };
    let setup = setup(420, 70, |scenario| {
        scenario.faults = vec![
            fault(Kind::Kill, 100),
            fault(Kind::Kill, 180),
            fault(Kind::TapRestart, 190),
            fault(Kind::PowerCut, 200),
        ]
    });
    let run = &mut Run::start(&setup);
    run.world.pauses.are_allowed = true;
    run.world.bug = Some(Bug::InSlices { shard: LAST, from: run.world.capture_time(at(50)) });
    run.load(Limit::Processor, 1.5);
    run.until(175);
    assert!(run.paused() > 0, "a new leader goes on from what it has seen");
    run.load(Limit::Processor, 0.3);
    run.until(420);
    assert_eq!((run.paused(), run.world.raft.cluster.mode(LAST)), (0, ShardMode::Stopped));
    run.finish();
}

/// Plays `trouble` on busy nodes. It must fill more than half of the buffers, and any pause is a violation.
fn pauses_nothing(buffer_s: u64, edit: impl FnOnce(&mut Scenario), trouble: impl FnOnce(&mut Run)) {
    const SECONDS: u64 = 220;
    let setup = setup(SECONDS, buffer_s, edit);
    let run = &mut Run::start(&setup);
    run.load(Limit::Processor, 0.6);
    trouble(run);
    let backlogs_s = (run.world.now.since_zero().as_secs()..SECONDS).map(|second| {
        run.until(second);
        run.backlog_s()
    });
    let most_s = backlogs_s.max().unwrap();
    assert!(most_s > buffer_s / 2, "the backlog was only {most_s} s");
    run.finish();
}

#[test]
fn a_failover_pauses_nothing() {
    pauses_nothing(6, |_| {}, |run| run.fault(Kind::Kill, 150));
}

#[test]
fn the_syn_burst_pauses_nothing() {
    let burst = format!(",burst={},burst-at=100s,burst-for=60s", 3 * PPS);
    pauses_nothing(40, |scenario| scenario.profile += &burst, |run| run.load(Limit::ProcessorByPackets, 0.9));
}

#[test]
fn a_site_cut_pauses_nothing_however_long_its_taps_are_waited_for() {
    pauses_nothing(40, |_| {}, |run| run.fault(Kind::CutSite, 20));
    pauses_nothing(
        160,
        |scenario| scenario.tuning.max_lag = 200 * SECOND,
        |run| run.fault(Kind::CutSite, 140),
    );
}

#[test]
fn a_sink_outage_pauses_nothing() {
    pauses_nothing(
        160,
        |scenario| scenario.tuning.outbox_bytes = 100_000,
        |run| run.fault(Kind::SinkOutage, 150),
    );
}

#[test]
fn an_upgrade_pauses_nothing() {
    pauses_nothing(
        60,
        |_| {},
        |run| {
            for tap in 0..TAPS {
                run.world.start_agent_with(tap, true, run.world.scenario.live_buffer_bytes);
                run.world.agents[TAPS + tap].is_of_other_release = true;
            }
            run.until(90);
            run.fault(Kind::PowerCut, 32);
            run.until(91);
            run.world.agents.iter_mut().for_each(|agent| agent.is_of_other_release ^= true);
            run.until(121);
            (0..TAPS).for_each(|old| run.world.stop_agent(old));
        },
    );
}

#[test]
fn one_tap_on_a_narrow_link_pauses_nothing() {
    let narrow =
        Fault { at: at(STEADY_S), duration: 170 * SECOND, kind: Kind::TapNarrow, node: None, tap: 0 };
    pauses_nothing(
        120,
        |scenario| (scenario.tuning.max_lag, scenario.faults) = (200 * SECOND, vec![narrow]),
        |_| {},
    );
}

#[test]
fn overload_pauses_nothing_while_it_can_wait_in_recordings_or_in_large_buffers() {
    for live in [false, true] {
        let setup = setup(220, 200, |scenario| scenario.live = live);
        let run = &mut Run { world: World::new(&setup.0, &setup.1, false), bytes_per_second: 0.0 };
        run.load(Limit::Processor, 1.5);
        run.until(200);
        assert!(run.backlog_s() > 50);
        run.finish();
    }
}

/// It would leave the buffers five sixths full. But nobody knows when an overload will end.
#[test]
#[should_panic(expected = "NeedlessPause")]
fn an_overload_that_just_fits_in_the_buffers_pauses_nothing() {
    let setup = setup(STEADY_S + 300, 130, |_| {});
    let run = &mut Run::start(&setup);
    run.load(Limit::Processor, 1.5);
    run.until(STEADY_S + 300);
    run.finish();
}

/// Lets `slow_down` build a backlog for a minute. `status` must count the records that come over 30 s after their batch.
fn counts_late_records(slow_down: impl FnOnce(&mut Run)) {
    let setup = setup(STEADY_S + 80, 130, |scenario| scenario.tuning.max_lag = 60 * SECOND);
    let run = &mut Run::start(&setup);
    slow_down(run);
    run.until(STEADY_S + 60);
    run.load(Limit::Processor, 0.0);
    run.world.run().unwrap();

    let (world, mut delays) = (&run.world, Vec::new());
    for (_, (bytes, arrived)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
        decode_records(bytes.clone(), &mut Labels::default(), |record| {
            let sealed = world.scenario.layout.ceil(record.last_seen + MICROSECOND);
            delays.push(world.capture_time(*arrived).saturating_since(sealed));
        })
        .unwrap();
    }
    let [surely, maybe] =
        [31, 29].map(|seconds| delays.iter().filter(|&&duration| duration > seconds * SECOND).count() as u64);
    let counted = world.raft.cluster.totals.late_records;
    assert!(surely > 0, "the backlog is too short");
    assert!((surely..=maybe).contains(&counted), "status counts {counted} of {surely} to {maybe} records");
}

#[test]
fn records_that_wait_for_overloaded_nodes_count_as_late() {
    for limit in [Limit::Processor, Limit::Links] {
        counts_late_records(|run| run.load(limit, 1.5));
    }
}

/// The taps' watermarks trail as far as the backlog.
#[test]
fn records_that_wait_for_narrow_taps_count_as_late() {
    counts_late_records(|run| run.narrow_all_taps());
}

#[test]
fn status_says_that_commits_trail_while_all_watermarks_are_held_back() {
    let setup = setup(STEADY_S + 60, 130, |scenario| scenario.tuning.max_lag = 60 * SECOND);
    let run = &mut Run::start(&setup);
    run.narrow_all_taps();
    run.until(STEADY_S + 55);
    let said_s = run.leaders_status().outcomes.commits_trail.unwrap_or_default() / SECOND;
    // Heartbeats queue behind slices, so the nodes know of less than the whole backlog.
    assert!((run.backlog_s() / 2..=run.backlog_s()).contains(&said_s), "{said_s} s of {}", run.backlog_s());
}

fn two_taps(scenario: &mut Scenario) {
    (scenario.taps, scenario.tuning.usable_bytes) = (2, 8 << 20);
    scenario.profile += ",taps=2,pps=20k,packets=600,established=200";
}

/// Narrows the nodes' links for a minute. Two taps never have to wait for a turn, and so cannot tell whose link is full.
fn two_taps_on_full_links(inspect: impl FnOnce(&mut Run)) {
    let setup = setup(STEADY_S + 70, 130, two_taps);
    let run = &mut Run::start(&setup);
    run.load(Limit::Links, 1.5);
    run.until(STEADY_S + 60);
    assert!(run.backlog_s() > 20);
    inspect(run);
}

#[test]
fn a_nodes_full_link_does_not_hold_the_watermarks_of_two_taps_back() {
    two_taps_on_full_links(|run| {
        let least = run.world.capture_time(run.world.now - 6 * SECOND);
        assert!(run.leaders_status().taps.iter().all(|tap| tap.watermark >= Some(least)));
    });
}

#[test]
fn no_record_of_two_taps_is_partial_just_after_a_nodes_link_has_filled() {
    two_taps_on_full_links(|run| run.finish());
}

/// Its copies crawl over its peers' full links while theirs get through, so its own link or disk seems to be at fault.
#[test]
fn no_node_loses_its_shards_because_all_links_are_full() {
    let setup = setup(STEADY_S + 300, 130, two_taps);
    // Which loads show it depends on a few bytes in each commit.
    for load in (26..56).map(|twentieths| f64::from(twentieths) / 20.0) {
        let run = &mut Run::start(&setup);
        run.load(Limit::Links, load);
        run.until(STEADY_S + 60);
        assert!(
            run.world.raft.cluster.members.iter().all(|member| member.epoch == 1),
            "a sound node was fenced"
        );
    }
}

/// A copy that crawls over one full link is sent over another as well.
#[test]
#[should_panic(expected = "copies were sent twice")]
fn full_links_carry_each_copy_once() {
    let setup = setup(STEADY_S + 90, 130, |_| {});
    let run = &mut Run::start(&setup);
    run.load(Limit::Links, 1.5);
    run.until(STEADY_S + 90);
    let (sent, needed) = (run.world.figures.stored_bytes, run.world.raft.cluster.totals.committed_bytes);
    assert!(sent < needed * 6 / 5, "copies were sent twice: {sent} bytes for {needed}");
}

#[test]
#[should_panic(expected = "a buffer overflowed")]
fn shards_are_paused_before_a_buffer_overflows_although_commits_move_in_fits() {
    let setup = setup(STEADY_S + 180, 130, |_| {});
    let run = &mut Run::start(&setup);
    run.world.pauses.are_allowed = true;
    run.load(Limit::Links, 6.0);
    run.until(STEADY_S + 170);
    assert!(!run.has_dropped(), "a buffer overflowed");
}

/// The third site is 30% busy with all shards, and then 60% and 90%.
#[test]
fn a_cut_link_between_two_sites_costs_no_packet_if_the_third_would_be_over_half_busy() {
    let setup = setup(STEADY_S + 90, 130, |_| {});
    for load in [0.1, 0.2, 0.3] {
        let run = &mut Run::start(&setup);
        run.load(Limit::Processor, load);
        run.until(STEADY_S + 30);
        run.fault(Kind::CutLink, 40);
        run.until(STEADY_S + 80);
        assert!(run.world.give_ups.is_empty(), "taps were given up on at a load of {load}");
        run.finish();
        assert_eq!((run.world.raft.cluster.totals.late_records, run.world.figures.partial_records), (0, 0));
    }
}

#[test]
fn no_record_is_partial_because_all_taps_are_too_narrow_for_a_while() {
    let setup = setup(STEADY_S + 100, 130, |scenario| scenario.tuning.max_lag = 60 * SECOND);
    let run = &mut Run::start(&setup);
    run.narrow_all_taps();
    run.until(STEADY_S + 55);
    assert!(run.backlog_s() > 12);
    run.finish();
    assert_eq!(run.world.figures.partial_records, 0);
}
