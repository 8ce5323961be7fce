//! The objects on this node's disk. Every call blocks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use crosstap_cluster::node::{DiskEvent, Input, PackId};
use crosstap_cluster::object::Object;
use crosstap_protocol::ids::{CommitId, Content, ObjectId, ObjectKey, ShardId};

use crate::direct_io;
use crate::pack::{HEADER_BYTES, Pack, PackEntry, PackHeader};

const SCRUB_RETRY: Duration = Duration::from_secs(2);
const TEST_FILE: &str = "test";

pub struct PackStore {
    dir: PathBuf,
    device: u64,
    reserve_bytes: u64,
    /// The size of the pack files that are being written.
    writing_bytes: AtomicU64,
    next_pack: AtomicU64,
    /// Set once the disk has damaged anything. From then on a write counts only when it has been read back.
    has_damaged: AtomicBool,
    places: Mutex<Locations>,
    notify: Box<dyn Fn(Input) + Send + Sync>,
}

/// An object can be in several pack files, after a retry or a repair. A node can hold an object for every shard and
/// step of an idle timeout, so what the objects of one commit share is kept once.
type Locations = BTreeMap<(CommitId, PackId), Vec<Location>>;

#[derive(Clone, Copy)]
struct Location {
    content: Content,
    checksum: u32,
    offset: u64,
    len: u64,
    /// A read has failed. It is still tried when the object is asked for, since it may be the last copy.
    is_damaged: bool,
}

impl PackStore {
    /// `notify` hears of every pack file that is found or stored, and every object that proves damaged.
    /// No write leaves less than `reserve_bytes` of the disk free.
    pub fn open(
        dir: &Path,
        reserve_bytes: u64,
        notify: impl Fn(Input) + Send + Sync + 'static,
    ) -> anyhow::Result<PackStore> {
        fs::create_dir_all(dir)?;
        let store = PackStore {
            dir: dir.into(),
            device: dir.metadata()?.dev(),
            reserve_bytes,
            writing_bytes: 0.into(),
            next_pack: 0.into(),
            has_damaged: false.into(),
            places: Mutex::default(),
            notify: Box::new(notify),
        };
        for file in fs::read_dir(dir)? {
            let path = file?.path();
            let Some(pack) = pack_of(&path) else {
                continue;
            };
            store.next_pack.fetch_max(pack + 1, Ordering::Relaxed);
            if path != store.path(pack) {
                tracing::warn!("removing {}, which is unfinished", path.display());
                fs::remove_file(&path)?;
                continue;
            }
            let cannot_use = || format!("cannot use {}", path.display());
            match unless_damaged(read_index(&path)).with_context(cannot_use)? {
                Some((header, index)) => {
                    let entries = header.entries(&index).with_context(cannot_use)?;
                    store.register(pack, HEADER_BYTES + index.len(), entries);
                }
                // It may hold last copies, and the next start may be able to read it.
                None => {
                    tracing::warn!(
                        "{} is damaged; remove it once no piece is short of copies",
                        path.display()
                    );
                    store.has_damaged.store(true, Ordering::Relaxed);
                }
            }
        }
        Ok(store)
    }

    /// Returns once the objects would survive a power cut.
    pub fn write(&self, Pack { parts, head_bytes, entries }: Pack) -> io::Result<()> {
        let pack = self.next_pack.fetch_add(1, Ordering::Relaxed);
        let path = self.path(pack);
        let unfinished = path.with_extension("part");
        let len = parts.iter().map(|part| part.len() as u64).sum();
        let needed_bytes = self.writing_bytes.fetch_add(len, Ordering::Relaxed) + len;
        let written = (|| {
            self.room_after(needed_bytes)?;
            direct_io::write(&unfinished, &parts)?;
            if self.has_damaged.load(Ordering::Relaxed) {
                self.read_back(&unfinished, &parts)?;
            }
            fs::rename(&unfinished, &path)?;
            File::open(&self.dir)?.sync_all()
        })();
        self.writing_bytes.fetch_sub(len, Ordering::Relaxed);
        if written.is_err() {
            let _ = fs::remove_file(&unfinished).or_else(|_| fs::remove_file(&path));
            (self.notify)(Input::Disk(DiskEvent::Refused));
        }
        written?;
        self.register(pack, head_bytes, entries);
        Ok(())
    }

