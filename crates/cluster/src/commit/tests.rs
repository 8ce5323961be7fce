//! Node 0 of two commits one shard. The tests stand in for its worker, the disks and Raft.

use std::sync::Arc;

use crosstap_protocol::ids::{Content, NodeId, ObjectId};
use crosstap_timing::SECOND;

use super::*;
use crate::copies::rule::tests::cluster;
use crate::state::Command;
use crate::worker::WorkCounters;

const ME: NodeId = NodeId(0);
const SHARD: ShardId = ShardId(0);

struct Case {
    cx: Context,
    commits: Commits,
    /// The stores that have not been answered, by their commit's sequence number.
    stores: Vec<(u64, RequestId)>,
}

impl Case {
    fn new() -> Case {
        let mut cluster = cluster("ab");
        Arc::make_mut(&mut cluster.shards[0]).owner = Some(ME);
        let commits = Commits::new(1 << 20);
        Case { cx: Context::for_test(ME, cluster), commits, stores: Vec::new() }
    }

    /// Cuts and seals a commit with a delta of `bytes`. Returns whether the shard was to be stored whole.
    fn seal(&mut self, bytes: usize) -> bool {
        assert!(self.commits.has_room());
        self.commits.start(&mut self.cx, 0, Vec::new(), Dates::default());
        let Some(Output::ToWorker(Job::Cut { commit, long_chains, .. })) = self.cx.outputs.pop_back() else {
            panic!("no cut is asked for")
        };
        let is_whole = long_chains == [SHARD];
        let shards = vec![ShardCut {
            shard: SHARD,
            position: CaptureTime::from_micros(commit.sequence),
            open_connections: 0,
            delta: Object::new(ObjectId { commit, content: Content::Delta(SHARD) }, vec![0; bytes].into()),
            is_whole,
            ack_states: Vec::new(),
        }];
        let counters = WorkCounters::new(SECOND, &self.cx.cluster.settings.schedule);
        self.commits.handle_cut(&mut self.cx, Cut { shards, chunks: Vec::new(), counters }, |_| 0);
        assert!(!self.commits.has_room(), "the next cut must wait for the seal");
        self.commits.handle_sealed(&mut self.cx, Vec::new());
        assert_eq!(self.poll(), []);
        is_whole
    }

    /// Answers a commit's stores, and returns what is proposed.
    fn store(&mut self, sequence: u64) -> Vec<Commit> {
        for (_, request) in self.stores.extract_if(.., |store| store.0 == sequence) {
            self.commits.handle_stored(&self.cx, request, true);
        }
        self.poll()
    }

    fn poll(&mut self) -> Vec<Commit> {
        let proposed = self.commits.poll(&mut self.cx, |_, _| None);
        self.stores.extend(self.cx.outputs.drain(..).filter_map(|output| match output {
            Output::Store { request, objects, .. } => Some((objects[0].id.commit.sequence, request)),
            _ => None,
        }));
        proposed.unwrap_or_default()
    }

    /// Applies a proposal, and returns the positions that the taps are told of.
    fn apply(&mut self, commits: Vec<Commit>) -> Vec<u64> {
        Arc::make_mut(&mut self.cx.cluster).apply(&Command::Advance { commits, published: Vec::new() });
        assert!(self.cx.cluster.member(ME).up, "the node is fenced");
        std::iter::from_fn(|| self.commits.pop_accepted(&self.cx.cluster))
            .map(|cuts| cuts[0].position.as_micros())
            .collect()
    }
}

fn sequences(commits: &[Commit]) -> Vec<u64> {
    commits.iter().map(|commit| commit.id.sequence).collect()
}

#[test]
fn four_commits_are_stored_side_by_side_and_all_are_reported() {
    let mut case = Case::new();
    (0..4).for_each(|_| _ = case.seal(10));
    assert_eq!(Vec::from_iter(case.stores.iter().map(|store| store.0)), [1, 1, 2, 2, 3, 3, 4, 4]);
    let range = case.commits.range().unwrap();
    assert!((0..9).filter(|&sequence| range.contains(CommitId { node: ME, epoch: 0, sequence })).eq(1..=4));
    let first = case.store(1);
    assert!(!case.commits.has_room(), "a restarted node would not doubt a fifth");
    case.apply(first);
    assert!(case.commits.has_room());
}

#[test]
fn a_commit_that_is_stored_first_waits_for_those_before_it() {
    let mut case = Case::new();
    (0..4).for_each(|_| _ = case.seal(10));
    assert_eq!([case.store(2), case.store(4)], [[], []]);
    let proposed = case.store(1);
    assert_eq!(case.apply(proposed), [1, 2]);
    assert_eq!(sequences(&case.store(3)), [3, 4]);
}

#[test]
fn proposals_may_be_lost_or_overtake_each_other() {
    let mut case = Case::new();
    (0..3).for_each(|_| _ = case.seal(10));
    let [first, second, _lost] = [1, 2, 3].map(|sequence| case.store(sequence));
    assert_eq!([case.apply(second), case.apply(first)], [vec![1, 2], vec![]]);
    assert_eq!(case.poll(), []);
    case.cx.now += RETRY;
    assert_eq!(sequences(&case.poll()), [3]);
}

#[test]
fn commits_share_the_memory_for_one_until_they_are_stored() {
    let mut case = Case::new();
    let half_bytes = case.commits.budget_bytes as usize / 2;
    (0..2).for_each(|_| _ = case.seal(half_bytes));
    assert!(!case.commits.has_room());
    case.store(2);
    assert!(case.commits.has_room());
}

#[test]
fn a_commit_is_not_called_stalled_for_the_time_that_a_large_one_before_it_needs() {
    let mut case = Case::new();
    case.seal(1_000_000);
    case.seal(0);
    let first = case.store(1);
    case.apply(first);
    assert_eq!(case.commits.age(case.cx.now + SECOND), Micros::from_millis(950));
}

#[test]
fn voided_commits_are_never_proposed_though_their_stores_succeed() {
    let mut case = Case::new();
    (0..3).for_each(|_| _ = case.seal(10));
    case.store(1);
    case.commits.void();
    case.cx.now += RETRY;
    assert_eq!([case.store(2), case.store(3)], [[], []]);
}

#[test]
fn a_long_chain_is_stored_whole_by_only_one_of_the_commits_in_flight() {
    let mut case = Case::new();
    for sequence in 1..=LONG_CHAIN as u64 {
        assert!(!case.seal(10));
        let proposed = case.store(sequence);
        case.apply(proposed);
    }
    assert_eq!([case.seal(10), case.seal(10)], [true, false]);
}
