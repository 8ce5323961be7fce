//! Each view, as headless Chromium renders it.

use std::sync::Arc;

use crosstap_export::{Exporter, Labels, PrefixGroups};
use crosstap_record::{Direction, Ending, Handshake, PartialReason, Path as Route, Record};
use crosstap_report::parse_time;
use crosstap_testkit::{PushWhole, find_program};
use crosstap_timing::{MICROSECOND, SECOND};
use serde_json::json;

use crate::browser::{act, link_with, render};
use crate::server::Server;

#[tokio::test]
async fn the_overview_leads_to_the_connections_that_it_counts() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let overview = render(&chromium, &server, "").await;
    assert!(overview.contains("<span>Connections</span><b>4K</b>"), "{overview}");
    assert!(overview.contains("Heat map of 140 taps") && overview.contains("&lt;b id=tap&gt;&amp;"));
    assert_eq!(overview.matches("class=\"series\"").count(), 6);

    // Taps 0 and 1 are the busiest pair.
    let start =
        overview.find("?view=connections&amp;c2s-tap=%3Cb+id%3Dtap%3E%26&amp;s2c-tap=dc2-tap01").unwrap();
    let link = overview[start..].split('"').next().unwrap().replace("&amp;", "&");
    let is_established =
        |record: &&Record| !record.handshake.is_pending() && record.handshake != Handshake::Refused;
    let asymmetric =
        server.records.iter().filter(is_established).filter(|record| record.path == Route::Asymmetric);
    let expected =
        asymmetric.filter(|record| record.c2s.taps.contains(&0) && record.s2c.taps.contains(&1)).count();
    assert!(overview[start..].split("</tr>").next().unwrap().ends_with(&format!(">{expected}</td>")));
    let connections = render(&chromium, &server, &link).await;
    assert!(connections.contains(&format!("<h2>{expected} connections</h2>")), "{connections}");
}

#[tokio::test]
async fn the_health_view_shows_a_dead_node_a_missing_tap_and_a_wrong_clock() {
    let Some(chromium) = find_program("chromium") else { return };
    let node = |name, up| json!({"name": name, "site": "dc1", "up": up, "standing": "Active", "load": null});
    let status = json!({
        "ready": true, "leader": "n1", "outbox_files": 0, "outbox_bytes": 0,
        "totals": {"records": 4000, "worst_delay_us": 0},
        "nodes": [node("n1", true), node("n2", false)],
        "taps": [{"name": "never-fed", "site": "dc1", "state": "missing"}],
    });
    let server =
        Server::start(None, Some(Box::new(move || Box::pin(std::future::ready(Ok(status.clone())))))).await;
    let health = render(&chromium, &server, "?view=health&from=2027-01-15T08:00Z&to=2027-01-15T09:00Z").await;
    assert!(health.contains(">1 of 2<") && health.contains("state bad\">down<"), "{health}");
    let taps: Vec<&str> = health.rsplit("<tbody>").next().unwrap().split("</tr>").collect();
    assert!(taps[0].contains("never-fed") && taps[0].contains(">missing<"), "{}", taps[0]);
    let wrong_clock = taps.iter().find(|tap| tap.contains(">dc2-tap01<")).unwrap();
    assert!(wrong_clock.rsplit("<td").next().unwrap().contains("class=\"warn\""), "{wrong_clock}");
}

#[tokio::test]
async fn damaged_files_are_named_above_the_rest_of_the_view() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let summary = "summaries/2027-01-15/08/01/n1.summary";
    let records = "connections/long/2027-01-15/08/00/n1.5m.parquet";
    for (path, link) in [(summary, ""), (records, "?view=connections")] {
        std::fs::write(server.dir.path().join(path), "PAR1").unwrap();
        let page = render(&chromium, &server, link).await;
        assert!(page.contains(&format!("{path}: it is damaged")), "{page}");
        assert!(page.matches("<section>").count() > 1, "{page}");
    }
}

