//! Finds the taps whose packets are all being refused or dropped.

use std::collections::BTreeMap;

use crosstap_packet::TapId;

use crosstap_protocol::messages::TapCounters;
use crosstap_timing::{Micros, SteadyTime};

/// Longer than a commit or a failover, in which a tap may hear only of the refusals of some shards.
const LASTING: Micros = Micros::from_secs(5);
/// After this long without a refusal, the tap is merely quiet.
const FORGET: Micros = Micros::from_secs(30);

#[derive(Default)]
pub(super) struct Refusals(BTreeMap<TapId, SeenCounters>);

struct SeenCounters {
    counted: u64,
    lost: u64,
    /// When `lost` first and last rose since `counted` changed.
    rose: Option<(SteadyTime, SteadyTime)>,
}

impl Refusals {
    pub fn handle_counters(&mut self, tap: TapId, counters: &TapCounters, now: SteadyTime) {
        let (counted, lost) = (counters.counted, counters.refused.saturating_add(counters.dropped));
        let rose = match self.0.get(&tap) {
            Some(seen) if seen.counted == counted && seen.lost == lost => seen.rose,
            Some(seen) if seen.counted == counted && seen.lost < lost => {
                Some((seen.rose.map_or(now, |(first, _)| first), now))
            }
            _ => None,
        };
        self.0.insert(tap, SeenCounters { counted, lost, rose });
    }

    pub fn are_total(&self, tap: TapId, now: SteadyTime) -> bool {
        let rose = self.0.get(&tap).and_then(|seen| seen.rose);
        rose.is_some_and(|(first, last)| last >= first + LASTING && now < last + FORGET)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the counted and refused packets of each second, and gives the seconds at which all are refused.
    fn flagged(counters: impl Fn(u64) -> (u64, u64)) -> Vec<u64> {
        let mut refusals = Refusals::default();
        let is_flagged = |&second: &u64| {
            let (counted, refused) = counters(second);
            refusals.handle_counters(
                0,
                &TapCounters { counted, refused, ..TapCounters::default() },
                SteadyTime::from_secs(second),
            );
            refusals.are_total(0, SteadyTime::from_secs(second))
        };
        (0..60).filter(is_flagged).collect()
    }

    #[test]
    fn one_burst_of_refusals_or_one_stopped_shard_is_not_all() {
        assert!(flagged(|second| (7, second.min(2))).is_empty());
        assert!(flagged(|second| (second / 2, second)).is_empty());
    }

    #[test]
    fn lasting_refusals_show_until_a_packet_is_counted_or_they_have_ceased() {
        assert_eq!(flagged(|second| (second / 9, second.min(9))), [6, 7, 8]);
        assert_eq!(flagged(|second| (0, second.min(9))), (6..39).collect::<Vec<_>>());
    }
}
