//! What a reader holds a directory to, so that one which is unmounted or swapped never passes for a sink with fewer files.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use crosstap_export::layout::{MARKER_PREFIX, RECORDS, SUMMARIES};
use rustix::fs::AtFlags;

/// It keeps no handle, which would make the mount busy.
#[derive(Debug, PartialEq, Eq)]
pub struct Pin {
    /// The directory's device and inode.
    directory: (u64, u64),
    /// What it held that is never deleted. A later directory can get the same numbers.
    lasting: Vec<String>,
    /// The device and inode of each of its two folders that was there. Either may be a mount of its own.
    folders: Vec<(&'static str, (u64, u64))>,
}

impl Pin {
    /// `names` are what lies directly in `root`.
    pub fn of(root: &File, mut names: Vec<String>) -> io::Result<Pin> {
        names.retain(|name| [RECORDS, SUMMARIES].contains(&name.as_str()) || name.starts_with(MARKER_PREFIX));
        let folders =
            [RECORDS, SUMMARIES].into_iter().filter_map(|name| Some((name, numbers_at(root, name).ok()?)));
        Ok(Pin { directory: numbers(root)?, lasting: names, folders: folders.collect() })
    }

    pub fn check(&self, root: &File) -> io::Result<()> {
        let away =
            |sign: &str| io::Error::other(format!("the sink has been unmounted, moved or replaced: {sign}"));
        if numbers(root)? != self.directory {
            return Err(away("its path leads to another directory"));
        }
        for name in &self.lasting {
            let found = numbers_at(root, name).map_err(|error| away(&format!("{name}: {error}")))?;
            if self.folders.iter().any(|&(folder, numbers)| folder == name && numbers != found) {
                return Err(away(&format!("{name} is another folder now")));
            }
        }
        Ok(())
    }

    /// Whether this is the directory of an `earlier` pin, which may have gained folders since.
    pub fn continues(&self, earlier: &Pin) -> bool {
        self.directory == earlier.directory
            && earlier.lasting.iter().all(|name| self.lasting.contains(name))
            && earlier.folders.iter().all(|folder| self.folders.contains(folder))
    }
}

pub fn numbers(folder: &File) -> io::Result<(u64, u64)> {
    folder.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
}

#[allow(clippy::unnecessary_cast, reason = "the types differ between systems")]
fn numbers_at(root: &File, name: &str) -> io::Result<(u64, u64)> {
    let stat = rustix::fs::statat(root, name, AtFlags::empty())?;
    Ok((stat.st_dev as u64, stat.st_ino as u64))
}
