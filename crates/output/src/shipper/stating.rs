//! Keeps a table told of what it lacks, so that a search can say whether its answer is whole.
//!
//! No failure here stops the delivery. A statement that is not renewed grows old, which a search also notices.

use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use crosstap_sink::{Pace, Progress, ShipperCursor, SinkError, Stated};
use tokio::time::{sleep, timeout};

use super::backlog::Backlog;
use super::hangs::{HUNG_AFTER, within};
use crate::clickhouse::Inserter;
use crate::target::DeliveryFailure;
use crate::unshipped::SHIPPING_TIME;

const INTERVAL: Duration = Duration::from_secs(5);
/// A request to a dead mount keeps its thread, so the pauses after failures grow to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// A failure adds this share of the time for which all tries have failed to the next pause.
const SHARE_OF_FAILURE: u32 = 8;
/// A look at a large sink is interrupted after this long, so that the statement stays young.
const LOOK_TIME: Duration = Duration::from_secs(10);
/// The last statement of a pass that has succeeded stands until the next, so its look should get through.
const LAST_LOOK_TIME: Duration = Duration::from_secs(600);

pub struct Stater<'a> {
    pub table: &'a Inserter,
    pub cursor: &'a ShipperCursor,
    pub backlog: Backlog<'a>,
    /// The start of a single pass, which answers for all earlier files and no later one.
    pub single_pass: Option<SystemTime>,
    /// The receipts have just been withdrawn, so no earlier statement holds.
    pub has_gone_back: bool,
}

impl Stater<'_> {
    pub async fn accompany(
        mut self,
        delivery: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        if let Ok(Err(DeliveryFailure::Lasting(error))) = timeout(HUNG_AFTER, self.begin()).await {
            warn(&error);
            return delivery.await;
        }
        let outcome = tokio::select! {
            outcome = delivery => outcome,
            never = self.repeat() => match never {},
        };
        let due = self.single_pass.unwrap_or_else(|| SystemTime::now() - SHIPPING_TIME);
        let time = if outcome.is_ok() && self.single_pass.is_some() { LAST_LOOK_TIME } else { INTERVAL / 2 };
        if let Ok(Err(error)) = timeout(time + INTERVAL / 2, self.state(due, Pace::Finished, time)).await {
            warn(&error);
        }
        outcome
    }

    /// From now on the statement ages, so a shipper that is killed does not pass for finished.
    async fn begin(&mut self) -> Result<(), DeliveryFailure> {
        let as_of = self.table.server_time().await?;
        let progress = match self.table.stated().await? {
            Stated::Progress { progress, .. } if !self.has_gone_back && !self.table.is_empty().await? => {
                progress
            }
            _ => Progress { pace: Pace::Behind, ..Progress::default() },
        };
        self.backlog.resume(&progress);
        let witnesses = all_witnesses(self.cursor, self.table).await.map_err(DeliveryFailure::passing)?;
        self.table
            .state(as_of, &Progress { pace: progress.pace.max(Pace::OnTime), ..progress }, &witnesses)
            .await
    }

    async fn repeat(&mut self) -> Infallible {
        let mut failing_since = None;
        loop {
            match self.state(SystemTime::now() - SHIPPING_TIME, Pace::OnTime, LOOK_TIME).await {
                Ok(()) => failing_since = None,
                Err(error) if failing_since.is_none() => {
                    warn(&error);
                    failing_since = Some(Instant::now());
                }
                Err(_) => {}
            }
            let more = failing_since.map_or(Duration::ZERO, |since| since.elapsed() / SHARE_OF_FAILURE);
            sleep(LONGEST_PAUSE.min(INTERVAL + more)).await;
        }
    }

    /// The statement is dated before the look. So of several shares' statements, the latest has seen the most receipts.
    async fn state(&mut self, due: SystemTime, best: Pace, time: Duration) -> anyhow::Result<()> {
        let attempt = async {
            let as_of = self.table.server_time().await?;
            let look = self.backlog.look(due, Instant::now() + time);
            let progress = within(time + HUNG_AFTER, (self.cursor.sink(), ""), look)
                .await
                .map_err(DeliveryFailure::passing)?;
            let witnesses = all_witnesses(self.cursor, self.table).await.map_err(DeliveryFailure::passing)?;
            self.table.state(as_of, &Progress { pace: progress.pace.max(best), ..progress }, &witnesses).await
        };
        attempt.await.map_err(|(DeliveryFailure::Passing(error) | DeliveryFailure::Lasting(error))| error)
    }
}

/// Those of every share. This one's own stay among them when another has withdrawn the receipts.
pub async fn all_witnesses(cursor: &ShipperCursor, table: &Inserter) -> Result<String, SinkError> {
    let noted = within(HUNG_AFTER, (cursor.sink(), ""), cursor.witnesses()).await?;
    Ok(noted.unwrap_or_default().into_values().chain([table.own_witnesses()]).collect())
}

fn warn(error: &anyhow::Error) {
    tracing::warn!("searches of the table cannot tell whether it has every file: {error:#}");
}
