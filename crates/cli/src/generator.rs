//! Runs the traffic generator for one tap, and keeps its CPU time apart from the agent's.

use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use crosstap_agent::{FrameSink, FrameSource, Recording};
use crosstap_timing::CaptureTime;
use crosstap_traffic::{Block, Draft, Profile, Traffic};
use rustix::time::{ClockId, clock_gettime};

/// A generator on its own thread hands over this many blocks at a time, which is 16 ms of a full tap. Waking a thread
/// for each would cost as much as rendering it.
const BLOCKS_AT_A_TIME: usize = 64;
/// How many such lots it may be ahead. The agent pauses to seal each batch, so with fewer the two would take turns.
const LOTS_AHEAD: usize = 6;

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
        let is_live = sink.is_live();
        let each = |block: &Block| sink.push(block.frames(), block.watermark());
        if is_live { self.run_pipelined(each) } else { self.run_inline(each) }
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

    /// Like [`Self::run_inline`], with the blocks drafted on a second thread: a slow core cannot both generate and
    /// encode a full tap in real time. They are rendered here, so that the agent finds the frames in its cache.
    fn run_pipelined(&self, mut each: impl FnMut(&Block) -> bool) -> Duration {
        let ((used, reused), (made, taken)) = (mpsc::channel(), mpsc::channel());
        (0..LOTS_AHEAD).for_each(|_| _ = used.send(Vec::new()));
        std::thread::scope(|scope| {
            let drafter = scope.spawn(move || self.draft(reused, made));
            let (mut block, mut cpu) = (Block::default(), Duration::ZERO);
            for lot in taken {
                let is_open = lot.iter().all(|draft| {
                    let before = thread_cpu();
                    draft.render(&mut block);
                    cpu += thread_cpu() - before;
                    each(&block)
                });
                if !is_open {
                    break;
                }
                _ = used.send(lot);
            }
            drop(used);
            cpu + drafter.join().expect("the generator panicked")
        })
    }

    /// Fills each lot that comes back, until the traffic or the agent ends. Returns the thread's CPU time.
    fn draft(&self, reused: mpsc::Receiver<Vec<Draft>>, made: mpsc::Sender<Vec<Draft>>) -> Duration {
        let mut tap = self.traffic.tap(self.tap);
        for mut lot in reused {
            lot.resize_with(BLOCKS_AT_A_TIME, Draft::default);
            lot.retain_mut(|draft| tap.draft(draft));
            if lot.is_empty() || made.send(lot).is_err() {
                break;
            }
        }
        thread_cpu()
    }
}
