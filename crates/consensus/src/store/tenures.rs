//! The latest tenure of each name, in a file beside the log. Without it, voters that restart together would count a
//! replaced process again while its successor is silent.
//!
//! A file that is lost, old or damaged is one more thing that a disk has lost, and the peers make up for it.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::watch;

use super::format::{frame, split_frame};
use crate::rpc::{Seats, Tenures};
use crate::types::{decode, encode};

const FILE: &str = "tenures";
const NEW_FILE: &str = "tenures.new";
/// A slower disk finishes later. To wait for it would let one node's disk keep another node from starting.
const PATIENCE: Duration = Duration::from_millis(300);
const RETRY_AFTER: Duration = Duration::from_secs(5);

pub struct TenureFile {
    dir: PathBuf,
    stored: watch::Sender<Tenures>,
}

impl TenureFile {
    pub fn open(dir: &Path) -> Self {
        let path = dir.join(FILE);
        let read =
            fs::read(&path).and_then(|bytes| decode(split_frame(&bytes).ok_or(ErrorKind::InvalidData)?.0));
        let stored = read.unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read {}; the other nodes will supply it", path.display());
            }
            Tenures::default()
        });
        Self { dir: dir.to_owned(), stored: watch::Sender::new(stored) }
    }

    pub fn stored(&self) -> Tenures {
        self.stored.borrow().clone()
    }

    /// Writes the tenures whenever they change.
    pub async fn keep(&self, seats: &Seats) -> Infallible {
        loop {
            let latest = seats.other_than(&self.stored()).await;
            let (dir, copy) = (self.dir.clone(), latest.clone());
            match tokio::task::spawn_blocking(move || write(&dir, &copy))
                .await
                .unwrap_or_else(|e| Err(e.into()))
            {
                Ok(()) => _ = self.stored.send_replace(latest),
                Err(error) => {
                    tracing::warn!(%error, "cannot write {}", self.dir.join(FILE).display());
                    tokio::time::sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// Waits, for [`PATIENCE`] at most, until [`keep`](Self::keep) has written what is known now.
    pub async fn flush(&self, seats: &Seats) {
        let (known, mut stored) = (seats.latest(), self.stored.subscribe());
        let has_all = |stored: &Tenures| known.iter().all(|(name, tenure)| stored.get(name) >= Some(tenure));
        tokio::time::timeout(PATIENCE, stored.wait_for(has_all)).await.ok();
    }
}

fn write(dir: &Path, tenures: &Tenures) -> io::Result<()> {
    let mut file = File::create(dir.join(NEW_FILE))?;
    file.write_all(&frame(&encode(tenures)?)?)?;
    file.sync_all()?;
    fs::rename(dir.join(NEW_FILE), dir.join(FILE))?;
    File::open(dir)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_any_fault_is_read_as_empty() {
        let (dir, seats) = (tempfile::tempdir().unwrap(), Seats::new("n0".into()));
        seats.take(7);
        write(dir.path(), &seats.latest()).unwrap();
        assert_eq!(TenureFile::open(dir.path()).stored(), seats.latest());
        let sound = fs::read(dir.path().join(FILE)).unwrap();
        for at in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[at] ^= 1;
            for bytes in [&flipped[..], &sound[..at]] {
                fs::write(dir.path().join(FILE), bytes).unwrap();
                assert!(TenureFile::open(dir.path()).stored().is_empty());
            }
        }
    }
}
