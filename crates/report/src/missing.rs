//! Which taps were missing or retired, and when.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_export::TapHealth;
use crosstap_export::layout::{minute_of, minute_start};
use crosstap_export::summary::{Absence, NO_NAME, NameId, Summary};
use crosstap_timing::{CaptureTime, DEFAULT_COMMIT_INTERVAL, MINUTE, Micros, SECOND};

use crate::Query;
use crate::explain::listed;
use crate::measures::Cells;
use crate::text::Value;

/// How many taps a row or a note names. `report gaps` has them all.
const TAPS_NAMED: usize = 10;
const SPELLS_NOTED: usize = 3;

/// Why a tap is named for a spell of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum AbsenceKind {
    /// The tap's feed had a gap in each of these seconds, or it may still owe their packets.
    Gap,
    /// The tap made records of these minutes partial in version 1, which did not note when a gap was.
    Untimed,
    /// The tap was retired in each of these minutes.
    Retired,
    /// The cluster went through these seconds without the tap, and has counted its packets late.
    Behind,
}

type AbsenceSpell = (AbsenceKind, Range<CaptureTime>);

/// The taps that a range of minutes lacks.
#[derive(Default)]
pub struct MissingTaps {
    /// The taps that were away, by name.
    taps: BTreeMap<String, MissingTap>,
    range: Range<CaptureTime>,
    latest_minute: CaptureTime,
    /// How far the cluster had come at the leader's latest sample.
    sampled: CaptureTime,
    /// The leader has stated that the sink has all gaps before this time.
    pub written_before: CaptureTime,
    /// Some of the gaps are time that a tap may yet deliver.
    has_debt: bool,
}

#[derive(Default)]
struct MissingTap {
    site: Option<String>,
    /// When the tap was away. Spells of one kind are in order, and do not touch.
    spells: BTreeMap<AbsenceKind, Vec<Range<CaptureTime>>>,
    /// Earlier minutes have shown where its first gap began.
    is_traced: bool,
}

impl MissingTaps {
    pub fn within(minutes: Range<u64>) -> MissingTaps {
        let range = minute_start(minutes.start)..minute_start(minutes.end);
        MissingTaps { range, ..MissingTaps::default() }
    }

    pub fn in_minute(minute: u64, summary: &Summary) -> MissingTaps {
        let mut missing = MissingTaps::within(minute..minute + 1);
        missing.add_own_minute(minute, summary);
        missing
    }

    /// The spells, cut down to `times` and to the range.
    pub fn part(&self, times: Range<CaptureTime>) -> MissingTaps {
        let range = times.start.max(self.range.start)..times.end.min(self.range.end);
        let cut = |(&cause, spells): (&AbsenceKind, &Vec<Range<CaptureTime>>)| {
            let later = &spells[spells.partition_point(|spell| spell.end <= range.start)..];
            let inside = later.iter().take_while(|spell| spell.start < range.end);
            let parts =
                Vec::from_iter(inside.map(|spell| spell.start.max(range.start)..spell.end.min(range.end)));
            (!parts.is_empty()).then_some((cause, parts))
        };
        let taps = self.taps.iter().map(|(name, tap)| {
            let spells = tap.spells.iter().filter_map(cut).collect();
            (name.clone(), MissingTap { site: tap.site.clone(), spells, is_traced: false })
        });
        MissingTaps { taps: taps.collect(), range, ..MissingTaps::default() }
    }

    /// Keeps only the spells within `times` whose packets no record has.
    pub fn lacking_within(self, times: Range<CaptureTime>) -> MissingTaps {
        let MissingTaps { mut taps, range, .. } = self.part(times);
        for tap in taps.values_mut() {
            tap.spells.retain(|cause, _| matches!(cause, AbsenceKind::Gap | AbsenceKind::Untimed));
        }
        MissingTaps { taps, range, ..self }
    }

    /// Minutes come in order.
    pub fn add(&mut self, minute: u64, summary: &Summary) {
        self.add_earlier_minutes(minute, summary);
        self.add_own_minute(minute, summary);
    }

