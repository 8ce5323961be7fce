use bytes::Bytes;
use crosstap_export::layout::MINUTE_US;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::{Data, Part};

use super::*;
use crate::state::ShardMode;

const COMMIT: CommitId = CommitId { node: NodeId(0), epoch: 0, sequence: 1 };

fn labels() -> Arc<Labels> {
    Arc::new(Labels::new(vec![("t".into(), "site".into())], Default::default()))
}

/// It has loaded an empty shard at each of `positions_us`.
fn worker(positions_us: &[u64]) -> Worker {
    let cluster = ClusterState::sample(positions_us);
    let mut worker = Worker::new(&cluster, [0; 16], usize::MAX);
    worker.handle(Job::Taps { taps: cluster.taps.clone(), labels: labels() });
    for (shard, &position_us) in ShardId::all().zip(positions_us) {
        let state = ShardState { shard, position_us, deltas: Vec::new(), mode: ShardMode::Running };
        worker.handle(Job::LoadShard(state));
    }
    while worker.work() {}
    worker
}

fn last_outcome(worker: &mut Worker) -> Outcome {
    std::iter::from_fn(|| worker.poll()).last().unwrap().outcome
}

/// Tells every shard that the tap saw nothing in that minute.
fn pass_minute(worker: &mut Worker, minute: u64) {
    let part = |shard| Part {
        shard,
        covers_us: MINUTE_US,
        gaps: Default::default(),
        slice: Bytes::new(),
        packets: 0,
    };
    let parts = worker.shards.keys().copied().map(part).collect();
    let data = Data { step_start_us: minute * MINUTE_US, settled_us: 0, parts };
    worker.handle(Job::Data { tap: 0, incarnation: 1, data });
    while worker.work() {}
}

#[test]
fn each_of_more_than_65_536_files_has_an_id_of_its_own() {
    let mut exporter = Exporter::new(labels());
    (1..=65_537).for_each(|minute| exporter.note_gap(0, minute * MINUTE_US..minute * MINUTE_US + 1));
    let mut worker = worker(&[0]);
    worker.handle(Job::Seal { commit: COMMIT, name: "n".into(), chunks: vec![exporter.cut()] });
    let Outcome::Sealed(files) = last_outcome(&mut worker) else { panic!("nothing was sealed") };
    assert_eq!(files.iter().map(|(_, file)| file.id).collect::<BTreeSet<_>>().len(), 65_537);
}

#[test]
fn sparse_traffic_is_committed_before_its_files_outgrow_a_raft_entry() {
    let mut worker = worker(&[0]);
    (0..1000).for_each(|minute| pass_minute(&mut worker, minute));
    let Outcome::Progress(progress) = last_outcome(&mut worker) else { panic!("there is no report") };
    assert_eq!((progress.analysed_us, progress.urgent), (Some(MINUTES_PER_CUT as u64 * MINUTE_US), true));
    worker.handle(Job::Cut {
        commit: COMMIT,
        release: Vec::new(),
        long_chains: Vec::new(),
        least_lag_us: None,
        ration: None,
    });
    assert!(worker.work());
}

#[test]
fn loading_a_shard_looks_at_no_other() {
    let mut worker = worker(&[2 * MINUTE_US, 3 * MINUTE_US]);
    worker.shards.values_mut().for_each(|shard| shard.queued_bytes = 1);
    let state = ShardState {
        shard: ShardId(2),
        position_us: MINUTE_US,
        deltas: Vec::new(),
        mode: ShardMode::Running,
    };
    worker.handle(Job::LoadShard(state));
    worker.work();
    assert_eq!((worker.progress.analysed_us, worker.progress.load.queued_bytes), (Some(MINUTE_US), 0));
}
