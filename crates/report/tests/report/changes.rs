//! `report changes`, on steady traffic and on staged incidents.

use crosstap_export::{Exporter, TapHealth, health_file, seal};
use crosstap_record::Fate;
use crosstap_report::{ReportKind, ReportTable, parse_time, report};
use crosstap_testkit::Download;
use crosstap_timing::{MINUTE, SECOND};
use rand::Rng;

use crate::fixture::{Fixture, options};

const SINCE: &str = "--since 2027-01-15T08:20";

pub async fn sink_of(mut exporter: Exporter) -> Fixture {
    let fixture = Fixture::empty();
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    fixture
}

async fn ask(fixture: &Fixture, line: &str) -> ReportTable {
    let table = report(&fixture.sink, ReportKind::Changes, &options(line)).await.unwrap();
    assert_eq!(table.problems, []);
    table
}

/// Each row's name and measure.
fn listed(table: &ReportTable) -> Vec<String> {
    table.rows.iter().map(|row| format!("{} {}", row[1].for_table(), row[2].for_table())).collect()
}

fn note<'a>(table: &'a ReportTable, part: &str) -> &'a str {
    table.notes.iter().find(|note| note.contains(part)).unwrap_or_else(|| panic!("{part}: {:?}", table.notes))
}

#[tokio::test]
async fn steady_traffic_with_heavy_tails_lists_nothing() {
    for seed in 0..12 {
        let table = ask(&sink_of(Download::book(seed, 40, |_, _| ())).await, SINCE).await;
        assert_eq!(listed(&table), [""; 0], "seed {seed}");
        assert!(note(&table, "Compared").contains("in 20 rows."), "{:?}", table.notes);
    }
}

#[tokio::test]
async fn a_link_that_begins_to_lose_comes_first_with_its_minutes_and_then_those_it_hurts() {
    let fixture = sink_of(Download::book(1, 40, |own, rng| {
        if own.peer == 2 && (25..28).contains(&own.minute) {
            own.lose(0.03, rng);
        }
    }))
    .await;
    let rows = fixture.report(ReportKind::Changes, &options(SINCE)).await;
    let minutes = "--link peer2>core2 --from 2027-01-15T08:25 --to 2027-01-15T08:28";
    let during = &fixture.report(ReportKind::Links, &options(minutes)).await[0];
    let before =
        &fixture.report(ReportKind::Links, &options("--link peer2>core2 --to 2027-01-15T08:20")).await[0];
    assert_eq!([&rows[0]["name"], &rows[1]["name"]], ["peer2>core2", "AS64502"]);
    assert_eq!(
        [&rows[0]["from"], &rows[0]["to"]],
        ["2027-01-15T08:25:00.000000Z", "2027-01-15T08:28:00.000000Z"]
    );
    for (column, truth) in [("before", before), ("after", during)] {
        assert!(
            (rows[0][column].as_f64().unwrap() - truth["lost_pct"].as_f64().unwrap()).abs() < 1e-9,
            "{rows:?}"
        );
    }
    assert_eq!(rows[0]["ongoing"], false);
    assert!(rows[2..].iter().all(|row| row["kind"] == "group" || row["kind"] == "total"), "{rows:?}");

    for (filter, names) in
        [("--by link", vec!["peer2>core2"]), ("--asn 64501", vec![]), ("--by site", vec!["site2"])]
    {
        let rows = fixture.report(ReportKind::Changes, &options(&format!("{SINCE} {filter}"))).await;
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row["name"].clone())), names, "{filter}");
    }
    let compared =
        ask(&fixture, "--since 2027-01-15T08:25 --to 2027-01-15T08:30 --compare 20m --limit 1").await;
    assert_eq!(listed(&compared), ["peer2>core2 lost_pct"]);
    note(&compared, "with 2027-01-15 08:05 to 2027-01-15 08:09");
    let late = ask(&fixture, "--since 2027-01-15T08:26 --limit 1").await;
    assert_eq!(listed(&late), ["peer2>core2 lost_pct"], "it began a minute before the range");
}

#[tokio::test]
async fn one_connections_burst_is_no_change_and_hides_none() {
    for (share, rows) in [(0.0, vec![]), (0.03, vec!["peer2>core2 lost_pct"])] {
        let mut has_burst = false;
        let fixture = sink_of(Download::book(2, 40, |own, rng| match (own.peer, own.minute) {
            (2, 30) if !std::mem::replace(&mut has_burst, true) => {
                (own.segments, own.lost, own.rtt_us, own.is_answered) = (100_000, 30_000, 9_000_000, true)
            }
            (2, 30..) => own.lose(share, rng),
            _ => {}
        }))
        .await;
        assert_eq!(listed(&ask(&fixture, &format!("{SINCE} --by link")).await), rows);
        assert_eq!(ask(&fixture, SINCE).await.rows.is_empty(), rows.is_empty());
    }
}

