//! Measures one tap: frames to slices, then slices to segments. The generator's time is left out.
//!
//!     cargo run --release -p crosstap-slice --example tap_speed -- [PROFILE [BATCH_MS [SHARDS [TAP]]]]

use std::hint::black_box;
use std::time::Duration;

use anyhow::ensure;
use crosstap_packet::Segment;
use crosstap_slice::{Batch, Feed, Sharding, check, runs};
use crosstap_testkit::thread_cpu_time;
use crosstap_traffic::{Block, Traffic};

#[derive(Default)]
struct Totals {
    packets: u64,
    runs: u64,
    bytes: u64,
    tap: Duration,
    check: Duration,
    decode: Duration,
}

fn main() -> anyhow::Result<()> {
    let argument = |n, default: &str| std::env::args().nth(n).unwrap_or(default.into());
    let traffic = Traffic::new(&argument(1, "full,duration=4s").parse()?);
    let step_us = argument(2, "250").parse::<u64>()? * 1000;
    let mut feed = Feed::new(Sharding::new(rand::random(), argument(3, "1024").parse()?), step_us);
    let mut tap = traffic.tap(argument(4, "0").parse()?);
    let (mut block, mut totals, mut more) = (Block::default(), Totals::default(), true);
    while more {
        more = tap.fill(&mut block);
        timed(&mut totals.tap, || {
            if more {
                for frame in block.frames() {
                    feed.push(&frame, false);
                }
            } else {
                feed.batcher.finish();
            }
        });
        while let Some(batch) = feed.batcher.poll_batch() {
            receive(&batch, step_us, &mut totals)?;
        }
    }
    ensure!(totals.packets == feed.counters().read(), "frames went missing");
    let packets = totals.packets as f64;
    let [tap_ns, check_ns, decode_ns] =
        [totals.tap, totals.check, totals.decode].map(|t| t.as_nanos() as f64 / packets);
    println!(
        "{:.1} M packets, {:.1} per run, {:.2} B each; ns per packet: tap {tap_ns:.1} ({:.1} M per CPU-second), \
         check {check_ns:.1}, decode {decode_ns:.1}",
        packets / 1e6,
        packets / totals.runs as f64,
        totals.bytes as f64 / packets,
        1e3 / tap_ns,
    );
    Ok(())
}

fn receive(batch: &Batch, step_us: u64, totals: &mut Totals) -> anyhow::Result<()> {
    let slices = &batch.slices;
    let checked: Result<u32, _> =
        timed(&mut totals.check, || slices.iter().map(|slice| check(&slice.bytes)).sum());
    let before = totals.packets;
    timed(&mut totals.decode, || {
        let mut row = [Segment::default(); 64];
        for slice in slices {
            for run in runs(&slice.bytes, batch.step(step_us)) {
                totals.runs += 1;
                let mut segments = run.segments();
                while segments.len() > 0 {
                    totals.packets += segments.fill(black_box(&mut row)) as u64;
                }
            }
        }
    });
    ensure!(u64::from(checked?) == totals.packets - before, "a slice decoded to the wrong number of packets");
    totals.bytes += slices.iter().map(|slice| slice.bytes.len() as u64).sum::<u64>();
    Ok(())
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = thread_cpu_time();
    let result = work();
    *total += thread_cpu_time() - start;
    result
}
