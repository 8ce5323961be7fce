//! Changes of the voters as the manual describes them, down to a single one.

use std::io::Write;
use std::time::{Duration, Instant};

use crosstap_config::{Config, NodeEntry};
use crosstap_protocol::admin::Admin;
use crosstap_protocol::status::{Status, TapState};
use rustix::process::Signal;

use crate::harness::capture_now;
use crate::harness::*;
use crate::live::pcap_syn;
use crate::live_pipe::LivePipe;

fn start(nodes: usize) -> Rig {
    Rig::start(nodes, &[""; 0], Duration::from_secs(1))
}

fn wait(rig: &mut Rig, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
    rig.cluster.wait_for(what, LIMIT, condition).unwrap()
}

/// Each `turn` must be later than the one before.
fn assert_exports(rig: &mut Rig, turn: u64) {
    let (before, start) = (wait(rig, "answer", |_| true).totals.packets, 1_700_000_000 + 1000 * turn);
    let replay = format!("replay --generate demo,taps=1,pps=1k,established=10,duration=1s,start={start}");
    let counted = printed_counter(&succeed(&mut rig.command(&replay)), "counted");
    assert!(counted > 0);
    rig.wait_for_export(before + counted);
}

fn retire(rig: &mut Rig, name: &str) {
    succeed(&mut rig.command(&format!("admin drain-node {name}")));
    succeed(&mut rig.command(&format!("admin retire-node {name}")));
    let node = rig.cluster.nodes.iter_mut().find(|node| node.name == name).unwrap();
    node.finish(LIMIT).unwrap();
}

#[test]
fn three_voters_shrink_to_one_by_retiring_each_leader() {
    let mut rig = start(3);
    assert_exports(&mut rig, 0);
    for turn in 1..=2 {
        let leader = wait(&mut rig, "have a leader", |status| status.is_leaders_view()).node;
        retire(&mut rig, &leader);
        assert_exports(&mut rig, turn);
    }
}

#[test]
fn the_last_voter_starts_alone_as_soon_as_the_leader_is_retired() {
    let mut rig = start(3);
    for turn in 0..2 {
        assert_exports(&mut rig, turn);
        let leader = wait(&mut rig, "have a leader", |status| status.is_leaders_view()).node;
        succeed(&mut rig.command(&format!("admin drain-node {leader}")));
        succeed(&mut rig.command(&format!("admin retire-node {leader}")));
        // That kills it.
        rig.cluster.nodes.retain(|node| node.name != leader);
    }
    rig.cluster.nodes[0].kill().unwrap();
    rig.cluster.nodes[0].start().unwrap();
    wait(&mut rig, "serve again", |status| status.ready);
    assert_exports(&mut rig, 2);
}

#[test]
fn two_of_three_nodes_are_not_drained_at_once() {
    let mut rig = start(3);
    wait(&mut rig, "have all its voters", |status| status.may_restart);
    succeed(&mut rig.command("admin drain-node n3"));
    fail_with(&mut rig.command("admin drain-node n2"), "node n3 is draining too");
}

#[test]
fn a_voter_keeps_its_vote_while_another_is_down() {
    let mut rig = start(3);
    wait(&mut rig, "have all its voters", |status| status.may_restart);
    rig.cluster.nodes[2].kill().unwrap();
    let spec = crosstap_node::node_spec(&NodeEntry { voter: false, ..rig.cluster.config.nodes[1].clone() });
    let refusal = rig.cluster.change(Admin::AddNode(spec)).unwrap_err().to_string();
    assert!(refusal.contains("start or retire voter n3 first"), "{refusal}");
}

#[test]
fn a_cluster_of_one_goes_on_while_an_added_voter_has_yet_to_start() {
    let mut rig = start(1);
    assert_exports(&mut rig, 0);
    let port = crosstap_local::reserve_port().unwrap();
    let (name, address) = ("n2".into(), port.local_addr().unwrap().to_string());
    let added = NodeEntry { name, address, ..rig.cluster.config.nodes[0].clone() };
    rig.cluster.change(Admin::AddNode(crosstap_node::node_spec(&added))).unwrap();
    assert_exports(&mut rig, 1);
    // It has nobody to ask whether its sink is the cluster's.
    rig.cluster.nodes[0].stop().unwrap();
    rig.cluster.nodes[0].start().unwrap();
    wait(&mut rig, "serve again", |status| status.ready);
    assert_exports(&mut rig, 2);
}

