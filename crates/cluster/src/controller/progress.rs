//! Finds the nodes whose shards stand still while most others' go on, whatever the cause.
//!
//! It goes by the committed positions, so it needs no help from the node, and a restart does not start its clock
//! afresh. A tap that most nodes wait for, and overload that they share, hold the typical position back too. A full
//! outbox, a deferred shard and one with no copy left are no node's fault.

use std::collections::{BTreeMap, BTreeSet};

use crate::copies::census::Census;
use crate::state::ClusterState;
use crosstap_packet::TapId;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::Report;
use crosstap_protocol::tier::Tier;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SteadyTime};

/// A node that loads and commits its shards at least this fast is busy, not stalled.
const SLOWEST_BYTES_PER_US: u64 = 50;

#[derive(Default)]
pub struct Standstills {
    trailing: BTreeMap<NodeId, Standstill>,
}

#[derive(Clone, Copy)]
struct Standstill {
    position: CaptureTime,
    /// When most nodes had passed it, and so had the next packets.
    since: SteadyTime,
    /// How far they had come then.
    typical: CaptureTime,
}

impl Standstills {
    /// The nodes whose slowest shard has stood still for `limit`, plus an allowance for their shards' size.
    /// `excuses` are the taps whose silence is not the fault of a node that misses them.
    pub fn review<'a>(
        &mut self,
        cluster: &'a ClusterState,
        report_of: impl Fn(NodeId) -> Option<&'a Report>,
        excuses: &BTreeSet<TapId>,
        limit: Micros,
        now: SteadyTime,
    ) -> Vec<NodeId> {
        let mut lowest = vec![None; cluster.members.len()];
        let tiers = cluster.tiers();
        let is_deferred = |id| tiers.of(id) == Tier::Deferred;
        for (_, shard) in cluster.shards().filter(|&(id, _)| !is_deferred(id)) {
            if let Some(lowest) = shard.owner.map(|owner| &mut lowest[owner.index()]) {
                *lowest = Some(shard.position.min(lowest.unwrap_or(CaptureTime::MAX)));
            }
        }
        let typical = crate::median(lowest.iter().flatten().copied()).unwrap_or(CaptureTime::ZERO);
        let shards_of = |node| cluster.shards().filter(move |(_, shard)| shard.owner == Some(node));
        let standstill = |(node, lowest): (NodeId, Option<CaptureTime>)| {
            let position = lowest.filter(|&time| time < typical)?;
            let earlier = self.trailing.get(&node).filter(|earlier| earlier.position == position);
            let standstill = earlier.copied().unwrap_or(Standstill { position, since: now, typical });
            let are_lost = || {
                let census = Census::new(cluster, &[], &report_of);
                shards_of(node).all(|(id, shard)| {
                    shard.position > position || is_deferred(id) || census.is_beyond_loading(id)
                })
            };
            // A loss starts the clock afresh so early that a shard has time to load once it is abandoned.
            let is_excused = report_of(node)
                .is_some_and(|report| waits_for_others(cluster, report, excuses, position))
                || (now - standstill.since > limit / 4 && are_lost());
            (!is_excused).then_some((node, standstill))
        };
        self.trailing = NodeId::all().zip(lowest).filter_map(standstill).collect();
        let is_stuck = |&(&node, standstill): &(&NodeId, &Standstill)| {
            let bytes = || shards_of(node).map(|(_, shard)| shard.state_bytes()).sum::<u64>();
            typical.saturating_since(standstill.typical) > limit / 2
                && now - standstill.since > limit + bytes() / SLOWEST_BYTES_PER_US * MICROSECOND
        };
        self.trailing.iter().filter(is_stuck).map(|(&node, _)| node).collect()
    }
}

/// A shard that has moved lacks what a silent tap had sent to its last owner, though other shards may have that time.
fn waits_for_others(
    cluster: &ClusterState,
    report: &Report,
    excuses: &BTreeSet<TapId>,
    position: CaptureTime,
) -> bool {
    let silent = report.lags.iter().filter(|lag| lag.silent > Micros::ZERO && excuses.contains(&lag.tap));
    let mut taps = silent.filter_map(|lag| cluster.taps.get(usize::from(lag.tap)));
    report.awaits_sink || taps.any(|tap| !tap.is_over(position) && tap.given_up <= position)
}
