//! Whether `status` tells the operator the truth about the sink.

use std::ops::RangeInclusive;

use crosstap_record::Ending;
use crosstap_timing::{MICROSECOND, Micros, SECOND};

use super::excuses::{Excuses, GIVE_UP_SLACK};
use super::timing::{CATCH_UP, ClockStarts};
use super::verdict::{Check, Verdict, into_run};
use crate::evidence::Evidence;

/// The watcher sees a file a little after the node has written it.
const WATCHER_DELAY: Micros = SECOND;
/// A node counts last packets in buckets, and learns of an arrival a little after it.
const NODE_ERROR: Micros = SECOND;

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
        let Some((id, waived)) = labels.tap_id(&tap.name).zip(tap.waived) else { continue };
        // A tap that stays away is given up on for as long as the cluster runs.
        let until = waived.min(evidence.profile.end());
        verdict.require(
            excuses.allows_gap(id, &(until - MICROSECOND..until)),
            Check::PartialHasCause,
            || format!("{} was given up on until {}", tap.name, into_run(evidence, waived)),
        );
    }

    verdict.late_records = totals.late_records;
    let possible = late_records(evidence, excuses);
    verdict.require(possible.contains(&totals.late_records), Check::Status, || {
        format!("status counts {} late records, and the sink shows {possible:?}", totals.late_records)
    });
}

/// From those that were surely late to those that may have been.
fn late_records(evidence: &Evidence, excuses: &Excuses) -> RangeInclusive<u64> {
    let (starts, deadline) = (ClockStarts::counted(evidence, excuses), evidence.deadline());
    // A start after a give-up is the latest that is allowed, and the cluster's own is earlier.
    let slack = NODE_ERROR
        + if excuses.silences.iter().any(|one| one.may_be_given_up) { GIVE_UP_SLACK } else { Micros::ZERO };
    let (late, mut surely, mut maybe) = (excuses.late_taps(evidence.schedule()), 0, 0);
    for (record, arrival) in &evidence.records {
        let due = |time| starts.of(time) + deadline.allowed(record.last_seen);
        // If the cluster went down before it knew of a file's arrival, it dates that by a second upload.
        let mut outages = excuses.outages.iter();
        let unnoticed = outages.find(|outage| outage.start.abs_diff(*arrival) <= WATCHER_DELAY);
        let known = unnoticed.map_or(*arrival, |outage| outage.end + CATCH_UP);
        surely += u64::from(*arrival > due(late.heard_in(record, record.last_seen)) + WATCHER_DELAY);
        maybe += u64::from(known + slack > due(record.last_seen));
    }
    surely..=maybe
}
