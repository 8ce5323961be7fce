//! Turns a comparison into rows, worst first, and into the notes that say what it could not tell.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_export::layout::minutes_text;
use crosstap_timing::{CaptureTime, Micros};

use super::Period;
use super::chance::{Law, Rise, needed_evidence};
use super::comparison::{Comparison, Coverage, Followed};
use super::figures::{Measure, Subject};
use super::periods::times;
use crate::ReportTable;
use crate::dead_links::DeadLink;
use crate::measures::is_much;
use crate::text::Value;

const COLUMNS: [&str; 9] = ["kind", "name", "measure", "before", "after", "from", "to", "ongoing", "excess"];
/// How many rows a note names.
const NAMED: usize = 5;
/// A row is thin if its loss could rise by so much, and not be listed.
const THIN_RISE: f64 = 0.03;
/// Hidden traffic can raise a figure to the bar only if what is left is under this share.
const LEAST_SEEN_SHARE: f64 = 0.8;
/// A tap that was away for so much more of one stretch than of the other makes their traffic differ.
const UNEQUAL_ABSENCE: f64 = 0.1;

struct Change {
    subject: Subject,
    measure: Measure,
    before: Value,
    after: Value,
    times: Range<CaptureTime>,
    is_ongoing: bool,
    /// By how much the measure's sum is above the usual one: segments, attempts or seconds.
    excess: i64,
}

/// The rows of which the table cannot speak.
#[derive(Default)]
struct Open<'a> {
    /// They look worse, but a tap was away.
    hidden: BTreeSet<&'a Subject>,
    unknown: BTreeSet<&'a Subject>,
    new: BTreeSet<&'a Subject>,
    gone: BTreeSet<&'a Subject>,
    thin: BTreeSet<&'a Subject>,
    by_chance: usize,
}

