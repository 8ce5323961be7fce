//! A node's own doubts of the taps' clocks.

use std::collections::BTreeSet;

use crosstap_clocks::{Doubts, Precedence, Proof};
use crosstap_packet::TapId;
use crosstap_timing::{SECOND, SignedMicros};

use crate::traffic::START;

/// The seconds in which a doubt is raised, if the `clients` of each have an answer that is 50 ms early.
fn raised_s(proof: Proof, clients: impl Fn(u32) -> std::ops::Range<u32>) -> Vec<u32> {
    let mut doubts = Doubts::default();
    let is_raised = |&second: &u32| {
        let (time, delay) = (START + u64::from(second) * SECOND, SignedMicros::from_millis(-50));
        let early = |witness| Precedence { from: 0, to: 1, proof, witness, connection: witness, time, delay };
        clients(second).filter_map(|witness| doubts.add(early(witness), time + SECOND, SECOND)).count() > 0
    };
    (0..60).filter(is_raised).collect()
}

#[test]
fn ten_clients_raise_a_doubt_for_as_long_as_they_go_on() {
    assert_eq!(raised_s(Proof::Answer, |second| 5 * second..5 * second + 5), Vec::from_iter(1..60));
    assert_eq!(raised_s(Proof::Answer, |second| second % 9..second % 9 + 1), [0; 0]);
    assert_eq!(raised_s(Proof::Ttl, |second| 5 * second..5 * second + 5), [0; 0]);
}

#[test]
fn one_client_does_not_keep_up_the_doubt_of_a_route_that_has_gone_idle() {
    let clients = |second| if second < 10 { 5 * second..5 * second + 5 } else { 100..101 };
    assert_eq!(raised_s(Proof::Answer, clients), Vec::from_iter(1..12));
}

/// The taps that are doubted, if each second has a new connection of each client, with that way and delay.
fn doubted(clients: &[([TapId; 2], i64)]) -> BTreeSet<TapId> {
    let (mut doubts, mut taps) = (Doubts::default(), BTreeSet::new());
    for second in 0..60 {
        for (witness, &([from, to], delay_ms)) in (0..).zip(clients) {
            let (time, delay) = (START + u64::from(second) * SECOND, SignedMicros::from_millis(delay_ms));
            let connection = 100 * second + witness;
            let own = Precedence { from, to, proof: Proof::Answer, witness, connection, time, delay };
            taps.extend(doubts.add(own, time + SECOND, SECOND).map(|(tap, _)| tap));
        }
    }
    taps
}

#[test]
fn a_few_clients_raise_a_doubt_of_a_tap_that_has_few_others() {
    let (early, sound) = (([0, 1], -50), ([0, 2], 5));
    for count in 1..10 {
        assert_eq!(doubted(&vec![early; count]).len(), 1, "{count}");
    }
    assert_eq!(doubted(&[early, early, sound, sound, sound]), [1].into());
}

#[test]
fn one_client_raises_no_doubt_beside_another_nor_two_beside_more() {
    let early = ([0, 1], -50);
    for way in [[0, 1], [1, 0], [2, 1]] {
        assert_eq!(doubted(&[early, (way, 5)]), [].into(), "{way:?}");
    }
    assert_eq!(doubted(&[early, early, ([1, 0], 5), ([0, 1], 5)]), [].into());
}

/// The doubts that are raised if each second has a new client, whose answer is early on that way.
fn doubts_of_sparse(seconds: u16, way: impl Fn(u16) -> [TapId; 2]) -> Vec<(u16, TapId)> {
    let mut doubts = Doubts::default();
    let doubt = |second: u16| {
        let (time, delay) = (START + u64::from(second) * SECOND, SignedMicros::from_millis(-50));
        let ([from, to], witness) = (way(second), second.into());
        let own = Precedence { from, to, proof: Proof::Answer, witness, connection: witness, time, delay };
        doubts.add(own, time + SECOND, SECOND).map(|(tap, _)| (second, tap))
    };
    (0..seconds).filter_map(doubt).collect()
}

#[test]
fn ten_clients_on_several_ways_raise_a_doubt_of_the_tap_that_they_share() {
    let expected = Vec::from_iter((9..40).map(|second| (second, 7)));
    assert_eq!(doubts_of_sparse(40, |second| [(second % 5) as TapId, 7]), expected);
    assert_eq!(doubts_of_sparse(40, |second| [7, (second % 5) as TapId]), expected);
    assert_eq!(doubts_of_sparse(10, |second| [7, TapId::from(second == 9)]), []);
}

#[test]
#[should_panic(expected = "its round trips stay wrong")]
fn a_taps_only_client_raises_a_doubt_beside_a_busier_tap() {
    assert_eq!(doubted(&[([0, 1], -50), ([0, 2], 5)]), [1].into(), "its round trips stay wrong");
}
