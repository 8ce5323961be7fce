//! `crosstap connections`: looks up the connections that the running nodes hold.

use anyhow::ensure;
use crosstap_connections::{ShardFinder, Survey, Surveyor};
use crosstap_net::{AdminClient, Identity};
use crosstap_report::RecordFilter;
use crosstap_sink::Sink;

use crate::arguments::ConfigFile;
use crate::listing::{ListingArgs, RowKind};
use crate::membership::MembershipArgs;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigFile,
    #[command(flatten)]
    filter: RecordFilter,
    #[command(flatten)]
    membership: MembershipArgs,
    /// Changes nothing, since each connection is always one row; it is taken as `records` takes it
    #[arg(long)]
    joined: bool,
    #[command(flatten)]
    listing: ListingArgs,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (config, limit) = (args.config.load()?, args.listing.limit());
    let sink = Sink::open_marked(&config.sink, None)?;
    let membership = args.membership.load(|| Ok(config.clone()))?;
    let rows = args.listing.start(RowKind { is_joined: true, is_held: true })?;
    let mut rows = rows.with_verdicts(Some(&config)).narrowed_to(membership);
    let Survey { pieces, position, has_more, mut doubts } =
        Surveyor::new(AdminClient::reader(&config, Identity::Admin)?)
            .with_shards(ShardFinder::new(&config)?)
            .ask(&args.filter, rows.rows_needed())
            .await?;
    if limit > 0 {
        doubts.extend(pieces.join(&sink, &args.filter, |found| rows.print_joined(found)).await);
    }
    let printed = rows.finish()?;
    if has_more && printed < limit {
        doubts.push("more connections match than the nodes send at once. Narrow the search".into());
    }
    if let Some(position) = position.filter(|_| args.listing.is_table()) {
        let time = humantime::format_rfc3339_seconds(output::system_time(position));
        eprintln!("crosstap: packets up to {time} are counted");
    }
    doubts.iter().for_each(|doubt| eprintln!("crosstap: {doubt}"));
    ensure!(doubts.is_empty(), "the answer may not be whole");
    if printed == 0 && limit > 0 {
        eprintln!(
            "crosstap: no open connection matches; `crosstap records` has those that ended or fell silent"
        );
    }
    Ok(())
}
