use std::collections::HashMap;
use std::time::Duration;

use crosstap_accuracy::Records;
use crosstap_accuracy::lab::{IDLE_TIMEOUT, Scenario, Score};
use crosstap_accuracy::variants::{Change, Variant};
use crosstap_record::{Direction, Handshake, PartialScope, Record};
use crosstap_testkit::captures;

fn scenario(name: &str) -> Option<Scenario> {
    Some(Scenario::load(&captures()?.join("lab").join(name)).unwrap())
}

fn directions(records: &Records) -> impl Iterator<Item = &Direction> {
    records.all.iter().flat_map(|record| [&record.c2s, &record.s2c])
}

#[test]
fn every_scenario_meets_its_truth() {
    let Some(captures) = captures() else { return };
    let mut sum = Score::default();
    for scenario in Scenario::all(&captures.join("lab")).unwrap() {
        let complete = Records::from_complete_files(&scenario.files, IDLE_TIMEOUT).unwrap();
        assert!(complete.all.iter().all(|record| record.partial_reasons.is_empty()), "{}", scenario.name);
        let score = scenario.score(&complete);
        assert_eq!(score.faults(), [""; 0], "{}: {score:#?}", scenario.name);
        // By default the records differ only in their marks, and reports leave out none that has all its bytes.
        let mut marked = scenario.analyze().unwrap();
        for record in &mut marked.all {
            assert!(
                record.partial_scope() != Some(PartialScope::OwnTaps) || record.lacks_bytes(),
                "{record:?}"
            );
            record.partial_reasons = Default::default();
        }
        assert_eq!(format!("{:?}", scenario.score(&marked)), format!("{score:?}"));
        sum.add(&score);
    }
    assert!(sum.counts.retransmissions.error * 50 < sum.counts.retransmissions.truth, "{sum:#?}");
    assert_eq!(sum.null_reordered, 0);
    assert_eq!((sum.counts.gap_bytes.error, sum.counts.zero_windows.error), (0, 0));
}

#[test]
fn capture_loss_shows_as_gaps_and_not_as_loss() {
    let Some(scenario) = scenario("capture-gaps") else { return };
    let counts = scenario.score(&scenario.analyze().unwrap()).counts;
    assert!(counts.gap_bytes.reported > 0);
    let losses = [counts.retransmissions, counts.lost_before, counts.lost_between, counts.lost_after];
    assert_eq!(losses.map(|measure| measure.reported), [0; 4]);
}

#[test]
fn loss_between_taps_in_series_is_put_between_them() {
    let Some(scenario) = scenario("taps-in-series") else { return };
    let records = scenario.analyze().unwrap();
    let counts = scenario.score(&records).counts;
    assert!(counts.lost_between.truth > 0 && counts.lost_between.is_close(), "{counts:#?}");
    assert!(counts.lost_before.is_close() && counts.lost_after.is_close(), "{counts:#?}");
    for (up, down) in directions(&records).filter_map(|direction| direction.lost_between) {
        assert_eq!((records.tap_name(up), records.tap_name(down)), ("tap-A", "tap-C"));
    }
}

#[test]
fn at_the_default_timeout_the_pieces_of_a_silent_connection_add_up() {
    let Some(scenario) = scenario("idle-and-keepalive") else { return };
    let records = Records::from_files(&scenario.files, Duration::from_secs(18)).unwrap();
    let mut pieces = HashMap::<_, Vec<&Record>>::new();
    records
        .all
        .iter()
        .for_each(|record| pieces.entry((record.client, record.server)).or_default().push(record));
    assert!(records.all.len() > scenario.connections.len());
    for truth in &scenario.connections {
        let pieces = &pieces[&(truth.id.0, truth.id.1)];
        let bytes =
            pieces.iter().fold([0; 2], |sum, piece| [sum[0] + piece.c2s.bytes, sum[1] + piece.s2c.bytes]);
        assert_eq!(bytes, truth.ways.each_ref().map(|way| way.counts.bytes));
        assert_eq!(pieces[0].handshake, Handshake::Complete);
        for pair in pieces.windows(2) {
            assert_eq!(
                (pair[1].handshake, pair[1].c2s.first_seq),
                (Handshake::Midstream, pair[0].c2s.last_seq)
            );
        }
    }
}

#[test]
fn other_clocks_and_further_taps_change_no_count() {
    let cases = [
        ("taps-in-series", Change::None, [-250, 250]),
        ("loss-before-tap", Change::None, [-250, 250]),
        ("nat-port-reuse", Change::None, [-250, 250]),
        ("reorder-before-tap", Change::Series, [-250, -2]),
        ("loss-after-tap", Change::MergingSeries, [-25, 250]),
        ("loss-after-tap", Change::RouteChange, [-250, 25]),
        ("loss-before-tap", Change::LeakySeries, [-25, 0]),
        ("one-way", Change::Mirror, [0, 250]),
    ];
    for (name, change, offsets_ms) in cases {
        let Some(scenario) = scenario(name) else { return };
        let feeds = scenario.feeds().unwrap();
        for variant in offsets_ms.map(|offset_ms| Variant { change, offset_ms }) {
            let score = variant.score(&scenario, &feeds).unwrap();
            assert_eq!(score.faults(), [""; 0], "{name} {variant}: {score:#?}");
            assert_eq!(score.null_reordered, 0, "{name} {variant}");
        }
    }
}

#[test]
fn spraying_on_one_clock_makes_reordering_null_only_where_there_is_some() {
    for (name, most) in [("loss-after-tap", 0), ("reorder-before-tap", 27)] {
        let Some(scenario) = scenario(name) else { return };
        let variant = Variant { change: Change::Spraying, offset_ms: 0 };
        let records = variant.records(&scenario.feeds().unwrap()).unwrap();
        let score = scenario.score(&records);
        assert!(score.matched == 240 && score.null_reordered <= most, "{name}: {score:#?}");
        for own in scenario.verdicts(&records).iter().filter(|own| own.column[1] == "reordered") {
            assert!(own.reported.is_some() || own.truth > 0, "{name}: {:?} {:?}", own.id, own.column);
        }
    }
}
