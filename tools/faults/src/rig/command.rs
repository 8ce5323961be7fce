//! Outside programs, for which the rig has no [`Process`](crosstap_local::Process).

use std::process::Command;

use anyhow::{Context, ensure};

/// Runs a command to its end, which must be a success.
pub fn run(command: &mut Command) -> anyhow::Result<()> {
    let output =
        command.output().with_context(|| format!("cannot run {}", command.get_program().display()))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
