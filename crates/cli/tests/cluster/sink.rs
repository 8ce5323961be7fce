//! Sinks that go away, and runs that do not finish writing one.

use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use crosstap_export::Labels;
use crosstap_protocol::status::Status;
use crosstap_testkit::{S3Fault, S3Mock};

use crate::harness::{Job, LIMIT, Rig, block_on, crosstap, fail_with, open, read, sightings, succeed};
use crate::monitoring::await_reply;

#[test]
fn records_wait_in_the_outbox_while_another_directory_stands_in_for_the_sink() {
    let mut rig = Rig::start(3, &[] as &[&str], Duration::from_secs(18));
    let (sink, moved) = (rig.sink(), rig.dir.path().join("moved"));
    let await_sink = |rig: &Rig, up| {
        (0..3)
            .for_each(|node| _ = await_reply(rig, node, "/metrics", &format!("\ncrosstap_node_sink_up {up}")))
    };
    await_sink(&rig, 1);
    fs::rename(&sink, &moved).unwrap();
    await_sink(&rig, 0);

    rig.cluster.nodes.iter_mut().for_each(|node| node.kill().unwrap());
    // This one has no memory of the sink, as after an upgrade.
    fs::remove_file(rig.cluster.config.dir.join("data/n2/sink")).unwrap();
    rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    await_sink(&rig, 0);
    assert!(!sink.exists());

    fs::create_dir(&sink).unwrap();
    let replay = Job::start(&mut rig.command("replay --generate demo,taps=2,pps=5k,duration=2s"));
    rig.cluster.wait_for("hold records", LIMIT, |status| status.outbox_files >= 6).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(fs::read_dir(&sink).unwrap().count(), 0);
    let log = fs::read_to_string(&rig.cluster.nodes[0].log).unwrap();
    assert!(log.contains("WARN") && log.contains("records wait in the outbox"), "{log}");

    fs::rename(&moved, &sink).unwrap();
    replay.succeeds();
    let totals = rig.cluster.wait_until_finished().unwrap().totals;
    assert!(totals.packets > 0 && sightings(&read(&sink, &mut Labels::default())) == totals.packets);
    await_sink(&rig, 1);
}

#[test]
fn the_output_of_a_killed_analysis_does_not_pass_for_whole() {
    let dir = tempfile::tempdir().unwrap();
    succeed(crosstap("gen demo,taps=1,pps=1k,duration=1s --out captures").current_dir(&dir));
    let capture = fs::read(&crate::harness::captures(&dir.path().join("captures"))[0]).unwrap();
    let mut analyze =
        Job::start(crosstap("analyze tap=- --out sink").stdin(Stdio::piped()).current_dir(&dir));
    let mut pipe = analyze.process.take_stdin().unwrap();
    std::io::Write::write_all(&mut pipe, &capture).unwrap();
    let began = Instant::now();
    while !dir.path().join("sink/analyze-unfinished").exists() {
        assert!(analyze.is_running() && began.elapsed() < LIMIT);
        std::thread::sleep(Duration::from_millis(20));
    }
    drop(analyze);
    for words in ["records sink", "report loss sink"] {
        fail_with(crosstap(words).current_dir(&dir), "has not finished");
    }
}

#[test]
fn a_used_sink_is_refused_before_a_pipe_is_read_and_a_refused_pipe_leaves_the_sink_free() {
    let dir = tempfile::tempdir().unwrap();
    succeed(crosstap("gen demo,taps=1,pps=1k,duration=1s --out captures").current_dir(&dir));
    let start = || Job::start(crosstap("analyze tap=- --out sink").stdin(Stdio::piped()).current_dir(&dir));
    let wait_for = |job: &mut Job| {
        let began = Instant::now();
        while job.is_running() {
            assert!(began.elapsed() < LIMIT);
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    let mut refused = start();
    std::io::Write::write_all(&mut refused.process.take_stdin().unwrap(), &[7; 100]).unwrap();
    wait_for(&mut refused);
    assert!(!dir.path().join("sink/analyze-unfinished").exists());

    let capture = &crate::harness::captures(&dir.path().join("captures"))[0];
    succeed(crosstap("analyze --out sink").arg(capture).current_dir(&dir));
    let mut second = start();
    wait_for(&mut second);
    assert!(second.has_printed("already holds another run's records"));
}

fn on_s3<'a>(command: &'a mut Command, mock: &S3Mock) -> &'a mut Command {
    command.env_clear().envs(mock.settings())
}

