//! Times a capture that does nothing, to show the error of the twin's method. It needs root.
//!
//!     cargo run --release -p crosstap-mirror --example calibrate -- carrier,taps=2,pps=600k,duration=10s

use std::sync::atomic::AtomicBool;
use std::time::SystemTime;

use anyhow::Context;
use crosstap_mirror::{Encapsulation, MirrorPort};
use crosstap_traffic::{Profile, Traffic};

fn main() -> anyhow::Result<()> {
    let profile: Profile = std::env::args().nth(1).context("name a profile")?.parse()?;
    crosstap_mirror::enter_namespace()?;
    let mut ports = Vec::new();
    for tap in 0..u8::try_from(profile.taps())? {
        ports.push_mut(MirrorPort::create(tap, 2, Encapsulation::None)?).drop_all()?;
    }
    let profile = profile.with(&format!("start={}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + 2))?;
    let sent = crosstap_mirror::play(&Traffic::new(&profile), &ports, &AtomicBool::new(false))?;
    let [captured, twin] =
        [sent.captured_cpu, sent.twin_cpu].map(|cpu| 1e9 * cpu.as_secs_f64() / sent.paired_frames as f64);
    println!("{:+.1} ns a frame, beside the twin's {twin:.0}", captured - twin);
    Ok(())
}
