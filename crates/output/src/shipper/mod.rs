//! A shipper's life, which is the same for every target: it connects, registers and delivers.
//!
//! A file gets its receipt only once the target has confirmed all its batches. So after a crash some batches are sent
//! again, and none is lost.

mod adoption;
mod agenda;
mod amendment;
mod backlog;
mod batches;
mod claim;
mod delivery;
mod hangs;
mod late_gaps;
mod losses;
mod metrics;
mod parts;
mod registering;
mod requests;
mod share;
mod stating;
mod steps;
mod stock;
mod sweep;
mod team;
#[cfg(test)]
mod tests;

use std::num::NonZero;
use std::sync::Arc;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{bail, ensure};
use backlog::Backlog;
pub use claim::Displaced;
use crosstap_export::layout::is_name;
use crosstap_sink::{Registration, ShipperCursor, Sink, Standing, unfinished_analysis};
use crosstap_timing::CaptureTime;
use delivery::Delivery;
use metrics::ShipperMetrics;
use requests::Replaced;
pub use share::Share;
use stating::Stater;
use steps::Steps;
pub use stock::Cure;
use stock::Stock;
pub use team::Team;

use crate::clickhouse::{Inserter, TtlRules};
use crate::ipfix::{Exporter, Ipfix};
use crate::kafka::Kafka;
use crate::lines::StandardOutput;
use crate::target::{Needs, Target};
use crate::{Destination, Selection};

/// A shipper that stops or fails has so long to compare its last blocks.
const LAST_ROUND_TIME: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Options {
    /// Names the cursor, in place of [`Destination::shipper_name`].
    pub name: Option<String>,
    pub share: Share,
    /// Files that end before this time are left out. It can only move a registered shipper's start back.
    pub from: Option<CaptureTime>,
    /// Whether to wait for more files, once those that are there have been delivered.
    pub follows: bool,
    pub files_at_once: usize,
    pub selection: Arc<Selection>,
    /// The most records a second for an IPFIX collector.
    pub rate: Option<NonZero<u32>>,
    /// The retention to give a table in ClickHouse.
    pub keep: Option<Duration>,
    /// It is applied before a single pass, to what a table lacks then.
    pub cure: Option<Cure>,
}

struct Shipper {
    destination: Destination,
    /// The cursor's.
    name: String,
    /// In the sink as it was at the start.
    cursor: ShipperCursor,
    options: Options,
    metrics: ShipperMetrics,
    is_stopping: AtomicBool,
    /// The id of the target that the receipts are for.
    claimed: Mutex<String>,
}

impl Shipper {
    fn new(
        sink: &Sink,
        destination: Destination,
        options: Options,
        metrics: ShipperMetrics,
    ) -> anyhow::Result<Shipper> {
        let name = options.name.clone().map(|name| name + &destination.place().suffix());
        let name = name.unwrap_or_else(|| destination.shipper_name());
        ensure!(
            is_name(&name) && name.starts_with(|first: char| first.is_ascii_alphanumeric()),
            "a shipper's name begins with a letter or digit, and may also have -, _ and ."
        );
        options.selection.pseudonyms.iter().try_for_each(|pseudonyms| pseudonyms.check_hiding())?;
        Ok(Shipper {
            cursor: ShipperCursor::new(sink, &name),
            destination,
            name,
            options,
            metrics,
            is_stopping: AtomicBool::new(false),
            claimed: Mutex::default(),
        })
    }

