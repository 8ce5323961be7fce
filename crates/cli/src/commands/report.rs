//! `crosstap report`: answers one question from the summaries.

use std::path::PathBuf;

use anyhow::ensure;
use crosstap_config::Config;
use crosstap_connections::{Survey, Surveyor};
use crosstap_net::{AdminClient, Identity};
use crosstap_report::text::{ColumnChoice, TextFormat};
use crosstap_report::{By, Query, ReportKind, StillOpen, report_with_open};
use crosstap_sink::Sink;
use tokio::runtime::{Builder, Runtime};

use crate::arguments::sink_address;
use crate::output;

/// Tokio starts a thread whenever none is idle, so on a busy machine it ends up with hundreds. Each keeps over 1 MiB.
const READING_THREADS: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "REPORT")]
    kind: ReportKind,
    /// The directory or s3://bucket/prefix that records were exported to [default: that of --config or CROSSTAP_CONFIG]
    sink: Option<String>,
    #[command(flatten)]
    query: Query,
    /// The cluster's configuration file, for its sink, and to count open connections among a link's clients, servers or prefixes
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// How rows are printed
    #[arg(long, default_value = "table")]
    format: TextFormat,
    #[command(flatten)]
    choice: ColumnChoice,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    runtime()?.block_on(answer(args))
}

fn runtime() -> std::io::Result<Runtime> {
    Builder::new_multi_thread().max_blocking_threads(READING_THREADS).enable_all().build()
}

async fn answer(args: Args) -> anyhow::Result<()> {
    let address = sink_address(args.sink.as_deref(), args.config.as_deref())?;
    let sink = Sink::open_for_reading(&address).await?;
    let open = ask_nodes(&args).await?;
    let has_all_open = open.as_ref().is_none_or(|open| open.doubts.is_empty());
    let table = report_with_open(&sink, args.kind, &args.query, open).await?;
    table.print_chosen(std::io::stdout().lock(), args.format, output::screen_width(), &args.choice)?;
    if args.format != TextFormat::Table {
        table.print_notes(std::io::stderr().lock(), "crosstap: ", None)?;
    }
    output::check_whole(table.problems)?;
    ensure!(has_all_open, "the answer may not be whole");
    if table.rows.is_empty() && args.kind == ReportKind::Changes {
        eprintln!("crosstap: no change is listed");
    } else if table.rows.is_empty() {
        output::explain_empty(&sink, &address).await?;
        if args.query.by == Some(By::Group) || args.query.group.is_some() {
            eprintln!(
                "crosstap: groups come from the `prefix-groups` list that was set when the records were written"
            );
        }
        if args.query.by == Some(By::Asn) || args.query.asn.is_some() {
            eprintln!(
                "crosstap: numbers come from the `autonomous-systems` table that was set when the records were written"
            );
        }
    }
    Ok(())
}

async fn ask_nodes(args: &Args) -> anyhow::Result<Option<StillOpen>> {
    let Some(path) = &args.config else { return Ok(None) };
    let Some(filter) = args.query.ranked_connections() else {
        ensure!(
            args.sink.is_none(),
            "beside a sink, --config goes only with --link and --by client, server or prefix"
        );
        return Ok(None);
    };
    let surveyor = Surveyor::new(AdminClient::reader(&Config::load(path)?, Identity::Admin)?);
    Ok(Some(Survey::for_ranking(surveyor.ask(&filter, Survey::RANKED).await)))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::{Arc, RwLock};

    use super::*;

    #[test]
    fn reads_that_are_slow_to_end_start_no_more_threads() {
        let (runtime, gate) = (runtime().unwrap(), Arc::new(RwLock::new(())));
        let closed = gate.write().unwrap();
        let reads = Vec::from_iter((0..400).map(|_| {
            let gate = gate.clone();
            runtime.spawn_blocking(move || gate.read().map(|_| std::thread::current().id()).unwrap())
        }));
        drop(closed);
        let threads: HashSet<_> = reads.into_iter().map(|read| runtime.block_on(read).unwrap()).collect();
        assert!(threads.len() <= READING_THREADS, "{} threads", threads.len());
    }
}
