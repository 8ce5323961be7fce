//! `report routes`: of packets through a tracker, and of made-up bookings.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use crosstap_export::summary::WRITTEN_ROUTES;
use crosstap_export::{AutonomousSystems, Exporter, Labels, Nats, PrefixGroups, seal};
use crosstap_packet::{Flags, FlowKey, Packet, Segment, Side, TapId};
use crosstap_record::{Booking, Handshake, Nat, Path, Record, TapOrder, TrackerOutput};
use crosstap_report::{ReportKind, report};
use crosstap_sink::{digest_all, roll_up};
use crosstap_testkit::RecordMaker;
use crosstap_timing::{MICROSECOND, MILLISECOND, MINUTE, SECOND};
use serde_json::Value;

use crate::fixture::{Fixture, options};
use crate::late_gaps::{late_gap, publish};
use crate::routes::{START, analysed, rerouted_after};

type Ways<'a> = [&'a [TapId]; 2];

/// A connection in each of the `seconds`. With `routers`, one stands between every two taps.
fn talks(server: &str, seconds: Range<u64>, ways: Ways, routers: bool) -> Vec<(TapId, Packet)> {
    let mut sightings = Vec::new();
    for second in seconds {
        let client = SocketAddr::from(([10, 0, 0, 1], 1000 + second as u16));
        let (key, _) = FlowKey::of(client, SocketAddr::new(server.parse().unwrap(), 443)).unwrap();
        let (syn, ack, fin) = (Flags::SYN, Flags::ACK, Flags::FIN | Flags::ACK);
        let script = [
            (syn, 0, 0, 0),
            (syn | ack, 0, 1, 0),
            (ack, 1, 1, 9),
            (ack, 1, 10, 9),
            (fin, 10, 10, 0),
            (fin, 10, 11, 0),
            (ack, 11, 11, 0),
        ];
        for ((flags, seq, ack, len), turn) in script.into_iter().zip(0..) {
            let sender = [Side::Low, Side::High][turn as usize % 2];
            for (&tap, hop) in ways[sender as usize].iter().zip(0..) {
                let time = START
                    + second * SECOND
                    + turn * 10 * MILLISECOND
                    + u64::from(hop) * 7 * MICROSECOND * (turn % 2 + 1);
                let ttl = if routers { 60 - hop } else { 60 };
                let segment =
                    Segment { time, sender, flags, seq, ack, len, window: 1000, ttl, ..Segment::default() };
                sightings.push((tap, Packet { key, segment }));
            }
        }
    }
    sightings
}

async fn of_talks(talks: &[Vec<(TapId, Packet)>], gap: Option<(TapId, Range<u64>)>) -> Fixture {
    let mut sightings = talks.concat();
    sightings.sort_by_key(|(_, packet)| packet.segment.time);
    analysed(&sightings, gap.map(|(tap, gap)| (tap, START + gap.start * SECOND..START + gap.end * SECOND)))
        .await
}

/// These columns of each row, between bars. Times are cut down to their hour and minute.
async fn rows(fixture: &Fixture, query: &str, columns: &str) -> Vec<String> {
    let text = |value: &Value| match value.as_str() {
        Some(text) if text.starts_with("2027-") => text[11..16].to_owned(),
        text => text.map_or(value.to_string(), String::from),
    };
    let line = |row: &Value| Vec::from_iter(columns.split(' ').map(|column| text(&row[column]))).join(" | ");
    fixture.report(ReportKind::Routes, &options(query)).await.iter().map(line).collect()
}

#[tokio::test]
async fn a_moved_route_is_the_first_row_with_its_prefix_and_minute() {
    let (usual, moved): (Ways, Ways) = ([&[3, 0, 1], &[1, 0, 3]], [&[3, 0, 1], &[5, 4, 3]]);
    let all = [("10.1.0.1", 0..420, usual), ("10.2.0.1", 0..200, usual), ("10.2.0.9", 200..420, moved)];
    let fixture =
        of_talks(&all.map(|(server, seconds, ways)| talks(server, seconds, ways, true)), None).await;
    assert_eq!(
        rows(&fixture, "--by prefix", "prefix way_out way_back path connections since until change").await,
        [
            "10.2.0.0/24 | t3 > t0 > t1 | t5 > t4 > t3 | asymmetric | 220 | 08:03 | 08:06 | new",
            "10.2.0.0/24 | t3 > t0 > t1 | t1 > t0 > t3 | symmetric | 200 | 08:00 | 08:03 | gone",
            "10.1.0.0/24 | t3 > t0 > t1 | t1 > t0 > t3 | symmetric | 420 | 08:00 | 08:06 | null",
        ]
    );
    let query = "--by minute --group low --site s2 --from 2027-01-15T08:02 --to 2027-01-15T08:05";
    assert_eq!(rows(&fixture, query, "minute connections").await, ["08:03 | 40", "08:04 | 60"]);
    assert_eq!(rows(&fixture, "--from 2027-01-15T08:04", "share_pct change").await, ["50.0 | null"; 2]);
}

