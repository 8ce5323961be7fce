//! Connections with silences of up to five minutes, through a cluster and back into single rows.

use std::collections::BTreeMap;

use crosstap_traffic::{Sample, Traffic};
use crosstap_verify::Options;
use serde_json::{Value, json};

use crate::harness::*;

const PROFILE: &str = "silences,seed=4,taps=14,scale=0.1";

#[test]
fn each_connection_is_counted_once_and_is_one_joined_row() {
    let (traffic, options) = (Traffic::new(&PROFILE.parse().unwrap()), Options::default());
    let mut rig = Rig::start(3, &traffic.tap_names(), options.idle_timeout);
    succeed(&mut rig.command(&format!("replay --generate {PROFILE}")));
    rig.cluster.wait_until_finished().unwrap();
    let report = block_on(crosstap_verify::check_sink(&open(&rig.sink()), &traffic, options)).unwrap();
    assert!(report.passed() && report.in_pieces > 10_000 && report.forgotten == 0, "{report}");

    let printed = succeed(crosstap("records --joined --format jsonl").arg(rig.sink()));
    let rows: Vec<Value> = printed.lines().filter_map(|line| serde_json::from_str(line).ok()).collect();
    assert_eq!(rows.len() as u64, report.counted);
    let printed = succeed(crosstap("report handshakes --by total --format jsonl").arg(rig.sink()));
    let total: Value = serde_json::from_str(printed.lines().next().unwrap()).unwrap();
    for handshake in ["complete", "inferred", "refused", "unanswered", "half_open", "midstream"] {
        let joined = rows.iter().filter(|row| row["handshake"] == handshake && row["partial"] == false);
        assert_eq!(total[handshake], joined.count(), "{handshake}");
    }
    let printed = succeed(crosstap("report asymmetry --by total --format jsonl").arg(rig.sink()));
    let total: Value = serde_json::from_str(printed.lines().next().unwrap()).unwrap();
    let [one_way, maybe, least, most] =
        ["one_way", "maybe_one_way", "asymmetric_min_pct", "asymmetric_max_pct"]
            .map(|name| total[name].as_f64().unwrap());
    let joined = |path: &str| rows.iter().filter(|row| row["path"] == path).count() as f64;
    assert!(one_way + maybe == joined("one_way") && one_way > maybe, "{total}");
    let share = 100.0 * joined("asymmetric") / (rows.len() as f64 - joined("no_reply"));
    assert!((least - share).abs() < 1e-9 && most < least + 1.0, "{share}: {total}");

    let by_isn: BTreeMap<_, _> =
        rows.iter().map(|row| ((row["client_port"].as_u64(), row["client_isn"].as_u64()), row)).collect();
    let (mut all, mut wrong) = (0, Vec::new());
    let truths = traffic.truth(Sample::ALL);
    for truth in truths.filter(|truth| truth.handshake.as_str() != "midstream" && !truth.backs_off_at_start) {
        let row = by_isn[&(Some(truth.client.port().into()), Some(truth.client_isn.into()))];
        let outcome = |handshake: &str| handshake.replace("inferred", "complete");
        let found =
            json!([row["c2s_sightings"], row["s2c_sighted_bytes"], row["handshake"].as_str().map(outcome)]);
        let expected =
            json!([truth.c2s.sightings(), truth.s2c.sighted_bytes(), outcome(truth.handshake.as_str())]);
        all += 1;
        wrong.extend((found != expected).then(|| format!("{found} for {expected} of {}", truth.client)));
    }
    assert!(all > 15_000 && wrong.len() * 1000 <= all, "{wrong:#?}");
}
