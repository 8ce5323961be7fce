//! Asks a table whether it has blocks.

use clickhouse::Client;
use clickhouse::error::Error;

use super::block::BlockId;
use super::definition::Definition;
use super::witnesses::Witnesses;
use super::{TableAddress, query};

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

pub async fn state_of(
    client: &Client,
    table: &TableAddress,
    definition: &Definition,
    block: &BlockId,
) -> Result<BlockState, Error> {
    Ok(match client.query_raw(&query::block_state(&table.in_sql(), definition, block)).fetch_one().await? {
        (true, _, _) => BlockState::Stored,
        (false, true, _) => BlockState::Expired,
        // A rule or a user may have deleted the witness alone.
        (false, false, _) if has_any_row(client, table, block).await? => BlockState::Stored,
        (false, false, false) => BlockState::Absent,
        (false, false, true) => BlockState::MaybeExpired,
    })
}

/// Whether the table lacks all rows of one of the blocks, although its TTL keeps them.
pub async fn has_gone_back(
    client: &Client,
    table: &TableAddress,
    witnesses: &Witnesses,
) -> Result<bool, Error> {
    let blocks = Vec::from_iter(witnesses.blocks());
    // A server takes no query of over 256 KiB.
    for blocks in blocks.chunks(64) {
        let found = client.query_raw(&query::witnessed(&table.in_sql(), blocks)).fetch_all::<u64>().await?;
        for block in blocks.iter().filter(|block| !found.contains(&block.batch)) {
            let Some(definition) = Definition::read(client, table).await? else { return Ok(true) };
            if state_of(client, table, &definition, block).await? == BlockState::Absent {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

async fn has_any_row(client: &Client, table: &TableAddress, block: &BlockId) -> Result<bool, Error> {
    Ok(client.query_raw(&query::any_row_of(&table.in_sql(), block)).fetch_optional::<bool>().await?.is_some())
}