    /// Looks for every pack file, writes a few bytes, reads them and the Raft log back, and tells what came of it.
    pub fn test(&self, check_log: impl FnOnce() -> io::Result<bool>) {
        let (path, parts) = (self.dir.join(TEST_FILE), [Bytes::from_iter(rand::random::<[u8; 16]>())]);
        let log = check_log().and_then(|is_intact| self.demand_intact(is_intact));
        let tested = self.miss_removed_packs().and(log).and_then(|()| {
            let room_bytes = self.room_after(self.writing_bytes.load(Ordering::Relaxed))?;
            direct_io::write(&path, &parts)?;
            self.read_back(&path, &parts).map(|()| DiskEvent::Passed { room_bytes })
        });
        (self.notify)(Input::Disk(tested.unwrap_or(DiskEvent::Refused)));
    }

    fn miss_removed_packs(&self) -> io::Result<()> {
        crosstap_consensus::remake_directory(&self.dir, self.device)?;
        let mut missed: BTreeSet<PackId> = (self.places().iter())
            .filter_map(|(&(_, pack), places)| places.iter().any(|place| !place.is_damaged).then_some(pack))
            .collect();
        for file in fs::read_dir(&self.dir)? {
            let path = file?.path();
            if let Some(pack) = pack_of(&path).filter(|&pack| path == self.path(pack)) {
                missed.remove(&pack);
            }
        }
        if !missed.is_empty() {
            self.scrub(|(pack, _)| missed.contains(&pack));
        }
        Ok(())
    }

