//! What is booked on the links between taps in series: loss, delay, and whether packets get through.

use crosstap_packet::{Side, TapId};
use crosstap_record::{Fate, Passage, Passages, Record};
use crosstap_tcp::{BookedDirection, Connection, Siblings};
use crosstap_timing::{CaptureTime, MILLISECOND};

use crate::script::*;

const D: TapId = 3;
const OFFSETS_MS: [f64; 4] = [0.0, -3.0, -200.0, 200.0];
const TIMEOUTS_MS: [f64; 5] = [300.0, 900.0, 2_100.0, 4_500.0, 9_300.0];

/// A packet at its first tap, and at each of `further` a millisecond after the one before.
fn through(first: Sighting, further: &[TapId]) -> Vec<Sighting> {
    let hops = further.iter().scan(first, |sighting, &tap| {
        *sighting = sighting.routed(tap, 1.0);
        Some(*sighting)
    });
    [first].into_iter().chain(hops).collect()
}

/// A handshake and ten acknowledged segments, until 1,000 ms. The client's packets go on through `further`.
fn start(further: &[TapId]) -> Vec<Sighting> {
    let exchanges = (0..10)
        .flat_map(|at| [sent(100.0 * f64::from(at) + 50.0, at), ack(100.0 * f64::from(at) + 70.0, at + 1)]);
    let hops = |sighting: Sighting| through(sighting, if sighting.tap == A { further } else { &[] });
    after_handshake(exchanges).into_iter().flat_map(hops).collect()
}

fn sent(ms: f64, index: u32) -> Sighting {
    data(ms, index).stamped(ms as u32, 0)
}

/// Twelve segments from 1,050 ms on, and the retransmissions of the first.
fn stall(further: &[TapId]) -> Vec<Sighting> {
    let flight = (10..22).map(|index| sent(1_040.0 + f64::from(index), index));
    flight
        .chain(TIMEOUTS_MS.map(|ms| sent(1_050.0 + ms, 10)))
        .flat_map(|sighting| through(sighting, further))
        .collect()
}

/// Books one direction after each of `periods`, with the state stored and read back in between.
fn book(sender: Side, periods: &[Vec<Sighting>]) -> (Vec<Passages>, Record) {
    let (mut connections, mut booked_packets, mut booked_loss) = (Vec::<Connection>::new(), 0, 0);
    let mut book_period = |(number, period): (usize, &Vec<Sighting>)| {
        let mut period = period.clone();
        period.sort_by_key(|sighting| sighting.segment.time);
        for Sighting { tap, segment } in &period {
            connections.place(*tap, segment, &RULES);
        }
        let mut bytes = Vec::new();
        connections[0].encode(&mut bytes);
        assert_eq!(Connection::decode(&mut &bytes[..], crosstap_tcp::STATE_VERSION).as_slice(), connections);
        let record = connections[0].record(&KEY, &RULES);
        let direction = if sender == Side::Low { record.c2s } else { record.s2c };
        let packets = direction.packets - std::mem::replace(&mut booked_packets, direction.packets);
        let open_after = if number == periods.len() { CaptureTime::MAX } else { connections[0].last_seen() };
        let counts_loss = direction.lost_between_taps.is_some();
        let lost = direction.lost_between_taps.unwrap_or(0);
        let new_loss = lost.saturating_sub(std::mem::replace(&mut booked_loss, lost));
        let passages = connections[0].passages(
            BookedDirection {
                sender,
                packets,
                counts_loss,
                new_loss,
                is_left_out: false,
                had_gap: &|_, _| false,
                is_behind: &|_, _| false,
                open_after,
                now: CaptureTime::MAX,
            },
            &RULES,
        );
        connections[0].mark_booked(sender, &passages);
        passages
    };
    ((1..).zip(periods).map(&mut book_period).collect(), connections[0].record(&KEY, &RULES))
}

#[test]
fn a_link_without_loss_is_not_named() {
    let direction = record(&start(&[C])).c2s;
    assert_eq!((direction.lost_between_taps, direction.lost_between), (Some(0), None));
}

