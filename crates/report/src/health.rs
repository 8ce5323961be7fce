//! Turns samples of a feed's running totals into what happened within a range of time.

use crosstap_export::summary::HealthSample;

use crate::measures::{Cells, count};
use crate::text::Value;

/// `before` holds the latest samples before the range, or is `None` if the totals began within it.
pub fn feed_health(samples: &[HealthSample], before: Option<&[HealthSample]>) -> Cells {
    let mut samples = samples.to_vec();
    samples.sort_unstable();
    let increase = |total: fn(&HealthSample) -> Option<u64>| {
        let mut totals = samples.iter().filter_map(total).peekable();
        let first = *totals.peek()?;
        let latest = |before: &[HealthSample]| {
            before.iter().filter(|sample| total(sample).is_some()).max().and_then(total)
        };
        let mut previous = before.map_or(0, |before| latest(before).unwrap_or(first));
        // A total that fell has started again from zero.
        let steps = totals.map(|now| now.checked_sub(std::mem::replace(&mut previous, now)).unwrap_or(now));
        steps.reduce(u64::saturating_add)
    };
    let show = |value: Option<u64>, unit: u64| value.map_or(Value::Null, |value| count(value.div_ceil(unit)));
    vec![
        ("max_lag_ms", show(samples.iter().filter_map(|sample| sample.lag_us).max(), 1000)),
        ("feed_gap_ms", show(increase(|sample| Some(sample.gap_us)), 1000)),
        ("refused", show(increase(|sample| sample.refused), 1)),
        ("dropped", show(increase(|sample| sample.dropped), 1)),
    ]
}
