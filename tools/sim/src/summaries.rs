//! Whether the summaries in the sink count everything once, in the right minute, and in time.

use std::collections::HashSet;

use crosstap_packet::{Packet, Parser};
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_record::{PartialReason, Record};
use crosstap_slice::Sharding;
use crosstap_timing::CaptureTime;
use crosstap_verify::{Arrival, Closings, LateTaps, PacketTimes, Summaries};

use crate::Violation;
use crate::deadlines::Deadlines;
use crate::gaps::possible_gaps;
use crate::reference::Reference;
use crate::workload::{HASH_KEY, frames};
use crate::world::World;

pub fn check(
    world: &mut World,
    records: &[&Record],
    closings: &Closings,
    reference: &Reference,
) -> Result<(), Violation> {
    let files = world
        .sink
        .iter()
        .map(|(path, (bytes, arrived))| (path.as_str(), &bytes[..], world.capture_time(*arrived)));
    let summaries = Summaries::of(files).map_err(Violation::Misbooked)?;
    // What an operator has given up was booked in part.
    if world.abandoned_before > CaptureTime::ZERO {
        return Ok(());
    }
    let late = world.late_taps();
    let mut differences =
        summaries.differences_from_records(records.iter().copied(), &world.workload.labels());
    if !world.scenario.captures_frames() {
        world.figures.is_whole =
            is_whole(world, records) && !reference.ends_in_the_past && reference.undecided.is_empty();
        let mut gaps: Vec<_> = possible_gaps(world).into_iter().map(|gap| gap.span).collect();
        gaps.extend(world.pauses.spans());
        gaps.extend(
            (world.scenario.cramped || world.bug.is_some()).then_some(CaptureTime::ZERO..CaptureTime::MAX),
        );
        differences.extend(match world.figures.is_whole {
            true => summaries.differences(&reference.summaries, &late, records, &reference.records),
            false => summaries.differences_in_traffic(&reference.summaries, &gaps, records),
        });
    }
    if let Some(difference) = differences.into_iter().next() {
        return Err(Violation::Misbooked(difference));
    }
    let Some(deadlines) = Deadlines::of(world) else { return Ok(()) };
    let arrivals = summaries.arrivals(
        records.iter().copied(),
        &packet_times(world, &late),
        closings,
        (&world.deadline(), &late),
    );
    arrivals.into_iter().try_for_each(|Arrival { time, arrived, allowed }| {
        let what = || format!("what happened at {}", time.as_micros());
        let delay = deadlines.delay(time, allowed, arrived);
        delay.map(drop).map_err(|overdue| overdue.into_violation(Violation::LateSummary, &what()))
    })
}

/// It goes back to the frames, since a slice does not tell when each follower came.
fn packet_times(world: &World, late: &LateTaps) -> PacketTimes {
    let (layout, mut times) = (world.scenario.layout, PacketTimes::default());
    let (traffic, sharding) = (&world.workload.traffic, Sharding::new(HASH_KEY, layout.shards));
    for tap in 0..world.scenario.taps {
        let acks = world.agents.iter().filter(|agent| agent.tap == tap).flat_map(|agent| &agent.acks);
        let counted = acks.filter(|ack| ack.status == AckStatus::Counted);
        let counted: HashSet<_> = counted.map(|ack| (ack.step_start, ack.slice.shard)).collect();
        let mut parser = Parser::default();
        for frame in frames(traffic, tap) {
            let Packet { key, segment } = parser.parse(&frame.borrow()).expect("generated frames are TCP");
            if counted.contains(&(layout.floor(segment.time), sharding.shard_of(&key))) {
                times.add(&key, &segment, late.heard(tap as _, segment.time));
            }
        }
    }
    times
}

/// Whether no tap had a gap, and nothing was evicted.
fn is_whole(world: &World, records: &[&Record]) -> bool {
    let mut acks = world.agents.iter().flat_map(|agent| &agent.acks);
    let mut reasons = records.iter().flat_map(|record| record.partial_reasons.iter());
    !world.scenario.cramped
        && world.raft.cluster.missed.is_empty()
        && acks.all(|ack| ack.status == AckStatus::Counted)
        && reasons.all(|reason| {
            is_inherent(reason) || matches!(reason, PartialReason::TapBehind | PartialReason::EarlierTapGap)
        })
}

/// Whether it comes from the packets themselves, so that the reference has it too.
pub fn is_inherent(reason: PartialReason) -> bool {
    matches!(reason, PartialReason::Overflow | PartialReason::Ambiguous)
}
