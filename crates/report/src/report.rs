//! Builds a report's rows from summaries.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io::{self, Write};

use crate::text::{Format, RowPrinter, Value};
use crosstap_export::Problem;
use crosstap_export::layout::MINUTE_US;
use crosstap_export::summary::{
    Aggregate, HealthSample, Key, LinkStats, NO_NAME, NameId, Scope, Summary, Wanted,
};
use crosstap_sink::{Sink, SinkError, Source, audit};
use futures::TryStreamExt;

use crate::measures::{Cells, count, measures, weight};
use crate::{By, Kind, Query, clocks, health, load};

/// How many of a row's lossiest links the loss report names.
const LINKS_NAMED: usize = 3;

/// The columns that say what a row stands for.
const KEY_COLUMNS: [&str; 8] =
    ["minute", "tap", "c2s_tap", "s2c_tap", "upstream_tap", "downstream_tap", "site", "group"];

#[derive(Debug, thiserror::Error)]
pub enum ReportError {
    /// The question cannot be answered as it was put.
    #[error("{0}")]
    Question(&'static str),
    #[error(transparent)]
    Sink(#[from] SinkError),
}

#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct Table {
    pub columns: Vec<&'static str>,
    pub rows: Vec<Vec<Value>>,
    /// Why the rows may not be the whole answer.
    pub problems: Vec<Problem>,
}

impl Table {
    /// `width` is the screen's, if a table has to fit one.
    pub fn print(&self, out: impl Write, format: Format, width: Option<usize>) -> io::Result<()> {
        let columns = self.columns.iter().map(|&name| name.to_owned()).collect();
        let mut printer = RowPrinter::new(io::BufWriter::new(out), format, columns)?;
        printer.fit(width, self.columns.iter().take_while(|name| KEY_COLUMNS.contains(name)).count());
        self.rows.iter().try_for_each(|row| printer.print(row))?;
        printer.finish()
    }
}

/// Answers from the sink's summaries alone. `docs/reports.md` defines the columns.
pub async fn report(sink: &Sink, kind: Kind, query: &Query) -> Result<Table, ReportError> {
    let plan = query.plan(kind)?;
    let missing = audit(sink, query.time.minutes(), Source::Summaries);
    let (mut table, missing) = futures::try_join!(tabulate(sink, kind, query, plan), missing)?;
    table.problems.extend(missing);
    Problem::keep_first_of_each_file(&mut table.problems);
    Ok(table)
}

async fn tabulate(
    sink: &Sink,
    kind: Kind,
    query: &Query,
    (by, scope): (By, Scope),
) -> Result<Table, SinkError> {
    let mut problems = Vec::new();
    let links = kind == Kind::Taps || (kind == Kind::Loss && matches!(by, By::Total | By::Tap | By::Link));
    let (minutes, wanted) = (query.time.minutes(), Wanted { scope: Some(scope), links });
    let nothing = Summary::default();
    let blank = View { summary: &nothing, kind, by, scope, query };
    let (header, rows) = if by == By::Minute {
        let row = |minute: u64, aggregate: &Aggregate| {
            [vec![("minute", Value::Time((minute * MINUTE_US) as i64))], measures(kind, aggregate)].concat()
        };
        let rows = load::each_minute(sink, minutes, wanted).try_filter_map(|(minute, summary)| {
            problems.extend_from_slice(&summary.problems);
            let aggregate = View { summary: &summary, ..blank }.aggregates().next();
            std::future::ready(Ok(aggregate.map(|(_, aggregate)| row(minute, aggregate))))
        });
        (row(0, &Aggregate::default()), rows.try_collect().await?)
    } else {
        let summary = load::merged(sink, minutes.clone(), wanted).await?;
        problems.extend_from_slice(&summary.problems);
        let view = View { summary: &summary, ..blank };
        match (kind, by) {
            (Kind::Taps, _) => {
                let before =
                    load::latest_before(sink, minutes.start, Wanted { links: false, ..wanted }).await?;
                problems.extend(before.iter().flat_map(|before| before.problems.clone()));
                (blank.tap_row(NO_NAME, None, None), view.tap_rows(before.as_ref()))
            }
            (_, By::Link) => (blank.link_row(NO_KEY, &LinkStats::default()), view.link_rows()),
            _ => (blank.aggregate_row(NO_KEY, &Aggregate::default(), &[]), view.aggregate_rows()),
        }
    };
    let rows = rows.into_iter().take(query.limit.unwrap_or(usize::MAX));
    Ok(Table {
        columns: header.into_iter().map(|(name, _)| name).collect(),
        rows: rows.map(|row: Cells| row.into_iter().map(|(_, value)| value).collect()).collect(),
        problems,
    })
}

const NO_KEY: Key = (NO_NAME, NO_NAME);

/// A summary as one question sees it.
#[derive(Clone, Copy)]
struct View<'a> {
    summary: &'a Summary,
    kind: Kind,
    by: By,
    scope: Scope,
    query: &'a Query,
}

