//! Puts an earlier period's main figures beside a report's.

use std::collections::BTreeMap;

use crosstap_export::layout::minutes_text;
use crosstap_sink::{Expired, FileKind};
use crosstap_timing::{MICROSECOND, MINUTE, Micros};

use crate::text::Value;
use crate::time::now;
use crate::{By, Query, ReportError, ReportTable, TimeRange};

macro_rules! with_earlier {
    ($($column:literal),*) => { [$(($column, concat!("earlier_", $column))),*] };
}

/// The columns that are compared, if a report has them, each with the name of its earlier value.
const COMPARED: [(&str, &str); 16] = with_earlier!(
    "connections",
    "packets",
    "attempts",
    "failed",
    "established_pct",
    "asymmetric_pct",
    "retransmitted_pct",
    "lost_between_taps",
    "lost_pct",
    "missed_pct",
    "delay_mean_us",
    "rtt_mean_us",
    "rtt_p50_us",
    "rtt_p99_us",
    "client_rtt_p50_us",
    "server_rtt_p50_us"
);

/// The same question about an earlier period.
pub struct Earlier {
    pub query: Query,
    shift: Micros,
}

impl Earlier {
    /// The earlier question that `query` is compared with. `None` if it asks for no comparison.
    pub fn of(query: &Query, by: By) -> Result<Option<Earlier>, ReportError> {
        let Some(shift) = query.compare else { return Ok(None) };
        let offset = Micros::from_duration(shift);
        let from = query.time.from.ok_or(ReportError::Question("a comparison needs --from"))?;
        let from = from
            .checked_sub(offset)
            .ok_or(ReportError::Question("the earlier period would begin before 1970"))?;
        if offset.is_zero() || !(offset % (by.unit().map_or(1, |unit| unit.minutes) * MINUTE)).is_zero() {
            return Err(ReportError::Question(
                "--compare must be whole minutes, or whole hours, days or weeks if the rows are",
            ));
        }
        let to = query.time.to.unwrap_or_else(now).saturating_sub(offset).max(from + MICROSECOND);
        let time = TimeRange { from: Some(from), to: Some(to) };
        Ok(Some(Earlier { query: Query { time, limit: None, ..query.clone() }, shift: offset }))
    }

    /// Adds the columns of `earlier`, which answers its query, to `table`. Rows that only it has come last, up to `limit`.
    pub fn join(
        &self,
        table: &mut ReportTable,
        mut earlier: ReportTable,
        limit: Option<usize>,
        expired: Expired,
    ) {
        let (keys, width) = (table.key_columns(), table.columns.len());
        let position = |column| table.columns.iter().position(|&own| own == column);
        let (compared, names): (Vec<_>, Vec<&str>) =
            COMPARED.into_iter().filter_map(|(column, name)| Some((position(column)?, name))).unzip();
        for row in &mut earlier.rows {
            if let [Value::Time(start)] = &mut row[..keys] {
                *start += self.shift;
            }
        }
        let key = |row: &[Value]| Vec::from_iter(row[..keys].iter().map(Value::for_table));
        let mut unmatched = BTreeMap::from_iter(earlier.rows.iter().map(|row| (key(row), row)));
        for row in &mut table.rows {
            let old = unmatched.remove(&key(row));
            row.extend(compared.iter().map(|&at| old.map_or(Value::Null, |old| old[at].clone())));
        }
        for old in earlier.rows.iter().filter(|old| unmatched.contains_key(&key(old))) {
            let mut row = old[..keys].to_vec();
            row.resize(width, Value::Null);
            row.extend(compared.iter().map(|&at| old[at].clone()));
            table.rows.push(row);
        }
        table.rows.truncate(limit.unwrap_or(usize::MAX));
        table.columns.extend(names);
        let minutes = self.query.time.minutes();
        if earlier.rows.is_empty() && expired.kept(FileKind::Summaries, &minutes) == minutes {
            table.notes.push(format!("The earlier period, {}, has no such traffic.", minutes_text(minutes)));
        }
        earlier.notes.retain(|note| !table.notes.contains(note));
        table.notes.extend(earlier.notes.iter().map(|note| format!("In the earlier period: {note}")));
        table.problems.append(&mut earlier.problems);
    }
}
