//! A worker: some of a node's shards, owned outright by one thread.

mod counters;
mod coverage;
mod inspect;
mod io;
mod ownership;
mod ration;
mod shard;
mod spans;
mod table_budget;
#[cfg(test)]
mod tests;
mod wait;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub use counters::WorkCounters;
pub use coverage::AckState;
use crosstap_conntrack::{CaptureSpans, Schedule, Scratch};
use crosstap_export::layout::minute_of;
use crosstap_export::{Exporter, Labels};

pub use inspect::{Inspector, Scan, Scanned};
pub use io::{Cut, Done, Failure, Job, LargeStep, Outcome, Progress, ShardCut, ShardState};
pub use ownership::is_sharded_under;
pub use ration::Ration;
use shard::Shard;
use table_budget::TableBudget;
pub use wait::{Dates, Wait, WaitReport};

use crate::object::Object;
use crate::settings::Layout;
use crate::state::{ClusterState, Tap};
use crosstap_protocol::ids::{CommitId, Content, ObjectId, ShardId};
use crosstap_protocol::messages::Load;

/// The memory that an exporter allocates for its first few records. It is left out of the output budget,
/// because a small budget would otherwise be full after every step.
const EXPORTER_FIXED_BYTES: usize = 64 << 10;

/// Each minute of capture time in a commit makes files of its own, which one Raft entry has to name.
const MINUTES_PER_CUT: usize = 256;

/// At most one shard in this many is stored whole in a commit, so that commits stay small.
const WHOLE_ONE_IN: usize = 24;

/// The driver passes jobs in order to `handle`, calls `work` whenever no job waits, and passes
/// everything from `poll` to the node, in order.
pub struct Worker {
    layout: Layout,
    schedule: Schedule,
    hash_key: [u8; 16],
    /// Analysis pauses when changes and records that wait for a cut take this much.
    output_budget_bytes: usize,
    /// Oversized shards evict before any more are loaded, since a node that takes shards over has no other room for them.
    tables: TableBudget,
    boot_nonce: u64,
    taps: Arc<Vec<Tap>>,
    /// Follows from `taps`.
    spans: CaptureSpans,
    labels: Arc<Labels>,
    shards: BTreeMap<ShardId, Box<Shard>>,
    /// Shards that can work, by position, so that the oldest goes first.
    ready: BTreeSet<(u64, ShardId)>,
    loads: VecDeque<ShardState>,
    wait_report: WaitReport,
    /// Shards that have yet to act on that report.
    unreviewed: Vec<ShardId>,
    /// Whether the work since the last cut includes what was due.
    has_due: bool,
    ration: Option<Ration>,
    /// The earliest position from which a shard has moved since the last cut.
    moved_from_us: Option<u64>,
    /// The minutes to which shards have moved since the last cut.
    minutes: BTreeSet<u64>,
    /// As last reported.
    progress: Progress,
    scratch: Scratch,
    exporter: Exporter,
    counters: WorkCounters,
    delta_bytes: usize,
    /// Packets analysed before the last cut.
    packets: u64,
    /// Whether a panic has spoilt the work since the last cut.
    has_failed: bool,
    done: VecDeque<Done>,
}

impl Worker {
    pub fn new(cluster: &ClusterState, hash_key: [u8; 16], output_budget_bytes: usize) -> Worker {
        let labels = Arc::new(Labels::new(Vec::new(), Default::default()));
        Worker {
            layout: cluster.layout,
            schedule: cluster.settings.schedule.clone(),
            hash_key,
            output_budget_bytes,
            tables: TableBudget::new(usize::MAX, []),
            boot_nonce: 0,
            taps: Arc::default(),
            spans: CaptureSpans::default(),
            exporter: Exporter::new(labels.clone()),
            labels,
            shards: BTreeMap::new(),
            ready: BTreeSet::new(),
            loads: VecDeque::new(),
            wait_report: WaitReport::default(),
            unreviewed: Vec::new(),
            has_due: false,
            ration: None,
            moved_from_us: None,
            minutes: BTreeSet::new(),
            progress: Progress::default(),
            scratch: Scratch::default(),
            counters: WorkCounters::new(cluster.layout.step_us, &cluster.settings.schedule),
            delta_bytes: 0,
            packets: 0,
            has_failed: false,
            done: VecDeque::new(),
        }
    }

