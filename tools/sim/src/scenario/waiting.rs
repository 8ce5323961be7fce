//! The third and sixth families of seeds: one long silence of a tap, a site or all taps, at one node or all, on
//! either side of `max-lag`.

use crosstap_timing::{DEFAULT_MAX_LAG, Micros, SECOND};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Fault, Kind, Scenario};
use crate::time::{RandomTimes, at};

const SILENCES: &[Kind] = &[
    Kind::CutSite,
    Kind::CutSite,
    Kind::CutSite,
    Kind::TapStall,
    Kind::CutTapsOff,
    Kind::TapNarrow,
    Kind::CutFromTaps,
    Kind::CutFromOneTap,
];

/// What may happen to the cluster meanwhile. None of it is a reason to give up on any tap.
const BESIDES: &[Kind] = &[Kind::Kill, Kind::Pause, Kind::PowerCut, Kind::SinkOutage, Kind::SlowDisk];

pub fn scenario(seed: u64) -> Scenario {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (nodes, taps) = (*[3, 5, 6, 7, 9].choose(rng).expect("there are sizes"), rng.random_range(3..=9));
    let mut scenario = Scenario {
        sites: 3,
        profile: format!("carrier,packets=20,data=30%,seed={seed},taps={taps},pps=150,duration=100s"),
        storm: rng.random_bool(0.3),
        ..Scenario::calm(seed, nodes, taps, rng.random_range(9..=18))
    };
    scenario.tuning.max_lag = *[10, 30, 30].choose(rng).expect("there are limits") * SECOND;
    let (start, duration) =
        (rng.random_instant(at(10)..at(30)), rng.random_duration(4 * SECOND..55 * SECOND));
    let mut fault = |kinds: &[Kind]| Fault {
        at: start,
        duration,
        kind: *kinds.choose(rng).expect("there are kinds"),
        node: rng.random_bool(0.5).then(|| rng.random_range(0..nodes)),
        tap: rng.random_range(0..taps),
    };
    let (silence, beside) = (fault(SILENCES), fault(BESIDES));
    scenario.faults.push(silence);
    if scenario.storm {
        let (start, duration) =
            (start + rng.random_duration(Micros::ZERO..duration), rng.random_duration(SECOND..45 * SECOND));
        scenario.faults.push(Fault { at: start, duration, ..beside });
    }
    scenario
}

/// The promises are made for the default `max-lag`, which no other family has. Some connections fall silent.
pub fn with_defaults(seed: u64) -> Scenario {
    let mut scenario = scenario(seed);
    scenario.tuning.max_lag = DEFAULT_MAX_LAG;
    scenario.profile += ",silent=4,silence=1m";
    scenario
}
