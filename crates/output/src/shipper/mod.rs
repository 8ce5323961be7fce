//! The delivery loop, which serves every target.
//!
//! A file gets its receipt only once the target has confirmed all its batches. So after a crash some batches are sent
//! again, and none is lost.

mod batches;
mod finder;
mod metrics;
mod registering;
mod share;
mod unreadable;

use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use crosstap_export::layout::{is_name, minute_of};
use crosstap_sink::{Registration, ShipperCursor, Sink, SinkError, Standing, off_thread};
use crosstap_timing::CaptureTime;
use finder::Finder;
use futures::{StreamExt, stream};
pub use metrics::ShipperMetrics;
pub use share::Share;
use tokio::time::{Instant, sleep, sleep_until};
use unreadable::Unreadable;

use crate::clickhouse::{Inserter, TableNeeds};
use crate::kafka::Kafka;
use crate::lines::StandardOutput;
use crate::target::{DeliveryFailure, Target};
use crate::{Destination, Pseudonyms};

/// How often the newest folders are listed.
const ROUND: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// For how long a shipper that does not follow the sink repeats a failed request.
const PATIENCE: Duration = Duration::from_secs(30);
const TIDY_INTERVAL: Duration = Duration::from_secs(6 * 3600);

pub struct Options {
    /// Names the cursor.
    pub name: String,
    pub share: Share,
    /// Files that end before this time are left out. It can only move a registered shipper's start back.
    pub from: Option<CaptureTime>,
    /// Whether to wait for more files, once those that are there have been delivered.
    pub follows: bool,
    pub files_at_once: usize,
    pub pseudonyms: Option<Arc<Pseudonyms>>,
    /// The retention to give a table in ClickHouse.
    pub keep: Option<Duration>,
}

pub struct Shipper {
    sink: Sink,
    cursor: ShipperCursor,
    options: Options,
    metrics: ShipperMetrics,
    is_stopping: AtomicBool,
}

impl Shipper {
    pub fn new(sink: Sink, options: Options) -> anyhow::Result<Shipper> {
        ensure!(
            is_name(&options.name) && options.name.starts_with(|first: char| first.is_ascii_alphanumeric()),
            "a shipper's name begins with a letter or digit, and may also have -, _ and ."
        );
        options.pseudonyms.iter().try_for_each(|pseudonyms| pseudonyms.check_hiding())?;
        let cursor = ShipperCursor::new(&sink, &options.name);
        Ok(Shipper {
            sink,
            cursor,
            options,
            metrics: ShipperMetrics::default(),
            is_stopping: AtomicBool::new(false),
        })
    }

    pub fn metrics(&self) -> ShipperMetrics {
        self.metrics.clone()
    }

