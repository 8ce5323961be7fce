//! Hands the workers' records to one consumer, in an order that does not depend on their timing.

use std::sync::{Condvar, Mutex, MutexGuard};

use crosstap_record::Record;

use crate::block::SHARDS;
use crate::budget::Budget;
use crate::engine::{self, Lane};
use crate::{Analysis, Outcome};

/// The most records that are sorted together.
const MAX_PAGE_RECORDS: usize = 1 << 16;

pub fn run(
    analysis: Analysis,
    budget: &Budget,
    consume: &mut (dyn FnMut(&Record) -> anyhow::Result<()> + Send),
) -> anyhow::Result<Outcome> {
    let room = budget.output_bytes / size_of::<Record>();
    let page_records = (room / 2).clamp(1, MAX_PAGE_RECORDS);
    let desk = Desk { turn: 0, page: Vec::new(), page_records, consume, error: None, failed: false };
    let (desk, turned) = (Mutex::new(desk), Condvar::new());
    let limit = page_records.div_ceil(SHARDS);
    let mut lanes: Vec<_> = (0..SHARDS)
        .map(|index| Queue { index, records: Vec::new(), limit, desk: &desk, turned: &turned })
        .collect();
    let outcome = engine::run(analysis, budget, &mut lanes)?;
    let mut desk = desk.lock().unwrap();
    desk.flush();
    desk.error.take().map_or(Ok(outcome), Err)
}

/// The consumer's side, which the lanes use in turn.
struct Desk<'a> {
    turn: usize,
    page: Vec<Record>,
    page_records: usize,
    consume: &'a mut (dyn FnMut(&Record) -> anyhow::Result<()> + Send),
    error: Option<anyhow::Error>,
    failed: bool,
}

impl Desk<'_> {
    fn flush(&mut self) {
        self.page.sort_by_cached_key(|r| (r.first_seen_us, r.client, r.server));
        if !self.failed {
            self.error = self.page.iter().try_for_each(&mut self.consume).err();
            self.failed = self.error.is_some();
        }
        self.page.clear();
    }
}

/// One shard's records, waiting for its turn.
struct Queue<'a, 'b> {
    index: usize,
    records: Vec<Record>,
    limit: usize,
    desk: &'a Mutex<Desk<'b>>,
    turned: &'a Condvar,
}

impl<'a, 'b> Queue<'a, 'b> {
    fn hand_over(&mut self) -> MutexGuard<'a, Desk<'b>> {
        let mut desk =
            self.turned.wait_while(self.desk.lock().unwrap(), |desk| desk.turn != self.index).unwrap();
        for record in self.records.drain(..) {
            desk.page.push(record);
            if desk.page.len() == desk.page_records {
                desk.flush();
            }
        }
        desk
    }
}

impl Lane for Queue<'_, '_> {
    fn push(&mut self, record: &Record) {
        self.records.push(record.clone());
        if self.records.len() == self.limit {
            drop(self.hand_over());
        }
    }

    fn end_round(&mut self) -> anyhow::Result<()> {
        let mut desk = self.hand_over();
        desk.turn = (self.index + 1) % SHARDS;
        self.turned.notify_all();
        desk.error.take().map_or(Ok(()), Err)
    }
}
