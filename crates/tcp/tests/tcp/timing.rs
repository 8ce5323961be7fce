//! Round-trip times.

use crosstap_packet::{Marks, TapId};
use crosstap_record::Record;
use crosstap_tcp::{Connection, Rules};
use crosstap_timing::SECOND;

use crate::layouts::{Layout, laid_out, opening};
use crate::script::*;

const ONLY_HANDSHAKE: (Option<u32>, Option<u32>, u32) = (Some(40_000), Some(40_000), 1);

fn rtts(record: &Record) -> (Option<u32>, Option<u32>, u32) {
    (record.rtt_min_us, record.rtt_max_us, record.rtt_samples)
}

#[test]
fn a_clock_offset_moves_the_sides_and_not_their_sum() {
    let sightings = after_handshake([data(1_000.0, 0), ack(1_008.0, 1), data(2_000.0, 1), ack(2_020.0, 2)]);
    for offset_ms in [0, -25, -250, 250] {
        let record = record(&shifted(&sightings, B, offset_ms.into()));
        assert_eq!((record.handshake_rtt_us, record.rtt_min_us), (Some(40_000), Some(38_000)), "{offset_ms}");
        assert_eq!(
            (record.rtt_mean_us, record.rtt_max_us, record.rtt_samples),
            (Some(42_666), Some(50_000), 3)
        );
        let sides = (record.server_rtt_us, record.client_rtt_us);
        assert_eq!(sides, (Some(8_000 + offset_ms * 1_000), Some(30_000 - offset_ms * 1_000)));
        assert_eq!((record.rtt_mixes_clocks, record.rtt_taps), (Some(true), Some((A, B))));
    }
}

#[test]
fn retransmitted_segments_and_stalled_acks_give_no_sample() {
    assert_eq!(
        rtts(&record(&after_handshake([data(50.0, 0), data(300.0, 0), ack(301.0, 1)]))),
        ONLY_HANDSHAKE
    );
    let echoes_later = [data(50.0, 0).stamped(1, 0), ack(310.0, 1).stamped(9, 251)];
    assert_eq!(rtts(&record(&after_handshake(echoes_later))), ONLY_HANDSHAKE);
    assert_eq!(rtts(&record(&after_handshake([data(50.0, 0), ack(60.0, 0), ack(400.0, 1)]))), ONLY_HANDSHAKE);
}

#[test]
fn a_retried_handshake_is_not_timed() {
    for retried in [0, 1] {
        let mut sightings = handshake();
        sightings.push(sightings[retried].later(-1_000.0));
        if retried == 1 {
            sightings[0] = sightings[0].later(-1_000.0);
        }
        assert_eq!(rtts(&record(&sightings)), (None, None, 0));
    }
}

#[test]
fn a_pure_acks_timestamp_echoed_after_a_pause_gives_no_sample() {
    let sightings = after_handshake([
        client(100.0, "A", 1_000, 5_000, 0).stamped(100, 0),
        server(9_000.0, "A", 5_000, 1_000, 50).stamped(1, 100),
    ]);
    assert_eq!(rtts(&record(&sightings)), (Some(40_000), Some(40_000), 1));
}

#[test]
fn a_reply_long_after_a_missed_ack_gives_no_sample() {
    let record = record(&after_handshake([data(50.0, 0), server(9_000.0, "A", 5_000, 1_100, 50)]));
    assert_eq!(rtts(&record), (Some(40_000), Some(40_000), 1));
}

#[test]
fn stamps_that_cannot_be_right_time_nothing() {
    let answer_first =
        [server(-0.3, "SA", 4_999, 1_000, 0).at(A), handshake()[0], client(0.034, "A", 1_000, 5_000, 0)];
    assert_eq!(rtts(&record(&answer_first)), (None, None, 0));
    for step in 0..3 {
        let mut sightings = handshake();
        sightings[step].segment.marks = Marks::RESTAMPED;
        assert_eq!(record(&sightings).rtt_min_us, None);
    }
}

#[test]
fn a_request_sent_with_the_ack_times_a_handshake_that_was_sprayed() {
    let mut sightings = handshake();
    sightings[2].tap = C;
    let rtt_us = |request_ms| record(&[&sightings[..], &[data(request_ms, 0)]].concat()).handshake_rtt_us;
    assert_eq!([40.5, 90.0].map(rtt_us), [Some(40_500), None]);
}

