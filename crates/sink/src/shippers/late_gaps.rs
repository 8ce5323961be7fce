//! A cursor's receipts for late gaps. Each is an empty file at the gap's own path within the cursor's folder.

use std::collections::HashSet;
use std::ops::Range;

use crosstap_export::layout::LATE_GAPS;

use super::{ShipperCursor, Shippers};
use crate::SinkError;

/// Keeps a reader of `**/late-gaps/**/*.json` from taking a receipt for a gap.
const SENT: &str = ".sent";

impl ShipperCursor {
    /// The paths of the gaps that its target has confirmed.
    pub async fn sent_late_gaps(&self) -> Result<HashSet<String>, SinkError> {
        let (receipts, folder) = (self.sink.list(&self.path(LATE_GAPS)).await?, self.path(""));
        Ok(receipts
            .iter()
            .filter_map(|path| Some(path.strip_prefix(&folder)?.strip_suffix(SENT)?.into()))
            .collect())
    }

    pub async fn note_late_gap(&self, path: &str) -> Result<(), SinkError> {
        self.sink.put(&self.path(&format!("{path}{SENT}")), Default::default()).await
    }

    pub(super) async fn forget_late_gaps(&self) -> Result<(), SinkError> {
        self.delete_under(&self.path(LATE_GAPS)).await
    }
}

impl Shippers {
    /// Leaves those of the `gaps` that no shipper awaits. Each is a path, with the minutes that it marks.
    pub(crate) async fn keep_sent(&self, gaps: &mut Vec<(String, Range<u64>)>) -> Result<(), SinkError> {
        for (cursor, registration) in &self.0 {
            let (sent, from) =
                (cursor.sent_late_gaps().await?, registration.as_ref().map_or(0, |own| own.from_minute));
            gaps.retain(|(path, minutes)| minutes.end <= from || sent.contains(path));
        }
        Ok(())
    }

    /// Deletes the receipts of a gap that has expired.
    pub(crate) async fn forget_late_gap(&self, path: &str) -> Result<(), SinkError> {
        for (cursor, _) in &self.0 {
            cursor.delete_paths(&[cursor.path(&format!("{path}{SENT}"))]).await?;
        }
        Ok(())
    }
}
