//! Keeps in the data directory which taps were dark, so that their next agents hear of it after a restart too.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use crosstap_protocol::messages::{DarkTaps, decode, encode};

use crate::disk::Disk;

const VERSION: u8 = 1;

/// Trouble is logged, and never stops the node: the other nodes and the agent's host remember too.
pub struct DarkTapsFile {
    path: PathBuf,
    pub kept: DarkTaps,
}

impl DarkTapsFile {
    pub fn open(data_dir: &Path) -> DarkTapsFile {
        let path = data_dir.join("dark-taps");
        DarkTapsFile { kept: read(&path).inspect_err(|error| warn(&path, error)).unwrap_or_default(), path }
    }

    pub fn keep(&mut self, dark: &DarkTaps, disk: &Disk) {
        if *dark != self.kept {
            self.kept = dark.clone();
            let (path, bytes) = (self.path.clone(), encode(&(VERSION, dark)));
            tokio::spawn(
                disk.in_background(move || write(&path, &bytes).unwrap_or_else(|e| warn(&path, &e))),
            );
        }
    }
}

fn read(path: &Path) -> io::Result<DarkTaps> {
    match fs::read(path).map(|bytes| decode(&bytes)) {
        Ok(Ok((VERSION, dark))) => Ok(dark),
        Ok(_) => Err(io::Error::other("it is damaged, or from a later release")),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(DarkTaps::new()),
        Err(error) => Err(error),
    }
}

fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let unfinished = path.with_extension("new");
    let mut file = File::create(&unfinished)?;
    file.write_all(bytes).and_then(|()| file.sync_all())?;
    fs::rename(unfinished, path)?;
    path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
}

fn warn(path: &Path, error: &io::Error) {
    tracing::warn!("{}: {error}; a dark tap's next agent may take its mirror for quiet", path.display());
}
