//! Keeps a cursor true to what its target has: receipts go if a table has gone back, and lost files are marked.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::bail;
use crosstap_export::layout::{minute_of, minute_start};
use crosstap_report::spans_text;
use crosstap_sink::{Expired, FileKind, RecordWalk, Registration, ShipperCursor, WalkOrder};
use tokio::time::{Instant, sleep};

use super::Shipper;
use super::hangs::within;
use super::stating::all_witnesses;
use crate::clickhouse::Inserter;
use crate::target::GoneBack;

/// How soon a share that has nothing to deliver notices a restore.
const WATCH_INTERVAL: Duration = Duration::from_secs(5);
/// For so long a table that has gone back must show no sign of more parts to come.
const SETTLING: Duration = Duration::from_secs(30);
/// How often a follower seeks lost files in the whole sink, and for how long it may.
const AUDIT_INTERVAL: Duration = Duration::from_secs(3600);

impl Shipper {
    /// Leaves only receipts for records that this very table has. Returns whether it had gone back.
    pub(super) async fn take_stock(&self, cursor: &ShipperCursor, table: &Inserter) -> anyhow::Result<bool> {
        let sink = cursor.sink();
        let is_empty = self.insist(async || table.is_empty().await).await?;
        let id = self.insist(async || table.table_id().await).await?;
        self.claim(cursor, &id, is_empty).await?;
        if let Some(by_share) = self.insist_on(sink, async || cursor.witnesses().await).await? {
            let all = String::from_iter(by_share.values().map(String::as_str));
            if !self.insist(async || table.has_gone_back(&all).await).await? {
                table.resume(by_share.get(&self.options.share.to_string()).map_or("", String::as_str));
                return Ok(false);
            }
            tracing::warn!("{GoneBack}. Every file is delivered again");
            self.note_expired(cursor, table).await?;
        }
        self.insist_on(sink, async || cursor.withdraw_receipts().await).await?;
        table.resume("");
        Ok(true)
    }

    /// Marks as lost what the sink has deleted since the time to which the table has gone back.
    async fn note_expired(&self, cursor: &ShipperCursor, table: &Inserter) -> anyhow::Result<()> {
        let sink = cursor.sink();
        let expired =
            self.insist_on(sink, async || Expired::read(sink).await).await?.before(FileKind::Records);
        // Later rows than those of the oldest file may have been inserted since the restore.
        let oldest = async || {
            RecordWalk::new(sink, expired.unwrap_or(0)..u64::MAX, WalkOrder::OldestFirst).next().await
        };
        let oldest = self.insist_on(sink, oldest).await?.map(|file| file.minutes);
        // An operator who deletes old files leaves no mark.
        let Some(first_kept) = expired.or(oldest.as_ref().map(|minutes| minutes.start)) else {
            return Ok(());
        };
        let end = minute_start(oldest.map_or(u64::MAX, |minutes| minutes.end));
        let newest = self.insist(async || table.newest_before(end).await).await?;
        match newest.map(minute_of).filter(|&minute| minute < first_kept) {
            Some(minute) => self.insist_on(sink, async || cursor.note_lost(minute..first_kept).await).await,
            None => Ok(()),
        }
    }

    /// Ends when the table has its rows again, or has settled without them. Parts that are attached pass no deduplication, so
    /// whatever is delivered before them would be there twice.
    pub(super) async fn await_restore(&self, cursor: &ShipperCursor, table: &Inserter) {
        tracing::warn!("{GoneBack}. Nothing is delivered while it changes or has detached parts");
        let (mut rows, mut changed_at) = (None, Instant::now());
        while changed_at.elapsed() < SETTLING && !self.is_stopping() {
            if let Ok(witnesses) = all_witnesses(cursor, table).await
                && let Ok(false) = table.has_gone_back(&witnesses).await
            {
                return;
            }
            let (count, is_filling) = (table.rows().await.ok(), table.expects_parts().await);
            if is_filling || count != rows {
                (rows, changed_at) = (count, Instant::now());
            }
            sleep(WATCH_INTERVAL / 5).await;
        }
    }

    /// Ends when the table has gone back. A look that fails is left to the next, and the delivery has its own.
    pub(super) async fn watch(&self, cursor: &ShipperCursor, table: &Inserter) -> GoneBack {
        loop {
            sleep(WATCH_INTERVAL).await;
            if let Ok(witnesses) = all_witnesses(cursor, table).await
                && let Ok(true) = table.has_gone_back(&witnesses).await
            {
                return GoneBack;
            }
        }
    }

    /// Fails if the target lacks records that the sink no longer has.
    pub(super) async fn check_losses(
        &self,
        cursor: &ShipperCursor,
        registration: &Registration,
    ) -> anyhow::Result<()> {
        let sink = cursor.sink();
        let audit = cursor.seek_losses(registration.from_minute..u64::MAX);
        if let Err(error) = within(AUDIT_INTERVAL, (sink, ""), audit).await {
            self.insist_on(sink, async || sink.top().await).await?;
            return Err(error.into());
        }
        if let Some(minutes) = spans_text(&self.insist_on(sink, async || cursor.lost().await).await?) {
            bail!(
                "the target may lack records of {minutes}, which left the sink before it had them. Put the files back. \
                 To accept the loss once `crosstap records` no longer misses them, delete {}",
                cursor.losses_location()
            );
        }
        Ok(())
    }

    pub(super) async fn log_losses(&self, cursor: &ShipperCursor, registration: &Registration) -> Infallible {
        loop {
            if let Err(error) = self.check_losses(cursor, registration).await {
                tracing::error!("{error:#}");
            }
            sleep(AUDIT_INTERVAL).await;
        }
    }
}
