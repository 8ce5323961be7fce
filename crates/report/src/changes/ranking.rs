//! Turns a comparison into rows, worst first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_timing::{BOOKING_PERIOD, CaptureTime, MINUTE, Micros, SECOND};

use super::absences::Absences;
use super::chance::{Law, Rise, Series, needed_evidence};
use super::comparison::{Comparison, Followed, Period};
use super::figures::{Measure, Subject};
use super::moves::{Passed, Place, taps_text};
use super::notes::{Open, notes};
use super::periods::times;
use crate::dead_links::DeadLink;
use crate::measures::{count, is_much};
use crate::table::{MOVE_COLUMNS, ReportTable};
use crate::text::Value;
use crate::time::now;

const COLUMNS: [&str; 9] = ["kind", "name", "measure", "before", "after", "from", "to", "ongoing", "excess"];
/// A row is thin if its loss could rise by so much, and not be listed.
const THIN_RISE: f64 = 0.03;

struct Change {
    subject: Subject,
    measure: Measure,
    before: Value,
    after: Value,
    times: Range<CaptureTime>,
    is_ongoing: bool,
    /// By how much the measure's sum is above the usual one: segments, attempts, connections or seconds.
    excess: i64,
    /// The values of [`MOVE_COLUMNS`].
    route: Option<[Value; 3]>,
}

pub fn table(comparison: &Comparison, periods: [&Period; 2]) -> ReportTable {
    let of_rows = comparison.rows.values().flatten().map(|own| &own.series);
    let of_routes = comparison.moves.places.values().flat_map(|place| place.taps.values().flatten());
    let figures = of_rows.chain(of_routes).filter(|series| series.is_compared()).count();
    let needed = needed_evidence(figures, comparison.periods.blocks_after());
    let mut changes = deaths(comparison, periods);
    let dead = BTreeSet::from_iter(changes.iter().map(|change| change.subject.clone()));
    let has_routes = |place: &&Place| place.taps.values().flatten().any(Series::is_compared);
    let compared = dead.len() + comparison.moves.places.values().filter(has_routes).count();
    let mut open = Open { compared, ..Open::default() };
    changes.extend(moves(comparison, periods, needed, &mut open));
    for (subject, row) in comparison.rows.iter().filter(|(subject, _)| !dead.contains(subject)) {
        let listed = changes.len();
        for Followed { measure, series, .. } in row {
            // A link has only its own taps' traffic.
            let is_hidden = |rise| {
                !matches!(subject, Subject::Link(_))
                    && Absences::of(&comparison.coverage, periods, rise).may_explain(&series.before, rise)
            };
            match series.rise() {
                Some(rise) if rise.evidence < needed => {
                    open.by_chance += usize::from(rise.evidence >= needed_evidence(1, 1))
                }
                Some(rise) if is_hidden(rise) => _ = open.hidden.insert(subject.clone()),
                Some(rise) => changes.push(Change::of(comparison, subject.clone(), *measure, series, rise)),
                None => {}
            }
        }
        let is_unknown = |own: &Followed| {
            let [before, after] = own.unknown_minutes;
            let known =
                |side: usize| comparison.coverage[side].minutes.saturating_sub(own.unknown_minutes[side]);
            // Half of the period before still shows what is usual.
            before > known(0) || is_much(after, known(1))
        };
        let had = [
            row.iter().any(|own| own.series.before.figure.count > 0.0),
            row.iter().any(|own| own.series.after.figure.count > 0.0),
        ];
        open.compared += usize::from(row.iter().any(|own| own.series.is_compared()));
        let loss = &row[0].series;
        let list = match had {
            _ if row.iter().any(is_unknown) => &mut open.unknown,
            [false, true] => &mut open.new,
            [true, false] => &mut open.gone,
            _ if has_fallen_silent(comparison, row) => &mut open.gone,
            _ if changes.len() == listed && loss.is_compared() && loss.evidence_for(THIN_RISE) < needed => {
                &mut open.thin
            }
            _ => continue,
        };
        list.insert(subject.clone());
    }
    changes.sort_by_cached_key(|change| {
        let class = match change.subject {
            Subject::Link(_) => 0,
            Subject::Route(_) => 1,
            Subject::Total => 3,
            _ => 2,
        };
        (class, change.measure, !change.is_ongoing, Reverse(change.excess), change.subject.clone())
    });
    ReportTable {
        columns: COLUMNS.into_iter().chain(MOVE_COLUMNS).collect(),
        rows: changes.into_iter().map(Change::row).collect(),
        notes: notes(comparison, open),
        problems: Vec::new(),
    }
}

/// Whether a row that nearly always had traffic has had none in the last blocks.
fn has_fallen_silent(comparison: &Comparison, row: &[Followed; 3]) -> bool {
    const SILENT_BLOCKS: u64 = 5;
    let [before, after] = &comparison.coverage;
    let bookings = (before.minutes * (MINUTE / BOOKING_PERIOD)) as f64;
    row.iter().any(|own| own.series.before.bookings >= 0.8 * bookings)
        && row.iter().all(|own| own.series.until + SILENT_BLOCKS * comparison.periods.block <= after.span.end)
}

