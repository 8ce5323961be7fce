//! Records depend on the packets alone.

use rand::prelude::*;

use crate::drive::{Plan, assert_same, end_of, sorted};
use crate::{model, seeds, traffic};

#[test]
fn any_steps_shards_commits_and_failovers_give_the_models_records() {
    for seed in seeds(120) {
        let mut rng = StdRng::seed_from_u64(seed);
        let sightings = traffic::random(&mut rng, if seed % 40 == 0 { 3000 } else { 150 });
        let end_us = end_of(&sightings);
        let plan = Plan::random(&mut rng);
        let records = sorted(plan.run(&sightings, &[], end_us));
        assert_same(&records, &model::records(&sightings, end_us), (seed, &plan));
    }
}

#[test]
fn the_same_calls_give_the_same_order_even_when_evicting() {
    let mut rng = StdRng::seed_from_u64(1);
    let sightings = traffic::random(&mut rng, 3000);
    let plan = Plan { budget_bytes: 30_000, ..Plan::random(&mut rng) };
    let [first, second] = [(); 2].map(|()| plan.run(&sightings, &[], end_of(&sightings)));
    assert!(first.iter().any(|record| record.ending == crosstap_record::Ending::Evicted));
    assert_same(&first, &second, plan);
}
