//! Finds the moments in which a clock was wrong, but came back too soon to be corrected.
//!
//! All copies between two taps then precede their originals. Neither scatter nor a forger does that for long.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use crosstap_timing::{CaptureTime, ClockMove, Micros};

use crate::evidence::{Precedence, Proof};

/// So many connections must have early copies, with none between them that is not.
const LEAST_CONNECTIONS: usize = 4;
/// If more than one in so many are early, the stamps scatter, or a proxy stands between the taps.
const SELDOM: usize = 8;

/// A time in which the clocks of two taps were apart.
pub(crate) struct Excursion {
    pub taps: [usize; 2],
    span: Range<CaptureTime>,
}

/// The precedences are on the corrected clocks, and those of two taps are in order. It takes `least` early ones in a row.
pub(crate) fn find(precedences: impl Iterator<Item = Precedence>, least: usize) -> Vec<Excursion> {
    let mut ways = BTreeMap::<_, Vec<_>>::new();
    for own in precedences.filter(|own| own.proof != Proof::Answer) {
        let is_early = own.delay <= -ClockMove::HARMLESS.signed();
        ways.entry([own.from, own.to].map(usize::from)).or_default().push((is_early, own));
    }
    ways.retain(|_, all| all.iter().filter(|own| own.0).count() * SELDOM <= all.len());
    let mut found = Vec::new();
    for (taps, all) in ways {
        for early in all.chunk_by(|a, b| a.0 == b.0).filter(|alike| alike[0].0 && alike.len() >= least) {
            if HashSet::<_>::from_iter(early.iter().map(|own| own.1.witness)).len() >= LEAST_CONNECTIONS {
                // It has taken a while to get that far, and to come back.
                let (start, end) = (early[0].1.time, early[early.len() - 1].1.time);
                let span = start.saturating_sub((end - start) / 2)..end.saturating_add((end - start) / 2);
                found.push(Excursion { taps, span });
            }
        }
    }
    found
}

/// Gives each to the tap that has left more others at that time, and makes it longer by a `margin` at both ends.
pub(crate) fn as_moves(all: &[Excursion], margin: Micros) -> impl Iterator<Item = (usize, ClockMove)> {
    all.iter().map(move |Excursion { taps: [a, b], span }| {
        let at_once =
            || all.iter().filter(|other| other.span.start <= span.end && span.start <= other.span.end);
        let ways_of = |tap: &usize| at_once().filter(|other| other.taps.contains(tap)).count();
        let span = span.start.saturating_sub(margin)..span.end.saturating_add(margin);
        (std::cmp::max_by_key(*a, *b, ways_of), ClockMove { span, grace: Micros::ZERO })
    })
}
