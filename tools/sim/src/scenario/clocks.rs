//! The fourth family of seeds: one host's clock is wrong, while nodes die and links are cut.

use std::collections::BTreeSet;
use std::ops::Range;

use crosstap_timing::{SECOND, SignedMicros, SteadyTime};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Fault, Kind, Scenario};
use crate::time::{RandomTimes, at};

const ERRORS_S: &[i64] = &[120, 3600, 3600, 18 * 365 * 86_400];

/// None of them lasts long enough to cost a tap its packets.
const BESIDES: &[Kind] = &[Kind::Kill, Kind::Kill, Kind::Pause, Kind::Isolate, Kind::CutFromOneTap];

#[derive(Clone, Debug)]
pub struct WrongClock {
    /// Each node has the host of its own number. A tap may share it.
    pub tap_hosts: Vec<usize>,
    pub host: usize,
    pub error: SignedMicros,
    pub span: Range<SteadyTime>,
}

impl Scenario {
    /// Whether a tap may start when all that it can hear is the lone node on its own host, whose clock is ahead.
    pub fn misleads_a_tap(&self) -> bool {
        self.wrong_clock.as_ref().is_some_and(|wrong| {
            (self.nodes, wrong.host, wrong.span.start) == (1, 0, SteadyTime::ZERO)
                && wrong.error > SignedMicros::ZERO
                && wrong.tap_hosts.contains(&0)
        })
    }
}

pub fn scenario(seed: u64) -> Scenario {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (nodes, taps) =
        (*[1, 1, 2, 2, 3, 3, 4, 5].choose(rng).expect("there are sizes"), rng.random_range(1..=4));
    let mut scenario = Scenario {
        profile: format!("carrier,packets=20,data=30%,seed={seed},taps={taps},pps=100,duration=70s"),
        storm: true,
        ..Scenario::calm(seed, nodes, taps, rng.random_range(4..=8))
    };
    scenario.rules.idle_timeout = 5 * SECOND;

    let shares = rng.random_bool(0.4);
    let tap_host = |tap| if shares && rng.random_bool(0.7) { rng.random_range(0..nodes) } else { 100 + tap };
    let tap_hosts: Vec<_> = (0..taps).map(tap_host).collect();
    let hosts: Vec<_> =
        (0..nodes).chain(tap_hosts.iter().copied()).collect::<BTreeSet<_>>().into_iter().collect();
    let host = *hosts.choose(rng).expect("there are hosts");
    let sign = if rng.random_bool(0.6) { 1 } else { -1 };
    let error = SignedMicros::from_secs(sign * ERRORS_S.choose(rng).expect("there are errors"));

    // With no history, nothing shows that a lone clock is wrong, or that of two it is the earlier.
    let can_tell_at_once = hosts.len() > if sign > 0 { 1 } else { 2 };
    let from = if can_tell_at_once && rng.random_bool(0.5) { at(0) } else { at(rng.random_range(14..40)) };
    let until =
        if rng.random_bool(0.6) { rng.random_instant(from + SECOND..at(60)) } else { SteadyTime::MAX };

    let own_tap = tap_hosts.iter().position(|&tap_host| tap_host == host);
    let mut start = rng.random_instant(at(10)..at(20));
    // A lone host knows of its step only while some process that saw it is running.
    let restarts_agents = own_tap.is_some() && rng.random_bool(0.3);
    while start < at(55) {
        let mut fault = Fault {
            at: start,
            duration: rng.random_duration(SECOND / 2..5 * SECOND),
            kind: *BESIDES.choose(rng).expect("there are kinds"),
            node: rng.random_bool(0.7).then(|| rng.random_range(0..nodes)),
            tap: rng.random_range(0..taps),
        };
        if let Some(tap) = own_tap.filter(|_| restarts_agents && (hosts.len() == 1 || rng.random_bool(0.5))) {
            (fault.kind, fault.tap) = (Kind::TapRestart, tap);
        }
        scenario.faults.push(fault);
        start += fault.duration + rng.random_duration(4 * SECOND..15 * SECOND);
    }
    scenario.wrong_clock = Some(WrongClock { tap_hosts, host, error, span: from..until });
    scenario
}
