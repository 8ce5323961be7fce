//! Hands the workers' records to one consumer, in an order that does not depend on their timing.

use std::sync::{Condvar, Mutex, MutexGuard};

use crosstap_record::{Record, RecordBatch, TrackerOutput};

use crate::block::SHARDS;
use crate::budget::Budget;
use crate::engine;
use crate::{Analysis, AnalysisResult};

/// The most records that are sorted together.
const MAX_PAGE_RECORDS: usize = 1 << 16;

pub fn run(
    analysis: Analysis,
    budget: &Budget,
    consume: &mut (dyn FnMut(&Record) -> anyhow::Result<()> + Send),
) -> anyhow::Result<AnalysisResult> {
    let room = budget.output_bytes / size_of::<Record>();
    let page_records = (room / 2).clamp(1, MAX_PAGE_RECORDS);
    let pager = Pager { turn: 0, page: Vec::new(), page_records, consume, error: None, failed: false };
    let (pager, turned) = (Mutex::new(pager), Condvar::new());
    let limit = page_records.div_ceil(SHARDS);
    let mut writers: Vec<_> = (0..SHARDS)
        .map(|index| OrderedWriter { index, records: Vec::new(), limit, pager: &pager, turned: &turned })
        .collect();
    let outcome = engine::run(analysis, budget, &mut writers, OrderedWriter::end_round)?;
    let mut pager = pager.lock().unwrap();
    pager.flush();
    pager.error.take().map_or(Ok(outcome), Err)
}

/// Collects records into sorted pages for the consumer. The writers use it in shard order.
struct Pager<'a> {
    turn: usize,
    page: Vec<Record>,
    page_records: usize,
    consume: &'a mut (dyn FnMut(&Record) -> anyhow::Result<()> + Send),
    error: Option<anyhow::Error>,
    failed: bool,
}

impl Pager<'_> {
    fn flush(&mut self) {
        self.page.sort_by_cached_key(|r| (r.first_seen, r.client, r.server));
        if !self.failed {
            self.error = self.page.iter().try_for_each(&mut self.consume).err();
            self.failed = self.error.is_some();
        }
        self.page.clear();
    }
}

/// One shard's records, waiting for its turn.
struct OrderedWriter<'a, 'b> {
    index: usize,
    records: Vec<Record>,
    limit: usize,
    pager: &'a Mutex<Pager<'b>>,
    turned: &'a Condvar,
}

impl<'a, 'b> OrderedWriter<'a, 'b> {
    fn hand_over(&mut self) -> MutexGuard<'a, Pager<'b>> {
        let mut pager =
            self.turned.wait_while(self.pager.lock().unwrap(), |pager| pager.turn != self.index).unwrap();
        for record in self.records.drain(..) {
            pager.page.push(record);
            if pager.page.len() == pager.page_records {
                pager.flush();
            }
        }
        pager
    }

    fn end_round(&mut self) -> anyhow::Result<()> {
        let mut pager = self.hand_over();
        pager.turn = (self.index + 1) % SHARDS;
        self.turned.notify_all();
        pager.error.take().map_or(Ok(()), Err)
    }
}

impl TrackerOutput for OrderedWriter<'_, '_> {
    fn write(&mut self, batch: &RecordBatch) {
        for record in batch.records() {
            self.records.push(record);
            if self.records.len() == self.limit {
                drop(self.hand_over());
            }
        }
    }
}
