//! A table's definition as the server has it now.

use clickhouse::Client;
use clickhouse::error::Error;

use super::TableAddress;
use super::schema::{ADDRESSES, TOKEN_WINDOW};
use super::ttl::TtlRules;

pub struct Definition {
    pub columns: Vec<String>,
    /// What its column [`ADDRESSES`] says.
    pub addresses: Option<String>,
    pub ttl: TtlRules,
    /// Whether it would take the same insert twice.
    pub forgets_tokens: bool,
}

impl Definition {
    /// `None` if there is no such table.
    pub async fn read(client: &Client, table: &TableAddress) -> Result<Option<Definition>, Error> {
        let about_table = |sql| client.query(sql).bind(&table.database).bind(&table.name);
        let engine = about_table("SELECT engine_full FROM system.tables WHERE database = ? AND name = ?");
        let Some(engine) = engine.fetch_all::<String>().await?.pop() else { return Ok(None) };
        let columns = about_table(
            "SELECT name, default_expression FROM system.columns WHERE database = ? AND table = ?",
        );
        let columns: Vec<(String, String)> = columns.fetch_all().await?;
        let addresses = columns.iter().find(|(name, _)| name == ADDRESSES);
        let window = engine.split_once(&format!("{} = ", TOKEN_WINDOW.0));
        Ok(Some(Definition {
            forgets_tokens: engine.starts_with("MergeTree")
                && window.is_none_or(|(_, size)| size.starts_with('0')),
            addresses: addresses.map(|(_, word)| word.trim_matches('\'').to_owned()),
            columns: columns.into_iter().map(|(name, _)| name).collect(),
            ttl: TtlRules::parse(&engine),
        }))
    }

    /// Fails if the table says that it holds other addresses than these.
    pub fn check_addresses(&self, addresses: &str, cure: &str) -> Result<(), Error> {
        match self.addresses.as_deref().filter(|&held| held != addresses) {
            None => Ok(()),
            Some(held) => Err(Error::SchemaMismatch(format!(
                "the table began with another --pseudonym-key or other --subscribers: its addresses are {held}, and \
                 these options give {addresses}. {cure}"
            ))),
        }
    }
}
