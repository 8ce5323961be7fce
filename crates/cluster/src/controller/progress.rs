//! Finds the nodes whose shards fall behind most others', whatever the cause.
//!
//! It goes by the committed positions, so it needs no help from the node, and a restart does not start its clock
//! afresh. A tap that most nodes wait for, and overload that they share, hold the typical position back too. A full
//! outbox, a deferred shard and one with no copy left are no node's fault.

use std::collections::BTreeMap;

use crate::copies::census::Census;
use crate::state::ClusterState;
use crosstap_packet::TapId;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::Report;
use crosstap_protocol::tier::Tier;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND, SteadyTime};

/// A node that loads and commits its shards at least this fast is busy, not stalled.
const SLOWEST_BYTES_PER_US: u64 = 50;

#[derive(Default)]
pub struct Trails {
    trailing: BTreeMap<NodeId, Trail>,
    /// How far most nodes have come. It does not fall when they take over shards that are behind.
    typical: CaptureTime,
}

/// A node whose slowest shard is behind the typical node's.
#[derive(Clone, Copy)]
struct Trail {
    position: CaptureTime,
    /// When most nodes had passed that position, and so had the next packets.
    stood: Mark,
    /// The same for where it began to trail, moved on by as much as it has come since. So what lies between this and the
    /// present is the ground that it has lost.
    paced: Mark,
    /// When it last had a shard to load.
    loading_at: SteadyTime,
}

/// A time, and how far most nodes had come by then.
#[derive(Clone, Copy)]
struct Mark {
    at: SteadyTime,
    typical: CaptureTime,
}

#[derive(Default)]
pub struct Stragglers {
    pub standing: Vec<NodeId>,
    /// Those that have lost as much ground, whether or not they move.
    pub outpaced: Vec<NodeId>,
}

impl Trail {
    fn moved_to(self, position: CaptureTime, present: Mark) -> Trail {
        let (Mark { at, typical }, gain) = (self.paced, position - self.position);
        let paced = Mark { at: present.at.min(at + gain), typical: present.typical.min(typical + gain) };
        Trail { position, paced, stood: if gain > Micros::ZERO { present } else { self.stood }, ..self }
    }
}

impl Trails {
    /// How far most nodes are behind. There is no backlog before the first commit.
    pub fn typical_backlog(&self, captured: CaptureTime) -> Micros {
        if self.typical == CaptureTime::ZERO { Micros::ZERO } else { captured.saturating_since(self.typical) }
    }

    /// The nodes whose slowest shard has lost `limit`, plus an allowance for their shards' size.
    /// `is_excuse` says whether a tap's silence is not the fault of a node that misses it.
    pub fn review<'a>(
        &mut self,
        cluster: &'a ClusterState,
        report_of: impl Fn(NodeId) -> Option<&'a Report>,
        is_excuse: impl Fn(TapId) -> bool,
        limit: Micros,
        now: SteadyTime,
    ) -> Stragglers {
        let mut lowest = vec![None; cluster.members.len()];
        let tiers = cluster.tiers();
        let is_deferred = |id| tiers.of(id) == Tier::Deferred;
        for (_, shard) in cluster.shards().filter(|&(id, _)| !is_deferred(id)) {
            if let Some(lowest) = shard.owner.map(|owner| &mut lowest[owner.index()]) {
                *lowest = Some(shard.position.min(lowest.unwrap_or(CaptureTime::MAX)));
            }
        }
        let median = crate::median(lowest.iter().flatten().copied()).unwrap_or(CaptureTime::ZERO);
        // The cluster's time can be set back.
        self.typical = median.max(self.typical.min(cluster.highest_position()));
        let typical = self.typical;
        let shards_of = |node| cluster.shards().filter(move |(_, shard)| shard.owner == Some(node));
        let present = Mark { at: now, typical };
        let spreads = cluster.nodes().filter_map(|(node, _)| Some(report_of(node)?.tap_spread));
        let least_spread = spreads.min().unwrap_or(Micros::ZERO);
        let trail = |(node, lowest): (NodeId, Option<CaptureTime>)| {
            let position = lowest.filter(|&time| time < typical)?;
            let mut trail = match self.trailing.get(&node).filter(|earlier| earlier.position <= position) {
                Some(earlier) => earlier.moved_to(position, present),
                None => Trail { position, stood: present, paced: present, loading_at: SteadyTime::ZERO },
            };
            if report_of(node).is_some_and(|report| report.loaded_shards < report.shards) {
                trail.loading_at = now;
            }
            // A tap on a narrow link falls behind first at the node that needs most of it, wherever those shards are.
            if report_of(node)
                .is_some_and(|report| report.tap_spread > least_spread + cluster.layout.step.max(SECOND))
            {
                trail.paced = present;
            }
            let are_lost = || {
                let census = Census::new(cluster, &[], &report_of);
                shards_of(node).all(|(id, shard)| {
                    shard.position > position || is_deferred(id) || census.is_beyond_loading(id)
                })
            };
            // A loss starts the clock afresh so early that a shard has time to load once it is abandoned.
            let is_excused = report_of(node)
                .is_some_and(|report| waits_for_others(cluster, report, &is_excuse, position))
                || (now - trail.stood.at > limit / 4 && are_lost());
            (!is_excused).then_some((node, trail))
        };
        self.trailing = NodeId::all().zip(lowest).filter_map(trail).collect();
        let mut stragglers = Stragglers::default();
        for (&node, &Trail { stood, paced, loading_at, .. }) in &self.trailing {
            let bytes = || shards_of(node).map(|(_, shard)| shard.state_bytes()).sum::<u64>();
            let is_far_back = |mark: Mark| {
                typical.saturating_since(mark.typical) > limit / 2
                    && now - mark.at > limit + bytes() / SLOWEST_BYTES_PER_US * MICROSECOND
            };
            // Where all lose ground, one always loses a little more.
            let is_alone = 3 * typical.saturating_since(paced.typical) > 2 * (now - paced.at);
            stragglers.standing.extend(is_far_back(stood).then_some(node));
            let is_outpaced = is_alone && now - loading_at > limit / 2 && is_far_back(paced);
            stragglers.outpaced.extend(is_outpaced.then_some(node));
        }
        stragglers
    }
}

/// A shard that has moved lacks what a silent tap had sent to its last owner, though other shards may have that time.
fn waits_for_others(
    cluster: &ClusterState,
    report: &Report,
    is_excuse: impl Fn(TapId) -> bool,
    position: CaptureTime,
) -> bool {
    let silent = report.lags.iter().filter(|lag| lag.silent > Micros::ZERO && is_excuse(lag.tap));
    let mut taps = silent.filter_map(|lag| cluster.taps.get(usize::from(lag.tap)));
    report.awaits_sink || taps.any(|tap| !tap.is_over(position) && tap.given_up <= position)
}
