//! Runs a range of seeds on all cores, replays one, or runs one large cluster.

use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use clap::{Args, Parser};
use crosstap_sim::{Figures, Scenario, run};
use crosstap_timing::MILLISECOND;

#[derive(Parser)]
enum Command {
    /// Check COUNT seeds, starting at FIRST
    Seeds {
        first: u64,
        count: u64,
        #[command(flatten)]
        timing: Timing,
    },
    /// Print what happens in one seed
    Replay {
        seed: u64,
        #[command(flatten)]
        timing: Timing,
    },
    /// Kill the leader of a large cluster at light load, and print the control traffic
    Large { nodes: usize, taps: usize },
}

#[derive(Args, Clone, Copy)]
struct Timing {
    /// Use batches of this length in place of the seed's
    #[arg(long)]
    batch_ms: Option<u64>,
    /// Use this commit interval in place of the default
    #[arg(long)]
    commit_ms: Option<u64>,
    // Tries stores that arrive late. Off, since losing them is harder on the deadlines. Turn it on for a second run of
    // the same seeds. The gain was not measured. See journal/bugs/seed-20309.md.
    /// Let a short cut only hold stores up, and not lose them
    #[arg(long)]
    stores_outlast_cuts: bool,
    /// On how many disks each commit is kept
    #[arg(long, default_value_t = 2)]
    copies: u8,
}

impl Timing {
    fn scenario(self, seed: u64) -> Scenario {
        let mut scenario = Scenario::from_seed(seed);
        self.batch_ms.inspect(|&ms| scenario.layout.step = ms * MILLISECOND);
        self.commit_ms.inspect(|&ms| scenario.tuning.commit_interval = ms * MILLISECOND);
        scenario.copies = self.copies;
        scenario.stores_outlast_cuts |= self.stores_outlast_cuts;
        scenario
    }
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Seeds { first, count, timing } => return seeds(first, count, timing),
        Command::Replay { seed, timing } => run(&dbg!(timing.scenario(seed)), true),
        Command::Large { nodes, taps } => run(&Scenario::large(nodes, taps), false),
    };
    println!("{outcome:#?}");
    ExitCode::from(u8::from(outcome.is_err()))
}

fn seeds(first: u64, count: u64, timing: Timing) -> ExitCode {
    let [taken, failed, worst_delay_us, resumed, whole] = [0; 5].map(AtomicU64::new);
    let work = || {
        while let offset = taken.fetch_add(1, Relaxed)
            && offset < count
        {
            let seed = first + offset;
            match check(&timing.scenario(seed)) {
                Ok(figures) => {
                    worst_delay_us.fetch_max(figures.worst_delay.as_micros(), Relaxed);
                    resumed.fetch_add(figures.resumed_records as u64, Relaxed);
                    whole.fetch_add(figures.is_whole.into(), Relaxed);
                }
                Err(failure) => {
                    failed.fetch_add(1, Relaxed);
                    println!("seed {seed}: {failure:.200}");
                }
            }
        }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..cores).for_each(|_| _ = scope.spawn(work)));
    let failed = failed.into_inner();
    println!("the worst record's delay was {:.1} s", worst_delay_us.into_inner() as f64 / 1e6);
    println!("{resumed:?} records resumed a connection; in {whole:?} seeds nothing was missing");
    println!("{} passed, {failed} failed", count - failed);
    ExitCode::from(u8::from(failed > 0))
}

fn check(scenario: &Scenario) -> Result<Figures, String> {
    let outcome = catch_unwind(|| run(scenario, false)).map_err(|_| "Panic")?;
    outcome.map_err(|violation| format!("{violation:?}"))
}