pub fn table(comparison: &Comparison, periods: [&Period; 2]) -> ReportTable {
    let is_compared =
        |own: &Followed| own.series.before.figure.count > 0.0 && own.series.after.figure.count > 0.0;
    let figures = comparison.rows.values().flatten().filter(|own| is_compared(own)).count();
    let needed = needed_evidence(figures, comparison.periods.blocks_after());
    let (mut changes, mut open) = (deaths(comparison, periods), Open::default());
    let dead = BTreeSet::from_iter(changes.iter().map(|change| change.subject.clone()));
    let mut compared = 0;
    for (subject, row) in comparison.rows.iter().filter(|(subject, _)| !dead.contains(subject)) {
        let listed = changes.len();
        for own in row {
            match own.series.rise() {
                Some(rise) if rise.evidence < needed => open.by_chance += 1,
                Some(rise) if may_be_of_absence(comparison, periods, subject, own, rise) => {
                    _ = open.hidden.insert(subject)
                }
                Some(rise) => changes.push(Change::of(comparison, subject, own, rise)),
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
        compared += usize::from(row.iter().any(is_compared));
        let loss = &row[0];
        match had {
            _ if row.iter().any(is_unknown) => open.unknown.insert(subject),
            [false, true] => open.new.insert(subject),
            [true, false] => open.gone.insert(subject),
            _ if changes.len() == listed
                && is_compared(loss)
                && loss.series.evidence_for(THIN_RISE) < needed =>
            {
                open.thin.insert(subject)
            }
            _ => false,
        };
    }
    changes.sort_by_cached_key(|change| {
        let (is_link, has_ended) = (matches!(change.subject, Subject::Link(_)), !change.is_ongoing);
        let is_total = change.subject == Subject::Total;
        (!is_link, is_total, change.measure, has_ended, Reverse(change.excess), change.subject.clone())
    });
    ReportTable {
        columns: COLUMNS.into(),
        rows: changes.into_iter().map(Change::row).collect(),
        notes: notes(comparison, compared + dead.len(), open),
        problems: Vec::new(),
    }
}

impl Change {
    fn of(comparison: &Comparison, subject: &Subject, own: &Followed, rise: &Rise) -> Change {
        let (before, after) = (own.series.before.figure, rise.sample.figure);
        let excess = after.sum - before.value() * after.count;
        let (value, excess): (fn(f64) -> Value, _) = match own.measure.law() {
            Law::Share { .. } => (|share| Value::Decimal(100.0 * share), excess),
            Law::RoundTrip | Law::Delay => (|time_us| Value::Decimal(time_us.round() / 1e3), excess / 1e6),
        };
        Change {
            subject: subject.clone(),
            measure: own.measure,
            before: value(before.value()),
            after: value(after.value()),
            times: times(&rise.minutes),
            // The last block may have only just begun.
            is_ongoing: rise.minutes.end + comparison.periods.block >= comparison.coverage[1].span.end,
            excess: excess.round() as i64,
        }
    }

    fn row(self) -> Vec<Value> {
        vec![
            Value::Text(self.subject.kind().into()),
            self.subject.name().map_or(Value::Null, Value::Text),
            Value::Text(self.measure.name().into()),
            self.before,
            self.after,
            Value::Time(self.times.start),
            Value::Time(self.times.end),
            Value::Flag(self.is_ongoing),
            Value::Number(self.excess),
        ]
    }
}

/// The links that were dead in the period after. One that had died earlier is listed too, since it is still down.
fn deaths(comparison: &Comparison, [earlier, later]: [&Period; 2]) -> Vec<Change> {
    let [before, after] = comparison.coverage.each_ref().map(|own| times(&own.span));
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
        before: if before.is_empty() { Value::Null } else { Value::Number(seconds(earlier, &name, &before)) },
        after: Value::Number(seconds(later, &name, &after)),
        times: since..last.until.unwrap_or(after.end.max(since)),
        is_ongoing: last.until.is_none(),
        excess: seconds(later, &name, &after),
        subject: Subject::Link(name),
    };
    links.into_iter().map(change).collect()
}

/// Whether a rise may only be of what a tap showed in one period and not in the other. A link has only its own taps' traffic.
fn may_be_of_absence(
    comparison: &Comparison,
    [earlier, later]: [&Period; 2],
    subject: &Subject,
    own: &Followed,
    rise: &Rise,
) -> bool {
    let [before, after] = &comparison.coverage;
    let stretches = [(earlier, &before.span, before, after), (later, &rise.minutes, after, before)];
    let away = stretches.map(|(period, minutes, own, other): (&Period, _, &Coverage, &Coverage)| {
        let times = times(minutes);
        let share = |time: Micros| time.as_micros() as f64 / (times.end - times.start).as_micros() as f64;
        let missing =
            period.missing.time_away(times.clone()).into_iter().map(|(tap, time)| (tap, share(time)));
        BTreeMap::from_iter(missing.chain(other.taps.difference(&own.taps).map(|tap| (tap.clone(), 1.0))))
    });
    let volumes = [
        own.series.before.figure.count / before.minutes.saturating_sub(own.unknown_minutes[0]).max(1) as f64,
        rise.sample.figure.count / (rise.minutes.end - rise.minutes.start) as f64,
    ];
    let lacks_traffic = |(side, other): (usize, usize)| {
        volumes[side] < LEAST_SEEN_SHARE * volumes[other]
            && away[side]
                .iter()
                .any(|(tap, share)| share - away[other].get(tap).unwrap_or(&0.0) > UNEQUAL_ABSENCE)
    };
    !matches!(subject, Subject::Link(_)) && [(0, 1), (1, 0)].into_iter().any(lacks_traffic)
}

fn notes(comparison: &Comparison, compared: usize, open: Open) -> Vec<String> {
    let periods = [&comparison.periods.before, &comparison.periods.after];
    let [before, after] = periods
        .map(|own| if own.is_empty() { "the time before 1970".into() } else { minutes_text(own.clone()) });
    let names = [("The earlier period", &before), ("The range", &after)];
    let lacking = Vec::from_iter(comparison.coverage.iter().zip(names).filter(|(own, _)| own.minutes == 0));
    if !lacking.is_empty() {
        let note = |(_, (name, minutes))| {
            format!("{name}, {minutes}, has no traffic. So nothing could be compared.")
        };
        return lacking.into_iter().map(note).collect();
    }
    let mut notes = vec![format!(
        "Compared {after} with {before}, in {compared} {}.{}",
        if compared == 1 { "row" } else { "rows" },
        match open.by_chance {
            0 => String::new(),
            count => format!(" Rises that chance or a few connections can explain are passed over: {count}."),
        }
    )];
    for ((own, (name, _)), period) in comparison.coverage.iter().zip(names).zip(periods) {
        let all = period.end - period.start;
        notes.extend(
            (own.minutes < all)
                .then(|| format!("{name} has traffic in at most {} of its {all} minutes.", own.minutes)),
        );
    }
    let lists = [
        (open.hidden, "These look worse, but a tap that was away may have hidden the difference"),
        (
            open.unknown,
            "These were compared only in part or not at all, since their reports have null figures",
        ),
        (open.new, "These had no traffic in the earlier period to compare with"),
        (open.gone, "These have no traffic any more"),
        (
            open.thin,
            "These have so little traffic, or such uneven loss, that even 3% more loss might not be listed",
        ),
    ];
    for (subjects, text) in lists.iter().filter(|(subjects, _)| !subjects.is_empty()) {
        let named = Vec::from_iter(subjects.iter().take(NAMED).map(ToString::to_string));
        let more = subjects.len() - named.len();
        let more = if more > 0 { format!(" and {more} more") } else { String::new() };
        notes.push(format!("{text}: {}{more}.", named.join(", ")));
    }
    notes.extend(comparison.lacks_bursts.then(|| LACKS_BURSTS.to_owned()));
    notes
}

const LACKS_BURSTS: &str = "Some minutes have summaries from before version 6, which do not say how loss is spread over \
    connections. There, each minute's retransmissions pass for one burst, so a rise has to last longer to be listed.";
