//! What a panic in a shard's analysis must come to.

use std::collections::BTreeSet;
use std::io::Cursor;

use crosstap_cluster::state::ShardMode;
use crosstap_export::{Labels, decode_records};
use crosstap_packet::FlowKey;
use crosstap_protocol::admin::Admin;
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_record::Record;
use crosstap_slice::{Sharding, SpoolReader};
use crosstap_timing::{CaptureTime, SECOND};

use crate::check;
use crate::parts::host::Bug;
use crate::scenario::{Fault, Kind, Scenario};
use crate::time::at;
use crate::workload::{HASH_KEY, Workload};
use crate::world::World;

const SHARDS: u16 = 6;
const VICTIM: ShardId = ShardId(4);

fn scenario(seed: u64, faults: &[(Kind, u64)]) -> Scenario {
    let fault = |&(kind, start): &(Kind, u64)| Fault {
        at: at(start),
        duration: 3 * SECOND,
        kind,
        node: None,
        tap: 0,
    };
    let mut scenario = Scenario {
        profile: format!("carrier,packets=20,data=30%,seed={seed},taps=3,pps=600,duration=90s"),
        faults: faults.iter().map(fault).collect(),
        ..Scenario::calm(seed, 3, 3, SHARDS)
    };
    scenario.tuning.workers = 1 + seed as usize % 2;
    scenario
}

/// The steps of the slices that were not counted, by shard.
fn uncounted(world: &World) -> BTreeSet<(ShardId, CaptureTime)> {
    let acks = world.agents.iter().flat_map(|agent| &agent.acks);
    assert!(acks.clone().all(|ack| ack.status != AckStatus::Dropped));
    acks.filter(|ack| ack.status == AckStatus::Refused)
        .map(|a| (ShardId(a.slice.shard), a.step_start))
        .collect()
}

fn records_of(world: &World, shard: ShardId) -> Vec<Record> {
    let (mut records, sharding) = (Vec::new(), Sharding::new(HASH_KEY, SHARDS));
    for (_, (bytes, _)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
        decode_records(bytes.clone(), &mut Labels::default(), |record| records.push(record)).unwrap();
    }
    records
        .retain(|record| sharding.shard_of(&FlowKey::of(record.client, record.server).unwrap().0) == shard.0);
    records
}

#[test]
fn a_slice_that_panics_stops_its_shard_alone_and_is_kept() {
    for seed in 0..4 {
        let mut scenario = scenario(seed, &[]);
        (scenario.live, scenario.live_buffer_bytes) = (seed < 3, 50_000);
        scenario.tap_disk.waits = false;
        scenario.profile.push_str(",skew=0,duration=240s");
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        let from = world.capture_time(at(30));
        world.bug = Some(Bug::InSlices { shard: VICTIM, from });
        world.run_until(at(45)).unwrap();
        let owner = world.raft.cluster.shard(VICTIM).owner.unwrap().index();
        world.begin(Fault { at: at(45), duration: 3 * SECOND, kind: Kind::Kill, node: Some(owner), tap: 0 });
        world.run().unwrap();
        check::promises(&mut world).unwrap();

        let status = world.hosts[(owner + 1) % 3].process.as_ref().unwrap().node.status();
        let [stop] = &status.stopped_shards[..] else { panic!("{:?}", status.stopped_shards) };
        assert_eq!((stop.shard, stop.frozen), (VICTIM, false));
        assert!(uncounted(&world).iter().all(|&(shard, step)| shard == VICTIM && step >= stop.since));
        let refused = world.agents[0].acks.iter().filter(|ack| ack.status == AckStatus::Refused);
        let refused_bytes: usize = refused.map(|ack| ack.slice.bytes.len()).sum();
        assert!(refused_bytes as u64 > scenario.live_buffer_bytes, "{refused_bytes} would not fill a buffer");
        for shard in (0..SHARDS).map(ShardId) {
            let is_partial = |record: &Record| !record.partial_reasons.is_empty();
            assert_eq!(records_of(&world, shard).iter().any(is_partial), shard == VICTIM);
        }

        // Only the first owner met the bug, although the shard has moved since.
        let keepers: Vec<_> = world.hosts.iter().filter(|host| !host.disk.kept.is_empty()).collect();
        assert_eq!(keepers.len(), 1);
        let kept = keepers[0].disk.kept.iter().map(|(name, bytes)| {
            let mut spool = SpoolReader::new(Cursor::new(bytes)).unwrap();
            let entry = spool.next_entry().unwrap().unwrap();
            (name.split('.').next().unwrap(), spool.read(&entry).unwrap().slices.remove(0).bytes)
        });
        let sent = workload.tap_names.iter().zip(&workload.batches).filter_map(|(name, batches)| {
            let batch = batches.iter().find(|batch| batch.from == from)?;
            Some((name.as_str(), batch.slices.iter().find(|slice| slice.shard == VICTIM.0)?.bytes.clone()))
        });
        assert_eq!(kept.collect::<BTreeSet<_>>(), sent.collect());
    }
}

#[test]
fn a_resumed_shard_makes_whole_records_again() {
    let scenario = scenario(0, &[]);
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    let from = world.capture_time(at(30));
    world.bug = Some(Bug::InSlices { shard: VICTIM, from });
    world.run_until(at(40)).unwrap();
    assert_eq!(world.raft.cluster.mode(VICTIM), ShardMode::Stopped);
    world.bug = Some(Bug::Fixed);
    world.orders.push(Admin::ResumeShards);
    world.run().unwrap();
    check::promises(&mut world).unwrap();

    assert!(world.raft.cluster.stopped.is_empty());
    assert!(uncounted(&world).last().unwrap().1 < world.capture_time(at(40)));
    let later = |record: &&Record| record.first_seen > world.capture_time(at(60));
    let records = records_of(&world, VICTIM);
    assert!(records.iter().filter(later).count() > 50);
    // The run ends within a handshake's back-off. `promises` has compared these with the reference.
    let mut reasons = records.iter().filter(later).flat_map(|record| record.partial_reasons.iter());
    assert!(reasons.all(|reason| reason == crosstap_record::PartialReason::AfterGap));
}

/// The nodes are restarted with the fix.
#[test]
fn connections_that_panic_as_they_close_are_frozen_and_exported_after_the_fix() {
    let scenario = Scenario { storm: true, ..scenario(1, &[(Kind::PowerCut, 70)]) };
    let workload = Workload::new(&scenario);
    let mut world = World::new(&scenario, &workload, false);
    world.bug = Some(Bug::InRecords);
    world.run_until(at(70)).unwrap();
    world.bug = Some(Bug::Fixed);
    world.run_until(at(80)).unwrap();
    assert!((0..SHARDS).map(ShardId).all(|shard| world.raft.cluster.mode(shard) == ShardMode::Frozen));
    assert!(world.sink.is_empty());
    world.orders.push(Admin::ResumeShards);
    world.run().unwrap();
    // This finds every packet that was acknowledged before the panics.
    check::promises(&mut world).unwrap();

    for shard in (0..SHARDS).map(ShardId) {
        let began_early = |record: &Record| record.first_seen < world.capture_time(at(15));
        assert!(records_of(&world, shard).iter().any(began_early));
        let refused = uncounted(&world).into_iter().filter(|&(other, _)| other == shard);
        let refused_time = refused.count() as u64 * scenario.layout.step;
        assert!(refused_time > 38 * SECOND, "a frozen shard goes on answering");
    }
}
