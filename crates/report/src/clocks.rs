//! Estimates taps' clock offsets from traffic.
//!
//! An answer cannot precede its question. So the least delay seen from tap A to tap B bounds how far B's
//! clock is ahead of A's, and the least delay from B to A bounds how far it is behind. As in NTP, the
//! middle of those bounds is the estimate.

use std::collections::HashMap;

use crosstap_export::summary::{NameId, Scope, Summary};
use crosstap_timing::SignedMicros;

pub struct ClockOffset {
    /// How far the tap's clock is ahead of its peers': the median over them.
    pub ahead: SignedMicros,
    /// The median, over its peers, of how far the bounds lie from their middle.
    pub error: Option<SignedMicros>,
}

/// Estimates the offsets of the captures' own clocks, before any correction. Only taps that share asymmetric
/// connections with another get one, unless a clock was corrected: then all do.
pub fn offsets(summary: &Summary) -> HashMap<NameId, ClockOffset> {
    let (links, corrections) = (&summary.tables.links, &summary.clock_corrections);
    let correction = |tap: NameId| corrections.get(&tap).copied().unwrap_or_default();
    let corrected = |tap, peer| correction(tap).saturating_sub(correction(peer));
    let widen = |delay_us: i32| SignedMicros::from_micros(delay_us.into());
    let mut estimates = HashMap::<NameId, (Vec<SignedMicros>, Vec<SignedMicros>)>::new();
    for &((peer, tap), ref link) in links.rows() {
        let back_us = links.get((tap, peer)).and_then(|back| back.least_delay_us);
        if let Some((forth, back_delay)) = link.least_delay_us.map(widen).zip(back_us.map(widen)) {
            let (middles, errors) = estimates.entry(tap).or_default();
            middles.push(corrected(tap, peer).saturating_add((forth - back_delay) / 2));
            // The bounds cross if a clock moved within the range.
            errors.push((forth + back_delay).unsigned_abs().signed() / 2);
        }
    }
    let offset = |(middles, errors)| ClockOffset { ahead: median(middles), error: Some(median(errors)) };
    let mut offsets: HashMap<_, _> =
        estimates.into_iter().map(|(tap, estimates)| (tap, offset(estimates))).collect();
    let taps = || summary.tables.aggregates(Scope::Tap).rows().iter().map(|&((tap, _), _)| tap);
    for tap in taps().filter(|_| !corrections.is_empty()) {
        let ahead: Vec<_> = taps().filter(|&peer| peer != tap).map(|peer| corrected(tap, peer)).collect();
        if !ahead.is_empty() {
            offsets.entry(tap).or_insert(ClockOffset { ahead: median(ahead), error: None });
        }
    }
    offsets
}

fn median(mut values: Vec<SignedMicros>) -> SignedMicros {
    values.sort_unstable();
    let [low, high] = [(values.len() - 1) / 2, values.len() / 2].map(|at| values[at].as_micros());
    SignedMicros::from_micros(low.midpoint(high))
}
