use bytes::Bytes;
use crosstap_export::Exporter;
use crosstap_export::late_gaps::{self, LateGaps};
use crosstap_packet::{Flags, FlowKey, Packet, Segment};
use crosstap_protocol::admin::Admin;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::{Data, Gaps, Part};
use crosstap_slice::{Batcher, Encoder, Sharding, Slice};
use crosstap_timing::{MICROSECOND, MINUTE, Micros, SECOND};

use super::*;
use crate::state::{Command, Commit, Delta, ShardCommit, ShardFailure, ShardMode};
use crosstap_export::layout::{minute_of, minute_start};

const COMMIT: CommitId = CommitId { node: NodeId(0), epoch: 0, sequence: 1 };

fn labels() -> Arc<Labels> {
    Arc::new(Labels::new(vec![("t".into(), "site".into())], Default::default()))
}

impl Workers {
    /// Does one task. Returns false if there was none.
    fn work(&mut self) -> bool {
        self.next_task().map(|task| self.complete(task)).is_some()
    }

    fn complete(&mut self, task: Task) {
        self.finish(task.run(&mut TrackerScratch::default()), Micros::ZERO);
    }

    fn cut(&mut self, commit: CommitId) {
        self.begin_cut(commit, Vec::new(), Vec::new(), Dates::default());
        while self.cutting.is_some() && self.work() {}
    }

    /// The minute of each delta, if a cut has come out.
    fn cut_minutes(&mut self) -> Option<Vec<(u16, u64)>> {
        self.done.drain(..).find_map(|done| match done.event {
            WorkerEvent::Cut(cut) => {
                Some(cut.shards.iter().map(|cut| (cut.shard.0, minute_of(cut.position))).collect())
            }
            _ => None,
        })
    }
}

/// It has loaded an empty shard at each of `positions`.
fn worker(positions: &[CaptureTime]) -> Workers {
    let cluster = ClusterState::sample(positions);
    let mut worker = Workers::new(&cluster, [0; 16], &Tuning::with_usable_bytes(1 << 30));
    worker.handle(Job::Taps { taps: cluster.taps.clone(), labels: labels() });
    for (shard, &position) in ShardId::all().zip(positions) {
        let state = ShardState { shard, position, deltas: Vec::new(), mode: ShardMode::Running };
        worker.handle(Job::LoadShard(state));
    }
    while worker.work() {}
    worker
}

fn last_outcome(worker: &mut Workers) -> WorkerEvent {
    std::iter::from_fn(|| worker.poll()).last().unwrap().event
}

/// Tells every shard that the tap saw nothing in that minute.
fn cover_minute(worker: &mut Workers, minute: u64) {
    let part =
        |shard| Part { shard, covers: MINUTE, gaps: Default::default(), slice: Bytes::new(), packets: 0 };
    let parts = worker.shards.keys().copied().map(part).collect();
    let data =
        Data { step_start: minute_start(minute), settled: CaptureTime::ZERO, is_steered: false, parts };
    worker.handle(Job::Data { tap: 0, incarnation: 1, data });
}

/// Gives a shard its first second, with one SYN.
fn send_syn(worker: &mut Workers, shard: ShardId) {
    let [client, server] = ["10.0.0.1:40000", "10.0.0.2:80"].map(|end| end.parse().unwrap());
    let (key, sender) = FlowKey::of(client, server).unwrap();
    let syn = Packet {
        key,
        segment: Segment {
            time: CaptureTime::from_micros(1),
            flags: Flags::SYN,
            sender,
            ..Segment::default()
        },
    };
    let mut batcher = Batcher::new(Sharding::new([0; 16], 1), SECOND);
    batcher.push(&syn);
    batcher.advance(CaptureTime::from_secs(10));
    let Slice { packets, bytes: slice, .. } = batcher.poll_batch().unwrap().slices.remove(0);
    let parts = vec![Part { shard, covers: SECOND, gaps: Default::default(), slice, packets }];
    worker.handle(Job::Data {
        tap: 0,
        incarnation: 1,
        data: Data { step_start: CaptureTime::ZERO, settled: CaptureTime::ZERO, is_steered: false, parts },
    });
}

fn pass_minute(worker: &mut Workers, minute: u64) {
    cover_minute(worker, minute);
    while worker.work() {}
}

