//! The empty file with which agents up to release 0.7.0 told the next one that their tap was busy or dark.

use std::path::{Path, PathBuf};

pub struct BusyMark(PathBuf);

impl BusyMark {
    /// One that cannot be looked for counts as there.
    pub fn find(spool_dir: &Path, tap: &str) -> Option<BusyMark> {
        let path = spool_dir.join(format!(".{tap}.busy"));
        path.try_exists().unwrap_or(true).then_some(BusyMark(path))
    }

    /// One that stays does no harm, since what the cluster has noted outranks it.
    pub fn remove(self) {
        _ = std::fs::remove_file(self.0);
    }
}
