//! The taps' clock offsets in a summary.
//!
//! A clock that was found to be wrong has its offset there. The others are placed by the least delays of asymmetric connections.

use std::collections::{BTreeSet, HashMap};

use crosstap_clocks::{Bounds, Clock, Offset};
use crosstap_export::summary::{NameId, Scope, Summary};
use crosstap_timing::SignedMicros;

/// Each tap with bounds both ways has one. If a clock was wrong, all have.
pub fn offsets(summary: &Summary) -> HashMap<NameId, Offset> {
    let (tables, wrong) = (&summary.tables, &summary.clock_corrections);
    let taps = tables.aggregates(Scope::Tap).rows().iter().map(|&((tap, _), _)| tap);
    let taps = Vec::from_iter(BTreeSet::from_iter(taps.chain(wrong.keys().copied())));
    let mut bounds = Bounds::none(taps.len());
    for ((from, to), link) in tables.links.rows() {
        if let (Ok(from), Ok(to), Some(delay_us)) =
            (taps.binary_search(from), taps.binary_search(to), link.least_delay_us)
        {
            bounds.add(from, to, SignedMicros::from_micros(delay_us.into()));
        }
    }
    let clocks = taps.iter().map(|tap| Clock { doubt: wrong.contains_key(tap).into(), ..Clock::default() });
    let found = bounds.offsets(&bounds.solve(&Vec::from_iter(clocks)));
    let offset = |(&tap, found): (&NameId, Option<Offset>)| {
        let known = wrong.get(&tap).map(|&ahead| Offset { ahead, error: found.and_then(|own| own.error) });
        let sound = (!wrong.is_empty()).then_some(Offset { ahead: SignedMicros::ZERO, error: None });
        Some((tap, known.or(found).or(sound)?))
    };
    taps.iter().zip(found).filter_map(offset).collect()
}
