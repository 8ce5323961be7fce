//! Pauses of child processes, which are checked to have lasted.

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

#[must_use = "a pause is checked when it is ended"]
pub struct Pause(Pid);

impl Pause {
    /// Returns once the child has stopped.
    pub fn begin(child: u32) -> anyhow::Result<Pause> {
        let pause = Pause(Pid::from_raw(child.try_into()?).context("no process has the id 0")?);
        kill_process(pause.0, Signal::STOP)?;
        ensure!(pause.is_stopped(WaitIdOptions::empty())?, "process {child} ended before its pause");
        Ok(pause)
    }

    /// Fails if something else has woken the child. Linux does when its process group is orphaned.
    pub fn end(self) -> anyhow::Result<()> {
        ensure!(self.is_stopped(WaitIdOptions::NOHANG)?, "the pause of process {} was cut short", self.0);
        Ok(kill_process(self.0, Signal::CONT)?)
    }

    fn is_stopped(&self, options: WaitIdOptions) -> anyhow::Result<bool> {
        // NOWAIT leaves the stop to be seen again, and an exit to the child's owner.
        let options = options | WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        Ok(waitid(WaitId::Pid(self.0), options)?.is_some_and(|status| status.stopped()))
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use crosstap_local::Process;

    use super::*;

    #[test]
    fn only_a_pause_that_lasted_ends_well() -> anyhow::Result<()> {
        let dir = tempfile::tempdir()?;
        let mut child = Process::spawn("process", "cat", Command::new("cat"), dir.path().join("log"))?;
        let id = child.pid().context("it has just started")?;
        Pause::begin(id)?.end()?;

        let pause = Pause::begin(id)?;
        child.signal(Signal::CONT)?;
        assert!(pause.end().is_err_and(|error| error.to_string().contains("cut short")));
        Ok(())
    }
}
