//! Reports the files that left the sink before they were delivered.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::bail;
use crosstap_report::spans_text;
use crosstap_sink::{Registration, ShipperCursor};
use tokio::time::sleep;

use super::Shipper;
use super::hangs::within;

/// How often a follower seeks lost files in the whole sink, and for how long it may.
const AUDIT_INTERVAL: Duration = Duration::from_secs(3600);

impl Shipper {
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