    pub fn handle(&mut self, job: Job) {
        match job {
            Job::Reset { boot_nonce } => {
                self.shards.clear();
                self.ready.clear();
                self.tables.clear();
                self.loads.clear();
                self.unreviewed.clear();
                self.discard_output();
                self.progress = Progress::default();
                (self.boot_nonce, self.has_failed, self.ration) = (boot_nonce, false, None);
            }
            Job::Taps { taps, labels } => self.set_taps(taps, labels),
            Job::Schedule(schedule) => self.set_schedule(schedule),
            Job::Budget { shard_bytes } => {
                let sizes = self.shards.iter().map(|(&id, shard)| (id, shard.tracker.memory_bytes()));
                self.tables = TableBudget::new(shard_bytes, sizes);
            }
            Job::Wait(report) => {
                // Those that the last report did not reach are popped first.
                let (mut shards, left) = (self.shard_ids(|_| true), BTreeSet::from_iter(&self.unreviewed));
                shards.retain(|id| !left.contains(id));
                self.unreviewed.splice(..0, shards);
                self.wait_report = report;
            }
            Job::LoadShard(state) => self.loads.push_back(state),
            Job::Data { tap, incarnation, data } => {
                for part in data.parts {
                    let id = part.shard;
                    let Some(shard) = self.shards.get_mut(&id) else { continue };
                    shard.receive(&self.taps, tap, incarnation, data.step_start_us, part);
                    shard.coverage.forget_refusals(tap, incarnation, data.settled_us);
                    if shard.is_ready(&self.taps) {
                        self.ready.insert((shard.position_us, id));
                    }
                }
            }
            Job::Cut { commit, release, long_chains, dates, ration } => {
                (self.ration, self.moved_from_us) = (ration, None);
                self.shards.values_mut().for_each(|shard| shard.dates.clone_from(&dates));
                self.cut(commit, &release, long_chains)
            }
            Job::Seal { commit, name, chunks } => {
                let files = crosstap_export::seal(&name, chunks).into_iter().zip(0..).map(|(file, index)| {
                    (file.path, Object::new(ObjectId { commit, content: Content::File(index) }, file.bytes))
                });
                self.emit(Outcome::Sealed(files.collect()));
            }
        }
    }

    /// Loads one shard, shrinks one, exports what is due in one, or moves one on by a step. Returns false if there was nothing to do.
    pub fn work(&mut self) -> bool {
        self.work_observed(|_, _| {})
    }

    /// As [`work`](Self::work), and tells `observe` the shard and the step whenever a tracker has taken in slices.
    pub fn work_observed(&mut self, observe: impl FnOnce(ShardId, u64)) -> bool {
        if let Some(state) = self.loads.pop_front_if(|_| self.tables.oversized().is_none()) {
            if let Some(ack_states) = self.contain(state.shard, |worker| worker.load(&state)) {
                self.report_loaded(state.shard);
                let loaded =
                    self.shards.get(&state.shard).map(|shard| (shard.wait.clone(), shard.dates.clone()));
                let (wait, dates) = loaded.unwrap_or_default();
                self.emit(Outcome::Loaded { shard: state.shard, ack_states, wait, dates });
            }
            return true;
        }
        if self.is_full() {
            return false;
        }
        if let Some(id) = self.tables.oversized() {
            self.contain(id, |worker| worker.shrink(id));
            if self.is_full() || self.tables.oversized().is_none() {
                self.report_progress();
            }
            return true;
        }
        if let Some(id) = self.unreviewed.pop() {
            self.contain(id, |worker| worker.review_wait(id));
            if self.is_full() || self.unreviewed.is_empty() {
                self.report_progress();
            }
            return true;
        }
        if self.has_had_ration() {
            return false;
        }
        let Some((position_us, id)) = self.ready.pop_first() else { return false };
        self.moved_from_us = Some(self.moved_from_us.map_or(position_us, |us| us.min(position_us)));
        self.contain(id, |worker| worker.step(id, |step_start_us| observe(id, step_start_us)));
        let is_last = self.ready.first().is_none_or(|&(next_us, _)| next_us > position_us);
        if is_last || self.is_full() || self.has_had_ration() {
            self.report_progress();
        }
        true
    }

    /// The step that is next, if it is large. The driver tells the node of it around the call of `work`, since the worker
    /// can say nothing meanwhile.
    pub fn next_large_step(&self) -> Option<LargeStep> {
        let &(_, id) = self.ready.first()?;
        self.shards.get(&id)?.next_large_step(id)
    }

    /// The shards whose connections the end of all feeds has closed, each with its position.
    pub fn ended_shards(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.shards.iter().filter(|(_, shard)| shard.ended).map(|(&id, shard)| (id, shard.position_us))
    }

    pub fn poll(&mut self) -> Option<Done> {
        self.done.pop_front()
    }

