//! How old a minute is.
//!
//! No clock decides that, since on one machine all clocks jump together. A minute is as old as the number of later minutes
//! that the sink shows to have passed: those with traffic, or with a sample that a leader took in them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use crosstap_export::layout::{RECORDS, SUMMARIES, folder_minutes, minute_folder};
use futures::{StreamExt, TryStreamExt, stream};

use crate::own_names::SummaryFile;
use crate::{Sink, SinkError};

/// So many minutes are kept beyond a period. The minutes at both ends of a stop or a clock's jump count, although they
/// have passed only in part.
pub const SPARE_MINUTES: u64 = 62;
const LISTINGS_AT_ONCE: usize = 16;

/// The minutes that are known to have passed. It only saves requests: files may be copied in at any time, so every other
/// minute is looked at again.
#[derive(Default)]
pub struct PassedMinutes(BTreeSet<u64>);

impl PassedMinutes {
    /// The minute after the latest that has outlived `period` by the minute `present`, if any has.
    pub async fn first_kept(
        &mut self,
        sink: &Sink,
        present: u64,
        period: Option<Duration>,
    ) -> Result<Option<u64>, SinkError> {
        let Some(period) = period else { return Ok(None) };
        let mut to_keep = period.as_secs().div_ceil(60) + SPARE_MINUTES;
        let days = starts_in_either_root(sink, "", present).await?;
        self.0.retain(|minute| (*days.first().unwrap_or(&present)..present).contains(minute));
        for day in days.into_iter().rev() {
            for hour in
                starts_in_either_root(sink, &folder(day, "/2027-01-05"), present).await?.into_iter().rev()
            {
                for minute in self.look_at(sink, hour..present.min(hour + 60)).await?.into_iter().rev() {
                    if to_keep == 0 {
                        return Ok(Some(minute + 1));
                    }
                    to_keep -= u64::from(self.0.contains(&minute));
                }
            }
        }
        Ok(None)
    }

    /// Learns which `minutes` of one hour have passed, and returns all that have a folder.
    async fn look_at(&mut self, sink: &Sink, minutes: Range<u64>) -> Result<BTreeSet<u64>, SinkError> {
        if minutes.clone().all(|minute| self.0.contains(&minute)) {
            return Ok(minutes.collect());
        }
        let hour = folder(minutes.start, "/2027-01-05/09");
        let with_records = starts(sink, RECORDS, &hour, minutes.end).await?;
        let with_summaries = starts(sink, SUMMARIES, &hour, minutes.end).await?;
        self.0.extend(&with_records);
        let looks = Vec::from_iter(with_summaries.difference(&self.0).map(|&minute| if_passed(sink, minute)));
        let passed: Vec<_> = stream::iter(looks).buffered(LISTINGS_AT_ONCE).try_collect().await?;
        self.0.extend(passed.into_iter().flatten());
        Ok(&with_records | &with_summaries)
    }
}

/// The minute, unless all that its summaries tell of is a gap. A clock that jumps leaves an hour of those at once.
async fn if_passed(sink: &Sink, minute: u64) -> Result<Option<u64>, SinkError> {
    let paths = sink.entries(&minute_folder(SUMMARIES, minute)).await?.files;
    let strongest = paths.iter().filter_map(|path| SummaryFile::of(path, minute)).max();
    Ok(strongest.filter(|&file| file != SummaryFile::Health).map(|_| minute))
}

/// The folder below a root that holds `minute`, to the depth of `example`.
fn folder(minute: u64, example: &str) -> String {
    minute_folder("", minute)[..example.len()].into()
}

async fn starts_in_either_root(sink: &Sink, folder: &str, end: u64) -> Result<BTreeSet<u64>, SinkError> {
    Ok(&starts(sink, RECORDS, folder, end).await? | &starts(sink, SUMMARIES, folder, end).await?)
}

/// The first minutes of the folders in a `folder` below `root`, as far as they are before `end`.
async fn starts(sink: &Sink, root: &str, folder: &str, end: u64) -> Result<BTreeSet<u64>, SinkError> {
    let folders = sink.folders(&format!("{root}{folder}")).await?;
    let minutes = folders.iter().filter_map(|folder| folder_minutes(&folder[root.len() + 1..]));
    Ok(minutes.map(|minutes| minutes.start).filter(|&start| start < end).collect())
}
