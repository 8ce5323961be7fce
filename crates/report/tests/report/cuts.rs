//! Links and autonomous systems by prefix group, against the connections that were booked.

use std::collections::BTreeMap;
use std::sync::Arc;

use crosstap_export::{AutonomousSystems, Exporter, Labels, PrefixGroups, seal};
use crosstap_record::{Booking, Direction, Handshake, Opening, Path, Record, TrackerOutput, Traffic};
use crosstap_report::{ReportKind, latest_traffic, report};
use crosstap_testkit::{Download, PushWhole, RecordMaker};
use crosstap_timing::{CaptureTime, MINUTE};
use serde_json::json;

use crate::changes::sink_of;
use crate::fixture::{Fixture, TAPS, options};
use crate::late_gaps::late_gap;

/// Peer 2 loses much of group 4's. Returns the segments and the lost ones, by peer and group.
async fn incident() -> (Fixture, BTreeMap<(u8, u8), [u32; 2]>) {
    let mut truth = BTreeMap::<_, [u32; 2]>::new();
    let exporter = Download::book(1, 6, |own, rng| {
        own.lose(if (own.peer, own.group) == (2, 4) { 0.2 } else { 0.0 }, rng);
        if own.is_answered {
            let sums = truth.entry((own.peer, own.group)).or_default();
            *sums = [sums[0] + own.segments, sums[1] + own.lost];
        }
    });
    (sink_of(exporter).await, truth)
}

#[tokio::test]
async fn each_group_has_its_part_of_each_link_and_system_and_the_one_that_is_hurt_comes_first() {
    let (fixture, truth) = incident().await;
    crosstap_sink::roll_up(&fixture.sink).await.unwrap();
    for (&(peer, group), &[segments, lost]) in &truth {
        let on_link = options(&format!("--link peer{peer}>core{peer} --group group{group}"));
        let [row] = &fixture.report(ReportKind::Links, &on_link).await[..] else { panic!() };
        assert_eq!(
            json!([row["segments"], row["lost_between_taps"], row["error_pct"]]),
            json!([segments, lost, 0.0])
        );
        assert!(
            (row["lost_pct"].as_f64().unwrap() - 100.0 * f64::from(lost) / f64::from(segments)).abs() < 1e-9
        );
        let of_system = options(&format!("--asn 6450{peer} --group group{group}"));
        assert_eq!(fixture.report(ReportKind::Loss, &of_system).await[0]["retransmissions"], lost);
    }
    for (kind, line, column, first, rows) in [
        (ReportKind::Links, "--link peer2>core2 --by group", "group", json!("group4"), 6),
        (ReportKind::Links, "--group group4", "upstream_tap", json!("peer2"), 4),
        (ReportKind::Loss, "--by link --group group4 --site site1", "upstream_tap", json!("peer1"), 1),
        (ReportKind::Loss, "--asn 64502 --by group", "group", json!("group4"), 6),
        (ReportKind::Loss, "--group group4 --by asn --limit 2", "asn", json!(64502), 2),
    ] {
        let found = fixture.report(kind, &options(line)).await;
        assert_eq!((&found[0][column], found.len()), (&first, rows), "{line}");
    }
    let compared =
        options("--link peer2>core2 --by group --from 2027-01-15T08:03 --to 2027-01-15T08:06 --compare 3m");
    let row = &fixture.report(ReportKind::Links, &compared).await[0];
    let halves =
        ["lost_between_taps", "earlier_lost_between_taps"].map(|column| row[column].as_u64().unwrap());
    assert_eq!(halves[0] + halves[1], u64::from(truth[&(2, 4)][1]));
}

#[tokio::test]
async fn a_gap_that_is_found_late_takes_the_rates_of_its_own_links_groups_only() {
    let (fixture, _) = incident().await;
    let mut exporter = Download::book(1, 0, |_, _| ());
    exporter.note_late_gap(&late_gap(4, 80..90, 4));
    fixture.publish(&seal("n1-0-99", vec![exporter.cut()])).await;
    let rate = async |line| fixture.report(ReportKind::Links, &options(line)).await[0]["lost_pct"].clone();
    assert!(rate("--link peer2>core2 --by group").await.is_null());
    assert!(rate("--link peer1>core1 --by group").await.is_f64());
    let row = &fixture.report(ReportKind::Loss, &options("--asn 64502 --by group")).await[0];
    assert!(row["retransmitted_pct"].is_null(), "{row}");
}

