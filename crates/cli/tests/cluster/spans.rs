//! Captures that start and end apart: a cluster marks the same records `unwatched` as `analyze`, however it is fed.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crosstap_export::Labels;
use crosstap_record::{PartialReason, Record};

use crate::harness::*;

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const START_S: u32 = 1_767_225_600;
const PCAP_HEADER_BYTES: usize = 24;
const FILES: &str = "a.pcap b.pcap c.pcap";

/// Writes 14 s of three taps' traffic from `start_s` on. Of `b` it keeps only some seconds.
fn write_captures(dir: &Path, start_s: u32, seconds_of_b: Range<u32>) {
    let out = tempfile::tempdir_in(dir).unwrap();
    let profile =
        format!("demo,taps=3,pps=3k,packets=20,established=50,keepalive=3s,duration=14s,start={start_s}");
    succeed(crosstap(&format!("gen {profile} --out")).arg(out.path()));
    for (path, name) in captures(out.path()).iter().zip(FILES.split(' ')) {
        let bytes = fs::read(path).unwrap();
        let word = |at: usize| u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap());
        let (mut kept, mut at) = (bytes[..PCAP_HEADER_BYTES].to_vec(), PCAP_HEADER_BYTES);
        while at < bytes.len() {
            let end = at + 16 + word(at + 8) as usize;
            if name != "b.pcap" || seconds_of_b.contains(&(word(at) - start_s)) {
                kept.extend(&bytes[at..end]);
            }
            at = end;
        }
        fs::write(dir.join(name), kept).unwrap();
    }
}

/// Returns its sink, and what it printed.
fn analyse(dir: &Path, arguments: &str) -> (PathBuf, String) {
    let sink = tempfile::tempdir_in(dir).unwrap().keep();
    let text = succeed(
        crosstap(&format!("analyze --idle-timeout 2s {arguments} --out")).arg(&sink).current_dir(dir),
    );
    (sink, text)
}

fn is_unwatched(record: &Record) -> bool {
    record.partial_reasons.contains(PartialReason::Unwatched)
}

/// How many records are `unwatched`, and how many are not.
fn count(sink: &Path) -> [usize; 2] {
    let records = read(sink, &mut Labels::default());
    [true, false].map(|wanted| records.iter().filter(|record| is_unwatched(record) == wanted).count())
}

/// Feeds captures of which `b` starts late and ends early.
fn assert_marked_as_by_analyze(nodes: usize, feed: impl FnOnce(&mut Rig)) {
    let mut rig = Rig::start(nodes, &["a", "b", "c"], IDLE_TIMEOUT);
    write_captures(rig.dir.path(), START_S, 2..10);
    feed(&mut rig);
    rig.cluster.wait_until_finished().unwrap();
    let (analysed, _) = analyse(rig.dir.path(), FILES);
    assert_same_records(&rig.sink(), &analysed);
    assert!(count(&analysed).iter().all(|&records| records > 100));
    for question in ["report asymmetry", "report loss", "report handshakes --by minute"] {
        let ask = |sink: &Path| succeed(crosstap(question).args(["--format", "csv"]).arg(sink));
        assert_eq!(ask(&rig.sink()), ask(&analysed), "{question}");
    }
}

#[test]
fn by_separate_agents() {
    assert_marked_as_by_analyze(1, |rig| {
        let agent = |name| Job::start(&mut rig.command(&format!("tap --name {name} --read {name}.pcap")));
        ["a", "b", "c"].map(agent).into_iter().for_each(|agent| _ = agent.succeeds());
    });
}

#[test]
fn by_a_live_replay() {
    assert_marked_as_by_analyze(1, |rig| _ = succeed(&mut rig.command(&format!("replay --live {FILES}"))));
}

#[test]
fn by_a_replay_whose_leader_is_killed() {
    assert_marked_as_by_analyze(3, |rig| {
        let replay = Job::start(&mut rig.command(&format!("replay {FILES} --stall a=3s+5s")));
        let has_begun =
            |status: &crosstap_protocol::status::Status| status.totals.records > 0 && status.leader.is_some();
        let leader = rig.cluster.wait_for("export", LIMIT, has_begun).unwrap().leader;
        rig.cluster
            .nodes
            .iter_mut()
            .find(|node| Some(&node.name) == leader.as_ref())
            .unwrap()
            .kill()
            .unwrap();
        replay.succeeds();
    });
}

#[test]
fn a_capture_of_an_earlier_run_marks_nothing_in_the_next() {
    let mut rig = Rig::start(1, &["a", "b", "c"], IDLE_TIMEOUT);
    let mut expected = [0; 2];
    for (start_s, files) in [(START_S, FILES), (START_S + 3600, "a.pcap c.pcap")] {
        write_captures(rig.dir.path(), start_s, 2..10);
        succeed(&mut rig.command(&format!("replay {files}")));
        rig.cluster.wait_until_finished().unwrap();
        let [unwatched, others] = count(&analyse(rig.dir.path(), files).0);
        expected = [expected[0] + unwatched, expected[1] + others];
        assert_eq!(count(&rig.sink()), expected);
    }
}

#[test]
fn analyze_explains_the_mark_in_one_line_and_complete_removes_it_everywhere() {
    let mut rig = Rig::start(1, &["a", "b", "c"], IDLE_TIMEOUT);
    write_captures(rig.dir.path(), START_S, 2..10);
    let (marked, text) = analyse(rig.dir.path(), FILES);
    let lines = Vec::from_iter(text.lines().filter(|line| line.contains("unwatched")));
    let start = format!("{} of them", count(&marked)[0]);
    assert!(matches!(lines[..], [line] if line.starts_with(&start) && line.contains("--complete")), "{text}");

    let (stated, text) = analyse(rig.dir.path(), &format!("--complete {FILES}"));
    assert!(count(&stated)[0] == 0 && !text.contains("unwatched"), "{text}");
    let agent = Job::start(&mut rig.command("tap --complete --name b --read b.pcap"));
    succeed(&mut rig.command("replay --complete a.pcap c.pcap"));
    agent.succeeds();
    rig.cluster.wait_until_finished().unwrap();
    assert_same_records(&rig.sink(), &stated);
}
