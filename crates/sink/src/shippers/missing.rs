//! Notes of the delivered files of which a table has since lost blocks. Retention spares those.

use std::collections::BTreeSet;

use crosstap_export::layout::{DAY_MINUTES, folder_minutes};
use crosstap_host::sealed::seal;

use super::receipts::day_folder;
use super::{ShipperCursor, last_part};
use crate::SinkError;

const MISSING: &str = "missing";
pub(super) const REFILLS: &str = "refills";

impl ShipperCursor {
    /// Replaces the note of a day's `files`.
    pub async fn note_missing(&self, day: u64, files: &BTreeSet<String>) -> Result<(), SinkError> {
        let path = self.path(&day_folder(MISSING, day));
        match (self.missing(day).await? == *files, files.is_empty()) {
            (false, false) => {
                let text = String::from_iter(files.iter().flat_map(|file| [file, "\n"]));
                self.sink.put(&path, seal(text.as_bytes()).into()).await
            }
            (false, true) => self.sink.delete(&path).await,
            (true, _) => Ok(()),
        }
    }

    pub(super) async fn missing(&self, day: u64) -> Result<BTreeSet<String>, SinkError> {
        let text = self.sound_lines(&self.path(&day_folder(MISSING, day))).await?.unwrap_or_default();
        Ok(text.lines().map(String::from).collect())
    }

    /// The days that have a note.
    pub async fn missing_days(&self) -> Result<BTreeSet<u64>, SinkError> {
        let notes = self.sink.list(&self.path(MISSING)).await?;
        Ok(notes
            .iter()
            .filter_map(|path| Some(folder_minutes(last_part(path))?.start / DAY_MINUTES))
            .collect())
    }

    /// How often missing blocks have been ordered again.
    pub async fn refills(&self) -> Result<u32, SinkError> {
        Ok(self.sound_lines(&self.path(REFILLS)).await?.and_then(|count| count.parse().ok()).unwrap_or(0))
    }

    pub async fn note_refill(&self) -> Result<(), SinkError> {
        let count = self.refills().await?.saturating_add(1).to_string();
        self.sink.put(&self.path(REFILLS), seal(count.as_bytes()).into()).await
    }

    pub(super) async fn forget_missing(&self) -> Result<(), SinkError> {
        self.delete_under(&self.path(MISSING)).await
    }
}
