//! Runs rounds on a pool of threads: each is analysed while the next is read.

use std::sync::Mutex;
use std::sync::atomic::Ordering;

use anyhow::Context;
use crosstap_conntrack::{Output, PacketScratch};
use crosstap_record::{Booking, LinkBooking, Record};
use crosstap_slice::ParseCounters;

use crate::block::{Block, SHARDS};
use crate::budget::Budget;
use crate::round::Round;
use crate::shard::Shard;
use crate::{Analysis, Outcome, Progress, Tap};

/// Takes the records of some consecutive shards. Within a round, writers are started in order, so one may
/// wait for an earlier one without deadlock.
pub trait RecordWriter: Send {
    fn push(&mut self, record: &Record);
    fn book(&mut self, _: &Booking) {}
    fn book_links(&mut self, _: &LinkBooking) {}
    /// Also reports an error that `push` met.
    fn end_round(&mut self) -> anyhow::Result<()>;
}

enum Task<'a, W> {
    Read { tap: &'a mut Tap, packets: usize, prepares: bool },
    Prepare(&'a Block),
    Analyse(&'a mut [Shard], &'a mut W),
}

struct Counted<'a, W> {
    writer: &'a mut W,
    records: u64,
}

impl<W: RecordWriter> Output for Counted<'_, W> {
    fn record(&mut self, record: &Record) {
        self.records += 1;
        self.writer.push(record);
    }

    fn book(&mut self, booking: &Booking) {
        self.writer.book(booking);
    }

    fn book_links(&mut self, booking: &LinkBooking) {
        self.writer.book_links(booking);
    }
}

/// How many records the writers have taken, and the first error that one met.
#[derive(Default)]
struct Written {
    records: u64,
    error: Option<anyhow::Error>,
}

/// The number of `writers` must divide [`SHARDS`].
pub fn run<W: RecordWriter>(
    analysis: Analysis,
    budget: &Budget,
    writers: &mut [W],
) -> anyhow::Result<Outcome> {
    let Analysis { mut taps, schedule, mut progress, stop, .. } = analysis;
    let pool = rayon_core::ThreadPoolBuilder::new().num_threads(budget.threads).build();
    let pool = pool.with_context(|| format!("cannot start --threads {}", budget.threads))?;
    let scratches: Vec<Mutex<PacketScratch>> =
        (0..pool.current_num_threads()).map(|_| Mutex::default()).collect();
    let mut shards: Vec<_> =
        (0..SHARDS).map(|index| Shard::new(index, schedule.clone(), budget.table_bytes / SHARDS)).collect();
    let shards_per_writer = SHARDS / writers.len();
    // With few taps for the threads, reading is what everything waits for.
    let prepares = budget.threads <= 2 * taps.len();
    let written = Mutex::new(Written::default());
    let mut round = Round::default();
    let mut stopped = false;
    let (mut gaps, mut start_us) = (Vec::new(), u64::MAX);
    loop {
        let reads = round.next_reads(&taps, budget.round_packets);
        let mut reads: Vec<_> = taps.iter_mut().zip(reads).filter(|(_, packets)| *packets > 0).collect();
        reads.sort_by_key(|(_, packets)| std::cmp::Reverse(*packets));
        let blocks = round.packets.iter().flat_map(|(_, ranges)| ranges);
        let analyses = shards.chunks_mut(shards_per_writer).zip(&mut *writers);
        let tasks = Mutex::new(
            (reads.into_iter().map(|(tap, packets)| Task::Read { tap, packets, prepares }))
                .chain(blocks.filter(|_| !prepares).map(|range| Task::Prepare(&range.block)))
                .chain(analyses.map(|(shards, writer)| Task::Analyse(shards, writer))),
        );
        pool.broadcast(|thread| {
            let scratch = &mut *scratches[thread.index()].lock().unwrap();
            std::iter::from_fn(|| tasks.lock().unwrap().next())
                .for_each(|task| task.run(&round, scratch, &written));
        });
        drop(tasks);

        let mut written = written.lock().unwrap();
        if let Some(error) = written.error.take() {
            return Err(error);
        }
        let mut counters = ParseCounters::default();
        taps.iter().for_each(|tap| counters.merge(tap.inlet.counters()));
        gaps.append(&mut round.gaps);
        if !round.span_us.is_empty() {
            start_us = start_us.min(round.span_us.start);
        }
        if round.is_last {
            gaps.retain_mut(|(_, gap)| {
                *gap = gap.start.max(start_us)..gap.end.min(round.horizon_us);
                !gap.is_empty()
            });
            taps.iter().for_each(|tap| tap.warn_of_early_end(round.horizon_us));
            return Ok(Outcome {
                faults: taps.iter_mut().flat_map(|tap| tap.inlet.faults.drain(..)).collect(),
                taps: taps.iter().map(|tap| (tap.name.clone(), tap.inlet.counters().clone())).collect(),
                counters,
                records: written.records,
                evicted: shards.iter().map(Shard::evicted).sum(),
                gaps,
                stopped,
            });
        }
        progress(Progress {
            frames: counters.read(),
            records: written.records,
            horizon_us: round.horizon_us,
        });
        if stop.load(Ordering::Relaxed) {
            stopped = true;
            taps.iter_mut().for_each(Tap::abandon);
        }
        round = Round::cut(&mut taps);
    }
}

impl<W: RecordWriter> Task<'_, W> {
    fn run(self, round: &Round, scratch: &mut PacketScratch, written: &Mutex<Written>) {
        match self {
            Task::Read { tap, packets, prepares } => tap.read(packets, prepares),
            Task::Prepare(block) => block.prepare(),
            Task::Analyse(shards, writer) => {
                let mut out = Counted { writer, records: 0 };
                shards.iter_mut().for_each(|shard| shard.run(round, scratch, &mut out));
                let Counted { writer, records } = out;
                let error = writer.end_round().err();
                let mut written = written.lock().unwrap();
                written.records += records;
                written.error = written.error.take().or(error);
            }
        }
    }
}
