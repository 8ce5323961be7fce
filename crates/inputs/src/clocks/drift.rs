//! Finds the taps whose clocks run at another rate than their neighbours'.
//!
//! If a clock gains, the delays to its tap grow evenly, and those from it shrink just as fast. A path or a queue changes
//! only one of the two, and not evenly.

use std::collections::BTreeMap;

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

/// Each tap's drift from its entry in `starts` on, against the median of the clocks that it is tied to.
pub fn find(wholes: &[Sample], starts: &[CaptureTime]) -> Vec<Drift> {
    let mut delays = BTreeMap::<_, BTreeMap<u32, Vec<_>>>::new();
    for_each_match(wholes, |(from, first), (to, second)| {
        let series = delays.entry((from, to)).or_default().entry(first.hash as u32).or_default();
        series.push((first.time, second.time.signed_since(first.time)));
    });
    let trends = delays
        .into_iter()
        .map(|(way, all)| (way, Vec::from_iter(all.values().filter_map(|series| Trend::of(series)))));
    let trends = BTreeMap::from_iter(trends);
    let gain = |from, to| common_rate(trends.get(&(from, to))?, trends.get(&(to, from))?);
    let mut rates = vec![None; wholes.len()];
    while let Some(root) = rates.iter().position(Option::is_none) {
        let (mut tied, mut next) = (vec![(root, 0.0)], 0);
        rates[root] = Some(0.0);
        while let Some(&(from, rate)) = tied.get(next) {
            for (&(_, to), _) in trends.range((from, 0)..(from + 1, 0)) {
                if let Some(gain) = gain(from, to).filter(|_| rates[to].is_none()) {
                    rates[to] = Some(rate + gain);
                    tied.push((to, rate + gain));
                }
            }
            next += 1;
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