#[test]
fn of_two_links_with_equal_loss_the_first_is_named_whenever_they_were_booked() {
    // Five at a time, since the last few losses of a flowing direction wait for the next booking.
    let lose = |ms: f64, first: u32, reached: &[TapId]| -> Vec<Sighting> {
        let flight =
            |ms: f64, taps| (0..5).flat_map(move |at| through(sent(ms + f64::from(at), first + at), taps));
        flight(ms, reached).chain(flight(ms + 800.0, &[C, D])).chain([ack(ms + 850.0, first + 5)]).collect()
    };
    let periods = [[start(&[C, D]), lose(1_050.0, 10, &[C])].concat(), lose(2_050.0, 15, &[])];
    for periods in [&periods[..], &[periods.concat()]] {
        let direction = book(Side::Low, periods).1.c2s;
        assert_eq!((direction.lost_between_taps, direction.lost_between), (Some(10), Some((A, C))));
    }
}

#[test]
fn each_of_two_links_has_its_own_packets_and_loss() {
    let lossy = [
        through(sent(1_050.0, 10), &[]),
        through(sent(1_051.0, 11), &[C]),
        through(sent(1_052.0, 12), &[C]),
        (10..13).flat_map(|index| through(sent(1_900.0 + f64::from(index), index), &[C, D])).collect(),
        vec![ack(1_950.0, 13)],
    ];
    for offset_ms in OFFSETS_MS {
        let all = shifted(&[start(&[C, D]), lossy.concat()].concat(), C, offset_ms);
        let (booked, record) = book(Side::Low, &[all]);
        let found: Vec<_> = booked[0].iter().map(|at| (at.up, at.down, at.packets, at.lost)).collect();
        assert_eq!(found, [(A, C, 18, 1), (C, D, 17, 2)], "{offset_ms}");
        assert_eq!((record.c2s.lost_between_taps, record.c2s.lost_between), (Some(3), Some((C, D))));
    }
}

#[test]
fn a_stall_is_put_on_the_link_that_caused_it_while_it_lasts_and_afterwards() {
    let recovery = (10..22).flat_map(|index| through(sent(19_000.0 + f64::from(index), index), &[C, D]));
    let recovery: Vec<_> = recovery.chain([ack(19_100.0, 22)]).collect();
    for (reached, dead) in [(&[][..], (A, C)), (&[C], (C, D))] {
        let (booked, record) = book(Side::Low, &[start(&[C, D]), stall(reached), recovery.clone()]);
        let stopped: Vec<_> = booked[1].iter().filter(|passage| passage.is_stopped()).collect();
        let since = sent(1_050.0, 10).segment.time;
        let found: Vec<_> = stopped.iter().map(|at| ((at.up, at.down), at.lost, at.fate)).collect();
        assert_eq!(found, [(dead, 5, Fate::Stopped { since })]);
        assert!(booked[2].iter().all(|passage| matches!(passage.fate, Fate::Crossed { .. })));
        assert_eq!(booked.iter().flatten().map(|passage| passage.lost).sum::<i32>(), 17);
        let direction = record.c2s;
        let lost = (direction.lost_before_tap, direction.lost_between_taps, direction.lost_after_tap);
        assert_eq!((lost, direction.lost_between), ((Some(0), Some(17), Some(0)), Some(dead)));
    }
}

#[test]
fn a_retransmission_on_its_way_is_no_loss_until_a_later_packet_arrives_without_it() {
    let retransmission = through(sent(1_500.0, 10), &[C]);
    let before = [start(&[C]), through(sent(1_050.0, 10), &[C]), retransmission[..1].to_vec()].concat();
    let later = through(sent(1_600.0, 11), &[C]);
    for (rest, lost) in [(&retransmission[1..], 0), (&[], 0), (&later, 1)] {
        let (booked, _) = book(Side::Low, &[before.clone(), rest.to_vec()]);
        assert_eq!([booked[0][0].lost, booked[1][0].lost], [0, lost]);
    }
}

