//! What an agent does when its input, or its place in the cluster, is not as it should be.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use crosstap_agent::history::{self, HistoryEvent};
use crosstap_config::{Config, Identity};
use crosstap_export::Labels;
use crosstap_protocol::status::{Status, TapState};
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_record::{Handshake, PartialReason, Record};
use crosstap_timing::{CaptureTime, MICROSECOND, MILLISECOND, Micros, SECOND};

use rustix::process::Signal;

use crate::harness::*;
use crate::live_pipe::LivePipe;

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const PCAP_HEADER_BYTES: usize = 24;

/// Writes `a.pcap` and `b.pcap` in the rig's directory.
fn two_files(rig: &Rig, settings: &str) -> [PathBuf; 2] {
    let out = tempfile::tempdir_in(&rig.dir).unwrap();
    let profile = format!("demo,taps=2,pps=4k,packets=20,established=50,keepalive=1s,duration=8s,{settings}");
    succeed(crosstap(&format!("gen {profile} --out")).arg(out.path()));
    let files = ["a.pcap", "b.pcap"].map(|name| rig.dir.path().join(name));
    captures(out.path()).iter().zip(&files).for_each(|(from, to)| fs::rename(from, to).unwrap());
    files
}

fn analyse(rig: &Rig, inputs: &str) -> (Job, PathBuf) {
    let job = Job::start(
        crosstap(&format!("analyze --idle-timeout 2s --out analysed {inputs}")).current_dir(&rig.dir),
    );
    (job, rig.dir.path().join("analysed"))
}

#[test]
fn a_killed_file_tap_resumes_and_a_repeated_one_counts_nothing_twice() {
    let mut rig = Rig::start(3, &["a", "b"], IDLE_TIMEOUT);
    let [_, b] = two_files(&rig, "seed=1");
    let piped =
        Job::start(rig.command("tap --name b --read -").stdin(Stdio::from(fs::File::open(b).unwrap())));
    let mut killed = Job::start(&mut rig.command("replay a.pcap --stall a=4s+1h"));
    rig.cluster.wait_for("export", LIMIT, |status| status.totals.records > 0).unwrap();
    killed.process.kill().unwrap();

    let resumed = succeed(&mut rig.command("tap --name a --read a.pcap --history history"));
    piped.succeeds();
    rig.cluster.wait_until_finished().unwrap();
    let repeated = succeed(&mut rig.command("tap --name a --read a.pcap"));
    assert_eq!(
        [&resumed, &repeated].map(|text| printed_counter(text, "counted")),
        [printed_counter(&resumed, "read"); 2]
    );
    let (analysis, analysed) = analyse(&rig, "a.pcap b.pcap");
    analysis.succeeds();
    assert_same_records(&rig.sink(), &analysed);

    let (mut pushed, mut counted) = (0, 0);
    for line in history::read(&rig.dir.path().join("history")).unwrap() {
        match line.event {
            HistoryEvent::Pushed { slices, .. } => {
                pushed += slices.iter().map(|&(_, packets)| u64::from(packets)).sum::<u64>()
            }
            HistoryEvent::Ack { packets, status: AckStatus::Counted, .. } => counted += u64::from(packets),
            _ => {}
        }
    }
    assert_eq!([pushed, counted], [printed_counter(&resumed, "read"); 2]);
}

#[test]
fn a_recording_takes_over_from_one_that_was_killed_after_it_had_read_to_its_end() {
    let mut rig = Rig::start(1, &["a", "b"], IDLE_TIMEOUT);
    // More steps than an agent may send ahead.
    let [a, _] = two_files(&rig, "seed=1,pps=200,established=5,duration=300s");
    let mut killed = Job::start(&mut rig.command("tap --name a --read a.pcap"));
    rig.cluster.wait_for("its end", LIMIT, |status| status.taps[0].state == TapState::Finished).unwrap();
    killed.process.kill().unwrap();
    let ((input, mut pipe), bytes) = (std::io::pipe().unwrap(), fs::read(a).unwrap());
    let _piped = Job::start(rig.command("tap --name a --read -").stdin(input));
    std::thread::spawn(move || pipe.write_all(&bytes));
    let other = Job::start(&mut rig.command("tap --name b --read b.pcap"));
    rig.cluster.wait_for("finish", LIMIT, |status| status.finished).unwrap();
    other.succeeds();
    let (analysis, analysed) = analyse(&rig, "a.pcap b.pcap");
    analysis.succeeds();
    let [own, wanted] = [rig.sink(), analysed].map(|sink| sightings(&read(&sink, &mut Labels::default())));
    assert_eq!(own, wanted);
}

