//! What a report reads besides its range's sums: the minutes around it, and the audit of its files.

use std::ops::Range;

use crosstap_export::summary::{Absence, Scope, Summary, Wanted};
use crosstap_sink::{AuditFindings, FileKind, MinuteStretch, Sink, SinkError, inspect, read_minute};
use futures::{StreamExt, TryStreamExt};

use crate::dead_links::DeadLinkFinder;
use crate::load::{self, SMALLEST};
use crate::missing::MissingTaps;

/// The most minutes that are read to learn when gaps began.
const TRACED_MINUTES: usize = 30;

/// Audits the files of the stretches that have no digest. The others were audited when theirs was written.
pub async fn inspect_undigested(
    sink: &Sink,
    stretches: &[MinuteStretch],
) -> Result<AuditFindings, SinkError> {
    let mut all = AuditFindings::default();
    for MinuteStretch { minutes, digest } in stretches {
        if digest.is_none() {
            let found = inspect(sink, minutes.clone(), FileKind::Summaries).await?;
            all.problems.extend(found.problems);
            all.doubtful.extend(found.doubtful);
        }
    }
    Ok(all)
}

/// Gives the finder the minutes before a range. What is wrong with their files is no problem of the range's.
pub async fn look_back(
    sink: &Sink,
    minutes: Range<u64>,
    finder: &mut DeadLinkFinder,
) -> Result<(), SinkError> {
    let wanted = Wanted { links: true, ..SMALLEST };
    let add = |(minute, mut summary): (u64, Summary)| {
        summary.apply_debts();
        finder.add(minute, &summary);
        std::future::ready(Ok(()))
    };
    load::each_minute(sink, minutes, wanted).try_for_each(add).await
}

/// Finds the gaps that cover a silence in which the range ends. Only their last minutes tell of them.
pub async fn look_ahead(sink: &Sink, end: u64, missing: &mut MissingTaps) -> Result<(), SinkError> {
    let minutes = load::each_minute(sink, end..u64::MAX, SMALLEST).take(Absence::LAST_MINUTES as usize + 1);
    let mut minutes = std::pin::pin!(minutes);
    while let Some((minute, summary)) = minutes.try_next().await? {
        missing.add_earlier_minutes(minute, &summary);
        if has_traffic(&summary) {
            break;
        }
    }
    Ok(())
}

/// Reads back to the starts of the gaps that were under way when the range began. A summary of version 4 leads there in
/// one step, and an older one only to the minute before it.
pub async fn trace_gaps(sink: &Sink, missing: &mut MissingTaps) -> Result<(), SinkError> {
    for _ in 0..TRACED_MINUTES {
        let Some(minute) = missing.minute_to_trace() else { break };
        let summary = read_minute(sink, minute, SMALLEST).await?;
        if summary.is_abandoned || !summary.problems.is_empty() {
            break;
        }
        missing.trace(minute, &summary);
    }
    Ok(())
}

pub fn has_traffic(summary: &Summary) -> bool {
    !summary.tables.aggregates(Scope::Tap).rows().is_empty()
}
