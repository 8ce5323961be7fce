//! CPU clocks, for benchmarks.

#![allow(unsafe_code, reason = "clock_gettime(2) through libc, since rustix's own crashes under Valgrind")]

use std::time::Duration;

/// The CPU time that this process has used, on all its threads.
pub fn cpu_seconds() -> f64 {
    read(libc::CLOCK_PROCESS_CPUTIME_ID).as_secs_f64()
}

/// The CPU time that the calling thread has used.
pub fn thread_cpu_time() -> Duration {
    read(libc::CLOCK_THREAD_CPUTIME_ID)
}

fn read(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec::default();
    // SAFETY: the call writes only to `time`.
    assert_eq!(unsafe { libc::clock_gettime(clock, &mut time) }, 0);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
