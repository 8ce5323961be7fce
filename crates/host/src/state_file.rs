//! Small files in which a process keeps state. Each is written whole or not at all, and is present, absent or damaged.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::sealed::{seal, unseal};

/// What a small file holds.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Stored<T> {
    Present(T),
    /// There is no such file.
    Absent,
    /// It is there or may be, but cannot be read or believed. The words name the file and the cause.
    Damaged(String),
}

#[derive(Clone, Debug)]
pub struct StateFile(PathBuf);

impl StateFile {
    pub fn at(path: impl Into<PathBuf>) -> StateFile {
        StateFile(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// `parse` gets what was written, and returns `None` if that makes no sense.
    pub fn read<T>(&self, parse: impl FnOnce(&[u8]) -> Option<T>) -> Stored<T> {
        let path = self.0.display();
        match fs::read(&self.0).map(|file| unseal(&file).and_then(parse)) {
            Ok(Some(value)) => Stored::Present(value),
            Ok(None) => Stored::Damaged(format!("{path} is damaged")),
            Err(error) if error.kind() == io::ErrorKind::NotFound && !self.0.is_symlink() => Stored::Absent,
            Err(error) => Stored::Damaged(format!("{path} cannot be read: {error}")),
        }
    }

    /// Replaces the file durably. Only one write of it may be under way at a time.
    pub fn write(&self, content: &[u8]) -> io::Result<()> {
        let unfinished = self.0.with_added_extension("new");
        self.change(|| {
            let mut file = File::create(&unfinished)?;
            file.write_all(&seal(content))?;
            file.sync_all()?;
            fs::rename(&unfinished, &self.0)
        })
    }

    /// Makes the file durably absent.
    pub fn remove(&self) -> io::Result<()> {
        self.change(|| match fs::remove_file(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        })
    }

    /// Syncs the folder after the `change`, and names the file in any error.
    fn change(&self, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        change().and_then(|()| File::open(self.0.with_file_name("."))?.sync_all()).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write {}: {error}", self.0.display()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_present_absent_or_damaged_and_no_damage_passes_for_either_of_the_others() {
        let dir = tempfile::tempdir().unwrap();
        let file = StateFile::at(dir.path().join("state"));
        let read = || file.read(|content| Some(content.to_vec()));
        assert_eq!(read(), Stored::Absent);
        fs::write(file.path(), "0 19\n").unwrap();
        assert_eq!(read(), Stored::Present(b"0 19\n".into()), "an earlier release's");
        assert!(matches!(file.read(|_| None::<()>), Stored::Damaged(_)));
        file.write(b"0 20\n").unwrap();
        assert_eq!(read(), Stored::Present(b"0 20\n".into()));

        let sound = fs::read(file.path()).unwrap();
        let flipped = (0..8 * sound.len()).map(|bit| {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        for bytes in flipped.chain((0..sound.len()).map(|len| sound[..len].to_vec())) {
            fs::write(file.path(), &bytes).unwrap();
            assert!(matches!(read(), Stored::Damaged(_)), "{bytes:?}");
        }
        file.remove().and_then(|()| file.remove()).unwrap();
        assert_eq!(read(), Stored::Absent);
        fs::create_dir(file.path()).unwrap();
        assert!(matches!(read(), Stored::Damaged(why) if why.contains("state cannot be read")));
    }
}
