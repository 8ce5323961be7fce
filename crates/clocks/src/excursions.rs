//! Finds the moments in which a file's clock was wrong, but came back too soon to be corrected.
//!
//! All copies between two taps then precede their originals. Neither scatter nor a forger does that for long.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use crosstap_timing::{CaptureTime, ClockMove, SignedMicros};

use crate::evidence::{Precedence, Proof};

/// So many copies in a row must be early, of so many connections.
const LEAST_COPIES: usize = 16;
const LEAST_CONNECTIONS: usize = 4;
/// If more than one in so many are early, the stamps scatter, or a proxy stands between the taps.
const SELDOM: usize = 8;

/// When the clocks of which two taps were apart. The precedences are in order, and `corrections` fit most of them.
pub(crate) fn find(
    precedences: &[Precedence],
    corrections: &[SignedMicros],
) -> Vec<((usize, usize), Range<CaptureTime>)> {
    let mut ways = BTreeMap::<_, Vec<_>>::new();
    for own in precedences.iter().filter(|own| own.proof != Proof::Answer) {
        let (from, to) = (usize::from(own.from), usize::from(own.to));
        let is_early = own.delay - corrections[to] + corrections[from] <= -ClockMove::HARMLESS.signed();
        ways.entry((from, to)).or_default().push((is_early, own));
    }
    ways.retain(|_, all| all.iter().filter(|own| own.0).count() * SELDOM <= all.len());
    let mut found = Vec::new();
    for (way, all) in ways {
        for early in all.chunk_by(|a, b| a.0 == b.0).filter(|alike| alike[0].0 && alike.len() >= LEAST_COPIES)
        {
            if HashSet::<_>::from_iter(early.iter().map(|own| own.1.connection)).len() >= LEAST_CONNECTIONS {
                // It has taken a while to get that far, and to come back.
                let (start, end) = (early[0].1.time, early[early.len() - 1].1.time);
                found.push((
                    way,
                    start.saturating_sub((end - start) / 2)..end.saturating_add((end - start) / 2),
                ));
            }
        }
    }
    found
}