    fn stop(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    /// Delivers the sink's files. The shipper registers only once the target has answered, so that a
    /// mistyped address holds up no retention. It ships `from` that minute, and creates a table with the `first_rules`.
    async fn run(&self, from: Option<u64>, first_rules: &TtlRules) -> anyhow::Result<()> {
        let (cursor, sink) = (&self.cursor, self.cursor.sink());
        let standing = self.insist_on(sink, async || cursor.standing().await).await?;
        let registration = self.registration(&standing, from)?;
        let needs = Needs {
            addresses: registration.addresses.clone(),
            is_registered: matches!(standing, Standing::Registered(_)),
            keep: self.options.keep,
            first_rules: first_rules.clone(),
        };
        // Receipts must be for records that this very target has.
        let register_for = async |id: &str, is_empty: bool| {
            self.register(cursor, &registration).await?;
            if !is_empty && self.insist_on(sink, async || cursor.has_unnamed_target().await).await? {
                tracing::warn!(
                    "the receipts in {} do not say for which target they are, and are believed. If this is another, delete that \
                     folder",
                    cursor.location()
                );
            }
            self.claim(cursor, id, is_empty).await
        };
        match &self.destination {
            Destination::ClickHouse(table) => {
                let target = self.insist(async || Inserter::connect(table, &needs).await).await?;
                if standing != Standing::New {
                    self.insist_on(sink, async || cursor.begin_upgrade().await).await?;
                }
                self.register(cursor, &registration).await?;
                self.adopt_receipts(&target, &registration).await?;
                self.claim(cursor, &target.id(), false).await?;
                self.ship(&target, Some(&target), &registration).await
            }
            Destination::Kafka(topic) => {
                let target = self.insist(async || Kafka::connect(topic, &needs).await).await?;
                register_for(&target.id, target.was_empty).await?;
                self.ship(&target, None, &registration).await
            }
            Destination::Ipfix(collector) => {
                let Options { selection, rate, share, .. } = &self.options;
                let target = self
                    .insist(async || {
                        Ipfix::connect(
                            collector,
                            Exporter { domain: share.number(), sample: selection.sample },
                            *rate,
                        )
                        .await
                    })
                    .await?;
                // A cursor goes on with a new address, but does not serve two at once.
                register_for(&format!("ipfix@{:.200}", self.destination.shipper_name()), false).await?;
                self.ship(&target, None, &registration).await
            }
            Destination::StandardOutput => {
                register_for("stdout", false).await?;
                self.ship(&StandardOutput, None, &registration).await
            }
        }
    }

    /// A follower begins afresh in a sink that has been mounted anew. A single pass fails.
    /// A target that is a `table` can be searched, and so is told what it lacks.
    async fn ship(
        &self,
        target: &impl Target,
        table: Option<&Inserter>,
        registration: &Registration,
    ) -> anyhow::Result<()> {
        let mut sink = self.cursor.sink().clone();
        loop {
            let outcome = Box::pin(self.ship_from(&sink, target, table, registration)).await;
            tracing::info!(
                "delivered {} records in {} files",
                self.metrics.records.get(),
                self.metrics.files.get()
            );
            match outcome {
                Err(error) if self.options.follows && error.is::<Displaced>() => {
                    // After a failover, another share may have been first to start again. This one's unit must restart it too.
                    if let Some(table) = table {
                        self.insist(async || table.check_server().await).await?;
                    }
                    return Err(error);
                }
                Err(error) if self.options.follows => {
                    let replaced: Replaced = error.downcast()?;
                    tracing::warn!("{replaced}. Going on with what it holds now");
                    sink = replaced.0;
                }
                outcome => return outcome,
            }
        }
    }

    async fn ship_from(
        &self,
        sink: &Sink,
        target: &impl Target,
        table: Option<&Inserter>,
        wanted: &Registration,
    ) -> anyhow::Result<()> {
        let cursor = &ShipperCursor::new(sink, &self.name);
        let registration = self.register(cursor, wanted).await?;
        tracing::info!(
            "shipping. Retention spares what is not yet delivered, until you delete {}",
            cursor.location()
        );
        self.look_at_oldest(cursor, &registration).await;
        let gone_before = self.insist_on(sink, async || cursor.gone_before().await).await?;
        let gone_before = gone_before.filter(|&minute| minute > registration.from_minute);
        gone_before.inspect(|&minute| tracing::warn!("{}", crate::clickhouse::gone_note(minute)));
        let (sightings, written, unreceipted) = Default::default();
        let sink_id = match table {
            Some(_) => self.insist_on(sink, async || cursor.sink_id().await).await?,
            None => 0,
        };
        let steps = Steps {
            shipper: self,
            target,
            sink,
            cursor,
            registration,
            sink_id,
            sightings,
            written,
            unreceipted,
        };
        // These futures are large, and each that holds another would copy it on the stack.
        let delivery = || {
            Box::pin(async {
                tokio::select! {
                    outcome = self.deliver(&steps) => outcome,
                    Err(error) = self.stay_registered(cursor, steps.registration.clone()) => Err(error),
                }
            })
        };
        let Some(table) = table else { return delivery().await };
        let stock = &Stock::new(&self.metrics, table, (cursor, format!("{sink_id:016x}")), &steps.written);
        if let Some(cure) = self.options.cure {
            self.insist(async || stock.apply(cure).await).await?;
        }
        let watched = Box::pin(async {
            loop {
                let outcome = tokio::select! {
                    outcome = delivery() => outcome,
                    never = stock.watch(self.options.follows) => match never {},
                };
                // The last statement should list the last blocks.
                if outcome.is_err() || self.options.follows {
                    _ = tokio::time::timeout(LAST_ROUND_TIME, stock.round(None)).await;
                    return outcome;
                }
                self.insist(async || stock.round(None).await).await?;
                if !stock.take_reopened() {
                    return stock.check_whole();
                }
            }
        });
        let stater = Stater {
            table,
            cursor,
            stock,
            from_minute: steps.registration.from_minute,
            backlog: Backlog::new(cursor, &steps.registration, &steps.sightings),
            single_pass: (!self.options.follows).then(SystemTime::now),
            is_refilling: self.options.cure == Some(Cure::Refill),
        };
        Box::pin(stater.accompany(watched)).await
    }

    /// A single pass succeeds only if the target then has every record.
    async fn deliver(&self, steps: &Steps<'_, impl Target>) -> anyhow::Result<()> {
        let Steps { sink, cursor, registration, .. } = steps;
        if self.options.follows {
            return tokio::select! {
                outcome = Delivery::new(steps).run() => outcome,
                never = self.log_losses(cursor, registration) => match never {},
                never = steps.follow_late_gaps() => match never {},
            };
        }
        // An analysis that ends during the pass may have added files behind it.
        let unfinished = self.insist_on(sink, async || unfinished_analysis(sink).await).await?;
        Delivery::new(steps).run().await?;
        steps.tell_late_gaps().await?;
        self.check_claim(cursor).await?;
        match unfinished {
            Some(problem) => bail!("{}: {}", problem.location, problem.text),
            None => self.check_losses(cursor, registration).await,
        }
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }
}
