//! Measures the replicated log with all nodes in one process, and checks that no confirmed command is lost.
//!
//!     cargo run --release -p crosstap-consensus --example control -- failover ROUND_TRIP_MS VOTERS
//!     cargo run --release -p crosstap-consensus --example control -- load ROUND_TRIP_MS NODES PER_SECOND BYTES
//!
//! It runs in a network namespace of its own, and needs `unshare`, `ip` and `nft`. A relay in front of each
//! node adds the round trip.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/consensus/harness.rs"]
mod harness;

use std::process::{Command as Process, ExitCode};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use harness::{Cluster, Command, name, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

const INSIDE: &str = "CROSSTAP_INSIDE_NAMESPACE";
const ROUNDS: u64 = 8;
const LOAD_SECONDS: u64 = 15;

fn main() -> ExitCode {
    if std::env::var_os(INSIDE).is_none() {
        let mut again = Process::new("unshare");
        let status =
            again.args(["--net", "--map-root-user"]).args(std::env::args()).env(INSIDE, "1").status();
        return if status.expect("unshare runs").success() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let mode = std::env::args().nth(1).unwrap_or_default();
    let numbers: Vec<usize> = std::env::args().skip(2).map(|text| text.parse().expect("a number")).collect();
    run("ip link set lo up");
    let relays = tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build().unwrap();
    let distant = |voters, learners, round_trip_ms| {
        let mut cluster = Cluster::new(voters, learners);
        for seed in &mut cluster.seeds {
            seed.address =
                relays.block_on(relay(seed.address.clone(), Duration::from_millis(round_trip_ms as u64)));
        }
        cluster
    };
    match (mode.as_str(), &numbers[..]) {
        ("failover", &[round_trip_ms, voters]) => failover(distant(voters, 0, round_trip_ms)),
        ("load", &[round_trip_ms, nodes, per_second, bytes]) => {
            load(distant(5, nodes - 5, round_trip_ms), per_second as u64, bytes)
        }
        _ => panic!("see the top of control.rs for the arguments"),
    }
    ExitCode::SUCCESS
}

/// Listens for callers of `address`, delays what passes, and returns its own address.
async fn relay(address: String, round_trip: Duration) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let address = address.clone();
            tokio::spawn(async move {
                tokio::time::sleep(round_trip).await;
                let far = TcpStream::connect(address).await?;
                near.set_nodelay(true).and(far.set_nodelay(true))?;
                let (near, far) = (near.into_split(), far.into_split());
                tokio::try_join!(delay(near.0, far.1, round_trip / 2), delay(far.0, near.1, round_trip / 2))
            });
        }
    });
    own_address
}

async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, by: Duration) -> std::io::Result<()> {
    let (queue, mut queued) = tokio::sync::mpsc::unbounded_channel();
    let read = async move {
        let mut buffer = vec![0; 32 << 10];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            queue.send((Instant::now() + by, buffer[..length].to_vec())).ok();
        }
        Ok(())
    };
    let write = async move {
        while let Some((due, bytes)) = queued.recv().await {
            tokio::time::sleep_until(due.into()).await;
            to.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}

fn run(line: &str) {
    let words: Vec<_> = line.split(' ').collect();
    assert!(Process::new(words[0]).args(&words[1..]).status().expect(line).success(), "{line}");
}

fn summarise(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, p99, worst] =
        [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100].as_millis());
    println!("{what}: median {median} ms, 99% {p99} ms, worst {worst} ms, of {}", times.len());
}

