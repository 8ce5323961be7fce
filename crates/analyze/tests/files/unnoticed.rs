//! Faults of a capture that leave little evidence.

use crate::build::*;

fn two_taps(a: &[Frame], b: &[Frame]) -> Run {
    Folder::of(&[("a", pcap(a)), ("b", pcap(b))]).run("a b")
}

fn has_whole_wrong_record(run: &Run, right: &Run) -> bool {
    let right = Vec::from_iter(right.records.iter().map(without_marks));
    run.records.iter().any(|record| record.partial_scope().is_none() && !right.contains(record))
}

#[test]
fn a_late_start_or_early_end_of_a_tap_in_series_with_a_small_share_is_unwatched() {
    let one = |at: u16| download(20_000 + at, i64::from(at) * SECOND, 1, 1000);
    let a = Vec::from_iter((0..100).flat_map(one));
    let b = shifted(&Vec::from_iter((5..100).step_by(10).flat_map(one)), 1000);
    let is_wrong = [0..80, 20..100]
        .map(|seconds| has_whole_wrong_record(&two_taps(&a, &during(&b, seconds)), &two_taps(&a, &b)));
    assert!(!is_wrong.contains(&true), "a record is whole without the tap");
}

#[test]
fn a_clock_step_on_a_tap_that_shares_little_is_corrected_or_a_gap() {
    let one = |at: u16| download(20_000 + at, i64::from(at) * SECOND, 1, 1000);
    let a = Vec::from_iter((0..100).flat_map(one));
    let (early, late) = (shifted(&[one(5), one(25), one(45)].concat(), 1000), shifted(&one(65)[3..4], 1000));
    let run = |step_us| two_taps(&a, &[early.clone(), shifted(&late, step_us)].concat());
    let is_wrong = has_whole_wrong_record(&run(30 * SECOND), &run(0));
    assert!(!is_wrong, "a record is whole though a clock had stepped");
}