    fn step(&mut self, id: ShardId, observe: impl FnOnce(u64)) {
        let shard = self.shards.get_mut(&id).expect("ready shards are loaded");
        self.delta_bytes = self.delta_bytes.saturating_sub(shard.tracker.delta_bytes_estimate());
        shard.tracker.set_budget(self.tables.of(id));
        shard.tracker.set_spans(&self.spans);
        shard.work(&self.taps, &mut self.scratch, &mut self.exporter, &mut self.counters, observe);
        self.tables.settle(id, shard.tracker.memory_bytes());
        self.delta_bytes += shard.tracker.delta_bytes_estimate();
        self.minutes.extend(shard.changed.then_some(minute_of(shard.position_us)));

        if shard.is_ready(&self.taps) {
            self.ready.insert((shard.position_us, id));
        }
    }

    /// Runs `work` on one shard, and after a panic drops all that it may have left half done. The other shards
    /// go on only to find further panics, since their records are dropped too.
    fn contain<T>(&mut self, id: ShardId, work: impl FnOnce(&mut Worker) -> T) -> Option<T> {
        let reason = match crosstap_panic::contain(|| work(self)) {
            Ok(result) => return Some(result),
            Err(reason) => reason,
        };
        let (step_start_us, slices) =
            self.shards.remove(&id).map(|shard| shard.into_current_step()).unwrap_or_default();
        self.ready.retain(|&(_, other)| other != id);
        self.tables.remove(id);
        self.discard_output();
        (self.scratch, self.has_failed) = (Scratch::default(), true);
        self.emit(Outcome::Failed(Failure { shard: id, reason, step_start_us, slices }));
        None
    }

    fn discard_output(&mut self) {
        self.exporter = Exporter::new(self.labels.clone());
        self.minutes.clear();
        (self.counters, self.delta_bytes) = (WorkCounters::new(self.layout.step_us, &self.schedule), 0);
    }

    fn shard_ids(&self, is_chosen: impl Fn(&Shard) -> bool) -> Vec<ShardId> {
        self.shards.iter().filter(|(_, shard)| is_chosen(shard)).map(|(&id, _)| id).collect()
    }

    /// A worker with nothing to commit is never full, or no cut would come to free it.
    fn is_full(&self) -> bool {
        let output_bytes =
            || self.delta_bytes + self.exporter.memory_bytes().saturating_sub(EXPORTER_FIXED_BYTES);
        self.minutes.len() >= MINUTES_PER_CUT
            || (output_bytes() >= self.output_budget_bytes && self.shards.values().any(|shard| shard.changed))
    }

    /// Whether the next step has to wait for a cut. None would come for a worker with nothing to commit.
    fn has_had_ration(&self) -> bool {
        let (Some(ration), Some(from_us), Some(&(next_us, _))) =
            (self.ration, self.moved_from_us, self.ready.first())
        else {
            return false;
        };
        ration.is_used_up(next_us.saturating_sub(from_us), self.counters.totals.packets)
            && self.shards.values().any(|shard| shard.changed)
    }

    fn emit(&mut self, outcome: Outcome) {
        self.done.push_back(Done { boot_nonce: self.boot_nonce, outcome });
    }

    fn set_schedule(&mut self, schedule: Schedule) {
        let Some(from_us) = schedule.departs_from_us(&self.schedule) else { return };
        (self.counters.schedule, self.schedule) = (schedule.clone(), schedule);
        if self.shards.values().any(|shard| shard.position_us > from_us) {
            return self.emit(Outcome::Overtaken);
        }
        self.shards.values_mut().for_each(|shard| shard.tracker.set_schedule(self.schedule.clone()));
    }

    fn set_taps(&mut self, taps: Arc<Vec<Tap>>, labels: Arc<Labels>) {
        let is_new = |&id: &usize| {
            self.taps.get(id).is_none_or(|known| known.declared_version != taps[id].declared_version)
        };
        let new: Vec<_> = (0..taps.len()).filter(is_new).collect();
        let goes_on = !new.is_empty() || taps.iter().any(|tap| tap.until_us.is_none());
        if !Arc::ptr_eq(&labels, &self.labels) {
            self.exporter.set_labels(labels.clone());
        }
        self.spans = spans::of_present_run(&taps);
        (self.taps, self.labels) = (taps, labels);
        self.ready.clear();
        for (&id, shard) in &mut self.shards {
            shard.coverage.grow(self.taps.len(), shard.position_us);
            shard.ended &= !goes_on;
            if shard.is_ready(&self.taps) {
                self.ready.insert((shard.position_us, id));
            }
        }
        // What an earlier feed has covered would be refused to the new one, and leave no gap.
        let is_overtaken = |&id: &usize| {
            self.shards.values().any(|shard| shard.coverage.received_us(id) > self.taps[id].from_us)
        };
        if new.iter().any(is_overtaken) {
            self.emit(Outcome::Overtaken);
        }
    }

