//! A table's definition as the server has it now.

use clickhouse::Client;
use clickhouse::error::Error;

use super::TableAddress;
use super::place::SPREAD;
use super::schema::{ADDRESSES, BLOCKS, TOKEN_WINDOW};
use super::ttl::TtlRules;

/// The kinds of table that can hold each record exactly once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Engine {
    Plain,
    Replicated,
    /// As in ClickHouse Cloud.
    Shared,
}

impl Engine {
    /// The table's setting for how many inserts' tokens it remembers.
    pub fn token_window(self) -> &'static str {
        if self == Engine::Plain { TOKEN_WINDOW.0 } else { "replicated_deduplication_window" }
    }
}

pub struct Definition {
    pub engine_name: String,
    pub has_blocks_projection: bool,
    pub columns: Vec<String>,
    /// What its column [`ADDRESSES`] says.
    pub addresses: Option<String>,
    /// What its column [`SPREAD`] says.
    pub place: Option<String>,
    pub ttl: TtlRules,
    /// Whether it would take the same insert twice.
    pub forgets_tokens: bool,
}

impl Definition {
    /// `None` if there is no such table. It fails if the table has another place among its servers than its address says.
    pub async fn read(client: &Client, table: &TableAddress) -> Result<Option<Definition>, Error> {
        let about_table = |sql| client.query(sql).bind(&table.database).bind(&table.name);
        let found = about_table(
            "SELECT engine_full, create_table_query FROM system.tables WHERE database = ? AND name = ?",
        );
        let Some((engine, creation)) = found.fetch_all::<(String, String)>().await?.pop() else {
            return Ok(None);
        };
        let columns = about_table(
            "SELECT name, default_expression FROM system.columns WHERE database = ? AND table = ?",
        );
        let found = Definition::new(&engine, &creation, columns.fetch_all().await?);
        found.check_place(table).map(|()| Some(found))
    }

    /// Each column comes with its default.
    fn new(engine: &str, creation: &str, columns: Vec<(String, String)>) -> Definition {
        let constant = |wanted| {
            columns
                .iter()
                .find(|(name, _)| name == wanted)
                .map(|(_, text)| text.trim_matches('\'').to_owned())
        };
        let is_plain = engine.starts_with("MergeTree");
        let setting = if is_plain { Engine::Plain } else { Engine::Replicated }.token_window();
        let window = engine.split_once(&format!(" {setting} = "));
        Definition {
            engine_name: engine.chars().take_while(char::is_ascii_alphanumeric).collect(),
            has_blocks_projection: creation.contains(&format!("PROJECTION {BLOCKS} ")),
            forgets_tokens: window.map_or(is_plain, |(_, size)| size.starts_with('0')),
            addresses: constant(ADDRESSES),
            place: constant(SPREAD),
            columns: columns.into_iter().map(|(name, _)| name).collect(),
            ttl: TtlRules::parse(engine),
        }
    }

    pub async fn of_existing(client: &Client, table: &TableAddress) -> Result<Definition, Error> {
        let found = Definition::read(client, table).await?;
        found.ok_or_else(|| Error::SchemaMismatch("the table has been dropped".into()))
    }

    /// All but `last_seen`.
    pub fn other_columns(&self) -> Vec<&str> {
        self.columns.iter().map(String::as_str).filter(|&name| name != "last_seen").collect()
    }

    /// Fails unless the table stores each insert whole before it answers, and keeps its rows as they are.
    pub fn engine(&self) -> Result<Engine, Error> {
        let reason = match self.engine_name.as_str() {
            "MergeTree" => return Ok(Engine::Plain),
            "ReplicatedMergeTree" => return Ok(Engine::Replicated),
            "SharedMergeTree" => return Ok(Engine::Shared),
            "Distributed" => "it may answer before its shards have the rows, and they take a block in pieces",
            name if name.ends_with("MergeTree") => "it merges different records into one row",
            _ => "it does not store an insert whole and only once",
        };
        Err(Error::SchemaMismatch(format!(
            "a table with the engine {} cannot be given each record exactly once: {reason}. Ship to a MergeTree, \
             which may be replicated",
            self.engine_name
        )))
    }

    fn check_place(&self, table: &TableAddress) -> Result<(), Error> {
        const FIXED: &str =
            "A table's servers are fixed. To change their number, ship to a new database or table";
        let named = table.place;
        let problem = match (&self.place, named.column()) {
            (None, None) => return Ok(()),
            (Some(held), _) if *held == named.to_string() => return Ok(()),
            (Some(held), _) => format!(
                "it has only the records of server {held}, and is named as server {named}. Name all its servers, with commas \
                 between them, each once and in the order of the first run. {FIXED}"
            ),
            (None, Some(column)) => format!(
                "it was made for all records, and is named as server {named}. {FIXED}. If you made it for this and it is \
                 empty, run: ALTER TABLE {} ADD COLUMN {column}",
                table.in_sql()
            ),
        };
        Err(Error::SchemaMismatch(problem))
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The engine that the other tests run has neither replicas nor shards.
    #[test]
    fn an_engine_that_doubles_or_merges_rows_is_refused_with_the_reason() {
        for (engine, reason) in [
            (
                "ReplicatedReplacingMergeTree('/tables/{uuid}', '{replica}') ORDER BY a",
                "merges different records",
            ),
            ("Distributed('all', 'flows', 'shard', rand())", "before its shards have the rows"),
        ] {
            let refusal = Definition::new(engine, "", Vec::new()).engine().unwrap_err();
            assert!(refusal.to_string().contains(reason), "{engine}");
        }
    }

    #[test]
    fn each_engine_remembers_tokens_by_its_own_setting() {
        for (engine, forgets) in [
            ("MergeTree ORDER BY a", true),
            ("MergeTree ORDER BY a SETTINGS non_replicated_deduplication_window = 9", false),
            (
                "ReplicatedMergeTree('/a', 'b') ORDER BY a SETTINGS non_replicated_deduplication_window = 0",
                false,
            ),
            ("SharedMergeTree ORDER BY a SETTINGS replicated_deduplication_window = 0", true),
        ] {
            assert_eq!(Definition::new(engine, "", Vec::new()).forgets_tokens, forgets, "{engine}");
        }
    }
}
