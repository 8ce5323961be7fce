//! Decides whether a tap or a node is at fault when nodes do not hear a tap.
//!
//! If most nodes do not hear it, the tap is at fault, and it is given up on once most of them vote for that.
//! If only a few do not, those nodes are cut off and lose their shards, long before `max-lag` is over.
//! Nodes without shards, such as new ones behind a firewall, cannot outvote owners that hear it, and get no shards.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::TapId;

use super::headroom::Headroom;
use crate::state::{ClusterState, TapChange};
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::{LagReport, Report};
use crosstap_timing::{CaptureTime, Micros, RECONNECT, SILENT, SteadyTime};

/// A full link loses packets, and TCP waits twice as long after each loss in a row: 3.6 s for four. Fencing such a node
/// would only fill the others' links. So while links stutter, a silence must last this much longer to count.
const STUTTER: Micros = Micros::from_secs(2);
/// In a stutter, an owner misses a tap and then hears it again. Links count as stuttering while there have been two
/// within this time. One alone says nothing of the next, and a full link has dozens.
const STUTTER_MEMORY: Micros = Micros::from_secs(60);

#[derive(Default)]
pub struct TapMonitor {
    /// When each tap was last silent at most nodes. On its return it does not reach them all at once.
    silent_at: BTreeMap<TapId, SteadyTime>,
    /// The taps that a few owners missed at the last review, with those owners. Other nodes do not count, since
    /// one that rejoins misses taps until they reach it.
    missed: BTreeSet<(TapId, NodeId)>,
    /// When each node was last among those.
    missed_at: BTreeMap<NodeId, SteadyTime>,
    last_stutter: Option<SteadyTime>,
    stutters_until: SteadyTime,
    /// Each reported tap's incarnation, and until when reports may still be about the feed before.
    feeds: BTreeMap<TapId, (u32, SteadyTime)>,
}

pub struct TapFindings {
    pub give_ups: Vec<(TapId, TapChange)>,
    pub cut_off: BTreeSet<NodeId>,
    /// Whether the nodes that hear every tap can carry all shards.
    pub has_room: bool,
    /// The taps whose silence is no single node's fault: most nodes miss them, or most have lately missed some tap.
    pub excuses: BTreeSet<TapId>,
}

impl TapMonitor {
    /// What became of a missed tap while this node did not lead says nothing about the links.
    pub fn forget_missed(&mut self) {
        self.missed.clear();
    }

    fn note_stutter(&mut self, now: SteadyTime) {
        // The links that one break has held up do not all go on at once.
        if self.last_stutter.is_none_or(|last| now >= last + STUTTER)
            && let Some(last) = self.last_stutter.replace(now)
        {
            self.stutters_until = last + STUTTER_MEMORY;
        }
    }

