//! Packets that come after the tracker has gone on without their tap.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_conntrack::{Period, Schedule};
use crosstap_packet::{Flags, FlowKey, Side, TapId};
use crosstap_record::{Handshake, PartialReason, PartialScope, Path, Record};
use crosstap_slice::Grid;
use crosstap_timing::{CaptureTime, Micros, SECOND};
use crosstap_verify::{LateTaps, Wait, connections, is_behind, late_connections_count_once};
use rand::prelude::*;

use crate::drive::{Shard, end_of, sightings_in, sorted, steps};
use crate::schedule::random_schedule;
use crate::sums::Sums;
use crate::traffic::{self, Endpoints, Sighting, in_order};
use crate::{DEFAULTS, IDLE, MS, RULES, START, random_below, seeds};

/// The tracker goes on without a tap in a span of steps. From its end on, the tap pays so many steps with each.
#[derive(Clone, Debug)]
struct Stall {
    tap: TapId,
    span: Range<CaptureTime>,
    pace: u64,
}

#[derive(Clone, Debug)]
struct Run {
    schedule: Schedule,
    step: Micros,
    stalls: Vec<Stall>,
    gaps: Vec<(TapId, Range<CaptureTime>)>,
    /// The tracker is restored from its deltas after so many steps, again and again.
    fails_after: u64,
    budget_bytes: usize,
    /// Whether it commits after each late step, as a node does that is short of memory.
    commits_late_steps: bool,
}

fn at(second: u64) -> CaptureTime {
    START + second * SECOND
}

impl Run {
    /// With the default settings, and a failover after every step.
    fn with_stall(tap: TapId, seconds: Range<u64>) -> Run {
        let stalls = vec![Stall { tap, span: at(seconds.start)..at(seconds.end), pace: 100 }];
        Run {
            schedule: DEFAULTS.into(),
            step: 2 * SECOND,
            stalls,
            gaps: Vec::new(),
            fails_after: 1,
            budget_bytes: usize::MAX,
            commits_late_steps: false,
        }
    }

    fn play(&self, sightings: &[Sighting]) -> (Vec<Record>, Sums) {
        let (mut shard, grid) = (Shard::with_rules(self.schedule.clone()), Grid::new(self.step));
        shard.set_budget(self.budget_bytes);
        let (first, end) = (grid.floor(sightings[0].1.segment.time), grid.ceil(end_of(sightings)));
        let (mut waiting, mut sent) = (sightings.to_vec(), BTreeMap::<TapId, CaptureTime>::new());
        let (mut position, mut taken) = (first, 0);
        while position < end || !sent.is_empty() {
            let to = position + self.step;
            // How far each tap that owes time has sent by this step.
            for stall in &self.stalls {
                if stall.span.contains(&position) {
                    sent.entry(stall.tap).or_insert(position);
                } else if let Some(sent) = sent.get_mut(&stall.tap) {
                    *sent += stall.pace * self.step;
                }
            }
            sent.retain(|_, sent| *sent < to);
            let has_come = |(tap, packet): &mut Sighting| packet.segment.time < *sent.get(tap).unwrap_or(&to);
            let come = Vec::from_iter(waiting.extract_if(.., has_come));
            let (late, on_time) = come.split_at(come.partition_point(|(_, own)| own.segment.time < position));
            for (tap, gap) in self.gaps.iter().filter(|(_, gap)| (position..to).contains(&gap.start)) {
                shard.tracker.declare_gap(*tap, gap.clone());
            }
            for (step, sightings) in steps(late, self.step) {
                shard.analyse_late(step, sightings);
                if self.commits_late_steps {
                    shard.commit(position);
                    (0..u8::from(self.fails_after < u64::MAX)).for_each(|_| shard.fail_over());
                }
            }
            shard.tracker.set_owed(&Vec::from_iter(sent.clone()));
            shard.analyse(position..to, on_time);
            shard.commit(to);
            (position, taken) = (to, taken + 1);
            if taken % self.fails_after == 0 {
                shard.fail_over();
            }
        }
        (sorted(shard.finish(position + 2 * DEFAULTS.idle_timeout)), shard.sums)
    }