#[tokio::test]
async fn among_too_many_rows_the_one_that_is_hurt_is_exact_and_systems_metrics_are_bounded() {
    let list = |name: &str, first| {
        String::from_iter((0..250).map(|at| format!("{first}.{at}.0.0/16 {name}{}\n", at + 1)))
    };
    let systems = AutonomousSystems::parse(list("", 20).as_bytes()).unwrap();
    let groups = PrefixGroups::parse(&list("g", 10)).unwrap().with_systems(systems);
    let labels = Labels::new(RecordMaker::new(0, TAPS).tap_names_and_sites(), groups);
    let (fixture, mut exporter) = (Fixture::empty(), Exporter::new(Arc::new(labels)));
    let model =
        fixture.records.iter().find(|own| !own.is_attempt() && own.partial_scope().is_none()).unwrap();
    for (group, system) in (0..80).flat_map(|group| (0..250).map(move |system| (group, system))) {
        let lost = if (group, system) == (7, 9) { 50 } else { 1 };
        let c2s =
            Direction { packets: 100, retransmissions: Some(lost), lost_between: None, ..model.c2s.clone() };
        let (client, server) = (([10, group, 0, 1], 4000).into(), ([20, system, 0, 1], 443).into());
        exporter.push_whole(&Record { client, server, c2s, s2c: Direction::default(), ..model.clone() });
    }
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    let all = report(&fixture.sink, ReportKind::Loss, &options("--asn 10 --by group")).await.unwrap();
    assert!(
        all.rows.len() < 40 && all.notes.iter().any(|note| note.contains("only the leading rows")),
        "{all:?}"
    );
    let row = &fixture.report(ReportKind::Loss, &options("--asn 10 --by group")).await[0];
    assert_eq!(
        json!([row["group"], row["retransmissions"], row["retransmitted_pct"]]),
        json!(["g8", 50, 50.0])
    );

    let now = CaptureTime::from_secs(1_800_000_000) + 60 * MINUTE;
    let traffic = latest_traffic(&fixture.sink, now).await.unwrap().unwrap();
    let of_system =
        |asn: &str| traffic.places.iter().find(|row| row.labels.get(1) == Some(&("asn", asn.into())));
    let figures =
        ["retransmissions", "deviation"].map(|column| of_system("10").unwrap().figure(column).unwrap());
    assert_eq!(figures, [129.0, (79.0f64 + 2500.0).sqrt()]);
    assert!(traffic.omitted.contains(&("asn", 50)));
}

#[tokio::test]
async fn older_summaries_say_what_they_lack_and_other_cuts_are_refused() {
    let fixture = Fixture::upgraded();
    for (kind, line) in [(ReportKind::Links, "--by group"), (ReportKind::Rtt, "--asn 1 --by group")] {
        let table = report(&fixture.sink, kind, &options(line)).await.unwrap();
        assert!(
            table.rows.is_empty() && table.notes.iter().any(|note| note.contains("before version 6")),
            "{table:?}"
        );
    }
    for (kind, line, cause) in [
        (ReportKind::Rtt, "--link a>b --by group", "only the loss and links"),
        (ReportKind::Handshakes, "--asn 1 --by group", "only the loss and rtt"),
        (ReportKind::Loss, "--asn 1 --group g --by minute", "--by group or asn"),
        (ReportKind::Links, "--link a>b --group g --by client", "--by group or link"),
        (ReportKind::Links, "--group g --asn 1", "not counted by autonomous system"),
    ] {
        let refusal = report(&fixture.sink, kind, &options(line)).await.expect_err(line).to_string();
        assert!(refusal.contains(cause), "{line}: {refusal}");
    }
}

#[tokio::test]
async fn a_handshake_that_succeeds_late_counts_with_all_its_packets() {
    let like = Fixture::empty().records.into_iter().find(|own| own.handshake == Handshake::Complete).unwrap();
    let record =
        Record { client: ([10, 1, 0, 1], 4000).into(), server: ([192, 0, 2, 1], 443).into(), ..like };
    let mut exporter = Download::book(1, 0, |_, _| ());
    exporter.book(&Booking {
        counted: Opening::of(&record),
        replaced: Some(Opening::untimed(Handshake::Unanswered, Path::NoReply)),
        traffic: [Traffic::of_late_success((3, 2)), Traffic::default()],
        ..Booking::blank(&record)
    });
    let row = &sink_of(exporter).await.report(ReportKind::Loss, &options("--asn 64502 --by group")).await[0];
    assert_eq!(json!([row["connections"], row["packets"], row["retransmissions"]]), json!([1, 3, 2]));
}
