use crosstap_sim::{Scenario, run};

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
fn a_seed_replays_exactly() {
    let scenario = Scenario::from_seed(7);
    assert_eq!(run(&scenario, false).unwrap(), run(&scenario, false).unwrap());
}
