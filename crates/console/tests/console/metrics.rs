//! The page that Prometheus scrapes.

use std::collections::BTreeSet;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use crosstap_export::{Exporter, Labels, Nats, PrefixGroups, TapHealth, health_file};
use crosstap_record::{Direction, Fate, Handshake, LinkBooking, Nat, Passage, Record, TrackerOutput};
use crosstap_sink::Sink;
use crosstap_testkit::{PushWhole, RecordMaker};
use crosstap_timing::{MICROSECOND, MINUTE, SECOND};

use crate::server::Server;

const PASSWORD: &str = "correct horse battery";

#[tokio::test]
async fn it_needs_the_password_names_no_address_and_has_what_the_rules_use() {
    let server = Server::start(Some(PASSWORD), None).await;
    let minute = crosstap_host::clock::wall_time().as_capture().floor(MINUTE) - 2 * MINUTE;
    let mut taps = RecordMaker::new(5, 140).tap_names_and_sites();
    taps[0].0 = "a\"b\\".into();
    let nat = Nat {
        inside: vec!["240.0.0.0/32".parse().unwrap()],
        inside_taps: vec![taps[2].0.clone()],
        outside_taps: vec![taps[3].0.clone()],
        ..Nat::default()
    };
    let mut exporter =
        Exporter::new(Arc::new(Labels::new(taps, PrefixGroups::default().with_nats(Nats::new(vec![nat])))));
    exporter.push_whole(&Record {
        client: ([240, 0, 0, 0], 40_000).into(),
        server: ([192, 0, 2, 1], 443).into(),
        last_seen: minute,
        handshake: Handshake::Unanswered,
        c2s: Direction { packets: 1, taps: [2][..].into(), ..Direction::default() },
        s2c: Direction::default(),
        ..server.records.iter().find(|record| record.partial_scope().is_none()).unwrap().clone()
    });
    let whole = server.records.iter().filter(|record| record.partial_scope().is_none());
    for (record, time) in whole.zip([minute - MICROSECOND, minute].into_iter().cycle()) {
        let record = &Record { first_seen: time, last_seen: time, ..record.clone() };
        let passage = Passage { fate: Fate::Crossed { until: time }, packets: 1, ..Passage::between(0, 1) };
        let passages = [[passage].into_iter().collect(), Default::default()];
        exporter.book_links(&LinkBooking { record, passages, rtt: Default::default(), scope: None });
        exporter.push_whole(record);
    }
    std::fs::remove_dir_all(server.dir.path().join("summaries")).unwrap();
    std::fs::remove_dir_all(server.dir.path().join("connections")).unwrap();
    server.publish("n2", exporter).await;
    let sample =
        health_file("n2", minute + 90 * SECOND, &[TapHealth { tap: "t".into(), ..TapHealth::default() }]);
    let sink = Sink::open(server.dir.path().to_str().unwrap()).unwrap();
    sink.put(&sample.path, sample.bytes).await.unwrap();

    assert_eq!(server.get("/metrics", "Accept: */*").await.0, 401);
    let login = format!("Authorization: Basic {}", BASE64_STANDARD.encode(format!("prometheus:{PASSWORD}")));
    let (status, page) = server.get("/metrics", &login).await;
    assert!(status == 200 && page.contains(r#"{by="tap",tap="a\"b\\",site="dc1"}"#), "{page}");
    let mut addresses = server.records.iter().flat_map(|record| [record.client.ip(), record.server.ip()]);
    assert!(!addresses.any(|address| page.contains(&address.to_string())));

    let exported = BTreeSet::from_iter(page.lines().filter_map(|line| line.split(['{', ' ']).next()));
    let rules = include_str!("../../../../packaging/prometheus/alerts.yml");
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let absent = words.filter(|word| word.starts_with("crosstap_traffic_") && !exported.contains(word));
    assert_eq!(Vec::from_iter(absent), [""; 0]);
}
