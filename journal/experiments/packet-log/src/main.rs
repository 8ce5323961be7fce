//! A replicated packet log against the ack after commit, on `crosstap bench`'s workload.
//!
//!     cargo run --release -- log        # packets on two disks, then the ack; no checkpoints
//!     cargo run --release -- log 10     # the same, with a checkpoint every 10 s
//!     cargo run --release -- commit 2   # the control: no packet log, and the ack follows the checkpoint
//!
//! Taps and three nodes run in this process, joined by TLS on loopback. There is no Raft and no flow control.
//! It needs 4 GB under TMPDIR. At the end one node's state is recovered from its second copies, and compared.

mod entry;
mod log;
mod meter;
mod owner;
mod tap;

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, bail};
use cpu_time::{ProcessTime, ThreadTime};
use crosstap_config::{Config, NodeEntry};
use crosstap_export::{Labels, Sink};
use crosstap_net::{Identity, Link, Service, Tls};
use crosstap_track::Tracker;
use crosstap_traffic::{Profile, Traffic};
use entry::Entry;
use log::Log;
use owner::{Owner, RULES, Shards};
use tokio::net::TcpListener;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WORKLOAD: &str = "full,scale=0.01,taps=14,duration=50s";
const NODES: u16 = 3;
const SHARDS: u16 = 96;
const STEP_US: u64 = 250_000;
const HASH_KEY: [u8; 16] = [7; 16];
/// Logs are kept this much longer than recovery needs, because taps are not in step.
const MARGIN_US: u64 = 2_000_000;

#[derive(Clone, Copy)]
struct Design {
    logs_packets: bool,
    checkpoint_us: Option<u64>,
}

fn shards_of(node: u16) -> impl Iterator<Item = u16> {
    (node..SHARDS).step_by(NODES.into())
}

