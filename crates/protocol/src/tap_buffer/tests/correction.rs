//! Orders for the tap's clock.

use crosstap_clocks::{ClockOrder, Correction};
use crosstap_timing::SignedMicros;

use super::*;

fn second(number: u64) -> CaptureTime {
    CaptureTime::from_secs(number)
}

fn order(from_s: u64) -> ClockOrder {
    let correction = Correction::default().towards(SignedMicros::from_millis(100), second(from_s));
    ClockOrder { made: second(from_s - 2), correction, moves: Vec::new() }
}

/// What an agent that began at 10 s takes up at `now_s`, of an order that begins at 100 s.
fn taken_up(is_successor: bool, now_s: u64) -> Correction {
    let mut buffer = tap(true);
    is_successor.then(|| buffer.hold(1));
    buffer.push(Batch { to: second(10), ..Batch::default() }, SteadyTime::ZERO);
    for (node, from_s) in [(0, 100), (1, 50)] {
        buffer.handle_connected(node);
        buffer.hear(node, ToTap::ClockOrder(order(from_s)));
    }
    let taken = buffer.poll_correction(second(now_s)..second(now_s + 1)).unwrap();
    assert_eq!(buffer.poll_correction(second(now_s)..second(now_s + 1)), None);
    let moves = &buffer.queues[0].clock_moves;
    assert!(moves.iter().map(|(_, own)| own).eq(&taken.as_moves(taken.from - 16 * SECOND..taken.from)));
    taken
}

#[test]
fn the_latest_order_is_followed_to_the_microsecond_if_it_comes_in_time_or_to_a_successor() {
    assert_eq!([taken_up(false, 98), taken_up(true, 200)], [order(100).correction; 2]);
}

#[test]
fn an_order_that_comes_late_changes_no_stamp_that_may_have_been_taken() {
    assert_eq!(taken_up(false, 200), order(201).correction);
}
