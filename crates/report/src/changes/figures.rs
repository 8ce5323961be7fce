//! Takes the figures that are compared from one block of time. They are the reports' own cells, so what those cannot
//! know is unknown here too.

use std::fmt;

use crosstap_export::summary::{Aggregate, LinkStats, NO_NAME, RowKey, Scope};

use super::chance::{Law, Ratio, Sample};
use crate::measures::figure;
use crate::view::View;

/// What a row stands for. Causes come before those who suffer from them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Link(String),
    /// The routes to a prefix, of a system or a group, or of all traffic.
    Route(Option<String>),
    Tap(String),
    Site(String),
    System(u32),
    Group(String),
    Total,
}

impl Subject {
    /// As `--by` takes it.
    pub fn kind(&self) -> &'static str {
        match self {
            Subject::Link(_) => "link",
            Subject::Route(_) => "route",
            Subject::Tap(_) => "tap",
            Subject::Site(_) => "site",
            Subject::System(_) => "asn",
            Subject::Group(_) => "group",
            Subject::Total => "total",
        }
    }

    /// As the option of its kind takes it.
    pub fn name(&self) -> Option<String> {
        match self {
            Subject::Link(name) | Subject::Tap(name) | Subject::Site(name) | Subject::Group(name) => {
                Some(name.clone())
            }
            Subject::System(number) => Some(format!("AS{number}")),
            Subject::Route(name) => name.clone(),
            Subject::Total => None,
        }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match (self, self.name()) {
            (_, None) => out.write_str("the total"),
            (Subject::System(_), Some(name)) => out.write_str(&name),
            (_, Some(name)) => write!(out, "{} {name}", self.kind()),
        }
    }
}

/// In the order of their rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Measure {
    Dead,
    Moved,
    Lost,
    Retransmitted,
    DroppedSyns,
    Failed,
    Delay,
    RoundTrip,
}

impl Measure {
    pub fn name(self) -> &'static str {
        match self {
            Measure::Dead => "dead_seconds",
            Measure::Moved => "route_pct",
            Measure::Lost => "lost_pct",
            Measure::Retransmitted => "retransmitted_pct",
            Measure::DroppedSyns => "dropped_syns_pct",
            Measure::Failed => "failed_pct",
            Measure::Delay => "delay_mean_ms",
            Measure::RoundTrip => "rtt_mean_ms",
        }
    }

    pub fn law(self) -> Law {
        match self {
            Measure::Dead | Measure::Lost | Measure::Retransmitted => Law::Share { least_rise: 0.001 },
            // Less is the play of load balancing, and of who is calling.
            Measure::Moved => Law::Share { least_rise: 0.25 },
            Measure::DroppedSyns | Measure::Failed => Law::Share { least_rise: 0.01 },
            Measure::Delay => Law::Delay,
            Measure::RoundTrip => Law::RoundTrip,
        }
    }
}

/// A row's figures in one block. One that is `None` is unknown, and one without a count had no such traffic.
pub type Figures = (Subject, [(Measure, Option<Sample>); 3]);

