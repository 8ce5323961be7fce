//! One commit, from the workers' cut until it is stored and can be proposed.

use std::collections::BTreeMap;

use crosstap_export::layout::{RecordPath, minute_of};
use crosstap_export::{CommitName, EarlierCommit};
use crosstap_protocol::ids::{CommitId, ObjectId, ShardId};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SteadyTime, WallTime};

use crate::copies::{Replication, SlowDisks};
use crate::node::{Context, Output, RequestId};
use crate::object::Object;
use crate::state::{
    ClusterState, Commit, Deadline, Debts, Delta, ObjectRef, OutboxFile, ShardCommit, Silence,
};
use crate::worker::{Cut, Job, ShardCut, WorkCounters, debts};

/// A commit that moves at least this fast is busy, not stalled.
const SLOWEST_BYTES_PER_US: u64 = 20;

pub(super) struct InFlight {
    pub id: CommitId,
    pub started_at: SteadyTime,
    /// The size of its objects, once they are known.
    bytes: u64,
    /// The size of the earlier commits that were still being stored by then.
    ahead_bytes: u64,
    state_version: u64,
    released: Vec<ShardId>,
    /// Each with the `assigned_version` under which it was loaded.
    shards: Vec<(ShardCut, u64)>,
    files: Vec<(String, ObjectId)>,
    counters: WorkCounters,
    phase: Phase,
}

enum Phase {
    /// The workers cut it, and then seal its files.
    Cutting,
    Storing(Replication),
    Stored(Commit),
}

impl InFlight {
    pub fn new(cx: &Context, id: CommitId, released: Vec<ShardId>) -> InFlight {
        InFlight {
            id,
            started_at: cx.now,
            bytes: 0,
            ahead_bytes: 0,
            state_version: cx.cluster.version,
            released,
            shards: Vec::new(),
            files: Vec::new(),
            counters: WorkCounters::new(cx.cluster.layout.step, &cx.cluster.settings.schedule),
            phase: Phase::Cutting,
        }
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.phase, Phase::Storing(_) | Phase::Stored(_))
    }

    /// The memory that it takes until it is stored.
    pub fn storing_bytes(&self) -> u64 {
        if matches!(self.phase, Phase::Storing(_)) { self.bytes } else { 0 }
    }

    /// Its entry for the cluster state, once every object has enough copies.
    pub fn stored(&self) -> Option<&Commit> {
        if let Phase::Stored(commit) = &self.phase { Some(commit) } else { None }
    }

    /// How long it has taken, less an allowance for its size and for the copies that its own had to queue behind.
    pub fn age(&self, now: SteadyTime) -> Micros {
        (now - self.started_at)
            .saturating_sub((self.ahead_bytes + self.bytes) / SLOWEST_BYTES_PER_US * MICROSECOND)
    }

    pub fn whole_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().filter(|(cut, _)| cut.is_whole).map(|(cut, _)| cut.shard)
    }

    pub fn into_shards(self) -> Vec<ShardCut> {
        self.shards.into_iter().map(|(cut, _)| cut).collect()
    }

    pub fn handle_cut(
        &mut self,
        cx: &mut Context,
        cut: Cut,
        earlier: Option<EarlierCommit>,
        assigned_version_of: impl Fn(ShardId) -> u64,
    ) {
        for cut in cut.shards {
            let assigned_version = assigned_version_of(cut.shard);
            self.shards.push((cut, assigned_version));
        }
        self.counters = cut.counters;
        let CommitId { node, epoch, sequence } = self.id;
        let member = cx.cluster.member(node);
        let series = &format!("{}-{:016x}-{epoch}", member.spec.name, member.boot_nonce);
        let name = CommitName { series, sequence, earlier }.to_string();
        cx.emit(Output::ToWorker(Job::Seal { commit: self.id, name, chunks: cut.chunks }));
    }

    pub fn handle_sealed(&mut self, cx: &mut Context, files: Vec<(String, Object)>, ahead_bytes: u64) {
        let mut objects: Vec<_> = self.shards.iter().map(|(cut, _)| cut.delta.clone()).collect();
        for (path, object) in files {
            self.files.push((path, object.id));
            objects.push(object);
        }
        self.shards.iter_mut().for_each(|(cut, _)| cut.delta.bytes = Default::default());
        self.bytes = objects.iter().map(|object| object.bytes.len() as u64).sum();
        cx.link.set_commit_bytes(self.bytes);
        self.ahead_bytes = ahead_bytes;
        self.phase = Phase::Storing(Replication::new(cx, objects));
    }

    pub fn handle_stored(&mut self, cx: &Context, request: RequestId, synced: bool) {
        if let Phase::Storing(replication) = &mut self.phase {
            replication.handle_stored(cx, request, synced);
        }
    }

    /// Starts the copies that are lacking. Once none is, it lets go of their bytes.
    pub fn store(
        &mut self,
        cx: &mut Context,
        slow_disks: &mut SlowDisks,
        start: impl Fn(&ClusterState, CaptureTime) -> Option<WallTime>,
    ) {
        if let Phase::Storing(replication) = &mut self.phase
            && let Some(stored) = replication.poll(cx, slow_disks)
        {
            let files = self.outbox_files(&cx.cluster, &stored, start);
            self.phase = Phase::Stored(self.describe(&stored, files));
        }
    }

    fn describe(&self, stored: &BTreeMap<ObjectId, ObjectRef>, files: Vec<OutboxFile>) -> Commit {
        let mut totals = self.counters.totals;
        totals.committed_bytes = self.bytes;
        let shards = self.shards.iter().map(|&(ref cut, assigned_version)| ShardCommit {
            shard: cut.shard,
            assigned_version,
            delta: Delta {
                object: stored[&cut.delta.id].clone(),
                position: cut.position,
                open_connections: cut.open_connections,
            },
            is_whole: cut.is_whole,
            owed: debts(&cut.ack_states).map(|(_, from)| from).min().map(|from| {
                Debts { taps: debts(&cut.ack_states).map(|(tap, _)| tap).collect(), from }.into()
            }),
        });
        Commit {
            id: self.id,
            state_version: self.state_version,
            shards: shards.collect(),
            released: self.released.clone(),
            files,
            totals,
            gaps: self.counters.gaps.clone(),
        }
    }

    /// Each deadline goes with the file that holds its records, which the minutes in the files' paths tell.
    fn outbox_files(
        &self,
        cluster: &ClusterState,
        stored: &BTreeMap<ObjectId, ObjectRef>,
        start: impl Fn(&ClusterState, CaptureTime) -> Option<WallTime>,
    ) -> Vec<OutboxFile> {
        let file = |(path, id): &(String, ObjectId)| OutboxFile {
            object: stored[id].clone(),
            path: path.clone(),
            deadlines: Vec::new(),
        };
        let mut files: Vec<_> = self.files.iter().map(file).collect();
        let mut by_end_minute: BTreeMap<_, _> = (files.iter_mut())
            .filter_map(|file| Some((RecordPath::parse(&file.path)?.minutes.end, &mut file.deadlines)))
            .collect();
        // A record with late packets is dated later than it was last seen.
        let last_end = by_end_minute.keys().copied().max().unwrap_or(0);
        for &(ref span, records) in &self.counters.last_seen {
            let seen = span.start;
            if let Some(start) = start(cluster, seen)
                && let Some((_, deadlines)) =
                    by_end_minute.range_mut(last_end.min(minute_of(seen) + 1)..).next()
            {
                deadlines.push(Deadline { start, silence: Silence::Since(seen), records });
            }
        }
        files
    }
}
