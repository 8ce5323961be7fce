//! Which taps were missing or retired, and when.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_export::TapHealth;
use crosstap_export::layout::MINUTE_US;
use crosstap_export::summary::{NameId, Summary};
use crosstap_timing::{DEFAULT_COMMIT_INTERVAL_US, SECOND};

use crate::Query;
use crate::measures::Cells;
use crate::text::Value;

/// How many taps a row or a note names. `report gaps` has them all.
const TAPS_NAMED: usize = 10;
const SPELLS_NOTED: usize = 3;

/// Why a tap is named for a spell of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// Its feed had a gap in each of these seconds.
    Gap,
    /// It made records of these minutes partial in version 1, which did not note when a gap was.
    Untimed,
    /// It was retired in each of these minutes.
    Retired,
}

type Spell = (Cause, Range<u64>);

/// The taps that a range of minutes lacks.
#[derive(Default)]
pub struct MissingTaps {
    /// By name.
    taps: BTreeMap<String, Tap>,
    range_us: Range<u64>,
    latest_minute_us: u64,
    /// How far the cluster had come at the leader's latest sample.
    sampled_us: Option<u64>,
}

#[derive(Default)]
struct Tap {
    site: Option<String>,
    /// Those of one cause are in order, and do not touch.
    spells_us: BTreeMap<Cause, Vec<Range<u64>>>,
}

impl MissingTaps {
    pub fn within(minutes: Range<u64>) -> MissingTaps {
        let range_us = minutes.start.saturating_mul(MINUTE_US)..minutes.end.saturating_mul(MINUTE_US);
        MissingTaps { range_us, ..MissingTaps::default() }
    }

    pub fn in_minute(minute: u64, summary: &Summary) -> MissingTaps {
        let mut missing = MissingTaps::within(minute..minute + 1);
        missing.add(minute, summary);
        missing
    }

    /// Minutes come in order.
    pub fn add(&mut self, minute: u64, summary: &Summary) {
        let start_us = minute * MINUTE_US;
        self.add_earlier_minutes(minute, summary);
        for &((tap, _), absence) in summary.tables.absences.rows() {
            for second in (0..60).filter(|second| absence.missing_seconds >> second & 1 == 1) {
                self.extend(summary, tap, Cause::Gap, start_us + second * SECOND, SECOND);
            }
            if absence.has_untimed_gap {
                self.extend(summary, tap, Cause::Untimed, start_us, MINUTE_US);
            }
            if absence.retired {
                self.extend(summary, tap, Cause::Retired, start_us, MINUTE_US);
            }
        }
        let samples = summary.tables.health.rows().iter().flat_map(|(_, samples)| samples);
        self.sampled_us = samples
            .filter(|sample| !sample.is_opening())
            .map(|sample| sample.time_us)
            .max()
            .or(self.sampled_us);
        self.latest_minute_us = start_us;
    }

    /// Takes what a minute, which may lie after the range, says of the long gaps that lead up to it.
    pub fn add_earlier_minutes(&mut self, minute: u64, summary: &Summary) {
        for &((tap, _), absence) in summary.tables.absences.rows() {
            let from_us =
                (minute.saturating_sub(absence.earlier_minutes) * MINUTE_US).max(self.range_us.start);
            if let length_us @ 1.. = (minute * MINUTE_US).min(self.range_us.end).saturating_sub(from_us) {
                self.extend(summary, tap, Cause::Gap, from_us, length_us);
            }
        }
    }

    /// Whether a spell lasts as far as the range shows: to its end, or to where the cluster has come. A sample can
    /// reach the sink before the commit that it follows, and without a recent one the run may have gone on unseen.
    fn is_ongoing(&self, (cause, spell_us): &Spell) -> bool {
        let is_present = |sampled_us| {
            spell_us.start <= sampled_us + TapHealth::INTERVAL_US
                && sampled_us <= spell_us.end + DEFAULT_COMMIT_INTERVAL_US
                && self.latest_minute_us <= spell_us.end
        };
        *cause != Cause::Untimed
            && (self.range_us.end == spell_us.end || self.sampled_us.is_some_and(is_present))
    }

    fn extend(&mut self, summary: &Summary, tap: NameId, cause: Cause, from_us: u64, length_us: u64) {
        let own = self.taps.entry(summary.names.get(tap).unwrap_or_default().to_owned()).or_default();
        if own.site.is_none() {
            let site = summary.sites.get(&tap).and_then(|&site| summary.names.get(site));
            own.site = site.filter(|site| !site.is_empty()).map(String::from);
        }
        let spells_us = own.spells_us.entry(cause).or_default();
        let mut spell_us = from_us..from_us + length_us;
        while let Some(last) = spells_us.pop_if(|last| last.end >= spell_us.start) {
            spell_us = spell_us.start.min(last.start)..spell_us.end.max(last.end);
        }
        spells_us.push(spell_us);
    }

