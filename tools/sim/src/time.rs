//! The simulation's clock, and random times.
//!
//! That clock starts at zero, and is also the steady clock of every simulated process.

use std::ops::Range;

use crosstap_timing::{CaptureTime, Micros, SteadyTime};
use rand::Rng;

/// Longer than any run. Adding it to a time does not overflow.
pub const FOR_EVER: Micros = Micros::MAX.divided_by(2);
/// After all traffic.
pub const NEVER: CaptureTime = CaptureTime::ZERO.plus(FOR_EVER);

/// That second of the run.
pub const fn at(second: u64) -> SteadyTime {
    SteadyTime::from_secs(second)
}

/// Uniform draws, to the microsecond.
pub trait RandomTimes: Rng {
    fn random_duration(&mut self, range: Range<Micros>) -> Micros {
        Micros::from_micros(self.random_range(range.start.as_micros()..range.end.as_micros()))
    }

    fn random_instant(&mut self, range: Range<SteadyTime>) -> SteadyTime {
        SteadyTime::from_micros(self.random_range(range.start.as_micros()..range.end.as_micros()))
    }
}

impl<R: Rng> RandomTimes for R {}

/// How far the clock moves at a time.
pub const QUANTUM: Micros = Micros::from_millis(10);

/// The traffic starts once the cluster has had time to form.
pub const TRAFFIC_STARTS: SteadyTime = at(6);

/// When the operator retires dead taps. By then the records of live traffic are long overdue, so a cluster that waited for this is found late.
pub const RETIRE_THE_DEAD: SteadyTime = at(160);
