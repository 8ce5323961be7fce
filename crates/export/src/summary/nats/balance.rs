//! Whether a row has both legs of its connections. Fields and their order are part of the file format.

use crosstap_record::Leg;
use serde::{Deserialize, Serialize};

use super::{INBOUND, OUTBOUND};
use crate::summary::{Aggregate, Count, Merge};

/// Legs may differ by one part in so many. They do at the ends of a range, and where a mirror loses packets.
const TOLERATED: i64 = 100;

/// What a row has of NATs' legs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegBalance {
    /// The established inside legs, less the outside ones.
    pub(super) unpaired: Count,
    /// Outbound, then inbound: the bytes that left the NAT, less those that entered it.
    pub(super) surplus_bytes: [Count; 2],
    /// The asymmetric legs among the established ones, by [`Leg`].
    pub(super) asymmetric: [Count; 2],
    /// Established inside legs whose outside legs belong to other rows, so that their path is only half known.
    pub(super) half_known_paths: Count,
}

/// The side of which a row lacks legs.
pub type Unpaired = Leg;

impl Merge for LegBalance {
    #[inline]
    fn merge(&mut self, other: &LegBalance) {
        self.unpaired.merge(&other.unpaired);
        for at in 0..2 {
            self.surplus_bytes[at].merge(&other.surplus_bytes[at]);
            self.asymmetric[at].merge(&other.asymmetric[at]);
        }
        self.half_known_paths.merge(&other.half_known_paths);
    }
}

impl LegBalance {
    /// The side that lacks legs, among so many established `connections` with so many `bytes`.
    pub(super) fn lacking(&self, connections: u64, bytes: u64) -> Option<Unpaired> {
        let is_much =
            |part: i64, whole: u64| part.saturating_mul(TOLERATED) > whole.try_into().unwrap_or(i64::MAX);
        // One connection may have begun on both sides of a minute's end.
        let lacks = |connections_over: i64, way: usize| {
            is_much(connections_over.saturating_sub(1), connections)
                || is_much(self.surplus_bytes[way].0, bytes)
        };
        if lacks(self.unpaired.0.saturating_neg(), OUTBOUND) {
            Some(Leg::Inside)
        } else {
            lacks(self.unpaired.0, INBOUND).then_some(Leg::Outside)
        }
    }
}

impl Aggregate {
    /// The side of a NAT whose legs the row lacks. The figures that come from that side are then wrong.
    pub fn unpaired(&self) -> Option<Unpaired> {
        let legs = self.legs.as_ref()?;
        let bytes = [&self.traffic, &self.left_out_traffic].map(|sums| sums.sum("bytes").unwrap_or(0));
        legs.lacking(self.established.all(), bytes[0].saturating_add(bytes[1]))
    }

    /// Whether the row has inside legs whose paths beyond the NAT are unknown.
    pub fn has_half_known_paths(&self) -> bool {
        self.legs.as_ref().is_some_and(|legs| legs.half_known_paths.0 > 0)
    }

    /// The most connections that count as asymmetric twice, once for each leg.
    pub fn twice_asymmetric(&self) -> u64 {
        self.legs.as_ref().map_or(0, |legs| legs.asymmetric[0].min(legs.asymmetric[1]).get())
    }

    #[inline]
    pub(crate) fn add_legs(&mut self, balance: &LegBalance) {
        self.legs.get_or_insert_default().merge(balance);
    }
}
