//! Follows the delays between the taps to the captures' ends, and notes when their clocks moved.

use crosstap_clocks::Precedence;
use crosstap_clocks::moves::{Delay, Delays, moves};
use crosstap_clocks::sieve::has_any_series;
use crosstap_timing::CaptureTime;
use foldhash::HashSet;
use rayon::prelude::*;

use super::limits::{MIN_SIGHTINGS, SIGHTINGS};
use super::steps::ClockSteps;
use crate::sample::Sample;
use crate::tap::CapturedTap;

/// A download's client may send only at its start and its end, and a thinned sample seldom has both. So the taps are
/// sampled again, for only the other direction of the series that move.
pub fn follow(taps: &[CapturedTap], wholes: &[Sample], precedences: &[Precedence]) -> Delays {
    let mut delays = Delays::of(wholes, precedences);
    let moving = delays.0.values().flatten().filter(|(_, all)| moves(all)).map(|(&name, _)| name);
    let (moving, max_sightings) = (HashSet::from_iter(moving), (SIGHTINGS / taps.len()).max(MIN_SIGHTINGS));
    if !moving.is_empty() {
        let sample = |(tap, whole): (_, &Sample)| {
            let flows = &whole.traffic.flows;
            match flows.is_full() || flows.names().any(|name| has_any_series(name, &moving)) {
                true => Sample::opposite_of(&moving, tap, max_sightings),
                false => Sample::default(),
            }
        };
        let samples: Vec<_> = taps.par_iter().zip(wholes).map(sample).collect();
        for (way, series) in Delays::of(&samples, &[]).0 {
            delays.0.entry(way).or_default().extend(series);
        }
    }
    delays
}

/// Notes the times at which the corrected clocks still move against each other.
pub fn note(taps: &mut [CapturedTap], delays: &Delays) {
    let find = |undo_steps: &dyn Fn(usize, CaptureTime) -> CaptureTime| {
        let correct = |tap: usize, stamp| taps[tap].followed(undo_steps(tap, stamp));
        let mut delays = delays.clone();
        for (&(from, to), all) in &mut delays.0 {
            for Delay { time, delay, .. } in all.values_mut().flatten() {
                let second = correct(to, time.saturating_add_signed(*delay));
                *time = correct(from, *time);
                *delay = second.signed_since(*time);
            }
        }
        delays.find_moves()
    };
    // Listing the steps reads the files once more.
    if find(&|_, stamp| stamp).is_empty() {
        return;
    }
    let steps: Vec<_> = taps.par_iter().map(ClockSteps::of).collect();
    for (tap, moves) in find(&|tap, stamp| steps[tap].undo(stamp)) {
        tracing::warn!(
            "the clock of tap {} drifts or steps; round trips across taps are null where it moved under them",
            taps[tap].name
        );
        taps[tap].clock_moves.extend(moves);
        taps[tap].clock_moves.sort_by_key(|own| own.span.start);
    }
}
