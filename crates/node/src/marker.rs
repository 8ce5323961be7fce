//! The marker by which nodes tell their sink's directory from an empty mount point or another cluster's sink.
//!
//! A marker is made only where the sink cannot have been lost: before a cluster is founded or its sink
//! is moved (`founding.rs`), and in the sink of a release that made none.

use std::path::{Path, PathBuf};

use crosstap_cluster::sink_identity::marks::mark_path;
use crosstap_export::layout;
use crosstap_host::state_file::{StateFile, Stored};
use crosstap_sink::{Sink, off_thread};

const MEMO_FILE: &str = "sink";

pub struct Marker {
    /// The marker's file name, which differs between clusters.
    pub name: String,
    /// The sink, without the check for the marker.
    unchecked: Sink,
    /// A file in the data directory. It holds the path at which this node has seen the marker.
    memo: StateFile,
    sink_path: String,
}

impl Marker {
    pub fn new(address: &str, hash_key: [u8; 16], data_dir: &Path) -> anyhow::Result<Marker> {
        Ok(Marker {
            name: layout::marker_name(&hash_key),
            unchecked: Sink::open_marked(address, None)?,
            memo: StateFile::at(data_dir.join(MEMO_FILE)),
            sink_path: std::path::absolute(address)?.display().to_string(),
        })
    }

    /// Whether this node has ever found the marker at the sink's present path.
    pub fn was_seen(&self) -> bool {
        read_memo(&self.memo) == Stored::Present(self.sink_path.clone())
    }

    /// Makes the marker if the directory is an earlier release's sink, and remembers a marker that is there.
    pub async fn look(&self, node: &str) -> anyhow::Result<()> {
        if self.unchecked.get(&self.name).await.is_err() {
            // Only the earlier release left a bare number. Once the marker has been seen, such a
            // directory is a stale one, perhaps the mount point that the release wrote under.
            let mark = self.unchecked.get(&mark_path(node)).await.unwrap_or_default();
            if mark.is_empty()
                || !mark.iter().all(u8::is_ascii_digit)
                || read_memo(&self.memo) != Stored::Absent
            {
                return Ok(());
            }
            self.unchecked.put(&self.name, Default::default()).await?;
        }
        let (memo, path) = (self.memo.clone(), self.sink_path.clone());
        Ok(off_thread(move || memo.write(path.as_bytes())).await?)
    }
}

/// Where the node of this data directory last found its marker.
pub fn remembered_sink(data_dir: &Path) -> Option<PathBuf> {
    match read_memo(&StateFile::at(data_dir.join(MEMO_FILE))) {
        Stored::Present(path) => Some(path.into()),
        Stored::Absent | Stored::Damaged(_) => None,
    }
}

fn read_memo(memo: &StateFile) -> Stored<String> {
    memo.read(|path| String::from_utf8(path.into()).ok())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[tokio::test]
    async fn only_an_earlier_releases_sink_gets_a_marker_and_only_once() {
        let (sink, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let marker = Marker::new(sink.path().to_str().unwrap(), [1; 16], data.path()).unwrap();
        let is_marked_with = async |mark: &'static str| {
            marker.unchecked.put(&mark_path("n1"), mark.into()).await.unwrap();
            marker.look("n1").await.unwrap();
            sink.path().join(&marker.name).exists()
        };
        assert!(!is_marked_with("start 12").await && !marker.was_seen());
        assert!(is_marked_with("12").await && marker.was_seen());
        fs::remove_file(sink.path().join(&marker.name)).unwrap();
        assert!(!is_marked_with("12").await);
        assert_ne!(Marker::new("sink", [2; 16], data.path()).unwrap().name, marker.name);
    }
}
