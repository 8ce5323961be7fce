//! A sink in a directory.
//!
//! A request opens the directory once and works relative to that handle. So an unmount or a move cannot
//! divert the rest of a write to whatever has the directory's path afterwards. `object_store`'s local store
//! resolves the whole path for each step, makes missing parents, and leaves out files that it cannot stat.

use std::fs::{File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::time::SystemTime;

use bytes::Bytes;
use crosstap_export::ExportFile;
use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, Timespec, Timestamps};
use rustix::io::Errno;

use super::pin::{Pin, numbers};
use super::{FolderEntries, is_hidden};

/// A write that hangs keeps no more than this of a file that was only lent to it.
const CHUNK_BYTES: usize = 256 << 10;

pub trait FileContent {
    fn write_to(self, file: &mut File) -> io::Result<()>;
}

impl FileContent for &[u8] {
    fn write_to(self, file: &mut File) -> io::Result<()> {
        file.write_all(self)
    }
}

/// The write fails if their owner gives it up first.
impl FileContent for Weak<Bytes> {
    fn write_to(self, file: &mut File) -> io::Result<()> {
        let mut at = 0;
        loop {
            let copy = |bytes: std::sync::Arc<Bytes>| bytes[at..bytes.len().min(at + CHUNK_BYTES)].to_vec();
            let chunk = self.upgrade().map(copy).ok_or_else(|| io::Error::other("the write was given up"))?;
            file.write_all(&chunk)?;
            if chunk.len() < CHUNK_BYTES {
                return Ok(());
            }
            at += CHUNK_BYTES;
        }
    }
}

/// Tells a marker from its copy. Another file system may get the same device and inode, but no copy of a file keeps its
/// time of change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectoryId {
    file: (u64, u64),
    changed: (i64, i64),
}

#[derive(Debug)]
pub struct Directory {
    pub root: PathBuf,
    /// The name of a file without which the directory at `root` is not this sink.
    pub marker: Option<String>,
    pub pin: Option<Pin>,
}

impl Directory {
    /// Never fails with `NotFound`, which would pass for a missing file in a sink that is there.
    pub fn open(&self) -> io::Result<File> {
        let root = self.open_unpinned()?;
        self.pin.iter().try_for_each(|pin| pin.check(&root))?;
        Ok(root)
    }

    /// The directory that is at this path now.
    pub fn pinned(&self) -> io::Result<Directory> {
        let root = self.open_unpinned()?;
        let pin = Some(Pin::of(&root, names(&root)?)?);
        Ok(Directory { root: self.root.clone(), marker: self.marker.clone(), pin })
    }

    /// What lies directly in it, hidden or not.
    pub fn names(&self) -> io::Result<Vec<String>> {
        names(&self.open()?)
    }

    fn open_unpinned(&self) -> io::Result<File> {
        let root = open_folder(CWD, &self.root)
            .map_err(|error| io::Error::other(format!("the sink's directory cannot be opened: {error}")))?;
        if let Some(marker) = &self.marker {
            // NFS may answer a stat from its cache, but asks the server when a file is opened.
            open_file(&root, marker).map_err(|error| {
                io::Error::other(format!(
                    "the sink is unmounted, moved or replaced: its marker {marker} cannot be opened: {error}. If it \
                     has only just been mounted, earlier records lie under the mount point"
                ))
            })?;
        }
        Ok(root.into())
    }

    pub fn fingerprint(&self) -> io::Result<Option<DirectoryId>> {
        let Some(marker) = &self.marker else { return Ok(None) };
        let own = open_file(self.open()?, marker)?.metadata()?;
        Ok(Some(DirectoryId { file: (own.dev(), own.ino()), changed: (own.ctime(), own.ctime_nsec()) }))
    }

    pub fn put(&self, path: &str, bytes: impl FileContent) -> io::Result<()> {
        let root = self.open()?;
        write_file(&root, path, bytes)?;
        self.check_unchanged(&root)
    }

