//! From `[NAME=]PATH` arguments to lists of files.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use crosstap_capture::STDIN;
use crosstap_store::{FileName, Standing, is_batch_file};

use crate::names::{default_name, is_captures, is_date};
use crate::pipe::is_pipe;

/// The files of one argument, or of one folder under it.
pub struct List<File> {
    /// The tap that the user put them in.
    pub name: Option<String>,
    /// The name of the folder that stands for them, if one does.
    pub folder: Option<String>,
    pub files: Vec<File>,
}

impl List<PathBuf> {
    /// The folder, if it is meant to hold a tap's captures. One that is a day's may hold just the end of a rotation.
    pub fn taps_folder(&self) -> Option<PathBuf> {
        let folder = self.folder.as_ref()?;
        let is_taps =
            self.name.is_some() || (!is_date(folder) && self.files.iter().any(|path| is_captures(path)));
        Some(self.files.first().filter(|_| is_taps)?.parent()?.into())
    }
}

pub fn expand(arguments: &[impl AsRef<OsStr>]) -> anyhow::Result<Vec<List<PathBuf>>> {
    let mut lists = Vec::new();
    for argument in arguments {
        let (name, pattern) = split_name(argument.as_ref());
        ensure!(name != Some(""), "{} gives no tap name; write NAME={0}", pattern.display());
        for path in matches(pattern)? {
            let name = name.map(String::from);
            if path != Path::new(STDIN) && path.is_dir() {
                let before = lists.len();
                add_tree(&path, &name, &mut lists)?;
                ensure!(lists.len() > before, "{} holds no files", path.display());
            } else {
                lists.push(List { name, folder: None, files: vec![path] });
            }
        }
    }
    let piped = lists.iter().flat_map(|list| &list.files).filter(|path| *path == STDIN).count();
    ensure!(piped <= 1, "standard input ({STDIN}) can be read only once");
    Ok(lists)
}

/// An existing path with `=` in it is just a path.
pub fn split_name(argument: &OsStr) -> (Option<&str>, &Path) {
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

/// A shell does not expand a pattern behind `NAME=`.
fn matches(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let Some(pattern) = path.to_str().filter(|text| text.contains(['*', '?', '[']) && !path.exists()) else {
        return Ok(vec![path.into()]);
    };
    let options = glob::MatchOptions { require_literal_leading_dot: true, ..glob::MatchOptions::new() };
    let found = glob::glob_with(pattern, options).with_context(|| pattern.to_owned())?;
    let paths = found.collect::<Result<Vec<_>, _>>()?;
    ensure!(!paths.is_empty(), "{pattern}: no file matches");
    Ok(paths)
}

/// Lists each folder under `top` once. Links are followed last, so a folder keeps its own name if it can.
fn add_tree(top: &Path, name: &Option<String>, lists: &mut Vec<List<PathBuf>>) -> anyhow::Result<()> {
    let (mut folders, mut listed) = (VecDeque::from([top.to_owned()]), HashSet::new());
    let real_top = top.canonicalize().with_context(|| top.display().to_string())?;
    while let Some(folder) = folders.pop_front() {
        let real = folder.canonicalize().with_context(|| folder.display().to_string())?;
        if real != real_top && real_top.starts_with(&real) {
            tracing::warn!("{} leads to a folder above {}, and is left out", folder.display(), top.display());
            continue;
        }
        if !listed.insert(real.clone()) {
            continue;
        }
        let (inner, files) = entries(&folder)?;
        let (links, inner): (Vec<_>, Vec<_>) = inner.into_iter().partition(|path| path.is_symlink());
        inner.into_iter().rev().for_each(|path| folders.push_front(path));
        folders.extend(links);
        if !files.is_empty() {
            let own_name = folder.file_name().or(real.file_name()).unwrap_or_default().to_string_lossy();
            lists.push(List { name: name.clone(), folder: Some(own_name.into_owned()), files });
        }
    }
    Ok(())
}

/// A folder's folders and files, less the hidden ones. A link that leads nowhere is an error.
fn entries(folder: &Path) -> anyhow::Result<(Vec<PathBuf>, Vec<PathBuf>)> {
    let entries = folder.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> = entries.with_context(|| folder.display().to_string())?;
    paths.retain(|path| path.file_name().is_some_and(|name| !name.as_bytes().starts_with(b".")));
    paths.sort();
    let (mut folders, mut files) = (Vec::new(), Vec::new());
    for path in paths {
        match path.metadata().with_context(|| path.display().to_string())? {
            found if found.is_dir() => folders.push(path),
            found if found.is_file() => files.push(path),
            _ => {
                tracing::warn!("{} is no file, and is left out; name it to read it as a pipe", path.display())
            }
        }
    }
    Ok((folders, files))
}

/// Removes the spools, and returns them by tap. An agent's spools begin with its name. So do the files of its store,
/// which are taken for spools.
pub fn take_spools(lists: &mut [List<PathBuf>]) -> anyhow::Result<BTreeMap<String, Vec<PathBuf>>> {
    let mut spooled = BTreeMap::<_, Vec<_>>::new();
    for list in lists {
        for path in std::mem::take(&mut list.files) {
            let file_name = path.file_name().and_then(OsStr::to_str).unwrap_or_default();
            let stored = FileName::parse(file_name);
            if stored.is_some_and(|(_, name)| name.standing == Standing::Unfinished) {
                continue;
            }
            if stored.is_some() || is_spool(&path).with_context(|| path.display().to_string())? {
                let own_name = stored.map(|(tap, _)| tap).or(crosstap_slice::tap_of_spool(file_name));
                let name =
                    list.name.as_deref().or(own_name).map_or_else(|| default_name(&path), String::from);
                spooled.entry(name).or_default().push(path);
            } else {
                list.files.push(path);
            }
        }
    }
    Ok(spooled)
}

fn is_spool(path: &Path) -> std::io::Result<bool> {
    let mut start = Vec::new();
    if is_pipe(path)? {
        return Ok(false);
    }
    File::open(path)?.take(8).read_to_end(&mut start)?;
    // A full disk or a crash can leave one empty, and then only its name tells.
    let is_named_so = path.extension().is_some_and(|extension| extension == "spool");
    Ok(if start.is_empty() { is_named_so } else { crosstap_slice::is_spool(&start) || is_batch_file(&start) })
}