    fn late_taps(&self) -> LateTaps {
        let wait = |&Stall { tap, ref span, pace }: &Stall| {
            let paid = span.end + (span.end - span.start) / (pace - 1) + 3 * self.step;
            Wait { tap, span: span.start..paid, backlog: span.start..paid, is_silence: true }
        };
        LateTaps {
            waits: self.stalls.iter().map(wait).collect(),
            schedule: self.schedule.clone(),
            is_memory_short: false,
        }
    }

    fn without_stalls(&self, sightings: &[Sighting]) -> (Vec<Record>, Sums) {
        Run { stalls: Vec::new(), fails_after: u64::MAX, ..self.clone() }.play(sightings)
    }
}

fn reasons(record: &Record) -> Vec<PartialReason> {
    record.partial_reasons.iter().collect()
}

fn by_key(records: &[Record]) -> BTreeMap<FlowKey, Vec<&Record>> {
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    records
        .iter()
        .for_each(|own| keys.entry(FlowKey::of(own.client, own.server).unwrap().0).or_default().push(own));
    keys
}

/// A connection whose client is seen at tap `taps[0]`, and its server at `taps[1]`. It sends once a second.
fn transfer(key: u32, taps: [TapId; 2], seconds: Range<u64>) -> Vec<Sighting> {
    let mut ends = Endpoints::new(key, 7);
    let mut packets = ends.establish(at(seconds.start), 10 * MS).to_vec();
    for second in seconds.start + 1..seconds.end {
        packets.extend([ends.data(at(second)), ends.send(at(second) + 10 * MS, Side::High, Flags::ACK, 0)]);
    }
    packets.extend(ends.close(at(seconds.end)));
    packets.into_iter().map(|packet| (taps[packet.segment.sender as usize], packet)).collect()
}

#[test]
fn only_the_records_that_close_in_a_stall_and_those_with_late_packets_are_partial() {
    let connections = [
        transfer(1, [0, 0], 0..3),
        transfer(2, [0, 0], 0..60),
        transfer(4, [0, 1], 0..60),
        transfer(5, [1, 1], 50..60),
    ];
    let (sightings, run) = (in_order(connections.concat()), Run::with_stall(1, 14..28));
    let (records, sums) = run.play(&sightings);
    let marks = Vec::from_iter(
        records.iter().map(|own| (reasons(own), own.missing_taps.to_vec(), own.partial_scope())),
    );
    let behind = |scope| (vec![PartialReason::TapBehind], vec![1], Some(scope));
    let whole = (vec![], vec![], None);
    assert_eq!(marks, [behind(PartialScope::OtherTaps), whole.clone(), behind(PartialScope::OwnTaps), whole]);
    let (right, _) = run.without_stalls(&sightings);
    assert_eq!([&records[1], &records[3]], [&right[1], &right[3]]);
    assert_eq!(sums.sum("connections", |row| row.scope.is_none()), 4, "the first has been booked as whole");
    let is_left_out = |row: &crate::sums::Row| row.scope == Some(PartialScope::OwnTaps);
    assert!(
        (1..100).contains(&sums.sum("packets", is_left_out)),
        "only the periods of the stall are left out"
    );
}

#[test]
fn late_packets_that_are_only_counted_keep_their_volume_and_leave_no_gap() {
    let copied = transfer(1, [0, 0], 0..60).into_iter().flat_map(|(_, packet)| [(0, packet), (1, packet)]);
    for sightings in [copied.collect(), transfer(1, [0, 1], 0..60), transfer(1, [1, 0], 0..60)] {
        let (sightings, run) = (in_order(sightings), Run::with_stall(1, 14..28));
        let [late, right] = [run.play(&sightings).0, run.without_stalls(&sightings).0].map(|records| {
            let [record] = &records[..] else { panic!("{records:?}") };
            [&record.c2s, &record.s2c]
                .map(|own| (own.packets, own.bytes, own.last_seq, own.gap_bytes, own.retransmissions))
        });
        assert_eq!(late, right);
    }
}

#[test]
fn a_late_syn_gives_its_connection_its_true_start_and_its_count_that_minute() {
    // The server is seen on time, and is counted by itself before the client's packets come.
    let mut sightings = transfer(1, [1, 0], 60..100);
    sightings[0].1.segment.time = at(60) - MS;
    let (records, sums) = Run::with_stall(1, 58..80).play(&in_order(sightings));
    let [record] = &records[..] else { panic!("{records:?}") };
    assert_eq!((record.first_seen, record.last_seen), (at(60) - MS, at(100)));
    assert_eq!((record.handshake, record.path), (Handshake::Complete, Path::Asymmetric));
    assert_eq!([sums.by_minute("connections"), sums.by_minute("one_way")], [[1, 0], [0, 0]]);
}

