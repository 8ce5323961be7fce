//! Chooses each thread's next task, and takes its result.

use crosstap_export::layout::minute_of;
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::tier::Precedence;
use crosstap_protocol::turn::Place;
use crosstap_timing::{CaptureTime, Micros};

use super::cut::{Cutting, Gathered};
use super::envelope::EnvelopeHeader;
use super::output::ThreadOutput;
use super::shard::LoadedShard;
use super::tables::{Change, Loan, ShardTables};
use super::task::{Product, TrackingResult, Work};
use super::{Finished, ShardPanic, ShardState, Task, WorkerEvent, Workers};

/// What a packet can add to a commit, if it is a connection of its own.
const OUTPUT_BYTES_PER_PACKET: usize = 128;

/// What is to be done next, from the most urgent to the least.
enum NextTask {
    Chore,
    Delta(ShardId),
    Encode,
    Load,
    Shrink(ShardId),
    Step(CaptureTime, ShardId),
}

impl Workers {
    /// Whether another thread would find something to do.
    pub fn has_work(&self) -> bool {
        self.choose().is_some()
    }

    pub fn next_task(&mut self) -> Option<Task> {
        loop {
            let work = match self.choose()? {
                NextTask::Chore => self.chores.pop_front(),
                NextTask::Delta(id) => self.delta(id),
                NextTask::Encode => {
                    self.cutting().encoding += 1;
                    self.cutting().gathered.outputs.pop().map(Work::Encode)
                }
                NextTask::Load => {
                    self.loads.pop_front().map(|state| Work::Load { state, hash_key: self.hash_key })
                }
                NextTask::Shrink(id) => {
                    let position = self.shards[&id].position;
                    let budget_bytes = self.tables.allow(id);
                    Some(self.track(id, Change::Shrink { position, budget_bytes }))
                }
                NextTask::Step(position, id) => Some(self.step(position, id)),
            };
            if let Some(work) = work {
                return Some(Task { boot_nonce: self.boot_nonce, schedule: self.schedule.clone(), work });
            }
        }
    }

    /// Whether a commit waits for a free thread.
    pub(super) fn is_commit_waiting(&self) -> bool {
        self.choose_for_commit().is_some()
    }

    fn choose_for_commit(&self) -> Option<NextTask> {
        if !self.chores.is_empty() {
            return Some(NextTask::Chore);
        }
        let cutting = self.cutting.as_ref()?;
        match cutting.uncut.iter().find(|id| self.is_free(id)) {
            Some(id) => Some(NextTask::Delta(*id)),
            None => cutting.gathered.outputs.last().map(|_| NextTask::Encode),
        }
    }

    fn choose(&self) -> Option<NextTask> {
        if let Some(next) = self.choose_for_commit() {
            return Some(next);
        }
        let oversized = self.tables.oversized();
        if oversized.is_none() && !self.loads.is_empty() {
            return Some(NextTask::Load);
        }
        if self.is_full() {
            return None;
        }
        if let Some(id) = oversized {
            return self.is_free(&id).then_some(NextTask::Shrink(id));
        }
        let first_in = |precedence| {
            self.ready.iter().find(|(_, id)| self.tiers.precedence(*id) == precedence && self.is_free(id))
        };
        Precedence::BOTH.into_iter().find_map(first_in).map(|&(position, id)| NextTask::Step(position, id))
    }

    fn is_free(&self, id: &ShardId) -> bool {
        !self.shards[id].is_lent()
    }

    pub(super) fn shard(&mut self, id: ShardId) -> &mut LoadedShard {
        self.shards.get_mut(&id).expect("a shard that has work is loaded")
    }

    fn cutting(&mut self) -> &mut Cutting {
        self.cutting.as_mut().expect("a cut lasts until its tasks are finished")
    }

    /// Whether a shard's records still go to the commit that is being cut.
    fn is_uncut(&self, id: ShardId) -> bool {
        self.cutting.as_ref().is_some_and(|cutting| cutting.uncut.contains(&id))
    }

    fn gathered_for(&mut self, id: ShardId) -> &mut Gathered {
        if self.is_uncut(id) { &mut self.cutting().gathered } else { &mut self.gathered }
    }