#[test]
fn a_loss_that_leaves_no_hole_is_booked_while_its_connection_goes_on() {
    let repaired = [vec![sent(1_050.0, 10)], through(sent(1_500.0, 10), &[C]), vec![ack(1_520.0, 11)]];
    let before = [start(&[C]), repaired.concat()].concat();
    let lost =
        |periods: &[Vec<Sighting>]| Vec::from_iter(book(Side::Low, periods).0.iter().map(|own| own[0].lost));
    assert_eq!(lost(&[before.clone(), through(sent(2_000.0, 11), &[C])]), [1, 0]);
    // With a packet on the link at every booking, it waits for one period.
    let [first, second] = [11, 12].map(|index| through(sent(200.0 * f64::from(index), index), &[C]));
    assert_eq!(
        lost(&[[before, vec![first[0]]].concat(), vec![first[1], second[0]], vec![second[1]]]),
        [0, 1, 0]
    );
}

#[test]
fn a_stall_shows_without_the_acknowledgements() {
    let one_way = |period: Vec<Sighting>| period.into_iter().filter(|sighting| sighting.tap != B).collect();
    let (booked, _) = book(Side::Low, &[one_way(start(&[C])), stall(&[])]);
    assert!(booked[1][0].is_stopped(), "{booked:?}");
}

#[test]
fn a_link_that_carries_only_acknowledgements_stops_them_too() {
    let acks_through_c = |sighting: Sighting| through(sighting, if sighting.tap == B { &[C] } else { &[] });
    let before = start(&[]).into_iter().flat_map(acks_through_c).collect();
    let answers = stall(&[]).into_iter().zip(11..).map(|(sighting, count)| {
        let mut answer = ack(0.0, count.min(22)).id(count as u16);
        answer.segment.time = sighting.segment.time + 20 * MILLISECOND;
        answer
    });
    let (booked, _) = book(Side::High, &[before, answers.chain(stall(&[])).collect()]);
    assert_eq!(
        booked[1].iter().map(|at| (at.up, at.down, at.is_stopped())).collect::<Vec<_>>(),
        [(B, C, true)]
    );
}

#[test]
fn a_stall_behind_the_last_tap_is_on_no_link() {
    let (booked, record) = book(Side::Low, &[start(&[C]), stall(&[C])]);
    assert!(matches!(booked[1][..], [Passage { lost: 0, fate: Fate::Crossed { .. }, .. }]), "{booked:?}");
    assert_eq!(record.c2s.lost_after_tap, Some(5));
}

#[test]
fn data_that_arrives_without_the_second_tap_has_bypassed_it_even_if_it_stalls_later() {
    for count in [4, 30] {
        let exchange = |at: u32| [sent(300.0 * f64::from(at), at), ack(300.0 * f64::from(at) + 20.0, at + 1)];
        let last_ms = 300.0 * f64::from(10 + count);
        let retries = [0.0].into_iter().chain(TIMEOUTS_MS).map(|ms| sent(last_ms + ms, 10 + count));
        let rerouted = (10..10 + count).flat_map(exchange).chain(retries).collect();
        let (booked, record) = book(Side::Low, &[start(&[C]), rerouted]);
        assert!(matches!(booked[1][..], [Passage { lost: 0, fate: Fate::Bypassed, .. }]), "{booked:?}");
        assert_eq!((record.c2s.lost_between_taps, record.c2s.lost_after_tap), (Some(0), Some(5)));
    }
}

#[test]
fn a_rise_in_delay_is_on_its_link_whatever_the_clocks() {
    let slow = (10..40).flat_map(|index| through(sent(2_000.0 + f64::from(index), index), &[C, D]));
    let slow = shifted(&slow.collect::<Vec<_>>(), D, 50.0);
    for offset_ms in OFFSETS_MS {
        let periods = [start(&[C, D]), slow.clone()].map(|period| shifted(&period, C, offset_ms));
        let (booked, _) = book(Side::Low, &periods);
        let rise_us = |link: usize| booked[1][link].delay_us.unwrap() - booked[0][link].delay_us.unwrap();
        assert_eq!([rise_us(0), rise_us(1)], [0, 50_000], "{offset_ms}");
        assert_eq!(booked[0][0].delay_us, Some(1_000 + 1_000 * offset_ms as i32));
    }
}

