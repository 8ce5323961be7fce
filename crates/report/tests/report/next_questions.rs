//! Percentiles, earlier periods, victims' prefixes and autonomous systems, against the records that were booked.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use crosstap_export::{AutonomousSystems, Exporter, Labels, PrefixGroups, seal};
use crosstap_record::{PartialScope, Record};
use crosstap_report::{ReportKind, report};
use crosstap_testkit::{PushWhole, RecordMaker};
use crosstap_timing::MINUTE;
use serde_json::json;

use crate::fixture::{Fixture, TAPS, options};

#[tokio::test]
async fn percentiles_are_within_a_sixteenth_of_the_records() {
    let fixture = Fixture::full().await;
    let row = &fixture.report(ReportKind::Rtt, &options("--tap dc1-tap01 --by hour")).await[0];
    let is_used = |record: &&Record| {
        !record.is_attempt()
            && record.partial_scope() != Some(PartialScope::OwnTaps)
            && (record.c2s.taps.contains(&0) || record.s2c.taps.contains(&0))
    };
    for (at, side) in ["", "client_", "server_"].into_iter().enumerate() {
        let time_us = |record: &Record| {
            [record.rtt_mean_us.map(u32::cast_signed), record.client_rtt_us, record.server_rtt_us][at]
        };
        let mut times_us = Vec::from_iter(fixture.records.iter().filter(is_used).filter_map(time_us));
        times_us.sort_unstable();
        for percent in [50, 90, 99] {
            let truth = u64::try_from(times_us[(times_us.len() * percent).div_ceil(100) - 1]).unwrap();
            let reported = row[format!("{side}rtt_p{percent}_us")].as_u64().unwrap();
            assert!(reported.abs_diff(truth) <= truth / 16, "{side}{percent}: {reported} for {truth}");
        }
    }
}

#[tokio::test]
async fn a_range_with_older_summaries_has_no_percentiles_and_says_that_it_lacks_prefixes() {
    let fixture = Fixture::full().await;
    fixture.copy_in("upgraded");
    let days = fixture.report(ReportKind::Rtt, &options("--by day")).await;
    assert!(days[0]["rtt_p50_us"].is_null() && days[1]["rtt_p50_us"].is_u64(), "{days:?}");
    assert!(fixture.report(ReportKind::Rtt, &options("--by total")).await[0]["rtt_p50_us"].is_null());
    let victims = report(&fixture.sink, ReportKind::Handshakes, &options("--by prefix")).await.unwrap();
    assert!(victims.notes.iter().any(|note| note.contains("neither prefixes")), "{:?}", victims.notes);
}

#[tokio::test]
async fn an_earlier_period_stands_beside_each_row_also_where_its_traffic_has_gone() {
    let fixture = Fixture::full().await;
    let minutes = fixture.report(ReportKind::Loss, &options("--by minute")).await;
    let line = "--by minute --from 2027-01-15T08:04 --to 2027-01-15T08:07 --compare 3m";
    let rows = fixture.report(ReportKind::Loss, &options(line)).await;
    let packets = |minute: usize| &minutes[minute]["packets"];
    assert_eq!(
        json!(Vec::from_iter(rows.iter().map(|row| [&row["packets"], &row["earlier_packets"]]))),
        json!([[packets(4), packets(1)], [packets(5), packets(2)], [null, packets(3)]])
    );
    assert_eq!(rows[2]["minute"], "2027-01-15T08:06:00.000000Z");
    for (line, ending) in [
        ("--compare 1d", "needs --from"),
        ("--from 1h --compare 30000d", "before 1970"),
        ("--from 1h --compare 90s", "rows are"),
        ("--from 1h --by day --compare 1h", "rows are"),
    ] {
        let refusal =
            report(&fixture.sink, ReportKind::Loss, &options(line)).await.expect_err(line).to_string();
        assert!(refusal.ends_with(ending), "{line}: {refusal}");
    }
}

#[tokio::test]
async fn a_flood_that_is_spread_over_a_prefix_is_one_row_beside_a_scan() {
    let (mut fixture, mut maker) = (Fixture::empty(), RecordMaker::new(4, TAPS));
    maker.unanswered = 1.0;
    fixture.records = maker.take(60_000).collect();
    for (record, turn) in fixture.records.iter_mut().step_by(3).zip(0u32..) {
        record.server = SocketAddr::new(Ipv4Addr::from_bits(0xc612_1000 + turn * 1237 % 4096).into(), 443);
        record.client.set_ip([100, 64, 0, 1].into());
    }
    fixture.publish(&fixture.commits().concat()).await;
    crosstap_sink::roll_up(&fixture.sink).await.unwrap();
    let row = &fixture.report(ReportKind::Handshakes, &options("--by prefix")).await[0];
    assert_eq!(
        json!([row["prefix"], row["failed"], row["error_pct"]]),
        json!(["198.18.16.0/20", 20_000, 0.0])
    );
}

