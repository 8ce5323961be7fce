//! Outages of all nodes that outlast the taps' buffers, while agents die and their disks fail.

use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{MILLISECOND, Micros, SECOND};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::check;
use crate::gaps::Gap;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::{RandomTimes, at};
use crate::workload::Workload;
use crate::world::World;

/// About 16 s of a tap's traffic.
const BUFFER_BYTES: u64 = 20_000;
/// An agent that is killed loses its open batch, and the one that is on its way to the disk.
const LAST_SECONDS: Micros = Micros::from_secs(6);

fn fault(kind: Kind, start: u64, length: u64) -> Fault {
    Fault { at: at(start), duration: length * SECOND, kind, node: Some(0), tap: 0 }
}

/// All nodes are off from second 20 on, for so many seconds.
fn scenario(seed: u64, seconds: u64, faults: &[Fault]) -> Scenario {
    Scenario {
        profile: format!("carrier,packets=20,data=30%,seed={seed},taps=3,pps=150,duration={}s", seconds + 80),
        storm: true,
        faults: [&[fault(Kind::PowerCut, 20, seconds)], faults].concat(),
        live_buffer_bytes: BUFFER_BYTES,
        ..Scenario::calm(seed, 3, 3, 8)
    }
}

/// Checks every promise of a run in which `operate` has acted, and then lets `inspect` see it.
fn play(scenario: &Scenario, operate: impl FnOnce(&mut World), inspect: impl FnOnce(&World)) {
    let workload = Workload::new(scenario);
    let mut world = World::new(scenario, &workload, false);
    operate(&mut world);
    let result = world.run().and_then(|()| check::promises(&mut world));
    result.unwrap_or_else(|violation| panic!("seed {}, {:?}: {violation:?}", scenario.seed, scenario.faults));
    inspect(&world);
}

fn packets(world: &World, status: AckStatus) -> u64 {
    let acks = world.agents.iter().flat_map(|agent| &agent.acks);
    acks.filter(|ack| ack.status == status).map(|ack| u64::from(ack.slice.packets)).sum()
}

fn assert_only_gap(world: &World, most: Micros) {
    let (seed, gaps) = (world.scenario.seed, [0, 1, 2].map(|tap| world.raft.cluster.gap(tap)));
    assert!(gaps[0] <= most && gaps[1..] == [Micros::ZERO; 2], "seed {seed}: {gaps:?}, not {most:?}");
    assert!(world.give_ups.is_empty(), "seed {seed}: {:?}", world.give_ups);
    assert_eq!(packets(world, AckStatus::Dropped), 0, "seed {seed}");
    assert!(world.tap_disks.iter().all(|disk| disk.files.is_empty()), "seed {seed}");
}

#[test]
fn with_no_fault_nothing_is_written() {
    let scenario = Scenario { faults: Vec::new(), live_buffer_bytes: 1 << 30, ..scenario(0, 0, &[]) };
    let take_over = |world: &mut World| {
        world.run_until(at(30)).unwrap();
        world.start_successor(0);
    };
    play(&scenario, take_over, |world| assert!(world.tap_disks.iter().all(|disk| disk.has_held.is_empty())));
}

#[test]
fn an_outage_of_ten_times_the_buffer_loses_nothing_and_without_a_disk_it_does() {
    play(&scenario(0, 160, &[]), |_| {}, |world| assert_only_gap(world, Micros::ZERO));
    let scenario = Scenario { tap_disk: Default::default(), ..scenario(0, 160, &[]) };
    play(&scenario, |_| {}, |world| assert!(packets(world, AckStatus::Dropped) > 4000));
}

#[test]
fn agents_that_are_killed_in_an_outage_lose_only_their_downtime_and_last_seconds() {
    for keeps in [false, true] {
        let kills = [fault(Kind::TapRestart, 60, 9), fault(Kind::TapRestart, 120, 3)];
        let mut scenario = scenario(1, 160, &kills);
        scenario.tap_disk.keeps = keeps;
        play(&scenario, |_| {}, |world| assert_only_gap(world, 12 * SECOND + 2 * LAST_SECONDS));
    }
}

