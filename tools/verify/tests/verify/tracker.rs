//! The real tracker on generated traffic.

use crosstap_analyze::{Analysis, AnalysisSettings, Rules};
use crosstap_record::Record;
use crosstap_timing::{MILLISECOND, SECOND};
use crosstap_traffic::Traffic;
use crosstap_verify::{Fault, Options, Report, check_records, taps};

fn analyse(profile: &str) -> Report {
    let traffic = Traffic::new(&profile.parse().unwrap());
    check_records(&records_of(&traffic), &traffic, Options::default())
}

fn records_of(traffic: &Traffic) -> Vec<Record> {
    let rules = Rules { idle_timeout: 18 * SECOND, resume_window: 600 * SECOND, max_skew: 250 * MILLISECOND };
    let analysis =
        Analysis::new(taps(traffic), AnalysisSettings { rules, threads: 2, memory_bytes: 1 << 30 }).unwrap();
    let mut records = Vec::new();
    let keep = |record: &Record| {
        records.push(record.clone());
        Ok(())
    };
    analysis.for_each(keep).unwrap();
    records
}

#[test]
fn a_gap_may_hide_later_pieces_but_no_part_of_a_whole_one() {
    let traffic = Traffic::new(&"carrier,taps=3,pps=2k,silent=5,silence=50s,duration=90s".parse().unwrap());
    let (mut records, gaps) = (records_of(&traffic), Options { gaps: true, ..Options::default() });
    let is_later = |record: &&Record| record.resumed_from.is_some() && record.client_isn.is_some();
    let later = records.iter().find(is_later).unwrap().clone();
    records.retain(|record| record.resumed_from.is_none());
    let report = check_records(&records, &traffic, gaps);
    assert!(report.passed() && report.excused > 0, "{report}");
    assert!(!check_records(&records, &traffic, Options::default()).passed());

    let is_first =
        |record: &&mut Record| (record.client, Some(record.first_seen)) == (later.client, later.resumed_from);
    records.iter_mut().find(is_first).unwrap().c2s.sightings -= 1;
    assert!(!check_records(&records, &traffic, gaps).passed());
}

#[test]
fn every_preset_gives_one_whole_record_a_connection() {
    for profile in [
        "demo,scale=0.1",
        "full,scale=0.00001,duration=40s",
        "syn-burst,scale=0.00001,burst=100M,burst-at=2s,duration=10s",
        "syn-burst-answered,scale=0.00001,burst=100M,burst-at=2s,duration=10s",
        "lone-syns,scale=0.002",
        "nat,scale=0.02,duration=10s",
        "elephant,scale=0.001,duration=80ms",
        "collide,scale=0.005",
    ] {
        let report = analyse(profile);
        assert!(report.passed() && report.exact == report.connections, "{profile}\n{report}");
        assert!(report.connections > 0 && report.all.partial == 0, "{profile}\n{report}");
    }
}

#[test]
fn the_pieces_of_long_silent_connections_add_up() {
    let report = analyse("demo,pps=2k,packets=300,established=500,keepalive=25s,duration=80s");
    assert!(report.passed() && report.in_pieces > 50, "{report}");
}

#[test]
fn connections_with_silences_of_five_minutes_are_counted_to_one_in_a_thousand() {
    let report = analyse("silences,seed=3,taps=14,scale=0.2");
    assert!(report.passed() && report.in_pieces > 20_000, "{report}");
    // A few whose numbers moved on unseen count again, and say so.
    assert!(
        report.faults(Fault::NotResumed) == 0 && report.forgotten * 10_000 <= report.connections,
        "{report}"
    );
    // The run begins while some handshakes are backing off.
    assert!(report.after_unseen_tries * 250 <= report.connections, "{report}");
    let counted = report.counted - report.after_unseen_tries;
    assert!(counted.abs_diff(report.connections) * 1000 <= report.connections, "{report}");
}
