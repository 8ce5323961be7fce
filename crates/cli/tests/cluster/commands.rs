//! `demo`, `up` and `bench` as a user runs them.

use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::time::{Duration, Instant};

use crosstap_config::Config;
use crosstap_export::Labels;
use crosstap_net::AdminClient;

use crate::harness::*;

const SMALL: &str = "demo,taps=4,pps=5k,established=100,duration=3s";

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < LIMIT, "never: {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn wait_for_status(dir: &Path, wanted: impl Fn(&crosstap_protocol::status::Status) -> bool) {
    let status = || block_on(AdminClient::new(&Config::load(dir).ok()?).ok()?.status_now()).ok();
    eventually("the wanted status", || status().is_some_and(|status| wanted(&status)));
}

#[test]
fn the_plain_demo_reports_and_a_second_one_leaves_its_directory_alone() {
    let dir = tempfile::tempdir().unwrap();
    let text = succeed(crosstap("demo --dir").arg(dir.path()));
    let records = read(&dir.path().join("records"), &mut Labels::default());
    assert!(
        text.contains(&format!("\n{} connections from {} packets", records.len(), sightings(&records))),
        "{text}"
    );
    for title in ["Asymmetry between taps", "Loss", "RTT"] {
        let table = text.split_once(&format!("\n{title}\n")).unwrap().1.split("\n\n").next().unwrap();
        assert!(table.contains("-tap"), "{text}");
    }
    fail_with(crosstap("records --tap absent").arg(dir.path().join("records")), "has no tap \"absent\"");
    let text = succeed(crosstap("records --to 2000-01-01").arg(dir.path().join("records")));
    assert!(text.contains("matches; its latest minute is 20"), "{text}");
    fail_with(crosstap("demo --dir").arg(dir.path()), "is not empty");
    assert_eq!(read(&dir.path().join("records"), &mut Labels::default()), records);
}

#[test]
fn bad_input_is_named_before_anything_is_created() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("notes.txt"), "These are no packets, whatever the name may say.").unwrap();
    for (words, expected) in [
        ("demo --dir run absent.pcap", "absent.pcap"),
        ("demo --dir run notes.txt", "notes.txt: is not a pcap"),
        ("demo --dir run --nodes 0", "--nodes"),
        ("demo --dir run --memory 1MiB", "memory"),
        ("demo --dir run --idle-timeout 0s", "idle"),
        ("up --dir run --resume-window 2d", "resume-window"),
        ("demo --dir notes.txt/run", "notes.txt/run"),
        ("up --dir run --taps a/b", "a/b"),
        ("bench --dir run --packets 0", "packets=0"),
        ("tap --config run --name a --read notes.txt", "run"),
        ("status", "crosstap.toml: no such file; give the cluster's directory with --config"),
    ] {
        fail_with(crosstap(words).current_dir(&dir), expected);
        assert!(!dir.path().join("run").exists(), "{words}");
    }
}

#[test]
fn up_takes_replays_resumes_and_leaves_no_node_behind() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path().join("crosstap-local");
    let command = |words: &str| {
        let mut command = crosstap(words);
        command.current_dir(&scratch);
        command
    };
    let replay = |start: u64| {
        let counters = succeed(&mut command(&format!(
            "replay --config crosstap-local --generate {SMALL},start={start}"
        )));
        wait_for_status(&dir, |status| status.finished);
        printed_counter(&counters, "counted")
    };
    let mut up = Job::start(&mut command("up --nodes 1"));
    // Its guide depends on the taps that are declared, and a replay declares some.
    eventually("up says that it is ready", || up.has_printed("The cluster is ready"));
    let first = replay(1_700_000_000);
    fail_with(&mut command("up"), "already running");
    up.terminate();
    assert!(up.succeeds().contains("crosstap replay --config"));

    let address = Config::load(&dir).unwrap().nodes[0].address.clone();
    let squatter = TcpListener::bind(&address).unwrap();
    fail_with(&mut command("up"), &address);
    drop(squatter);
    fail_with(&mut command("up --nodes 3"), "has 1 nodes");

    let mut up = Job::start(&mut command("up"));
    wait_for_status(&dir, |status| status.ready);
    let second = replay(1_700_001_000);
    assert_eq!(sightings(&read(&dir.join("records"), &mut Labels::default())), first + second);
    up.process.kill().unwrap();
    eventually("the node has stopped", || TcpStream::connect(&address).is_err());
}

#[test]
fn a_cluster_that_has_nothing_to_show_says_why() {
    let rig = Rig::start(1, &["east", "west"], Duration::from_secs(18));
    let status = succeed(&mut rig.command("status"));
    assert!(status.contains("\nawaited    east, west: no agent has connected yet\n"), "{status}");
    for words in ["records", "report loss"] {
        let text = succeed(crosstap(words).arg(rig.sink()));
        assert!(text.contains("holds no records yet"), "{text}");
    }
    fail_with(&mut rig.command("tap --name eats --read - --live"), "its taps are east, west");
}

#[test]
fn commands_end_quietly_when_their_reader_has_left() {
    let dir = tempfile::tempdir().unwrap();
    let demo = format!("demo --dir run --nodes 1 --generate {SMALL}");
    for words in ["init --node a=127.0.0.1:1", "check", "completions bash", &demo, "records run/records"] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = crosstap(words).current_dir(&dir).stdout(writer).output().unwrap();
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn bench_checks_its_answers_and_ends_with_its_figure() {
    let text = succeed(&mut crosstap(&format!("bench --shards 12 --profile {SMALL}")));
    assert!(
        text.contains("connections against the truth") && text.contains("worst record's delay"),
        "{text}"
    );
    let figure = text.lines().last().unwrap().strip_suffix(" packets per CPU-second").unwrap();
    assert!(figure.parse::<u64>().unwrap() > 0);
}

#[test]
fn bench_through_interfaces_checks_its_answers_in_every_encapsulation() {
    if !crosstap_testkit::enter_namespace() {
        return;
    }
    let run = |kind: &str| {
        let traffic = "carrier,taps=1,pps=4k,packets=20,duration=2s --nodes 1 --shards 4 --queues 2";
        let words = format!("bench --wire --encapsulation {kind} --profile {traffic} -- --ring-size 64MiB");
        let text = succeed(&mut crosstap(&words));
        assert!(
            text.contains("connections against the truth") && text.contains("kernel's capture"),
            "{text}"
        );
        assert!(text.trim_end().ends_with(" packets per CPU-second"), "{text}");
    };
    std::thread::scope(|scope| {
        for kind in ["none", "vlan", "mpls", "gtp-u", "erspan", "vxlan"] {
            scope.spawn(move || run(kind));
        }
    });
}

#[test]
fn init_syncs_every_file_and_folder_that_a_start_needs() {
    let strace = || std::process::Command::new("strace");
    if strace().arg("-V").output().is_err() {
        return crosstap_testkit::skip("strace is not installed");
    }
    let dir = tempfile::tempdir().unwrap();
    let init = crosstap("init c --node n1=127.0.0.1:1 --tap a");
    let trace = succeed(
        strace()
            .args(["-y", "-e", "trace=fsync"])
            .arg(init.get_program())
            .args(init.get_args())
            .current_dir(&dir),
    );
    for path in
        ["c", "c/crosstap.toml", "c/ca", "c/ca/authority.pem", "c/credentials", "c/credentials/tap-a.pem"]
    {
        assert!(trace.contains(&format!("/{path}>)")), "{path} is not synced: {trace}");
    }
}
