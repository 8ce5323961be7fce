//! Compares the blocks in a cursor's receipts with those that its table has.
//!
//! A block that is gone may have been lost in a restore, or dropped or erased on purpose, or it may be about to come back.
//! Nothing in the table tells which. So it is reported and its file is spared, until the operator chooses a [`Cure`].

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::bail;
use crosstap_export::layout::RecordPath;
use crosstap_report::spans_text;
use crosstap_sink::{Block, Held, Receipt, ReceiptList, ShipperCursor, SinkError, off_thread};
use crosstap_timing::CaptureTime;
use crosstap_timing::spans::Spans;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::amendment::{Amendment, ends_before};
use super::batches;
use super::hangs::{HUNG_AFTER, Pauses, within};
use super::metrics::ShipperMetrics;
use crate::clickhouse::{BlockList, BlockNamer, Inserter, Statement, doubling, straying, thinning, times_of};
use crate::lock;
use crate::target::DeliveryFailure;

/// A round is followed by a pause of at least so many times its length, since a busy day has thousands of receipts.
const PAUSE_PER_WORK: u32 = 4;
/// The least time for a request that reads a day's receipts, or a record file.
const READ_TIME: Duration = Duration::from_secs(120);
/// For so many receipts of an earlier release, the files are read at once.
const FILES_AT_ONCE: usize = 2;

/// What to do about the blocks that a table lacks.
#[derive(Clone, Copy, PartialEq)]
pub enum Cure {
    /// Deliver their files again, as far as the sink has them.
    Refill,
    /// Expect those no more that end before this time.
    Accept(CaptureTime),
}

impl Cure {
    pub(super) fn covers(self, block: &Block) -> bool {
        match self {
            Cure::Refill => true,
            Cure::Accept(end) => CaptureTime::from_secs(block.last) < end,
        }
    }
}

pub struct Stock<'a> {
    metrics: &'a ShipperMetrics,
    table: &'a Inserter,
    cursor: &'a ShipperCursor,
    pub sink_id: String,
    /// The days in which this share has written receipts since the last round began.
    written: &'a Mutex<BTreeSet<u64>>,
    days: Mutex<BTreeMap<u64, Day>>,
    /// Whether a round has ended, or an earlier run has left its lists.
    has_lists: AtomicBool,
    has_compared: AtomicBool,
    /// See [`Statement::expired_before`].
    expired_before: AtomicU64,
    /// See [`Statement::strays`].
    strays: Mutex<Spans>,
    /// Whether it has withdrawn the receipt of a file that the table's rules had kept out, until somebody takes this.
    has_reopened: AtomicBool,
    /// Told of each round's end, so that a statement can name its lists at once.
    pub compared: Notify,
}

#[derive(Default)]
struct Day {
    /// Its list in the table, which may be an earlier run's.
    list: Option<BlockList>,
    /// Whether this run has compared it before.
    was_compared: bool,
    /// The table's rules at that time. `None` if this share has written receipts since.
    rules: Option<u64>,
    /// The second after the last row that those rules kept out.
    left_out_before: u64,
    missing: Vec<Block>,
    thinned: Vec<Block>,
    strays: Vec<Block>,
    doubled: Vec<Block>,
}

impl<'a> Stock<'a> {
    pub fn new(
        metrics: &'a ShipperMetrics,
        table: &'a Inserter,
        (cursor, sink_id): (&'a ShipperCursor, String),
        written: &'a Mutex<BTreeSet<u64>>,
    ) -> Stock<'a> {
        Stock {
            metrics,
            table,
            cursor,
            sink_id,
            written,
            days: Mutex::default(),
            has_lists: false.into(),
            has_compared: false.into(),
            expired_before: 0.into(),
            strays: Mutex::default(),
            has_reopened: false.into(),
            compared: Notify::new(),
        }
    }

    /// An earlier run's lists stand until their days have been compared.
    pub fn resume(&self, Statement { lists, expired_before, strays, .. }: Statement) {
        if self.has_compared() {
            return;
        }
        self.expired_before.store(expired_before, Ordering::Relaxed);
        *lock(&self.strays) = strays;
        self.has_lists.fetch_or(!lists.is_empty(), Ordering::Relaxed);
        for (day, list) in lists {
            lock(&self.days).entry(day).or_default().list.get_or_insert(list);
        }
    }

