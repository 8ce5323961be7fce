//! One checker for each promise, on what the taps were told and what reached the sink.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_cluster::state::{ClusterState, Tap};
use crosstap_export::decode_records;
use crosstap_export::layout::RecordPath;
use crosstap_packet::FlowKey;
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::tap_buffer::{AckStatus, BatchId};
use crosstap_record::{Ending, PartialReason, Record};
use crosstap_slice::{Sharding, runs};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};
use crosstap_verify::{
    Closings, earlier_tries, exposure, is_hurt, is_in_reference, late_connections_count_once,
};

use crate::deadlines::Deadlines;
use crate::gaps::{Gap, every_give_up_has_a_cause, overlap, possible_gaps};
use crate::lateness::{Arrival, none_is_uncounted};
use crate::processor::LateStep;
use crate::reference::Reference;
use crate::summaries::is_inherent;
use crate::violation::Violation;
use crate::workload::HASH_KEY;
use crate::world::World;

/// The records of each key, with the capture time at which each reached the sink.
type Exported = BTreeMap<FlowKey, Vec<(Record, CaptureTime)>>;

pub fn promises(world: &mut World) -> Result<(), Violation> {
    let (mut labels, mut arrivals) = (world.workload.labels(), Vec::new());
    let (mut exported, mut closings) = (Exported::new(), Closings::default());
    let (late, sharding) = (world.late_taps(), Sharding::new(HASH_KEY, world.scenario.layout.shards));
    for (name, (bytes, arrived)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
        let path = RecordPath::parse(name).expect("record files are named by the layout");
        let (at, changes_before) = (world.capture_time(*arrived), world.raft.changes_before[name]);
        let keep = |record: Record| {
            closings.add(&path, &record);
            // Late packets' time begins no sooner than an idle timeout before their shard takes them, under the timeouts of then.
            let is_its_own =
                |step: &&LateStep| step.at <= *arrived && step.shard.0 == sharding.shard_of(&key_of(&record));
            let taken = is_hurt(&record).then(|| world.late_steps.iter().rfind(is_its_own)).flatten();
            let taken = taken.map_or(CaptureTime::ZERO, |step| late.schedule.silent_before(step.position));
            let heard = late.heard_in(&record, record.last_seen).max(taken);
            arrivals.push(Arrival { seen: record.last_seen.max(taken), heard, at, changes_before });
            exported.entry(key_of(&record)).or_default().push((record, at));
        };
        decode_records(bytes.clone(), &mut labels, keep).expect("the sink's files can be read");
    }
    let records = || exported.values().flatten().map(|(record, _)| record);
    world.figures.resumed_records = records().filter(|record| record.resumed_from.is_some()).count();
    world.figures.records = records().count();
    world.figures.partial_records = records().filter(|record| !record.partial_reasons.is_empty()).count();

    one_record_each(&exported)?;
    another_agent_has_every_overlap(world)?;
    acknowledged_packets_count_once(world, &exported)?;
    world.paused_shards_acknowledge_nothing()?;
    let reference = Reference::new(world, world.schedule_of_timeouts());
    whole_records_are_right(world, &reference, &exported)?;
    if world.scenario.captures_frames() {
        world.captures_mark_their_losses()?;
        world.only_wrong_clocks_cost_packets()?;
    } else {
        partial_records_have_a_cause(world, &exported)?;
    }
    evictions_are_counted(world, &exported)?;
    none_is_uncounted(world, &arrivals)?;
    records_are_on_time(world, &exported)?;
    crate::summaries::check(world, &records().collect::<Vec<_>>(), &closings, &reference)
}

/// Call it after each change of the taps, with what they were `before`.
pub fn recordings_stay_apart(before: &[Tap], cluster: &ClusterState) -> Result<(), Violation> {
    let (was_live, is_live) = (before.iter().any(Tap::is_live), cluster.taps.iter().any(Tap::is_live));
    let intrudes = |(old, new): &(&Tap, &Tap)| {
        let is_awaited = new.until.is_none_or(|until| until > cluster.highest_position().max(new.from));
        new.feed.is_some_and(|feed| !feed.live)
            && ((is_live && is_awaited) || (was_live && is_live && old.feed != new.feed) || old.is_live())
    };
    match before.iter().zip(cluster.taps.iter()).find(intrudes) {
        Some(change) => Err(Violation::Mixed(format!("{change:?}"))),
        None => Ok(()),
    }
}

fn key_of(record: &Record) -> FlowKey {
    FlowKey::of(record.client, record.server).expect("both endpoints are of one family").0
}

