//! `crosstap records`: looks up exported records.

use std::io::BufWriter;

use crosstap_report::text::{Format, RecordPrinter, Value};
use crosstap_report::{RecordFilter, community_id, find_records};
use crosstap_sink::{Order, Sink};
use futures::TryStreamExt;

use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// The directory or s3://bucket/prefix that records were exported to
    sink: String,
    #[command(flatten)]
    filter: RecordFilter,
    /// Add a column with each connection's Community ID
    #[arg(long)]
    community_id: bool,
    /// Stop after N records
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// How records are printed; a table shows the main columns only
    #[arg(long, default_value = "table")]
    format: Format,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let sink = Sink::open_for_reading(&args.sink).await?;
    let mut search = std::pin::pin!(find_records(&sink, args.filter, Order::OldestFirst)?);
    let extra: &[&str] = if args.community_id { &["community_id"] } else { &[] };
    let mut printer =
        RecordPrinter::with_extra(BufWriter::new(std::io::stdout().lock()), args.format, extra)?;
    printer.fit(output::screen_width());
    let limit = args.limit.unwrap_or(usize::MAX);
    let (mut wanted, mut problems) = (limit, Vec::new());
    while wanted > 0
        && let Some(found) = search.try_next().await?
    {
        problems.extend(found.problems);
        for record in found.records.iter().take(wanted) {
            let id = args.community_id.then(|| Value::Text(community_id(record.client, record.server)));
            printer.print_with_extra(record, &found.labels, id)?;
            wanted -= 1;
        }
    }
    printer.finish()?;
    output::check_whole(problems)?;
    if wanted == limit && limit > 0 {
        output::explain_empty(&sink, &args.sink).await?;
    }
    Ok(())
}
