//! Finds the taps whose clocks run at another rate than their neighbours'.
//!
//! If a clock gains, the delays to its tap grow evenly, and those from it shrink just as fast. A path or a queue changes
//! only one of the two, and not evenly.

use std::collections::{BTreeMap, HashSet};

use crosstap_timing::{CaptureTime, Micros, SignedMicros};

use super::matching::for_each_match;
use super::rate::Drift;
use crate::sample::Sample;

/// A shorter series of delays shows no rate.
pub const LEAST_SPAN: Micros = Micros::from_secs(20);
/// A series is cut into so many equal times, and each one's least delay counts.
const PARTS: usize = 8;
/// A series is even if those lie on one line, to within this share of its rise. The other direction's rate must agree to
/// within twice that.
const TOLERANCE: f64 = 0.1;
const LEAST_RISE_US: f64 = 500.0;
/// Twice what NTP allows a clock.
const MOST_RATE: f64 = 1e-3;

/// The delays from one tap to another, by the series of numbers that they were matched by.
type Delays = BTreeMap<(usize, usize), BTreeMap<u32, Vec<(CaptureTime, SignedMicros)>>>;

/// Each tap's drift from its entry in `starts` on, against the median of the clocks that it is tied to. All taps that
/// share traffic are tied, the surest pairs first, so a correction does not part two clocks that agree.
///
/// `sample_opposite` samples the taps again, for only the other direction of some series.
pub fn find(
    wholes: &[Sample],
    starts: &[CaptureTime],
    sample_opposite: impl FnOnce(&HashSet<u32>) -> Vec<Sample>,
) -> Vec<Drift> {
    let mut delays = delays_in(wholes);
    let unopposed = unopposed(&delays);
    if !unopposed.is_empty() {
        for (way, series) in delays_in(&sample_opposite(&unopposed)) {
            delays.entry(way).or_default().extend(series);
        }
    }
    let ties = ties(&delays);
    let mut rates = vec![None; wholes.len()];
    while let Some(root) = rates.iter().position(Option::is_none) {
        let (mut tied, mut next) = (Vec::new(), Some((root, 0.0)));
        while let Some((tap, rate)) = next {
            rates[tap] = Some(rate);
            tied.push((tap, rate));
            let mut open = ties.iter().filter(|tie| rates[tie.to].is_none());
            next = open.find_map(|tie| Some((tie.to, rates[tie.from]? + tie.gain)));
        }
        // Of two clocks, the first is taken for right.
        let usual = median(tied.iter().map(|&(_, rate)| rate).chain((tied.len() % 2 == 0).then_some(0.0)));
        tied.iter().for_each(|&(tap, rate)| rates[tap] = Some(rate - usual.unwrap_or(0.0)));
    }
    let drift = |(rate, &since): (Option<f64>, _)| match (rate.unwrap_or(0.0) * 1e9).round() as i64 {
        0 => Drift::default(),
        parts_per_billion => Drift { since, parts_per_billion },
    };
    rates.into_iter().zip(starts).map(drift).collect()
}

fn delays_in(samples: &[Sample]) -> Delays {
    let mut delays = Delays::new();
    for_each_match(samples, |(from, first), (to, second)| {
        let series = delays.entry((from, to)).or_default().entry(first.hash as u32).or_default();
        series.push((first.time, second.time.signed_since(first.time)));
    });
    delays
}

/// The series that change evenly while none goes back. A download's client may send only at its start and its end, and a
/// thinned sample seldom has both.
fn unopposed(delays: &Delays) -> HashSet<u32> {
    let has_trend =
        |way| delays.get(&way).is_some_and(|all| all.values().any(|one| Trend::of(one).is_some()));
    let all = delays.iter().filter(|&(&(from, to), _)| !has_trend((to, from))).flat_map(|(_, all)| all);
    all.filter(|(_, one)| Trend::of(one).is_some_and(|trend| trend.is_even)).map(|(&name, _)| name).collect()
}

