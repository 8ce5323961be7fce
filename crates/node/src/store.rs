//! The pieces on this node's disk. Every call blocks.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use anyhow::Context;
use crosstap_cluster::blob::Blob;
use crosstap_cluster::node::{BundleId, Input};
use crosstap_protocol::ids::{CommitId, Content, PieceId};
use rustix::io::Errno;

use crate::bundle::{self, Entry, HEADER_BYTES, Header};
use crate::direct_io;

pub struct Store {
    dir: PathBuf,
    next_bundle: AtomicU64,
    places: Mutex<Places>,
    notify: Box<dyn Fn(Input) + Send + Sync>,
}

/// A piece can be in several bundles, after a retry or a repair. A node can hold a piece for every shard and
/// step of an idle timeout, so what the pieces of one commit share is kept once.
type Places = BTreeMap<(CommitId, BundleId), Vec<Place>>;

#[derive(Clone, Copy)]
struct Place {
    content: Content,
    checksum: u32,
    offset: u64,
    len: u64,
}

impl Store {
    /// `notify` hears of every bundle that is found or stored, and every piece that proves damaged.
    pub fn open(dir: &Path, notify: impl Fn(Input) + Send + Sync + 'static) -> anyhow::Result<Store> {
        fs::create_dir_all(dir)?;
        let store = Store {
            dir: dir.into(),
            next_bundle: 0.into(),
            places: Mutex::default(),
            notify: Box::new(notify),
        };
        for file in fs::read_dir(dir)? {
            let path = file?.path();
            let Some(bundle) = path.file_stem().and_then(|stem| stem.to_str()?.parse::<BundleId>().ok())
            else {
                continue;
            };
            store.next_bundle.fetch_max(bundle + 1, Ordering::Relaxed);
            let cannot_use = || format!("cannot use {}", path.display());
            let index = unless_damaged(read_index(&path)).with_context(cannot_use)?;
            match index.filter(|_| path == store.path(bundle)) {
                Some((header, index)) => {
                    let entries = header.entries(&index).with_context(cannot_use)?;
                    store.register(bundle, HEADER_BYTES + index.len(), entries);
                }
                None => {
                    tracing::warn!("removing {}, which is unfinished or damaged", path.display());
                    fs::remove_file(&path)?;
                }
            }
        }
        Ok(store)
    }

    /// Returns once the pieces would survive a power cut.
    pub fn write(&self, blobs: &[Blob]) -> io::Result<()> {
        let bundle = self.next_bundle.fetch_add(1, Ordering::Relaxed);
        let (path, parts) = (self.path(bundle), bundle::pack(blobs));
        let unfinished = path.with_extension("part");
        let written = (|| {
            direct_io::write(&unfinished, &parts)?;
            fs::rename(&unfinished, &path)?;
            File::open(&self.dir)?.sync_all()
        })();
        if written.is_err() {
            let _ = fs::remove_file(&unfinished).or_else(|_| fs::remove_file(&path));
        }
        written?;
        self.register(bundle, parts[0].len(), blobs.iter().map(Entry::of).collect());
        Ok(())
    }

    pub fn read(&self, piece: PieceId) -> Option<Blob> {
        let places: Vec<_> = (self.places().range((piece.commit, 0)..=(piece.commit, BundleId::MAX)))
            .filter_map(|(&key, places)| Some((key, *places.iter().find(|p| p.content == piece.content)?)))
            .collect();
        places.into_iter().find_map(|(key, place)| self.read_place(key, place))
    }

    /// Reads back every piece of the chosen bundles.
    pub fn scrub(&self, is_chosen: impl Fn(BundleId) -> bool) {
        let mut keys: Vec<_> =
            self.places().keys().copied().filter(|&(_, bundle)| is_chosen(bundle)).collect();
        keys.sort_by_key(|&(_, bundle)| bundle);
        for key in keys {
            let places = self.places().get(&key).cloned().unwrap_or_default();
            places.into_iter().for_each(|place| drop(self.read_place(key, place)));
        }
    }

    fn read_place(&self, (commit, bundle): (CommitId, BundleId), place: Place) -> Option<Blob> {
        let (path, piece) = (self.path(bundle), PieceId { commit, content: place.content });
        let mut bytes = vec![0; place.len as usize];
        let read = File::open(&path).and_then(|file| file.read_exact_at(&mut bytes, place.offset));
        let warn = |error: &_| tracing::warn!("cannot read {}: {error}", path.display());
        let read = unless_damaged(read).inspect_err(warn).ok()?;
        let blob = read.map(|()| Blob::new(piece, bytes.into())).filter(|b| b.checksum == place.checksum);
        // A piece that is already forgotten was deleted meanwhile, which is no damage.
        if blob.is_none() && self.forget(bundle, piece) {
            tracing::warn!("a piece in {} cannot be read back; it will be fetched afresh", path.display());
            (self.notify)(Input::Damaged { bundle, piece });
        }
        blob
    }

