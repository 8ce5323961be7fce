//! Keeps a sink's late gaps in the [`progress`] table, where searches and the views join them to the records.

use std::collections::HashSet;

use clickhouse::Client;
use clickhouse::error::Error;
use crosstap_export::late_gaps::{LateGaps, decode_line};
use crosstap_export::layout::{LATE_GAPS, minute_folder};
use crosstap_report::TimeRange;

use super::{TableAddress, is_denied, progress};

/// The key of the gap at `path`. Paths sort by the last minute that they mark.
pub fn key(records: &TableAddress, sink_id: &str, path: &str) -> String {
    format!("{}{path} {sink_id}", prefix(records))
}

fn prefix(records: &TableAddress) -> String {
    format!("{} gaps ", records.name)
}

/// The keys of all gaps that the table has.
pub async fn keys(client: &Client, records: &TableAddress) -> Result<HashSet<String>, Error> {
    if progress::columns(client, records).await?.is_empty() {
        return Ok(HashSet::new());
    }
    let sql =
        format!("SELECT records FROM {} WHERE startsWith(records, ?)", progress::beside(records).in_sql());
    Ok(client.query(&sql).bind(prefix(records)).fetch_all().await?.into_iter().collect())
}

/// The gaps that can mark a record which was last seen in `time`. A search's verdict says so if they cannot be read.
pub async fn read(client: &Client, records: &TableAddress, time: TimeRange) -> Result<LateGaps, Error> {
    if progress::columns(client, records).await?.is_empty() {
        return Ok(LateGaps::default());
    }
    let sql = format!(
        "SELECT DISTINCT progress FROM {} WHERE startsWith(records, ?) AND records >= ?",
        progress::beside(records).in_sql()
    );
    let first = prefix(records) + &minute_folder(LATE_GAPS, time.minutes().start);
    let lines: Vec<String> = match client.query(&sql).bind(prefix(records)).bind(first).fetch_all().await {
        Err(error) if is_denied(&error) => Vec::new(),
        lines => lines?,
    };
    let gaps: Result<_, _> = lines.iter().map(|line| decode_line(line.as_bytes())).collect();
    let gaps = gaps.map_err(|cause| Error::Custom(format!("a late gap in crosstap_progress: {cause}")))?;
    Ok(LateGaps(gaps).within(&time.minutes()))
}