    /// Takes only what a minute says of itself.
    pub fn add_own_minute(&mut self, minute: u64, summary: &Summary) {
        let start = minute_start(minute);
        for &((tap, _), absence) in summary.tables.absences.rows() {
            let lacking = absence.lacking_seconds();
            let kinds =
                [(AbsenceKind::Gap, lacking), (AbsenceKind::Behind, absence.behind_seconds & !lacking)];
            for (kind, seconds) in kinds {
                for second in (0..60).filter(|second| seconds >> second & 1 == 1) {
                    self.extend(summary, tap, kind, start + second * SECOND, SECOND);
                }
            }
            self.has_debt |= lacking != absence.missing_seconds;
            if absence.has_untimed_gap {
                self.extend(summary, tap, AbsenceKind::Untimed, start, MINUTE);
            }
            if absence.retired {
                self.extend(summary, tap, AbsenceKind::Retired, start, MINUTE);
            }
        }
        let samples = summary.tables.health.rows().iter().flat_map(|(_, samples)| samples);
        self.sampled = samples
            .filter(|sample| !sample.is_opening())
            .map(|sample| sample.time)
            .fold(self.sampled, Ord::max);
        self.latest_minute = start;
    }

    /// Takes what a minute, which may lie after the range, says of the gaps that lead up to it.
    pub fn add_earlier_minutes(&mut self, minute: u64, summary: &Summary) {
        for &((tap, _), absence) in summary.tables.absences.rows() {
            let from = minute_start(minute.saturating_sub(absence.earlier_minutes));
            let length = minute_start(minute).min(self.range.end).saturating_since(from);
            if !length.is_zero() {
                self.extend(summary, tap, AbsenceKind::Gap, from, length);
            }
        }
    }

    /// The latest minute before the range that may hold more of a gap that was under way when the range began.
    pub fn minute_to_trace(&self) -> Option<u64> {
        let starts = self.taps.values().filter_map(|tap| tap.open_start(self.range.start));
        starts.max().map(|start| minute_of(start) - 1)
    }

    /// Takes the summary of the [`minute_to_trace`](Self::minute_to_trace).
    pub fn trace(&mut self, minute: u64, summary: &Summary) {
        let end = minute_start(minute + 1);
        for (name, tap) in self.taps.iter_mut().filter(|(_, tap)| tap.open_start(end) == Some(end)) {
            let absence =
                summary.names.find(name).and_then(|tap| summary.tables.absences.get((tap, NO_NAME)));
            let absence @ Absence { earlier_minutes, .. } = absence.copied().unwrap_or_default();
            let last_seconds = u64::from((absence.lacking_seconds() << (u64::BITS - 60)).leading_ones());
            tap.is_traced = last_seconds < 60;
            let start = if tap.is_traced {
                end - last_seconds * SECOND
            } else {
                minute_start(minute.saturating_sub(earlier_minutes))
            };
            tap.spells.entry(AbsenceKind::Gap).and_modify(|spells| spells[0].start = start);
        }
    }

    /// Whether a spell may have begun before its start.
    fn may_be_older(&self, tap: &str, (cause, spell): &AbsenceSpell) -> bool {
        match cause {
            AbsenceKind::Gap => self.taps[tap].open_start(self.range.start) == Some(spell.start),
            AbsenceKind::Untimed | AbsenceKind::Retired | AbsenceKind::Behind => {
                spell.start == self.range.start
            }
        }
    }

    /// Whether a spell lasts as far as the range shows: to its end, or to where the cluster has come. A sample can
    /// reach the sink before the commit that it follows, and without a recent one the run may have gone on unseen.
    fn is_ongoing(&self, (cause, spell): &AbsenceSpell) -> bool {
        let reached = self.written_before.max(self.sampled);
        let is_present = reached > CaptureTime::ZERO
            && spell.start <= reached + TapHealth::INTERVAL
            && reached <= spell.end + DEFAULT_COMMIT_INTERVAL
            && self.latest_minute <= spell.end;
        *cause != AbsenceKind::Untimed && (self.range.end == spell.end || is_present)
    }