impl Change {
    fn of(
        comparison: &Comparison,
        subject: Subject,
        measure: Measure,
        series: &Series,
        rise: &Rise,
    ) -> Change {
        let (before, after) = (series.before.figure, rise.sample.figure);
        let excess = after.sum - before.value() * after.count;
        let (value, excess): (fn(f64) -> Value, _) = match measure.law() {
            Law::Share { .. } => (|share| Value::Decimal(100.0 * share), excess),
            Law::RoundTrip | Law::Delay => (|time_us| Value::Decimal(time_us.round() / 1e3), excess / 1e6),
        };
        Change {
            subject,
            measure,
            route: None,
            before: value(before.value()),
            after: value(after.value()),
            times: times(&(series.start_of(rise)..rise.minutes.end)),
            // The last block may have only just begun.
            is_ongoing: rise.minutes.end + comparison.periods.block >= comparison.coverage[1].span.end,
            excess: excess.round() as i64,
        }
    }

    fn row(self) -> Vec<Value> {
        let own = [
            Value::Text(self.subject.kind().into()),
            self.subject.name().map_or(Value::Null, Value::Text),
            Value::Text(self.measure.name().into()),
            self.before,
            self.after,
            Value::Time(self.times.start),
            Value::Time(self.times.end),
            Value::Flag(self.is_ongoing),
            Value::Number(self.excess),
        ];
        own.into_iter().chain(self.route.unwrap_or([const { Value::Null }; 3])).collect()
    }
}

/// The links that were dead in the period after. One that had died earlier is listed too, since it is still down.
fn deaths(comparison: &Comparison, [earlier, later]: [&Period; 2]) -> Vec<Change> {
    let [before, after] = comparison.coverage.each_ref().map(|own| times(&own.span));
    // A live sink's last minute is not over.
    let after = if after.contains(&now()) { after.start..now().floor(SECOND) } else { after };
    let seconds = |period: &Period, name: &str, times: &Range<CaptureTime>| {
        let spells = period.dead_links.iter().filter(|dead| dead.name() == name);
        let length = |dead: &DeadLink| {
            dead.until
                .unwrap_or(CaptureTime::MAX)
                .min(times.end)
                .saturating_since(dead.since.max(times.start))
        };
        spells.map(length).sum::<Micros>().as_secs().cast_signed()
    };
    let mut links = BTreeMap::<_, (CaptureTime, &DeadLink)>::new();
    for dead in &later.dead_links {
        links.entry(dead.name()).or_insert((dead.since, dead)).1 = dead;
    }
    let change = |(name, (since, last)): (String, (CaptureTime, &DeadLink))| Change {
        measure: Measure::Dead,
        route: None,
        before: if before.is_empty() { Value::Null } else { Value::Number(seconds(earlier, &name, &before)) },
        after: Value::Number(seconds(later, &name, &after)),
        times: since..last.until.unwrap_or(after.end.max(since)),
        is_ongoing: last.until.is_none(),
        excess: seconds(later, &name, &after),
        subject: Subject::Link(name),
    };
    links.into_iter().map(change).collect()
}

/// One row for each move, however many places it took along. `needed` is the evidence that a tap's share needs.
fn moves(comparison: &Comparison, periods: [&Period; 2], needed: f64, open: &mut Open) -> Vec<Change> {
    let (mut moves, mut of_total) = (BTreeMap::<[Vec<Passed>; 2], Vec<Change>>::new(), None);
    for (name, place) in &comparison.moves.places {
        let (mut taps, mut leading) = (<[Vec<Passed>; 2]>::default(), Vec::new());
        for (passed, shares) in &place.taps {
            for (at, series) in shares.iter().enumerate() {
                let Some(rise) = series.rise().filter(|rise| rise.evidence >= needed) else { continue };
                taps[at].push(passed.clone());
                // The taps of a way that is not in use are often dark, so one sound tap proves the move.
                let absences = Absences::of(&comparison.coverage, periods, rise);
                if !absences.contain(&passed.1) && !absences.may_explain(&series.before, rise) {
                    leading.push((
                        at,
                        Change::of(comparison, Subject::Route(name.clone()), Measure::Moved, series, rise),
                    ));
                }
            }
        }
        match leading.into_iter().min_by_key(|(at, change)| (*at, Reverse(change.excess))) {
            Some((_, change)) if name.is_none() => of_total = Some((taps, vec![change])),
            Some((_, change)) => moves.entry(taps).or_default().push(change),
            None if taps.iter().all(Vec::is_empty) => {}
            None => _ = open.hidden.insert(Subject::Route(name.clone())),
        }
    }
    let join = |([joined, left], mut changes): ([Vec<Passed>; 2], Vec<Change>)| {
        changes.sort_by_key(|change| (Reverse(change.excess), change.subject.clone()));
        let route = [taps_text(&left), taps_text(&joined), count(changes.len() as u64)];
        let excess = changes.iter().map(|change| change.excess).fold(0, i64::saturating_add);
        Change { route: Some(route), excess, ..changes.swap_remove(0) }
    };
    if open.hidden.len() > 1 {
        open.hidden.remove(&Subject::Route(None));
    }
    // The total shows a move that is spread over prefixes too small to show it themselves.
    let named = moves.values().flatten().map(|change| change.excess).fold(0, i64::saturating_add);
    let of_total = of_total.filter(|(_, own)| own[0].excess / 2 > named);
    moves.into_iter().chain(of_total).map(join).collect()
}
