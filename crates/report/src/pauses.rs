//! Says when shards were paused for overload, and what share of the traffic is left.

use std::ops::Range;

use crosstap_export::summary::{PausedSpell, Pauses, SampledShare};
use crosstap_timing::CaptureTime;

use crate::text::Value;

pub(crate) const SAMPLED_COLUMN: &str = "sampled_pct";
/// Beyond this many spells, the earlier ones are told in one note.
const MOST_NOTES: usize = 10;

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

pub(crate) fn notes(pauses: &Pauses, window: Range<CaptureTime>, effect: &str) -> Vec<String> {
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