fn one_record_each(exported: &Exported) -> Result<(), Violation> {
    let mut seen = BTreeSet::new();
    let identity = |r: &Record| (r.client, r.server, r.client_isn, r.first_seen, r.last_seen);
    match exported.values().flatten().find(|(record, _)| !seen.insert(identity(record))) {
        Some((record, _)) => Err(Violation::Duplicate(format!("{record:?}"))),
        None => Ok(()),
    }
}

/// An agent spools no slice that it calls overlap, so another agent of its tap must have pushed that slice too.
fn another_agent_has_every_overlap(world: &World) -> Result<(), Violation> {
    let layout = world.scenario.layout;
    for agent in &world.agents {
        for ack in agent.acks.iter().filter(|ack| ack.status == AckStatus::Overlap) {
            let others =
                world.agents.iter().filter(|&other| other.tap == agent.tap && !std::ptr::eq(other, agent));
            let of_step = others
                .flat_map(|other| &other.pushed)
                .filter(|batch| layout.floor(batch.to - MICROSECOND) == ack.step_start);
            if !of_step.flat_map(|batch| &batch.slices).any(|slice| slice.shard == ack.slice.shard) {
                let id = (agent.tap, ack.step_start, ack.slice.shard);
                return Err(Violation::Miscounted(format!(
                    "{id:?} was left to another agent, but none pushed it"
                )));
            }
        }
    }
    Ok(())
}

/// A slice that was never answered, because its agent died, may be counted or not.
fn acknowledged_packets_count_once(world: &World, exported: &Exported) -> Result<(), Violation> {
    let layout = world.scenario.layout;
    // By tap, step and shard: the slice, whether it must be counted, and whether it may be.
    let mut slices = BTreeMap::new();
    let mut acknowledged = BTreeSet::new();
    for agent in &world.agents {
        let statuses: BTreeMap<_, _> =
            agent.acks.iter().map(|a| ((a.step_start, a.slice.shard), a.status)).collect();
        for (batch, slice) in
            agent.pushed.iter().flat_map(|batch| batch.slices.iter().map(move |s| (batch, s)))
        {
            let step = layout.floor(batch.to - MICROSECOND);
            let (status, id) = (statuses.get(&(step, slice.shard)), (agent.tap, step, slice.shard));
            let (_, must, may) = slices.entry(id).or_insert((slice, false, false));
            let is_abandoned = step < world.abandoned_before;
            *must |= status == Some(&AckStatus::Counted) && !is_abandoned;
            // An abandoned shard has forgotten what it counted, and refuses it all.
            *may |= status.is_none_or(|&status| {
                status == AckStatus::Counted || (status == AckStatus::Refused && is_abandoned)
            });
            // The agent that delivered it may have been replaced before it heard the answer.
            *may |= status == Some(&AckStatus::Overlap);
            if status == Some(&AckStatus::Counted)
                && world.scenario.is_live(agent.tap)
                && !acknowledged.insert(id)
            {
                return Err(Violation::Miscounted(format!("two agents were told that {id:?} was counted")));
            }
        }
    }
    // The agent that pushed a slice may take the tap back, and find the shard past it.
    let is_doubted = |id| {
        let mut acks =
            world.agents.iter().flat_map(|agent| agent.acks.iter().map(move |ack| (agent.tap, ack)));
        acks.any(|(tap, ack)| ack.is_doubtful && (tap, ack.step_start, ack.slice.shard) == id)
    };
    for agent in &world.agents {
        let first = agent.pushed.iter().find(|batch| !batch.slices.is_empty());
        let began = first.map_or(CaptureTime::MAX, |batch| layout.floor(batch.to - MICROSECOND));
        for ack in agent.acks.iter().filter(|ack| ack.status == AckStatus::Counted && ack.step_start < began)
        {
            let id = (agent.tap, ack.step_start, ack.slice.shard);
            let is_new = acknowledged.insert(id);
            match slices.get_mut(&id) {
                Some((slice, must, may)) if is_new && **slice == ack.slice && (*may || is_doubted(id)) => {
                    (*must, *may) = (ack.step_start >= world.abandoned_before, true);
                }
                _ => return Err(Violation::Miscounted(format!("{id:?} was inherited, and not awaited"))),
            }
        }
    }
    // An agent may have sent what it found on the disk, and lost the tap before the answer.
    for agent in &world.agents {
        let others = world.tap_disks[agent.tap].has_held.iter().filter(|(id, _)| id.feed != agent.feed);
        let found =
            BTreeSet::from_iter(others.map(|&(id, shard)| (layout.floor(id.to - MICROSECOND), shard)));
        for &(step, shard) in agent.unacked.iter().filter(|slice| found.contains(slice)) {
            slices.entry((agent.tap, step, shard)).and_modify(|(_, _, may)| *may = true);
        }
    }
    for id in world.slices_that_disks_must_deliver() {
        // A file that is to be kept also has the slices that were dropped before it was written.
        slices.entry(id).and_modify(|(_, must, may)| *must |= *may || !world.scenario.tap_disk.keeps);
    }
    let mut bounds: BTreeMap<FlowKey, (u64, u64)> = exported.keys().map(|&key| (key, (0, 0))).collect();
    for ((_, step, _), (slice, must, may)) in slices {
        for run in runs(&slice.bytes, step..step + layout.step) {
            let (least, most) = bounds.entry(run.key).or_default();
            *least += u64::from(run.packets) * u64::from(must);
            *most += u64::from(run.packets) * u64::from(may);
        }
    }
    for (key, (least, most)) in bounds {
        let counted: u64 =
            exported.get(&key).into_iter().flatten().map(|(r, _)| r.c2s.sightings + r.s2c.sightings).sum();
        if !(least..=most).contains(&counted) {
            return Err(Violation::Miscounted(format!(
                "{key:?} has {counted} sightings, not {least} to {most}"
            )));
        }
    }
    Ok(())
}

