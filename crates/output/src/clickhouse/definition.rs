//! A table's definition as the server has it now.

use clickhouse::Client;
use clickhouse::error::Error;

use super::TableAddress;
use super::schema::{ADDRESSES, BLOCKS, TOKEN_WINDOW};
use super::ttl::TtlRules;

pub struct Definition {
    pub engine: String,
    pub has_blocks_projection: bool,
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
        let found = about_table(
            "SELECT engine_full, create_table_query FROM system.tables WHERE database = ? AND name = ?",
        );
        let Some((engine, creation)) = found.fetch_all::<(String, String)>().await?.pop() else {
            return Ok(None);
        };
        let columns = about_table(
            "SELECT name, default_expression FROM system.columns WHERE database = ? AND table = ?",
        );
        Ok(Some(Definition::new(&engine, &creation, columns.fetch_all().await?)))
    }

    /// Each column comes with its default.
    fn new(engine: &str, creation: &str, columns: Vec<(String, String)>) -> Definition {
        let addresses = columns.iter().find(|(name, _)| name == ADDRESSES);
        let window = engine.split_once(&format!("{} = ", TOKEN_WINDOW.0));
        Definition {
            engine: engine.chars().take_while(char::is_ascii_alphanumeric).collect(),
            has_blocks_projection: creation.contains(&format!("PROJECTION {BLOCKS} ")),
            forgets_tokens: window.is_none_or(|(_, size)| size.starts_with('0')),
            addresses: addresses.map(|(_, word)| word.trim_matches('\'').to_owned()),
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

    /// Fails unless the table shows each insert at once to every query, and keeps its rows as they are.
    pub fn check_engine(&self) -> Result<(), Error> {
        let reason = match self.engine.as_str() {
            "MergeTree" => return Ok(()),
            "Distributed" => "it may answer before its shards have the rows, and they take a block in pieces",
            name if name.starts_with("Replicated") || name.starts_with("Shared") => {
                "a replica that is behind lacks blocks that another has taken, and an address does not show how many \
                 replicas it leads to"
            }
            name if name.ends_with("MergeTree") => "it merges different records into one row",
            _ => "it does not store an insert whole and only once",
        };
        Err(Error::SchemaMismatch(format!(
            "a table with the engine {} cannot be given each record exactly once: {reason}. Ship to a plain MergeTree \
             on one server",
            self.engine
        )))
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
    fn replicated_and_distributed_tables_are_refused_with_the_reason() {
        let check = |engine| {
            Definition::new(engine, "", Vec::new()).check_engine().map_err(|error| error.to_string())
        };
        assert_eq!(check("MergeTree PARTITION BY toDate(last_seen) ORDER BY client_ip"), Ok(()));
        for (engine, reason) in [
            (
                "ReplicatedMergeTree('/tables/{uuid}', '{replica}') ORDER BY client_ip",
                "a replica that is behind",
            ),
            ("SharedMergeTree ORDER BY client_ip", "a replica that is behind"),
            ("Distributed('all', 'flows', 'shard', rand())", "before its shards have the rows"),
        ] {
            assert!(check(engine).unwrap_err().contains(reason), "{engine}");
        }
    }
}
