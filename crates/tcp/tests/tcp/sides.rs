//! Each side's round trip is that from the tap nearest its end.

use crosstap_packet::{Flags, Side, TapId};
use crosstap_record::Record;

use crate::script::*;

const D: TapId = 3;
/// The client and the server are so far from their nearest taps, there and back.
const SIDES_US: (Option<i32>, Option<i32>) = (Some(10_000), Some(1_000));

/// A handshake and three requests with their replies, across a backbone of 10 ms.
struct Exchange {
    /// The taps of each direction, evenly spread over the backbone.
    routes: [&'static [TapId]; 2],
    stack: Stack,
    /// What the backbone's queue adds, from the second request on.
    queue_ms: f64,
}

impl Exchange {
    fn all(routes: [&'static [TapId]; 2]) -> impl Iterator<Item = Exchange> {
        let with_stack = move |stack| [0.0, 25.0].map(|queue_ms| Exchange { routes, stack, queue_ms });
        Stack::ALL.into_iter().flat_map(with_stack)
    }

    fn sightings(&self) -> Vec<Sighting> {
        let (mut seen, mut ids, mut stamps) = (Vec::new(), [100, 7_000], [0; 2]);
        // Returns when the answer passes the first tap of the way back.
        let mut send = |packet: Sighting, queue_ms: f64| {
            let side = packet.segment.sender as usize;
            (ids[side], stamps[side]) = (ids[side] + 1, 1_000 + packet.ms() as u32);
            let (packet, route) =
                (self.stack.dress(packet, ids[side], [stamps[side], stamps[1 - side]]), self.routes[side]);
            let hop_ms = (10.0 + queue_ms) / (route.len() - 1) as f64;
            let at = |(&tap, hops): (&TapId, u8)| {
                packet.at(tap).later(hop_ms * f64::from(hops)).with(|own| own.ttl -= hops)
            };
            seen.extend(route.iter().zip(0..).map(at));
            packet.ms() + 10.0 + queue_ms + [1.0, 10.0][side]
        };
        let ms = send(client(0.0, "S", 999, 0, 0), 0.0);
        let ms = send(server(ms, "SA", 4_999, 1_000, 0), 0.0);
        send(client(ms, "A", 1_000, 5_000, 0), 0.0);
        for round in 0..3 {
            let (seq, ack) = (1_000 + 100 * round, 5_000 + 100 * round);
            let queue_ms = if round == 0 { 0.0 } else { self.queue_ms };
            let ms = send(client(100.0 + 900.0 * f64::from(round), "A", seq, ack, 100), queue_ms);
            send(server(ms, "A", ack, seq + 100, 0), queue_ms);
            let ms = send(server(ms + 3.0, "A", ack, seq + 100, 100), queue_ms);
            send(client(ms, "A", seq + 100, ack + 100, 0), queue_ms);
        }
        seen
    }
}

fn sides(record: &Record) -> (Option<i32>, Option<i32>) {
    (record.client_rtt_us, record.server_rtt_us)
}

#[test]
fn the_way_between_taps_in_series_belongs_to_neither_side() {
    for routes in [[&[A, B][..], &[B, A]], [&[A, C, B], &[B, C, A]], [&[A, C, B], &[B, D, A]]] {
        for exchange in Exchange::all(routes) {
            for offset_ms in [0.0, 3.0, -3.0] {
                let own = record(&shifted(&exchange.sightings(), B, offset_ms));
                assert_eq!(
                    (sides(&own), own.rtt_min_us, own.rtt_taps, own.rtt_mixes_clocks),
                    (SIDES_US, Some(31_000), Some((A, B)), Some(false)),
                    "{routes:?} {:?} {} {offset_ms}",
                    exchange.stack,
                    exchange.queue_ms
                );
            }
        }
    }
}

#[test]
fn an_attempts_side_is_that_of_its_last_tap() {
    for (routes, sightings) in [([&[A, B][..], &[B, A]], 4), ([&[A, C, B], &[B, C, A]], 6)] {
        for exchange in Exchange::all(routes) {
            let own = record(&exchange.sightings()[..sightings]);
            assert_eq!((own.server_rtt_us, own.rtt_mixes_clocks), (SIDES_US.1, Some(false)));
        }
    }
}

#[test]
fn a_side_with_a_tap_for_each_direction_has_their_clocks_offset() {
    for exchange in Exchange::all([&[A, B], &[C, A]]) {
        let own = record(&shifted(&exchange.sightings(), C, 2.0));
        assert_eq!(sides(&own), (Some(10_000), Some(3_000)));
        assert_eq!((own.rtt_taps, own.rtt_mixes_clocks), (Some((A, C)), Some(true)));
    }
}

#[test]
fn a_connection_that_is_picked_up_midway_has_the_same_sides() {
    for exchange in Exchange::all([&[A, B], &[B, A]]) {
        let own = record(&exchange.sightings()[6..]);
        assert_eq!(sides(&own), SIDES_US, "{:?} {}", exchange.stack, exchange.queue_ms);
    }
}

#[test]
fn a_server_that_sends_only_its_syn_ack_leaves_the_clients_side_right() {
    for exchange in Exchange::all([&[A, B], &[B, A]]) {
        assert_eq!(sides(&record(&exchange.sightings()[..6])), SIDES_US);
    }
}

#[test]
fn a_first_try_that_was_lost_between_the_taps_leaves_the_round_trip_timed() {
    for exchange in Exchange::all([&[A, B], &[B, A]]) {
        for (offset_ms, sender) in
            [0.0, 3.0, -3.0, 30.0, -30.0].into_iter().flat_map(|ms| [(ms, Side::Low), (ms, Side::High)])
        {
            let seen = exchange.sightings();
            let is_first_try =
                |own: &Sighting| own.segment.flags.any(Flags::SYN) && own.segment.sender == sender;
            let (before, after) = seen.split_at(seen.iter().position(is_first_try).unwrap());
            let earlier = |own: &Sighting| {
                own.later(-1_000.0).with(|own| {
                    (own.ip_id, own.ts_val) = (own.ip_id.saturating_sub(1), own.ts_val.saturating_sub(999));
                })
            };
            let sent =
                Vec::from_iter(before.iter().chain(&after[..1]).map(earlier).chain(after.iter().copied()));
            let own = record(&shifted(&sent, B, offset_ms));
            let case = (exchange.stack, exchange.queue_ms, offset_ms, sender);
            assert_eq!(own.rtt_min_us, Some(31_000), "{case:?}");
            assert!(sides(&own) == SIDES_US || offset_ms.abs() > 10.0, "{case:?}: {own:?}");
        }
    }
}

#[test]
fn a_side_is_read_at_its_answers_first_tap_although_its_segment_goes_on_to_another() {
    for exchange in Exchange::all([&[C, B], &[B, C, A]]) {
        // The client's packets bypass A, and the backbone's first half with it.
        let own = record(&exchange.sightings());
        assert_eq!((own.client_rtt_us, own.rtt_mixes_clocks), (Some(15_000), Some(false)));
    }
}

#[test]
fn a_side_is_null_if_the_last_tap_showed_only_its_slow_samples() {
    for exchange in Exchange::all([&[A, B], &[B, A]]) {
        let mut seen = exchange.sightings();
        // Of the server's segments, A shows only the last, which the client acknowledges after 100 ms.
        let last_round = seen.len() - 4;
        seen[last_round + 2..].iter_mut().for_each(|own| *own = own.later(100.0));
        let is_shown = |&(at, own): &(usize, Sighting)| {
            at >= last_round || (own.tap, own.segment.sender) != (A, Side::High)
        };
        let own = record(&Vec::from_iter(seen.into_iter().enumerate().filter(is_shown).map(|(_, own)| own)));
        assert_eq!(sides(&own), (None, SIDES_US.1));
    }
}
