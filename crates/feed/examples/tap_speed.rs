//! Measures one tap, from frames to slices.
//!
//!     cargo run --release -p crosstap-feed --example tap_speed -- [CASE...]
//!     cargo run --release -p crosstap-feed --example tap_speed -- PROFILE/SHARDS/WRAPPING
//!
//! Without arguments it runs all of [`CASES`]. The wrapping is `plain`, `vlan`, `mpls` or `gtp`.
//!
//! It generates one step of traffic, and plays that as one step after another: a tap remembers no packet of an earlier
//! step. It prints the median step's CPU time, without the first two, in which memory is first touched.

use std::ops::Range;
use std::time::Duration;

use anyhow::{bail, ensure};
use crosstap_feed::{FeedBuilder, Round};
use crosstap_packet::Frame;
use crosstap_slice::Sharding;
use crosstap_testkit::thread_cpu_time;
use crosstap_timing::{CaptureTime, Micros};
use crosstap_traffic::{Block, Traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEP: Micros = Micros::from_secs(2);
/// Each case plays about so many packets.
const PACKETS: usize = 10_000_000;
/// So many frames are brought into the processor's cache at a time, as a capture or the generator leaves them.
const BURST_FRAMES: usize = 2048;

const CASES: [(&str, &str); 10] = [
    ("full", "full/1024/plain"),
    ("bench", "full,scale=0.01,taps=14/96/plain"),
    ("packets-60", "full,scale=0.01,taps=14,packets=60/96/plain"),
    ("packets-10", "full,scale=0.01,taps=14,packets=10/96/plain"),
    ("lone-syns", "lone-syns,taps=1,pps=1M/1024/plain"),
    ("nat", "nat,taps=2,pps=1M/96/plain"),
    ("elephant", "elephant,taps=1,pps=10k,elephant=10G/1024/plain"),
    ("vlan", "full,scale=0.01,taps=14/96/vlan"),
    ("mpls", "full,scale=0.01,taps=14/96/mpls"),
    ("gtp", "full,scale=0.01,taps=14/96/gtp"),
];

fn main() -> anyhow::Result<()> {
    let mut names = Vec::from_iter(std::env::args().skip(1));
    if names.is_empty() {
        names.extend(CASES.map(|(name, _)| name.into()));
    }
    for name in &names {
        let case = CASES.iter().find(|case| case.0 == name).map_or(name.as_str(), |case| case.1);
        let [profile, shards, wrapping] = Vec::from_iter(case.split('/'))[..] else {
            bail!("`{name}` is neither a case nor PROFILE/SHARDS/WRAPPING");
        };
        measure(name, &second_step(profile, wrapping)?, shards.parse()?)?;
    }
    Ok(())
}

/// The first tap's frames, from when connections are in every stage of their lives.
fn second_step(profile: &str, wrapping: &str) -> anyhow::Result<Vec<Wrapped>> {
    let traffic = Traffic::new(&format!("{profile},duration=6s").parse()?);
    let (mut tap, mut block, mut bursts) = (traffic.tap(0), Block::default(), vec![Wrapped::default()]);
    let mut first_step = None;
    while tap.fill(&mut block) {
        for frame in block.frames() {
            match (frame.time - *first_step.get_or_insert(frame.time.floor(STEP))) / STEP {
                0 => continue,
                1 => {}
                _ => return Ok(bursts),
            }
            let burst = bursts.last_mut().expect("there is one");
            burst.add(frame, wrapping)?;
            if burst.frames.len() == BURST_FRAMES {
                burst.bytes.shrink_to_fit();
                bursts.push(Wrapped::default());
            }
        }
    }
    Ok(bursts)
}

fn measure(name: &str, bursts: &[Wrapped], shards: u16) -> anyhow::Result<()> {
    let packets: usize = bursts.iter().map(|burst| burst.frames.len()).sum();
    ensure!(packets > 0, "the first tap sees no traffic");
    let mut feed = FeedBuilder::new(Sharding::new(rand::random(), shards), STEP);
    feed.set_tunnel_depth(1);
    let (mut near, mut steps, mut bytes) = (Wrapped::default(), Vec::new(), 0);
    for step in 0..2 + (PACKETS / packets).clamp(3, 100) as u64 {
        let (mut logging, mut sealing) = (Duration::ZERO, Duration::ZERO);
        for burst in bursts {
            near.bytes.clone_from(&burst.bytes);
            near.frames.clone_from(&burst.frames);
            near.frames.iter_mut().for_each(|frame| frame.0 += step * STEP);
            timed(&mut logging, || push(&mut feed, &near));
        }
        let batches = timed(&mut sealing, || {
            feed.skip_to(bursts[0].frames[0].0 + (step + 1) * STEP);
            Vec::from_iter(std::iter::from_fn(|| feed.poll_batch()))
        });
        ensure!(
            batches.iter().map(|batch| batch.packets()).sum::<u64>() == packets as u64,
            "frames went missing"
        );
        bytes = batches.iter().flat_map(|batch| &batch.slices).map(|slice| slice.bytes.len()).sum();
        steps.push([logging + sealing, logging, sealing]);
    }
    let steps = &mut steps[2..];
    steps.sort();
    let [all, logging, sealing] = steps[steps.len() / 2].map(|time| time.as_nanos() as f64 / packets as f64);
    println!(
        "{name}: {all:.1} ns a packet, of which logging {logging:.1} and sealing {sealing:.1}; {:.2} B; {:.1} M packets a step",
        bytes as f64 / packets as f64,
        packets as f64 / 1e6,
    );
    Ok(())
}

#[inline(never)]
fn push(feed: &mut FeedBuilder, wrapped: &Wrapped) {
    feed.handle_round(Round::plain(wrapped.frames()));
}

/// Frames one after another, as in a capture's buffer.
#[derive(Default)]
struct Wrapped {
    bytes: Vec<u8>,
    /// Each frame's time, length on the wire, and place.
    frames: Vec<(CaptureTime, u32, Range<usize>)>,
}

impl Wrapped {
    fn add(&mut self, frame: Frame, wrapping: &str) -> anyhow::Result<()> {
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
        self.frames.push((frame.time, frame.wire_len + added as u32, start..self.bytes.len()));
        Ok(())
    }

    fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        self.frames.iter().map(|(time, wire_len, place)| Frame {
            time: *time,
            link_type: 1,
            wire_len: *wire_len,
            data: &self.bytes[place.clone()],
        })
    }
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = thread_cpu_time();
    let result = work();
    *total += thread_cpu_time() - start;
    result
}
