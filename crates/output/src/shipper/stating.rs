//! Keeps a table told of what it lacks, so that a search can say whether its answer is whole.
//!
//! No failure here stops the delivery. A statement that is not renewed grows old, which a search also notices.

use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use crosstap_export::layout::minute_start;
use crosstap_sink::{Pace, Progress, ShipperCursor, list_late_gaps, read_late_gap};
use crosstap_timing::CaptureTime;
use tokio::time::{sleep, timeout};

use super::backlog::Backlog;
use super::hangs::{HUNG_AFTER, Pauses, within};
use super::stock::Stock;
use crate::clickhouse::{Inserter, ServerTime, Statement};
use crate::target::DeliveryFailure;
use crate::unshipped::SHIPPING_TIME;

/// A shipper that stops has so long for its last look, and as long again to state what it saw.
const PARTING_TIME: Duration = Duration::from_millis(2500);
/// A look at a large sink is interrupted after this long, so that the statement stays young.
const LOOK_TIME: Duration = Duration::from_secs(10);
/// The last statement of a pass that has succeeded stands until the next, so its look should get through.
const LAST_LOOK_TIME: Duration = Duration::from_secs(600);

pub struct Stater<'a> {
    pub table: &'a Inserter,
    pub cursor: &'a ShipperCursor,
    pub stock: &'a Stock<'a>,
    pub from_minute: u64,
    pub backlog: Backlog<'a>,
    /// The start of a single pass, which answers for all earlier files and no later one.
    pub single_pass: Option<SystemTime>,
    /// Receipts have just been withdrawn, so an earlier statement's progress does not hold.
    pub is_refilling: bool,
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
        let time = if outcome.is_ok() && self.single_pass.is_some() { LAST_LOOK_TIME } else { PARTING_TIME };
        if let Ok(Err(failure)) = timeout(time + PARTING_TIME, self.state(due, Pace::Finished, time)).await {
            warn(failure.cause());
        }
        outcome
    }

    /// From now on the statement ages, so a shipper that is killed does not pass for finished. Until its first look, it is
    /// behind.
    async fn begin(&mut self) -> Result<(), DeliveryFailure> {
        let as_of = self.table.server_time().await?;
        let days = within(HUNG_AFTER, (self.cursor.sink(), ""), self.cursor.receipt_days()).await;
        let has_receipts = !days.map_err(DeliveryFailure::passing)?.is_empty();
        let mut progress = Progress { pace: Pace::Behind, ..Progress::default() };
        if let Some(earlier) = self.table.stated(&self.stock.sink_id).await?
            && earlier.shipper == self.cursor.name()
            && has_receipts
        {
            // That progress says nothing of the files which its run left out.
            if !self.is_refilling && earlier.from_minute <= self.from_minute {
                progress = earlier.progress.clone();
            }
            self.stock.resume(earlier);
        }
        self.backlog.resume(&progress);
        self.write(as_of, progress, Pace::Behind).await
    }

    async fn repeat(&mut self) -> Infallible {
        let mut pauses = Pauses::default();
        loop {
            let outcome = self.state(SystemTime::now() - SHIPPING_TIME, Pace::OnTime, LOOK_TIME).await;
            outcome.as_ref().err().filter(|_| !pauses.is_failing()).inspect(|failure| warn(failure.cause()));
            match pauses.after(outcome.is_ok()) {
                pause if outcome.is_ok() => _ = timeout(2 * pause, self.stock.compared.notified()).await,
                pause => sleep(pause).await,
            }
        }
    }

    /// The statement is dated before the look. So of several shares' statements, the latest has seen the most receipts.
    async fn state(&mut self, due: SystemTime, best: Pace, time: Duration) -> Result<(), DeliveryFailure> {
        let as_of = self.table.server_time().await?;
        let look = self.backlog.look(due, Instant::now() + time);
        let progress = within(time + HUNG_AFTER, (self.cursor.sink(), ""), look).await;
        let mut progress = progress.map_err(DeliveryFailure::passing)?;
        self.put_late_gaps(as_of, &mut progress).await?;
        self.write(as_of, progress, best).await
    }

    /// Gives the table the sink's late gaps that it lacks. The minutes of a damaged one count as undelivered.
    async fn put_late_gaps(&self, as_of: ServerTime, progress: &mut Progress) -> Result<(), DeliveryFailure> {
        let (sink, sink_id) = (self.cursor.sink(), &self.stock.sink_id);
        let listed = within(HUNG_AFTER, (sink, ""), list_late_gaps(sink, 0..u64::MAX)).await;
        let mut held = listed.map_err(DeliveryFailure::passing)?;
        for (path, minutes) in self.table.lacking_late_gaps(sink_id, held.clone()).await? {
            let gap = within(HUNG_AFTER, (sink, &path), read_late_gap(sink, &path)).await;
            match gap.map_err(DeliveryFailure::passing)? {
                Some(Ok(gap)) => self.table.put_late_gap((sink_id, &path), as_of, &gap).await?,
                Some(Err(_)) | None => {
                    progress.late_records.insert(minute_start(minutes.start)..minute_start(minutes.end));
                    held.retain(|(other, _)| *other != path);
                }
            }
        }
        // Retention spares the others.
        let note = async {
            let sent =
                if held.is_empty() { Default::default() } else { self.cursor.sent_late_gaps().await? };
            for (path, _) in held.iter().filter(|(path, _)| !sent.contains(path)) {
                self.cursor.note_late_gap(path).await?;
            }
            Ok(())
        };
        within(HUNG_AFTER, (sink, ""), note).await.map_err(DeliveryFailure::passing)
    }

    async fn write(
        &self,
        as_of: ServerTime,
        mut progress: Progress,
        best: Pace,
    ) -> Result<(), DeliveryFailure> {
        // In this order, since they are written in the other.
        let start = async { Ok((self.cursor.accounted_from().await?, self.cursor.gone_before().await?)) };
        let (accounted_from, gone_before) =
            within(HUNG_AFTER, (self.cursor.sink(), ""), start).await.map_err(DeliveryFailure::passing)?;
        let from_minute = self.from_minute.max(accounted_from.unwrap_or(0));
        let lists = self.stock.lists();
        if lists.is_none() {
            (progress.pace, progress.open_from) = (Pace::Behind, CaptureTime::ZERO);
        }
        let statement = Statement {
            shipper: self.cursor.name().into(),
            sink: self.cursor.sink().address().into(),
            progress: Progress { pace: progress.pace.max(best), ..progress },
            gone_before: gone_before.filter(|&minute| minute > from_minute),
            from_minute,
            expired_before: self.stock.expired_before(),
            is_unchecked: accounted_from.is_none()
                || self.backlog.is_unchecked()
                || !self.stock.has_compared(),
            table: self.table.unique_id(),
            strays: self.stock.strays(),
            lists: lists.unwrap_or_default(),
        };
        self.table.state(&self.stock.sink_id, as_of, &statement).await
    }
}

fn warn(error: &anyhow::Error) {
    tracing::warn!("searches of the table cannot tell whether it has every file: {error:#}");
}
