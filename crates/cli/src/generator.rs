//! Runs the traffic generator for one tap, and keeps its CPU time apart from the agent's.

use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use crosstap_agent::{FrameSink, FrameSource, Recording};
use crosstap_traffic::{Block, Draft, Profile, Traffic};
use rustix::time::{ClockId, clock_gettime};

/// How far a generator on its own thread may be ahead. It works in spurts of 17 ms of capture time, and the
/// agent pauses to seal each batch, so with less than this the two threads would take turns.
const AHEAD_US: u64 = 100_000;

/// One tap's share of `traffic`, which was made from `profile`.
pub fn recording(profile: &Profile, traffic: &Traffic, tap: usize) -> Recording {
    // Another release may generate other frames.
    let identity = format!("{} {profile} {tap}", env!("CARGO_PKG_VERSION"));
    let span_us = profile.start_us()..profile.end_us();
    Recording::supplied(&identity, Generator { traffic: traffic.clone(), tap, span_us })
}

struct Generator {
    traffic: Traffic,
    tap: usize,
    span_us: Range<u64>,
}

impl FrameSource for Generator {
    fn span_us(&self) -> Range<u64> {
        self.span_us.clone()
    }

    fn run(&self, sink: &mut FrameSink) -> Duration {
        let is_live = sink.is_live();
        let each = |block: &Block| sink.push(block.frames(), block.watermark_us());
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

    /// Like [`Self::run_inline`], with the blocks made on two further threads. One core cannot both generate
    /// and encode a full tap in real time, and a slow one cannot even generate it.
    fn run_pipelined(&self, each: impl FnMut(&Block) -> bool) -> Duration {
        let ahead_us = self.span_us.start + AHEAD_US;
        let ((draft_producer, draft_consumer), (block_producer, block_consumer)) =
            (recycling_channel(), recycling_channel());
        std::thread::scope(|scope| {
            let drafter = scope.spawn(move || {
                let mut tap = self.traffic.tap(self.tap);
                draft_producer
                    .run(ahead_us, |draft: &mut Draft| tap.draft(draft).then(|| draft.watermark_us()));
                thread_cpu()
            });
            let renderer = scope.spawn(move || {
                block_producer.run(ahead_us, |block| {
                    draft_consumer.take(|draft| {
                        draft.render(block);
                        draft.watermark_us()
                    })
                });
                thread_cpu()
            });
            block_consumer.take_while(each);
            [drafter, renderer].map(|thread| thread.join().expect("the generator panicked")).iter().sum()
        })
    }
}

/// Carries items from one thread to another, and back to be used again. It stops when either end is dropped.
fn recycling_channel<T>() -> (Producer<T>, Consumer<T>) {
    let ((used, reused), (made, taken)) = (mpsc::channel(), mpsc::channel());
    (Producer { made, reused }, Consumer { taken, used })
}

struct Producer<T> {
    made: mpsc::Sender<T>,
    reused: mpsc::Receiver<T>,
}

struct Consumer<T> {
    taken: mpsc::Receiver<T>,
    used: mpsc::Sender<T>,
}

impl<T: Default> Producer<T> {
    /// `make` fills an item and returns its watermark. The channel holds as many as it takes to reach `ahead_us`.
    fn run(self, ahead_us: u64, mut make: impl FnMut(&mut T) -> Option<u64>) -> Option<()> {
        let mut item = T::default();
        loop {
            let watermark_us = make(&mut item)?;
            self.made.send(item).ok()?;
            item = if watermark_us < ahead_us { T::default() } else { self.reused.recv().ok()? };
        }
    }
}

impl<T> Consumer<T> {
    fn take<R>(&self, read: impl FnOnce(&T) -> R) -> Option<R> {
        let item = self.taken.recv().ok()?;
        let result = read(&item);
        _ = self.used.send(item);
        Some(result)
    }

    fn take_while(self, mut read: impl FnMut(&T) -> bool) {
        while self.take(&mut read) == Some(true) {}
    }
}