impl View<'_> {
    pub(super) fn place_figures(self) -> impl Iterator<Item = Figures> {
        self.aggregates().filter_map(move |((name, _), row)| {
            // The taps of `analyze` have no site.
            let text = || self.name(*name).filter(|name| !name.is_empty()).map(String::from);
            let subject = match self.scope {
                Scope::Total => Subject::Total,
                Scope::Tap | Scope::Pair => Subject::Tap(text()?),
                Scope::Site => Subject::Site(text()?),
                Scope::Group => Subject::Group(text()?),
                Scope::System => Subject::System(*name),
            };
            Some((subject, self.of_place(row)))
        })
    }

    fn of_place(self, row: &Aggregate) -> [(Measure, Option<Sample>); 3] {
        let cells = self.main_cells(row);
        let cell = |column| figure(&cells, column);
        let is_whole = row.left_out.get() == 0 && row.left_out_traffic.sum("packets").unwrap_or(0) == 0;
        // A rate is also null where there is nothing to divide by.
        let or_idle = |sample: Option<Sample>, count: Option<f64>| {
            sample.or((is_whole && count == Some(0.0)).then(Sample::default))
        };
        let retransmitted = cell("retransmitted_pct").zip(cell("packets")).map(|(percent, packets)| {
            let resent = row.traffic.sum("retransmissions").unwrap_or(0);
            let witness = row.bursts.begun(resent).zip(cell("answered"));
            Sample {
                figure: Ratio::share(percent / 100.0 * packets, packets),
                // Each direction of a connection can have a burst.
                witness: witness
                    .map_or(Ratio::default(), |(begun, all)| Ratio::share(begun as f64, 2.0 * all)),
                squares: row.bursts.most_squares(resent),
                ..Sample::default()
            }
        });
        let failed = cell("established_pct").and(cell("failed")).zip(cell("attempts")).map(Sample::of_trials);
        let terms = row.rtt_mean_us.terms.get() as f64;
        let round_trip = cell("rtt_mean_us").map(|mean_us| Sample {
            figure: Ratio::new(mean_us * terms, terms),
            witness: Ratio::new(0.0, row.rtt_base_us.terms.get() as f64),
            extremes: cell("rtt_min_us").zip(cell("rtt_max_us")),
            ..Sample::default()
        });
        [
            (Measure::Retransmitted, or_idle(retransmitted, cell("packets").or(cell("answered")))),
            (Measure::Failed, or_idle(failed, cell("attempts"))),
            (Measure::RoundTrip, or_idle(round_trip, Some(terms))),
        ]
    }

    pub(super) fn link_figures(self) -> impl Iterator<Item = Figures> {
        self.links().map(move |row @ (key, link)| {
            let cells = [self.link_measures(Some(row)), self.last_link_cells(Some(row))].concat();
            let cell = |column| figure(&cells, column);
            let lost = cell("lost_pct").zip(cell("segments")).map(|(percent, segments)| Sample {
                figure: Ratio::share(percent / 100.0 * segments, segments),
                witness: Ratio::share(link.lossy_directions.get() as f64, link.delay_us.terms.get() as f64),
                squares: self.link_squares(*key, link),
                ..Sample::default()
            });
            let is_idle = link.segments.all.get() == 0 && link.left_out_packets.get() == 0;
            // A NAT is meant to drop the SYNs that come from outside.
            let mut nats = self.nats.between(self.names(*key)).filter(|nat| nat.is_outbound);
            let syns = nats.try_fold((0.0, 0.0), |(dropped, all), nat| {
                Some((dropped + nat.dropped_syns? as f64, all + nat.syns as f64))
            });
            let delay = Sample {
                figure: Ratio::new(link.delay_us.sum.0 as f64, link.delay_us.terms.get() as f64),
                witness: Ratio::new(link.rtt_us.sum.0 as f64, link.rtt_us.terms.get() as f64),
                extremes: cell("delay_min_us").zip(cell("delay_max_us")),
                ..Sample::default()
            };
            let figures = [
                (Measure::Lost, lost.or(is_idle.then(Sample::default))),
                (Measure::DroppedSyns, syns.map(Sample::of_trials)),
                (Measure::Delay, Some(delay)),
            ];
            (Subject::Link(self.link_name(*key)), figures)
        })
    }

    /// A NAT's loss is a difference of sums, and has no bursts of its own. But its upstream taps saw them.
    fn link_squares(self, (up, _): RowKey, link: &LinkStats) -> f64 {
        let own = link.bursts.most_squares(link.lost.get());
        if link.bursts.begun(link.lost.get()).is_some() {
            return own;
        }
        let of_tap = |tap| {
            let row =
                self.summary.tables.aggregates(Scope::Tap).get((self.summary.names.find(tap)?, NO_NAME))?;
            Some(row.bursts.most_squares(row.traffic.sum("retransmissions")?))
        };
        let of_taps: Option<f64> = self.name(up).unwrap_or_default().split('+').map(of_tap).sum();
        of_taps.map_or(own, |squares| squares.min(own))
    }
}
