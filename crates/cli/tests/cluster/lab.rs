//! Real Linux TCP from the lab captures, which lie beside the repository. Skipped where they do not.

use std::path::{Path, PathBuf};

use crosstap_testkit::DuckDb;

use crate::harness::*;

fn lab() -> Option<PathBuf> {
    Some(crosstap_testkit::captures()?.join("lab"))
}

#[test]
fn the_demo_exports_exactly_the_true_connections_and_duckdb_reads_them() {
    let (Some(lab), Some(duckdb)) = (lab(), DuckDb::find()) else { return };
    let (scenario, dir) = (lab.join("asymmetric-clean"), tempfile::tempdir().unwrap());
    let text = succeed(crosstap("demo --complete --dir").arg(dir.path()).args(captures(&scenario)));
    assert!(text.contains("Started 3 node processes") && text.contains("\n240 connections"), "{text}");
    let direction = |d: &str| {
        format!(
            "r.{d}_packets = t.{d}_tap_packets AND r.{d}_bytes = t.{d}_tap_bytes
             AND array_to_string(r.{d}_taps, '+') = coalesce('tap-' || t.{d}_taps, '')"
        )
    };
    let rows = duckdb.query(&format!(
        "SELECT count(*) AS joined, count(*) FILTER (
             r.handshake = replace(t.handshake, 'established', 'complete') AND NOT partial AND {} AND {}) AS exact
         FROM '{}/records/connections/**/*.parquet' r
         FULL JOIN '{}/truth.csv' t USING (client_ip, client_port, server_ip, server_port, client_isn)",
        direction("c2s"),
        direction("s2c"),
        dir.path().display(),
        scenario.display(),
    ));
    assert_eq!(rows, [serde_json::json!({"joined": 240, "exact": 240})]);
}

#[test]
fn every_scenario_gives_the_records_that_analyze_gives() {
    let Some(lab) = lab() else { return };
    let paths = lab.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let scenarios: Vec<_> = paths.filter(|path| path.is_dir()).collect();
    assert_eq!(scenarios.len(), 13);
    let compare = |scenario: &Path| {
        let dir = tempfile::tempdir().unwrap();
        let (cluster, analysed) = (dir.path().join("cluster"), dir.path().join("analysed"));
        succeed(crosstap("demo --dir").arg(&cluster).args(captures(scenario)));
        succeed(crosstap("analyze --threads 1 --out").arg(&analysed).args(captures(scenario)));
        assert_same_records(&cluster.join("records"), &analysed);
    };
    // A run mostly waits for an election and a commit.
    for scenarios in scenarios.chunks(5) {
        std::thread::scope(|scope| {
            for scenario in scenarios {
                let thread = std::thread::Builder::new().name(scenario.display().to_string());
                thread.spawn_scoped(scope, || compare(scenario)).unwrap();
            }
        });
    }
}
