//! Loss between taps in series.

use std::cmp::Reverse;

use crosstap_packet::TapId;
use smallvec::SmallVec;

use super::{Lane, Lanes};
use crate::codec::{Wire, wire_struct};
use crate::stream::Stream;
use crate::tally::Tally;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Between {
    pub lost: u32,
    /// The neighbouring taps with the most loss between them, upstream first.
    pub taps: (TapId, TapId),
    lost_at_taps: u32,
}

wire_struct!(Between { lost, taps, lost_at_taps });

/// A lane that lacks more than one part in this many has a share of the packets, and not just a lossy mirror.
const PARTIAL_SHARE: u64 = 5;
/// Fewer bytes than this may be missing by chance.
const PARTIAL_BYTES: u64 = 6_000;

impl Lanes {
    /// Whether the lanes are in series and yet each lacks much of `union`: sprayed taps behind sprayed taps.
    pub fn all_see_part_of(&self, union: &Stream) -> bool {
        let missing = |stream: &Stream| {
            let open: u64 = stream.holes().map(|hole| u64::from(hole.end.wrapping_sub(hole.start))).sum();
            stream.gaps().bytes.saturating_add(open)
        };
        let sees_part = |lane: &Lane| {
            let lacks = missing(&lane.stream).saturating_sub(missing(union));
            let span = u64::from(union.next.wrapping_sub(union.start)).max(self.copied_bytes);
            lacks > PARTIAL_BYTES.max(span / PARTIAL_SHARE)
        };
        self.in_series() && self.active().count() > 2 && self.active().all(sees_part)
    }

    /// How many of the direction's `unclassified` segments another tap saw being resent, `lost` between the two.
    pub fn classified_upstream(&self, unclassified: u32, lost: u32) -> u32 {
        let everywhere = self.active().map(|lane| lane.stream.tally().unclassified).min().unwrap_or(0);
        unclassified.saturating_sub(everywhere).min(lost)
    }

    /// `None` unless the direction has crossed two taps in series.
    pub fn between(&self) -> Option<Between> {
        let mut total = self.rare.as_ref().and_then(|rare| rare.settled);
        if !self.in_series() {
            return total;
        }
        // A higher TTL is upstream. Across a switch TTLs are equal, and the tap that saw more is.
        let mut chain: SmallVec<[&Lane; 4]> = self.active().collect();
        let ttls_known = chain.iter().all(|lane| lane.ttl != 0);
        chain.sort_by_key(|lane| Reverse((lane.ttl * u8::from(ttls_known), lane.stream.tally().repeats)));
        for (up, down) in chain.iter().zip(chain.iter().skip(1)).filter(|(up, down)| up.tap != down.tap) {
            let (lost, taps) = (lost_from(up, down), (up.tap, down.tap));
            let total = total.get_or_insert(Between { taps, ..Between::default() });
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

/// A segment that is lost between two taps and resent is a repeat upstream and no repeat downstream.
fn lost_from(up: &Lane, down: &Lane) -> u32 {
    let (above, below) = (up.stream.tally(), down.stream.tally());
    let unrepeated = above.repeats.saturating_sub(below.repeats);
    if up.stream.next == down.stream.next {
        return unrepeated;
    }
    // The downstream tap left the route before the end, so only the holes that it saw filled are evidence.
    let fills = |tally: Tally| tally.refills().saturating_add(tally.unclassified);
    unrepeated.min(fills(below).saturating_sub(fills(above)))
}
