//! Runs rounds on a pool of threads: each is analysed while the next is read.

use std::sync::Mutex;
use std::sync::atomic::Ordering;

use anyhow::Context;
use crosstap_conntrack::PacketScratch;
use crosstap_record::Record;
use crosstap_slice::ParseCounters;

use crate::block::{Block, SHARDS};
use crate::budget::Budget;
use crate::round::Round;
use crate::shard::Shard;
use crate::{Analysis, Outcome, Progress, Tap};

/// Takes the records of some consecutive shards. Within a round, lanes are started in order, so a
/// lane may wait for an earlier one.
pub trait Lane: Send {
    fn push(&mut self, record: &Record);
    /// Also reports an error that `push` met.
    fn end_round(&mut self) -> anyhow::Result<()>;
}

enum Task<'a, L> {
    Read { tap: &'a mut Tap, packets: usize, prepares: bool },
    Prepare(&'a Block),
    Analyse(&'a mut [Shard], &'a mut L),
}

#[derive(Default)]
struct Tally {
    records: u64,
    error: Option<anyhow::Error>,
}

/// The number of `lanes` must divide [`SHARDS`].
pub fn run<L: Lane>(analysis: Analysis, budget: &Budget, lanes: &mut [L]) -> anyhow::Result<Outcome> {
    let Analysis { mut taps, settings, mut progress, stop } = analysis;
    let pool = rayon_core::ThreadPoolBuilder::new().num_threads(budget.threads).build();
    let pool = pool.with_context(|| format!("cannot start --threads {}", budget.threads))?;
    let scratches: Vec<Mutex<PacketScratch>> =
        (0..pool.current_num_threads()).map(|_| Mutex::default()).collect();
    let mut shards: Vec<_> =
        (0..SHARDS).map(|index| Shard::new(index, settings.rules, budget.table_bytes / SHARDS)).collect();
    let shards_per_lane = SHARDS / lanes.len();
    // With few taps for the threads, reading is what everything waits for.
    let prepares = budget.threads <= 2 * taps.len();
    let tally = Mutex::new(Tally::default());
    let mut round = Round::default();
    let mut stopped = false;
    loop {
        let reads = round.next_reads(&taps, budget.round_packets);
        let mut reads: Vec<_> = taps.iter_mut().zip(reads).filter(|(_, packets)| *packets > 0).collect();
        reads.sort_by_key(|(_, packets)| std::cmp::Reverse(*packets));
        let blocks = round.packets.iter().flat_map(|(_, pieces)| pieces);
        let analyses = shards.chunks_mut(shards_per_lane).zip(&mut *lanes);
        let tasks = Mutex::new(
            (reads.into_iter().map(|(tap, packets)| Task::Read { tap, packets, prepares }))
                .chain(blocks.filter(|_| !prepares).map(|piece| Task::Prepare(&piece.block)))
                .chain(analyses.map(|(shards, lane)| Task::Analyse(shards, lane))),
        );
        pool.broadcast(|thread| {
            let scratch = &mut *scratches[thread.index()].lock().unwrap();
            std::iter::from_fn(|| tasks.lock().unwrap().next())
                .for_each(|task| task.run(&round, scratch, &tally));
        });
        drop(tasks);

        let mut tally = tally.lock().unwrap();
        if let Some(error) = tally.error.take() {
            return Err(error);
        }
        let mut books = ParseCounters::default();
        taps.iter().for_each(|tap| books.merge(tap.inlet.books()));
        if round.is_last {
            taps.iter().for_each(|tap| tap.warn_of_early_end(round.horizon_us));
            return Ok(Outcome {
                faults: taps.iter_mut().flat_map(|tap| tap.inlet.faults.drain(..)).collect(),
                taps: taps.iter().map(|tap| (tap.name.clone(), tap.inlet.books().clone())).collect(),
                books,
                records: tally.records,
                evicted: shards.iter().map(Shard::evicted).sum(),
                stopped,
            });
        }
        progress(Progress { frames: books.read(), records: tally.records, horizon_us: round.horizon_us });
        if stop.load(Ordering::Relaxed) {
            stopped = true;
            taps.iter_mut().for_each(Tap::abandon);
        }
        round = Round::cut(&mut taps);
    }
}

impl<L: Lane> Task<'_, L> {
    fn run(self, round: &Round, scratch: &mut PacketScratch, tally: &Mutex<Tally>) {
        match self {
            Task::Read { tap, packets, prepares } => tap.read(packets, prepares),
            Task::Prepare(block) => block.prepare(),
            Task::Analyse(shards, lane) => {
                let mut records = 0;
                for shard in shards {
                    shard.run(round, scratch, &mut |record| {
                        records += 1;
                        lane.push(record);
                    });
                }
                let error = lane.end_round().err();
                let mut tally = tally.lock().unwrap();
                tally.records += records;
                tally.error = tally.error.take().or(error);
            }
        }
    }
}