#[test]
fn a_further_recording_of_one_tap_alone_is_partial_and_does_not_hang() {
    let mut rig = Rig::start(1, &["a", "b"], IDLE_TIMEOUT);
    two_files(&rig, "seed=1");
    succeed(&mut rig.command("replay --complete a.pcap b.pcap"));
    rig.cluster.wait_until_finished().unwrap();
    let earlier = read(&rig.sink(), &mut Labels::default()).len();
    succeed(&mut rig.command("admin set --max-lag 5s"));
    two_files(&rig, "seed=2,start=1767229200");
    succeed(&mut rig.command("tap --name a --read a.pcap"));
    rig.cluster.wait_until_finished().unwrap();
    let records = read(&rig.sink(), &mut Labels::default());
    let partial = records.iter().filter(|record| !record.missing_taps.is_empty()).count();
    assert!(partial > 0 && partial == records.len() - earlier, "{partial} of {}", records.len());
}

#[test]
fn a_file_whose_clock_step_was_corrected_beside_its_peer_is_turned_away_when_it_is_read_alone() {
    let mut rig = Rig::start(1, &["a", "b"], IDLE_TIMEOUT);
    let [_, b] = two_files(&rig, "seed=1,duration=70s");
    let (mut bytes, mut at) = (fs::read(&b).unwrap(), PCAP_HEADER_BYTES);
    let word = |bytes: &[u8], at: usize| u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap());
    let stepped_s = word(&bytes, at) + 60;
    while at < bytes.len() {
        let second = word(&bytes, at);
        bytes[at..at + 4].copy_from_slice(&(second + if second < stepped_s { 0 } else { 10 }).to_le_bytes());
        at += 16 + word(&bytes, at + 8) as usize;
    }
    fs::write(b, bytes).unwrap();
    succeed(&mut rig.command("replay a.pcap b.pcap"));
    rig.cluster.wait_until_finished().unwrap();
    for words in ["tap --name b --read b.pcap", "replay b.pcap"] {
        let text = fail_with(&mut rig.command(words), "another correction of its clock");
        assert!(printed_counter(&text, "counted") == 0, "{text}");
    }
    for words in ["replay a.pcap b.pcap", "tap --name a --read a.pcap"] {
        assert_eq!(printed_counter(&succeed(&mut rig.command(words)), "refused"), 0);
    }
}

#[test]
fn an_idle_links_empty_captures_take_part_in_one_run_after_another() {
    let mut rig = Rig::start(1, &["a", "idle"], IDLE_TIMEOUT);
    for hour in 0..3 {
        let [a, _] = two_files(&rig, &format!("seed=1,start={}", 1_767_229_200 + hour * 3600));
        let empty = &fs::read(a).unwrap()[..PCAP_HEADER_BYTES];
        fs::write(rig.dir.path().join(format!("{hour}.pcap")), empty).unwrap();
        let idle = format!("tap --name idle --read {hour}.pcap");
        let busy = Job::start(&mut rig.command("tap --name a --read a.pcap"));
        let has_begun = |status: &Status| hour == 0 || status.taps[1].state == TapState::Awaited;
        rig.cluster.wait_for("the run", LIMIT, has_begun).unwrap();
        succeed(&mut rig.command(&idle));
        busy.succeeds();
        rig.cluster.wait_until_finished().unwrap();
        succeed(&mut rig.command(&idle));
    }
    let records = read(&rig.sink(), &mut Labels::default());
    assert!(!records.is_empty() && !records.iter().any(|record| record.partial_reasons.names_gaps()));
}

