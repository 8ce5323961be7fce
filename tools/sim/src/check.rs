//! One checker for each promise, on what the taps were told and what reached the sink.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_export::{Labels, decode_records};
use crosstap_packet::FlowKey;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_record::{Ending, PartialReason, Record};
use crosstap_slice::runs;
use crosstap_timing::SECOND;

use crate::gaps::{Gap, UNCOMMITTED_US, every_give_up_has_a_cause, possible_gaps};
use crate::reference::Reference;
use crate::scenario::Kind;
use crate::world::World;

/// What the promised 30 s leave after the default idle timeout and batch length.
const ALLOWANCE_US: u64 = 30 * SECOND - 18 * SECOND - SECOND / 4;

#[derive(Debug)]
pub enum Violation {
    /// A connection's records lack packets that were acknowledged, or hold some that were not.
    Miscounted(String),
    Duplicate(String),
    Late(String),
    /// A record that is not partial differs from the run without faults.
    SilentlyWrong(String),
    /// A record is partial although nothing was missing.
    NeedlesslyPartial(String),
    /// A tap was given up on before it was due, or after it was back.
    NeedlessGiveUp(String),
    /// The timeouts are not those that were ordered, or hold from the wrong time.
    WrongSettings(String),
    UncountedEviction(String),
    UncountedLateness(String),
    Stuck(String),
    /// A command took effect twice.
    Repeated(String),
    /// The cluster's time is in the future.
    RanAway(String),
    /// A tap lost packets although its clock was right.
    NeedlesslyLost(String),
}

/// The records of each key, with the time at which each reached the sink.
type Exported = BTreeMap<FlowKey, Vec<(Record, u64)>>;

pub fn promises(world: &mut World) -> Result<(), Violation> {
    let taps = world.workload.tap_names.iter().map(|name| (name.clone(), String::new()));
    let mut labels = Labels::new(taps.collect(), Default::default());
    let mut exported = Exported::new();
    for (_, (bytes, arrived_us)) in world.sink.iter().filter(|(path, _)| path.ends_with(".parquet")) {
        let keep = |record| exported.entry(key_of(&record)).or_default().push((record, *arrived_us));
        decode_records(bytes.clone(), &mut labels, keep).expect("the sink's files can be read");
    }
    let records = || exported.values().flatten().map(|(record, _)| record);
    world.figures.records = records().count();
    world.figures.partial_records = records().filter(|record| !record.partial_reasons.is_empty()).count();

    one_record_each(&exported)?;
    acknowledged_packets_count_once(world, &exported)?;
    // Its first packets bear the wrong time, and nothing can know.
    if !world.scenario.misleads_a_tap() {
        whole_records_are_right(world, &exported)?;
    }
    if world.scenario.wrong_clock.is_some() {
        world.only_wrong_clocks_cost_packets()?;
    } else {
        partial_records_have_a_cause(world, &exported)?;
    }
    evictions_are_counted(world, &exported)?;
    let times_us =
        exported.values().flatten().map(|(r, at_us)| (r.last_seen_us, world.capture_time_us(*at_us)));
    crate::lateness::none_is_uncounted(world, times_us)?;
    world.figures.worst_delay_us = records_are_on_time(world, &exported)?;
    Ok(())
}

fn key_of(record: &Record) -> FlowKey {
    FlowKey::of(record.client, record.server).expect("both endpoints are of one family").0
}

fn one_record_each(exported: &Exported) -> Result<(), Violation> {
    let mut seen = BTreeSet::new();
    let identity = |r: &Record| (r.client, r.server, r.client_isn, r.first_seen_us, r.last_seen_us);
    match exported.values().flatten().find(|(record, _)| !seen.insert(identity(record))) {
        Some((record, _)) => Err(Violation::Duplicate(format!("{record:?}"))),
        None => Ok(()),
    }
}