/// The rate at which one tap's clock gains on another's. It is 0 unless the delays prove more.
struct Tie {
    from: usize,
    to: usize,
    gain: f64,
    error: f64,
}

/// Both ties of each pair of taps that share traffic, the surest first.
fn ties(delays: &Delays) -> Vec<Tie> {
    let all = |way| delays.get(&way).into_iter().flat_map(BTreeMap::values);
    let trends = |way| Vec::from_iter(all(way).filter_map(|series| Trend::of(series)));
    // Short connections prove no drift, but together they show which clocks agree.
    let slope = |way, trends: &[Trend]| {
        let pooled = || Some(Trend::of(&Vec::from_iter(all(way).flatten().copied()))?.rate);
        median(trends.iter().map(|trend| trend.rate)).or_else(pooled).map(f64::abs)
    };
    let mut ties = Vec::new();
    for &(a, b) in delays.keys().filter(|&&(a, b)| a < b || !delays.contains_key(&(b, a))) {
        let (forth, back) = (trends((a, b)), trends((b, a)));
        let slopes = [slope((a, b), &forth), slope((b, a), &back)].into_iter().flatten();
        let (gain, error) = match common_rate(&forth, &back) {
            Some(gain) => (gain, TOLERANCE * gain.abs()),
            None => (0.0, slopes.reduce(f64::max).unwrap_or(f64::INFINITY)),
        };
        ties.extend([Tie { from: a, to: b, gain, error }, Tie { from: b, to: a, gain: -gain, error }]);
    }
    ties.sort_by(|a, b| a.error.total_cmp(&b.error));
    ties
}

/// The rate at which the second tap's clock gains, if the delays `forth` to it and those `back` prove one.
fn common_rate(forth: &[Trend], back: &[Trend]) -> Option<f64> {
    let back = back.iter().map(|trend| Trend { rate: -trend.rate, ..*trend });
    let even = forth.iter().copied().chain(back.clone()).filter(|trend| trend.is_even);
    let rate = median(even.map(|trend| trend.rate))?;
    let each_way = [median(forth.iter().map(|trend| trend.rate))?, median(back.map(|trend| trend.rate))?];
    let agree = each_way.iter().all(|own| (own - rate).abs() <= 2.0 * TOLERANCE * rate.abs());
    (agree && rate.abs() <= MOST_RATE).then_some(rate)
}

fn median(rates: impl Iterator<Item = f64>) -> Option<f64> {
    let mut rates = Vec::from_iter(rates);
    rates.sort_by(f64::total_cmp);
    rates.get(rates.len() / 2).copied()
}

/// How one connection's delays from one tap to another change.
#[derive(Clone, Copy)]
struct Trend {
    rate: f64,
    is_even: bool,
}

impl Trend {
    fn of(series: &[(CaptureTime, SignedMicros)]) -> Option<Trend> {
        let (first, last) = (series.iter().min()?.0, series.iter().max()?.0);
        let mut least = [None; PARTS];
        for &(time, delay) in series {
            let part = (time - first).as_micros() / ((last - first).as_micros() / PARTS as u64 + 1);
            let known = least[part as usize].get_or_insert((delay, time));
            *known = (delay, time).min(*known);
        }
        let point = |(delay, time): (SignedMicros, CaptureTime)| {
            [(time - first).as_micros() as f64, delay.as_micros() as f64]
        };
        let points = Vec::from_iter(least.into_iter().flatten().map(point));
        let ([start, from], [end, to]) = (*points.first()?, *points.last()?);
        let (rise, rate) = ((to - from).abs(), (to - from) / (end - start));
        let is_on_line =
            |&[time, delay]: &[f64; 2]| (delay - from - rate * (time - start)).abs() <= TOLERANCE * rise;
        let is_even = points.len() == PARTS && rise >= LEAST_RISE_US && points.iter().all(is_on_line);
        (end - start >= LEAST_SPAN.as_micros() as f64).then_some(Trend { rate, is_even })
    }
}
