//! Running clocks that are true, off, set right, drifting or lied about.

use crosstap_clocks::{KeyPast, KeySampler, Steering};
use crosstap_packet::{Flags, FlowKey, Marks, Segment, Side, TapId};
use crosstap_timing::{ClockMove, Micros, SECOND};

use crate::traffic::*;

/// Five new connections a second.
fn short(routes: Routes) -> impl Fn(u64) -> Vec<Talk> {
    move |second| (0..5).map(|at| talk(1000 + 5 * second as u16 + at, second, routes, [8000, 8000])).collect()
}

/// Three connections that go on and on.
fn long(second: u64) -> Vec<Talk> {
    (0..3).map(|port| talk(port, second, SPLIT, [8000, 3000])).collect()
}

fn only(bad: TapId, error_us: impl Fn(i64) -> i64) -> impl Fn(TapId, i64) -> i64 {
    move |tap, time_us| if tap == bad { error_us(time_us) } else { 0 }
}

/// How far the orders say that any clock has moved in these seconds.
fn moved(outcome: &Outcome, seconds: std::ops::Range<u64>) -> Micros {
    let time = START + seconds.start * SECOND..START + seconds.end * SECOND;
    outcome.orders.iter().flat_map(|order| &order.moves).filter_map(|own| own.within(&time)).sum()
}

#[test]
fn true_clocks_get_no_order() {
    for routes in [SERIES, SPLIT] {
        let outcome = run(120, |second| [short(routes)(second), long(second)].concat(), |_, _| 0);
        assert_eq!(outcome.orders, <[_; 3]>::default());
        let offset = outcome.findings[1].offset.unwrap();
        assert!(Some(offset.ahead.unsigned_abs()) <= offset.error);
    }
}

#[test]
fn the_one_wrong_clock_of_three_is_corrected_and_named() {
    for (bad, error_us) in (0..3).flat_map(|bad| [1000, -20_000, 200_000].map(|us| (bad, us))) {
        let outcome = run(60, short(SERIES), only(bad, |_| error_us));
        let expected_us = [0, 1, 2].map(|tap| if tap == bad { error_us } else { 0 });
        assert_eq!(outcome.targets_us(), expected_us);
        let offsets_us = outcome.findings.iter().map(|own| own.offset.unwrap().ahead.as_micros());
        assert!(
            offsets_us.zip(expected_us).all(|(found, us)| found.abs_diff(us) <= 100),
            "{:?}",
            outcome.findings
        );
    }
}

#[test]
fn the_correction_of_a_clock_that_stands_still_is_not_taken_for_its_move() {
    let outcome = run(60, short(SERIES), only(2, |_| -200_000));
    assert_eq!(outcome.targets_us(), [0, 0, -200_000]);
    assert_eq!(moved(&outcome, 0..60), Micros::ZERO);
}

#[test]
fn a_tap_whose_stamps_scatter_moves_no_sound_clock() {
    let scatter_us = |time_us: i64| time_us.wrapping_mul(0x9e37_79b9_7f4a_7c15_u64 as i64) >> 54;
    assert_eq!(run(120, short(SERIES), only(1, scatter_us)).orders, <[_; 3]>::default());
}

#[test]
fn answers_alone_correct_a_clock_but_not_within_their_own_delay() {
    assert!(run(40, short(SPLIT), only(1, |_| 50_000)).targets_us()[1].abs_diff(50_000) < 100);
    assert_eq!(run(40, short(SPLIT), only(1, |_| 5000)).targets_us(), [0; 3]);
}

#[test]
fn no_clock_is_moved_by_more_than_max_skew_or_by_a_few_connections() {
    assert_eq!(run(60, short(SERIES), only(2, |_| 350_000)).targets_us(), [0, 0, 250_000]);
    assert_eq!(run(60, long, only(1, |_| 50_000)).targets_us(), [0; 3]);
}

#[test]
fn a_clock_that_is_set_right_loses_its_correction() {
    for routes in [SERIES, SPLIT] {
        let error_us = only(1, |time_us| if time_us < 40_000_000 { -100_000 } else { 0 });
        assert_ne!(run(40, short(routes), &error_us).targets_us(), [0; 3]);
        assert_eq!(run(100, short(routes), &error_us).targets_us(), [0; 3]);
    }
}

#[test]
fn hosts_that_acknowledge_before_the_data_move_no_clock_beside_honest_ones() {
    let forged = |second, count| {
        (0..count).map(move |at| talk(20_000 + 9 * second as u16 + at, second, SPLIT, [-90_000, 8000]))
    };
    for count in [1, 9] {
        let outcome = run(60, |second| forged(second, count).chain(short(SPLIT)(second)).collect(), |_, _| 0);
        assert_eq!(outcome.targets_us(), [0; 3]);
    }
}