    pub fn review(
        &mut self,
        cluster: &ClusterState,
        reports: &[(NodeId, &Report)],
        failure_timeout: Micros,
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

        let is_heard = |(tap, node): &(TapId, NodeId)| {
            let is_silent = |lag: &LagReport| lag.tap == *tap && lag.silent > Micros::ZERO;
            reports.get(node).is_some_and(|report| !report.lags.iter().any(is_silent))
        };
        if std::mem::take(&mut self.missed).iter().any(is_heard) {
            self.note_stutter(now);
        }
        let owns_shards = |node: &NodeId| reports[node].shards > 0;
        let mut silences: BTreeMap<NodeId, Vec<Micros>> = BTreeMap::new();
        for (&tap, lags) in &by_tap {
            let silent = lags.iter().filter(|(_, lag)| lag.silent > Micros::ZERO);
            if is_most(silent.clone().count()) {
                self.silent_at.insert(tap, now);
            } else if self.silent_at.get(&tap).is_none_or(|&silent_at| now >= silent_at + RECONNECT) {
                let owners = silent.clone().map(|&(node, _)| node).filter(owns_shards);
                self.missed.extend(owners.map(|node| (tap, node)));
                silent.for_each(|(node, lag)| silences.entry(*node).or_default().push(lag.silent));
            }
        }
        self.missed_at.extend(self.missed.iter().map(|&(_, node)| (node, now)));
        self.missed_at.retain(|_, missed_at| now < *missed_at + STUTTER_MEMORY);
        let most_miss_taps = is_most(reports.keys().filter(|node| self.missed_at.contains_key(node)).count());
        let is_away = |tap| self.silent_at.get(tap).is_some_and(|&silent_at| now < silent_at + RECONNECT);
        let mut excuses: BTreeSet<_> =
            by_tap.keys().filter(|tap| most_miss_taps || is_away(*tap)).copied().collect();

        let limit = failure_timeout + if now < self.stutters_until { STUTTER } else { Micros::ZERO };
        let running = cluster.taps.iter().filter(|tap| tap.until.is_none()).count();
        silences.retain(|_, silences| {
            let over = |limit| silences.iter().filter(|&&silence| silence > limit).count();
            // A full link holds up its streams one at a time.
            over(limit) > 0 || over(failure_timeout) > (running / 2).max(1)
        });
        let mut cut_off: BTreeSet<_> = silences.into_keys().collect();
        let hears_all = |node| self.missed_at.get(&node) != Some(&now) && !cut_off.contains(&node);
        let has_room =
            Headroom { cluster, reports: &Vec::from_iter(reports.clone()) }.can_carry_all(hears_all);
        // If most nodes are cut off from some tap, and the rest cannot take over, owners keep their shards. One owner's
        // vote is then enough to give a tap up.
        let owners_stay = is_most(cut_off.len()) && !has_room;
        cut_off.retain(|node| !(owners_stay && owns_shards(node)));
        excuses.extend(by_tap.keys().filter(|_| owners_stay));
        let has_owners = reports.keys().any(owns_shards);
        for lags in by_tap.values().filter(|_| has_owners) {
            let (owners, others): (Vec<_>, Vec<_>) = lags.iter().partition(|(node, _)| owns_shards(node));
            if owners.iter().all(|(_, lag)| lag.give_up == CaptureTime::ZERO) {
                let limit =
                    failure_timeout + owners.iter().map(|(_, lag)| lag.silent).max().unwrap_or(Micros::ZERO);
                cut_off.extend(others.iter().filter(|(_, lag)| lag.silent > limit).map(|(node, _)| node));
            }
        }

        let give_ups = by_tap.iter().filter_map(|(&tap, lags)| {
            let incarnation = cluster.taps.get(usize::from(tap)).filter(|tap| !tap.retired)?.incarnation;
            let (known, stale_until) = self.feeds.entry(tap).or_insert((incarnation, now));
            if std::mem::replace(known, incarnation) != incarnation {
                *stale_until = now + SILENT;
            }
            if now < *stale_until {
                return None;
            }
            // An agent that any node still hears has only lost some links.
            let is_unheard =
                lags.iter().filter(|(_, lag)| lag.silent > Micros::ZERO).count() == reports.len();
            let votes = lags
                .iter()
                .filter(|(_, lag)| lag.give_up > CaptureTime::ZERO && (is_unheard || !lag.hung_up));
            // A dying process resets the links on which it has a message unread. One that it closed vouches for those.
            let is_vouched = votes.clone().any(|(_, lag)| lag.hung_up);
            let seconds = lags.iter().filter(|(_, lag)| {
                (lag.is_unsure || is_vouched && lag.hung_up) && lag.give_up == CaptureTime::ZERO
            });
            let backers = votes.clone().chain(seconds);
            let has_owners_vote = backers.clone().any(|(node, _)| owns_shards(node));
            let has_votes = (is_most(backers.count()) && (has_owners_vote || !has_owners))
                || (owners_stay && has_owners_vote);
            let before = cluster.layout.floor(crate::median(votes.map(|(_, lag)| lag.give_up))?);
            let change = if lags.iter().all(|(_, lag)| lag.may_be_cut_off) {
                TapChange::GiveUpCutOff { before }
            } else {
                TapChange::GiveUp { before }
            };
            (has_votes && before > cluster.taps[usize::from(tap)].given_up).then_some((tap, change))
        });
        TapFindings { give_ups: give_ups.collect(), cut_off, has_room, excuses }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::SECOND;

    const SILENT: LagReport = LagReport {
        tap: 0,
        silent: Micros::from_secs(20),
        hung_up: false,
        is_unsure: false,
        may_be_cut_off: false,
        give_up: CaptureTime::ZERO,
    };
    const OVERDUE: LagReport = LagReport { give_up: CaptureTime::from_secs(50), ..SILENT };
    const HUNG_UP: LagReport = LagReport { hung_up: true, ..OVERDUE };

    #[test]
    fn a_node_that_was_away_backs_one_that_has_watched_the_tap_throughout() {
        let unsure = Some(LagReport { is_unsure: true, ..SILENT });
        let is_given_up =
            |first| review(&mut TapMonitor::default(), 60, [(0, first), (0, unsure), (0, Some(SILENT))]).0;
        assert!(is_given_up(Some(OVERDUE)) && !is_given_up(unsure));
    }

    /// Whether the tap is given up on, and who is cut off. Three nodes report, each with its epoch; 0 is current.
    fn review(
        tap_monitor: &mut TapMonitor,
        second: u64,
        said: [(u64, Option<LagReport>); 3],
    ) -> (bool, Vec<u16>) {
        review_with_shards(tap_monitor, second, said, [1; 3])
    }

    fn review_with_shards(
        tap_monitor: &mut TapMonitor,
        second: u64,
        said: [(u64, Option<LagReport>); 3],
        shards: [usize; 3],
    ) -> (bool, Vec<u16>) {
        let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(1); 2]);
        cluster.members.push(cluster.members[0].clone());
        let reports = [0, 1, 2].map(|node| Report {
            epoch: Some(said[node].0),
            shards: shards[node],
            lags: said[node].1.into_iter().collect(),
            ..Report::default()
        });
        let reports: Vec<_> = NodeId::all().zip(&reports).collect();
        let TapFindings { give_ups, cut_off, .. } =
            tap_monitor.review(&cluster, &reports, SECOND, SteadyTime::from_secs(second));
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
    fn nodes_without_shards_get_none_and_give_up_on_no_tap_that_the_owners_hear_however_many_they_are() {
        let with_owner = |lag| {
            let said = [(0, lag), (0, Some(OVERDUE)), (0, Some(OVERDUE))];
            review_with_shards(&mut TapMonitor::default(), 0, said, [1, 0, 0])
        };
        assert_eq!(with_owner(None), (false, vec![1, 2]));
        assert_eq!(
            with_owner(Some(LagReport { silent: 5 * SECOND, ..SILENT })),
            (false, vec![1, 2]),
            "a stall"
        );
        assert_eq!(with_owner(Some(SILENT)), (false, vec![]), "all lost it together");
        assert_eq!(with_owner(Some(LagReport { silent: 5 * SECOND, ..OVERDUE })), (true, vec![]));
    }