/// The files of three nodes that do not run, and have empty disks.
fn unfounded() -> Rig {
    let mut rig = Rig::start(3, &[] as &[&str], Duration::from_secs(18));
    rig.cluster.nodes.drain(..).for_each(|mut node| node.kill().unwrap());
    fs::remove_dir_all(rig.cluster.config.dir.join("data")).unwrap();
    rig
}

/// Starts one of the rig's nodes, with a prefix in the mock as its sink.
fn start_on_s3(rig: &Rig, mock: &S3Mock, name: &str, prefix: &str) -> Job {
    let text = fs::read_to_string(rig.cluster.config_path()).unwrap();
    let is_other = |line: &&str| !line.starts_with("sink");
    let lines: Vec<_> = text.lines().filter(is_other).collect();
    let config = rig.cluster.config.dir.join(format!("{name}.toml"));
    fs::write(&config, format!("sink = \"{}/{prefix}\"\n{}", S3Mock::SINK, lines.join("\n"))).unwrap();
    let mut node = crosstap(&format!("node --name {name} --workers 1 --memory 512MiB --config"));
    node.arg(config).arg("--data").arg(rig.cluster.config.dir.join("data").join(name));
    Job::start(on_s3(&mut node, mock))
}

#[test]
fn a_node_that_starts_in_an_outage_publishes_nothing_under_its_wrong_prefix() {
    let (mut rig, mock) = (unfounded(), S3Mock::start());
    // The founder can still look for an earlier cluster's marks.
    mock.set_faults(|method, _| (method == "PUT").then_some(S3Fault::Status(503)));
    let start = |(name, prefix)| start_on_s3(&rig, &mock, name, prefix);
    let [_n1, _n2, n3] = [("n1", "right"), ("n2", "right"), ("n3", "wrong")].map(start);
    succeed(&mut rig.command("admin found"));
    let began = Instant::now();
    while !n3.has_printed("records wait in the outbox") {
        assert!(began.elapsed() < LIMIT, "{}", n3.process.output());
        std::thread::sleep(Duration::from_millis(20));
    }
    let all_serve = |status: &Status| status.ready && status.nodes.iter().all(|node| node.shards > 0);
    rig.cluster.wait_for("serve", LIMIT, all_serve).unwrap();
    succeed(&mut rig.command("replay --generate demo,taps=2,pps=5k,duration=2s"));

    mock.set_faults(|_, _| None);
    rig.cluster.wait_until_finished().unwrap();
    let (right, wrong): (Vec<_>, Vec<_>) = mock.keys().into_iter().partition(|key| key.starts_with("right/"));
    assert!(right.iter().any(|key| key.ends_with(".parquet")));
    assert!(wrong.iter().all(|key| key == "wrong/nodes/n3.mark"), "{wrong:?}");
    await_reply(&rig, 2, "/health", "is not the one that");
}

#[test]
fn an_analysis_is_refused_while_another_has_claimed_its_s3_prefix() {
    let (dir, mock) = (tempfile::tempdir().unwrap(), S3Mock::start());
    succeed(crosstap("gen demo,taps=1,pps=1k,duration=1s --out captures").current_dir(&dir));
    let analyze = |prefix| {
        let mut command = crosstap(&format!("analyze captures --out {}/{prefix}", S3Mock::SINK));
        Job::start(on_s3(command.current_dir(&dir), &mock))
    };
    mock.insert("taken/analyze-unfinished", b"another run's");
    assert!(analyze("taken").fails().contains("another run is writing to"));
    assert_eq!(mock.keys(), ["taken/analyze-unfinished"]);
    analyze("free").succeeds();
}

