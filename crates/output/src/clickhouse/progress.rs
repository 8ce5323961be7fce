//! The small table beside the records in which shippers say what a search must know, since that has no sink to look at.
//!
//! | Key | Text |
//! |---|---|
//! | `TABLE sink ID` | The [`Statement`] of the sink with that id |
//! | `TABLE blocks ID DAY` | The blocks that the table should have of that sink's files of that day |
//! | `TABLE gaps PATH@ID` | The line of that sink's [late gap](super::late_gaps) |
//!
//! Of a key's rows, the latest counts. Searchers of all the database's tables read them, so none may hold an address.

use std::collections::BTreeMap;
use std::time::Duration;

use clickhouse::Client;
use clickhouse::error::Error;
use crosstap_sink::{Block, Progress};
use crosstap_timing::spans::Spans;
use serde::{Deserialize, Serialize};

use super::block::put_text;
use super::presence::Tally;
use super::{TableAddress, insert_compressed, is_denied, query};

/// One serves all tables of its database.
const NAME: &str = "crosstap_progress";
const COLUMNS: &str = "records, as_of_us, progress";

/// A time by the server's clock, in microseconds. So the hosts' clocks neither order nor age the statements.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct ServerTime(i64);

/// What a sink's shipper last said. Any share speaks for all.
#[derive(Serialize, Deserialize)]
pub struct Statement {
    /// The cursor's name.
    pub shipper: String,
    /// The sink's address, as the shipper was given it.
    pub sink: String,
    pub progress: Progress,
    /// The minute before which records had left the sink when the shipper began.
    pub gone_before: Option<u64>,
    /// The shipper leaves out the files that end before this minute.
    #[serde(default)]
    pub from_minute: u64,
    /// The second before which TTL rules may have deleted rows or kept them out. The table may have other rules by now.
    #[serde(default)]
    pub expired_before: u64,
    /// Some of this is an earlier run's word, which the shipper has yet to check against the sink or the table.
    #[serde(default)]
    pub is_unchecked: bool,
    /// The table's id. A backup takes it along to another server. Release 0.9.0 left it out.
    #[serde(default)]
    pub table: Option<String>,
    /// The times of the rows that were shipped from files which the sink no longer knows of, as after its restore.
    #[serde(default)]
    pub strays: Spans,
    /// The lists of blocks, by the day of their files.
    pub lists: BTreeMap<u64, BlockList>,
}

/// Describes a list of blocks, so that most searches need not read it.
#[derive(Clone, Serialize, Deserialize)]
pub struct BlockList {
    pub written: ServerTime,
    pub checksum: u64,
    /// The days of its blocks. Only old formats have files of several.
    pub days: Vec<u64>,
    /// The table's tally of those days at a time when it had all of the list.
    pub whole_at: Option<Tally>,
}

impl BlockList {
    pub fn is_of(&self, blocks: &[Block]) -> bool {
        self.checksum == checksum(&list_text(blocks))
    }
}

/// A [`Statement`] as a search finds it.
pub struct FoundStatement {
    pub sink_id: String,
    pub age: Duration,
    /// `None` if it is damaged.
    pub statement: Option<Statement>,
}

pub fn beside(records: &TableAddress) -> TableAddress {
    TableAddress { name: NAME.into(), ..records.clone() }
}

pub fn statement_key(records: &TableAddress, sink_id: &str) -> String {
    format!("{} sink {sink_id}", records.name)
}

pub fn list_key(records: &TableAddress, sink_id: &str, day: u64) -> String {
    format!("{} blocks {sink_id} {day}", records.name)
}

/// It is empty if the table is not there, or if the user has no rights to it.
pub async fn columns(client: &Client, records: &TableAddress) -> Result<Vec<String>, Error> {
    let names = client.query("SELECT name FROM system.columns WHERE database = ? AND table = ?");
    names.bind(&records.database).bind(NAME).fetch_all().await
}

/// Removes the column in which release 0.8.0 kept clients' addresses. For a user who may not, it replaces the rows by ones
/// without, which takes effect as the server merges them. It then returns the statement that removes them at once.
pub async fn purge_addresses(client: &Client, records: &TableAddress) -> Result<Option<String>, Error> {
    if !columns(client, records).await?.iter().any(|name| name == "witnesses") {
        return Ok(None);
    }
    let table = beside(records).in_sql();
    let purge = format!("ALTER TABLE {table} DROP COLUMN IF EXISTS witnesses");
    match client.query_raw(&purge).execute().await {
        Err(error) if is_denied(&error) => {
            let blank = format!(
                "INSERT INTO {table} ({COLUMNS}) SELECT records, as_of_us + 1, progress FROM {table} WHERE witnesses != ''"
            );
            client
                .query_raw(&blank)
                .execute()
                .await
                .or_else(|error| if is_denied(&error) { Ok(()) } else { Err(error) })?;
            Ok(Some(purge))
        }
        outcome => outcome.map(|()| None),
    }
}

