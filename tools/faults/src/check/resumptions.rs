//! Whether silent connections are known again. The other checks take a partial record's `resumed_from` on trust, and
//! pass a run in which nothing resumed.

use std::collections::HashMap;

use crosstap_packet::FlowKey;
use crosstap_record::{Handshake, PartialReason, Record};
use crosstap_timing::{CaptureTime, Micros};

use super::excuses::Excuses;
use super::expected::Expected;
use super::records::describe_record;
use super::verdict::{Check, Verdict, into_run};
use crate::evidence::{Evidence, Note};

/// A second's worth of the connections that fall silent in the scenarios.
const LEAST: usize = 100;
/// The traffic must go on for this long to have that many.
const LEAST_TIME: Micros = Micros::from_secs(10);

pub fn check(evidence: &Evidence, expected: &Expected, excuses: &Excuses, verdict: &mut Verdict) {
    let key_of = |record: &Record| FlowKey::of(record.client, record.server).map(|(key, _)| key);
    let mut keys: HashMap<_, [Vec<&Record>; 2]> = HashMap::new();
    evidence.records.iter().for_each(|(record, _)| keys.entry(key_of(record)).or_default()[0].push(record));
    expected.reference.iter().for_each(|record| keys.entry(key_of(record)).or_default()[1].push(record));
    let mut silences = Vec::new();
    for [exported, reference] in keys.values_mut() {
        exported.sort_by_key(|record| record.first_seen);
        let resumed = exported.windows(2).filter(|pair| pair[1].resumed_from.is_some());
        silences.extend(resumed.map(|pair| pair[0].last_seen..pair[1].first_seen));
        if sightings(exported) == sightings(reference) {
            are_linked(evidence, exported, reference, verdict);
        }
    }
    if !evidence.notes.contains(&Note::ConnectionsResume) {
        return;
    }
    for note in &evidence.notes {
        if let Note::Fault { what, wall, .. } = note {
            let resumed = silences.iter().filter(|silence| silence.contains(wall)).count();
            verdict.require(resumed >= LEAST, Check::Resumption, || {
                format!("only {resumed} connections that were silent at `{what}` were known again")
            });
        }
    }
    midstream_is_whole_again(evidence, excuses, verdict);
}

/// Where a key has all its packets, only what was evicted or abandoned can be forgotten.
fn are_linked(evidence: &Evidence, exported: &[&Record], reference: &[&Record], verdict: &mut Verdict) {
    let losses = [PartialReason::AfterEviction, PartialReason::StateLost];
    if exported.iter().any(|record| losses.iter().any(|&loss| record.partial_reasons.contains(loss))) {
        return;
    }
    for piece in reference.iter().filter(|piece| piece.resumed_from.is_some()) {
        // A gap can make the tracker remember an earlier piece that the fault-free run has dropped.
        let is_linked = |record: &&Record| {
            record.first_seen == piece.first_seen
                && (Some(CaptureTime::ZERO)..=piece.resumed_from).contains(&record.resumed_from)
        };
        verdict.require(exported.iter().any(is_linked), Check::Resumption, || {
            format!("{} was not known again", describe_record(evidence, piece))
        });
    }
}

/// A gap excuses a connection that is picked up midway until `resume-window` has passed. If it passes within the
/// run, there must be such connections after it.
fn midstream_is_whole_again(evidence: &Evidence, excuses: &Excuses, verdict: &mut Verdict) {
    let Some(gap_end) = excuses.gaps().map(|(_, gap)| gap.end).max() else { return };
    let timeouts = evidence.schedule().latest();
    let from = gap_end + timeouts.resume_window + 2 * timeouts.idle_timeout;
    let is_whole = |record: &Record| {
        (record.handshake, record.resumed_from) == (Handshake::Midstream, None)
            && record.first_seen >= from
            && record.partial_reasons.is_empty()
    };
    let whole = evidence.records.iter().filter(|(record, _)| is_whole(record)).count();
    verdict.require(whole >= LEAST || from + LEAST_TIME > evidence.profile.end(), Check::Resumption, || {
        format!("only {whole} connections were picked up midway and whole after {}", into_run(evidence, from))
    });
}

fn sightings(records: &[&Record]) -> u64 {
    records.iter().map(|record| record.c2s.sightings + record.s2c.sightings).sum()
}
