//! Lets the allocator cache freed memory, which is fast, only while the budget has room for that.

use std::io;
use std::time::Duration;

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// There is room while this much of the budget is unused, and a third of it.
const ROOM_BYTES: u64 = 2 << 30;

/// mimalloc waits four times this long before it returns a free page, which spans many commits.
const ROOMY_PURGE_DELAY_MS: std::ffi::c_long = 15_000;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// No process gains more than this in one interval. One that has several times as much room is checked that much less often.
const MOST_GROWTH_BYTES: u64 = 2 << 30;

/// Watches the process's resident memory from now on. Call it once.
pub fn limit_spare_memory(budget_bytes: u64) -> io::Result<()> {
    let mut roomy = has_room(budget_bytes, 0, false);
    keep_spare_memory(roomy);
    if !roomy {
        return Ok(());
    }
    let mut system = System::new().map_err(io::Error::other)?;
    let watch = move || {
        loop {
            let resident_bytes = resident_bytes(&mut system);
            if has_room(budget_bytes, resident_bytes, !roomy) != roomy {
                roomy = !roomy;
                keep_spare_memory(roomy);
            }
            let is_safe = |intervals: &u32| {
                has_room(budget_bytes, resident_bytes + u64::from(*intervals) * MOST_GROWTH_BYTES, true)
            };
            std::thread::sleep(CHECK_INTERVAL * (1..).take_while(is_safe).last().unwrap_or(1));
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// How much of the budget the process does not use now.
pub fn unused_bytes(budget_bytes: u64) -> u64 {
    System::new().map_or(0, |mut system| budget_bytes.saturating_sub(resident_bytes(&mut system)))
}

fn resident_bytes(system: &mut System) -> u64 {
    let (pid, memory) =
        (Pid::from_u32(std::process::id()), ProcessRefreshKind::nothing().without_tasks().with_memory());
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, memory);
    system.process(pid).map_or(0, |process| process.memory())
}

/// Gives freed memory back to the system now.
pub fn return_spare_memory() {
    mimalloc::collect(true);
}

/// A process that was short of memory needs more room before it caches again, so that it does not flap.
fn has_room(budget_bytes: u64, resident_bytes: u64, was_short: bool) -> bool {
    let margin_bytes = if was_short { resident_bytes / 4 } else { 0 };
    budget_bytes.saturating_sub(resident_bytes + margin_bytes) >= ROOM_BYTES.max(budget_bytes / 3)
}

/// Turns huge pages on or off for this process. They are faster, unless most of each is never used.
/// An emulator or a sandbox may refuse, and the host's setting then holds.
pub fn use_huge_pages(uses: bool) {
    #[cfg(target_os = "linux")]
    if let (Err(error), false) = (rustix::thread::disable_transparent_huge_pages(!uses), uses) {
        tracing::warn!("huge pages cannot be turned off, so more memory may stay resident: {error}");
    }
}

/// A huge page stays resident as long as any part of it is in use, so those are spare memory too.
fn keep_spare_memory(keep: bool) {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, if keep { ROOMY_PURGE_DELAY_MS } else { 0 });
    use_huge_pages(keep);
    if !keep {
        return_spare_memory();
    }
}

#[cfg(test)]
mod tests {
    use super::has_room;

    #[test]
    fn room_ends_at_two_thirds_of_a_large_budget_and_a_small_one_has_none() {
        assert!(has_room(24 << 30, 15 << 30, false));
        assert!(!has_room(24 << 30, 17 << 30, false));
        assert!(!has_room(24 << 30, 15 << 30, true));
        assert!(has_room(24 << 30, 12 << 30, true));
        assert!(!has_room(1 << 30, 0, false));
    }
}
