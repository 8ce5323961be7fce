//! Drops copies by fingerprint, analyses what is left as one tap, and scores that beside the product.
//!
//!     cargo run --release -- LAB_FOLDER

mod table;

use std::hint::black_box;
use std::path::Path;

use anyhow::{Context, Result};
use crosstap_accuracy::lab::{IDLE_TIMEOUT, Scenario, Score};
use crosstap_accuracy::variants::{Change, Variant};
use crosstap_accuracy::{Feed, Records};
use crosstap_packet::{Packet, Parser, TapId};
use crosstap_traffic::{Block, Profile, Traffic};

use crate::table::Table;

/// One of 1,024 shards at full load.
const SHARD_PPS: u64 = 875_000_000 / 1_024;

fn main() -> Result<()> {
    let lab = std::env::args().nth(1).context("give the lab captures' folder")?;
    let scenarios = ["loss-after-tap", "loss-before-tap", "reorder-before-tap", "taps-in-series"];
    let scenarios = scenarios
        .iter()
        .map(|name| Scenario::load(&Path::new(&lab).join(name)))
        .collect::<Result<Vec<_>>>()?;
    println!("variant: errors in packets, bytes, retransmissions, reordered, lost between");
    for change in Change::ALL {
        let (mut lanes, mut prints) = (Score::default(), Score::default());
        for scenario in scenarios.iter().filter(|scenario| change.suits(scenario)) {
            let feeds = scenario.feeds()?;
            for variant in [0, -25, 250, -250].map(|offset_ms| Variant { change, offset_ms }) {
                lanes.add(&variant.score(scenario, &feeds)?);
                let survivors = without_copies(merged(variant.apply(&feeds)));
                prints.add(&scenario.score(&Records::from_taps(vec![survivors.into_tap()], IDLE_TIMEOUT)?));
            }
        }
        for (name, score) in [("lanes", lanes), ("fingerprints", prints)] {
            let c = score.counts;
            let cells = [c.packets, c.bytes, c.retransmissions, c.reordered, c.lost_between];
            println!(
                "{change:?}, {name}: {}",
                cells.map(|m| format!("{} of {}", m.error, m.truth)).join(", ")
            );
        }
    }
    cost()
}

fn merged(feeds: Vec<Feed>) -> Vec<(TapId, Packet)> {
    let numbered = feeds
        .into_iter()
        .zip(0..)
        .flat_map(|(feed, tap)| feed.packets.into_iter().map(move |packet| (tap, packet)));
    let mut all: Vec<_> = numbered.collect();
    all.sort_by_key(|(_, packet)| packet.segment.time_us);
    all
}

fn without_copies(all: Vec<(TapId, Packet)>) -> Feed {
    let mut table = Table::new(SHARD_PPS);
    let mut packets: Vec<_> = all
        .into_iter()
        .filter(|(tap, packet)| !table.is_copy(*tap, packet))
        .map(|(_, packet)| packet)
        .collect();
    // With one TTL there is one lane, so the product's own handling of copies stays out of it.
    packets.iter_mut().for_each(|packet| packet.segment.ttl = 64);
    Feed { name: "all".into(), packets }
}

fn cost() -> Result<()> {
    let profile: Profile = format!("carrier,seed=5,skew=0,pps={SHARD_PPS},duration=4s").parse()?;
    let traffic = Traffic::new(&profile);
    let feeds = (0..profile.taps()).map(|index| {
        let (mut tap, mut block, mut parser, mut packets) =
            (traffic.tap(index), Block::default(), Parser::default(), Vec::new());
        let mut more = true;
        while more {
            more = tap.fill(&mut block);
            packets.extend(block.frames().filter_map(|frame| parser.parse(&frame).ok()));
        }
        Feed { name: String::new(), packets }
    });
    let all = merged(feeds.collect());
    let mut table = Table::new(SHARD_PPS);
    let once = |_| {
        let start_ns = cpu_ns();
        all.iter().for_each(|(tap, packet)| _ = black_box(table.is_copy(*tap, packet)));
        cpu_ns() - start_ns
    };
    let least_ns = (0..5).map(once).min().unwrap_or(0);
    println!("{:.1} ns a packet; {} B a shard", least_ns as f64 / all.len() as f64, table.bytes());
    Ok(())
}

fn cpu_ns() -> i64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live timespec, which the call only writes to.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}
