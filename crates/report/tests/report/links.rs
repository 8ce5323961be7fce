//! An incident on a link: which link, in which minute, and who lost segments there.

use clap::ValueEnum;
use crosstap_export::{Exporter, seal};
use crosstap_record::{Direction, Ending, Handshake, Record};
use crosstap_report::{
    By, OpenPieces, RecordFilter, ReportKind, StillOpen, find_records, parse_time, report, report_with_open,
};
use crosstap_sink::WalkOrder;
use crosstap_testkit::PushWhole;
use futures::TryStreamExt;
use serde_json::{Value, json};

use crate::fixture::{Fixture, options};

const LINK: &str = "--link dc1-tap01>dc2-tap01";

/// Downloads of 100 segments. The link from tap 0 to tap 1 is the worst, and the one from 2 to 3 loses nothing.
async fn incident() -> Fixture {
    let fixture = Fixture::empty();
    let model = fixture.records.iter().find(|record| record.partial_reasons.is_empty()).unwrap();
    let mut exporter = Exporter::new(fixture.labels.clone());
    for (client, server, [first, last], (up, down), lost) in [
        ("100.64.1.1:1", "192.0.2.1:443", ["00", "00"], (0, 1), 2),
        ("100.64.1.1:2", "192.0.2.2:443", ["01", "01"], (0, 1), 5),
        ("100.64.1.2:1", "192.0.2.2:443", ["01", "01"], (0, 1), 6),
        ("[2001:db8:1:2::1]:1", "[2001:db8:f::1]:443", ["01", "04"], (0, 1), 9),
        ("100.64.2.1:1", "192.0.2.1:443", ["02", "02"], (1, 0), 12),
        ("100.64.3.1:1", "192.0.2.1:443", ["02", "02"], (2, 3), 0),
    ] {
        let at = |minute| parse_time(&format!("2027-01-15 08:{minute}:30")).unwrap();
        let seen = |packets| Direction { packets, taps: [up, down][..].into(), ..Direction::default() };
        exporter.push_whole(&Record {
            client: client.parse().unwrap(),
            server: server.parse().unwrap(),
            first_seen: at(first),
            last_seen: at(last),
            handshake: Handshake::Complete,
            c2s: seen(50),
            s2c: Direction { lost_between_taps: Some(lost), lost_between: Some((up, down)), ..seen(100) },
            ..model.clone()
        });
    }
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    fixture
}

async fn cells(fixture: &Fixture, line: &str, columns: &[&str]) -> Value {
    let rows = fixture.report(ReportKind::Links, &options(line)).await;
    rows.iter()
        .map(|row| Value::from_iter(columns.iter().map(|name| row.get(name).unwrap().clone())))
        .collect()
}

#[tokio::test]
async fn all_links_are_ranked_with_their_worst_minutes() {
    let fixture = incident().await;
    let columns = ["upstream_tap", "lost_between_taps", "lost_pct", "worst_minute", "worst_minute_lost"];
    let expected = json!([
        ["dc1-tap01", 22, 5.5, "2027-01-15T08:01:00.000000Z", 11],
        ["dc2-tap01", 12, 12.0, "2027-01-15T08:02:00.000000Z", 12],
        ["dc3-tap01", 0, 0.0, null, null],
    ]);
    assert_eq!(cells(&fixture, "", &columns).await, expected);
    assert_eq!(cells(&fixture, "--site dc4", &columns).await, json!([expected[2]]));
    assert_eq!(cells(&fixture, LINK, &columns).await, json!([expected[0]]));
}

#[tokio::test]
async fn a_links_minutes_have_the_columns_of_the_loss_and_rtt_reports() {
    let (fixture, query) = (incident().await, options(&format!("{LINK} --by minute")));
    let both = fixture.report(ReportKind::Links, &query).await;
    assert_eq!(Vec::from_iter(both.iter().map(|row| &row["lost_between_taps"])), [2, 11, 9]);
    for kind in [ReportKind::Loss, ReportKind::Rtt] {
        for (row, both) in fixture.report(kind, &query).await.iter().zip(&both) {
            row.as_object().unwrap().iter().for_each(|(name, value)| assert_eq!(both.get(name), Some(value)));
        }
    }
}

#[tokio::test]
async fn a_links_clients_servers_and_prefixes_are_ranked_by_what_they_lost_on_it() {
    let fixture = incident().await;
    for (by, more, expected) in [
        (
            "client",
            "",
            json!([["2001:db8:1:2::1", 9, 100, 1], ["100.64.1.1", 7, 200, 2], ["100.64.1.2", 6, 100, 1]]),
        ),
        ("prefix", "", json!([["100.64.1.0/24", 13, 300, 3], ["2001:db8:1::/48", 9, 100, 1]])),
        ("server", "--limit 2", json!([["192.0.2.2", 11, 200, 2], ["2001:db8:f::1", 9, 100, 1]])),
        // It was open then, and ended later.
        ("client", "--from 2027-01-15T08:02 --to 2027-01-15T08:03", json!([["2001:db8:1:2::1", 9, 100, 1]])),
        // A range is widened to whole minutes, as for the link's own row.
        ("client", "--to 2027-01-15T08:00:10", json!([["100.64.1.1", 2, 100, 1]])),
    ] {
        let line = format!("{LINK} --by {by} {more}");
        assert_eq!(
            cells(&fixture, &line, &[by, "lost_between_taps", "packets", "records"]).await,
            expected,
            "{line}"
        );
    }
}

