//! Turns the workers' output into entries of the cluster state.
//!
//! A commit is cut, sealed into files, stored on two disks, and proposed. The next is cut as soon as the last is sealed,
//! so a slow copy holds up no analysis, and the commit after it is no larger than usual. Each builds on the one before.
//! So they are accepted only in order, and whatever voids one voids all.

mod in_flight;
#[cfg(test)]
mod tests;
mod timer;

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use crosstap_export::EarlierCommit;
use crosstap_export::layout::RecordPath;
use crosstap_protocol::ids::{CommitId, CommitRange, NodeId, ShardId};
use crosstap_timing::{CaptureTime, Micros, RETRY, SteadyTime, WallTime};
use in_flight::InFlight;
pub(crate) use timer::CommitTimer;

use crate::budget::MAX_COMMITS_IN_FLIGHT;
use crate::copies::{Laggards, SlowDisks};
use crate::node::{Context, Output, RequestId};
use crate::object::Object;
use crate::state::{ClusterState, Commit, ShardMode};
use crate::worker::{Cut, Dates, Job, ShardCut};

/// A shard with this many deltas is stored whole, or they would pile up for all of a long idle timeout.
const LONG_CHAIN: usize = 48;

/// Commits share a Raft entry only up to so many deltas, which keeps it far below Raft's limit.
const SHARED_ENTRY_DELTAS: usize = 4096;

/// One node's commits in flight.
pub(crate) struct Commits {
    /// None starts while those that are being stored take this much memory together.
    budget_bytes: u64,
    /// Oldest first. Only the newest can be unsealed.
    in_flight: VecDeque<InFlight>,
    /// The latest that was sealed with records, and its epoch.
    with_records: Option<(u64, EarlierCommit)>,
    slow_disks: SlowDisks,
    laggards: Laggards,
    /// The newest commit that has been proposed, and when that is to be repeated.
    proposed: Option<(CommitId, SteadyTime)>,
}

impl Commits {
    pub fn new(budget_bytes: u64) -> Commits {
        Commits {
            budget_bytes,
            in_flight: VecDeque::new(),
            with_records: None,
            slow_disks: SlowDisks::new(),
            laggards: Laggards::default(),
            proposed: None,
        }
    }

    /// Whether another commit may start. While none may, the workers go on, and their steps merge into one commit.
    pub fn has_room(&self) -> bool {
        self.in_flight.len() < MAX_COMMITS_IN_FLIGHT
            && self.in_flight.back().is_none_or(InFlight::is_sealed)
            && self.storing_bytes() < self.budget_bytes
    }

    /// Asks the workers for a cut, after which they drop the shards in `release`.
    pub fn start(&mut self, cx: &mut Context, epoch: u64, release: Vec<ShardId>, dates: Dates) {
        let accepted = cx.cluster.member(cx.me).last_commit;
        let last = self.in_flight.back().map_or(accepted, |commit| commit.id.sequence);
        let id = CommitId { node: cx.me, epoch, sequence: last + 1 };
        let long_chains = self.long_chains(cx);
        cx.emit(Output::ToWorker(Job::Cut { commit: id, release: release.clone(), long_chains, dates }));
        self.in_flight.push_back(InFlight::new(cx, id, release));
    }

    /// `assigned_version_of` names the assignment under which a shard was loaded.
    pub fn handle_cut(&mut self, cx: &mut Context, cut: Cut, assigned_version_of: impl Fn(ShardId) -> u64) {
        let commit = self.in_flight.back_mut().expect("cuts are asked for");
        let earlier = self.with_records.filter(|&(epoch, _)| epoch == commit.id.epoch);
        commit.handle_cut(cx, cut, earlier.map(|(_, earlier)| earlier), assigned_version_of);
    }

    pub fn handle_sealed(&mut self, cx: &mut Context, files: Vec<(String, Object)>) {
        let ahead_bytes = self.storing_bytes();
        let commit = self.in_flight.back_mut().expect("seals are asked for");
        let minutes = files.iter().filter_map(|(path, _)| Some(RecordPath::parse(path)?.minutes.end - 1));
        if let Some(minute) = minutes.max() {
            self.with_records =
                Some((commit.id.epoch, EarlierCommit { sequence: commit.id.sequence, minute }));
        }
        commit.handle_sealed(cx, files, ahead_bytes);
    }