#[tokio::test]
async fn bursts_that_hit_many_connections_every_few_minutes_are_the_usual() {
    let fixture = sink_of(Download::book(3, 40, |own, rng| {
        if own.minute % 7 == 3 {
            own.lose(0.05, rng);
            own.is_answered &= rng.random_bool(0.5);
        }
    }))
    .await;
    assert_eq!(listed(&ask(&fixture, SINCE).await), [""; 0]);
}

#[tokio::test]
async fn delay_round_trips_and_failed_handshakes_are_listed_and_a_moved_clock_is_not() {
    let fixture = sink_of(Download::book(4, 40, |own, rng| match (own.peer, own.minute) {
        (0, 20..) => (own.delay_us, own.rtt_us) = (own.delay_us + 60_000, own.rtt_us + 60_000),
        (1, 20..) => own.delay_us += 60_000,
        (3, 35..) => own.is_answered &= rng.random_bool(0.5),
        _ => {}
    }))
    .await;
    assert_eq!(listed(&ask(&fixture, &format!("{SINCE} --by link")).await), ["peer0>core0 delay_mean_ms"]);
    let systems = ask(&fixture, &format!("{SINCE} --by asn")).await;
    assert_eq!(listed(&systems), ["AS64503 failed_pct", "AS64500 rtt_mean_ms"]);
}

#[tokio::test]
async fn a_dead_link_comes_before_a_lossy_one() {
    let died = parse_time("2027-01-15T08:39:20").unwrap();
    let fixture = sink_of(Download::book(5, 40, |own, rng| match (own.peer, own.minute) {
        (0, 20..) => own.lose(0.1, rng),
        (1, 39) => own.fate = Fate::Stopped { since: died },
        _ => {}
    }))
    .await;
    let table = ask(&fixture, &format!("{SINCE} --by link")).await;
    assert_eq!(listed(&table), ["peer1>core1 dead_seconds", "peer0>core0 lost_pct"]);
    let cells = Vec::from_iter(table.rows[0][3..8].iter().map(|cell| cell.for_table()));
    assert_eq!(cells, ["0", "40", "2027-01-15T08:39:20Z", "2027-01-15T08:40:00Z", "true"]);
}

#[tokio::test]
async fn a_missing_tap_that_hides_the_sound_traffic_is_a_note_and_one_that_hides_little_is_not() {
    // Peer 3 has always been lossy. Without the others' traffic, each group's loss is four times as high.
    let with_missing = async |peers: std::ops::Range<u8>, share: f64| {
        let mut exporter = Download::book(6, 40, |own, rng| {
            own.lose(if own.peer == 3 { 0.05 } else { share * f64::from(own.minute >= 20) }, rng);
            own.is_seen =
                own.minute < 20 || !peers.contains(&own.peer) || (share > 0.0 && rng.random_bool(0.9));
        });
        let start = parse_time("2027-01-15T08:20").unwrap();
        (2 * peers.start..2 * peers.end)
            .for_each(|tap| exporter.note_gap(tap.into(), start..start + 1200 * SECOND));
        ask(&sink_of(exporter).await, SINCE).await
    };
    let hidden = with_missing(0..3, 0.0).await;
    assert_eq!(listed(&hidden), [""; 0]);
    assert!(note(&hidden, "look worse").contains("group group0"));
    assert!(note(&hidden, "no traffic any more").contains("link peer0>core0"));
    note(&hidden, "peer2 were missing since 2027-01-15T08:20:00Z and");
    assert!(listed(&with_missing(0..1, 0.05).await).contains(&"- retransmitted_pct".into()));
}

#[tokio::test]
async fn what_cannot_be_compared_is_named() {
    let fixture = sink_of(Download::book(7, 40, |own, rng| {
        own.is_seen = !(30..35).contains(&own.minute)
            && (own.group != 1 || own.minute >= 20)
            && (own.group != 2 || rng.random_bool(0.005));
    }))
    .await;
    let table = ask(&fixture, SINCE).await;
    assert_eq!(listed(&table), [""; 0]);
    note(&table, "The earlier period has traffic in at most 20 of its 60 minutes.");
    note(&table, "The range has traffic in at most 15 of its 20 minutes.");
    assert!(note(&table, "no traffic in the earlier period").ends_with(": group group1."));
    assert!(note(&table, "so little traffic").ends_with(": group group2."));
    for (line, start) in
        [("--since 2027-01-15T08:00", "The earlier period, "), ("--since 2027-01-15T09:00", "The range, ")]
    {
        assert!(note(&ask(&fixture, line).await, "nothing could be compared").starts_with(start));
    }
    note(&ask(&Fixture::empty(), "").await, "nothing could be compared");
    note(&ask(&Fixture::upgraded(), "--since 2026-01-01T00:07").await, "before version 6");
}

#[tokio::test]
async fn questions_without_an_answer_are_refused() {
    let fixture = sink_of(Download::book(8, 21, |_, _| ())).await;
    for (line, part) in [
        ("--by minute", "listed by link"),
        ("--group group1 --tap peer0", "listed by link"),
        ("--since 2027-01-15T08:10 --compare 5m", "overlap"),
        ("--since 2027-01-15T08:10 --to 2027-01-15T08:05", "earlier than"),
        ("--tap nobody", "has no tap"),
    ] {
        let refusal = report(&fixture.sink, ReportKind::Changes, &options(line)).await.expect_err(line);
        assert!(refusal.to_string().contains(part), "{line}: {refusal}");
    }
}