    /// `None` while nothing shows which blocks the table should have.
    pub fn lists(&self) -> Option<BTreeMap<u64, BlockList>> {
        let days = lock(&self.days);
        let lists = days
            .iter()
            .filter_map(|(&day, own)| Some((day, own.list.clone().filter(|list| !list.days.is_empty())?)));
        self.has_lists.load(Ordering::Relaxed).then(|| lists.collect())
    }

    /// Whether a round of this run has ended.
    pub fn has_compared(&self) -> bool {
        self.has_compared.load(Ordering::Relaxed)
    }

    pub fn expired_before(&self) -> u64 {
        self.expired_before.load(Ordering::Relaxed)
    }

    pub fn strays(&self) -> Spans {
        lock(&self.strays).clone()
    }

    /// Whether files have lost their receipts since the last call, because the table's rules keep them now.
    pub fn take_reopened(&self) -> bool {
        self.has_reopened.swap(false, Ordering::Relaxed)
    }

    /// A round that fails is left to the next, and holds up no delivery.
    pub async fn watch(&self, logs_losses: bool) -> Infallible {
        let (mut pauses, mut reported) = (Pauses::default(), None);
        loop {
            let began = Instant::now();
            let outcome = self.round(None).await;
            if let Err(failure) = &outcome {
                self.metrics.failures.inc();
                if !pauses.is_failing() {
                    tracing::warn!(
                        "it is not known whether the table has all that was shipped: {:#}",
                        failure.cause()
                    );
                }
            }
            self.compared.notify_one();
            let lack = self.check_whole().err().map(|error| error.to_string());
            match &lack {
                _ if lack == reported || !logs_losses => {}
                Some(text) => tracing::error!("{text}"),
                None => tracing::info!("the table has each block once again"),
            }
            reported = lack;
            sleep(pauses.after(outcome.is_ok()).max(PAUSE_PER_WORK * began.elapsed())).await;
        }
    }

    /// Fails if the table lacked blocks in the last round, or had some twice.
    pub fn check_whole(&self) -> anyhow::Result<()> {
        if let Some(text) = doubling(&times_of(&self.of_all_days(|day| &day.doubled))) {
            bail!("the table {text}");
        }
        let missing = self.of_all_days(|day| &day.missing);
        let unknown = spans_text(&times_of(missing.iter().filter(|block| block.id == Block::UNKNOWN)));
        let doubt = unknown.map_or(String::new(), |days| {
            format!(". Of {days} that is not sure, since its receipts are damaged")
        });
        if let Some(minutes) = spans_text(&times_of(&missing)) {
            bail!(
                "the table has lost rows of {minutes} that were shipped to it. Retention spares their files. Once a restore \
                 is complete, run this shipper with --refill. If the rows were deleted on purpose, or their files have left \
                 the sink, run it with --accept-missing. Detached parts need only be attached{doubt}"
            );
        }
        if let Some(text) =
            thinning(&times_of(&self.of_all_days(|day| &day.thinned))).or(straying(&self.strays()))
        {
            bail!("the table {text}");
        }
        Ok(())
    }

    /// Does nothing while the table may yet get the blocks in another way, or will not say.
    pub async fn apply(&self, cure: Cure) -> Result<(), DeliveryFailure> {
        self.round(None).await?;
        let mut missing = self.of_all_days(|day| &day.missing);
        if cure != Cure::Refill {
            missing
                .extend([self.of_all_days(|day| &day.thinned), self.of_all_days(|day| &day.strays)].concat());
        }
        missing.retain(|block| cure.covers(block));
        if missing.is_empty() {
            return Ok(());
        }
        self.table.check_settled(&missing).await?;
        if cure == Cure::Refill {
            self.ask(self.cursor.note_refill()).await?;
        }
        self.round(Some(cure)).await
    }

