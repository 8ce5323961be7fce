//! An agent that is paused between sealing a batch and sending it. See journal/bugs/paused-as-it-seals.md.

use crosstap_export::decode_records;
use crosstap_timing::{DEFAULT_MAX_LAG, MICROSECOND, Micros, SECOND};

use crate::scenario::Scenario;
use crate::time::at;
use crate::workload::Workload;
use crate::world::World;

const DEADLINE: Micros = Micros::from_secs(30);
const PAUSE: Micros = Micros::from_secs(40);

/// The records of that batch that reach the sink late, and how many records `status` counts as late.
fn late_and_counted(max_lag: Micros) -> (u64, u64) {
    let profile = "carrier,packets=20,data=30%,taps=3,pps=600,duration=90s".into();
    let mut scenario = Scenario { profile, ..Scenario::calm(1, 3, 3, 8) };
    scenario.tuning.max_lag = max_lag;
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    world.run_until(at(31)).unwrap();
    let end = scenario.layout.ceil(world.capture_time(at(31)) + MICROSECOND);
    let sealed = at(31) + (end - world.capture_time(at(31)));
    world.run_until(sealed - SECOND / 10).unwrap();
    world.agents[0].stalled_until = sealed + PAUSE;
    world.run_until(sealed + SECOND / 10).unwrap();
    world.capture(0);
    assert_eq!(world.agents[0].pushed.last().unwrap().to, end);
    world.run().unwrap();

    let mut late = 0;
    for (_, (bytes, arrived)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
        let count = |record: crosstap_record::Record| {
            let is_of_batch = scenario.layout.ceil(record.last_seen + MICROSECOND) == end;
            let has_waited = [&record.c2s, &record.s2c].iter().any(|own| own.taps.contains(&0));
            let origin = if has_waited { sealed + PAUSE } else { sealed };
            late += u64::from(is_of_batch && *arrived > origin + DEADLINE);
        };
        decode_records(bytes.clone(), &mut workload.labels(), count).unwrap();
    }
    (late, world.raft.cluster.totals.late_records)
}

#[test]
fn a_pause_as_an_agent_seals_a_batch_keeps_the_deadline_with_the_default_max_lag() {
    assert_eq!(late_and_counted(DEFAULT_MAX_LAG), (0, 0));
}

/// Only the records with packets that the paused agent held are due later.
#[test]
fn a_pause_as_an_agent_seals_a_batch_keeps_the_deadline_with_a_long_max_lag() {
    assert_eq!(late_and_counted(60 * SECOND), (0, 0));
}