#[test]
fn a_few_clients_with_many_connections_correct_a_clock_and_undo_that() {
    for (clients, routes) in (2..10).flat_map(|clients| [(clients, SERIES), (clients, SPLIT)]) {
        let error_us = only(1, |time_us| if time_us < 40_000_000 { 100_000 } else { 0 });
        let after =
            |seconds| run_with_clients(seconds, short(routes), |own| own % clients, &error_us).targets_us();
        assert!(after(40)[1].abs_diff(100_000) < 100, "{clients}: {:?}", after(40));
        assert_eq!(after(100), [0; 3], "{clients}");
    }
}

#[test]
#[should_panic(expected = "a true clock is moved")]
fn two_clients_move_no_clock_of_taps_that_share_no_others() {
    let forged = |second| {
        (0..9).map(|at| talk(20_000 + 9 * second as u16 + at, second, SPLIT, [-90_000, 110_000])).collect()
    };
    assert_eq!(
        run_with_clients(60, forged, |own| own % 2, |_, _| 0).targets_us(),
        [0; 3],
        "a true clock is moved"
    );
}

#[test]
fn one_client_with_many_connections_moves_no_clock_alone_or_beside_a_few() {
    let cases = (0..10).flat_map(|others| [(others, SERIES), (others, SPLIT)]);
    // No offset fits the first forgery, and one fits the second.
    for ((others, routes), back_us) in cases.flat_map(|case| [(case, 8000), (case, 110_000)]) {
        let talks = |second| {
            let forged =
                (0..9).map(|at| talk(20_000 + 9 * second as u16 + at, second, SPLIT, [-90_000, back_us]));
            forged.chain(short(routes)(second).into_iter().filter(|_| others > 0)).collect()
        };
        let client_of = |own| if own >= 20_000 { 100 } else { own % others };
        assert_eq!(run_with_clients(60, talks, client_of, |_, _| 0).targets_us(), [0; 3], "{others}");
    }
}

#[test]
fn a_drift_is_told_to_connections_that_last_long_enough_to_suffer() {
    for ppm in [20, -50, 300] {
        let outcome = run(300, long, only(1, |time_us| time_us * ppm / 1_000_000));
        assert!(moved(&outcome, 100..295) >= ClockMove::HARMLESS, "{ppm}");
        assert!((260..295).all(|second| moved(&outcome, second..second + 1) < ClockMove::HARMLESS), "{ppm}");
    }
}

#[test]
fn a_slew_or_a_small_step_is_told_before_its_connections_have_closed() {
    let errors_us: [fn(i64) -> i64; 2] = [
        |time_us| (time_us - 200_000_000).clamp(0, 5_000_000) / 1000,
        |time_us| if time_us < 203_000_000 { 0 } else { -3000 },
    ];
    for error_us in errors_us {
        for outcome in [run(214, long, only(1, error_us)), run(214, short(SERIES), only(1, error_us))] {
            assert!(moved(&outcome, 201..204) >= ClockMove::HARMLESS, "{:?}", outcome.orders);
            assert_eq!(moved(&outcome, 0..190), Micros::ZERO);
        }
    }
}

#[test]
fn a_clock_that_comes_back_within_two_seconds_has_moved_in_that_time() {
    for (bad, error_us, start_us) in [(0, -5000, 60_000_000), (1, 5000, 61_000_000), (2, 20_000, 61_250_000)]
    {
        let away =
            move |time_us| if (start_us..start_us + 2_000_000).contains(&time_us) { error_us } else { 0 };
        let outcome = run(70, short(SERIES), only(bad, away));
        let moves = &outcome.orders[usize::from(bad)].moves;
        for time_us in [start_us, start_us + 1_999_999] {
            let time = START + Micros::from_micros(time_us.cast_unsigned());
            assert!(moves.iter().any(|own| own.is_quick() && own.span.contains(&time)), "{bad}: {moves:?}");
        }
        assert_eq!((outcome.targets_us(), moved(&outcome, 0..55)), ([0; 3], Micros::ZERO));
    }
}

#[test]
fn a_path_that_grows_longer_is_no_move() {
    let longer = |second| {
        (0..3)
            .map(|port| talk(port, second, SPLIT, [if second < 60 { 8000 } else { 20_000 }, 3000]))
            .collect()
    };
    assert_eq!(run(120, longer, |_, _| 0).orders, <[_; 3]>::default());
}

#[test]
fn a_firewall_that_raises_the_ttl_on_a_one_way_link_moves_no_clock() {
    const ONE_WAY: Routes = [&[0], &[2, 1]];
    let raised = |second| {
        let mut talks = short(ONE_WAY)(second);
        let behind = talks.iter_mut().flat_map(|(_, all)| all).filter(|(tap, _)| *tap == 1);
        behind.for_each(|(_, segment)| segment.ttl = 254);
        talks
    };
    assert_eq!(run(40, raised, |_, _| 0).targets_us(), [0; 3]);
    assert_ne!(run(40, short(ONE_WAY), only(1, |_| -200_000)).targets_us(), [0; 3]);
}

