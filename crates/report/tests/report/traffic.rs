//! The figures for monitoring, and `--established`, on which most of them rest.

use std::sync::Arc;

use crosstap_export::layout::{abandoned_path, minute_of};
use crosstap_export::{Exporter, Labels, PrefixGroups, TapHealth, health_file, seal};
use crosstap_record::{
    Booking, Direction, Fate, Handshake, LinkBooking, Opening, Passage, Path, Record, TrackerOutput,
};
use crosstap_report::{LatestTraffic, ReportKind, TrafficRow, latest_traffic, parse_time, report};
use crosstap_testkit::{PushWhole, RecordMaker};
use crosstap_timing::{CaptureTime, MINUTE, SECOND};

use crate::fixture::{Fixture, options};

fn at(time: &str) -> CaptureTime {
    parse_time(&format!("2027-01-15 {time}")).unwrap()
}

/// Says that the cluster has come as far as `time`.
async fn reach(fixture: &Fixture, time: &str) {
    let taps = [TapHealth { tap: "dc1-tap01".into(), site: "dc1".into(), ..TapHealth::default() }];
    fixture.publish(&[health_file(&format!("n1-{}", at(time).as_micros()), at(time), &taps)]).await;
}

async fn traffic(fixture: &Fixture, now: &str) -> LatestTraffic {
    latest_traffic(&fixture.sink, at(now)).await.unwrap().unwrap()
}

fn labelled<'a>(rows: &'a [TrafficRow], label: &'static str, value: &str) -> &'a TrafficRow {
    let is_of_tap = |row: &TrafficRow| label == "site" && row.labels[0].1 == "tap";
    rows.iter().find(|row| row.labels.contains(&(label, value.into())) && !is_of_tap(row)).unwrap()
}

/// The fixture's records up to 08:03:59, of which none is partial.
async fn four_whole_minutes() -> Fixture {
    let mut fixture = Fixture::empty();
    fixture.records.retain(|record| record.last_seen < at("08:04") && record.partial_scope().is_none());
    fixture.publish(&fixture.commits().concat()).await;
    fixture
}

#[tokio::test]
async fn a_minute_is_shown_once_the_cluster_has_counted_it_whatever_the_clock_says() {
    let fixture = four_whole_minutes().await;
    assert!(latest_traffic(&fixture.sink, at("08:04:50")).await.unwrap().is_none());
    reach(&fixture, "08:04:18").await;
    assert_eq!(traffic(&fixture, "08:04:50").await.end, at("08:03"));
    assert_eq!(traffic(&fixture, "09:00").await.end, at("08:03"));
    reach(&fixture, "08:04:19").await;
    assert_eq!(traffic(&fixture, "08:04:50").await.end, at("08:04"));
}

#[tokio::test]
async fn the_figures_are_the_reports_of_that_minute() {
    let fixture = four_whole_minutes().await;
    reach(&fixture, "08:04:25").await;
    let LatestTraffic { places, links, .. } = traffic(&fixture, "08:04:30").await;
    let minute = "--from 2027-01-15T08:03 --to 2027-01-15T08:04";
    let columns = [
        (ReportKind::Handshakes, "", &["attempts", "established_pct"][..]),
        (ReportKind::Loss, "--established", &["packets", "retransmissions", "retransmitted_pct"]),
        (ReportKind::Rtt, "--established", &["rtt_mean_us", "rtt_base_us"]),
        (ReportKind::Asymmetry, "--established", &["asymmetric_pct", "bytes"]),
    ];
    for (by, (kind, only, columns)) in
        ["tap", "site", "group"].into_iter().flat_map(|by| columns.map(|own| (by, own)))
    {
        let rows = fixture.report(kind, &options(&format!("{minute} --by {by} {only}"))).await;
        assert!(!rows.is_empty());
        for (row, column) in rows.iter().flat_map(|row| columns.iter().map(move |column| (row, column))) {
            let figure = labelled(&places, by, row[by].as_str().unwrap()).figure(column);
            assert_eq!(figure.map(|x| x as f32), row[column].as_f64().map(|x| x as f32), "{column} of {row}");
        }
    }
    let worst = &fixture.report(ReportKind::Loss, &options(&format!("{minute} --by link"))).await[0];
    let name = format!("{}>{}", worst["upstream_tap"], worst["downstream_tap"]).replace('"', "");
    assert_eq!(
        labelled(&links, "link", &name).figure("lost_between_taps"),
        worst["lost_between_taps"].as_f64()
    );
}

#[tokio::test]
async fn an_incomplete_minute_has_no_rates_and_no_zeros() {
    let fixture = four_whole_minutes().await;
    reach(&fixture, "08:04:25").await;
    assert_eq!(traffic(&fixture, "08:04:30").await.places[0].figure("whole"), Some(1.0));
    fixture.sink.put(&abandoned_path(minute_of(at("08:03"))), Default::default()).await.unwrap();
    let LatestTraffic { places, links, .. } = traffic(&fixture, "08:04:30").await;
    assert!(places[0].figure("attempts") > Some(0.0) && !links.is_empty());
    for row in places.iter().chain(&links) {
        assert_eq!(row.figure("whole"), Some(0.0));
        for column in ["established_pct", "retransmitted_pct", "rtt_mean_us", "lost_pct", "dead"] {
            assert_eq!(row.figure(column), None, "{column} of {:?}", row.labels);
        }
        assert!(
            ["failed", "retransmissions", "lost_between_taps"].iter().all(|own| row.figure(own) != Some(0.0))
        );
    }
}

