//! Real nodes keep to `--memory`, and to a fixed number of threads, through a failover in a SYN burst.
//!
//! It is a test program of its own, so that no other test competes for the processor.

#![cfg(target_os = "linux")]

use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;

use crosstap_config::{Config, TapEntry};
use crosstap_local::{Launch, LocalCluster, Process};
use crosstap_protocol::status::Status;
use crosstap_timing::{MINUTE, SECOND};

const PROGRAM: &str = env!("CARGO_BIN_EXE_crosstap");
const BUDGET_BYTES: u64 = 112 << 20;
const MAX_THREADS: u64 = 40;
const TRAFFIC: &str = "carrier,taps=2,pps=20k,duration=10m,burst=150k,burst-at=0s,burst-for=10m";
/// Only a hang takes this long.
const LIMIT: Duration = Duration::from_secs(120);

/// The number on one line of a process's status in /proc.
fn read_status(pid: u32, field: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// Three nodes in `dir`, and the agent that sends them the burst.
fn start_burst(dir: &Path) -> (LocalCluster, Process) {
    let taps = ["a", "b"].map(|name| TapEntry { name: name.into(), site: "lab".into() }).into();
    let launch = Launch { memory_bytes: Some(BUDGET_BYTES), workers: Some(2), ..Launch::new(PROGRAM) };
    let cluster = LocalCluster::create(dir, 3, Config { taps, ..Config::default() }, &launch).unwrap();
    let mut agent = Command::new(PROGRAM);
    agent
        .args(["tap", "--name", "a,b", "--live", "--generate", TRAFFIC, "--config"])
        .arg(cluster.config_path());
    agent.current_dir(dir);
    (cluster, Process::spawn("taps", "a,b", agent, dir.join("taps.log")).unwrap())
}

/// Two bursts at once would compete for the processor.
static TURN: Mutex<()> = Mutex::new(());

#[test]
fn survivors_keep_their_budget_through_a_failover_in_a_syn_burst() {
    let (_turn, dir) = (TURN.lock(), tempfile::tempdir().unwrap());
    let (mut cluster, _agent) = start_burst(dir.path());
    let survivors = [1, 2].map(|index| cluster.nodes[index].pid().unwrap());
    let mut most_threads = 0;
    let mut wait_for = |cluster: &mut LocalCluster, what, wanted: &dyn Fn(&Status) -> bool| {
        let watch = |status: &Status| {
            most_threads =
                survivors.iter().map(|&pid| read_status(pid, "Threads:")).fold(most_threads, u64::max);
            wanted(status)
        };
        cluster.wait_for(what, LIMIT, watch).unwrap()
    };
    let full = wait_for(&mut cluster, "fill its tables", &|status| status.totals.evicted_records > 800_000);
    cluster.nodes[0].kill().unwrap();
    // The chains of deltas are at their longest one idle timeout after the commits have become more frequent.
    let until = full.committed + 20 * SECOND;
    let end = wait_for(&mut cluster, "go on without a node", &|status| status.committed > until);

    assert_eq!(end.nodes.iter().map(|node| node.shards).collect::<Vec<_>>(), [0, 512, 512]);
    for pid in survivors {
        let peak_bytes = read_status(pid, "VmHWM:") << 10;
        println!("peak {} MiB, {most_threads} threads", peak_bytes >> 20);
        assert!((BUDGET_BYTES / 2..=BUDGET_BYTES).contains(&peak_bytes), "{} MiB", peak_bytes >> 20);
    }
    assert!(most_threads <= MAX_THREADS, "{most_threads} threads");
}

#[test]
fn rolling_up_a_minute_of_a_syn_burst_leaves_the_leader_near_the_others() {
    let (_turn, dir) = (TURN.lock(), tempfile::tempdir().unwrap());
    let (mut cluster, _agent) = start_burst(dir.path());
    let begun = cluster.wait_for("commit", LIMIT, |status| status.totals.packets > 0).unwrap();
    let until = begun.committed + MINUTE;
    cluster.wait_for("run for a minute", LIMIT, |status| status.committed > until).unwrap();

    let mut peaks_mib =
        [0, 1, 2].map(|index| read_status(cluster.nodes[index].pid().unwrap(), "VmHWM:") >> 10);
    peaks_mib.sort();
    println!("peaks {peaks_mib:?} MiB");
    assert!(peaks_mib[2] <= peaks_mib[1] + 7, "{peaks_mib:?} MiB");
}

#[test]
fn a_budget_that_cannot_be_kept_is_refused() {
    let launch = Launch { memory_bytes: Some(64 << 20), workers: Some(1), ..Launch::new(PROGRAM) };
    let dir = tempfile::tempdir().unwrap();
    let error = LocalCluster::create(dir.path(), 1, Config::default(), &launch).err().unwrap();
    assert!(format!("{error:#}").contains("64 MiB cannot be kept; a node with 1024 shards"), "{error:#}");
}