    /// Writes the file unless another process holds it locked. It stays locked until the handle is dropped.
    pub fn put_locked(&self, path: &str, bytes: &[u8]) -> io::Result<File> {
        // NFS passes on the locks of files that are open for writing, and keeps those of directories to one host.
        let (root, flags) =
            (self.open()?, OFlags::WRONLY | OFlags::CREATE | OFlags::NONBLOCK | OFlags::CLOEXEC);
        let mut file = File::from(rustix::fs::openat(&root, path, flags, Mode::from_raw_mode(0o666))?);
        match file.try_lock() {
            Err(TryLockError::Error(error)) => return Err(error),
            // Its holder may have deleted it, and let go, since it was opened.
            Ok(()) if file.metadata()?.nlink() > 0 => {}
            _ => return Err(io::ErrorKind::AlreadyExists.into()),
        }
        file.write_all(bytes)?;
        file.sync_all().and_then(|()| root.sync_all()).map(|()| file)
    }

    /// Syncs the whole file system twice, in place of three syncs for each file.
    #[cfg(target_os = "linux")]
    pub fn put_many(&self, files: &[ExportFile]) -> io::Result<()> {
        let (root, tag, mut staged) = (self.open()?, RandomState::new().hash_one(()), Vec::new());
        let stage = |ExportFile { path, bytes }: &ExportFile| {
            let (folder, name) = path.rsplit_once('/').unwrap_or((".", path));
            make_folders(&root, folder)?;
            let temporary = format!("{folder}/.{name}.{tag:016x}.tmp");
            let mut file = create_file(&root, &temporary)?;
            staged.push(temporary);
            file.write_all(bytes)
        };
        let written = files.iter().try_for_each(stage).and_then(|()| {
            rustix::fs::syncfs(&root)?;
            let rename = |(temporary, file): (_, &ExportFile)| {
                rustix::fs::renameat(&root, temporary, &root, &file.path)
            };
            staged.iter().zip(files).try_for_each(rename)?;
            Ok(rustix::fs::syncfs(&root)?)
        });
        if written.is_err() {
            staged.iter().for_each(|temporary| _ = rustix::fs::unlinkat(&root, temporary, AtFlags::empty()));
        }
        written.and_then(|()| self.check_unchanged(&root))
    }

    /// What is written to a lazily unmounted file system may vanish with its last handle.
    fn check_unchanged(&self, root: &File) -> io::Result<()> {
        if numbers(root)? != numbers(&self.open()?)? {
            return Err(io::Error::other("the sink's directory was replaced during the write"));
        }
        Ok(())
    }

    pub fn get(&self, path: &str) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.file(path)?.read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// Opens it for reading.
    pub fn file(&self, path: &str) -> io::Result<File> {
        let root = self.open()?;
        open_file(&root, path).map_err(|error| blame_broken_link(&root, path, error))
    }

    pub fn set_modified(&self, path: &str, time: SystemTime) -> io::Result<()> {
        self.file(path)?.set_modified(time)
    }

    pub fn modified(&self, path: &str) -> io::Result<SystemTime> {
        self.file(path)?.metadata()?.modified()
    }

    pub fn delete(&self, path: &str) -> io::Result<()> {
        let root = self.open()?;
        let (folder, name) = path.rsplit_once('/').unwrap_or((".", path));
        let folder = open_folder(&root, folder)?;
        rustix::fs::unlinkat(&folder, name, AtFlags::empty())?;
        Ok(rustix::fs::fsync(&folder)?)
    }

    pub fn delete_all(&self, mut folder: &str, paths: &[String]) -> io::Result<()> {
        let root = self.open()?;
        for path in paths {
            match rustix::fs::unlinkat(&root, path, AtFlags::empty()) {
                Ok(()) | Err(Errno::NOENT) => {}
                Err(error) => return Err(naming(path, error.into())),
            }
        }
        // Removing a folder fails unless it is empty.
        while let Some((parent, _)) = folder.rsplit_once('/')
            && rustix::fs::unlinkat(&root, folder, AtFlags::REMOVEDIR).is_ok()
        {
            folder = parent;
        }
        Ok(())
    }

