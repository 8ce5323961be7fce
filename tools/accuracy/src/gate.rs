//! What a change may cost in accuracy: several builds of `crosstap` analyse the same files, and are scored against their truth.

use std::collections::HashSet;
use std::fmt;

use anyhow::Result;
use crosstap_record::{PartialReason, PartialReasons, PartialScope};
use rayon::prelude::*;

use crate::generated::generate;
use crate::lab::{Scenario, Score, Verdict};
use crate::variants::{Change, Variant};
use crate::{Feed, Program, Records, pcap, peaks};

/// Records, errors, and in the last three directions or connections in 10,000.
pub const COLUMNS: [&str; 19] = [
    "left out for a gap",
    "left out as unwatched",
    "not one record",
    "packets",
    "bytes",
    "retransmissions",
    "spurious",
    "reordered",
    "null reordered",
    "unclassified",
    "gap bytes",
    "lost before",
    "lost between",
    "lost after",
    "mean RTT, ms",
    "max RTT, ms",
    "newly null",
    "min RTT close",
    "mean RTT close",
];
type Cells = [u64; COLUMNS.len()];

const OFFSETS_MS: [i64; 4] = [0, -2, 25, -250];

const TRAFFIC: &str = "full,scale=0.0001,taps=7,duration=40s";
const GENERATED: [(&str, Change); 9] = [
    ("", Change::None),
    ("clock-skew=5ms", Change::None),
    ("clock-skew=250ms", Change::None),
    ("skew=1,packets=60", Change::None),
    ("addresses=four-pairs,data=100%,reuse=100%,packets=30", Change::None),
    ("", Change::Mirror),
    ("", Change::LateMirror),
    ("clock-skew=25ms", Change::LateMirror),
    ("", Change::LeakySeries),
];

/// One case, with the baseline and with one other program.
pub struct Row {
    pub name: String,
    before: Cells,
    after: Cells,
    true_packets: u64,
    /// Each count whose error has grown, and each connection that has lost its usable record.
    pub worse: Vec<String>,
    /// How many counts in usable records were right and are wrong.
    spoiled: usize,
    /// How many were wrong and are right.
    mended: usize,
}

/// One program's results in one case.
#[derive(Clone, Default)]
struct Sum {
    score: Score,
    left_out: LeftOut,
    worse: Vec<String>,
    spoiled: usize,
    mended: usize,
    /// Directions that lack a count which the baseline gave, since it is null or their record is not usable.
    newly_null: usize,
}

/// The records that reports leave out only because some time seems to be missing.
#[derive(Clone, Default)]
struct LeftOut {
    for_gap: u64,
    as_unwatched: u64,
}

impl LeftOut {
    /// Counts them, and removes their marks. No time is missing from these files, and sums of errors can be compared
    /// only over the same connections.
    fn take_from(&mut self, records: &mut Records) {
        use PartialReason::{AfterGap, EarlierTapGap, TapGap, Unwatched};
        for record in &mut records.all {
            let reasons = record.partial_reasons;
            if record.partial_scope() == Some(PartialScope::OwnTaps)
                && reasons
                    .iter()
                    .all(|reason| matches!(reason, TapGap | EarlierTapGap | AfterGap | Unwatched))
            {
                *if reasons.names_gaps() { &mut self.for_gap } else { &mut self.as_unwatched } += 1;
                record.partial_reasons = PartialReasons::default();
            }
        }
    }
}

/// Feeds with a truth, and how to alter them.
type Trial<'a> = (&'a Scenario, &'a [Feed], Variant);

