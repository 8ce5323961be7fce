//! Loss between taps in series.

use std::cmp::Reverse;

use crosstap_packet::TapId;
use smallvec::SmallVec;

use super::{Vantage, Vantages};
use crate::sequence::{SequenceCounters, Stream};
use crate::stored::{Stored, stored_struct};

/// Segments that one tap saw and a tap downstream of it did not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LossBetweenTaps {
    pub lost: u32,
    /// The neighbouring taps with the most loss between them, upstream first.
    pub taps: (TapId, TapId),
    lost_at_taps: u32,
}

stored_struct!(LossBetweenTaps { lost, taps, lost_at_taps });

/// A vantage that lacks more than one byte in this many is taken to see only a share of the packets, as
/// behind a load balancer. A lossy mirror port lacks fewer.
const PARTIAL_SHARE: u64 = 5;
/// Fewer bytes than this may be missing by chance.
const PARTIAL_BYTES: u64 = 6_000;

impl Vantages {
    /// Whether the vantages are in series and yet each lacks much of `union`. That happens when packets cross
    /// one set of parallel taps and then another. Copies then cannot be told from retransmissions.
    pub fn all_see_part_of(&self, union: &Stream) -> bool {
        let missing = |stream: &Stream| {
            let open: u64 = stream.holes().map(|hole| u64::from(hole.end - hole.start)).sum();
            stream.capture_loss().bytes.saturating_add(open)
        };
        let sees_part = |vantage: &Vantage| {
            let lacks = missing(&vantage.stream).saturating_sub(missing(union));
            let span = u64::from(union.next - union.start).max(self.copied_bytes);
            lacks > PARTIAL_BYTES.max(span / PARTIAL_SHARE)
        };
        self.in_series() && self.active().count() > 2 && self.active().all(sees_part)
    }

    /// How many of the direction's `unclassified` segments are explained by the `lost` ones: a tap upstream
    /// of the loss saw both transmissions, and so knew them for retransmissions.
    pub fn classified_upstream(&self, unclassified: u32, lost: u32) -> u32 {
        let everywhere =
            self.active().map(|vantage| vantage.stream.counters().unclassified).min().unwrap_or(0);
        unclassified.saturating_sub(everywhere).min(lost)
    }

    /// `None` unless the direction has crossed two taps in series.
    pub fn loss_between(&self) -> Option<LossBetweenTaps> {
        let mut total = self.extras.as_ref().and_then(|extras| extras.settled);
        if !self.in_series() {
            return total;
        }
        // A higher TTL is upstream. Across a switch the TTLs are equal, and the tap with more repeats is
        // upstream.
        let mut chain: SmallVec<[&Vantage; 4]> = self.active().collect();
        let ttls_known = chain.iter().all(|vantage| vantage.ttl != 0);
        chain.sort_by_key(|vantage| {
            Reverse((vantage.ttl * u8::from(ttls_known), vantage.stream.counters().repeats))
        });
        for (up, down) in chain.iter().zip(chain.iter().skip(1)).filter(|(up, down)| up.tap != down.tap) {
            let (lost, taps) = (lost_from(up, down), (up.tap, down.tap));
            let total = total.get_or_insert(LossBetweenTaps { taps, ..LossBetweenTaps::default() });
            total.lost = total.lost.saturating_add(lost);
            if total.taps == taps {
                total.lost_at_taps = total.lost_at_taps.saturating_add(lost);
            } else if lost > total.lost_at_taps {
                (total.taps, total.lost_at_taps) = (taps, lost);
            }
        }
        total
    }
}

/// If a segment is lost between two taps and retransmitted, the upstream tap sees its bytes twice and the
/// downstream tap once. So the loss is the difference between their counts of repeats.
fn lost_from(up: &Vantage, down: &Vantage) -> u32 {
    let (above, below) = (up.stream.counters(), down.stream.counters());
    let unrepeated = above.repeats.saturating_sub(below.repeats);
    if up.stream.next == down.stream.next {
        return unrepeated;
    }
    // The downstream tap left the route before the end, so only the holes that it saw filled are evidence.
    let fills = |counters: SequenceCounters| {
        counters.retransmissions_into_holes().saturating_add(counters.unclassified)
    };
    unrepeated.min(fills(below).saturating_sub(fills(above)))
}