#[test]
fn an_agent_that_is_killed_while_it_sends_from_its_disk_doubles_nothing() {
    for millis in (0..2400).step_by(300) {
        let kill = Fault { at: at(82) + millis * MILLISECOND, ..fault(Kind::TapRestart, 0, 1) };
        let slow = |world: &mut World| world.tap_disks[0].delay = 100 * MILLISECOND;
        play(&scenario(2, 60, &[kill]), slow, |world| assert_only_gap(world, SECOND + 2 * LAST_SECONDS));
    }
}

#[test]
fn a_disk_that_takes_half_a_minute_to_list_still_has_all_its_batches_sent() {
    let slow = |world: &mut World| {
        world.run_until(at(131)).unwrap();
        world.tap_disks[0].delay = 300 * MILLISECOND;
        world.run_until(at(170)).unwrap();
        assert!(world.raft.cluster.lowest_position() < world.capture_time(at(30)), "it is still listing");
        world.tap_disks[0].delay = Micros::ZERO;
    };
    let scenario = scenario(5, 120, &[fault(Kind::TapRestart, 130, 9)]);
    play(&scenario, slow, |world| assert_only_gap(world, 9 * SECOND + LAST_SECONDS));
}

#[test]
fn a_successor_sends_what_its_predecessor_has_left_if_that_dies_in_the_outage() {
    for predecessor_dies in [false, true] {
        let operate = |world: &mut World| {
            world.run_until(at(50)).unwrap();
            world.start_successor(0);
            world.run_until(at(90)).unwrap();
            if predecessor_dies {
                world.stop_agent(0);
                let span = world.capture_time(at(48))..world.capture_time(at(56));
                world.missing_from_new_runs.push(Gap { tap: 0, span, give_up_from: None });
            }
        };
        let scenario = scenario(3, 120, &[]);
        play(&scenario, operate, |world| assert_only_gap(world, u64::from(predecessor_dies) * LAST_SECONDS));
    }
}

#[test]
fn a_tap_that_stalls_as_the_nodes_return_marks_nothing() {
    for (seconds, stall) in [(2, 4), (5, 4), (9, 4), (14, 4), (55, 4), (55, 20)] {
        let scenario = Scenario {
            live_buffer_bytes: 1 << 30,
            ..scenario(6, seconds, &[fault(Kind::TapStall, 20 + seconds, stall)])
        };
        play(
            &scenario,
            |_| {},
            |world| {
                assert_eq!(world.figures.partial_records, 0, "{stall} s after an outage of {seconds} s");
                assert_only_gap(world, Micros::ZERO);
            },
        );
    }
}

#[test]
fn a_tap_that_was_behind_before_an_outage_has_max_lag_after_it() {
    let stalls = [fault(Kind::TapStall, 8, 20), fault(Kind::TapStall, 80, 15)];
    play(&scenario(7, 60, &stalls), |_| {}, |world| assert_only_gap(world, Micros::ZERO));
}

#[test]
fn an_agent_that_dies_while_it_sends_an_outage_has_max_lag_to_come_back() {
    let slow = |world: &mut World| {
        world.tap_disks[0].delay = 400 * MILLISECOND;
        world.run_until(at(220)).unwrap();
        world.tap_disks[0].delay = Micros::ZERO;
    };
    let scenario = scenario(8, 160, &[fault(Kind::TapRestart, 206, 8)]);
    play(&scenario, slow, |world| assert_only_gap(world, 8 * SECOND + LAST_SECONDS));
}

/// See journal/a-taps-grace-after-an-outage.md.
#[test]
#[should_panic(expected = "its outage is refused")]
fn an_agent_that_comes_a_minute_after_the_nodes_has_its_outage_counted() {
    play(
        &scenario(9, 60, &[fault(Kind::TapRestart, 70, 70)]),
        |_| {},
        |world| {
            let spooled = world.agents.iter().flat_map(|agent| &agent.acks);
            let before = world.capture_time(at(60));
            let mut spooled =
                spooled.filter(|ack| ack.status != AckStatus::Counted && ack.step_start < before);
            assert!(spooled.next().is_none(), "its outage is refused");
        },
    );
}

