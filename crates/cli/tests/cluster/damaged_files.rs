//! Each small file that a real run leaves is damaged in turn. The outcome must be unchanged, or a message must name the cause.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use crosstap_config::Config;
use crosstap_export::{CommitName, Labels, layout::RecordPath};

use crate::harness::{LIMIT, Rig, block_on, crosstap, fail_with, open, read, sightings, succeed};
use crate::monitoring::await_reply;

/// Runs a node through three feeds, two minutes apart, which give at least as many commits with records.
fn finished_run() -> Rig {
    let settings = Config { keep_records: Some(Duration::from_secs(3600)), ..Config::default() };
    let mut rig = Rig::with_settings(1, &[] as &[&str], settings);
    (0..3).for_each(|number| feed(&mut rig, number));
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

/// What lies directly in these folders.
fn files_in(folders: &[&Path]) -> Vec<PathBuf> {
    let entries = folders.iter().flat_map(|folder| folder.read_dir().unwrap());
    entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect()
}

/// The file deleted, emptied, and with a bit flipped near its end, as far as those change it.
fn damages(file: &Path) -> Vec<Option<Vec<u8>>> {
    let mut bytes = fs::read(file).unwrap();
    let Some(byte) = bytes.iter_mut().nth_back(1) else { return vec![None] };
    *byte ^= 4;
    vec![None, Some(Vec::new()), Some(bytes)]
}

fn replace(folder: &Path, original: &Path) {
    _ = fs::remove_dir_all(folder);
    succeed(Command::new("cp").arg("-a").args([original, folder]));
}

/// Runs the node until it may publish, or until it says that its sink is away or may be a copy.
fn publishes(rig: &mut Rig) -> bool {
    let (began, earlier) = (Instant::now(), rig.cluster.nodes[0].output().len());
    rig.cluster.nodes[0].start().unwrap();
    loop {
        let said = rig.cluster.nodes[0].output().split_off(earlier);
        let refuses = ["an older copy", "its marker", "no mark"].iter().any(|cause| said.contains(cause));
        if refuses || await_reply(rig, 0, "/metrics", "").contains("\ncrosstap_node_sink_up 1") {
            rig.cluster.nodes[0].kill().unwrap();
            return !refuses;
        }
        assert!(began.elapsed() < LIMIT && rig.cluster.nodes[0].is_running(), "{said}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn no_damage_to_a_small_file_stops_a_lone_node_in_silence_or_lets_it_into_an_older_sink() {
    let mut rig = finished_run();
    let (sink, data) = (rig.sink(), rig.cluster.config.dir.join("data/n1"));
    let [older_sink, sound_sink, sound_data] =
        ["older", "sink", "data"].map(|name| rig.dir.path().join(name));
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

    let files = files_in(&[&data, &sink, &sink.join("nodes")]);
    for (file, damages) in Vec::from_iter(files.iter().map(|file| (file, damages(file)))) {
        for (damage, original) in
            damages.iter().flat_map(|damage| [(damage, &sound_sink), (damage, &older_sink)])
        {
            replace(&sink, original);
            replace(&data, &sound_data);
            _ = fs::remove_file(file);
            damage.iter().for_each(|bytes| fs::write(file, bytes).unwrap());
            let case = format!("{file:?} as {damage:?}");
            if publishes(&mut rig) {
                assert!(*original == sound_sink, "it publishes to an older copy with {case}");
            } else {
                assert!(*original == older_sink || file.starts_with(&sink), "it stops for {case}");
            }
        }
    }
}
