//! The `crosstap` command line. Each command has a file under `commands/`.
//!
//! It is a library only so that the fault test can build a copy of the program for itself.

mod agents;
mod arguments;
mod certificates;
mod commands;
mod counters;
mod declare_taps;
mod generator;
mod listing;
mod log;
mod membership;
mod output;
mod process;
mod pseudonyms;
mod tunnels;
mod unwatched;
mod verdicts;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use commands::*;
use crosstap_host::audit::AuditLog;

/// Unlike the system's allocator, it gives memory back after a burst.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Rebuilds TCP connections from many taps and exports one quality record for each.
#[derive(Parser)]
#[command(name = "crosstap", version)]
struct Cli {
    #[command(subcommand)]
    command: CliCommand,
    /// How log lines on standard error are written. CROSSTAP_LOG sets their level.
    #[arg(long, global = true, display_order = 900, default_value = "text", env = "CROSSTAP_LOG_FORMAT")]
    log_format: log::LogFormat,
}

#[derive(Subcommand)]
enum CliCommand {
    /// Analyse capture files in one process, one file per tap
    Analyze(analyze::Args),
    /// Start a local cluster, feed it files or generated traffic, and print what it found
    Demo(Box<demo::Args>),
    /// Start a local cluster and keep it running
    Up(up::Args),
    /// Create a cluster's configuration and credentials, or renew credentials
    Init(init::Args),
    /// Check a configuration file
    Check(check::Args),
    /// Check whether the next step of an upgrade is safe
    CheckUpgrade(check_upgrade::Args),
    /// Run one node
    Node(node::Args),
    /// Run one tap agent
    Tap(Box<tap::Args>),
    /// Feed many capture files to a cluster on one clock
    Replay(Box<replay::Args>),
    /// Write generated traffic as one capture file per tap, with its truth
    Gen(generate::Args),
    /// Check exported records against generated traffic, or against another sink
    Verify(verify::Args),
    /// Show nodes, shards, and each tap's lag and counters
    Status(status::Args),
    /// Add, drain or retire nodes and taps, or revoke certificates
    Admin(admin::Args),
    /// Look up exported records
    Records(records::Args),
    /// Look up the connections that are open now, with their figures so far
    Connections(connections::Args),
    /// Fetch the packets that taps keep, as pcapng
    Packets(packets::Args),
    /// Summarise what was exported
    Report(report::Args),
    /// Follow a sink into ClickHouse, Kafka, an IPFIX collector or standard output
    Ship(ship::Args),
    /// Serve the web console
    Console(console::Args),
    /// Measure a real cluster and check every answer
    Bench(Box<bench::Args>),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
}

pub fn main() -> ExitCode {
    crosstap_host::panic::abort_unless_contained(log::flush);
    let result = run(Cli::parse());
    log::flush();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if reader_left(&error) => ExitCode::SUCCESS,
        Err(error) => {
            _ = writeln!(std::io::stderr(), "crosstap: {error:#}");
            // The shipper's unit restarts after no such exit, or two would take a cursor from each other for ever.
            if error.is::<crosstap_output::Displaced>() { ExitCode::from(3) } else { ExitCode::FAILURE }
        }
    }
}

fn run(Cli { command, log_format }: Cli) -> anyhow::Result<()> {
    use CliCommand::{Bench, Console, Demo, Node, Replay, Ship, Tap};
    // The other commands serve nobody, and their lines stay in order with what else they print.
    log::start(
        log_format,
        matches!(command, Node(_) | Tap(_) | Replay(_) | Demo(_) | Bench(_) | Console(_) | Ship(_)),
    )?;
    AuditLog::new(Box::new(move |event| log::at_once(log_format, event))).install();
    // `gen` writes made-up traffic, and `init` a file that services must read and keys that it closes itself.
    if !matches!(command, CliCommand::Gen(_) | CliCommand::Init(_)) {
        process::keep_files_private();
    }
    match command {
        CliCommand::Analyze(args) => analyze::run(args),
        CliCommand::Demo(args) => demo::run(*args),
        CliCommand::Up(args) => up::run(args),
        CliCommand::Init(args) => init::run(args),
        CliCommand::Check(args) => check::run(args),
        CliCommand::CheckUpgrade(args) => check_upgrade::run(args),
        CliCommand::Node(args) => node::run(args),
        CliCommand::Tap(args) => tap::run(*args),
        CliCommand::Replay(args) => replay::run(*args),
        CliCommand::Gen(args) => generate::run(args),
        CliCommand::Verify(args) => verify::run(args),
        CliCommand::Status(args) => status::run(args),
        CliCommand::Admin(args) => admin::run(args),
        CliCommand::Records(args) => records::run(args),
        CliCommand::Connections(args) => connections::run(args),
        CliCommand::Packets(args) => packets::run(args),
        CliCommand::Report(args) => report::run(args),
        CliCommand::Ship(args) => ship::run(args),
        CliCommand::Console(args) => console::run(args, log_format),
        CliCommand::Bench(args) => bench::run(*args),
        CliCommand::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "crosstap", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
    }
}

/// Whether a bare write to standard output failed because its reader, such as `head`, had seen enough.
fn reader_left(error: &anyhow::Error) -> bool {
    error.chain().count() == 1
        && error.downcast_ref::<std::io::Error>().is_some_and(|e| e.kind() == std::io::ErrorKind::BrokenPipe)
}