    fn track(&mut self, id: ShardId, change: Change) -> Work {
        // A table can outgrow its room twofold, so together they take up to a quarter of the budget.
        let room_bytes = self.output_budget_bytes / (8 * self.threads);
        let output = self.gathered_for(id).outputs.pop();
        let output = output.unwrap_or_else(|| {
            ThreadOutput::new(&self.labels, self.layout.step, &self.schedule).with_summary_room(room_bytes)
        });
        Work::Track { loan: self.shard(id).lend(), change, output, labels: self.labels.clone() }
    }

    fn step(&mut self, position: CaptureTime, id: ShardId) -> Work {
        self.ready.remove(&(position, id));
        self.stepping.insert((position, id));
        let shard = self.shards.get_mut(&id).expect("ready shards are loaded");
        let most_late_packets =
            (self.output_budget_bytes / self.threads / OUTPUT_BYTES_PER_PACKET).max(1) as u64;
        let mut step = shard.plan_step(&self.taps, id >= self.tiers.first_paused, most_late_packets);
        step.lost_directions = self.lost_directions.gaps(id.0, position..step.to);
        let questions = self.lost_directions.questions(id.0, step.to);
        self.minutes.extend((step.to > position).then_some(minute_of(step.to)));
        if shard.is_ready(&self.taps) {
            self.ready.insert((step.to, id));
        }
        // The tables give up the room for late slices, and as much for the turns that are under way when it fills.
        let is_owed = step.was_owed || !step.debts.is_empty();
        let late_bytes = usize::from(is_owed) * 2 * self.late_room_bytes as usize / self.shards.len();
        let allowed_bytes = self.tables.allow(id);
        let budget_bytes = allowed_bytes - late_bytes.min(allowed_bytes / 4);
        self.track(
            id,
            Change::Step { step: Box::new(step), budget_bytes, spans: self.spans.clone(), questions },
        )
    }

    fn delta(&mut self, id: ShardId) -> Option<Work> {
        let (Some(cutting), Some(shard)) = (&self.cutting, self.shards.get_mut(&id)) else {
            unreachable!("uncut shards are loaded")
        };
        self.delta_bytes -= std::mem::take(&mut shard.delta_bytes);
        if !shard.changed {
            self.mark_cut(id);
            return None;
        }
        let (envelope, extent) = shard.plan_delta(cutting.whole.contains(&id), &cutting.dates);
        Some(Work::Delta {
            loan: shard.lend(),
            commit: cutting.commit,
            position: shard.position,
            envelope,
            extent,
        })
    }

    fn mark_cut(&mut self, id: ShardId) {
        self.cutting().uncut.remove(&id);
        if self.cutting().release.contains(&id) {
            self.remove(id);
        }
        self.end_cut_if_complete();
    }

    fn remove(&mut self, id: ShardId) {
        let Some(shard) = self.shards.remove(&id) else { return };
        self.delta_bytes -= shard.delta_bytes;
        self.ready.remove(&(shard.position, id));
        self.stepping.retain(|&(_, other)| other != id);
        self.tables.remove(id);
        self.chores.push_back(Work::Free(vec![shard]));
    }

    /// `took` is how long the task ran, by the wall clock, so that it includes waits for a processor.
    pub fn finish(&mut self, Finished { boot_nonce, result }: Finished, took: Micros) {
        if boot_nonce != self.boot_nonce {
            return;
        }
        if matches!(result, Ok(Product::Delta { .. } | Product::Encoded(..) | Product::Sealed(_))) {
            self.effort.busy += took;
        }
        match result {
            Ok(Product::Loaded { state, result }) => self.handle_loaded(state, result),
            Ok(Product::Tracked(tracked)) => self.handle_tracked(tracked, took),
            Ok(Product::Delta { loan, cut }) => {
                let id = self.take_back(loan);
                self.cutting().gathered.bytes += cut.delta.bytes.len();
                self.cutting().cut.shards.push(cut);
                self.mark_cut(id);
            }
            Ok(Product::Encoded(chunk, counters)) => {
                let cutting = self.cutting();
                cutting.encoding -= 1;
                cutting.cut.chunks.push(chunk);
                cutting.cut.counters.add(&counters);
                self.end_cut_if_complete();
            }
            Ok(Product::Sealed(files)) => self.emit(WorkerEvent::Sealed(files)),
            Ok(Product::Freed) => {}
            Err(failure) => self.handle_panic(failure),
        }
    }

