//! Records depend on the packets alone.

use crosstap_timing::MICROSECOND;
use rand::prelude::*;

use crate::drive::{Plan, Shard, assert_same, end_of, sorted};
use crate::traffic::{Endpoints, in_order};
use crate::{START, model, seeds, traffic};

#[test]
fn any_steps_shards_commits_and_failovers_give_the_models_records() {
    for seed in seeds(120) {
        let mut rng = StdRng::seed_from_u64(seed);
        let sightings = traffic::random(&mut rng, if seed % 40 == 0 { 3000 } else { 150 });
        let end = end_of(&sightings);
        let plan = Plan::random(&mut rng);
        let records = sorted(plan.run(&sightings, &[], end));
        assert_same(&records, &model::records(&sightings, end), (seed, &plan));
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

#[test]
fn long_runs_from_any_number_of_taps_are_merged_in_order() {
    let mut rng = StdRng::seed_from_u64(1);
    for taps in [1, 2, 3, 4, 5, 40, 300] {
        for packets in [63, 64, 126, 127, 3000] {
            let mut ends = Endpoints::new(1, 7);
            let sprayed = (0..packets)
                .map(|number| (rng.random_range(0..taps), ends.data(START + MICROSECOND * number / 3)));
            let sightings = in_order(sprayed.collect());
            let mut shard = Shard::new();
            shard.analyse(START..end_of(&sightings), &sightings);
            let records = sorted(shard.finish(end_of(&sightings)));
            assert_same(&records, &model::records(&sightings, end_of(&sightings)), (taps, packets));
        }
    }
}

#[test]
fn reused_ports_and_a_key_of_many_batches_give_the_models_records() {
    for profile in
        ["nat,pps=10k,packets=60,clock-skew=20ms,duration=4s", "elephant,elephant=1G,pps=100,duration=1s"]
    {
        let sightings =
            traffic::generated(&format!("{profile},taps=4,start={}", START.since_zero().as_secs()));
        let mut shard = Shard::new();
        shard.analyse(START..end_of(&sightings), &sightings);
        let records = sorted(shard.finish(end_of(&sightings)));
        assert_same(&records, &model::records(&sightings, end_of(&sightings)), profile);
    }
}
