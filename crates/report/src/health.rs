//! Turns samples of a feed's running totals into what happened within a range of time.

use crosstap_export::summary::HealthSample;

use crate::Value;
use crate::measures::{Cells, count};

/// `before` holds the samples of the minute before the range, or is `None` if the range has no start.
pub fn feed_health(samples: &[HealthSample], before: Option<&[HealthSample]>) -> Cells {
    let mut samples = samples.to_vec();
    samples.sort_unstable();
    let baseline = match before {
        Some(before) => before.iter().max().or(samples.first()).copied().unwrap_or_default(),
        None => HealthSample::default(),
    };
    let increase = |total: fn(&HealthSample) -> u64| {
        let previous = [&baseline].into_iter().chain(&samples).map(total);
        // A total that fell has started again from zero.
        let steps =
            samples.iter().map(total).zip(previous).map(|(now, then)| now.checked_sub(then).unwrap_or(now));
        steps.reduce(u64::saturating_add)
    };
    let show = |value: Option<u64>, unit: u64| value.map_or(Value::Null, |value| count(value.div_ceil(unit)));
    vec![
        ("max_lag_ms", show(samples.iter().map(|sample| sample.lag_us).max(), 1000)),
        ("feed_gap_ms", show(increase(|sample| sample.gap_us), 1000)),
        ("refused", show(increase(|sample| sample.refused), 1)),
        ("dropped", show(increase(|sample| sample.dropped), 1)),
    ]
}
