//! Whether the summaries count everything once, in the right minute, and in time.

use crosstap_timing::CaptureTime;
use crosstap_verify::{Arrival, Summaries};

use super::excuses::Excuses;
use super::expected::Expected;
use super::timing::Deadlines;
use super::verdict::{Check, Verdict, into_run};
use crate::evidence::Evidence;

pub fn check(
    evidence: &Evidence,
    expected: &Expected,
    excuses: &Excuses,
    verdict: &mut Verdict,
) -> anyhow::Result<()> {
    let files = evidence
        .summaries
        .iter()
        .map(|(path, bytes, arrival_time)| (path.as_str(), &bytes[..], *arrival_time));
    let summaries = Summaries::of(files).map_err(anyhow::Error::msg)?;
    // What an operator has given up was booked in part.
    if !excuses.lost_state.is_empty() {
        return Ok(());
    }
    let records = || evidence.records.iter().map(|(record, _)| record);
    let paused = excuses.pauses.values().flat_map(|spans| spans.iter());
    let gaps: Vec<_> = excuses
        .gaps()
        .map(|(_, gap)| gap)
        .chain(paused)
        .chain(excuses.memory_short.then_some(CaptureTime::ZERO..CaptureTime::MAX))
        .collect();
    let all = Vec::from_iter(records());
    let differences = match gaps.is_empty() {
        true => summaries.differences(&expected.summaries, &expected.late, &all, &expected.reference),
        false => summaries.differences_in_traffic(&expected.summaries, &gaps, &all),
    };
    let labels = crosstap_verify::labels(&evidence.traffic);
    for difference in summaries.differences_from_records(records(), &labels).into_iter().chain(differences) {
        verdict.require(false, Check::Summaries, || difference);
    }

    let deadlines = Deadlines::new(evidence, excuses);
    let arrivals = summaries.arrivals(
        records(),
        &expected.packet_times,
        &evidence.closings,
        (&evidence.deadline(), &expected.late),
    );
    for Arrival { time: instant, arrived: arrival_time, allowed } in arrivals {
        verdict.worst_booking_delay = verdict.worst_booking_delay.max(arrival_time.saturating_since(instant));
        let due = deadlines.due(instant, allowed, arrival_time);
        verdict.require(arrival_time <= due, Check::SummaryDeadline, || {
            let [time, arrival] = [instant, arrival_time].map(|instant| into_run(evidence, instant));
            format!("what happened by {time} was in a summary only at {arrival}")
        });
    }
    Ok(())
}
