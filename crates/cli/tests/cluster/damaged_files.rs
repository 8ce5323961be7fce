//! Each small file that a real run leaves is damaged in turn. The outcome must be unchanged, or a message must name the cause.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use crosstap_config::{Config, Identity, NodeEntry};
use crosstap_export::{
    CommitName, Labels, TapHealth, health_file,
    layout::{RecordPath, minute_start},
};
use crosstap_net::{Service, Tls};
use crosstap_sink::{Expirer, Retention};

use crosstap_host::state_file::StateFile;
use crosstap_packet::TrafficSource;
use crosstap_protocol::admin::Admin;
use crosstap_protocol::tap_buffer::LeftSources;

use crate::harness::{
    LIMIT, Rig, block_on, crosstap, fail_with, open, printed_counter, read, sightings, succeed,
};

/// Runs a node through three feeds, two minutes apart, which give at least as many commits with records.
fn finished_run() -> Rig {
    let settings = Config { keep_records: Some(Duration::from_secs(3600)), ..Config::default() };
    let mut rig = Rig::with_settings(1, &[] as &[&str], settings);
    (0..3).for_each(|number| feed(&mut rig, number));
    rig
}

/// The node is off, and its serial number stands for all its files.
fn stopped_run() -> Rig {
    let mut rig = finished_run();
    let note = rig.cluster.config.dir.join("data/n1/sink-serial");
    let is_raised = |_: &_| !fs::read_to_string(&note).unwrap().contains('/');
    rig.cluster.wait_for("raise its number", LIMIT, is_raised).unwrap();
    rig.cluster.nodes[0].kill().unwrap();
    rig
}

fn feed(rig: &mut Rig, number: u64) {
    let traffic = format!("demo,taps=1,pps=1k,duration=2s,start={}", 1_767_225_600 + 120 * number);
    succeed(rig.command("replay").args(["--generate", &traffic]));
    let packets = rig.cluster.wait_until_finished().unwrap().totals.packets;
    assert_eq!(sightings(&read(&rig.sink(), &mut Labels::default())), packets);
}

#[test]
fn readers_miss_a_commit_whose_files_are_all_gone() {
    lose_the_last_commit_of("/00/02/", "00:04", "every file of the commit before it is missing");
}

/// No later commit names it.
#[test]
fn readers_miss_a_nodes_last_commit_whose_files_are_all_gone() {
    lose_the_last_commit_of("/00/04/", "00:05", "every file of its commit is missing");
}

/// The next commit, which names it, lies over a minute after the range.
#[test]
fn readers_of_an_older_copy_are_told_of_a_young_commit_that_it_lacks_once_a_leader_runs() {
    let mut rig = stopped_run();
    let sink = rig.sink();
    let readers = || {
        ["records", "report loss"]
            .map(|words| crosstap(&format!("{words} {} --to 2026-01-01T00:03", sink.display())))
    };
    for mut reader in readers() {
        assert!(!succeed(&mut reader).contains("may not be whole"));
    }
    for folder in ["counts", "connections/2026-01-01/00/02", "summaries/2026-01-01/00/02"] {
        fs::remove_dir_all(sink.join(folder)).unwrap();
    }
    fs::remove_file(sink.join("nodes/progress")).unwrap();
    rig.cluster.nodes[0].start().unwrap();
    let began = Instant::now();
    while block_on(open(&sink).list("counts")).unwrap().is_empty() {
        assert!(began.elapsed() < LIMIT, "{}", rig.cluster.nodes[0].output());
        std::thread::sleep(Duration::from_millis(20));
    }
    for mut reader in readers() {
        fail_with(&mut reader, "lack part of 2026-01-01 00:02");
    }
}

#[test]
fn after_a_reset_of_the_time_earlier_files_are_missed_until_their_counts_are_deleted_too() {
    let mut rig = finished_run();
    rig.cluster.change(Admin::ResetTime(Vec::new())).unwrap();
    rig.cluster.wait_for("serve", LIMIT, |status| status.ready).unwrap();
    feed(&mut rig, 1);
    let sink = rig.sink();
    let remove = |folder| fs::remove_dir_all(sink.join(folder)).unwrap();
    remove("connections/2026-01-01/00/04");
    remove("summaries/2026-01-01/00/04");
    fail_with(crosstap("report loss").arg(&sink), "lack part of 2026-01-01 00:04");

    remove("counts");
    succeed(rig.command("replay").args(["--generate", "demo,taps=1,pps=1k,duration=2s,start=1767226200"]));
    rig.cluster.wait_until_finished().unwrap();
    assert_eq!(block_on(open(&sink).list("counts")).unwrap().len(), 1);
    succeed(crosstap("report loss").arg(&sink));
}

