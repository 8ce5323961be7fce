//! The clocks that frames are stamped with.

use std::time::SystemTime;

/// How long a frame may take from its timestamp to its ring, and still be put in order.
pub const IN_FLIGHT_NS: u64 = 20_000_000;

/// The clock that the kernel stamps frames with.
pub fn wall_clock_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// The only clock that XDP can read and that steps with the wall clock is TAI.
pub fn stamp_clock_ns() -> u64 {
    // SAFETY: an all-zero time is valid, and the kernel writes only to it.
    let time = unsafe {
        let mut time = std::mem::zeroed();
        libc::clock_gettime(libc::CLOCK_TAI, &mut time);
        time
    };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// How far that is ahead of the wall clock. It is whole seconds, so all agents find the same.
pub fn clock_offset_ns() -> u64 {
    const SECOND_NS: u64 = 1_000_000_000;
    loop {
        let (before_ns, stamp_ns, after_ns) = (wall_clock_ns(), stamp_clock_ns(), wall_clock_ns());
        if after_ns.abs_diff(before_ns) < SECOND_NS / 4 {
            return (stamp_ns + SECOND_NS / 2).saturating_sub(before_ns) / SECOND_NS * SECOND_NS;
        }
    }
}
