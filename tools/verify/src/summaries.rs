//! Compares the summaries that a cluster committed with its records and with another run's, and finds when each count
//! reached the sink.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_export::Labels;
use crosstap_export::layout::{self, minute_start};
use crosstap_export::summary::{
    Aggregate, Count, LinkStats, Merge, NO_NAME, Scope, Summary, SummaryTable, Wanted,
};
use crosstap_record::{PartialReason, Path, Record, Traffic};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::connections::{connections, late_successes, unordered_tries};
use crate::entry::key_of;
use crate::late::is_hurt;
use crate::{Closings, DEADLINE, Deadline, LateTaps, PacketTimes, Wait};

/// A packet's copy at another tap, or a later one at the same, may be this far from it.
const COPIES_APART: Micros = Micros::from_secs(2);
/// When a summary arrives that is not in the sink. Durations can still be added to it.
const NEVER: CaptureTime = CaptureTime::from_micros(u64::MAX / 4);
const SCOPES: [Scope; 5] = [Scope::Total, Scope::Tap, Scope::Site, Scope::Pair, Scope::Group];

/// The files of commits, without roll-ups.
#[derive(Default)]
pub struct Summaries {
    minutes: BTreeMap<u64, Minute>,
    /// When each file reached the sink, by its path.
    arrivals: BTreeMap<String, CaptureTime>,
}

#[derive(Default)]
struct Minute {
    summary: Summary,
    /// When each file reached the sink, and what it added to the total.
    files: Vec<(CaptureTime, Aggregate)>,
}

/// Something that had happened by `time` of capture time was in a summary in the sink at `arrived`.
pub struct Arrival {
    pub time: CaptureTime,
    pub arrived: CaptureTime,
    /// How long it may take once the slowest tap's watermark has passed it.
    pub allowed: Micros,
}

