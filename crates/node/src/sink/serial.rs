//! Raises a node's [serial number](crosstap_cluster::sink_identity::serial) in the sink, one write at a time, and keeps
//! its note in the data directory.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::Error;
use crosstap_cluster::sink_identity::serial;
use crosstap_cluster::state::SinkId;
use crosstap_sink::{DirectoryId, Sink, off_thread};

use crate::sink_files::Requests;

const NOTE_FILE: &str = "sink-serial";

pub(super) struct SerialWriter {
    files: Sink,
    node: String,
    note: PathBuf,
    /// Held during a write, which is never given up: one that arrived late would lower the number.
    turn: tokio::sync::Mutex<()>,
    /// A raise is waiting for its turn, and will stand for all files that are published until then.
    is_queued: AtomicBool,
}

impl SerialWriter {
    pub fn new(files: Sink, node: &str, data_dir: &Path) -> SerialWriter {
        let (node, note) = (node.into(), data_dir.join(NOTE_FILE));
        SerialWriter { files, node, note, turn: Default::default(), is_queued: false.into() }
    }

    pub async fn is_older_copy(&self, sink: SinkId) -> anyhow::Result<bool> {
        let (note, files) = (self.read_note().await, Requests::retried(&self.files));
        serial::is_older_copy(&files, sink, &self.node, &note).await.map_err(Error::msg)
    }

    /// Call it after publishing a file to `directory`, on a task of its own. It calls `on_older_copy` in place of writing
    /// to one.
    pub async fn raise_in_turn(&self, sink: SinkId, directory: DirectoryId, on_older_copy: impl FnOnce()) {
        if self.is_queued.swap(true, SeqCst) {
            return;
        }
        let _turn = self.turn.lock().await;
        self.is_queued.store(false, SeqCst);
        match self.raise(sink, Some(directory)).await {
            Ok(true) => {}
            Ok(false) => on_older_copy(),
            // Publishing reports a sink that fails, and the disk has a check of its own.
            Err(error) => tracing::debug!("cannot raise the sink's serial number: {error:#}"),
        }
        tokio::time::sleep(serial::SHORTEST_INTERVAL.to_duration()).await;
    }

    /// False if the sink is an older copy.
    async fn raise(&self, sink: SinkId, directory: Option<DirectoryId>) -> anyhow::Result<bool> {
        let (note, files) = (self.read_note().await, Requests::retried(&self.files));
        let raised = serial::raise(&files, sink, &self.node, &note).await.map_err(Error::msg)?;
        let Some(text) = raised else { return Ok(false) };
        // If a copy has taken this number, noting it would make the real sink look older.
        anyhow::ensure!(self.files.fingerprint().await? == directory, "the directory has been swapped");
        // The note needs no sync, since one that is behind or empty refuses nothing.
        let note = self.note.clone();
        off_thread(move || std::fs::write(note, text)).await?;
        Ok(true)
    }

    async fn read_note(&self) -> Vec<u8> {
        let note = self.note.clone();
        off_thread(move || std::fs::read(note).unwrap_or_default()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_older_copy_is_known_after_a_restart_until_the_operator_moves_the_cluster_there() {
        let (dir, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (files, id) = (Sink::open(dir.path().to_str().unwrap()).unwrap(), SinkId::FIRST);
        let start = || SerialWriter::new(files.clone(), "n1", data.path());
        let path = "nodes/n1.serial";
        assert!(start().raise(id, None).await.unwrap());
        let copy = files.get(path).await.unwrap();
        assert!(start().raise(id, None).await.unwrap() && !start().is_older_copy(id).await.unwrap());

        files.delete(path).await.unwrap();
        assert!(!start().is_older_copy(id).await.unwrap(), "a number that has expired shows nothing");
        files.put(path, copy.clone()).await.unwrap();
        assert!(!start().raise(id, None).await.unwrap() && start().is_older_copy(id).await.unwrap());

        assert!(
            !start().is_older_copy(id.next()).await.unwrap() && start().raise(id.next(), None).await.unwrap()
        );
        files.put(path, copy).await.unwrap();
        assert!(start().is_older_copy(id.next()).await.unwrap(), "a copy from before the move passes");
    }
}
