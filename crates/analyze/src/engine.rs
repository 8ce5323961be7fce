//! Runs rounds on a pool of threads: each is analysed while the next is read.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use anyhow::Context;
use crosstap_conntrack::{LostDirections, TrackerOutput};
use crosstap_feed::ParseCounters;
use crosstap_packet::TapId;
use crosstap_record::{PartialReason, RecordBatch};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::block::SHARDS;
use crate::budget::Budget;
use crate::queue::ReadQuota;
use crate::round::{Round, RoundSizer};
use crate::shard::{ShardTracker, ThreadScratch};
use crate::steps::Steps;
use crate::{Analysis, AnalysisProgress, AnalysisResult, TapInput};

/// Called on a writer after each round. It also reports an error that the writer has met.
pub type EndRound<W> = fn(&mut W) -> anyhow::Result<()>;

enum RoundTask<'a, W> {
    Read(&'a mut TapInput, ReadQuota),
    Analyse(&'a mut [ShardTracker], &'a mut W),
}

/// How many records the writers have taken, and the first error that one met.
#[derive(Default)]
struct Written {
    records: u64,
    unwatched: u64,
    error: Option<anyhow::Error>,
}

impl TrackerOutput for Written {
    fn write(&mut self, batch: &RecordBatch) {
        self.records += batch.len() as u64;
        self.unwatched +=
            batch.closings().filter(|row| row.partial_reasons.contains(PartialReason::Unwatched)).count()
                as u64;
    }
}

/// Each of the `writers` takes the records of some consecutive shards, so their number must divide [`SHARDS`]. Within a
/// round they are started in order, so one may wait for an earlier one without deadlock.
pub fn run<W: TrackerOutput + Send>(
    analysis: Analysis,
    budget: &Budget,
    writers: &mut [W],
    end_round: EndRound<W>,
) -> anyhow::Result<AnalysisResult> {
    let Analysis { mut taps, settings, schedule, mut progress, stop } = analysis;
    let pool = rayon_core::ThreadPoolBuilder::new().num_threads(budget.threads).build();
    let pool = pool.with_context(|| format!("cannot start --threads {}", budget.threads))?;
    let scratches: Vec<Mutex<ThreadScratch>> =
        (0..pool.current_num_threads()).map(|_| Mutex::default()).collect();
    let mut shards: Vec<_> = (0..SHARDS)
        .map(|index| ShardTracker::new(index, schedule.clone(), budget.table_bytes / SHARDS))
        .collect();
    let shards_per_writer = SHARDS / writers.len();
    let (steps, mut pace) = (Steps::new(schedule), RoundSizer::new(budget.held_bytes));
    taps.iter_mut().for_each(|tap| tap.inlet.queue().steps = Some(steps.clone()));
    let written = Mutex::new(Written::default());
    let mut round = Round::default();
    let (mut stopped, mut lost_directions) = (false, LostDirections::default());
    let (mut gaps, mut one_sided, mut start) = (Vec::new(), Vec::new(), CaptureTime::MAX);
    loop {
        start = round.steps.first().map_or(start, |step| step.span.start.min(start));
        let connections = shards.iter().map(|shard| shard.stats().established).sum();
        let quotas = pace.quotas(&round, connections, &mut taps);
        let mut reads =
            Vec::from_iter(taps.iter_mut().zip(quotas).filter(|(tap, _)| tap.watermark().is_some()));
        reads.sort_by_key(|(_, quota)| std::cmp::Reverse(quota.most_bytes));
        let analyses = shards.chunks_mut(shards_per_writer).zip(&mut *writers);
        let reads = reads.into_iter().map(|(tap, quota)| RoundTask::Read(tap, quota));
        let analyses = analyses.map(|(shards, writer)| RoundTask::Analyse(shards, writer));
        let run = |tasks: &mut (dyn Iterator<Item = RoundTask<W>> + Send), round: &Round| {
            let tasks = Mutex::new(tasks);
            pool.broadcast(|thread| {
                let scratch = &mut *scratches[thread.index()].lock().unwrap();
                std::iter::from_fn(|| tasks.lock().unwrap().next())
                    .for_each(|task| task.run(round, scratch, end_round, &written));
            });
        };
        if budget.threads == 1 {
            // The round is still in the cache, and so is its memory when the next one takes it.
            run(&mut { analyses }, &round);
            round.steps.clear();
            run(&mut { reads }, &round);
        } else {
            run(&mut reads.chain(analyses), &round);
        }

        let mut written = written.lock().unwrap();
        if let Some(error) = written.error.take() {
            return Err(error);
        }
        let mut counters = ParseCounters::default();
        taps.iter().for_each(|tap| counters.merge(tap.inlet.counters()));
        gaps.append(&mut round.gaps);
        one_sided.append(&mut round.lost_directions);
        if round.is_last {
            for id in BTreeSet::from_iter(one_sided.iter().map(|&(id, _)| usize::from(id))) {
                let name = &taps[id].name;
                tracing::warn!(
                    "tap {name} lost a direction that no other tap shows, so records of that time are `unwatched`"
                );
            }
            gaps.append(&mut one_sided);
            gaps.retain_mut(|(_, gap)| {
                *gap = gap.start.max(start)..gap.end.min(round.horizon);
                !gap.is_empty()
            });
            return Ok(AnalysisResult {
                undeclared_nats: Vec::new(),
                faults: taps.iter_mut().flat_map(|tap| tap.inlet.faults.drain(..)).collect(),
                taps: taps.iter().map(|tap| (tap.name.clone(), tap.inlet.counters().clone())).collect(),
                counters,
                records: written.records,
                unwatched: written.unwatched,
                evicted: shards.iter().map(|shard| shard.stats().evicted).sum(),
                evicted_dormant: shards.iter().map(|shard| shard.stats().evicted_dormant).sum(),
                gaps,
                stopped,
            });
        }
        progress(AnalysisProgress {
            frames: counters.read(),
            records: written.records,
            horizon: round.horizon,
        });
        if stop.load(Ordering::Relaxed) {
            stopped = true;
            taps.iter_mut().for_each(TapInput::abandon);
        }
        shards.iter_mut().for_each(|shard| shard.answer(&mut lost_directions, round.horizon));
        for count in lost_directions.take_counts() {
            Arc::make_mut(&mut lost_directions.verdicts).handle_count(0, &count, SHARDS);
        }
        let are_empty =
            shards.iter().map(ShardTracker::stats).all(|own| own.half_open + own.established == 0);
        round = Round::cut(&mut taps, &steps, &mut lost_directions, (round.horizon, are_empty));
        if round.is_last {
            mark_loss_after_last_packet(&mut round, &gaps, &taps, settings.rules.idle_timeout);
        }
    }
}

