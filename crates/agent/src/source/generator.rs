//! Runs the traffic generator for one tap, and keeps its CPU time apart from the agent's.

use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use crosstap_traffic::{Block, Profile, Traffic};
use rustix::time::{ClockId, clock_gettime};

/// How many blocks a generator on its own thread may be ahead.
const BLOCKS_AHEAD: usize = 8;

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
        (0..BLOCKS_AHEAD).for_each(|_| _ = return_block.send(Block::default()));
        std::thread::scope(|scope| {
            let generator = scope.spawn(move || {
                let mut tap = self.traffic.tap(self.tap);
                for mut block in empty_blocks {
                    if !tap.fill(&mut block) || hand_over.send(block).is_err() {
                        break;
                    }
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
