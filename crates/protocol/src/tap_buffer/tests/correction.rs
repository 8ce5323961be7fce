//! Orders for the tap's clock.

use crosstap_clocks::{ClockOrder, Correction};
use crosstap_timing::{ClockMove, SignedMicros};

use super::takeovers::{may_take_over_after, running, successor, take_over, tally};
use super::*;
use crate::messages::{Predecessor, Tally};

fn second(number: u64) -> CaptureTime {
    CaptureTime::from_secs(number)
}

fn order(from_s: u64) -> ClockOrder {
    let correction = Correction::default().towards(SignedMicros::from_millis(100), second(from_s));
    ClockOrder { made: second(from_s - 2), correction, moves: Vec::new() }
}

/// What an agent that began at `began_s` takes up at `now_s`, of an order that begins at 100 s.
fn taken_up(began_s: u64, now_s: u64) -> Correction {
    let mut buffer = tap(true);
    buffer.push(Batch { to: second(began_s), ..Batch::default() }, SteadyTime::ZERO);
    for (node, from_s) in [(0, 100), (1, 50)] {
        buffer.handle_connected(node);
        buffer.hear(node, ToTap::ClockOrder(order(from_s)));
    }
    let taken = poll(&mut buffer, now_s).unwrap();
    assert_eq!(poll(&mut buffer, now_s), None);
    let moves = &buffer.queues[0].clock_moves;
    assert!(moves.iter().map(|(_, own)| own).eq(&taken.as_moves(CaptureTime::ZERO..taken.from)));
    taken
}

fn poll(buffer: &mut TapBuffer, now_s: u64) -> Option<Correction> {
    buffer.poll_correction(second(now_s)..second(now_s + 1))
}

#[test]
fn the_latest_order_is_followed_to_the_microsecond_if_it_comes_in_time_or_at_an_agents_start() {
    assert_eq!([taken_up(10, 98), taken_up(200, 200)], [order(100).correction; 2]);
}

#[test]
fn an_order_that_comes_late_changes_no_stamp_that_may_have_been_taken() {
    assert_eq!(taken_up(10, 200), order(201).correction);
}

/// It has captured the seconds from 200 to 260 in an outage. Returns the moves that go with the first of them.
fn moves_of_backlog(recalled: Correction, order: ClockOrder) -> Vec<(CaptureTime, ClockMove)> {
    let mut buffer = tap(true);
    buffer.hello.max_skew = SECOND;
    buffer.recall_correction(recalled);
    assert_eq!(poll(&mut buffer, 200), Some(recalled));
    (200..260).for_each(|second| push(&mut buffer, second));
    buffer.handle_connected(0);
    buffer.hear(0, ToTap::ClockOrder(order));
    buffer.hear(0, welcome(false));
    buffer.hear(0, ack(1, 200, Spans::default()));
    let of_first = |message| match message {
        ToNode::Data(data) => Some(data.parts[0].gaps.clock_moves.clone()),
        _ => None,
    };
    sent(&mut buffer, 0).into_iter().find_map(of_first).unwrap()
}

#[test]
fn a_backlog_is_in_doubt_from_its_first_part_on_unless_it_has_the_ordered_correction() {
    assert_eq!(moves_of_backlog(order(100).correction, order(100)), []);
    for order in [order(100), order(201)] {
        let moves = moves_of_backlog(Correction::default(), order);
        let covers = |(from, own): &(_, ClockMove)| {
            *from <= at(200) && own.span.start <= at(200) && own.span.end >= at(260)
        };
        assert!(moves.iter().any(|own| covers(own) && own.1.is_quick()), "{moves:?}");
    }
}

#[test]
fn a_move_reaches_as_far_back_as_the_shards_trail_and_counts_at_once() {
    let buffer = &mut tap(true);
    connect(buffer, 0);
    (50..98).for_each(|second| push(buffer, second));
    buffer.hear(0, ack(1, 60, Spans::default()));
    sent(buffer, 0);
    buffer.hear(0, ToTap::ClockOrder(order(100)));
    poll(buffer, 98);
    push(buffer, 98);
    let step = (at(44), ClockMove { span: at(44)..at(100), grace: Micros::ZERO });
    let tells = |message: &ToNode| matches!(message, ToNode::Data(data) if data.parts[0].gaps.clock_moves.contains(&step));
    assert!(sent(buffer, 0).iter().any(tells));
}

#[test]
fn a_recalled_correction_from_the_future_gives_way_and_one_beyond_max_skew_is_ignored() {
    for (max_skew, first) in [(SECOND, order(9000).correction), (Micros::ZERO, Correction::default())] {
        let buffer = &mut tap(true);
        buffer.hello.max_skew = max_skew;
        buffer.recall_correction(order(9000).correction);
        assert_eq!(poll(buffer, 10), Some(first));
        (10..20).for_each(|second| push(buffer, second));
        buffer.handle_connected(0);
        buffer.hear(0, ToTap::ClockOrder(ClockOrder::default()));
        poll(buffer, 20);
        assert_eq!(buffer.correction_to_leave().unwrap().at(second(10_000)), SignedMicros::ZERO);
    }
}

/// It has captured up to 100 s without the correction that it now hears of.
fn uncorrected_successor() -> TapBuffer {
    let mut buffer = successor();
    poll(&mut buffer, 14);
    (14..100).for_each(|second| push(&mut buffer, second));
    buffer.hear(0, ToTap::ClockOrder(order(5)));
    buffer
}

#[test]
fn a_successor_waits_until_the_shards_have_passed_the_time_in_which_it_had_another_correction() {
    let buffer = &mut uncorrected_successor();
    assert!(!may_take_over_after(buffer, 0, running(99)));
    assert_eq!(poll(buffer, 100).unwrap().slew().end.floor(SECOND), at(107));
    (100..110).for_each(|second| push(buffer, second));
    assert_eq!([99, 107, 108].map(|s| may_take_over_after(buffer, 0, running(s))), [false, false, true]);
    assert_eq!(take_over(buffer, welcome(true), 108), [0; 0]);
}

#[test]
fn it_is_a_gap_if_that_successor_has_nobody_to_wait_for() {
    let buffer = &mut uncorrected_successor();
    poll(buffer, 100);
    let gone = Predecessor { is_running: false, ..running(98) };
    assert_eq!([0, 1].map(|node| may_take_over_after(buffer, node, gone)), [false, true]);
    assert_eq!(take_over(buffer, welcome(true), 98), [98, 99]);
}

#[test]
fn a_successor_also_waits_while_its_predecessor_has_another_correction() {
    let buffer = &mut successor();
    buffer.hear(
        0,
        ToTap::Tallies(vec![
            Tally { taken: SignedMicros::from_millis(1), ..tally(12, 1, 0) },
            tally(13, 1, 0),
        ]),
    );
    assert_eq!([12, 13].map(|s| may_take_over_after(buffer, 0, running(s))), [false, true]);
}
