//! Times one tap's generator, and shows its traffic second by second.
//!
//!     cargo run --release -p crosstap-traffic --example speed -- full,duration=10s [TAP [LANES]]

use std::error::Error;
use std::time::{Duration, Instant};

use crosstap_traffic::{Block, Profile, Traffic};

/// As in the product, which gets huge pages from it.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let profile: Profile = arguments.next().as_deref().unwrap_or("full,duration=10s").parse()?;
    let index = arguments.next().map_or(Ok(0), |text| text.parse())?;
    let lanes = arguments.next().map_or(Ok(0), |text| text.parse())?;
    let began = Instant::now();
    let traffic = Traffic::new(&profile);
    let mut seconds = vec![(0u64, 0u64); profile.duration().as_secs() as usize + 1];
    let mut warm_up = None;
    let mut count = |block: &Block| {
        warm_up.get_or_insert_with(|| began.elapsed());
        for frame in block.frames() {
            let (frames, bytes) = &mut seconds[(frame.time - profile.start()).as_secs() as usize];
            *frames += 1;
            *bytes += u64::from(frame.wire_len);
        }
        true
    };
    if lanes == 0 {
        let (mut tap, mut block) = (traffic.tap(index), Block::default());
        while tap.fill(&mut block) && count(&block) {}
    } else {
        traffic.run_in_lanes(index, lanes, Duration::default, count);
    }
    let (total, warm_up) = (began.elapsed(), warm_up.unwrap_or_default());
    for (second, (frames, bytes)) in seconds.iter().enumerate().filter(|(_, (frames, _))| *frames > 0) {
        println!("second {second}: {frames} frames, {:.2} Gb/s", *bytes as f64 * 8e-9);
    }
    let frames: u64 = seconds.iter().map(|(frames, _)| frames).sum();
    let each_ns = (total - warm_up).as_nanos() as f64 / frames as f64;
    println!("{warm_up:.2?} to the first block, then {each_ns:.1} ns a frame");
    Ok(())
}