#[test]
fn late_packets_of_a_connection_whose_record_has_left_make_a_later_piece() {
    let lone_syn = Endpoints::new(1, 7).syn(at(10));
    let copied = transfer(1, [0, 0], 10..11).into_iter().flat_map(|(_, packet)| [(0, packet), (1, packet)]);
    for sightings in [vec![(0, lone_syn), (1, lone_syn)], copied.collect(), transfer(1, [0, 1], 10..11)] {
        let sightings = in_order(sightings);
        let (records, sums) = Run::with_stall(1, 10..32).play(&sightings);
        let origins = Vec::from_iter(records.iter().map(|record| record.resumed_from));
        assert!(
            origins.len() == 2 && origins.contains(&None) && origins.contains(&Some(at(10))),
            "{records:?}"
        );
        assert!(records.iter().all(is_behind));
        assert_eq!((sightings_in(&records), sums.sum("connections", |_| true)), (sightings.len(), 1));
    }
}

#[test]
fn a_connection_whose_record_has_left_is_counted_in_the_minute_of_its_late_syn() {
    let mut sightings = transfer(1, [1, 0], 60..61);
    sightings[0].1.segment.time = at(60) - MS;
    let (records, sums) = Run::with_stall(1, 58..82).play(&in_order(sightings));
    assert_eq!((records.len(), sums.by_minute("connections")), (2, [1, 0]));
}

#[test]
fn a_connection_that_began_anew_on_time_becomes_a_later_piece_once_late_tries_tie_it_to_the_first() {
    let tries = [(0, 50), (1, 60)].map(|(tap, second)| (tap, Endpoints::new(1, 7).syn(at(second))));
    let sightings = in_order([tries.to_vec(), transfer(1, [0, 0], 70..100)].concat());
    for stall in [52..72, 52..92] {
        let (records, sums) = Run::with_stall(1, stall).play(&sightings);
        assert!(records[1..].iter().all(|own| own.resumed_from == Some(at(50))), "{records:?}");
        assert_eq!(sums.by_minute("connections"), [1, 0]);
    }
}

/// A connection that is picked up midway. Each side sends at its own tap until its time in `last_ms`, and then much is
/// missing, so that only a packet at tap 2 at `tie_ms` shows the two to belong together.
fn halves(first: Side, last_ms: [u64; 2], tie_ms: u64) -> Vec<Sighting> {
    let mut ends = Endpoints::new(1, 7);
    let mut sightings = Vec::new();
    for (sender, last_ms) in [first, first.other()].into_iter().zip(last_ms) {
        for time in [at(55) + sightings.len() as u64 * 3 * SECOND, START + last_ms * MS] {
            sightings.push((sender as TapId, ends.send(time, sender, Flags::ACK, 100)));
        }
        if sender == first {
            _ = [Side::Low, Side::High].map(|side| ends.send(at(0), side, Flags::ACK, 3000));
        }
    }
    sightings.push((2, ends.send(START + tie_ms * MS, first, Flags::ACK, 0)));
    in_order(sightings)
}

#[test]
fn two_directions_that_only_a_late_packet_ties_together_count_once() {
    let mut united = 0;
    // Both have closed when it comes, or one, or none. It is the last packet, or not.
    let times = [([56_000, 62_000], 70_000), ([56_000, 71_000], 70_000), ([56_000, 61_500], 62_000)];
    for (first, (last_ms, tie_ms)) in times.into_iter().flat_map(|own| [(Side::Low, own), (Side::High, own)])
    {
        for paid in [72, 76, 82, 92] {
            let sightings = halves(first, last_ms, tie_ms);
            let (run, case) = (Run::with_stall(2, 62..paid), (first, last_ms, tie_ms, paid));
            let ((records, sums), (right, right_sums)) =
                (run.play(&sightings), run.without_stalls(&sightings));
            assert_eq!([connections(&records).len(), right.len()], [1, 1], "{case:?}: {records:#?}");
            let [own, right] = [&records, &right].map(Vec::from_iter);
            assert_eq!(late_connections_count_once(&own, &right, &run.late_taps()), Ok(()), "{case:?}");
            for what in ["connections", "one_way", "asymmetric"] {
                assert_eq!(sums.by_minute::<2>(what), right_sums.by_minute(what), "{what} of {case:?}");
            }
            assert_eq!((sums.negative_counts(), sums.totals()), (vec![], Sums::of(&records).totals()));
            united += usize::from(records.iter().filter(|own| own.resumed_from.is_none()).count() == 2);
        }
    }
    assert!(united >= 10, "{united}");
}