    #[test]
    fn an_agent_is_gone_only_if_no_node_hears_it() {
        assert_eq!(review_once([Some(HUNG_UP), Some(HUNG_UP), Some(SILENT)]), (true, vec![]));
        assert_eq!(review_once([Some(HUNG_UP), Some(HUNG_UP), None]), (false, vec![]));
        assert_eq!(review_once([Some(HUNG_UP), Some(SILENT), Some(SILENT)]), (false, vec![]));
    }

    #[test]
    fn links_that_were_reset_mean_a_dead_agent_only_if_it_closed_another() {
        let reset = Some(LagReport { hung_up: true, ..SILENT });
        assert_eq!(review_once([reset; 3]), (false, vec![]));
        assert_eq!(review_once([Some(OVERDUE), reset, reset]), (false, vec![]));
        assert_eq!(review_once([Some(HUNG_UP), reset, None]), (false, vec![]));
        assert_eq!(review_once([Some(HUNG_UP), reset, reset]), (true, vec![]));
    }

    #[test]
    fn a_node_without_shards_vouches_for_the_owners_links_that_were_reset() {
        let with_owners = |lag| {
            let said = [(0, lag), (0, lag), (0, Some(HUNG_UP))];
            review_with_shards(&mut TapMonitor::default(), 0, said, [1, 1, 0]).0
        };
        assert!(with_owners(Some(LagReport { hung_up: true, ..SILENT })));
        assert!(!with_owners(Some(SILENT)) && !with_owners(None));
    }

