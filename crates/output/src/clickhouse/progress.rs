//! The small table beside the records in which shippers state their [`Progress`], since a search has no sink to look at.

use std::time::Duration;

use clickhouse::Client;
use clickhouse::error::Error;
use crosstap_sink::{Progress, Stated};

use super::TableAddress;
use super::presence::has_gone_back;
use super::witnesses::Witnesses;

/// One serves all tables of its database.
const NAME: &str = "crosstap_progress";
/// A table that is dropped and made anew has another key.
const KEY: &str =
    "(SELECT concat(name, ' ', toString(uuid)) FROM system.tables WHERE database = ? AND name = ?)";

/// A time by the server's clock, in microseconds. So the hosts' clocks neither order nor age the statements.
#[derive(Clone, Copy)]
pub struct ServerTime(i64);

fn beside(records: &TableAddress) -> TableAddress {
    TableAddress { name: NAME.into(), ..records.clone() }
}

/// A user without rights to it does not see it.
async fn exists(client: &Client, records: &TableAddress) -> Result<bool, Error> {
    let count = client.query("SELECT count() FROM system.tables WHERE database = ? AND name = ?");
    Ok(count.bind(&records.database).bind(NAME).fetch_one::<u64>().await? > 0)
}

pub async fn create(client: &Client, records: &TableAddress) -> Result<(), Error> {
    if exists(client, records).await? {
        return Ok(());
    }
    let sql = format!(
        "CREATE TABLE IF NOT EXISTS {} (records String, as_of_us Int64, progress String, witnesses String) \
         ENGINE = ReplacingMergeTree(as_of_us) ORDER BY records",
        beside(records).in_sql()
    );
    client.query_raw(&sql).execute().await
}

pub async fn now(client: &Client) -> Result<ServerTime, Error> {
    client.query("SELECT toUnixTimestamp64Micro(now64(6))").fetch_one().await.map(ServerTime)
}

/// The latest statement of any share.
pub async fn read(client: &Client, records: &TableAddress) -> Result<Stated, Error> {
    if !exists(client, records).await? {
        return Ok(Stated::Nothing);
    }
    let sql = format!(
        "SELECT toUnixTimestamp64Micro(now64(6)) - as_of_us AS age_us, progress, witnesses FROM {} \
         WHERE records = {KEY} ORDER BY as_of_us DESC LIMIT 1",
        beside(records).in_sql()
    );
    match client
        .query(&sql)
        .bind(&records.database)
        .bind(&records.name)
        .fetch_optional::<(i64, String, String)>()
        .await
    {
        Ok(Some((age_us, json, witnesses))) => {
            if has_gone_back(client, records, &Witnesses::from_lines(&witnesses)).await? {
                return Ok(Stated::Outdated);
            }
            Ok(Stated::of_json(json.as_bytes(), Duration::from_micros(age_us.try_into().unwrap_or(0))))
        }
        Ok(None) => Ok(Stated::Nothing),
        Err(Error::BadResponse(text)) if text.contains("(ACCESS_DENIED)") => Ok(Stated::Nothing),
        Err(error) => Err(error),
    }
}

/// The statement holds for as long as the table has the `witnesses`.
pub async fn write(
    client: &Client,
    records: &TableAddress,
    as_of: ServerTime,
    progress: &Progress,
    witnesses: &str,
) -> Result<(), Error> {
    let insert = client.query(&format!("INSERT INTO {} SELECT {KEY}, ?, ?, ?", beside(records).in_sql()));
    let keyed = insert.bind(&records.database).bind(&records.name);
    keyed.bind(as_of.0).bind(progress.to_json()).bind(witnesses).execute().await
}