#[tokio::test]
async fn the_same_taps_in_the_opposite_order_are_another_route_and_clocks_alone_give_no_order() {
    let all = [
        talks("10.1.0.1", 0..30, [&[0, 1], &[1, 0]], true),
        talks("10.1.0.2", 0..2, [&[1, 0], &[0, 1]], true),
        talks("10.1.0.3", 0..10, [&[4, 3], &[3, 4]], false),
    ];
    assert_eq!(
        rows(&of_talks(&all, None).await, "", "way_out way_back connections").await,
        ["t0 > t1 | t1 > t0 | 30", "t3, t4 | t3, t4 | 10", "t1 > t0 | t0 > t1 | 2"]
    );
}

#[tokio::test]
async fn a_missing_tap_makes_no_route_shorter_or_new_and_leaves_the_others_whole() {
    let all = [
        talks("10.1.0.1", 0..420, [&[0, 1, 2], &[2, 1, 0]], true),
        talks("10.1.0.2", 0..420, [&[3], &[4]], true),
        talks("10.1.0.3", 0..420, [&[1], &[1]], true),
        talks("10.1.0.4", 60..70, [&[5], &[5]], true),
    ];
    let fixture = of_talks(&all, Some((1, 0..200))).await;
    assert_eq!(
        rows(&fixture, "", "way_out way_back path change").await,
        [
            "t3 | t4 | asymmetric | null",
            "t0 > t1 > t2 | t2 > t1 > t0 | symmetric | null",
            "t1 | t1 | symmetric | null",
            "t5, ? | t5, ? | undetermined | null",
            "null | null | unknown | null",
        ]
    );
    let counts =
        rows(&fixture, "", "connections").await.into_iter().map(|count| count.parse::<u64>().unwrap());
    let counts = Vec::from_iter(counts);
    assert_eq!([counts[0], counts[1] + counts[4], counts[3]], [420, 420 + 220 - counts[2], 10]);
}

#[tokio::test]
async fn a_connection_counts_with_its_final_taps_however_late_it_moves() {
    for after_minutes in [3, 40, 250] {
        let fixture = analysed(&rerouted_after(after_minutes), None).await;
        for _ in ["minutes", "digests"] {
            for by in ["total", "prefix", "group", "day"] {
                let rows = rows(&fixture, &format!("--by {by}"), "way_out way_back connections").await;
                assert_eq!(rows, ["t0 | t0 | 6", "t0 | t0, t1 | 6"], "{after_minutes} by {by}");
            }
            assert_eq!(rows(&fixture, "--to 2027-01-15T08:01", "connections").await, ["2", "2"]);
            digest_all(&fixture.sink, u64::MAX).await.unwrap();
        }
    }
}

#[tokio::test]
async fn minutes_of_an_earlier_release_are_named_and_do_not_pass_for_whole() {
    let fixture = Fixture::full().await;
    fixture.copy_in("../../cli/tests/formats/v5/cluster/records");
    for _ in ["minutes", "digests"] {
        let ask = async |query| report(&fixture.sink, ReportKind::Routes, &options(query)).await.unwrap();
        let (all, later) = (ask("").await, ask("--from 2027-01-15T07:50 --to 2027-01-15T09:00").await);
        assert!(
            all.problems.iter().any(|problem| problem.text.contains("have no routes")),
            "{:?}",
            all.problems
        );
        assert!(later.problems.is_empty() && later.rows.len() > 10 && later.rows.len() == all.rows.len());
        digest_all(&fixture.sink, u64::MAX).await.unwrap();
    }
}

/// Counts so many connections in a second, whose taps come in the order given.
fn count(
    exporter: &mut Exporter,
    [client, server]: [&str; 2],
    ways: Ways,
    (second, connections): (u64, u32),
) {
    let mut record = Record {
        client: SocketAddr::new(client.parse().unwrap(), 1000),
        server: SocketAddr::new(server.parse().unwrap(), 443),
        last_seen: START + second * SECOND,
        handshake: Handshake::Complete,
        ..RecordMaker::new(1, 1).next().unwrap()
    };
    [record.c2s.taps, record.s2c.taps] = ways.map(|way| way.iter().copied().collect());
    [&mut record.c2s.taps, &mut record.s2c.taps].into_iter().for_each(|taps| taps.sort_unstable());
    record.path = Path::of(&record.c2s.taps, &record.s2c.taps, true);
    let whole = Booking::of(&record);
    let order =
        [0, 1].map(|at| TapOrder::among(whole.taps[at], ways[at].windows(2).map(|link| (link[0], link[1]))));
    (0..connections).for_each(|_| exporter.book(&Booking { order, ..whole }));
}