#[test]
fn a_reset_times_nothing_but_a_refusal() {
    let injected = server(52.0, "RA", 5_000, 1_100, 0);
    assert_eq!(rtts(&record(&after_handshake([data(50.0, 0), injected, ack(60.0, 1)]))), ONLY_HANDSHAKE);
    let refusal = server(2.0, "RA", 0, 1_000, 0);
    assert_eq!(record(&[handshake()[0], refusal]).server_rtt_us, Some(2_000));
    assert_ne!(record(&after_handshake([refusal])).server_rtt_us, Some(2_000));
}

#[test]
fn a_reply_injected_with_another_ttl_times_nothing() {
    let injected = server(102.0, "A", 5_000, 1_200, 50).with(|segment| segment.ttl = 250);
    let sightings = after_handshake([data(50.0, 0), ack(60.0, 1), data(100.0, 1), injected]);
    assert_eq!(record(&sightings).rtt_min_us, Some(40_000));
}

#[test]
fn an_ack_after_a_capture_gap_gives_no_sample() {
    for gap_ms in [80.0, 700.0, 3_000.0] {
        let unseen_data = vec![data(50.0, 0), ack(60.0 + gap_ms, 4)];
        let unseen_acks = vec![data(50.0, 0), data(50.0 + gap_ms, 1), ack(60.0 + gap_ms, 2)];
        for rest in [unseen_data, unseen_acks] {
            assert_eq!(rtts(&record(&after_handshake(rest))), ONLY_HANDSHAKE, "{gap_ms}");
        }
    }
}

#[test]
fn a_packet_long_after_a_missed_third_ack_times_nothing() {
    for (ms, flags, len) in [(4_040.0, "FA", 0), (340.0, "A", 100), (4_040.0, "A", 0)] {
        let sightings = [handshake()[0], handshake()[1], client(ms, flags, 1_000, 5_000, len)];
        let record = record(&sightings.map(|sighting| sighting.at(A)));
        assert_eq!((rtts(&record), record.client_rtt_us), ((None, None, 0), None), "{ms} {flags}");
    }
}

#[test]
fn the_answer_to_a_keep_alive_does_not_time_the_data_before_it() {
    let rules = Rules { idle_timeout: 7_200 * SECOND, ..RULES };
    for ms in [5_000.0, 2_400_000.0] {
        let sightings = after_handshake([data(50.0, 0), client(ms, "A", 1_099, 5_000, 0), ack(ms + 10.0, 1)]);
        let mut connection = Connection::open(A, &sightings[0].segment, &rules);
        sightings[1..]
            .iter()
            .for_each(|sighting| connection.observe_by_general_path(sighting.tap, &sighting.segment, &rules));
        let record = connection.record(&KEY, &rules);
        assert_eq!((rtts(&record), record.server_rtt_us), (ONLY_HANDSHAKE, Some(10_000)));
    }
}

#[test]
fn an_echo_of_an_unseen_retransmission_gives_no_sample_at_any_tick() {
    for ticks in [1, 240, 40_000, 240_000, 900_000] {
        let rest = [data(50.0, 0).stamped(50_000, 0), ack(300.0, 1).stamped(9, 50_000 + ticks)];
        assert_eq!(rtts(&record(&after_handshake(rest))), ONLY_HANDSHAKE, "{ticks}");
    }
}

#[test]
fn replies_that_may_have_waited_time_no_connection_on_their_own() {
    let exchange = (0..5).flat_map(|round| {
        let (ms, sent) = (f64::from(round) * 300.0, round * 100);
        [
            client(ms, "A", 1_000 + sent, 5_000 + sent, 100),
            server(ms + 150.0, "A", 5_000 + sent, 1_100 + sent, 100),
        ]
    });
    assert_eq!(rtts(&record(&exchange.collect::<Vec<_>>())), (None, None, 0));
}

/// An upload of a segment every `gap_ms`, each of which waits `queue_ms` before it reaches the tap.
fn stamped_upload(gap_ms: u32, queue_ms: u32) -> Vec<Sighting> {
    let ack_ms = |index: u32| 1_010 + index * gap_ms;
    after_handshake((0..2_000).flat_map(|index| {
        let (ms, end) = (1_000 + index * gap_ms, 2_000 + index * 1_000);
        let echo = (0..index).map(ack_ms).rfind(|ack_ms| ack_ms + 30 + queue_ms <= ms).unwrap_or(0);
        let segment = client(ms.into(), "A", end - 1_000, 5_000, 1_000).stamped(ms - queue_ms, echo);
        [segment, server(ack_ms(index).into(), "A", 5_000, end, 0).stamped(ack_ms(index), ms - queue_ms)]
    }))
}

