//! Asks a table which blocks it has. Its projection of the column `batch` answers without reading the rows.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;

use clickhouse::Client;
use clickhouse::error::Error;
use crosstap_sink::{Block, Lifetime};
use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, DAY, SECOND};
use serde::{Deserialize, Serialize};

use super::definition::Definition;
use super::{TableAddress, query};

/// A server takes no query of over 256 KiB.
const TIMES_IN_A_QUERY: usize = 10_000;

/// What a table shows of a block.
#[derive(PartialEq)]
pub enum BlockState {
    Stored,
    Absent,
    /// The table would delete all of it at once.
    Expired,
    /// It is absent, and the table may delete its rows as they come.
    MaybeExpired,
}

/// How many blocks and rows some days have, and the exclusive or of their ids. While that stays the same, so do the blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally(u64, u64, u64);

impl Tally {
    fn and(self, other: Tally) -> Tally {
        Tally(self.0 + other.0, self.1 + other.1, self.2 ^ other.2)
    }
}

/// Those of the days that have rows, counted from the Unix epoch.
pub struct Tallies(BTreeMap<u64, Tally>);

impl Tallies {
    pub async fn read(
        client: &Client,
        table: &TableAddress,
        days: RangeInclusive<u64>,
    ) -> Result<Tallies, Error> {
        let rows = client
            .query_raw(&query::tallies(&table.in_sql(), days))
            .fetch_all::<(u64, u64, u64, u64)>()
            .await?;
        Ok(Tallies(
            rows.into_iter().map(|(day, blocks, rows, ids)| (day, Tally(blocks, rows, ids))).collect(),
        ))
    }

    pub fn days(&self) -> impl Iterator<Item = u64> {
        self.0.keys().copied()
    }

    pub fn of(&self, days: &[u64]) -> Tally {
        days.iter().filter_map(|day| self.0.get(day).copied()).fold(Tally::default(), Tally::and)
    }
}

/// What a table lacks of the blocks that it should have.
#[derive(Default)]
pub struct Comparison {
    /// The days of those blocks.
    pub days: Vec<u64>,
    /// Of all that the table had in those days.
    pub tally: Tally,
    /// The ids of those that its TTL rules have deleted.
    pub expired: HashSet<u64>,
    /// The others, by id.
    pub missing: HashMap<u64, Block>,
    /// The number of rows that is left of each of those that lack some, by id.
    pub rows_left: HashMap<u64, u64>,
    /// Those of them whose rows no TTL rule can have deleted.
    pub thinned: HashMap<u64, Block>,
    /// Those of which it has more rows than were sent.
    pub doubled: Vec<Block>,
}

impl Comparison {
    /// Whether the table has this one of the blocks.
    pub fn has(&self, block: &Block) -> bool {
        !self.expired.contains(&block.id) && !self.missing.contains_key(&block.id)
    }

    pub async fn make(
        client: &Client,
        table: &TableAddress,
        definition: &Definition,
        blocks: &[Block],
    ) -> Result<Comparison, Error> {
        let (mut found, mut absent) = (Comparison::default(), Vec::<&Block>::new());
        let mut short = Vec::<&Block>::new();
        for (day, blocks) in by_day(blocks) {
            let sql = query::blocks_of_day(&table.in_sql(), blocks[0]);
            let present =
                HashMap::<u64, u64>::from_iter(client.query_raw(&sql).fetch_all::<(u64, u64)>().await?);
            found.days.push(day);
            found.tally = present.iter().map(|(&id, &rows)| Tally(1, rows, id)).fold(found.tally, Tally::and);
            for block in blocks {
                match present.get(&block.id) {
                    None => absent.push(block),
                    Some(&rows) if rows > block.rows => found.doubled.push(*block),
                    Some(&rows) if rows < block.least_rows() => {
                        found.rows_left.insert(block.id, rows);
                        short.push(block);
                    }
                    Some(_) => {}
                }
            }
        }
        let ends = absent.iter().map(|block| block.ends_from()).chain(short.iter().map(|block| block.first));
        let ends = Vec::from_iter(BTreeSet::from_iter(ends));
        let mut expiry = HashMap::new();
        for ends in ends.chunks(TIMES_IN_A_QUERY) {
            let rows =
                client.query_raw(&query::expiry(definition, ends)).fetch_all::<(u64, bool, bool, u64)>();
            expiry
                .extend(rows.await?.into_iter().map(|(last, is_sure, may, now)| (last, (is_sure, may, now))));
        }
        short.retain(|block| {
            !expiry.get(&block.first).is_some_and(|&(_, may_have_expired, _)| may_have_expired)
        });
        found.thinned.extend(short.into_iter().map(|block| (block.id, *block)));
        let rules = definition.ttl.checksum();
        for block in absent {
            let (is_sure, _, now) = expiry.get(&block.ends_from()).copied().unwrap_or_default();
            if is_sure || block.lifetime.is_some_and(|own| own.rules == rules && own.end <= now) {
                found.expired.insert(block.id);
            } else {
                found.missing.insert(block.id, *block);
            }
        }
        Ok(found)
    }
}