fn exporter_of(taps: &[&str], groups: PrefixGroups) -> Exporter {
    Exporter::new(Arc::new(Labels::new(
        taps.iter().map(|&tap| (tap.into(), String::new())).collect(),
        groups,
    )))
}

#[tokio::test]
async fn a_nats_legs_are_one_route_where_all_inside_legs_took_one_and_count_once() {
    let nat = Nat {
        name: "cgn".into(),
        inside: vec!["100.64.0.0/10".parse().unwrap()],
        pool: vec!["203.0.113.0/24".parse().unwrap()],
        inside_taps: vec!["in".into()],
        outside_taps: vec!["out".into()],
        ..Nat::default()
    };
    let systems = AutonomousSystems::parse(b"192.0.2.0/24 1\n192.0.2.128/25 2\n198.51.0.0/16 3").unwrap();
    let groups = PrefixGroups::parse("100.64.0.0/10 mobile").unwrap().with_systems(systems);
    let mut exporter = exporter_of(&["peer", "out", "in", "access"], groups.with_nats(Nats::new(vec![nat])));
    let mut book = |ends, ways, connections| count(&mut exporter, ends, ways, (0, connections));
    book(["100.64.0.1", "192.0.2.1"], [&[2], &[2]], 40);
    book(["203.0.113.1", "192.0.2.1"], [&[1, 0], &[0, 1]], 30);
    book(["203.0.113.1", "192.0.2.1"], [&[1, 0], &[1]], 10);
    book(["198.18.0.1", "192.0.2.1"], [&[2, 1, 0], &[0, 1, 2]], 10);
    book(["100.64.0.1", "198.51.100.1"], [&[2], &[2]], 6);
    book(["100.64.0.1", "198.51.100.1"], [&[3, 2], &[2, 3]], 2);
    book(["203.0.113.1", "198.51.100.1"], [&[1], &[1]], 8);
    // The outside legs' shards have yet to commit the latest.
    book(["100.64.0.1", "192.0.2.200"], [&[2], &[2]], 40);
    book(["203.0.113.1", "192.0.2.200"], [&[1], &[1]], 37);
    let fixture = Fixture::empty();
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    assert_eq!(
        rows(&fixture, "--by prefix", "prefix way_out way_back share_pct leg").await,
        [
            "192.0.2.0/25 | in > out > peer | peer > out > in | 80.0 | null",
            "192.0.2.0/25 | in > out > peer | out > in | 20.0 | null",
            "192.0.2.128/25 | in > out | out > in | 92.5 | null",
            "192.0.2.128/25 | null | null | 7.5 | null",
            "198.51.0.0/16 | [cgn] > out | out > [cgn] | 100.0 | outside",
            "198.51.0.0/16 | in > [cgn] | [cgn] > in | 75.0 | inside",
            "198.51.0.0/16 | access > in > [cgn] | [cgn] > in > access | 25.0 | inside",
        ]
    );
    assert_eq!(rows(&fixture, "--asn 1", "asn connections").await, ["1 | 40", "1 | 10"]);
    assert_eq!(
        rows(&fixture, "--by group", "group connections leg").await,
        ["mobile | 86 | inside", "mobile | 2 | inside"]
    );
}

#[tokio::test]
async fn the_order_of_nine_tenths_of_a_routes_connections_stands_for_all_even_if_it_says_less() {
    let mut exporter = exporter_of(&["a", "b"], PrefixGroups::default());
    for (server, ordered, unordered) in [("10.1.0.1", 90, 10), ("10.2.0.1", 5, 45), ("10.3.0.1", 20, 10)] {
        count(&mut exporter, ["10.0.0.1", server], [&[1, 0], &[0]], (0, ordered));
        let mut record = RecordMaker::new(1, 1).next().unwrap();
        (record.server, record.handshake) =
            (SocketAddr::new(server.parse().unwrap(), 1), Handshake::Complete);
        (0..unordered).for_each(|_| {
            exporter.book(&Booking { time: START, taps: [&[0, 1], &[0]], ..Booking::of(&record) })
        });
    }
    let fixture = Fixture::empty();
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    assert_eq!(
        rows(&fixture, "--by prefix", "way_out connections").await,
        ["b > a | 100", "a, b | 50", "b > a | 20", "a, b | 10"]
    );
}

