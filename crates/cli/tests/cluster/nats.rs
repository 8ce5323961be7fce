//! Generated traffic through NATs and NAT64s, held to the generator's truth.

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use crosstap_config::Config;
use crosstap_traffic::{Sample, Traffic, Truth};
use serde_json::Value;

use crate::harness::*;

const PROFILE: &str = "carrier,seed=5,taps=3,skew=0,nat=100%,pps=12k,packets=30,data=50%,established=0,loss=4%,duration=10s,start=1700000000";

fn ask(question: &str, sink: &Path) -> Vec<Value> {
    let output = crosstap(&format!("report {question} --format jsonl")).arg(sink).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

fn sum(rows: &[Value], column: &str) -> f64 {
    rows.iter().map(|row| row[column].as_f64().unwrap_or_else(|| panic!("no {column} in {row}"))).sum()
}

/// Each connection's inside and outside leg, if the taps saw both.
fn pairs(traffic: &Traffic) -> (usize, Vec<[Truth; 2]>) {
    let pools = Vec::from_iter(traffic.nats().into_iter().flat_map(|nat| nat.pool));
    let (outside, inside): (Vec<_>, Vec<_>) =
        traffic.truth(Sample::ALL).partition(|own| pools.iter().any(|pool| pool.contains(&own.client.ip())));
    let mut outside = HashMap::<_, _>::from_iter(outside.into_iter().map(|own| (own.client_isn, own)));
    (
        inside.len(),
        inside
            .into_iter()
            .filter_map(|own| Some([outside.remove(&own.client_isn)?, own]))
            .map(|[outside, inside]| [inside, outside])
            .collect(),
    )
}

#[test]
fn a_cluster_that_loses_a_node_counts_each_connection_once_and_finds_what_its_nats_drop() {
    let traffic = Traffic::new(&PROFILE.parse().unwrap());
    let [batch, commit_interval] = [250, 500].map(Duration::from_millis);
    let settings = Config { batch, commit_interval, nats: traffic.nats(), ..Config::default() };
    let mut rig = Rig::with_settings(3, &traffic.tap_names(), settings);
    let replay = Job::start(&mut rig.command(&format!("replay --live --generate {PROFILE}")));
    std::thread::sleep(Duration::from_secs(3));
    rig.cluster.nodes[1].kill().unwrap();
    replay.succeeds();
    rig.cluster.wait_until_finished().unwrap();
    let (sink, (connections, pairs)) = (&rig.sink(), pairs(&traffic));
    let verified = block_on(crosstap_verify::check_sink(&open(sink), &traffic, Default::default())).unwrap();
    assert!(verified.passed(), "{verified}");

    let total = ask("loss --by total", sink);
    let packets = pairs.iter().map(|[inside, outside]| inside.c2s.packets + outside.s2c.packets).sum::<u64>();
    let is_near = |found: f64, truth: f64, share: f64| (found - truth).abs() <= share * truth;
    // The run's start and end cut off a few legs.
    assert!(is_near(sum(&total, "connections"), connections as f64, 0.001), "{total:?} for {connections}");
    assert!(is_near(sum(&total, "packets"), packets as f64, 0.001), "{total:?} for {packets}");
    let lost = pairs.iter().map(|[inside, outside]| {
        (inside.c2s.lost_after_tap + outside.s2c.lost_after_tap)
            .saturating_sub(outside.c2s.lost_after_tap + inside.s2c.lost_after_tap)
    });
    let (lost, links) = (lost.sum::<u32>(), ask("links", sink));
    let found = sum(&links, "lost_between_taps") + sum(&links, "dropped_syns");
    // What is lost in the run's last moments is not sent again.
    assert!(lost > 300 && is_near(found, lost.into(), 0.05), "{found} for {lost}");
}

#[test]
fn an_undeclared_nat_is_named_with_a_declaration_that_makes_it_count_once() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name);
    succeed(crosstap(&format!("gen {PROFILE},nat=50%,duration=4s --out")).arg(path("files")));
    let analyze = |options: &str| {
        succeed(
            crosstap(&format!("analyze --complete {options}"))
                .args(captures(&path("files")))
                .current_dir(&dir),
        )
    };
    let declaration =
        |said: &str| said[said.find("[[nat]]").unwrap_or_else(|| panic!("{said}"))..].to_owned();
    let said = declaration(&analyze("--out plain"));
    assert_eq!(
        declaration(&succeed(crosstap("report loss").arg(path("plain")))).matches("nat64 = ").count(),
        3
    );
    assert_eq!(declaration(&analyze("--format csv")).matches("[[nat]]").count(), 3);
    std::fs::write(path("found.toml"), said).unwrap();
    for (nats, sink) in [("found.toml", "found"), ("files/nats.toml", "known")] {
        assert!(!analyze(&format!("--nats {nats} --out {sink}")).contains("[[nat]]"));
        assert!(!succeed(crosstap("report loss").arg(path(sink))).contains("[[nat]]"));
    }
    let [plain, found, known] = ["plain", "found", "known"]
        .map(|sink| sum(&ask("handshakes --by total", &path(sink)), "connections"));
    assert!(found == known && plain > 1.4 * known, "{plain} {found} {known}");
}