impl Summaries {
    /// Takes each file's path, bytes and time of arrival, and skips all but summaries.
    pub fn of<'a>(
        files: impl IntoIterator<Item = (&'a str, &'a [u8], CaptureTime)>,
    ) -> Result<Summaries, String> {
        let mut summaries = Summaries::default();
        for (path, bytes, arrived) in files.into_iter().filter(|(path, ..)| path.ends_with(".summary")) {
            let folder = path.split_once('/').and_then(|(_, rest)| rest.rsplit_once('/'));
            let minutes = folder.and_then(|(folder, _)| layout::folder_minutes(folder));
            let minute =
                summaries.minutes.entry(minutes.ok_or(format!("{path} is in no minute"))?.start).or_default();
            let mut file = Summary::default();
            file.add_file(bytes, Some(path), Wanted::ALL).map_err(|error| format!("{path}: {error}"))?;
            minute.files.push((arrived, total(&file)));
            minute.summary.merge(&file);
            summaries.arrivals.insert(path.into(), arrived);
        }
        Ok(summaries)
    }

    /// Where the sums of all minutes, used or left out, are not those of the records.
    pub fn differences_from_records<'a>(
        &self,
        records: impl IntoIterator<Item = &'a Record>,
        labels: &Labels,
    ) -> Vec<String> {
        let records: Vec<_> = records.into_iter().collect();
        let (connections, all) = (connections(records.iter().copied()), self.whole_run());
        let of_tries = [Traffic::HANDSHAKE_PACKETS, Traffic::HANDSHAKE_RETRIES, Traffic::RETRANSMISSIONS];
        let slack = |column| match of_tries.iter().any(|&at| Traffic::COLUMNS[at] == column) {
            true => unordered_tries(&connections),
            false => 0,
        };
        let differ = sums_of(&connections)
            .into_iter()
            .filter(|&(column, sum)| (sum - sum_of(&all, column)).abs() > slack(column));
        differ
            .map(|(column, sum)| format!("{column}: {} in summaries, {sum} in records", sum_of(&all, column)))
            .chain(self.differences_in_missing_taps(&records, labels))
            .collect()
    }

    fn whole_run(&self) -> Aggregate {
        let mut all = Aggregate::default();
        self.minutes.values().for_each(|minute| all.merge(&total(&minute.summary)));
        all
    }

    /// Each tap is named in a minute as often as by the records that ended in it.
    fn differences_in_missing_taps(&self, records: &[&Record], labels: &Labels) -> Vec<String> {
        // By minute and tap: the counts in the summaries and in the records.
        let mut counts = BTreeMap::<_, [u64; 2]>::new();
        for (&minute, Minute { summary, .. }) in &self.minutes {
            for ((name, _), row) in summary.tables.aggregates(Scope::Tap).rows() {
                counts.entry((minute, summary.names.get(*name).unwrap_or("-"))).or_default()[0] +=
                    row.made_partial;
            }
        }
        for record in records {
            for &tap in &record.missing_taps {
                counts.entry((layout::minute_of(record.last_seen), labels.tap_name(tap))).or_default()[1] +=
                    1;
            }
        }
        let describe = |((minute, tap), [own, wanted]): ((u64, &str), [u64; 2])| {
            let time = layout::minutes_text(minute..minute + 1);
            format!("tap {tap} made {own} records of {time} partial, not {wanted}")
        };
        counts.into_iter().filter(|(_, [own, wanted])| own != wanted).map(describe).collect()
    }

    /// Where any row of a minute differs. The table of servers is left out, since it is approximate.
    ///
    /// A minute near one of the waits, or one in which a connection with late packets runs, has only its totals compared.
    /// Each connection must be counted in it all the same. The `records` that admit to be hurt by a late tap may raise the
    /// other totals by as much as they hold, but no gap that reports use, and no link's loss. They may lower each total by
    /// what their keys hold in the reference. Of the rest, a two-way connection may be
    /// counted before all its taps have seen it. So two connections, and one in 5,000, may change places between `symmetric`
    /// and `asymmetric`.
    pub fn differences(
        &self,
        reference: &Summaries,
        late: &LateTaps,
        records: &[&Record],
        right: &[Record],
    ) -> Vec<String> {
        let waits = &late.waits;
        let mut keys = BTreeMap::<_, [Vec<&Record>; 2]>::new();
        keys.extend(records.iter().filter(|own| is_hurt(own)).map(|own| (key_of(own), Default::default())));
        for (run, record) in records.iter().map(|&own| (0, own)).chain(right.iter().map(|own| (1, own))) {
            keys.entry(key_of(record)).and_modify(|both| both[run].push(record));
        }
        // As they were found, and as they should be.
        let hurt = [0, 1].map(|run| connections(keys.values().flat_map(|both| both[run].iter().copied())));
        let mut surplus = BTreeMap::<u64, i64>::new();
        for both in keys.values().filter(|[found, wanted]| late.surplus(found, wanted) != 0) {
            for (all, sign) in both.iter().zip([1, -1]) {
                let starts = connections(all.iter().copied()).into_iter().map(|pieces| began(&pieces));
                starts.for_each(|start| *surplus.entry(layout::minute_of(start)).or_default() += sign);
            }
        }
        // A tap's connections are left out while it owes time, also if it turns out to have no late packets of theirs.
        let left_out =
            connections(right.iter().filter(|record| waits.iter().any(|wait| wait.leaves_out(record))));
        let hurt_in = |minute: u64| {
            let runs = move |pieces: &&Vec<&Record>| {
                pieces.iter().any(|piece| layout::minute_of(piece.first_seen) <= minute)
                    && pieces.iter().any(|piece| layout::minute_of(piece.last_seen) >= minute)
            };
            hurt.each_ref().map(|all| Vec::from_iter(all.iter().filter(runs)))
        };
        let is_near = |minute: u64| {
            hurt_in(minute).iter().any(|all| !all.is_empty())
                || waits.iter().any(|wait| wait.may_change(minute_start(minute)..minute_start(minute + 1)))
        };
        let [own, wanted] = [self, reference].map(|one| one.rows(waits.iter().any(Wait::is_long), is_near));
        let keys: BTreeSet<_> = own.keys().chain(wanted.keys()).collect();
        let differ = keys.into_iter().filter(|key| own.get(*key) != wanted.get(*key));
        let mut differences = Vec::from_iter(
            differ.map(|key| format!("{key} is {:?}, not {:?}", own.get(key), wanted.get(key))),
        );
        for minute in BTreeSet::from_iter(self.minutes.keys().chain(reference.minutes.keys()).copied()) {
            let totals = [self, reference]
                .map(|one| one.minutes.get(&minute).map(|own| total(&own.summary)).unwrap_or_default());
            let time = layout::minutes_text(minute..minute + 1);
            let found = differences_in_totals(
                &totals,
                hurt_in(minute),
                left_out.iter().filter(|pieces| layout::minute_of(pieces[0].first_seen) == minute).count()
                    as i64,
                surplus.get(&minute).copied().unwrap_or(0),
            );
            differences.extend(found.into_iter().map(|difference| format!("{time} has {difference}")));
        }
        differences.extend(differences_in_whole_run(&[self, reference].map(Summaries::whole_run), &hurt));
        let [own, wanted] = [self, reference].map(|one| {
            let links = one.minutes.values().flat_map(|minute| minute.summary.tables.links.rows());
            links.map(|(_, link)| link.lost.0).sum::<i64>()
        });
        // The links lack what is left out.
        let fewer = held_by(hurt[1].iter().chain(&left_out))[Traffic::LOST_BETWEEN_TAPS];
        if !(-fewer..=0).contains(&(own - wanted)) {
            differences.push(format!("links have lost {own}, not {wanted}"));
        }
        differences
    }

    /// Where the packets and bytes differ in a minute that none of `gaps` can have changed. A later gap only
    /// moves them from what is used to what is left out. After one, partial connections may be misjudged.
    pub fn differences_in_traffic(
        &self,
        reference: &Summaries,
        gaps: &[Range<CaptureTime>],
        records: &[&Record],
    ) -> Vec<String> {
        let span_of = |minute| {
            minute_start(minute).saturating_sub(COPIES_APART)..minute_start(minute + 1) + COPIES_APART
        };
        let is_alive_in = |minute, own: &Record| {
            own.first_seen < span_of(minute).end && own.last_seen >= span_of(minute).start
        };
        let is_clear = |&minute: &u64| {
            let span = span_of(minute);
            let has_partial =
                || records.iter().any(|record| lacks_packets(record) && is_alive_in(minute, record));
            let mut earlier = gaps.iter().filter(|gap| gap.start < span.end);
            earlier.all(|gap| gap.end <= span.start && !has_partial())
        };
        let minutes: BTreeSet<_> = self.minutes.keys().chain(reference.minutes.keys()).copied().collect();
        let differs = |minute| {
            let [own, wanted] = [self, reference].map(|one| {
                let all = one.minutes.get(&minute).map(|minute| total(&minute.summary)).unwrap_or_default();
                ["packets", "bytes"].map(|column| sum_of(&all, column))
            });
            let time = layout::minutes_text(minute..minute + 1);
            // A late packet may be taken for a copy, or a copy for a packet.
            let hurt = records.iter().filter(|record| is_hurt(record) && is_alive_in(minute, record));
            let slack = hurt
                .flat_map(|own| [&own.c2s, &own.s2c])
                .fold([0; 2], |[packets, bytes], own| [packets + own.sightings, bytes + own.sighted_bytes]);
            (0..2)
                .any(|at| own[at].abs_diff(wanted[at]) > slack[at])
                .then(|| format!("the packets and bytes of {time} are {own:?}, not {wanted:?}"))
        };
        minutes.into_iter().filter(is_clear).filter_map(differs).collect()
    }

    /// When what happened reached the sink. Sums alone would let later packets stand in for those of one late
    /// file, so each file is also due with the records of its commit.
    pub fn arrivals<'a>(
        &self,
        records: impl IntoIterator<Item = &'a Record>,
        packets: &PacketTimes,
        closings: &Closings,
        (deadline, late): (&Deadline, &LateTaps),
    ) -> Vec<Arrival> {
        // Unlike a record's, this deadline does not move with the idle timeout.
        let counted =
            self.arrivals_by_minute(records, late).into_iter().chain(self.arrivals_of_packets(packets));
        let counted = counted.map(|(time, arrived)| Arrival { time, arrived, allowed: DEADLINE });
        let closed = closings.0.iter().flat_map(|(path, closing)| {
            let hurt =
                closing.hurt.iter().map(|record| (record.last_seen, late.heard_in(record, record.last_seen)));
            hurt.chain(closing.earliest.map(|seen| (seen, seen))).map(|(seen, time)| Arrival {
                time,
                arrived: self.arrivals.get(path).copied().unwrap_or(NEVER),
                allowed: deadline.allowed(seen).max(DEADLINE),
            })
        });
        counted.chain(closed).collect()
    }

    /// Pairs of the time of the n-th packet, and when n were counted.
    fn arrivals_of_packets(&self, packets: &PacketTimes) -> Vec<(CaptureTime, CaptureTime)> {
        let mut files: Vec<_> = self.minutes.values().flat_map(|minute| &minute.files).collect();
        files.sort_by_key(|(arrived, _)| arrived);
        let (mut totals, mut all) = (packets.running_totals().peekable(), Aggregate::default());
        let mut arrivals = Vec::new();
        for (arrived, added) in files {
            all.merge(added);
            while let Some((time, _)) = totals.next_if(|&(_, total)| total <= sum_of(&all, "packets")) {
                arrivals.push((time, *arrived));
            }
        }
        arrivals
    }

    /// Pairs of a capture time, and when something that had happened by then reached the sink: for each file
    /// with packets the end of its minute, and for the n-th connection of a minute when n were counted.
    fn arrivals_by_minute<'a>(
        &self,
        records: impl IntoIterator<Item = &'a Record>,
        late: &LateTaps,
    ) -> Vec<(CaptureTime, CaptureTime)> {
        let (mut starts, mut end) = (BTreeMap::<u64, Vec<CaptureTime>>::new(), CaptureTime::ZERO);
        for record in records {
            end = end.max(record.last_seen);
            let minute = starts.entry(layout::minute_of(record.first_seen)).or_default();
            minute.extend(record.resumed_from.is_none().then(|| late.heard_in(record, record.first_seen)));
        }
        let mut arrivals = Vec::new();
        for (minute, Minute { files, .. }) in &self.minutes {
            let mut files: Vec<_> = files.iter().collect();
            files.sort_by_key(|(arrived, _)| arrived);
            let mut starts = starts.remove(minute).unwrap_or_default();
            starts.sort_unstable();
            let (mut all, mut known) = (Aggregate::default(), 0);
            for (arrived, added) in files {
                let packets = sum_of(&all, "packets");
                all.merge(added);
                if sum_of(&all, "packets") > packets {
                    arrivals.push((
                        late.heard_from_all(end.min(minute_start(minute + 1) - MICROSECOND)),
                        *arrived,
                    ));
                }
                let reached = (sum_of(&all, "connections").max(0) as usize).clamp(known, starts.len());
                arrivals.extend(starts[known..reached].iter().map(|&start| (start, *arrived)));
                known = reached;
            }
        }
        arrivals
    }

    /// Each row that is not empty, as text, but for the minutes that are `skipped`.
    fn rows(&self, has_waited: bool, is_skipped: impl Fn(u64) -> bool) -> BTreeMap<String, String> {
        fn add<V: Merge + PartialEq + std::fmt::Debug>(
            rows: &mut BTreeMap<String, String>,
            title: String,
            summary: &Summary,
            table: &SummaryTable<V>,
            compared: impl Fn(&V) -> V,
        ) {
            let table = table.rows().iter().map(|(key, row)| (*key, compared(row)));
            for ((first, second), row) in table.filter(|(_, row)| *row != V::default()) {
                let names = [first, second].map(|id| summary.names.get(id).unwrap_or("-"));
                rows.insert(format!("{title} {names:?}"), format!("{row:?}"));
            }
        }
        let mut rows = BTreeMap::new();
        // These two come from records, and one that names a late tap can close at any later time.
        let aggregate = |row: &Aggregate| Aggregate {
            made_partial: row.made_partial * u64::from(!has_waited),
            ..row.clone()
        };
        let link = |row: &LinkStats| LinkStats {
            least_delay_us: row.least_delay_us.filter(|_| !has_waited),
            ..row.clone()
        };
        for (&minute, Minute { summary, .. }) in
            self.minutes.iter().filter(|(minute, _)| !is_skipped(**minute))
        {
            let time = layout::minutes_text(minute..minute + 1);
            for scope in SCOPES {
                add(
                    &mut rows,
                    format!("{time} {scope:?}"),
                    summary,
                    summary.tables.aggregates(scope),
                    aggregate,
                );
            }
            add(&mut rows, format!("{time} link"), summary, &summary.tables.links, link);
        }
        rows
    }
}

