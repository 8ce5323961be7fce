//! The work on a node's shards, which any of its worker threads may do.
//!
//! [`Workers`] knows what there is to do. The threads share it under one lock, which they hold only to take a task and
//! to hand its result in. A task borrows at most one shard's tables, so one slow thread holds up one shard at most.
//!
//! This file takes the node's jobs. `scheduling.rs` chooses each next task, and takes its result.

mod awaited;
mod clock_doubts;
mod counters;
mod coverage;
mod cut;
mod dates;
mod envelope;
mod inspect;
mod io;
mod output;
mod ownership;
mod scheduling;
mod shard;
mod spans;
mod table_budget;
mod tables;
mod task;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub use awaited::Awaited;
pub use counters::WorkCounters;
pub use coverage::{AckState, Leave, debts};
pub use crosstap_conntrack::TrackerScratch;
use crosstap_conntrack::{CaptureSpans, LostDirections, Schedule};
use crosstap_export::Labels;
use crosstap_protocol::ids::{CommitId, ShardId};
use crosstap_protocol::messages::Load;
use crosstap_protocol::tier::Tiers;
use crosstap_timing::CaptureTime;
use cut::{Cutting, Gathered};
pub use dates::Dates;
pub use inspect::{Inspection, Inspector, NextPart, Scan, Scanned};
pub use io::{
    Cut, Done, Effort, Job, ShardCut, ShardPanic, ShardState, StepOutline, WorkerEvent, WorkerProgress,
};
pub use ownership::is_sharded_under;
use shard::LoadedShard;
use table_budget::TableBudget;
use task::Work;
pub use task::{Finished, Task};

use crate::settings::{Layout, Tuning};
use crate::state::{ClusterState, Tap};

/// Each minute of capture time in a commit makes files of its own, which one Raft entry has to name.
const MINUTES_PER_CUT: usize = 256;

/// So many records are committed at once, without waiting for the other shards. It is more than a node closes in a batch
/// at full load. When the feeds' end closes many times that, several files then travel side by side, each to another disk.
const RECORDS_PER_CUT: u64 = 1_000_000;

/// At most one shard in this many is stored whole in a commit, so that commits stay small.
const WHOLE_ONE_IN: usize = 24;

/// The driver passes jobs in order to `handle`. Each thread calls `next_task`, runs the task, and passes its result to
/// `finish`. After any of these calls, everything from `poll` goes to the node, in order.
pub struct Workers {
    layout: Layout,
    threads: usize,
    schedule: Arc<Schedule>,
    hash_key: [u8; 16],
    /// Analysis pauses when changes and records that wait for a cut take this much.
    output_budget_bytes: usize,
    records_per_cut: u64,
    /// For the late slices that wait for their shards' next steps.
    late_room_bytes: u64,
    /// Oversized shards evict before any more are loaded, since a node that takes shards over has no other room for them.
    tables: TableBudget,
    boot_nonce: u64,
    taps: Arc<Vec<Tap>>,
    /// Follows from `taps`.
    spans: CaptureSpans,
    lost_directions: LostDirections,
    clock_doubts: clock_doubts::ClockDoubts,
    labels: Arc<Labels>,
    shards: BTreeMap<ShardId, LoadedShard>,
    tiers: Tiers,
    /// Shards that can take a step, by position, so that the oldest goes first.
    ready: BTreeSet<(CaptureTime, ShardId)>,
    /// Shards that are taking one, by the position that they had.
    stepping: BTreeSet<(CaptureTime, ShardId)>,
    loads: VecDeque<ShardState>,
    /// Work that needs no shard.
    chores: VecDeque<Work>,
    leaves: Arc<[Leave]>,
    /// The minutes to which shards have moved for the next commit.
    minutes: BTreeSet<u64>,
    /// For the next commit.
    gathered: Gathered,
    cutting: Option<Cutting>,
    /// The sum of the shards' estimates.
    delta_bytes: usize,
    /// As last reported.
    progress: WorkerProgress,
    packets: u64,
    effort: Effort,
    /// Whether a panic has spoilt the work since the last cut.
    has_failed: bool,
    done: VecDeque<Done>,
}

impl Workers {
    pub fn new(cluster: &ClusterState, hash_key: [u8; 16], tuning: &Tuning) -> Workers {
        Workers {
            layout: cluster.layout,
            threads: tuning.workers,
            schedule: Arc::new(cluster.settings.schedule.clone()),
            hash_key,
            output_budget_bytes: tuning.commit_bytes() as usize,
            records_per_cut: RECORDS_PER_CUT,
            late_room_bytes: tuning.late_bytes(),
            tables: TableBudget::new(usize::MAX, tuning.workers, []),
            boot_nonce: 0,
            taps: Arc::default(),
            spans: CaptureSpans::default(),
            clock_doubts: Default::default(),
            lost_directions: LostDirections::new(cluster.directions.clone()),
            labels: Arc::default(),
            shards: BTreeMap::new(),
            tiers: cluster.tiers(),
            ready: BTreeSet::new(),
            stepping: BTreeSet::new(),
            loads: VecDeque::new(),
            chores: VecDeque::new(),
            leaves: Arc::default(),
            minutes: BTreeSet::new(),
            gathered: Gathered::default(),
            cutting: None,
            delta_bytes: 0,
            progress: WorkerProgress::default(),
            packets: 0,
            effort: Effort::default(),
            has_failed: false,
            done: VecDeque::new(),
        }
    }

