//! The clocks that frames are stamped with.

use std::time::SystemTime;

use rustix::time::{ClockId, clock_gettime};

/// How long a frame may take from its timestamp to its ring, and still be put in order.
pub const IN_FLIGHT_NS: u64 = 20_000_000;

/// The clock that the kernel stamps frames with for packet rings.
pub fn wall_clock_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// The clock that XDP stamps frames with. It can also read TAI, but that takes one more call for each frame.
pub fn stamp_clock_ns() -> u64 {
    read_ns(ClockId::Monotonic)
}

/// How far the wall clock is ahead of that one. Only a step changes it, and all agents find exactly the same: the coarse
/// clocks stand still between the kernel's ticks.
pub fn clock_offset_ns() -> u64 {
    loop {
        let [before_ns, wall_ns, after_ns] =
            [ClockId::MonotonicCoarse, ClockId::RealtimeCoarse, ClockId::MonotonicCoarse].map(read_ns);
        if before_ns == after_ns {
            return wall_ns.wrapping_sub(before_ns);
        }
    }
}

/// Whether a time namespace gives this process another monotonic clock than the kernel's.
pub fn is_stamp_clock_shifted() -> bool {
    let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    offsets.split_whitespace().skip(1).take(2).any(|number| number != "0")
}

fn read_ns(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