#[test]
fn readers_miss_a_commit_of_analyze_whose_files_are_all_gone() {
    let dir = tempfile::tempdir().unwrap();
    let run = |words: &str| {
        let mut command = crosstap(words);
        command.current_dir(&dir);
        command
    };
    succeed(&mut run("gen lone-syns,taps=1,pps=1k,duration=6m --out captures"));
    succeed(&mut run("analyze captures --out sink --memory 64MiB --threads 1"));
    let (sink, readers) =
        (dir.path().join("sink"), ["records sink --address 192.0.2.1", "report handshakes sink"]);
    for words in readers {
        assert!(!succeed(&mut run(words)).contains("may not be whole"));
    }
    let paths = block_on(open(&sink).list("")).unwrap();
    let files = Vec::from_iter(paths.iter().filter_map(|path| RecordPath::parse(path)));
    let lost = files.iter().max_by_key(|file| file.minutes.start).unwrap();
    assert!(files.len() > 1, "{paths:?}");
    for path in paths.iter().filter(|path| path.contains(&lost.name) || path.ends_with(".rollup")) {
        fs::remove_file(sink.join(path)).unwrap();
    }
    for words in readers {
        fail_with(&mut run(words), "files are missing");
    }
}

/// As after a restore from a backup of the first minute.
#[test]
fn readers_of_any_time_in_a_hole_that_ends_with_a_nodes_last_commit_are_told_of_it() {
    let mut rig = finished_run();
    rig.cluster.nodes[0].kill().unwrap();
    let sink = rig.sink();
    let paths = block_on(open(&sink).list("")).unwrap();
    for path in paths
        .iter()
        .filter(|path| ["/00/02/", "/00/03/", "/00/04/"].iter().any(|minute| path.contains(minute)))
    {
        fs::remove_file(sink.join(path)).unwrap();
    }
    for reader in ["records", "report loss"] {
        let ask =
            |from: &str, to: &str| crosstap(&format!("{reader} {} --from {from} --to {to}", sink.display()));
        fail_with(&mut ask("2026-01-01T00:02", "2026-01-01T00:03"), "every file of its commit is missing");
        succeed(&mut ask("2025-12-31T23:00", "2025-12-31T23:30"));
    }
}

fn lose_the_last_commit_of(folder: &str, to: &str, complaint: &str) {
    let mut rig = finished_run();
    rig.cluster.nodes[0].kill().unwrap();
    let (sink, paths) = (rig.sink(), block_on(open(&rig.sink()).list("")).unwrap());
    for path in &paths {
        fs::File::open(sink.join(path))
            .unwrap()
            .set_modified(SystemTime::now() - Duration::from_secs(60))
            .unwrap();
    }
    let readers = ["records --format csv", "report loss", &format!("report loss --to 2026-01-01T{to}")];
    readers.iter().for_each(|words| drop(succeed(crosstap(words).arg(&sink))));

    let files = paths.iter().filter(|path| path.contains(folder)).filter_map(|path| RecordPath::parse(path));
    let lost = files.max_by_key(|file| CommitName::parse(&file.name).unwrap().sequence).unwrap();
    assert!(CommitName::parse(&lost.name).unwrap().earlier.is_some());
    for path in paths.iter().filter(|path| path.contains(&lost.name) || path.ends_with(".rollup")) {
        fs::remove_file(sink.join(path)).unwrap();
    }
    assert!(!crosstap(readers[0]).arg(&sink).output().unwrap().status.success(), "the commit is not missed");
    for words in readers {
        fail_with(crosstap(words).arg(&sink), complaint);
    }
}

/// Every file under these folders, but for records, summaries and packs, which have checks of their own.
fn files_in(folders: &[&Path]) -> Vec<PathBuf> {
    let but_data = "( -name connections -o -name summaries -o -name *.bundle ) -prune -o -type f -print";
    succeed(Command::new("find").args(folders).args(but_data.split(' '))).lines().map(PathBuf::from).collect()
}

fn inflict(file: &Path, damage: &Option<Vec<u8>>) {
    _ = fs::remove_file(file);
    damage.iter().for_each(|bytes| fs::write(file, bytes).unwrap());
}