#[tokio::test]
async fn servers_and_prefixes_that_all_fare_alike_still_have_rows() {
    let (fixture, mut maker) = (Fixture::empty(), RecordMaker::new(4, TAPS));
    maker.unanswered = 1.0;
    let (model, mut exporter) = (maker.next().unwrap(), Exporter::new(fixture.labels.clone()));
    for number in 0..3584 {
        let server = (Ipv4Addr::from_bits((1 << 30) + (number << 8)), 80).into();
        exporter.push_whole(&Record { client: ([100, 64, 0, 1], 4000).into(), server, ..model.clone() });
    }
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    for (by, least) in [("--by server", 128), ("--by prefix", 500)] {
        assert!(fixture.report(ReportKind::Handshakes, &options(by)).await.len() >= least, "{by}");
    }
}

#[tokio::test]
async fn a_flood_that_has_changed_its_shape_is_compared_prefix_by_prefix() {
    let (mut fixture, mut maker) = (Fixture::empty(), RecordMaker::new(4, TAPS));
    maker.unanswered = 1.0;
    let model = maker.next().unwrap();
    let start = model.first_seen.floor(MINUTE);
    let failures = [[10, 10, 10, 10], [10, 10, 10, 90], [20, 20, 20, 20]];
    fixture.records.clear();
    for (counts, minute) in failures.into_iter().zip(0u64..) {
        for (count, third) in counts.into_iter().zip(16..) {
            let (server, time) = (([192, 0, third, 1], 80).into(), start + minute * MINUTE);
            let client = ([100, 64, 0, 1], 4000).into();
            fixture.records.extend(vec![
                Record {
                    client,
                    server,
                    first_seen: time,
                    last_seen: time,
                    ..model.clone()
                };
                count
            ]);
        }
    }
    fixture.publish(&fixture.commits().concat()).await;
    let compared = async |minute: u8| {
        let line = format!(
            "--by prefix --from 2027-01-15T08:0{minute} --to 2027-01-15T08:0{} --compare 1m",
            minute + 1
        );
        let rows = fixture.report(ReportKind::Handshakes, &options(&line)).await;
        json!(Vec::from_iter(rows.iter().map(|row| [&row["prefix"], &row["failed"], &row["earlier_failed"]])))
    };
    assert_eq!(
        compared(1).await,
        json!([["192.0.19.0/24", 90, 10], ["192.0.16.0/23", 20, 20], ["192.0.18.0/24", 10, 10]])
    );
    assert_eq!(compared(2).await, json!([["192.0.16.0/22", 80, 120]]));
}

#[tokio::test]
async fn rows_by_hour_have_their_own_part_of_a_gap_of_hours_without_traffic() {
    let fixture = Fixture::empty();
    let start = fixture.records[0].first_seen.floor(60 * MINUTE);
    let (mut exporter, gap) =
        (Exporter::new(fixture.labels.clone()), start + 21 * MINUTE..start + 340 * MINUTE);
    for time in [gap.start, gap.end] {
        exporter.push_whole(&Record { first_seen: time, last_seen: time, ..fixture.records[0].clone() });
    }
    exporter.note_gap(2, gap);
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    let rows = fixture.report(ReportKind::Loss, &options("--by hour")).await;
    let clock = |time: &serde_json::Value| time.as_str().unwrap()[11..16].to_owned();
    let parts = Vec::from_iter(rows.iter().map(|row| [&row["missing_from"], &row["missing_to"]].map(clock)));
    assert_eq!(parts, [["08:21", "09:00"], ["12:00", "13:00"], ["13:00", "13:40"]]);
}

#[tokio::test]
async fn autonomous_systems_have_the_rows_of_groups_with_the_same_prefixes() {
    const TABLE: &str = "100.64.0.0/10 64500\n100.64.0.0/12 4200000000\n2001:db8::/32 64500\n128.0.0.0/1 3";
    let groups =
        PrefixGroups::parse(TABLE).unwrap().with_systems(AutonomousSystems::parse(TABLE.as_bytes()).unwrap());
    let labels = Arc::new(Labels::new(RecordMaker::new(0, TAPS).tap_names_and_sites(), groups));
    let fixture = Fixture { labels, ..Fixture::empty() };
    fixture.publish(&fixture.commits().concat()).await;
    for kind in [ReportKind::Loss, ReportKind::Handshakes, ReportKind::Asymmetry] {
        let of_groups = async |question| {
            let mut rows = fixture.report(kind, &options(question)).await;
            rows.iter_mut().for_each(|row| _ = row.as_object_mut().unwrap().remove("paired_pct"));
            rows
        };
        let mut groups = of_groups("--by group --established").await;
        assert_eq!(groups.len(), 3);
        for row in &mut groups {
            row["asn"] =
                row.as_object_mut().unwrap().remove("group").unwrap().as_str().unwrap().parse().unwrap();
        }
        assert_eq!(fixture.report(kind, &options("--by asn --established")).await, groups);
        assert_eq!(
            fixture.report(kind, &options("--asn AS64500 --by minute")).await,
            of_groups("--group 64500 --by minute").await
        );
    }
}
