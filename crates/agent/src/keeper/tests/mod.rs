//! Drives a tap's buffer, store and spool on a real folder, without threads and by a clock of its own.

mod cluster;
mod rig;

use crosstap_timing::{CaptureTime, Micros, SECOND};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use rig::{Lane, Rig, Trouble};

/// Seconds 5 to 25 wait on the disk, and the nodes are about to return.
fn after_an_outage(keeps: bool) -> Rig {
    let mut rig = Rig::new(keeps);
    rig.run(5 * SECOND);
    rig.cluster.stop();
    rig.run(25 * SECOND);
    assert!(rig.files("waiting").len() >= 24);
    rig
}

#[test]
fn an_error_that_passes_costs_nothing_whether_it_meets_a_read_or_a_listing() {
    for (is_inherited, trouble) in
        [false, true].into_iter().flat_map(|own| [(own, Trouble::Store), (own, Trouble::File(9))])
    {
        let mut rig = after_an_outage(false);
        if is_inherited {
            rig.restart();
        }
        rig.begin(trouble);
        rig.cluster.start();
        rig.run(12 * SECOND);
        assert_eq!(rig.finish().uncounted, [], "{is_inherited}, {trouble:?}");
    }
}

#[test]
#[should_panic(expected = "the backlog is given up")]
fn an_error_that_passes_within_max_lag_costs_nothing() {
    let mut rig = after_an_outage(false);
    rig.begin(Trouble::Store);
    rig.cluster.start();
    rig.run(19 * SECOND);
    assert!(rig.finish().uncounted.is_empty(), "the backlog is given up");
}

#[test]
fn a_file_that_cannot_be_read_for_long_costs_no_other_and_goes_to_the_spool_once_it_can() {
    for is_inherited in [false, true] {
        let mut rig = after_an_outage(false);
        if is_inherited {
            rig.restart();
        }
        let second = rig.begin(Trouble::File(9)).unwrap();
        rig.cluster.start();
        rig.run(60 * SECOND);
        assert_eq!(rig.files("waiting").len(), 1);
        let outcome = rig.finish();
        assert!(!outcome.uncounted.is_empty() && outcome.uncounted.iter().all(|slice| slice.0 == second));
        assert_eq!(outcome.spooled, outcome.uncounted);
    }
}

#[test]
fn files_that_stay_unreadable_never_put_the_tap_max_lag_behind() {
    let cases = [(24, 2, 3), (24, 8, 2), (24, 12, 1), (12, 1, 1), (12, 5, 3), (5, 8, 2), (2, 8, 2)];
    for (max_lag_s, count, spacing) in cases {
        let (mut rig, max_lag) = (after_an_outage(false), max_lag_s * SECOND);
        rig.cluster.max_lag = Some(max_lag);
        let bad = Vec::from_iter((0..count).map(|own| rig.begin(Trouble::File(8 + own * spacing)).unwrap()));
        rig.cluster.start();
        rig.run(60 * SECOND);
        let (case, lag) = (format!("{count} files, max-lag {max_lag_s} s"), rig.cluster.worst_lag);
        assert!(lag + SECOND < max_lag, "{case}: it was {lag:?} behind");
        assert!(rig.cluster.committed() >= rig.captured() - 2 * SECOND, "{case}");
        assert_eq!(rig.files("waiting").len(), count, "{case}");
        let outcome = rig.finish();
        assert!(
            !outcome.uncounted.is_empty() && outcome.uncounted.iter().all(|slice| bad.contains(&slice.0))
        );
        assert_eq!(outcome.spooled, outcome.uncounted, "{case}");
    }
}

#[test]
fn many_unreadable_files_delay_little_and_leave_the_next_outage_its_tries() {
    let mut rig = after_an_outage(false);
    rig.run(100 * SECOND);
    let bad = Vec::from_iter((1..12).map(|own| rig.begin(Trouble::File(10 * own)).unwrap()));
    rig.cluster.start();
    rig.run(40 * SECOND);
    assert!(rig.cluster.committed() >= rig.captured() - 2 * SECOND, "it has not caught up");
    rig.cluster.stop();
    rig.run(25 * SECOND);
    rig.begin(Trouble::File(bad.len() + 9)).unwrap();
    rig.cluster.start();
    rig.run(12 * SECOND);
    assert!(rig.finish().uncounted.iter().all(|slice| bad.contains(&slice.0)));
}

#[test]
fn a_damaged_file_stays_for_the_operator() {
    for keeps in [false, true] {
        let mut rig = after_an_outage(keeps);
        rig.begin(Trouble::Damage(9));
        rig.cluster.start();
        assert_eq!((rig.finish().uncounted.len(), rig.files("unspooled").len()), (1, 1));
    }
}

