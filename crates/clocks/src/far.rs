//! Bounds the clocks of files, which may be hours apart. No proxy or path explains that much, so a few packets prove it.

use std::collections::BTreeMap;

use crosstap_timing::SignedMicros;

use crate::bounds::Bounds;
use crate::matching::{TapSample, for_each_match};

/// Traffic that goes one way only shows an offset if it has so many prompt answers, and all take longer
/// than any path does.
const SLOW_ANSWERS: usize = 8;
const SLOW: SignedMicros = SignedMicros::from_secs(3);
/// The quickest answers take no longer than this, so the offset lies this close to a bound that it breaks.
pub const QUICK: SignedMicros = SignedMicros::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// The second clock is `ahead` ahead of the first, give or take, and that is tolerable.
    Close { ahead: SignedMicros, error: SignedMicros },
    /// Likewise, but it is too much. It `is_proved` by answers that precede their questions.
    Offset { ahead: SignedMicros, error: SignedMicros, is_proved: bool },
    /// No one offset fits.
    Conflict,
}

/// By pair of taps, with the lower number first.
pub type Comparisons = BTreeMap<(usize, usize), Comparison>;

/// Compares the clocks of each pair of taps that share traffic.
pub fn compare(samples: &[impl AsRef<TapSample>], tolerance: SignedMicros) -> Comparisons {
    let mut pairs = BTreeMap::<_, [PairDelays; 2]>::new();
    for_each_match(samples, |(from, first), (to, second)| {
        let delays = &mut pairs.entry((from.min(to), from.max(to))).or_default()[usize::from(from > to)];
        delays.all.push(second.time.signed_since(first.time));
        delays.prompt += usize::from(second.is_prompt);
    });
    let compared = pairs.into_iter().map(|(pair, delays)| Some((pair, compare_pair(delays, tolerance)?)));
    compared.flatten().collect()
}

/// Close clocks may stay as they are. The middle of each pair's bounds is its estimate.
pub fn bounds(taps: usize, comparisons: &Comparisons, tolerance: SignedMicros) -> Bounds {
    let mut bounds = Bounds::none(taps);
    for (&(a, b), comparison) in comparisons {
        let (ahead, error) = match *comparison {
            Comparison::Close { ahead, .. } => (ahead, tolerance),
            Comparison::Offset { ahead, error, .. } => (ahead, error),
            Comparison::Conflict => continue,
        };
        bounds.add(a, b, error + ahead);
        bounds.add(b, a, error - ahead);
    }
    bounds
}

/// The pairs of taps that the corrections do not reconcile.
pub fn conflicts(
    comparisons: &Comparisons,
    corrections: &[SignedMicros],
    tolerance: SignedMicros,
) -> impl Iterator<Item = (usize, usize)> {
    let is_conflict = move |&(&(a, b), comparison): &(&(usize, usize), &Comparison)| match *comparison {
        Comparison::Conflict => true,
        Comparison::Close { .. } => false,
        Comparison::Offset { ahead, error, .. } => {
            (corrections[b] - corrections[a] - ahead).abs() > tolerance + error
        }
    };
    comparisons.iter().filter(is_conflict).map(|(&pair, _)| pair)
}

/// The times from packets at one tap to their answers or copies at another.
#[derive(Default)]
pub struct PairDelays {
    pub all: Vec<SignedMicros>,
    /// How many of them are prompt replies, whose delay cannot include an idle period.
    pub prompt: usize,
}

/// The delays in one direction. The lowest tenth is ignored: the packet answered may be a retransmission
/// whose original no tap saw, which makes the delay too short.
struct OneWayDelays {
    bound: SignedMicros,
    samples: usize,
    prompt: usize,
    /// How many are too far below zero, unless they are few enough to be outliers.
    impossible: usize,
}

impl OneWayDelays {
    fn new(
        PairDelays { all: mut delays, prompt }: PairDelays,
        tolerance: SignedMicros,
    ) -> Option<OneWayDelays> {
        delays.sort_unstable();
        let (samples, ignored) = (delays.len(), delays.len() / 10);
        let impossible = delays.partition_point(|&delay| delay < -tolerance);
        let (lowest, impossible) =
            if impossible > ignored.max(1) { (ignored, impossible) } else { (ignored.max(impossible), 0) };
        Some(OneWayDelays { bound: *delays.get(lowest)?, samples, prompt, impossible })
    }
}

/// Takes the delays from the first tap to the second, and back. `None` if they are too few to tell.
pub fn compare_pair(delays: [PairDelays; 2], tolerance: SignedMicros) -> Option<Comparison> {
    let (way, sign) = match delays.map(|delays| OneWayDelays::new(delays, tolerance)) {
        [Some(forth), Some(back)] => return both_ways(forth, back, tolerance),
        [Some(forth), None] => (forth, 1),
        [None, back] => (back?, -1),
    };
    let is_proved = way.impossible > 2;
    if is_proved || (way.prompt >= SLOW_ANSWERS && way.bound > SLOW + tolerance) {
        return Some(Comparison::Offset { ahead: way.bound * sign, error: QUICK, is_proved });
    }
    let is_close = way.samples > 1 && way.bound.abs() <= tolerance;
    is_close.then_some(Comparison::Close { ahead: SignedMicros::ZERO, error: tolerance })
}

/// As in NTP, the estimate is the middle of the two bounds (RFC 5905 section 8).
fn both_ways(forth: OneWayDelays, back: OneWayDelays, tolerance: SignedMicros) -> Option<Comparison> {
    let (round_trip, impossible) = (forth.bound + back.bound, forth.impossible + back.impossible);
    let error = (round_trip / 2).min(QUICK);
    if impossible == 0 {
        let ahead = ((forth.bound - back.bound) / 2).clamp(-tolerance, tolerance);
        return Some(Comparison::Close { ahead, error: round_trip.abs() / 2 });
    }
    if round_trip < -tolerance.max(QUICK) {
        return (impossible > 2).then_some(Comparison::Conflict);
    }
    let ahead = if forth.impossible > 0 { forth.bound - error } else { error - back.bound };
    Some(Comparison::Offset { ahead, error: error.abs(), is_proved: true })
}
