//! CSV files whose columns are looked up by name.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result};

pub struct Row(HashMap<String, String>);

pub fn read<T>(path: &Path, parse: impl Fn(&Row) -> Result<T>) -> Result<Vec<T>> {
    let rows =
        || csv::Reader::from_path(path)?.deserialize().map(|row| parse(&Row(row?))).collect::<Result<_>>();
    rows().with_context(|| path.display().to_string())
}

impl Row {
    pub fn has(&self, column: &str) -> bool {
        self.0.contains_key(column)
    }

    /// `None` for an empty cell.
    pub fn optional<T: FromStr>(&self, column: &str) -> Result<Option<T>> {
        let cell = self.0.get(column).with_context(|| format!("no column {column}"))?;
        if cell.is_empty() {
            return Ok(None);
        }
        cell.parse().ok().with_context(|| format!("{column} is {cell:?}")).map(Some)
    }

    pub fn get<T: FromStr + Default>(&self, column: &str) -> Result<T> {
        Ok(self.optional(column)?.unwrap_or_default())
    }

    pub fn endpoint(&self, address: &str, port: &str) -> Result<SocketAddr> {
        Ok(SocketAddr::new(
            self.optional(address)?.with_context(|| format!("{address} is empty"))?,
            self.get(port)?,
        ))
    }
}
