//! The overview of a cluster whose taps were missing until their agents ran.

use std::sync::Arc;

use crosstap_export::{Exporter, Labels, PrefixGroups};
use crosstap_record::{Direction, Handshake, PartialReason, Path, Record};
use crosstap_report::parse_time;
use crosstap_testkit::{PushWhole, find_program};
use crosstap_timing::{MINUTE, SECOND};

use crate::browser::render;
use crate::server::Server;

/// Each minute has one connection, which a gap spoils in the first `spoilt`. A gap is a tap, a minute and some seconds.
async fn overview(chromium: &std::path::Path, minutes: u64, spoilt: u64, gaps: &[(u16, u64, u64)]) -> String {
    let server = Server::start(None, None).await;
    for folder in ["summaries", "connections"] {
        std::fs::remove_dir_all(server.dir.path().join(folder)).unwrap();
    }
    let taps = ["east", "west"].map(|tap| (tap.to_owned(), String::new()));
    let mut exporter = Exporter::new(Arc::new(Labels::new(taps.into(), PrefixGroups::default())));
    let at = |minute| parse_time("2027-01-15 10:00:05").unwrap() + MINUTE.times(minute);
    let seen =
        Direction { packets: 50, retransmissions: Some(1), taps: [0, 1][..].into(), ..Direction::default() };
    for minute in 0..minutes {
        let mut record = Record {
            first_seen: at(minute),
            last_seen: at(minute),
            handshake: Handshake::Complete,
            path: Path::Symmetric,
            partial_reasons: Default::default(),
            missing_taps: Default::default(),
            rtt_min_us: Some(9000),
            rtt_mean_us: Some(9000),
            rtt_max_us: Some(9000),
            rtt_samples: 1,
            rtt_taps: None,
            c2s: seen.clone(),
            s2c: seen.clone(),
            ..server.records[0].clone()
        };
        if minute < spoilt {
            record.partial_reasons.insert(PartialReason::TapGap);
            record.missing_taps.push(0);
        }
        exporter.push_whole(&record);
    }
    for &(tap, minute, seconds) in gaps {
        exporter.note_gap(tap, at(minute)..at(minute) + SECOND.times(seconds));
    }
    server.publish("n2", exporter).await;
    render(chromium, &server, "").await
}

const START: [(u16, u64, u64); 2] = [(0, 0, 2), (1, 0, 2)];

#[tokio::test]
async fn a_brief_gap_of_all_taps_at_the_start_is_one_plain_line() {
    let Some(chromium) = find_program("chromium") else { return };
    let later = overview(&chromium, 3, 2, &START).await;
    for truth in [
        "watching since 2027-01-15 10:00:07 UTC",
        "rates are from 10:02 on",
        "<span>Retransmitted</span><b>2%</b>",
        "<span>Asymmetric</span><b>0%</b>",
        "<span>Left out</span><b>66.7%</b>",
    ] {
        assert!(later.contains(truth), "{truth}: {later}");
    }
    let early = overview(&chromium, 2, 2, &START).await;
    assert_eq!(early.matches("too soon after the start").count(), 4, "{early}");
    for page in [early, later] {
        let (_, view) = page.split_once("<main").unwrap();
        assert!(!view.contains("\"warn\"") && !view.contains("leaves open"), "{page}");
    }
}

#[tokio::test]
async fn any_other_gap_keeps_its_warning_and_its_unknown_rates() {
    let Some(chromium) = find_program("chromium") else { return };
    for (minutes, spoilt, gaps, warning) in [
        (3, 2, &START[..1], "Tap east was missing from"),
        (3, 2, &[(0, 0, 40), (1, 0, 40)], "Taps east and west were missing from"),
        (3, 2, &[START[0], START[1], (1, 1, 2)], "Tap west was missing from"),
        (5, 4, &START, "Taps east and west were missing from"),
    ] {
        let page = overview(&chromium, minutes, spoilt, gaps).await;
        let unknown = "<span>Retransmitted</span><b class=\"warn\">Unknown</b>";
        assert!(page.contains(warning) && page.contains(unknown) && !page.contains("watching"), "{page}");
    }
}
