//! Follows every row's figures through the blocks of both periods.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use crosstap_export::summary::{Scope, Summary};
use crosstap_timing::{BOOKING_PERIOD, MINUTE};

use super::Kinds;
use super::chance::{Sample, Series};
use super::figures::{Measure, Subject};
use super::periods::Periods;
use crate::missing::MissingTaps;
use crate::nats::Nats;
use crate::neighbours::FalseLinks;
use crate::surroundings::has_traffic;
use crate::view::View;
use crate::{By, Query, ReportKind};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Before,
    After,
}

/// The sums of some minutes in a row.
pub struct Block {
    pub minutes: Range<u64>,
    pub sums: Summary,
}

pub struct Comparison<'a> {
    pub query: &'a Query,
    pub kinds: Kinds,
    pub periods: &'a Periods,
    pub rows: HashMap<Subject, [Followed; 3]>,
    /// By [`Side`].
    pub coverage: [Coverage; 2],
    /// Some loss is from summaries that do not say how it was spread.
    pub lacks_bursts: bool,
}

/// One figure of a row.
pub struct Followed {
    pub measure: Measure,
    pub series: Series,
    /// For how many minutes of each [`Side`] it was unknown.
    pub unknown_minutes: [u64; 2],
}

/// What the sink has of a period.
#[derive(Default)]
pub struct Coverage {
    /// The minutes of the blocks that have traffic...
    pub minutes: u64,
    /// ...and from the first of those to the last.
    pub span: Range<u64>,
    /// The taps that saw any.
    pub taps: BTreeSet<String>,
}

impl<'a> Comparison<'a> {
    pub fn new(query: &'a Query, kinds: Kinds, periods: &'a Periods) -> Comparison<'a> {
        Comparison {
            query,
            kinds,
            periods,
            rows: HashMap::new(),
            coverage: Default::default(),
            lacks_bursts: false,
        }
    }

    pub fn minutes(&self, side: Side) -> Range<u64> {
        if side == Side::Before { &self.periods.before } else { &self.periods.after }.clone()
    }

    /// Blocks come in order.
    pub fn add(&mut self, side: Side, Block { minutes, mut sums }: Block) {
        if !has_traffic(&sums) {
            return;
        }
        let (coverage, length) = (&mut self.coverage[side as usize], minutes.end - minutes.start);
        coverage.span = if coverage.minutes == 0 { minutes.start } else { coverage.span.start }..minutes.end;
        coverage.minutes += length;
        for ((tap, _), row) in sums.tables.aggregates(Scope::Tap).rows() {
            let name =
                sums.names.get(*tap).filter(|name| row.connections() > 0 && !coverage.taps.contains(*name));
            coverage.taps.extend(name.map(String::from));
            self.lacks_bursts |= row.bursts.begun(row.traffic.sum("retransmissions").unwrap_or(0)).is_none();
        }
        let false_links = &FalseLinks::of(&sums);
        let nats = &Nats::settle(&mut sums);
        let view = View {
            summary: &sums,
            kind: ReportKind::Links,
            by: By::Link,
            scope: Scope::Total,
            query: self.query,
            missing: &MissingTaps::default(),
            dead_links: &[],
            doubted_links: &[],
            false_links,
            nats,
        };
        let links = self.kinds.links.then(|| view.link_figures()).into_iter().flatten();
        let places = self.kinds.scopes.iter().flat_map(|&scope| View { scope, ..view }.place_figures());
        let bookings = (length * (MINUTE / BOOKING_PERIOD)) as f64;
        for (subject, figures) in links.chain(places) {
            let new = |(measure, _)| Followed { measure, series: Series::default(), unknown_minutes: [0; 2] };
            let row = self.rows.entry(subject).or_insert_with(|| figures.map(new));
            for (own, (measure, sample)) in row.iter_mut().zip(figures) {
                match (sample.filter(|_| !sums.is_abandoned).map(|own| Sample { bookings, ..own }), side) {
                    (None, _) => own.unknown_minutes[side as usize] += length,
                    (Some(sample), _) if sample.figure.count == 0.0 => {}
                    (Some(sample), Side::Before) => own.series.add_before(measure.law(), &sample),
                    (Some(sample), Side::After) => {
                        own.series.add_after(measure.law(), minutes.clone(), &sample)
                    }
                }
            }
        }
    }
}
