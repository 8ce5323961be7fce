//! Times a live tap behind its interface, on as many cores as it may use: frames go from memory through a live feed
//! into batches. The profile's first tap is played over and over.
//!
//!     cargo build --release -p crosstap-agent --example crew_speed
//!     taskset -c 0-3 target/release/examples/crew_speed full,duration=2s

use std::time::Instant;

use crosstap_agent::Crew;
use crosstap_feed::{LiveFeed, LiveSettings, Round};
use crosstap_packet::Frame;
use crosstap_protocol::clock::{ClockReading, Estimate};
use crosstap_slice::Sharding;
use crosstap_timing::{CaptureTime, Micros, SECOND, SignedMicros, SteadyTime};
use crosstap_traffic::{Block, Profile, Traffic};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUND_FRAMES: usize = 65_536;
const LAPS: u64 = 8;
/// In so many laps memory is first touched, which can be slow in a virtual machine.
const FIRST_LAPS: u64 = 2;

/// Of the process, and of this thread.
fn cpu_ns() -> [i64; 2] {
    [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime]
        .map(clock_gettime)
        .map(|time| time.tv_sec * 1_000_000_000 + time.tv_nsec)
}

fn true_clocks(now: CaptureTime) -> ClockReading {
    let cluster = Estimate { offset: SignedMicros::ZERO, transit: Micros::ZERO };
    ClockReading {
        steady: SteadyTime::ZERO + now.since_zero(),
        wall: now.as_wall(),
        has_stepped: false,
        cluster,
    }
}

fn main() -> anyhow::Result<()> {
    let profile: Profile = std::env::args().nth(1).as_deref().unwrap_or("full,duration=2s").parse()?;
    let (mut tap, mut block) = (Traffic::new(&profile).tap(0), Block::default());
    let blocks =
        Vec::from_iter(std::iter::from_fn(|| tap.fill(&mut block).then(|| std::mem::take(&mut block))));
    let frames = Vec::from_iter(blocks.iter().flat_map(Block::frames));

    let (start, crew) = (profile.start(), Crew::for_this_host()?);
    let sharding = Sharding::new([7; 16], 1024);
    let settings = LiveSettings::new(sharding, 2 * SECOND, SECOND / 4);
    let settings = LiveSettings { sealing_threads: Crew::spare_cores(), ..settings };
    let mut live = LiveFeed::new(settings, true_clocks(start), start);
    let (began, began_cpu_ns, mut batched) = (Instant::now(), cpu_ns(), 0);
    let mut warm_since = began;
    for lap in 0..LAPS {
        let shift = lap * Micros::from_duration(profile.duration());
        if lap == FIRST_LAPS {
            warm_since = Instant::now();
        }
        for round in frames.chunks(ROUND_FRAMES) {
            let some = |places: std::ops::Range<usize>| {
                places.map(move |at| {
                    if let Some(later) = round.get(at + 12) {
                        crosstap_packet::prefetch_bytes(later.data.as_ptr(), 65);
                    }
                    (Frame { time: round[at].time + shift, ..round[at] }, Default::default())
                })
            };
            let end = round[round.len() - 1].time + shift;
            live.handle_clocks(true_clocks(end));
            match &crew {
                Some(crew) => crew.push(&mut live, round.len(), some),
                None => live.handle_round(Round::of(some(0..round.len()))),
            }
            live.handle_round(Round::reaching(end));
            batched += live
                .poll_output(u64::MAX)
                .iter()
                .flat_map(|it| &it.batches)
                .map(|it| it.packets())
                .sum::<u64>();
        }
    }
    let warm_rate =
        ((LAPS - FIRST_LAPS) * frames.len() as u64) as f64 / warm_since.elapsed().as_secs_f64() / 1e6;
    batched += live.close().batches.iter().map(|batch| batch.packets()).sum::<u64>();
    anyhow::ensure!(batched == LAPS * frames.len() as u64, "only {batched} packets are in the batches");
    let rate = batched as f64 / began.elapsed().as_secs_f64() / 1e6;
    let [all_ns, own_ns] =
        [0, 1].map(|clock| (cpu_ns()[clock] - began_cpu_ns[clock]) as f64 / batched as f64);
    println!(
        "{rate:.1} M packets/s, {all_ns:.1} ns of CPU each, {own_ns:.1} of them on the feed's thread; {warm_rate:.1} M once warm"
    );
    Ok(())
}
