//! The names of a store's files. Whatever has another name is not the store's, and is left alone.

use std::io;
use std::path::{Path, PathBuf};

use crosstap_timing::CaptureTime;

/// `TAP.FROM_US.TO_US.FEED.STANDING`, with the feed in 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub from: CaptureTime,
    pub to: CaptureTime,
    /// That of the agent which wrote it.
    pub feed: u64,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It is being written, or its agent died meanwhile.
    Unfinished,
    Waiting,
    Kept,
    /// Some of its packets may be in no record, and the spool could not take them or they are damaged. Only the operator deletes it.
    Unspooled,
    /// The same for a file whose clock may have been wrong. No search reads it.
    Mistimed,
}

impl Standing {
    fn as_str(self) -> &'static str {
        match self {
            Standing::Unfinished => "unfinished",
            Standing::Waiting => "waiting",
            Standing::Kept => "kept",
            Standing::Unspooled => "unspooled",
            Standing::Mistimed => "mistimed",
        }
    }
}

impl FileName {
    pub fn with(self, standing: Standing) -> FileName {
        FileName { standing, ..self }
    }

    pub fn to_text(self, tap: &str) -> String {
        let FileName { from, to, feed, standing } = self;
        format!("{tap}.{}.{}.{feed:016x}.{}", from.as_micros(), to.as_micros(), standing.as_str())
    }

    /// Also returns the tap, whose name may have dots.
    pub fn parse(text: &str) -> Option<(&str, FileName)> {
        let mut parts = text.rsplitn(5, '.');
        let suffix = parts.next()?;
        let standings = [
            Standing::Unfinished,
            Standing::Waiting,
            Standing::Kept,
            Standing::Unspooled,
            Standing::Mistimed,
        ];
        let standing = standings.into_iter().find(|standing| standing.as_str() == suffix)?;
        let feed = u64::from_str_radix(parts.next()?, 16).ok()?;
        let mut time = || parts.next()?.parse().ok().map(CaptureTime::from_micros);
        let (to, from) = (time()?, time()?);
        let (tap, name) = (parts.next()?, FileName { from, to, feed, standing });
        (from < to && name.to_text(tap) == text).then_some((tap, name))
    }
}

/// Several taps can share a directory, since each has its own folder there.
pub fn folder_of(dir: &Path, tap: &str) -> PathBuf {
    dir.join(format!("{tap}.packets"))
}

/// The tap's files in its folder, oldest first. A folder that does not exist has none.
pub fn list(folder: &Path, tap: &str) -> io::Result<Vec<FileName>> {
    let entries = match std::fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut names = Vec::new();
    for entry in entries {
        let text = entry?.file_name();
        let parsed = text.to_str().and_then(FileName::parse);
        names.extend(parsed.filter(|&(own, _)| own == tap).map(|(_, name)| name));
    }
    names.sort();
    Ok(names)
}
