//! Keeps a sink's late gaps in the [`progress`] table, where searches and the views join them to the records.

use std::collections::{BTreeMap, HashSet};

use clickhouse::Client;
use clickhouse::error::Error;
use crosstap_export::late_gaps::{LateGaps, decode_line, line};
use crosstap_export::layout::{LATE_GAPS, minute_folder};
use crosstap_report::{FoundRecords, TimeRange};

use super::{TableAddress, is_denied, progress};

/// The late gaps of a table's sinks, by their ids.
#[derive(Clone, Default)]
pub struct SinksGaps(BTreeMap<u64, LateGaps>);

impl SinksGaps {
    /// Adds those of another server that it lacks.
    pub fn and(mut self, other: SinksGaps) -> SinksGaps {
        for (sink, gaps) in other.0 {
            let own = &mut self.0.entry(sink).or_default().0;
            own.extend(gaps.0);
            own.sort_by_cached_key(line);
            own.dedup();
        }
        self
    }

    pub fn all(&self) -> LateGaps {
        LateGaps(self.0.values().flat_map(|gaps| gaps.0.clone()).collect())
    }

    /// Gives each record the marks of the gaps of its own one of the `sinks`. A row that names none gets those of all.
    pub fn mark(&self, found: &mut FoundRecords, sinks: &[u64]) -> Result<(), crosstap_export::FormatError> {
        let mut numbered = BTreeMap::from([(0, self.all().numbered(&mut found.labels)?)]);
        for (&sink, gaps) in &self.0 {
            numbered.insert(sink, gaps.numbered(&mut found.labels)?);
        }
        for (record, sink) in found.records.iter_mut().zip(sinks) {
            numbered.get(sink).inspect(|gaps| record.mark_late(gaps));
        }
        Ok(())
    }
}

/// The key of the gap at `path`. Paths sort by the last minute that they mark.
///
/// Release 0.9.0 put a space before the id, so the statement that its manual gives to forget a sink deleted the gaps too.
pub fn key(records: &TableAddress, sink_id: &str, path: &str) -> String {
    format!("{}{path}@{sink_id}", prefix(records))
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
pub async fn read(client: &Client, records: &TableAddress, time: TimeRange) -> Result<SinksGaps, Error> {
    if progress::columns(client, records).await?.is_empty() {
        return Ok(SinksGaps::default());
    }
    let sql = format!(
        "SELECT DISTINCT reinterpretAsUInt64(reverse(unhex(right(records, 16)))), progress FROM {} WHERE startsWith(records, ?) AND records >= ?",
        progress::beside(records).in_sql()
    );
    let first = prefix(records) + &minute_folder(LATE_GAPS, time.minutes().start);
    let lines: Vec<(u64, String)> =
        match client.query(&sql).bind(prefix(records)).bind(first).fetch_all().await {
            Err(error) if is_denied(&error) => Vec::new(),
            lines => lines?,
        };
    let mut gaps = BTreeMap::<u64, LateGaps>::new();
    for (sink, line) in lines {
        let gap = decode_line(line.as_bytes())
            .map_err(|cause| Error::Custom(format!("a late gap in crosstap_progress: {cause}")))?;
        gaps.entry(sink).or_default().0.extend(LateGaps(vec![gap]).within(&time.minutes()).0);
    }
    Ok(SinksGaps(gaps))
}
