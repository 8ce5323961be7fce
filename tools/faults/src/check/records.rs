//! Compares the sink's records with the acknowledged packets and the fault-free run, key by key.

use std::collections::HashMap;

use crosstap_packet::{FlowKey, Side, TapId};
use crosstap_record::{Ending, PartialReason, Record};
use crosstap_verify::{
    earlier_tries, exposure, is_behind, is_in_reference, late_connections_count_once, may_split,
};

use super::excuses::{Excuses, overlap};
use super::expected::{Expected, ExpectedSightings, Sightings};
use super::verdict::{Check, Verdict, into_run};
use crate::evidence::Evidence;

#[derive(Default)]
struct Key<'a> {
    exported: Vec<&'a Record>,
    reference: Vec<&'a Record>,
}

struct Judge<'a> {
    evidence: &'a Evidence,
    expected: &'a Expected,
    excuses: &'a Excuses,
    verdict: &'a mut Verdict,
}

pub fn check(evidence: &Evidence, expected: &Expected, excuses: &Excuses, verdict: &mut Verdict) {
    let mut keys: HashMap<FlowKey, Key> = expected.owed.keys().map(|key| (*key, Key::default())).collect();
    for (record, _) in &evidence.records {
        keys.entry(key_of(record).0).or_default().exported.push(record);
        verdict.records += 1;
        verdict.resumed_records += u64::from(record.resumed_from.is_some());
        verdict.behind_records += u64::from(is_behind(record));
        verdict.partial_records += u64::from(!record.partial_reasons.is_empty());
    }
    for record in &expected.reference {
        keys.entry(key_of(record).0).or_default().reference.push(record);
    }
    for path in &evidence.altered_files {
        verdict
            .require(false, Check::OneRecord, || format!("{path} changed or vanished after it had arrived"));
    }
    let mut judge = Judge { evidence, expected, excuses, verdict };
    for (key, Key { exported, reference }) in &mut keys {
        exported.sort_by_key(|record| record.first_seen);
        judge.counted_once(key, exported);
        judge.one_record(exported, reference);
        if let Err(difference) = late_connections_count_once(exported, reference, &expected.late) {
            judge.verdict.require(false, Check::OneRecord, || difference);
        }
        for record in exported.iter() {
            judge.whole_is_right(record, reference);
            judge.gap_is_marked(key, record);
            judge.partial_has_cause(record, exported, reference);
        }
    }
}

