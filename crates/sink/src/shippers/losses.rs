//! Marks of the minutes whose records left the sink before a shipper's target had them.
//!
//! A sink shows that a file is missing only until its minute expires. The target lacks it for good.

use std::ops::Range;

use crosstap_export::layout::minute_start;
use crosstap_timing::spans::Spans;

use super::{ShipperCursor, last_part};
use crate::audit::find_losses;
use crate::{RecordWalk, SinkError, WalkOrder};

const LOST: &str = "lost";

impl ShipperCursor {
    /// Marks those of `minutes` that lack a file without a receipt, and takes the marks from those that have it back.
    pub async fn seek_losses(&self, mut minutes: Range<u64>) -> Result<(), SinkError> {
        let marks = self.loss_marks().await?;
        if marks.iter().any(|(_, marked)| minutes.contains(&marked.start)) {
            // Any later file may be the one that names the missing one.
            minutes.end = u64::MAX;
        }
        let mut found = find_losses(&self.sink, minutes, Some(self)).await?;
        for (path, marked) in marks {
            let is_checked = found.checked.start <= marked.start && marked.end <= found.checked.end;
            if is_checked && !found.minutes.remove(&marked.start) && self.is_back(marked).await? {
                self.sink.delete(&path).await?;
            }
        }
        for minute in found.minutes {
            self.note_lost(minute..minute + 1).await?;
        }
        Ok(())
    }

    /// A file is also no longer missed once all that showed it has been deleted, or once it passes for expired.
    async fn is_back(&self, minutes: Range<u64>) -> Result<bool, SinkError> {
        let unaccounted = minutes.start.max(self.accounted().await?.unwrap_or(u64::MAX))..u64::MAX;
        Ok(RecordWalk::new(&self.sink, minutes.clone(), WalkOrder::OldestFirst).next().await?.is_some()
            && (!unaccounted.contains(&minutes.start)
                || !self.lost_within(unaccounted).await?.contains(&minutes.start)))
    }

    pub(super) async fn note_lost(&self, Range { start, end }: Range<u64>) -> Result<(), SinkError> {
        self.sink.put(&self.path(&format!("{LOST}/{start}-{end}")), Default::default()).await
    }

    pub async fn lost(&self) -> Result<Spans, SinkError> {
        let mut spans = Spans::default();
        for (_, minutes) in self.loss_marks().await? {
            spans.insert(minute_start(minutes.start)..minute_start(minutes.end));
        }
        Ok(spans)
    }

    /// The marks' folder, as users know it.
    pub fn losses_location(&self) -> String {
        self.sink.location(&self.path(LOST))
    }

    pub(super) async fn forget_losses(&self) -> Result<(), SinkError> {
        self.forget_accounted().await?;
        self.delete_under(&self.path(LOST)).await
    }

    async fn loss_marks(&self) -> Result<Vec<(String, Range<u64>)>, SinkError> {
        let marks = self.sink.list(&self.path(LOST)).await?.into_iter().filter_map(|path| {
            let (start, end) = last_part(&path).split_once('-')?;
            let minutes = start.parse().ok()?..end.parse().ok()?;
            Some((path, minutes))
        });
        Ok(marks.collect())
    }
}
