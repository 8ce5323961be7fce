//! Decides whether a tap or a node is at fault when nodes do not hear a tap.
//!
//! If most nodes do not hear it, the tap is at fault, and it is given up on once most of them vote for that.
//! If only a few do not, those nodes are cut off and lose their shards, long before `max-lag` is over.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::TapId;

use crate::state::{ClusterState, TapChange};
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::{LagReport, Report};
use crosstap_timing::{RECONNECT_US, SILENT_US, SteadyTime};

#[derive(Default)]
pub struct TapMonitor {
    /// When each tap was last silent at most nodes. On its return it does not reach them all at once.
    silent_at: BTreeMap<TapId, SteadyTime>,
    /// Each reported tap's incarnation, and until when reports may still be about the feed before.
    feeds: BTreeMap<TapId, (u32, SteadyTime)>,
}

pub struct TapFindings {
    pub give_ups: Vec<(TapId, TapChange)>,
    pub cut_off: BTreeSet<NodeId>,
}

impl TapMonitor {
    pub fn review(
        &mut self,
        cluster: &ClusterState,
        reports: &[(NodeId, &Report)],
        failure_timeout_us: u64,
        now: SteadyTime,
    ) -> TapFindings {
        // A node that comes back from a partition has missed every tap on the other side, so only reports of
        // a node's current epoch count.
        let mut reports: BTreeMap<_, _> = reports.iter().copied().collect();
        reports.retain(|&node, report| report.epoch == Some(cluster.member(node).epoch));
        let is_most = |count: usize| count * 2 > reports.len();
        let mut by_tap: BTreeMap<TapId, Vec<(NodeId, LagReport)>> = BTreeMap::new();
        for (&node, report) in &reports {
            report.lags.iter().for_each(|lag| by_tap.entry(lag.tap).or_default().push((node, *lag)));
        }

        let mut cut_off = BTreeSet::new();
        for (&tap, lags) in &by_tap {
            if is_most(lags.iter().filter(|(_, lag)| lag.silent_us > 0).count()) {
                self.silent_at.insert(tap, now);
            } else if self.silent_at.get(&tap).is_none_or(|&silent_at| now >= silent_at + RECONNECT_US) {
                cut_off.extend(
                    lags.iter().filter(|(_, lag)| lag.silent_us > failure_timeout_us).map(|(n, _)| n),
                );
            }
        }
        // If most nodes are cut off from some tap, too few would be left to take over. So owners keep their
        // shards, and one owner's vote is enough to give a tap up.
        let owners_stay = is_most(cut_off.len());
        let owns_shards = |node: &NodeId| reports[node].shards > 0;
        cut_off.retain(|node| !(owners_stay && owns_shards(node)));

        let give_ups = by_tap.iter().filter_map(|(&tap, lags)| {
            let incarnation = cluster.taps.get(usize::from(tap))?.incarnation;
            let (known, stale_until) = self.feeds.entry(tap).or_insert((incarnation, now));
            if std::mem::replace(known, incarnation) != incarnation {
                *stale_until = now + SILENT_US;
            }
            if now < *stale_until {
                return None;
            }
            // An agent that any node still hears has only lost some links.
            let is_unheard = lags.iter().filter(|(_, lag)| lag.silent_us > 0).count() == reports.len();
            let votes = lags.iter().filter(|(_, lag)| lag.give_up_us > 0 && (is_unheard || !lag.hung_up));
            let has_votes =
                is_most(votes.clone().count()) || (owners_stay && votes.clone().any(|(n, _)| owns_shards(n)));
            let before_us = cluster.layout.floor(crate::median(votes.map(|(_, lag)| lag.give_up_us))?);
            (has_votes && before_us > cluster.taps[usize::from(tap)].given_up_us)
                .then_some((tap, TapChange::GiveUp { before_us }))
        });
        TapFindings { give_ups: give_ups.collect(), cut_off }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::SECOND;

    const SILENT: LagReport = LagReport { tap: 0, silent_us: 20 * SECOND, hung_up: false, give_up_us: 0 };
    const OVERDUE: LagReport = LagReport { give_up_us: 50 * SECOND, ..SILENT };
    const HUNG_UP: LagReport = LagReport { hung_up: true, ..OVERDUE };

    /// Whether the tap is given up on, and who is cut off. Three nodes report, each with its epoch; 0 is current.
    fn review(
        tap_monitor: &mut TapMonitor,
        second: u64,
        said: [(u64, Option<LagReport>); 3],
    ) -> (bool, Vec<u16>) {
        let mut cluster = ClusterState::sample(&[SECOND; 2]);
        cluster.members.push(cluster.members[0].clone());
        let reports = said.map(|(epoch, lag)| Report {
            epoch: Some(epoch),
            shards: 1,
            lags: lag.into_iter().collect(),
            ..Report::default()
        });
        let reports: Vec<_> = NodeId::all().zip(&reports).collect();
        let TapFindings { give_ups, cut_off } =
            tap_monitor.review(&cluster, &reports, SECOND, SteadyTime::from_micros(second * SECOND));
        (!give_ups.is_empty(), cut_off.into_iter().map(|node| node.0).collect())
    }

    fn review_once(said: [Option<LagReport>; 3]) -> (bool, Vec<u16>) {
        review(&mut TapMonitor::default(), 0, said.map(|lag| (0, lag)))
    }

    #[test]
    fn most_nodes_give_a_tap_up_and_one_is_cut_off() {
        assert_eq!(review_once([Some(OVERDUE), Some(OVERDUE), None]), (true, vec![]));
        assert_eq!(review_once([Some(OVERDUE), None, None]), (false, vec![0]));
    }

    #[test]
    fn an_agent_is_gone_only_if_no_node_hears_it() {
        assert_eq!(review_once([Some(HUNG_UP), Some(HUNG_UP), Some(SILENT)]), (true, vec![]));
        assert_eq!(review_once([Some(HUNG_UP), Some(HUNG_UP), None]), (false, vec![]));
        assert_eq!(review_once([Some(HUNG_UP), Some(SILENT), Some(SILENT)]), (false, vec![]));
    }

    #[test]
    fn nodes_that_were_fenced_have_no_say() {
        let said = [(7, Some(OVERDUE)), (7, Some(OVERDUE)), (0, None)];
        assert_eq!(review(&mut TapMonitor::default(), 0, said), (false, vec![]));
    }

    #[test]
    fn the_last_node_that_a_returning_tap_reaches_is_not_cut_off_at_once() {
        let (tap_monitor, one) = (&mut TapMonitor::default(), [(0, Some(SILENT)), (0, None), (0, None)]);
        review(tap_monitor, 10, [(0, Some(SILENT)); 3]);
        assert_eq!(review(tap_monitor, 12, one), (false, vec![]));
        assert_eq!(review(tap_monitor, 13, one), (false, vec![0]));
    }
}
