//! Measures one tap: frames to slices, then slices to segments. The generator's time is left out, and so is the
//! first step, in which memory is first touched.
//!
//!     cargo run --release -p crosstap-slice --example tap_speed -- [PROFILE [BATCH_MS [SHARDS [WRAPPING]]]]
//!
//! The wrapping is `plain`, `vlan`, `mpls` or `gtp`.

use std::hint::black_box;
use std::ops::Range;
use std::time::Duration;

use anyhow::{bail, ensure};
use crosstap_packet::Frame;
use crosstap_slice::{Batch, Feed, Sharding, check, runs};
use crosstap_testkit::thread_cpu_time;
use crosstap_traffic::{Block, Traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Default)]
struct Totals {
    packets: u64,
    items: u64,
    runs: u64,
    bytes: u64,
    generator: Duration,
    tap: Duration,
    check: Duration,
    decode: Duration,
}

fn main() -> anyhow::Result<()> {
    let argument = |n, default: &str| std::env::args().nth(n).unwrap_or(default.into());
    let traffic = Traffic::new(&argument(1, "full,duration=8s").parse()?);
    let step_us = argument(2, "2000").parse::<u64>()? * 1000;
    let mut feed = Feed::new(Sharding::new(rand::random(), argument(3, "1024").parse()?), step_us);
    feed.set_tunnel_depth(1);
    let (wrapping, mut wrapped) = (argument(4, "plain"), Wrapped::default());
    let (mut tap, mut block, mut totals) = (traffic.tap(0), Block::default(), Totals::default());
    let (mut sent, mut more) = (0, true);
    while more {
        more = timed(&mut totals.generator, || tap.fill(&mut block));
        wrapped.fill(&block, &wrapping)?;
        timed(&mut totals.tap, || push(&mut feed, &wrapped, more));
        while let Some(batch) = timed(&mut totals.tap, || feed.batcher.poll_batch()) {
            receive(&batch, step_us, &mut totals)?;
            if sent == 0 {
                totals = Totals::default();
            }
            sent += batch.packets();
        }
    }
    ensure!(sent == feed.counters().read(), "frames went missing");
    let each = |count: u64| count as f64 / totals.packets as f64;
    let [generator_ns, tap_ns, check_ns, decode_ns] =
        [totals.generator, totals.tap, totals.check, totals.decode].map(|time| each(time.as_nanos() as u64));
    println!(
        "{:.1} M packets, each {:.3} runs, {:.3} items, {:.2} B; ns a packet: tap {tap_ns:.1}, \
         check {check_ns:.1}, decode {decode_ns:.1}, generator {generator_ns:.1}",
        totals.packets as f64 / 1e6,
        each(totals.runs),
        each(totals.items),
        each(totals.bytes),
    );
    Ok(())
}

#[inline(never)]
fn push(feed: &mut Feed, wrapped: &Wrapped, more: bool) {
    feed.push_all(wrapped.frames());
    if !more {
        feed.batcher.finish();
    }
}

/// A block's frames one after another, as in a capture's buffer.
#[derive(Default)]
struct Wrapped {
    bytes: Vec<u8>,
    /// Each frame's time, length on the wire, and place.
    frames: Vec<(u64, u32, Range<usize>)>,
}

impl Wrapped {
    fn fill(&mut self, block: &Block, wrapping: &str) -> anyhow::Result<()> {
        self.bytes.clear();
        self.frames.clear();
        for frame in block.frames() {
            let (start, (addresses, typed)) = (self.bytes.len(), frame.data.split_at(12));
            let len = |header: u32| ((frame.wire_len - 14 + header) as u16).to_be_bytes();
            let parts: &[&[u8]] = match wrapping {
                "plain" => &[typed],
                "vlan" => &[&[0x81, 0, 0, 7], typed],
                "mpls" => &[&[0x88, 0x47, 0, 1, 0, 64, 0, 2, 1, 64], &typed[2..]],
                "gtp" => &[
                    &[8, 0, 0x45, 0],
                    &len(36),
                    &[0, 0, 0x40, 0, 64, 17, 0, 0, 192, 0, 2, 1, 192, 0, 2, 2, 8, 0x68, 8, 0x68],
                    &len(16),
                    &[0, 0, 0x30, 0xff],
                    &len(0),
                    &[0, 0, 0, 1],
                    &typed[2..],
                ],
                _ => bail!("unknown wrapping `{wrapping}`"),
            };
            self.bytes.extend_from_slice(addresses);
            parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
            let added = self.bytes.len() - start - frame.data.len();
            self.frames.push((frame.time_us, frame.wire_len + added as u32, start..self.bytes.len()));
        }
        Ok(())
    }

    fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        self.frames.iter().map(|(time_us, wire_len, place)| Frame {
            time_us: *time_us,
            link_type: 1,
            wire_len: *wire_len,
            data: &self.bytes[place.clone()],
        })
    }
}

fn receive(batch: &Batch, step_us: u64, totals: &mut Totals) -> anyhow::Result<()> {
    let slices = &batch.slices;
    timed(&mut totals.check, || slices.iter().try_for_each(|slice| check(&slice.bytes).map(drop)))?;
    timed(&mut totals.decode, || {
        for run in slices.iter().flat_map(|slice| runs(&slice.bytes, batch.step(step_us))) {
            totals.runs += 1;
            totals.items += run.segments().map(black_box).count() as u64;
        }
    });
    totals.packets += batch.packets();
    totals.bytes += slices.iter().map(|slice| slice.bytes.len() as u64).sum::<u64>();
    Ok(())
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = thread_cpu_time();
    let result = work();
    *total += thread_cpu_time() - start;
    result
}
