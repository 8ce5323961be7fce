//! Tells whether anyone has opened a file.

use std::collections::BTreeSet;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;

use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

/// A user gets few inotify queues, so all of a process's taps share one.
static QUEUE: Mutex<Option<Queue>> = Mutex::new(None);

struct Queue {
    fd: OwnedFd,
    unopened: BTreeSet<i32>,
}

/// A file can have only one at a time.
pub struct OpenWatch(i32);

impl OpenWatch {
    pub fn new(path: &Path) -> io::Result<OpenWatch> {
        match &mut *QUEUE.lock() {
            Some(queue) => queue.watch(path),
            empty => {
                let fd = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
                empty.insert(Queue { fd, unopened: BTreeSet::new() }).watch(path)
            }
        }
    }

    /// False in any doubt.
    pub fn is_unopened(&self) -> bool {
        let Some(Queue { fd, unopened }) = &mut *QUEUE.lock() else { return false };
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

impl Queue {
    fn watch(&mut self, path: &Path) -> io::Result<OpenWatch> {
        let id = inotify::add_watch(&self.fd, path, WatchFlags::OPEN)?;
        self.unopened.insert(id);
        Ok(OpenWatch(id))
    }
}

impl Drop for OpenWatch {
    fn drop(&mut self) {
        if let Some(Queue { fd, unopened }) = &mut *QUEUE.lock() {
            unopened.remove(&self.0);
            _ = inotify::remove_watch(fd, self.0);
        }
    }
}