/// Ten more acknowledged segments from `ms` on, of which the sixth first gets only as far as `lost_after`.
fn flow(ms: f64, first: u32, further: &[TapId], lost_after: Option<&[TapId]>) -> Vec<Sighting> {
    let exchange = |at: u32| {
        let (ms, index) = (ms + 700.0 * f64::from(at), first + at);
        let arrives = |ms, index| through(sent(ms, index), further);
        match (at, lost_after) {
            (5, Some(taps)) => [through(sent(ms, index), taps), arrives(ms + 1.0, index + 1)].concat(),
            (6, Some(_)) => [arrives(ms, index - 1), vec![ack(ms + 20.0, index + 1)]].concat(),
            _ => [arrives(ms, index), vec![ack(ms + 20.0, index + 1)]].concat(),
        }
    };
    (0..10).flat_map(exchange).collect()
}

/// Each link that was booked, with its loss.
fn losses(booked: &[Passages]) -> Vec<((TapId, TapId), i32)> {
    let mut losses = std::collections::BTreeMap::new();
    booked.iter().flatten().for_each(|at| *losses.entry((at.up, at.down)).or_default() += at.lost);
    losses.into_iter().collect()
}

#[test]
fn a_tap_that_replaces_another_is_not_its_neighbour_and_has_its_own_loss() {
    for offset_ms in OFFSETS_MS {
        // Too few packets follow for the old tap to be retired.
        let moved = [sent(1_500.0, 10), sent(1_510.0, 12), sent(1_800.0, 11)];
        let moved = moved.into_iter().flat_map(|sighting| through(sighting, &[D]));
        let moved: Vec<_> = moved.chain([sent(1_505.0, 11), ack(1_850.0, 13)]).collect();
        let (booked, record) = book(Side::Low, &[start(&[C]), shifted(&moved, D, offset_ms)]);
        assert_eq!(losses(&booked), [((A, C), 0), ((A, D), 1)], "{offset_ms}");
        assert_eq!((record.c2s.lost_between, record.c2s.lost_after_tap), (Some((A, D)), Some(0)));
    }
}

#[test]
fn each_of_three_routes_keeps_its_own_loss() {
    let periods = [
        [start(&[C]), flow(2_000.0, 10, &[C], Some(&[]))].concat(),
        flow(10_000.0, 20, &[D], Some(&[D])),
        flow(18_000.0, 30, &[C], Some(&[])),
    ];
    for offset_ms in OFFSETS_MS {
        let (booked, record) =
            book(Side::Low, &periods.each_ref().map(|period| shifted(period, D, offset_ms)));
        assert_eq!(losses(&booked), [((A, C), 2), ((A, D), 0)], "{offset_ms}");
        assert_eq!((record.c2s.lost_between_taps, record.c2s.lost_after_tap), (Some(2), Some(1)));
    }
}

#[test]
fn a_flight_that_is_retransmitted_over_a_backup_was_lost_on_the_dead_link() {
    let recovery = (10..22).flat_map(|index| through(sent(19_000.0 + f64::from(index), index), &[D]));
    let recovery = [recovery.chain([ack(19_100.0, 22)]).collect(), flow(20_000.0, 22, &[D], None)].concat();
    for offset_ms in OFFSETS_MS {
        let (booked, record) = book(Side::Low, &[start(&[C]), stall(&[]), shifted(&recovery, D, offset_ms)]);
        assert_eq!(losses(&booked), [((A, C), 17), ((A, D), 0)], "{offset_ms}");
        let old = booked[2].iter().find(|passage| passage.down == C).unwrap();
        let last_retry = stall(&[]).last().unwrap().segment.time;
        assert_eq!((old.fate, old.lost_earlier()), (Fate::Bypassed, Some(last_retry)));
        assert_eq!((record.c2s.retransmissions, record.c2s.lost_after_tap), (Some(17), Some(0)));
    }
}

#[test]
fn a_dead_link_keeps_its_loss_when_a_detour_with_more_hops_replaces_it() {
    let recovery = (10..22).flat_map(|index| through(sent(19_000.0 + f64::from(index), index), &[C]));
    let recovery = [recovery.chain([ack(19_100.0, 22)]).collect(), flow(20_000.0, 22, &[C], None)].concat();
    let detoured = |own: Sighting| own.with(|segment| segment.ttl -= if own.tap == C { 3 } else { 0 });
    for offset_ms in OFFSETS_MS {
        let recovery = Vec::from_iter(shifted(&recovery, C, offset_ms).into_iter().map(detoured));
        let (booked, record) = book(Side::Low, &[shifted(&start(&[C]), C, offset_ms), stall(&[]), recovery]);
        assert_eq!(losses(&booked), [((A, C), 17)], "{offset_ms}");
        assert!(matches!(booked[2][..], [Passage { fate: Fate::Crossed { .. }, .. }]), "{booked:?}");
        assert_eq!((record.c2s.lost_between, record.c2s.lost_after_tap), (Some((A, C)), Some(0)));
    }
}