fn failover(mut cluster: Cluster) {
    let voters = cluster.peers.len();
    cluster.start(0..voters);
    cluster.converge(0..voters);
    for fault in ["kill", "pause", "cut", "restart", "shutdown"] {
        let mut times = Vec::new();
        for round in 0..ROUNDS {
            sleep(Duration::from_millis(700 + 13 * round));
            let (leader, followers) = cluster.roles(voters);
            let began = Instant::now();
            let paused = (fault == "pause").then(|| cluster.pause(leader));
            match fault {
                "cut" => cluster.isolate(&[leader]),
                "shutdown" => {
                    let consensus = cluster.node(leader);
                    cluster.join(cluster.spawn(leader, async move { consensus.shutdown().await }));
                }
                _ => {}
            }
            if matches!(fault, "kill" | "restart" | "shutdown") {
                cluster.kill([leader]);
            }
            cluster.start((fault == "restart").then_some(leader));
            cluster.add(followers[0]);
            times.push(began.elapsed());
            drop(paused);
            cluster.heal();
            cluster.start(matches!(fault, "kill" | "shutdown").then_some(leader));
            cluster.converge(0..voters);
        }
        summarise(&format!("from the leader's {fault} to the next commit"), times);
    }

    let mut times = Vec::new();
    for round in 0..ROUNDS {
        let (leader, followers) = cluster.roles(voters);
        let port = cluster.seeds[followers[0]].address.rsplit(':').next().unwrap().to_owned();
        run("nft add table inet cut ; add chain inet cut in { type filter hook input priority 0 ; }");
        run(&format!(
            "nft add rule inet cut in tcp dport {port} drop ; add rule inet cut in tcp sport {port} drop"
        ));
        cluster.add(leader);
        sleep(Duration::from_millis(900 + 730 * round));
        run("nft delete table inet cut");
        let began = Instant::now();
        cluster.converge(0..voters);
        times.push(began.elapsed());
        sleep(Duration::from_millis(500));
    }
    summarise("from the end of a packet black hole to the follower's catching up", times);
}

/// The CPU time of one node's runtime.
fn cpu_seconds(node: usize) -> f64 {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let own = threads.filter(|thread| read(thread.join("comm")).trim() == name(node));
    own.filter_map(|thread| read(thread.join("schedstat")).split(' ').next()?.parse::<f64>().ok())
        .sum::<f64>()
        / 1e9
}

fn load(mut cluster: Cluster, per_second: u64, bytes: usize) {
    let nodes = cluster.peers.len();
    cluster.threads_per_node = 2;
    cluster.ballast = vec![1 << 60; 110_000];
    let began = Instant::now();
    cluster.start(0..nodes);
    cluster.converge(0..nodes);
    println!("{nodes} nodes with 1 MB of state were ready after {:.1?}", began.elapsed());

    let (leader, followers) = cluster.roles(5);
    let (cpu_before, began) = ([leader, followers[0], nodes - 1].map(cpu_seconds), Instant::now());
    let times = Arc::new(Mutex::new((Vec::new(), Vec::new())));
    let count = per_second * LOAD_SECONDS;
    for turn in 0..count {
        sleep(
            (began + Duration::from_micros(turn * 1_000_000 / per_second))
                .saturating_duration_since(Instant::now()),
        );
        let (node, number) = (turn as usize % nodes, u64::MAX - turn);
        let (consensus, times) = (cluster.node(node), times.clone());
        cluster.spawn(node, async move {
            let began = Instant::now();
            consensus.propose(Command::Add(number, vec![0; bytes].into())).await.unwrap();
            times.lock().unwrap().0.push(began.elapsed());
            consensus.state().wait_for(|state| state.numbers.contains(&number)).await.unwrap();
            times.lock().unwrap().1.push(began.elapsed());
        });
        cluster.confirmed.insert(number);
    }
    wait_until("every proposer has seen its command", || times.lock().unwrap().1.len() as u64 == count);
    for ((role, node), before) in
        [("leader", leader), ("voter", followers[0]), ("learner", nodes - 1)].into_iter().zip(cpu_before)
    {
        println!("{role}: {:.3} cores", (cpu_seconds(node) - before) / began.elapsed().as_secs_f64());
    }
    let (confirmed, visible) = times.lock().unwrap().clone();
    summarise("from proposal to confirmation", confirmed);
    summarise("from proposal to the proposer's own state", visible);
    println!("the leader stayed: {}", cluster.roles(5).0 == leader);

    let began = Instant::now();
    cluster.kill([leader]);
    cluster.add(nodes - 1);
    println!("from the leader's kill to a learner's next commit: {} ms", began.elapsed().as_millis());
    cluster.converge((0..nodes).filter(|&node| node != leader));
}
