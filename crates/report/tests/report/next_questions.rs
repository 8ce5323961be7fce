//! Percentiles, earlier periods, victims' prefixes and autonomous systems, against the records that were booked.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use crosstap_export::{AutonomousSystems, Labels, PrefixGroups};
use crosstap_record::{PartialScope, Record};
use crosstap_report::{ReportKind, report};
use crosstap_testkit::RecordMaker;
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
async fn autonomous_systems_have_the_rows_of_groups_with_the_same_prefixes() {
    const TABLE: &str = "100.64.0.0/10 64500\n100.64.0.0/12 4200000000\n2001:db8::/32 64500\n128.0.0.0/1 3";
    let groups =
        PrefixGroups::parse(TABLE).unwrap().with_systems(AutonomousSystems::parse(TABLE.as_bytes()).unwrap());
    let labels = Arc::new(Labels::new(RecordMaker::new(0, TAPS).tap_names_and_sites(), groups));
    let fixture = Fixture { labels, ..Fixture::empty() };
    fixture.publish(&fixture.commits().concat()).await;
    for kind in [ReportKind::Loss, ReportKind::Handshakes, ReportKind::Asymmetry] {
        let mut groups = fixture.report(kind, &options("--by group --established")).await;
        assert_eq!(groups.len(), 3);
        for row in &mut groups {
            row["asn"] =
                row.as_object_mut().unwrap().remove("group").unwrap().as_str().unwrap().parse().unwrap();
        }
        assert_eq!(fixture.report(kind, &options("--by asn --established")).await, groups);
        assert_eq!(
            fixture.report(kind, &options("--asn AS64500 --by minute")).await,
            fixture.report(kind, &options("--group 64500 --by minute")).await
        );
    }
}
