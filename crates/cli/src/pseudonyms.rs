//! The options for pseudonyms, which `ship` makes and `records` and `console` search by.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use crosstap_output::{Pseudonyms, TableSearch};
use ipnet::IpNet;

#[derive(clap::Args)]
pub struct PseudonymArgs {
    // Keeps subscribers' addresses out of the target. Off, since it needs a key and costs CPU time. Give it if people
    // read the target who may not know who is behind a connection. See journal/shipping.md.
    /// The target holds pseudonyms for subscribers' addresses, made with the 64 hexadecimal digits in this file
    #[arg(long, value_name = "FILE")]
    pseudonym_key: Option<PathBuf>,
    /// The prefixes whose addresses have pseudonyms [default: all addresses]
    #[arg(long, value_name = "PREFIX,...", value_delimiter = ',', value_parser = crosstap_export::parse_prefix, requires = "pseudonym_key")]
    subscribers: Vec<IpNet>,
}

impl PseudonymArgs {
    pub fn has_key(&self) -> bool {
        self.pseudonym_key.is_some()
    }

    pub fn load(&self) -> anyhow::Result<Option<Pseudonyms>> {
        let Some(path) = &self.pseudonym_key else { return Ok(None) };
        let read = || Pseudonyms::new(&std::fs::read_to_string(path)?, &self.subscribers);
        read().map(Some).with_context(|| format!("pseudonym key {}", path.display()))
    }

    /// A search of the table in ClickHouse, if one is named.
    pub fn search(&self, table: Option<&str>) -> anyhow::Result<Option<TableSearch>> {
        ensure!(
            table.is_some() || self.pseudonym_key.is_none(),
            "--pseudonym-key is for searching ClickHouse; a sink holds the real addresses"
        );
        table.map(|table| TableSearch::new(table.parse()?, self.load()?)).transpose()
    }
}