/// Packets of a connection that is picked up midway: each one's time in milliseconds, tap, sender and length.
fn sprayed(packets: &[(u64, Option<TapId>, Side, u32)]) -> Vec<Sighting> {
    let mut ends = Endpoints::new(1, 7);
    let mut send = |ms, sender, len| ends.send(START + ms * MS, sender, Flags::ACK, len);
    packets.iter().filter_map(|&(ms, tap, sender, len)| tap.zip(Some(send(ms, sender, len)))).collect()
}

/// How many connections the records make, and how many the summaries count, if tap 2 stalls.
fn counts(sightings: &[Sighting], idle_timeout: Micros, stall: Range<u64>) -> [usize; 2] {
    let schedule = crosstap_tcp::Rules { idle_timeout, ..DEFAULTS }.into();
    let (records, sums) = Run { schedule, ..Run::with_stall(2, stall) }.play(sightings);
    assert_eq!((sightings_in(&records), sums.negative_counts()), (sightings.len(), vec![]));
    [connections(&records).len(), sums.sum("connections", |_| true) as usize]
}

#[test]
fn a_half_is_united_although_it_has_taken_late_packets_of_its_own() {
    let sightings = sprayed(&[
        (9_680, Some(2), Side::High, 1400),
        (11_690, Some(0), Side::Low, 100),
        (13_350, Some(2), Side::Low, 100),
        (15_290, Some(2), Side::Low, 100),
        (15_823, Some(2), Side::High, 1400),
        (15_825, Some(2), Side::High, 100),
        (15_827, Some(1), Side::High, 100),
        (15_829, Some(2), Side::High, 1400),
    ]);
    assert_eq!(counts(&sightings, 4 * SECOND, 10..28), [1, 1]);
}

fn three_halves() -> Vec<Sighting> {
    sprayed(&[
        (8_600, Some(1), Side::High, 0),
        (10_700, Some(2), Side::High, 100),
        (10_900, None, Side::Low, 1400),
        (10_998, Some(2), Side::Low, 0),
        (11_000, Some(0), Side::Low, 100),
        (11_002, Some(2), Side::Low, 100),
        (11_996, Some(2), Side::High, 1400),
        (14_859, Some(2), Side::High, 1400),
        (14_891, Some(2), Side::High, 1400),
        (19_000, None, Side::High, 1400),
        (19_745, Some(0), Side::Low, 100),
    ])
}

#[test]
fn records_and_summaries_agree_on_two_halves_of_one_direction() {
    let [joined, booked] = counts(&three_halves(), 6 * SECOND, 10..28);
    assert_eq!(joined, booked);
}

#[test]
#[should_panic(expected = "counts twice")]
fn two_halves_of_one_direction_that_only_late_packets_tie_to_a_third_count_once() {
    assert_eq!(counts(&three_halves(), 6 * SECOND, 10..28), [1, 1], "it counts twice");
}

/// It passes the stalled tap for a second, in which each side sends 2 MB. No timestamps tie what follows to what came before.
#[test]
#[should_panic(expected = "counts twice")]
fn two_records_with_both_directions_that_only_late_packets_tie_together_count_once() {
    let mut ends = Endpoints::new(1, 7);
    let mut sightings = Vec::from_iter(ends.establish(at(9), 10 * MS).map(|packet| (0, packet)));
    for (turn, sender) in (0..110).zip([Side::Low, Side::High].into_iter().cycle()) {
        let packet = ends.send(at(10) + turn * 10 * MS, sender, Flags::ACK, 40_000);
        sightings.push(((turn < 100).into(), packet));
    }
    let (records, _) = Run::with_stall(1, 10..32).play(&sightings);
    assert_eq!(connections(&records).len(), 1, "it counts twice");
}

