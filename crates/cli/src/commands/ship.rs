//! `crosstap ship`: follows a sink into ClickHouse, Kafka, an IPFIX collector or standard output.

use std::net::SocketAddr;
use std::num::NonZero;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use crosstap_export::layout::{NODES, RECORDS, SUMMARIES};
use crosstap_output::{Cure, Destination, Options, Selection, Share, Team};
use crosstap_report::RecordFilter;
use crosstap_sink::{Sink, off_thread};
use crosstap_timing::CaptureTime;
use tokio::net::TcpListener;

use crate::pseudonyms::PseudonymArgs;

/// After a signal, the files that were begun get this long to finish, so that the next run repeats nothing.
const STOP_TIME: Duration = Duration::from_secs(10);
/// It exceeds the time for which S3 is tried.
const OPENING_TIME: Duration = Duration::from_secs(60);
/// ClickHouse notes when rows expire in 32 bits, which end in 2106.
const LONGEST_KEEP: Duration = Duration::from_hours(3660 * 24);

#[derive(clap::Args)]
pub struct Args {
    /// The directory or s3://bucket/prefix that records are exported to. The shipper keeps its cursor there
    sink: String,
    // This is text, since clap would repeat a value that it refuses, with any password in it.
    /// clickhouse[s]://[USER@]HOST[:PORT][,...][/DATABASE[/TABLE]], kafka[s]://HOST[:PORT][,...]/TOPIC, ipfix[+tcp]://HOST[:PORT], or - for
    /// JSON lines. Several ClickHouse servers each get a part of the records. Passwords come from CLICKHOUSE_PASSWORD and KAFKA_SASL_PASSWORD
    #[arg(long, value_name = "TARGET")]
    to: String,
    // For scripts, and for a sink that `analyze` wrote. Off, since a cluster keeps writing. See journal/shipping.md.
    /// Exit once the files that are there now have been delivered
    #[arg(long)]
    once: bool,
    /// Leave out the files that end before TIME. Later runs remember it, and can only move it back
    #[arg(long, value_name = "TIME", value_parser = crosstap_report::parse_time)]
    from: Option<CaptureTime>,
    /// Deliver only this share of the files, and leave the others to other processes
    #[arg(long, value_name = "K/N", default_value = "1/1")]
    share: Share,
    /// The cursor's name. Give one if the target's address may change [default: made from the target]
    #[arg(long)]
    name: Option<String>,
    // Bounds the table's size. Off, since it deletes records, and would drop those of an old capture at once. Give it
    // for a live cluster. See journal/shipping.md.
    /// Let ClickHouse delete records at this age, such as 7d [default: as the table has it, at first for ever]
    #[arg(long, value_name = "DURATION", value_parser = crosstap_timing::parse_duration)]
    keep: Option<Duration>,
    // These two answer what a table cannot tell: why it lacks rows. Off, since a refill would undo an erasure, and acceptance
    // would hide a restore. Give one when the shipper reports lost rows. See journal/asking-the-table.md.
    /// After a restore of ClickHouse: deliver again what the table has lost, then go on as --once
    #[arg(long)]
    refill: bool,
    /// After dropping or erasing rows in ClickHouse: no longer expect what the table has lost, or only what of that ends
    /// before TIME. Then go on as --once
    #[arg(long, value_name = "TIME", num_args = 0..=1, require_equals = true, conflicts_with = "refill")]
    #[arg(value_parser = crosstap_report::parse_time)]
    accept_missing: Option<Option<CaptureTime>>,
    #[command(flatten)]
    filter: Filter,
    // Cuts a collector's load N times. Off, since most connections then have no record there. Give it if the collector
    // cannot take them all. See journal/ipfix.md.
    /// Deliver one connection in N, with all its pieces. An IPFIX collector is told N, so that it can scale its totals
    #[arg(long, value_name = "N", default_value = "1")]
    sample: NonZero<u32>,
    /// Send an IPFIX collector at most so many records a second [default: 100000 over UDP, and no limit over TCP]
    #[arg(long, value_name = "N")]
    rate: Option<NonZero<u32>>,
    #[command(flatten)]
    pseudonyms: PseudonymArgs,
    /// How many files to deliver at once, to each ClickHouse server
    #[arg(long, value_name = "N", default_value = "4")]
    workers: NonZero<u8>,
    // Lets monitoring see a shipper that is stuck. Off, since the port answers anyone who can reach it. Give it in
    // service. See journal/shipping.md.
    /// Serve /metrics at this address
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

// These spare a target what it has no use for. Off, since it then lacks records. See journal/ipfix.md.
/// A record must pass all that are given.
#[derive(clap::Args, Default, PartialEq)]
struct Filter {
    /// Deliver only records with an endpoint in this prefix; give two for the connections between them
    #[arg(long = "address", value_name = "PREFIX", value_parser = crosstap_export::parse_prefix)]
    addresses: Vec<ipnet::IpNet>,
    /// Deliver only records with this port at either end
    #[arg(long)]
    port: Option<u16>,
    /// Deliver only records that this tap saw
    #[arg(long, value_name = "NAME")]
    tap: Option<String>,
    /// Deliver only connections whose handshake neither failed nor was refused
    #[arg(long)]
    established: bool,
    /// Deliver only connections with a retransmission
    #[arg(long)]
    retransmitted: bool,
}

impl Filter {
    fn of_records(self) -> Option<RecordFilter> {
        let is_given = self != Filter::default();
        let Filter { addresses, port, tap, established, retransmitted } = self;
        is_given.then(|| RecordFilter {
            addresses,
            port,
            tap,
            established,
            retransmitted,
            ..RecordFilter::default()
        })
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(ship(args));
    // A write to a full pipe or a dead mount may never return.
    runtime.shutdown_background();
    outcome
}

async fn ship(args: Args) -> anyhow::Result<()> {
    let destinations = Destination::all_in(&args.to).context("--to")?;
    let destination = &destinations[0];
    let keep = args.keep.map(|keep| Duration::from_secs(keep.as_secs()));
    let acceptance = args.accept_missing.map(|end| Cure::Accept(end.unwrap_or(CaptureTime::MAX)));
    let cure = acceptance.or(args.refill.then_some(Cure::Refill));
    let follows = !args.once && cure.is_none();
    let (filter, sample) = (args.filter.of_records(), args.sample);
    ensure!(args.rate.is_none() || matches!(destination, Destination::Ipfix(_)), "--rate is only for IPFIX");
    if matches!(destination, Destination::ClickHouse(_)) {
        ensure!(
            filter.is_none() && sample.get() == 1,
            "searches take a table for whole, so it gets every record. Leave the filters and --sample out"
        );
    } else {
        ensure!(keep.is_none(), "--keep is only for ClickHouse");
        ensure!(cure.is_none(), "--refill and --accept-missing are only for ClickHouse");
    }
    ensure!(
        keep.is_none_or(|keep| !keep.is_zero() && keep <= LONGEST_KEEP),
        "--keep must be from 1s to 3660d"
    );
    let (pseudonyms, sink) = (args.pseudonyms.load()?, open_sink(&args.sink).await?);
    if let Some(filter) = &filter {
        // With a mistyped name, every file would get its receipt and nothing would be sent.
        filter.check()?;
        filter.check_names(&sink).await?;
    }
    let options = Options {
        name: args.name,
        // The other shares may not run, and a refill is done only once the table has every file.
        share: if args.refill { Share::ALL } else { args.share },
        from: args.from,
        follows,
        files_at_once: args.workers.get().into(),
        selection: Arc::new(Selection { filter, sample, pseudonyms }),
        rate: args.rate,
        keep,
        cure,
    };
    let team = Team::new(&sink, destinations, &options)?;
    if let Some(address) = args.metrics {
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
        tracing::info!("metrics are at http://{}/metrics", listener.local_addr()?);
        tokio::spawn(team.metrics.clone().serve(listener));
    }
    let signal = crate::process::stop_signal()?;
    let stopping = async {
        signal.await;
        team.stop();
        tracing::info!("stopping once the files under way are delivered");
        tokio::time::sleep(STOP_TIME).await;
        tracing::warn!("stopping with files under way. The next run delivers them");
    };
    tokio::select! {
        outcome = team.run() => outcome,
        () = stopping => if follows { Ok(()) } else { Err(anyhow!("it was stopped")) },
    }
}

/// Gives up on a dead mount.
async fn open_sink(address: &str) -> anyhow::Result<Sink> {
    let owned = address.to_owned();
    let opening = async {
        let sink =
            off_thread(move || check_user(&owned).and_then(|()| Ok(Sink::open_existing(&owned)?))).await?;
        anyhow::Ok(sink.pinned().await?)
    };
    let opened = tokio::time::timeout(OPENING_TIME, opening).await.ok();
    opened.with_context(|| format!("the sink {address} does not answer"))?
}

/// Root's cursor would be closed to the cluster, which then deletes no records, and to the other shippers.
fn check_user(address: &str) -> anyhow::Result<()> {
    let written =
        [RECORDS, SUMMARIES, NODES].iter().find_map(|folder| Path::new(address).join(folder).metadata().ok());
    let owner = written.map_or(0, |folder| folder.uid());
    ensure!(
        owner == 0 || !rustix::process::geteuid().is_root(),
        "the sink {address} belongs to the user {owner}, who could not read a cursor of root's. Run this with \
         sudo -u '#{owner}'"
    );
    Ok(())
}
