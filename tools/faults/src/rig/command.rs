//! Outside programs, for which the rig has no [`Process`](crosstap_local::Process).

use std::process::Command;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};

pub fn send(id: u32, signal: Signal) -> anyhow::Result<()> {
    Ok(kill_process(Pid::from_raw(id.try_into()?).context("no process has the id 0")?, signal)?)
}

/// Runs a command to its end, which must be a success.
pub fn run(command: &mut Command) -> anyhow::Result<()> {
    let output =
        command.output().with_context(|| format!("cannot run {}", command.get_program().display()))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
