//! The way from the first screen to a route that has moved, and on to its connections.

use std::process::Command;
use std::sync::Arc;

use crosstap_export::{AutonomousSystems, Exporter, Labels, PrefixGroups};
use crosstap_record::{Booking, Direction, Handshake, Path, Record, RecordBatch, TapOrder, TrackerOutput};
use crosstap_report::parse_time;
use crosstap_testkit::find_program;
use crosstap_timing::SECOND;

use crate::browser::{act, link_with, render};
use crate::server::{MARKUP_TAP, Server};

/// From 10:00 to 10:06, each second has a connection to each of two systems. At 10:03 one of them begins to answer by `north`.
async fn moved() -> Server {
    let server = Server::start(None, None).await;
    let taps = [(MARKUP_TAP, "oslo"), ("west", "oslo"), ("north", "bergen")];
    let systems = AutonomousSystems::parse(b"192.0.2.0/25 64501\n192.0.2.128/25 64502").unwrap();
    let groups = PrefixGroups::parse("10.0.0.0/8 mobile").unwrap().with_systems(systems);
    let labels = Labels::new(taps.map(|(tap, site)| (tap.into(), site.into())).into(), groups);
    let mut exporter = Exporter::new(Arc::new(labels));
    let model = server.records.iter().find(|record| record.partial_reasons.is_empty()).unwrap();
    for (second, host) in (0..360).flat_map(|second| [(second, 1), (second, 200)]) {
        let time = parse_time("2027-01-15 10:00").unwrap() + u64::from(second) * SECOND;
        let back = if host == 200 && second >= 180 { 2 } else { 1 };
        let seen = |far| Direction { packets: 1, taps: [0, far][..].into(), ..Direction::default() };
        let record = Record {
            client: ([10, 0, 0, 1], second).into(),
            server: ([192, 0, 2, host], 443).into(),
            first_seen: time,
            last_seen: time,
            handshake: Handshake::Complete,
            path: if back == 1 { Path::Symmetric } else { Path::Asymmetric },
            rtt_taps: None,
            c2s: seen(1),
            s2c: seen(back),
            ..model.clone()
        };
        let order = [TapOrder::among(&[0, 1], [(0, 1)]), TapOrder::among(&[0, back], [(back, 0)])];
        exporter.book(&Booking { order, ..Booking::of(&record) });
        exporter.write(&RecordBatch::from_iter([record]));
    }
    server.publish("n2", exporter).await;
    server
}

#[tokio::test]
async fn a_moved_route_leads_the_first_screen_and_opens_its_connections() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = moved().await;
    let script = "const cells = async () => [...(await find('main:not([aria-busy]) section tbody tr')).cells].map((cell) => cell.textContent);
        const first = await cells();
        const title = (await find('main section:has(table) h2')).textContent;
        (await find('main section:has(table) a')).click();
        await find('main[data-view=routes]');
        const titles = [...document.querySelectorAll('main h2')].map((own) => own.textContent);
        (await find(`main a[href*='asn=64502']`)).click();
        return { title, first, titles, ofSystem: await cells() };";
    let seen = act(&chromium, &server, "?range=15m", script).await;
    let (out, back) = (format!("{MARKUP_TAP} → west"), format!("north → {MARKUP_TAP}"));
    let row = ["192.0.2.128/25", &out, &back, "asymmetric", "180", "50%", "since 2027-01-15 10:03"];
    let titles = ["All routes", "By servers' prefix", "By autonomous system", "By group"];
    assert_eq!(
        seen,
        serde_json::json!({"title": "Routes", "first": row, "titles": titles, "ofSystem": row[1..]})
    );

    let page = render(&chromium, &server, "?view=routes&range=15m&site=bergen").await;
    assert!(!page.contains(">symmetric<") && !page.contains("Not applied"), "{page}");
    assert!(!page.split_once("By autonomous system").unwrap().1.contains("c2s-tap="), "{page}");
    let connections = render(&chromium, &server, &link_with(&page, "address=")).await;
    assert!(connections.contains(">180 connections<"), "{connections}");
}

#[tokio::test]
async fn minutes_without_routes_are_named_where_routes_are_shown_and_spoil_nothing_else() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = moved().await;
    let earlier = concat!(env!("CARGO_MANIFEST_DIR"), "/../cli/tests/formats/v5/cluster/records");
    assert!(
        Command::new("cp")
            .current_dir(earlier)
            .args(["-r", "summaries", "connections"])
            .arg(server.dir.path())
            .status()
            .unwrap()
            .success()
    );
    for (view, is_doubted) in [("overview", false), ("routes", true)] {
        let page =
            render(&chromium, &server, &format!("?view={view}&from=2026-01-01T00:00Z&to=2026-01-01T00:01Z"))
                .await;
        assert!(page.contains("have no routes") && !page.contains("No route was seen"), "{page}");
        assert_eq!(page.contains("This view may not be whole"), is_doubted, "{page}");
    }
}
