//! What folding may cost in accuracy: the same feeds are scored against their truth whole and folded.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;

use crate::generated::generate;
use crate::lab::{Scenario, Score};
use crate::variants::{Change, Variant, score_feeds};
use crate::{Feed, peaks};

/// Errors, but for the last two, which are connections in 10,000.
pub const COLUMNS: [&str; 16] = [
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

/// One case, whole and folded.
pub struct Row {
    name: String,
    whole: Cells,
    folded: Cells,
    true_packets: u64,
    items_per_packet: f64,
}

/// Feeds with a truth, and how to alter them.
type Trial<'a> = (&'a Scenario, &'a [Feed], Variant);

/// Scores the cases whose names contain `only`. A `baseline` file's scores stand for those of the whole feeds.
pub fn run(mut scenarios: Vec<Scenario>, only: &str, seed: u64, baseline: Option<&Path>) -> Result<Vec<Row>> {
    let known = baseline.filter(|path| path.exists()).map_or(Ok(BTreeMap::new()), read_baseline)?;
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
        Some(Row::of(name, trials.collect(), &known))
    });
    let generated = GENERATED.into_par_iter().filter_map(|(settings, change)| {
        let name = Some(format!("seed={seed},{settings} {change:?}")).filter(|name| name.contains(only))?;
        let profile = format!("{TRAFFIC},seed={seed},{settings}").parse().expect("these profiles are valid");
        let (mut scenario, feeds) = generate(&profile);
        peaks::add_to(&mut scenario, &feeds);
        Some(Row::of(name, vec![(&scenario, &feeds, Variant { change, offset_ms: 0 })], &known))
    });
    let rows = captured.chain(generated).collect::<Result<Vec<_>>>()?;
    if let Some(path) = baseline {
        let all = known.into_iter().chain(rows.iter().map(|row| (row.name.clone(), row.whole)));
        let mut file = csv::Writer::from_path(path).with_context(|| path.display().to_string())?;
        all.collect::<BTreeMap<_, _>>().iter().try_for_each(|line| file.serialize(line))?;
    }
    Ok(rows)
}

fn read_baseline(path: &Path) -> Result<BTreeMap<String, Cells>> {
    let mut file = csv::ReaderBuilder::new().has_headers(false).from_path(path)?;
    file.deserialize().collect::<Result<_, _>>().with_context(|| path.display().to_string())
}

impl Row {
    fn of(name: String, trials: Vec<Trial>, known: &BTreeMap<String, Cells>) -> Result<Row> {
        let count = |feeds: &[Feed]| feeds.iter().map(|feed| feed.packets.len()).sum::<usize>();
        let (mut whole, mut folded, mut packets, mut items) = (Score::default(), Score::default(), 0, 0);
        for (scenario, feeds, variant) in trials {
            let feeds = variant.apply(feeds);
            // The truth counts the segments in merged frames, and that error would hide any other in `packets`.
            let has_merged_frames = scenario.name.contains("gro");
            let score = |feeds: Vec<Feed>| {
                let mut score = score_feeds(scenario, feeds.into_iter())?;
                score.counts.packets.error *= u64::from(!has_merged_frames);
                anyhow::Ok(score)
            };
            if !known.contains_key(&name) {
                whole.add(&score(feeds.clone())?);
            }
            packets += count(&feeds);
            let feeds: Vec<_> = feeds.into_iter().map(Feed::folded).collect();
            items += count(&feeds);
            folded.add(&score(feeds)?);
        }
        Ok(Row {
            whole: known.get(&name).copied().unwrap_or_else(|| cells(&whole)),
            folded: cells(&folded),
            true_packets: folded.counts.packets.truth,
            items_per_packet: items as f64 / packets as f64,
            name,
        })
    }

    pub fn passes(&self) -> bool {
        (0..COLUMNS.len()).all(|column| self.passes_in(column))
    }

    /// An error may grow by a tenth, and a share may fall by half a point.
    fn passes_in(&self, column: usize) -> bool {
        let (whole, folded) = (self.whole[column], self.folded[column]);
        match COLUMNS[column] {
            "packets" => folded <= whole + (whole / 10).max(self.true_packets / 10_000),
            "min RTT close" | "mean RTT close" => folded + 50 >= whole,
            _ => folded <= whole + whole / 10,
        }
    }
}

fn cells(score: &Score) -> Cells {
    let share = |part: usize, all: usize| (10_000 * part / all.max(1)) as u64;
    let counts = &score.counts;
    [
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
        share(score.rtt_close, score.established),
        share(score.mean_rtt_close, score.established),
    ]
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "| {} | {:.3} |", self.name, self.items_per_packet)?;
        (0..COLUMNS.len()).try_for_each(|column| match (self.whole[column], self.folded[column]) {
            (whole, folded) if whole == folded => write!(f, " {whole} |"),
            (whole, folded) if self.passes_in(column) => write!(f, " {whole} → {folded} |"),
            (whole, folded) => write!(f, " **{whole} → {folded}** |"),
        })
    }
}