/// The tap sends that shard's later slices only after all that it owes to the others.
#[test]
fn a_shard_to_which_a_paying_tap_owes_nothing_goes_on_until_the_others_are_paid_too() {
    let (mut worker, at) = (worker(&[CaptureTime::ZERO; 2]), CaptureTime::from_secs);
    let mut positions_after = |quiet: &[(u16, u64, u64)], leave| {
        for &(shard, from_s, to_s) in quiet {
            let (shard, covers) = (ShardId(shard), at(to_s) - at(from_s));
            let parts =
                vec![Part { shard, covers, gaps: Default::default(), slice: Bytes::new(), packets: 0 }];
            let data = Data { step_start: at(from_s), settled: CaptureTime::ZERO, is_steered: false, parts };
            worker.handle(Job::Data { tap: 0, incarnation: 1, data });
        }
        worker.handle(Job::Leaves([leave].into()));
        while worker.work() {}
        Vec::from_iter(worker.shards.values().map(|shard| shard.position))
    };
    let paying = |until_s| Leave::Paying { until: at(until_s), most_owed: MINUTE };
    assert_eq!(positions_after(&[(0, 0, 2), (1, 0, 2)], Leave::Behind { until: at(20) }), [at(20); 2]);
    assert_eq!(positions_after(&[(1, 2, 20)], paying(30)), [at(30); 2]);
    assert_eq!(positions_after(&[(0, 2, 30), (1, 20, 30)], paying(40)), [at(30); 2], "it has paid");
}

#[test]
fn making_a_commit_counts_as_being_busy() {
    let mut worker = worker(&[CaptureTime::ZERO]);
    send_syn(&mut worker, ShardId(0));
    while worker.work() {}
    worker.begin_cut(COMMIT, Vec::new(), Vec::new(), Dates::default());
    while let Some(task) = worker.next_task() {
        worker.finish(task.run(&mut TrackerScratch::default()), Micros::from_micros(10));
    }
    assert_eq!(worker.effort.busy, Micros::from_micros(20), "for the delta, and for encoding the output");
}

#[test]
fn a_slow_thread_holds_up_only_its_own_shard_and_the_cut() {
    let mut worker = worker(&[CaptureTime::ZERO, CaptureTime::ZERO, CaptureTime::ZERO]);
    cover_minute(&mut worker, 0);
    let slow = worker.next_task().unwrap();
    while worker.work() {}
    worker.cut(COMMIT);
    pass_minute(&mut worker, 1);
    let minutes: Vec<_> = worker.shards.values().map(|shard| minute_of(shard.position)).collect();
    assert_eq!((minutes, worker.cut_minutes()), (vec![1, 2, 2], None));

    worker.complete(slow);
    while worker.work() {}
    assert_eq!(worker.cut_minutes().unwrap(), [(1, 1), (2, 1), (0, 1)]);
    worker.cut(CommitId { sequence: 2, ..COMMIT });
    assert_eq!(worker.cut_minutes().unwrap(), [(0, 2), (1, 2), (2, 2)]);
}

#[test]
fn a_task_from_before_a_reset_changes_nothing() {
    let mut worker = worker(&[CaptureTime::ZERO]);
    cover_minute(&mut worker, 0);
    let stale = worker.next_task().unwrap();
    worker.handle(Job::Reset { boot_nonce: 1 });
    worker.complete(stale);
    worker.cut(COMMIT);
    assert_eq!((worker.cut_minutes(), worker.effort.steps), (Some(Vec::new()), 0));
}

#[test]
fn a_search_gives_way_to_a_commit() {
    let mut worker = worker(&[CaptureTime::ZERO, CaptureTime::ZERO]);
    let scan = &mut worker.scans().remove(0);
    pass_minute(&mut worker, 0);
    worker.begin_cut(COMMIT, Vec::new(), Vec::new(), Dates::default());
    assert!(matches!(worker.next_part(scan), NextPart::Later));
    while worker.work() {}
    assert!(matches!(worker.next_part(scan), NextPart::Ready(_)));
}

#[test]
fn each_of_more_than_65_536_files_has_an_id_of_its_own() {
    let mut exporter = Exporter::new(labels());
    (1..=65_537)
        .for_each(|minute| exporter.note_gap(0, minute_start(minute)..minute_start(minute) + MICROSECOND));
    let mut worker = worker(&[CaptureTime::ZERO]);
    worker.handle(Job::Seal { commit: COMMIT, name: "n".into(), chunks: vec![exporter.cut()] });
    worker.work();
    let WorkerEvent::Sealed(files) = last_outcome(&mut worker) else { panic!("nothing was sealed") };
    assert_eq!(files.iter().map(|(_, file)| file.id).collect::<BTreeSet<_>>().len(), 65_537);
}