#[test]
fn a_link_keeps_its_direction_while_a_lower_ttl_has_reached_only_its_first_tap() {
    let longer = Vec::from_iter(stall(&[]).into_iter().map(|own| own.with(|segment| segment.ttl -= 3)));
    let (booked, record) = book(Side::Low, &[start(&[C]), longer[..1].to_vec(), longer[1..].to_vec()]);
    assert_eq!((losses(&booked), record.c2s.lost_between), (vec![((A, C), 5)], Some((A, C))));
}

#[test]
fn retries_of_what_has_crossed_a_link_are_not_its_loss_once_the_route_has_left_it() {
    for further in [&[][..], &[D]] {
        let retries = TIMEOUTS_MS.into_iter().flat_map(|ms| through(sent(1_050.0 + ms, 10), further));
        let before = [start(&[C]), through(sent(1_050.0, 10), &[C])].concat();
        let (booked, record) = book(Side::Low, &[before, retries.collect()]);
        assert!(booked[1].iter().all(|at| at.up == A && at.lost == 0 && !at.is_stopped()), "{booked:?}");
        assert_eq!((record.c2s.lost_between_taps, record.c2s.lost_after_tap), (Some(0), Some(5)));
    }
}

#[test]
fn a_syn_that_is_lost_before_any_packet_has_crossed_names_no_link() {
    for offset_ms in OFFSETS_MS {
        let lost = handshake()[0].later(-1_000.0);
        let all = [vec![lost], start(&[C]), flow(2_000.0, 10, &[C], Some(&[]))].concat();
        let (booked, record) = book(Side::Low, &[shifted(&all, C, offset_ms)]);
        assert_eq!(losses(&booked), [((A, C), 1)], "{offset_ms}");
        assert_eq!((record.c2s.lost_between_taps, record.c2s.lost_after_tap), (Some(2), Some(0)));
    }
}

/// With A and C in both directions, C nearer the server.
fn both_ways(client_side: Vec<Sighting>, ttl_change: i8) -> Vec<Sighting> {
    let change = |sighting: Sighting| {
        sighting.with(|segment| segment.ttl = (segment.ttl + 1).wrapping_add_signed(ttl_change))
    };
    let sightings = client_side.into_iter().flat_map(|sighting| match sighting.tap {
        B => vec![sighting.at(C), change(sighting.routed(A, 1.0))],
        C => vec![change(sighting)],
        _ => vec![sighting],
    });
    sightings.collect()
}

#[test]
fn round_trips_order_two_taps_whatever_their_ttls_and_clocks() {
    for (ttl_change, offset_ms) in [-1, 0, 4].into_iter().flat_map(|ttl| OFFSETS_MS.map(|ms| (ttl, ms))) {
        for (lost_after, lost) in [(None, 0), (Some(&[][..]), 1)] {
            let all = both_ways([start(&[C]), flow(2_000.0, 10, &[C], lost_after)].concat(), ttl_change);
            let (booked, _) = book(Side::Low, &[shifted(&all, C, offset_ms)]);
            assert_eq!(losses(&booked), [((A, C), lost)], "{ttl_change} {offset_ms}");
            assert!(!booked[0][0].is_guessed);
        }
    }
}

#[test]
fn what_a_proxy_between_two_taps_retransmits_is_not_lost_on_the_opposite_link() {
    let resent = sent(5_700.0, 15).routed(C, 0.0);
    let all = both_ways([start(&[C]), flow(2_000.0, 10, &[C], None), vec![resent]].concat(), 0);
    assert_eq!(losses(&book(Side::Low, &[all]).0), [((A, C), 0)]);
}

