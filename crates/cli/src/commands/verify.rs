//! `crosstap verify`: checks a sink's records against generated traffic's truth, or against another sink.

use std::io::Write;
use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::ensure;
use crosstap_export::layout::{NODES, SUMMARIES};
use crosstap_sink::Sink;
use crosstap_traffic::{Profile, Sample, Traffic};
use crosstap_verify::{Options, check_sink, compare_sinks, extract};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("job").required(true)))]
pub struct Args {
    /// A directory, or s3://BUCKET/PREFIX
    sink: String,
    /// Check against the truth of this traffic, such as demo,seed=7
    #[arg(long, group = "job")]
    profile: Option<Profile>,
    /// Check that this sink holds the same records, in every column
    #[arg(long, group = "job", value_name = "SINK")]
    equals: Option<String>,
    /// Check nothing, and copy the sampled records to this sink, where several machines' can be gathered
    #[arg(long, group = "job", value_name = "SINK", requires = "sample")]
    extract: Option<String>,
    // Makes a large run checkable: one key in 10,000 of 1.2 billion connections took 77 CPU-seconds and 12
    // MB. Off, since a fault on any other key goes unseen. Give it when the records do not fit in memory. See
    // journal/checking-against-the-truth.md.
    /// Take one key in N. A check needs up to 400 bytes of memory for each record taken
    #[arg(long, value_name = "N", conflicts_with = "equals")]
    sample: Option<NonZeroU64>,
    /// The run's idle timeout: a silence this long may split a connection [default: 18s]
    #[arg(long, value_name = "DURATION", value_parser = crosstap_timing::parse_duration, conflicts_with_all = ["equals", "extract"])]
    idle_timeout: Option<Duration>,
    /// The run's resume window: after a shorter silence, a connection must be known again [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = crosstap_timing::parse_duration, conflicts_with_all = ["equals", "extract"])]
    resume_window: Option<Duration>,
    // Lets a run with outages pass. Off, since it also excuses connections that are missing altogether. Turn
    // it on only if a feed had a gap. The gain was not measured. See journal/bugs/verify-gaps-false-alarm.md.
    /// Some feeds had gaps: let partial records fall short, and connections be missing
    #[arg(long, conflicts_with_all = ["equals", "extract"])]
    gaps: bool,
    // Gives a case to study for each inferred column that is off. Off, since such differences fail no check,
    // and lengthen the output. Turn it on to trace one. The gain was not measured. The check itself:
    // journal/checking-against-the-truth.md.
    /// Show the smallest connection that differs in each inferred column
    #[arg(long, conflicts_with_all = ["equals", "extract"])]
    examples: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let sink = Sink::open_for_reading(&args.sink).await?;
    let sample = args.sample.map_or(Sample::ALL, Sample);
    let mut out = std::io::stdout();
    if let Some(profile) = args.profile {
        let idle_timeout = args.idle_timeout.unwrap_or(Options::default().idle_timeout);
        let resume_window = args.resume_window.unwrap_or(Options::default().resume_window);
        let options = Options { sample, idle_timeout, resume_window, gaps: args.gaps, lateness: None };
        let report = check_sink(&sink, &Traffic::new(&profile), options).await?;
        let text = if args.examples { format!("{report:#}") } else { report.to_string() };
        let printed = writeln!(out, "{text}");
        ensure!(report.passed(), "the records in {} are not those of `{profile}`", args.sink);
        printed?;
    } else if let Some(other) = args.equals {
        let difference = compare_sinks(&sink, &Sink::open_for_reading(&other).await?).await?;
        let printed = writeln!(out, "{difference}");
        ensure!(difference.is_empty(), "{} and {other} hold different records", args.sink);
        printed?;
    } else if let Some(to) = args.extract {
        ensure!(!sink.holds(&to), "{to} lies in a sink; extract into a place of its own");
        let target = Sink::open(&to)?;
        let is_in_use =
            target.folders("").await?.iter().any(|folder| [SUMMARIES, NODES].contains(&&**folder));
        ensure!(!is_in_use, "{to} is the sink of a cluster or an analysis; extract into a place of its own");
        let all = extract(&sink, sample, &target).await?;
        writeln!(out, "read {all}")?;
    }
    Ok(())
}
