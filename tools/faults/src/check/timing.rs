//! The deadline for records, and the time that a failover takes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crosstap_agent::history::HistoryEvent;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{CaptureTime, Micros};

use super::excuses::{Excuses, Silence, overlap};
use super::records::describe_record;
use super::verdict::{Check, Recovery, Verdict, into_run};
use crate::evidence::{Evidence, Note};

const FAILOVER: Micros = Micros::from_secs(4);
/// The default `max-lag`.
const DEFAULT_WAIT: Duration = Duration::from_secs(24);
/// How long after an outage the records that it held up may take.
pub const CATCH_UP: Micros = Micros::from_secs(12);

pub fn check_deadline(evidence: &Evidence, excuses: &Excuses, verdict: &mut Verdict) {
    let (deadlines, deadline) = (Deadlines::new(evidence, excuses), evidence.deadline());
    let late = excuses.late_taps(evidence.schedule());
    for (record, arrival) in &evidence.records {
        let seen = record.last_seen;
        verdict.worst_delay = verdict.worst_delay.max(arrival.saturating_since(seen));
        let due = deadlines.due(late.heard_in(record, seen), deadline.allowed(seen), *arrival);
        verdict.require(*arrival <= due, Check::Deadline, || {
            format!("{} arrived at {}", describe_record(evidence, record), into_run(evidence, *arrival))
        });
    }
}

pub struct Deadlines<'a> {
    starts: ClockStarts,
    excuses: &'a Excuses,
}

impl<'a> Deadlines<'a> {
    pub fn new(evidence: &Evidence, excuses: &'a Excuses) -> Deadlines<'a> {
        // With the default settings, a tap that is only cut off puts no deadline off.
        let has_defaults = evidence.config.max_lag <= DEFAULT_WAIT
            && !evidence.notes.iter().any(|note| matches!(note, Note::Set { .. }));
        let starts = if has_defaults { ClockStarts::counted } else { ClockStarts::new };
        Deadlines { starts: starts(evidence, excuses), excuses }
    }

    /// When something is due that happened at `time` and may take `allowed`.
    pub fn due(&self, time: CaptureTime, allowed: Micros, arrival: CaptureTime) -> CaptureTime {
        let (start, excuses) = (self.starts.of(time), self.excuses);
        let outages = excuses.outages.iter().filter(|outage| overlap(outage, &(start..arrival)));
        outages.map(|outage| outage.end + CATCH_UP).fold(start + allowed, Ord::max)
    }
}

/// When a record's 30 s begin: when the last tap's watermark passed its last packet, or that tap was
/// due to be given up on. A silent tap's watermark passes when it can be heard. A tap that is down does not count.
pub struct ClockStarts {
    /// Watermarks in order, each with the latest wall time at which a tap reached it or a lower one.
    passes: Vec<(CaptureTime, CaptureTime)>,
}

impl ClockStarts {
    pub fn new(evidence: &Evidence, excuses: &Excuses) -> ClockStarts {
        ClockStarts::with(evidence, excuses, |silence| silence.waited)
    }

    /// As `status` counts: a tap that is waited for has passed a batch once it has sealed it, heard or not.
    pub fn counted(evidence: &Evidence, excuses: &Excuses) -> ClockStarts {
        ClockStarts::with(evidence, excuses, |_| CaptureTime::ZERO)
    }

    fn with(evidence: &Evidence, excuses: &Excuses, earliest: fn(&Silence) -> CaptureTime) -> ClockStarts {
        let mut pushes = Vec::new();
        for agent in &evidence.agents {
            pushes.extend(agent.events.iter().filter_map(|event| match *event {
                HistoryEvent::Pushed { from, to, wall, .. } => Some((wall.as_capture(), agent.tap, from, to)),
                _ => None,
            }));
        }
        pushes.sort_unstable();
        let (mut passes, mut watermarks) = (Vec::new(), BTreeMap::new());
        for (wall, tap, from, to) in pushes {
            // A successor's batches begin at time zero, but what its predecessor has passed stays passed.
            let watermark = watermarks.entry(tap).or_insert(CaptureTime::ZERO);
            let newly_passed = from.max(*watermark)..to;
            *watermark = to.max(*watermark);
            if newly_passed.is_empty() || excuses.was_down(tap, &(from..to)) {
                continue;
            }
            let silence = excuses.silences.iter().find(|silence| {
                silence.tap == tap && silence.span.start <= wall && newly_passed.start < silence.span.end
            });
            let pass = match silence {
                Some(silence) if silence.waited < silence.span.end => silence.waited,
                Some(silence) => wall.max(earliest(silence)),
                None => wall,
            };
            passes.push((newly_passed.start, pass));
        }
        passes.sort_unstable();
        for at in 1..passes.len() {
            passes[at].1 = passes[at].1.max(passes[at - 1].1);
        }
        ClockStarts { passes }
    }

    pub fn of(&self, last_seen: CaptureTime) -> CaptureTime {
        let begun = self.passes.partition_point(|&(from, _)| from <= last_seen);
        self.passes[..begun].last().map_or(CaptureTime::ZERO, |&(_, wall)| wall).max(last_seen)
    }
}

/// Measures failover from the acks that taps got, so it spans detection, election, loading, resending and a commit.
pub fn check_failover(evidence: &Evidence, verdict: &mut Verdict) {
    let mut answers = vec![BTreeSet::new(); evidence.config.shards.into()];
    for event in evidence.agents.iter().flat_map(|agent| &agent.events) {
        if let HistoryEvent::Ack { shard, wall, status: AckStatus::Counted, .. } = *event {
            answers[usize::from(shard)].insert(wall.as_capture());
        }
    }
    let faults = evidence.notes.iter().filter_map(|note| match note {
        Note::Fault { what, wall, failover } => Some((what, *wall, *failover)),
        _ => None,
    });
    for (what, from, failover) in faults.clone() {
        let later = faults.clone().map(|(_, wall, _)| wall).filter(|&wall| wall > from);
        let until = later.min().unwrap_or(CaptureTime::MAX);
        let silences = answers.iter().flat_map(|times| {
            let ends = times.range(from..).copied();
            let starts = [from].into_iter().chain(ends.clone()).take_while(|&time| time < until);
            // Once the next fault begins, the rest of a silence is charged to that fault.
            starts.zip(ends).map(|(start, end)| end.min(until) - start)
        });
        let silence = silences.max().unwrap_or(Micros::ZERO);
        verdict.require(!failover || silence < FAILOVER, Check::Failover, || {
            format!(
                "after `{what}` at {}, a shard was silent for {:.2} s",
                into_run(evidence, from),
                silence.as_secs_f64()
            )
        });
        let arrived = evidence.records.iter().filter(|(_, arrival)| (from..until).contains(arrival));
        let delays = arrived.map(|(record, arrival)| arrival.saturating_since(record.last_seen));
        verdict.faults.push(Recovery {
            what: what.clone(),
            silence,
            worst_delay: delays.max().unwrap_or(Micros::ZERO),
        });
    }
}