    pub fn delete_staged(&self, folder: &str) -> io::Result<()> {
        let names = match open_folder(self.open()?, folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            handle => names(&handle?.into())?,
        };
        let staged = names.iter().filter(|name| is_staged(name));
        self.delete_all("", &Vec::from_iter(staged.map(|name| format!("{folder}/{name}"))))
    }

    /// The files at any depth under the folder.
    pub fn files(&self, folder: &str) -> io::Result<Vec<String>> {
        let root = self.open()?;
        let mut all = entries(&root, folder)?;
        while let Some(folder) = all.folders.pop() {
            let inner = entries(&root, &folder)?;
            all.files.extend(inner.files);
            all.folders.extend(inner.folders);
        }
        Ok(all.files)
    }

    pub fn entries(&self, folder: &str) -> io::Result<FolderEntries> {
        entries(&self.open()?, folder)
    }
}

/// A folder that does not exist is empty, as in S3.
fn entries(root: &File, folder: &str) -> io::Result<FolderEntries> {
    let mut entries = FolderEntries::default();
    let opened = open_folder(root, if folder.is_empty() { "." } else { folder });
    let handle = match opened.map_err(|error| blame_broken_link(root, folder, error)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(entries),
        handle => handle.map_err(|error| naming(folder, error))?,
    };
    for entry in Dir::read_from(&handle)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy();
        if is_hidden(&name) {
            continue;
        }
        let path = if folder.is_empty() { name.into_owned() } else { format!("{folder}/{name}") };
        let kind = match entry.file_type() {
            listed @ (FileType::Symlink | FileType::Unknown) => {
                match rustix::fs::statat(&handle, entry.file_name(), AtFlags::empty()) {
                    Ok(stat) => FileType::from_raw_mode(stat.st_mode),
                    // Deleted since it was listed, as a replaced roll-up is.
                    Err(Errno::NOENT) if listed == FileType::Unknown => continue,
                    // It fails whoever opens it, and nobody else. Only files have a dot in their names.
                    Err(_) if path[folder.len()..].contains('.') => FileType::RegularFile,
                    Err(_) => FileType::Directory,
                }
            }
            listed => listed,
        };
        if kind == FileType::Directory { &mut entries.folders } else { &mut entries.files }.push(path);
    }
    Ok(entries)
}

fn names(folder: &File) -> io::Result<Vec<String>> {
    Dir::read_from(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// What lies behind a link that leads nowhere is away, and must not pass for deleted.
fn blame_broken_link(root: &File, path: &str, error: io::Error) -> io::Error {
    if error.kind() != io::ErrorKind::NotFound {
        return error;
    }
    let is_broken = |part: &&Path| {
        rustix::fs::readlinkat(root, *part, []).is_ok()
            && rustix::fs::statat(root, *part, AtFlags::empty()).is_err()
    };
    match Path::new(path).ancestors().find(is_broken) {
        Some(link) => io::Error::other(format!("the link {} leads nowhere", link.display())),
        None => error,
    }
}

/// Whether a file gets this name while it is being written.
fn is_staged(name: &str) -> bool {
    let tag = name.strip_suffix(".tmp").and_then(|rest| Some(rest.rsplit_once('.')?.1));
    is_hidden(name) && tag.is_some_and(|tag| tag.len() == 16 && u64::from_str_radix(tag, 16).is_ok())
}

fn write_file(root: &File, path: &str, bytes: impl FileContent) -> io::Result<()> {
    let mut parts = path.split('/');
    let name = parts.next_back().expect("a split has a last part");
    let folder = parts.try_fold(root.try_clone()?.into(), make_folder)?;
    // Two machines may write the same file at once.
    let staged = format!(".{:016x}.tmp", RandomState::new().hash_one(path));
    let mut file = create_file(&folder, &staged)?;
    let written = bytes.write_to(&mut file).and_then(|()| file.sync_all());
    drop(file);
    written
        .and_then(|()| Ok(rustix::fs::renameat(&folder, &staged, &folder, name)?))
        .inspect_err(|_| _ = rustix::fs::unlinkat(&folder, &staged, AtFlags::empty()))?;
    // Its time says when it appeared, which a slow sync puts off. Another writer may have replaced or removed it.
    let now = Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_NOW };
    let times = Timestamps { last_access: now, last_modification: now };
    _ = rustix::fs::utimensat(&folder, name, &times, AtFlags::empty());
    Ok(rustix::fs::fsync(&folder)?)
}

fn create_file(parent: impl rustix::fd::AsFd, path: &str) -> io::Result<File> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(parent, path, flags, Mode::from_raw_mode(0o666))?.into())
}

