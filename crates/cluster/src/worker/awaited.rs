//! The first slices that the workers have yet to analyse, for each precedence.

use crosstap_protocol::tier::{Precedence, Tiers};
use crosstap_protocol::turn::Place;
use crosstap_timing::{CaptureTime, Micros};

#[derive(Clone, Copy, Debug, Default)]
pub struct Awaited {
    tiers: Tiers,
    by_precedence: [Option<Place>; 2],
    /// Late slices lie before those, and have memory of their own. This says that they have filled it.
    pub has_enough_late: bool,
}

impl Awaited {
    pub fn new(tiers: Tiers) -> Awaited {
        Awaited { tiers, by_precedence: [None; 2], has_enough_late: false }
    }

    /// Takes in how far one shard has come.
    pub fn add(&mut self, place: Place) {
        let first = &mut self.by_precedence[self.tiers.precedence(place.1) as usize];
        *first = Some(first.map_or(place, |first| first.min(place)));
    }

    pub fn tiers(&self) -> Tiers {
        self.tiers
    }

    /// `None` if the node has no shard of that precedence.
    pub fn of_precedence(&self, precedence: Precedence) -> Option<Place> {
        self.by_precedence[precedence as usize]
    }

    /// The position of the slowest shard. Deferred shards count only while they keep within a `step` of the others.
    pub fn analysed(&self, step: Micros) -> Option<CaptureTime> {
        let positions = self.by_precedence.iter().flatten().map(|&(position, _)| position);
        positions.reduce(|first, second| if second + step < first { first } else { first.min(second) })
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::ids::ShardId;
    use crosstap_timing::SECOND;

    use super::*;

    #[test]
    fn a_commit_waits_for_deferred_shards_only_if_they_are_on_the_same_batch() {
        let analysed_s = |deferred_s| {
            let mut awaited = Awaited::new(Tiers { first_deferred: ShardId(1), ..Tiers::default() });
            awaited.add((CaptureTime::from_secs(10), ShardId(0)));
            awaited.add((CaptureTime::from_secs(deferred_s), ShardId(1)));
            awaited.analysed(2 * SECOND).unwrap().since_zero().as_secs()
        };
        assert_eq!([6, 8, 10, 12].map(analysed_s), [10, 8, 10, 10]);
    }
}
