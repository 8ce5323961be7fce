//! Each view, as headless Chromium renders it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crosstap_export::{Exporter, Labels, PrefixGroups, seal};
use crosstap_record::{Direction, Handshake, PartialReason, Path as Route, Record};
use crosstap_report::parse_time;
use crosstap_sink::Sink;
use crosstap_testkit::find_program;
use serde_json::json;

use crate::server::{MARKUP_TAP, Server};

/// The page's document once its scripts have settled.
async fn render(chromium: &Path, server: &Server, link: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let mut command = tokio::process::Command::new(chromium);
    command.args(["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking"]);
    command.args(["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--virtual-time-budget=10000"]);
    command.arg(format!("--user-data-dir={}", profile.path().display())).arg("--dump-dom");
    command.arg(format!("{}{link}", server.url)).kill_on_drop(true);
    let output = tokio::time::timeout(Duration::from_secs(120), command.output()).await.unwrap().unwrap();
    let document = String::from_utf8(output.stdout).unwrap();
    assert!(document.contains("<section>") && !document.contains("cannot be shown"), "{link}: {document}");
    assert!(
        !document.contains(&format!(">{MARKUP_TAP}")) && !document.contains("<b id=\"tap\""),
        "a name became markup"
    );
    document
}

#[tokio::test]
async fn the_overview_leads_to_the_connections_that_it_counts() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let overview = render(&chromium, &server, "").await;
    assert!(overview.contains("<span>Connections</span><b>4K</b>"), "{overview}");
    assert!(overview.contains("Heat map of 140 taps") && overview.contains("&lt;b id=tap&gt;&amp;"));
    assert_eq!(overview.matches("class=\"series\"").count(), 4);

    // Taps 0 and 1 are the busiest pair.
    let start =
        overview.find("?view=connections&amp;c2s-tap=%3Cb+id%3Dtap%3E%26&amp;s2c-tap=dc2-tap01").unwrap();
    let link = overview[start..].split('"').next().unwrap().replace("&amp;", "&");
    let asymmetric = server.records.iter().filter(|record| record.path == Route::Asymmetric);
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
async fn a_missing_tap_is_named_and_what_it_hides_is_unknown() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let taps = vec![("east".to_owned(), String::new()), ("west".to_owned(), String::new())];
    let mut exporter = Exporter::new(Arc::new(Labels::new(taps, PrefixGroups::default())));
    let time_us = parse_time("2027-01-15 10:00:20").unwrap();
    let mut record = Record {
        last_seen_us: time_us,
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
    exporter.push(&record);
    exporter.note_gap(1, time_us..time_us + 10_000_000);
    let sink = Sink::open(server.dir.path().to_str().unwrap()).unwrap();
    for file in seal("n2", vec![exporter.cut()]) {
        sink.put(&file.path, file.bytes).await.unwrap();
    }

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
    assert!(render(&chromium, &server, "?view=connections&range=15m").await.contains("maybe one_way"));
    assert!(render(&chromium, &server, "?view=health&range=15m").await.contains(">2027-01-15 10:00:30<"));
}