pub async fn now(client: &Client) -> Result<ServerTime, Error> {
    client.query("SELECT toUnixTimestamp64Micro(now64(6))").fetch_one().await.map(ServerTime)
}

/// Writes a row, and first creates the table if it is not there.
pub async fn put(
    client: &Client,
    records: &TableAddress,
    key: &str,
    as_of: ServerTime,
    text: &str,
) -> Result<(), Error> {
    let table = beside(records).in_sql();
    if columns(client, records).await?.is_empty() {
        let sql = format!(
            "CREATE TABLE IF NOT EXISTS {table} (records String, as_of_us Int64, progress String) \
             ENGINE = ReplacingMergeTree(as_of_us) ORDER BY records"
        );
        client.query_raw(&sql).execute().await?;
    }
    let mut row = Vec::new();
    put_text(&mut row, key);
    row.extend(as_of.0.to_le_bytes());
    put_text(&mut row, text);
    let row = zstd::encode_all(&row[..], 1).expect("a vector takes every write");
    insert_compressed(client, &format!("INSERT INTO {table} ({COLUMNS}) FORMAT RowBinary"), row.into()).await
}

/// The latest statement of each sink. There is none for a user who may not read them.
pub async fn statements(client: &Client, records: &TableAddress) -> Result<Vec<FoundStatement>, Error> {
    if columns(client, records).await?.is_empty() {
        return Ok(Vec::new());
    }
    let sql = format!(
        "SELECT records, toUnixTimestamp64Micro(now64(6)) - max(as_of_us), argMax(progress, as_of_us) FROM {} \
         WHERE startsWith(records, ?) GROUP BY records ORDER BY records",
        beside(records).in_sql()
    );
    let prefix = statement_key(records, "");
    let found = |(key, age_us, json): (String, i64, String)| FoundStatement {
        sink_id: key[prefix.len()..].into(),
        age: Duration::from_micros(age_us.try_into().unwrap_or(0)),
        statement: serde_json::from_str(&json).ok(),
    };
    match client.query(&sql).bind(&prefix).fetch_all().await {
        Err(error) if is_denied(&error) => Ok(Vec::new()),
        rows => Ok(rows?.into_iter().map(found).collect()),
    }
}

pub fn list_text(blocks: &[Block]) -> String {
    Vec::from_iter(blocks.iter().map(Block::to_string)).join(" ")
}

pub fn checksum(list_text: &str) -> u64 {
    siphasher::sip::SipHasher::new().hash(list_text.as_bytes())
}

/// The latest list under `key`, as far as it is sound.
pub async fn listed_blocks(client: &Client, records: &TableAddress, key: &str) -> Result<Vec<Block>, Error> {
    let sql =
        format!("SELECT argMax(progress, as_of_us) FROM {} WHERE records = ?", beside(records).in_sql());
    let text: String = client.query(&sql).bind(key).fetch_one().await?;
    Ok(text.split_whitespace().filter_map(Block::parse).collect())
}

/// Those of the blocks under `key` that the table lacks, or has with another number of rows. `None` if they are damaged, or older than the `list` says. The server
/// picks them, since a day may have a million.
pub async fn differing_blocks(
    client: &Client,
    records: &TableAddress,
    key: &str,
    list: &BlockList,
) -> Result<Option<Vec<Block>>, Error> {
    let [id, rows] =
        [1, 2].map(|place| format!("reinterpretAsUInt64(reverse(unhex(splitByChar(':', word)[{place}])))"));
    let sql = format!(
        "SELECT arrayStringConcat(arrayFilter(word -> ({id}, {rows}) NOT IN ({}), splitByChar(' ', progress)), ' ') FROM \
         (SELECT progress FROM {} WHERE records = ? AND as_of_us >= ? ORDER BY as_of_us DESC LIMIT 1)",
        query::blocks_of_days(&records.in_sql(), &list.days),
        beside(records).in_sql()
    );
    let text = client.query(&sql).bind(key).bind(list.written.0).fetch_optional::<String>().await?;
    Ok(text.and_then(|text| text.split_whitespace().map(Block::parse).collect()))
}
