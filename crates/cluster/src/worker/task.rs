//! One piece of the workers' work. A task owns all that it needs, so any thread can run it.

use std::sync::Arc;

use crosstap_conntrack::{Answer, Schedule, TrackerScratch};
use crosstap_export::{ExportChunk, Labels};
use crosstap_protocol::ids::{CommitId, Content, ObjectId, ShardId};
use crosstap_timing::CaptureTime;

use super::envelope::EnvelopeHeader;
use super::output::ThreadOutput;
use super::shard::LoadedShard;
use super::tables::{Change, Extent, Loan, ShardTables, Step};
use super::{ShardCut, ShardPanic, ShardState, StepOutline, WorkCounters};
use crate::object::Object;

/// A commit waits for the peer that gets most of it. At full load, each gets about this much of its deltas.
const RECORD_FILE_BYTES: usize = 10_000_000;

#[must_use = "its shard or its commit waits for it"]
pub struct Task {
    pub(super) boot_nonce: u64,
    pub(super) schedule: Arc<Schedule>,
    pub(super) work: Work,
}

pub(super) enum Work {
    Load {
        state: ShardState,
        hash_key: [u8; 16],
    },
    Track {
        loan: Loan,
        change: Change,
        output: Box<ThreadOutput>,
        labels: Arc<Labels>,
    },
    Delta {
        loan: Loan,
        commit: CommitId,
        position: CaptureTime,
        envelope: EnvelopeHeader,
        extent: Extent,
    },
    Encode(Box<ThreadOutput>),
    Seal {
        commit: CommitId,
        name: String,
        chunks: Vec<ExportChunk>,
    },
    /// Freeing large tables takes too long to do under the lock.
    Free(Vec<LoadedShard>),
}

/// What a task leaves for [`Workers::finish`](super::Workers::finish).
#[must_use = "its shard or its commit waits for it"]
pub struct Finished {
    pub(super) boot_nonce: u64,
    pub(super) result: Result<Product, ShardPanic>,
}

pub(super) enum Product {
    /// The state has no deltas any more.
    Loaded {
        state: ShardState,
        result: Result<(Box<ShardTables>, EnvelopeHeader), String>,
    },
    Tracked(TrackingResult),
    Delta {
        loan: Loan,
        cut: ShardCut,
    },
    Encoded(ExportChunk, WorkCounters),
    Sealed(Vec<(String, Object)>),
    Freed,
}

pub(super) struct TrackingResult {
    pub loan: Loan,
    /// A step has no slices any more.
    pub change: Change,
    pub has_changed: bool,
    pub answers: Vec<Answer>,
    pub packets: u64,
    pub records: u64,
    pub output: Box<ThreadOutput>,
    /// By how much the output has grown.
    pub output_bytes: isize,
}

impl Task {
    /// The step that this analyses. The driver tells the node if `run` takes long.
    pub fn outline(&self) -> Option<StepOutline> {
        let (shard, step) = self.step()?;
        let slices = step.late.iter().flat_map(|(_, slices)| slices).chain(&step.slices);
        let slices = slices.map(|(_, slice)| slice.bytes.clone()).collect();
        Some(StepOutline { shard, start: step.start, packets: step.packets(), slices })
    }

    /// The shard and its position, if this takes late slices.
    pub fn late_step(&self) -> Option<(ShardId, CaptureTime)> {
        self.step().filter(|(_, step)| !step.late.is_empty()).map(|(shard, step)| (shard, step.from))
    }

    fn step(&self) -> Option<(ShardId, &Step)> {
        match &self.work {
            Work::Track { loan, change: Change::Step { step, .. }, .. } => Some((loan.shard, step)),
            _ => None,
        }
    }

    /// `scratch` is the thread's own.
    pub fn run(self, scratch: &mut TrackerScratch) -> Finished {
        self.run_observed(scratch, |_, _| {})
    }

