//! When what happened at a capture time has to be in the sink.
//!
//! A deadline runs from when the slowest tap was heard past that time, or was due to be given up on. A killed
//! agent extends none.

use std::ops::Range;

use crosstap_timing::{CaptureTime, Micros, SECOND};
use crosstap_verify::DEADLINE_US;

use crate::Violation;
use crate::gaps::UNCOMMITTED_US;
use crate::scenario::Kind;
use crate::silence::{LINK_TIMEOUT_US, Silence};
use crate::world::World;

/// Deadlines begin this long before the end of a packet's batch, so that with batches of this length they run from
/// the packet itself.
const EARLY_US: Micros = Micros::from_millis(250);
/// How long after an outage the records that it held up may take.
const CATCH_UP_US: Micros = Micros::from_secs(10);
/// How long a record may take once the cluster can know that it is overdue.
const OVERDUE_US: Micros = Micros::from_secs(5);
/// A batch that is on its way for this long is not heard if the tap is cut off meanwhile.
const TRANSIT_US: Micros = Micros::from_millis(100);
/// The default `max-lag`, and a second to go on without the tap.
const DEFAULT_WAIT_US: Micros = Micros::from_secs(25);

pub struct Overdue {
    pub delay_us: Micros,
    /// It has the marks of the open bug in journal/bugs/refused-within-max-lag.md.
    pub waited_for_a_site: bool,
}

impl Overdue {
    /// `violation` makes the one for any other cause.
    pub fn into_violation(self, violation: fn(String) -> Violation, what: &str) -> Violation {
        let text = format!("{} us after its deadline began: {what}", self.delay_us.as_micros());
        match self.waited_for_a_site {
            true => Violation::LateForASite(format!("records waited for the site, one until {text}")),
            false => violation(text),
        }
    }
}

/// The first of these, but one of the open bug only if there is no other.
pub fn worst(violations: impl IntoIterator<Item = Violation>) -> Result<(), Violation> {
    violations
        .into_iter()
        .min_by_key(|violation| matches!(violation, Violation::LateForASite(_)))
        .map_or(Ok(()), Err)
}

pub struct Deadlines<'a> {
    world: &'a World<'a>,
    /// From when on a tap is late, and by how much.
    lags_us: Vec<(CaptureTime, Micros)>,
    waits_us: Vec<Range<CaptureTime>>,
}

