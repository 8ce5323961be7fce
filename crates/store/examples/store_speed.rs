//! Measures what keeping a full tap's packets costs, and searching them.
//!
//!     cargo run --release -p crosstap-store --example store_speed -- DIR [PROFILE]
//!
//! It fills `DIR` with the first tap's batches, and prints the CPU time for making and for keeping them. Then it searches
//! them, with and without the page cache, and scales that to an hour.

use std::fs::File;
use std::net::IpAddr;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use crosstap_feed::{FeedBuilder, Round};
use crosstap_packet::{FlowKey, Side};
use crosstap_slice::{Batch, Sharding, runs};
use crosstap_store::{Folder, Head, Query, Reader, Retention};
use crosstap_testkit::thread_cpu_time;
use crosstap_timing::{CaptureTime, Micros};
use crosstap_traffic::{Block, Traffic};
use rustix::fs::{Advice, fadvise};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEP: Micros = Micros::from_secs(2);
const TAP: &str = "tap";

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let dir = arguments.next().context("name a directory")?;
    let profile = arguments.next().unwrap_or("full,duration=40s".into());
    let (dir, sharding) = (Path::new(&dir), Sharding::new([7; 16], 1024));
    let retention = Retention { age: Duration::MAX, bytes: u64::MAX };
    let mut folder = Folder::new(dir, TAP, sharding.digest(), u64::MAX, Some(retention));
    let (batches, keys) = fill(&mut folder, &profile, &sharding)?;
    let reader = Reader::new(dir, TAP, sharding);
    for (key, is_cached) in keys.into_iter().flat_map(|key| [(key, false), (key, true)]) {
        let all = Query {
            time: CaptureTime::ZERO..CaptureTime::MAX,
            keys: vec![],
            networks: vec![],
            most_packets: u64::MAX,
        };
        let queries = [
            ("a connection", Query { keys: vec![key], ..all.clone() }),
            ("an address", Query { networks: vec![client_of(key).into()], ..all }),
        ];
        for (what, query) in queries {
            if !is_cached {
                for entry in folder.path.read_dir()? {
                    fadvise(File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
                }
            }
            let began = Instant::now();
            let packets: u64 = reader.find(&query)?.batches.iter().map(Batch::packets).sum();
            let hour = began.elapsed() * 1800 / batches;
            let source = if is_cached { "cache" } else { "disk" };
            println!("{what} with {packets} packets, from the {source}: {hour:.2?} for an hour");
        }
    }
    Ok(())
}

/// Returns how many batches it has written, and the keys of some connections.
fn fill(folder: &mut Folder, profile: &str, sharding: &Sharding) -> anyhow::Result<(u32, Vec<FlowKey>)> {
    let traffic = Traffic::new(&profile.parse()?);
    let (mut tap, mut block, mut feed) =
        (traffic.tap(0), Block::default(), FeedBuilder::new(sharding.clone(), STEP));
    let (mut making, mut keeping, mut packets, mut count, mut keys) =
        (Duration::ZERO, Duration::ZERO, 0, 0, Vec::new());
    while tap.fill(&mut block) {
        let began = thread_cpu_time();
        feed.handle_round(Round::plain(block.frames()));
        let batches = Vec::from_iter(std::iter::from_fn(|| feed.poll_batch()));
        let made = thread_cpu_time();
        making += made - began;
        for batch in batches.iter().filter(|batch| !batch.slices.is_empty()) {
            let (from, to) = (batch.to - STEP, batch.to);
            let head =
                Head { sharding: sharding.digest(), step: STEP, from, to, lossy: false, is_whole: true };
            folder.write(1, head, None, &batch.slices, SystemTime::now())?;
            keeping += thread_cpu_time() - made;
            (packets, count) = (packets + batch.packets(), count + 1);
            let longest = runs(&batch.slices[0].bytes, batch.step(STEP)).max_by_key(|run| run.packets);
            keys.extend(longest.filter(|_| count % 4 == 0).map(|run| run.key));
        }
    }
    let bytes =
        folder.path.read_dir()?.map(|entry| Ok(entry?.metadata()?.len())).sum::<anyhow::Result<u64>>()?;
    let [making, keeping] = [making, keeping].map(|time| time.as_nanos() as f64 / packets as f64);
    println!(
        "{count} batches, {packets} packets, {:.2} B each. CPU for a packet: {making:.1} ns to make its batch, \
         {keeping:.1} ns to keep it",
        bytes as f64 / packets as f64
    );
    Ok((count, keys))
}

fn client_of(key: FlowKey) -> IpAddr {
    let ends = [Side::Low, Side::High].map(|side| key.address_and_port(side));
    if ends[0].1 > ends[1].1 { ends[0].0 } else { ends[1].0 }
}