/// How one minute's totals differ by more than the hurt connections explain, as they were `found` and as they are `right`.
/// Of those, so many more have begun in it.
fn differences_in_totals(
    [own, wanted]: &[Aggregate; 2],
    [found, right]: [Vec<&Vec<&Record>>; 2],
    left_out: i64,
    surplus: i64,
) -> Vec<String> {
    let mut differences = Vec::new();
    let [more, fewer] = [&found, &right].map(|all| held_by(all.iter().copied()));
    let slacks = Traffic::COLUMNS.into_iter().enumerate().map(|(at, column)| (column, -fewer[at]..=more[at]));
    for (column, slack) in slacks.chain([("connections", surplus..=surplus)]) {
        let (all, wanted) = (sum_of(own, column), sum_of(wanted, column));
        let (own, is_right) = if Traffic::COLUMNS[Traffic::JUDGED].contains(&column) {
            // A later minute may take back what is left out of these, so `differences_in_whole_run` bounds that.
            let used = own.traffic.signed_sum(column).map_or(0, |sum| sum.0);
            let is_gap = [Traffic::GAPS, Traffic::GAP_BYTES].iter().any(|&at| Traffic::COLUMNS[at] == column);
            let is_low_enough = used <= wanted || (!is_gap && used.max(all) - wanted <= *slack.end());
            (used, is_low_enough && used.max(all) - wanted >= *slack.start())
        } else {
            (all, slack.contains(&(all - wanted)))
        };
        differences.extend((!is_right).then(|| format!("{own} {column}, not {wanted}")));
    }
    let most_swapped = 2 + sum_of(wanted, "connections") / 5000;
    let [symmetric, asymmetric] = [Path::Symmetric, Path::Asymmetric].map(|path| path as usize);
    let swapped = (own.paths[symmetric].0 - wanted.paths[symmetric].0).clamp(-most_swapped, most_swapped);
    let mut paths = wanted.paths;
    paths[symmetric].0 += swapped;
    paths[asymmetric].0 -= swapped;
    let mut counts = own.handshakes.iter().zip(&wanted.handshakes).chain(own.paths.iter().zip(&paths));
    let slack = -(right.len() as i64 + left_out)..=found.len() as i64;
    if counts.any(|(own, wanted)| !slack.contains(&(own.0 - wanted.0))) {
        let [own, wanted] = [own, wanted].map(|all| (all.handshakes, all.paths));
        differences.push(format!("the handshakes and paths {own:?}, not {wanted:?}"));
    }
    differences
}

