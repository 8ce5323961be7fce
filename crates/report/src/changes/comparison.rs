//! Follows every row's figures through the blocks of both periods.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use crosstap_export::Problem;

use super::block::Block;
use super::chance::{Series, Side};
use super::figures::{Measure, Subject};
use super::kinds::Kinds;
use super::moves::Moves;
use super::periods::Periods;
use crate::Query;
use crate::dead_links::DeadLink;
use crate::missing::MissingTaps;

/// What a period's summaries say besides their figures.
pub struct Period {
    pub missing: MissingTaps,
    pub dead_links: Vec<DeadLink>,
    pub notes: Vec<String>,
    pub problems: Vec<Problem>,
}

pub struct Comparison<'a> {
    pub query: &'a Query,
    pub kinds: Kinds,
    pub periods: &'a Periods,
    pub rows: HashMap<Subject, [Followed; 3]>,
    pub moves: Moves,
    /// By [`Side`].
    pub coverage: [Coverage; 2],
    pub precedes_version_6: bool,
    /// From this minute on, one leg of a connection through a NAT may be written and the other not.
    unfinished: u64,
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
    /// The taps that saw any, or that the cluster knew.
    pub taps: BTreeSet<String>,
}

impl<'a> Comparison<'a> {
    pub fn new(query: &'a Query, kinds: Kinds, periods: &'a Periods, unfinished: u64) -> Comparison<'a> {
        Comparison {
            query,
            kinds,
            periods,
            rows: HashMap::new(),
            coverage: Default::default(),
            moves: Moves::default(),
            precedes_version_6: false,
            unfinished,
        }
    }

    pub fn minutes(&self, side: Side) -> Range<u64> {
        if side == Side::Before { &self.periods.before } else { &self.periods.after }.clone()
    }

    /// Blocks come in order.
    pub fn add(&mut self, side: Side, Block { minutes, taps, rows, mut places, precedes_version_6 }: Block) {
        let (coverage, length) = (&mut self.coverage[side as usize], minutes.end - minutes.start);
        coverage.span = if coverage.minutes == 0 { minutes.start } else { coverage.span.start }..minutes.end;
        coverage.minutes += length;
        coverage.taps.extend(taps.iter().cloned());
        self.precedes_version_6 |= precedes_version_6;
        let is_unfinished = minutes.start >= self.unfinished;
        for (subject, figures) in rows {
            let new = |(measure, _)| Followed { measure, series: Series::default(), unknown_minutes: [0; 2] };
            let row = self.rows.entry(subject).or_insert_with(|| figures.map(new));
            // What is not known yet is no doubt about a row that the range has figures of.
            let can_wait = is_unfinished && row.iter().any(|own| own.series.after.figure.count > 0.0);
            for (own, (measure, sample)) in row.iter_mut().zip(figures) {
                match sample {
                    Some(sample) => own.series.add(measure.law(), (side, &minutes), sample),
                    None if can_wait => own.series.until = minutes.end,
                    None => own.unknown_minutes[side as usize] += length,
                }
            }
        }
        places.retain(|place| !(is_unfinished && place.has_legs));
        self.moves.add((side, &minutes), places, &taps);
    }
}
