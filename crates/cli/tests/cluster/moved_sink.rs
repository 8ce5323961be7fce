//! The cluster is given another sink, with the operator's order or without.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use crosstap_export::Labels;
use crosstap_testkit::S3Mock;
use rustix::process::Signal;

use crate::harness::{Job, LIMIT, Rig, crosstap, fail_with, read, sightings, succeed};
use crate::monitoring::await_reply;

const TRAFFIC: &str = "replay --generate demo,taps=2,pps=5k,duration=2s";

fn await_sink(rig: &Rig, node: usize, up: u8) {
    await_reply(rig, node, "/metrics", &format!("\ncrosstap_node_sink_up {up}"));
}

fn start() -> Rig {
    let mut rig = Rig::start(3, &[] as &[&str], Duration::from_secs(18));
    let all_serve = rig
        .cluster
        .wait_for("serve", LIMIT, |status| status.ready && status.nodes.iter().all(|node| node.shards > 0));
    all_serve.unwrap();
    (0..3).for_each(|node| await_sink(&rig, node, 1));
    rig
}

/// Takes the sink away, and leaves files in the outbox. Returns where the sink is.
fn fill_outbox(rig: &mut Rig) -> PathBuf {
    let away = rig.dir.path().join("away");
    fs::rename(rig.sink(), &away).unwrap();
    succeed(&mut rig.command(TRAFFIC));
    rig.cluster.wait_for("hold records", LIMIT, |status| status.outbox_files >= 6).unwrap();
    away
}

fn configure(rig: &Rig, sink: impl AsRef<Path>) {
    let (config, sink) = (rig.cluster.config_path(), sink.as_ref());
    let text = fs::read_to_string(&config).unwrap();
    let others: Vec<_> = text.lines().filter(|line| !line.starts_with("sink")).collect();
    fs::write(&config, format!("sink = {sink:?}\n{}", others.join("\n"))).unwrap();
}

fn restart(rig: &mut Rig, nodes: std::ops::Range<usize>) {
    rig.cluster.nodes[nodes.clone()].iter_mut().for_each(|node| node.kill().unwrap());
    rig.cluster.nodes[nodes].iter_mut().for_each(|node| node.start().unwrap());
}

#[track_caller]
fn assert_all_packets_reach(rig: &mut Rig, sink: &Path) {
    let packets = rig.cluster.wait_until_finished().unwrap().totals.packets;
    assert!(packets > 0 && sightings(&read(sink, &mut Labels::default())) == packets);
}

#[test]
fn a_node_that_has_not_heard_of_its_fencing_or_of_a_move_loses_no_file_to_the_old_sink() {
    let mut rig = start();
    let (away, new) = (fill_outbox(&mut rig), rig.dir.path().join("new"));
    rig.cluster.nodes[2].signal(Signal::STOP).unwrap();
    rig.cluster.wait_for("fence n3", LIMIT, |status| status.ready && status.nodes[2].shards == 0).unwrap();
    configure(&rig, &new);
    fs::create_dir(&new).unwrap();
    succeed(&mut rig.command("admin move-sink"));
    rig.cluster.nodes[..2].iter_mut().for_each(|node| node.kill().unwrap());
    fs::rename(away, rig.sink()).unwrap();
    rig.cluster.nodes[2].signal(Signal::CONT).unwrap();
    await_sink(&rig, 2, 1);
    rig.cluster.nodes[..2].iter_mut().for_each(|node| node.start().unwrap());
    assert_all_packets_reach(&mut rig, &new);
    assert!(new.join("nodes/n3.voter").exists());
}

