//! A node's own doubts of the taps' clocks.

use crosstap_clocks::{Doubts, Precedence, Proof};
use crosstap_timing::{SECOND, SignedMicros};

use crate::traffic::START;

/// The seconds in which a doubt is raised, if the `clients` of each have an answer that is 50 ms early.
fn raised_s(proof: Proof, clients: impl Fn(u32) -> std::ops::Range<u32>) -> Vec<u32> {
    let mut doubts = Doubts::default();
    let is_raised = |&second: &u32| {
        let (time, delay) = (START + u64::from(second) * SECOND, SignedMicros::from_millis(-50));
        let early = |witness| Precedence { from: 0, to: 1, proof, witness, time, delay };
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