#[test]
fn sparse_traffic_is_committed_before_its_files_outgrow_a_raft_entry() {
    let mut worker = worker(&[CaptureTime::ZERO]);
    (0..1000).for_each(|minute| pass_minute(&mut worker, minute));
    let WorkerEvent::Progress(progress) = last_outcome(&mut worker) else { panic!("there is no report") };
    assert_eq!(
        (progress.awaited.analysed(SECOND), progress.urgent),
        (Some(minute_start(MINUTES_PER_CUT as u64)), true)
    );
    worker.cut(COMMIT);
    assert!(worker.work());
}

#[test]
fn deltas_that_fill_the_output_budget_are_committed_though_no_packet_came() {
    let mut worker = worker(&[CaptureTime::ZERO, CaptureTime::ZERO]);
    worker.output_budget_bytes = 1;
    pass_minute(&mut worker, 0);
    let WorkerEvent::Progress(progress) = last_outcome(&mut worker) else { panic!("there is no report") };
    assert_eq!((worker.shards.values().filter(|shard| shard.changed).count(), progress.urgent), (1, true));
    worker.cut(COMMIT);
    assert!(worker.work());
}

#[test]
fn loading_a_shard_looks_at_no_other() {
    let mut worker = worker(&[minute_start(2), minute_start(3)]);
    worker.shards.values_mut().for_each(|shard| shard.sizes.stats.dormant = 1);
    let state = ShardState {
        shard: ShardId(2),
        position: minute_start(1),
        deltas: Vec::new(),
        mode: ShardMode::Running,
    };
    worker.handle(Job::LoadShard(state));
    worker.work();
    assert_eq!(
        (worker.progress.awaited.analysed(SECOND), worker.progress.load.dormant),
        (Some(minute_start(1)), 0)
    );
}

#[test]
fn a_resumed_shard_keeps_its_connections_though_it_commits_only_a_wait_before_it_moves() {
    let mut cluster = ClusterState::sample(&[CaptureTime::ZERO]);
    let mut stored = BTreeMap::new();
    // A new worker loads the shard, does `job`, and commits. Gives how many connections it has found.
    let mut turn = |cluster: &mut ClusterState, job: &dyn Fn(&mut Workers)| {
        let (shard, &crate::state::Shard { position, assigned_version, ref chain, .. }) =
            cluster.shards().next().unwrap();
        let deltas = chain.iter().map(|delta| Bytes::clone(&stored[&delta.object.id])).collect();
        let mut worker = worker(&[CaptureTime::ZERO]);
        worker.handle(Job::Reset { boot_nonce: 0 });
        worker.handle(Job::LoadShard(ShardState { shard, position, deltas, mode: cluster.mode(shard) }));
        while worker.work() {}
        let found = worker.shards[&shard].sizes.open_connections();
        job(&mut worker);
        while worker.work() {}
        let id = CommitId { sequence: cluster.member(COMMIT.node).last_commit + 1, ..COMMIT };
        worker.cut(id);
        let cut = worker.done.into_iter().find_map(|done| match done.event {
            WorkerEvent::Cut(mut cut) => cut.shards.pop(),
            _ => None,
        });
        if let Some(ShardCut { delta, position, open_connections, is_whole, .. }) = cut {
            let object = delta.to_ref([COMMIT.node].into_iter().collect());
            stored.insert(delta.id, delta.bytes);
            let delta = Delta { object, position, open_connections };
            let commit = Commit {
                id,
                state_version: cluster.version,
                shards: vec![ShardCommit { shard, assigned_version, delta, is_whole, owed: None }],
                released: Vec::new(),
                files: Vec::new(),
                totals: Default::default(),
                gaps: BTreeMap::new(),
            };
            cluster.apply(&Command::Advance { commits: vec![commit], published: Vec::new() });
        }
        found
    };
    turn(&mut cluster, &|worker| {
        send_syn(worker, ShardId(0));
    });
    for _ in 0..2 {
        let (shard, assigned_version) = (ShardId(0), cluster.shard(ShardId(0)).assigned_version);
        cluster.apply(&Command::Stop(vec![ShardFailure { shard, assigned_version, reason: "bug".into() }]));
    }
    turn(&mut cluster, &|worker| pass_minute(worker, 0));
    cluster.administer_now(Admin::ResumeShards);
    let commit_without_a_step = |worker: &mut Workers| worker.shard(ShardId(0)).changed = true;
    assert_eq!(turn(&mut cluster, &commit_without_a_step), 1);
    assert_eq!(cluster.member(COMMIT.node).last_commit, 3);
    assert_eq!(turn(&mut cluster, &|_| ()), 1, "the frozen connection is lost");
}