#[tokio::test]
async fn a_gap_that_is_found_late_makes_no_route_shorter() {
    let fixture = Fixture::empty();
    let mut exporter = Exporter::new(fixture.labels.clone());
    for (way, second) in [(&[0, 3][..], 0), (&[0, 3], 250), (&[0], 260)] {
        count(&mut exporter, ["10.0.0.1", "10.0.0.2"], [way, &[0]], (second, 5));
    }
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    assert_eq!(rows(&fixture, "", "path connections").await, ["asymmetric | 10", "symmetric | 5"]);
    publish(&fixture, &[late_gap(3, 255..265, 6)]).await;
    assert_eq!(rows(&fixture, "", "path connections").await, ["asymmetric | 5", "unknown | 10"]);
}

#[tokio::test]
async fn among_a_thousand_taps_the_tables_stay_bounded_the_sum_exact_and_each_row_within_its_error() {
    let (fixture, mut maker) = (Fixture::empty(), RecordMaker::new(9, 1000));
    (maker.unanswered, maker.with_data, maker.spacing) = (0.0, 1.0, 20 * MILLISECOND);
    let labels = Arc::new(Labels::new(maker.tap_names_and_sites(), PrefixGroups::default()));
    let ([mut truth, mut prefixes], mut all) = (<[BTreeMap<String, u64>; 2]>::default(), 0);
    for commit in 0..3 {
        let mut exporter = Exporter::new(labels.clone());
        for record in maker.by_ref().take(12_000) {
            exporter.book(&Booking { time: START + commit / 2 * 240 * MINUTE, ..Booking::of(&record) });
            let names = |taps| {
                Vec::from_iter(labels.sorted_by_name(taps).iter().map(|&tap| labels.tap_name(tap))).join(", ")
            };
            *truth
                .entry(format!("{} | {}", names(&record.c2s.taps), names(&record.s2c.taps)))
                .or_default() += 1;
            let prefix =
                ipnet::IpNet::new_assert(record.server.ip(), if record.server.is_ipv4() { 24 } else { 48 });
            *prefixes.entry(prefix.trunc().to_string()).or_default() += 1;
            all += 1;
        }
        fixture.publish(&seal(&format!("n1-0-{commit}"), vec![exporter.cut()])).await;
    }
    assert!(truth.len() > 3 * WRITTEN_ROUTES, "{}", truth.len());
    roll_up(&fixture.sink).await.unwrap();
    for _ in ["minutes", "digests"] {
        let number = |row: &Value, column: &str| row[column].as_f64().unwrap();
        for by in ["total", "prefix"] {
            let rows = fixture.report(ReportKind::Routes, &options(&format!("--by {by}"))).await;
            assert_eq!(rows.iter().map(|row| number(row, "connections")).sum::<f64>(), all as f64);
            assert!(rows.iter().filter(|row| row["path"] != "folded").count() < 2 * WRITTEN_ROUTES);
        }
        let most_unlisted = async |query| {
            let notes =
                report(&fixture.sink, ReportKind::Routes, &options(query)).await.unwrap().notes.concat();
            let most: u64 = notes.split("up to ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
            assert!(most < all / 1000, "{most} {query}");
            most
        };
        let mut unlisted = prefixes.clone();
        for row in fixture.report(ReportKind::Routes, &options("--by prefix")).await {
            let Some(prefix) = row["prefix"].as_str() else { continue };
            *unlisted.get_mut(prefix).unwrap() -= row["connections"].as_u64().unwrap();
        }
        assert!(unlisted.into_values().max().unwrap() <= most_unlisted("--by prefix").await);
        let (mut unlisted, rows) = (truth.clone(), fixture.report(ReportKind::Routes, &options("")).await);
        assert_eq!(rows[0]["error_pct"], 0.0);
        for row in rows.iter().filter(|row| row["path"] != "folded") {
            let [out, back] = ["way_out", "way_back"].map(|way| row[way].as_str().unwrap_or(""));
            let (expected, given) =
                (unlisted.remove(&format!("{out} | {back}")).unwrap() as f64, number(row, "connections"));
            assert!(
                (given..=given * (1.0001 + number(row, "error_pct") / 100.0)).contains(&expected),
                "{row}"
            );
        }
        assert!(unlisted.into_values().max().unwrap() <= most_unlisted("").await);
        digest_all(&fixture.sink, u64::MAX).await.unwrap();
    }
}

#[tokio::test]
async fn cuts_that_routes_are_not_counted_by_are_refused() {
    let fixture = Fixture::empty();
    for query in
        ["--by tap", "--by prefix --asn 1", "--by asn --group a", "--link a>b", "--from 1h --compare 1h"]
    {
        let error = report(&fixture.sink, ReportKind::Routes, &options(query)).await.unwrap_err();
        assert!(error.to_string().starts_with("routes "), "{query}: {error}");
    }
}
