//! Prints the tables of `docs/accuracy.md`, or checks a sink against a scenario's truth.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use crosstap_accuracy::lab::{self, Measure, Scenario, Score};
use crosstap_accuracy::public::{self, FlowTotals};
use crosstap_accuracy::variants::{Change, Variant};
use crosstap_accuracy::{Program, Records, gate, peers};

const OFFSETS_MS: [i64; 7] = [0, -2, 2, -25, 25, -250, 250];

#[derive(Parser)]
struct Args {
    /// The folder that holds lab/ and public/ [default: shared/captures beside the repository]
    #[arg(long, value_name = "DIR", global = true)]
    captures: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// The lab scenarios beside tshark and tcptrace (the default)
    Table,
    /// Every column that the lab scenarios have a truth for
    Columns,
    /// The lab scenarios with shifted clocks, added taps, merged frames and spraying
    Variants {
        // Shows which scenario a sum's error comes from. Off, since the sums fit on a page. Turn it on when
        // one has grown. The gain was not measured. The sums: journal/accuracy-results.md.
        /// One row for each scenario and offset, not just their sums
        #[arg(long)]
        each: bool,
    },
    /// Each column's error with several builds of crosstap, on altered captures and generated traffic
    Gate {
        /// More folders like --captures
        more: Vec<PathBuf>,
        /// Only the cases whose names contain this
        #[arg(long, default_value = "")]
        only: String,
        /// The seed of the generated traffic
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// The build to compare with, such as the last release
        #[arg(long, value_name = "PROGRAM")]
        baseline: PathBuf,
        /// A build to judge; can be repeated
        #[arg(long, required = true)]
        program: Vec<PathBuf>,
        /// Give --complete to the builds to judge, so that they mark no record `unwatched`
        #[arg(long)]
        complete: bool,
    },
    /// The public captures beside tshark's classification
    Public,
    /// Check what a cluster or `analyze` exported for a scenario's captures, with --idle-timeout 60s
    Check { scenario: PathBuf, sink: String },
}

fn main() -> Result<()> {
    let args = Args::parse();
    let folder = |name: &str| {
        let captures = args.captures.clone().or_else(crosstap_testkit::captures);
        captures.map(|captures| captures.join(name)).context("give the captures' folder with --captures")
    };
    match args.command.as_ref().unwrap_or(&Command::Table) {
        Command::Table => table(&Scenario::all(&folder("lab")?)?),
        Command::Columns => {
            print_header("scenario", &COLUMNS);
            for scenario in Scenario::all(&folder("lab")?)? {
                print_columns(&scenario.name, &scenario.score(&scenario.analyze()?));
            }
            Ok(())
        }
        Command::Variants { each } => variants(&Scenario::all(&folder("lab")?)?, *each),
        Command::Gate { more, only, seed, baseline, program, complete } => {
            let mut scenarios = Scenario::all(&folder("lab")?)?;
            for captures in more {
                scenarios.extend(Scenario::all(&captures.join("lab"))?);
            }
            let mut programs = vec![Program { path: baseline.clone(), is_complete: false }];
            programs
                .extend(program.iter().map(|path| Program { path: path.clone(), is_complete: *complete }));
            let rows = gate::run(scenarios, only, *seed, &programs)?;
            print_header("case", &[&["counts spoiled; mended"], &gate::COLUMNS[..]].concat());
            rows.iter().for_each(|row| println!("{row}"));
            for row in &rows {
                row.worse.iter().for_each(|count| eprintln!("{}: {count}", row.name));
            }
            ensure!(rows.iter().all(gate::Row::passes), "the cells in bold fail the gate");
            Ok(())
        }
        Command::Public => public(&folder("public")?),
        Command::Check { scenario, sink } => {
            let scenario = Scenario::load(scenario)?;
            let score = scenario.score(&Records::from_sink(sink)?);
            print_header("scenario", &COLUMNS);
            print_columns(&scenario.name, &score);
            ensure!(score.faults().is_empty(), "wrong: {}", score.faults().join(", "));
            Ok(())
        }
    }
}

fn print_header(first: &str, columns: &[&str]) {
    println!("| {first} | {} |\n|---|{}", columns.join(" | "), "--:|".repeat(columns.len()));
}

fn percent(part: usize, whole: usize) -> String {
    format!("{:.1}%", 100.0 * part as f64 / whole as f64)
}

