//! The figures of the latest finished minute, for monitoring. They are the reports' own cells, so the two agree.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crosstap_export::TapHealth;
use crosstap_export::layout::{minute_of, minute_start};
use crosstap_export::summary::{Aggregate, LinkStats, RowKey, SampledShare, Scope, Summary, Wanted};
use crosstap_sink::{FileKind, Sink, SinkError, inspect, read_minute};
use crosstap_timing::{CaptureTime, MINUTE};

use crate::dead_links::{DeadLink, DeadLinkFinder, LOOK_BACK_MINUTES};
use crate::late::{COUNTED_WITHIN, LateMinutes};
use crate::load::SMALLEST;
use crate::measures::{Cells, Hidden, count, figure, forget_rates, leaves_out_much};
use crate::missing::MissingTaps;
use crate::nats::Nats;
use crate::neighbours::FalseLinks;
use crate::surroundings::{has_traffic, look_back};
use crate::text::Value;
use crate::view::View;
use crate::{By, Evidence, Query, ReportKind, load};

/// A sink whose latest minute is older than this is taken to have all that it will get.
const FINISHED_AFTER_MINUTES: u64 = 5;

/// The kinds of rows other than links, with the most rows of each. The busiest are kept.
const PLACES: [(&str, Scope, usize); 5] = [
    ("total", Scope::Total, 1),
    ("tap", Scope::Tap, 500),
    ("site", Scope::Site, 100),
    ("group", Scope::Group, 200),
    ("asn", Scope::System, 200),
];
/// The dead and the lossiest are kept.
const MOST_LINKS: usize = 1000;

