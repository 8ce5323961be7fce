//! One commit, from the workers' cut to its entry in the cluster state. Analysis carries on meanwhile.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_conntrack::Schedule;

use crate::copies::{Replication, SlowDisks};
use crate::node::{Context, Output, RequestId};
use crate::object::Object;
use crate::state::{
    ClusterState, Command, Commit, Deadline, Delta, ObjectRef, OutboxFile, ShardCommit, ShardMode,
};
use crate::worker::{Cut, Dates, Job, ShardCut, WorkCounters};
use crosstap_protocol::ids::{CommitId, ObjectId, ShardId};
use crosstap_timing::{RETRY_US, SteadyTime};

/// A commit that moves at least this fast is busy, not stalled.
const SLOWEST_BYTES_PER_US: u64 = 20;

/// A shard with this many deltas is stored whole, or they would pile up for all of a long idle timeout.
const LONG_CHAIN: usize = 48;

pub(crate) struct InFlight {
    pub id: CommitId,
    started_at: SteadyTime,
    /// The size of its objects, once they are known.
    bytes: u64,
    state_version: u64,
    released: Vec<ShardId>,
    pub shards: Vec<ShardCut>,
    files: Vec<(String, ObjectId)>,
    counters: WorkCounters,
    phase: Phase,
}

enum Phase {
    /// The workers cut it, and then seal its files.
    Cutting,
    Storing(Replication),
    Proposing {
        command: Command,
        due: SteadyTime,
    },
}

impl InFlight {
    pub fn start(cx: &mut Context, id: CommitId, released: Vec<ShardId>, dates: Dates) -> InFlight {
        let job = Job::Cut { commit: id, release: released.clone(), long_chains: long_chains(cx), dates };
        cx.emit(Output::ToWorker(job));
        InFlight {
            id,
            started_at: cx.now,
            bytes: 0,
            state_version: cx.cluster.version,
            released,
            shards: Vec::new(),
            files: Vec::new(),
            counters: WorkCounters::new(cx.cluster.layout.step_us, &cx.cluster.settings.schedule),
            phase: Phase::Cutting,
        }
    }

    /// How long it has taken, less an allowance for its size.
    pub fn age_us(&self, now: SteadyTime) -> u64 {
        (now - self.started_at).saturating_sub(self.bytes / SLOWEST_BYTES_PER_US)
    }

    pub fn handle_cut(&mut self, cx: &mut Context, Cut { shards, chunks, counters }: Cut) {
        (self.shards, self.counters) = (shards, counters);
        let CommitId { node, epoch, sequence } = self.id;
        let member = cx.cluster.member(node);
        let name = format!("{}-{:x}-{epoch}-{sequence}", member.spec.name, member.boot_nonce);
        cx.emit(Output::ToWorker(Job::Seal { commit: self.id, name, chunks }));
    }

    pub fn handle_sealed(&mut self, cx: &Context, files: Vec<(String, Object)>) {
        let mut objects: Vec<_> = self.shards.iter().map(|cut| cut.delta.clone()).collect();
        for (path, object) in files {
            self.files.push((path, object.id));
            objects.push(object);
        }
        self.shards.iter_mut().for_each(|cut| cut.delta.bytes = Default::default());
        self.bytes = objects.iter().map(|object| object.bytes.len() as u64).sum();
        self.phase = Phase::Storing(Replication::new(cx, objects));
    }

    pub fn handle_stored(&mut self, cx: &Context, request: RequestId, synced: bool) {
        if let Phase::Storing(replication) = &mut self.phase {
            replication.handle_stored(cx, request, synced);
        }
    }

    /// `assigned_version_of` names the assignment under which a shard was loaded, and `start_us` gives the start of a record's
    /// deadline from its last packet's time.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        slow_disks: &mut SlowDisks,
        assigned_version_of: impl Fn(ShardId) -> u64,
        start_us: impl Fn(&ClusterState, u64) -> Option<u64>,
    ) {
        if let Phase::Storing(replication) = &mut self.phase
            && let Some(stored) = replication.poll(cx, slow_disks)
        {
            let commit =
                self.describe(&cx.cluster.settings.schedule, stored, assigned_version_of, |seen_us| {
                    start_us(&cx.cluster, seen_us)
                });
            let whole: BTreeSet<_> =
                self.shards.iter().filter(|cut| cut.is_whole).map(|cut| cut.shard).collect();
            let command =
                Command::CommitWithGaps { commit, whole, gaps: std::mem::take(&mut self.counters.gaps) };
            self.phase = Phase::Proposing { command, due: SteadyTime::ZERO };
        }
        if let Phase::Proposing { command, due } = &mut self.phase
            && cx.now >= *due
        {
            *due = cx.now + RETRY_US;
            cx.emit(Output::Propose(command.clone()));
        }
    }

    fn describe(
        &mut self,
        schedule: &Schedule,
        stored: BTreeMap<ObjectId, ObjectRef>,
        assigned_version_of: impl Fn(ShardId) -> u64,
        start_us: impl Fn(u64) -> Option<u64>,
    ) -> Commit {
        let mut totals = self.counters.totals;
        totals.committed_bytes = self.bytes;
        let shards = self.shards.iter().map(|cut| ShardCommit {
            shard: cut.shard,
            assigned_version: assigned_version_of(cut.shard),
            delta: Delta {
                object: stored[&cut.delta.id].clone(),
                position_us: cut.position_us,
                open_connections: cut.open_connections,
            },
        });
        let deadline = |(Range { start: seen_us, .. }, records)| {
            Some(Deadline {
                start_us: start_us(seen_us)?,
                idle_us: schedule.deadline_us(seen_us) - seen_us,
                records,
            })
        };
        let files = self.files.drain(..).map(|(path, id)| OutboxFile {
            object: stored[&id].clone(),
            path,
            // All go to the first file, which is the record file.
            deadlines: self.counters.last_seen.drain(..).filter_map(deadline).collect(),
        });
        Commit {
            id: self.id,
            state_version: self.state_version,
            shards: shards.collect(),
            released: self.released.clone(),
            files: files.collect(),
            totals,
            gaps_us: BTreeMap::new(),
        }
    }
}

/// This node's shards that should be stored whole, the longest first. A frozen one is not in memory.
fn long_chains(cx: &Context) -> Vec<ShardId> {
    let long = cx.cluster.shards().filter(|&(id, shard)| {
        shard.owner == Some(cx.me)
            && shard.chain.len() >= LONG_CHAIN
            && cx.cluster.mode(id) != ShardMode::Frozen
    });
    let mut long: Vec<_> = long.map(|(id, _)| id).collect();
    long.sort_by_key(|&id| Reverse(cx.cluster.shard(id).chain.len()));
    long
}
