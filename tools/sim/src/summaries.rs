//! Whether the summaries in the sink count everything once, in the right minute, and in time.

use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_record::{PartialReason, Record};
use crosstap_verify::Summaries;

use crate::Violation;
use crate::deadlines::{DEFAULT_IDLE_US, Deadlines};
use crate::gaps::possible_gaps;
use crate::reference::Reference;
use crate::world::World;

pub fn check(world: &mut World, records: &[&Record], reference: Option<&Reference>) -> Result<(), Violation> {
    let files = world.sink.iter().map(|(path, (bytes, arrived_us))| (path.as_str(), &bytes[..], *arrived_us));
    let summaries = Summaries::of(files).map_err(Violation::Misbooked)?;
    // What an operator has given up was booked in part.
    if world.abandoned_before_us > 0 {
        return Ok(());
    }
    let mut differences = summaries.differences_from_records(records.iter().copied());
    if let Some(reference) = reference.filter(|_| world.scenario.wrong_clock.is_none()) {
        world.figures.is_whole =
            is_whole(world, records) && !reference.ends_in_the_past && reference.undecided.is_empty();
        let mut gaps_us: Vec<_> = possible_gaps(world).into_iter().map(|gap| gap.span_us).collect();
        gaps_us.extend((world.scenario.cramped || world.bug.is_some()).then_some(0..u64::MAX));
        differences.extend(match world.figures.is_whole {
            true => summaries.differences(&reference.summaries),
            false => summaries.differences_in_traffic(&reference.summaries, &gaps_us, records),
        });
    }
    if let Some(difference) = differences.into_iter().next() {
        return Err(Violation::Misbooked(difference));
    }
    let Some(deadlines) = Deadlines::of(world) else { return Ok(()) };
    // Unlike a record's, this deadline does not move with the idle timeout.
    summaries.arrivals_us(records.iter().copied()).into_iter().try_for_each(|(time_us, arrived_us)| {
        let late =
            |delay_us| Violation::LateSummary(format!("what happened at {time_us} took {delay_us} us"));
        deadlines.delay_us(time_us, DEFAULT_IDLE_US, arrived_us).map(drop).map_err(late)
    })
}

/// Whether no tap had a gap, and nothing was evicted.
fn is_whole(world: &World, records: &[&Record]) -> bool {
    let mut acks = world.agents.iter().flat_map(|agent| &agent.acks);
    !world.scenario.cramped
        && world.raft.cluster.gaps_us.is_empty()
        && acks.all(|ack| ack.status == AckStatus::Counted)
        && records.iter().all(|record| record.partial_reasons.iter().all(is_inherent))
}

/// Whether it comes from the packets themselves, so that the reference has it too.
pub fn is_inherent(reason: PartialReason) -> bool {
    matches!(reason, PartialReason::Overflow | PartialReason::Ambiguous)
}
