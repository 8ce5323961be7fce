//! A child process with a log file. It can be killed and started again, and never outlives its handle.

use std::fmt;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// How long a process may take to exit after SIGTERM.
pub(crate) const CLEAN_STOP: Duration = Duration::from_secs(20);
const LOG_LINES_SHOWN: usize = 5;

pub struct Process {
    /// What messages call it, before its name.
    kind: &'static str,
    pub name: String,
    /// The file that takes the process's standard output and error. Each start appends to it.
    pub log: PathBuf,
    /// The command that restarts the process. `None` if it cannot be started again.
    command: Option<Command>,
    child: Option<Child>,
}

/// What a process has used since its last start.
#[derive(Clone, Copy, Debug)]
pub struct ProcessUsage {
    pub cpu: Duration,
    pub resident_bytes: u64,
}

impl Process {
    /// Starts `command`, and keeps it for [`start`](Self::start). Its standard input is a pipe that closes
    /// when this process ends, which is what `--exit-with-parent` watches.
    pub fn spawn(
        kind: &'static str,
        name: &str,
        mut command: Command,
        log: PathBuf,
    ) -> anyhow::Result<Process> {
        let mut process = Process::spawn_once(kind, name, command.stdin(Stdio::piped()), log)?;
        process.command = Some(command);
        Ok(process)
    }

    /// Starts `command` with the standard input that it has. It cannot be started again.
    pub fn spawn_once(
        kind: &'static str,
        name: &str,
        command: &mut Command,
        log: PathBuf,
    ) -> anyhow::Result<Process> {
        Ok(Process { kind, name: name.into(), child: Some(spawn_logged(command, &log)?), log, command: None })
    }

    /// Starts it again after it has ended. It does not wait.
    pub fn start(&mut self) -> anyhow::Result<()> {
        ensure!(!self.is_running(), "{self} is already running");
        let Some(command) = &mut self.command else { bail!("{self} cannot be started again") };
        self.child = Some(spawn_logged(command, &self.log)?);
        Ok(())
    }

    /// The process's id. `None` once it has been killed or waited for.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    pub fn is_running(&mut self) -> bool {
        self.child.as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)))
    }

    pub fn take_stdin(&mut self) -> Option<ChildStdin> {
        self.child.as_mut()?.stdin.take()
    }

    pub fn usage(&self) -> anyhow::Result<ProcessUsage> {
        let gone = || self.not_running();
        let (pid, mut system) = (sysinfo::Pid::from_u32(self.pid().ok_or_else(gone)?), System::new()?);
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, wanted);
        let process = system.process(pid).ok_or_else(gone)?;
        Ok(ProcessUsage {
            cpu: Duration::from_millis(process.accumulated_cpu_time()),
            resident_bytes: process.memory(),
        })
    }

    /// Fails, with the end of the log, if the process has exited by itself.
    pub fn check(&mut self) -> anyhow::Result<()> {
        match self.child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            Some(status) => Err(self.failure(status)),
            None => Ok(()),
        }
    }

    /// Fails unless the process is running.
    pub fn signal(&mut self, signal: Signal) -> anyhow::Result<()> {
        self.check()?;
        let child = self.child.as_ref().ok_or_else(|| self.not_running())?;
        kill_process(Pid::from_child(child), signal).with_context(|| self.to_string())
    }

    /// Sends SIGKILL if it is running, and waits until it is gone.
    pub fn kill(&mut self) -> anyhow::Result<()> {
        if let Some(mut child) = self.child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Like [`kill`](Self::kill), but fails unless the process was running until now.
    pub fn crash(&mut self) -> anyhow::Result<()> {
        self.signal(Signal::KILL)?;
        self.kill()
    }

    /// Sends SIGTERM, and waits for a successful exit.
    pub fn stop(&mut self) -> anyhow::Result<()> {
        self.signal(Signal::TERM)?;
        self.finish(CLEAN_STOP)
    }

    /// Waits for a successful exit. A process that was killed earlier passes.
    pub fn finish(&mut self, limit: Duration) -> anyhow::Result<()> {
        match self.wait(limit)? {
            Some(status) if !status.success() => Err(self.failure(status)),
            _ => Ok(()),
        }
    }

    /// Waits for the exit, or kills the process and fails after `limit`. `None` if it was killed earlier.
    pub fn wait(&mut self, limit: Duration) -> anyhow::Result<Option<ExitStatus>> {
        let began = Instant::now();
        while self.is_running() {
            if began.elapsed() > limit {
                self.kill()?;
                bail!("{self} did not stop within {limit:?}, and was killed. {}", self.log_tail());
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(self.child.take().map(|mut child| child.wait()).transpose()?)
    }

    /// All that it has printed.
    pub fn output(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned()
    }

    pub fn last_line(&self) -> String {
        self.output().lines().last().unwrap_or_default().into()
    }

    fn log_tail(&self) -> String {
        let log = self.output();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
        format!("{} ends with:\n  {tail}", self.log.display())
    }

    fn failure(&self, status: ExitStatus) -> anyhow::Error {
        anyhow!("{self} ended ({status}). {}", self.log_tail())
    }

    fn not_running(&self) -> anyhow::Error {
        anyhow!("{self} is not running")
    }
}

fn spawn_logged(command: &mut Command, log: &Path) -> anyhow::Result<Child> {
    let file = File::options().create(true).append(true).open(log);
    let file = file.with_context(|| log.display().to_string())?;
    let child = command.stdout(file.try_clone()?).stderr(file).spawn();
    child.with_context(|| format!("cannot run {}", command.get_program().display()))
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", self.kind, self.name)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.kill();
    }
}
