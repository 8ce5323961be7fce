//! How far back the hole reaches that ends with a node's last commit, as after the sink was restored from a backup.

use crosstap_export::CommitName;
use crosstap_export::layout::{RECORDS, RecordPath};

use crate::summaries::Listing;
use crate::{MinuteWalk, Sink, SinkError, WalkOrder};

/// Whether the sink has neither this file nor its commit's last summary.
pub async fn lacks_commit(sink: &Sink, file: &RecordPath) -> Result<bool, SinkError> {
    let Some(CommitName { series, sequence, .. }) = CommitName::parse(&file.name) else { return Ok(false) };
    match sink.modified(&file.path).await {
        Err(error) if error.is_not_found() => {
            Ok(!has_summary(sink, file.minutes.end - 1, series, sequence).await?)
        }
        outcome => outcome.map(|_| false),
    }
}

/// The first minute that may lack records, given that `file` is missing. If the commit before it is missing too, nothing
/// tells how many are, and that is the last earlier minute with any records.
pub async fn first_minute(sink: &Sink, file: &RecordPath) -> Result<u64, SinkError> {
    let start = file.minutes.start;
    match CommitName::parse(&file.name) {
        Some(CommitName { series, earlier: Some(earlier), .. })
            if !has_summary(sink, earlier.minute, series, earlier.sequence).await? =>
        {
            let mut walk =
                MinuteWalk::new(sink, RECORDS, 0..start.min(earlier.minute), WalkOrder::NewestFirst);
            Ok(walk.next_with_files().await?.unwrap_or(start.min(earlier.minute)))
        }
        _ => Ok(start),
    }
}

async fn has_summary(sink: &Sink, minute: u64, series: &str, sequence: u64) -> Result<bool, SinkError> {
    let names = Listing::of(sink, minute).await?.commits(sink).await?;
    Ok(names
        .keys()
        .filter_map(|name| CommitName::parse(name))
        .any(|own| (own.series, own.sequence) == (series, sequence)))
}
