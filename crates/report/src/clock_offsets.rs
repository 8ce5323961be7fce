//! The taps' clock offsets in a summary.
//!
//! A clock that was found to be wrong has its last correction there. The others are placed by the least delays of asymmetric
//! connections. A corrected tap's delays bound nothing, since they may be from before that correction.

use std::collections::{BTreeSet, HashMap};

use crosstap_clocks::{Bounds, Clock, Offset};
use crosstap_export::summary::{NameId, Scope, Summary};
use crosstap_timing::SignedMicros;

/// Each tap with bounds both ways has one. If a clock was wrong, all have.
pub fn offsets(summary: &Summary) -> HashMap<NameId, Offset> {
    let (tables, known) = (&summary.tables, &summary.clock_corrections);
    let wrong = HashMap::<_, _>::from_iter(known.iter().filter(|(_, ahead)| !ahead.is_zero()));
    let taps = tables.aggregates(Scope::Tap).rows().iter().map(|&((tap, _), _)| tap);
    let taps = Vec::from_iter(BTreeSet::from_iter(taps.filter(|tap| !wrong.contains_key(tap))));
    let mut bounds = Bounds::none(taps.len());
    for ((from, to), link) in tables.links.rows() {
        if let (Ok(from), Ok(to), Some(delay_us)) =
            (taps.binary_search(from), taps.binary_search(to), link.least_delay_us)
        {
            bounds.add(from, to, SignedMicros::from_micros(delay_us.into()));
        }
    }
    let moves = bounds.solve(&vec![Clock::default(); taps.len()]);
    // Delays that contradict the leader are from a time when some clock was wrong.
    let is_outdated = taps.iter().zip(&moves).any(|(tap, by)| known.contains_key(tap) && !by.is_zero());
    let found = if is_outdated { vec![None; taps.len()] } else { bounds.offsets(&moves) };
    let unbounded = |ahead| Offset { ahead, error: None };
    let sound = (is_outdated || !wrong.is_empty()).then_some(unbounded(SignedMicros::ZERO));
    let others = taps.iter().zip(found).filter_map(|(&tap, found)| Some((tap, found.or(sound)?)));
    others.chain(wrong.into_iter().map(|(&tap, &ahead)| (tap, unbounded(ahead)))).collect()
}
