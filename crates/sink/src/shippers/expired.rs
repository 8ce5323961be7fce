//! The time before which a table's TTL rules may have deleted rows. It outlasts those rules, and the receipts of the blocks.
//!
//! It is the name of an empty file. The latest counts, so two shares at once cannot move it back.

use super::{ShipperCursor, last_part};
use crate::SinkError;

const EXPIRED: &str = "expired";

impl ShipperCursor {
    /// In seconds. `None` if that has never been noted, as by releases up to 0.9.0.
    pub async fn expired_before(&self) -> Result<Option<u64>, SinkError> {
        Ok(self.expiry_marks().await?.into_iter().max())
    }

    pub async fn note_expired_before(&self, second: u64) -> Result<(), SinkError> {
        let (marks, path) = (self.expiry_marks().await?, |second| self.path(&format!("{EXPIRED}/{second}")));
        let latest = marks.iter().copied().max();
        if latest >= Some(second) {
            return Ok(());
        }
        self.sink.put(&path(second), Default::default()).await?;
        // The latest stays for now. A listing that runs meanwhile might otherwise miss both it and the new one.
        self.delete_paths(&Vec::from_iter(marks.into_iter().filter(|&own| Some(own) < latest).map(path)))
            .await
    }

    pub(super) async fn forget_expired(&self) -> Result<(), SinkError> {
        self.delete_under(&self.path(EXPIRED)).await
    }

    async fn expiry_marks(&self) -> Result<Vec<u64>, SinkError> {
        let paths = self.sink.list(&self.path(EXPIRED)).await?;
        Ok(paths.iter().filter_map(|path| last_part(path).parse().ok()).collect())
    }
}