/// Feeds both taps, then an empty file of `b`, and then `a`'s next hour. Counts that hour's records: the partial
/// ones, and all.
fn records_after_an_empty_capture_between_two_runs() -> (usize, usize) {
    let mut rig = Rig::start(1, &["a", "b"], IDLE_TIMEOUT);
    let [a, _] = two_files(&rig, "seed=1,pps=400");
    fs::write(rig.dir.path().join("empty.pcap"), &fs::read(a).unwrap()[..PCAP_HEADER_BYTES]).unwrap();
    succeed(&mut rig.command("replay --complete a.pcap b.pcap"));
    rig.cluster.wait_until_finished().unwrap();
    let earlier = read(&rig.sink(), &mut Labels::default());
    assert!(earlier.iter().all(|record| record.missing_taps.is_empty()));
    succeed(&mut rig.command("admin set --max-lag 5s"));
    two_files(&rig, "seed=2,pps=400,start=1767229200");
    succeed(&mut rig.command("tap --name b --read empty.pcap"));
    succeed(&mut rig.command("tap --name a --read a.pcap"));
    rig.cluster.wait_until_finished().unwrap();
    let records = read(&rig.sink(), &mut Labels::default());
    let partial = records.iter().filter(|record| record.partial_reasons.names_gaps()).count();
    assert!(records.len() > earlier.len());
    (partial, records.len() - earlier.len())
}

#[test]
fn a_further_empty_capture_of_the_last_run_does_not_stand_for_its_tap_in_the_next() {
    let (partial, all) = records_after_an_empty_capture_between_two_runs();
    assert_eq!(partial, all, "records are whole without one of the taps");
}

/// An open bug, and the price of the test above: see journal/bugs/empty-capture-again.md.
#[test]
#[should_panic(expected = "records are partial though the link was idle")]
fn an_empty_capture_that_is_fed_first_counts_for_its_run() {
    let (partial, _) = records_after_an_empty_capture_between_two_runs();
    assert_eq!(partial, 0, "records are partial though the link was idle");
}

/// The first run has moved the cluster's time to the end of its last batch, and older traffic is refused.
#[test]
fn a_recording_that_follows_on_within_a_finished_batch_has_those_packets_spooled_and_a_gap() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let [a, _] = two_files(&rig, "seed=1");
    let bytes = fs::read(a).unwrap();
    let word = |at: usize| u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap()) as usize;
    let mut frames = std::iter::successors(Some(PCAP_HEADER_BYTES), |&at| Some(at + 16 + word(at + 8)));
    // The next frame is of the same batch.
    let last = frames.find(|&at| word(at) == word(PCAP_HEADER_BYTES) + 4).unwrap();
    let (earlier, later) = bytes.split_at(last + 16 + word(last + 8));
    fs::write(rig.dir.path().join("1.pcap"), earlier).unwrap();
    fs::write(rig.dir.path().join("2.pcap"), [&bytes[..PCAP_HEADER_BYTES], later].concat()).unwrap();
    assert_eq!(printed_counter(&succeed(&mut rig.command("tap --name a --read 1.pcap")), "refused"), 0);
    rig.cluster.wait_until_finished().unwrap();
    let first_run = read(&rig.sink(), &mut Labels::default());
    assert!(first_run.iter().all(|record| record.partial_reasons.is_empty()));

    let time = |at: usize| CaptureTime::from_secs(word(at) as u64) + word(at + 4) as u64 * MICROSECOND;
    let batch_end = (time(last) + MICROSECOND).ceil(Micros::from_duration(rig.cluster.config.batch));
    let refused = frames.take_while(|&at| time(at) < batch_end).count() as u64;
    let counters =
        fail_with(&mut rig.command("tap --name a --read 2.pcap --spool spool"), "packets were refused");
    rig.cluster.wait_until_finished().unwrap();
    let mut records = read(&rig.sink(), &mut Labels::default());
    records.retain(|record| !first_run.contains(record));
    let counted = printed_counter(&counters, "read") - refused;
    assert!(refused > 0 && counted > 0);
    assert_eq!(["refused", "counted"].map(|word| printed_counter(&counters, word)), [refused, counted]);
    assert_eq!(sightings(&records), counted);

    let (analysis, analysed) = analyse(&rig, "spool");
    analysis.succeeds();
    let spooled = read(&analysed, &mut Labels::default());
    assert_eq!(sightings(&spooled), refused);
    assert!(spooled.iter().all(|record| record.last_seen < batch_end));

    // Each record that a refused packet could have belonged to names the gap.
    let ends = |record: &Record| BTreeSet::from([record.client, record.server]);
    records.retain(|record| {
        record.first_seen < batch_end + Micros::from_duration(IDLE_TIMEOUT)
            && spooled.iter().any(|lost| ends(lost) == ends(record))
    });
    assert!(!records.is_empty());
    for record in records {
        assert!(
            record.partial_reasons.contains(PartialReason::TapGap) && record.missing_taps[..] == [0],
            "{record:?}"
        );
    }
}

