//! One node's process.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

const CLEAN_STOP: Duration = Duration::from_secs(20);
const LOG_LINES_SHOWN: usize = 5;

pub struct Node {
    pub name: String,
    /// Its standard error. Each start appends.
    pub log: PathBuf,
    command: Command,
    child: Option<Child>,
}

/// What a node's current process has used.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub cpu: Duration,
    pub resident_bytes: u64,
}

impl Node {
    pub(crate) fn new(program: &Path, dir: &Path, name: &str, memory_bytes: u64, workers: usize) -> Node {
        let (data_dir, log) = (dir.join("data").join(name), dir.join(format!("{name}.log")));
        let mut command = Command::new(program);
        command
            .arg("node")
            .arg("--config")
            .arg(dir.join(crosstap_config::FILE_NAME))
            .arg("--data")
            .arg(&data_dir);
        command.args([
            "--name",
            name,
            "--memory",
            &memory_bytes.to_string(),
            "--workers",
            &workers.to_string(),
        ]);
        // Ctrl-C is for the parent, which stops its taps first. The pipe closes however the parent ends.
        command.arg("--exit-with-parent").stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        Node { name: name.into(), log, command, child: None }
    }

    /// Starts the process, at first or after [`kill`](Self::kill). It does not wait.
    pub fn start(&mut self) -> anyhow::Result<()> {
        ensure!(self.child.is_none(), "node {} is already running", self.name);
        let log = File::options().create(true).append(true).open(&self.log);
        let child = self.command.stderr(log.with_context(|| self.log.display().to_string())?).spawn();
        self.child =
            Some(child.with_context(|| format!("cannot run {}", self.command.get_program().display()))?);
        Ok(())
    }

    /// `None` once it has been killed or stopped.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Sends SIGKILL, and waits until the process is gone.
    pub fn kill(&mut self) -> anyhow::Result<()> {
        if let Some(mut child) = self.child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    pub fn usage(&self) -> anyhow::Result<Usage> {
        let gone = || anyhow!("node {} is not running", self.name);
        let (pid, mut system) = (sysinfo::Pid::from_u32(self.pid().ok_or_else(gone)?), System::new()?);
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, wanted);
        let process = system.process(pid).ok_or_else(gone)?;
        Ok(Usage {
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

    /// A node that someone has paused is woken, so that it can stop.
    pub(crate) fn ask_to_stop(&self) -> anyhow::Result<()> {
        self.signal(Signal::TERM).and_then(|()| self.signal(Signal::CONT))
    }

    pub(crate) fn wait_for_exit(&mut self) -> anyhow::Result<()> {
        let began = Instant::now();
        while let Some(child) = &mut self.child {
            if let Some(status) = child.try_wait()? {
                self.child = None;
                ensure!(status.success(), self.failure(status));
            } else if began.elapsed() > CLEAN_STOP {
                self.kill()?;
                bail!("node {} did not stop within {CLEAN_STOP:?}, and was killed", self.name);
            } else {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        Ok(())
    }

    fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        let child = self.child.as_ref().with_context(|| format!("node {} is not running", self.name))?;
        kill_process(Pid::from_child(child), signal).with_context(|| format!("node {}", self.name))
    }

    fn failure(&self, status: ExitStatus) -> anyhow::Error {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
        anyhow!("node {} ended ({status}). {} ends with:\n  {tail}", self.name, self.log.display())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.kill();
    }
}
