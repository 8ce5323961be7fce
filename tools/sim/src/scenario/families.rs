//! Which family a seed belongs to.

use super::{
    FIRST_CAPTURES_SEED, FIRST_CLOCKS_SEED, FIRST_DEFAULTS_SEED, FIRST_OPERATIONS_SEED, FIRST_SETTINGS_SEED,
    FIRST_SUCCESSION_SEED, FIRST_WAITING_SEED, Scenario, captures, clocks, operations, settings, succession,
    waiting,
};

impl Scenario {
    pub fn from_seed(seed: u64) -> Scenario {
        let scenario = Scenario::of_family(seed);
        Scenario { spares_nodes: scenario.faults.iter().all(|fault| fault.kind.spares_nodes()), ..scenario }
    }

    fn of_family(seed: u64) -> Scenario {
        match seed {
            ..FIRST_OPERATIONS_SEED => Scenario::ordinary(seed),
            FIRST_OPERATIONS_SEED..FIRST_WAITING_SEED => operations::scenario(Scenario::ordinary(seed)),
            FIRST_WAITING_SEED..FIRST_CLOCKS_SEED => waiting::scenario(seed),
            FIRST_CLOCKS_SEED..FIRST_SETTINGS_SEED => clocks::scenario(seed),
            FIRST_DEFAULTS_SEED..FIRST_SUCCESSION_SEED => waiting::with_defaults(seed),
            FIRST_SUCCESSION_SEED..FIRST_CAPTURES_SEED => succession::scenario(seed),
            FIRST_CAPTURES_SEED.. => captures::scenario(seed),
            _ if seed.is_multiple_of(4) => settings::scenario(waiting::scenario(seed)),
            _ => settings::scenario(Scenario::ordinary(seed)),
        }
    }
}
