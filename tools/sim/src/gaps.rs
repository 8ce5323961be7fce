//! The gaps that a scenario's faults can have made, and the give-ups that they excuse.

use std::ops::Range;

use crosstap_cluster::state::Tap;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{CaptureTime, Micros, SECOND, SteadyTime};

use crate::Violation;
use crate::agent::Agent;
use crate::scenario::{Fault, Kind};
use crate::silence::RECONNECT_US;
use crate::time::{FOR_EVER, NEVER, at};
use crate::world::{QUANTUM_US, World};

/// How much of what a tap has sent may not be committed yet, and so be needed from it again.
pub const UNCOMMITTED_US: Micros = Micros::from_secs(4);

pub struct Gap {
    pub tap: usize,
    pub span_us: Range<CaptureTime>,
    /// From when, on the simulation's clock, its cause is also one to give up on the tap.
    pub give_up_from_us: Option<SteadyTime>,
}

/// The cluster state has come to go on without a tap before `before_us` of capture time.
#[derive(Debug)]
pub struct GiveUp {
    tap: usize,
    pub at_us: SteadyTime,
    before_us: CaptureTime,
    /// When the tap's feed was registered. A new agent cannot be heard before that, which takes a leader.
    registered_us: SteadyTime,
}

impl World<'_> {
    pub fn note_give_ups(&mut self, before: &[Tap]) {
        for (tap, (old, new)) in before.iter().zip(self.raft.cluster.taps.iter()).enumerate() {
            if new.incarnation > old.incarnation {
                self.registered_us[tap] = self.now_us;
            }
            if new.given_up_us > old.given_up_us {
                self.give_ups.push(GiveUp {
                    tap,
                    at_us: self.now_us,
                    before_us: new.given_up_us,
                    registered_us: self.registered_us[tap],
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
        let is_unheard =
            |died_us| give_up.registered_us < died_us || give_up.at_us < give_up.registered_us + RECONNECT_US;
        deaths.any(|fault| fault.at_us <= give_up.at_us && is_unheard(fault.at_us))
    };
    let is_excused = |give_up: &&GiveUp| {
        awaits_successor(give_up)
            || gaps.iter().any(|gap| {
                gap.tap == give_up.tap
                    && gap.give_up_from_us.is_some_and(|from_us| from_us <= give_up.at_us)
                    && give_up.before_us <= gap.span_us.end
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
    let around = |tap: usize, mut span_us: Range<SteadyTime>, give_up_from_us| {
        // A tap that was given up on is back only when it is heard, which it cannot be while no node runs.
        let audible_us = |from_us: SteadyTime| {
            let blackout_us =
                world.blackouts_us.iter().find(|us| overlap(us, &(from_us..from_us + RECONNECT_US)));
            blackout_us.map_or(from_us, |blackout_us| blackout_us.end)
        };
        for silence in silences.iter().filter(|silence| silence.tap == tap) {
            if silence.span_us.start < audible_us(span_us.end) + 2 * SECOND {
                span_us.end = span_us.end.max(silence.span_us.end);
            }
        }
        // Slices that were not yet committed may be lost with the tap, and it may have been late.
        let lag_us = world.tap_lag_us.iter().max().copied().unwrap_or(Micros::ZERO);
        let from_us = if scenario.storm {
            CaptureTime::ZERO
        } else {
            world.capture_time_us(span_us.start) - lag_us - UNCOMMITTED_US
        };
        // A fault ends with the next quantum, and a new agent's gap with the batch that it starts in.
        let until_us = world.capture_time_us(span_us.end.ceil(QUANTUM_US)) + 2 * SECOND;
        Gap { tap, span_us: from_us..until_us, give_up_from_us }
    };
    let mut gaps = Vec::new();
    for fault in &scenario.faults {
        if scenario.live && fault.kind.can_make_a_gap() {
            let give_up_from_us = (fault.kind != Kind::TapLosesPackets).then_some(fault.at_us);
            gaps.push(around(fault.tap, fault.at_us..fault.at_us + fault.for_us, give_up_from_us));
        }
        let taps = (0..scenario.taps).filter(|&tap| tap == fault.tap || fault.kind == Kind::AllTapsDie);
        let give_up_from_us = Some(if fault.kind == Kind::TapAbsent { at(0) } else { fault.at_us });
        gaps.extend(
            taps.filter_map(|tap| Some(Gap { tap, span_us: gap_of_fate(world, fault)?, give_up_from_us })),
        );
    }
    gaps.extend(scenario.recorded_tap.map(|tap| Gap {
        tap,
        span_us: CaptureTime::ZERO..NEVER,
        give_up_from_us: Some(SteadyTime::ZERO),
    }));
    let too_long = silences.iter().filter(|silence| silence.too_long_us.is_some());
    gaps.extend(too_long.map(|silence| around(silence.tap, silence.span_us.clone(), silence.too_long_us)));
    gaps.extend(world.agents.iter().flat_map(|agent| {
        gaps_of_overflow(agent).map(|span_us| Gap { tap: agent.tap, span_us, give_up_from_us: None })
    }));
    let discarders = world.agents.iter().filter(|agent| agent.discarded_until_us > CaptureTime::ZERO);
    gaps.extend(discarders.map(|agent| Gap {
        tap: agent.tap,
        span_us: CaptureTime::ZERO..agent.discarded_until_us,
        give_up_from_us: None,
    }));
    gaps
}

fn gap_of_fate(world: &World, fault: &Fault) -> Option<Range<CaptureTime>> {
    let scenario = world.scenario;
    let after_us = match fault.kind {
        Kind::TapAbsent => return Some(CaptureTime::ZERO..NEVER),
        Kind::TapDies | Kind::AllTapsDie | Kind::TapEndsAndDies => FOR_EVER,
        // No new agent starts once the other traffic has ended.
        Kind::TapBreaks if fault.at_us + fault.for_us > at(80) => FOR_EVER,
        Kind::TapBreaks | Kind::TapRetired | Kind::TapAdded => fault.for_us + 8 * SECOND,
        // A tap on a narrow link falls behind by half of the time that passes.
        Kind::TapNarrow
            if scenario.is_live(fault.tap) && fault.for_us / 2 + 2 * SECOND > world.shortest_max_lag_us() =>
        {
            fault.for_us + 2 * SECOND
        }
        _ => return None,
    };
    // Recorded traffic and storms tie capture time only loosely to the clock.
    if scenario.storm || !scenario.live {
        return Some(CaptureTime::ZERO..NEVER);
    }
    let (at_us, step_us) = (world.capture_time_us(fault.at_us), scenario.layout.step_us);
    let slack_us = step_us + step_us.min(SECOND / 4);
    Some(at_us - UNCOMMITTED_US - slack_us..at_us + after_us + slack_us)
}

/// A dropped slice leaves a gap that reaches to the next slice of its shard.
fn gaps_of_overflow(agent: &Agent) -> impl Iterator<Item = Range<CaptureTime>> {
    agent.acks.iter().filter(|ack| ack.status == AckStatus::Dropped).map(|dropped| {
        let mut later = agent.pushed.iter().filter(|batch| batch.from_us > dropped.step_start_us);
        let next = later.find(|batch| batch.slices.iter().any(|slice| slice.shard == dropped.slice.shard));
        dropped.step_start_us..next.map_or(NEVER, |batch| batch.to_us)
    })
}

pub fn overlap<T: Ord>(a: &Range<T>, b: &Range<T>) -> bool {
    a.start < b.end && b.start < a.end
}
