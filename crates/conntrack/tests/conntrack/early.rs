//! Records and bookings that are made before their time, while a tap is waited for.

use crosstap_conntrack::Due;
use crosstap_packet::{Flags, Marks, Packet, Segment, Side};
use crosstap_record::{Ending, Handshake, PartialReason, PartialScope, Record, Traffic};
use crosstap_timing::{CaptureTime, SECOND};
use crosstap_verify::{connections, early_pieces_add_up, is_behind};
use rand::prelude::*;

use crate::drive::{Shard, end_of, sightings_in, steps};
use crate::traffic::{self, Endpoints, at_one_tap};
use crate::{DEFAULTS, IDLE, MS, START, random_below, seeds};

fn all_before(time: CaptureTime) -> Due {
    Due { records_before: time, bookings_before: time }
}

fn reasons(record: &Record) -> Vec<PartialReason> {
    record.partial_reasons.iter().collect()
}

#[test]
fn a_record_that_is_due_is_exported_and_booked_once() {
    let mut shard = Shard::new();
    let syns = [Endpoints::new(1, 7).syn(START), Endpoints::new(2, 7).syn(START + 500 * MS)];
    shard.feed(&at_one_tap(syns));
    assert!(shard.export_due(all_before(START + 500 * MS), &[3]));
    assert!(!shard.export_due(all_before(START + 500 * MS), &[3]));
    let [early] = &shard.records[..] else { panic!("{:?}", shard.records) };
    assert_eq!((reasons(early), &early.missing_taps[..]), (vec![PartialReason::TapBehind], &[3][..]));
    assert_eq!(early.partial_scope(), Some(PartialScope::OtherTaps));
    assert_eq!(shard.sums.sum("connections", |row| row.scope.is_none()), 1);

    shard.commit(START + SECOND);
    shard.fail_over();
    let records = shard.finish(START + 9 * SECOND);
    assert_eq!(records.iter().map(is_behind).collect::<Vec<_>>(), [true, false]);
    assert_eq!(shard.sums.sum("connections", |_| true), 2);
}

#[test]
fn the_answer_to_an_exported_syn_makes_a_later_piece() {
    let (mut shard, mut ends) = (Shard::new(), Endpoints::new(1, 7));
    let [syn, rest @ ..] = ends.establish(START, 200 * MS);
    shard.feed(&at_one_tap([syn]));
    shard.export_due(all_before(CaptureTime::MAX), &[0]);
    shard.feed(&at_one_tap(rest));
    // The piece outlasts the delta that first held it.
    for second in 1..3 * IDLE / SECOND {
        shard.feed(&at_one_tap([ends.data(START + second * SECOND)]));
    }
    shard.feed(&at_one_tap(ends.close(START + 3 * IDLE)));
    shard.fail_over();
    let [first, later] = &shard.finish(START + 9 * IDLE)[..] else { panic!("not two pieces") };
    assert_eq!((first.handshake, first.c2s.sightings), (Handshake::Unanswered, 1));
    assert_eq!((later.resumed_from, later.first_seen), (Some(START), START + 200 * MS));
    assert_eq!(
        (later.handshake, later.ending, later.client_isn),
        (Handshake::Midstream, Ending::Fin, Some(7))
    );
    assert_eq!((later.c2s.sightings, later.s2c.sightings, later.c2s.first_seq), (8, 2, Some(8)));
    assert_eq!((reasons(later), &later.missing_taps[..]), (vec![PartialReason::TapBehind], &[0][..]));
    assert_eq!(later.partial_scope(), Some(PartialScope::OwnTaps));
    assert_eq!(shard.sums.sum("connections", |_| true), 1);
}

#[test]
fn an_early_count_is_not_left_one_way_for_want_of_the_packets_that_are_waited_for() {
    for answer_s in [5, 12, 16] {
        let [plain, waiting] = [false, true].map(|waits| {
            let (mut shard, mut ends) = (Shard::with_rules(DEFAULTS), Endpoints::new(1, 7));
            let first = START + 5 * SECOND;
            shard.feed(&at_one_tap([ends.data(first)]));
            assert!(!waits || shard.export_due(all_before(CaptureTime::MAX), &[0]));
            shard.feed(&at_one_tap([ends.data(first + SECOND)]));
            shard.fail_over();
            shard.feed(&at_one_tap([ends.send(first + answer_s * SECOND, Side::High, Flags::ACK, 0)]));
            shard.finish(START + 60 * SECOND);
            shard.sums.counts()
        });
        assert_eq!(plain.sum("symmetric", |_| true), 1);
        waiting.assert_same(&plain, answer_s);
    }
}

