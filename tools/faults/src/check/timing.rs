//! The deadline for records, and the time that a failover takes.

use std::collections::BTreeSet;

use crosstap_agent::history::Event;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{CaptureTime, Micros};

use super::excuses::{Excuses, Silence, overlap};
use super::records::brief;
use super::{Check, Recovery, Verdict, into_run};
use crate::evidence::{Evidence, Note};

const FAILOVER_US: Micros = Micros::from_secs(4);
/// How long after an outage the records that it held up may take.
pub const CATCH_UP_US: Micros = Micros::from_secs(12);

pub fn check_deadline(evidence: &Evidence, excuses: &Excuses, verdict: &mut Verdict) {
    let (deadlines, deadline) = (Deadlines::new(evidence, excuses), evidence.deadline());
    for (record, arrival_us) in &evidence.records {
        let seen_us = record.last_seen_us;
        verdict.worst_delay_us = verdict.worst_delay_us.max(arrival_us.saturating_since(seen_us));
        let due_us = deadlines.due_us(seen_us, deadline.allowed_us(seen_us), *arrival_us);
        verdict.require(*arrival_us <= due_us, Check::Deadline, || {
            format!("{} arrived at {}", brief(evidence, record), into_run(evidence, *arrival_us))
        });
    }
}

pub struct Deadlines<'a> {
    starts: ClockStarts,
    excuses: &'a Excuses,
}

impl<'a> Deadlines<'a> {
    pub fn new(evidence: &Evidence, excuses: &'a Excuses) -> Deadlines<'a> {
        Deadlines { starts: ClockStarts::new(evidence, excuses), excuses }
    }

    /// When something is due that happened at `time_us` and may take `allowed_us`.
    pub fn due_us(&self, time_us: CaptureTime, allowed_us: Micros, arrival_us: CaptureTime) -> CaptureTime {
        let (start_us, excuses) = (self.starts.of(time_us), self.excuses);
        let outages = excuses.outages.iter().filter(|outage| overlap(outage, &(start_us..arrival_us)));
        outages.map(|outage| outage.end + CATCH_UP_US).fold(start_us + allowed_us, Ord::max)
    }
}

/// When a record's 30 s begin: when the last tap's watermark passed its last packet, or that tap was
/// due to be given up on. A silent tap's watermark passes when it can be heard. A tap that is down does not count.
pub struct ClockStarts {
    /// Watermarks in order, each with the latest wall time at which a tap reached it or a lower one.
    passes_us: Vec<(CaptureTime, CaptureTime)>,
}

impl ClockStarts {
    pub fn new(evidence: &Evidence, excuses: &Excuses) -> ClockStarts {
        ClockStarts::with(evidence, excuses, |silence| silence.waited_us)
    }

    /// As `status` counts: a tap that is waited for has passed a batch once it has sealed it, heard or not.
    pub fn counted(evidence: &Evidence, excuses: &Excuses) -> ClockStarts {
        ClockStarts::with(evidence, excuses, |_| CaptureTime::ZERO)
    }

    fn with(evidence: &Evidence, excuses: &Excuses, earliest_us: fn(&Silence) -> CaptureTime) -> ClockStarts {
        let mut passes_us = Vec::new();
        for agent in &evidence.agents {
            for event in &agent.events {
                if let Event::Pushed { from_us, to_us, wall_us, .. } = *event
                    && !excuses.was_down(agent.tap, &(from_us..to_us))
                {
                    let silence = excuses.silences.iter().find(|silence| {
                        silence.tap == agent.tap
                            && silence.span_us.start <= wall_us.as_capture()
                            && from_us < silence.span_us.end
                    });
                    let pass_us = match silence {
                        Some(silence) if silence.waited_us < silence.span_us.end => silence.waited_us,
                        Some(silence) => wall_us.as_capture().max(earliest_us(silence)),
                        None => wall_us.as_capture(),
                    };
                    passes_us.push((from_us, pass_us));
                }
            }
        }
        passes_us.sort_unstable();
        for at in 1..passes_us.len() {
            passes_us[at].1 = passes_us[at].1.max(passes_us[at - 1].1);
        }
        ClockStarts { passes_us }
    }

    pub fn of(&self, last_seen_us: CaptureTime) -> CaptureTime {
        let begun = self.passes_us.partition_point(|&(from_us, _)| from_us <= last_seen_us);
        self.passes_us[..begun].last().map_or(CaptureTime::ZERO, |&(_, wall_us)| wall_us).max(last_seen_us)
    }
}

/// Measures failover from the acks that taps got, so it spans detection, election, loading, resending and a commit.
pub fn check_failover(evidence: &Evidence, verdict: &mut Verdict) {
    let mut answers_us = vec![BTreeSet::new(); evidence.config.shards.into()];
    for event in evidence.agents.iter().flat_map(|agent| &agent.events) {
        if let Event::Ack { shard, wall_us, status: AckStatus::Counted, .. } = *event {
            answers_us[usize::from(shard)].insert(wall_us.as_capture());
        }
    }
    let faults = evidence.notes.iter().filter_map(|note| match note {
        Note::Fault { what, wall_us, failover } => Some((what, *wall_us, *failover)),
        _ => None,
    });
    for (what, from_us, failover) in faults.clone() {
        let later_us = faults.clone().map(|(_, wall_us, _)| wall_us).filter(|&wall_us| wall_us > from_us);
        let until_us = later_us.min().unwrap_or(CaptureTime::MAX);
        let silences_us = answers_us.iter().flat_map(|times_us| {
            let ends_us = times_us.range(from_us..).copied();
            let starts_us = [from_us].into_iter().chain(ends_us.clone()).take_while(|&us| us < until_us);
            // Once the next fault begins, the rest of a silence is charged to that fault.
            starts_us.zip(ends_us).map(|(start_us, end_us)| end_us.min(until_us) - start_us)
        });
        let silence_us = silences_us.max().unwrap_or(Micros::ZERO);
        verdict.require(!failover || silence_us < FAILOVER_US, Check::Failover, || {
            format!(
                "after `{what}` at {}, a shard was silent for {:.2} s",
                into_run(evidence, from_us),
                silence_us.as_secs_f64()
            )
        });
        let arrived =
            evidence.records.iter().filter(|(_, arrival_us)| (from_us..until_us).contains(arrival_us));
        let delays_us = arrived.map(|(record, arrival_us)| arrival_us.saturating_since(record.last_seen_us));
        verdict.faults.push(Recovery {
            what: what.clone(),
            silence_us,
            worst_delay_us: delays_us.max().unwrap_or(Micros::ZERO),
        });
    }
}