    pub(super) fn take_back(&mut self, Loan { shard: id, tables, .. }: Loan) -> ShardId {
        self.shard(id).take_back(tables);
        id
    }

    fn handle_loaded(
        &mut self,
        state: ShardState,
        result: Result<(Box<ShardTables>, EnvelopeHeader), String>,
    ) {
        let ShardState { shard: id, position, mode, .. } = state;
        let dates = result.as_ref().map(|(_, envelope)| envelope.dates.clone()).unwrap_or_default();
        let ack_states = result.map(|(tables, envelope)| {
            let mut shard = LoadedShard::new(id, self.layout, mode, position, tables, envelope);
            self.tables.add(id, shard.sizes.table_bytes);
            shard.coverage.grow(self.taps.len(), position);
            shard.coverage.leaves = self.leaves.clone();
            if shard.is_ready(&self.taps) {
                self.ready.insert((position, id));
            }
            // It is added to the last report. To look at all shards for each would stall a failover of many.
            shard.add_to(&mut self.progress);
            let ack_states = shard.coverage.ack_states(position);
            self.shards.insert(id, shard);
            ack_states
        });
        self.emit(WorkerEvent::Progress(self.progress));
        self.emit(WorkerEvent::Loaded { shard: id, ack_states, dates });
    }

    fn handle_tracked(&mut self, mut tracked: TrackingResult, took: Micros) {
        self.take_clock_evidence(&mut tracked);
        let delta_bytes = tracked.loan.tables.tracker.delta_bytes_estimate();
        let id = self.take_back(tracked.loan);
        self.delta_bytes += delta_bytes;
        self.delta_bytes -= std::mem::replace(&mut self.shard(id).delta_bytes, delta_bytes);
        self.shard(id).changed |= tracked.has_changed;
        self.packets += tracked.packets;
        let gathered = self.gathered_for(id);
        gathered.bytes = gathered.bytes.saturating_add_signed(tracked.output_bytes);
        gathered.records += tracked.records;
        gathered.tasks += 1;
        gathered.outputs.push(tracked.output);
        let table_bytes = self.shards[&id].sizes.table_bytes;
        let is_last_of_its_kind = match tracked.change {
            Change::Step { step, budget_bytes, .. } => {
                self.tables.settle(id, table_bytes, budget_bytes);
                self.effort.busy += took;
                for answer in tracked.answers {
                    self.lost_directions.handle_answer(answer, (id.0, self.shards.len()));
                }
                let counts = self.lost_directions.take_counts();
                if !counts.is_empty() {
                    self.emit(WorkerEvent::Counted(counts));
                }
                self.effort.steps += u64::from(step.paused.is_none() && step.to > step.from);
                self.stepping.remove(&(step.from, id));
                let shares_precedence =
                    |place: &&Place| self.tiers.precedence(place.1) == self.tiers.precedence(id);
                let firsts = [&self.ready, &self.stepping]
                    .into_iter()
                    .filter_map(|all| all.iter().find(shares_precedence));
                firsts.min().is_none_or(|&(position, _)| position > step.from)
            }
            Change::Shrink { budget_bytes, .. } => {
                self.tables.settle(id, table_bytes, budget_bytes);
                self.tables.oversized().is_none()
            }
        };
        if is_last_of_its_kind || self.is_full() || self.gathered.records >= self.records_per_cut {
            self.report_progress();
        } else if self.progress.awaited.has_enough_late {
            self.review_late_room();
        }
    }

    fn handle_panic(&mut self, failure: ShardPanic) {
        self.has_failed = true;
        self.remove(failure.shard);
        if self.is_uncut(failure.shard) {
            self.mark_cut(failure.shard);
        }
        self.emit(WorkerEvent::Failed(failure));
    }
}
