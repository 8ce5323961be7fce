//! Reads the summaries that a question needs, and builds its table.

use crosstap_export::Problem;
use crosstap_export::layout::MINUTE_US;
use crosstap_export::summary::{Aggregate, NO_NAME, Scope, Summary, Wanted};
use crosstap_sink::{Sink, SinkError, Source, audit};
use futures::TryStreamExt;

use crate::dead_links::{DeadLinkFinder, LOOK_BACK_MINUTES};
use crate::measures::Cells;
use crate::missing::MissingTaps;
use crate::notes::Doubts;
use crate::text::Value;
use crate::time::now_us;
use crate::view::{NO_KEY, View};
use crate::{By, Kind, Query, Table, load};

#[derive(Debug, thiserror::Error)]
pub enum ReportError {
    /// The question cannot be answered as it was put.
    #[error("{0}")]
    Question(&'static str),
    #[error("{0}")]
    UnknownName(String),
    #[error(transparent)]
    Sink(#[from] SinkError),
}

/// Answers from the sink's summaries alone. `docs/reports.md` defines the columns.
pub async fn report(sink: &Sink, kind: Kind, query: &Query) -> Result<Table, ReportError> {
    let (by, scope) = query.plan(kind)?;
    query.check_names(sink).await?;
    let blank =
        View { summary: &Summary::default(), kind, by, scope, query, has_retired: false, dead_links: &[] };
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
    let names_dead_links = is_of_links || matches!(kind, Kind::Loss | Kind::Handshakes);
    let links = names_dead_links || kind == Kind::Taps;
    let wanted = Wanted { scope: Some(scope), links, servers: by == By::Server };
    let mut finder = DeadLinkFinder::at(now_us());
    if names_dead_links {
        look_back(sink, query.time.minutes().start, &mut finder).await?;
    }

    let (mut all, mut doubts) = (Summary::default(), Doubts::default());
    let mut missing = MissingTaps::before_minute(query.time.minutes().end);
    let mut rows = Vec::new();
    let mut minutes = std::pin::pin!(load::each_minute(sink, query.time.minutes(), wanted));
    while let Some((minute, summary)) = minutes.try_next().await? {
        missing.add(minute, &summary);
        doubts.add(&summary);
        if names_dead_links {
            finder.add(minute, &summary);
        }
        if by == By::Minute {
            rows.push(MinuteRow::of(minute, View { summary: &summary, ..blank }));
            all.problems.extend(summary.problems);
        } else {
            all.merge(&summary);
        }
    }

    let mut problems = std::mem::take(&mut all.problems);
    let dead_links = &finder.finish(query);
    let view = View { summary: &all, has_retired: missing.has_retired(), dead_links, ..blank };
    let nothing = Aggregate::default();
    let (mut header, mut rows) = match (kind, by) {
        (Kind::Gaps, _) => (MissingTaps::blank_row(), missing.rows(query)),
        (Kind::Taps, _) => {
            let wanted = Wanted { links: false, ..wanted };
            let before = load::latest_before(sink, query.time.minutes().start, wanted).await?;
            problems.extend(before.iter().flat_map(|before| before.problems.clone()));
            (blank.tap_row(NO_NAME, None, None), view.tap_rows(before.as_ref()))
        }
        (_, By::Minute) => {
            let rows = rows.into_iter().map(|row| row.finish(view));
            (
                MinuteRow::of(0, blank).finish(blank).0,
                rows.filter_map(|(cells, is_shown)| is_shown.then_some(cells)).collect(),
            )
        }
        _ if is_of_links => (blank.link_row([None; 2], None), view.link_rows()),
        (_, By::Server) => (blank.server_row(String::new(), &nothing, 0.0), view.server_rows()),
        _ => (
            [blank.aggregate_row(NO_KEY, &nothing, &[]), blank.dead_link_cells(None)].concat(),
            view.aggregate_rows(),
        ),
    };
    rows.truncate(query.limit.unwrap_or(usize::MAX));
    if kind != Kind::Gaps && by != By::Minute {
        let cells = missing.cells();
        rows.iter_mut().chain([&mut header]).for_each(|row| row.extend_from_slice(&cells));
    }
    Ok(Table {
        columns: header.into_iter().map(|(name, _)| name).collect(),
        rows: rows.into_iter().map(|row| row.into_iter().map(|(_, value)| value).collect()).collect(),
        notes: [view.dead_link_notes(), doubts.notes(kind, by, is_of_links, &missing)].concat(),
        problems,
    })
}

/// Gives the finder the minutes before a range. What is wrong with their files is no problem of the range's.
async fn look_back(sink: &Sink, first_minute: u64, finder: &mut DeadLinkFinder) -> Result<(), SinkError> {
    let minutes = first_minute.saturating_sub(LOOK_BACK_MINUTES)..first_minute;
    let wanted = Wanted { scope: Some(Scope::Total), links: true, servers: false };
    let add = |(minute, summary): (u64, Summary)| {
        finder.add(minute, &summary);
        std::future::ready(Ok(()))
    };
    load::each_minute(sink, minutes, wanted).try_for_each(add).await
}

/// A minute's cells, but for the dead links, which only later minutes may show.
struct MinuteRow {
    start_us: u64,
    measures: Cells,
    missing: Cells,
    /// It has traffic that passes the filters, or a missing tap leaves that open.
    is_shown: bool,
}

impl MinuteRow {
    fn of(minute: u64, view: View) -> MinuteRow {
        let missing = MissingTaps::in_minute(minute, view.summary);
        let view = View { has_retired: missing.has_retired(), ..view };
        let (has_traffic, measures) = if view.query.link.is_some() {
            let link = view.links().next();
            (link.is_some(), view.link_measures(link))
        } else {
            let aggregate = view.aggregates().next().map(|(_, aggregate)| aggregate);
            (aggregate.is_some(), view.aggregate_row(NO_KEY, aggregate.unwrap_or(&Aggregate::default()), &[]))
        };
        let is_shown = has_traffic || missing.has_missing();
        MinuteRow { start_us: minute * MINUTE_US, measures, missing: missing.cells(), is_shown }
    }

    /// Also returns whether the row is shown. `view` has the whole range's dead links.
    fn finish(self, view: View) -> (Cells, bool) {
        let in_minute =
            view.dead_links.iter().filter(|dead| dead.overlaps(self.start_us, self.start_us + MINUTE_US));
        let dead_links = &in_minute.cloned().collect::<Vec<_>>();
        let dead = View { dead_links, ..view }.dead_link_cells(None);
        let is_shown = self.is_shown || !(dead.is_empty() || dead_links.is_empty());
        (
            [vec![("minute", Value::Time(self.start_us as i64))], self.measures, dead, self.missing].concat(),
            is_shown,
        )
    }
}