    /// The room for copies that would be left after so many more bytes.
    fn room_after(&self, bytes: u64) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        let room = (disk.f_bavail * disk.f_frsize).saturating_sub(bytes).checked_sub(self.reserve_bytes);
        room.ok_or_else(|| {
            io::Error::new(ErrorKind::StorageFull, "the disk is full but for the Raft log's room")
        })
    }

    fn read_back(&self, path: &Path, parts: &[Bytes]) -> io::Result<()> {
        self.demand_intact(unless_damaged(direct_io::begins_with(path, parts))? == Some(true))
    }

    fn demand_intact(&self, is_intact: bool) -> io::Result<()> {
        if is_intact {
            return Ok(());
        }
        self.has_damaged.store(true, Ordering::Relaxed);
        (self.notify)(Input::Disk(DiskEvent::Damaged));
        Err(io::Error::new(ErrorKind::InvalidData, "the disk does not return what was written to it"))
    }

    pub fn read(&self, ObjectKey { id: object_id, checksum }: ObjectKey) -> Option<Object> {
        let mut places: Vec<_> = (self
            .places()
            .range((object_id.commit, 0)..=(object_id.commit, PackId::MAX)))
        .filter_map(|(&key, places)| {
            Some((key, *places.iter().find(|p| (p.content, p.checksum) == (object_id.content, checksum))?))
        })
        .collect();
        places.sort_by_key(|(_, place)| place.is_damaged);
        places.into_iter().find_map(|(key, place)| self.read_place(key, place).ok()?)
    }

    /// Reads the chosen deltas one by one, those that were stored last first.
    pub fn deltas(&self, is_chosen: impl Fn(ObjectKey) -> bool) -> impl Iterator<Item = (ShardId, Bytes)> {
        let mut deltas = Vec::new();
        for (&key, places) in self.places().iter() {
            deltas.extend(places.iter().filter_map(|&place| match place.content {
                Content::Delta(shard) => Some((shard, key, place)),
                Content::File(_) => None,
            }));
        }
        deltas.retain(|&(_, (commit, _), Location { content, checksum, .. })| {
            is_chosen(ObjectKey { id: ObjectId { commit, content }, checksum })
        });
        deltas.sort_by_key(|&(_, (_, pack), place)| Reverse((pack, place.len)));
        deltas
            .into_iter()
            .filter_map(|(shard, key, place)| Some((shard, self.read_place(key, place).ok()??.bytes)))
    }

    /// Reads back the chosen objects, and the indexes by which the next start would find them. It returns only once each has proved intact or damaged.
    pub fn scrub(&self, is_chosen: impl Fn((PackId, ObjectId)) -> bool) {
        let mut keys: Vec<_> = self.places().keys().copied().collect();
        keys.sort_by_key(|&(_, pack)| pack);
        let mut last_index = None;
        for key @ (commit, pack) in keys {
            let mut places = self.places().get(&key).cloned().unwrap_or_default();
            places.retain(|place| is_chosen((pack, ObjectId { commit, content: place.content })));
            if places.is_empty() {
                continue;
            }
            direct_io::forget_cached(&self.path(pack));
            let read = || (pack, until_read(|| unless_damaged(read_index(&self.path(pack)))).is_some());
            let (_, is_indexed) =
                *last_index.insert(last_index.filter(|&(last, _)| last == pack).unwrap_or_else(read));
            for place in places {
                if is_indexed {
                    until_read(|| self.read_place(key, place));
                } else {
                    self.report_damage(pack, ObjectId { commit, content: place.content });
                }
            }
        }
    }

    fn read_place(&self, (commit, pack): (CommitId, PackId), place: Location) -> io::Result<Option<Object>> {
        let (path, object_id) = (self.path(pack), ObjectId { commit, content: place.content });
        let read = direct_io::read(&path, place.offset, place.len as usize);
        let warn = |error: &_| tracing::warn!("cannot read {}: {error}", path.display());
        let read = unless_damaged(read).inspect_err(warn)?;
        let object = read.map(|bytes| Object::new(object_id, bytes)).filter(|b| b.checksum == place.checksum);
        if object.is_none() {
            self.report_damage(pack, object_id);
        }
        Ok(object)
    }

    fn report_damage(&self, pack: PackId, object_id: ObjectId) {
        // An object that is already forgotten was deleted meanwhile, which is no damage.
        if self.mark_damaged(pack, object_id) {
            self.has_damaged.store(true, Ordering::Relaxed);
            let path = self.path(pack);
            tracing::warn!("an object in {} cannot be read back; it will be fetched afresh", path.display());
            (self.notify)(Input::Damaged { pack, object_id });
        }
    }

    pub fn delete(&self, packs: &[PackId]) {
        self.places().retain(|(_, pack), _| !packs.contains(pack));
        for path in packs.iter().map(|&pack| self.path(pack)) {
            if let Err(error) = fs::remove_file(&path) {
                tracing::warn!("cannot remove {}: {error}", path.display());
            }
        }
    }

    fn path(&self, pack: PackId) -> PathBuf {
        self.dir.join(format!("{pack}.bundle"))
    }

    fn places(&self) -> MutexGuard<'_, Locations> {
        self.places.lock().expect("no panic under the lock")
    }

    fn register(&self, pack: PackId, head_bytes: usize, entries: Vec<PackEntry>) {
        let (mut added, mut offset) = (Locations::new(), head_bytes as u64);
        for &PackEntry { id: ObjectId { commit, content }, len, checksum } in &entries {
            added.entry((commit, pack)).or_default().push(Location {
                content,
                checksum,
                offset,
                len,
                is_damaged: false,
            });
            offset += len;
        }
        added.values_mut().for_each(Vec::shrink_to_fit);
        let mut places = self.places();
        places.extend(added);
        (self.notify)(Input::Holding { pack, keys: entries.iter().map(PackEntry::key).collect() });
    }

    /// Returns whether the object was still known to be intact in the pack file.
    fn mark_damaged(&self, pack: PackId, object_id: ObjectId) -> bool {
        let mut places = self.places();
        let mut places = places.get_mut(&(object_id.commit, pack)).into_iter().flatten();
        places.any(|place| {
            place.content == object_id.content && !std::mem::replace(&mut place.is_damaged, true)
        })
    }
}

fn until_read<T>(read: impl Fn() -> io::Result<T>) -> T {
    loop {
        match read() {
            Ok(outcome) => return outcome,
            Err(_) => std::thread::sleep(SCRUB_RETRY),
        }
    }
}

fn pack_of(path: &Path) -> Option<PackId> {
    path.file_stem()?.to_str()?.parse().ok()
}

fn read_index(path: &Path) -> io::Result<(PackHeader, Vec<u8>)> {
    let mut file = File::open(path)?;
    let mut header = [0; HEADER_BYTES];
    file.read_exact(&mut header)?;
    let header = PackHeader::parse(&header).map_err(|_| ErrorKind::InvalidData)?;
    let mut index = Vec::new();
    file.take(header.index_bytes as u64).read_to_end(&mut index)?;
    if header.matches(&index) { Ok((header, index)) } else { Err(ErrorKind::InvalidData.into()) }
}

