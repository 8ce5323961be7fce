//! `crosstap-faults`: runs the fault test, or its recording and checking parts alone.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Mutex;

use anyhow::{Context, ensure};
use clap::Parser;
use crosstap_faults::check::check;
use crosstap_faults::evidence::Evidence;
use crosstap_faults::rig::{Programs, Rig};
use crosstap_faults::scenarios::{self, Scenario};
use crosstap_timing::CaptureTime;
use crosstap_traffic::Profile;

const TRAFFIC: &str = "carrier,taps=14,skew=0,pps=150k,packets=100";

/// Breaks a cluster under load, and checks that it keeps its promises
#[derive(Parser)]
enum Action {
    /// Run scenarios, each on a cluster of its own, with the `crosstap` that lies beside this program
    Run {
        /// Those whose names contain any of these [default: all]
        names: Vec<String>,
        /// Where the evidence goes. That of a scenario that passes is deleted
        #[arg(long, default_value = "crosstap-faults")]
        dir: PathBuf,
        /// How many run side by side
        #[arg(long, default_value = "4")]
        jobs: std::num::NonZeroUsize,
        /// The load
        #[arg(long, value_name = "PROFILE", default_value = TRAFFIC)]
        traffic: Profile,
    },
    /// Name the scenarios
    List,
    /// Record into DIR when files reach the sink of the cluster in DIR/cluster, until that has finished
    Watch {
        dir: PathBuf,
        /// Give up at this time, in seconds since 1970
        #[arg(long)]
        until: u64,
    },
    /// Check the evidence in DIR
    Check { dir: PathBuf },
    /// Run and check one scenario in this process's namespaces
    #[command(hide = true)]
    Play { name: String, dir: PathBuf, traffic: Profile },
}

fn main() -> ExitCode {
    let passed = match Action::parse() {
        Action::Run { names, dir, jobs, traffic } => run(&names, &dir, jobs.get(), &traffic),
        Action::List => {
            scenarios::ALL.iter().for_each(|scenario| println!("{}", scenario.name));
            Ok(true)
        }
        Action::Watch { dir, until } => {
            crosstap_faults::watch::watch(&dir, CaptureTime::from_secs(until)).map(|()| true)
        }
        Action::Check { dir } => judge(&dir),
        Action::Play { name, dir, traffic } => play(&name, &dir, &traffic),
    };
    let passed = passed.inspect_err(|error| eprintln!("FAILED: {error:#}"));
    if passed.unwrap_or(false) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn judge(dir: &Path) -> anyhow::Result<bool> {
    let verdict = check(&Evidence::load(dir)?)?;
    println!("{verdict}");
    Ok(verdict.passed())
}

fn play(name: &str, dir: &Path, traffic: &Profile) -> anyhow::Result<bool> {
    let (scenario, faults) = (scenarios::find(name)?, std::env::current_exe()?);
    let programs = Programs { crosstap: faults.with_file_name("crosstap"), faults };
    let mut rig = Rig::start(dir, programs, traffic, scenario.setup)?;
    // The evidence is checked even if the script failed.
    let played = (scenario.script)(&mut rig).and(rig.finish());
    let passed = judge(dir);
    played.and(passed)
}

fn run(names: &[String], dir: &Path, jobs: usize, traffic: &Profile) -> anyhow::Result<bool> {
    let is_wanted =
        |scenario: &&Scenario| names.is_empty() || names.iter().any(|name| scenario.name.contains(name));
    let wanted: Vec<_> = scenarios::ALL.iter().filter(is_wanted).collect();
    ensure!(!wanted.is_empty(), "no scenario has such a name; see `list`");
    fs::create_dir_all(dir).with_context(|| dir.display().to_string())?;
    let (queue, failed) = (Mutex::new(wanted.iter()), Mutex::new(Vec::new()));
    let next = || queue.lock().expect("no job panics").next();
    std::thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(|| {
                while let Some(scenario) = next() {
                    let passed = run_in_subprocess(scenario, &dir.join(scenario.name), traffic);
                    if !passed
                        .inspect_err(|error| println!("{} FAILED: {error:#}", scenario.name))
                        .unwrap_or(false)
                    {
                        failed.lock().expect("no job panics").push(scenario.name);
                    }
                }
            });
            // Side by side, the clusters would otherwise all start and all be checked at one moment.
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
    });
    let failed = failed.into_inner()?;
    println!("{} of {} scenarios passed", wanted.len() - failed.len(), wanted.len());
    failed.iter().for_each(|name| println!("failed: {}", dir.join(name).display()));
    Ok(failed.is_empty())
}

/// Gives the scenario a process of its own, and namespaces if it needs them.
fn run_in_subprocess(scenario: &Scenario, dir: &Path, traffic: &Profile) -> anyhow::Result<bool> {
    let program = std::env::current_exe()?;
    let mut command = Command::new(&program);
    if scenario.setup.isolated {
        command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "--mount"]).arg(program);
    }
    let output = command.args(["play", scenario.name]).arg(dir).arg(traffic.to_string()).output()?;
    print!("{} {}", scenario.name, String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    if output.status.success() {
        fs::remove_dir_all(dir)?;
    }
    Ok(output.status.success())
}
