//! Shows how one tap's packets bunch by connection, which decides how well a batch compresses.
//!
//!     cargo run --release -p crosstap-traffic --example shape -- full,duration=2s [TAP]

use std::collections::HashMap;
use std::error::Error;

use crosstap_packet::Parser;
use crosstap_timing::Micros;
use crosstap_traffic::{Block, Profile, Traffic};

const BATCH: Micros = Micros::from_millis(250);

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let profile: Profile = arguments.next().as_deref().unwrap_or("full,duration=2s").parse()?;
    let index = arguments.next().map_or(Ok(0), |text| text.parse())?;
    let (mut tap, mut block, mut parser) =
        (Traffic::new(&profile).tap(index), Block::default(), Parser::default());
    let (mut runs, mut wire_bytes) = (HashMap::<_, u64>::new(), 0);
    while tap.fill(&mut block) {
        for frame in block.frames() {
            let packet = parser.parse(&frame).map_err(|skip| skip.as_str())?;
            *runs.entry((frame.time.floor(BATCH), packet.key)).or_default() += 1;
            wire_bytes += u64::from(frame.wire_len);
        }
    }
    let packets = runs.values().sum::<u64>() as f64;
    println!("{:.0} bytes a packet on the wire", wire_bytes as f64 / packets);
    println!("{:.1} packets a connection in a batch of 250 ms", packets / runs.len() as f64);
    for most in [2, 10, 100] {
        let share = runs.values().filter(|&&run| run <= most).sum::<u64>() as f64 / packets;
        println!("{:.1}% of packets are in runs of at most {most}", 100.0 * share);
    }
    Ok(())
}