#[test]
fn a_syn_proxy_that_answers_before_it_replays_the_syn_moves_no_clock() {
    // Tap 0 shows what the client gets, and tap 1 what the server gets.
    let proxied = |second: u64, at: u16| {
        let seen = |tap, ms, sender, flags, seq, ack| {
            let time = START + second * SECOND + Micros::from_millis(ms);
            (tap, Segment { time, sender, flags, seq, ack, ip_id: 1 + ms as u16, ..Segment::default() })
        };
        let sightings = vec![
            seen(0, 0, Side::High, Flags::SYN | Flags::ACK, 7000, 101),
            seen(0, 10, Side::Low, Flags::ACK, 101, 7001),
            seen(1, 20, Side::Low, Flags::SYN, 100, 0),
            seen(1, 30, Side::Low, Flags::ACK, 101, 900_001),
        ];
        (1000 + 5 * second as u16 + at, sightings)
    };
    let outcome = run(40, |second| (0..5).map(|at| proxied(second, at)).collect(), |_, _| 0);
    assert_eq!(outcome.targets_us(), [0; 3]);
}

/// Connections pass taps 0 and 1 throughout, and tap 2 with each of them until these seconds.
fn until(ends_s: [u64; 2]) -> impl Fn(u64) -> Vec<Talk> {
    const ROUTES: [Routes; 3] = [[&[0, 1], &[1, 0]], [&[0, 2], &[2, 0]], [&[1, 2], &[2, 1]]];
    move |second| {
        let used = (0..3u16).filter(|&route| route == 0 || second < ends_s[usize::from(route) - 1]);
        let of_route = |route: u16| {
            let talks = short(ROUTES[usize::from(route)])(second).into_iter();
            talks.map(move |(number, all)| (number + 10_000 * route, all))
        };
        used.flat_map(of_route).collect()
    }
}

#[test]
fn an_idle_route_neither_vouches_for_a_clock_nor_keeps_its_correction() {
    let goes_wrong = only(1, |time_us| if time_us < 40_000_000 { 0 } else { -80_000 });
    assert_eq!(run(80, until([80, 20]), goes_wrong).targets_us(), [0, -80_000, 0]);
    let set_right = only(1, |time_us| if time_us < 40_000_000 { -80_000 } else { 0 });
    assert_eq!(run(80, until([80, 20]), set_right).targets_us(), [0; 3]);
    assert_eq!(run(700, until([20, 20]), only(2, |_| 80_000)).targets_us(), [0, 0, 80_000]);
}

#[test]
fn one_client_among_many_makes_no_round_trip_null() {
    let talks = |second| {
        let lead_us = if second < 60 { 0 } else { 50_000 };
        [short(SPLIT)(second), vec![talk(0, second, SPLIT, [8000 - lead_us, 8000 + lead_us])]].concat()
    };
    assert_eq!(run(120, talks, |_, _| 0).orders, <[_; 3]>::default());
}

#[test]
fn what_is_known_of_series_is_forgotten_although_taps_match_only_by_timestamps() {
    let stamped = |tap, ms, sender, ts_val, ts_ecr| {
        let (time, marks) = (START + Micros::from_millis(ms), Marks::TIMESTAMPS);
        (
            tap,
            Segment {
                time,
                sender,
                ts_val,
                ts_ecr,
                marks,
                flags: Flags::ACK,
                seq: 1000 + ts_val,
                ..Segment::default()
            },
        )
    };
    let (mut sampler, mut steering) = (KeySampler::default(), Steering::default());
    let [client, server] = ["10.0.0.1:1024", "10.1.0.0:80"].map(|end| end.parse().unwrap());
    let past = || KeyPast::Established { client: Side::Low, next_seq: [0; 2] };
    let packets = [stamped(0, 0, Side::Low, 7, 1), stamped(1, 8, Side::High, 9, 7)];
    sampler.begin_step(1);
    sampler.add(&FlowKey::of(client, server).unwrap().0, past, packets.into_iter());
    let evidence = sampler.take_evidence();
    assert!(evidence.precedences.is_empty());
    steering.add(evidence, &[Default::default(); 2]);
    assert_eq!(steering.newest(), START, "it forgets by this time");
}

#[test]
#[should_panic(expected = "the step is not noticed")]
fn a_step_within_the_delay_between_two_taps_is_noticed_by_short_connections() {
    let outcome = run(100, short(SPLIT), only(1, |time_us| if time_us < 60_000_000 { 0 } else { 3000 }));
    assert!(moved(&outcome, 55..65) >= ClockMove::HARMLESS, "the step is not noticed");
}

#[test]
#[should_panic(expected = "the clock stays wrong")]
fn a_clock_is_corrected_that_shares_only_one_direction_with_its_neighbour() {
    let outcome = run(40, short([&[0], &[2, 1]]), only(1, |_| -5000));
    assert_ne!(outcome.targets_us(), [0; 3], "the clock stays wrong");
}
