//! Runs the traffic generator for one tap, and keeps its CPU time apart from the agent's.

use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use crosstap_traffic::{Block, Profile, Traffic};
use rustix::time::{ClockId, clock_gettime};

/// How far a generator on its own thread may be ahead. It works in spurts of 17 ms of capture time, and the
/// agent pauses to seal each batch, so with less than this the two threads would take turns.
const AHEAD_US: u64 = 100_000;

pub(super) struct Generator {
    traffic: Traffic,
    tap: usize,
    pub span_us: Range<u64>,
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl Generator {
    pub fn new(profile: &Profile, traffic: &Traffic, tap: usize) -> Generator {
        Generator { traffic: traffic.clone(), tap, span_us: profile.start_us()..profile.end_us() }
    }

    /// Passes on every block until `each` returns false, and returns the CPU time that making them took.
    pub fn run(&self, mut each: impl FnMut(&Block) -> bool) -> Duration {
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

    /// Like [`run`](Self::run), with the blocks made on a second thread. One core cannot both generate and
    /// encode a full tap in real time.
    pub fn run_beside(&self, mut each: impl FnMut(&Block) -> bool) -> Duration {
        let ((return_block, empty_blocks), (hand_over, full_blocks)) = (mpsc::channel(), mpsc::channel());
        std::thread::scope(|scope| {
            let generator = scope.spawn(move || {
                let mut tap = self.traffic.tap(self.tap);
                let fresh_until_us = self.span_us.start + AHEAD_US;
                let mut next = Some(Block::default());
                while let Some(mut block) = next {
                    if !tap.fill(&mut block) {
                        break;
                    }
                    let needs_more = block.watermark_us() < fresh_until_us;
                    if hand_over.send(block).is_err() {
                        break;
                    }
                    next = if needs_more { Some(Block::default()) } else { empty_blocks.recv().ok() };
                }
                thread_cpu()
            });
            full_blocks
                .into_iter()
                .take_while(|block| each(block))
                .for_each(|block| _ = return_block.send(block));
            drop(return_block);
            generator.join().expect("the generator panicked")
        })
    }
}
