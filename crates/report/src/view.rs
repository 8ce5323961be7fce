//! A summary as one question sees it, and the rows of its aggregates, servers and taps.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crosstap_export::summary::{Aggregate, Measure, NO_NAME, NameId, RowKey, Scope, Server, Summary};

use crate::dead_links::DeadLink;
use crate::health::FeedHealth;
use crate::measures::{
    Cells, Hidden, answered, count, failed_handshakes, later_measures, left_out_packets, measures,
    mirror_loss, percentiles, weight,
};
use crate::missing::MissingTaps;
use crate::nats::Nats;
use crate::neighbours::FalseLinks;
use crate::text::Value;
use crate::{By, Query, ReportKind, clock_offsets};

/// How many of a row's lossiest links the loss report names.
const LINKS_NAMED: usize = 3;

pub const NO_KEY: RowKey = (NO_NAME, NO_NAME);

#[derive(Clone, Copy)]
pub struct View<'a> {
    pub summary: &'a Summary,
    pub kind: ReportKind,
    pub by: By,
    pub scope: Scope,
    pub query: &'a Query,
    /// The taps that were missing in the summary's time.
    pub missing: &'a MissingTaps,
    /// The links that were dead in that time, and pass the filters.
    pub dead_links: &'a [DeadLink],
    /// The links that may have been dead.
    pub doubted_links: &'a [DeadLink],
    /// Those of `summary`.
    pub false_links: &'a FalseLinks,
    pub nats: &'a Nats,
}

