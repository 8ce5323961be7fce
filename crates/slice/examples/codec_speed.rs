//! Measures the slice format alone, on generated traffic or on capture files: bytes, and the time to write, check and read.
//!
//!     cargo run --release -p crosstap-slice --example codec_speed -- BATCH_MS SHARDS PROFILE|FILE...

use std::collections::{BTreeMap, HashMap};
use std::hint::black_box;
use std::path::Path;

use anyhow::{Context, ensure};
use crosstap_capture::CaptureFile;
use crosstap_packet::{Frame, KeyWords, Packet, Parsed, Parser, Segment};
use crosstap_slice::{Segments, Sharding, SliceWriter, check, runs};
use crosstap_testkit::thread_cpu_time;
use crosstap_traffic::{Block, Traffic};

/// The start of a slice's step, its runs' keys and lengths, and their items one run after another.
type Input = (u64, Vec<(KeyWords, usize)>, Vec<Segment>);

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let ([batch_ms, shards], sources) = arguments.split_first_chunk().context("too few arguments")?;
    let (step_us, sharding) = (batch_ms.parse::<u64>()? * 1000, Sharding::new([0; 16], shards.parse()?));
    let (mut inputs, mut packets) = (Vec::new(), 0);
    for source in sources {
        let whole = read(source)?;
        packets += whole.len();
        inputs.extend(cut(whole, step_us, &sharding));
    }

    let (mut writer, mut row) = (SliceWriter::default(), [Segment::default(); 64]);
    let (mut best_ns, mut bytes) = ([f64::INFINITY; 3], 0);
    for _ in 0..7 {
        let (mut spent_ns, mut counted) = ([0.0; 3], 0);
        bytes = 0;
        // A few at a time, and fetched first: a tap has just sorted its items, and a node just decrypted its slices.
        for inputs in inputs.chunks(4) {
            black_box(
                inputs.iter().flat_map(|(_, _, items)| items).map(|item| item.time_us & 1).sum::<u64>(),
            );
            let mut slices = Vec::new();
            timed(&mut spent_ns[0], || {
                for (start_us, keys, items) in inputs {
                    let mut rest = &items[..];
                    let runs =
                        keys.iter().map(|(key, len)| (key, rest.split_off(..*len).expect("they add up")));
                    slices.push((*start_us, writer.write(runs, *start_us).0));
                }
            });
            timed(&mut spent_ns[1], || {
                counted += slices.iter().flat_map(|(_, slice)| check(slice)).sum::<u32>()
            });
            timed(&mut spent_ns[2], || {
                let mut reader = Segments::default();
                for (start_us, slice) in &slices {
                    let mut runs = runs(slice, *start_us..start_us + step_us);
                    let source = runs.source();
                    let mut read = |place| {
                        reader.restart(&source, &place);
                        while reader.len() > 0 {
                            reader.fill(black_box(&mut row));
                        }
                    };
                    std::iter::from_fn(|| runs.next_v4()).for_each(|run| read(black_box(run).1));
                    std::iter::from_fn(|| runs.next_v6()).for_each(|run| read(black_box(run).1));
                }
            });
            bytes += slices.iter().map(|(_, slice)| slice.len()).sum::<usize>();
        }
        ensure!(counted as usize == packets, "the slices hold the wrong number of packets");
        best_ns = [0, 1, 2].map(|stage| best_ns[stage].min(spent_ns[stage]));
    }
    let each = |total: usize| total as f64 / packets as f64;
    let [write, check, read] = best_ns.map(|ns| ns / packets as f64);
    println!(
        "{packets} packets, each {:.3} runs and {:.2} B; ns: write {write:.2}, check {check:.2}, read {read:.2}",
        each(inputs.iter().map(|(_, keys, _)| keys.len()).sum()),
        each(bytes),
    );
    Ok(())
}

/// The packets of a capture file, or of a profile's first tap.
fn read(source: &str) -> anyhow::Result<Vec<Packet>> {
    let (mut packets, mut parser, mut parsed) = (Vec::new(), Parser::default(), Parsed::default());
    let mut take = |frame: &Frame| {
        if parser.parse_into(frame, &mut parsed).is_ok() {
            packets.push(parsed.packet(frame.time_us));
        }
    };
    if Path::new(source).exists() {
        let mut file = CaptureFile::open(Path::new(source))?;
        while let Some(frame) = file.next_frame()? {
            take(&frame);
        }
    } else {
        let traffic = Traffic::new(&source.parse()?);
        let (mut tap, mut block) = (traffic.tap(0), Block::default());
        while tap.fill(&mut block) {
            block.frames().for_each(|frame| take(&frame));
        }
    }
    packets.sort_by_key(|packet| packet.segment.time_us);
    Ok(packets)
}

fn cut(items: Vec<Packet>, step_us: u64, sharding: &Sharding) -> impl Iterator<Item = Input> {
    let mut slices = BTreeMap::<_, (HashMap<_, _>, Vec<(KeyWords, Vec<Segment>)>)>::new();
    for Packet { key, segment } in items {
        let (numbers, runs) = slices.entry((segment.time_us / step_us, sharding.shard_of(&key))).or_default();
        let number = *numbers.entry(key).or_insert(runs.len());
        if number == runs.len() {
            runs.push((key.words(), Vec::new()));
        }
        runs[number].1.push(segment);
    }
    slices.into_iter().map(move |((step, _), (_, runs))| {
        let keys = runs.iter().map(|(key, items)| (*key, items.len())).collect();
        (step * step_us, keys, runs.into_iter().flat_map(|(_, items)| items).collect())
    })
}

fn timed(total_ns: &mut f64, work: impl FnOnce()) {
    let start = thread_cpu_time();
    work();
    *total_ns += (thread_cpu_time() - start).as_nanos() as f64;
}