#[tokio::test]
async fn links_lead_to_whole_connections_that_did_what_was_counted() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let at = |time| parse_time(&format!("2027-01-15 {time}")).unwrap();
    let piece = |port, first, last, retransmissions| Record {
        client: ([10, 0, 0, 1], port).into(),
        first_seen: at(first),
        last_seen: at(last),
        handshake: Handshake::Complete,
        ending: Ending::Idle,
        path: Route::OneWay,
        partial_reasons: Default::default(),
        missing_taps: Default::default(),
        rtt_taps: None,
        c2s: Direction {
            packets: 50,
            bytes: 1000,
            retransmissions,
            taps: [0][..].into(),
            ..Direction::default()
        },
        s2c: Direction::default(),
        ..server.records[0].clone()
    };
    let later = |first, last, retransmissions| Record {
        handshake: Handshake::Midstream,
        resumed_from: Some(at("10:00")),
        ..piece(1001, first, last, retransmissions)
    };
    let in_gap_of = |tap, port| {
        let mut record =
            Record { missing_taps: [tap][..].into(), ..piece(port, "10:02", "10:02:10", Some(0)) };
        record.partial_reasons.insert(PartialReason::TapGap);
        record
    };
    let records = [
        piece(1001, "10:00", "10:00:10", Some(1)),
        later("10:01", "10:05", Some(2)),
        Record { ending: Ending::Fin, ..later("10:06", "10:06:10", Some(4)) },
        Record { handshake: Handshake::Unanswered, ..piece(1002, "10:02", "10:02:10", Some(3)) },
        piece(1003, "10:03", "10:04", Some(1)),
        in_gap_of(0, 1004),
        in_gap_of(1, 1005),
    ];
    let taps = vec![("east".to_owned(), String::new()), ("west".to_owned(), String::new())];
    let mut exporter = Exporter::new(Arc::new(Labels::new(taps, PrefixGroups::default())));
    records.iter().for_each(|record| exporter.push_whole(record));
    server.publish("n2", exporter).await;

    let ports = |page: &str| {
        Vec::from_iter((1001..=1005).filter(|port| page.contains(&format!(">10.0.0.1:{port}<"))))
    };
    let all = render(&chromium, &server, "?view=connections&range=15m").await;
    assert!(all.contains("<h2>5 connections</h2>"), "{all}");
    // The sink cannot know whether a connection that fell silent is open again.
    let row = |port| all.split("</tr>").find(|row| row.contains(&format!(">10.0.0.1:{port}<"))).unwrap();
    for truth in [">≥ 60 s<", ">idle, may have gone on<", ">≥ 1 kB<", ">≥ 1 / –<"] {
        assert!(row(1003).contains(truth) && !row(1001).contains('≥'), "{truth}: {all}");
    }
    let overview = render(&chromium, &server, "?range=15m").await;
    let lossy = render(&chromium, &server, &link_with(&overview, "from=2027-01-15T10%3A02Z")).await;
    assert_eq!(ports(&lossy), [1001]);
    assert!(lossy.contains(">3 kB<") && lossy.contains(">7 / –<"), "{lossy}");
    let caveat = "only before or after the range";
    assert!(lossy.contains(caveat) && !all.contains(caveat), "{lossy}");
    assert_eq!(ports(&render(&chromium, &server, &link_with(&overview, "partial")).await), [1004]);
}

#[tokio::test]
async fn times_mean_what_they_do_on_the_command_line() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    for (link, period) in [
        ("?from=2027-01-15+08:01&to=2027-01-15+08:02:30", "2027-01-15 08:01 to 08:03 UTC"),
        ("?range=7d&to=2027-01-15T10:00%2B01:00", "2027-01-08 09:00 to 2027-01-15 09:00 UTC"),
        ("?range=7d", "2027-01-08 08:05 to 2027-01-15 08:05 UTC"),
    ] {
        let page = render(&chromium, &server, link).await;
        assert!(page.contains(&format!(">{period}<")), "{link}: {page}");
    }
    for (parameters, problem) in [
        ("from=2026-02-30", "not a time"),
        ("range=soon", "--range"),
        ("from=2027-01-16", "must begin before"),
    ] {
        let (status, answer) = server.get(&format!("/api/sink?{parameters}"), "Host: localhost").await;
        assert!(status == 400 && answer.contains(problem), "{answer}");
    }
}