#[test]
fn an_added_voter_with_a_wrong_sink_gets_no_vote_until_it_is_mended() {
    let mut rig = start(1);
    assert_exports(&mut rig, 0);
    let (port, path) = (crosstap_local::reserve_port().unwrap(), rig.cluster.config_path());
    let address = port.local_addr().unwrap();
    let added = format!("\n[[node]]\nname = \"n2\"\naddress = \"{address}\"\nvoter = true\n");
    let text = std::fs::read_to_string(&path).unwrap() + &added;
    std::fs::write(&path, &text).unwrap();
    succeed(crosstap("init --issue-node n2").arg(&rig.cluster.config.dir));
    succeed(&mut rig.command("admin add-node n2"));

    let bare = rig.dir.path().join("bare");
    std::fs::create_dir(&bare).unwrap();
    let others: Vec<_> = text.lines().filter(|line| !line.starts_with("sink")).collect();
    std::fs::write(&path, format!("sink = {bare:?}\n{}", others.join("\n"))).unwrap();
    let start_n2 = "node --name n2 --workers 1 --memory 512MiB";
    let (wrong, began) = (Job::start(&mut rig.command(start_n2)), Instant::now());
    while !wrong.has_printed("is not the one that") {
        assert!(began.elapsed() < LIMIT, "{}", wrong.process.output());
        std::thread::sleep(Duration::from_millis(100));
    }
    std::fs::write(&path, text).unwrap();
    assert_exports(&mut rig, 1);
    assert!(!wrong.has_printed("node n2 is up"));
    drop(wrong);
    assert_exports(&mut rig, 2);

    let _n2 = Job::start(&mut rig.command(start_n2));
    wait(&mut rig, "give it its vote", |status| {
        status.restart_obstacle.as_ref().is_some_and(|why| why.contains("fewer than three"))
    });
}

#[test]
fn the_only_voter_waits_while_the_sink_shows_a_node_that_it_does_not_know() {
    let mut rig = start(1);
    rig.cluster.nodes[0].kill().unwrap();
    let mark = rig.sink().join("nodes/n2.voter");
    std::fs::write(&mark, "").unwrap();
    rig.cluster.nodes[0].start().unwrap();
    let began = Instant::now();
    while !rig.cluster.nodes[0].output().contains("there is no answer from n2") {
        assert!(began.elapsed() < LIMIT, "it runs the cluster by itself");
        std::thread::sleep(Duration::from_millis(100));
    }
    std::fs::remove_file(mark).unwrap();
    assert_exports(&mut rig, 0);
}

#[test]
fn the_only_voter_takes_no_order_that_no_other_log_would_have() {
    let mut rig = start(2);
    assert_exports(&mut rig, 0);
    rig.cluster.nodes[1].kill().unwrap();
    wait(&mut rig, "fence n2", |status| !status.nodes[1].up);
    for order in ["admin set --max-lag 9s", "admin drain-node n2"] {
        fail_with(&mut rig.command(order), "only the disk of node n1 would have the change");
    }
    succeed(&mut rig.command("admin retire-node n2"));
    succeed(&mut rig.command("admin set --max-lag 9s"));
}

#[test]
fn only_one_of_two_clones_of_a_single_node_commits() {
    let mut rig = start(1);
    assert_exports(&mut rig, 0);
    rig.cluster.nodes[0].kill().unwrap();
    let path = rig.cluster.config_path();
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("\nmetrics", "\n# metrics"))
        .unwrap();
    let ports = [(); 3].map(|()| crosstap_local::reserve_port().unwrap());
    let data = |clone: usize| rig.dir.path().join(clone.to_string());
    for clone in 0..3 {
        let original = rig.cluster.config.dir.join("data/n1");
        succeed(std::process::Command::new("cp").arg("-a").args([original, data(clone)]));
    }
    // Calls to their one address reach none of them.
    let start = |clone: usize| {
        let words = format!(
            "node --name n1 --workers 1 --memory 512MiB --listen {}",
            ports[clone].local_addr().unwrap()
        );
        let (mut job, began) =
            (Job::start(rig.command(&words).arg("--data").arg(data(clone))), Instant::now());
        while job.is_running() && !job.has_printed("this node has the seat") {
            assert!(began.elapsed() < LIMIT, "{}", job.process.output());
            std::thread::sleep(Duration::from_millis(20));
        }
        job
    };
    let assert_yields = |clone: Job| {
        let said = clone.fails();
        assert!(said.contains("a copy of this node"), "{said}");
    };
    let mut first = start(0);
    assert_yields(start(1));
    assert!(first.is_running(), "{}", first.process.output());

    // One that cannot answer is replaced, but not by a disk that is known to be behind.
    first.process.signal(Signal::STOP).unwrap();
    assert_yields(start(1));
    let mut third = start(2);
    first.process.signal(Signal::CONT).unwrap();
    assert_yields(first);
    assert!(third.is_running());
}

#[test]
fn the_only_voter_moves_to_another_address() {
    let mut rig = start(1);
    drop(move_only_node(&mut rig));
    rig.cluster.nodes[0].start().unwrap();
    await_ready(&rig);
}

/// Gives a client that goes by the present configuration file.
fn await_ready(rig: &Rig) -> crosstap_net::AdminClient {
    let client = crosstap_net::AdminClient::new(&Config::load(&rig.cluster.config_path()).unwrap()).unwrap();
    let began = Instant::now();
    while !block_on(client.status_now()).is_ok_and(|status| status.ready) {
        assert!(began.elapsed() < LIMIT, "the node did not start");
        std::thread::sleep(Duration::from_millis(100));
    }
    client
}

