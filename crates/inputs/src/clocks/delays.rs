//! Follows each connection's delays between the taps, to the captures' ends.

use std::collections::{BTreeMap, HashSet};

use crosstap_timing::{CaptureTime, SignedMicros};

use super::matching::for_each_match;
use crate::sample::Sample;

/// From one tap to another, by the [series](crate::sieve::series) of numbers that they were matched by.
pub type Delays = BTreeMap<(usize, usize), BTreeMap<u32, Vec<Delay>>>;

#[derive(Clone, Copy)]
pub struct Delay {
    /// When a packet passed the first tap.
    pub time: CaptureTime,
    /// How much later its answer passed the second.
    pub delay: SignedMicros,
    /// The answer has no data, so it has not waited for an application.
    pub is_bare: bool,
}

/// A download's client may send only at its start and its end, and a thinned sample seldom has both. So
/// `sample_opposite` samples the taps again, for only the other direction of the series that `need` it.
pub fn follow(
    wholes: &[Sample],
    need: impl Fn(&[Delay]) -> bool,
    sample_opposite: impl FnOnce(&HashSet<u32>) -> Vec<Sample>,
) -> Delays {
    let mut delays = delays_in(wholes);
    let needy =
        HashSet::from_iter(delays.values().flatten().filter(|(_, all)| need(all)).map(|(&name, _)| name));
    if !needy.is_empty() {
        for (way, series) in delays_in(&sample_opposite(&needy)) {
            delays.entry(way).or_default().extend(series);
        }
    }
    delays
}

fn delays_in(samples: &[Sample]) -> Delays {
    let mut delays = Delays::new();
    for_each_match(samples, |(from, first), (to, second)| {
        let series = delays.entry((from, to)).or_default().entry(first.hash as u32).or_default();
        let (time, is_bare) = (first.time, second.is_bare);
        series.push(Delay { time, delay: second.time.signed_since(time), is_bare });
    });
    delays
}