#[test]
fn a_disk_that_hangs_when_the_nodes_return_costs_the_backlog_and_nothing_later() {
    let hang = |world: &mut World| {
        world.run_until(at(75)).unwrap();
        (world.tap_disks[0].hangs_until, world.tap_disks[0].slow_from) = (at(135), Some(at(75)));
    };
    play(&scenario(4, 60, &[]), hang, |world| {
        let (agent, during) = (&world.agents[0], world.capture_time(at(120))..world.capture_time(at(130)));
        let pushed =
            agent.pushed.iter().filter(|batch| during.contains(&batch.from)).flat_map(|batch| &batch.slices);
        let counted = agent
            .acks
            .iter()
            .filter(|ack| ack.status == AckStatus::Counted && during.contains(&ack.step_start));
        assert_eq!(counted.count(), pushed.count().max(1));
        assert!(world.give_ups.is_empty());
        assert!(packets(world, AckStatus::Refused) > 0 && world.tap_disks[0].files.is_empty());
    });
}

/// Agents are killed, usurped and replaced, nodes fail again, and in half of the seeds tap 0's disk has faults.
fn play_seed(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let seconds = rng.random_range(10..70);
    let kinds = [
        Kind::TapRestart,
        Kind::TapRestart,
        Kind::TapUsurped,
        Kind::Kill,
        Kind::PowerCut,
        Kind::TapLosesPackets,
    ];
    let mut faults = Vec::from_iter((0..rng.random_range(1..5)).map(|_| Fault {
        at: rng.random_instant(at(10)..at(seconds + 30)),
        duration: rng.random_duration(Micros::ZERO..12 * SECOND),
        kind: kinds[rng.random_range(0..kinds.len())],
        node: None,
        tap: rng.random_range(0..2),
    }));
    faults.sort_by_key(|fault| fault.at);
    let mut scenario = scenario(seed, seconds, &faults);
    scenario.live_buffer_bytes = rng.random_range(BUFFER_BYTES / 2..3 * BUFFER_BYTES);
    scenario.tap_disk.keeps = rng.random_bool(0.3);
    let operate = |world: &mut World| {
        while seed % 2 == 1 && world.now < at(seconds + 30) {
            world.run_until(world.now + rng.random_duration(SECOND..15 * SECOND)).unwrap();
            let (now, disk) = (world.now, &mut world.tap_disks[0]);
            (disk.is_full, disk.delay) = (false, Micros::ZERO);
            disk.slow_from.get_or_insert(now);
            match rng.random_range(0..5) {
                0 => disk.is_full = true,
                1 => disk.delay = rng.random_duration(Micros::ZERO..3 * SECOND),
                2 => disk.hangs_until = now + rng.random_duration(SECOND..40 * SECOND),
                _ => {
                    for (id, file) in &mut disk.files {
                        if rng.random_bool(0.2) {
                            file.unreadable = rng.random_bool(0.5).then(|| vec![rng.random_range(0..8)]);
                            disk.damaged.push(id.from..id.to);
                        }
                    }
                }
            }
        }
        world.tap_disks[0].delay = Micros::ZERO;
    };
    play(&scenario, operate, |_| {});
}

#[test]
fn the_promises_hold_through_outages_with_kills_and_faults_of_a_taps_disk() {
    (0..40).chain([271, 641]).for_each(play_seed);
}

#[test]
fn a_disk_that_ends_a_long_hang_just_after_the_nodes_return_has_nothing_called_counted_that_was_skipped() {
    [415, 525].into_iter().for_each(play_seed);
}

#[test]
fn an_agent_that_takes_its_tap_back_finds_its_files_delivered_by_the_other() {
    [54, 818, 884, 1099, 1136].into_iter().for_each(play_seed);
}

#[test]
fn a_tap_that_returns_after_the_nodes_pays_a_debt_that_is_larger_than_its_buffer() {
    [211, 345, 438, 596, 602, 646, 802, 1060].into_iter().for_each(play_seed);
}

#[test]
#[ignore = "takes some minutes"]
fn the_promises_hold_through_many_more_outages() {
    let seeds = Vec::from_iter(40..1540);
    let failing = |seeds: &[u64]| {
        Vec::from_iter(
            seeds.iter().copied().filter(|&seed| std::panic::catch_unwind(|| play_seed(seed)).is_err()),
        )
    };
    let failed = std::thread::scope(|scope| {
        let threads = Vec::from_iter(seeds.chunks(250).map(|seeds| scope.spawn(|| failing(seeds))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    assert!(failed.is_empty(), "{failed:?}");
}
