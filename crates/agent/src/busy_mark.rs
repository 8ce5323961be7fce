//! An empty file that tells a tap's next agent that the tap was busy or dark, even if the nodes were restarted too.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A tap that is barely busy may change many times a second. Darkness takes longer than this to show.
const INTERVAL: Duration = Duration::from_secs(1);

pub struct BusyMark {
    path: PathBuf,
    written_at: Instant,
    has_failed: bool,
}

impl BusyMark {
    /// The file is hidden, so `analyze` ignores it, and it stays when the spools are moved away.
    pub fn new(spool_dir: &Path, tap: &str) -> BusyMark {
        let path = spool_dir.join(format!(".{tap}.busy"));
        BusyMark { path, written_at: Instant::now(), has_failed: false }
    }

    pub fn is_set(&self) -> bool {
        self.path.exists()
    }

    pub fn is_due(&self) -> bool {
        self.written_at.elapsed() >= INTERVAL
    }

    /// Trouble is logged once, and never stops the tap.
    pub fn write(&mut self, is_busy: bool) {
        self.written_at = Instant::now();
        if is_busy == self.is_set() {
            return;
        }
        let written = if is_busy { File::create(&self.path).map(drop) } else { fs::remove_file(&self.path) };
        if let Err(error) = written
            && !std::mem::replace(&mut self.has_failed, true)
        {
            tracing::warn!("{}: {error}; the next agent may misjudge a silent mirror", self.path.display());
        }
    }
}
