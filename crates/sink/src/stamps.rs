//! Spares long reports the listing of every summary, in a directory whose folders show when they last changed.
//!
//! An empty file `DIGEST.STAMP.listed` says that the digest was made of just the files of its minutes' folders, while those had
//! that stamp. Adding, removing or renaming a file changes the stamp, and so does copying or restoring the folder.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_export::layout::{SUMMARIES, minute_folder};

use crate::{Sink, SinkError};

const SUFFIX: &str = ".listed";

/// One for each range. `None` if the store cannot give them.
pub async fn stamps_of(sink: &Sink, ranges: Vec<Range<u64>>) -> Result<Option<Vec<u64>>, SinkError> {
    let folders = |minutes: Range<u64>| minutes.map(|minute| minute_folder(SUMMARIES, minute)).collect();
    sink.stamps(ranges.into_iter().map(folders).collect()).await
}

pub fn note_path(digest: &str, stamp: u64) -> String {
    format!("{digest}.{stamp:016x}{SUFFIX}")
}

/// The notes among a day's files, each with the path of its digest.
pub fn notes_among(files: &[String]) -> BTreeMap<&str, &str> {
    let notes = files.iter().filter_map(|path| {
        let (digest, stamp) = path.strip_suffix(SUFFIX)?.rsplit_once('.')?;
        (note_path(digest, u64::from_str_radix(stamp, 16).ok()?) == *path).then_some((&**path, digest))
    });
    notes.collect()
}