#[test]
fn a_tap_whose_late_clock_shows_the_first_syn_after_a_loss_does_not_count_that_loss_again() {
    let lossy = [through(sent(50.0, 0), &[C]), through(sent(90.0, 0), &[C, D]), vec![ack(110.0, 1)]];
    let opening =
        handshake().into_iter().flat_map(|own| through(own, if own.tap == A { &[C, D] } else { &[] }));
    let (booked, record) =
        book(Side::Low, &[shifted(&opening.chain(lossy.concat()).collect::<Vec<_>>(), C, 200.0)]);
    assert_eq!((losses(&booked), record.c2s.lost_between_taps), (vec![((A, C), 0), ((C, D), 1)], Some(1)));
}

#[test]
fn a_quick_second_syn_that_both_taps_show_is_no_loss_between_them() {
    for offset_ms in OFFSETS_MS {
        let all = [through(handshake()[0].later(-100.0).id(9), &[C]), start(&[C])].concat();
        assert_eq!(record(&shifted(&all, C, offset_ms)).c2s.lost_between_taps, Some(0), "{offset_ms}");
    }
}

#[test]
fn sprayed_taps_that_a_quick_retry_makes_seem_in_series_have_no_loss_between_them() {
    // The third SYN looks like the second's copy.
    let syn = handshake()[0];
    let opening = [vec![syn.later(-1_000.0), syn.later(1.0).at(C)], handshake()].concat();
    for (segments, retries) in [(4, 0), (400, 5)] {
        let sprayed = (0..segments).map(|at| sent(50.0 + f64::from(at), at).at([A, C][at as usize % 2]));
        let retries = (0..retries).map(|at| sent(900.0 + f64::from(at), segments - 10 + 2 * at));
        let all = sprayed.chain(retries).chain([ack(950.0, segments)]).chain(opening.clone());
        let direction = record(&all.collect::<Vec<_>>()).c2s;
        assert_eq!(direction.lost_between_taps.unwrap_or(0), 0, "{direction:?}");
    }
}

#[test]
fn a_probe_that_the_link_loses_gives_no_delay_although_the_later_tap_has_the_earlier_clock() {
    let resent = through(sent(1_750.0, 10), &[C]);
    let all = [start(&[C]), vec![sent(1_500.0, 10)], resent, vec![ack(1_770.0, 11)]].concat();
    for offset_ms in OFFSETS_MS {
        let (passages, _) = book(Side::Low, &[shifted(&all, C, offset_ms)]);
        assert_eq!(passages[0][0].delay_us, Some(1_000 + 1_000 * offset_ms as i32));
    }
}

#[test]
fn a_retransmission_that_a_fast_tap_joins_with_is_no_repeat_at_the_slow_one() {
    let flight = (0..20).filter(|&index| index != 9).map(|index| sent(f64::from(index), index));
    let later = [sent(42.0, 9)].into_iter().chain((20..40).map(|index| sent(45.0 + f64::from(index), index)));
    let all = Vec::from_iter(flight.chain(later.flat_map(|own| through(own, &[C]))));
    let c2s = record(&shifted(&all, C, -41.5)).c2s;
    assert_eq!((c2s.bytes, c2s.lost_between_taps), (4_000, Some(0)));
}

#[test]
fn the_segments_that_a_fast_tap_shows_before_the_other_begins_have_crossed_the_link() {
    for offset_ms in [0.0, -400.0, 400.0] {
        let (passages, _) = book(Side::Low, &[shifted(&start(&[C]), C, offset_ms)]);
        assert_eq!(passages[0][0].segments, 10, "{offset_ms}");
    }
}