#[tokio::test]
async fn a_link_is_dead_or_alive_only_on_evidence() {
    let fixture = Fixture::empty();
    let dead_after = async |name: &str, minute: &str, fate| {
        let mut exporter = Exporter::new(fixture.labels.clone());
        let start = at(minute);
        for record in &fixture.records[..20] {
            let (first_seen, last_seen) = (start + 10 * SECOND, start + 19 * SECOND);
            let record = &Record { first_seen, last_seen, ..record.clone() };
            let passage = Passage { fate, packets: 5, segments: 5, ..Passage::between(0, 1) };
            let passages = [[passage].into_iter().collect(), Default::default()];
            exporter.book_links(&LinkBooking { record, passages, rtt: Default::default(), scope: None });
            exporter.push_whole(record);
        }
        fixture.publish(&seal(name, vec![exporter.cut()])).await;
        let now = start + MINUTE + 25 * SECOND;
        let taps = [TapHealth { tap: "dc1-tap01".into(), ..TapHealth::default() }];
        fixture.publish(&[health_file(name, now, &taps)]).await;
        let links = latest_traffic(&fixture.sink, now).await.unwrap().unwrap().links;
        let name = |tap| fixture.labels.tap_name(tap);
        labelled(&links, "link", &format!("{}>{}", name(0), name(1))).figure("dead")
    };
    assert_eq!(dead_after("n1-0-1", "08:01", Fate::Unknown).await, None);
    assert_eq!(dead_after("n1-0-2", "08:02", Fate::Crossed { until: at("08:02:19") }).await, Some(0.0));
    assert_eq!(dead_after("n1-0-3", "08:03", Fate::Stopped { since: at("08:03:11") }).await, Some(1.0));
    assert_eq!(dead_after("n1-0-4", "08:04", Fate::Unknown).await, Some(1.0));
    dead_after("n1-0-5", "08:05", Fate::Crossed { until: at("08:05:19") }).await;
    assert_eq!(dead_after("n1-0-6", "08:06", Fate::Crossed { until: at("08:06:19") }).await, Some(0.0));
}

#[tokio::test]
async fn only_the_busiest_groups_have_rows() {
    let fixture = Fixture::empty();
    let list: String = (0..250).map(|number| format!("10.{number}.0.0/16 g{number}\n")).collect();
    let taps = RecordMaker::new(3, 12).tap_names_and_sites();
    let mut exporter = Exporter::new(Arc::new(Labels::new(taps, PrefixGroups::parse(&list).unwrap())));
    let like = fixture.records.iter().find(|record| record.partial_scope().is_none()).unwrap();
    for number in 0..250 {
        let c2s = Direction { packets: 1 + u64::from(number), ..like.c2s.clone() };
        let (client, server) = (([10, number, 0, 1], 1024).into(), ([192, 0, 2, 1], 443).into());
        exporter.push_whole(&Record { client, server, c2s, ..like.clone() });
    }
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    let LatestTraffic { places, omitted, .. } = traffic(&fixture, "09:00").await;
    let groups =
        Vec::from_iter(places.iter().filter(|row| row.labels[0].1 == "group").map(|row| &*row.labels[1].1));
    assert_eq!((groups.len(), groups[0], groups[199]), (200, "g249", "g50"));
    assert!(omitted.contains(&("group", 50)));
}

#[tokio::test]
async fn an_attempt_that_succeeds_later_is_established_with_all_its_packets() {
    let fixture = Fixture::empty();
    let is_plain =
        |record: &&Record| record.handshake == Handshake::Complete && record.partial_scope().is_none();
    let whole = fixture.records.iter().find(is_plain).unwrap();
    let c2s = Direction {
        packets: 4,
        retransmissions: Some(3),
        taps: whole.c2s.taps.clone(),
        ..Direction::default()
    };
    let attempt = Record {
        handshake: Handshake::Unanswered,
        path: Path::NoReply,
        c2s,
        s2c: Direction::default(),
        ..whole.clone()
    };
    let publish = async |name, booking: Booking<'_>| {
        let mut exporter = Exporter::new(fixture.labels.clone());
        exporter.book(&booking);
        fixture.publish(&seal(name, vec![exporter.cut()])).await;
        fixture.report(ReportKind::Loss, &options("--by total --established")).await
    };
    let (first, all) = (Booking::of(&attempt), Booking::of(whole));
    assert!(publish("n1-0-1", first.clone()).await.is_empty());
    let traffic = [0, 1].map(|at| all.traffic[at].since(&first.traffic[at]));
    let rows = publish("n1-0-2", Booking { traffic, replaced: Opening::of(&attempt), ..all }).await;
    assert_eq!(rows[0]["connections"], 1);
    assert_eq!(rows[0]["packets"], whole.c2s.packets + whole.s2c.packets);
}

#[tokio::test]
async fn established_servers_lack_only_the_failed_handshakes() {
    let fixture = four_whole_minutes().await;
    let rows = fixture.report(ReportKind::Loss, &options("--by server --established")).await;
    let own = fixture.records.iter().filter(|record| record.server.ip().to_string() == rows[0]["server"]);
    let (failed, established): (Vec<&Record>, Vec<_>) = own.partition(|record| record.handshake.is_attempt());
    assert!(!failed.is_empty() && rows[0]["error_pct"] == 0.0);
    assert_eq!(rows[0]["connections"], established.len());
}

#[tokio::test]
async fn older_summaries_do_not_pass_for_having_no_established_connections() {
    let fixture = Fixture::upgraded();
    let refusal = report(&fixture.sink, ReportKind::Loss, &options("--established")).await.unwrap_err();
    assert!(refusal.to_string().contains("before version 4"), "{refusal}");
    let total = &traffic(&fixture, "09:00").await.places[0];
    assert!(total.figure("all_packets") > Some(0.0));
    assert_eq!((total.figure("packets"), total.figure("asymmetric_pct")), (None, None));
}