    pub fn handle_stored(&mut self, cx: &Context, request: RequestId, synced: bool) {
        self.in_flight.iter_mut().for_each(|commit| commit.handle_stored(cx, request, synced));
    }

    /// Starts the copies that are lacking, and returns the commits to propose now, in one entry. `start` gives the start of a
    /// record's deadline from its last packet's time.
    ///
    /// Proposals can overtake each other, and a commit that comes before its turn gets its node fenced. So every proposal
    /// begins with the oldest commit in flight.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        start: impl Fn(&ClusterState, CaptureTime) -> Option<WallTime>,
    ) -> Option<Vec<Commit>> {
        self.in_flight.iter_mut().for_each(|commit| commit.store(cx, &mut self.slow_disks, &start));
        self.laggards.note(&self.slow_disks, &cx.cluster.members, cx.now);
        let (mut ready, mut deltas) = (Vec::new(), 0);
        for commit in self.in_flight.iter().map_while(InFlight::stored) {
            deltas += commit.shards.len();
            ready.extend((ready.is_empty() || deltas <= SHARED_ENTRY_DELTAS).then_some(commit));
        }
        let newest = ready.last()?.id;
        if self.proposed.is_some_and(|(proposed, retry_at)| newest <= proposed && cx.now < retry_at) {
            return None;
        }
        self.proposed = Some((newest, cx.now + RETRY));
        Some(ready.into_iter().cloned().collect())
    }

    /// Takes out the oldest commit if the cluster state has it, and returns its shards. The node must not have been fenced.
    pub fn pop_accepted(&mut self, cluster: &ClusterState) -> Option<Vec<ShardCut>> {
        self.in_flight.pop_front_if(|commit| cluster.is_decided(commit.id)).map(InFlight::into_shards)
    }

    /// Forgets them all. Some may still be accepted, so the node must start no other in this epoch.
    pub fn void(&mut self) {
        self.in_flight.clear();
    }

    pub fn range(&self) -> Option<CommitRange> {
        Some(CommitRange { first: self.in_flight.front()?.id, count: self.in_flight.len() as u64 })
    }

    /// How long the oldest has taken, less an allowance for its size.
    pub fn age(&self, now: SteadyTime) -> Micros {
        self.in_flight.front().map_or(Micros::ZERO, |commit| commit.age(now))
    }

    /// The same for the oldest that is not yet stored.
    pub fn unstored(&self, now: SteadyTime) -> Micros {
        self.in_flight
            .iter()
            .find(|commit| commit.stored().is_none())
            .map_or(Micros::ZERO, |commit| commit.age(now))
    }

    /// For how long the newest has been under way, unless it is stored.
    pub fn storing(&self, now: SteadyTime) -> Option<Micros> {
        self.in_flight.back().filter(|commit| commit.stored().is_none()).map(|commit| now - commit.started_at)
    }

    pub fn laggards(&self, now: SteadyTime) -> Vec<NodeId> {
        self.laggards.at(now)
    }

    fn storing_bytes(&self) -> u64 {
        self.in_flight.iter().map(InFlight::storing_bytes).sum()
    }

    /// This node's shards that should be stored whole, the longest first. A frozen one is not in memory.
    fn long_chains(&self, cx: &Context) -> Vec<ShardId> {
        let shortened: BTreeSet<_> = self.in_flight.iter().flat_map(InFlight::whole_shards).collect();
        let long = cx.cluster.shards().filter(|&(id, shard)| {
            shard.owner == Some(cx.me)
                && shard.chain.len() >= LONG_CHAIN
                && cx.cluster.mode(id) != ShardMode::Frozen
                && !shortened.contains(&id)
        });
        let mut long: Vec<_> = long.map(|(id, _)| id).collect();
        long.sort_by_key(|&id| Reverse(cx.cluster.shard(id).chain.len()));
        long
    }
}
