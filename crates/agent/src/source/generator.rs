//! Runs the traffic generator for one tap, and keeps its CPU time apart from the agent's.

use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use crosstap_traffic::{Block, Draft, Profile, Traffic};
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

    /// Like [`run`](Self::run), with the blocks made on two further threads. One core cannot both generate
    /// and encode a full tap in real time, and a slow one cannot even generate it.
    pub fn run_beside(&self, each: impl FnMut(&Block) -> bool) -> Duration {
        let ahead_us = self.span_us.start + AHEAD_US;
        let ((draft_maker, draft_taker), (block_maker, block_taker)) = (belt(), belt());
        std::thread::scope(|scope| {
            let drafter = scope.spawn(move || {
                let mut tap = self.traffic.tap(self.tap);
                draft_maker.run(ahead_us, |draft: &mut Draft| tap.draft(draft).then(|| draft.watermark_us()));
                thread_cpu()
            });
            let renderer = scope.spawn(move || {
                block_maker.run(ahead_us, |block| {
                    draft_taker.take(|draft| {
                        draft.render(block);
                        draft.watermark_us()
                    })
                });
                thread_cpu()
            });
            block_taker.take_while(each);
            [drafter, renderer].map(|thread| thread.join().expect("the generator panicked")).iter().sum()
        })
    }
}

/// Carries items from one thread to another, and back to be used again. It stops when either end is dropped.
fn belt<T>() -> (Maker<T>, Taker<T>) {
    let ((used, reused), (made, taken)) = (mpsc::channel(), mpsc::channel());
    (Maker { made, reused }, Taker { taken, used })
}

struct Maker<T> {
    made: mpsc::Sender<T>,
    reused: mpsc::Receiver<T>,
}

struct Taker<T> {
    taken: mpsc::Receiver<T>,
    used: mpsc::Sender<T>,
}

impl<T: Default> Maker<T> {
    /// `make` fills an item and returns its watermark. The belt holds as many as it takes to reach `ahead_us`.
    fn run(self, ahead_us: u64, mut make: impl FnMut(&mut T) -> Option<u64>) -> Option<()> {
        let mut item = T::default();
        loop {
            let watermark_us = make(&mut item)?;
            self.made.send(item).ok()?;
            item = if watermark_us < ahead_us { T::default() } else { self.reused.recv().ok()? };
        }
    }
}

impl<T> Taker<T> {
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