/// Connections that are picked up midway, and whose packets each pass one of the taps or none.
fn scattered(rng: &mut StdRng) -> Vec<Sighting> {
    let mut sightings = Vec::new();
    for key in 0..100 {
        let (mut ends, mut now) = (Endpoints::new(key, rng.random()), at(5) + random_below(rng, 60 * SECOND));
        for _ in 0..rng.random_range(3..12) {
            now += random_below(rng, 3 * SECOND);
            let sender = *[Side::Low, Side::High].choose(rng).unwrap();
            let packet = ends.send(now, sender, Flags::ACK, *[0, 100, 1400].choose(rng).unwrap());
            let tap = *[Some(sender as TapId), Some(2), None].choose(rng).unwrap();
            sightings.extend(tap.map(|tap| (tap, packet)));
        }
    }
    in_order(sightings)
}

#[test]
fn scattered_packets_of_which_some_are_late_make_no_more_connections() {
    for seed in seeds(10).chain([43, 55, 66, 86, 203, 576]) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (sightings, start) = (scattered(rng), rng.random_range(5..25) * 2);
        let run = Run::with_stall(2, start..start + rng.random_range(6..40));
        let ((records, sums), (right, _)) = (run.play(&sightings), run.without_stalls(&sightings));
        assert_eq!(
            (sums.negative_counts(), sums.totals()),
            (vec![], Sums::of(&records).totals()),
            "seed {seed}"
        );
        let right = by_key(&right);
        for (key, own) in by_key(&records) {
            let [found, wanted] = [&own, &right[&key]].map(|all| connections(all.iter().copied()).len());
            assert!(found <= wanted, "seed {seed}: {own:?}");
        }
    }
}

#[test]
fn a_slow_retry_of_tries_that_came_late_is_partial() {
    let tries = [10, 11, 13, 17, 25, 55].map(|second| (1, Endpoints::new(1, 7).syn(at(second))));
    let (records, _) = Run::with_stall(1, 10..20).play(&tries);
    assert_eq!(Vec::from_iter(records.iter().map(reasons)), [[PartialReason::TapBehind]; 2]);
}

#[test]
fn a_connection_with_late_packets_stays_partial_for_longer_than_the_resume_window() {
    let sightings = in_order([transfer(1, [0, 1], 0..1500), transfer(2, [0, 1], 1450..1500)].concat());
    let (records, _) = Run { fails_after: 100, ..Run::with_stall(1, 10..20) }.play(&sightings);
    assert_eq!(Vec::from_iter(records.iter().map(is_behind)), [true, false]);
}

#[test]
fn keys_with_late_packets_are_forgotten_once_they_can_mark_nothing() {
    let mut shard = Shard::with_rules(DEFAULTS);
    shard.commit(at(20));
    let idle_bytes = shard.tracker.memory_bytes();
    let syns = Vec::from_iter((0..1000).map(|key| (1, Endpoints::new(key, 7).syn(at(10)))));
    shard.analyse_late(at(10)..at(12), &syns);
    let bytes_at = |shard: &mut Shard, seconds: Range<u64>| {
        seconds.step_by(2).for_each(|second| shard.commit(at(second)));
        shard.tracker.memory_bytes() - idle_bytes
    };
    assert!(bytes_at(&mut shard, 22..620) > 8_000);
    assert!(bytes_at(&mut shard, 620..720) < 1_000);
}

#[test]
fn a_gap_still_marks_after_a_stall_of_the_same_tap_is_paid() {
    let sightings = in_order(transfer(1, [0, 0], 0..60));
    let (records, _) = Run { gaps: vec![(1, at(4)..at(6))], ..Run::with_stall(1, 14..28) }.play(&sightings);
    assert_eq!((reasons(&records[0]), &records[0].missing_taps[..]), (vec![PartialReason::TapGap], &[1][..]));
}

#[test]
fn a_record_of_late_packets_names_a_gap_that_later_ones_of_the_same_tap_have_followed() {
    let gaps = Vec::from_iter([10, 32, 36].map(|from| (0, at(from)..at(from + 1))));
    let sightings = in_order([transfer(1, [1, 1], 10..11), transfer(2, [2, 2], 0..1)].concat());
    for fails_after in [1, u64::MAX] {
        let run = Run { gaps: gaps.clone(), fails_after, ..Run::with_stall(1, 10..40) };
        let (records, _) = run.play(&sightings);
        let late = records.iter().find(|record| record.first_seen == at(10)).unwrap();
        assert!(late.partial_reasons.contains(PartialReason::TapGap), "{late:?}");
        assert_eq!(
            (&late.missing_taps[..], late.partial_scope()),
            (&[0, 1][..], Some(PartialScope::OwnTaps))
        );
    }
}