/// `None` if the file is damaged. Other errors, such as too many open files, are passed on, because they must
/// not make the node discard an intact copy.
fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    match read {
        Err(error) if matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) => Ok(None),
        Err(error) if crosstap_consensus::is_damage(&error) => Ok(None),
        read => read.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use crosstap_protocol::ids::NodeId;

    use super::*;

    fn object(shard: u16) -> Object {
        let id = ObjectId {
            commit: CommitId { node: NodeId(1), epoch: 2, sequence: 3 },
            content: Content::Delta(ShardId(shard)),
        };
        Object::new(id, vec![shard as u8; 1000].into())
    }

    #[test]
    fn a_reopened_store_serves_intact_objects_and_finds_a_damaged_one_unasked() {
        let dir = tempfile::tempdir().unwrap();
        PackStore::open(dir.path(), 0, drop).unwrap().write(Pack::of(&[object(1), object(2)])).unwrap();
        let path = dir.path().join("0.bundle");
        let mut bytes = fs::read(&path).unwrap();
        *bytes.iter_mut().rfind(|byte| **byte == 2).unwrap() ^= 1;
        fs::write(&path, &bytes).unwrap();
        fs::write(dir.path().join("1.part"), &bytes).unwrap();

        let (sender, inputs) = mpsc::channel();
        let store = PackStore::open(dir.path(), 0, move |input| sender.send(input).unwrap()).unwrap();
        store.scrub(|_| true);
        let inputs: Vec<_> = inputs.try_iter().collect();
        assert_eq!(store.read(object(1).key()).unwrap().bytes, object(1).bytes);
        assert!(store.read(object(2).key()).is_none());
        assert!(
            matches!(inputs[..], [Input::Holding { pack: 0, .. }, Input::Damaged { pack: 0, object_id }] if object_id == object(2).id)
        );
        assert!(!dir.path().join("1.part").exists());
        assert!(Pack::check(vec![bytes.into()]).is_err());
    }

    #[test]
    fn a_running_store_notices_every_flipped_bit_that_would_cost_the_next_start_an_object() {
        let objects = [1, 2].map(|shard| Object::new(object(shard).id, "delta".into()));
        for at in 0..Pack::of(&objects).parts.concat().len() {
            let (dir, (sender, inputs)) = (tempfile::tempdir().unwrap(), mpsc::channel());
            let store = PackStore::open(dir.path(), 0, move |input| sender.send(input).unwrap()).unwrap();
            store.write(Pack::of(&objects)).unwrap();
            let mut bytes = fs::read(store.path(0)).unwrap();
            bytes[at] ^= 1;
            fs::write(store.path(0), bytes).unwrap();
            store.scrub(|_| true);
            let noticed = inputs.try_iter().filter(|input| matches!(input, Input::Damaged { .. })).count();
            let restarted = PackStore::open(dir.path(), 0, drop).unwrap();
            let lost = objects.iter().filter(|object| restarted.read(object.key()).is_none()).count();
            assert!(noticed == lost && lost > 0, "byte {at}: {noticed} noticed, {lost} lost");
        }
    }

    #[test]
    fn a_disk_that_has_damaged_an_object_is_asked_for_it_again_and_must_return_each_new_one() {
        let (dir, (sender, inputs)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let store = PackStore::open(dir.path(), 0, move |input| sender.send(input).unwrap()).unwrap();
        store.write(Pack::of(&[object(1)])).unwrap();
        let sound = fs::read(store.path(0)).unwrap();
        fs::write(store.path(0), "").unwrap();
        assert!(store.read(object(1).key()).is_none() && store.has_damaged.load(Ordering::Relaxed));
        fs::write(store.path(0), sound).unwrap();
        assert_eq!(store.read(object(1).key()).unwrap().bytes, object(1).bytes);

        store.write(Pack::of(&[object(2)])).unwrap();
        store.test(|| Ok(true));
        assert!(matches!(inputs.try_iter().last(), Some(Input::Disk(DiskEvent::Passed { room_bytes: 1.. }))));
        assert!(store.read_back(&store.path(1), &Pack::of(&[object(3)]).parts).is_err());
        assert!(matches!(inputs.try_iter().last(), Some(Input::Disk(DiskEvent::Damaged))));
    }

    #[test]
    fn a_pack_file_that_one_start_misreads_is_there_for_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let open = || PackStore::open(dir.path(), 0, drop).unwrap();
        open().write(Pack::of(&[object(1)])).unwrap();
        let path = open().path(0);
        for is_read in [false, true] {
            let mut bytes = fs::read(&path).unwrap();
            bytes[0] ^= 1;
            fs::write(&path, bytes).unwrap();
            assert_eq!(open().read(object(1).key()).is_some(), is_read);
        }
    }

    #[test]
    fn no_write_takes_the_reserve() {
        let dir = tempfile::tempdir().unwrap();
        let store = PackStore::open(dir.path(), u64::MAX, drop).unwrap();
        assert_eq!(store.write(Pack::of(&[object(1)])).unwrap_err().kind(), ErrorKind::StorageFull);
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[test]
    fn a_stale_object_does_not_hide_a_newer_one_with_its_id() {
        let dir = tempfile::tempdir().unwrap();
        let (store, newer) =
            (PackStore::open(dir.path(), 0, drop).unwrap(), Object::new(object(1).id, "newer".into()));
        store.write(Pack::of(&[object(1)])).unwrap();
        assert!(store.read(newer.key()).is_none());
        store.write(Pack::of(std::slice::from_ref(&newer))).unwrap();
        assert_eq!(store.read(newer.key()).unwrap().bytes, newer.bytes);
    }

    #[test]
    fn a_peers_file_is_stored_in_the_parts_that_it_came_in() {
        let dir = tempfile::tempdir().unwrap();
        let file = Pack::of(&[object(1), object(2)]).parts.concat();
        let pack = Pack::check(file.chunks(700).map(|part| part.to_vec().into()).collect()).unwrap();
        let store = PackStore::open(dir.path(), 0, drop).unwrap();
        store.write(pack).unwrap();
        for store in [store, PackStore::open(dir.path(), 0, drop).unwrap()] {
            assert_eq!(store.read(object(1).key()).unwrap().bytes, object(1).bytes);
            assert_eq!(store.read(object(2).key()).unwrap().bytes, object(2).bytes);
        }
    }

    #[test]
    fn an_object_that_cannot_be_opened_for_now_is_kept_but_not_vouched_for() {
        let dir = tempfile::tempdir().unwrap();
        let store = PackStore::open(dir.path(), 0, drop).unwrap();
        store.write(Pack::of(&[object(1)])).unwrap();
        let (path, aside) = (store.path(0), dir.path().join("aside"));
        fs::rename(&path, &aside).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(store.read(object(1).key()).is_none());
        assert!(PackStore::open(dir.path(), 0, drop).is_err());

        std::thread::scope(|threads| {
            threads.spawn(|| {
                std::thread::sleep(Duration::from_millis(200));
                fs::rename(&aside, &path).unwrap();
            });
            store.scrub(|_| true);
            assert!(!aside.exists(), "it passed for read back");
        });
        assert_eq!(store.read(object(1).key()).unwrap().bytes, object(1).bytes);
    }

    #[test]
    fn removed_pieces_are_missed_before_the_disk_is_vouched_for_and_new_ones_are_stored() {
        for removes_the_folder in [false, true] {
            let (data, (sender, inputs)) = (tempfile::tempdir().unwrap(), mpsc::channel());
            let dir = data.path().join("pieces");
            let store = PackStore::open(&dir, 0, move |input| sender.send(input).unwrap()).unwrap();
            store.write(Pack::of(&[object(1)])).unwrap();
            if removes_the_folder { fs::remove_dir_all(&dir) } else { fs::remove_file(store.path(0)) }
                .unwrap();
            store.test(|| Ok(true));
            assert!(matches!(
                Vec::from_iter(inputs.try_iter())[1..],
                [Input::Damaged { pack: 0, .. }, Input::Disk(DiskEvent::Passed { .. })]
            ));
            store.write(Pack::of(&[object(1)])).unwrap();
            assert_eq!(store.read(object(1).key()).unwrap().bytes, object(1).bytes);
        }
    }

    #[test]
    fn a_disk_that_has_damaged_the_raft_log_is_not_vouched_for() {
        let (dir, (sender, inputs)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        PackStore::open(dir.path(), 0, move |input| sender.send(input).unwrap()).unwrap().test(|| Ok(false));
        assert!(matches!(
            Vec::from_iter(inputs.try_iter())[..],
            [Input::Disk(DiskEvent::Damaged), Input::Disk(DiskEvent::Refused)]
        ));
    }
}