    /// Compares the days in which anything has changed or is missing.
    pub async fn round(&self, cure: Option<Cure>) -> Result<(), DeliveryFailure> {
        self.take_in_earlier_blocks().await?;
        self.take_in_earlier_expiry().await?;
        self.take_in_strays().await?;
        let mut changed = std::mem::take(&mut *lock(self.written));
        changed.iter().for_each(|&day| lock(&self.days).entry(day).or_default().rules = None);
        let days = self.ask(self.cursor.receipt_days()).await?;
        changed.extend(self.ask(self.cursor.missing_days()).await?);
        lock(&self.days).retain(|day, _| days.contains(day));
        self.table.check_server().await?;
        self.table.allow_for_refills(self.ask(self.cursor.refills()).await?);
        let (rules, tallies) = (self.table.rules().await?, self.table.tallies().await?);
        let is_whole = |list: &BlockList| list.whole_at == Some(tallies.of(&list.days));
        for day in (&days | &changed).into_iter().rev() {
            let is_known = |own: &Day| {
                own.rules == Some(rules) && own.strays.is_empty() && own.list.as_ref().is_some_and(is_whole)
            };
            if changed.contains(&day) || !lock(&self.days).get(&day).is_some_and(is_known) {
                self.compare(day, rules, cure).await?;
            }
        }
        let deleted = self.ask(self.cursor.expired_before()).await?.unwrap_or(0);
        let expired_before = lock(&self.days).values().map(|day| day.left_out_before).fold(deleted, u64::max);
        self.expired_before.store(expired_before, Ordering::Relaxed);
        *lock(&self.strays) = times_of(&self.of_all_days(|day| &day.strays));
        [&self.has_lists, &self.has_compared].iter().for_each(|flag| flag.store(true, Ordering::Relaxed));
        self.table.forget_earlier_rules();
        let wrong =
            |day: &Day| (day.missing.len() + day.thinned.len() + day.strays.len() + day.doubled.len()) as i64;
        self.metrics.missing_blocks.set(lock(&self.days).values().map(wrong).sum());
        Ok(())
    }

    /// An earlier release kept no receipts for files that had expired. So after an upgrade, all that the table has is expected.
    async fn take_in_earlier_blocks(&self) -> Result<(), DeliveryFailure> {
        if self.ask(self.cursor.is_upgrading()).await? {
            for day in self.table.tallies().await?.days() {
                self.read(self.cursor.note_earlier_blocks(day, self.table.blocks_of_day(day).await?)).await?;
                lock(self.written).insert(day);
            }
            self.ask(self.cursor.end_upgrade()).await?;
        }
        Ok(())
    }

    /// Release 0.9.0 left no trace of what had expired, but a receipt without blocks.
    async fn take_in_earlier_expiry(&self) -> Result<(), DeliveryFailure> {
        if self.ask(self.cursor.expired_before()).await?.is_some() {
            return Ok(());
        }
        let mut end = 0;
        for day in self.ask(self.cursor.receipt_days()).await?.into_iter().rev() {
            let lists = self.read(self.cursor.receipts_of_day(day)).await?;
            let is_bare = |own: &&Receipt| {
                own.blocks.as_ref().is_some_and(Vec::is_empty) && self.table.holds(&own.file)
            };
            let files = in_force(&lists).filter(is_bare).filter_map(|own| RecordPath::parse(&own.file));
            end = files.map(|file| 60 * file.minutes.end).fold(end, u64::max);
        }
        self.ask(self.cursor.note_expired_before(end)).await
    }

    /// A cursor that has gone back together with its sink has forgotten blocks, whose records the cluster may export again.
    async fn take_in_strays(&self) -> Result<(), DeliveryFailure> {
        if self.has_compared() {
            return Ok(());
        }
        for (day, list) in self.own_statement().await?.into_iter().flat_map(|own| own.lists) {
            if !list.is_of(&expected(&self.read(self.cursor.receipts_of_day(day)).await?)) {
                self.receipts_with_strays(day).await?;
            }
        }
        Ok(())
    }

    async fn own_statement(&self) -> Result<Option<Statement>, DeliveryFailure> {
        Ok(self.table.stated(&self.sink_id).await?.filter(|own| own.shipper == self.cursor.name()))
    }

