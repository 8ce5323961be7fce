//! Times reading, and reading plus parsing, of capture files:
//! `cargo run --release -p crosstap-capture --example read_speed FILE...`

use std::hint::black_box;
use std::path::PathBuf;
use std::time::Instant;

use crosstap_capture::{CaptureError, CaptureFile};
use crosstap_packet::{Frame, Parsed, Parser};

const RUNS: usize = 7;

fn main() -> Result<(), CaptureError> {
    for path in std::env::args_os().skip(1).map(PathBuf::from) {
        let read_ns = best_ns_per_frame(&path, |frame| {
            black_box(frame.time.as_micros() + frame.data.len() as u64);
        })?;
        // Packets are queued, as a tap queues them for encoding.
        let (mut parser, mut queue, mut queued) = (Parser::default(), [Parsed::default(); 128], 0);
        let both_ns = best_ns_per_frame(&path, |frame| {
            queued += usize::from(parser.parse_into(frame, &mut queue[queued]).is_ok());
            if queued == queue.len() {
                black_box(&mut queue);
                queued = 0;
            }
        })?;
        println!("{}: {read_ns:.1} ns to read a frame, {both_ns:.1} ns to read and parse it", path.display());
    }
    Ok(())
}

/// The best run is the one that was never descheduled, so its elapsed time is its CPU time.
#[inline(never)]
fn best_ns_per_frame(path: &std::path::Path, mut each: impl FnMut(&Frame)) -> Result<f64, CaptureError> {
    let mut best_ns = f64::INFINITY;
    for _ in 0..RUNS {
        let start = Instant::now();
        let (mut file, mut frames) = (CaptureFile::open(path)?, 0u64);
        while let Some(frame) = file.next_frame()? {
            each(&frame);
            frames += 1;
        }
        best_ns = best_ns.min(start.elapsed().as_nanos() as f64 / frames as f64);
    }
    Ok(best_ns)
}
