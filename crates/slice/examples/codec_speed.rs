//! Measures the slice format alone, on generated traffic or on capture files: bytes, and the time to write, check and read.
//!
//!     cargo run --release -p crosstap-slice --example codec_speed -- BATCH_MS SHARDS PROFILE|FILE...
//!
//! It times the processor's two best instruction sets. Reading includes grouping by key and filling batches.

mod steps;

use std::hint::black_box;

use anyhow::{Context, ensure};
use crosstap_packet::batch::SegmentBatch;
use crosstap_packet::vector_levels;
use crosstap_slice::{SliceWriter, Sorter, StepReader, check};
use crosstap_testkit::thread_cpu_time;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// So many are timed at once. They stay in the cache: a tap has just sorted its rows, and a node just decrypted its slices.
const TIMED_PACKETS: usize = 6000;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let ([batch_ms, shards], sources) = arguments.split_first_chunk().context("too few arguments")?;
    let (step_us, mut inputs) = (batch_ms.parse::<u64>()? * 1000, Vec::new());
    for source in sources {
        inputs.extend(steps::cut(source, step_us, shards.parse()?)?);
    }
    let packets: usize = inputs.iter().map(|(_, packets)| packets.len()).sum();
    let at_once = (TIMED_PACKETS * inputs.len()).div_ceil(packets);
    let mut sorters = Vec::from_iter((0..at_once).map(|_| Sorter::default()));
    print!("{packets} packets");
    for level in vector_levels().into_iter().rev().take(2) {
        let (mut writer, mut reader, mut batch) =
            (SliceWriter::new(level), StepReader::new(level), SegmentBatch::default());
        let (mut best_ns, mut bytes) = ([f64::INFINITY; 3], 0);
        for _ in 0..7 {
            let (mut spent_ns, mut checked, mut read) = ([0.0; 3], 0, 0);
            bytes = 0;
            for inputs in inputs.chunks(at_once) {
                let sorted = inputs
                    .iter()
                    .zip(&mut sorters)
                    .map(|((start_us, own), sorter)| sorter.sort_packets(own, *start_us));
                let (sorted, mut slices) = (Vec::from_iter(sorted), Vec::new());
                timed(&mut spent_ns[0], || {
                    slices.extend(sorted.iter().map(|sorted| writer.write_sorted(sorted)))
                });
                timed(&mut spent_ns[1], || {
                    checked += slices.iter().flat_map(|slice| check(slice)).sum::<u32>()
                });
                timed(&mut spent_ns[2], || {
                    for slice in &slices {
                        reader.read(0..step_us, &[(0, slice)], &mut batch, |batch| {
                            read += black_box(batch).keys().iter().map(|key| key.packets).sum::<u32>();
                        });
                    }
                });
                bytes += slices.iter().map(|slice| slice.len()).sum::<usize>();
            }
            ensure!([checked, read] == [packets as u32; 2], "the slices hold the wrong number of packets");
            best_ns = [0, 1, 2].map(|stage| best_ns[stage].min(spent_ns[stage]));
        }
        let [write, check, read] = best_ns.map(|ns| ns / packets as f64);
        let (name, bytes) = (format!("{level:?}"), bytes as f64 / packets as f64);
        let name = name.split('(').next().unwrap_or_default();
        print!("; {name}: {bytes:.3} B, ns: write {write:.2}, check {check:.2}, read {read:.2}");
    }
    println!();
    Ok(())
}

fn timed(total_ns: &mut f64, work: impl FnOnce()) {
    let start = thread_cpu_time();
    work();
    *total_ns += (thread_cpu_time() - start).as_nanos() as f64;
}