/// Creates the folders on `path`, without syncing them.
#[cfg(target_os = "linux")]
fn make_folders(root: &File, path: &str) -> io::Result<()> {
    let make = || rustix::fs::mkdirat(root, path, Mode::from_raw_mode(0o777));
    let made = match (make(), path.rsplit_once('/')) {
        (Err(Errno::NOENT), Some((parent, _))) => make_folders(root, parent).map(|()| make())?,
        (made, _) => made,
    };
    if made == Err(Errno::EXIST) { Ok(()) } else { Ok(made?) }
}

/// A folder that exists may not be durable yet: its maker may be about to sync it, or have died before it did.
fn make_folder(parent: OwnedFd, name: &str) -> io::Result<OwnedFd> {
    match rustix::fs::mkdirat(&parent, name, Mode::from_raw_mode(0o777)) {
        Ok(()) | Err(Errno::EXIST) => rustix::fs::fsync(&parent)?,
        Err(error) => return Err(error.into()),
    }
    open_folder(&parent, name)
}

fn open_folder(parent: impl rustix::fd::AsFd, path: impl rustix::path::Arg) -> io::Result<OwnedFd> {
    Ok(rustix::fs::openat(parent, path, OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

fn open_file(parent: impl rustix::fd::AsFd, path: &str) -> io::Result<File> {
    // A stray FIFO would otherwise wait for a writer.
    Ok(rustix::fs::openat(parent, path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?
        .into())
}

fn naming(path: &str, error: io::Error) -> io::Error {
    io::Error::other(format!("{path}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A handle for paths alone can do all but sync.
    #[cfg(target_os = "linux")]
    #[test]
    fn a_folder_that_another_writer_has_made_is_synced_all_the_same() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::create_dir(dir.path().join("made")).unwrap();
        let parent = rustix::fs::open(dir.path(), OFlags::PATH, Mode::empty()).unwrap();
        assert_eq!(Errno::from_io_error(&make_folder(parent, "made").unwrap_err()), Some(Errno::BADF));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn many_files_are_all_stored_or_leave_nothing_staged() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Directory { root: dir.path().into(), marker: None, pin: None };
        let files = |paths: &[&'static str]| {
            Vec::from_iter(paths.iter().map(|&path| ExportFile { path: path.into(), bytes: path.into() }))
        };
        let paths = ["top", "a/b/c/1", "a/b/c/2", "a/d/1"];
        sink.put_many(&files(&paths)).unwrap();
        paths.iter().for_each(|path| assert_eq!(sink.get(path).unwrap(), path.as_bytes()));
        sink.put_many(&files(&["a/d/2", "top/1"])).unwrap_err();
        assert_eq!(std::fs::read_dir(dir.path().join("a/d")).unwrap().count(), 1);
    }

    #[test]
    fn a_write_during_which_the_sink_is_swapped_fails_and_leaves_the_other_directory_empty() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Directory { root: dir.path().join("sink"), marker: None, pin: None };
        std::fs::create_dir(&sink.root).unwrap();
        let root = sink.open().unwrap();
        std::fs::rename(&sink.root, dir.path().join("moved")).unwrap();
        std::fs::create_dir(&sink.root).unwrap();
        write_file(&root, "a/b", &b"records"[..]).unwrap();
        assert!(sink.check_unchanged(&root).unwrap_err().to_string().contains("replaced"));
        assert_eq!(std::fs::read_dir(&sink.root).unwrap().count(), 0);
    }
}