/// The file deleted, emptied, and with a bit flipped near its end, as far as those change it.
fn damages(file: &Path) -> Vec<Option<Vec<u8>>> {
    let mut bytes = fs::read(file).unwrap();
    let Some(byte) = bytes.iter_mut().nth_back(1) else { return vec![None] };
    *byte ^= 4;
    vec![None, Some(Vec::new()), Some(bytes)]
}

/// The folder itself stays, since a node waits for a seat in another one.
fn replace(folder: &Path, original: &Path) {
    fs::create_dir_all(folder).unwrap();
    succeed(Command::new("find").arg(folder).args(["-mindepth", "1", "-delete"]));
    succeed(Command::new("cp").arg("-aT").args([original, folder]));
}

/// Runs the node until it may publish, or names the reason why not. It must never admit the `revoked` key.
fn publishes(rig: &mut Rig, revoked: &Tls) -> bool {
    let (began, earlier) = (Instant::now(), rig.cluster.nodes[0].output().len());
    rig.cluster.nodes[0].start().unwrap();
    let causes =
        ["an older copy", "its marker", "no mark", "no cluster was found", "damaged disks", "has that list"];
    let entry = rig.cluster.config.nodes[0].clone();
    loop {
        let is_running = rig.cluster.nodes[0].is_running();
        let said = rig.cluster.nodes[0].output().split_off(earlier);
        let refuses = causes.iter().any(|cause| said.contains(cause));
        if refuses || metrics(&entry).is_ok_and(|text| text.contains("\ncrosstap_node_sink_up 1")) {
            let is_admitted = || block_on(revoked.connect(&entry.address, "n1", Service::Admin)).is_ok();
            assert!(refuses || !is_admitted(), "a revoked key is valid again");
            _ = rig.cluster.nodes[0].kill();
            return !refuses;
        }
        assert!(began.elapsed() < LIMIT && is_running, "{said}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn metrics(node: &NodeEntry) -> std::io::Result<String> {
    let mut stream = TcpStream::connect(node.metrics.as_ref().unwrap())?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    std::io::read_to_string(stream)
}

#[test]
fn no_damage_to_a_small_file_stops_a_lone_node_in_silence_or_lets_it_into_an_older_sink() {
    let mut rig = finished_run();
    let (sink, data) = (rig.sink(), rig.cluster.config.dir.join("data/n1"));
    let [older_sink, sound_sink, sound_data] =
        ["older", "sink", "data"].map(|name| rig.dir.path().join(name));
    let revoked = Tls::new(&rig.cluster.config.credentials(&Identity::Console).unwrap()).unwrap();
    succeed(crosstap("init --renew console").arg(&rig.cluster.config.dir));
    succeed(&mut rig.command("admin revoke console"));
    fs::remove_file(crosstap_config::revocations_path(&rig.cluster.config.dir)).unwrap();
    rig.cluster.nodes[0].kill().unwrap();
    replace(&older_sink, &sink);
    rig.cluster.nodes[0].start().unwrap();
    rig.cluster.wait_for("serve", LIMIT, |status| status.ready).unwrap();
    let spare = || fs::read(data.join("sink-serial.spare")).unwrap();
    let before = spare();
    feed(&mut rig, 3);
    rig.cluster.wait_for("note its files", LIMIT, |_| spare() != before).unwrap();
    rig.cluster.nodes[0].kill().unwrap();
    replace(&sound_sink, &sink);
    replace(&sound_data, &data);

    let files = files_in(&[&data, &sink]);
    for (file, damages) in Vec::from_iter(files.iter().map(|file| (file, damages(file)))) {
        for (damage, original) in
            damages.iter().flat_map(|damage| [(damage, &sound_sink), (damage, &older_sink)])
        {
            replace(&sink, original);
            replace(&data, &sound_data);
            inflict(file, damage);
            let case = format!("{file:?} as {:?} bytes", damage.as_ref().map(Vec::len));
            println!("{case}");
            if publishes(&mut rig, &revoked) {
                assert!(*original == sound_sink, "it publishes to an older copy with {case}");
            } else {
                let has_no_spare = file.starts_with(&sink) || file.ends_with("raft.log");
                assert!(*original == older_sink || has_no_spare, "it stops for {case}");
            }
        }
    }
}

#[test]
fn no_damage_to_a_cursor_or_a_mark_of_expiry_loses_an_unshipped_record_or_shortens_an_answer() {
    const START_S: u64 = 1_767_225_600;
    let mut rig = Rig::with_settings(1, &[] as &[&str], Config::default());
    let (sink, sound) = (rig.sink(), rig.dir.path().join("sound"));
    let sweep = || {
        let mut expirer = Expirer::new(Retention { records: Some(Duration::from_secs(60)), summaries: None });
        block_on(expirer.sweep(&open(&sink), START_S / 60 + 100)).unwrap()
    };
    let lines_of = |words: &str| {
        let output = crosstap(words).arg(&sink).output().unwrap();
        let lines = BTreeSet::from_iter(str::from_utf8(&output.stdout).unwrap().lines().map(String::from));
        output.status.success().then_some(lines).ok_or(String::from_utf8(output.stderr).unwrap())
    };
    let commands @ [records, ship] = ["records --format csv", "ship --to - --name out --once"];
    feed(&mut rig, 0);
    lines_of(ship).unwrap();
    feed(&mut rig, 1);
    rig.cluster.nodes[0].kill().unwrap();
    for minute in START_S / 60 + 5..START_S / 60 + 75 {
        let time = minute_start(minute);
        let sample = health_file(&format!("n1-0-{}", time.as_micros()), time, &[TapHealth::default()]);
        block_on(open(&sink).put(&sample.path, sample.bytes)).unwrap();
    }
    let swept = sweep();
    assert!(swept.deleted_files > 0 && swept.spared_files > 0, "{swept:?}");
    replace(&sound, &sink);
    let [kept, unshipped] = commands.map(|words| lines_of(words).unwrap());
    assert!(!unshipped.is_empty());

    replace(&sink, &sound);
    let files = files_in(&[&sink.join("shippers"), &sink.join("expired")]);
    for (file, damages) in Vec::from_iter(files.iter().map(|file| (file, damages(file)))) {
        for damage in &damages {
            replace(&sink, &sound);
            inflict(file, damage);
            match lines_of(records) {
                Ok(lines) => assert!(lines == kept, "{file:?} as {damage:?}"),
                Err(said) => assert!(said.contains("missing"), "{said}"),
            }
            sweep();
            assert!(lines_of(ship).unwrap().is_superset(&unshipped), "{file:?} as {damage:?}");
        }
    }
}

#[test]
fn no_damage_to_an_agents_files_costs_a_packet() {
    let rig = Rig::start(1, &["a"], Duration::from_secs(1));
    succeed(crosstap("init --renew node-n1").arg(&rig.cluster.config.dir));
    succeed(&mut rig.command("admin revoke node-n1"));
    let spool = rig.cluster.config.dir.join("spool");
    let run = |seconds: u8| {
        let tap =
            format!("tap --name a --live --take-over --generate demo,taps=1,pps=2k,duration={seconds}s");
        let said = succeed(&mut rig.command(&tap));
        let [read, counted] = ["read", "counted"].map(|word| printed_counter(&said, word));
        assert!(read > 0 && counted == read, "{said}");
    };
    run(3);
    // Generated traffic has no source that could go dark, so it leaves no such note.
    let busy = LeftSources { sources: [TrafficSource::Port].into(), revision: 0 };
    StateFile::at(spool.join(".a.busy")).write(&serde_json::to_vec(&busy).unwrap()).unwrap();
    let files = files_in(&[&spool]);
    for name in [".a.busy", ".a.hold", ".a.running"] {
        assert!(files.contains(&spool.join(name)), "{files:?}");
    }
    let damages = Vec::from_iter(files.iter().map(|file| damages(file)));
    // No file stands in for another, so one run tries them all.
    for kind in 0..3 {
        files.iter().zip(&damages).for_each(|(file, damages)| inflict(file, &damages[kind % damages.len()]));
        run(1);
    }
}

#[test]
fn a_node_goes_on_after_a_restart_although_a_loader_has_taken_its_last_records() {
    let mut rig = stopped_run();
    fs::remove_dir_all(rig.sink().join("connections/2026-01-01/00/04")).unwrap();
    rig.cluster.nodes[0].start().unwrap();
    crate::monitoring::await_reply(&rig, 0, "/metrics", "\ncrosstap_node_sink_up 1");
}

#[test]
fn a_node_whose_owners_note_is_removed_writes_it_anew() {
    let mut rig = Rig::start(1, &["a"], Duration::from_secs(1));
    let note = rig.cluster.config.dir.join("data/n1/cluster");
    let owner = fs::read(&note).unwrap();
    fs::remove_file(&note).unwrap();
    let is_back = |_: &_| fs::read(&note).is_ok_and(|written| written == owner);
    rig.cluster.wait_for("note its owner anew", LIMIT, is_back).unwrap();
}
