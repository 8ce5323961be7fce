//! Makes room for new files in minutes that have expired. The cluster's time gets there when it is reset after clocks that
//! ran ahead, or when it begins with an old capture.

use std::ops::Range;

use super::age::SPARE_MINUTES;
use crate::{Expired, FileKind, MinuteWalk, RecordWalk, Sink, SinkError, WalkOrder};

/// Moves back the marks that would hide what a cluster publishes at its minute `present`. `today` is the minute on the clock.
pub async fn reopen_expired_minutes(sink: &Sink, present: u64, today: u64) -> Result<(), SinkError> {
    let expired = Expired::read(sink).await?;
    for (kind, counterpart) in
        [(FileKind::Summaries, FileKind::Records), (FileKind::Records, FileKind::Summaries)]
    {
        let Some(mark) = expired.before(kind).filter(|&mark| mark + SPARE_MINUTES > present) else {
            continue;
        };
        let start = start_of_run(sink, kind, present).await?;
        if start >= mark {
            continue;
        }
        // From `ahead` on there are no files of this run.
        let (is_replay, ahead) = (present + SPARE_MINUTES < today, present + 2);
        if is_replay {
            Expired::hold(sink, kind, start..mark, today).await?;
            Expired::note_gone(sink, kind, start..mark).await?;
        } else if let Some(first) = first_with_files(sink, counterpart, ahead.min(mark - 1)..mark).await? {
            // No real traffic of these minutes is gone. But what is left of the wrong clock's would seem to lack files.
            let first = if first > ahead { first } else { start };
            Expired::note_gone(sink, kind, first..mark).await?;
        }
        expired.lower(sink, kind, start).await?;
    }
    Ok(())
}

/// Where the files begin that lead up to `present`.
async fn start_of_run(sink: &Sink, kind: FileKind, present: u64) -> Result<u64, SinkError> {
    // A tap that starts now may begin with packets of the minute before.
    let mut start = present.saturating_sub(1);
    let mut walk = MinuteWalk::new(sink, kind.roots()[0], 0..start, WalkOrder::NewestFirst);
    while let Some(minute) = walk.next().await?.filter(|&minute| minute + SPARE_MINUTES >= start) {
        start = minute;
    }
    Ok(start)
}

async fn first_with_files(
    sink: &Sink,
    kind: FileKind,
    minutes: Range<u64>,
) -> Result<Option<u64>, SinkError> {
    if kind == FileKind::Summaries {
        return MinuteWalk::new(sink, kind.roots()[0], minutes, WalkOrder::OldestFirst)
            .next_with_files()
            .await;
    }
    let file = RecordWalk::new(sink, minutes.clone(), WalkOrder::OldestFirst).next().await?;
    Ok(file.map(|file| file.minutes.start.max(minutes.start)))
}