#[test]
fn the_mean_includes_a_queue_on_the_senders_side_of_the_tap() {
    for offset_ms in [0.0, -5.0, -250.0, 50.0] {
        let record = record(&shifted(&stamped_upload(2, 80), B, offset_ms));
        assert_eq!(record.rtt_min_us, Some(40_000));
        assert!((100_000..=120_000).contains(&record.rtt_mean_us.unwrap()), "{offset_ms}: {record:?}");
    }
}

#[test]
fn a_senders_pauses_are_no_queue() {
    for gap_ms in [2, 25, 400] {
        let record = record(&stamped_upload(gap_ms, 0));
        assert_eq!((record.rtt_mean_us, record.rtt_max_us), (Some(40_000), Some(40_000)), "{gap_ms}");
    }
}

#[test]
fn sprayed_packets_are_timed_free_of_the_clocks_offsets() {
    const D: TapId = 3;
    // No pair of taps is crossed both ways: A to B, B to C, C to D and D to A.
    let sightings = [
        handshake()[0],
        handshake()[1],
        handshake()[2].at(C),
        data(1_000.0, 0).at(C),
        ack(1_010.0, 1).at(D),
        server(2_000.0, "A", 5_000, 1_100, 100).at(D),
        client(2_030.0, "A", 1_100, 5_100, 0),
    ];
    for offset_ms in [0.0, 7.0, -7.0] {
        let skewed = shifted(&shifted(&sightings, C, offset_ms), D, offset_ms / 2.0);
        assert_eq!(rtts(&record(&skewed)), (Some(40_000), Some(40_000), 1), "{offset_ms}");
        assert_eq!(rtts(&record(&skewed[..5])), (None, None, 0), "{offset_ms}");
    }
}

#[test]
fn the_handshake_is_timed_whichever_tap_in_series_shows_its_ack_first() {
    for server_offset_ms in [0.0, -250.0, 250.0] {
        let [syn, syn_ack, ack] = handshake()[..] else { unreachable!() };
        let request = data(40.01, 0);
        let behind = [syn.routed(C, 0.05), ack.routed(C, -0.05), request.routed(C, -0.05)];
        let sightings = [&[syn, syn_ack.later(server_offset_ms), ack, request], &behind[..]].concat();
        assert_eq!(record(&sightings).handshake_rtt_us, Some(40_000), "{server_offset_ms}");
    }
}

#[test]
fn a_new_connection_is_timed_by_its_first_data_if_both_syns_were_retried() {
    let sightings = [
        client(0.0, "S", 999, 0, 0),
        server(10.0, "SA", 4_999, 1_000, 0),
        client(1_000.0, "S", 999, 0, 0),
        server(1_010.0, "SA", 4_999, 1_000, 0),
        client(1_060.0, "A", 1_000, 5_000, 0),
        data(1_061.0, 0),
        ack(1_071.0, 1),
        server(1_072.0, "A", 5_000, 1_100, 900),
        client(1_122.0, "A", 1_100, 5_900, 0),
    ];
    for offset_ms in [0.0, -25.0, 25.0] {
        let record = record(&shifted(&sightings, B, offset_ms));
        assert_eq!((record.handshake_rtt_us, record.rtt_min_us), (None, Some(60_000)), "{offset_ms}");
    }
}

#[test]
fn in_midstream_an_ack_that_may_have_waited_for_a_timer_times_nothing() {
    let exchange = |delay_ms: f64, reply_segments: u32, bytes: u32| {
        let replies = (0..reply_segments)
            .map(|at| server(11.0 + f64::from(at) * 0.01, "A", 5_000 + at * bytes, 1_100, bytes));
        let last = client(11.0 + delay_ms, "A", 1_100, 5_000 + reply_segments * bytes, 0);
        record(&[data(0.0, 0), ack(10.0, 1), last].into_iter().chain(replies).collect::<Vec<_>>()).rtt_min_us
    };
    assert_eq!(exchange(45.0, 1, 1_000), None);
    assert_eq!(exchange(15.0, 1, 100), Some(25_000));
    assert_eq!(exchange(45.0, 2, 1_000), Some(55_000));
    assert_eq!(exchange(45.0, 2, 100), None);
}

#[test]
fn in_midstream_an_echo_times_the_senders_side_unless_it_may_have_waited() {
    let upload = |next: u32, echo: u32| {
        let first = (0..200).map(|at| data(f64::from(at) * 0.01, at).stamped(100, 700));
        let acks =
            [(10.0, 2, 900), (12.0, 200, 902)].map(|(ms, count, ts_val)| ack(ms, count).stamped(ts_val, 100));
        record(&first.chain(acks).chain([data(40.0, next).stamped(140, echo)]).collect::<Vec<_>>()).rtt_min_us
    };
    assert_eq!(upload(200, 900), Some(40_000));
    assert_eq!(upload(200, 902), None);
    assert_eq!(upload(2, 900), None, "the later ACK was lost");
}