    #[test]
    fn nodes_that_were_fenced_have_no_say() {
        let said = [(7, Some(OVERDUE)), (7, Some(OVERDUE)), (0, None)];
        assert_eq!(review(&mut TapMonitor::default(), 0, said), (false, vec![]));
    }

    const WELL: (u64, Option<LagReport>) = (0, None);

    fn silent(seconds: u64) -> (u64, Option<LagReport>) {
        (0, Some(LagReport { silent: seconds * SECOND, ..SILENT }))
    }

    /// The second node, which has so many shards, has missed a tap until each of these seconds.
    fn after_stutters(seconds: [u64; 2], shards: usize) -> TapMonitor {
        let mut tap_monitor = TapMonitor::default();
        for second in seconds {
            review_with_shards(&mut tap_monitor, second - 1, [WELL, silent(1), WELL], [1, shards, 1]);
            review(&mut tap_monitor, second, [WELL; 3]);
        }
        tap_monitor
    }

    #[test]
    fn while_one_link_has_stuttered_twice_in_a_minute_another_may_be_silent_for_longer() {
        let tap_monitor = &mut after_stutters([11, 13], 1);
        assert_eq!(review(tap_monitor, 69, [silent(3), WELL, WELL]), (false, vec![]));
        assert_eq!(review(tap_monitor, 70, [silent(4), WELL, WELL]), (false, vec![0]));
        assert_eq!(review(tap_monitor, 71, [silent(2), WELL, WELL]), (false, vec![0]));
    }

    #[test]
    fn one_break_is_no_sign_of_stuttering_links_and_nor_are_rare_ones() {
        for seconds in [[11, 12], [11, 71]] {
            let tap_monitor = &mut after_stutters(seconds, 1);
            assert_eq!(review(tap_monitor, seconds[1] + 2, [silent(2), WELL, WELL]), (false, vec![0]));
        }
    }

    #[test]
    fn a_node_that_rejoins_is_no_sign_of_stuttering_links() {
        assert_eq!(review(&mut after_stutters([11, 13], 0), 20, [silent(2), WELL, WELL]), (false, vec![0]));
    }

    #[test]
    fn stuttering_links_do_not_excuse_a_node_that_misses_most_taps() {
        for (taps, missed, is_cut_off) in [(1, 1, false), (2, 2, true), (14, 7, false), (14, 8, true)] {
            let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(1); 2]);
            cluster.members.push(cluster.members[0].clone());
            cluster.taps = vec![cluster.taps[0].clone(); taps].into();
            let reports = [missed, 0, 0].map(|missed| Report {
                epoch: Some(0),
                shards: 1,
                lags: (0..missed).map(|tap| LagReport { tap, silent: 2 * SECOND, ..SILENT }).collect(),
                ..Report::default()
            });
            let reports: Vec<_> = NodeId::all().zip(&reports).collect();
            let now = SteadyTime::from_secs(20);
            let findings = after_stutters([11, 13], 1).review(&cluster, &reports, SECOND, now);
            assert_eq!(findings.cut_off.contains(&NodeId(0)), is_cut_off, "{missed} of {taps}");
        }
    }

    #[test]
    fn the_last_node_that_a_returning_tap_reaches_is_not_cut_off_at_once() {
        let (tap_monitor, one) = (&mut TapMonitor::default(), [(0, Some(SILENT)), (0, None), (0, None)]);
        review(tap_monitor, 10, [(0, Some(SILENT)); 3]);
        assert_eq!(review(tap_monitor, 12, one), (false, vec![]));
        assert_eq!(review(tap_monitor, 13, one), (false, vec![0]));
    }
}
