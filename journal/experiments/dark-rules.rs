//! Counts the silences in whole generated traffic that each rule takes for darkness, and how many real outages
//! of 20 s and 2 s it finds. Copy it to `crates/slice/examples/` to run it.

use crosstap_packet::Packet;
use crosstap_slice::Intake;
use crosstap_traffic::{Block, Traffic};

const SECOND: u64 = 1_000_000;

/// Rules that look at times alone.
#[derive(Default)]
struct Timing {
    last_us: u64,
    second: u64,
    frames: [u64; 2],
    steady_since_us: u64,
}

impl Timing {
    /// By rate: 100 frames in the last whole second. By steadiness: 3 s without a pause of 300 ms.
    fn frame(&mut self, time_us: u64, silence_us: u64) -> [bool; 2] {
        let is_silent = self.last_us > 0 && time_us - self.last_us >= silence_us;
        let found = [self.frames[0] >= 100, self.last_us - self.steady_since_us >= 3 * SECOND];
        if time_us - self.last_us > 300_000 {
            self.steady_since_us = time_us;
        }
        if time_us / SECOND != self.second {
            self.frames = [if time_us / SECOND == self.second + 1 { self.frames[1] } else { 0 }, 0];
        }
        (self.last_us, self.second) = (time_us, time_us / SECOND);
        self.frames[1] += 1;
        found.map(|is_busy| is_busy && is_silent)
    }
}

fn main() {
    for profile in std::env::args().skip(1) {
        let traffic = Traffic::new(&profile.parse().unwrap());
        let taps = traffic.tap_names().len();
        print!("{profile}, {taps} taps:");
        for outage_us in [0, 20 * SECOND, 2 * SECOND] {
            let mut found = [0; 3];
            for tap in 0..taps {
                let (mut source, mut block, mut more) = (traffic.tap(tap), Block::default(), true);
                let (mut intake, mut timing, mut first_us) = (Intake::default(), Timing::default(), None);
                intake.watch_for_darkness();
                while more {
                    more = source.fill(&mut block);
                    for frame in block.frames() {
                        let from_us = *first_us.get_or_insert(frame.time_us) + 20 * SECOND;
                        if (from_us..from_us + outage_us).contains(&frame.time_us) {
                            continue;
                        }
                        let counts = outage_us == 0 || (timing.last_us < from_us && frame.time_us >= from_us);
                        intake.admit(&frame, false, &mut Packet::default());
                        let [rate, steady] = timing.frame(frame.time_us, SECOND);
                        for (sum, is_dark) in found.iter_mut().zip([rate, steady, intake.take_gap().is_some()]) {
                            *sum += u64::from(is_dark && counts);
                        }
                        more &= outage_us == 0 || frame.time_us < from_us + outage_us;
                    }
                }
            }
            print!("  outage {} s {found:?}", outage_us / SECOND);
        }
        println!();
    }
}
