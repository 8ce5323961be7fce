//! What readers of the sink learn of data that the operator has given up.

use std::time::Duration;

use serde_json::Value;

use crate::harness::*;

/// A node that has lost the files of its second replay, and knows it. Also returns the packets of both replays.
fn with_lost_files() -> (Rig, u64) {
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
    (rig, status.totals.packets)
}

fn assert_noted(rig: &Rig, packets: u64) {
    let output = crosstap("report loss --by total --format jsonl").arg(rig.sink()).output().unwrap();
    let (row, notes) =
        (serde_json::from_slice::<Value>(&output.stdout).unwrap(), String::from_utf8_lossy(&output.stderr));
    assert!(row["packets"].as_u64().unwrap() < packets && row["retransmitted_pct"].is_null(), "{row}");
    assert!(
        output.status.success() && notes.contains("traffic of 2023-11-14 22:13 was abandoned"),
        "{notes}"
    );
}

fn wait_for_mark(rig: &mut Rig) {
    let mark = rig.sink().join("summaries/2023-11-14/22/13/abandoned.lost");
    rig.cluster.wait_for("mark the minute", LIMIT, |_| mark.exists()).unwrap();
}

#[test]
fn a_report_says_that_summaries_of_its_time_were_abandoned() {
    let (mut rig, packets) = with_lost_files();
    succeed(&mut rig.command("admin abandon --lose-data"));
    wait_for_mark(&mut rig);
    assert_noted(&rig, packets);
}

#[test]
fn minutes_that_are_abandoned_while_the_sink_is_away_are_marked_by_a_later_leader() {
    let (mut rig, packets) = with_lost_files();
    let away = rig.dir.path().join("away");
    std::fs::rename(rig.sink(), &away).unwrap();
    succeed(&mut rig.command("admin abandon --lose-data"));
    rig.cluster.nodes[0].kill().unwrap();
    std::fs::rename(away, rig.sink()).unwrap();
    rig.cluster.nodes[0].start().unwrap();
    wait_for_mark(&mut rig);
    assert_noted(&rig, packets);
}
