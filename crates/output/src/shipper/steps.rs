//! The steps of a delivery, each of which waits for the sink or the target.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::sync::Mutex;
use std::time::Duration;

use crosstap_export::RecordFile;
use crosstap_export::layout::{DAY_MINUTES, RecordPath, minute_of};
use crosstap_sink::{Receipt, Registration, ShipperCursor, Sink, SinkError, off_thread};

use super::backlog::Sightings;
use super::claim::Displaced;
use super::hangs::{HUNG_AFTER, within};
use super::parts::{BatchNotes, Parts};
use super::sweep::Sweep;
use super::{Shipper, batches};
use crate::lock;
use crate::target::{DeliveryFailure, Packer, Target};

/// The least time for reading a record file from a directory.
const READ_TIME: Duration = Duration::from_secs(60);

/// How a step ended. A [`SinkError`] in it concerns only that file or folder.
pub enum Outcome {
    Swept(Sweep, Vec<String>),
    Listed(String, Result<Vec<String>, SinkError>),
    Read(String, Result<Box<RecordFile>, SinkError>),
    /// The file is another server's, so its receipt names no block.
    Passed(Receipt),
    /// It comes with what [`Target::confirm`] takes.
    Sent(String, Result<(Receipt, u64), SinkError>),
    Confirmed(Receipt),
    Refused(String),
    Noted(Vec<String>),
    Tidied,
}

/// A shipper's work on one pinned sink.
pub struct Steps<'a, T> {
    pub shipper: &'a Shipper,
    pub target: &'a T,
    pub sink: &'a Sink,
    pub cursor: &'a ShipperCursor,
    pub registration: Registration,
    /// How a table knows the sink.
    pub sink_id: u64,
    pub sightings: Sightings,
    /// The days in which it has written receipts, until somebody takes them.
    pub written: Mutex<BTreeSet<u64>>,
    /// Those of the files that are sent, and wait for their receipts.
    pub unreceipted: Mutex<HashMap<String, Parts>>,
}