impl<'a> View<'a> {
    pub fn name(self, id: NameId) -> Option<&'a str> {
        self.summary.names.get(id)
    }

    pub fn names(self, (first, second): RowKey) -> [Option<&'a str>; 2] {
        [self.name(first), self.name(second)]
    }

    fn site_of(self, tap: NameId) -> NameId {
        self.summary.sites.get(&tap).copied().unwrap_or(NO_NAME)
    }

    pub fn text(self, id: NameId) -> Value {
        self.name(id).filter(|name| !name.is_empty()).map_or(Value::Null, |name| Value::Text(name.to_owned()))
    }

    fn passes(self, filter: &Option<String>, id: NameId) -> bool {
        filter.is_none() || filter.as_deref() == self.name(id)
    }

    pub fn is_wanted_tap(self, tap: NameId) -> bool {
        // The end of a NAT's link may be several taps.
        let parts = self
            .name(tap)
            .into_iter()
            .flat_map(|end| end.split('+'))
            .filter_map(|tap| self.summary.names.find(tap));
        parts
            .chain([tap])
            .any(|tap| self.passes(&self.query.tap, tap) && self.passes(&self.query.site, self.site_of(tap)))
    }

    /// The rows that pass the filters.
    pub fn aggregates(self) -> impl Iterator<Item = &'a (RowKey, Aggregate)> {
        let rows = self.summary.tables.aggregates(self.scope).rows().iter();
        let rows =
            rows.filter(move |(_, row)| !self.query.established || row.established != Default::default());
        rows.filter(move |&&((first, second), _)| match self.scope {
            Scope::Total => true,
            Scope::Tap => self.is_wanted_tap(first),
            Scope::Pair => self.is_wanted_tap(first) || self.is_wanted_tap(second),
            Scope::Site => self.passes(&self.query.site, first),
            Scope::Group => self.passes(&self.query.group, first),
            Scope::System => self.query.asn.is_none_or(|asn| asn == first),
        })
    }

    pub fn aggregate_rows(self) -> Vec<Cells> {
        let mut aggregates: Vec<_> = self.aggregates().collect();
        let names = |key| (self.scope != Scope::System).then(|| self.names(key));
        aggregates.sort_by_cached_key(|(key, aggregate)| {
            (Reverse(weight(self.kind, aggregate)), names(*key), *key)
        });
        let links: Vec<RowKey> = self.lossy_links().into_iter().map(|(key, _)| *key).collect();
        let shown = aggregates.into_iter().take(self.query.limit.unwrap_or(usize::MAX));
        shown.map(|(key, aggregate)| self.place_row(*key, aggregate, &links)).collect()
    }

    /// All of the row of a tap, pair, site, group or autonomous system, or of the total.
    pub fn place_row(self, key: RowKey, aggregate: &Aggregate, links: &[RowKey]) -> Cells {
        let mut cells = self.aggregate_row(key, aggregate, links);
        cells.extend(self.dead_link_cells(self.name(key.0).filter(|_| self.by == By::Tap)));
        cells.extend(self.missing.cells());
        cells.extend(self.percentile_cells(key, aggregate));
        cells
    }

    /// A row's handshakes, and the loss, round trips and asymmetry of its established connections.
    pub fn main_cells(self, all: &Aggregate) -> Cells {
        let has_retired = self.missing.has_retired();
        let mut cells = vec![
            ("all_packets", all.traffic.sum("packets").map_or(Value::Null, count)),
            ("left_out_packets", left_out_packets(all)),
            ("failed", count(failed_handshakes(all))),
        ];
        cells.extend(measures(ReportKind::Handshakes, all, has_retired));
        if !all.established.is_unknown {
            let mut established = all.clone();
            established.keep_established();
            cells.push(("answered", count(answered(&established))));
            for kind in [ReportKind::Loss, ReportKind::Rtt, ReportKind::Asymmetry] {
                cells.extend(measures(kind, &established, has_retired));
            }
        }
        self.forget_unpaired(&mut cells, all);
        cells
    }

    pub fn percentile_cells(self, key: RowKey, aggregate: &Aggregate) -> Cells {
        let mut cells =
            match self.kind == ReportKind::Rtt && !matches!(self.scope, Scope::Pair | Scope::System) {
                true => percentiles(self.summary.tables.round_trips(self.scope, key), aggregate),
                false => Vec::new(),
            };
        self.forget_unpaired(&mut cells, aggregate);
        cells
    }

    /// `links` are the lossy ones, worst first.
    pub fn aggregate_row(self, (first, second): RowKey, aggregate: &Aggregate, links: &[RowKey]) -> Cells {
        let mut cells = match self.by {
            By::Tap => vec![("tap", self.text(first))],
            By::Pair => vec![("c2s_tap", self.text(first)), ("s2c_tap", self.text(second))],
            By::Site => vec![("site", self.text(first))],
            By::Group => vec![("group", self.text(first))],
            By::Asn => vec![("asn", Value::Number(first.into()))],
            _ => Vec::new(),
        };
        cells.extend(measures(self.kind, aggregate, self.missing.has_retired()));
        if self.kind == ReportKind::Loss
            && matches!(self.by, By::Total | By::Tap)
            && !self.query.names_addresses()
        {
            let own =
                links.iter().filter(|&&(up, down)| self.by == By::Total || up == first || down == first);
            let named = own.take(LINKS_NAMED).map(|&key| self.link_name(key));
            cells.push(("lossy_links", Value::List(named.collect())));
        }
        cells.extend(later_measures(
            self.kind,
            aggregate,
            self.missing.has_retired(),
            self.hidden_or_paused((first, second)),
        ));
        self.forget_unpaired(&mut cells, aggregate);
        cells
    }

    /// Paused shards may have had any connections. The others are a fair sample, but only give an estimate.
    fn hidden_or_paused(self, key: RowKey) -> Hidden {
        let pauses = &self.summary.tables.pauses;
        match (self.hidden(key), pauses.cut.left_out.get()) {
            _ if pauses.has_spans() => Hidden::Anything,
            (hidden, 0) => hidden,
            (Hidden::Nothing, cut) => Hidden::Cut(cut),
            _ => Hidden::Anything,
        }
    }

    /// What missing taps may have kept out of a row. A minute's row has no key, and stands for what the query names.
    pub fn hidden(self, key: RowKey) -> Hidden {
        let [first, second] = self.names(key);
        let mut missing = self.missing.names_and_sites();
        let is_blind = match self.scope {
            Scope::Tap => missing.any(|(tap, _)| Some(tap) == first.or(self.query.tap.as_deref())),
            Scope::Pair => missing.any(|(tap, _)| [first, second].contains(&Some(tap))),
            Scope::Site => missing.any(|(_, site)| {
                site == first.or(self.query.site.as_deref()).filter(|site| !site.is_empty())
            }),
            Scope::Total | Scope::Group | Scope::System => match missing.take(2).count() {
                1 => return Hidden::AtOneTap,
                count => count > 1,
            },
        };
        if is_blind { Hidden::Anything } else { Hidden::Nothing }
    }

    /// The servers that have any of what the report is about, worst first.
    pub fn server_rows(self) -> Vec<Cells> {
        let [measure, whole] = match self.kind {
            ReportKind::Loss => [Measure::Retransmissions, Measure::Packets],
            ReportKind::Rtt => [Measure::RttSum; 2],
            _ => [Measure::FailedHandshakes, Measure::Connections],
        };
        let rank = |server: &Server| match self.kind {
            ReportKind::Rtt => server.aggregate.rtt_mean_us.get().unwrap_or(0),
            ReportKind::Loss => server.aggregate.traffic.sum("retransmissions").unwrap_or(0),
            _ => failed_handshakes(&server.aggregate),
        };
        let table = &self.summary.tables.servers;
        let mut servers: Vec<_> = table.rows().iter().filter(|server| rank(server) > 0).collect();
        servers.sort_by_cached_key(|server| (Reverse(rank(server)), server.address));
        let row = |server: &Server| {
            let error = |measure| table.error(server, measure) as f64 / server.amount(measure).max(1) as f64;
            self.server_row(server.address.to_string(), &server.aggregate, error(measure).max(error(whole)))
        };
        servers.into_iter().map(row).collect()
    }

    pub fn server_row(self, address: String, aggregate: &Aggregate, error: f64) -> Cells {
        let mut cells = vec![("server", Value::Text(address))];
        cells.extend(self.aggregate_row(NO_KEY, aggregate, &[]));
        cells.push(("error_pct", Value::Decimal(100.0 * error)));
        cells.extend(self.missing.cells());
        cells
    }

    /// The rows of the report on taps. Taps that saw nothing have one too, if their health or their gaps were noted.
    pub fn tap_rows(self, feeds: &FeedHealth) -> Vec<Cells> {
        let tables = &self.summary.tables;
        let missing = tables.absences.rows().iter().filter(|(_, absence)| absence.lacking_seconds() != 0);
        let noted = feeds
            .sampled()
            .filter_map(|tap| self.summary.names.find(tap))
            .chain(missing.map(|(key, _)| key.0));
        let taps =
            self.aggregates().map(|(key, _)| key.0).chain(noted.filter(|&tap| self.is_wanted_tap(tap)));
        let taps: BTreeSet<_> = taps.map(|tap| (self.name(tap), tap)).collect();
        let offsets = clock_offsets::offsets(self.summary);
        taps.into_iter().map(|(_, tap)| self.tap_row(tap, feeds, offsets.get(&tap))).collect()
    }

    pub fn tap_row(self, tap: NameId, feeds: &FeedHealth, offset: Option<&crosstap_clocks::Offset>) -> Cells {
        let aggregate =
            self.summary.tables.aggregates(Scope::Tap).get((tap, NO_NAME)).cloned().unwrap_or_default();
        let name = self.name(tap).unwrap_or_default();
        let mut cells = vec![("tap", self.text(tap)), ("site", self.text(self.site_of(tap)))];
        cells.extend(measures(ReportKind::Taps, &aggregate, false));
        // Nobody has counted the records that a late gap marks.
        if self.summary.tables.absences.get((tap, NO_NAME)).is_some_and(|absence| absence.is_late) {
            cells
                .iter_mut()
                .filter(|(column, _)| *column == "made_partial")
                .for_each(|cell| cell.1 = Value::Null);
        }
        cells.extend(feeds.cells(name));
        cells.push((
            "clock_offset_us",
            offset.map_or(Value::Null, |offset| Value::Number(offset.ahead.as_micros())),
        ));
        cells.push((
            "clock_error_us",
            offset
                .and_then(|offset| offset.error)
                .map(|error| error.signed().as_micros())
                .map_or(Value::Null, Value::Number),
        ));
        cells.extend(later_measures(ReportKind::Taps, &aggregate, false, Hidden::Nothing));
        cells.extend(self.missing.cells());
        let missed = self.summary.tables.missed_bytes.get((tap, NO_NAME));
        cells.extend(mirror_loss(&aggregate, missed.map_or(0, |bytes| bytes.get())));
        cells
    }
}
