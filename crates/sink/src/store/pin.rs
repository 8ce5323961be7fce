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
}

impl Pin {
    /// `names` are what lies directly in `root`.
    pub fn of(root: &File, mut names: Vec<String>) -> io::Result<Pin> {
        names.retain(|name| [RECORDS, SUMMARIES].contains(&name.as_str()) || name.starts_with(MARKER_PREFIX));
        Ok(Pin { directory: numbers(root)?, lasting: names })
    }

    pub fn check(&self, root: &File) -> io::Result<()> {
        let away =
            |sign: &str| io::Error::other(format!("the sink has been unmounted, moved or replaced: {sign}"));
        if numbers(root)? != self.directory {
            return Err(away("its path leads to another directory"));
        }
        for name in &self.lasting {
            rustix::fs::statat(root, name, AtFlags::empty())
                .map_err(|error| away(&format!("{name}: {error}")))?;
        }
        Ok(())
    }

    /// Whether this is the directory of an `earlier` pin, which may have gained folders since.
    pub fn continues(&self, earlier: &Pin) -> bool {
        self.directory == earlier.directory && earlier.lasting.iter().all(|name| self.lasting.contains(name))
    }
}

pub fn numbers(folder: &File) -> io::Result<(u64, u64)> {
    folder.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
}