    fn load(&mut self, state: &ShardState) -> Result<Vec<AckState>, String> {
        let ShardState { shard: id, position_us, ref deltas, mode } = *state;
        let mut shard = Box::new(Shard::load(
            self.layout,
            self.schedule.clone(),
            self.hash_key,
            position_us,
            deltas,
            mode,
        )?);
        shard.tracker.stagger_deltas(id.0);
        self.tables.add(id, shard.tracker.memory_bytes());
        shard.coverage.grow(self.taps.len(), position_us);
        if shard.is_ready(&self.taps) {
            self.ready.insert((position_us, id));
        }
        let ack_states = shard.coverage.ack_states(position_us);
        self.shards.insert(id, shard);
        Ok(ack_states)
    }

    fn shrink(&mut self, id: ShardId) {
        let shard = self.shards.get_mut(&id).expect("oversized shards are loaded");
        self.delta_bytes = self.delta_bytes.saturating_sub(shard.tracker.delta_bytes_estimate());
        shard.tracker.set_budget(self.tables.of(id));
        shard.evict(&mut self.exporter, &mut self.counters);
        self.tables.settle(id, shard.tracker.memory_bytes());
        self.delta_bytes += shard.tracker.delta_bytes_estimate();
    }

    fn review_wait(&mut self, id: ShardId) {
        let Some(shard) = self.shards.get_mut(&id) else { return };
        self.delta_bytes = self.delta_bytes.saturating_sub(shard.tracker.delta_bytes_estimate());
        self.has_due |= shard.review_wait(&self.wait_report, &mut self.exporter, &mut self.counters);
        self.delta_bytes += shard.tracker.delta_bytes_estimate();
    }

    fn cut(&mut self, commit: CommitId, release: &[ShardId], mut long_chains: Vec<ShardId>) {
        // Another worker may have been quicker to find something due. The next commit could be too late for it.
        while !self.is_full()
            && let Some(id) = self.unreviewed.pop()
        {
            self.contain(id, |worker| worker.review_wait(id));
        }
        long_chains.retain(|id| self.shards.get(id).is_some_and(|shard| shard.changed));
        long_chains.truncate(self.shards.len().div_ceil(WHOLE_ONE_IN));
        let whole = BTreeSet::from_iter(long_chains);
        let changed = self.shard_ids(|shard| shard.changed).into_iter();
        let shards = changed
            .filter_map(|id| self.contain(id, |worker| worker.cut_shard(commit, id, whole.contains(&id))))
            .collect();
        if self.has_failed {
            return;
        }
        for id in release {
            self.shards.remove(id);
            self.tables.remove(*id);
        }
        self.ready.retain(|(_, id)| self.shards.contains_key(id));
        self.minutes.clear();
        (self.delta_bytes, self.has_due) = (0, false);
        self.packets += self.counters.totals.packets;
        let counters =
            std::mem::replace(&mut self.counters, WorkCounters::new(self.layout.step_us, &self.schedule));
        let cut = Cut { shards, chunk: self.exporter.cut(), counters };
        self.emit(Outcome::Cut(Box::new(cut)));
        self.report_progress();
    }

    fn cut_shard(&mut self, commit: CommitId, id: ShardId, is_whole: bool) -> ShardCut {
        let shard = self.shards.get_mut(&id).expect("the shard is loaded");
        let is_whole = is_whole || shard.is_thawed;
        let (bytes, ack_states) = shard.take_delta(is_whole);
        ShardCut {
            shard: id,
            position_us: shard.position_us,
            open_connections: shard.open_connections(),
            delta: Object::new(ObjectId { commit, content: Content::Delta(id) }, bytes),
            is_whole,
            ack_states,
        }
    }

    fn report_progress(&mut self) {
        let load = Load { packets: self.packets + self.counters.totals.packets, ..Load::default() };
        self.progress = Progress { load, ..Progress::default() };
        self.shards.iter().for_each(|(&id, shard)| add_shard(&mut self.progress, id, shard));
        let has_ended = self.shards.values().all(|shard| shard.ended);
        self.progress.urgent =
            self.progress.changed && (self.is_full() || self.has_had_ration() || self.has_due || has_ended);
        self.emit(Outcome::Progress(self.progress));
    }

    /// Adds one shard to the last report. To look at all for each would stall a failover of many.
    fn report_loaded(&mut self, id: ShardId) {
        self.shards.get(&id).inspect(|shard| add_shard(&mut self.progress, id, shard));
        self.emit(Outcome::Progress(self.progress));
    }
}

fn add_shard(progress: &mut Progress, id: ShardId, shard: &Shard) {
    if progress.awaited().is_none_or(|turn| (shard.position_us, id) < turn) {
        progress.slowest = Some(id);
    }
    shard.add_to(progress);
}
