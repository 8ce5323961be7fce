//! Rates how much each node can carry, from how busy its workers and its link are.
//!
//! A node keeps a full share of the shards until it has used up a third of the spare time that a typical node has, or its workers
//! are a fifth busier. Beyond that its share is cut to what keeps it there. So nothing moves at light load or when all nodes are alike, and a
//! slow node is relieved before it falls behind. The ratings are part of the cluster state, which a new leader inherits.

use std::collections::BTreeMap;

use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::{LinkRoom, Report, Usage};
use crosstap_timing::{RAISE_CAPACITY, SteadyTime, USAGE_WINDOW};

use crate::state::{ClusterState, FULL_CAPACITY};

/// A node needs some shards to show that it has recovered.
const LEAST_CAPACITY: u8 = 10;
/// A smaller change is not worth the moves, unless it restores a full share.
const LEAST_CHANGE_ONE_IN: u8 = 10;
/// By how much a node's workers may be busier than a typical node's.
const MOST_EXCESS_ONE_IN: u64 = 5;
/// Workers that are no busier than this catch up in time after any wait.
const HARMLESS_PERCENT: u64 = 35;
/// Where most links are tight, a node's taps also wait for their sites' links and for its window, by chance. So only one that
/// hardly keeps up has a narrower link than the others.
const PACED_PERCENT: u64 = 100;

#[derive(Default)]
pub struct Capacities {
    /// The nodes whose measurements disagree with their rating.
    doubts: BTreeMap<NodeId, RatingDoubt>,
}

struct RatingDoubt {
    since: SteadyTime,
    /// The measurement since then that is nearest to the rating.
    nearest: u8,
    rating: u8,
}

impl Capacities {
    /// The ratings that should change.
    pub fn review(
        &mut self,
        cluster: &ClusterState,
        reports: &[(NodeId, &Report)],
        now: SteadyTime,
    ) -> Vec<(NodeId, u8)> {
        let overloaded = reports.iter().filter(|(_, report)| busy_percent(report) > Some(100));
        let are_most_overloaded = 2 * overloaded.count() > reports.len();
        let lower_after = if cluster.pause.shards > 0 || are_most_overloaded {
            // Overloaded nodes work in fits, and each move adds to their load.
            RAISE_CAPACITY
        } else {
            // One bad window may be a hiccup, so a second one has to agree.
            cluster.layout.step.max(USAGE_WINDOW) + USAGE_WINDOW
        };
        let (mut earlier, mut changes) = (std::mem::take(&mut self.doubts), Vec::new());
        for (node, measured) in measure(cluster, reports) {
            let rating = cluster.member(node).capacity;
            let least_change =
                if measured == FULL_CAPACITY { 1 } else { rating.div_ceil(LEAST_CHANGE_ONE_IN) };
            if measured.abs_diff(rating) < least_change {
                continue;
            }
            let is_lower = measured < rating;
            let doubt = earlier
                .remove(&node)
                .filter(|doubt| doubt.rating == rating && (doubt.nearest < rating) == is_lower);
            let mut doubt = doubt.unwrap_or(RatingDoubt { since: now, nearest: measured, rating });
            doubt.nearest = std::cmp::min_by_key(doubt.nearest, measured, |value| value.abs_diff(rating));
            if now >= doubt.since + if is_lower { lower_after } else { RAISE_CAPACITY } {
                changes.push((node, doubt.nearest));
            }
            self.doubts.insert(node, doubt);
        }
        changes
    }
}

/// That of the owners' links.
pub fn typical_room(reports: &[(NodeId, &Report)]) -> LinkRoom {
    let owners = reports.iter().filter(|(_, report)| report.shards > 0);
    crate::median(owners.map(|(_, report)| report.link)).unwrap_or_default()
}

/// How busy a node's workers or link are, whichever is busier.
pub fn busy_percent(report: &Report) -> Option<u64> {
    report.usage.map(|usage| usage.workers_percent.max(usage.link_percent))
}

#[derive(Clone, Copy)]
enum Resource {
    Workers,
    Link,
}

impl Resource {
    fn percent(self, usage: Usage) -> u64 {
        match self {
            Resource::Workers => usage.workers_percent,
            Resource::Link => usage.link_percent,
        }
    }

    /// How busy a node may be beside a median node that is `typical` percent busy.
    fn allowed_percent(self, typical: u64) -> u64 {
        let allowed = typical + 100u64.saturating_sub(typical) / 3;
        match self {
            // After a stall all workers are fully busy, and the cluster has caught up only when the slowest have.
            Resource::Workers => allowed.min((typical + typical / MOST_EXCESS_ONE_IN).max(HARMLESS_PERCENT)),
            Resource::Link => allowed,
        }
    }
}

