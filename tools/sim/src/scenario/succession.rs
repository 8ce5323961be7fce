//! The seventh family of seeds: one fault after another, with any time between them from none on, and the default settings.
//! Disks and processors are slowed by degrees. Every deadline must be kept.

use crosstap_timing::{DEFAULT_MAX_LAG, MILLISECOND, Micros, SECOND};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Fault, Kind, Scenario};
use crate::time::{RandomTimes, at};

/// With any of these, the nodes of one site can carry all shards.
const BUSY_PERCENTS: &[u64] = &[0, 5, 15];

pub fn scenario(seed: u64) -> Scenario {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (nodes, taps) = (*[3, 3, 5, 6, 7, 9].choose(rng).expect("there are sizes"), rng.random_range(3..=9));
    let mut scenario = Scenario {
        sites: 3,
        profile: format!("carrier,packets=20,data=30%,seed={seed},taps={taps},pps=150,duration=100s"),
        busy_percent: *BUSY_PERCENTS.choose(rng).expect("there are loads"),
        stores_outlast_cuts: true,
        taps_change: false,
        ..Scenario::calm(seed, nodes, taps, rng.random_range(18..=27))
    };
    scenario.tuning.max_lag = DEFAULT_MAX_LAG;
    let mut start = rng.random_instant(at(20)..at(35));
    while start < at(75) {
        let longest = *[2, 8, 22, 40].choose(rng).expect("there are lengths") * SECOND;
        let duration = rng.random_duration(50 * MILLISECOND..longest);
        let (node, tap) =
            (rng.random_bool(0.6).then(|| rng.random_range(0..nodes)), rng.random_range(0..taps));
        scenario.faults.push(Fault { at: start, duration, kind: kind(rng), node, tap });
        let longest = *[1, 6, 20].choose(rng).expect("there are breaks") * SECOND;
        start += duration + rng.random_duration(Micros::ZERO..longest);
    }
    scenario
}

fn kind(rng: &mut StdRng) -> Kind {
    use Kind::*;
    let delay = rng.random_duration(50 * MILLISECOND..4 * SECOND);
    let kinds = [
        Kill,
        Pause,
        Isolate,
        OneWay,
        CutFromTaps,
        CutFromOneTap,
        CutSite,
        CutLink,
        CutTapsOff,
        TapStall,
        FullDisk,
        SlowSyncs(delay),
        SlowReads(delay),
        SlowProcessor { busy_percent: rng.random_range(50..600) },
        Stutter(delay / 2),
    ];
    *kinds.choose(rng).expect("there are kinds")
}
