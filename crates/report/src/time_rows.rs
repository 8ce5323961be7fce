//! Rows that each stand for a minute, an hour, a day or a week.

use std::collections::BTreeSet;
use std::ops::Range;

use crosstap_export::layout::{DAY_MINUTES, minute_start};
use crosstap_export::summary::{Aggregate, Merge, SampledShare, Summary};

use crate::By;
use crate::load::LoadedMinutes;
use crate::measures::{Cells, forget_rates};
use crate::missing::MissingTaps;
use crate::nats::{Nats, UNFINISHED_NOTE};
use crate::neighbours::FalseLinks;
use crate::pauses::sampled_cell;
use crate::text::Value;
use crate::view::{NO_KEY, View};

/// Monday, 29 December 1969, began so long before the Unix epoch.
const MONDAY_MINUTES: u64 = 3 * DAY_MINUTES;

#[derive(Clone, Copy)]
pub struct TimeUnit {
    pub column: &'static str,
    pub minutes: u64,
}

impl By {
    pub(crate) fn unit(self) -> Option<TimeUnit> {
        let (column, minutes) = match self {
            By::Minute => ("minute", 1),
            By::Hour => ("hour", 60),
            By::Day => ("day", DAY_MINUTES),
            By::Week => ("week", 7 * DAY_MINUTES),
            _ => return None,
        };
        Some(TimeUnit { column, minutes })
    }
}

impl TimeUnit {
    pub fn around(self, minute: u64) -> Range<u64> {
        let passed = (minute + MONDAY_MINUTES) % self.minutes;
        minute.saturating_sub(passed)..minute + self.minutes - passed
    }
}

/// Builds a row for each unit of time. The parts of a range must be added in order, and none may be longer than the
/// unit.
pub struct TimeRows<'a> {
    unit: TimeUnit,
    /// The question's view of an empty summary.
    blank: View<'a>,
    open: Option<OpenRow>,
    rows: Vec<TimeRow>,
}

#[derive(Default)]
struct OpenRow {
    minutes: Range<u64>,
    sums: Summary,
    sample: SampledShare,
    missing: MissingTaps,
}

/// A row's cells, but for the dead links and the missing taps, which only later minutes may show.
struct TimeRow {
    minutes: Range<u64>,
    measures: Cells,
    /// The cells that follow those.
    last: Cells,
    /// The row has traffic that passes the filters, or what is missing leaves that open.
    is_shown: bool,
    nat_notes: BTreeSet<String>,
}

impl<'a> TimeRows<'a> {
    pub fn new(unit: TimeUnit, blank: View<'a>) -> TimeRows<'a> {
        TimeRows { unit, blank, open: None, rows: Vec::new() }
    }

    pub fn add(&mut self, part: LoadedMinutes) {
        let minutes = self.unit.around(part.minutes.start);
        self.rows
            .extend(self.open.take_if(|open| open.minutes != minutes).map(|open| open.close(self.blank)));
        let is_first = self.open.is_none();
        let new = || OpenRow { missing: MissingTaps::within(minutes.clone()), minutes, ..OpenRow::default() };
        let open = self.open.get_or_insert_with(new);
        part.events().for_each(|(minute, events)| open.missing.add_own_minute(minute, events));
        open.sample.merge(&part.sample);
        match is_first {
            true => open.sums = part.sums,
            false => open.sums.merge(&part.sums),
        }
    }

    /// A blank row, and the rows that are shown. `view` has the whole range's dead links and missing taps.
    /// The `unfollowed` minutes have no rates. `nat_notes` gains the rows' own, which before the
    /// `unfinished` minute say what is wrong.
    pub fn finish(
        self,
        view: View,
        unfollowed: &[Range<u64>],
        unfinished: u64,
        nat_notes: &mut BTreeSet<String>,
    ) -> (Cells, Vec<Cells>) {
        let TimeRows { unit, blank, open, rows } = self;
        let rows = rows.into_iter().chain(open.map(|open| open.close(blank))).map(|mut row| {
            if unfollowed
                .iter()
                .any(|minutes| minutes.start < row.minutes.end && row.minutes.start < minutes.end)
            {
                [&mut row.measures, &mut row.last].into_iter().for_each(forget_rates);
            }
            if row.minutes.start >= unfinished && !row.nat_notes.is_empty() {
                row.nat_notes = [UNFINISHED_NOTE.into()].into();
            }
            nat_notes.append(&mut row.nat_notes);
            row.finish(unit, view)
        });
        let shown = rows.filter_map(|(cells, is_shown)| is_shown.then_some(cells));
        (OpenRow::default().close(blank).finish(unit, blank).0, shown.collect())
    }
}

impl OpenRow {
    fn close(self, blank: View) -> TimeRow {
        let OpenRow { minutes, mut sums, sample, missing } = self;
        let false_links = &FalseLinks::of(&sums);
        let nats = &Nats::settle(&mut sums);
        let view = View { summary: &sums, false_links, nats, missing: &missing, ..blank };
        let mut last = Cells::new();
        let (has_traffic, mut measures) = if view.query.link.is_some() {
            let link = view.links().next();
            last.extend(view.last_link_cells(link));
            (link.is_some(), view.link_measures(link))
        } else {
            let (row, nothing) = (view.aggregates().next(), (NO_KEY, Aggregate::default()));
            let (key, aggregate) = row.unwrap_or(&nothing);
            last.extend(view.percentile_cells(*key, aggregate));
            (row.is_some(), view.aggregate_row(NO_KEY, aggregate, &[]))
        };
        if sums.is_abandoned {
            [&mut measures, &mut last].into_iter().for_each(forget_rates);
        }
        last.push(sampled_cell(sample));
        last.extend(view.nat_cells(&Cells::new()));
        let is_shown = has_traffic || sums.is_abandoned || !sample.is_whole();
        TimeRow { minutes, measures, last, is_shown, nat_notes: view.nat_notes() }
    }
}

impl TimeRow {
    /// Returns the row's cells, and whether it is shown.
    fn finish(self, unit: TimeUnit, view: View) -> (Cells, bool) {
        let [start, end] = [self.minutes.start, self.minutes.end].map(minute_start);
        let dead_links =
            &Vec::from_iter(view.dead_links.iter().filter(|dead| dead.overlaps(start, end)).cloned());
        let dead = View { dead_links, ..view }.dead_link_cells(None);
        let missing = view.missing.part(start..end);
        let is_shown = self.is_shown || missing.has_missing() || !(dead.is_empty() || dead_links.is_empty());
        (
            [vec![(unit.column, Value::Time(start))], self.measures, dead, missing.cells(), self.last]
                .concat(),
            is_shown,
        )
    }
}