impl World<'_> {
    /// By tap, step and shard: what has waited on a sound disk, unless the cluster had a reason to go on without it.
    fn slices_that_disks_must_deliver(&self) -> impl Iterator<Item = (usize, CaptureTime, u16)> {
        let is_plain = !self.scenario.taps_change
            && !self.scenario.captures_frames()
            && !self.pauses.are_allowed
            && self.bug.is_none()
            && self.abandoned_before == CaptureTime::ZERO;
        let disks =
            self.tap_disks.iter().enumerate().filter(move |(_, disk)| is_plain && disk.slow_from.is_none());
        disks.flat_map(move |(tap, disk)| {
            let given_up = self.raft.cluster.taps[tap].given_up;
            // Of two agents that run side by side, either may be the one that delivers.
            let is_replaced = move |id: &BatchId| {
                let others = self.agents.iter().filter(|agent| agent.tap == tap && agent.feed != id.feed);
                let mut batches = others.flat_map(|agent| &agent.pushed);
                batches.any(|batch| batch.to == id.to && batch.from > CaptureTime::ZERO && batch.lossy)
            };
            let held = disk.has_held.iter().filter(move |(id, _)| {
                id.from >= given_up && !is_replaced(id) && !disk.came_late.contains(id)
            });
            held.map(move |&(id, shard)| (tap, self.scenario.layout.floor(id.to - MICROSECOND), shard))
        })
    }
}

fn whole_records_are_right(
    world: &World,
    reference: &Reference,
    exported: &Exported,
) -> Result<(), Violation> {
    no_whole_record_lacks_part_of_a_tap(world, reference, exported)?;
    let Reference { records, with_other_ends, undecided, ends_in_the_past, .. } = reference;
    let (usual, late) = (by_key(records), world.late_taps());
    let others = BTreeMap::from_iter(with_other_ends.iter().map(|(ends, all)| (ends, by_key(all))));
    let sharding = Sharding::new(HASH_KEY, world.scenario.layout.shards);
    exported.iter().filter(|(key, _)| !undecided.contains(key)).try_for_each(|(key, records)| {
        let right = others.get(&world.ends.of(ShardId(sharding.shard_of(key)))).unwrap_or(&usual);
        let records: Vec<_> = records.iter().map(|(record, _)| record).collect();
        let right = right.get(key).map_or(&[][..], Vec::as_slice);
        late_connections_count_once(&records, right, &late).map_err(Violation::Miscounted)?;
        compare(&records, right, *ends_in_the_past)
    })
}

fn by_key(records: &[Record]) -> BTreeMap<FlowKey, Vec<&Record>> {
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    records.iter().for_each(|record| by_key.entry(key_of(record)).or_default().push(record));
    by_key
}

/// Holds one key's `records` against the `right` ones.
fn compare(records: &[&Record], right: &[&Record], ends_in_the_past: bool) -> Result<(), Violation> {
    let is_right = |record: &Record| {
        let closed_early = ends_in_the_past && record.ending == Ending::Idle;
        is_in_reference(record, right)
            || (closed_early
                && is_in_reference(&Record { ending: Ending::EndOfFeed, ..record.clone() }, right))
    };
    match records.iter().find(|record| has_sure_counts(record) && !is_right(record)) {
        Some(record) => Err(Violation::SilentlyWrong(format!("{record:?}\nis none of\n{right:?}"))),
        None => Ok(()),
    }
}

/// Whether no fault is said to have changed more than its origin.
fn has_sure_counts(record: &Record) -> bool {
    record.partial_reasons.iter().all(|reason| is_inherent(reason) || reason == PartialReason::AfterGap)
}

