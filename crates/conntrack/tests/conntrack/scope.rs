//! A record whose scope is `other_taps` is exactly what its taps saw of one connection.

use std::collections::BTreeMap;

use crosstap_record::{PartialScope, Record};
use crosstap_timing::CaptureTime;
use rand::prelude::*;

use crate::drive::{Plan, end_of};
use crate::outages::random_outages;
use crate::{model, seeds, traffic};

#[test]
fn it_equals_the_record_of_a_run_with_nothing_missing_or_of_one_without_the_missing_taps() {
    let mut checked = 0;
    for seed in seeds(150).chain([1039]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let all = traffic::random(&mut rng, 150);
        let end = end_of(&all);
        let mut outages = random_outages(&mut rng);
        if rng.random() {
            outages[0].1.end = CaptureTime::MAX;
        }
        let mut sightings = all.clone();
        sightings.retain(|(tap, packet)| {
            !outages.iter().any(|outage| outage.0 == *tap && outage.1.contains(&packet.segment.time))
        });
        let complete = model::records(&all, end);
        let mut runs_without = BTreeMap::new();
        let records = Plan::random(&mut rng).run(&sightings, &outages, end);
        for record in records.into_iter().filter(|r| r.partial_scope() == Some(PartialScope::OtherTaps)) {
            let without = runs_without.entry(record.missing_taps.clone()).or_insert_with(|| {
                let rest = all.iter().copied().filter(|(tap, _)| !record.missing_taps.contains(tap));
                model::records(&rest.collect::<Vec<_>>(), end)
            });
            let bare =
                Record { partial_reasons: Default::default(), missing_taps: Default::default(), ..record };
            assert!(complete.contains(&bare) || without.contains(&bare), "seed {seed}: {bare:?}");
            checked += 1;
        }
    }
    println!("{checked} records checked");
    assert!(checked > 1000, "{checked}");
}
