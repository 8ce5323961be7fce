//! Which taps were missing or retired, and when.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_export::layout::MINUTE_US;
use crosstap_export::summary::{NameId, Scope, Summary};

use crate::Query;
use crate::measures::Cells;
use crate::text::Value;

const SECOND_US: u64 = 1_000_000;
/// How many taps a row or a note names. `report gaps` has them all.
const TAPS_NAMED: usize = 10;
const SPELLS_NOTED: usize = 3;

/// Why a tap is named for a spell of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// Its feed had a gap in each of these seconds.
    Gap,
    /// A gap whose own time is not known made records of these minutes partial.
    Partial,
    /// It was retired in each of these minutes.
    Retired,
}

type Spell = (Cause, Range<u64>);

/// The taps that a range of minutes lacks.
#[derive(Default)]
pub struct MissingTaps {
    /// By name.
    taps: BTreeMap<String, Tap>,
}

#[derive(Default)]
struct Tap {
    site: Option<String>,
    /// Those of one cause are in order, and do not touch.
    spells_us: BTreeMap<Cause, Vec<Range<u64>>>,
}

impl MissingTaps {
    /// Without the taps whose gaps lie in other minutes, unless the summaries are too old to tell.
    pub fn in_minute(minute: u64, summary: &Summary) -> MissingTaps {
        let mut missing = MissingTaps::default();
        missing.add(minute, summary);
        if !summary.tables.aggregates(Scope::Tap).rows().iter().any(|(_, row)| row.has_version_1) {
            missing.taps.values_mut().for_each(|tap| _ = tap.spells_us.remove(&Cause::Partial));
        }
        missing
    }

    /// Minutes come in order.
    pub fn add(&mut self, minute: u64, summary: &Summary) {
        let start_us = minute * MINUTE_US;
        let mut has_gaps = false;
        for &((tap, _), absence) in summary.tables.absences.rows() {
            for second in (0..60).filter(|second| absence.missing_seconds >> second & 1 == 1) {
                self.extend(summary, tap, Cause::Gap, start_us + second * SECOND_US, SECOND_US);
                has_gaps = true;
            }
            if absence.retired {
                self.extend(summary, tap, Cause::Retired, start_us, MINUTE_US);
            }
        }
        // The gap lies in another minute, or before the tap's first start, or the summaries are of version 1.
        let taps = summary.tables.aggregates(Scope::Tap).rows();
        if !has_gaps && taps.iter().any(|(_, aggregate)| aggregate.partial.get() > 0) {
            for ((tap, _), _) in taps.iter().filter(|(_, aggregate)| aggregate.made_partial > 0) {
                self.extend(summary, *tap, Cause::Partial, start_us, MINUTE_US);
            }
        }
    }

    fn extend(&mut self, summary: &Summary, tap: NameId, cause: Cause, from_us: u64, length_us: u64) {
        let own = self.taps.entry(summary.names.get(tap).unwrap_or_default().to_owned()).or_default();
        if own.site.is_none() {
            let site = summary.sites.get(&tap).and_then(|&site| summary.names.get(site));
            own.site = site.filter(|site| !site.is_empty()).map(String::from);
        }
        let spells_us = own.spells_us.entry(cause).or_default();
        match spells_us.last_mut() {
            Some(last) if last.end == from_us => last.end += length_us,
            _ => spells_us.push(from_us..from_us + length_us),
        }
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
        let (missing, retired) = (self.spells(&[Cause::Gap, Cause::Partial]), self.spells(&[Cause::Retired]));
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
                let spells = tap.spells(&[Cause::Gap, Cause::Partial, Cause::Retired]);
                spells.into_iter().map(move |(cause, spell_us)| (name, tap.site.as_deref(), cause, spell_us))
            })
            .collect();
        spells.sort_by_key(|(.., spell_us)| spell_us.start);
        spells.into_iter().map(|(name, site, cause, spell_us)| row(name, site, cause, spell_us)).collect()
    }

    pub fn blank_row() -> Cells {
        row("", None, Cause::Gap, 0..0)
    }

    /// A sentence for each missing tap, and then one for each retired one if `with_retired`.
    pub fn notes(&self, with_retired: bool) -> Vec<String> {
        let mut taps = self.spells(&[Cause::Gap, Cause::Partial]);
        taps.extend(self.spells(if with_retired { &[Cause::Retired] } else { &[] }));
        let note = |(name, spells): &(&str, Vec<Spell>)| {
            let phrase = |(cause, spell_us): &Spell| {
                let what = match cause {
                    Cause::Gap => "missing from",
                    Cause::Partial => "missing at some time around",
                    Cause::Retired => "retired from",
                };
                format!("{what} {} to {}", time(spell_us.start).for_table(), time(spell_us.end).for_table())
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
    /// Leaves out partial minutes beside a gap, which explains them.
    fn spells(&self, causes: &[Cause]) -> Vec<Spell> {
        let of = |cause| self.spells_us.get(&cause).into_iter().flatten();
        let is_explained = |spell_us: &Range<u64>| {
            spell_us.end - spell_us.start == MINUTE_US
                && of(Cause::Gap).any(|gap_us| {
                    gap_us.start < spell_us.end + MINUTE_US && spell_us.start < gap_us.end + MINUTE_US
                })
        };
        let mut spells: Vec<_> = (causes.iter())
            .flat_map(|&cause| of(cause).map(move |spell_us| (cause, spell_us.clone())))
            .filter(|(cause, spell_us)| *cause != Cause::Partial || !is_explained(spell_us))
            .collect();
        spells.sort_by_key(|(_, spell_us)| spell_us.start);
        spells
    }
}

fn row(tap: &str, site: Option<&str>, cause: Cause, spell_us: Range<u64>) -> Cells {
    vec![
        ("tap", Value::Text(tap.to_owned())),
        ("site", site.map_or(Value::Null, |site| Value::Text(site.to_owned()))),
        ("state", Value::Text(if cause == Cause::Retired { "retired" } else { "missing" }.to_owned())),
        ("from", time(spell_us.start)),
        ("to", time(spell_us.end)),
        ("exact", Value::Flag(cause == Cause::Gap)),
    ]
}

fn time(time_us: u64) -> Value {
    Value::Time(time_us as i64)
}
