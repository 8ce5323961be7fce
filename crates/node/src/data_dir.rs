//! A node's data directory, and whose it is.
//!
//! State from another cluster was sharded under another key, and its files belong in another sink.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use crosstap_cluster::state::ClusterState;
use crosstap_cluster::worker::is_sharded_under;
use crosstap_export::layout::MARKER_PREFIX;
use crosstap_protocol::ids::ObjectKey;
use crosstap_sink::off_thread;

use crate::marker::remembered_sink;
use crate::replica::Replica;
use crate::store::PackStore;

/// How many deltas are read to tell whose an earlier release's data directory is.
const DELTAS_SAMPLED: usize = 4096;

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

/// Whether the connections in `store` were sharded under `hash_key`. `None` if they are too few to tell.
///
/// Earlier releases founded a cluster over another's pieces, and kept them. Its log does not name those.
pub fn fits_key(dir: &Path, store: &PackStore, hash_key: [u8; 16], genesis: &ClusterState) -> Option<bool> {
    let fits = |is_chosen: &dyn Fn(ObjectKey) -> bool| {
        is_sharded_under(hash_key, genesis, store.deltas(is_chosen).take(DELTAS_SAMPLED))
    };
    match fits(&|_| true) {
        Some(false) if let Ok(Some(Replica(state))) = crosstap_consensus::latest_state(&dir.join("raft")) => {
            let cluster = state.current();
            fits(&|key| cluster.object(key.id).is_some_and(|object| object.key() == key))
        }
        verdict => verdict,
    }
}

/// Notes that the directory is that of the cluster with this marker. It fails if the directory holds another's state, or
/// state that shows no owner and that the operator has not `adopted`.
///
/// Earlier releases noted no owner. `fits` says whether the stored connections were sharded under this cluster's key.
pub async fn claim(
    dir: &Path,
    marker: &str,
    adopted: bool,
    fits: impl FnOnce() -> Option<bool>,
) -> anyhow::Result<()> {
    let owner = read_note(&dir.join(OWNER_FILE))?;
    if owner == marker.as_bytes() {
        return Ok(());
    }
    if has_pieces(dir)? || dir.join("raft/raft.log").try_exists()? {
        let is_own = match names_anothers(&owner, marker).then_some(false).or_else(fits) {
            None if is_damaged_copy(&owner, marker) => Some(true),
            None => is_own_by_sink(dir, marker).await,
            known => known,
        };
        ensure!(
            is_own.or(adopted.then_some(true)).context(
                "it holds a cluster's state, and nothing shows whose. If it is this cluster's, start the node \
                 once with --adopt-data"
            )?,
            "it holds the state of a cluster with other credentials or shards; start this node with that \
             cluster's configuration, or on an empty directory, which leaves all records in the sink"
        );
    }
    Ok(write_note(&dir.join(OWNER_FILE), marker)?)
}

/// Notes the owner anew if the note has been removed or damaged under a running node.
pub fn keep_claim(dir: &Path, marker: &str) -> io::Result<()> {
    let path = dir.join(OWNER_FILE);
    let owner = read_note(&path)?;
    if owner == marker.as_bytes() || names_anothers(&owner, marker) {
        Ok(())
    } else {
        write_note(&path, marker)
    }
}

/// Empty if there is none, or the disk has lost it.
fn read_note(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound || crosstap_consensus::is_damage(&error) => {
            Ok(Vec::new())
        }
        note => note,
    }
}

pub fn write_note(path: &Path, text: &str) -> io::Result<()> {
    let unfinished = path.with_extension("new");
    let mut file = File::create(&unfinished)?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all())?;
    fs::rename(unfinished, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

/// Whether `owner` differs from `marker` in few digits. Two clusters' markers share about one in 16.
fn is_damaged_copy(owner: &[u8], marker: &str) -> bool {
    let digits = owner.iter().zip(marker.as_bytes()).skip(MARKER_PREFIX.len());
    4 * digits.filter(|(digit, own)| digit == own).count() >= 3 * (marker.len() - MARKER_PREFIX.len())
}

/// Whether `owner` is another cluster's marker, and not a damaged file.
fn names_anothers(owner: &[u8], marker: &str) -> bool {
    let digits = owner.strip_prefix(MARKER_PREFIX.as_bytes());
    let is_marker =
        owner.len() == marker.len() && digits.is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit));
    is_marker && !is_damaged_copy(owner, marker)
}