/// A slice that was never answered, because its agent died, may be counted or not.
fn acknowledged_packets_count_once(world: &World, exported: &Exported) -> Result<(), Violation> {
    let layout = world.scenario.layout;
    // By tap, step and shard: the slice, whether it must be counted, and whether it may be.
    let mut slices = BTreeMap::new();
    let mut acknowledged = BTreeSet::new();
    for agent in &world.agents {
        let statuses: BTreeMap<_, _> =
            agent.acks.iter().map(|a| ((a.step_start_us, a.slice.shard), a.status)).collect();
        for (batch, slice) in
            agent.pushed.iter().flat_map(|batch| batch.slices.iter().map(move |s| (batch, s)))
        {
            let step_us = layout.floor(batch.to_us - 1);
            let (status, id) = (statuses.get(&(step_us, slice.shard)), (agent.tap, step_us, slice.shard));
            let (_, must, may) = slices.entry(id).or_insert((slice, false, false));
            let is_abandoned = step_us < world.abandoned_before_us;
            *must |= status == Some(&AckStatus::Counted) && !is_abandoned;
            // An abandoned shard has forgotten what it counted, and refuses it all.
            *may |= status.is_none_or(|&status| {
                status == AckStatus::Counted || (status == AckStatus::Refused && is_abandoned)
            });
            if status == Some(&AckStatus::Counted)
                && world.scenario.is_live(agent.tap)
                && !acknowledged.insert(id)
            {
                return Err(Violation::Miscounted(format!("two agents were told that {id:?} was counted")));
            }
        }
    }
    let mut bounds: BTreeMap<FlowKey, (u64, u64)> = exported.keys().map(|&key| (key, (0, 0))).collect();
    for ((_, step_us, _), (slice, must, may)) in slices {
        for run in runs(&slice.bytes, step_us..step_us + layout.step_us) {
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

fn whole_records_are_right(world: &World, exported: &Exported) -> Result<(), Violation> {
    let mut reference: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let Reference { records, undecided, ends_in_the_past } = Reference::new(world);
    records.iter().for_each(|record| reference.entry(key_of(record)).or_default().push(record));
    for (key, records) in exported.iter().filter(|(key, _)| !undecided.contains(key)) {
        let right = reference.get(key).map_or(&[][..], Vec::as_slice);
        // These two come from the packets themselves, so the reference has them too.
        let is_inherent = |reason| matches!(reason, PartialReason::Overflow | PartialReason::Ambiguous);
        let mut whole = records
            .iter()
            .map(|(record, _)| record)
            .filter(|record| record.partial_reasons.iter().all(is_inherent));
        let is_right = |record: &Record| {
            let closed_early = ends_in_the_past && record.ending == Ending::Idle;
            right.contains(&record)
                || (closed_early && right.contains(&&Record { ending: Ending::EndOfFeed, ..record.clone() }))
        };
        if let Some(record) = whole.find(|record| !is_right(record)) {
            return Err(Violation::SilentlyWrong(format!("{record:?}\nis none of\n{right:?}")));
        }
    }
    Ok(())
}

/// Connections on one key decide each other's stragglers, so a gap near one is a cause for all.
fn partial_records_have_a_cause(world: &World, exported: &Exported) -> Result<(), Violation> {
    let (gaps, schedule) = (possible_gaps(world), world.schedule_of_timeouts());
    every_give_up_has_a_cause(world, &gaps)?;
    for records in exported.values() {
        let has_gap = |tap: usize| {
            let is_near = |gap: &Range<u64>, r: &Record| {
                gap.start < schedule.deadline_us(r.last_seen_us)
                    && r.first_seen_us < schedule.deadline_us(gap.end)
            };
            gaps.iter().any(|Gap { tap: of, span_us, .. }| {
                *of == tap && records.iter().any(|(record, _)| is_near(span_us, record))
            })
        };
        let mut named = records.iter().flat_map(|(record, _)| record.missing_taps.iter());
        let names_a_healthy_tap = named.any(|&tap| !has_gap(tap.into()));
        let lacks_cause = |reason| match reason {
            PartialReason::TapGap | PartialReason::EarlierTapGap => {
                names_a_healthy_tap || !(0..world.scenario.taps).any(has_gap)
            }
            PartialReason::Evicted | PartialReason::AfterEviction => !world.scenario.cramped,
            PartialReason::StateLost => world.abandoned_before_us == 0 && world.bug.is_none(),
            // Alone, these are compared with the reference.
            PartialReason::Overflow | PartialReason::Ambiguous => false,
            PartialReason::ClockSkew => true,
        };
        if let Some((record, _)) =
            records.iter().find(|(record, _)| record.partial_reasons.iter().any(lacks_cause))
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

/// A deadline runs from when the slowest tap was heard past the last packet, or was due to be given up on. A
/// killed agent extends none. A record that could not be committed before a silence has the allowance after it.
fn records_are_on_time(world: &World, exported: &Exported) -> Result<u64, Violation> {
    let scenario = world.scenario;
    if !scenario.live || scenario.storm {
        return Ok(0);
    }
    // A tap on a narrow link falls behind by half of the time that passes.
    let narrow = scenario.faults.iter().filter(|fault| fault.kind == Kind::TapNarrow);
    let lags_us = world.tap_lag_us.iter().copied().chain(narrow.map(|fault| fault.for_us / 2));
    let (lag_us, mut worst_us) = (lags_us.max().unwrap_or(0), 0);
    let schedule = world.schedule_of_timeouts();
    let waits_us = world.silences().into_iter().map(|silence| {
        let until_us = silence.span_us.end.min(world.max_lag_reached_us(silence.span_us.start, 0).1 + SECOND);
        world.capture_time_us(silence.span_us.start) - scenario.layout.step_us
            ..world.capture_time_us(until_us)
    });
    let waits_us: Vec<_> = waits_us.collect();
    for (record, arrived_us) in exported.values().flatten() {
        let arrived_us = world.capture_time_us(*arrived_us);
        let closing_us =
            schedule.deadline_us(record.last_seen_us) - record.last_seen_us + scenario.layout.step_us;
        let passed_us = record.last_seen_us + lag_us;
        let start_after = |wait_us: &Range<u64>| match wait_us.start {
            from_us if from_us <= passed_us => wait_us.end,
            from_us if from_us <= passed_us + closing_us + UNCOMMITTED_US => wait_us.end - closing_us,
            _ => 0,
        };
        let start_us = waits_us.iter().map(start_after).fold(passed_us, u64::max);
        let was_held = scenario.faults.iter().filter(|fault| fault.kind.stops_export()).any(|fault| {
            let from_us = world.capture_time_us(fault.at_us);
            (from_us..from_us + fault.for_us + 10 * SECOND).contains(&arrived_us)
        });
        let delay_us = if was_held { 0 } else { arrived_us.saturating_sub(start_us) };
        if delay_us > closing_us + ALLOWANCE_US {
            return Err(Violation::Late(format!("{delay_us} us after its deadline began: {record:?}")));
        }
        worst_us = worst_us.max(delay_us);
    }
    Ok(worst_us)
}
