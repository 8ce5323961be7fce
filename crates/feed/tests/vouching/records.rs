//! Every whole record of a damaged feed equals the undamaged feed's.

use crosstap_conntrack::{Rules, Tracker, TrackerScratch};
use crosstap_record::Record;
use crosstap_timing::SECOND;

use super::restarts::run_agent;
use super::*;

/// Eight downloads go on at a time, each a little after the other. Of two senders, each mirrors one direction.
fn downloads(case: Case, fault: Fault, faulty_ms: &Range<u64>) -> Vec<Captured> {
    let traffic = |sender, number: u32| {
        let number = number - number / 10;
        let (pair, is_clients) =
            if case.mirror.2 == 1 { (number / 2, number.is_multiple_of(2)) } else { (number, sender == 1) };
        let (lane, turns) = (pair % 8, pair / 8 + pair % 8);
        of_download((2000 + 37 * lane + 301 * (turns / 5)) as u16, is_clients, turns % 5)
    };
    case.capture_of(traffic, fault, faulty_ms)
}

/// The time after the last batch counts as a gap, as it does beside any other tap.
fn whole_records(batches: &[Batch], gaps: &[Range<CaptureTime>]) -> Vec<Record> {
    let rules = Rules { idle_timeout: SECOND, resume_window: 2 * SECOND, max_skew: STEP };
    let (mut tracker, mut scratch, mut records) =
        (Tracker::new(rules, [0; 16]), TrackerScratch::default(), Vec::new());
    let out =
        &mut |record: &Record| records.extend(record.partial_reasons.is_empty().then(|| record.clone()));
    let lossy = batches.iter().filter(|batch| batch.lossy).map(|batch| batch.from..batch.to);
    let after = std::iter::once(batches.last().unwrap().to..CaptureTime::MAX);
    lossy.chain(after).chain(gaps.iter().cloned()).for_each(|gap| _ = tracker.declare_gap(0, gap));
    for batch in batches {
        if let Some(slice) = batch.slices.first() {
            tracker.analyse(&mut scratch, batch.step(STEP), &[(0, &slice.bytes)], out);
        }
    }
    tracker.finish(at(END_MS) + STEP, out);
    records
}

fn assert_among(sound: &[Record], whole: &[Record], what: impl std::fmt::Debug) {
    let wrong = Vec::from_iter(whole.iter().filter(|record| !sound.contains(record)));
    assert!(wrong.is_empty(), "{} whole records are wrong: {what:?}, {:?}", wrong.len(), wrong[0]);
    let mut early = sound.iter().filter(|record| record.last_seen < at(3500)).peekable();
    assert!(
        early.peek().is_some() && early.all(|record| whole.contains(record)),
        "a needless mark: {what:?}"
    );
}

fn sound_records(case: Case) -> Vec<Record> {
    whole_records(&case.batches(&downloads(case, Fault::Absent, &(0..0))), &[])
}

#[test]
fn every_whole_record_equals_that_of_the_undamaged_feed() {
    for case in Case::all() {
        let sound = sound_records(case);
        assert!(sound.len() > 80, "{} records are whole: {case:?}", sound.len());
        for fault in [Fault::Absent, Fault::Malformed, Fault::UnknownLink] {
            for faulty_ms in [6100..9200, 5240..17_000, 8000..END_MS] {
                let whole = whole_records(&case.batches(&downloads(case, fault, &faulty_ms)), &[]);
                assert_among(&sound, &whole, (case, fault, faulty_ms));
            }
        }
    }
}

#[test]
fn that_holds_also_if_the_tap_gets_a_new_agent() {
    for case in Case::all().filter(|case| case.input != Input::File) {
        let sound = sound_records(case);
        for (restart_ms, faulty_ms) in [(7000, 6000..END_MS), (11_000, 6000..15_000), (6000, 7000..15_000)] {
            let frames = downloads(case, Fault::Absent, &faulty_ms);
            let (mut gaps, busy, mut batches) = run_agent(case, &frames, 0..restart_ms, Default::default());
            let (later_gaps, _, later) = run_agent(case, &frames, restart_ms..END_MS, busy);
            let had = batches.last().unwrap().to;
            gaps.extend(later_gaps.into_iter().map(|gap| gap.start.max(had)..gap.end));
            batches.extend(later.into_iter().map(|batch| Batch { from: batch.from.max(had), ..batch }));
            assert_among(&sound, &whole_records(&batches, &gaps), (case, restart_ms, faulty_ms));
        }
    }
}