/// How the judged counts of all minutes, used or left out, differ by more than the `hurt` connections explain, as they were
/// found and as they are right.
fn differences_in_whole_run([own, wanted]: &[Aggregate; 2], hurt: &[Vec<Vec<&Record>>; 2]) -> Vec<String> {
    let [more, fewer] = hurt.each_ref().map(|all| held_by(all.iter()));
    let differs = |at: usize| {
        let column = Traffic::COLUMNS[at];
        let (own, wanted) = (sum_of(own, column), sum_of(wanted, column));
        (!(-fewer[at]..=more[at]).contains(&(own - wanted)))
            .then(|| format!("the whole run has {own} {column}, not {wanted}"))
    };
    Traffic::JUDGED.filter_map(differs).collect()
}

/// The most that these connections can have added to each of the traffic's columns.
fn held_by<'a>(connections: impl Iterator<Item = &'a Vec<&'a Record>>) -> [i64; Traffic::COLUMNS.len()] {
    let mut all = Traffic::default();
    connections.flatten().flat_map(|piece| Traffic::of(piece)).for_each(|traffic| all.add(&traffic));
    // A handshake's tries become ordinary traffic once it has succeeded.
    all.counts[Traffic::RETRANSMISSIONS] += all.counts[Traffic::HANDSHAKE_RETRIES];
    all.counts
}

fn began(pieces: &[&Record]) -> CaptureTime {
    pieces.iter().map(|piece| piece.first_seen).min().unwrap_or_default()
}

fn lacks_packets(record: &Record) -> bool {
    !record.missing_taps.is_empty() || record.partial_reasons.contains(PartialReason::StateLost)
}

fn sums_of(connections: &[Vec<&Record>]) -> BTreeMap<&'static str, i64> {
    let mut sums = BTreeMap::from_iter(Traffic::COLUMNS.into_iter().zip(late_successes(connections).counts));
    for pieces in connections {
        *sums.entry("connections").or_default() += i64::from(pieces[0].resumed_from.is_none());
        for traffic in pieces.iter().flat_map(|piece| Traffic::of(piece)) {
            for (column, count) in Traffic::COLUMNS.into_iter().zip(traffic.counts) {
                *sums.entry(column).or_default() += count;
            }
        }
    }
    sums
}

fn total(summary: &Summary) -> Aggregate {
    let mut total =
        summary.tables.aggregates(Scope::Total).get((NO_NAME, NO_NAME)).cloned().unwrap_or_default();
    total.merge(&summary.tables.pauses.cut);
    total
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
