//! Finds the files that were deleted undelivered as the sink's oldest.
//!
//! Readers take whatever is older than the oldest file for expired. A shipper knows better, since retention spares what it has
//! not delivered. So its cursor notes the minute before which all is *accounted for*: delivered, or marked as lost. It keeps the
//! receipts from there on, and audits those minutes as if nothing could have expired.
//!
//! That holds only from the shipper's start on. If the start moves back, what has left the sink by then is gone for it.

use std::collections::BTreeSet;
use std::ops::Range;

use crosstap_export::layout::{
    LONG_RECORDS, RECORDS, RecordPath, SUMMARIES, folder_range, is_nodes_commit, minute_folder,
};
use crosstap_host::sealed::seal;

use super::{ShipperCursor, folder_of};
use crate::audit::find_losses_without_expiry;
use crate::{Expired, FileKind, MinuteWalk, RecordWalk, SinkError, WalkOrder, removal_note};

pub(super) const ACCOUNTED: &str = "accounted";
pub(super) const ACCOUNTED_FROM: &str = "accounted-from";
pub(super) const GONE_BEFORE: &str = "gone-before";

impl ShipperCursor {
    /// Marks what has been lost from `from_minute` on, up to `reach` minutes after the sink's oldest file.
    pub async fn account_for_oldest(&self, from_minute: u64, reach: u64) -> Result<(), SinkError> {
        let oldest = self.oldest_file().await?;
        let end = oldest.as_ref().map_or(u64::MAX, |file| file.minutes.start + reach);
        let (noted, first_kept) =
            (self.accounted().await?, Expired::read(&self.sink).await?.before(FileKind::Records));
        let first_receipt = self.receipt_minute(0..u64::MAX, WalkOrder::OldestFirst).await?;
        let first_left = oldest.as_ref().map(|file| file.minutes.start).max(first_kept);
        let mut start = match (noted, first_receipt) {
            (Some(minute), _) => minute,
            // Files of its first minute may have gone before the shipper began.
            (None, Some(first)) => (first + 1).max(first_kept.unwrap_or(0)),
            (None, None) => self.note_gone(first_left.unwrap_or(0)..end, u64::MAX).await?,
        };
        let noted_from = self.accounted_from().await?;
        let earlier_start = noted_from.or(first_receipt.filter(|_| noted.is_none()));
        if let Some(earlier) = earlier_start.filter(|&earlier| from_minute < earlier) {
            start = start.max(self.note_gone(first_left.unwrap_or(earlier)..end, earlier).await?);
        }
        let lost = self.lost_within(start.max(from_minute)..end).await?;
        for &minute in &lost {
            self.note_lost(minute..minute + 1).await?;
        }
        if let Some(file) = &oldest {
            let stretch = self.traceless(start.max(from_minute)..file.minutes.start).await?;
            // A node's file names the commit before it. Nothing shows what came before one of `analyze`, so it may be
            // the first that an empty sink has got.
            let may_follow_others = start > 0
                && !is_nodes_commit(&file.name)
                && first_kept.is_none()
                && !self.delivered(folder_of(&file.path)).await?.contains(&file.path);
            if !stretch.is_empty() && (may_follow_others || lost.range(stretch.clone()).next().is_some()) {
                self.note_lost(stretch).await?;
            }
        }
        let accounted = start.max(oldest.map_or(0, |file| file.minutes.start));
        if noted != Some(accounted) {
            self.note_minute(ACCOUNTED, accounted).await?;
        }
        if noted_from.is_none_or(|earlier| from_minute < earlier) {
            self.note_minute(ACCOUNTED_FROM, from_minute).await?;
        }
        Ok(())
    }

    /// The earliest start for which [`ShipperCursor::gone_before`] and the marks of losses tell what has left the sink.
    pub async fn accounted_from(&self) -> Result<Option<u64>, SinkError> {
        self.minute(ACCOUNTED_FROM).await
    }

