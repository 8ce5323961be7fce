//! The CPU time of the kernel's own threads, which write to disks and take over softirqs. They work for the whole machine.

use std::collections::BTreeMap;
use std::time::Duration;

/// Each thread's time so far, by its id.
pub struct KernelThreads(BTreeMap<u32, Duration>);

impl KernelThreads {
    pub fn read() -> KernelThreads {
        let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        let stats = processes.filter_map(|process| std::fs::read_to_string(process.path().join("stat")).ok());
        KernelThreads(stats.filter_map(|stat| kernel_thread(&stat)).collect())
    }

    /// `None` in a PID namespace, which shows none of them.
    pub fn cpu_since(&self) -> Option<Duration> {
        let earlier = |id| self.0.get(&id).copied().unwrap_or_default();
        let used = KernelThreads::read().0.into_iter().map(|(id, cpu)| cpu.saturating_sub(earlier(id)));
        used.reduce(|sum, cpu| sum + cpu)
    }
}

/// See proc_pid_stat(5).
fn kernel_thread(stat: &str) -> Option<(u32, Duration)> {
    const PF_KTHREAD: u64 = 0x20_0000;
    /// `USER_HZ` is 100 on every architecture that we build for.
    const TICK_MS: u64 = 10;
    let field = |number: usize| stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse::<u64>().ok();
    let id = stat.split_once(' ')?.0.parse().ok()?;
    (field(9)? & PF_KTHREAD != 0).then_some((id, Duration::from_millis(field(15)? * TICK_MS)))
}
