//! Reads the summaries that a question needs, and builds its table.

use crosstap_export::Problem;
use crosstap_export::layout::MINUTE_US;
use crosstap_export::summary::{Aggregate, LinkStats, NO_NAME, Summary, Wanted};
use crosstap_sink::{Sink, SinkError, Source, audit};
use futures::TryStreamExt;

use crate::measures::Cells;
use crate::missing::MissingTaps;
use crate::notes::Doubts;
use crate::text::Value;
use crate::view::{NO_KEY, View};
use crate::{By, Kind, Query, Table, load};

#[derive(Debug, thiserror::Error)]
pub enum ReportError {
    /// The question cannot be answered as it was put.
    #[error("{0}")]
    Question(&'static str),
    #[error(transparent)]
    Sink(#[from] SinkError),
}

/// Answers from the sink's summaries alone. `docs/reports.md` defines the columns.
pub async fn report(sink: &Sink, kind: Kind, query: &Query) -> Result<Table, ReportError> {
    let (by, scope) = query.plan(kind)?;
    let blank = View { summary: &Summary::default(), kind, by, scope, query, has_retired: false };
    let unpaired = audit(sink, query.time.minutes(), Source::Summaries);
    let (mut table, unpaired) = futures::try_join!(tabulate(sink, blank), unpaired)?;
    table.problems.extend(unpaired);
    Problem::keep_first_of_each_file(&mut table.problems);
    Ok(table)
}

/// `blank` is the question's view of an empty summary.
async fn tabulate(sink: &Sink, blank: View<'_>) -> Result<Table, SinkError> {
    let View { kind, by, scope, query, .. } = blank;
    let is_of_links = by == By::Link || query.link.is_some();
    let links =
        is_of_links || kind == Kind::Taps || (kind == Kind::Loss && matches!(by, By::Total | By::Tap));
    let wanted = Wanted { scope: Some(scope), links, servers: by == By::Server };

    let (mut all, mut missing, mut doubts) = (Summary::default(), MissingTaps::default(), Doubts::default());
    let mut rows = Vec::new();
    let mut minutes = std::pin::pin!(load::each_minute(sink, query.time.minutes(), wanted));
    while let Some((minute, summary)) = minutes.try_next().await? {
        missing.add(minute, &summary);
        doubts.add(&summary);
        if by == By::Minute {
            rows.extend(minute_row(minute, View { summary: &summary, ..blank }));
            all.problems.extend(summary.problems);
        } else {
            all.merge(&summary);
        }
    }

    let mut problems = std::mem::take(&mut all.problems);
    let view = View { summary: &all, has_retired: missing.has_retired(), ..blank };
    let nothing = Aggregate::default();
    let (mut header, mut rows) = match (kind, by) {
        (Kind::Gaps, _) => (MissingTaps::blank_row(), missing.rows(query)),
        (Kind::Taps, _) => {
            let wanted = Wanted { links: false, ..wanted };
            let before = load::latest_before(sink, query.time.minutes().start, wanted).await?;
            problems.extend(before.iter().flat_map(|before| before.problems.clone()));
            (blank.tap_row(NO_NAME, None, None), view.tap_rows(before.as_ref()))
        }
        (_, By::Minute) => (minute_cells(0, blank, &MissingTaps::default()), rows),
        _ if is_of_links => (blank.link_row(NO_KEY, &LinkStats::default()), view.link_rows()),
        (_, By::Server) => (blank.server_row(String::new(), &nothing, 0.0), view.server_rows()),
        _ => (blank.aggregate_row(NO_KEY, &nothing, &[]), view.aggregate_rows()),
    };
    rows.truncate(query.limit.unwrap_or(usize::MAX));
    if kind != Kind::Gaps && by != By::Minute {
        let cells = missing.cells();
        rows.iter_mut().chain([&mut header]).for_each(|row| row.extend_from_slice(&cells));
    }
    Ok(Table {
        columns: header.into_iter().map(|(name, _)| name).collect(),
        rows: rows.into_iter().map(|row| row.into_iter().map(|(_, value)| value).collect()).collect(),
        notes: doubts.notes(kind, by, is_of_links, &missing),
        problems,
    })
}

/// A minute has a row if it has traffic that passes the filters, or if a missing tap leaves that open.
fn minute_row(minute: u64, view: View) -> Option<Cells> {
    let mut missing = MissingTaps::default();
    missing.add(minute, view.summary);
    let has_traffic = match view.query.link {
        Some(_) => view.links().next().is_some(),
        None => view.aggregates().next().is_some(),
    };
    (has_traffic || missing.has_missing())
        .then(|| minute_cells(minute, View { has_retired: missing.has_retired(), ..view }, &missing))
}

fn minute_cells(minute: u64, view: View, missing: &MissingTaps) -> Cells {
    let nothing = Aggregate::default();
    let measures = match view.query.link {
        Some(_) => view.link_measures(view.links().next().map(|(_, link)| link)),
        None => view.aggregate_row(NO_KEY, view.aggregates().next().map_or(&nothing, |(_, row)| row), &[]),
    };
    [vec![("minute", Value::Time((minute * MINUTE_US) as i64))], measures, missing.cells()].concat()
}
