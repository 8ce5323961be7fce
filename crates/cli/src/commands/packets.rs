//! `crosstap packets`: fetches the packets that taps keep.

use std::fs::{DirBuilder, File, Permissions};
use std::io::BufWriter;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use crosstap_connections::{ShardFinder, Surveyor};
use crosstap_evidence::{Fetched, Fetcher, NOT_ORIGINAL, Records, Selection, write_pcapng};
use crosstap_net::AdminClient;
use crosstap_packet::TapId;
use crosstap_protocol::packets::MAX_PACKETS;
use crosstap_report::RecordFilter;
use crosstap_report::text::Value;
use crosstap_sink::Sink;

use crate::arguments::ConfigFile;
use crate::output::counted;

const SUFFIX: &str = "pcapng";

#[derive(clap::Args)]
#[command(
    after_help = "Addresses, ports and times select packets. Any other filter, or --limit, selects whole \
connections by their records.

Examples:
  crosstap packets --address 100.64.1.7 --from 15m --out subscriber.pcapng
  crosstap packets --link 'peer-a>core-a' --from 5m --limit 20 --split --out lossy"
)]
pub struct Args {
    #[command(flatten)]
    config: ConfigFile,
    #[command(flatten)]
    filter: RecordFilter,
    /// The pcapng file to write, with an interface for each tap; with --split, a directory
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    // Lets Wireshark's own analysis count rightly. Off, since one file shows a segment's way from tap to tap. Turn it
    // on for Wireshark's expert information or graphs. See journal/showing-the-packets.md.
    /// Write a file for each tap. In one file, Wireshark takes other taps' copies for retransmissions
    #[arg(long)]
    split: bool,
    /// Stop after N connections
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Each tap stops at about this many packets
    #[arg(long, value_name = "N", default_value_t = Fetcher::USUAL_PACKETS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_PACKETS))]
    max_packets: u64,
    /// Changes nothing, since a connection is always fetched with all its pieces; it is taken as `records` takes it
    #[arg(long)]
    joined: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let config = args.config.load()?;
    let admin =
        AdminClient::new(&config).context("only the administrator's credentials can fetch packets")?;
    if args.split {
        prepare_folder(&args.out)
            .with_context(|| format!("cannot use the directory {}", args.out.display()))?;
    }
    let surveyor = Surveyor::new(admin.clone()).with_shards(ShardFinder::new(&config)?);
    let (sink, limit) = (Sink::open_marked(&config.sink, None)?, args.limit.map(|limit| limit as usize));
    let selection =
        Selection::of(&args.filter, limit, &Records { surveyor: &surveyor, sink: &sink, nats: &config.nats })
            .await?;
    let fetched = Fetcher::new(admin).fetch(selection, None, args.max_packets).await?;
    if args.split {
        for (tap, name, _) in fetched.taps() {
            write(&fetched, |own| own == tap, &args.out.join(format!("{name}.{SUFFIX}")))?;
        }
    } else {
        write(&fetched, |_| true, &args.out)?;
    }
    describe(&fetched, &args.out);
    let missing = fetched.missing();
    missing.iter().for_each(|lack| eprintln!("crosstap: {lack}"));
    ensure!(missing.is_empty(), "packets may be missing");
    Ok(())
}

/// The files of an earlier fetch would pass for further taps of this one.
fn prepare_folder(path: &Path) -> anyhow::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    for entry in path.read_dir()? {
        let path = entry?.path();
        ensure!(path.extension().is_none_or(|own| own != SUFFIX), "it already holds {}", path.display());
    }
    Ok(())
}

fn write(fetched: &Fetched, wanted: impl Fn(TapId) -> bool, path: &Path) -> anyhow::Result<()> {
    let write = || {
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        // A file that was there has kept its mode.
        if file.metadata()?.is_file() {
            file.set_permissions(Permissions::from_mode(0o600))?;
        }
        write_pcapng(fetched, wanted, BufWriter::new(file))
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn describe(fetched: &Fetched, path: &Path) {
    let packets = fetched.taps().map(|(.., count)| count).sum();
    if packets == 0 {
        eprintln!("crosstap: no packet was found");
    } else {
        let taps = Vec::from_iter(fetched.taps().map(|(_, name, count)| format!("{name} {count}")));
        let [packets, connections] =
            [counted(packets, "packet"), counted(fetched.connections() as u64, "connection")];
        eprintln!("crosstap: wrote {packets} of {connections} to {}: {}", path.display(), taps.join(", "));
        eprintln!("crosstap: {NOT_ORIGINAL}");
    }
    if fetched.lone_legs() > 0 {
        let count = counted(fetched.lone_legs() as u64, "connection");
        eprintln!(
            "crosstap: for {count} no leg is known on the NAT's other side; `records --joined --explain` says why"
        );
    }
    if let Some(start) = fetched.open_start() {
        eprintln!("crosstap: the taps keep their packets from {} on", Value::Time(start).for_table());
    }
    if let Some(end) = fetched.open_end {
        eprintln!("crosstap: packets up to {} were asked for", Value::Time(end).for_table());
    }
}