#[tokio::test]
async fn a_missing_tap_is_named_and_what_it_hides_is_unknown() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let taps = vec![("east".to_owned(), String::new()), ("west".to_owned(), String::new())];
    let labels = Arc::new(Labels::new(taps, PrefixGroups::default()));
    let mut exporter = Exporter::new(labels.clone());
    let time = parse_time("2027-01-15 10:00:20").unwrap();
    let mut record = Record {
        first_seen: time,
        last_seen: time,
        handshake: Handshake::Inferred,
        path: Route::OneWay,
        missing_taps: [1][..].into(),
        rtt_taps: None,
        c2s: Direction {
            packets: 50,
            retransmissions: Some(1),
            taps: [0][..].into(),
            ..Direction::default()
        },
        s2c: Direction::default(),
        ..server.records[0].clone()
    };
    record.partial_reasons.insert(PartialReason::TapGap);
    exporter.push_whole(&record);
    exporter.note_gap(1, time..time + 10 * SECOND);
    server.publish("n2", exporter).await;

    let overview = render(&chromium, &server, "?range=15m").await;
    for truth in [
        "Tap west was missing from 2027-01-15T10:00:20Z to 2027-01-15T10:00:30Z.",
        "<span>Asymmetric</span><b class=\"warn\">Unknown</b>",
        "<span>Retransmitted</span><b>2%</b>",
        "Loss between taps</h2><p class=\"note\"></p><p>Unknown",
        "minute missing",
    ] {
        assert!(overview.contains(truth), "{truth}: {overview}");
    }
    let places = ["Tap west was missing", "<span>Asymmetric", "What passed only"]
        .map(|text| overview.find(text).unwrap());
    assert!(places.is_sorted() && !overview.contains("between 0% and"), "{overview}");
    assert!(render(&chromium, &server, "?view=connections&range=15m").await.contains("maybe one_way"));
    assert!(render(&chromium, &server, "?view=health&range=15m").await.contains(">2027-01-15 10:00:30<"));

    // A tap that stays down is listed, however many gaps have begun since.
    let mut exporter = Exporter::new(labels);
    exporter.note_gap(1, time..time + 40 * SECOND);
    (1..=12).map(|n| time + n * 2 * SECOND).for_each(|from| exporter.note_gap(0, from..from + MICROSECOND));
    server.publish("n3", exporter).await;
    let health = render(&chromium, &server, "?view=health&range=15m").await;
    assert!(health.contains(">not back by 2027-01-15 10:01:00<"), "{health}");
}

#[tokio::test]
async fn either_button_applies_the_range_and_the_search_that_were_typed() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    for button in ["#filters button", "main form button"] {
        let script = format!(
            "(await find('[name=address]')).value = '192.0.2.7';
            (await find('[name=range]')).value = '3h';
            (await find('[name=partial]')).checked = false;
            (await find('{button}')).click();
            return Object.fromEntries(new URLSearchParams(location.search));"
        );
        assert_eq!(
            act(&chromium, &server, "?view=connections&partial=on&port=443", &script).await,
            json!({"view": "connections", "address": "192.0.2.7", "range": "3h", "port": "443"})
        );
    }
}

#[tokio::test]
async fn a_search_that_stops_at_the_last_minutes_has_the_rows_of_the_whole_range() {
    let server = Server::start(None, None).await;
    let search = async |filter: &str| {
        let (_, answer) =
            server.get(&format!("/api/records?joined&active&{filter}"), "Host: localhost").await;
        let answer: serde_json::Value =
            serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        json!([answer["stopped_by"], answer["rows"], answer["words"]])
    };
    for (filter, stopped_by) in [
        ("from=2027-01-15", json!("count")),
        ("path=asymmetric", json!("count")),
        ("c2s-tap=dc2-tap01&established", json!(null)),
    ] {
        let found = search(filter).await;
        assert!(found == search(&format!("{filter}&to=2027-01-16")).await, "{filter}");
        assert!(found[0] == stopped_by && found[1][0].is_array(), "{filter}: {}", found[0]);
    }
}
