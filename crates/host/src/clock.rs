//! Reads this host's clocks. `crosstap_protocol::clock` decides how far to believe them.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use crosstap_timing::{ClockId, MILLISECOND, Micros, Now, SteadyTime, WallTime};
use rustix::time::clock_gettime;
use siphasher::sip::SipHasher13;

/// A clock that is set before the Unix epoch reads zero.
pub fn wall_time() -> WallTime {
    WallTime::ZERO + Micros::from_duration(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

pub fn steady() -> SteadyTime {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    SteadyTime::from_micros(ORIGIN.elapsed().as_micros() as u64)
}

pub fn now() -> Now {
    loop {
        // Losing the CPU between two clocks would look like a step.
        let before = steady();
        let uptime = Duration::try_from(clock_gettime(rustix::time::ClockId::Boottime)).unwrap_or_default();
        let (wall, steady) = (wall_time(), steady());
        if steady - before < MILLISECOND {
            return Now { steady, uptime: Micros::from_duration(uptime), wall };
        }
    }
}

/// The host is named by its kernel's boot id, which containers share as they share the clock.
pub fn id() -> ClockId {
    static ID: LazyLock<ClockId> = LazyLock::new(|| {
        let boot_id = std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        ClockId { host: SipHasher13::new().hash(&boot_id), process: rand::random() }
    });
    *ID
}