    /// The day's receipts, once they name every block of the table's list.
    async fn receipts_with_strays(&self, day: u64) -> Result<Vec<ReceiptList>, DeliveryFailure> {
        // In this order, since another share may be delivering.
        let mut blocks = match self.table.listed_blocks(&self.sink_id, day).await {
            // Its user may keep no lists.
            Err(DeliveryFailure::Lasting(_)) => Vec::new(),
            listed => listed?,
        };
        let lists = self.read(self.cursor.receipts_of_day(day)).await?;
        let known = expected(&lists);
        blocks.retain(|block| known.binary_search_by_key(&block.id, |own| own.id).is_err());
        if blocks.is_empty() || self.own_statement().await?.is_none() {
            return Ok(lists);
        }
        self.ask(self.cursor.note_strays(day, blocks)).await?;
        self.read(self.cursor.receipts_of_day(day)).await
    }

    fn of_all_days(&self, blocks: impl Fn(&Day) -> &Vec<Block>) -> Vec<Block> {
        lock(&self.days).values().flat_map(|day| blocks(day).clone()).collect()
    }

    /// The receipts are read before the table is asked, so it has had each of their blocks.
    async fn compare(&self, day: u64, rules: u64, cure: Option<Cure>) -> Result<(), DeliveryFailure> {
        let as_of = self.table.server_time().await?;
        // The sink may have been restored since this run wrote the list that it is about to replace.
        let mut lists = match self.has_compared() {
            true => self.receipts_with_strays(day).await?,
            false => self.read(self.cursor.receipts_of_day(day)).await?,
        };
        for list in &mut lists {
            self.name_blocks(list).await?;
        }
        let sought = expected(&lists);
        let found = self.table.compare(&sought).await?;
        let present = Vec::from_iter(sought.iter().copied().filter(|block| found.has(block)));
        let lifetimes = self.table.lifetimes(&present).await?;
        let known =
            in_force(&lists).filter(|own| !own.is_stray()).flat_map(|own| own.blocks.iter().flatten());
        let known = HashSet::from_iter(known.map(|block| block.id));
        let amendment = Amendment { sought: &sought, known, found: &found, lifetimes, cure };
        // The receipts are about to forget those blocks.
        if let end @ 1.. = amendment.expired_before() {
            self.ask(self.cursor.note_expired_before(end)).await?;
            self.expired_before.fetch_max(end, Ordering::Relaxed);
        }
        let unwanted =
            self.table.unwanted(&Vec::from_iter(in_force(&lists).flat_map(left_out).copied())).await?;
        for list in &mut lists {
            let mut amended = list.receipts.clone();
            for receipt in &mut amended {
                amendment.apply(receipt);
                if !receipt.is_withdrawn && left_out(receipt).any(|block| !unwanted.contains(&block.id)) {
                    receipt.is_withdrawn = self.sink_has(&receipt.file).await?;
                    self.has_reopened.fetch_or(receipt.is_withdrawn, Ordering::Relaxed);
                }
            }
            self.ask(self.cursor.amend(list, amended)).await?;
        }
        let is_lacked = |block: &Block| amendment.is_missing(block) || amendment.is_thinned(block);
        let lacks = |receipt: &&Receipt| receipt.blocks.iter().flatten().any(is_lacked);
        let files = in_force(&lists).filter(lacks).map(|receipt| receipt.file.clone()).collect();
        self.ask(self.cursor.note_missing(day, &files)).await?;

        let blocks = expected(&lists);
        let missing = Vec::from_iter(blocks.iter().copied().filter(|block| amendment.is_missing(block)));
        let thinned = Vec::from_iter(blocks.iter().copied().filter(|block| amendment.is_thinned(block)));
        let strays =
            in_force(&lists).filter(|own| own.is_stray()).flat_map(|own| own.blocks.iter().flatten());
        let strays = strays.copied().collect();
        let left_out_before = ends_before(in_force(&lists).flat_map(left_out));
        self.expired_before.fetch_max(left_out_before, Ordering::Relaxed);
        // Later in a run, the table's copy may have gone back together with the records.
        let earlier =
            lock(&self.days).get(&day).filter(|own| !own.was_compared).and_then(|own| own.list.clone());
        let (written, checksum) =
            self.table.list_blocks((&self.sink_id, day), as_of, &blocks, earlier).await?;
        let whole_at =
            (missing.is_empty() && thinned.is_empty() && found.doubled.is_empty()).then_some(found.tally);
        let list = Some(BlockList { written, checksum, days: found.days, whole_at });
        lock(&self.days).insert(
            day,
            Day {
                list,
                was_compared: true,
                rules: Some(rules),
                left_out_before,
                missing,
                thinned,
                strays,
                doubled: found.doubled,
            },
        );
        Ok(())
    }

