//! Tells a target that cannot be searched of the gaps that were found after their records had left.

use std::collections::HashSet;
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
    /// Sends the share's gaps that are not among the paths that it has `told`.
    pub async fn tell_late_gaps(&self, told: &mut HashSet<String>) -> anyhow::Result<()> {
        let (&Steps { shipper, target, sink, .. }, mut outcome) = (self, Ok(()));
        if T::HAS_BLOCKS {
            return outcome;
        }
        let list = async || list_late_gaps(sink, self.registration.from_minute..u64::MAX).await;
        for (path, _) in shipper.insist_on(sink, list).await? {
            if !shipper.options.share.owns(&path) || told.contains(&path) {
                continue;
            }
            match shipper.insist_on(sink, async || read_late_gap(sink, &path).await).await? {
                Some(Ok(gap)) => {
                    shipper.insist(async || target.send_late_gap(&gap).await).await?;
                    told.insert(path);
                }
                Some(Err(problem)) => outcome = Err(anyhow::anyhow!("{problem}")),
                None => {}
            }
        }
        outcome
    }

    /// No failure here stops the delivery of records.
    pub async fn follow_late_gaps(&self) -> Infallible {
        let mut told = HashSet::new();
        loop {
            sleep(INTERVAL).await;
            if let Err(error) = self.tell_late_gaps(&mut told).await {
                tracing::error!("{error:#}");
                self.shipper.metrics.failures.inc();
                sleep(FAILED_INTERVAL).await;
            }
        }
    }
}
