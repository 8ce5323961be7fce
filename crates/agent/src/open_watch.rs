//! Tells whether anyone has opened a file.

use std::collections::BTreeSet;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;

use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

/// inotify hears only of this host's readers. So it is trusted only on these file systems, which no other host
/// mounts: ext2 to ext4, XFS, Btrfs, ZFS, F2FS, bcachefs, tmpfs and overlayfs.
const LOCAL_FILE_SYSTEMS: [u32; 8] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0xf2f5_2010, 0xca45_1a4e, 0x0102_1994, 0x794c_7630];

/// A user gets few inotify queues, so all of a process's taps share one.
static QUEUE: Mutex<Option<WatchQueue>> = Mutex::new(None);

struct WatchQueue {
    fd: OwnedFd,
    unopened: BTreeSet<i32>,
}

/// A file can have only one at a time.
pub struct OpenWatch(i32);

impl OpenWatch {
    pub fn new(path: &Path) -> io::Result<OpenWatch> {
        if !LOCAL_FILE_SYSTEMS.contains(&(rustix::fs::statfs(path)?.f_type as u32)) {
            return Err(io::Error::other("other hosts may share its file system"));
        }
        match &mut *QUEUE.lock() {
            Some(queue) => queue.watch(path),
            empty => {
                let fd = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
                empty.insert(WatchQueue { fd, unopened: BTreeSet::new() }).watch(path)
            }
        }
    }

    /// Whether nobody has opened the file. False in any doubt.
    pub fn is_unopened(&self) -> bool {
        let Some(WatchQueue { fd, unopened }) = &mut *QUEUE.lock() else { return false };
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut events = inotify::Reader::new(fd, &mut buffer);
        loop {
            match events.next() {
                Ok(event) if !event.events().contains(ReadFlags::QUEUE_OVERFLOW) => {
                    unopened.remove(&event.wd());
                }
                Err(Errno::AGAIN) => return unopened.contains(&self.0),
                _ => {
                    unopened.clear();
                    return false;
                }
            }
        }
    }
}

impl WatchQueue {
    fn watch(&mut self, path: &Path) -> io::Result<OpenWatch> {
        // This host's own NFS server reports its reads, but not always an open.
        let id = inotify::add_watch(&self.fd, path, WatchFlags::OPEN | WatchFlags::ACCESS)?;
        self.unopened.insert(id);
        Ok(OpenWatch(id))
    }
}

impl Drop for OpenWatch {
    fn drop(&mut self) {
        if let Some(WatchQueue { fd, unopened }) = &mut *QUEUE.lock() {
            unopened.remove(&self.0);
            _ = inotify::remove_watch(fd, self.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    /// The kernel's NFS server may read a file without an open that inotify reports.
    #[test]
    fn a_reader_is_noticed_though_its_open_was_not() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "packets").unwrap();
        let watch = OpenWatch::new(file.path()).unwrap();
        assert!(watch.is_unopened());
        file.read_exact(&mut [0]).unwrap();
        assert!(!watch.is_unopened());
    }

    #[test]
    fn a_file_system_that_is_not_known_to_be_this_hosts_alone_is_not_watched() {
        assert!(OpenWatch::new(Path::new("/proc/version")).is_err());
    }
}