/// One minute's figures.
pub struct LatestTraffic {
    pub end: CaptureTime,
    /// The share of the traffic that the figures rest on. It is under 1 while shards are paused.
    pub sampled_ratio: f64,
    /// The total, and then taps, sites, prefix groups and autonomous systems.
    pub places: Vec<TrafficRow>,
    pub links: Vec<TrafficRow>,
    /// For each kind of row, how many did not fit.
    pub omitted: Vec<(&'static str, usize)>,
}

pub struct TrafficRow {
    /// What the row stands for.
    pub labels: Vec<(&'static str, String)>,
    cells: Cells,
    /// None of the row's traffic is known to be missing, but for that of paused shards.
    is_whole: bool,
}

impl TrafficRow {
    fn new(
        labels: Vec<(&'static str, String)>,
        mut cells: Cells,
        is_whole: bool,
        minute: &FinishedMinute,
    ) -> TrafficRow {
        if minute.lacks_files {
            forget_rates(&mut cells);
        }
        let is_whole = is_whole && !(minute.lacks_files || minute.awaits_files || minute.is_at_an_end);
        TrafficRow { labels, cells, is_whole }
    }

    /// The row's value in one of the reports' columns, or in `whole`, `dead`, `answered`, `failed`, `deviation` or `all_packets`. It
    /// is `None` if unknown, and a zero is unknown unless the row is whole.
    pub fn figure(&self, column: &str) -> Option<f64> {
        if column == "whole" {
            return Some(self.is_whole.into());
        }
        match self.cells.iter().find(|(name, _)| *name == column)?.1 {
            Value::Flag(flag) => Some(flag.into()),
            _ => figure(&self.cells, column).filter(|&number| number != 0.0 || self.is_whole),
        }
    }
}

/// Reads the latest minute that is finished at `now`. `None` if there is none yet.
pub async fn latest_traffic(sink: &Sink, now: CaptureTime) -> Result<Option<LatestTraffic>, SinkError> {
    let evidence = Evidence::of_sink(sink).await?;
    let Some((number, is_last)) = finished_minute(sink, now).await? else { return Ok(None) };
    let looked_back = number.saturating_sub(LOOK_BACK_MINUTES)..number;
    let mut finder = DeadLinkFinder::at(now);
    let late = LateMinutes::read(sink, &(number..number + 1)).await?;
    let amendments = load::Amendments { late, ..Default::default() };
    let (mut summary, before, found, ()) = futures::try_join!(
        amendments.read_minute(sink, number, Wanted { servers: false, cuts: false, ..Wanted::ALL }),
        load::latest_before(sink, number, SMALLEST),
        inspect(sink, looked_back.start..number + 1, FileKind::Summaries),
        look_back(sink, looked_back, &mut finder),
    )?;
    finder.add(number, &summary);
    finder.doubt(found.doubtful);
    let minute = FinishedMinute {
        start: minute_start(number),
        sample: SampledShare::of_minute(number, &summary),
        lacks_files: finder.first_doubtful(&(number..number + 1)).is_some()
            || !amendments.late.problems.is_empty(),
        awaits_files: evidence.of_minutes(number..number + 1).problem.is_some(),
        is_at_an_end: is_last || before.is_none_or(|(before, _)| before + 1 < number),
    };
    let (query, missing) = (&Query::default(), &MissingTaps::in_minute(number, &summary));
    let [dead_links, doubted_links] = &finder.finish(query).map(|mut links| {
        links.retain(|dead| dead.overlaps(minute.start, minute.start + MINUTE));
        links
    });
    let (kind, by, scope) = (ReportKind::Loss, By::Link, Scope::Total);
    let false_links = &FalseLinks::of(&summary);
    let nats = &Nats::settle(&mut summary);
    let view = View {
        summary: &summary,
        false_links,
        nats,
        kind,
        by,
        scope,
        query,
        missing,
        dead_links,
        doubted_links,
    };

    let (mut places, mut omitted) = (Vec::new(), Vec::new());
    for (by, scope, most) in PLACES {
        let view = View { scope, ..view };
        let mut rows = Vec::from_iter(view.aggregates());
        // The taps of `analyze` have no site.
        rows.retain(|(key, _)| {
            matches!(scope, Scope::Total | Scope::System) || view.text(key.0) != Value::Null
        });
        rows.sort_by_cached_key(|(key, row)| (Reverse(row.traffic.sum("packets")), view.label(*key)));
        omitted.push((by, rows.len().saturating_sub(most)));
        places.extend(rows.into_iter().take(most).map(|(key, row)| minute.place(view, by, *key, row)));
    }
    let mut links = minute.links(view);
    omitted.push(("link", links.len().saturating_sub(MOST_LINKS)));
    links.truncate(MOST_LINKS);
    Ok(Some(LatestTraffic {
        end: minute.start + MINUTE,
        sampled_ratio: minute.sample.percent() / 100.0,
        places,
        links,
        omitted,
    }))
}

/// Finds the latest finished minute, and whether the sink ends within it.
///
/// The leader's samples say how far the cluster has come. The wall clock would not do: while the cluster waits for a
/// tap or replaces a node, a minute that is half written would read as a drop in traffic.
async fn finished_minute(sink: &Sink, now: CaptureTime) -> Result<Option<(u64, bool)>, SinkError> {
    let Some(latest) = load::latest_minute(sink).await?.map(minute_of) else { return Ok(None) };
    let (mut reached, mut with_traffic) = (None, None);
    for minute in (latest.saturating_sub(TapHealth::VOUCHED_MINUTES)..=latest).rev() {
        let summary = read_minute(sink, minute, SMALLEST).await?;
        reached = reached.or(sampled(&summary));
        with_traffic = with_traffic.or(has_traffic(&summary).then_some(minute));
        let is_written = with_traffic == Some(minute) || !summary.sites.is_empty();
        if is_written && reached >= Some(minute_start(minute + 1) + COUNTED_WITHIN) {
            return Ok(Some((minute, false)));
        }
    }
    Ok(with_traffic.filter(|_| latest + FINISHED_AFTER_MINUTES < minute_of(now)).map(|minute| (minute, true)))
}

fn sampled(summary: &Summary) -> Option<CaptureTime> {
    let samples = summary.tables.health.rows().iter().flat_map(|(_, samples)| samples);
    samples.filter(|sample| !sample.is_opening()).map(|sample| sample.time).max()
}

struct FinishedMinute {
    start: CaptureTime,
    sample: SampledShare,
    /// A summary is missing, damaged or abandoned.
    lacks_files: bool,
    /// The cluster may have more for it.
    awaits_files: bool,
    /// The sink begins or ends with it, so it was watched only in part.
    is_at_an_end: bool,
}

impl FinishedMinute {
    fn place(&self, view: View, by: &'static str, key: RowKey, all: &Aggregate) -> TrafficRow {
        let name = |id| view.name(id).unwrap_or_default().to_owned();
        let mut labels = vec![("by", by.to_owned())];
        labels.extend((view.scope != Scope::Total).then(|| (by, view.label(key))));
        let site = view.summary.sites.get(&key.0).filter(|_| view.scope == Scope::Tap);
        labels.extend(site.map(|&site| ("site", name(site))));

        let is_whole =
            view.hidden(key) == Hidden::Nothing && !leaves_out_much(all) && all.unpaired().is_none();
        let mut cells = view.main_cells(all);
        let deviation =
            figure(&cells, "retransmissions").map(|resent| all.bursts.most_squares(resent as u64).sqrt());
        cells.push(("deviation", deviation.map_or(Value::Null, Value::Decimal)));
        TrafficRow::new(labels, cells, is_whole, self)
    }

