//! When what happened at a capture time has to be in the sink.
//!
//! A deadline runs from when the slowest tap was heard past that time, or was due to be given up on. A killed
//! agent extends none. Nor does a tap that is only cut off, unless `max-lag` is long: it has finished its batches on time.

use std::ops::Range;

use crosstap_timing::{CaptureTime, Micros, SECOND, SteadyTime};

use crate::Violation;
use crate::scenario::Kind;
use crate::silence::LINK_TIMEOUT;
use crate::world::World;

/// Deadlines begin this long before the end of a packet's batch, so that with batches of this length they run from
/// the packet itself.
const EARLY: Micros = Micros::from_millis(250);
/// How long after an outage the records that it held up may take.
const CATCH_UP: Micros = Micros::from_secs(10);
/// How long a record may take once the cluster can know that it is overdue.
const OVERDUE: Micros = Micros::from_secs(5);
/// A batch that is on its way for this long is not heard if the tap is cut off meanwhile.
const TRANSIT: Micros = Micros::from_millis(100);
/// By how much `max-lag` may exceed the idle timeout, if no cut is to make a record late.
const SHORT_WAIT: Micros = Micros::from_secs(6);

pub struct Overdue {
    pub delay: Micros,
}

impl Overdue {
    pub fn into_violation(self, violation: fn(String) -> Violation, what: &str) -> Violation {
        violation(format!("{} us after its deadline began: {what}", self.delay.as_micros()))
    }
}

pub struct Deadlines<'a> {
    world: &'a World<'a>,
    /// From when on a tap is late, and by how much.
    lags: Vec<(CaptureTime, Micros)>,
    waits: Vec<Range<CaptureTime>>,
}

impl<'a> Deadlines<'a> {
    /// Recorded traffic and overlapping faults have none that must be kept.
    pub fn of(world: &'a World) -> Option<Deadlines<'a>> {
        let scenario = world.scenario;
        let has_short_wait = scenario.changes.is_empty()
            && scenario.tuning.max_lag <= scenario.rules.idle_timeout + SHORT_WAIT;
        let stalls =
            world.begun.iter().filter(|fault| matches!(fault.kind, Kind::TapStall | Kind::TapAbsent));
        let stalls = stalls.filter_map(|fault| world.span(fault, fault.tap));
        (scenario.live && !scenario.storm).then(|| match has_short_wait {
            true => Deadlines::held_by(world, stalls),
            false => Deadlines::new(world),
        })
    }

    pub fn new(world: &'a World) -> Deadlines<'a> {
        Deadlines::held_by(world, world.silences().into_iter().map(|silence| silence.span))
    }

    fn held_by(world: &'a World, silences: impl Iterator<Item = Range<SteadyTime>>) -> Deadlines<'a> {
        let scenario = world.scenario;
        let lags = scenario.faults.iter().filter_map(|fault| {
            let lag = match fault.kind {
                Kind::TapLate => 3 * SECOND,
                Kind::TapVeryLate => 8 * SECOND,
                // A tap on a narrow link falls behind by half of the time that passes.
                Kind::TapNarrow => fault.duration / 2,
                _ => return None,
            };
            Some((world.capture_time(fault.at) - scenario.layout.step, lag))
        });
        let waits = silences.map(|span| {
            // Other faults can put off the give-up, and the return of the tap's links.
            let until = match scenario.storm {
                true => span.end + LINK_TIMEOUT,
                false => span.end.min(world.max_lag_reached(span.start, Micros::ZERO).1 + SECOND),
            };
            world.capture_time(span.start)..world.capture_time(until)
        });
        Deadlines { world, lags: lags.collect(), waits: waits.collect() }
    }

    /// When the deadline of `time` would begin if no tap were silent.
    fn passed(&self, time: CaptureTime) -> CaptureTime {
        let layout = self.world.scenario.layout;
        let sent = layout.floor(time) + layout.step - EARLY;
        self.lags.iter().fold(
            sent,
            |passed, &(from, lag)| {
                if from <= passed.max(time) { passed.max(sent + lag) } else { passed }
            },
        )
    }

    /// When the deadline of `time` begins. A silence holds up only the batches that had not been heard.
    pub fn start(&self, time: CaptureTime) -> CaptureTime {
        let passed = self.passed(time);
        let waits = self.waits.iter().filter(|wait| wait.start <= passed + EARLY + TRANSIT);
        waits.map(|wait| wait.end).fold(passed, Ord::max)
    }

    /// The delay of something that happened at `time`. It is an error if it is over `allowed`.
    pub fn delay(&self, time: CaptureTime, allowed: Micros, arrived: CaptureTime) -> Result<Micros, Overdue> {
        let delay = arrived.saturating_since(self.start(time));
        let late = delay.saturating_sub(allowed);
        if self.was_held_by_an_outage(arrived, late) {
            return Ok(Micros::ZERO);
        }
        if late == Micros::ZERO {
            return Ok(delay);
        }
        if self.was_just_ordered(time, arrived) {
            return Ok(Micros::ZERO);
        }
        Err(Overdue { delay })
    }

    fn was_held_by_an_outage(&self, arrived: CaptureTime, late: Micros) -> bool {
        let scenario = self.world.scenario;
        scenario.faults.iter().filter(|fault| fault.kind.stops_export()).any(|fault| {
            let from = self.world.capture_time(fault.at);
            let until = from + fault.duration;
            // A cramped cluster's commits hold about one step each, which limits how fast it catches up. It must
            // still gain a second in every two.
            let is_catching_up = scenario.cramped
                && late > Micros::ZERO
                && late + arrived.saturating_since(until) / 2 < fault.duration;
            from <= arrived && (arrived < until + CATCH_UP || is_catching_up)
        })
    }

    /// No order can make a record due before it is given.
    fn was_just_ordered(&self, time: CaptureTime, arrived: CaptureTime) -> bool {
        self.world
            .backdated_orders()
            .any(|order| !order.is_empty() && time < order.start && arrived < order.end + OVERDUE)
    }
}