impl<T: Target> Steps<'_, T> {
    pub async fn sweep(&self, mut sweep: Sweep) -> anyhow::Result<Outcome> {
        let advance = async || {
            self.await_sink().await.map_err(DeliveryFailure::Lasting)?;
            let now_minute = minute_of(crosstap_host::clock::wall_time().as_capture());
            sweep.advance(self.sink, now_minute).await.map_err(DeliveryFailure::passing)
        };
        let folders = self.shipper.insist(advance).await?;
        Ok(Outcome::Swept(sweep, folders))
    }

    /// Finds the share's files without a receipt. It reads those each time, since another share may have withdrawn them.
    pub async fn list(&self, folder: String, more_time: Duration) -> anyhow::Result<Outcome> {
        let listing = async {
            let mut paths = self.sink.entries(&folder).await?.files;
            let is_covered =
                |path: &str| RecordPath::parse(path).is_some_and(|file| self.registration.covers(&file));
            paths.retain(|path| is_covered(path));
            if !paths.is_empty() {
                let delivered = self.cursor.delivered(&folder).await?;
                paths.retain(|path| !delivered.contains(path));
            }
            if let Some(file) = paths.first().and_then(|path| RecordPath::parse(path)) {
                self.sightings.add(&file);
            }
            paths.retain(|path| self.shipper.options.share.owns(path));
            Ok(paths)
        };
        let listed = self.try_once(&folder, HUNG_AFTER + more_time, listing).await?;
        Ok(Outcome::Listed(folder, listed))
    }

    pub async fn read(&self, path: String, more_time: Duration) -> anyhow::Result<Outcome> {
        if !self.shipper.destination.place().holds(&path) {
            return Ok(Outcome::Passed(Receipt { blocks: Some(Vec::new()), ..Receipt::plain(&path) }));
        }
        let file = self.try_once(&path, READ_TIME + more_time, self.sink.record_file(&path)).await?;
        Ok(Outcome::Read(path, file.map(Box::new)))
    }

    /// Packs one batch while the one before is sent.
    pub async fn send(&self, path: String, file: Box<RecordFile>) -> anyhow::Result<Outcome> {
        let Steps { shipper, target, sink_id, .. } = *self;
        // A table's rows stay as the file has them, since its readers join the gaps.
        let late = match RecordPath::parse(&path).filter(|_| !T::HAS_BLOCKS) {
            Some(file) => {
                let read = async || crosstap_sink::read_late_gaps(self.sink, file.minutes.clone()).await;
                shipper.insist_on(self.sink, read).await?.0
            }
            None => Default::default(),
        };
        let began = shipper.insist(async || target.begin_file().await).await?;
        let (sender, mut packed) = tokio::sync::mpsc::channel(1);
        let (own_path, selection) = (path.clone(), shipper.options.selection.clone());
        let packing = off_thread(move || {
            let emit = |batch, records| match sender.blocking_send((batch, records)) {
                Ok(()) => ControlFlow::Continue(()),
                Err(_) => ControlFlow::Break(()),
            };
            anyhow::Ok(batches::pack::<T::Packer>((sink_id, &own_path), &file, (&selection, &late), emit))
        });
        let (mut blocks, mut parts) =
            (Vec::new(), target.repeat_budget().map(|budget| Parts::new(budget, &path)));
        let sending = async {
            while let Some((mut batch, records)) = packed.recv().await {
                if let Some(parts) = &mut parts
                    && !parts.admit(self, records, records == T::Packer::MOST_RECORDS).await?
                {
                    continue;
                }
                blocks.extend(shipper.insist(async || target.send(&mut batch).await).await?);
                shipper.metrics.records.inc_by(records as u64);
            }
            target.make_durable().await
        };
        let (decoded, ()) = futures::try_join!(packing, sending)?;
        match parts {
            Some(parts) if decoded.is_ok() => _ = lock(&self.unreceipted).insert(path.clone(), parts),
            Some(mut parts) => parts.note(self).await?,
            None => {}
        }
        let receipt = Receipt { blocks: T::HAS_BLOCKS.then_some(blocks), ..Receipt::plain(&path) };
        let decoded = decoded.map(|()| (receipt, began)).map_err(|cause| self.sink.unreadable(&path, cause));
        Ok(Outcome::Sent(path, decoded))
    }

    pub async fn confirm(&self, (receipt, began): (Receipt, u64)) -> anyhow::Result<Outcome> {
        let Err(error) = self.target.confirm(began).await else { return Ok(Outcome::Confirmed(receipt)) };
        tracing::warn!("{error:#}. {} is sent again", receipt.file);
        self.shipper.metrics.failures.inc();
        Ok(Outcome::Refused(receipt.file))
    }

    /// Gives receipts to files of one folder.
    pub async fn note(&self, receipts: Vec<Receipt>) -> anyhow::Result<Outcome> {
        let share = self.shipper.options.share.to_string();
        self.shipper.check_claim(self.cursor).await?;
        self.shipper
            .insist_on(self.sink, async || self.cursor.note_delivered(&share, &receipts).await)
            .await?;
        lock(&self.written)
            .extend(RecordPath::parse(&receipts[0].file).map(|file| file.minutes.start / DAY_MINUTES));
        if let Err(error) = self.shipper.check_claim(self.cursor).await {
            if error.is::<Displaced>() {
                let id = self.shipper.claimed().clone();
                self.shipper
                    .insist_on(self.sink, async || self.cursor.leave_to_other_target(&id).await)
                    .await?;
            }
            return Err(error);
        }
        let ended = Vec::from_iter(
            receipts.iter().filter_map(|receipt| lock(&self.unreceipted).remove(&receipt.file)),
        );
        futures::future::try_join_all(ended.into_iter().map(|parts| parts.end(self))).await?;
        Ok(Outcome::Noted(receipts.into_iter().map(|receipt| receipt.file).collect()))
    }

    pub async fn tidy(&self) -> anyhow::Result<Outcome> {
        if let Err(error) = self.try_once("", READ_TIME, self.cursor.forget_expired_days()).await? {
            tracing::warn!("{error}. Old receipts stay for now");
        }
        Ok(Outcome::Tidied)
    }

    /// A failure is returned only once the sink answers, so that an outage does not make every file look bad.
    async fn try_once<A>(
        &self,
        path: &str,
        limit: Duration,
        request: impl Future<Output = Result<A, SinkError>>,
    ) -> anyhow::Result<Result<A, SinkError>> {
        let answer = within(limit, (self.sink, path), request).await;
        if answer.is_err() {
            self.await_sink().await?;
        }
        Ok(answer)
    }

    /// Names all that decides which records a file's batches have. The pseudonyms cannot change.
    fn cut(&self) -> u64 {
        let crate::Selection { filter, sample, .. } = &*self.shipper.options.selection;
        siphasher::sip::SipHasher::new()
            .hash(format!("{filter:?} {sample} {}", T::Packer::MOST_RECORDS).as_bytes())
    }

    async fn await_sink(&self) -> anyhow::Result<()> {
        self.shipper.insist_on(self.sink, async || self.sink.top().await.map(drop)).await
    }
}

impl<T: Target> BatchNotes for Steps<'_, T> {
    async fn read_note(&self, path: &str) -> anyhow::Result<u64> {
        self.shipper
            .insist_on(self.sink, async || self.cursor.confirmed_batches(path, self.cut()).await)
            .await
    }

    async fn write_note(&self, path: &str, batches: u64) -> anyhow::Result<()> {
        self.shipper
            .insist_on(self.sink, async || self.cursor.note_batches(path, self.cut(), batches).await)
            .await
    }

    async fn delete_note(&self, path: &str) -> anyhow::Result<()> {
        self.shipper.insist_on(self.sink, async || self.cursor.forget_batches(path).await).await
    }
}