    /// Lets [`Shipper::run`] return once the files that it has begun are delivered.
    pub fn stop(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    /// Delivers the sink's files to `destination`. The shipper registers only once the target has answered, so that a
    /// mistyped address holds up no retention.
    pub async fn run(&self, destination: &Destination) -> anyhow::Result<()> {
        let standing =
            self.insist(async || self.cursor.standing().await.map_err(DeliveryFailure::passing)).await?;
        let registration = self.registration(&standing, destination)?;
        match destination {
            Destination::ClickHouse(table) => {
                let needs = TableNeeds {
                    addresses: registration.addresses.clone(),
                    is_registered: matches!(standing, Standing::Registered(_)),
                    keep: self.options.keep,
                };
                let target = self.insist(async || Inserter::connect(table, &needs).await).await?;
                self.ship(&target, registration).await
            }
            Destination::Kafka(topic) => {
                self.ship(&self.insist(async || Kafka::connect(topic).await).await?, registration).await
            }
            Destination::StandardOutput => self.ship(&StandardOutput, registration).await,
        }
    }

    async fn ship(&self, target: &impl Target, registration: Registration) -> anyhow::Result<()> {
        let registration = self.register(&registration).await?;
        tracing::info!(
            "shipping. Retention spares what is not yet delivered, until you delete {}",
            self.cursor.location()
        );
        tokio::select! {
            outcome = self.follow(target, registration.clone()) => outcome,
            Err(error) = self.stay_registered(registration) => Err(error),
        }
    }

    async fn follow(&self, target: &impl Target, registration: Registration) -> anyhow::Result<()> {
        let mut finder = Finder::new(&self.sink, &self.cursor, registration, self.options.share);
        let mut unreadable = Unreadable::default();
        let (mut next_round, mut next_tidying) = (Instant::now() + ROUND, Instant::now());
        while !self.is_stopping() && (self.options.follows || !finder.has_swept_all()) {
            // The first sweep hurries on between the rounds, since it may have a backlog to find.
            if finder.has_swept_all() {
                sleep_until(next_round).await;
            }
            let mut now_minute = None;
            if self.options.follows && Instant::now() >= next_round {
                now_minute = Some(minute_of(crosstap_host::clock::wall_time().as_capture()));
                next_round = Instant::now() + ROUND;
            }
            let mut paths =
                self.insist(async || finder.find(now_minute).await.map_err(DeliveryFailure::passing)).await?;
            unreadable.schedule(&mut paths, Instant::now());
            self.deliver_all(target, paths, &mut unreadable).await?;
            if finder.has_swept_all() && Instant::now() >= next_tidying {
                next_tidying = Instant::now() + TIDY_INTERVAL;
                finder.forget();
                self.insist(async || {
                    self.cursor.forget_expired_days().await.map_err(DeliveryFailure::passing)
                })
                .await?;
            }
        }
        tracing::info!(
            "delivered {} records in {} files",
            self.metrics.records.get(),
            self.metrics.files.get()
        );
        ensure!(
            self.options.follows || !self.is_stopping(),
            "it was stopped, so files may be left for the next run"
        );
        ensure!(self.options.follows || unreadable.count() == 0, "the files named above were not delivered");
        Ok(())
    }

    async fn deliver_all(
        &self,
        target: &impl Target,
        paths: Vec<String>,
        unreadable: &mut Unreadable,
    ) -> anyhow::Result<()> {
        self.metrics.waiting_files.set(paths.len() as i64);
        let (at_once, share) = (self.options.files_at_once, self.options.share.to_string());
        let deliveries = stream::iter(paths.into_iter().take_while(|_| !self.is_stopping()))
            .map(|path| async move { (self.deliver(target, &path).await, path) });
        let mut finished = pin!(deliveries.buffer_unordered(at_once).ready_chunks(at_once));
        while let Some(outcomes) = finished.next().await {
            self.metrics.waiting_files.dec_by(outcomes.len() as i64);
            let mut delivered = Vec::new();
            for (outcome, path) in outcomes {
                match outcome? {
                    Ok(()) => {
                        unreadable.forget(&path);
                        delivered.push(path);
                    }
                    Err(error) if error.is_not_found() && self.options.follows => {
                        tracing::warn!("{error}. It was removed before it was delivered");
                        unreadable.forget(&path);
                    }
                    Err(error) => {
                        tracing::error!("{error}. Other files go first");
                        unreadable.note(path, Instant::now());
                    }
                }
            }
            self.insist(async || {
                self.cursor.note_delivered(&share, &delivered).await.map_err(DeliveryFailure::passing)
            })
            .await?;
            self.metrics.files.inc_by(delivered.len() as u64);
            self.metrics.unreadable_files.set(unreadable.count() as i64);
        }
        Ok(())
    }

    /// Packs one batch while the one before is sent. The inner error concerns only this file.
    async fn deliver<T: Target>(&self, target: &T, path: &str) -> anyhow::Result<Result<(), SinkError>> {
        let file = match self.sink.record_file(path).await {
            Ok(file) => file,
            Err(error) => return Ok(Err(error)),
        };
        let (sender, mut packed) = tokio::sync::mpsc::channel(1);
        let (own_path, pseudonyms) = (path.to_owned(), self.options.pseudonyms.clone());
        let packing = off_thread(move || {
            let emit = |batch, records| match sender.blocking_send((batch, records)) {
                Ok(()) => ControlFlow::Continue(()),
                Err(_) => ControlFlow::Break(()),
            };
            anyhow::Ok(batches::pack::<T::Packer>(&own_path, &file, pseudonyms.as_deref(), emit))
        });
        let sending = async {
            while let Some((batch, records)) = packed.recv().await {
                self.insist(async || target.send(&batch).await).await?;
                self.metrics.records.inc_by(records as u64);
            }
            Ok(())
        };
        let (decoded, ()) = futures::try_join!(packing, sending)?;
        Ok(decoded.map_err(|cause| self.sink.unreadable(path, cause)))
    }

    /// Repeats a request after ever longer pauses, until it succeeds or fails for good.
    async fn insist<T>(
        &self,
        mut request: impl AsyncFnMut() -> Result<T, DeliveryFailure>,
    ) -> anyhow::Result<T> {
        let (start, mut pause) = (Instant::now(), FIRST_PAUSE);
        loop {
            match request().await {
                Ok(answer) => return Ok(answer),
                Err(DeliveryFailure::Passing(error))
                    if self.options.follows || start.elapsed() < PATIENCE =>
                {
                    tracing::warn!("{error:#}. Trying again in {pause:?}");
                    self.metrics.failures.inc();
                }
                Err(DeliveryFailure::Passing(error) | DeliveryFailure::Lasting(error)) => return Err(error),
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }
}