#[test]
fn no_link_skips_a_tap_wherever_a_booking_falls_in_a_connections_start() {
    let neighbours = [[(A, C), (C, D)], [(D, C), (C, A)]];
    for hops_ms in [[0.02, 10.0], [10.0, 0.02], [1.0, 1.0]] {
        let along_route = |packet: Sighting| {
            let ([first, middle, last], [near, far]) = match packet.segment.sender {
                Side::Low => ([A, C, D], hops_ms),
                Side::High => ([D, C, A], [hops_ms[1], hops_ms[0]]),
            };
            [packet.at(first), packet.routed(middle, near), packet.routed(middle, near).routed(last, far)]
        };
        let opening = [client(0.0, "S", 999, 0, 0), server(15.0, "SA", 4_999, 1_000, 0)];
        let sent = opening.into_iter().chain([data(40.0, 0), data(40.01, 1), ack(55.0, 2), data(80.0, 2)]);
        let mut all = Vec::from_iter(dressed(sent.collect(), Headers::Ids).into_iter().flat_map(along_route));
        all.sort_by_key(|sighting| sighting.segment.time);
        for (line, sender) in (1..all.len()).flat_map(|line| [(line, Side::Low), (line, Side::High)]) {
            let (booked, _) = book(sender, &[all[..line].to_vec(), all[line..].to_vec()]);
            let links = Vec::from_iter(losses(&booked).into_iter().map(|(link, _)| link));
            let expected = neighbours[sender as usize];
            assert!(
                links.len() == 2 && expected.iter().all(|link| links.contains(link)),
                "{line}: {links:?}"
            );
        }
    }
}

#[test]
fn no_link_is_sure_that_skips_a_tap_whose_stamps_cross_the_next_in_a_handshake() {
    let along_route = |packet: Sighting| {
        let [first, last] = if packet.segment.sender == Side::Low { [A, D] } else { [D, A] };
        [packet.at(first), packet.routed(C, 3.0), packet.routed(C, 1.0).routed(last, 1.0)]
    };
    let sent =
        vec![client(0.0, "S", 999, 0, 0), server(15.0, "SA", 4_999, 1_000, 0), data(40.0, 0), ack(55.0, 1)];
    let mut all = Vec::from_iter(dressed(sent, Headers::Ids).into_iter().flat_map(along_route));
    all.sort_by_key(|sighting| sighting.segment.time);
    for (line, sender) in (1..all.len()).flat_map(|line| [(line, Side::Low), (line, Side::High)]) {
        let booked = book(sender, &[all[..line].to_vec(), all[line..].to_vec()]).0;
        let sure = Vec::from_iter(booked.iter().flatten().filter(|own| !own.is_unsure));
        assert!(sure.iter().all(|own| own.up == C || own.down == C), "a link skips a tap: {sure:?}");
        assert!(sure.len() >= 2, "{line}: {booked:?}");
    }
}

#[test]
fn the_loss_of_a_link_to_a_sampled_mirror_is_unknown() {
    let all = [start(&[C]), flow(2_000.0, 10, &[C], Some(&[]))].concat();
    let is_skipped =
        |own: &Sighting| own.tap == C && (100.0..1_000.0).contains(&own.ms()) && own.ms() % 300.0 < 200.0;
    let sampled = Vec::from_iter(all.iter().copied().filter(|own| !is_skipped(own)));
    for (shown, expected) in [(all, (1, 0)), (sampled, (0, 1))] {
        let passage = book(Side::Low, &[shown]).0[0][0];
        assert_eq!((passage.lost, passage.maybe_lost), expected);
    }
}

#[test]
fn a_needless_retransmission_that_is_on_the_new_link_as_the_old_one_is_retired_is_no_loss() {
    let moved = (10..20).flat_map(|at| {
        let ms = 1_000.0 + 5.0 * f64::from(at);
        through(sent(ms, at), &[D]).into_iter().chain([ack(ms + 3.0, at + 1)])
    });
    let late = [sent(4_000.0, 19), sent(4_000.2, 20)].into_iter().flat_map(|own| through(own, &[D]));
    let all = start(&[C]).into_iter().chain(moved).chain(late).chain([ack(4_010.0, 21)]).collect();
    let direction = book(Side::Low, &[all]).1.c2s;
    assert_eq!((direction.retransmissions, direction.lost_between_taps), (Some(1), Some(0)));
}

#[test]
fn a_needless_retransmission_that_takes_a_new_route_while_its_original_queues_on_the_old_is_no_loss() {
    let original = sent(1_050.0, 10);
    let rerouted = [sent(1_130.0, 10), sent(1_131.0, 11)].map(|own| [own, own.routed(D, 4.0)]);
    let all = [start(&[C]), vec![original, original.routed(C, 82.0), ack(1_140.0, 12)], rerouted.concat()];
    let direction = book(Side::Low, &[all.concat()]).1.c2s;
    assert_eq!((direction.retransmissions, direction.lost_between_taps), (Some(1), Some(0)));
}
