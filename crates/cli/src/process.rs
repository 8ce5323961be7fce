//! This process's signals, limits, umask and CPU time.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Context;
use rustix::fs::Mode;
use rustix::process::umask;
use rustix::time::{ClockId, clock_gettime};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tokio::signal::unix::{SignalKind, signal};

/// SIGINT and SIGTERM set `stop`. However many come, they never end the process, which may hold packets that cannot
/// be captured again: `timeout` sends two at once.
pub fn set_on_signal(stop: &Arc<AtomicBool>) -> io::Result<()> {
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(stop))?;
    }
    Ok(())
}

/// A new flag for [`set_on_signal`]. SIGHUP sets it too.
pub fn stop_flag() -> io::Result<Arc<AtomicBool>> {
    let stop = Arc::default();
    if hangup_would_kill() {
        signal_hook::flag::register(SIGHUP, Arc::clone(&stop))?;
    }
    set_on_signal(&stop).map(|()| stop)
}

/// Whether SIGHUP would end this process. False under `nohup`, and where that cannot be told.
fn hangup_would_kill() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    ignored.is_some_and(|signals| signals & (1 << (SIGHUP - 1)) == 0)
}

/// Completes at the first SIGINT or SIGTERM after this call, which must be made in a runtime.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Closes what this process and its children create to other users, because it holds subscribers' addresses.
///
/// A umask that already shuts others out, such as 027, is the operator's choice about the group, and stays.
pub fn keep_files_private() {
    let inherited = umask(Mode::RWXG | Mode::RWXO);
    if inherited.contains(Mode::RWXO) {
        umask(inherited);
    }
}

/// Raises the limit on open files, since there is a socket for each pair of a tap and a node, and a file for each tap
/// that is analysed.
pub fn allow_many_files() -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX).map(drop).context("cannot raise the limit on open files")
}

/// Tells systemd, if that runs this process, to watch it in place of the service's present main process. Otherwise the
/// service would end with that one.
pub fn become_main_process() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::MainPid(std::process::id())]) {
        tracing::warn!("cannot tell systemd of the new main process: {error}");
    }
}

/// The CPU time of all threads so far.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
