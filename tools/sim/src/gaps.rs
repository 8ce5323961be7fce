//! The gaps that a scenario's faults can have made, and the give-ups that they excuse.

use std::ops::Range;

use crosstap_cluster::state::Tap;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{CaptureTime, Micros, SECOND, SteadyTime};

use crate::Violation;
use crate::parts::agent::Agent;
use crate::parts::history::GiveUp;
use crate::scenario::{Fault, Kind};
use crate::silence::RECONNECT;
use crate::time::{FOR_EVER, NEVER, QUANTUM, at};
use crate::world::World;

/// How much of what a tap has sent may not be committed yet, and so be needed from it again.
pub const UNCOMMITTED: Micros = Micros::from_secs(4);

#[derive(Clone)]
pub struct Gap {
    pub tap: usize,
    pub span: Range<CaptureTime>,
    /// From when, on the simulation's clock, its cause is also one to give up on the tap.
    pub give_up_from: Option<SteadyTime>,
}

impl World<'_> {
    /// A live feed that joins after all traffic and all other feeds have ended begins a new run. The others are missing
    /// from it, each from its own end.
    fn note_new_run(&mut self, joiner: usize, before: &[Tap]) {
        let fed = before.iter().enumerate().filter(|&(tap, old)| tap != joiner && old.feed.is_some());
        let (due, _) = self.max_lag_reached(self.now, RECONNECT);
        let gaps = fed.map(|(tap, old)| {
            Some(Gap { tap, span: old.until?.max(self.workload.end)..NEVER, give_up_from: Some(due) })
        });
        if self.scenario.live
            && self.capture_time(self.now) > self.workload.end
            && let Some(gaps) = gaps.collect::<Option<Vec<_>>>()
        {
            self.missing_from_new_runs.extend(gaps);
        }
    }

    pub fn note_give_ups(&mut self, before: &[Tap]) {
        for (tap, (old, new)) in before.iter().zip(self.raft.cluster.taps.clone().iter()).enumerate() {
            if new.incarnation > old.incarnation {
                self.registered[tap] = self.now;
                let feeds = self.agents.iter().filter(|agent| agent.tap == tap).map(|agent| agent.feed);
                let earlier = feeds.take_while(|&feed| new.feed.is_some_and(|own| own.id != feed));
                self.tap_disks[tap].replaced = earlier.collect();
                self.note_new_run(tap, before);
            }
            if new.given_up > old.given_up {
                self.give_ups.push(GiveUp {
                    tap,
                    at: self.now,
                    before: new.given_up,
                    registered: self.registered[tap],
                });
            }
        }
    }
}

/// A node that hears a tap ignores its give-up, so a wrong one need not show in any record.
pub fn every_give_up_has_a_cause(world: &World, gaps: &[Gap]) -> Result<(), Violation> {
    let awaits_successor = |give_up: &GiveUp| {
        let is_death = |fault: &&Fault| matches!(fault.kind, Kind::TapRestart | Kind::TapAndNodeDie);
        let mut deaths = world.begun.iter().filter(is_death).filter(|fault| fault.tap == give_up.tap);
        let is_unheard = |died| give_up.registered < died || give_up.at < give_up.registered + RECONNECT;
        deaths.any(|fault| fault.at <= give_up.at && is_unheard(fault.at))
    };
    let is_excused = |give_up: &&GiveUp| {
        awaits_successor(give_up)
            || gaps.iter().any(|gap| {
                gap.tap == give_up.tap
                    && gap.give_up_from.is_some_and(|from| from <= give_up.at)
                    && give_up.before <= gap.span.end
            })
    };
    match world.give_ups.iter().find(|give_up| !is_excused(give_up)) {
        Some(give_up) => Err(Violation::NeedlessGiveUp(format!("{give_up:?}"))),
        None => Ok(()),
    }
}

