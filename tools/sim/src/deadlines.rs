//! When what happened at a capture time has to be in the sink.
//!
//! A deadline runs from when the slowest tap was heard past that time, or was due to be given up on. A killed
//! agent extends none. What could not be committed before a silence has the allowance after it.

use std::ops::Range;

use crosstap_timing::SECOND;

use crate::gaps::UNCOMMITTED_US;
use crate::scenario::Kind;
use crate::world::World;

pub const DEFAULT_IDLE_US: u64 = 18 * SECOND;
/// What the promised 30 s leave after the default idle timeout and batch length.
const ALLOWANCE_US: u64 = 30 * SECOND - DEFAULT_IDLE_US - SECOND / 4;

pub struct Deadlines<'a> {
    world: &'a World<'a>,
    lag_us: u64,
    waits_us: Vec<Range<u64>>,
}

impl<'a> Deadlines<'a> {
    /// Recorded traffic and overlapping faults have none.
    pub fn of(world: &'a World) -> Option<Deadlines<'a>> {
        let scenario = world.scenario;
        // A tap on a narrow link falls behind by half of the time that passes.
        let narrow = scenario.faults.iter().filter(|fault| fault.kind == Kind::TapNarrow);
        let lags_us = world.tap_lag_us.iter().copied().chain(narrow.map(|fault| fault.for_us / 2));
        let waits_us = world.silences().into_iter().map(|silence| {
            let until_us =
                silence.span_us.end.min(world.max_lag_reached_us(silence.span_us.start, 0).1 + SECOND);
            world.capture_time_us(silence.span_us.start) - scenario.layout.step_us
                ..world.capture_time_us(until_us)
        });
        (scenario.live && !scenario.storm).then(|| Deadlines {
            world,
            lag_us: lags_us.max().unwrap_or(0),
            waits_us: waits_us.collect(),
        })
    }

    /// The delay of something that the tracker lets go `held_us` after `time_us`. It is an error if it is late.
    pub fn delay_us(&self, time_us: u64, held_us: u64, arrived_us: u64) -> Result<u64, u64> {
        let (world, passed_us) = (self.world, time_us + self.lag_us);
        let (arrived_us, closing_us) =
            (world.capture_time_us(arrived_us), held_us + world.scenario.layout.step_us);
        let start_after = |wait_us: &Range<u64>| match wait_us.start {
            from_us if from_us <= passed_us => wait_us.end,
            from_us if from_us <= passed_us + closing_us + UNCOMMITTED_US => wait_us.end - closing_us,
            _ => 0,
        };
        let start_us = self.waits_us.iter().map(start_after).fold(passed_us, u64::max);
        let was_held = world.scenario.faults.iter().filter(|fault| fault.kind.stops_export()).any(|fault| {
            let from_us = world.capture_time_us(fault.at_us);
            (from_us..from_us + fault.for_us + 10 * SECOND).contains(&arrived_us)
        });
        let delay_us = if was_held { 0 } else { arrived_us.saturating_sub(start_us) };
        if delay_us > closing_us + ALLOWANCE_US { Err(delay_us) } else { Ok(delay_us) }
    }
}