#[test]
fn very_many_records_are_committed_before_the_other_shards_have_closed_theirs() {
    let mut worker = worker(&[CaptureTime::ZERO; 3]);
    worker.records_per_cut = 2;
    (0..3).for_each(|shard| send_syn(&mut worker, ShardId(shard)));
    let mut taps = worker.taps.clone();
    Arc::make_mut(&mut taps)[0].until = Some(CaptureTime::from_secs(1));
    worker.handle(Job::Taps { taps, labels: labels() });
    assert_eq!([(); 2].map(|()| worker.work() && worker.progress.urgent), [false, true]);
    assert!(worker.has_work());
}

/// After a SYN in the first second, the tap says at `told_s` that it has lacked packets since the second one. Returns
/// whether a reader finds the record partial.
fn is_partial_by_a_late_gap(told_s: u64) -> bool {
    let (mut worker, at) = (worker(&[CaptureTime::ZERO]), CaptureTime::from_secs);
    send_syn(&mut worker, ShardId(0));
    let mut late = Gaps::default();
    late.earlier.insert(at(2)..at(told_s));
    for (from_s, to_s, gaps) in [(1, told_s, Gaps::default()), (told_s, 999, late.clone())] {
        let parts = vec![Part {
            shard: ShardId(0),
            covers: at(to_s) - at(from_s),
            gaps,
            slice: Bytes::new(),
            packets: 0,
        }];
        let data = Data { step_start: at(from_s), settled: CaptureTime::ZERO, is_steered: false, parts };
        worker.handle(Job::Data { tap: 0, incarnation: 1, data });
        while worker.work() {}
    }
    worker.cut(COMMIT);
    let cut = |event| if let WorkerEvent::Cut(cut) = event { Some(cut) } else { None };
    let cut = worker.done.drain(..).find_map(|done| cut(done.event)).unwrap();
    assert_eq!((cut.counters.totals.records, &cut.counters.gaps[&0]), (1, &late.earlier));
    let files = crosstap_export::seal("n1", cut.chunks);
    let late = files.iter().filter_map(|file| late_gaps::decode(&file.bytes, &file.path).ok());
    let (mut labels, mut records) = (Labels::default(), Vec::new());
    let late = LateGaps(late.collect()).numbered(&mut labels).unwrap();
    crosstap_export::decode_records(files[0].bytes.clone(), &mut labels, |record| records.push(record))
        .unwrap();
    records[0].mark_late(&late);
    !records[0].partial_reasons.is_empty()
}

#[test]
fn a_gap_that_is_found_late_counts_in_full_and_marks_the_records_that_are_still_open() {
    assert!(is_partial_by_a_late_gap(10));
}

#[test]
fn a_gap_that_is_found_late_marks_the_records_that_have_closed() {
    assert!(is_partial_by_a_late_gap(60), "the record had left");
}

/// Gives the shard one step in which each of so many clients has sent a SYN.
fn send_syns(worker: &mut Workers, step: u64, packets: u32) {
    let (length, shard) = (worker.layout.step, ShardId(0));
    let step_start = CaptureTime::ZERO + step * length;
    let syn = |port| {
        let ends = [format!("10.0.0.{step}:{port}"), "10.0.1.0:80".into()].map(|end| end.parse().unwrap());
        let (key, sender) = FlowKey::of(ends[0], ends[1]).unwrap();
        Packet { key, segment: Segment { time: step_start, flags: Flags::SYN, sender, ..Segment::default() } }
    };
    let syns = Vec::from_iter((0..packets).map(syn));
    let slice = Bytes::copy_from_slice(Encoder::default().encode(&syns, step_start));
    let parts = vec![Part { shard, covers: length, gaps: Default::default(), slice, packets }];
    worker.handle(Job::Data {
        tap: 0,
        incarnation: 1,
        data: Data { step_start, settled: CaptureTime::ZERO, is_steered: false, parts },
    });
}

/// Its shard has gone on without ten steps of its tap.
fn worker_in_debt() -> Workers {
    let mut worker = worker(&[CaptureTime::ZERO]);
    send_syns(&mut worker, 0, 1);
    worker.handle(Job::Leaves([Leave::Behind { until: CaptureTime::ZERO + 11 * worker.layout.step }].into()));
    while worker.work() {}
    worker
}

