//! Measures the slice format alone, on generated traffic or on capture files: bytes, and the time to write, check and read.
//!
//!     cargo run --release -p crosstap-slice --example codec_speed -- BATCH_MS SHARDS PROFILE|FILE...
//!
//! It times the processor's two best instruction sets. Reading includes grouping by key and filling batches.
//! Each few slices count with the best of seven times, so that other work on the machine matters less.

mod steps;

use std::hint::black_box;
use std::time::Instant;

use anyhow::{Context, ensure};
use crosstap_packet::batch::SegmentBatch;
use crosstap_packet::vector_levels;
use crosstap_slice::{SliceWriter, Sorter, StepReader, check};
use crosstap_timing::{CaptureTime, Micros};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// So many are timed at once. They stay in the cache: a tap has just sorted its rows, and a node just decrypted its slices.
const TIMED_PACKETS: usize = 6000;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let ([batch_ms, shards], sources) = arguments.split_first_chunk().context("too few arguments")?;
    let (step, mut inputs) = (Micros::from_millis(batch_ms.parse()?), Vec::new());
    for source in sources {
        inputs.extend(steps::cut(source, step, shards.parse()?)?);
    }
    let packets: usize = inputs.iter().map(|(_, packets)| packets.len()).sum();
    let at_once = (TIMED_PACKETS * inputs.len()).div_ceil(packets);
    let mut sorters = Vec::from_iter((0..at_once).map(|_| Sorter::default()));
    print!("{packets} packets");
    let mut levels = vector_levels();
    levels.dedup_by_key(|level| std::mem::discriminant(level));
    for level in levels.into_iter().rev().take(2) {
        let (mut writer, mut reader, mut batch) =
            (SliceWriter::new(level), StepReader::new(level), SegmentBatch::default());
        let (mut best_ns, mut bytes) = (vec![[f64::INFINITY; 3]; inputs.len().div_ceil(at_once)], 0);
        for _ in 0..7 {
            let (mut checked, mut read) = (0, 0);
            bytes = 0;
            for (inputs, best_ns) in inputs.chunks(at_once).zip(&mut best_ns) {
                let sorted = inputs
                    .iter()
                    .zip(&mut sorters)
                    .map(|((start, own), sorter)| sorter.sort_packets(own, *start));
                let (sorted, mut slices) = (Vec::from_iter(sorted), Vec::new());
                timed(&mut best_ns[0], || {
                    slices.extend(sorted.iter().map(|sorted| writer.write_sorted(sorted)))
                });
                timed(&mut best_ns[1], || {
                    checked += slices.iter().flat_map(|slice| check(slice)).sum::<u32>()
                });
                timed(&mut best_ns[2], || {
                    for slice in &slices {
                        reader.read(
                            CaptureTime::ZERO..CaptureTime::ZERO + step,
                            &[(0, slice)],
                            &mut batch,
                            |batch| {
                                read += black_box(batch).keys().iter().map(|key| key.packets).sum::<u32>();
                            },
                        );
                    }
                });
                bytes += slices.iter().map(|slice| slice.len()).sum::<usize>();
            }
            ensure!([checked, read] == [packets as u32; 2], "the slices hold the wrong number of packets");
        }
        let [write, check, read] =
            [0, 1, 2].map(|stage| best_ns.iter().map(|ns| ns[stage]).sum::<f64>() / packets as f64);
        let (name, bytes) = (format!("{level:?}"), bytes as f64 / packets as f64);
        let name = name.split('(').next().unwrap_or_default();
        print!("; {name}: {bytes:.3} B, ns: write {write:.2}, check {check:.2}, read {read:.2}");
    }
    println!();
    Ok(())
}

fn timed(best_ns: &mut f64, work: impl FnOnce()) {
    let start = Instant::now();
    work();
    *best_ns = best_ns.min(start.elapsed().as_nanos() as f64);
}