    async fn sink_has(&self, path: &str) -> Result<bool, DeliveryFailure> {
        let entries = self.ask(self.cursor.sink().entries(crosstap_sink::folder_of(path))).await?;
        Ok(entries.files.iter().any(|own| own == path))
    }

    /// Receipts of releases before 0.9.0 name no blocks. Their files do, for as long as they can be read.
    async fn name_blocks(&self, list: &mut ReceiptList) -> Result<(), DeliveryFailure> {
        let name = async |mut receipt: Receipt| {
            if receipt.blocks.is_none() {
                receipt.blocks = match self.read(async { Ok(self.blocks_of(&receipt.file).await) }).await? {
                    Ok(blocks) => Some(blocks),
                    Err(error) if error.is_not_found() => Some(Vec::new()),
                    Err(error @ SinkError::Unreadable { .. }) => {
                        tracing::warn!("{error}. So it is not known whether the table still has its rows");
                        None
                    }
                    Err(error) => return Err(DeliveryFailure::passing(error)),
                };
            }
            Ok(receipt)
        };
        let named = stream::iter(list.receipts.clone()).map(name).buffered(FILES_AT_ONCE);
        let named = named.try_collect().await?;
        self.ask(self.cursor.amend(list, named)).await
    }

    async fn blocks_of(&self, path: &str) -> Result<Vec<Block>, SinkError> {
        let (file, own_path) = (self.cursor.sink().record_file(path).await?, path.to_owned());
        let named = off_thread(move || {
            let mut blocks = Vec::new();
            let add = |block, _| {
                blocks.push(block);
                ControlFlow::Continue(())
            };
            batches::pack::<BlockNamer>(
                (0, &own_path),
                &file,
                (&crate::Selection::ALL, &Default::default()),
                add,
            )
            .map(|()| blocks)
        });
        named.await.map_err(|cause| self.cursor.sink().unreadable(path, cause))
    }

    async fn ask<T>(
        &self,
        request: impl Future<Output = Result<T, SinkError>>,
    ) -> Result<T, DeliveryFailure> {
        within(HUNG_AFTER, (self.cursor.sink(), ""), request).await.map_err(DeliveryFailure::passing)
    }

    async fn read<T>(
        &self,
        request: impl Future<Output = Result<T, SinkError>>,
    ) -> Result<T, DeliveryFailure> {
        within(READ_TIME, (self.cursor.sink(), ""), request).await.map_err(DeliveryFailure::passing)
    }
}

/// Leaves out the withdrawn receipts of files that another share has delivered since.
fn in_force(lists: &[ReceiptList]) -> impl Iterator<Item = &Receipt> {
    let all = lists.iter().flat_map(|list| &list.receipts);
    let delivered = BTreeSet::from_iter(all.clone().filter(|own| !own.is_withdrawn).map(|own| &own.file));
    all.filter(move |own| !own.is_withdrawn || !delivered.contains(&own.file))
}

fn left_out(receipt: &Receipt) -> impl Iterator<Item = &Block> {
    receipt.blocks.iter().flatten().filter(|block| block.held == Held::LeftOut)
}

/// In the order of their ids, each with its exact times if any receipt has those.
fn expected(lists: &[ReceiptList]) -> Vec<Block> {
    let mut blocks =
        Vec::from_iter(in_force(lists).flat_map(|receipt| receipt.blocks.iter().flatten().copied()));
    blocks.retain(|block| block.held != Held::LeftOut);
    blocks.sort_unstable_by_key(|block| (block.id, block.has_only_day()));
    blocks.dedup_by_key(|block| block.id);
    blocks
}