#[test]
fn a_truncated_file_is_counted_and_reported_and_an_empty_one_holds_nobody_up() {
    let mut rig = Rig::start(1, &["a", "b", "c"], IDLE_TIMEOUT);
    let [a, _] = two_files(&rig, "seed=2");
    let bytes = fs::read(&a).unwrap();
    fs::write(&a, &bytes[..(bytes.len() / 2) | 1]).unwrap();
    fs::write(rig.dir.path().join("c.pcap"), &bytes[..PCAP_HEADER_BYTES]).unwrap();
    assert_eq!(printed_counter(&succeed(&mut rig.command("tap --name c --read c.pcap")), "read"), 0);
    fail_with(&mut rig.command("replay a.pcap b.pcap"), "a.pcap: is truncated");
    rig.cluster.wait_until_finished().unwrap();
    let (analysis, analysed) = analyse(&rig, "a.pcap b.pcap c.pcap");
    analysis.fails();
    assert_same_records(&rig.sink(), &analysed);
}

#[test]
fn an_outage_marks_its_records_and_packets_from_the_past_are_refused_and_spooled() {
    let mut rig = Rig::start(1, &["a", "b"], IDLE_TIMEOUT);
    two_files(&rig, "seed=3");
    let counters = succeed(&mut rig.command("replay --complete a.pcap b.pcap --outage a=1s+500ms"));
    rig.cluster.wait_until_finished().unwrap();
    let records = read(&rig.sink(), &mut Labels::default());
    assert!(
        printed_counter(&counters, "lost") > 0
            && printed_counter(&counters, "counted") == sightings(&records)
    );
    let outage = records.iter().map(|record| record.first_seen).min().unwrap() + 1_250 * MILLISECOND;
    let (early, late): (Vec<_>, Vec<_>) =
        records.iter().partition(|record| record.first_seen < outage + 3 * SECOND);
    let touched = early.iter().filter(|record| record.first_seen < outage);
    assert!(touched.clone().count() > 0 && touched.clone().all(|record| !record.partial_reasons.is_empty()));
    // A later piece is as exposed as its first, and one that was picked up midway may have had an earlier piece.
    let began = |record: &Record| match record.handshake {
        Handshake::Midstream => record.resumed_from.unwrap_or_default(),
        _ => record.first_seen,
    };
    let mut marks = BTreeSet::new();
    for record in late {
        let is_first_piece = |first: &&&Record| {
            (first.client, first.server, first.first_seen) == (record.client, record.server, began(record))
        };
        let is_exposed = began(record) < outage
            || early.iter().find(is_first_piece).is_some_and(|first| !first.missing_taps.is_empty());
        assert_eq!(!record.missing_taps.is_empty(), is_exposed, "{record:?}");
        assert!(is_exposed || record.partial_reasons.iter().eq([PartialReason::AfterGap]), "{record:?}");
        marks.insert((record.resumed_from.is_some(), is_exposed));
    }
    assert!([(false, false), (true, false), (true, true)].iter().all(|mark| marks.contains(mark)));

    two_files(&rig, "seed=4,start=1700000000");
    let counters = fail_with(&mut rig.command("replay a.pcap --spool spool"), "packets were refused");
    assert_eq!(printed_counter(&counters, "refused"), printed_counter(&counters, "read"));
    let spool = rig.dir.path().join("spool").read_dir().unwrap().next().unwrap().unwrap().file_name();
    let (analysis, analysed) = analyse(&rig, &format!("spool/{}", spool.display()));
    analysis.succeeds();
    assert_eq!(sightings(&read(&analysed, &mut Labels::default())), printed_counter(&counters, "read"));
    assert_eq!(read(&rig.sink(), &mut Labels::default()).len(), records.len());
}

