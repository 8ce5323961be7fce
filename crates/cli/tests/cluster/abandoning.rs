//! What readers of the sink learn of data that the operator has given up.

use std::time::Duration;

use serde_json::Value;

use crate::harness::*;

/// An open bug: see journal/bugs/reports-after-abandon.md.
#[test]
#[should_panic(expected = "the report is short, and has no note")]
fn a_report_says_that_summaries_of_its_time_were_abandoned() {
    let mut rig = Rig::start(1, &[""; 0], Duration::from_secs(1));
    let replay = |rig: &Rig, start: u64| {
        let traffic = format!("demo,taps=1,pps=1k,established=10,duration=1s,start={start}");
        succeed(&mut rig.command(&format!("replay --generate {traffic}")));
    };
    replay(&rig, 1_700_000_000);
    let is_out =
        |status: &crosstap_protocol::status::Status| status.totals.packets > 0 && status.outbox_files == 0;
    let first = rig.cluster.wait_for("publish", LIMIT, is_out).unwrap().totals.packets;
    rig.wait_for_export(first);
    rig.cluster.wait_for("publish its summaries too", LIMIT, is_out).unwrap();
    let away = rig.dir.path().join("away");
    std::fs::rename(rig.sink(), &away).unwrap();
    replay(&rig, 1_700_000_010);
    rig.cluster
        .wait_for("hold files", LIMIT, |status| status.totals.packets > first && status.outbox_files > 0)
        .unwrap();

    rig.cluster.nodes[0].kill().unwrap();
    for piece in std::fs::read_dir(rig.cluster.config.dir.join("data/n1/pieces")).unwrap() {
        std::fs::remove_file(piece.unwrap().path()).unwrap();
    }
    std::fs::rename(away, rig.sink()).unwrap();
    rig.cluster.nodes[0].start().unwrap();
    let status =
        rig.cluster.wait_for("miss its files", LIMIT, |status| !status.unreadable_files.is_empty()).unwrap();
    succeed(&mut rig.command("admin abandon --lose-data"));

    let output = crosstap("report loss --by total --format jsonl").arg(rig.sink()).output().unwrap();
    let row: Value = serde_json::from_slice(&output.stdout).unwrap();
    let is_short = row["packets"].as_u64().is_some_and(|packets| packets < status.totals.packets);
    assert!(!is_short || !output.stderr.is_empty(), "the report is short, and has no note");
}