impl<'a> Deadlines<'a> {
    /// Recorded traffic and overlapping faults have none that must be kept.
    pub fn of(world: &'a World) -> Option<Deadlines<'a>> {
        (world.scenario.live && !world.scenario.storm).then(|| Deadlines::new(world))
    }

    pub fn new(world: &'a World) -> Deadlines<'a> {
        let scenario = world.scenario;
        let lags_us = scenario.faults.iter().filter_map(|fault| {
            let lag_us = match fault.kind {
                Kind::TapLate => 3 * SECOND,
                Kind::TapVeryLate => 8 * SECOND,
                // A tap on a narrow link falls behind by half of the time that passes.
                Kind::TapNarrow => fault.for_us / 2,
                _ => return None,
            };
            Some((world.capture_time_us(fault.at_us) - scenario.layout.step_us, lag_us))
        });
        let waits_us = world.silences().into_iter().map(|Silence { span_us, .. }| {
            // Other faults can put off the give-up, and the return of the tap's links.
            let until_us = match scenario.storm {
                true => span_us.end + LINK_TIMEOUT_US,
                false => span_us.end.min(world.max_lag_reached_us(span_us.start, Micros::ZERO).1 + SECOND),
            };
            world.capture_time_us(span_us.start)..world.capture_time_us(until_us)
        });
        Deadlines { world, lags_us: lags_us.collect(), waits_us: waits_us.collect() }
    }

    /// When the deadline of `time_us` would begin if no tap were silent.
    fn passed_us(&self, time_us: CaptureTime) -> CaptureTime {
        let layout = self.world.scenario.layout;
        let sent_us = layout.floor(time_us) + layout.step_us - EARLY_US;
        self.lags_us.iter().fold(sent_us, |passed_us, &(from_us, lag_us)| {
            if from_us <= passed_us.max(time_us) { passed_us.max(sent_us + lag_us) } else { passed_us }
        })
    }

    /// When the deadline of `time_us` begins. A silence holds up only the batches that had not been heard.
    pub fn start_us(&self, time_us: CaptureTime) -> CaptureTime {
        let passed_us = self.passed_us(time_us);
        let waits_us =
            self.waits_us.iter().filter(|wait_us| wait_us.start <= passed_us + EARLY_US + TRANSIT_US);
        waits_us.map(|wait_us| wait_us.end).fold(passed_us, Ord::max)
    }

    /// The delay of something that happened at `time_us`. It is an error if it is over `allowed_us`.
    pub fn delay_us(
        &self,
        time_us: CaptureTime,
        allowed_us: Micros,
        arrived_us: CaptureTime,
    ) -> Result<Micros, Overdue> {
        let passed_us = self.passed_us(time_us);
        let delay_us = arrived_us.saturating_since(self.start_us(time_us));
        let late_us = delay_us.saturating_sub(allowed_us);
        if self.was_held_by_an_outage(arrived_us, late_us) {
            return Ok(Micros::ZERO);
        }
        if late_us == Micros::ZERO {
            return Ok(delay_us);
        }
        if self.was_just_ordered(time_us, arrived_us) {
            return Ok(Micros::ZERO);
        }
        Err(Overdue {
            delay_us,
            waited_for_a_site: self.was_lost_with_a_site(passed_us, allowed_us, arrived_us),
        })
    }

    fn was_held_by_an_outage(&self, arrived_us: CaptureTime, late_us: Micros) -> bool {
        let scenario = self.world.scenario;
        scenario.faults.iter().filter(|fault| fault.kind.stops_export()).any(|fault| {
            let from_us = self.world.capture_time_us(fault.at_us);
            let until_us = from_us + fault.for_us;
            // A cramped cluster's commits hold about one step each, which limits how fast it catches up. It must
            // still gain a second in every two.
            let is_catching_up = scenario.cramped
                && late_us > Micros::ZERO
                && late_us + arrived_us.saturating_since(until_us) / 2 < fault.for_us;
            from_us <= arrived_us && (arrived_us < until_us + CATCH_UP_US || is_catching_up)
        })
    }

    /// No order can make a record due before it is given.
    fn was_just_ordered(&self, time_us: CaptureTime, arrived_us: CaptureTime) -> bool {
        self.world.backdated_orders_us().any(|order_us| {
            !order_us.is_empty() && time_us < order_us.start && arrived_us < order_us.end + OVERDUE_US
        })
    }

    /// What a site's nodes had not committed is in no table, and has to wait for the site's taps. Only a short idle
    /// timeout or a long `max-lag` makes it late. This only names the cause, and excuses nothing.
    fn was_lost_with_a_site(
        &self,
        passed_us: CaptureTime,
        allowed_us: Micros,
        arrived_us: CaptureTime,
    ) -> bool {
        let cuts = self.world.scenario.faults.iter().filter(|fault| fault.kind == Kind::CutSite);
        cuts.map(|cut| self.world.capture_time_us(cut.at_us)).any(|cut_us| {
            let explains = |wait_us: &Range<CaptureTime>| {
                wait_us.contains(&cut_us)
                    && (allowed_us < DEADLINE_US || wait_us.end > cut_us + DEFAULT_WAIT_US)
                    && arrived_us < wait_us.end + OVERDUE_US
            };
            (cut_us - UNCOMMITTED_US..cut_us).contains(&passed_us) && self.waits_us.iter().any(explains)
        })
    }
}