#[test]
fn owed_time_that_becomes_a_gap_is_no_late_gap_since_the_records_name_its_tap_already() {
    let mut shard = Shard::with_rules(DEFAULTS);
    shard.tracker.set_owed(&[(1, at(10))]);
    shard.commit(at(34));
    let is_late = |shard: &mut Shard, tap, from| shard.tracker.declare_gap(tap, at(from)..at(34)).is_some();
    assert_eq!(
        [(1, 10), (1, 8), (0, 10)].map(|(tap, from)| is_late(&mut shard, tap, from)),
        [false, true, true]
    );
}

fn random_stalls(rng: &mut StdRng, span: Range<CaptureTime>, longest: Micros, taps: TapId) -> Vec<Stall> {
    let stalled = (0..taps).choose_multiple(rng, 2);
    let stall = |tap| {
        let start = span.start + random_below(rng, span.end - span.start);
        Stall {
            tap,
            span: start..start + random_below(rng, longest),
            pace: *[2, 5, 100].choose(rng).unwrap(),
        }
    };
    stalled.into_iter().map(stall).collect()
}

fn unruly(seed: u64) -> (Vec<Sighting>, Run) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let sightings = traffic::random(rng, 200);
    let stalls = random_stalls(rng, START..end_of(&sightings), 2 * IDLE, traffic::TAPS);
    let (fails_after, budget_bytes) = (rng.random_range(1..20), usize::MAX);
    let mut schedule = Schedule::from(RULES);
    random_schedule(rng).into_iter().filter(|_| seed % 2 == 1).for_each(|period| schedule.change(period));
    let (gaps, commits_late_steps) = (Vec::new(), seed.is_multiple_of(3));
    let run = Run { schedule, step: 250 * MS, stalls, gaps, fails_after, budget_bytes, commits_late_steps };
    (sightings, run)
}

#[test]
#[should_panic(expected = "a failover changes them")]
fn a_failover_leaves_the_missing_taps_of_late_records_as_they_are() {
    let (sightings, run) = unruly(557);
    let [failed, sound] = [run.fails_after, u64::MAX].map(|fails_after| {
        let (records, _) = Run { fails_after, ..run.clone() }.play(&sightings);
        Vec::from_iter(records.into_iter().map(|record| record.missing_taps))
    });
    assert!(failed == sound, "a failover changes them");
}

#[test]
fn unruly_late_packets_are_counted_once_change_no_whole_record_and_survive_failovers() {
    let (mut behind, mut whole) = (0, 0);
    for seed in seeds(200) {
        let (sightings, run) = unruly(seed);
        let ((records, sums), (right, _)) = (run.play(&sightings), run.without_stalls(&sightings));
        assert_eq!(sightings_in(&records), sightings.len(), "seed {seed}");
        assert_eq!(sums.totals(), Sums::of(&records).totals(), "seed {seed}");
        for record in &records {
            assert!(is_behind(record) || right.contains(record), "seed {seed}: {record:?}");
            let has_taps =
                [&record.c2s, &record.s2c].iter().all(|own| own.taps.is_empty() == (own.sightings == 0));
            assert!(has_taps, "seed {seed}: {record:?}");
        }
        assert_eq!(records, Run { fails_after: u64::MAX, ..run }.play(&sightings).0, "seed {seed}");
        behind += records.iter().filter(|record| is_behind(record)).count();
        whole += records.iter().filter(|record| record.partial_reasons.is_empty()).count();
    }
    assert!(behind > 1000 && whole > 1000, "{behind} {whole}");
}

