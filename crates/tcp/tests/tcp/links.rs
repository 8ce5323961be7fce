//! What is booked on the links between taps in series: loss, delay, and whether packets get through.

use crosstap_packet::{Side, TapId};
use crosstap_record::{Fate, Passage, Passages, Record};
use crosstap_tcp::{BookedDirection, Connection, Siblings};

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
    let (mut connections, mut booked_packets) = (Vec::<Connection>::new(), 0);
    let mut book_period = |(number, period): (usize, &Vec<Sighting>)| {
        let mut period = period.clone();
        period.sort_by_key(|sighting| sighting.segment.time_us);
        for Sighting { tap, segment } in &period {
            connections.place(*tap, segment, &RULES);
        }
        let mut bytes = Vec::new();
        connections[0].encode(&mut bytes);
        assert_eq!(Connection::decode(&mut &bytes[..], crosstap_tcp::STATE_VERSION).as_slice(), connections);
        let record = connections[0].record(&KEY, &RULES);
        let direction = if sender == Side::Low { record.c2s } else { record.s2c };
        let packets = direction.packets - std::mem::replace(&mut booked_packets, direction.packets);
        let open_after_us = if number == periods.len() { u64::MAX } else { connections[0].last_seen_us() };
        let counts_loss = direction.lost_between_taps.is_some();
        let passages =
            connections[0].passages(BookedDirection { sender, packets, counts_loss, open_after_us }, &RULES);
        connections[0].mark_booked(sender, &passages);
        passages
    };
    ((1..).zip(periods).map(&mut book_period).collect(), connections[0].record(&KEY, &RULES))
}

fn is_stopped(passage: &Passage) -> bool {
    matches!(passage.fate, Fate::Stopped { .. })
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
        let stopped: Vec<_> = booked[1].iter().filter(|passage| is_stopped(passage)).collect();
        let since_us = sent(1_050.0, 10).segment.time_us;
        let found: Vec<_> = stopped.iter().map(|at| ((at.up, at.down), at.lost, at.fate)).collect();
        assert_eq!(found, [(dead, 5, Fate::Stopped { since_us })]);
        assert!(booked[2].iter().all(|passage| matches!(passage.fate, Fate::Crossed { .. })));
        assert_eq!(booked.iter().flatten().map(|passage| passage.lost).sum::<i32>(), 17);
        let direction = record.c2s;
        let lost = (direction.lost_before_tap, direction.lost_between_taps, direction.lost_after_tap);
        assert_eq!((lost, direction.lost_between), ((Some(0), Some(17), Some(0)), Some(dead)));
    }
}

#[test]
fn a_retransmission_on_its_way_is_no_loss_until_it_fails_to_arrive() {
    let retransmission = through(sent(1_500.0, 10), &[C]);
    let before = [start(&[C]), through(sent(1_050.0, 10), &[C]), retransmission[..1].to_vec()].concat();
    for (rest, lost) in [(&retransmission[1..], 0), (&[], 1)] {
        let (booked, _) = book(Side::Low, &[before.clone(), rest.to_vec()]);
        assert_eq!([booked[0][0].lost, booked[1][0].lost], [0, lost]);
    }
}

#[test]
fn a_stall_shows_without_the_acknowledgements() {
    let one_way = |period: Vec<Sighting>| period.into_iter().filter(|sighting| sighting.tap != B).collect();
    let (booked, _) = book(Side::Low, &[one_way(start(&[C])), stall(&[])]);
    assert!(is_stopped(&booked[1][0]), "{booked:?}");
}

#[test]
fn a_link_that_carries_only_acknowledgements_stops_them_too() {
    let acks_through_c = |sighting: Sighting| through(sighting, if sighting.tap == B { &[C] } else { &[] });
    let before = start(&[]).into_iter().flat_map(acks_through_c).collect();
    let answers = stall(&[]).into_iter().zip(11..).map(|(sighting, count)| {
        let mut answer = ack(0.0, count.min(22)).id(count as u16);
        answer.segment.time_us = sighting.segment.time_us + 20_000;
        answer
    });
    let (booked, _) = book(Side::High, &[before, answers.chain(stall(&[])).collect()]);
    assert_eq!(
        booked[1].iter().map(|at| (at.up, at.down, is_stopped(at))).collect::<Vec<_>>(),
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
