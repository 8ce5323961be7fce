//! ClickHouse as a target: each block exactly once.
//!
//! The table itself says whether it has a block, however long ago that was sent. What it cannot show is an insert that is
//! still on its way, from a shipper that has died or given up. The server's deduplication token covers that.

use std::sync::Once;
use std::time::Duration;

use anyhow::anyhow;
use clickhouse::Client;
use clickhouse::error::Error;

use super::block::{BlockPacker, NativeBlock};
use super::{TableAddress, explain, query, schema};
use crate::target::{DeliveryFailure, Target};

const REQUEST_TIME: Duration = Duration::from_secs(120);
/// A server that dies between noting a token and storing its block drops every later insert with that token, and
/// reports success. So a block has a series of tokens, which all shippers try in the same order.
const TOKENS: u32 = 4;
/// The server's errors that waiting does not mend.
const REFUSALS: [&str; 8] = [
    "(AUTHENTICATION_FAILED)",
    "(REQUIRED_PASSWORD)",
    "(ACCESS_DENIED)",
    "(READONLY)",
    "(UNKNOWN_DATABASE)",
    "(UNKNOWN_TABLE)",
    "(UNKNOWN_IDENTIFIER)",
    "(UNKNOWN_SETTING)",
];

pub struct Inserter {
    client: Client,
    table: TableAddress,
    retention: Option<Duration>,
    expiry_warning: Once,
}

impl Inserter {
    /// Creates the table or brings it up to date. Without `keep`, its retention stays as it is.
    pub async fn connect(table: &TableAddress, keep: Option<Duration>) -> Result<Inserter, DeliveryFailure> {
        let client = table.client().map_err(DeliveryFailure::Lasting)?;
        let retention = ask(table, prepare(&client, table, keep)).await?;
        Ok(Inserter { client, table: table.clone(), retention, expiry_warning: Once::new() })
    }

    /// Whether the table has the block, or would drop it at once.
    async fn is_settled(&self, block: &NativeBlock) -> Result<bool, DeliveryFailure> {
        let sql = query::block_state(&self.table.in_sql(), block);
        let (rows, age_seconds): (u64, i64) =
            ask(&self.table, self.client.query_raw(&sql).fetch_one()).await?;
        let is_expired = self.retention.is_some_and(|keep| age_seconds >= keep.as_secs() as i64);
        if is_expired {
            let warn =
                || tracing::warn!("records that are older than the retention of {} are left out", self.table);
            self.expiry_warning.call_once(warn);
        }
        Ok(rows > 0 || is_expired)
    }

    async fn insert(&self, block: &NativeBlock, token: u32) -> Result<(), Error> {
        let mut insert = (self.client.clone().with_header("Content-Encoding", "zstd"))
            .insert_formatted_with(format!("INSERT INTO {} FORMAT Native", self.table.in_sql()))
            .with_setting("async_insert", "0")
            .with_setting("insert_deduplicate", "1")
            .with_setting(
                "insert_deduplication_token",
                format!("{:016x}-{}-{token}", block.id, block.witness.last_seen.as_micros()),
            );
        insert.send(block.bytes.clone()).await?;
        insert.end().await
    }
}

impl Target for Inserter {
    type Packer = BlockPacker;

    async fn send(&self, block: &NativeBlock) -> Result<(), DeliveryFailure> {
        let mut tokens = 0..TOKENS;
        while !self.is_settled(block).await? {
            let token = tokens.next().ok_or_else(|| {
                DeliveryFailure::Lasting(anyhow!(
                    "{} takes rows and then does not show them. The address must lead to one server, no row policy \
                     may hide them, and only --keep may set the table's TTL",
                    self.table
                ))
            })?;
            ask(&self.table, self.insert(block, token)).await?;
        }
        Ok(())
    }
}

/// Changes only what differs, so that a user who may only read and insert can ship to a table that is ready. Returns the
/// table's retention.
async fn prepare(
    client: &Client,
    table: &TableAddress,
    keep: Option<Duration>,
) -> Result<Option<Duration>, Error> {
    let about_table = |sql| client.query(sql).bind(&table.database).bind(&table.name);
    let columns: Vec<String> =
        about_table("SELECT name FROM system.columns WHERE database = ? AND table = ?").fetch_all().await?;
    if columns.is_empty() {
        let database =
            client.query("SELECT count() FROM system.databases WHERE name = ?").bind(&table.database);
        if database.fetch_one::<u64>().await? == 0 {
            client
                .query_raw(&format!("CREATE DATABASE IF NOT EXISTS `{}`", table.database))
                .execute()
                .await?;
        }
        client.query_raw(&schema::create_table(&table.in_sql())).execute().await?;
    } else if ![schema::BATCH, schema::IP_VERSION]
        .iter()
        .all(|(name, _)| columns.iter().any(|own| own == name))
    {
        return Err(Error::SchemaMismatch(
            "this table is not one of crosstap's records; name another".into(),
        ));
    } else if let Some(sql) = schema::add_columns(&table.in_sql(), &columns) {
        client.query_raw(&sql).execute().await?;
    }
    let engine: String = about_table("SELECT engine_full FROM system.tables WHERE database = ? AND name = ?")
        .fetch_one()
        .await?;
    let present = schema::retention(&engine);
    if let Some(keep) = keep.filter(|&keep| Some(keep) != present) {
        client.query_raw(&schema::set_retention(&table.in_sql(), keep)).execute().await?;
    }
    Ok(keep.or(present))
}

async fn ask<T>(
    table: &TableAddress,
    request: impl Future<Output = Result<T, Error>>,
) -> Result<T, DeliveryFailure> {
    let answer = tokio::time::timeout(REQUEST_TIME, request).await.unwrap_or(Err(Error::TimedOut));
    answer.map_err(|error| {
        let kind = match &error {
            Error::BadResponse(text) if REFUSALS.iter().any(|name| text.contains(name)) => {
                DeliveryFailure::Lasting
            }
            Error::SchemaMismatch(_) | Error::InvalidParams(_) => DeliveryFailure::Lasting,
            _ => DeliveryFailure::Passing,
        };
        kind(anyhow!("{table}: {}", explain(error)))
    })
}
