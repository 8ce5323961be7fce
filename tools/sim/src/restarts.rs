//! What a node that restarts makes of the time in which it heard no tap.

use crosstap_timing::SECOND;

use crate::run;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::at;

/// The tap is silent for 22 s of its `max-lag` of 30 s. The 15 s before that are the node's own outage.
#[test]
fn an_outage_before_a_wait_is_not_held_against_the_tap_after_a_second_restart() {
    let faults =
        [(Kind::Kill, 20, 15), (Kind::OneWay, 34, 11), (Kind::TapStall, 40, 16), (Kind::Kill, 45, 3)];
    let fault = |(kind, start, length)| Fault {
        at: at(start),
        duration: length * SECOND,
        kind,
        node: Some(0),
        tap: 0,
    };
    let scenario = Scenario {
        profile: "carrier,packets=20,data=30%,taps=4,pps=150,duration=80s".into(),
        storm: true,
        faults: faults.map(fault).into(),
        ..Scenario::calm(1, 1, 4, 4)
    };
    run(&scenario, false).unwrap();
}