    /// As [`run`](Self::run), and tells `observe` the shard and the step whenever a tracker has taken in slices.
    ///
    /// A panic in one shard's work is contained, and all that it may have left half done is dropped.
    pub fn run_observed(
        self,
        scratch: &mut TrackerScratch,
        observe: impl FnOnce(ShardId, CaptureTime),
    ) -> Finished {
        let Task { boot_nonce, schedule, work } = self;
        let result = match work {
            Work::Load { mut state, hash_key } => {
                let result =
                    contain(state.shard, CaptureTime::ZERO, || ShardTables::load(&state, schedule, hash_key));
                state.deltas = Vec::new();
                result.map(|result| Product::Loaded { state, result })
            }
            Work::Track { mut loan, mut change, mut output, labels } => {
                let records_before = output.counters.totals.records;
                let before_bytes = output.bytes();
                let result = crosstap_host::panic::contain(|| {
                    output.catch_up(&labels, &schedule);
                    let has_changed = loan.catch_up(&schedule).change(&change, scratch, &mut output);
                    match &change {
                        Change::Step { step, .. } if step.packets() > 0 => observe(loan.shard, step.start),
                        _ => {}
                    }
                    let questions =
                        if let Change::Step { questions, .. } = &change { &questions[..] } else { &[] };
                    (has_changed, loan.tables.tracker.answer(questions))
                });
                let (step_start, packets, slices) = match &mut change {
                    Change::Step { step, .. } => {
                        let packets = step.packets();
                        step.late = Vec::new();
                        (step.start, packets, std::mem::take(&mut step.slices))
                    }
                    _ => Default::default(),
                };
                match result {
                    Ok((has_changed, answers)) => {
                        let output_bytes = output.bytes() as isize - before_bytes as isize;
                        Ok(Product::Tracked(TrackingResult {
                            loan,
                            change,
                            has_changed,
                            answers,
                            packets,
                            records: output.counters.totals.records - records_before,
                            output,
                            output_bytes,
                        }))
                    }
                    Err(reason) => {
                        *scratch = TrackerScratch::default();
                        Err(ShardPanic { shard: loan.shard, reason, step_start, slices })
                    }
                }
            }
            Work::Delta { mut loan, commit, position, envelope, extent } => {
                let shard = loan.shard;
                let delta =
                    contain(shard, position, || loan.catch_up(&schedule).take_delta(&envelope, extent));
                delta.map(|(bytes, is_whole)| {
                    let cut = ShardCut {
                        shard,
                        position,
                        open_connections: loan.tables.sizes().open_connections(),
                        delta: Object::new(ObjectId { commit, content: Content::Delta(shard) }, bytes),
                        is_whole,
                        ack_states: envelope.ack_states,
                    };
                    Product::Delta { loan, cut }
                })
            }
            Work::Encode(output) => {
                let (chunk, counters) = output.encode();
                Ok(Product::Encoded(chunk, counters))
            }
            Work::Seal { commit, name, chunks } => Ok(seal(commit, &name, chunks)),
            Work::Free(shards) => {
                drop(shards);
                Ok(Product::Freed)
            }
        };
        Finished { boot_nonce, result }
    }
}

impl Finished {
    /// The packets that the task has analysed, and the bytes of delta that it has written. A simulated processor
    /// takes its time by them.
    pub fn effort(&self) -> (u64, usize) {
        match &self.result {
            Ok(Product::Tracked(tracked)) => (tracked.packets, 0),
            Ok(Product::Delta { cut, .. }) => (0, cut.delta.bytes.len()),
            _ => (0, 0),
        }
    }
}

fn contain<T>(shard: ShardId, step_start: CaptureTime, work: impl FnOnce() -> T) -> Result<T, ShardPanic> {
    crosstap_host::panic::contain(work).map_err(|reason| ShardPanic {
        shard,
        reason,
        step_start,
        slices: Vec::new(),
    })
}

fn seal(commit: CommitId, name: &str, chunks: Vec<ExportChunk>) -> Product {
    let files = crosstap_export::seal_in_parts(name, chunks, RECORD_FILE_BYTES).into_iter().zip(0..).map(
        |(file, index)| {
            (file.path, Object::new(ObjectId { commit, content: Content::File(index) }, file.bytes))
        },
    );
    Product::Sealed(files.collect())
}