fn table(scenarios: &[Scenario]) -> Result<()> {
    let names = [
        "connections",
        "retransmissions",
        "crosstap",
        "tshark",
        "tcptrace",
        "reordered",
        "crosstap",
        "tshark",
    ];
    print_header("scenario", &[&names[..], &["tcptrace", "null reordered", "RTT close"]].concat());
    let (mut sums, mut rtt) = ([0; 9], [0; 2]);
    for scenario in scenarios {
        let score = scenario.score(&scenario.analyze()?);
        let [tshark, tcptrace] = peers::score(scenario)?;
        let errors = |ours: Measure, tshark: Measure, tcptrace: Measure| {
            [ours.truth, ours.error, tshark.error, tcptrace.error]
        };
        let cells = [
            errors(score.counts.retransmissions, tshark.retransmissions, tcptrace.retransmissions),
            errors(score.counts.reordered, tshark.reordered, tcptrace.reordered),
        ]
        .concat();
        let cells = [&cells[..], &[score.null_reordered as u64]].concat();
        sums.iter_mut().zip(&cells).for_each(|(sum, cell)| *sum += cell);
        rtt = [rtt[0] + score.rtt_close, rtt[1] + score.established];
        let mut connections = score.connections.to_string();
        for (tool, found) in
            [("crosstap", score.records), ("tshark", tshark.connections), ("tcptrace", tcptrace.connections)]
        {
            if found != score.connections {
                connections += &format!(" ({tool} {found})");
            }
        }
        println!(
            "| {} | {connections} | {} | {} |",
            scenario.name,
            join(&cells),
            percent(score.rtt_close, score.established)
        );
    }
    println!("| all | | {} | {} |", join(&sums), percent(rtt[0], rtt[1]));
    Ok(())
}

fn join(cells: &[impl ToString]) -> String {
    cells.iter().map(ToString::to_string).collect::<Vec<_>>().join(" | ")
}

const COLUMNS: [&str; 16] = [
    "usable connections",
    "packets",
    "bytes",
    "retransmissions",
    "spurious",
    "reordered",
    "unclassified",
    "gap bytes",
    "lost before",
    "lost between",
    "lost after",
    "zero windows",
    "null reordered",
    "RTT close",
    "error in mean RTT",
    "misses",
];

/// Each count is the error, of the truth.
fn print_columns(name: &str, score: &Score) {
    let cells = score.counts.each().map(|measure| format!("{} of {}", measure.error, measure.truth));
    let (rtt, faults) = (percent(score.rtt_close, score.established), score.faults().join(", "));
    let Measure { error, truth, .. } = score.mean_rtt_us;
    let mean = if truth > 0 { percent(error as usize, truth as usize) } else { String::new() };
    println!(
        "| {name} | {} of {} | {} | {} | {rtt} | {mean} | {faults} |",
        score.matched,
        score.connections,
        join(&cells),
        score.null_reordered
    );
}

fn variants(scenarios: &[Scenario], each: bool) -> Result<()> {
    let feeds = scenarios.iter().map(Scenario::feeds).collect::<Result<Vec<_>>>()?;
    print_header("variant", &COLUMNS);
    for change in Change::ALL {
        let mut sum = Score::default();
        for (scenario, feeds) in scenarios.iter().zip(&feeds).filter(|(scenario, _)| change.suits(scenario)) {
            for variant in OFFSETS_MS.map(|offset_ms| Variant { change, offset_ms }) {
                let score = variant.score(scenario, feeds)?;
                if each {
                    print_columns(&format!("{} {variant}", scenario.name), &score);
                }
                sum.add(&score);
            }
        }
        print_columns(&format!("{change:?}"), &sum);
    }
    Ok(())
}

/// Each pair is crosstap's figure, then tshark's.
fn public(folder: &Path) -> Result<()> {
    print_header("file", &["packets and bytes", "records", "retransmissions", "reordered", "gaps"]);
    for (name, expected) in public::expected(folder)? {
        let records = Records::from_files(&[folder.join(&name)], lab::IDLE_TIMEOUT * 20)?;
        let (ours, theirs) =
            (FlowTotals::total(&public::flows(&records)), FlowTotals::total(&expected.flows));
        let pairs = [
            (records.all.len() as u64, expected.streams as u64),
            (ours.retransmissions, theirs.retransmissions),
            (ours.reordered, theirs.reordered),
            (ours.gaps, theirs.gaps),
        ];
        let volumes = if expected.is_met_by(&records) { "exact" } else { "WRONG" };
        println!(
            "| {name} | {volumes} | {} |",
            join(&pairs.map(|(ours, theirs)| format!("{ours} / {theirs}")))
        );
    }
    Ok(())
}
