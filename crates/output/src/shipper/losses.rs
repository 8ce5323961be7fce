//! Reports the files that left the sink before they were delivered.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::bail;
use crosstap_export::layout::DAY_MINUTES;
use crosstap_report::spans_text;
use crosstap_sink::{Registration, ShipperCursor};
use tokio::time::sleep;

use super::Shipper;
use super::hangs::within;

/// How often a follower seeks lost files in the whole sink, and for how long it may.
const AUDIT_INTERVAL: Duration = Duration::from_secs(3600);
/// A delivery waits no longer for the look at the sink's oldest hour.
const FIRST_LOOK_TIME: Duration = Duration::from_secs(20);

impl Shipper {
    /// Comes before a delivery, since a receipt for the oldest file would vouch for what has gone before that. A failure is left
    /// to [`Shipper::check_losses`].
    pub(super) async fn look_at_oldest(&self, cursor: &ShipperCursor, registration: &Registration) {
        _ = tokio::time::timeout(FIRST_LOOK_TIME, cursor.account_for_oldest(registration.from_minute, 60))
            .await;
    }

    /// Fails if the target lacks records that the sink no longer has.
    pub(super) async fn check_losses(
        &self,
        cursor: &ShipperCursor,
        registration: &Registration,
    ) -> anyhow::Result<()> {
        let sink = cursor.sink();
        let audit = async {
            // A store's rule by age takes a day's files in no particular order.
            cursor.account_for_oldest(registration.from_minute, DAY_MINUTES).await?;
            cursor.seek_losses(registration.from_minute..u64::MAX).await
        };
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
