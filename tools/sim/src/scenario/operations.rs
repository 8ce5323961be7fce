//! The second family of seeds: taps that come and go, lost state, tight buffers and other settings.

use crosstap_timing::{MILLISECOND, Micros, SECOND};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Fault, Kind, Scenario};
use crate::time::{RandomTimes, at};

const TAP_FATES: &[Kind] = &[
    Kind::TapAbsent,
    Kind::TapAdded,
    Kind::TapRetired,
    Kind::TapRetired,
    Kind::TapDies,
    Kind::TapBreaks,
    Kind::TapEndsAndDies,
    Kind::TapNarrow,
    Kind::AllTapsDie,
];

/// Starts from the seed's ordinary scenario. Its tap faults all go to the first tap, and some of the other
/// taps get one fate each.
pub fn scenario(mut scenario: Scenario) -> Scenario {
    let rng = &mut StdRng::seed_from_u64(scenario.seed.rotate_left(32));
    scenario.faults.iter_mut().for_each(|fault| fault.tap = 0);
    scenario.live = rng.random_bool(0.75);
    if rng.random_bool(0.4) {
        scenario.layout.step = *[50, 100, 1000, 250].choose(rng).expect("there are lengths") * MILLISECOND;
    }
    if rng.random_bool(0.5) {
        scenario.rules.idle_timeout = *[2, 5, 40].choose(rng).expect("there are timeouts") * SECOND;
    }
    if scenario.live && rng.random_bool(0.15) {
        scenario.recorded_tap = Some(rng.random_range(0..scenario.taps));
    }
    if rng.random_bool(0.25) {
        scenario.live_buffer_bytes = rng.random_range(10_000..100_000);
        // With a disk, the buffer would not overflow.
        scenario.tap_disk.waits = false;
    }

    let mut fault = |kind, tap| Fault {
        at: rng.random_instant(at(8)..at(70)),
        duration: rng.random_duration(Micros::ZERO..SECOND)
            * *[1, 4, 30].choose(rng).expect("there are scales"),
        kind,
        node: None,
        tap,
    };
    let candidates: Vec<_> = TAP_FATES.iter().map(|&kind| fault(kind, 0)).collect();
    let (outage, loss) = (fault(Kind::SinkOutage, 0), fault(Kind::BothCopiesLost, 0));
    let mut added = Vec::new();
    // A tap's id is its place in the cluster state, so only the last can be added later.
    for tap in (1..scenario.taps).rev() {
        let fate = Fault { tap, ..*candidates.choose(rng).expect("there are fates") };
        if added.is_empty() || (fate.kind != Kind::TapAdded && rng.random_bool(0.25)) {
            added.push(fate);
        }
    }
    if rng.random_bool(0.2) {
        scenario.tuning.outbox_bytes = 20_000;
        added.push(Fault { duration: 40 * SECOND, ..outage });
    }
    if scenario.nodes > 3 && !scenario.cramped && rng.random_bool(0.2) {
        added.push(loss);
    }
    if !scenario.storm && (added.len() > 1 || scenario.recorded_tap.is_some()) {
        scenario.storm = true;
    } else if !scenario.storm {
        scenario.faults.clear();
    }
    scenario.faults.extend(added);
    scenario
}
