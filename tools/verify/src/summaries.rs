//! Holds the summaries that a cluster committed against its records, against another run's, and to their deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_export::layout::{self, MINUTE_US};
use crosstap_export::summary::{Aggregate, Count, Merge, NO_NAME, Scope, Summary, Table, Wanted};
use crosstap_record::{Record, Traffic};

/// A packet's copy at another tap, or a later one at the same, may be this far from it.
const COPIES_APART_US: u64 = 2 * crosstap_timing::SECOND;
const SCOPES: [Scope; 5] = [Scope::Total, Scope::Tap, Scope::Site, Scope::Pair, Scope::Group];

/// The files of commits, without roll-ups.
#[derive(Default)]
pub struct Summaries {
    minutes: BTreeMap<u64, Minute>,
}

#[derive(Default)]
struct Minute {
    summary: Summary,
    /// When each file reached the sink, and what it added to the total.
    files: Vec<(u64, Aggregate)>,
}

impl Summaries {
    /// Takes each file's path, bytes and time of arrival, and skips all but summaries.
    pub fn of<'a>(files: impl IntoIterator<Item = (&'a str, &'a [u8], u64)>) -> Result<Summaries, String> {
        let mut summaries = Summaries::default();
        for (path, bytes, arrived_us) in files.into_iter().filter(|(path, ..)| path.ends_with(".summary")) {
            let folder = path.split_once('/').and_then(|(_, rest)| rest.rsplit_once('/'));
            let minutes = folder.and_then(|(folder, _)| layout::folder_minutes(folder));
            let minute =
                summaries.minutes.entry(minutes.ok_or(format!("{path} is in no minute"))?.start).or_default();
            let mut file = Summary::default();
            file.add_file(bytes, Some(path), Wanted::ALL).map_err(|error| format!("{path}: {error}"))?;
            minute.files.push((arrived_us, total(&file)));
            minute.summary.merge(&file);
        }
        Ok(summaries)
    }

    /// Where the sums of all minutes, used or left out, are not those of the records.
    pub fn differences_from_records<'a>(&self, records: impl IntoIterator<Item = &'a Record>) -> Vec<String> {
        let (mut in_records, mut all) = (BTreeMap::<_, i64>::new(), Aggregate::default());
        for record in records {
            *in_records.entry("connections").or_default() += i64::from(record.resumed_from_us.is_none());
            for traffic in Traffic::of(record) {
                for (column, count) in Traffic::COLUMNS.into_iter().zip(traffic.counts) {
                    *in_records.entry(column).or_default() += count;
                }
            }
        }
        self.minutes.values().for_each(|minute| all.merge(&total(&minute.summary)));
        let differ = in_records.into_iter().filter(|&(column, sum)| sum != sum_of(&all, column));
        differ
            .map(|(column, sum)| format!("{column}: {} in summaries, {sum} in records", sum_of(&all, column)))
            .collect()
    }

    /// Where any row of a minute differs. The table of servers is left out, since it is approximate.
    pub fn differences(&self, reference: &Summaries) -> Vec<String> {
        let [own, wanted] = [self, reference].map(Summaries::rows);
        let keys: BTreeSet<_> = own.keys().chain(wanted.keys()).collect();
        let differ = keys.into_iter().filter(|key| own.get(*key) != wanted.get(*key));
        differ.map(|key| format!("{key} is {:?}, not {:?}", own.get(key), wanted.get(key))).collect()
    }

    /// Where the packets and bytes differ in a minute that none of `gaps_us` can have changed. A later gap only
    /// moves them from what is used to what is left out. After one, partial connections may be misjudged.
    pub fn differences_in_traffic(
        &self,
        reference: &Summaries,
        gaps_us: &[Range<u64>],
        records: &[&Record],
    ) -> Vec<String> {
        let is_clear = |minute: &u64| {
            let span_us = (minute * MINUTE_US).saturating_sub(COPIES_APART_US)
                ..(minute + 1) * MINUTE_US + COPIES_APART_US;
            let is_alive =
                |record: &Record| record.first_seen_us < span_us.end && record.last_seen_us >= span_us.start;
            let has_partial =
                || records.iter().any(|record| !record.missing_taps.is_empty() && is_alive(record));
            let mut earlier = gaps_us.iter().filter(|gap| gap.start < span_us.end);
            earlier.all(|gap| gap.end <= span_us.start && !has_partial())
        };
        let minutes: BTreeSet<_> = self.minutes.keys().chain(reference.minutes.keys()).copied().collect();
        let differs = |minute| {
            let [own, wanted] = [self, reference].map(|one| {
                let all = one.minutes.get(&minute).map(|minute| total(&minute.summary)).unwrap_or_default();
                ["packets", "bytes"].map(|column| sum_of(&all, column))
            });
            let time = layout::minutes_text(minute..minute + 1);
            (own != wanted).then(|| format!("the packets and bytes of {time} are {own:?}, not {wanted:?}"))
        };
        minutes.into_iter().filter(is_clear).filter_map(differs).collect()
    }

    /// Pairs of a capture time, and when something that had happened by then reached the sink: for each file
    /// with packets the end of its minute, and for the n-th connection of a minute when n were counted.
    pub fn arrivals_us<'a>(&self, records: impl IntoIterator<Item = &'a Record>) -> Vec<(u64, u64)> {
        let (mut starts_us, mut end_us) = (BTreeMap::<u64, Vec<u64>>::new(), 0);
        for record in records {
            end_us = end_us.max(record.last_seen_us);
            let minute = starts_us.entry(layout::minute_of(record.first_seen_us)).or_default();
            minute.extend(record.resumed_from_us.is_none().then_some(record.first_seen_us));
        }
        let mut arrivals_us = Vec::new();
        for (minute, Minute { files, .. }) in &self.minutes {
            let mut files: Vec<_> = files.iter().collect();
            files.sort_by_key(|(arrived_us, _)| arrived_us);
            let mut starts_us = starts_us.remove(minute).unwrap_or_default();
            starts_us.sort_unstable();
            let (mut all, mut known) = (Aggregate::default(), 0);
            for (arrived_us, added) in files {
                let packets = sum_of(&all, "packets");
                all.merge(added);
                if sum_of(&all, "packets") > packets {
                    arrivals_us.push((end_us.min((minute + 1) * MINUTE_US - 1), *arrived_us));
                }
                let reached = (sum_of(&all, "connections").max(0) as usize).clamp(known, starts_us.len());
                arrivals_us.extend(starts_us[known..reached].iter().map(|&start_us| (start_us, *arrived_us)));
                known = reached;
            }
        }
        arrivals_us
    }

    /// Each row that is not empty, as text.
    fn rows(&self) -> BTreeMap<String, String> {
        fn add<V: Merge + PartialEq + std::fmt::Debug>(
            rows: &mut BTreeMap<String, String>,
            title: String,
            summary: &Summary,
            table: &Table<V>,
        ) {
            for &((first, second), ref row) in table.rows().iter().filter(|(_, row)| *row != V::default()) {
                let names = [first, second].map(|id| summary.names.get(id).unwrap_or("-"));
                rows.insert(format!("{title} {names:?}"), format!("{row:?}"));
            }
        }
        let mut rows = BTreeMap::new();
        for (&minute, Minute { summary, .. }) in &self.minutes {
            let time = layout::minutes_text(minute..minute + 1);
            for scope in SCOPES {
                add(&mut rows, format!("{time} {scope:?}"), summary, summary.tables.aggregates(scope));
            }
            add(&mut rows, format!("{time} link"), summary, &summary.tables.links);
        }
        rows
    }
}

fn total(summary: &Summary) -> Aggregate {
    summary.tables.aggregates(Scope::Total).get((NO_NAME, NO_NAME)).cloned().unwrap_or_default()
}

/// Of what is used and what is left out together. `column` is `connections`, or one of the traffic's.
fn sum_of(all: &Aggregate, column: &str) -> i64 {
    let terms: Vec<Count> = match column {
        "connections" => all.paths.into_iter().chain([all.left_out]).collect(),
        _ => {
            [&all.traffic, &all.left_out_traffic].iter().filter_map(|sums| sums.signed_sum(column)).collect()
        }
    };
    terms.iter().map(|count| count.0).sum()
}