/// Scores the cases whose names contain `only`. Each has a row for every program after the first, which is the baseline.
pub fn run(mut scenarios: Vec<Scenario>, only: &str, seed: u64, programs: &[Program]) -> Result<Vec<Row>> {
    let feeds = scenarios.par_iter().map(Scenario::feeds).collect::<Result<Vec<_>>>()?;
    scenarios.par_iter_mut().zip(&feeds).for_each(|(scenario, feeds)| peaks::add_to(scenario, feeds));
    // Sprayed taps behind sprayed taps are a known limit, and their error would hide that of all others.
    let cases = Change::ALL.map(|change| (change, false)).into_par_iter().chain([(Change::Series, true)]);
    let captured = cases.filter_map(|(change, is_limit)| {
        let name = format!("captures {change:?}{}", if is_limit { ", sprayed twice" } else { "" });
        let name = Some(name).filter(|name| name.contains(only))?;
        let is_series = matches!(change, Change::Series | Change::MergingSeries | Change::LeakySeries);
        let suited = scenarios.iter().zip(&feeds).filter(|(scenario, _)| {
            change.suits(scenario) && (is_series && scenario.name.contains("spraying")) == is_limit
        });
        let trials = suited.flat_map(|(scenario, feeds)| {
            OFFSETS_MS.map(|offset_ms| (scenario, &feeds[..], Variant { change, offset_ms }))
        });
        Some(Row::of(name, trials.collect(), programs))
    });
    let generated = GENERATED.into_par_iter().filter_map(|(settings, change)| {
        let name = Some(format!("seed={seed},{settings} {change:?}")).filter(|name| name.contains(only))?;
        let profile = format!("{TRAFFIC},seed={seed},{settings}").parse().expect("these profiles are valid");
        let (mut scenario, feeds) = generate(&profile);
        peaks::add_to(&mut scenario, &feeds);
        Some(Row::of(name, vec![(&scenario, &feeds, Variant { change, offset_ms: 0 })], programs))
    });
    Ok(captured.chain(generated).collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

impl Row {
    fn of(name: String, trials: Vec<Trial>, programs: &[Program]) -> Result<Vec<Row>> {
        let mut sums = vec![Sum::default(); programs.len()];
        for (scenario, feeds, variant) in trials {
            let (folder, mut files) = (tempfile::tempdir()?, Vec::new());
            for feed in variant.apply(feeds) {
                files.push(folder.path().join(format!("{}.pcap", feed.name)));
                pcap::write(&feed.packets, &files[files.len() - 1])?;
            }
            let mut baseline = None;
            for (program, Sum { score: sum, left_out, worse, spoiled, mended, newly_null }) in
                programs.iter().zip(&mut sums)
            {
                let mut records = Records::from_program(program, &files)?;
                left_out.take_from(&mut records);
                let mut score = scenario.score(&records);
                // The truth counts the segments in merged frames, and that error would hide any other in `packets`.
                score.counts.packets.error *= u64::from(!scenario.name.contains("gro"));
                sum.add(&score);
                let verdicts = scenario.verdicts(&records);
                let pairs = baseline.get_or_insert_with(|| verdicts.clone()).iter().zip(&verdicts);
                let nulled = pairs
                    .clone()
                    .filter(|(before, after)| before.reported.is_some() && after.reported.is_none());
                *newly_null +=
                    nulled.map(|(_, after)| (after.id, after.column[0])).collect::<HashSet<_>>().len();
                for (before, after) in pairs {
                    worse.extend(
                        worsening(before, after).map(|what| format!("{} {variant}: {what}", scenario.name)),
                    );
                    if let (Some(old), Some(new)) = (before.reported, after.reported) {
                        *spoiled += usize::from(old == after.truth && new != after.truth);
                        *mended += usize::from(old != after.truth && new == after.truth);
                    }
                }
            }
        }
        let rows = programs.iter().zip(&sums).skip(1).map(|(program, sum)| Row {
            name: format!("{name}, {}", program.path.file_name().unwrap_or_default().display()),
            before: cells(&sums[0]),
            after: cells(sum),
            true_packets: sum.score.counts.packets.truth,
            worse: sum.worse.clone(),
            spoiled: sum.spoiled,
            mended: sum.mended,
        });
        Ok(rows.collect())
    }

    pub fn passes(&self) -> bool {
        (0..COLUMNS.len()).all(|column| self.passes_in(column))
    }

    /// An error may grow by a tenth, a share of close RTTs may fall by half a point, and nulls may grow by one.
    fn passes_in(&self, column: usize) -> bool {
        let (before, after) = (self.before[column], self.after[column]);
        match COLUMNS[column] {
            "packets" => after <= before + (before / 10).max(self.true_packets / 10_000),
            "newly null" => after <= 100,
            "min RTT close" | "mean RTT close" => after + 50 >= before,
            _ => after <= before + before / 10,
        }
    }
}

/// Says how a count has become worse, if it has. A null is taken for zero.
fn worsening(before: &Verdict, after: &Verdict) -> Option<String> {
    let &Verdict { id: (client, server, _), column: [way, column], truth, reported } = after;
    let old = before.reported?;
    // Only a missing record has no `packets`.
    if (column, reported) == ("packets", None) {
        return (way == "c2s").then(|| format!("{client} to {server} has no usable record"));
    }
    (reported.unwrap_or(0).abs_diff(truth) > old.abs_diff(truth)).then(|| {
        let new = reported.map_or("null".into(), |count| count.to_string());
        format!("{client} to {server}, {way}_{column} was {old} and is {new}, not {truth}")
    })
}

fn cells(Sum { score, left_out, newly_null, .. }: &Sum) -> Cells {
    let share = |part: usize, all: usize| (10_000 * part / all.max(1)) as u64;
    let counts = &score.counts;
    [
        left_out.for_gap,
        left_out.as_unwatched,
        (score.connections - score.matched) as u64,
        counts.packets.error,
        counts.bytes.error,
        counts.retransmissions.error,
        counts.spurious.error,
        counts.reordered.error,
        score.null_reordered as u64,
        counts.unclassified.error,
        counts.gap_bytes.error,
        counts.lost_before.error,
        counts.lost_between.error,
        counts.lost_after.error,
        score.mean_rtt_us.error / 1_000,
        score.max_rtt_us.error / 1_000,
        share(*newly_null, 2 * score.connections),
        share(score.rtt_close, score.established),
        share(score.mean_rtt_close, score.established),
    ]
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (spoiled, mended) = (self.spoiled, self.mended);
        write!(f, "| {} | {spoiled}; {mended} |", self.name)?;
        (0..COLUMNS.len()).try_for_each(|column| match (self.before[column], self.after[column]) {
            (before, after) if before == after => write!(f, " {before} |"),
            (before, after) if self.passes_in(column) => write!(f, " {before} → {after} |"),
            (before, after) => write!(f, " **{before} → {after}** |"),
        })
    }
}
