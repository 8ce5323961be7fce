//! Runs the traffic generator for one tap, and keeps its CPU time apart from the agent's.

use std::ops::Range;
use std::time::Duration;

use crosstap_agent::{FrameSink, FrameSource, Recording};
use crosstap_timing::CaptureTime;
use crosstap_traffic::{Block, Profile, Traffic};
use rustix::time::{ClockId, clock_gettime};

/// One tap's share of `traffic`, which was made from `profile`.
pub fn recording(profile: &Profile, traffic: &Traffic, tap: usize) -> Recording {
    // Another release may generate other frames.
    let identity = format!("{} {profile} {tap}", env!("CARGO_PKG_VERSION"));
    let span = profile.start()..profile.end();
    Recording::supplied(&identity, Generator { traffic: traffic.clone(), tap, span })
}

struct Generator {
    traffic: Traffic,
    tap: usize,
    span: Range<CaptureTime>,
}

impl FrameSource for Generator {
    fn span(&self) -> Range<CaptureTime> {
        self.span.clone()
    }

    fn run(&self, sink: &mut FrameSink) -> Duration {
        let lanes = self.traffic.lanes_for(self.tap);
        if lanes == 0 || !sink.is_live() {
            return self.run_inline(|block| sink.push(block.frames(), block.watermark()));
        }
        // A heavy live tap must keep up even while its cores are slow, so no thread may need much of one.
        sink.work_ahead();
        self.traffic
            .run_in_lanes(self.tap, lanes, thread_cpu, |block| sink.push(block.frames(), block.watermark()))
    }
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl Generator {
    /// Passes on every block until `each` returns false, and returns the CPU time that making them took.
    fn run_inline(&self, mut each: impl FnMut(&Block) -> bool) -> Duration {
        let (mut before, mut cpu) = (thread_cpu(), Duration::ZERO);
        let (mut tap, mut block) = (self.traffic.tap(self.tap), Block::default());
        while tap.fill(&mut block) {
            cpu += thread_cpu() - before;
            if !each(&block) {
                break;
            }
            before = thread_cpu();
        }
        cpu
    }
}
