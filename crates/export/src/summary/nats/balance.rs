//! Whether a row has both legs of its connections. Fields and their order are part of the file format.

use crosstap_record::Leg;
use serde::{Deserialize, Serialize};

use super::{INBOUND, MIRROR_FACTOR, OUTBOUND};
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
    /// The established inside legs that lack a direction, which their outside legs may have.
    pub(super) one_way_inside: Count,
    /// By leg, and then outbound and inbound: the packets of the legs that lack that direction.
    pub(super) blind_packets: [[Count; 2]; 2],
    /// By leg: all packets that enter the NAT.
    pub(super) entering_packets: [Count; 2],
    /// Bytes that arrived, and that a leg's taps did not show.
    pub(super) gap_bytes: Count,
    /// Repeats of which a leg cannot tell whether they were lost after its taps.
    pub(super) unplaced: Count,
    /// The established outside legs that are left out, less the inside ones. Only a row stores it, since version 7.
    #[serde(skip)]
    pub(crate) left_out: Count,
}

/// The side of which a row lacks legs.
pub type Unpaired = Leg;

impl Merge for LegBalance {
    #[inline]
    fn merge(&mut self, other: &LegBalance) {
        self.unpaired.merge(&other.unpaired);
        for at in 0..2 {
            self.surplus_bytes[at].merge(&other.surplus_bytes[at]);
            self.entering_packets[at].merge(&other.entering_packets[at]);
            self.asymmetric[at].merge(&other.asymmetric[at]);
        }
        self.half_known_paths.merge(&other.half_known_paths);
        self.one_way_inside.merge(&other.one_way_inside);
        let blind = self.blind_packets.as_flattened_mut().iter_mut().zip(other.blind_packets.as_flattened());
        blind.for_each(|(own, other)| own.merge(other));
        self.gap_bytes.merge(&other.gap_bytes);
        self.unplaced.merge(&other.unplaced);
        self.left_out.merge(&other.left_out);
    }
}

impl LegBalance {
    /// The side that lacks legs, among so many established `connections` with so many `bytes`.
    pub(super) fn lacking(&self, connections: u64, bytes: u64) -> Option<Unpaired> {
        // One connection may have begun on both sides of a minute's end.
        let lacks = |connections_over: i64, way: usize| {
            exceeds(connections_over.saturating_sub(1), connections)
                || exceeds(self.surplus_bytes[way].0, bytes)
        };
        if lacks(self.unpaired.0.saturating_neg(), OUTBOUND) {
            Some(Leg::Inside)
        } else {
            lacks(self.unpaired.0, INBOUND).then_some(Leg::Outside)
        }
    }
}

fn exceeds(part: i64, whole: u64) -> bool {
    part.saturating_mul(TOLERATED) > whole.try_into().unwrap_or(i64::MAX)
}

impl Aggregate {
    /// The side of a NAT whose legs the row lacks. The figures that come from that side are then wrong.
    pub fn unpaired(&self) -> Option<Unpaired> {
        let legs = self.legs.as_ref()?;
        // A direction's traffic is lacking if only the side that it enters by is blind to it.
        let is_blind = |way: usize| {
            let [entering, leaving] = [way, 1 - way].map(|leg| legs.blind_packets[leg][way].0);
            exceeds(entering.saturating_sub(leaving), self.all("packets"))
        };
        let blind =
            [(OUTBOUND, Leg::Inside), (INBOUND, Leg::Outside)].into_iter().find(|&(way, _)| is_blind(way));
        legs.lacking(self.established.all(), self.all("bytes")).or(blind.map(|(_, side)| side))
    }

    /// About how much loss may be wrongly between the taps or after them. That is a difference of two legs' sums, so it needs
    /// both to be whole, and to have both directions.
    pub fn misplaced_loss(&self) -> u64 {
        let Some(legs) = &self.legs else { return 0 };
        let [used, left_out] = [&self.traffic, &self.left_out_traffic].map(|sums| {
            ["lost_between_taps", "lost_after_tap"]
                .map(|column| sums.signed_sum(column).map_or(0, |sum| sum.0.unsigned_abs()))
        });
        let share = |part: Count, whole: u64| part.get() as f64 / whole.max(1) as f64;
        let blind = |leg: usize| share(legs.blind_packets[leg][1 - leg], legs.entering_packets[leg].get());
        let unseen = blind(0).max(blind(1)) + MIRROR_FACTOR * share(legs.gap_bytes, self.all("bytes"));
        let hidden = (used[0].saturating_add(used[1]) as f64 * unseen).round() as u64;
        hidden.saturating_add(legs.unplaced.get()).saturating_add(left_out[0].max(left_out[1]))
    }

    /// Whether the row has legs whose paths beyond the NAT are unknown.
    pub fn has_half_known_paths(&self) -> bool {
        self.legs.as_ref().is_some_and(|legs| {
            let most = legs.one_way_inside.0.max(legs.left_out.0.saturating_abs());
            legs.half_known_paths.0 > 0 || exceeds(most, self.established.all())
        })
    }

    /// A sum of traffic, used or not.
    fn all(&self, column: &str) -> u64 {
        let [used, left_out] =
            [&self.traffic, &self.left_out_traffic].map(|sums| sums.sum(column).unwrap_or(0));
        used.saturating_add(left_out)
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
