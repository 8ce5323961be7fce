//! Runs two versions of the tracker in one process, in turn at every step, on the same recorded slices.
//! Both then suffer the same noise, so their ratio can be trusted on a busy machine.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use old_slice::{Feed, Sharding};
use old_traffic::{Block, Profile, Traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HASH_KEY: [u8; 16] = *b"benchmark secret";
const STEP_US: u64 = 250_000;
const COMMIT_US: u64 = 2_000_000;
/// The new version runs this many steps behind, so that it does not find the slices in the core's cache.
const LAG_STEPS: usize = 3;

struct Slice<'a> {
    start_us: u64,
    shard: usize,
    tap: u16,
    packets: u64,
    bytes: &'a [u8],
}

#[derive(Default)]
struct Tally {
    cpu_ns: u64,
    /// Of every field of every record, in any order.
    digest: u64,
    delta_bytes: usize,
}

/// A function that gives one step's slices to one version's trackers.
macro_rules! version {
    ($track:ident, $record:ident, $shards:expr, $checks:expr) => {{
        let rules = $track::Rules { idle_timeout_us: 18_000_000, max_skew_us: 250_000 };
        let mut trackers: Vec<_> = (0..$shards).map(|_| $track::Tracker::new(rules, HASH_KEY)).collect();
        trackers.iter_mut().for_each($track::Tracker::keep_deltas);
        let (mut scratch, mut delta) = ($track::Scratch::default(), Vec::new());
        move |step: &[Slice], is_last: bool, tally: &mut Tally| {
            let (start_us, end_us) = (step[0].start_us, step[0].start_us + STEP_US);
            let out = &mut |record: &$record::Record| {
                if $checks {
                    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(format!("{record:?}"));
                    tally.digest = tally.digest.wrapping_add(hash);
                }
            };
            for own in step.chunk_by(|a, b| a.shard == b.shard) {
                let slices: Vec<_> = own.iter().map(|slice| (slice.tap, slice.bytes)).collect();
                let (tracker, began_ns) = (&mut trackers[own[0].shard], thread_cpu_ns());
                tracker.analyse(&mut scratch, start_us..end_us, &slices, out);
                tracker.advance(end_us, out);
                if end_us.is_multiple_of(COMMIT_US) {
                    delta.clear();
                    tracker.take_delta(&mut delta);
                    tally.delta_bytes += delta.len();
                }
                tally.cpu_ns += thread_cpu_ns() - began_ns;
            }
            if is_last {
                trackers.iter_mut().for_each(|tracker| tracker.finish(end_us, out));
            }
        }
    }};
}

fn main() {
    let args: Vec<_> = std::env::args().skip(1).collect();
    match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["record", profile, shards, path] => {
            std::fs::write(path, record(&profile.parse().unwrap(), shards.parse().unwrap())).unwrap()
        }
        [mode @ ("time" | "check"), path] => compare(&std::fs::read(path).unwrap(), mode == "check"),
        _ => panic!("see Cargo.toml for the usage"),
    }
}

fn record(profile: &Profile, shards: u16) -> Vec<u8> {
    let (traffic, mut block, mut file) = (Traffic::new(profile), Block::default(), Vec::new());
    for tap in 0..profile.taps() {
        let (mut source, mut feed) = (traffic.tap(tap), Feed::new(Sharding::new(HASH_KEY, shards), STEP_US));
        while source.fill(&mut block) {
            block.frames().for_each(|frame| feed.push(&frame, false));
        }
        feed.batcher.finish();
        while let Some(batch) = feed.batcher.poll_batch() {
            for slice in &batch.slices {
                let (start_us, len) = (batch.step(STEP_US).start, slice.bytes.len() as u64);
                let head = [start_us, slice.shard.into(), tap as u64, slice.packets.into(), len];
                file.extend(head.map(u64::to_le_bytes).as_flattened());
                file.extend(&slice.bytes[..]);
            }
        }
    }
    file
}

fn compare(mut file: &[u8], checks: bool) {
    let mut slices = Vec::new();
    while let Some(head) = file.split_off(..40) {
        let [start_us, shard, tap, packets, len] =
            std::array::from_fn(|at| u64::from_le_bytes(head.as_chunks().0[at]));
        let bytes = file.split_off(..len as usize).unwrap();
        slices.push(Slice { start_us, shard: shard as usize, tap: tap as u16, packets, bytes });
    }
    slices.sort_by_key(|slice| (slice.start_us, slice.shard, slice.tap));
    let shards = slices.iter().map(|slice| slice.shard + 1).max().unwrap();
    let steps: Vec<_> = slices.chunk_by(|a, b| a.start_us == b.start_us).collect();

    let mut old = version!(old_track, old_record, shards, checks);
    let mut new = version!(new_track, new_record, shards, checks);
    let mut tallies = [Tally::default(), Tally::default()];
    for at in 0..steps.len() + LAG_STEPS {
        if let Some(step) = steps.get(at) {
            old(step, at + 1 == steps.len(), &mut tallies[0]);
        }
        if let Some(at) = at.checked_sub(LAG_STEPS) {
            new(steps[at], at + 1 == steps.len(), &mut tallies[1]);
        }
    }
    let packets = slices.iter().map(|slice| slice.packets).sum::<u64>() as f64;
    for (name, Tally { cpu_ns, digest, delta_bytes }) in ["old", "new"].iter().zip(&tallies) {
        match checks {
            true => println!("{name}: digest {digest:x}, {delta_bytes} B of deltas"),
            false => println!("{name}: {:.1} ns a packet", *cpu_ns as f64 / packets),
        }
    }
}

fn thread_cpu_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid place for the result.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
