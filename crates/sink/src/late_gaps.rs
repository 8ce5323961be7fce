//! Finds the gaps that became known after some of their records had left.

use std::ops::Range;

use crosstap_export::Problem;
use crosstap_export::late_gaps::{self, LateGaps};
use crosstap_export::layout::{LATE_GAPS, folder_minutes, minutes_text};
use crosstap_record::LateGap;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Sink, SinkError};

const READS_AT_ONCE: usize = 16;

/// The paths of the gaps that can mark a record which was last seen in `minutes`, each with all the minutes that it marks.
pub async fn list_late_gaps(
    sink: &Sink,
    minutes: Range<u64>,
) -> Result<Vec<(String, Range<u64>)>, SinkError> {
    let mut found = Vec::new();
    for folder in sink.folders(LATE_GAPS).await? {
        if folder_minutes(&folder[LATE_GAPS.len() + 1..]).is_some_and(|day| day.end > minutes.start) {
            let paths = sink.list(&folder).await?.into_iter();
            found.extend(paths.filter_map(|path| late_gaps::minutes_of_path(&path).map(|own| (path, own))));
        }
    }
    found.retain(|(_, own)| own.start < minutes.end && minutes.start < own.end);
    Ok(found)
}

/// Reads a gap that was listed. `None` if it has expired since, and a problem if it is damaged.
pub async fn read_late_gap(
    sink: &Sink,
    path: &str,
) -> Result<Option<Result<LateGap<String>, Problem>>, SinkError> {
    match sink.get(path).await {
        Err(error) if error.is_not_found() => Ok(None),
        bytes => Ok(Some(late_gaps::decode(&bytes?, path).map_err(|cause| {
            let minutes = late_gaps::minutes_of_path(path).map(minutes_text).unwrap_or_default();
            sink.problem(path, format!("{cause}. Records of {minutes} may be partial without saying so"))
        }))),
    }
}

/// Reads what [`list_late_gaps`] finds. A damaged file is passed over as a problem.
pub async fn read_late_gaps(sink: &Sink, minutes: Range<u64>) -> Result<(LateGaps, Vec<Problem>), SinkError> {
    let read = |(path, _): (String, _)| async move { read_late_gap(sink, &path).await };
    let files = stream::iter(list_late_gaps(sink, minutes).await?).map(read).buffered(READS_AT_ONCE);
    let files: Result<Vec<_>, SinkError> = files.try_collect().await;
    let (mut gaps, mut problems) = (LateGaps::default(), Vec::new());
    for file in files?.into_iter().flatten() {
        match file {
            Ok(gap) => gaps.0.push(gap),
            Err(problem) => problems.push(problem),
        }
    }
    Ok((gaps, problems))
}