#[tokio::test]
async fn a_moved_route_is_one_row_with_its_prefix_its_taps_and_its_minute() {
    // Two prefixes leave their link for a third. The fourth's own sends a tenth of its connections elsewhere.
    let fixture = sink_of(Download::book(9, 40, |own, rng| {
        own.way = match (own.peer, own.minute) {
            (0 | 1, 27..) => 2,
            (0 | 1, _) => 0,
            (3, 25..) if rng.random_bool(0.1) => 0,
            (peer, _) => peer,
        };
        own.is_seen = own.peer != 1 || rng.random_bool(0.5);
    }))
    .await;
    let table = ask(&fixture, SINCE).await;
    let [row] = &table.rows[..] else { panic!("{table:?}") };
    let cells = Vec::from_iter([0, 1, 3, 4, 5, 7, 9, 10, 11].map(|at| row[at].for_table()));
    let taps = |peer| format!("out: core{peer}, peer{peer}; back: core{peer}, peer{peer}");
    assert_eq!(
        cells,
        [
            "route",
            "192.0.0.0/24",
            "0.000",
            "100.000",
            "2027-01-15T08:27:00Z",
            "true",
            &taps(0),
            &taps(2),
            "2"
        ]
    );
    assert_eq!(listed(&ask(&fixture, &format!("{SINCE} --asn 64501")).await), ["AS64501 route_pct"]);
}

#[tokio::test]
async fn a_move_is_listed_if_the_taps_of_one_of_its_ways_are_dark_and_noted_if_both_are() {
    for (dark, rows) in [(&[(0, 30)][..], 1), (&[(2, 0)], 1), (&[(0, 30), (2, 0)], 0)] {
        let mut exporter = Download::book(10, 40, |own, _| {
            (own.is_seen, own.way) =
                (own.peer != 1, if own.peer == 0 && own.minute >= 30 { 1 } else { own.peer });
        });
        let start = parse_time("2027-01-15T08:00").unwrap();
        for &(tap, minute) in dark {
            let times = start + minute * MINUTE..start + if minute == 0 { 30 } else { 40 } * MINUTE;
            (tap..tap + 2).for_each(|tap| exporter.note_gap(tap, times.clone()));
        }
        let fixture = sink_of(exporter).await;
        let idle = ["peer1", "core1"].map(|tap| TapHealth { tap: tap.into(), ..TapHealth::default() });
        fixture.publish(&[health_file("n1", start + SECOND, &idle)]).await;
        let table = ask(&fixture, SINCE).await;
        assert_eq!(table.rows.len(), rows, "{dark:?}: {table:?}");
        assert_eq!(
            table.notes.iter().any(|note| note.ends_with("difference: route 192.0.0.0/24.")),
            rows == 0
        );
    }
}

#[tokio::test]
async fn one_earlier_incident_hides_no_later_one_and_a_rise_is_dated_before_the_range() {
    let fixture = sink_of(Download::book(11, 40, |own, rng| match (own.peer, own.minute) {
        (0, 8..11) => own.lose(0.3, rng),
        (0, 25..) => own.lose(0.03, rng),
        (1, 15..) => own.way = 2,
        (3, 30..) => own.is_seen = false,
        _ => {}
    }))
    .await;
    let table = ask(&fixture, SINCE).await;
    assert_eq!(listed(&table)[..2], ["peer0>core0 lost_pct", "192.0.1.0/24 route_pct"]);
    assert_eq!([3, 5].map(|at| table.rows[1][at].for_table()), ["0.000", "2027-01-15T08:15:00Z"]);
    assert!(note(&table, "no traffic any more").contains("AS64503"));
    note(&ask(&fixture, &format!("{SINCE} --asn 7")).await, "nothing could be compared");
}

#[tokio::test]
async fn one_slow_connection_that_outlives_the_others_is_no_change() {
    let mut is_first = true;
    let fixture = sink_of(Download::book(12, 31, |own, _| {
        if own.minute == 30 {
            (own.is_seen, own.is_answered, own.rtt_us) = (std::mem::take(&mut is_first), true, 2_400_000);
        }
    }))
    .await;
    assert_eq!(listed(&ask(&fixture, SINCE).await), [""; 0]);
}

#[tokio::test]
async fn one_earlier_stall_hides_no_rise_in_delay() {
    let mut is_first = true;
    let fixture = sink_of(Download::book(13, 24, |own, _| {
        let more = match (own.peer, own.minute) {
            (0, 1) if own.is_answered && std::mem::take(&mut is_first) => 2_000_000,
            (0, 21..23) => 60_000,
            _ => 0,
        };
        (own.delay_us, own.rtt_us) = (own.delay_us + more, own.rtt_us + more.cast_unsigned());
    }))
    .await;
    assert_eq!(listed(&ask(&fixture, &format!("{SINCE} --by link")).await), ["peer0>core0 delay_mean_ms"]);
}