impl<'a> View<'a> {
    fn name(self, id: NameId) -> Option<&'a str> {
        self.summary.names.get(id)
    }

    fn names(self, (first, second): Key) -> [Option<&'a str>; 2] {
        [self.name(first), self.name(second)]
    }

    fn site_of(self, tap: NameId) -> NameId {
        self.summary.sites.get(&tap).copied().unwrap_or(NO_NAME)
    }

    fn text(self, id: NameId) -> Value {
        self.name(id).filter(|name| !name.is_empty()).map_or(Value::Null, |name| Value::Text(name.to_owned()))
    }

    fn passes(self, filter: &Option<String>, id: NameId) -> bool {
        filter.is_none() || filter.as_deref() == self.name(id)
    }

    fn is_wanted_tap(self, tap: NameId) -> bool {
        self.passes(&self.query.tap, tap) && self.passes(&self.query.site, self.site_of(tap))
    }

    /// The rows that pass the filters.
    fn aggregates(self) -> impl Iterator<Item = &'a (Key, Aggregate)> {
        self.summary.tables.aggregates(self.scope).rows().iter().filter(move |&&((first, second), _)| {
            match self.scope {
                Scope::Total => true,
                Scope::Tap => self.is_wanted_tap(first),
                Scope::Pair => self.is_wanted_tap(first) || self.is_wanted_tap(second),
                Scope::Site => self.passes(&self.query.site, first),
                Scope::Group => self.passes(&self.query.group, first),
            }
        })
    }

    /// The links that lost segments and pass the filters, worst first.
    fn lossy_links(self) -> Vec<&'a (Key, LinkStats)> {
        let wanted = |&&((up, down), ref link): &&(Key, LinkStats)| {
            link.lost > 0 && (self.is_wanted_tap(up) || self.is_wanted_tap(down))
        };
        let mut links: Vec<_> = self.summary.tables.links.rows().iter().filter(wanted).collect();
        links.sort_by_key(|(key, link)| (Reverse(link.lost), self.names(*key)));
        links
    }

    fn aggregate_rows(self) -> Vec<Cells> {
        let mut aggregates: Vec<_> = self.aggregates().collect();
        aggregates
            .sort_by_cached_key(|(key, aggregate)| (Reverse(weight(self.kind, aggregate)), self.names(*key)));
        let links = self.lossy_links();
        aggregates.into_iter().map(|(key, aggregate)| self.aggregate_row(*key, aggregate, &links)).collect()
    }

    fn aggregate_row(
        self,
        (first, second): Key,
        aggregate: &Aggregate,
        links: &[&(Key, LinkStats)],
    ) -> Cells {
        let mut cells = match self.by {
            By::Tap => vec![("tap", self.text(first))],
            By::Pair => vec![("c2s_tap", self.text(first)), ("s2c_tap", self.text(second))],
            By::Site => vec![("site", self.text(first))],
            By::Group => vec![("group", self.text(first))],
            By::Total | By::Minute | By::Link => Vec::new(),
        };
        cells.extend(measures(self.kind, aggregate));
        if self.kind == Kind::Loss && matches!(self.by, By::Total | By::Tap) && self.scope != Scope::Group {
            let keys = links.iter().map(|(key, _)| *key);
            let own = keys.filter(|&(up, down)| self.by == By::Total || up == first || down == first);
            let named =
                own.take(LINKS_NAMED).map(|key| self.names(key).map(Option::unwrap_or_default).join(">"));
            cells.push(("lossy_links", Value::List(named.collect())));
        }
        cells
    }

    fn link_rows(self) -> Vec<Cells> {
        self.lossy_links().into_iter().map(|(key, link)| self.link_row(*key, link)).collect()
    }

    fn link_row(self, (up, down): Key, link: &LinkStats) -> Cells {
        vec![
            ("upstream_tap", self.text(up)),
            ("downstream_tap", self.text(down)),
            ("lost_between_taps", count(link.lost)),
            ("directions", count(link.lossy_directions)),
        ]
    }

    /// Includes the taps that saw nothing, if the cluster reported their health.
    fn tap_rows(self, before: Option<&Summary>) -> Vec<Cells> {
        let sampled = self.summary.tables.health.rows().iter().map(|(key, _)| key.0);
        let taps =
            self.aggregates().map(|(key, _)| key.0).chain(sampled.filter(|&tap| self.is_wanted_tap(tap)));
        let taps: BTreeSet<_> = taps.map(|tap| (self.name(tap), tap)).collect();
        let offsets = clocks::offsets(self.summary);
        taps.into_iter().map(|(_, tap)| self.tap_row(tap, before, offsets.get(&tap))).collect()
    }

    fn tap_row(self, tap: NameId, before: Option<&Summary>, offset: Option<&clocks::Offset>) -> Cells {
        let aggregate =
            self.summary.tables.aggregates(Scope::Tap).get((tap, NO_NAME)).cloned().unwrap_or_default();
        let name = self.name(tap).unwrap_or_default();
        let mut cells = vec![("tap", self.text(tap)), ("site", self.text(self.site_of(tap)))];
        cells.extend(measures(Kind::Taps, &aggregate));
        // A tap that was not sampled when others were is new, so its totals began in the range.
        let before = before.map(|before| (samples(before, name), before.tables.health.rows()));
        let before = before.filter(|(own, all)| !own.is_empty() || all.is_empty()).map(|(own, _)| own);
        cells.extend(health::feed_health(samples(self.summary, name), before));
        cells.push(("clock_offset_us", offset.map_or(Value::Null, |offset| Value::Number(offset.ahead_us))));
        cells.push((
            "clock_error_us",
            offset.and_then(|offset| offset.error_us).map_or(Value::Null, Value::Number),
        ));
        cells
    }
}

fn samples<'a>(summary: &'a Summary, tap: &str) -> &'a [HealthSample] {
    summary
        .names
        .find(tap)
        .and_then(|tap| summary.tables.health.get((tap, NO_NAME)))
        .map_or(&[], Vec::as_slice)
}