/// The reference lacks the same packets, so comparing with it would not show this.
fn no_whole_record_lacks_part_of_a_tap(
    world: &World,
    reference: &Reference,
    exported: &Exported,
) -> Result<(), Violation> {
    let schedule = world.schedule_of_timeouts();
    let mut records = exported.values().flatten().map(|(record, _)| record);
    match records.find(|r| has_sure_counts(r) && reference.lacks_part_of_a_tap(&key_of(r), r, &schedule)) {
        Some(record) => Err(Violation::SilentlyWrong(format!("one of its taps came or went: {record:?}"))),
        None => Ok(()),
    }
}

/// Connections on one key decide each other's stragglers, so a gap near one is a cause for all.
fn partial_records_have_a_cause(world: &World, exported: &Exported) -> Result<(), Violation> {
    let (gaps, schedule) = (possible_gaps(world), world.schedule_of_timeouts());
    let late = world.late_taps();
    every_give_up_has_a_cause(world, &gaps)?;
    let sharding = Sharding::new(HASH_KEY, world.scenario.layout.shards);
    for (key, records) in exported {
        let shard = ShardId(sharding.shard_of(key));
        let has_gap = |tap: usize| {
            let is_near = |gap: &Range<CaptureTime>, record| overlap(gap, &exposure(record, &schedule));
            gaps.iter().any(|Gap { tap: of, span, .. }| {
                *of == tap && records.iter().any(|(record, _)| is_near(span, record))
            })
        };
        let of_key = || records.iter().map(|(record, _)| record);
        let was_behind =
            |record: &Record| record.missing_taps.iter().any(|&tap| late.may_name(tap, record, of_key()));
        let names_a_healthy_tap = of_key().any(|record| {
            record
                .missing_taps
                .iter()
                .any(|&tap| !has_gap(tap.into()) && !late.may_name(tap, record, of_key()))
        });
        let lacks_cause = |(record, _): &(Record, CaptureTime), reason| match reason {
            PartialReason::AfterGap => {
                let tries = earlier_tries(record, &schedule);
                !gaps.iter().any(|gap| overlap(&gap.span, &tries))
                    && !world.pauses.touch(shard, &tries)
                    && world.abandoned_before == CaptureTime::ZERO
                    && world.bug.is_none()
            }
            PartialReason::EarlierTapGap if was_behind(record) => names_a_healthy_tap,
            PartialReason::TapGap | PartialReason::EarlierTapGap => {
                names_a_healthy_tap || !(0..world.scenario.taps).any(has_gap)
            }
            PartialReason::Evicted | PartialReason::AfterEviction => !world.scenario.cramped,
            PartialReason::TapBehind => names_a_healthy_tap || !was_behind(record),
            PartialReason::StateLost => {
                world.abandoned_before == CaptureTime::ZERO
                    && world.bug.is_none()
                    && !of_key().any(|record| world.pauses.touch(shard, &exposure(record, &schedule)))
            }
            // No simulated tap reads a capture.
            PartialReason::Unwatched | PartialReason::SkippedTunnel => true,
            // Alone, these are compared with the reference.
            PartialReason::Overflow | PartialReason::Ambiguous => false,
        };
        if let Some((record, _)) =
            records.iter().find(|one| one.0.partial_reasons.iter().any(|reason| lacks_cause(one, reason)))
        {
            return Err(Violation::NeedlesslyPartial(format!("{record:?}")));
        }
    }
    Ok(())
}

fn evictions_are_counted(world: &World, exported: &Exported) -> Result<(), Violation> {
    let evicted: Vec<_> =
        exported.values().flatten().filter(|(record, _)| record.ending == Ending::Evicted).collect();
    let counted = world.raft.cluster.totals.evicted_records;
    if evicted.len() as u64 != counted
        || evicted.iter().any(|(r, _)| !r.partial_reasons.contains(PartialReason::Evicted))
    {
        return Err(Violation::UncountedEviction(format!(
            "{} records were evicted and {counted} counted",
            evicted.len()
        )));
    }
    Ok(())
}

fn records_are_on_time(world: &mut World, exported: &Exported) -> Result<(), Violation> {
    let Some(deadlines) = Deadlines::of(world) else { return Ok(()) };
    let (deadline, mut worst_delay, mut violations) = (world.deadline(), Micros::ZERO, Vec::new());
    let late = world.late_taps();
    for (record, arrived) in exported.values().flatten() {
        match deadlines.delay(
            late.heard_in(record, record.last_seen),
            deadline.allowed(record.last_seen),
            *arrived,
        ) {
            Ok(delay) => worst_delay = worst_delay.max(delay),
            Err(overdue) => violations.push(overdue.into_violation(Violation::Late, &format!("{record:?}"))),
        }
    }
    world.figures.worst_delay = worst_delay;
    violations.into_iter().next().map_or(Ok(()), Err)
}
