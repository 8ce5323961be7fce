//! From `[NAME=]PATH` arguments to lists of files.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use crosstap_capture::STDIN;

use crate::names::default_name;
use crate::pipe::is_pipe;

/// The files of one argument, or of one folder under it.
pub struct List<File> {
    /// The tap that the user put them in.
    pub name: Option<String>,
    /// The name of the folder that stands for them, if one does.
    pub folder: Option<String>,
    pub files: Vec<File>,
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
                add_folder(&path, &name, &mut lists)?;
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

/// Hidden entries are left out, and so are links to folders, which could lead round in a circle.
fn add_folder(folder: &Path, name: &Option<String>, lists: &mut Vec<List<PathBuf>>) -> anyhow::Result<()> {
    let named = || folder.display().to_string();
    let entries = folder.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> = entries.with_context(named)?;
    paths.retain(|path| path.file_name().is_some_and(|name| !name.as_bytes().starts_with(b".")));
    paths.sort();
    for inner in paths.iter().filter(|path| path.is_dir() && !path.is_symlink()) {
        add_folder(inner, name, lists)?;
    }
    paths.retain(|path| path.is_file());
    if !paths.is_empty() {
        let own_name = if folder.file_name().is_some() { folder.into() } else { folder.canonicalize()? };
        let own_name = own_name.file_name().unwrap_or_default().to_string_lossy().into_owned();
        lists.push(List { name: name.clone(), folder: Some(own_name), files: paths });
    }
    Ok(())
}

/// Removes the spools, and returns them by tap. An agent's spools begin with its name.
pub fn take_spools(lists: &mut [List<PathBuf>]) -> anyhow::Result<BTreeMap<String, Vec<PathBuf>>> {
    let mut spooled = BTreeMap::<_, Vec<_>>::new();
    for list in lists {
        for path in std::mem::take(&mut list.files) {
            if is_spool(&path).with_context(|| path.display().to_string())? {
                spooled
                    .entry(list.name.clone().unwrap_or_else(|| default_name(&path)))
                    .or_default()
                    .push(path);
            } else {
                list.files.push(path);
            }
        }
    }
    Ok(spooled)
}

fn is_spool(path: &Path) -> std::io::Result<bool> {
    let mut start = Vec::new();
    if !is_pipe(path)? {
        File::open(path)?.take(8).read_to_end(&mut start)?;
    }
    Ok(!start.is_empty() && crosstap_slice::is_spool(&start))
}
