use crosstap_sim::{
    FIRST_CLOCKS_SEED, FIRST_OPERATIONS_SEED, FIRST_SETTINGS_SEED, FIRST_WAITING_SEED, Scenario, run,
};

fn check(seeds: impl Iterator<Item = u64>) {
    for seed in seeds {
        if let Err(violation) = run(&Scenario::from_seed(seed), false) {
            panic!("{violation:?}\nreplay it: cargo run -p crosstap-sim -- replay {seed}");
        }
    }
}

#[test]
fn the_promises_hold_for_the_first_hundred_seeds() {
    check(0..100);
}

#[test]
fn the_promises_hold_for_the_second_hundred_seeds() {
    check(100..200);
}

#[test]
fn the_promises_hold_while_taps_come_and_go() {
    check(FIRST_OPERATIONS_SEED..FIRST_OPERATIONS_SEED + 60);
}

#[test]
fn the_promises_hold_while_taps_are_silent_for_long() {
    check(FIRST_WAITING_SEED..FIRST_WAITING_SEED + 20);
}

#[test]
fn one_wrong_clock_costs_only_its_own_taps_packets() {
    check(FIRST_CLOCKS_SEED..FIRST_CLOCKS_SEED + 120);
}

#[test]
fn the_promises_hold_while_connections_resume_and_settings_change() {
    check(FIRST_SETTINGS_SEED..FIRST_SETTINGS_SEED + 40);
}

#[test]
fn seeds_that_found_bugs_pass() {
    check([2469, 4181, 4434, 1_000_990, 1_001_699, 1_001_834, 1_003_782].into_iter());
    check([1_000_073, 1_000_104, 1_000_147, 1_000_217, 1_000_431, 3_001_111].into_iter());
    check([4_000_003, 4_000_136, 4_000_339, 4_003_085, 4_003_663, 4_003_699].into_iter());
}

#[test]
fn a_seed_replays_exactly() {
    let scenario = Scenario::from_seed(7);
    assert_eq!(run(&scenario, false).unwrap(), run(&scenario, false).unwrap());
}
