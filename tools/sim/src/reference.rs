//! The records of a run in which nothing was missing: one tracker, with no cluster around it.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_conntrack::{Schedule, Tracker, TrackerScratch};
use crosstap_export::{Exporter, seal};
use crosstap_packet::{FlowKey, TapId};
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_record::Record;
use crosstap_slice::runs;
use crosstap_timing::{CaptureTime, MICROSECOND};
use crosstap_verify::Summaries;

use crate::ends::End;
use crate::workload::HASH_KEY;
use crate::world::World;

pub struct Reference {
    /// Those of a shard that reached only the last end of all feeds.
    pub records: Vec<Record>,
    /// Those of a shard that reached each other series of ends.
    pub with_other_ends: BTreeMap<BTreeSet<End>, Vec<Record>>,
    pub summaries: Summaries,
    /// Keys with packets that a tap sent after the time of its retirement, and that got no answer.
    pub undecided: BTreeSet<FlowKey>,
    /// By key, the time of each packet that is certain not to be counted, and its tap.
    left_out: BTreeMap<FlowKey, Vec<(CaptureTime, TapId)>>,
    /// Whether an order put the end of all feeds in time that shards had already passed.
    pub ends_in_the_past: bool,
}

impl Reference {
    /// Takes every packet of every tap. Where taps come and go, it leaves out the time in which they were not
    /// declared, except what they were told was counted.
    pub fn new(world: &World, schedule: Schedule) -> Reference {
        let (layout, batches) = (world.scenario.layout, &world.workload.batches);
        let taps_stay = !world.scenario.taps_change;
        let (mut counted, mut unacked) = (BTreeSet::new(), BTreeSet::new());
        for agent in &world.agents {
            let acks = agent.acks.iter().filter(|ack| ack.status == AckStatus::Counted);
            counted.extend(acks.map(|ack| (agent.tap, ack.step_start, ack.slice.shard)));
            unacked.extend(agent.unacked.iter().map(|&(step_start, shard)| (agent.tap, step_start, shard)));
        }

        let mut steps: BTreeMap<CaptureTime, Vec<(TapId, &[u8])>> = BTreeMap::new();
        let (mut undecided, mut left_out) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        for (tap, batch) in
            batches.iter().enumerate().flat_map(|(tap, all)| all.iter().map(move |b| (tap, b)))
        {
            let step_start = layout.floor(batch.to - MICROSECOND);
            let step = steps.entry(step_start).or_default();
            for slice in &batch.slices {
                let id = (tap, step_start, slice.shard);
                if taps_stay || world.declarations.cover(tap, step_start) || counted.contains(&id) {
                    step.push((tap as TapId, &slice.bytes[..]));
                    continue;
                }
                for run in runs(&slice.bytes, step_start..step_start + layout.step) {
                    if unacked.contains(&id) {
                        undecided.insert(run.key);
                        continue;
                    }
                    let packets = left_out.entry(run.key).or_default();
                    packets.extend(run.segments().map(|segment| (segment.time, tap as TapId)));
                }
            }
        }
        let end_time = if taps_stay {
            batches.iter().filter_map(|all| all.last()).map(|batch| batch.to).max()
        } else {
            world.raft.cluster.taps.iter().filter_map(|tap| tap.until).max()
        };
        steps.retain(|_, slices| !slices.is_empty());
        let track = |ends: &BTreeSet<End>| {
            let (mut tracker, mut scratch) =
                (Tracker::new(schedule.clone(), HASH_KEY), TrackerScratch::default());
            let (mut records, mut exporter) = (Vec::new(), Exporter::new(world.workload.labels().into()));
            let mut kept = (&mut records, &mut exporter);
            let mut ends = ends.iter().peekable();
            for (&step_start, slices) in &steps {
                while let Some(end) = ends.next_if(|end| end.position <= step_start) {
                    tracker.finish(end.at, &mut kept);
                }
                tracker.analyse(&mut scratch, step_start..step_start + layout.step, slices, &mut kept);
            }
            ends.for_each(|end| tracker.finish(end.at, &mut kept));
            tracker.finish(end_time.unwrap_or(CaptureTime::ZERO), &mut kept);
            (records, exporter)
        };
        let mut histories =
            BTreeSet::from_iter((0..layout.shards).map(|shard| world.ends.of(ShardId(shard))));
        histories.retain(|ends| ends.iter().any(|end| Some(end.at) != end_time));
        let with_other_ends = histories.iter().map(|ends| (ends.clone(), track(ends).0)).collect();
        let ends_in_the_past =
            world.raft.cluster.taps.iter().any(|tap| {
                !taps_stay && (Some(tap.from) > end_time || (tap.retired && tap.until == end_time))
            });
        let (records, mut exporter) = track(&BTreeSet::new());
        let files = seal("reference", vec![exporter.cut()]);
        let summaries =
            Summaries::of(files.iter().map(|file| (file.path.as_str(), &file.bytes[..], CaptureTime::ZERO)));
        Reference {
            records,
            with_other_ends,
            summaries: summaries.expect("they were just written"),
            undecided,
            left_out,
            ends_in_the_past,
        }
    }

    /// Whether a tap that is in the record had more packets on its key, in the time in which they could have
    /// joined it, while the tap was not declared.
    pub fn lacks_part_of_a_tap(&self, key: &FlowKey, record: &Record, schedule: &Schedule) -> bool {
        let window = schedule.silent_before(record.first_seen)..schedule.deadline(record.last_seen);
        self.left_out.get(key).into_iter().flatten().any(|(time, tap)| {
            window.contains(time) && (record.c2s.taps.contains(tap) || record.s2c.taps.contains(tap))
        })
    }
}
