//! `crosstap report`: answers one question from the summaries.

use crosstap_report::text::Format;
use crosstap_report::{By, Kind, Query, report};
use crosstap_sink::Sink;

use crate::output;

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
    table.print(std::io::stdout().lock(), args.format, output::screen_width())?;
    if args.format != Format::Table {
        table.print_notes(std::io::stderr().lock(), "crosstap: ", None)?;
    }
    output::check_whole(table.problems)?;
    if table.rows.is_empty() {
        output::explain_empty(&sink, &args.sink).await?;
        if args.query.by == Some(By::Group) || args.query.group.is_some() {
            eprintln!(
                "crosstap: groups come from the `prefix-groups` list that was set when the records were written"
            );
        }
    }
    Ok(())
}