#[test]
fn an_empty_folder_is_no_sink_but_an_analysis_of_nothing_is() {
    let dir = tempfile::tempdir().unwrap();
    for folder in ["empty", "parent/records/connections"] {
        fs::create_dir_all(dir.path().join(folder)).unwrap();
    }
    for words in
        ["records empty", "report loss empty", "verify empty --equals empty", "verify parent --equals parent"]
    {
        fail_with(crosstap(words).current_dir(&dir), "it has no connections or summaries folder");
    }
    succeed(crosstap("gen demo,taps=1,pps=1k,duration=1s --out captures").current_dir(&dir));
    let mut capture = fs::read(&crate::harness::captures(&dir.path().join("captures"))[0]).unwrap();
    capture.truncate(24);
    fs::write(dir.path().join("header.pcap"), capture).unwrap();
    succeed(crosstap("analyze header.pcap --out empty").current_dir(&dir));
    assert!(succeed(crosstap("records empty").current_dir(&dir)).contains("holds no records yet"));
}

#[test]
fn nodes_confirm_a_slow_sink_and_publish_there() {
    let (mut rig, mock) = (unfounded(), S3Mock::start());
    mock.set_faults(|method, key| {
        (method == "GET" && key.ends_with(".mark")).then_some(S3Fault::Slow(Duration::from_millis(2500)))
    });
    let _nodes = ["n1", "n2", "n3"].map(|name| start_on_s3(&rig, &mock, name, "slow"));
    succeed(&mut rig.command("admin found"));
    rig.cluster.wait_for("serve", LIMIT, |status| status.ready).unwrap();
    succeed(&mut rig.command("replay --generate demo,taps=2,pps=1k,duration=2s"));
    rig.cluster.wait_until_finished().unwrap();
    assert!(mock.keys().iter().any(|key| key.ends_with(".parquet")));
}

#[test]
fn a_clusters_console_starts_before_its_sink_is_there() {
    let dir = tempfile::tempdir().unwrap();
    succeed(crosstap("init cluster --node n1=127.0.0.1:1").current_dir(&dir));
    let mut console = Job::start(crosstap("console --config cluster --listen 127.0.0.1:0").current_dir(&dir));
    let began = Instant::now();
    while !console.has_printed("The console is at") {
        assert!(console.is_running() && began.elapsed() < LIMIT, "{}", console.process.output());
        std::thread::sleep(Duration::from_millis(20));
    }
    console.terminate();
    console.succeeds();
}

#[test]
fn a_node_warns_of_writes_that_never_return_and_publishes_once_new_ones_succeed() {
    let mut rig = Rig::start(1, &[] as &[&str], Duration::from_secs(18));
    rig.cluster.nodes[0].kill().unwrap();
    let (sink, mut node) =
        (rig.sink().canonicalize().unwrap(), rig.command("node --name n1 --workers 1 --memory 512MiB"));
    let node = Job::start(node.env("LD_PRELOAD", rig.library("dead_mount")).env("DEAD_MOUNT", &sink));
    await_reply(&rig, 0, "/metrics", "\ncrosstap_node_sink_up 1");
    fs::write(sink.join("dead"), "").unwrap();
    succeed(&mut rig.command("replay --generate demo,taps=2,pps=1k,duration=2s"));
    await_reply(&rig, 0, "/metrics", "\ncrosstap_node_sink_up 0");

    fs::remove_file(sink.join("dead")).unwrap();
    let totals = rig.cluster.wait_until_finished().unwrap().totals;
    assert!(totals.packets > 0 && sightings(&read(&sink, &mut Labels::default())) == totals.packets);
    assert!(node.has_printed("does not answer"));
    let (began, files) = (Instant::now(), open(&sink));
    while !block_on(files.list("summaries")).unwrap().iter().any(|path| path.contains(".health")) {
        assert!(began.elapsed() < LIMIT, "the taps' health is no longer recorded");
        std::thread::sleep(Duration::from_millis(200));
    }
}