/// Every other seed changes the timeouts.
#[test]
fn generated_connections_with_late_packets_keep_their_times_their_taps_and_one_count() {
    for seed in seeds(6).chain([15, 18, 22]) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let profile = "carrier,packets=12,data=50%,taps=6,pps=300,duration=100s,silent=60,silence=1m";
        let sightings = traffic::generated(&format!("{profile},seed={seed},start=1800000000"));
        let stalls = random_stalls(rng, at(5)..at(60), 26 * SECOND, 6);
        let (mut run, mut from) = (Run { stalls, fails_after: 3, ..Run::with_stall(0, 0..0) }, START);
        run.commits_late_steps = seed % 3 == 0;
        for _ in 0..seed % 2 * 3 {
            from += 2 * SECOND * rng.random_range(1..16);
            let [idle_timeout, resume_window] =
                [[2, 5, 18, 40], [0, 10, 600, 600]].map(|all| SECOND * *all.choose(rng).unwrap());
            run.schedule.change(Period { from, idle_timeout, resume_window });
        }
        let ((records, sums), (right, right_sums)) = (run.play(&sightings), run.without_stalls(&sightings));
        if seed % 2 == 0 {
            assert_eq!(sums.totals(), Sums::of(&records).totals(), "seed {seed}");
            assert_eq!(
                sums.by_minute::<2>("connections"),
                right_sums.by_minute("connections"),
                "seed {seed}"
            );
        }
        assert_eq!(
            sums.sum("connections", |_| true),
            Sums::of(&records).totals()["connections"],
            "seed {seed}"
        );
        let right = by_key(&right);
        for (key, own) in by_key(&records) {
            assert_eq!(
                late_connections_count_once(&own, &right[&key], &run.late_taps()),
                Ok(()),
                "seed {seed}"
            );
            assert!(
                own.iter().all(|record| is_behind(record) || right[&key].contains(record)),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_connection_that_counts_twice_because_it_was_evicted_in_a_stall_says_so() {
    let seen_at =
        |tap, keys: Range<u32>| in_order(keys.flat_map(|key| transfer(key, [tap; 2], 10..11)).collect());
    for is_short in [false, true] {
        let mut shard = Shard::with_rules(DEFAULTS);
        shard.commit(at(10));
        let idle_bytes = shard.tracker.memory_bytes();
        shard.tracker.set_owed(&[(1, at(10))]);
        shard.analyse(at(10)..at(12), &seen_at(0, 0..2000));
        (12..=32).step_by(2).for_each(|second| shard.commit(at(second)));
        shard.set_budget(if is_short { idle_bytes + 60_000 } else { usize::MAX });
        shard.commit(at(34));
        shard.set_budget(usize::MAX);
        shard.fail_over();
        shard.analyse_late(at(10)..at(12), &seen_at(1, 0..2000));
        shard.tracker.set_owed(&[]);
        let records = shard.finish(at(60));
        let late = Vec::from_iter(records.iter().filter(|record| record.c2s.taps.contains(&1)));
        let is_marked = |record: &Record| record.partial_reasons.contains(PartialReason::AfterEviction);
        assert!(late.iter().all(|record| record.resumed_from.is_some() || is_marked(record)));
        assert_eq!(late.iter().any(|record| record.resumed_from.is_none()), is_short);
        assert_eq!(late.iter().any(|record| is_marked(record)), is_short);
    }
}

#[test]
fn a_piece_of_late_packets_does_not_claim_to_begin_where_the_stream_has_ended() {
    let upstream = |(_, mut packet): Sighting| {
        let copy = (0, packet);
        packet.segment.time -= MS;
        [(1, packet), copy]
    };
    let sightings = in_order(transfer(1, [0, 0], 11..13).into_iter().flat_map(upstream).collect());
    let run = Run::with_stall(1, 10..34);
    let ((records, _), (right, _)) = (run.play(&sightings), run.without_stalls(&sightings));
    let first_seqs = |record: &Record| [record.c2s.first_seq, record.s2c.first_seq];
    assert_eq!(Vec::from_iter(records.iter().map(first_seqs)), [[None; 2], first_seqs(&right[0])]);
}

#[test]
fn late_packets_are_counted_and_marked_within_a_small_budget() {
    let sightings =
        traffic::generated("carrier,packets=20,data=30%,taps=4,pps=1000,duration=60s,start=1800000000");
    let (right, _) = Run::with_stall(1, 0..0).play(&sightings);
    for budget_bytes in [60_000, 200_000] {
        let (records, sums) =
            Run { budget_bytes, fails_after: 5, ..Run::with_stall(1, 10..32) }.play(&sightings);
        assert_eq!(sightings_in(&records), sightings.len());
        assert_eq!(sums.totals(), Sums::of(&records).totals());
        let right = by_key(&right);
        for (key, own) in by_key(&records) {
            assert!(
                own.iter().all(|record| !record.partial_reasons.is_empty() || right[&key].contains(record))
            );
        }
    }
}