/// Gives the node's new process.
fn move_only_node(rig: &mut Rig) -> Job {
    let (port, path) = (crosstap_local::reserve_port().unwrap(), rig.cluster.config_path());
    let (old, new) = (&rig.cluster.config.nodes[0].address, port.local_addr().unwrap().to_string());
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(old, &new)).unwrap();
    rig.cluster.nodes[0].stop().unwrap();
    let node = Job::start(&mut rig.command("node --name n1 --workers 1 --memory 512MiB --force-vote"));
    let (client, began) = (await_ready(rig), Instant::now());
    succeed(&mut rig.command("admin add-node n1"));
    let is_moved = |status: Status| status.nodes[0].address == new;
    while !block_on(client.status()).is_ok_and(is_moved) {
        assert!(began.elapsed() < LIMIT, "the cluster kept the old address");
    }
    node
}

#[test]
fn a_running_agent_follows_the_only_node_to_the_address_in_its_file() {
    let mut rig = Rig::start(1, &["a"], Duration::from_secs(1));
    let (_tap, mut pipe) = LivePipe::start(&mut rig.command("tap --name a --read - --live"));
    wait(&mut rig, "hear its tap", |status| status.taps[0].state == TapState::Live);
    let _node = move_only_node(&mut rig);
    pipe.write_all(&pcap_syn(capture_now(), 1)).unwrap();
    assert_eq!(sightings(&rig.wait_for_export(1)), 1);
}

#[test]
fn abandon_without_a_leader_does_not_say_that_all_is_readable() {
    let mut rig = Rig::start(3, &["a"], Duration::from_secs(2));
    rig.cluster.nodes[1..].iter_mut().for_each(|node| node.kill().unwrap());
    rig.cluster.wait_for("lose its leader", LIMIT, |status| status.leader.is_none()).unwrap();
    fail_with(&mut rig.command("admin abandon --lose-data"), "there is no leader");
}

/// Both n2 and n3 hold every file of the outbox, and only n1 votes.
fn with_files_on_two_learners() -> Rig {
    let mut rig = start(3);
    wait(&mut rig, "have all its voters", |status| status.may_restart);
    for node in rig.cluster.config.nodes[1..].iter().cloned() {
        let learner = crosstap_node::node_spec(&NodeEntry { voter: false, ..node });
        rig.cluster.change(Admin::AddNode(learner)).unwrap();
    }
    succeed(&mut rig.command("admin drain-node n1"));
    std::fs::rename(rig.sink(), rig.dir.path().join("away")).unwrap();
    succeed(&mut rig.command("replay --generate demo,taps=1,pps=1k,established=10,duration=1s"));
    wait(&mut rig, "hold records, and need only n1's vote", |status| {
        let has_one_voter =
            status.restart_obstacle.as_ref().is_some_and(|why| why.contains("fewer than three"));
        status.node == "n1" && has_one_voter && status.outbox_files > 0
    });
    rig
}

fn misses_both_learners(status: &Status) -> bool {
    !status.unreadable_files.is_empty() && status.nodes[1..].iter().all(|node| !node.up)
}

#[test]
fn a_holder_that_has_been_paused_for_long_keeps_its_files() {
    let mut rig = with_files_on_two_learners();
    rig.cluster.nodes[1].signal(Signal::STOP).unwrap();
    rig.cluster.nodes[2].kill().unwrap();
    wait(&mut rig, "miss its files", misses_both_learners);
    // The others' calls fill its port's queue in time.
    let address = rig.cluster.config.nodes[1].address.parse().unwrap();
    while std::net::TcpStream::connect_timeout(&address, Duration::from_secs(2)).is_ok() {}
    fail_with(&mut rig.command("admin abandon --lose-data"), "may still be on n2, n3");
    fail_with(&mut rig.command("admin retire-node n2"), "--lose-data");
    rig.cluster.nodes[1].signal(Signal::CONT).unwrap();
    wait(&mut rig, "find its files", |status| status.outbox_files > 0 && status.unreadable_files.is_empty());
}

#[test]
fn a_new_cluster_cannot_have_more_shards_than_a_failover_can_move() {
    let dir = tempfile::tempdir().unwrap();
    let mut init = std::process::Command::new(env!("CARGO_BIN_EXE_crosstap"));
    fail_with(init.arg("init").arg(dir.path()).args(["--tap", "a", "--shards", "16385"]), "16384");
}

#[test]
fn files_are_abandoned_once_both_their_holders_are_retired() {
    let mut rig = with_files_on_two_learners();
    rig.cluster.nodes[1..].iter_mut().for_each(|node| node.kill().unwrap());
    wait(&mut rig, "miss its files", misses_both_learners);
    succeed(&mut rig.command("admin add-node n1"));
    for (holder, left) in [("n2", "n2, n3,"), ("n3", "n3,")] {
        fail_with(&mut rig.command("admin abandon --lose-data"), &format!("may still be on {left}"));
        succeed(&mut rig.command(&format!("admin retire-node {holder} --lose-data")));
    }
    succeed(&mut rig.command("admin abandon --lose-data"));
    wait(&mut rig, "drop its files", |status| status.unreadable_files.is_empty());
}
