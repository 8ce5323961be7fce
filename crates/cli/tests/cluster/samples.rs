//! The leader's samples, by which readers know that a minute is finished.

use std::thread::sleep;
use std::time::{Duration, Instant};

use crosstap_export::TapHealth;

use crate::harness::*;

#[test]
fn no_sample_overtakes_a_summary_that_waits_in_the_outbox() {
    let mut rig = Rig::start(1, &["dc1-tap1"], Duration::from_secs(18));
    // A plain file in the place of their folder keeps one minute's summaries out of the sink.
    let hour = rig.sink().join("summaries/2026-01-01/00");
    std::fs::create_dir_all(&hour).unwrap();
    std::fs::write(hour.join("01"), "").unwrap();
    let _replay = Job::start(&mut rig.command("replay --generate demo,taps=1,pps=300,duration=150s"));
    let later_names =
        || hour.join("02").read_dir().into_iter().flatten().map(|file| file.unwrap().file_name());
    let is_sampled = || later_names().any(|name| name.to_string_lossy().ends_with(".health.summary"));
    rig.cluster.wait_for("reach the next minute", LIMIT, |_| later_names().next().is_some()).unwrap();
    sleep(TapHealth::INTERVAL.times(2).to_duration());
    assert!(!is_sampled(), "a sample says that the minute is finished");

    std::fs::remove_file(hour.join("01")).unwrap();
    let began = Instant::now();
    while !is_sampled() {
        assert!(began.elapsed() < LIMIT, "the sample never comes");
        sleep(Duration::from_millis(100));
    }
}
