//! CPU clocks, for benchmarks.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The CPU time that this process has used, on all its threads.
pub fn cpu_seconds() -> f64 {
    read(ClockId::ProcessCPUTime).as_secs_f64()
}

/// The CPU time that the calling thread has used.
pub fn thread_cpu_time() -> Duration {
    read(ClockId::ThreadCPUTime)
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}