#[test]
fn late_slices_beyond_their_room_hold_the_taps_up_and_wait_for_no_step() {
    let mut worker = worker_in_debt();
    send_syns(&mut worker, 1, 100);
    worker.late_room_bytes = worker.late_bytes();
    assert!(!worker.has_work() && !worker.progress.awaited.has_enough_late);
    send_syns(&mut worker, 2, 100);
    assert!(matches!(last_outcome(&mut worker), WorkerEvent::Progress(own) if own.awaited.has_enough_late));
    while worker.work() {}
    assert!(matches!(last_outcome(&mut worker), WorkerEvent::Progress(own) if !own.awaited.has_enough_late));
    assert_eq!((worker.late_bytes(), worker.packets), (0, 201));
}

#[test]
fn a_task_takes_no_more_late_steps_than_a_commit_has_room_for_and_the_rest_stay_owed() {
    let mut worker = worker_in_debt();
    let step = worker.layout.step;
    (1..=11).for_each(|step| send_syns(&mut worker, step, 1000));
    worker.output_budget_bytes = 100_000 * worker.threads;
    for taken in 1..=9 {
        let packets = worker.packets;
        assert!(worker.work());
        worker.cut(COMMIT);
        let cut = worker.done.drain(..).find_map(|done| match done.event {
            WorkerEvent::Cut(cut) => Some(cut),
            _ => None,
        });
        let ShardCut { position, ack_states, .. } = &cut.unwrap().shards[0];
        assert_eq!(worker.packets - packets, 1000);
        assert_eq!(ack_states[0].answered(*position), CaptureTime::ZERO + (taken + 1) * step);
    }
    while worker.work() {}
    assert_eq!((worker.packets, worker.shards[&ShardId(0)].coverage.debts().count()), (11_001, 0));
}

#[test]
fn full_tables_make_room_for_late_slices_only_while_time_is_owed() {
    let budget_of_next_step = |worker: &mut Workers, step| {
        worker.late_room_bytes = 1000;
        worker.handle(Job::Budget { shard_bytes: 100_000 });
        (1..=step).for_each(|step| send_syns(worker, step, 1));
        match worker.next_task().unwrap().work {
            Work::Track { change: tables::Change::Step { budget_bytes, .. }, .. } => budget_bytes,
            _ => panic!("it is no step"),
        }
    };
    let mut calm = worker(&[CaptureTime::ZERO]);
    send_syns(&mut calm, 0, 1);
    let budgets = [budget_of_next_step(&mut calm, 0), budget_of_next_step(&mut worker_in_debt(), 11)];
    assert_eq!(budgets, [100_000, 98_000]);
}

#[test]
fn what_one_shard_shows_of_a_capturing_taps_clock_reaches_the_others_without_a_message() {
    for is_steered in [true, false] {
        let mut worker = worker(&[CaptureTime::ZERO; 2]);
        let taps = Arc::new(vec![worker.taps[0].clone(); 2]);
        let labels =
            Labels::new(["a", "b"].map(|tap| (tap.into(), "site".into())).into(), Default::default());
        worker.handle(Job::Taps { taps, labels: Arc::new(labels) });
        for (second, tap) in (0..12u8).flat_map(|second| [(second, 0), (second, 1)]) {
            let step_start = CaptureTime::from_secs(second.into());
            let ends = [([10, 0, 0, second], 40_000), ([10, 0, 1, 0], 80)].map(std::net::SocketAddr::from);
            let (key, client) = FlowKey::of(ends[0], ends[1]).unwrap();
            let packet = |ms, sender, flags, seq, ack| {
                let time = step_start + Micros::from_millis(ms);
                Packet { key, segment: Segment { time, sender, flags, seq, ack, ..Segment::default() } }
            };
            // The second tap's clock is ahead, so the ACK seems to come before the SYN-ACK.
            let packets = match tap {
                0 => vec![packet(10, client, Flags::SYN, 1, 0), packet(30, client, Flags::ACK, 2, 8)],
                _ => vec![packet(120, client.other(), Flags::SYN | Flags::ACK, 7, 2)],
            };
            let slice = Encoder::default().encode(&packets, step_start).to_vec().into();
            let (gaps, packets) = (Gaps::default(), packets.len() as u32);
            let parts = vec![Part { shard: ShardId(0), covers: SECOND, gaps, slice, packets }];
            let data = Data { step_start, settled: CaptureTime::ZERO, is_steered, parts };
            worker.handle(Job::Data { tap, incarnation: 1, data });
            while worker.work() {}
        }
        assert_eq!(worker.shard(ShardId(1)).lend().clock_moves.is_empty(), !is_steered);
    }
}
