//! When an object has enough copies. Commits, repair, draining and `status` all go by this one rule.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use crate::state::{ClusterState, Member, ObjectRef};
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::status::Membership;

/// A third copy is not waited for if so many bad disks could keep it from being made.
const BAD_DISKS: usize = 2;

/// Two disks, in two sites whenever two sites have a node that takes copies. With `copies = 3` a third disk and a third site
/// are needed too, each while the cluster has one.
#[derive(Clone, Copy)]
pub(crate) struct CopyRule<'a> {
    cluster: &'a ClusterState,
    disks: usize,
    sites: usize,
}

impl<'a> CopyRule<'a> {
    pub fn of(cluster: &'a ClusterState) -> CopyRule<'a> {
        CopyRule::among(cluster, |_| true).with_third(|_| true, |_| true)
    }

    /// The rule as it will be once `leaving` is retired.
    pub fn without(cluster: &'a ClusterState, leaving: NodeId) -> CopyRule<'a> {
        let stays = |node| node != leaving;
        let disks = cluster.nodes().filter(|&(node, _)| stays(node)).take(2).count();
        CopyRule { disks, ..CopyRule::among(cluster, stays) }.with_third(stays, |_| true)
    }

    /// The rule for a commit that cannot wait for slow or failing disks.
    ///
    /// With three sites or more the cluster must survive the loss of a site, and one bad disk always leaves
    /// two sites, so the rule stays as it is. With two sites, slow disks do not count towards the second
    /// site, or that site's only disk could stop all commits.
    pub fn despite(cluster: &'a ClusterState, is_slow: impl Fn(NodeId) -> bool) -> CopyRule<'a> {
        let outlasts_a_site = outlasts_a_site(cluster);
        CopyRule::among(cluster, |node| outlasts_a_site || !is_slow(node))
            .with_third(|_| true, |node| !is_slow(node))
    }

    /// Whether commits would go on without `leaving`, if only the `sound` disks took copies.
    pub fn allows_commits(cluster: &'a ClusterState, leaving: NodeId, sound: &[NodeId]) -> bool {
        let stays = |node| node != leaving;
        let others = cluster.nodes().filter(|&(node, member)| stays(node) && cluster.counts_on(member));
        let sites = if outlasts_a_site(cluster) { CopyRule::among(cluster, stays).sites } else { 1 };
        let rule = CopyRule { cluster, disks: others.take(2).count(), sites };
        rule.with_third(stays, |node| sound.contains(&node)).is_met(sound)
    }

    fn among(cluster: &'a ClusterState, is_usable: impl Fn(NodeId) -> bool) -> CopyRule<'a> {
        let sites = count_sites(cluster, |node| cluster.member(node).up && is_usable(node));
        CopyRule { cluster, disks: count_nodes(cluster).min(2), sites: sites.clamp(1, 2) }
    }

    /// Asks for the third copy that the running nodes which `stay` can take.
    fn with_third(mut self, stays: impl Fn(NodeId) -> bool, is_quick: impl Fn(NodeId) -> bool) -> Self {
        let cluster = self.cluster;
        if cluster.copies.count < 3 {
            return self;
        }
        let runs = |node| cluster.member(node).up && stays(node);
        let has_three = |count: fn(&ClusterState, &dyn Fn(NodeId) -> bool) -> usize| {
            count(cluster, &runs) >= 3 + BAD_DISKS
                || count(cluster, &|node| runs(node) && is_quick(node)) >= 3
        };
        if has_three(|cluster, test| active_nodes(cluster, test).count()) {
            self.disks = 3;
        }
        if has_three(|cluster, test| count_sites(cluster, test)) {
            self.sites = 3;
        }
        self
    }

    pub fn is_met(&self, holders: &[NodeId]) -> bool {
        holders.len() >= self.disks && self.spread(holders) >= self.sites
    }

    /// Whether a copy on `node` would add no site, although the copies belong in more.
    pub fn crowds(&self, holders: &[NodeId], node: NodeId) -> bool {
        self.spread(holders) < self.sites && self.shares_site(holders, node)
    }

    /// Whether a copy on `node` would bring `holders` closer to the rule.
    pub fn gains_from(&self, holders: &[NodeId], node: NodeId) -> bool {
        !self.is_met(holders) && (holders.len() < self.disks || !self.crowds(holders, node))
    }

    /// In how many sites the `holders` are.
    fn spread(&self, holders: &[NodeId]) -> usize {
        (0..holders.len()).filter(|&at| !self.shares_site(&holders[..at], holders[at])).count()
    }

    fn shares_site(&self, holders: &[NodeId], node: NodeId) -> bool {
        let site = |node: NodeId| &self.cluster.member(node).spec.site;
        holders.iter().any(|&other| site(other) == site(node))
    }
}

pub(crate) fn holders_where(object: &ObjectRef, counts: impl Fn(NodeId) -> bool) -> SmallVec<[NodeId; 2]> {
    object.holders.iter().copied().filter(|&node| counts(node)).collect()
}

impl ClusterState {
    pub fn counted_nodes(&self) -> impl Iterator<Item = &Member> {
        self.nodes().map(|(_, member)| member).filter(|member| self.counts_on(member))
    }

    /// Whether a member counts towards the copies that commits need. An added node counts from its first start, so that a
    /// cluster of one goes on meanwhile. A new cluster waits for all the nodes that it was founded with.
    pub(crate) fn counts_on(&self, member: &Member) -> bool {
        self.totals.committed_bytes == 0 || member.epoch > 0
    }
}

pub(crate) fn count_nodes(cluster: &ClusterState) -> usize {
    cluster.counted_nodes().count()
}

fn outlasts_a_site(cluster: &ClusterState) -> bool {
    count_sites(cluster, |node| cluster.counts_on(cluster.member(node))) > 2
}

/// The sites that have an active node which passes `test`.
fn count_sites(cluster: &ClusterState, test: impl Fn(NodeId) -> bool) -> usize {
    active_nodes(cluster, test).map(|member| &member.spec.site).collect::<BTreeSet<_>>().len()
}

fn active_nodes(cluster: &ClusterState, test: impl Fn(NodeId) -> bool) -> impl Iterator<Item = &Member> {
    let is_wanted =
        move |&(node, member): &(_, &Member)| member.membership == Membership::Active && test(node);
    cluster.nodes().filter(is_wanted).map(|(_, member)| member)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::settings::Layout;
    use crosstap_protocol::admin::NodeSpec;
    use crosstap_timing::SECOND;

    /// One running node for each letter, which is its site.
    pub fn cluster(sites: &str) -> ClusterState {
        let layout = Layout { shards: 1, step: SECOND };
        let spec = |(number, site): (usize, char)| NodeSpec {
            name: format!("n{number}"),
            site: site.into(),
            address: number.to_string(),
            voter: true,
        };
        let mut cluster = ClusterState::genesis(
            layout,
            crate::state::tests::RULES.into(),
            sites.chars().enumerate().map(spec).collect(),
            Vec::new(),
        );
        cluster
            .members
            .iter_mut()
            .map(Arc::make_mut)
            .for_each(|member| (member.up, member.admitted) = (true, true));
        cluster
    }

    #[test]
    fn two_disks_of_one_site_are_not_enough_while_another_site_is_up() {
        let mut cluster = cluster("aab");
        let rule = CopyRule::of(&cluster);
        assert!(
            !rule.is_met(&[0, 1].map(NodeId))
                && !rule.is_met(&[2].map(NodeId))
                && rule.is_met(&[0, 2].map(NodeId))
                && rule.is_met(&[0, 1, 2].map(NodeId))
        );
        Arc::make_mut(&mut cluster.members[2]).up = false;
        assert!(CopyRule::of(&cluster).is_met(&[0, 1].map(NodeId)));
    }

    #[test]
    fn a_single_node_needs_one_copy_and_a_single_site_two() {
        let (one, three) = (cluster("a"), cluster("aaa"));
        assert!(CopyRule::of(&one).is_met(&[0].map(NodeId)) && !CopyRule::of(&one).is_met(&[]));
        assert!(
            CopyRule::of(&three).is_met(&[0, 1].map(NodeId))
                && !CopyRule::of(&three).is_met(&[0].map(NodeId))
        );
    }

    #[test]
    fn slow_disks_excuse_one_site_only_in_a_cluster_of_two_sites() {
        assert!(CopyRule::despite(&cluster("aab"), |node| node == NodeId(2)).is_met(&[0, 1].map(NodeId)));
        assert!(!CopyRule::despite(&cluster("aabb"), |node| node == NodeId(2)).is_met(&[0, 1].map(NodeId)));
        assert!(!CopyRule::despite(&cluster("aabc"), |node| node >= NodeId(2)).is_met(&[0, 1].map(NodeId)));
    }

    fn with_three_copies(sites: &str, down: &[usize]) -> ClusterState {
        let mut cluster = cluster(sites);
        cluster.copies.count = 3;
        down.iter().for_each(|&node| Arc::make_mut(&mut cluster.members[node]).up = false);
        cluster
    }

    #[test]
    fn three_copies_go_to_as_many_disks_and_sites_as_are_up() {
        let cases: [(_, &[_], &[u16], _); 8] = [
            ("aabc", &[], &[0, 2, 3], true),
            ("aabc", &[], &[0, 1, 2], false),
            ("aabc", &[3], &[0, 1, 2], true),
            ("aabc", &[3], &[0, 2], false),
            ("abc", &[2], &[0, 1], true),
            ("abc", &[1, 2], &[0], false),
            ("aaa", &[], &[0, 1], false),
            ("aaa", &[], &[0, 1, 2], true),
        ];
        for (sites, down, holders, is_met) in cases {
            let holders = Vec::from_iter(holders.iter().copied().map(NodeId));
            let cluster = with_three_copies(sites, down);
            assert_eq!(CopyRule::of(&cluster).is_met(&holders), is_met, "{sites} {down:?} {holders:?}");
        }
    }

    #[test]
    fn slow_disks_excuse_the_third_copy_only_where_two_bad_ones_could_stop_all_commits() {
        for (sites, is_met) in [("abc", true), ("abcd", true), ("abcde", false)] {
            let cluster = with_three_copies(sites, &[]);
            let rule = CopyRule::despite(&cluster, |node| node >= NodeId(2));
            assert_eq!(
                [rule.is_met(&[0, 1].map(NodeId)), rule.is_met(&[NodeId(0)])],
                [is_met, false],
                "{sites}"
            );
        }
    }

    /// One that has committed, and whose nodes have all started.
    fn in_use(sites: &str) -> ClusterState {
        let mut cluster = cluster(sites);
        cluster.totals.committed_bytes = 1;
        cluster.members.iter_mut().for_each(|member| Arc::make_mut(member).epoch = 1);
        cluster
    }

    #[test]
    fn a_third_site_counts_only_once_a_node_of_it_has_started() {
        for (epoch, is_met) in [(0, true), (1, false)] {
            let mut cluster = in_use("aabc");
            let added = Arc::make_mut(&mut cluster.members[3]);
            (added.up, added.epoch) = (false, epoch);
            let rule = CopyRule::despite(&cluster, |node| node == NodeId(2));
            assert_eq!(rule.is_met(&[0, 1].map(NodeId)), is_met);
        }
    }

    /// No rule passes this and keeps every commit on two disks: see journal/bugs/one-of-two-nodes-is-off.md.
    #[test]
    #[should_panic(expected = "nothing can be committed")]
    fn the_drained_one_of_two_nodes_can_be_switched_off() {
        let mut cluster = in_use("ab");
        let other = Arc::make_mut(&mut cluster.members[1]);
        (other.membership, other.up) = (Membership::Draining, false);
        assert!(CopyRule::of(&cluster).is_met(&[NodeId(0)]), "nothing can be committed");
    }

    #[test]
    fn a_node_may_leave_once_the_others_meet_the_rule() {
        assert!(CopyRule::without(&cluster("ab"), NodeId(1)).is_met(&[0].map(NodeId)));
        assert!(CopyRule::without(&cluster("aab"), NodeId(2)).is_met(&[0, 1].map(NodeId)));
        assert!(!CopyRule::without(&cluster("aabc"), NodeId(2)).is_met(&[0, 1].map(NodeId)));
    }
}
