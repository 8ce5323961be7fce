//! `report routes`: the taps that established connections pass each way, with their shares and times.

mod legs;
mod places;
mod read;
mod rows;
mod way;

use std::collections::BTreeSet;

use crosstap_export::layout::minute_start;
use crosstap_export::summary::{RouteScope, Summary};
use crosstap_sink::Sink;

pub use self::places::{PlaceRoutes, of_summary};
use self::read::Period;
use self::rows::Entry;
use crate::measures::Cells;
use crate::pauses::sampled_cell;
use crate::query::BACKWARDS;
use crate::text::Value;
use crate::{By, Query, ReportError, ReportTable};

const UNORDERED: &str = "A > leads from a tap to the next. Nothing shows the order across a comma.";
const UNKNOWN: &str = "A route is unknown if one of its taps had a gap, if it may be a known route less a missing or unwatched \
                       tap, or if one side or leg has yet to show.";
const OPEN: &str =
    "A way with ? was seen only while other taps were missing or unwatched, and may pass those too.";
const LEGS: &str =
    "A way that begins or ends at a [NAT] is one leg of its connections, so the shares add up to over 100.";

pub async fn report(sink: &Sink, query: &Query) -> Result<ReportTable, ReportError> {
    let (by, scope) = plan(query)?;
    query.check_names(sink).await?;
    let mut table =
        RouteRows { query, by, scope, rows: Vec::new(), notes: BTreeSet::new(), most_unlisted: 0 };
    let reading =
        read::read(sink, query.time.minutes(), (scope, by.unit()), |period| table.add(period)).await?;
    let header = table.row(&Period::default(), &Value::Null, Entry::Unknown, (0, 0));
    let folded = (table.most_unlisted > 0).then(|| {
        format!(
            "Summaries keep only the leading routes, and fold the others. One that they lack can have up to {} connections.",
            table.most_unlisted
        )
    });
    Ok(ReportTable {
        columns: header.into_iter().map(|(name, _)| name).collect(),
        rows: table.rows,
        notes: reading
            .notes
            .into_iter()
            .chain(table.notes.into_iter().map(String::from))
            .chain(folded)
            .collect(),
        problems: reading.problems,
    })
}

/// The kind of rows, and the summaries' table that they come from.
fn plan(query: &Query) -> Result<(By, RouteScope), ReportError> {
    let refuse = |problem| Err(ReportError::Question(problem));
    let (by, named) = match (&query.group, query.asn) {
        (Some(_), Some(_)) => {
            return refuse("routes are counted by group or by autonomous system; leave out one or the other");
        }
        (Some(_), None) => (By::Group, RouteScope::Group),
        (None, Some(_)) => (By::Asn, RouteScope::System),
        (None, None) => (By::Total, RouteScope::Total),
    };
    let by = match query.by.unwrap_or(by) {
        By::ServerPrefix => By::Prefix,
        by => by,
    };
    let scope = match by {
        _ if query.time.is_backwards() => return refuse(BACKWARDS),
        _ if query.link.is_some() => {
            return refuse("routes cannot be narrowed to a link; name one of its taps with --tap");
        }
        _ if query.compare.is_some() => {
            return refuse("routes take no --compare, since each row says when its route came and went");
        }
        By::Prefix => RouteScope::Prefix,
        By::Asn => RouteScope::System,
        By::Group => RouteScope::Group,
        _ if by == By::Total || by.unit().is_some() => named,
        _ => return refuse("routes go with --by total, minute, hour, day, week, prefix, asn or group"),
    };
    if named != RouteScope::Total && named != scope {
        return refuse(
            "routes are counted by prefix, by autonomous system or by group, and not by two of them",
        );
    }
    Ok((by, scope))
}

struct RouteRows<'a> {
    query: &'a Query,
    by: By,
    scope: RouteScope,
    rows: Vec<Vec<Value>>,
    /// How to read the rows that are shown.
    notes: BTreeSet<&'static str>,
    most_unlisted: u64,
}

impl RouteRows<'_> {
    fn add(&mut self, period: &Period) {
        let room = self.query.limit.unwrap_or(usize::MAX) - self.rows.len();
        if room == 0 {
            return;
        }
        self.most_unlisted =
            self.most_unlisted.max(period.sums.tables.routes.table(self.scope).most_unlisted());
        let mut places = of_summary(&period.sums, self.scope, &period.missing);
        let named =
            self.query.group.clone().map(Value::Text).or(self.query.asn.map(|asn| Value::Number(asn.into())));
        places.retain(|place| named.as_ref().is_none_or(|named| *named == place.place));
        places.iter_mut().for_each(PlaceRoutes::join_legs);
        let query = self.query;
        let entries = rows::entries(&places, &period.missing).into_iter();
        for (place, entry) in entries.filter(|(_, entry)| passes(query, *entry, &period.sums)).take(room) {
            let cells = self.row(period, &place.place, entry, (entry.connections(place), place.connections));
            self.rows.push(cells.into_iter().map(|(_, value)| value).collect());
            self.notes.extend(matches!(entry, Entry::Unknown).then_some(UNKNOWN));
            if let Entry::Route(route, _) = entry {
                let is_unordered = route.ways.iter().any(|way| way.runs().len() > 1);
                let notes = [(is_unordered, UNORDERED), (route.is_open, OPEN), (route.nat.is_some(), LEGS)];
                self.notes.extend(notes.into_iter().filter_map(|(holds, note)| holds.then_some(note)));
            }
        }
    }

    fn row(&self, period: &Period, place: &Value, entry: Entry, (connections, whole): (u64, u64)) -> Cells {
        let mut cells = Vec::from_iter(match (self.by, self.by.unit()) {
            (_, Some(unit)) => Some((unit.column, Value::Time(minute_start(period.minutes.start)))),
            (By::Prefix, _) => Some(("prefix", place.clone())),
            (By::Asn, _) => Some(("asn", place.clone())),
            (By::Group, _) => Some(("group", place.clone())),
            _ => None,
        });
        let whole = (!period.sums.is_abandoned).then_some(whole);
        cells.extend(entry.cells((connections, whole), self.by.unit().is_none()));
        cells.extend(period.missing.cells());
        cells.push(sampled_cell(period.sample));
        cells
    }
}

/// Whether a row has the tap and the site that the query names. What is unknown or folded may have any.
fn passes(query: &Query, entry: Entry, sums: &Summary) -> bool {
    let Entry::Route(route, _) = entry else { return true };
    let site_of = |tap: &str| sums.names.get(*sums.sites.get(&sums.names.find(tap)?)?);
    route.ways.iter().flat_map(|way| &way.taps).any(|tap| {
        query.tap.as_ref().is_none_or(|named| named == tap)
            && query.site.as_deref().is_none_or(|named| Some(named) == site_of(tap))
    })
}
