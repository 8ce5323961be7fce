use crosstap_export::Sink;
use crosstap_report::{Format, Kind, Query, report};

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "REPORT")]
    kind: Kind,
    /// The directory or s3://bucket/prefix that records were exported to
    sink: String,
    #[command(flatten)]
    query: Query,
    /// How rows are printed
    #[arg(long, default_value = "table")]
    format: Format,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let sink = Sink::open_for_reading(&args.sink).await?;
    let table = report(&sink, args.kind, &args.query).await?;
    table.print(std::io::stdout().lock(), args.format)?;
    if table.rows.is_empty() {
        eprintln!("crosstap: nothing in {} matches", args.sink);
    }
    Ok(())
}
