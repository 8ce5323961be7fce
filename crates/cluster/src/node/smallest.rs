//! Keeps shards to sizes that the node with the least memory can take, since it receives them whole.

use crosstap_protocol::messages::Report;
use crosstap_protocol::status::Membership;
use crosstap_timing::{Micros, SteadyTime};

use super::Node;
use crate::budget::Smallest;
use crate::settings::Tuning;
use crate::state::Member;

/// How long a node remembers the leader's figure for the smallest node. It outlasts an election, after which shards move.
const MEMORY: Micros = Micros::from_secs(30);

#[derive(Default)]
pub(super) struct SmallestNode {
    /// Its usable memory, and when the leader last named that.
    named: Option<(u64, SteadyTime)>,
    /// Its even share of the shards at that time. Its leaving must not take room from the shards that stay.
    shards: Option<usize>,
}

/// The usable memory of the smallest active node. `None` if that is within an eighth of the largest node's.
pub(super) fn least_usable_bytes<'a>(heard: impl Iterator<Item = (&'a Member, &'a Report)>) -> Option<u64> {
    let (mut least_bytes, mut most_bytes) = (u64::MAX, 0);
    for (member, report) in heard {
        most_bytes = most_bytes.max(report.usable_bytes);
        if member.membership == Membership::Active {
            least_bytes = least_bytes.min(report.usable_bytes);
        }
    }
    (least_bytes < most_bytes - most_bytes / 8).then_some(least_bytes)
}

impl SmallestNode {
    pub fn handle_report(&mut self, report: &Report, now: SteadyTime) {
        if let Some(bytes) = report.least_usable_bytes {
            (self.named, self.shards) = (Some((bytes, now)), None);
        }
    }

    fn tuning(&self, own: Tuning, now: SteadyTime) -> Option<Tuning> {
        let (usable_bytes, _) =
            self.named.filter(|&(bytes, at)| bytes < own.usable_bytes && now < at + MEMORY)?;
        Some(Tuning { usable_bytes, ..own })
    }
}

impl Node {
    pub(super) fn fit_smallest_node(&mut self) {
        let smallest = self.smallest.tuning(self.tuning, self.cx.now);
        let cluster = &self.cx.cluster;
        let even_share = || cluster.shards.len().div_ceil(cluster.nodes().count());
        let shards = *self.smallest.shards.get_or_insert_with(even_share);
        self.shards.smallest = smallest.map(|tuning| Smallest { tuning, shards });
    }
}
