//! `crosstap records`: looks up exported records.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use crosstap_config::Config;
use crosstap_connections::ShardFinder;
use crosstap_export::{Labels, Problem};
use crosstap_output::{TableSearch, Tables};
use crosstap_record::Record;
use crosstap_report::{
    JoinLimits, RecordFilter, RecordStore, TimeRange, find_connections, find_records, lack_notes,
};
use crosstap_sink::{Sink, WalkOrder};
use crosstap_timing::{MICROSECOND, Micros};
use futures::{StreamExt, TryStreamExt};
use ipnet::IpNet;

use crate::arguments::{named_or_usual_config, sink_address};
use crate::listing::{ListingArgs, RowKind};
use crate::membership::MembershipArgs;
use crate::output;
use crate::pseudonyms::PseudonymArgs;

/// Only summaries record pauses.
const NO_PAUSES: &str = "A table does not show when shards were paused for overload, which leaves packets in no record. \
    The same search in the sink names the pauses, and all gaps of the taps.";

#[derive(clap::Args)]
pub struct Args {
    /// The directory or s3://bucket/prefix that records were exported to, or the clickhouse://HOST[,...]/DATABASE/TABLE that
    /// they were shipped to [default: the sink of --config or CROSSTAP_CONFIG]
    sink: Option<String>,
    #[command(flatten)]
    filter: RecordFilter,
    #[command(flatten)]
    membership: MembershipArgs,
    // Gives connections, not pieces: 2.07 M rows for 5.25 M records of `silences` traffic. Off, since it
    // reads beyond the time range: 18 CPU-seconds against 2.8 for one minute of that sink. Turn it on to
    // count connections, or to see their totals. See journal/one-row-for-a-connection.md.
    /// Show each connection as one row, however many pieces it was exported in. It is shown whole if any piece
    /// lies in the time range
    #[arg(long)]
    joined: bool,
    // Cut a joined look-up of one minute from 18 to 8.2 CPU-seconds. Off, since a piece beyond it is missed
    // without a sign. Give it on a large sink whose connections are known to be short. See
    // journal/one-row-for-a-connection.md.
    /// Seek pieces no further than this outside the time range, to read less [default: the whole sink]
    #[arg(long, value_name = "DURATION", value_parser = crosstap_timing::parse_duration, requires = "joined")]
    margin: Option<Duration>,
    // Spares a look-up of one connection the notes on other shards' pauses. Off, since it needs the cluster's
    // credentials. Give it when a connection is not found. The gain was not measured. See journal/overload.md.
    /// The cluster whose taps --explain asks for packets. With two --endpoint, tell only of the pauses of that
    /// connection's shard
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    listing: ListingArgs,
    #[command(flatten)]
    pseudonyms: PseudonymArgs,
}

enum Searched {
    Sink(Sink),
    Table(Box<TableSearch>),
}

// Records are decoded on other threads. More than one for the requests would mostly wake each other.
#[tokio::main(worker_threads = 1)]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let address = sink_address(args.sink.as_deref(), args.config.as_deref())?;
    let place = match args.pseudonyms.search(Tables::is_meant_by(&address).then_some(&address))? {
        Some(search) => Searched::Table(Box::new(search)),
        None => Searched::Sink(Sink::open_for_reading(&address).await?),
    };
    args.filter.check()?;
    let config = args.config.as_deref().map(Config::load).transpose()?;
    let shard = match &config {
        Some(config) => ShardFinder::new(config)?.shard_of(&args.filter),
        None => None,
    };
    let membership = args.membership.load(|| Ok(named_or_usual_config(args.config.as_deref())?))?;
    if let (Some(_), Searched::Table(table)) = (&membership, &place) {
        let any_address = RecordFilter { addresses: vec![IpNet::default()], ..RecordFilter::default() };
        ensure!(
            !args.pseudonyms.has_key() && table.keyless_doubt(&any_address).await?.is_none(),
            "the table holds pseudonyms, which are in no group or autonomous system; ask the sink"
        );
    }
    let store: &dyn RecordStore = match &place {
        Searched::Sink(sink) => sink,
        Searched::Table(table) => &**table,
    };
    let verdict = store.verdict(args.filter.clone(), args.joined).await?;
    let rows = args.listing.start(RowKind { is_joined: args.joined, is_held: false })?;
    let mut rows =
        rows.with_verdicts(config.as_ref().filter(|_| !args.pseudonyms.has_key())).narrowed_to(membership);
    let limit = args.listing.limit();
    let mut problems = if limit == 0 {
        Vec::new()
    } else if args.joined {
        let limits = JoinLimits { margin: args.margin.unwrap_or(Duration::MAX), ..JoinLimits::default() };
        find_connections(store, args.filter.clone(), limits, |found| rows.print_joined(found)).await?
    } else {
        each_record(&place, args.filter.clone(), rows.rows_needed(), |record, labels| {
            rows.print(record, labels)
        })
        .await?
    };
    let printed = rows.finish()?;
    problems.extend(verdict.problem);
    let mut notes = Vec::from_iter(verdict.note);
    match &place {
        Searched::Sink(sink) => {
            notes.extend(args.filter.expiry_note(sink).await?);
            if printed < limit {
                notes.extend(lack_notes(sink, args.filter.time, shard).await?);
            }
        }
        Searched::Table(table) => {
            notes.extend(table.expiry_note(args.filter.time).await?);
            match table.keyless_doubt(&args.filter).await? {
                Some(doubt) if printed == 0 && limit > 0 => problems.push(doubt),
                doubt => notes.extend(doubt.map(|doubt| doubt.text)),
            }
            if printed == 0 && limit > 0 {
                problems.extend(table.unknown_tap(&args.filter).await?);
            }
            if printed < limit {
                notes.push(NO_PAUSES.into());
            }
        }
    }
    notes.iter().for_each(|note| eprintln!("crosstap: {note}"));
    output::check_whole(problems)?;
    if printed == 0 && limit > 0 {
        match &place {
            Searched::Sink(sink) => {
                args.filter.check_names(sink).await?;
                output::explain_empty(sink, &address).await?;
            }
            Searched::Table(table) => eprintln!("crosstap: nothing in {} matches", table.address()),
        }
    }
    Ok(())
}

async fn each_record(
    place: &Searched,
    filter: RecordFilter,
    limit: usize,
    mut each: impl FnMut(&Record, &Labels) -> ControlFlow<()>,
) -> anyhow::Result<Vec<Problem>> {
    let mut search = match place {
        Searched::Sink(sink) => find_records(sink, filter.clone(), WalkOrder::OldestFirst)?.boxed(),
        Searched::Table(table) => {
            table.find(filter.clone(), WalkOrder::OldestFirst, (limit < usize::MAX).then_some(limit))
        }
    };
    let mut problems = Vec::new();
    while let Some(found) = search.try_next().await? {
        problems.extend(found.problems);
        let Some(last) = found.records.iter().find(|record| each(record, &found.labels).is_break()) else {
            continue;
        };
        // A file that is missing up to here could have had rows that come first.
        if let Searched::Sink(sink) = place {
            let (asked, end) = (filter.last_seen(Micros::MAX), last.last_seen + MICROSECOND);
            problems.extend(sink.missing(TimeRange { to: Some(end), ..asked }).await?);
        }
        break;
    }
    Ok(problems)
}
