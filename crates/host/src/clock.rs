//! Reads this host's clocks. `crosstap_protocol::clock` decides how far to believe them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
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

/// The processor time of one thread, which any other can read.
pub struct ThreadClock(File);

impl ThreadClock {
    /// Of the calling thread.
    pub fn own() -> io::Result<ThreadClock> {
        File::open("/proc/thread-self/stat").map(ThreadClock)
    }

    pub fn read(&self) -> io::Result<Micros> {
        /// The unit of `utime` and `stime` in proc_pid_stat(5), which is the same on x86 and Arm.
        const TICK: Micros = Micros::from_millis(10);
        let mut line = [0; 512];
        let len = self.0.read_at(&mut line, 0)?;
        // They are fields 14 and 15. The second is the thread's name in brackets, which may hold anything.
        let line = String::from_utf8_lossy(&line[..len]);
        let fields = line.rsplit(')').next().unwrap_or_default().split_whitespace();
        let ticks: Result<u64, _> = fields.skip(11).take(2).map(str::parse::<u64>).sum();
        Ok(ticks.map_err(io::Error::other)? * TICK)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threads_clock_counts_its_own_work_and_no_others() {
        let work = || {
            let clock = ThreadClock::own().unwrap();
            while clock_gettime(rustix::time::ClockId::ThreadCPUTime).tv_nsec < 200_000_000 {}
            clock.read().unwrap()
        };
        let idle = ThreadClock::own().unwrap();
        let busy = std::thread::Builder::new().name("a) 1 2".into()).spawn(work).unwrap().join().unwrap();
        assert!(
            busy >= Micros::from_millis(180) && idle.read().unwrap() < Micros::from_millis(100),
            "{busy:?}"
        );
    }
}