#[test]
fn a_sink_that_only_some_nodes_have_left_stays_the_clusters_until_it_is_moved() {
    let mut rig = start();
    let (away, old, copy) = (fill_outbox(&mut rig), rig.sink(), rig.dir.path().join("copy"));
    succeed(Command::new("cp").arg("-a").args([&away, &copy]));
    configure(&rig, &copy);
    restart(&mut rig, 0..1);
    await_reply(&rig, 0, "/health", "run `crosstap admin move-sink`");
    fs::rename(away, &old).unwrap();
    assert_all_packets_reach(&mut rig, &old);
    assert!(!copy.join("connections").exists());

    rig.cluster.nodes[0].kill().unwrap();
    fail_with(
        &mut rig.command("node --name n1 --workers 1 --memory 512MiB"),
        "run `crosstap admin move-sink`",
    );
    succeed(&mut rig.command("admin move-sink"));
    // Its file is out of date now.
    configure(&rig, &old);
    rig.cluster.nodes[0].start().unwrap();
    await_sink(&rig, 0, 1);
    succeed(&mut rig.command(TRAFFIC));
    rig.cluster.wait_until_finished().unwrap();
    succeed(Command::new("cp").arg("-a").args([old.join("connections"), old.join("summaries")]).arg(&copy));
    assert_all_packets_reach(&mut rig, &copy);
    succeed(crosstap("report loss").arg(&copy));
}

#[test]
fn nodes_that_all_start_with_another_sink_wait_for_the_move_and_may_reach_it_at_their_own_paths() {
    let mut rig = start();
    let (away, link) = (fill_outbox(&mut rig), rig.dir.path().join("link"));
    configure(&rig, &away);
    restart(&mut rig, 0..3);
    rig.cluster.wait_for("serve", LIMIT, |status| status.ready).unwrap();
    assert!(succeed(&mut rig.command("status")).contains("run `crosstap admin move-sink`"));
    assert!(!away.join("connections").exists());

    std::os::unix::fs::symlink(&away, &link).unwrap();
    fail_with(&mut rig.command("admin move-sink --at n4=/mnt"), "there is no node n4");
    succeed(rig.command("admin move-sink").arg(format!("--at=n3={}", link.display())));
    assert_all_packets_reach(&mut rig, &away);
}

#[test]
fn the_only_voter_starts_with_a_file_that_is_ahead_of_the_move_or_behind_it() {
    let mut rig = Rig::start(1, &[] as &[&str], Duration::from_secs(18));
    await_sink(&rig, 0, 1);
    let (old, new) = (rig.sink(), rig.dir.path().join("new"));
    fs::create_dir(&new).unwrap();
    configure(&rig, &new);
    restart(&mut rig, 0..1);
    rig.cluster.wait_for("serve", LIMIT, |status| status.ready).unwrap();
    succeed(&mut rig.command("admin move-sink"));
    await_sink(&rig, 0, 1);

    configure(&rig, &old);
    fs::rename(old, rig.dir.path().join("away")).unwrap();
    restart(&mut rig, 0..1);
    rig.cluster.wait_for("serve", LIMIT, |status| status.ready).unwrap();
    succeed(&mut rig.command(TRAFFIC));
    assert_all_packets_reach(&mut rig, &new);
}