/// The times of the blocks' rows.
pub fn times_of<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> Spans {
    let mut spans = Spans::default();
    for block in blocks {
        spans.insert(CaptureTime::from_secs(block.first)..CaptureTime::from_secs(block.last) + SECOND);
    }
    spans
}

/// It comes with the id of the server that says so.
pub async fn state_of(
    client: &Client,
    table: &TableAddress,
    definition: &Definition,
    block: &Block,
) -> Result<(String, BlockState), Error> {
    let sql = query::block_state(&table.in_sql(), definition, block);
    let (server, is_stored, has_expired, may_have_expired) = client.query_raw(&sql).fetch_one().await?;
    let state = match (is_stored, has_expired, may_have_expired) {
        (true, _, _) => BlockState::Stored,
        (false, true, _) => BlockState::Expired,
        (false, false, false) => BlockState::Absent,
        (false, false, true) => BlockState::MaybeExpired,
    };
    Ok((server, state))
}

/// The lifetimes, by id, of those of the blocks that the table has and that have none under its present rules. This reads their
/// rows, and so is asked only if a rule looks at more than `last_seen`. Once such a block is gone, nothing else could tell why.
pub async fn lifetimes(
    client: &Client,
    table: &TableAddress,
    definition: &Definition,
    blocks: &[Block],
) -> Result<HashMap<u64, Lifetime>, Error> {
    let (mut lifetimes, rules) = (HashMap::new(), definition.ttl.checksum());
    if !definition.ttl.selects_rows(&definition.other_columns()) {
        return Ok(lifetimes);
    }
    let unasked = blocks.iter().filter(|block| block.lifetime.is_none_or(|own| own.rules != rules));
    for blocks in by_day(unasked).into_values() {
        let ends = client
            .query_raw(&query::lifetimes(&table.in_sql(), definition, &blocks))
            .fetch_all::<(u64, u64)>();
        let ends = HashMap::<u64, u64>::from_iter(ends.await?);
        lifetimes.extend(
            blocks.iter().filter_map(|own| Some((own.id, Lifetime { end: *ends.get(&own.id)?, rules }))),
        );
    }
    Ok(lifetimes)
}

/// Whether somebody has detached parts that may hold the block. Parts that are attached pass no deduplication.
pub async fn may_be_detached(client: &Client, table: &TableAddress, block: &Block) -> Result<bool, Error> {
    let parts = client.query(&query::detached_parts(block)).bind(&table.database).bind(&table.name);
    Ok(parts.fetch_one::<u64>().await? > 0)
}

pub async fn is_restoring(client: &Client) -> Result<bool, Error> {
    let restores = client.query("SELECT count() FROM system.backups WHERE status = 'RESTORING'");
    Ok(restores.fetch_one::<u64>().await? > 0)
}

pub fn by_day<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> BTreeMap<u64, Vec<&'a Block>> {
    let mut days = BTreeMap::<_, Vec<_>>::new();
    for block in blocks {
        days.entry(CaptureTime::from_secs(block.last).since_zero() / DAY).or_default().push(block);
    }
    days
}