    /// For a cursor of release 0.9.0, whose start is about to move back from this minute.
    pub(super) async fn keep_accounted_from(&self, minute: u64) -> Result<(), SinkError> {
        match (self.accounted().await?, self.accounted_from().await?) {
            (Some(_), None) => self.note_minute(ACCOUNTED_FROM, minute).await,
            _ => Ok(()),
        }
    }

    /// Returns the first minute from which the sink's `oldest` minutes lack no file, or `latest` if that is earlier. If records
    /// from before then have left the sink, it notes so.
    async fn note_gone(&self, oldest: Range<u64>, latest: u64) -> Result<u64, SinkError> {
        let whole_from =
            self.lost_within(oldest.clone()).await?.last().map_or(oldest.start, |minute| minute + 1);
        let end = whole_from.min(latest);
        if end > self.gone_before().await?.unwrap_or(0)
            && removal_note(&self.sink, FileKind::Records, &(0..end)).await?.is_some()
        {
            self.note_minute(GONE_BEFORE, end).await?;
        }
        Ok(end)
    }

    /// The minute before which records had already left the sink when this shipper began, or its start moved back, if any had.
    pub async fn gone_before(&self) -> Result<Option<u64>, SinkError> {
        self.minute(GONE_BEFORE).await
    }

    pub(super) async fn accounted(&self) -> Result<Option<u64>, SinkError> {
        self.minute(ACCOUNTED).await
    }

    pub(super) async fn forget_accounted(&self) -> Result<(), SinkError> {
        self.delete_paths(&[GONE_BEFORE, ACCOUNTED, ACCOUNTED_FROM].map(|name| self.path(name))).await
    }

    async fn minute(&self, name: &str) -> Result<Option<u64>, SinkError> {
        Ok(self.sound_lines(&self.path(name)).await?.and_then(|minute| minute.parse().ok()))
    }

    async fn note_minute(&self, name: &str, minute: u64) -> Result<(), SinkError> {
        self.sink.put(&self.path(name), seal(minute.to_string().as_bytes()).into()).await
    }

    /// Those of `minutes` that lack a file without a receipt. They must not be accounted for yet.
    pub(super) async fn lost_within(&self, minutes: Range<u64>) -> Result<BTreeSet<u64>, SinkError> {
        Ok(find_losses_without_expiry(&self.sink, minutes, self).await?.minutes)
    }

    /// Those of the `minutes` that lie after the last receipt and before the first summary, so that nothing shows their files.
    async fn traceless(&self, minutes: Range<u64>) -> Result<Range<u64>, SinkError> {
        let last = self.receipt_minute(folder_range(RECORDS, &minutes), WalkOrder::NewestFirst).await?;
        let mut summaries = MinuteWalk::new(&self.sink, SUMMARIES, 0..minutes.end, WalkOrder::OldestFirst);
        let end = summaries.next_with_files().await?.unwrap_or(minutes.end);
        Ok(last.map_or(minutes.start, |minute| minutes.start.max(minute + 1))..end)
    }

    /// The first of these `minutes`, in this `order`, whose folder has receipts.
    async fn receipt_minute(&self, minutes: Range<u64>, order: WalkOrder) -> Result<Option<u64>, SinkError> {
        MinuteWalk::new(&self.sink, &self.path(RECORDS), minutes, order).next_with_files().await
    }

    async fn oldest_file(&self) -> Result<Option<RecordPath>, SinkError> {
        let usual = RecordWalk::new(&self.sink, 0..u64::MAX, WalkOrder::OldestFirst).next().await?;
        let end = usual.as_ref().map_or(u64::MAX, |file| file.minutes.start);
        let mut long = MinuteWalk::new(&self.sink, LONG_RECORDS, 0..end, WalkOrder::OldestFirst);
        let Some(minute) = long.next_with_files().await? else { return Ok(usual) };
        let paths = self.sink.list(&minute_folder(LONG_RECORDS, minute)).await?;
        Ok(paths.iter().find_map(|path| RecordPath::parse(path)).or(usual))
    }
}