/// The run ends with its last packet, but connections that are open then may have had more in a loss just after it.
/// The endless gap of a tap that merely ends is no such loss.
fn mark_loss_after_last_packet(
    last: &mut Round,
    earlier: &[(TapId, Range<CaptureTime>)],
    taps: &[TapInput],
    idle: Micros,
) {
    let is_loss = |(id, gap): &&(TapId, Range<CaptureTime>)| {
        gap.start.checked_since(last.horizon).is_some_and(|after| after < idle)
            && (gap.end < CaptureTime::MAX || !taps[usize::from(*id)].inlet.faults.is_empty())
    };
    let lossy = BTreeSet::from_iter(earlier.iter().chain(&last.gaps).filter(is_loss).map(|&(id, _)| id));
    last.gaps
        .extend(lossy.into_iter().map(|id| (id, last.horizon.saturating_sub(MICROSECOND)..CaptureTime::MAX)));
}

impl<W: TrackerOutput> RoundTask<'_, W> {
    fn run(
        self,
        round: &Round,
        scratch: &mut ThreadScratch,
        end_round: EndRound<W>,
        written: &Mutex<Written>,
    ) {
        match self {
            RoundTask::Read(tap, quota) => tap.read(quota),
            RoundTask::Analyse(shards, writer) => {
                let mut own = Written::default();
                shards.iter_mut().for_each(|shard| shard.run(round, scratch, &mut (&mut own, &mut *writer)));
                let error = end_round(writer).err();
                let mut written = written.lock().unwrap();
                written.records += own.records;
                written.unwatched += own.unwatched;
                written.error = written.error.take().or(error);
            }
        }
    }
}