#[track_caller]
fn await_note(sink: &Path) {
    let began = Instant::now();
    let is_note = |file: fs::DirEntry| file.path().extension().is_some_and(|ending| ending == "moved");
    while !fs::read_dir(sink.join("nodes")).unwrap().flatten().any(is_note) {
        assert!(began.elapsed() < LIMIT, "the move was not noted in {sink:?}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn move_sink(rig: &Rig, sink: &Path) {
    fs::create_dir_all(sink).unwrap();
    configure(rig, sink);
    succeed(&mut rig.command("admin move-sink"));
}

#[test]
fn a_sink_that_the_cluster_has_left_vouches_for_no_disk_until_it_moves_back() {
    let mut rig = Rig::start(1, &[] as &[&str], Duration::from_secs(18));
    await_sink(&rig, 0, 1);
    let [new, away, first_disk, later_disk] =
        ["new", "away", "first-disk", "later-disk"].map(|name| rig.dir.path().join(name));
    let (old, data) = (rig.sink(), rig.cluster.config.dir.join("data/n1"));
    let serves = |rig: &mut Rig| {
        restart(rig, 0..1);
        rig.cluster.wait_for("serve", LIMIT, |status| status.ready).unwrap();
    };
    rig.cluster.nodes[0].kill().unwrap();
    succeed(Command::new("cp").arg("-a").args([&data, &first_disk]));
    serves(&mut rig);

    // The old sink is away during the move, and until the node has restarted.
    fs::rename(&old, &away).unwrap();
    fs::create_dir(&new).unwrap();
    configure(&rig, &new);
    fail_with(&mut rig.command("admin move-sink"), "cannot be told that it is left");
    succeed(&mut rig.command("admin move-sink --old-sink-is-gone"));
    serves(&mut rig);
    fs::rename(away, &old).unwrap();
    await_note(&old);

    rig.cluster.nodes[0].kill().unwrap();
    fs::rename(&data, &later_disk).unwrap();
    fs::rename(first_disk, &data).unwrap();
    configure(&rig, &old);
    rig.cluster.nodes[0].start().unwrap();
    await_reply(&rig, 0, "/health", "the cluster has left the sink");

    // A disk that knows of the move goes by the new sink, though its file names the old one.
    rig.cluster.nodes[0].kill().unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(later_disk, &data).unwrap();
    let later_voter = new.join("nodes/n2.voter");
    fs::write(&later_voter, "").unwrap();
    rig.cluster.nodes[0].start().unwrap();
    await_reply(&rig, 0, "/health", "there is no answer from n2");
    fs::remove_file(later_voter).unwrap();
    rig.cluster.wait_for("serve", LIMIT, |status| status.ready).unwrap();

    move_sink(&rig, &old);
    await_note(&new);
    // A copy of all files takes the note along.
    succeed(Command::new("cp").arg("-rn").args([new.join("nodes"), old.clone()]));
    fs::remove_dir_all(new).unwrap();
    serves(&mut rig);
    succeed(&mut rig.command(TRAFFIC));
    assert_all_packets_reach(&mut rig, &old);
}

#[test]
fn the_sink_is_not_moved_to_where_the_leader_cannot_write() {
    let rig = Rig::start(1, &[] as &[&str], Duration::from_secs(18));
    configure(&rig, rig.cluster.config_path().join("under a file"));
    fail_with(&mut rig.command("admin move-sink"), "the sink was not moved");
    await_sink(&rig, 0, 1);
}

#[test]
fn a_running_node_moves_from_a_directory_to_s3() {
    let (mut rig, mock) = (Rig::start(1, &[] as &[&str], Duration::from_secs(18)), S3Mock::start());
    rig.cluster.nodes.drain(..).for_each(|mut node| node.kill().unwrap());
    let _node = Job::start(
        rig.command("node --name n1 --workers 1 --memory 512MiB").env_clear().envs(mock.settings()),
    );
    await_sink(&rig, 0, 1);
    configure(&rig, format!("{}/moved", S3Mock::SINK));
    assert!(succeed(&mut rig.command("admin move-sink")).contains("Copy the files of"));
    succeed(&mut rig.command(TRAFFIC));
    rig.cluster.wait_until_finished().unwrap();
    let began = Instant::now();
    while ![".parquet", ".health.summary"].iter().all(|end| mock.keys().iter().any(|key| key.ends_with(end)))
    {
        assert!(began.elapsed() < LIMIT, "{:?}", mock.keys());
        std::thread::sleep(Duration::from_millis(200));
    }
    assert!(!rig.sink().join("connections").exists());
}

#[test]
fn up_resumes_a_cluster_whose_directory_was_moved() {
    let dir = tempfile::tempdir().unwrap();
    let up = |name: &str| {
        let mut up = Job::start(crosstap("up --nodes 1 --memory 256MiB --dir").arg(name).current_dir(&dir));
        let began = Instant::now();
        while !up.has_printed("The web console is at") {
            assert!(up.is_running() && began.elapsed() < LIMIT, "{}", up.process.output());
            std::thread::sleep(Duration::from_millis(20));
        }
        up
    };
    let mut first = up("first");
    succeed(crosstap(TRAFFIC).args(["--config", "first"]).current_dir(&dir));
    first.terminate();
    first.succeeds();
    fs::rename(dir.path().join("first"), dir.path().join("second")).unwrap();
    let _second = up("second");
    let status = || succeed(crosstap("status --json --config second/../second").current_dir(&dir));
    assert!(status().contains("/second/records\"") && !status().contains("publishes nothing"));
}