#[test]
fn sprayed_packets_are_timed_whichever_clock_is_ahead() {
    const D: u16 = 3;
    for offset_ms in [-250.0, -25.0, 25.0, 250.0] {
        let reply = |at: u32| {
            server(450.0 + f64::from(at) * 0.1, "A", 5_000 + at * 100, 1_000, 100).at([B, D][at as usize % 2])
        };
        let acked = |at: u32| {
            client(480.0 + f64::from(at) * 0.1, "A", 1_000, 5_100 + at * 100, 0)
                .at([A, C][at as usize / 2 % 2])
        };
        let opening = [handshake()[0], handshake()[1].at(D), handshake()[2].at(C)];
        let sent: Vec<_> = opening.into_iter().chain((0..8).map(reply)).chain((0..8).map(acked)).collect();
        let sightings = shifted(&shifted(&sent, C, offset_ms), D, offset_ms);
        assert_eq!(record(&sightings).rtt_min_us, Some(40_000), "{offset_ms}");
    }
}

/// The receiver sends no data, so only echoes time the sender's side. One that follows a pause bounds nothing.
#[test]
fn a_rise_on_the_senders_side_shows_less_one_pause_between_its_segments() {
    for (gap_ms, shown_ms) in [(2, 48), (10, 40), (100, 0)] {
        let sent = stamped_upload(gap_ms, 50);
        let behind = sent.iter().map(|own| own.routed(if own.tap == A { B } else { A }, 0.0));
        for sightings in [behind.chain(sent.iter().copied()).collect(), sent] {
            assert_eq!(record(&sightings).rtt_max_us, Some(40_000 + shown_ms * 1_000), "{gap_ms}");
        }
    }
}

#[test]
fn a_sender_whose_clock_stands_for_a_moment_gives_the_same_packets_as_a_rise_on_the_way_from_it() {
    let second_half = |queue_ms| stamped_upload(100, queue_ms).into_iter().skip(handshake().len() + 2_000);
    for (mut stood, queued) in second_half(0).zip(second_half(50)) {
        let segment = &mut stood.segment;
        *(if segment.len > 0 { &mut segment.ts_val } else { &mut segment.ts_ecr }) -= 50;
        assert_eq!((stood.tap, stood.segment), (queued.tap, queued.segment));
    }
}

/// An upload whose client's side becomes slower halfway.
fn upload_with_rise(gap_ms: u32, queue_ms: u32) -> Vec<Sighting> {
    let half = handshake().len() + 2_000;
    let before = stamped_upload(gap_ms, 0).into_iter().take(half);
    before.chain(stamped_upload(gap_ms, queue_ms).into_iter().skip(half)).collect()
}

fn round_trips(sightings: &[Sighting]) -> [Option<u32>; 3] {
    let own = record(sightings);
    [own.rtt_min_us, own.rtt_mean_us, own.rtt_max_us]
}

/// The queue makes each segment arrive 50 ms later than its timestamp predicts. So does the clock in the test above.
#[test]
fn a_rise_on_the_way_from_a_sender_that_pauses_voids_the_mean_and_the_maximum() {
    for (gap_ms, offset_ms) in [(100, 0.0), (100, -200.0), (400, 200.0), (3_000, 0.0)] {
        let split = upload_with_rise(gap_ms, 50);
        let behind = split.iter().map(|own| own.routed(if own.tap == A { B } else { A }, 0.0));
        let in_series = behind.chain(split.iter().copied()).collect();
        for sent in [split.iter().map(|own| own.at(A)).collect(), in_series, split] {
            assert_eq!(round_trips(&shifted(&sent, B, offset_ms)), [Some(40_000), None, None], "{gap_ms}");
        }
    }
}

#[test]
fn a_rise_within_a_senders_first_bytes_is_not_missed() {
    let half = handshake().len() + 14;
    let before = stamped_upload(300, 0).into_iter().take(half);
    let sent = Vec::from_iter(before.chain(stamped_upload(300, 200).into_iter().skip(half).take(14)));
    assert!(round_trips(&sent)[2] != Some(40_000), "the rise is missed");
}

#[test]
fn a_rise_that_echoes_or_a_request_show_voids_nothing() {
    assert_eq!(round_trips(&upload_with_rise(2, 50))[2], Some(88_000));
    let reply = server(201_000.0, "A", 5_000, 2_001_000, 100).stamped(201_000, 200_850);
    let acked = client(201_080.0, "A", 2_001_000, 5_100, 0).stamped(201_030, 201_000);
    assert_eq!(round_trips(&[upload_with_rise(100, 50), vec![reply, acked]].concat())[2], Some(90_000));
}