#[test]
fn the_mean_rtt_of_a_later_piece_is_that_of_its_own_samples() {
    let [plain, waiting] = [false, true].map(|waits| {
        let (mut shard, mut ends) = (Shard::with_rules(DEFAULTS), Endpoints::new(1, 7));
        shard.feed(&at_one_tap(ends.establish(START, 10 * MS).into_iter().take(4)));
        for turn in 1..=12 {
            let (now, half) = (START + turn * SECOND, if turn <= 4 { 10 * MS } else { 100 * MS });
            let (request, ack) = (ends.data(now), ends.send(now + half, Side::High, Flags::ACK, 0));
            let answer = ends.send(now + half + MS, Side::High, Flags::ACK, 100);
            let last = ends.send(now + 2 * half + MS, Side::Low, Flags::ACK, 0);
            shard.feed(&at_one_tap([request, ack, answer, last]));
            if waits && turn % 4 == 0 {
                shard.export_due(all_before(CaptureTime::MAX), &[3]);
            }
            shard.commit(now + SECOND);
            shard.fail_over();
        }
        shard.finish(START + 60 * SECOND)
    });
    let weighted = waiting.iter().map(|piece| piece.rtt_mean_us.unwrap() * piece.rtt_samples).sum::<u32>();
    assert_eq!((waiting.len(), waiting[2].rtt_mean_us), (3, plain[0].rtt_max_us));
    assert!((weighted / plain[0].rtt_samples).abs_diff(plain[0].rtt_mean_us.unwrap()) <= 1);
}

#[test]
fn the_eviction_of_an_exported_connection_is_counted_and_marks_its_next_record() {
    let (mut shard, mut ends) = (Shard::new(), Endpoints::new(1, 7));
    shard.feed(&at_one_tap(ends.establish(START, MS)));
    shard.export_due(all_before(CaptureTime::MAX), &[0]);
    shard.set_budget(shard.tracker.memory_bytes() - 1);
    shard.commit(START + 200 * MS);
    assert_eq!((shard.records.len(), shard.tracker.stats().evicted_dormant), (1, 1));
    shard.set_budget(usize::MAX);
    shard.feed(&at_one_tap([ends.send(START + SECOND, Side::High, Flags::ACK, 0)]));
    assert_eq!(reasons(&shard.finish(START + 9 * SECOND)[1]), [PartialReason::AfterEviction]);
}

/// When both records are due, the packet that joins them is still at the silent tap. Until then they may as well be two
/// connections on the same ports.
fn joined_after_their_export() -> (Shard, Vec<Record>, usize) {
    let (mut shard, mut ends) = (Shard::new(), Endpoints::new(1, 7));
    // Replies take five requests' time, so the first packets of the two directions share no number.
    let mut packets = Vec::new();
    for sent_at in (0..20).map(|at| START + at * 20 * MS) {
        packets.extend([ends.data(sent_at), ends.send(sent_at + 90 * MS, Side::High, Flags::ACK, 50)]);
    }
    packets.sort_by_key(|packet| packet.segment.time);
    shard.feed(&at_one_tap(packets[4..6].to_vec()));
    shard.export_due(all_before(CaptureTime::MAX), &[0]);
    shard.feed(&at_one_tap(packets[6..].to_vec()));
    let records = shard.finish(START + 9 * SECOND);
    (shard, records, packets[4..].len())
}

#[test]
fn early_records_that_prove_to_be_one_connection_are_partial_and_counted_once() {
    let (shard, records, packets) = joined_after_their_export();
    let [older, younger, rest] = &records[..] else { panic!("{records:?}") };
    let first = older.first_seen.min(younger.first_seen);
    assert_eq!([older, younger, rest].map(|piece| piece.resumed_from), [None, None, Some(first)]);
    for piece in &records {
        assert!(is_behind(piece) && piece.missing_taps[..] == [0], "{piece:?}");
    }
    assert!([older, younger].iter().all(|piece| piece.partial_reasons.contains(PartialReason::Ambiguous)));
    assert_eq!(sightings_in(&records), packets);
    assert_eq!(shard.sums.sum("connections", |_| true), 1);
    assert_eq!(shard.sums.sum("packets", |_| true), packets as i64);
    assert_eq!(shard.sums.negative_counts(), []);
}

