//! How much memory a process takes when it is given no budget, and how it keeps to one.

mod spare;

use std::io;

pub use spare::{limit_spare_memory, return_spare_memory, unused_bytes, use_huge_pages};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// Half of the machine's memory, or of the limit on this process's cgroup if that is lower.
/// The other half is left to the page cache and to neighbours.
pub fn default_budget_bytes() -> io::Result<u64> {
    let mut system = System::new().map_err(io::Error::other)?;
    let pid = Pid::from_u32(std::process::id());
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
    let cgroup = system.process(pid).and_then(|process| process.cgroup_limits());
    Ok(cgroup.map_or(u64::MAX, |limits| limits.total_memory).min(system.total_memory()) / 2)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[test]
    fn the_default_is_at_most_half_the_machine() {
        let meminfo = std::fs::read_to_string("/proc/meminfo").unwrap();
        let total_kib: u64 = meminfo.split_whitespace().nth(1).unwrap().parse().unwrap();
        assert!((1 << 20..=total_kib * 512).contains(&super::default_budget_bytes().unwrap()));
    }
}
