//! No view shows an old figure as current, a filter that it did not apply, or "nothing" for what it could not read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crosstap_console::StatusSource;
use crosstap_export::{Exporter, Labels, PrefixGroups};
use crosstap_record::{Handshake, Record};
use crosstap_testkit::{PushWhole, find_program};
use serde_json::json;

use crate::browser::{act, link_with, render, render_after};
use crate::server::Server;

/// A cluster that answers once, and is then down.
fn short_lived_cluster() -> Option<StatusSource> {
    let is_down = AtomicBool::new(false);
    let status = json!({
        "ready": true, "leader": "n1", "totals": {"worst_delay_us": 0}, "nodes": [],
        "taps": [{"name": "dc2-tap01", "state": "live"}, {"name": "dc3-tap01", "state": "live"}],
        "warnings": ["taps with a full spool: 1"],
    });
    Some(Box::new(move || {
        let answer = if is_down.swap(true, Ordering::Relaxed) {
            Err("no node answers".into())
        } else {
            Ok(status.clone())
        };
        Box::pin(std::future::ready(answer))
    }))
}

#[tokio::test]
async fn pinned_health_does_not_stay_ready_when_the_cluster_is_down() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, short_lived_cluster()).await;
    let page = render_after(&chromium, &server, "?view=health&to=2027-01-15T09:00Z", 15).await;
    assert!(page.contains("no node answers") && !page.contains(">Ready<"), "{page}");
}

#[tokio::test]
async fn health_shows_the_cluster_and_its_alarms_while_the_sink_cannot_be_read() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, short_lived_cluster()).await;
    let summaries = server.dir.path().join("summaries");
    std::fs::remove_dir_all(&summaries).unwrap();
    std::os::unix::fs::symlink(&summaries, &summaries).unwrap();
    let page = render(&chromium, &server, "?view=health").await;
    for truth in [">Ready<", "taps with a full spool: 1", ">dc3-tap01<", "The taps over the time range"] {
        assert!(page.contains(truth), "{truth}: {page}");
    }
}

#[tokio::test]
async fn a_filter_is_applied_and_kept_or_is_said_not_to_be() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, short_lived_cluster()).await;
    let health = render(&chromium, &server, "?view=health&tap=dc2-tap01").await;
    assert!(health.contains(">dc2-tap01</a>") && !health.contains(">dc3-tap01<"), "{health}");
    assert!(!health.contains("Not applied"), "{health}");
    let health = render(&chromium, &server, "?view=health&tap=dc2-tap01&site=dc1&group=mobile").await;
    assert!(health.contains("Not applied") && health.contains(">site=dc1, group=mobile<"), "{health}");
    let overview = render(&chromium, &server, "?tap=dc2-tap01&port=443").await;
    assert!(overview.contains("Not applied") && overview.contains(">port=443<"), "{overview}");
    assert!(overview.contains("only the row and column of dc2-tap01"), "{overview}");
    assert_eq!(link_with(&overview, "view=connections"), "?view=connections&tap=dc2-tap01&port=443");
    for (filter, cause) in [("retransmitted=false", "can only be on"), ("tap=typo", "no tap \"typo\"")] {
        let page = render(&chromium, &server, &format!("?view=connections&{filter}")).await;
        assert!(page.contains(cause) && !page.contains("checked"), "{page}");
    }
}

#[tokio::test]
async fn a_search_that_could_not_read_everything_does_not_say_that_nothing_matches() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let link = "?view=connections&address=203.0.113.77";
    assert!(render(&chromium, &server, link).await.contains("None matches."));
    std::fs::write(server.dir.path().join("connections/long/2027-01-15/08/00/n1.5m.parquet"), "PAR1")
        .unwrap();
    let page = render(&chromium, &server, link).await;
    assert!(page.contains("not everything was searched") && !page.contains("None matches."), "{page}");
}

#[tokio::test]
async fn most_is_not_rounded_to_all() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let taps = (0..140).map(|tap| (format!("t{tap}"), String::new())).collect();
    let mut exporter = Exporter::new(Arc::new(Labels::new(taps, PrefixGroups::default())));
    let is_whole =
        |record: &&Record| record.handshake == Handshake::Complete && record.partial_reasons.is_empty();
    let model = server.records.iter().find(is_whole).unwrap();
    let time = crosstap_report::parse_time("2027-01-15 12:00:20").unwrap();
    for number in 0..2500 {
        let handshake = if number == 0 { Handshake::Refused } else { Handshake::Complete };
        exporter.push_whole(&Record { first_seen: time, last_seen: time, handshake, ..model.clone() });
    }
    server.publish("n2", exporter).await;
    let page = render(&chromium, &server, "?range=15m").await;
    assert!(page.contains("<span>Established</span><b>&gt;99.9%</b>"), "{page}");
}

#[tokio::test]
async fn a_search_of_expired_minutes_does_not_say_that_none_matches() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    std::fs::create_dir(server.dir.path().join("expired")).unwrap();
    std::fs::write(server.dir.path().join("expired/connections-before-2027-01-15_08_00"), "").unwrap();
    let page =
        render(&chromium, &server, "?view=connections&from=2027-01-15T07:00Z&to=2027-01-15T07:10Z").await;
    assert!(
        page.contains("before 2027-01-15 08:00 have expired") && !page.contains("None matches"),
        "{page}"
    );
}

#[tokio::test]
async fn a_gap_that_grows_between_a_views_answers_has_one_note() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let note = |tap, second| {
        format!(
            "Tap {tap} was missing since 2027-01-15T10:00:00Z and not back by 2027-01-15T10:01:{second}Z."
        )
    };
    let given = json!([note("a", 14), note("b", 14), note("a", 16), note("a", 15)]);
    let script = format!(
        "await find('main:not([aria-busy]) section');
        const {{ ask, notes }} = await import(new URL('query.js', location));
        notes.clear();
        for (const note of {given}) {{
            window.fetch = async () => ({{ ok: true, json: async () => ({{ notes: [note] }}) }});
            await ask('report/loss');
        }}
        return [...notes].sort();"
    );
    assert_eq!(act(&chromium, &server, "?range=15m", &script).await, json!([note("a", 16), note("b", 14)]));
}
