//! Tells a search of records which traffic is in none: that of paused or abandoned shards, and of missing taps.

use crosstap_export::layout::minutes_text;
use crosstap_export::summary::{Merge, Pauses};
use crosstap_sink::{Expired, FileKind, Sink, SinkError, unchecked_stretches};
use crosstap_timing::CaptureTime;
use futures::TryStreamExt;

use crate::late::LateMinutes;
use crate::load::{self, Amendments, SMALLEST};
use crate::missing::MissingTaps;
use crate::notes::Doubts;
use crate::surroundings::look_ahead;
use crate::{Evidence, TimeRange, pauses};

const UNKNOWN: &str = "Some summaries of this range have expired or are damaged, so a pause of shards would not show, \
    nor would a missing tap.";
const OF_PAUSES: &str = "Packets of a paused shard are in no record, and the taps spool them.";
const OF_TAPS: &str = "Connections that only a missing tap would have seen are in no record.";

/// The sentences for a look-up of records in this time. They are of all shards, unless the wanted connection's
/// `shard` is known.
pub async fn lack_notes(sink: &Sink, time: TimeRange, shard: Option<u16>) -> Result<Vec<String>, SinkError> {
    let minutes = time.minutes();
    let amendments = Amendments { late: LateMinutes::read(sink, &minutes).await?, ..Amendments::default() };
    let mut stretches = unchecked_stretches(sink, minutes.clone()).await?;
    stretches.iter_mut().filter(|own| amendments.late.touch(&own.minutes)).for_each(|own| own.digest = None);
    let mut parts = std::pin::pin!(load::each_part(sink, stretches, &amendments, SMALLEST, SMALLEST));
    let (mut paused, mut missing) = (Pauses::default(), MissingTaps::within(minutes.clone()));
    missing.written_before = Evidence::of_sink(sink).await?.progress().unwrap_or_default().gaps_before;
    let expired = Expired::read(sink).await?;
    let first_with_records = expired.before(FileKind::Records).unwrap_or(0).max(minutes.start);
    let mut is_known = expired.before(FileKind::Summaries) <= Some(first_with_records);
    let mut doubts = Doubts::default();
    while let Some(part) = parts.try_next().await? {
        paused.merge(&part.sums.tables.pauses);
        part.events().for_each(|(minute, events)| missing.add(minute, events));
        doubts.add(part.minutes.start, &part.sums);
        is_known &= part.sums.problems.is_empty();
    }
    look_ahead(sink, minutes.end, &mut missing).await?;
    let window = time.from.unwrap_or(CaptureTime::ZERO)..time.to.unwrap_or(CaptureTime::MAX);
    shard.inspect(|&shard| paused.keep_only(shard));
    let mut notes = pauses::notes(&paused, window.clone(), OF_PAUSES);
    let missing = missing.lacking_within(window);
    if missing.has_missing() {
        notes.extend(missing.notes(false).into_iter().chain([OF_TAPS.to_owned()]));
    }
    notes.extend(doubts.abandoned().iter().map(|minutes| {
        format!("Some traffic of {} was abandoned, and is in no record.", minutes_text(minutes.clone()))
    }));
    notes.extend((!is_known).then(|| UNKNOWN.to_owned()));
    Ok(notes)
}