fn main() -> anyhow::Result<()> {
    let checkpoint_us = std::env::args().nth(2).map(|s| s.parse::<u64>()).transpose()?.map(|s| s * 1_000_000);
    let design = match (std::env::args().nth(1).as_deref(), checkpoint_us) {
        (Some("log"), _) => Design { logs_packets: true, checkpoint_us },
        (Some("commit"), Some(_)) => Design { logs_packets: false, checkpoint_us },
        _ => bail!("usage: packet-log log [CHECKPOINT_SECONDS] | commit SECONDS"),
    };
    let profile: Profile = WORKLOAD.parse()?;
    let (traffic, span_us) = (Traffic::new(&profile), profile.start_us()..profile.end_us());
    let (dir, runtime) = (
        tempfile::tempdir()?,
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?,
    );
    let _in_runtime = runtime.enter();
    let node = NodeEntry {
        name: "n".into(),
        site: "s".into(),
        address: "127.0.0.1:1".into(),
        voter: true,
        metrics: None,
    };
    crosstap_config::create(dir.path(), &Config { nodes: vec![node], ..Config::default() })?;
    let tls = Tls::new(&Config::load(dir.path())?.credentials(&Identity::Node("n".into()))?)?;
    let link = || runtime.block_on(connect(&tls));
    let labels = Arc::new(Labels::new(
        traffic.tap_names().into_iter().zip(traffic.tap_sites()).collect(),
        Default::default(),
    ));
    let sink = Sink::open(dir.path().join("records").to_str().context("TMPDIR is not UTF-8")?)?;

    let (mut owners, mut queues) = (Vec::new(), vec![Vec::new(); profile.taps()]);
    for node in 0..NODES {
        let home = dir.path().join(node.to_string());
        let packets = Log::start(
            &home.join("packets"),
            checkpoint_us.unwrap_or(RULES.idle_timeout_us) + MARGIN_US,
            link()?,
        );
        let (arrive, arrivals) = std::sync::mpsc::channel();
        for queues in &mut queues {
            let ((near, far), packets, arrive) = (link()?, packets.clone(), arrive.clone());
            queues.push(log::start_sender(near));
            log::serve(far, move |frame| {
                let (entry, (commit, committed)) =
                    (Entry::decode(frame.clone()), tokio::sync::oneshot::channel());
                entry.shards.iter().for_each(|(_, slice)| _ = crosstap_slice::check(slice).unwrap());
                let logged = design.logs_packets.then(|| packets.append(vec![frame]));
                arrive.send((entry, commit)).unwrap();
                async {
                    match logged {
                        Some(logged) => logged.await,
                        None => committed.await.unwrap(),
                    }
                }
            });
        }
        let tracker = |_| {
            let mut tracker = Tracker::new(RULES, HASH_KEY);
            if checkpoint_us.is_some() {
                tracker.keep_deltas();
            }
            tracker
        };
        let owner = Owner {
            name: format!("n{node}"),
            design,
            shards: Shards::new(shards_of(node), tracker),
            state: Log::start(&home.join("state"), RULES.idle_timeout_us, link()?),
            sink: sink.clone(),
            labels: labels.clone(),
            runtime: runtime.handle().clone(),
            taps: profile.taps(),
            span_us: span_us.clone(),
        };
        owners.push(std::thread::spawn(move || owner.run(arrivals)));
    }

    let sources: Vec<_> = (0..profile.taps()).map(|tap| traffic.tap(tap)).collect();
    let (began, cpu) = (Instant::now(), ProcessTime::now());
    std::thread::scope(|scope| {
        for ((tap, source), nodes) in (0..).zip(sources).zip(&queues) {
            let (span_us, runtime) = (span_us.clone(), runtime.handle());
            scope.spawn(move || tap::run(tap, source, span_us, nodes, began, runtime));
        }
    });
    let mut crashed: Vec<_> = owners.into_iter().map(|owner| owner.join().unwrap()).collect();
    print_costs(cpu.elapsed().as_nanos() as f64, began.elapsed().as_secs_f64());

    let cpu = ThreadTime::now();
    let recovered = Shards::recover(&dir.path().join("0"), shards_of(0), span_us.end)?;
    println!("recovery: {:.1?} of CPU a shard", cpu.elapsed() / u32::from(SHARDS / NODES));
    let (expected, got) = (crashed.swap_remove(0).finish(), recovered.finish());
    let sightings = |records: Vec<&(String, u64)>| records.iter().map(|record| record.1).sum::<u64>();
    println!(
        "open connections: {}, of which {} come back wrong; they held {} packets, of which {} come back",
        expected.len(),
        expected.difference(&got).count(),
        sightings(expected.iter().collect()),
        sightings(got.iter().collect()),
    );
    Ok(())
}

async fn connect(tls: &Tls) -> anyhow::Result<(Link, Link)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    let accept = async { tls.accept(listener.accept().await?.0).await };
    let (near, (_, _, far)) = tokio::try_join!(tls.connect(&address, "n", Service::Copies), accept)?;
    Ok((near, far))
}

fn print_costs(cpu_ns: f64, seconds: f64) {
    use meter::*;
    let packets = read(&PACKETS);
    let [generator, encode, analysis, deltas, network, disk] =
        [&GENERATOR_NS, &ENCODE_NS, &ANALYSIS_NS, &DELTA_NS, &NETWORK_BYTES, &DISK_BYTES]
            .map(|total| read(total) / packets);
    let all = cpu_ns / packets - generator;
    let rest = all - encode - analysis - deltas;
    println!("{packets} packets in {seconds:.1} s");
    println!(
        "ns a packet: {all:.1} = tap {encode:.1} + analysis {analysis:.1} + deltas {deltas:.1} + network and disk {rest:.1}"
    );
    println!(
        "bytes a packet: network {network:.2}, disk {disk:.2}; {:.1} syncs a second a node",
        read(&SYNCS) / seconds / f64::from(NODES)
    );
    let mut delays = ACK_DELAYS.lock().unwrap();
    delays.sort();
    let [median, high, worst] = [50, 99, 100].map(|percent| delays[(delays.len() - 1) * percent / 100]);
    println!("ack delay: median {median:.1?}, 99% {high:.1?}, worst {worst:.1?}");
}
