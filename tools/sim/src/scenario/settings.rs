//! The fifth family of seeds: connections that fall silent and resume, and an operator who changes settings.

use crosstap_protocol::admin::{MaxLag, SettingsChange};
use crosstap_timing::{Micros, SECOND};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Scenario;
use crate::time::{RandomTimes, at};

const IDLE_TIMEOUTS_S: &[u64] = &[2, 5, 9, 18, 40];
const RESUME_WINDOWS_S: &[u64] = &[0, 10, 30, 600, 600];
const MAX_LAGS_S: &[u64] = &[12, 20, 30, 60];

/// Starts from a scenario of another family, and keeps its faults.
pub fn scenario(mut scenario: Scenario) -> Scenario {
    let rng = &mut StdRng::seed_from_u64(scenario.seed.rotate_left(40));
    let seconds =
        |rng: &mut StdRng, choices: &[u64]| *choices.choose(rng).expect("there are choices") * SECOND;
    let duration = if rng.random_bool(0.3) { "170s" } else { "100s" };
    scenario.profile += &format!(",silent=4,silence=1m,duration={duration}");
    scenario.taps_change = false;
    scenario.rules.idle_timeout = seconds(rng, IDLE_TIMEOUTS_S);
    scenario.rules.resume_window = seconds(rng, RESUME_WINDOWS_S);
    for _ in 0..*[0, 1, 2, 3, 6].choose(rng).expect("there are counts") {
        let change = SettingsChange {
            idle_timeout: rng.random_bool(0.7).then(|| seconds(rng, IDLE_TIMEOUTS_S)),
            resume_window: rng.random_bool(0.5).then(|| seconds(rng, RESUME_WINDOWS_S)),
            max_lag: rng.random_bool(0.4).then(|| MaxLag::Micros(seconds(rng, MAX_LAGS_S))),
        };
        // Often just as something fails or comes back.
        let fault = scenario.faults.choose(rng).filter(|_| rng.random_bool(0.6));
        let start = match fault {
            Some(fault) if rng.random_bool(0.5) => fault.at + fault.duration,
            Some(fault) => fault.at - rng.random_duration(Micros::ZERO..6 * SECOND),
            None => rng.random_instant(at(0)..at(100)),
        };
        scenario.changes.push((start, change));
    }
    scenario
}