    /// The dead ones first, and then by their loss.
    fn links(&self, view: View) -> Vec<TrafficRow> {
        let mut links = BTreeMap::from_iter(view.links().map(|row| (view.names(row.0), Some(row))));
        for dead in view.dead_links {
            links.entry(ends(dead)).or_default();
        }
        let is_among = |spells: &[DeadLink], own| spells.iter().any(|dead| ends(dead) == own);
        let mut links = Vec::from_iter(links);
        links.sort_by_cached_key(|&(own, row)| {
            Reverse((is_among(view.dead_links, own), row.map(|(_, link)| (link.lost, link.packets))))
        });
        let row = |(own, row): (_, Option<&(RowKey, LinkStats)>)| {
            let mut cells = view.link_measures(row);
            cells.extend(view.last_link_cells(row));
            cells.extend(View { kind: ReportKind::Rtt, ..view }.link_measures(row));
            // A NAT is meant to drop the SYNs that come from outside.
            if view.nats.between(own).all(|nat| nat.is_outbound) {
                cells.extend(view.nats.link_cells(own));
                cells.extend(
                    view.nats
                        .between(own)
                        .map(|nat| nat.syns)
                        .reduce(u64::saturating_add)
                        .map(|syns| ("syns", count(syns))),
                );
            }
            // Only a packet that crossed shows a link to be alive.
            let is_dead = is_among(view.dead_links, own);
            let has_crossed = row.is_some_and(|(_, link)| link.crossed_seconds != 0);
            if is_dead || (has_crossed && !is_among(view.doubted_links, own)) {
                cells.push(("dead", Value::Flag(is_dead)));
            }
            let is_whole = !view
                .missing
                .names_and_sites()
                .any(|(tap, _)| own.iter().flatten().any(|end| end.split('+').any(|own| own == tap)));
            let [up, down] = own.map(Option::unwrap_or_default);
            let labels =
                vec![("link", format!("{up}>{down}")), ("upstream", up.into()), ("downstream", down.into())];
            TrafficRow::new(labels, cells, is_whole, self)
        };
        links.into_iter().map(row).collect()
    }
}

impl View<'_> {
    fn label(self, (first, _): RowKey) -> String {
        match self.scope {
            Scope::System => first.to_string(),
            _ => self.name(first).unwrap_or_default().to_owned(),
        }
    }
}

fn ends(dead: &DeadLink) -> [Option<&str>; 2] {
    [Some(&dead.up), Some(&dead.down)]
}