    fn extend(
        &mut self,
        summary: &Summary,
        tap: NameId,
        cause: AbsenceKind,
        from: CaptureTime,
        length: Micros,
    ) {
        let own = self.taps.entry(summary.names.get(tap).unwrap_or_default().to_owned()).or_default();
        if own.site.is_none() {
            let site = summary.sites.get(&tap).and_then(|&site| summary.names.get(site));
            own.site = site.filter(|site| !site.is_empty()).map(String::from);
        }
        let spells = own.spells.entry(cause).or_default();
        let mut spell = from..from + length;
        while let Some(last) = spells.pop_if(|last| last.end >= spell.start) {
            spell = spell.start.min(last.start)..spell.end.max(last.end);
        }
        spells.push(spell);
    }

    pub fn has_missing(&self) -> bool {
        self.names_and_sites().next().is_some()
    }

    /// The name and site of each tap that was missing.
    pub fn names_and_sites(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        let is_lacking = |cause: &AbsenceKind| matches!(cause, AbsenceKind::Gap | AbsenceKind::Untimed);
        let missing = self.taps.iter().filter(move |(_, tap)| tap.spells.keys().any(is_lacking));
        missing.map(|(name, tap)| (name.as_str(), tap.site.as_deref()))
    }

    /// For how long each tap was missing, behind or retired within `times`.
    pub fn time_away(&self, times: Range<CaptureTime>) -> BTreeMap<String, Micros> {
        let away = |tap: MissingTap| tap.spells.values().flatten().map(|spell| spell.end - spell.start).sum();
        self.part(times).taps.into_iter().map(|(name, tap)| (name, away(tap))).collect()
    }

    pub fn has_retired(&self) -> bool {
        self.taps.values().any(|tap| tap.spells.contains_key(&AbsenceKind::Retired))
    }

    /// The taps that have spells of these causes, with those spells in order. The longest away comes first.
    fn spells(&self, causes: &[AbsenceKind]) -> Vec<(&str, Vec<AbsenceSpell>)> {
        let taps = self.taps.iter().map(|(name, tap)| (name.as_str(), tap.spells(causes)));
        let mut taps: Vec<_> = taps.filter(|(_, spells)| !spells.is_empty()).collect();
        taps.sort_by_key(|(_, spells)| {
            Reverse(spells.iter().map(|(_, spell)| spell.end - spell.start).sum::<Micros>())
        });
        taps
    }

    /// The columns that every report's rows end with.
    pub fn cells(&self) -> Cells {
        let (missing, retired) =
            (self.spells(&[AbsenceKind::Gap, AbsenceKind::Untimed]), self.spells(&[AbsenceKind::Retired]));
        let times = || self.taps.values().filter_map(|tap| tap.spells.get(&AbsenceKind::Gap)).flatten();
        let names = |taps: &[(&str, _)]| {
            Value::List(taps.iter().take(TAPS_NAMED).map(|&(name, _)| name.to_owned()).collect())
        };
        vec![
            ("missing_taps", names(&missing)),
            ("missing_from", times().map(|spell| spell.start).min().map_or(Value::Null, time)),
            ("missing_to", times().map(|spell| spell.end).max().map_or(Value::Null, time)),
            ("retired_taps", names(&retired)),
        ]
    }

    /// The rows of `report gaps`, oldest first.
    pub fn rows(&self, query: &Query) -> Vec<Cells> {
        let wanted = self.taps.iter().filter(|(name, tap)| {
            query.tap.as_ref().is_none_or(|wanted| wanted == *name)
                && (query.site.is_none() || query.site == tap.site)
        });
        let mut spells: Vec<_> = wanted
            .flat_map(|(name, tap)| {
                let spells = tap.spells(&[AbsenceKind::Gap, AbsenceKind::Untimed, AbsenceKind::Retired]);
                spells.into_iter().map(move |spell| (name, tap.site.as_deref(), spell))
            })
            .collect();
        spells.sort_by_key(|(.., (_, times))| times.start);
        spells
            .into_iter()
            .map(|(name, site, spell)| {
                let is_exact = spell.0 == AbsenceKind::Gap && !self.may_be_older(name, &spell);
                row(name, site, is_exact, self.is_ongoing(&spell), spell)
            })
            .collect()
    }

    pub fn blank_row() -> Cells {
        row("", None, false, false, (AbsenceKind::Gap, Range::default()))
    }