#[test]
fn a_write_or_a_release_that_hangs_holds_up_no_read() {
    for hangs_in_outage in [true, false] {
        let mut rig = after_an_outage(false);
        rig.pace(Lane::Write, if hangs_in_outage { 50 * SECOND } else { Micros::ZERO });
        rig.run(SECOND);
        rig.pace(Lane::Write, 50 * SECOND);
        rig.cluster.start();
        rig.run(15 * SECOND);
        assert!(rig.cluster.committed() >= rig.captured() - 2 * SECOND);
        assert_eq!(rig.finish().uncounted, []);
    }
}

#[test]
fn nodes_that_take_batches_and_answer_none_overflow_no_buffer() {
    let mut rig = Rig::new(false);
    rig.run(5 * SECOND);
    rig.cluster.is_stuck = true;
    rig.run(90 * SECOND);
    rig.cluster.start();
    assert_eq!(rig.finish().uncounted, []);
}

#[test]
fn a_store_is_failing_only_while_it_refuses_a_batch_that_needs_it() {
    let mut rig = Rig::new(false);
    rig.run(5 * SECOND);
    rig.begin(Trouble::Store);
    rig.cluster.stop();
    rig.run(3 * SECOND);
    assert!(rig.is_store_failing());
    rig.cluster.start();
    rig.run(3 * SECOND);
    assert!(!rig.is_store_failing());
}

#[test]
fn a_late_gap_is_marked_beside_the_kept_packets_although_the_disk_fails_for_long() {
    let mut rig = Rig::new(true);
    rig.run(5 * SECOND);
    rig.begin(Trouble::Store);
    let gap = rig.captured() - 3 * SECOND..rig.captured() - SECOND;
    rig.earlier_gap = Some(gap.clone());
    rig.run(30 * SECOND);
    rig.finish();
    assert!(rig.search(gap.clone()).lossy.iter().eq([gap]));
}

#[test]
fn a_wrong_clocks_files_answer_no_search() {
    for is_inherited in [false, true] {
        let mut rig = Rig::new(true);
        rig.cluster.stop();
        rig.guess_wrongly();
        rig.run(10 * SECOND);
        let guessed = CaptureTime::ZERO..rig.captured();
        assert!(rig.files("waiting").len() >= 9);
        if is_inherited {
            rig.restart()
        } else {
            rig.start_over()
        }
        let is_unanswered = |rig: &Rig| rig.search(guessed.clone()).batches.is_empty();
        assert!(is_unanswered(&rig));
        rig.cluster.start();
        rig.finish();
        assert!(is_unanswered(&rig));
    }
}

/// A fault may begin or end, and the agent may be killed, between any two steps of its threads.
fn play(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut rig = Rig::new(rng.random_bool(0.3));
    let kills = [0.0, 0.001, 0.005][rng.random_range(0..3)];
    rig.run(3 * SECOND);
    rig.cluster.stop();
    for _ in 0..rng.random_range(600..2400) {
        rig.step(rng.random_range(0..Rig::STEPS));
        if rng.random_bool(kills) {
            rig.restart();
        }
        let lane = [Lane::Read, Lane::Write, Lane::Spool][rng.random_range(0..3)];
        match rng.random_range(0..1500) {
            0..3 => rig.cluster.stop(),
            3..6 => rig.cluster.start(),
            6 => rig.cluster.give_up(rig.captured()),
            7..9 => _ = rig.begin(Trouble::Store),
            9..11 => _ = rig.begin(Trouble::Spool),
            11..15 => _ = rig.begin(Trouble::File(rng.random_range(0..10))),
            15 => _ = rig.begin(Trouble::Damage(rng.random_range(0..10))),
            16..19 => rig.pace(lane, rng.random_range(1..4) * SECOND),
            19..21 => rig.pace(lane, rng.random_range(10..40) * SECOND),
            21..26 => rig.mend(),
            26 => rig.cluster.is_stuck = true,
            _ => {}
        }
    }
    rig.cluster.start();
    rig.finish();
}

#[test]
fn each_stored_batch_is_counted_once_or_spooled_with_its_gap_through_errors_hangs_and_kills() {
    play_seeds(0..60);
}

#[test]
#[ignore = "takes some minutes"]
fn so_it_is_for_many_more_seeds() {
    play_seeds(60..3000);
}

fn play_seeds(seeds: std::ops::Range<u64>) {
    let failed = seeds
        .into_par_iter()
        .filter(|&seed| std::panic::catch_unwind(|| play(seed)).is_err())
        .collect::<Vec<_>>();
    assert!(failed.is_empty(), "seeds {failed:?}");
}
