//! A node's serial number in a sink's directory, by which it tells that directory from an older copy of it.
//!
//! After it has published files, the node raises the number in the sink, and then notes it in its data directory. So
//! a sink with a lower number than the note is a copy from before then. A number that is missing on either side shows
//! nothing, since old files may be removed and disks replaced.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crosstap_cluster::state::SinkId;
use crosstap_export::layout::NODES;
use crosstap_sink::{DirectoryId, Sink, SinkError, off_thread};

const NOTE_FILE: &str = "sink-serial";
/// The files that are published within this time share a number.
const SHORTEST_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Number {
    /// How often the sink had been moved. A move is the operator's word for whatever lies at the new address.
    moves: u64,
    count: u64,
}

impl Number {
    fn parse(text: &[u8]) -> Option<Number> {
        let (moves, count) = str::from_utf8(text).ok()?.strip_suffix('\n')?.split_once(' ')?;
        Some(Number { moves: moves.parse().ok()?, count: count.parse().ok()? })
    }

    fn text(self) -> String {
        format!("{} {}\n", self.moves, self.count)
    }

    fn count_in(self, sink: SinkId) -> u64 {
        if self.moves == sink.moves() { self.count } else { 0 }
    }
}

pub(super) struct Serial {
    files: Sink,
    path: String,
    note: PathBuf,
    /// Held during a write, which is never given up: one that arrived late would lower the number.
    turn: tokio::sync::Mutex<()>,
    /// A raise is waiting for its turn, and will stand for all files that are published until then.
    is_queued: AtomicBool,
}

impl Serial {
    pub fn new(files: Sink, node: &str, data_dir: &Path) -> Serial {
        let (path, note) = (format!("{NODES}/{node}.serial"), data_dir.join(NOTE_FILE));
        Serial { files, path, note, turn: Default::default(), is_queued: false.into() }
    }

    pub async fn is_older_copy(&self, sink: SinkId) -> Result<bool, SinkError> {
        Ok(self.files.is_directory() && self.present_count(sink).await?.is_none())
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
        tokio::time::sleep(SHORTEST_INTERVAL).await;
    }

    /// False if the sink is an older copy.
    async fn raise(&self, sink: SinkId, directory: Option<DirectoryId>) -> anyhow::Result<bool> {
        let Some(count) = self.present_count(sink).await? else { return Ok(false) };
        let text = Number { moves: sink.moves(), count: count.saturating_add(1) }.text();
        self.files.put(&self.path, text.clone().into()).await?;
        // If a copy has taken this number, noting it would make the real sink look older.
        anyhow::ensure!(self.files.fingerprint().await? == directory, "the directory has been swapped");
        // The note needs no sync, since one that is behind or empty refuses nothing.
        let note = self.note.clone();
        off_thread(move || std::fs::write(note, text)).await?;
        Ok(true)
    }

    /// `None` if the sink is an older copy. The note is read first, since it is written last.
    async fn present_count(&self, sink: SinkId) -> Result<Option<u64>, SinkError> {
        let note = self.note.clone();
        let noted = off_thread(move || Number::parse(&std::fs::read(note).ok()?)).await;
        let noted = noted.map_or(0, |number| number.count_in(sink));
        let found = match self.files.get(&self.path).await {
            Err(error) if error.is_not_found() => None,
            text => Number::parse(&text?),
        };
        Ok(Some(found.map_or(noted, |number| number.count_in(sink))).filter(|&count| count >= noted))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_older_copy_is_known_after_a_restart_until_the_operator_moves_the_cluster_there() {
        let (dir, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (files, id) = (Sink::open(dir.path().to_str().unwrap()).unwrap(), SinkId::FIRST);
        let start = || Serial::new(files.clone(), "n1", data.path());
        let path = start().path;
        assert!(start().raise(id, None).await.unwrap());
        let copy = files.get(&path).await.unwrap();
        assert!(start().raise(id, None).await.unwrap() && !start().is_older_copy(id).await.unwrap());

        files.delete(&path).await.unwrap();
        assert!(!start().is_older_copy(id).await.unwrap(), "a number that has expired shows nothing");
        files.put(&path, copy.clone()).await.unwrap();
        assert!(!start().raise(id, None).await.unwrap() && start().is_older_copy(id).await.unwrap());

        assert!(
            !start().is_older_copy(id.next()).await.unwrap() && start().raise(id.next(), None).await.unwrap()
        );
        files.put(&path, copy).await.unwrap();
        assert!(start().is_older_copy(id.next()).await.unwrap(), "a copy from before the move passes");
    }
}
