//! A few scenarios at light load, and proof that each checker can fail.

mod tampered;

use crosstap_faults::check::{Check, Verdict, check};
use crosstap_faults::evidence::Evidence;
use crosstap_faults::rig::{Programs, Rig};
use crosstap_faults::scenarios;

const TRAFFIC: &str = "carrier,taps=4,skew=0,pps=5k,packets=30";
/// A busy machine can fail these, so only `crosstap-faults run` holds the cluster to them.
const TIMED: [Check; 3] = [Check::Deadline, Check::SummaryDeadline, Check::Failover];

fn play(name: &str) -> anyhow::Result<Evidence> {
    let (scenario, folder) = (scenarios::find(name)?, tempfile::tempdir()?);
    let programs = Programs {
        crosstap: env!("CARGO_BIN_EXE_crosstap-under-test").into(),
        faults: env!("CARGO_BIN_EXE_crosstap-faults").into(),
    };
    let dir = folder.path().join(name);
    let mut rig = Rig::start(&dir, programs, &TRAFFIC.parse()?, scenario.setup)?;
    (scenario.script)(&mut rig)?;
    rig.finish()?;
    Evidence::load(&dir)
}

fn assert_right(name: &str, evidence: &Evidence) -> Verdict {
    let verdict = check(evidence).unwrap();
    assert!(verdict.failures.keys().all(|check| TIMED.contains(check)), "{name} {verdict}");
    assert!(verdict.records > 1_000, "{name} {verdict}");
    verdict
}

/// One test, so that the scenarios, which mostly wait, run side by side on any number of cores.
#[test]
fn promises_hold_through_crashes_and_a_tampered_history_is_caught() {
    let names = [
        "restart-leader",
        "kill-all",
        "tap-and-owner-die",
        "tap-stalled-12s",
        "set-max-lag-shorter",
        "set-timeouts-shorter",
    ];
    let [leader, all, tap, stalled, refused, resumed] = std::thread::scope(|scope| {
        names.map(|name| scope.spawn(move || play(name))).map(|run| run.join().unwrap().unwrap())
    });
    assert_eq!(assert_right(names[0], &leader).partial_records, 0);
    assert_eq!(assert_right(names[1], &all).partial_records, 0);
    let verdict = assert_right(names[3], &stalled);
    assert!(verdict.behind_records > 0 && verdict.partial_records == verdict.behind_records, "{verdict}");
    let verdict = assert_right(names[2], &tap);
    assert!((1..verdict.records).contains(&verdict.partial_records), "{verdict}");
    assert!(assert_right(names[4], &refused).spooled_packets > 0);
    assert!(assert_right(names[5], &resumed).resumed_records > 100);
    tampered::each_is_caught(tampered::OF_WHOLE_RUNS, &resumed);
    tampered::each_is_caught(tampered::OF_RECORDS, &tap);
    tampered::each_is_caught(tampered::OF_LATE_TAPS, &stalled);
    tampered::each_is_caught(tampered::OF_SPOOLS, &refused);
}

/// Their scripts are the checkers. A busy machine can make a sound cluster trail, so `readers-no-fault` is left to
/// `crosstap-faults run`.
#[test]
fn readers_and_shippers_keep_their_promises_through_faults() {
    std::thread::scope(|scope| {
        for name in ["readers-sink-out", "shipper-damaged"] {
            scope.spawn(move || assert_right(name, &play(name).unwrap()));
        }
    });
}
