//! ClickHouse as a target: each block exactly once.
//!
//! The table itself says whether it has a block, however long ago that was sent. What it cannot show is an insert that is
//! still on its way, from a shipper that has died or given up. The server's deduplication token covers that.

use std::sync::{Mutex, MutexGuard, Once};
use std::time::Duration;

use anyhow::anyhow;
use clickhouse::Client;
use clickhouse::error::Error;
use crosstap_sink::{Progress, Stated};
use crosstap_timing::CaptureTime;

use super::block::{BlockPacker, NativeBlock};
use super::prepare::{is_empty, own_definition, prepare};
use super::presence::{self, BlockState};
use super::progress::{self, ServerTime};
use super::settings::Profile;
use super::witnesses::Witnesses;
use super::{TableAddress, explain, query};
use crate::target::{DeliveryFailure, GoneBack, Needs, Target};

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
    /// They stand for all that the table has confirmed to this share.
    witnesses: Mutex<Witnesses>,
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
            witnesses: Mutex::default(),
        })
    }

    pub async fn is_empty(&self) -> Result<bool, DeliveryFailure> {
        ask(&self.table, async { is_empty(&self.exact_client().await?, &self.table.in_sql()).await }).await
    }

    pub async fn rows(&self) -> Result<u64, DeliveryFailure> {
        let sql = format!("SELECT count() FROM {}", self.table.in_sql());
        ask(&self.table, async { self.exact_client().await?.query_raw(&sql).fetch_one().await }).await
    }

    /// Whether it has parts that somebody has detached, or the server runs a restore, as far as the user may see those.
    pub async fn expects_parts(&self) -> bool {
        let TableAddress { database, name, .. } = &self.table;
        let Ok(client) = ask(&self.table, self.exact_client()).await else { return false };
        let detached =
            "SELECT count() FROM system.detached_parts WHERE database = ? AND table = ? AND reason = ''";
        let restoring = "SELECT count() FROM system.backups WHERE status = 'RESTORING'";
        for query in [client.query(detached).bind(database).bind(name), client.query(restoring)] {
            if let Ok(1..) = ask(&self.table, query.fetch_one::<u64>()).await {
                return true;
            }
        }
        false
    }

    /// A table that is made anew, also on another server, has another. Some kinds of database number no tables, and the
    /// server's id stands in.
    pub async fn table_id(&self) -> Result<String, DeliveryFailure> {
        let TableAddress { database, name, .. } = &self.table;
        let client = ask(&self.table, self.exact_client()).await?;
        let query = client.query(
            "SELECT hex(if(empty(uuid), serverUUID(), uuid)) FROM system.tables WHERE database = ? AND name = ?",
        );
        ask(&self.table, query.bind(database).bind(name).fetch_one()).await
    }

    /// Whether the table lacks blocks for which these lines of [`Target::vouch`] stand.
    pub async fn has_gone_back(&self, lines: &str) -> Result<bool, DeliveryFailure> {
        self.lacks(&Witnesses::from_lines(lines)).await
    }

    /// Goes on from the lines that an earlier run of this share has left.
    pub fn resume(&self, lines: &str) {
        *self.witnesses() = Witnesses::from_lines(lines);
    }

    pub fn own_witnesses(&self) -> String {
        self.witnesses().to_lines()
    }

    /// The `last_seen` of the newest row before `end`.
    pub async fn newest_before(&self, end: CaptureTime) -> Result<Option<CaptureTime>, DeliveryFailure> {
        let sql = query::newest_before(&self.table.in_sql(), end);
        let newest = async { self.exact_client().await?.query_raw(&sql).fetch_one::<i64>().await };
        let micros = ask(&self.table, newest).await?;
        Ok(u64::try_from(micros).ok().filter(|&micros| micros > 0).map(CaptureTime::from_micros))
    }

    pub async fn server_time(&self) -> Result<ServerTime, DeliveryFailure> {
        ask(&self.table, async { progress::now(&self.exact_client().await?).await }).await
    }

    pub async fn stated(&self) -> Result<Stated, DeliveryFailure> {
        ask(&self.table, async { progress::read(&self.exact_client().await?, &self.table).await }).await
    }

    pub async fn state(
        &self,
        as_of: ServerTime,
        own: &Progress,
        witnesses: &str,
    ) -> Result<(), DeliveryFailure> {
        let client = ask(&self.table, self.exact_client()).await?;
        ask(&self.table, progress::create(&client, &self.table)).await?;
        ask(&self.table, progress::write(&client, &self.table, as_of, own, witnesses)).await
    }

    async fn lacks(&self, witnesses: &Witnesses) -> Result<bool, DeliveryFailure> {
        let client = ask(&self.table, self.exact_client()).await?;
        ask(&self.table, presence::has_gone_back(&client, &self.table, witnesses)).await
    }

    /// The user's profile can change at any time.
    async fn exact_client(&self) -> Result<Client, Error> {
        Ok(Profile::read(&self.client).await?.for_shipping(&self.client))
    }

    /// Reads the table's definition each time, since another share or an operator may have changed it.
    async fn state_of(&self, client: &Client, block: &NativeBlock) -> Result<BlockState, Error> {
        let definition = own_definition(client, &self.table, &self.addresses).await?;
        presence::state_of(client, &self.table, &definition, &block.id).await
    }

    fn witnesses(&self) -> MutexGuard<'_, Witnesses> {
        self.witnesses.lock().expect("no panic happens under this lock")
    }

    async fn insert(&self, client: &Client, block: &NativeBlock, token: u32) -> Result<(), Error> {
        let mut insert = (client.clone().with_header("Content-Encoding", "zstd"))
            .insert_formatted_with(format!("INSERT INTO {} FORMAT Native", self.table.in_sql()))
            .with_setting(
                "insert_deduplication_token",
                format!("{:016x}-{}-{token}", block.id.batch, block.id.witness.last_seen.as_micros()),
            );
        insert.send(block.bytes.clone()).await?;
        insert.end().await
    }
}

impl Target for Inserter {
    type Packer = BlockPacker;

    async fn send(&self, block: &mut NativeBlock) -> Result<(), DeliveryFailure> {
        let (client, mut tokens) = (ask(&self.table, self.exact_client()).await?, 0..TOKENS);
        let mut follows = 0;
        loop {
            let confirmed = self.witnesses().count();
            match (ask(&self.table, self.state_of(&client, block)).await?, tokens.next()) {
                (BlockState::Stored, _) => {
                    self.witnesses().add(block.id, follows);
                    return Ok(());
                }
                (BlockState::Expired, _) | (BlockState::MaybeExpired, None) => {
                    let warn =
                        || tracing::warn!("records that the TTL of {} deletes are left out", self.table);
                    self.expiry_warning.call_once(warn);
                    return Ok(());
                }
                (_, Some(token)) => {
                    follows = confirmed;
                    ask(&self.table, self.insert(&client, block, token)).await?;
                }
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

    async fn vouch(&self) -> Result<Option<String>, DeliveryFailure> {
        let asked = self.witnesses().clone();
        if self.lacks(&asked).await? {
            return Err(DeliveryFailure::Lasting(GoneBack.into()));
        }
        self.witnesses().thin_out(asked.count());
        Ok(Some(self.own_witnesses()))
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
