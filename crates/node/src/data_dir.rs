//! A node's data directory, and whose it is.
//!
//! State from another cluster was sharded under another key, and its files belong in another sink.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use crosstap_export::layout::MARKER_PREFIX;
use crosstap_sink::off_thread;

use crate::marker::remembered_sink;

/// Holds the name of the cluster's marker.
const OWNER_FILE: &str = "cluster";

/// A sink that is away must not hold up the start.
const SINK_TIMEOUT: Duration = Duration::from_secs(2);

/// Creates the data directory, and keeps other processes out of it while the returned file is open.
pub fn lock(dir: &Path) -> anyhow::Result<File> {
    fs::create_dir_all(dir.join("pieces"))?;
    let lock = File::create(dir.join("lock"))?;
    lock.try_lock().context("another node is using it")?;
    for dir in fs::canonicalize(dir)?.ancestors().take(3) {
        File::open(dir)?.sync_all()?;
    }
    Ok(lock)
}

pub fn has_pieces(dir: &Path) -> io::Result<bool> {
    Ok(names(&dir.join("pieces"))?.iter().any(|name| name.ends_with(".bundle")))
}

/// Notes that the directory is that of the cluster with this marker, or fails if it holds another's state.
pub async fn claim(dir: &Path, marker: &str) -> anyhow::Result<()> {
    let owner = match fs::read_to_string(dir.join(OWNER_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        owner => Some(owner?).filter(|owner| owner.starts_with(MARKER_PREFIX)),
    };
    if owner.as_deref() == Some(marker) {
        return Ok(());
    }
    if has_pieces(dir)? || dir.join("raft/raft.log").try_exists()? {
        let owners = match owner {
            Some(owner) => vec![owner],
            None => markers_in_last_sink(dir).await,
        };
        if owners.is_empty() {
            // That can be told at a later start.
            return Ok(());
        }
        ensure!(
            owners.iter().any(|owner| owner == marker),
            "it holds the state of a cluster with other credentials; start this node with that cluster's \
             configuration, or on an empty directory, which leaves all records in the sink"
        );
    }
    let unfinished = dir.join(OWNER_FILE).with_extension("new");
    let mut file = File::create(&unfinished)?;
    file.write_all(marker.as_bytes()).and_then(|()| file.sync_all())?;
    fs::rename(unfinished, dir.join(OWNER_FILE))?;
    Ok(File::open(dir)?.sync_all()?)
}

/// Earlier releases noted only where they had found their marker.
async fn markers_in_last_sink(dir: &Path) -> Vec<String> {
    let Some(sink) = remembered_sink(dir) else { return Vec::new() };
    let listed = tokio::time::timeout(SINK_TIMEOUT, off_thread(move || names(&sink))).await;
    let mut names = listed.ok().and_then(Result::ok).unwrap_or_default();
    names.retain(|name| name.starts_with(MARKER_PREFIX) && !name.ends_with(".tmp"));
    names
}

fn names(dir: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: &str = ".crosstap-1";
    const OTHER: &str = ".crosstap-2";

    #[tokio::test]
    async fn a_directory_changes_hands_only_while_it_holds_no_state() {
        for state in ["pieces/0.bundle", "raft/raft.log"] {
            let dir = tempfile::tempdir().unwrap();
            let dir = dir.path();
            lock(dir).unwrap();
            claim(dir, OTHER).await.unwrap();
            claim(dir, OWN).await.unwrap();
            fs::create_dir(dir.join("raft")).unwrap();
            fs::write(dir.join(state), "").unwrap();
            assert!(claim(dir, OTHER).await.unwrap_err().to_string().contains("other credentials"));
            claim(dir, OWN).await.unwrap();
        }
    }

    #[tokio::test]
    async fn an_earlier_releases_directory_goes_to_the_cluster_that_marked_its_sink() {
        let (dir, sink) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let dir = dir.path();
        lock(dir).unwrap();
        fs::write(dir.join("pieces/0.bundle"), "").unwrap();
        fs::write(dir.join("sink"), sink.path().to_str().unwrap()).unwrap();
        claim(dir, OTHER).await.expect("the sink is away");

        fs::write(sink.path().join(OWN), "").unwrap();
        assert!(claim(dir, OTHER).await.is_err());
        claim(dir, OWN).await.unwrap();
        drop(sink);
        assert!(claim(dir, OTHER).await.is_err());
    }
}
