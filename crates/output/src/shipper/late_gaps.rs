//! Tells a target that cannot be searched of the gaps that were found after their records had left.

use std::convert::Infallible;
use std::time::Duration;

use crosstap_sink::{list_late_gaps, read_late_gap};
use tokio::time::sleep;

use super::steps::Steps;
use crate::target::Target;

const INTERVAL: Duration = Duration::from_secs(2);
/// A follower tries again after this time to read a damaged file.
const FAILED_INTERVAL: Duration = Duration::from_secs(60);

impl<T: Target> Steps<'_, T> {
    /// Sends the share's gaps that have no receipt.
    pub async fn tell_late_gaps(&self) -> anyhow::Result<()> {
        let (&Steps { shipper, target, sink, cursor, .. }, mut outcome) = (self, Ok(()));
        if T::HAS_BLOCKS {
            return outcome;
        }
        let list = async || list_late_gaps(sink, self.registration.from_minute..u64::MAX).await;
        let mut gaps = shipper.insist_on(sink, list).await?;
        if !gaps.is_empty() {
            let sent = shipper.insist_on(sink, async || cursor.sent_late_gaps().await).await?;
            gaps.retain(|(path, _)| shipper.options.share.owns(path) && !sent.contains(path));
        }
        for (path, _) in gaps {
            match shipper.insist_on(sink, async || read_late_gap(sink, &path).await).await? {
                Some(Ok(gap)) => {
                    shipper.insist(async || target.send_late_gap(&gap).await).await?;
                    shipper.check_claim(cursor).await?;
                    shipper.insist_on(sink, async || cursor.note_late_gap(&path).await).await?;
                }
                Some(Err(problem)) => outcome = Err(anyhow::anyhow!("{problem}")),
                None => {}
            }
        }
        outcome
    }

    /// No failure here stops the delivery of records.
    pub async fn follow_late_gaps(&self) -> Infallible {
        loop {
            sleep(INTERVAL).await;
            if let Err(error) = self.tell_late_gaps().await {
                tracing::error!("{error:#}");
                self.shipper.metrics.failures.inc();
                sleep(FAILED_INTERVAL).await;
            }
        }
    }
}
