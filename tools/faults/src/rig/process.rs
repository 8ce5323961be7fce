//! A program that can be killed, paused and started again, and that never outlives its handle.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

pub struct Process {
    command: Command,
    log: PathBuf,
    child: Option<Child>,
}

impl Process {
    /// Each start appends its output to `log`.
    pub fn spawn(command: Command, log: PathBuf) -> anyhow::Result<Process> {
        let mut process = Process { command, log, child: None };
        process.start().map(|()| process)
    }

    pub fn start(&mut self) -> anyhow::Result<()> {
        ensure!(!self.is_running(), "the process of {} is still running", self.log.display());
        let log = File::options().create(true).append(true).open(&self.log)?;
        let child = self.command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).spawn();
        self.child =
            Some(child.with_context(|| format!("cannot run {}", self.command.get_program().display()))?);
        Ok(())
    }

    pub fn is_running(&mut self) -> bool {
        self.child.as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)))
    }

    pub fn id(&self) -> anyhow::Result<u32> {
        self.child.as_ref().map(Child::id).with_context(|| format!("{} has no process", self.log.display()))
    }

    pub fn signal(&mut self, signal: Signal) -> anyhow::Result<()> {
        self.check_alive()?;
        send(self.id()?, signal)
    }

    /// Sends SIGKILL, and waits until the process is gone.
    pub fn kill(&mut self) -> anyhow::Result<()> {
        self.signal(Signal::KILL)?;
        self.wait(Duration::from_secs(60)).map(drop)
    }

    /// Sends SIGTERM, and waits for a clean exit.
    pub fn stop(&mut self) -> anyhow::Result<()> {
        self.signal(Signal::TERM)?;
        self.finish(Duration::from_secs(20))
    }

    /// Waits for a clean exit, unless the process was killed.
    pub fn finish(&mut self, limit: Duration) -> anyhow::Result<()> {
        ensure!(self.wait(limit)?.is_none_or(|status| status.success()), "it failed: {}", self.last_words());
        Ok(())
    }

    pub fn wait(&mut self, limit: Duration) -> anyhow::Result<Option<ExitStatus>> {
        let began = Instant::now();
        while self.is_running() {
            ensure!(began.elapsed() < limit, "it did not exit within {limit:?}: {}", self.last_words());
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(self.child.take().map(|mut child| child.wait()).transpose()?)
    }

    /// Fails if the process has exited without being told to.
    pub fn check_alive(&mut self) -> anyhow::Result<()> {
        match self.child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            Some(status) => bail!("it ended by itself ({status}): {}", self.last_words()),
            None => Ok(()),
        }
    }

    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        format!("{} ends with `{}`", self.log.display(), log.lines().last().unwrap_or_default())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}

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
