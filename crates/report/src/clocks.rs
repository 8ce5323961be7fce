//! Estimates taps' clock offsets from traffic.
//!
//! An answer cannot precede its question. So the least delay seen from tap A to tap B bounds how far B's
//! clock is ahead of A's, and the least delay from B to A bounds how far it is behind. As in NTP, the
//! middle of those bounds is the estimate.

use std::collections::HashMap;

use crosstap_export::summary::{Link, NameId, Table};

pub struct Offset {
    /// How far the tap's clock is ahead of its peers': the median over them.
    pub ahead_us: i64,
    /// The median, over its peers, of how far the bounds lie from their middle.
    pub error_us: i64,
}

/// Only taps that share asymmetric connections with another have an offset.
pub fn offsets(links: &Table<Link>) -> HashMap<NameId, Offset> {
    let mut estimates = HashMap::<NameId, (Vec<i64>, Vec<i64>)>::new();
    for &((peer, tap), ref link) in links.rows() {
        let back_us = links.get((tap, peer)).and_then(|back| back.least_delay_us);
        if let Some((forth_us, back_us)) = link.least_delay_us.map(i64::from).zip(back_us.map(i64::from)) {
            let (middles, errors) = estimates.entry(tap).or_default();
            middles.push((forth_us - back_us) / 2);
            // The bounds cross if a clock moved within the range.
            errors.push((forth_us + back_us).abs() / 2);
        }
    }
    let offset = |(middles, errors)| Offset { ahead_us: median(middles), error_us: median(errors) };
    estimates.into_iter().map(|(tap, estimates)| (tap, offset(estimates))).collect()
}

fn median(mut values: Vec<i64>) -> i64 {
    values.sort_unstable();
    (values[(values.len() - 1) / 2] + values[values.len() / 2]) / 2
}
