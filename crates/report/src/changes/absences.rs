//! Tells a rise from what a tap showed in one period and not in the other.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_timing::Micros;

use super::chance::{Rise, Sample};
use super::comparison::{Coverage, Period};
use super::periods::times;

/// Hidden traffic can raise a figure to the bar only if what is left is under this share.
const LEAST_SEEN_SHARE: f64 = 0.8;
/// A tap that was away for so much more of one stretch than of the other makes their traffic differ.
const UNEQUAL_ABSENCE: f64 = 0.1;

/// The taps that were away more in the period before than during a rise, and those that were away more during it.
pub struct Absences([BTreeSet<String>; 2]);

impl Absences {
    /// A tap that is known only in one period counts as away in the other.
    pub fn of([before, after]: &[Coverage; 2], [earlier, later]: [&Period; 2], rise: &Rise) -> Absences {
        let stretches = [(earlier, &before.span, before, after), (later, &rise.minutes, after, before)];
        let away = stretches.map(|(period, minutes, own, other)| {
            let times = times(minutes);
            let share = |time: Micros| time.as_micros() as f64 / (times.end - times.start).as_micros() as f64;
            let missing =
                period.missing.time_away(times.clone()).into_iter().map(|(tap, time)| (tap, share(time)));
            BTreeMap::from_iter(missing.chain(other.taps.difference(&own.taps).map(|tap| (tap.clone(), 1.0))))
        });
        Absences([0, 1].map(|side| {
            let is_more = |&(tap, share): &(&String, &f64)| {
                share - away[1 - side].get(tap).unwrap_or(&0.0) > UNEQUAL_ABSENCE
            };
            away[side].iter().filter(is_more).map(|(tap, _)| tap.clone()).collect()
        }))
    }

    pub fn contain(&self, tap: &str) -> bool {
        self.0.iter().any(|taps| taps.contains(tap))
    }

    /// Whether a figure lacks so much traffic where taps were away that this may be all of its rise.
    pub fn may_explain(&self, before: &Sample, rise: &Rise) -> bool {
        let volumes = [before, &rise.sample].map(|sample| sample.figure.count / sample.bookings);
        (0..2).any(|side| !self.0[side].is_empty() && volumes[side] < LEAST_SEEN_SHARE * volumes[1 - side])
    }
}
