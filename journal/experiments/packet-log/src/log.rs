//! An append-only log, group-synced on its owner's disk and, over TLS, on a second node's.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use crosstap_net::Link;
use tokio::sync::{mpsc, oneshot};

use crate::entry::Entry;
use crate::meter::{self, count};

/// The capture time in one file, which is the unit of deletion.
const SEGMENT_US: u64 = 1_000_000;

pub type Queue = mpsc::UnboundedSender<(Vec<Bytes>, oneshot::Sender<()>)>;

#[derive(Clone)]
pub struct Log {
    copies: [Queue; 2],
}

impl Log {
    /// The copies go in `dir/own` and `dir/second`. `near` and `far` are the ends of one link.
    pub fn start(dir: &Path, keep_us: u64, (near, far): (Link, Link)) -> Log {
        let second = start_disk(dir.join("second"), keep_us);
        serve(far, move |frame| enqueue(&second, vec![frame]));
        Log { copies: [start_disk(dir.join("own"), keep_us), start_sender(near)] }
    }

    /// Starts at once, and completes when both disks have synced.
    pub fn append(&self, parts: Vec<Bytes>) -> impl Future<Output = ()> + use<> {
        let [own, second] = self.copies.each_ref().map(|copy| enqueue(copy, parts.clone()));
        async { _ = tokio::join!(own, second) }
    }
}

pub fn enqueue(queue: &Queue, parts: Vec<Bytes>) -> impl Future<Output = ()> + use<> {
    let (done, wait) = oneshot::channel();
    queue.send((parts, done)).expect("the queue is served");
    async { wait.await.expect("every entry is answered") }
}

/// Pipelines frames, and completes each when the other end acknowledges it.
pub fn start_sender(link: Link) -> Queue {
    let (mut reader, mut writer) = link.split();
    let ((queue, mut frames), (sent, mut unanswered)): ((Queue, _), _) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    tokio::spawn(async move {
        while let Some((parts, done)) = frames.recv().await {
            count(&meter::NETWORK_BYTES, parts.iter().map(Bytes::len).sum());
            writer.send(&parts).await.unwrap();
            sent.send(done).unwrap();
        }
    });
    tokio::spawn(async move {
        while let Some(done) = unanswered.recv().await {
            reader.recv(0).await.unwrap().unwrap();
            _ = done.send(());
        }
    });
    queue
}

/// Hands each frame to `take`, and acknowledges them in order as their futures complete.
pub fn serve<F>(link: Link, mut take: impl FnMut(Bytes) -> F + Send + 'static)
where
    F: Future<Output = ()> + Send + 'static,
{
    let ((mut reader, mut writer), (taken, mut unanswered)) = (link.split(), mpsc::unbounded_channel());
    tokio::spawn(async move {
        while let Ok(Some(frame)) = reader.recv(usize::MAX).await {
            _ = taken.send(take(frame));
        }
    });
    tokio::spawn(async move {
        while let Some(durable) = unanswered.recv().await {
            durable.await;
            writer.send(&[]).await.unwrap();
        }
    });
}

fn start_disk(dir: PathBuf, keep_us: u64) -> Queue {
    fs::create_dir_all(&dir).unwrap();
    let (queue, mut entries): (Queue, _) = mpsc::unbounded_channel();
    std::thread::spawn(move || {
        let (mut disk, mut group) = (Disk { dir, keep_us, segments: BTreeMap::new() }, Vec::new());
        while entries.blocking_recv_many(&mut group, usize::MAX) > 0 {
            disk.append(group.iter().map(|(parts, _)| &parts[..])).unwrap();
            group.drain(..).for_each(|(_, done)| _ = done.send(()));
        }
    });
    queue
}

struct Disk {
    dir: PathBuf,
    keep_us: u64,
    segments: BTreeMap<u64, File>,
}

impl Disk {
    fn append<'a>(&mut self, group: impl Iterator<Item = &'a [Bytes]> + Clone) -> io::Result<()> {
        let to_us = group.clone().map(|parts| parts[0].clone().get_u64()).max().expect("not empty");
        let newest = self.segments.keys().next_back().copied();
        if newest.is_none_or(|newest| newest < to_us / SEGMENT_US) {
            self.roll(to_us)?;
        }
        let mut file = self.segments.values().next_back().expect("just rolled");
        for parts in group {
            let (len, mut checksum) = (parts.iter().map(Bytes::len).sum::<usize>(), crc32fast::Hasher::new());
            parts.iter().for_each(|part| checksum.update(part));
            file.write_all(&[(len as u32).to_be_bytes(), checksum.finalize().to_be_bytes()].concat())?;
            parts.iter().try_for_each(|part| file.write_all(part))?;
            count(&meter::DISK_BYTES, 8 + len);
        }
        count(&meter::SYNCS, 1);
        file.sync_data()
    }

    fn roll(&mut self, to_us: u64) -> io::Result<()> {
        let path = |number: u64| self.dir.join(format!("{number:020}"));
        let kept = self.segments.split_off(&((to_us - self.keep_us) / SEGMENT_US));
        std::mem::replace(&mut self.segments, kept)
            .into_keys()
            .try_for_each(|old| fs::remove_file(path(old)))?;
        self.segments.insert(to_us / SEGMENT_US, File::create(path(to_us / SEGMENT_US))?);
        File::open(&self.dir)?.sync_all()
    }
}

/// The second copy's entries that end after `after_us`.
pub fn read_second(dir: &Path, after_us: u64) -> io::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for file in fs::read_dir(dir.join("second"))? {
        let file = file?;
        if file.file_name().to_string_lossy().parse::<u64>().is_ok_and(|n| n < after_us / SEGMENT_US) {
            continue;
        }
        let mut bytes = Bytes::from(fs::read(file.path())?);
        while bytes.has_remaining() {
            let (len, checksum) = (bytes.get_u32(), bytes.get_u32());
            let frame = bytes.split_to(len as usize);
            assert_eq!(crc32fast::hash(&frame), checksum);
            entries.push(Entry::decode(frame));
        }
    }
    entries.retain(|entry| entry.to_us > after_us);
    entries.sort_by_key(|entry| entry.step().start);
    Ok(entries)
}
