//! Makes a table ready for a shipper. It changes only what differs, so that a user who may only read and insert can ship
//! to one that is ready.

use clickhouse::Client;
use clickhouse::error::Error;

use super::definition::{Definition, Engine};
use super::ttl::TtlRules;
use super::{TableAddress, is_denied, progress, schema};
use crate::target::Needs;

pub const CURE: &str = "Give the same as then, or ship to a new table";

pub struct Prepared {
    pub engine: Engine,
    /// Its rules until now, if they have been changed.
    pub earlier_rules: Option<TtlRules>,
}

pub async fn prepare(client: &Client, table: &TableAddress, needs: &Needs) -> Result<Prepared, Error> {
    let (name, run) = (table.in_sql(), async |sql: &str| client.query_raw(sql).execute().await);
    if let Some(sql) = progress::purge_addresses(client, table).await? {
        tracing::error!(
            "searchers can read clients' addresses in crosstap_progress until an administrator runs: {sql}"
        );
    }
    match Definition::read(client, table).await? {
        Some(found) => update(client, &name, &found, needs).await?,
        None => {
            let database =
                client.query("SELECT count() FROM system.databases WHERE name = ?").bind(&table.database);
            if database.fetch_one::<u64>().await? == 0 {
                run(&format!("CREATE DATABASE IF NOT EXISTS `{}`", table.database)).await?;
            }
            run(&schema::create_table(&name, &needs.addresses, table.place, &needs.first_rules)).await?;
        }
    }
    // Another shipper may have been first to create or update it.
    let definition = own_definition(client, table, &needs.addresses).await?;
    let engine = definition.engine()?;
    let Definition { ttl: present, forgets_tokens, has_blocks_projection, .. } = definition;
    if forgets_tokens {
        run(&format!(
            "ALTER TABLE {name} MODIFY SETTING {} = {}",
            engine.token_window(),
            schema::TOKEN_WINDOW.1
        ))
        .await?;
    }
    if !has_blocks_projection {
        let sql = schema::add_blocks_projection(&name);
        match run(&sql).await {
            Err(error) if is_denied(&error) => {
                tracing::warn!("shipping is slow until an administrator runs: {sql}")
            }
            outcome => outcome?,
        }
    }
    let wanted = needs.keep.map(|keep| present.keeping(keep)).filter(|wanted| *wanted != present);
    if let Some(wanted) = &wanted {
        run(&format!("ALTER TABLE {name} MODIFY TTL {}", wanted.in_sql())).await?;
    }
    Ok(Prepared { engine, earlier_rules: wanted.map(|_| present) })
}

/// Fails unless the table says that it holds these `addresses`.
pub async fn own_definition(
    client: &Client,
    table: &TableAddress,
    addresses: &str,
) -> Result<Definition, Error> {
    let found = Definition::read(client, table).await?.filter(|found| found.addresses.is_some());
    let found =
        found.ok_or_else(|| Error::SchemaMismatch("the table has been dropped or replaced".into()))?;
    found.engine()?;
    found.check_addresses(addresses, CURE).map(|()| found)
}

async fn is_empty(client: &Client, table: &str) -> Result<bool, Error> {
    Ok(client
        .query_raw(&format!("SELECT true FROM {table} LIMIT 1"))
        .fetch_optional::<bool>()
        .await?
        .is_none())
}

/// Adds the columns that a table of an earlier release lacks.
async fn update(client: &Client, table: &str, found: &Definition, needs: &Needs) -> Result<(), Error> {
    if ![schema::BATCH, schema::IP_VERSION]
        .iter()
        .all(|(name, _)| found.columns.iter().any(|own| own == name))
    {
        return Err(Error::SchemaMismatch(
            "this table is not one of crosstap's records; name another".into(),
        ));
    }
    found.engine()?;
    found.check_addresses(&needs.addresses, CURE)?;
    let Some(sql) = schema::add_columns(table, &found.columns, &needs.addresses) else { return Ok(()) };
    if found.addresses.is_none() && !needs.is_registered && !is_empty(client, table).await? {
        return Err(Error::SchemaMismatch(format!(
            "neither the table nor this shipper's cursor says whether its rows have pseudonyms. If they were shipped \
             with the same --pseudonym-key and --subscribers as now, or like now without, run: {sql}"
        )));
    }
    match client.query_raw(&sql).execute().await {
        Err(error) if is_denied(&error) => Err(Error::SchemaMismatch(format!(
            "the table lacks columns of this release, and this user may not add them. Let an administrator run: {sql}"
        ))),
        outcome => outcome,
    }
}
