//! Two of three nodes are restarted on a copy of the sink, while the third runs on.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use crosstap_config::Config;
use rustix::process::Signal;

use crate::harness::{Job, LIMIT, Rig, succeed};
use crate::monitoring::await_reply;

const TRAFFIC: &str = "replay --generate demo,taps=2,pps=5k,duration=2s";

fn await_sink(rig: &Rig, node: usize, up: u8) {
    await_reply(rig, node, "/metrics", &format!("\ncrosstap_node_sink_up {up}"));
}

fn start(settings: Config) -> Rig {
    let mut rig = Rig::with_settings(3, &[] as &[&str], settings);
    let all_serve = rig
        .cluster
        .wait_for("serve", LIMIT, |status| status.ready && status.nodes.iter().all(|node| node.shards > 0));
    all_serve.unwrap();
    (0..3).for_each(|node| await_sink(&rig, node, 1));
    rig
}

/// Returns once n1 and n2 publish to a copy of `sink`.
fn move_two(rig: &mut Rig, sink: &Path) -> [Job; 2] {
    rig.cluster.nodes[..2].iter_mut().for_each(|node| node.kill().unwrap());
    let (copy, config) = (rig.dir.path().join("copy"), rig.cluster.config_path());
    succeed(Command::new("cp").arg("-a").arg(sink).arg(&copy));
    let text = fs::read_to_string(&config).unwrap();
    let others: Vec<_> = text.lines().filter(|line| !line.starts_with("sink")).collect();
    fs::write(&config, format!("sink = {copy:?}\n{}", others.join("\n"))).unwrap();
    // They would wait for a third voter that is paused.
    let start = |name| format!("node --name {name} --workers 1 --memory 512MiB --force-vote");
    let moved = ["n1", "n2"].map(|name| Job::start(&mut rig.command(&start(name))));
    (0..2).for_each(|node| await_sink(rig, node, 1));
    moved
}

fn has_records(dir: &Path) -> bool {
    let mut paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.any(|path| path.extension().is_some_and(|ending| ending == "parquet") || has_records(&path))
}

/// Watches the old sink until n3 says that it is not the others'.
fn assert_n3_keeps_out(rig: &Rig) {
    let began = Instant::now();
    loop {
        let knows = rig.cluster.nodes[2].output().contains("is not the one that");
        assert!(!has_records(&rig.sink()), "n3 has published to the old sink");
        if knows {
            return;
        }
        assert!(began.elapsed() < LIMIT, "n3 does nothing");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_node_publishes_nothing_to_a_sink_that_the_others_left_while_it_was_down() {
    let mut rig = start(Config { failure_timeout: Duration::from_secs(60), ..Config::default() });
    let away = rig.dir.path().join("away");
    fs::rename(rig.sink(), &away).unwrap();
    await_sink(&rig, 2, 0);
    let _moved = move_two(&mut rig, &away);
    // The outage must be a long one.
    std::thread::sleep(Duration::from_secs(5));
    fs::rename(&away, rig.sink()).unwrap();
    succeed(&mut rig.command(TRAFFIC));
    assert_n3_keeps_out(&rig);
    await_sink(&rig, 2, 0);
}

#[test]
fn a_node_that_returns_before_it_is_fenced_publishes_nothing_to_the_old_sink() {
    let mut rig = start(Config { failure_timeout: Duration::from_secs(60), ..Config::default() });
    rig.cluster.nodes[2].signal(Signal::STOP).unwrap();
    let sink = rig.sink();
    let _moved = move_two(&mut rig, &sink);
    rig.cluster.nodes[2].signal(Signal::CONT).unwrap();
    let _replay = Job::start(&mut rig.command(TRAFFIC));
    assert_n3_keeps_out(&rig);
}

/// An open bug: see journal/bugs/sink-moved-while-a-node-is-away.md.
#[test]
#[should_panic(expected = "n3 has published to the old sink")]
fn a_node_that_has_not_heard_of_its_fencing_publishes_nothing_to_the_old_sink() {
    let mut rig = start(Config::default());
    let away = rig.dir.path().join("away");
    fs::rename(rig.sink(), &away).unwrap();
    succeed(&mut rig.command(TRAFFIC));
    rig.cluster.wait_for("hold records", LIMIT, |status| status.outbox_files >= 6).unwrap();
    rig.cluster.nodes[2].signal(Signal::STOP).unwrap();
    let moved = move_two(&mut rig, &away);
    rig.cluster.wait_for("fence n3", LIMIT, |status| status.ready && status.nodes[2].shards == 0).unwrap();
    drop(moved);
    fs::rename(&away, rig.sink()).unwrap();
    rig.cluster.nodes[2].signal(Signal::CONT).unwrap();
    assert_n3_keeps_out(&rig);
}