    pub fn handle(&mut self, job: Job) {
        match job {
            Job::Reset { boot_nonce } => self.reset(boot_nonce),
            Job::Taps { taps, labels } => self.set_taps(taps, labels),
            Job::Schedule(schedule) => self.set_schedule(schedule),
            Job::Tiers(tiers) => self.set_tiers(tiers),
            Job::Directions(verdicts) => self.lost_directions.verdicts = verdicts,
            Job::Budget { shard_bytes } => {
                let sizes = self.shards.iter().map(|(&id, shard)| (id, shard.sizes.table_bytes));
                self.tables = TableBudget::new(shard_bytes, self.threads, sizes);
            }
            Job::Leaves(leaves) => {
                // Deferred shards are paid last, and so say nothing of the others.
                let prompt =
                    || self.shards.range(..self.tiers.first_deferred).map(|(_, shard)| &shard.coverage);
                let owes = |tap| prompt().any(|coverage| coverage.is_owed_by(&self.taps, tap));
                let debtors: Arc<[bool]> = (0..leaves.len().min(self.taps.len())).map(owes).collect();
                for shard in self.shards.values_mut() {
                    (shard.coverage.leaves, shard.coverage.debtors) = (leaves.clone(), debtors.clone());
                }
                self.leaves = leaves;
                self.find_ready();
            }
            Job::LoadShard(state) => self.loads.push_back(state),
            Job::Data { tap, incarnation, data } => {
                let mut is_late = false;
                self.clock_doubts.handle_data(tap, &data);
                for part in data.parts {
                    let id = part.shard;
                    let Some(shard) = self.shards.get_mut(&id) else { continue };
                    for lost in &part.gaps.lost_directions {
                        self.lost_directions.handle_loss(tap, lost);
                    }
                    is_late |= data.step_start < shard.position;
                    shard.receive(&self.taps, tap, incarnation, data.step_start, part);
                    shard.coverage.forget_refusals(tap, incarnation, data.settled);
                    if shard.is_ready(&self.taps) {
                        self.ready.insert((shard.position, id));
                    } else if !self.leaves.is_empty() {
                        // A tap that has paid is waited for again.
                        self.ready.remove(&(shard.position, id));
                    }
                }
                if is_late {
                    self.review_late_room();
                }
            }
            Job::Cut { commit, release, long_chains, dates } => {
                self.begin_cut(commit, release, long_chains, dates)
            }
            Job::Seal { commit, name, chunks } => self.chores.push_front(Work::Seal { commit, name, chunks }),
        }
    }

    /// The shards whose connections the end of all feeds has closed, each with its position.
    pub fn ended_shards(&self) -> impl Iterator<Item = (ShardId, CaptureTime)> {
        self.shards.iter().filter(|(_, shard)| shard.ended).map(|(&id, shard)| (id, shard.position))
    }

    pub fn poll(&mut self) -> Option<Done> {
        self.done.pop_front()
    }

    /// Tasks that are running are known by their old nonce, and their results are dropped.
    fn reset(&mut self, boot_nonce: u64) {
        self.chores.retain(|chore| matches!(chore, Work::Free(_)));
        self.chores.push_back(Work::Free(std::mem::take(&mut self.shards).into_values().collect()));
        self.tables.clear();
        self.clock_doubts = Default::default();
        self.lost_directions.reset();
        (self.ready, self.stepping, self.loads) = Default::default();
        (self.minutes, self.gathered, self.cutting, self.delta_bytes) = Default::default();
        (self.boot_nonce, self.has_failed) = (boot_nonce, false);
        self.progress = self.progress_without_shards();
    }

    fn set_schedule(&mut self, schedule: Schedule) {
        let Some(from) = schedule.departs_from(&self.schedule) else { return };
        self.schedule = Arc::new(schedule);
        if self.shards.values().any(|shard| shard.position > from) {
            self.emit(WorkerEvent::Overtaken);
        }
    }

    fn set_tiers(&mut self, tiers: Tiers) {
        if std::mem::replace(&mut self.tiers, tiers) != tiers {
            self.report_progress();
        }
    }