#[test]
fn early_records_that_prove_to_be_one_connection_are_tied_together_by_its_next_piece() {
    let (_, records, _) = joined_after_their_export();
    assert_eq!(connections(&records).len(), 1);
    assert_eq!(connections(&records[..2]).len(), 2);
}

/// Nine ACKs pass two taps, and the last comes after an export. If each mirror `drops` one, only that last ACK proves the
/// taps to be in series, unless their timestamps have matched.
fn acks_around_an_export(drops: bool, has_timestamps: bool) -> Vec<Record> {
    let (mut shard, ack) = (Shard::new(), Endpoints::new(1, 7).send(START, Side::Low, Flags::ACK, 0));
    let shown = |numbers: std::ops::Range<u32>| {
        let all = numbers.flat_map(|number| [0u16, 1].map(|tap| (number, tap)));
        let sighting = |(number, tap): (u32, u16)| {
            let time = START + u64::from(number / 8) * SECOND + u64::from(2 * number + u32::from(tap)) * MS;
            let segment = Segment { time, ack: 90_000 + 2_896 * number, ttl: 60 - tap as u8, ..ack.segment };
            let stamped = Segment { ip_id: 0, ts_val: 7_000 + number, marks: Marks::TIMESTAMPS, ..segment };
            (tap, Packet { segment: if has_timestamps { stamped } else { segment }, ..ack })
        };
        Vec::from_iter(all.filter(|&(number, tap)| !drops || number != 1 + u32::from(tap)).map(sighting))
    };
    shard.feed(&shown(0..8));
    shard.export_due(all_before(CaptureTime::MAX), &[2]);
    shard.feed(&shown(8..9));
    let records = shard.finish(START + 9 * SECOND);
    assert_eq!(shard.sums.sum("packets", |_| true), 9);
    records
}

#[test]
fn copies_that_an_early_record_took_for_packets_are_taken_back() {
    for (drops, has_timestamps) in [(false, false), (true, false), (false, true), (true, true)] {
        let records = acks_around_an_export(drops, has_timestamps);
        let packets = |piece: &Record| Traffic::of(piece).iter().map(Traffic::packets).sum::<i64>();
        assert_eq!(records.iter().map(packets).sum::<i64>(), 9, "packets in all pieces");
        assert_eq!(
            (packets(&records[1]) < 0, reasons(&records[1])),
            (drops && !has_timestamps, vec![PartialReason::TapBehind])
        );
    }
}

#[test]
fn early_exports_change_no_other_record_and_no_total_and_survive_failovers() {
    let (mut exported, mut later) = (0, 0);
    for seed in seeds(150) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sightings = traffic::random(rng, 200);
        let (mut plain, mut waiting, chance) = (Shard::new(), Shard::new(), rng.random_range(0.0..0.3));
        for (step, sightings) in steps(&sightings, 100 * MS) {
            for shard in [&mut plain, &mut waiting] {
                shard.analyse(step.clone(), sightings);
                shard.advance(step.end);
            }
            if rng.random_bool(chance) {
                let before = step.end + 200 * MS - random_below(rng, IDLE);
                waiting.export_due(all_before(before), &[rng.random_range(0..traffic::TAPS)]);
            }
            if rng.random_bool(0.5) {
                waiting.commit(step.end);
                rng.random_bool(0.2).then(|| waiting.fail_over());
            }
        }
        let [reference, records] = [&mut plain, &mut waiting].map(|shard| shard.finish(end_of(&sightings)));
        assert_eq!(sightings_in(&records), sightings.len(), "seed {seed}");
        assert_eq!(waiting.sums.totals(), plain.sums.totals(), "seed {seed}");
        assert_eq!(waiting.sums.negative_counts(), [], "seed {seed}");
        for record in &records {
            assert!(is_behind(record) || reference.contains(record), "seed {seed}: {record:?}");
            let is_of_key = |other: &&Record| {
                [(other.client, other.server), (other.server, other.client)]
                    .contains(&(record.client, record.server))
            };
            let [own, wanted] =
                [&records, &reference].map(|all| all.iter().filter(is_of_key).collect::<Vec<_>>());
            assert_eq!(early_pieces_add_up(&own, &wanted), Ok(()), "seed {seed}");
        }
        exported += records.iter().filter(|record| is_behind(record)).count();
        later += records.len() - reference.len();
    }
    assert!(later > 100 && exported > later, "{exported} {later}");
}