/// The capacity that each report shows. A node without shards, or with only recorded traffic, is taken to be sound.
fn measure(cluster: &ClusterState, reports: &[(NodeId, &Report)]) -> Vec<(NodeId, u8)> {
    let owners = reports.iter().filter(|(_, report)| report.usage.is_some());
    let rated: u64 = owners.clone().map(|&(node, _)| u64::from(cluster.member(node).capacity)).sum();
    let all_shards: u64 = owners.clone().map(|(_, report)| report.shards as u64).sum();
    let mut measured: Vec<_> = reports.iter().map(|&(node, _)| (node, FULL_CAPACITY)).collect();
    if !cluster.has_live_tap() {
        return measured;
    }
    for resource in [Resource::Workers, Resource::Link] {
        // How busy a node would be with the shards of one that has full capacity.
        let at_full_share = |report: &Report| {
            let scale = report.shards as u64 * rated;
            (resource.percent(report.usage?) * all_shards * u64::from(FULL_CAPACITY)).checked_div(scale)
        };
        let mut all: Vec<_> = owners.clone().filter_map(|(_, report)| at_full_share(report)).collect();
        all.sort_unstable();
        // The lower median, so that one of two nodes can be slow.
        let Some(&typical) = all.get(all.len().saturating_sub(1) / 2) else { break };
        let is_paced = matches!(resource, Resource::Link) && typical_room(reports) != LinkRoom::Ample;
        let allowed = resource.allowed_percent(typical).max(if is_paced { PACED_PERCENT } else { 0 });
        for ((_, capacity), (_, report)) in measured.iter_mut().zip(reports) {
            if let Some(busy) = at_full_share(report).filter(|&busy| busy > allowed) {
                *capacity =
                    ((u64::from(FULL_CAPACITY) * allowed / busy) as u8).clamp(LEAST_CAPACITY, *capacity);
            }
        }
    }
    measured
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use crosstap_timing::CaptureTime;

    use super::*;
    use crate::state::Command;

    /// Two nodes, whose shards follow their ratings at once.
    struct Pair(ClusterState, Capacities);

    impl Pair {
        fn new() -> Pair {
            Pair(ClusterState::sample(&[CaptureTime::from_secs(1); 2]), Capacities::default())
        }

        /// `busy` says how busy a full share keeps each. Gives the ratings in the end.
        fn play(&mut self, seconds: Range<u64>, busy: [u64; 2]) -> [u8; 2] {
            let ratings = |cluster: &ClusterState| [0, 1].map(|node| cluster.members[node].capacity);
            for second in seconds {
                let reports = [0, 1].map(|node| {
                    let shards = ratings(&self.0)[node];
                    let usage =
                        Usage { workers_percent: busy[node] * u64::from(shards) / 100, link_percent: 0 };
                    Report { shards: shards.into(), usage: Some(usage), ..Report::default() }
                });
                let reports: Vec<_> = NodeId::all().zip(&reports).collect();
                let capacities = self.1.review(&self.0, &reports, SteadyTime::from_secs(second));
                self.0.apply(&Command::Rate { placed_version: self.0.placed_version, capacities });
            }
            ratings(&self.0)
        }
    }

    #[test]
    fn nothing_changes_at_light_load_or_when_all_are_equally_busy() {
        for busy in [[30, 3], [60, 50], [95, 95], [150, 150]] {
            assert_eq!(Pair::new().play(0..60, busy), [100, 100], "{busy:?}");
        }
    }

    #[test]
    fn a_slow_node_is_rated_down_before_it_is_overloaded_and_then_left_alone() {
        let mut pair = Pair::new();
        assert_eq!(pair.play(0..5, [80, 40]), [60, 100]);
        assert_eq!(pair.play(5..300, [80, 40]), [60, 100]);
    }

    #[test]
    fn among_overloaded_nodes_only_a_lasting_difference_counts() {
        let mut pair = Pair::new();
        assert_eq!(pair.play(0..19, [200, 150]), [100, 100]);
        assert_eq!(pair.play(19..22, [200, 150]), [75, 100]);
    }

    #[test]
    fn where_most_links_are_tight_only_one_that_hardly_keeps_up_is_rated_down() {
        let capacities = |link, percents: [u64; 2]| {
            let usage = |link_percent| Some(Usage { workers_percent: 0, link_percent });
            let reports = percents.map(|percent| Report {
                shards: 1,
                usage: usage(percent),
                link,
                ..Report::default()
            });
            let measured = measure(&Pair::new().0, &Vec::from_iter(NodeId::all().zip(&reports)));
            [measured[0].1, measured[1].1]
        };
        assert_eq!(capacities(LinkRoom::Ample, [80, 40]), [75, 100]);
        assert_eq!(capacities(LinkRoom::Tight, [80, 40]), [100, 100]);
        assert_eq!(capacities(LinkRoom::Tight, [125, 40]), [80, 100]);
    }

    #[test]
    fn one_bad_window_changes_nothing() {
        let mut pair = Pair::new();
        pair.play(0..3, [300, 40]);
        assert_eq!(pair.play(3..9, [40, 40]), [100, 100]);
    }

    #[test]
    fn a_new_leader_keeps_the_rating_until_the_node_has_been_well_for_long() {
        let mut pair = Pair::new();
        pair.play(0..5, [200, 40]);
        pair.1 = Capacities::default();
        assert_eq!(pair.play(5..24, [40, 40]), [24, 100]);
        assert_eq!(pair.play(24..27, [40, 40]), [100, 100]);
    }
}
