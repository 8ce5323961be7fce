//! Runs a range of seeds on all cores, replays one, or runs one large cluster.

use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use clap::Parser;
use crosstap_sim::{Figures, Scenario, run};

#[derive(Parser)]
enum Command {
    /// Check COUNT seeds, starting at FIRST
    Seeds { first: u64, count: u64 },
    /// Print what happens in one seed
    Replay { seed: u64 },
    /// Kill the leader of a large cluster at light load, and print the control traffic
    Large { nodes: usize, taps: usize },
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Seeds { first, count } => return seeds(first, count),
        Command::Replay { seed } => run(&dbg!(Scenario::from_seed(seed)), true),
        Command::Large { nodes, taps } => run(&Scenario::large(nodes, taps), false),
    };
    println!("{outcome:#?}");
    ExitCode::from(u8::from(outcome.is_err()))
}

fn seeds(first: u64, count: u64) -> ExitCode {
    let [taken, failed, worst_delay_us, resumed, whole] = [0; 5].map(AtomicU64::new);
    let work = || {
        while let offset = taken.fetch_add(1, Relaxed)
            && offset < count
        {
            let seed = first + offset;
            match check(seed) {
                Ok(figures) => {
                    worst_delay_us.fetch_max(figures.worst_delay_us, Relaxed);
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

fn check(seed: u64) -> Result<Figures, String> {
    let outcome = catch_unwind(|| run(&Scenario::from_seed(seed), false)).map_err(|_| "Panic")?;
    outcome.map_err(|violation| format!("{violation:?}"))
}
