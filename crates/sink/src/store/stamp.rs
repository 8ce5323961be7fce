//! A number that changes whenever one of some folders gains, loses or renames a file.

use std::fs::File;
use std::hash::Hasher;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use siphasher::sip::SipHasher;

use super::directory::Directory;

/// The stamp of folders that do not exist.
pub const NO_FOLDERS: u64 = 0;
/// Two changes within one tick of the kernel's clock can get the same time.
const TICK: Duration = Duration::from_millis(20);

/// `None` if their file system may not keep folders' times of change, as one that stands for a bucket does not.
pub fn stamp(directory: &Directory, folders: &[String]) -> io::Result<Option<u64>> {
    let mut hasher = None;
    for folder in folders {
        // NFS may answer a stat from its cache, but asks the server when a folder is opened.
        let handle = match directory.file(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            handle => handle?,
        };
        let own = handle.metadata()?;
        if own.ctime_nsec() == 0 || !keeps_times(&handle)? {
            return Ok(None);
        }
        let changed = Duration::new(own.ctime().unsigned_abs(), own.ctime_nsec() as u32);
        if let Some(Ok(age)) = UNIX_EPOCH.checked_add(changed).map(|time| time.elapsed()) {
            std::thread::sleep(TICK.saturating_sub(age));
        }
        let text = format!("{folder} {} {}\n", own.ino(), changed.as_nanos());
        hasher.get_or_insert_with(SipHasher::new).write(text.as_bytes());
    }
    Ok(Some(hasher.map_or(NO_FOLDERS, |hasher| hasher.finish() | 1)))
}

#[cfg(target_os = "linux")]
fn keeps_times(folder: &File) -> io::Result<bool> {
    /// ext4, XFS, Btrfs, ZFS, tmpfs, overlayfs and NFS.
    const KNOWN: [u32; 7] = [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0x0102_1994, 0x794c_7630, 0x6969];
    Ok(KNOWN.contains(&(rustix::fs::fstatfs(folder)?.f_type as u32)))
}

#[cfg(not(target_os = "linux"))]
fn keeps_times(_: &File) -> io::Result<bool> {
    Ok(false)
}
