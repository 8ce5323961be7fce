//! Compares slice codecs and shard hashes on the same packets. Every result is decoded and checked.
//!
//!     cargo run --release -- PROFILE|CAPTURE SHARDS

mod codecs;
mod residual;

use std::hint::black_box;

use codecs::{Codec, Columns, Varints};
use cpu_time::ThreadTime;
use crosstap_packet::{FlowKey, Frame, Segment};
use crosstap_slice::{Feed, Sharding, runs};
use siphasher::sip::{SipHasher13, SipHasher24};

const STEP_US: u64 = 250_000;

/// A slice as shipped, and its runs with times from the start of the step.
struct Sample {
    bytes: Vec<u8>,
    runs: Vec<Vec<Segment>>,
}

impl Sample {
    fn header_and_directory_bytes(&self) -> usize {
        5 + self.bytes.len() - u32::from_le_bytes(self.bytes[1..5].try_into().unwrap()) as usize
    }
}

fn main() {
    let [_, input, shards] = &std::env::args().collect::<Vec<_>>()[..] else {
        panic!("see the top of main.rs")
    };
    let mut feed = Feed::new(Sharding::new([1; 16], shards.parse().unwrap()), STEP_US);
    read(input, |frame| feed.push(frame, false));
    feed.batcher.finish();
    let slices = std::iter::from_fn(|| feed.batcher.poll_batch()).flat_map(|batch| batch.slices);
    let sample = |bytes: Vec<u8>| Sample {
        runs: runs(&bytes, 0..STEP_US).map(|r| r.segments().collect()).collect(),
        bytes,
    };
    let samples: Vec<_> = slices.map(|slice| sample(slice.bytes.to_vec())).collect();
    let packets: usize = samples.iter().flat_map(|sample| &sample.runs).map(Vec::len).sum();

    let mut row = vec![Segment::default(); packets];
    let decode_ns = best_ns(packets, || {
        for sample in &samples {
            runs(&sample.bytes, 0..STEP_US).fold(0, |at, run| at + run.segments().fill(&mut row[at..]));
        }
    });
    let list_ns = best_ns(packets, || {
        samples.iter().flat_map(|s| runs(&s.bytes, 0..STEP_US)).for_each(|r| _ = black_box(r))
    });
    let bytes = samples.iter().map(|sample| sample.bytes.len()).sum::<usize>() as f64 / packets as f64;
    println!("shipped: {bytes:.2} B, decode {decode_ns:.1} ns, of which the directory {list_ns:.1}");
    measure::<Varints>("varints", &samples, &mut row);
    measure::<Columns>("columns", &samples, &mut row);

    let keys: Vec<_> =
        samples.iter().flat_map(|s| runs(&s.bytes, 0..STEP_US)).map(|run| run.key).take(10_000).collect();
    let secrets = rapidhash::v3::RapidSecrets::seed(1);
    time_hash("SipHash-2-4", &keys, |key| SipHasher24::new_with_keys(1, 2).hash(key));
    time_hash("SipHash-1-3", &keys, |key| SipHasher13::new_with_keys(1, 2).hash(key));
    time_hash("rapidhash v3", &keys, |key| rapidhash::v3::rapidhash_v3_seeded(key, &secrets));
}

fn read(input: &str, mut take: impl FnMut(&Frame)) {
    if let Ok(profile) = input.parse() {
        let (mut tap, mut block) = (crosstap_traffic::Traffic::new(&profile).tap(0), Default::default());
        while tap.fill(&mut block) {
            block.frames().for_each(|frame| take(&frame));
        }
    } else {
        let mut file = crosstap_capture::CaptureFile::open(input.as_ref()).unwrap();
        while let Some(frame) = file.next_frame().unwrap() {
            take(&frame);
        }
    }
}

/// The bytes include the shipped header and directory; the times leave them out.
fn measure<C: Codec>(name: &str, samples: &[Sample], row: &mut [Segment]) {
    let (mut codec, mut coded, packets) = (C::default(), vec![Vec::new(); samples.len()], row.len());
    let encode_ns = best_ns(packets, || {
        for (sample, out) in samples.iter().zip(&mut coded) {
            out.clear();
            codec.encode(&sample.runs, out);
        }
    });
    let counts: Vec<Vec<_>> =
        samples.iter().map(|sample| sample.runs.iter().map(Vec::len).collect()).collect();
    let decode_ns = best_ns(packets, || {
        for (bytes, counts) in coded.iter().zip(&counts) {
            codec.decode(bytes, counts, &mut row[..counts.iter().sum()]);
        }
    });
    for ((bytes, counts), sample) in coded.iter().zip(&counts).zip(samples) {
        let row = &mut row[..counts.iter().sum()];
        codec.decode(bytes, counts, row);
        assert!(row.iter().eq(sample.runs.iter().flatten()));
    }
    let bytes: usize =
        samples.iter().map(Sample::header_and_directory_bytes).chain(coded.iter().map(Vec::len)).sum();
    println!(
        "{name}: {:.2} B, encode {encode_ns:.1} ns, decode {decode_ns:.1} ns",
        bytes as f64 / packets as f64
    );
}

fn time_hash(name: &str, keys: &[FlowKey], hash: impl Fn(&[u8]) -> u64) {
    let hash = |key: &FlowKey| match key {
        FlowKey::V4(key) => hash(key),
        FlowKey::V6(key) => hash(key),
    };
    println!(
        "{name}: {:.1} ns a key",
        best_ns(keys.len(), || keys.iter().for_each(|key| _ = black_box(hash(key))))
    );
}

/// CPU time per item, best of three.
fn best_ns(items: usize, mut work: impl FnMut()) -> f64 {
    let time = |_| {
        let start = ThreadTime::now();
        work();
        start.elapsed()
    };
    (0..3).map(time).min().unwrap().as_nanos() as f64 / items as f64
}