    /// Sentences on the missing taps, those that were behind, and then on the retired ones if `with_retired`. Taps with the same times share one.
    pub fn notes(&self, with_retired: bool) -> Vec<String> {
        let mut taps = self.spells(&[AbsenceKind::Gap, AbsenceKind::Untimed]);
        taps.extend(self.spells(&[AbsenceKind::Behind]));
        taps.extend(self.spells(if with_retired { &[AbsenceKind::Retired] } else { &[] }));
        let when = |(name, spells): &(&str, Vec<AbsenceSpell>)| {
            let phrase = |spell @ (cause, times): &AbsenceSpell| {
                let [from, to] = [times.start, times.end].map(|instant| time(instant).for_table());
                let from = if self.may_be_older(name, spell) { format!("{from} or earlier") } else { from };
                match (cause, self.is_ongoing(spell)) {
                    (AbsenceKind::Gap, true) => format!("missing since {from} and not back by {to}"),
                    (AbsenceKind::Gap, false) => format!("missing from {from} to {to}"),
                    (AbsenceKind::Untimed, _) => format!("missing at some time around {from} to {to}"),
                    (AbsenceKind::Behind, _) => format!("behind from {from} to {to}"),
                    (AbsenceKind::Retired, true) => format!("retired since {from}"),
                    (AbsenceKind::Retired, false) => format!("retired from {from} to {to}"),
                }
            };
            let latest: Vec<_> =
                spells[spells.len().saturating_sub(SPELLS_NOTED)..].iter().map(phrase).collect();
            let earlier = match spells.len() - latest.len() {
                0 => String::new(),
                count => format!(", and {count} more times before"),
            };
            format!("{}{earlier}", latest.join(", "))
        };
        let mut alike: Vec<(String, Vec<&str>)> = Vec::new();
        for tap in taps.iter().take(TAPS_NAMED) {
            let times = when(tap);
            match alike.iter_mut().find(|(others, _)| *others == times) {
                Some((_, names)) => names.push(tap.0),
                None => alike.push((times, vec![tap.0])),
            }
        }
        let mut notes = Vec::from_iter(alike.iter().map(|(times, names)| match names[..] {
            [name] => format!("Tap {name} was {times}."),
            _ => format!("Taps {} were {times}.", listed(names)),
        }));
        let is_behind = |(_, spells): &&(_, Vec<AbsenceSpell>)| spells[0].0 == AbsenceKind::Behind;
        let (behind, away): (Vec<_>, Vec<_>) = taps.iter().skip(TAPS_NAMED).partition(is_behind);
        notes
            .extend((!away.is_empty()).then(|| format!("`crosstap report gaps` lists {} more.", away.len())));
        notes.extend((!behind.is_empty()).then(|| format!("{} more were behind.", behind.len())));
        notes.extend(self.has_debt.then(|| {
            "A tap that is behind counts as missing until its packets have come and have been booked."
                .to_owned()
        }));
        notes
    }
}

impl MissingTap {
    /// The start of its first gap, if that is the start of a minute up to `latest` and the minute before is unread.
    fn open_start(&self, latest: CaptureTime) -> Option<CaptureTime> {
        let start = self.spells.get(&AbsenceKind::Gap)?.first()?.start;
        (!self.is_traced && CaptureTime::ZERO < start && start <= latest).then_some(start)
    }

    fn spells(&self, causes: &[AbsenceKind]) -> Vec<AbsenceSpell> {
        let of = |cause| self.spells.get(&cause).into_iter().flatten();
        let mut spells: Vec<_> =
            (causes.iter()).flat_map(|&cause| of(cause).map(move |spell| (cause, spell.clone()))).collect();
        spells.sort_by_key(|(_, spell)| spell.start);
        spells
    }
}

fn row(
    tap: &str,
    site: Option<&str>,
    is_exact: bool,
    is_ongoing: bool,
    (cause, spell): AbsenceSpell,
) -> Cells {
    vec![
        ("tap", Value::Text(tap.to_owned())),
        ("site", site.map_or(Value::Null, |site| Value::Text(site.to_owned()))),
        ("state", Value::Text(if cause == AbsenceKind::Retired { "retired" } else { "missing" }.to_owned())),
        ("from", time(spell.start)),
        ("to", time(spell.end)),
        ("exact", Value::Flag(is_exact)),
        ("ongoing", Value::Flag(is_ongoing)),
    ]
}

fn time(time: CaptureTime) -> Value {
    Value::Time(time)
}
