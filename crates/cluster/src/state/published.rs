//! Counts the files that have left the outbox, for the leader to tell the sink's readers.
//!
//! Each file is in one *page*. Every replica closes a page at the same entry, so whichever leader writes one, and however
//! often, no file counts twice.

use std::collections::VecDeque;
use std::sync::Arc;

use crosstap_export::FileCounts;
use serde::{Deserialize, Serialize};

/// Live traffic fills four pages a day.
const PAGE_ENTRIES: usize = 360;
/// The leader has until so many more have closed to write one.
const KEPT_PAGES: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PublishedFiles {
    /// Oldest first.
    closed: VecDeque<Arc<FileCounts>>,
    open: Arc<FileCounts>,
    open_number: u64,
    /// How often the time has been reset.
    resets: u64,
}

impl PublishedFiles {
    pub(super) fn add(&mut self, path: &str) {
        Arc::make_mut(&mut self.open).add_file(path);
        if self.open.entries() >= PAGE_ENTRIES {
            self.closed.push_back(std::mem::take(&mut self.open));
            self.closed.drain(..self.closed.len().saturating_sub(KEPT_PAGES));
            self.open_number += 1;
        }
    }

    /// Begins anew under another [`series`](Self::series). The earlier pages stay in the sink, but are not stated again, since the
    /// operator may now delete their files and them.
    pub(super) fn reset_time(&mut self) {
        *self = PublishedFiles { resets: self.resets + 1, ..PublishedFiles::default() };
    }

    /// Pages are numbered within this.
    pub fn series(&self) -> u64 {
        self.resets
    }

    /// The latest closed pages, with their numbers.
    pub fn closed(&self) -> impl Iterator<Item = (u64, &FileCounts)> {
        (self.open_number - self.closed.len() as u64..).zip(self.closed.iter().map(Arc::as_ref))
    }

    pub fn open(&self) -> (u64, &FileCounts) {
        (self.open_number, &self.open)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_export::layout::{SUMMARIES, minute_folder};

    use super::*;

    #[test]
    fn each_file_is_in_one_page_and_pages_keep_their_numbers() {
        let mut published = PublishedFiles::default();
        for minute in 0..34 * 360 + 2 {
            published.add(&format!("{}/n1.summary", minute_folder(SUMMARIES, minute)));
        }
        let pages = published.closed().chain([published.open()]);
        let files = pages.flat_map(|(number, page)| {
            page.iter().map(move |(minute, count)| (number, minute, count.summaries))
        });
        assert!(files.eq((2 * 360..34 * 360 + 2).map(|minute| (minute / 360, minute, 1))));
    }
}