    pub fn delete(&self, bundles: &[BundleId]) {
        self.places().retain(|(_, bundle), _| !bundles.contains(bundle));
        for path in bundles.iter().map(|&bundle| self.path(bundle)) {
            if let Err(error) = fs::remove_file(&path) {
                tracing::warn!("cannot remove {}: {error}", path.display());
            }
        }
    }

    fn path(&self, bundle: BundleId) -> PathBuf {
        self.dir.join(format!("{bundle}.bundle"))
    }

    fn places(&self) -> MutexGuard<'_, Places> {
        self.places.lock().expect("no panic under the lock")
    }

    fn register(&self, bundle: BundleId, head_bytes: usize, entries: Vec<Entry>) {
        let (mut added, mut offset) = (Places::new(), head_bytes as u64);
        for &Entry { id: PieceId { commit, content }, len, checksum } in &entries {
            added.entry((commit, bundle)).or_default().push(Place { content, checksum, offset, len });
            offset += len;
        }
        added.values_mut().for_each(Vec::shrink_to_fit);
        let mut places = self.places();
        places.extend(added);
        (self.notify)(Input::Holding { bundle, pieces: entries.iter().map(|entry| entry.id).collect() });
    }

    /// Returns whether the piece was still known to be in the bundle.
    fn forget(&self, bundle: BundleId, piece: PieceId) -> bool {
        (self.places().get_mut(&(piece.commit, bundle)))
            .is_some_and(|places| places.extract_if(.., |place| place.content == piece.content).count() > 0)
    }
}

fn read_index(path: &Path) -> io::Result<(Header, Vec<u8>)> {
    let mut file = File::open(path)?;
    let mut header = [0; HEADER_BYTES];
    file.read_exact(&mut header)?;
    let header = Header::parse(&header).map_err(|_| ErrorKind::InvalidData)?;
    let mut index = Vec::new();
    file.take(header.index_bytes as u64).read_to_end(&mut index)?;
    if header.matches(&index) { Ok((header, index)) } else { Err(ErrorKind::InvalidData.into()) }
}

/// `None` if the file is at fault. An error is the process's own, such as too many open files, and
/// must not cost an intact copy.
fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    match read {
        Err(error) if matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) => Ok(None),
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::BADMSG)) => Ok(None),
        read => read.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn blob(shard: u16) -> Blob {
        let id =
            PieceId { commit: CommitId { node: 1, epoch: 2, sequence: 3 }, content: Content::Delta(shard) };
        Blob::new(id, vec![shard as u8; 1000].into())
    }

    #[test]
    fn a_reopened_store_serves_intact_pieces_and_finds_a_damaged_one_unasked() {
        let dir = tempfile::tempdir().unwrap();
        Store::open(dir.path(), drop).unwrap().write(&[blob(1), blob(2)]).unwrap();
        let path = dir.path().join("0.bundle");
        let mut bytes = fs::read(&path).unwrap();
        *bytes.iter_mut().rfind(|byte| **byte == 2).unwrap() ^= 1;
        fs::write(&path, &bytes).unwrap();
        fs::write(dir.path().join("1.part"), &bytes).unwrap();

        let (sender, inputs) = mpsc::channel();
        let store = Store::open(dir.path(), move |input| sender.send(input).unwrap()).unwrap();
        store.scrub(|_| true);
        let inputs: Vec<_> = inputs.try_iter().collect();
        assert_eq!(store.read(blob(1).id).unwrap().bytes, blob(1).bytes);
        assert!(store.read(blob(2).id).is_none());
        assert!(
            matches!(inputs[..], [Input::Holding { bundle: 0, .. }, Input::Damaged { bundle: 0, piece }] if piece == blob(2).id)
        );
        assert!(!dir.path().join("1.part").exists());
        assert!(bundle::unpack(bytes.into()).is_err());
    }

    #[test]
    fn a_piece_that_cannot_be_opened_for_now_is_kept() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), drop).unwrap();
        store.write(&[blob(1)]).unwrap();
        let (path, aside) = (store.path(0), dir.path().join("aside"));
        fs::rename(&path, &aside).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(store.read(blob(1).id).is_none());
        assert!(Store::open(dir.path(), drop).is_err());

        fs::rename(&aside, &path).unwrap();
        assert_eq!(store.read(blob(1).id).unwrap().bytes, blob(1).bytes);
    }
}
