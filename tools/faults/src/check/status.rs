//! Whether `status` tells the operator the truth about the sink.

use crosstap_record::Ending;
use crosstap_timing::SECOND;

use super::excuses::Excuses;
use super::timing::{ClockStarts, DEADLINE_US};
use super::{Check, Verdict, into_run};
use crate::evidence::Evidence;

/// The watcher sees a file a little after the node has written it.
const WATCHER_DELAY_US: u64 = SECOND;

pub fn check(evidence: &Evidence, excuses: &Excuses, verdict: &mut Verdict) {
    let totals = evidence.samples.last().map(|sample| sample.status.totals).unwrap_or_default();
    let records = || evidence.records.iter().map(|(record, _)| record);

    let evicted = records().filter(|record| record.ending == Ending::Evicted).count() as u64;
    verdict.require(totals.evicted_records == evicted, Check::Evictions, || {
        format!("status counts {} evictions, and the sink has {evicted}", totals.evicted_records)
    });
    verdict.require(!excuses.memory_short || evicted > 0, Check::Evictions, || {
        "memory was meant to be short, but nothing was evicted".into()
    });

    let packets = records().map(|record| record.c2s.sightings + record.s2c.sightings).sum();
    let in_sink = [packets, verdict.records, verdict.partial_records];
    let in_status = [totals.packets, totals.records, totals.partial_records];
    verdict.require(in_status == in_sink || !excuses.lost_state.is_empty(), Check::Status, || {
        format!(
            "packets, records and partial records are {in_status:?} in status, and {in_sink:?} in the sink"
        )
    });

    let labels = crosstap_verify::labels(&evidence.traffic);
    for tap in evidence.samples.iter().flat_map(|sample| &sample.status.taps) {
        let Some((id, waived_us)) = labels.tap_id(&tap.name).zip(tap.waived_us) else { continue };
        // A tap that stays away is given up on for as long as the cluster runs.
        let until_us = waived_us.min(evidence.profile.end_us());
        verdict.require(excuses.allows_gap(id, &(until_us - 1..until_us)), Check::PartialHasCause, || {
            format!("{} was given up on until {}", tap.name, into_run(evidence, waived_us))
        });
    }

    let starts = ClockStarts::new(evidence, excuses);
    let late = evidence.records.iter().filter(|(record, arrival_us)| {
        *arrival_us > starts.of(record.last_seen_us) + DEADLINE_US + WATCHER_DELAY_US
    });
    let late = late.count() as u64;
    verdict.require(totals.late_records >= late, Check::Status, || {
        format!("status counts {} late records, and at least {late} were late", totals.late_records)
    });
}
