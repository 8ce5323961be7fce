//! ClickHouse as a target: each block exactly once.
//!
//! The table itself says whether it has a block, however long ago that was sent. What it cannot show is an insert that is
//! still on its way, from a shipper that has died or given up. The server's deduplication token covers that.

use std::sync::Once;
use std::time::Duration;

use anyhow::anyhow;
use clickhouse::Client;
use clickhouse::error::Error;
use crosstap_sink::{Progress, Stated};

use super::block::{BlockPacker, NativeBlock};
use super::prepare::{is_empty, own_definition, prepare};
use super::progress::{self, ServerTime};
use super::settings::Profile;
use super::{TableAddress, explain, query};
use crate::target::{DeliveryFailure, Needs, Target};

const REQUEST_TIME: Duration = Duration::from_secs(120);
/// A server that dies between noting a token and storing its block drops every later insert with that token, and
/// reports success. So a block has a series of tokens, which all shippers try in the same order.
const TOKENS: u32 = 4;
/// The server's errors that waiting does not mend.
const REFUSALS: [&str; 9] = [
    "(AUTHENTICATION_FAILED)",
    "(REQUIRED_PASSWORD)",
    "(ACCESS_DENIED)",
    "(READONLY)",
    "(SETTING_CONSTRAINT_VIOLATION)",
    "(UNKNOWN_DATABASE)",
    "(UNKNOWN_TABLE)",
    "(UNKNOWN_IDENTIFIER)",
    "(UNKNOWN_SETTING)",
];

pub struct Inserter {
    client: Client,
    table: TableAddress,
    addresses: String,
    expiry_warning: Once,
}

/// What a table shows of a block.
enum BlockState {
    Stored,
    Absent,
    /// The table would delete all of it at once.
    Expired,
    /// It is absent, and the table may delete its rows as they come.
    MaybeExpired,
}

impl Inserter {
    /// Creates the table or brings it up to date.
    pub async fn connect(table: &TableAddress, needs: &Needs) -> Result<Inserter, DeliveryFailure> {
        let client = table.client().map_err(DeliveryFailure::Lasting)?;
        let profile = ask(table, Profile::read(&client)).await?;
        ask(table, prepare(&profile.for_shipping(&client), table, needs)).await?;
        Ok(Inserter {
            client,
            table: table.clone(),
            addresses: needs.addresses.clone(),
            expiry_warning: Once::new(),
        })
    }

    pub async fn is_empty(&self) -> Result<bool, DeliveryFailure> {
        ask(&self.table, async { is_empty(&self.exact_client().await?, &self.table.in_sql()).await }).await
    }

    /// A table that is made anew, also on another server, has another.
    pub async fn table_id(&self) -> Result<String, DeliveryFailure> {
        let TableAddress { database, name, .. } = &self.table;
        let client = ask(&self.table, self.exact_client()).await?;
        let query = client.query("SELECT hex(uuid) FROM system.tables WHERE database = ? AND name = ?");
        ask(&self.table, query.bind(database).bind(name).fetch_one()).await
    }

    pub async fn server_time(&self) -> Result<ServerTime, DeliveryFailure> {
        ask(&self.table, async { progress::now(&self.exact_client().await?).await }).await
    }

    pub async fn stated(&self) -> Result<Stated, DeliveryFailure> {
        ask(&self.table, async { progress::read(&self.exact_client().await?, &self.table).await }).await
    }

    pub async fn state(&self, as_of: ServerTime, own: &Progress) -> Result<(), DeliveryFailure> {
        let client = ask(&self.table, self.exact_client()).await?;
        ask(&self.table, progress::create(&client, &self.table)).await?;
        ask(&self.table, progress::write(&client, &self.table, as_of, own)).await
    }

    /// The user's profile can change at any time.
    async fn exact_client(&self) -> Result<Client, Error> {
        Ok(Profile::read(&self.client).await?.for_shipping(&self.client))
    }

    /// Reads the table's definition each time, since another share or an operator may have changed it.
    async fn state_of(&self, client: &Client, block: &NativeBlock) -> Result<BlockState, Error> {
        let table = self.table.in_sql();
        let definition = own_definition(client, &self.table, &self.addresses).await?;
        let any_row = || client.query_raw(&query::any_row_of(&table, block)).fetch_optional::<bool>();
        Ok(match client.query_raw(&query::block_state(&table, &definition, block)).fetch_one().await? {
            (true, _, _) => BlockState::Stored,
            (false, true, _) => BlockState::Expired,
            (false, false, false) => BlockState::Absent,
            (false, false, true) => any_row().await?.map_or(BlockState::MaybeExpired, |_| BlockState::Stored),
        })
    }

    async fn insert(&self, client: &Client, block: &NativeBlock, token: u32) -> Result<(), Error> {
        let mut insert = (client.clone().with_header("Content-Encoding", "zstd"))
            .insert_formatted_with(format!("INSERT INTO {} FORMAT Native", self.table.in_sql()))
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

    async fn send(&self, block: &mut NativeBlock) -> Result<(), DeliveryFailure> {
        let (client, mut tokens) = (ask(&self.table, self.exact_client()).await?, 0..TOKENS);
        loop {
            match (ask(&self.table, self.state_of(&client, block)).await?, tokens.next()) {
                (BlockState::Stored, _) => return Ok(()),
                (BlockState::Expired, _) | (BlockState::MaybeExpired, None) => {
                    let warn =
                        || tracing::warn!("records that the TTL of {} deletes are left out", self.table);
                    self.expiry_warning.call_once(warn);
                    return Ok(());
                }
                (_, Some(token)) => ask(&self.table, self.insert(&client, block, token)).await?,
                (BlockState::Absent, None) => {
                    return Err(DeliveryFailure::Lasting(anyhow!(
                        "{} takes rows and then does not show them. The address must lead to one server, and no row \
                         policy may hide them",
                        self.table
                    )));
                }
            }
        }
    }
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