#[test]
fn a_tap_that_does_not_belong_is_told_why() {
    let rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    two_files(&rig, "seed=5");
    fail_with(&mut rig.command("tap --name b --read b.pcap"), "no credentials for tap b");
    succeed(crosstap("init cluster --issue-tap b").current_dir(&rig.dir));
    fail_with(&mut rig.command("tap --name b --read b.pcap"), "tap b is not declared");

    let address = &rig.cluster.config.nodes[0].address;
    succeed(crosstap(&format!("init other --node n1={address} --tap a")).current_dir(&rig.dir));
    fail_with(crosstap("tap --config other --name a --read a.pcap").current_dir(&rig.dir), "another cluster");
}

#[test]
fn a_recording_is_turned_away_from_a_live_cluster_before_it_changes_anything() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    two_files(&rig, "seed=6");
    let (mut live, _pipe) = LivePipe::start(&mut rig.command("tap --name a --read - --live"));
    let mut feeds = || {
        let status =
            rig.cluster.wait_for("hear its tap", LIMIT, |status| status.taps[0].state == TapState::Live);
        status.unwrap().taps.iter().map(|tap| tap.feed).collect::<Vec<_>>()
    };
    let before = feeds();
    for command in ["tap --name a --read a.pcap", "replay a.pcap", "replay b.pcap", "replay --live a.pcap"] {
        fail_with(&mut rig.command(command), "use `crosstap analyze`");
    }
    // A tap's host has no key with which to ask first.
    let (key, away) = (rig.cluster.config.credentials_path(&Identity::Admin), rig.dir.path().join("admin"));
    std::fs::rename(&key, &away).unwrap();
    fail_with(&mut rig.command("replay --live a.pcap"), "belongs to a live agent");
    std::fs::rename(away, key).unwrap();
    assert!(live.is_running());

    drop(live);
    rig.cluster.wait_for("miss its tap", LIMIT, |status| status.taps[0].state != TapState::Live).unwrap();
    fail_with(&mut rig.command("replay --live a.pcap"), "belongs to a live agent");
    let status = rig.cluster.wait_for("answer", LIMIT, |_| true).unwrap();
    assert_eq!(status.taps.iter().map(|tap| tap.feed).collect::<Vec<_>>(), before);
}

#[test]
fn a_tap_is_not_retired_while_the_cluster_trails_it_by_over_a_minute() {
    let [batch, max_lag] = [250, 600_000].map(Duration::from_millis);
    let settings = Config { batch, commit_interval: batch, max_lag, ..Config::default() };
    let mut rig = Rig::with_settings(1, &["a", "b"], settings);
    let mut taps = ["a", "b"]
        .map(|name| LivePipe::start(&mut rig.command(&format!("tap --name {name} --read - --live"))));
    rig.cluster.wait_for("commit", LIMIT, |status| status.committed > CaptureTime::ZERO).unwrap();
    // The shards go on without b, but have yet to count its time.
    taps[1].0.process.signal(Signal::STOP).unwrap();
    let trails = |status: &crosstap_protocol::status::Status| {
        status.taps[1].watermark.is_some_and(|stood| status.taps[0].watermark > Some(stood + 62 * SECOND))
    };
    rig.cluster.wait_for("b's backlog", 2 * LIMIT, trails).unwrap();
    fail_with(&mut rig.command("admin retire-tap b"), "would go through that time without b");
}

#[test]
fn a_live_replay_of_which_every_packet_is_refused_fails() {
    let rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    for start in [1_780_000_000, 1_700_000_000] {
        let out = rig.dir.path().join(start.to_string());
        succeed(crosstap(&format!("gen carrier,taps=1,pps=1k,duration=1s,start={start} --out")).arg(&out));
        fs::rename(&captures(&out)[0], out.with_extension("pcap")).unwrap();
    }
    succeed(&mut rig.command("replay a=1780000000.pcap"));
    let counters = fail_with(&mut rig.command("replay --live a=1700000000.pcap"), "packets were refused");
    assert_eq!(printed_counter(&counters, "refused"), printed_counter(&counters, "read"));
}