#[test]
fn a_senders_clock_that_is_coarse_or_fast_or_drifts_is_no_rise() {
    let with_clock = |gap_ms, clock: &dyn Fn(u64) -> u64| {
        let mut sent = stamped_upload(gap_ms, 0);
        for Sighting { segment, .. } in &mut sent[handshake().len()..] {
            let stamp = if segment.len > 0 { &mut segment.ts_val } else { &mut segment.ts_ecr };
            *stamp = clock((*stamp).into()) as u32;
        }
        round_trips(&sent)
    };
    for per_million in [1_024_000, 1_000_300, 999_700, 250_000, 100_000] {
        assert_eq!(with_clock(100, &|ms| ms * per_million / 1_000_000), [Some(40_000); 3], "{per_million}");
    }
    assert_eq!(with_clock(96, &|ms| ms * 8 / 125 * 125 / 8), [Some(40_000); 3]);
}

/// Four replies, of which the second is acknowledged 300 ms late and the third follows at once. Gives each split record.
fn with_a_late_ack(is_resent: bool) -> impl Iterator<Item = ((Stack, f64), Record)> {
    let reply = |ms, index: u32| server(ms, "A", 7_000 + 900 * index, 1_100, 900);
    let acked = |ms, count: u32| client(ms, "A", 1_100, 7_000 + 900 * count, 0);
    let resent = Vec::from_iter(is_resent.then(|| reply(2_300.0, 1)));
    let times = [(1_000.0, 1_030.0), (2_000.0, 2_330.0), (2_340.0, 2_370.0), (4_000.0, 4_030.0)];
    let replies =
        Vec::from_iter((0..).zip(times).flat_map(|(at, ms)| [reply(ms.0, at), acked(ms.1, at + 1)]));
    let split =
        Vec::from_iter(laid_out(&[&opening(), &replies, &resent]).filter(|own| own.0 == Layout::Split));
    split.into_iter().flat_map(|(_, stack, shown)| {
        [-200.0, -33.0, 0.0, 33.0, 100.0, 200.0].map(|ms| ((stack, ms), record(&shifted(&shown, B, ms))))
    })
}

#[test]
fn an_ack_that_an_early_clock_shows_before_the_retransmission_times_nothing() {
    for (case, record) in with_a_late_ack(true) {
        // The opening's two segments share an ACK.
        assert_eq!(record.rtt_max_us.map(|max_us| max_us.max(40_200)), Some(40_200), "{case:?}");
        assert!((Some(40_000)..=record.rtt_max_us).contains(&record.rtt_mean_us), "{case:?}");
    }
}

#[test]
fn a_late_ack_with_no_retransmission_is_a_sample_on_any_clock() {
    for (case, record) in with_a_late_ack(false) {
        assert_eq!(record.rtt_max_us, Some(340_000), "{case:?}");
    }
}

#[test]
fn a_capture_clock_whose_steps_outlast_the_round_trip_times_nothing() {
    let with_steps = |step_ms: f64| {
        let sent = after_handshake((0..9).flat_map(|at| {
            let ms = 100.0 + 70.0 * f64::from(at);
            [data(ms, at), ack(ms + 10.0, at + 1)]
        }));
        let own = record(&Vec::from_iter(sent.iter().map(|own| own.at(A).later(-(own.ms() % step_ms)))));
        [own.handshake_rtt_us, own.rtt_min_us, own.rtt_mean_us, own.rtt_max_us]
    };
    assert_eq!(with_steps(1.0), [Some(40_000); 4]);
    assert_eq!(with_steps(62.5), [None; 4]);
}

#[test]
fn a_side_that_is_shorter_than_the_steps_of_its_one_clock_is_null() {
    let sent = after_handshake([data(41.0, 0), ack(51.0, 1)]);
    let sides = |sent: &[Sighting]| {
        let own = record(&shifted(sent, B, -10.0));
        (own.server_rtt_us, own.client_rtt_us, own.rtt_min_us)
    };
    assert_eq!(sides(&sent), (Some(0), Some(40_000), Some(40_000)), "two clocks");
    let at_one_tap = Vec::from_iter(shifted(&sent, B, -10.0).iter().map(|own| own.at(A)));
    assert_eq!(sides(&at_one_tap), (None, Some(40_000), Some(40_000)));
    assert_eq!(record(&at_one_tap[..2]).server_rtt_us, None, "in a handshake");
}