    fn set_taps(&mut self, taps: Arc<Vec<Tap>>, labels: Arc<Labels>) {
        let is_new = |&id: &usize| {
            self.taps.get(id).is_none_or(|known| known.declared_version != taps[id].declared_version)
        };
        let new: Vec<_> = (0..taps.len()).filter(is_new).collect();
        let goes_on = !new.is_empty() || taps.iter().any(|tap| tap.until.is_none());
        self.spans = spans::of_present_run(&taps);
        (self.taps, self.labels) = (taps, labels);
        for shard in self.shards.values_mut() {
            shard.coverage.grow(self.taps.len(), shard.position);
            shard.ended &= !goes_on;
            // Its agent may exit now, and would be given up on while the cluster state has it owe time.
            let has_ended =
                |(tap, from)| self.taps[usize::from(tap)].until.is_some_and(|until| until <= from);
            shard.is_pressed |= shard.coverage.debts().any(has_ended);
        }
        self.find_ready();
        // What an earlier feed has covered would be refused to the new one, and leave no gap.
        let is_overtaken =
            |&id: &usize| self.shards.values().any(|shard| shard.coverage.received(id) > self.taps[id].from);
        if new.iter().any(is_overtaken) {
            self.emit(WorkerEvent::Overtaken);
        }
    }

    fn late_bytes(&self) -> u64 {
        self.shards.values().map(LoadedShard::late_bytes).sum()
    }

    /// Once late slices have filled their room, the taps send no more, and all shards take them at once. A message's memory is
    /// freed only with its last slice.
    fn review_late_room(&mut self) {
        let is_full = self.late_bytes() > self.late_room_bytes;
        if is_full {
            self.shards.values_mut().for_each(|shard| shard.is_pressed |= shard.late_bytes() > 0);
            self.find_ready();
        }
        if is_full != self.progress.awaited.has_enough_late {
            self.report_progress();
        }
    }

    fn find_ready(&mut self) {
        let shards = self.shards.iter_mut();
        self.ready = shards
            .filter_map(|(&id, shard)| shard.is_ready(&self.taps).then_some((shard.position, id)))
            .collect();
    }

    fn begin_cut(
        &mut self,
        commit: CommitId,
        release: Vec<ShardId>,
        mut long_chains: Vec<ShardId>,
        dates: Dates,
    ) {
        assert!(self.cutting.is_none(), "one commit is cut at a time");
        long_chains.retain(|id| self.shards.get(id).is_some_and(|shard| shard.changed || shard.is_lent()));
        long_chains.truncate(self.shards.len().div_ceil(WHOLE_ONE_IN));
        let counters = WorkCounters::new(self.layout.step, &self.schedule);
        self.cutting = Some(Cutting {
            commit,
            dates,
            uncut: self.shards.keys().copied().collect(),
            release: release.into_iter().collect(),
            whole: long_chains.into_iter().collect(),
            gathered: std::mem::take(&mut self.gathered),
            encoding: 0,
            cut: Cut { shards: Vec::new(), chunks: Vec::new(), counters },
        });
        self.minutes.clear();
        self.end_cut_if_complete();
    }

    /// After a panic the other shards go on only to find further panics, since some of their records have been dropped.
    fn end_cut_if_complete(&mut self) {
        if let Some(cutting) = self.cutting.take_if(|cutting| cutting.is_complete())
            && !self.has_failed
        {
            self.emit(WorkerEvent::Cut(Box::new(cutting.cut)));
            self.report_progress();
        }
    }

    /// Whether analysis must wait for a cut, because its output has used up the budget. That never holds with nothing to
    /// commit, since no cut would come. However small the budget, each thread may add to a commit once.
    fn is_full(&self) -> bool {
        let bytes = self.delta_bytes + self.gathered.bytes;
        self.minutes.len() >= MINUTES_PER_CUT
            || match &self.cutting {
                Some(cutting) => bytes + cutting.gathered.bytes >= self.output_budget_bytes,
                None => {
                    bytes >= self.output_budget_bytes
                        && self.gathered.tasks >= self.threads
                        && self.shards.values().any(|shard| shard.changed)
                }
            }
    }

    fn emit(&mut self, event: WorkerEvent) {
        self.done.push_back(Done { boot_nonce: self.boot_nonce, event });
    }

    fn progress_without_shards(&self) -> WorkerProgress {
        WorkerProgress {
            load: Load { packets: self.packets, ..Load::default() },
            effort: self.effort,
            awaited: Awaited::new(self.tiers),
            ..WorkerProgress::default()
        }
    }

    fn report_progress(&mut self) {
        self.progress = self.progress_without_shards();
        self.shards.values().for_each(|shard| shard.add_to(&mut self.progress));
        self.progress.awaited.has_enough_late = self.late_bytes() > self.late_room_bytes;
        let is_large = self.gathered.records >= self.records_per_cut;
        let has_ended = self.stepping.is_empty() && self.shards.values().all(|shard| shard.ended);
        self.progress.urgent = self.progress.changed && (self.is_full() || is_large || has_ended);
        self.emit(WorkerEvent::Progress(self.progress));
    }
}
