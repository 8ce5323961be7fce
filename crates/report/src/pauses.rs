//! Says when shards were paused for overload, and what share of the traffic is left.

use std::ops::Range;

use crosstap_export::layout::{PAUSED, SUMMARIES, minute_folder};
use crosstap_export::summary::{Merge, PausedSpell, Pauses, SampledShare};
use crosstap_sink::{Expired, FileKind, MinuteStretch, Sink, SinkError, unchecked_stretches};
use crosstap_timing::CaptureTime;
use futures::TryStreamExt;

use crate::load::SMALLEST;
use crate::text::Value;
use crate::{TimeRange, load};

pub(crate) const SAMPLED_COLUMN: &str = "sampled_pct";
/// Beyond this many spells, the earlier ones are told in one note.
const MOST_NOTES: usize = 10;
const UNKNOWN: &str =
    "Some summaries of this range have expired or are damaged, so a pause of shards would not show.";

/// The sentences for a look-up of records in this time. They are of all shards, unless the wanted connection's
/// `shard` is known.
pub async fn pause_notes(sink: &Sink, time: TimeRange, shard: Option<u16>) -> Result<Vec<String>, SinkError> {
    let none = load::Amendments::default();
    let parts =
        load::each_part(sink, stretches_to_read(sink, time.minutes()).await?, &none, SMALLEST, SMALLEST);
    let (mut parts, mut pauses) = (std::pin::pin!(parts), Pauses::default());
    let expired = Expired::read(sink).await?;
    let first_with_records = expired.before(FileKind::Records).unwrap_or(0).max(time.minutes().start);
    let mut is_known = expired.before(FileKind::Summaries) <= Some(first_with_records);
    while let Some(part) = parts.try_next().await? {
        pauses.merge(&part.sums.tables.pauses);
        is_known &= part.sums.problems.is_empty();
    }
    let window = time.from.unwrap_or(CaptureTime::ZERO)..time.to.unwrap_or(CaptureTime::MAX);
    shard.inspect(|&shard| pauses.keep_only(shard));
    let mut notes =
        notes(&pauses, window, "Packets of a paused shard are in no record, and the taps spool them.");
    notes.extend((!is_known).then(|| UNKNOWN.to_owned()));
    Ok(notes)
}

/// Leaves out the minutes whose listing shows that they have no pause. A roll-up may hide one, but is small.
async fn stretches_to_read(sink: &Sink, minutes: Range<u64>) -> Result<Vec<MinuteStretch>, SinkError> {
    let mut wanted = Vec::new();
    for stretch in unchecked_stretches(sink, minutes).await? {
        if stretch.digest.is_some() {
            wanted.push(stretch);
            continue;
        }
        let may_tell = |path: &String| path.ends_with(".rollup") || path.contains(PAUSED);
        let look = |minute| async move {
            let paths = sink.list(&minute_folder(SUMMARIES, minute)).await?;
            Ok(paths
                .iter()
                .any(may_tell)
                .then_some(MinuteStretch { minutes: minute..minute + 1, digest: None }))
        };
        let found =
            load::minutes_with_files(sink, stretch.minutes).map_ok(look).try_buffered(load::MINUTES_AT_ONCE);
        wanted.extend(found.try_collect::<Vec<_>>().await?.into_iter().flatten());
    }
    Ok(wanted)
}

pub(crate) fn report_notes(pauses: &Pauses, sample: SampledShare) -> Vec<String> {
    let mut notes = notes(pauses, CaptureTime::ZERO..CaptureTime::MAX, "The others are a fair sample.");
    notes.extend((!sample.is_whole()).then(|| {
        format!(
            "Shards that ran had {}% of the range's traffic. Rates hold, and counts are of that share.",
            percent(sample)
        )
    }));
    notes
}

pub(crate) fn sampled_cell(sample: SampledShare) -> (&'static str, Value) {
    (SAMPLED_COLUMN, Value::Decimal(percent(sample)))
}

/// The share in percent, to a tenth. It is 100 only if no shard was paused.
fn percent(sample: SampledShare) -> f64 {
    if sample.is_whole() { 100.0 } else { ((sample.percent() * 10.0).round() / 10.0).min(99.9) }
}

fn notes(pauses: &Pauses, window: Range<CaptureTime>, effect: &str) -> Vec<String> {
    let spells = pauses.spells(window);
    let (earlier, latest) = spells.split_at(spells.len().saturating_sub(MOST_NOTES));
    let time = |instant: CaptureTime| Value::Time(instant).for_table();
    let of_earlier = earlier.first().map(|first| {
        format!("Shards were also paused {} times from {} on.", earlier.len(), time(first.span.start))
    });
    let describe = |PausedSpell { span, shards, all_shards }: &PausedSpell| {
        let which = match shards[..] {
            [only] => format!("Shard {only} of {all_shards} was"),
            _ => format!("Shards, up to {} of {all_shards}, were", shards.len()),
        };
        format!("{which} paused for overload from {} to {}. {effect}", time(span.start), time(span.end))
    };
    latest.iter().map(describe).chain(of_earlier).collect()
}
