//! Times the reader of a live interface, parsing included, for five seconds of whatever arrives:
//! `cargo run --release -p crosstap-capture --example live_speed INTERFACE`

use crosstap_timing::Micros;

#[cfg(target_os = "linux")]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    use crosstap_capture::{Interface, InterfaceOptions};
    use crosstap_packet::{Parsed, Parser};
    use crosstap_testkit::thread_cpu_time;

    let name = std::env::args().nth(1).ok_or("name an interface")?;
    let mut interface = Interface::open(&name, InterfaceOptions::default())?;
    let (mut parser, mut packet) = (Parser::default(), Parsed::default());
    let (mut frames, mut packets, mut stand_ins, mut dropped) = (0u64, 0, 0, 0);
    let (start, end) = (thread_cpu_time(), interface.started() + Micros::from_secs(5));
    loop {
        let round = interface.poll()?;
        dropped += round.dropped;
        for (frame, crosstap_packet::FrameNotes { restamped, .. }) in round.frames() {
            frames += 1;
            packets += u64::from(parser.parse_into(&frame, std::hint::black_box(&mut packet)).is_ok());
            stand_ins += u64::from(restamped);
        }
        if round.watermark >= end {
            break;
        }
    }
    let spent_ns = (thread_cpu_time() - start).as_nanos() as u64;
    println!("{frames} frames, {packets} TCP, {stand_ins} restamped, {dropped} dropped");
    println!("{} ms of CPU, {} ns a frame", spent_ns / 1_000_000, spent_ns / frames.max(1));
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn main() {
    eprintln!("live capture needs Linux");
}