pub fn possible_gaps(world: &World) -> Vec<Gap> {
    let scenario = world.scenario;
    let silences = world.silences();
    let around = |tap: usize, mut span: Range<SteadyTime>, give_up_from| {
        // A tap that was given up on is back only when it is heard, which it cannot be while no node runs.
        let audible = |from: SteadyTime| {
            let blackout = world.blackouts.iter().find(|time| overlap(time, &(from..from + RECONNECT)));
            blackout.map_or(from, |blackout| blackout.end)
        };
        for silence in silences.iter().filter(|silence| silence.tap == tap) {
            if silence.span.start < audible(span.end) + 2 * SECOND {
                span.end = span.end.max(silence.span.end);
            }
        }
        // Slices that were not yet committed may be lost with the tap, and it may have been late.
        let lag = world.tap_lag.iter().max().copied().unwrap_or(Micros::ZERO);
        let from = if scenario.storm {
            CaptureTime::ZERO
        } else {
            world.capture_time(span.start) - lag - UNCOMMITTED
        };
        // A fault ends with the next quantum, and a new agent's gap with the batch that it starts in.
        let until = world.capture_time(span.end.ceil(QUANTUM)) + 2 * SECOND;
        Gap { tap, span: from..until, give_up_from }
    };
    let mut gaps = Vec::new();
    for fault in &scenario.faults {
        if scenario.live && fault.kind.can_make_a_gap() {
            let give_up_from = (fault.kind != Kind::TapLosesPackets).then_some(fault.at);
            gaps.push(around(fault.tap, fault.at..fault.at + fault.duration, give_up_from));
        }
        let taps = (0..scenario.taps).filter(|&tap| tap == fault.tap || fault.kind == Kind::AllTapsDie);
        let give_up_from = Some(if fault.kind == Kind::TapAbsent { at(0) } else { fault.at });
        gaps.extend(taps.filter_map(|tap| Some(Gap { tap, span: gap_of_fate(world, fault)?, give_up_from })));
    }
    gaps.extend(scenario.recorded_tap.map(|tap| Gap {
        tap,
        span: CaptureTime::ZERO..NEVER,
        give_up_from: Some(SteadyTime::ZERO),
    }));
    gaps.extend(world.missing_from_new_runs.iter().cloned());
    let too_long = silences.iter().filter(|silence| silence.too_long.is_some());
    gaps.extend(too_long.map(|silence| around(silence.tap, silence.span.clone(), silence.too_long)));
    gaps.extend(world.agents.iter().flat_map(|agent| {
        gaps_of_overflow(agent).map(|span| Gap { tap: agent.tap, span, give_up_from: None })
    }));
    for (tap, disk) in world.tap_disks.iter().enumerate() {
        gaps.extend(disk.damaged.iter().map(|span| Gap { tap, span: span.clone(), give_up_from: None }));
        gaps.extend(disk.slow_from.map(|from| Gap {
            tap,
            span: CaptureTime::ZERO..NEVER,
            give_up_from: Some(from),
        }));
    }
    let discarders = world.agents.iter().filter(|agent| agent.discarded_until > CaptureTime::ZERO);
    gaps.extend(discarders.map(|agent| Gap {
        tap: agent.tap,
        span: CaptureTime::ZERO..agent.discarded_until,
        give_up_from: None,
    }));
    gaps
}

fn gap_of_fate(world: &World, fault: &Fault) -> Option<Range<CaptureTime>> {
    let scenario = world.scenario;
    let after = match fault.kind {
        Kind::TapAbsent => return Some(CaptureTime::ZERO..NEVER),
        Kind::TapDies | Kind::AllTapsDie | Kind::TapEndsAndDies => FOR_EVER,
        // No new agent starts once the other traffic has ended.
        Kind::TapBreaks if fault.at + fault.duration > at(80) => FOR_EVER,
        Kind::TapBreaks | Kind::TapRetired | Kind::TapAdded => fault.duration + 8 * SECOND,
        // A tap on a narrow link falls behind by half of the time that passes.
        Kind::TapNarrow
            if scenario.is_live(fault.tap) && fault.duration / 2 + 2 * SECOND > world.shortest_max_lag() =>
        {
            fault.duration + 2 * SECOND
        }
        _ => return None,
    };
    // Recorded traffic and storms tie capture time only loosely to the clock.
    if scenario.storm || !scenario.live {
        return Some(CaptureTime::ZERO..NEVER);
    }
    let (when, step) = (world.capture_time(fault.at), scenario.layout.step);
    let slack = step + step.min(SECOND / 4);
    Some(when - UNCOMMITTED - slack..when + after + slack)
}

/// A dropped slice leaves a gap that reaches to the next slice of its shard.
fn gaps_of_overflow(agent: &Agent) -> impl Iterator<Item = Range<CaptureTime>> {
    agent.acks.iter().filter(|ack| ack.status == AckStatus::Dropped).map(|dropped| {
        let mut later = agent.pushed.iter().filter(|batch| batch.from > dropped.step_start);
        let next = later.find(|batch| batch.slices.iter().any(|slice| slice.shard == dropped.slice.shard));
        dropped.step_start..next.map_or(NEVER, |batch| batch.to)
    })
}

pub fn overlap<T: Ord>(a: &Range<T>, b: &Range<T>) -> bool {
    a.start < b.end && b.start < a.end
}