    pub fn has_missing(&self) -> bool {
        self.taps.values().flat_map(|tap| tap.spells_us.keys()).any(|&cause| cause != Cause::Retired)
    }

    pub fn has_retired(&self) -> bool {
        self.taps.values().any(|tap| tap.spells_us.contains_key(&Cause::Retired))
    }

    /// The taps that have spells of these causes, with those spells in order. The longest away comes first.
    fn spells(&self, causes: &[Cause]) -> Vec<(&str, Vec<Spell>)> {
        let taps = self.taps.iter().map(|(name, tap)| (name.as_str(), tap.spells(causes)));
        let mut taps: Vec<_> = taps.filter(|(_, spells)| !spells.is_empty()).collect();
        taps.sort_by_key(|(_, spells)| Reverse(spells.iter().map(|(_, us)| us.end - us.start).sum::<u64>()));
        taps
    }

    /// The columns that every report's rows end with.
    pub fn cells(&self) -> Cells {
        let (missing, retired) = (self.spells(&[Cause::Gap, Cause::Untimed]), self.spells(&[Cause::Retired]));
        let times_us = || self.taps.values().filter_map(|tap| tap.spells_us.get(&Cause::Gap)).flatten();
        let names = |taps: &[(&str, _)]| {
            Value::List(taps.iter().take(TAPS_NAMED).map(|&(name, _)| name.to_owned()).collect())
        };
        vec![
            ("missing_taps", names(&missing)),
            ("missing_from", times_us().map(|spell_us| spell_us.start).min().map_or(Value::Null, time)),
            ("missing_to", times_us().map(|spell_us| spell_us.end).max().map_or(Value::Null, time)),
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
                let spells = tap.spells(&[Cause::Gap, Cause::Untimed, Cause::Retired]);
                spells.into_iter().map(move |spell| (name, tap.site.as_deref(), spell))
            })
            .collect();
        spells.sort_by_key(|(.., (_, spell_us))| spell_us.start);
        spells
            .into_iter()
            .map(|(name, site, spell)| row(name, site, self.is_ongoing(&spell), spell))
            .collect()
    }

    pub fn blank_row() -> Cells {
        row("", None, false, (Cause::Gap, 0..0))
    }

    /// A sentence for each missing tap, and then one for each retired one if `with_retired`.
    pub fn notes(&self, with_retired: bool) -> Vec<String> {
        let mut taps = self.spells(&[Cause::Gap, Cause::Untimed]);
        taps.extend(self.spells(if with_retired { &[Cause::Retired] } else { &[] }));
        let note = |(name, spells): &(&str, Vec<Spell>)| {
            let phrase = |spell @ (cause, spell_us): &Spell| {
                let [from, to] = [spell_us.start, spell_us.end].map(|time_us| time(time_us).for_table());
                match (cause, self.is_ongoing(spell)) {
                    (Cause::Gap, true) => format!("missing since {from} and not back by {to}"),
                    (Cause::Gap, false) => format!("missing from {from} to {to}"),
                    (Cause::Untimed, _) => format!("missing at some time around {from} to {to}"),
                    (Cause::Retired, true) => format!("retired since {from}"),
                    (Cause::Retired, false) => format!("retired from {from} to {to}"),
                }
            };
            let latest: Vec<_> =
                spells[spells.len().saturating_sub(SPELLS_NOTED)..].iter().map(phrase).collect();
            let earlier = match spells.len() - latest.len() {
                0 => String::new(),
                count => format!(", and {count} more times before"),
            };
            format!("Tap {name} was {}{earlier}.", latest.join(", "))
        };
        let mut notes: Vec<_> = taps.iter().take(TAPS_NAMED).map(note).collect();
        if taps.len() > TAPS_NAMED {
            notes.push(format!("`crosstap report gaps` lists {} more.", taps.len() - TAPS_NAMED));
        }
        notes
    }
}

impl Tap {
    fn spells(&self, causes: &[Cause]) -> Vec<Spell> {
        let of = |cause| self.spells_us.get(&cause).into_iter().flatten();
        let mut spells: Vec<_> = (causes.iter())
            .flat_map(|&cause| of(cause).map(move |spell_us| (cause, spell_us.clone())))
            .collect();
        spells.sort_by_key(|(_, spell_us)| spell_us.start);
        spells
    }
}

fn row(tap: &str, site: Option<&str>, is_ongoing: bool, (cause, spell_us): Spell) -> Cells {
    vec![
        ("tap", Value::Text(tap.to_owned())),
        ("site", site.map_or(Value::Null, |site| Value::Text(site.to_owned()))),
        ("state", Value::Text(if cause == Cause::Retired { "retired" } else { "missing" }.to_owned())),
        ("from", time(spell_us.start)),
        ("to", time(spell_us.end)),
        ("exact", Value::Flag(cause == Cause::Gap)),
        ("ongoing", Value::Flag(is_ongoing)),
    ]
}

fn time(time_us: u64) -> Value {
    Value::Time(time_us as i64)
}