impl Judge<'_> {
    fn counted_once(&mut self, key: &FlowKey, exported: &[&Record]) {
        let nothing = ExpectedSightings::default();
        let ExpectedSightings { least, most, abandoned } = self.expected.owed.get(key).unwrap_or(&nothing);
        let mut held = Sightings::default();
        for record in exported {
            let client = key_of(record).1;
            for (side, direction) in [(client, &record.c2s), (client.other(), &record.s2c)] {
                held[side as usize] += direction.sightings;
                held[2 + side as usize] += direction.sighted_bytes;
            }
        }
        let fits = (0..held.len()).all(|at| held[at] <= most[at] && (*abandoned || held[at] >= least[at]));
        self.verdict.require(fits, Check::CountedOnce, || {
            format!("the {} records of {key:?} hold {held:?}, not {least:?} to {most:?}", exported.len())
        });
    }

    /// Only an eviction, a late tap, or a silence that a gap may have made, splits a connection.
    fn one_record(&mut self, exported: &[&Record], reference: &[&Record]) {
        for (at, pair) in exported.windows(2).enumerate() {
            let (earlier, later) = (pair[0], pair[1]);
            let is_copy = exported[..=at].contains(&later);
            let is_split = reference.len() == 1
                && earlier.ending != Ending::Evicted
                && !may_split(earlier, later)
                && later.first_seen < self.expected.schedule.deadline(earlier.last_seen);
            self.verdict.require(!is_copy && !is_split, Check::OneRecord, || {
                format!(
                    "one connection is {} and {}",
                    describe_record(self.evidence, earlier),
                    describe_record(self.evidence, later)
                )
            });
        }
    }

    fn whole_is_right(&mut self, record: &Record, reference: &[&Record]) {
        let is_right = record.partial_reasons.iter().any(|reason| reason != PartialReason::AfterGap)
            || is_in_reference(record, reference);
        self.verdict.require(is_right, Check::WholeIsRight, || {
            let nearest = reference.iter().min_by_key(|other| other.first_seen.abs_diff(record.first_seen));
            let (got, wanted) =
                (format!("{record:#?}"), nearest.map_or(String::new(), |r| format!("{r:#?}")));
            let lines = got.lines().zip(wanted.lines()).filter(|(got, wanted)| got != wanted);
            let lines: Vec<_> = lines.take(4).map(|(got, wanted)| (got.trim(), wanted.trim())).collect();
            format!(
                "{} differs from the fault-free record: {lines:?}",
                describe_record(self.evidence, record)
            )
        });
    }

    fn gap_is_marked(&mut self, key: &FlowKey, record: &Record) {
        let shard = self.evidence.sharding.shard_of(key);
        // An evicted record is partial as it is, and leaves before it can know of a later gap.
        let until = match record.ending == Ending::Evicted {
            true => record.last_seen,
            false => self.expected.schedule.deadline(record.last_seen),
        };
        let from = record.resumed_from.unwrap_or(record.first_seen);
        for (&(_, tap), lost) in self.expected.lost.range((shard, 0)..=(shard, TapId::MAX)) {
            let next = lost.get(lost.partition_point(|&time| time < from));
            // While the tap owes that time, nobody knows that it will become a gap.
            let is_marked = record.partial_reasons.names_gaps() && record.missing_taps.contains(&tap);
            self.verdict.require(
                is_marked || next.is_none_or(|&instant| instant >= until),
                Check::GapIsMarked,
                || {
                    format!(
                        "{} does not name tap {tap}, which lost packets",
                        describe_record(self.evidence, record)
                    )
                },
            );
        }
        let overlaps_pause =
            self.expected.paused.range((shard, 0)..=(shard, TapId::MAX)).any(|(_, times)| {
                times.get(times.partition_point(|&time| time < from)).is_some_and(|&instant| instant < until)
            });
        let is_marked = record.partial_reasons.contains(PartialReason::StateLost);
        self.verdict.require(is_marked || !overlaps_pause, Check::GapIsMarked, || {
            format!("{} does not say that its shard was paused", describe_record(self.evidence, record))
        });
    }

    fn partial_has_cause(&mut self, record: &Record, exported: &[&Record], reference: &[&Record]) {
        let Judge { evidence, excuses, .. } = *self;
        let shard = evidence.sharding.shard_of(&key_of(record).0);
        // The packets of a connection whose port was reused could have joined its neighbours too.
        let reach = |record: &Record| exposure(record, &self.expected.schedule);
        let mut window = reach(record);
        for neighbour in reference.iter().rev().filter(|_| reference.len() > 1) {
            if window.contains(&neighbour.last_seen) {
                window.start = window.start.min(reach(neighbour).start);
            }
        }
        // A later piece is as exposed as the first.
        if let Some(first) = exported.iter().find(|first| Some(first.first_seen) == record.resumed_from) {
            window.start = window.start.min(reach(first).start);
        }
        let had_gap = |&tap: &TapId| excuses.allows_gap(tap, &window);
        let was_behind = |&tap: &TapId| self.expected.late.may_name(tap, record, exported.iter().copied());
        let names_no_other = record.missing_taps.iter().all(|tap| had_gap(tap) || was_behind(tap));
        for reason in record.partial_reasons.iter() {
            let (check, has_cause) = match reason {
                PartialReason::EarlierTapGap if record.missing_taps.iter().any(was_behind) => {
                    (Check::PartialHasCause, names_no_other)
                }
                PartialReason::TapGap | PartialReason::EarlierTapGap => {
                    (Check::PartialHasCause, names_no_other && record.missing_taps.iter().any(had_gap))
                }
                PartialReason::TapBehind => {
                    (Check::PartialHasCause, names_no_other && record.missing_taps.iter().any(was_behind))
                }
                PartialReason::AfterGap => {
                    let tries = earlier_tries(record, &self.expected.schedule);
                    let has_gap = excuses.gaps().any(|(_, gap)| overlap(&gap, &tries));
                    (
                        Check::PartialHasCause,
                        has_gap
                            || excuses.allows_lost_state(shard, &tries)
                            || excuses.was_paused(shard, &tries),
                    )
                }
                PartialReason::StateLost => (
                    Check::PartialHasCause,
                    excuses.allows_lost_state(shard, &window) || excuses.was_paused(shard, &window),
                ),
                PartialReason::Evicted | PartialReason::AfterEviction => {
                    (Check::Evictions, excuses.memory_short)
                }
                // No tap here reads a capture.
                PartialReason::Unwatched | PartialReason::SkippedTunnel => (Check::PartialHasCause, false),
                // These come from the packets themselves, so it takes missing packets to change them.
                PartialReason::Overflow | PartialReason::Ambiguous => (
                    Check::PartialHasCause,
                    record
                        .partial_reasons
                        .iter()
                        .any(|other| other != reason && other != PartialReason::AfterGap)
                        || is_in_reference(record, reference),
                ),
            };
            self.verdict.require(has_cause, check, || {
                format!("nothing excuses {}", describe_record(evidence, record))
            });
        }
        let shows =
            record.partial_reasons.contains(PartialReason::Evicted) == (record.ending == Ending::Evicted);
        self.verdict.require(shows, Check::Evictions, || {
            format!("{} hides its eviction", describe_record(evidence, record))
        });
    }
}

fn key_of(record: &Record) -> (FlowKey, Side) {
    FlowKey::of(record.client, record.server).unwrap_or_default()
}

pub fn describe_record(evidence: &Evidence, record: &Record) -> String {
    let Record { client, server, handshake, ending, missing_taps, .. } = record;
    let reasons: Vec<_> = record.partial_reasons.iter().collect();
    let [first, last] = [record.first_seen, record.last_seen].map(|time| into_run(evidence, time));
    let shard = evidence.sharding.shard_of(&key_of(record).0);
    format!(
        "[{client} > {server}, shard {shard}, {first} to {last}, {handshake:?}, {ending:?}, {reasons:?} {missing_taps:?}]"
    )
}
