//! From `[NAME=]FILE` arguments to taps.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use crosstap_capture::STDIN;

use crate::{Tap, captures, spools};

/// One tap's files: consecutive captures, or spools.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TapFiles {
    pub name: String,
    pub paths: Vec<PathBuf>,
}

/// Reads `[NAME=]FILE` arguments, and returns the taps in name order. A file without a name is a tap
/// named by its file name up to the first dot. Files share a tap only if each is given its name.
pub fn name_taps(arguments: &[impl AsRef<OsStr>]) -> anyhow::Result<Vec<TapFiles>> {
    let mut taps = BTreeMap::<String, (bool, Vec<PathBuf>)>::new();
    for argument in arguments {
        let (given, path) = split_name(argument.as_ref());
        let name = given.map_or_else(|| default_name(path), String::from);
        ensure!(!name.is_empty(), "{} gives no tap name; write NAME={0}", path.display());
        let (first_given, paths) = taps.entry(name.clone()).or_insert((given.is_some(), Vec::new()));
        if let Some(other) = paths.first()
            && !(given.is_some() && *first_given)
        {
            bail!(
                "{} and {} would both be tap {name:?}; write NAME=FILE for each, with one name if they \
                 are one tap's consecutive files and with two if they are not",
                other.display(),
                path.display(),
            );
        }
        paths.push(path.into());
    }
    let piped = taps.values().flat_map(|(_, paths)| paths).filter(|path| *path == STDIN).count();
    ensure!(piped <= 1, "standard input ({STDIN}) can be read only once");
    Ok(taps.into_iter().map(|(name, (_, paths))| TapFiles { name, paths }).collect())
}

/// An existing path with `=` in it is just a path.
fn split_name(argument: &OsStr) -> (Option<&str>, &Path) {
    let bytes = argument.as_bytes();
    if let Some(at) = bytes.iter().position(|&byte| byte == b'=')
        && let Ok(name) = str::from_utf8(&bytes[..at])
        && !name.contains('/')
        && !Path::new(argument).exists()
    {
        return (Some(name), Path::new(OsStr::from_bytes(&bytes[at + 1..])));
    }
    (None, Path::new(argument))
}

fn default_name(path: &Path) -> String {
    if path == STDIN {
        return "stdin".into();
    }
    let file_name = path.file_name().unwrap_or_default().to_string_lossy();
    file_name.split('.').next().unwrap_or_default().into()
}

/// What a path holds, as far as can be told without consuming it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Pipe,
    Capture,
    GzippedCapture,
    Spool,
}

impl Kind {
    fn of(path: &Path) -> std::io::Result<Kind> {
        if path == STDIN || !path.metadata()?.is_file() {
            return Ok(Kind::Pipe);
        }
        let mut start = Vec::new();
        File::open(path)?.take(8).read_to_end(&mut start)?;
        Ok(match start[..] {
            [0x1f, 0x8b, ..] => Kind::GzippedCapture,
            _ if crosstap_slice::is_spool(&start) => Kind::Spool,
            _ => Kind::Capture,
        })
    }
}

impl TapFiles {
    /// Looks at the start of every file, so that a missing or foreign one is refused before any work.
    pub fn open(self) -> anyhow::Result<Tap> {
        let mut files = Vec::new();
        let mut seen = BTreeSet::new();
        for path in self.paths {
            let kind = Kind::of(&path).with_context(|| path.display().to_string())?;
            if kind != Kind::Pipe && !seen.insert(path.canonicalize()?) {
                bail!("{} is given twice for tap {:?}", path.display(), self.name);
            }
            files.push((path, kind));
        }
        match files.iter().filter(|(_, kind)| *kind == Kind::Spool).count() {
            0 => captures::open(self.name, files),
            all if all == files.len() => spools::open(self.name, files.into_iter().map(|(path, _)| path)),
            _ => bail!("tap {:?} has both spools and captures; give them different names", self.name),
        }
    }
}