#[tokio::test]
async fn a_filter_that_links_cannot_take_is_refused_with_its_cause() {
    let fixture = incident().await;
    for (kind, line, cause) in [
        (ReportKind::Links, "--asn 64500", "not counted by autonomous system"),
        (ReportKind::Links, "--by minute", "name it with --link"),
        (ReportKind::Loss, "--by client", "name it with --link"),
        (ReportKind::Links, "--link a>b --by client --site dc1", "cannot be narrowed"),
        (ReportKind::Rtt, "--link a>b --by server", "only for its loss"),
        (ReportKind::Links, "--link dc1-tap01>typo --by client", "no tap \"typo\""),
    ] {
        let error = report(&fixture.sink, kind, &options(line)).await.expect_err(line).to_string();
        assert!(error.contains(cause), "{line}: {error}");
    }
}

#[tokio::test]
async fn a_refusal_that_asks_for_a_link_is_ended_by_one() {
    let fixture = incident().await;
    let mut advised = 0;
    for &kind in ReportKind::value_variants() {
        for by in By::value_variants().iter().map(|by| by.to_possible_value().unwrap()) {
            let line = format!("--by {}", by.get_name());
            let refusal = report(&fixture.sink, kind, &options(&line)).await.err();
            if refusal.is_some_and(|refusal| refusal.to_string().contains("with --link")) {
                let answer = report(&fixture.sink, kind, &options(&format!("{LINK} {line}"))).await;
                assert!(answer.is_ok(), "{kind:?} {line}: {answer:?}");
                advised += 1;
            }
        }
    }
    assert!(advised > 0);
}

#[tokio::test]
async fn prefixes_can_be_asked_for_by_their_side() {
    let fixture = incident().await;
    let ranked =
        async |by| cells(&fixture, &format!("{LINK} --by {by}"), &["prefix", "lost_between_taps"]).await;
    assert_eq!(ranked("client-prefix").await, ranked("prefix").await);
    assert_eq!(ranked("server-prefix").await, json!([["192.0.2.0/24", 13], ["2001:db8:f::/48", 9]]));
    let fixture = Fixture::full().await;
    for kind in [ReportKind::Handshakes, ReportKind::Routes] {
        let rows = fixture.report(kind, &options("--by prefix")).await;
        assert!(!rows.is_empty() && rows == fixture.report(kind, &options("--by server-prefix")).await);
        assert!(report(&fixture.sink, kind, &options("--by client-prefix")).await.is_err());
    }
}

#[tokio::test]
async fn open_connections_are_ranked_with_the_records_and_count_once() {
    let (fixture, query) = (incident().await, options(&format!("{LINK} --by client --limit 2")));
    let filter: RecordFilter = options("--address 100.64.1.2");
    let found: Vec<_> =
        find_records(&fixture.sink, filter, WalkOrder::OldestFirst).unwrap().try_collect().await.unwrap();
    let found = found.into_iter().find(|found| !found.records.is_empty()).unwrap();
    let exported = &found.records[0];
    let with_loss = |port, lost| Record {
        client: (exported.client.ip(), port).into(),
        s2c: Direction { lost_between_taps: Some(lost), ..exported.s2c.clone() },
        ending: Ending::Idle,
        ..exported.clone()
    };
    let ended = Record { ending: Ending::Fin, ..with_loss(4, 5) };
    // The first is the sink's piece again, and the second has its ports. The last has lost nothing.
    let later = exported.last_seen + crosstap_timing::SECOND;
    let reused = Record { first_seen: later, last_seen: later, ..with_loss(1, 30) };
    let records = vec![with_loss(1, 6), reused, ended, with_loss(3, 0)];
    let open = StillOpen {
        pieces: Some(OpenPieces { records, labels: found.labels, ..OpenPieces::default() }),
        doubts: Vec::new(),
    };
    let cells = |rows: Vec<Vec<_>>| Value::from_iter(rows.iter().map(|row| json!([row[0], row[1], row[5]])));
    let table = report_with_open(&fixture.sink, ReportKind::Links, &query, Some(open)).await.unwrap();
    assert_eq!(cells(table.rows), json!([["100.64.1.2", 41, 2], ["2001:db8:1:2::1", 9, 0]]));

    let table = report(&fixture.sink, ReportKind::Links, &query).await.unwrap();
    assert_eq!(cells(table.rows), json!([["2001:db8:1:2::1", 9, null], ["100.64.1.1", 7, null]]));
    assert!(table.notes[1].contains("still open are not in these rows"), "{:?}", table.notes);
}