/// Goes by the markers in the sink where the node last found its own. `init` may have added a newer cluster's.
async fn is_own_by_sink(dir: &Path, marker: &str) -> Option<bool> {
    let sink = remembered_sink(dir)?;
    let listed = tokio::time::timeout(SINK_TIMEOUT, off_thread(move || names(&sink))).await;
    let mut names = listed.ok()?.ok()?;
    names.retain(|name| name.starts_with(MARKER_PREFIX) && !name.ends_with(".tmp"));
    let is_marked = names.iter().any(|name| name == marker);
    (names.len() == 1 || !(is_marked || names.is_empty())).then_some(is_marked)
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
            claim(dir, OTHER, false, || None).await.unwrap();
            claim(dir, OWN, false, || None).await.unwrap();
            fs::create_dir(dir.join("raft")).unwrap();
            fs::write(dir.join(state), "").unwrap();
            assert!(
                claim(dir, OTHER, false, || None)
                    .await
                    .unwrap_err()
                    .to_string()
                    .contains("other credentials")
            );
            claim(dir, OWN, false, || None).await.unwrap();
        }
    }

    #[tokio::test]
    async fn an_earlier_releases_directory_goes_to_the_cluster_that_marked_its_sink() {
        let (dir, sink) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let dir = dir.path();
        lock(dir).unwrap();
        fs::write(dir.join("pieces/0.bundle"), "").unwrap();
        fs::write(dir.join("sink"), sink.path().to_str().unwrap()).unwrap();
        assert!(claim(dir, OTHER, false, || None).await.is_err(), "the sink is away");

        fs::write(sink.path().join(OWN), "").unwrap();
        assert!(claim(dir, OTHER, false, || None).await.is_err());
        claim(dir, OWN, false, || None).await.unwrap();
        drop(sink);
        assert!(claim(dir, OTHER, false, || None).await.is_err());
    }

    /// A node whose sink is on S3 remembers none.
    #[tokio::test]
    async fn the_first_start_on_an_earlier_releases_directory_that_shows_no_owner_needs_the_operators_word() {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path();
        lock(dir).unwrap();
        fs::create_dir(dir.join("raft")).unwrap();
        fs::write(dir.join("raft/raft.log"), "").unwrap();
        for marker in [OTHER, OWN] {
            assert!(
                claim(dir, marker, false, || None).await.unwrap_err().to_string().contains("--adopt-data")
            );
        }
        assert!(claim(dir, OTHER, true, || Some(false)).await.is_err());
        claim(dir, OWN, true, || None).await.unwrap();
        claim(dir, OWN, false, || None).await.unwrap();
        assert!(claim(dir, OTHER, true, || None).await.is_err(), "another cluster's directory was taken");
    }

    #[tokio::test]
    async fn a_sink_with_two_markers_gives_a_directory_to_neither_and_its_connections_outrank_the_sink() {
        let (dir, sink) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let dir = dir.path();
        lock(dir).unwrap();
        fs::write(dir.join("pieces/0.bundle"), "").unwrap();
        fs::write(dir.join("sink"), sink.path().to_str().unwrap()).unwrap();
        [OWN, OTHER].iter().for_each(|marker| fs::write(sink.path().join(marker), "").unwrap());
        assert!(claim(dir, OTHER, false, || None).await.is_err());
        assert!(claim(dir, OTHER, false, || Some(false)).await.is_err());

        fs::remove_file(sink.path().join(OWN)).unwrap();
        claim(dir, OWN, false, || Some(true)).await.unwrap();
        assert!(claim(dir, OTHER, false, || None).await.is_err());
    }

    #[tokio::test]
    async fn no_flipped_bit_in_the_owners_name_makes_a_directory_another_clusters() {
        let [own, other] = [1, 2].map(|key| crosstap_export::layout::marker_name(&[key; 16]));
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path();
        lock(dir).unwrap();
        fs::write(dir.join("pieces/0.bundle"), "").unwrap();
        for bit in 0..8 * own.len() {
            let mut damaged = own.clone().into_bytes();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(dir.join(OWNER_FILE), damaged).unwrap();
            assert!(claim(dir, &other, false, || Some(false)).await.is_err());
            claim(dir, &own, false, || None).await.unwrap();
        }
        claim(dir, &own, false, || Some(true)).await.unwrap();
        assert_eq!(fs::read_to_string(dir.join(OWNER_FILE)).unwrap(), own);
        assert!(claim(dir, &other, false, || None).await.is_err());
    }

    #[tokio::test]
    async fn an_owners_name_that_the_disk_cannot_read_is_written_again() {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path();
        lock(dir).unwrap();
        // Reading this from its start gives EIO, as a bad sector does.
        std::os::unix::fs::symlink("/proc/self/mem", dir.join(OWNER_FILE)).unwrap();
        claim(dir, OWN, false, || None).await.unwrap();
        assert_eq!(fs::read_to_string(dir.join(OWNER_FILE)).unwrap(), OWN);
    }
}
