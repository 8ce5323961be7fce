//! Gets one commit's objects onto enough disks, going around disks that are slow, full or gone.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use crate::copies::rule::CopyRule;
use crate::node::{Context, Output, RequestId};
use crate::object::Object;
use crate::state::ObjectRef;
use crosstap_protocol::ids::{Content, NodeId, ObjectId};
use crosstap_protocol::status::Membership;
use crosstap_timing::{HEARTBEAT, MICROSECOND, Micros, SteadyTime};

/// What each byte of a store adds to the time that a disk may take before another is tried too.
const STORE_BYTES_PER_US: u64 = 20;

/// A disk is slow only if it also takes this many times as long as most of the commit's stores. When all links are
/// full, a second try would only add to their load.
const SLOW_FACTOR: u64 = 3;
/// A larger store than theirs may take longer in proportion, but a small one's time is mostly its round trip.
const MOST_SIZE_FACTOR: u64 = 3;
/// Fewer disks than this may all be slow for reasons of their own. If there is no other to try, that makes no difference.
const CROWD: usize = 3;

/// Smaller files travel together.
const LARGE_FILE_BYTES: usize = 4 << 20;

/// How long a disk that was slow or failed is the last choice.
pub(super) const SLOW_DISK: Micros = Micros::from_secs(20);

/// The nodes whose disks were lately slow or failed, each with the time until which it is the last choice.
pub(crate) type SlowDisks = BTreeMap<NodeId, SteadyTime>;

pub(crate) struct Replication {
    groups: Vec<ObjectGroup>,
    attempts: BTreeMap<RequestId, StoreAttempt>,
    started_at: SteadyTime,
    /// The stores that other nodes have finished, the quickest first.
    finished: Vec<FinishedStore>,
    /// How many groups each node has been sent whose standby it is not.
    dealt: BTreeMap<NodeId, usize>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct FinishedStore {
    took: Micros,
    bytes: u64,
}

/// Objects that go to the same disks.
struct ObjectGroup {
    objects: Vec<Object>,
    /// Files leave the disk long before deltas do, so they do not share a pack file.
    is_files: bool,
    /// Counts the large files, each of which goes to another disk. Zero for deltas.
    part: u64,
    standby: Option<NodeId>,
    holders: SmallVec<[NodeId; 2]>,
}

struct StoreAttempt {
    node: NodeId,
    groups: Vec<usize>,
    since: SteadyTime,
    bytes: u64,
    failed: bool,
}

impl Replication {
    pub fn new(cx: &Context, objects: Vec<Object>) -> Replication {
        let mut groups: BTreeMap<_, Vec<Object>> = BTreeMap::new();
        let mut large_files = 0;
        for object in objects {
            let key = match object.id.content {
                Content::Delta(shard) => (false, 0, cx.cluster.shard(shard).standby),
                Content::File(_) if object.bytes.len() < LARGE_FILE_BYTES => (true, 0, None),
                Content::File(_) => {
                    large_files += 1;
                    (true, large_files - 1, None)
                }
            };
            groups.entry(key).or_default().push(object);
        }
        let group = |((is_files, part, standby), objects)| ObjectGroup {
            objects,
            is_files,
            part,
            standby,
            holders: SmallVec::new(),
        };
        Replication {
            groups: groups.into_iter().map(group).collect(),
            attempts: BTreeMap::new(),
            started_at: cx.now,
            finished: Vec::new(),
            dealt: BTreeMap::new(),
        }
    }

    pub fn handle_stored(&mut self, cx: &Context, request: RequestId, synced: bool) {
        if synced && let Some(attempt) = self.attempts.remove(&request) {
            attempt.groups.iter().for_each(|&group| self.groups[group].holders.push(attempt.node));
            let finished = FinishedStore { took: cx.now - attempt.since, bytes: attempt.bytes };
            self.finished.extend((attempt.node != cx.me).then_some(finished));
            self.finished.sort_unstable();
        } else if let Some(attempt) = self.attempts.get_mut(&request) {
            (attempt.failed, attempt.since) = (true, cx.now);
        }
    }

    /// Starts whatever copies are lacking. Returns every object once all have enough.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        slow_disks: &mut SlowDisks,
    ) -> Option<BTreeMap<ObjectId, ObjectRef>> {
        let cluster = cx.cluster.clone();
        let rule = CopyRule::despite(&cluster, |node| is_slow(slow_disks, node, cx.now));
        if self.groups.iter().all(|group| rule.is_met(&group.holders)) {
            let stored = self.groups.iter_mut().flat_map(|group| {
                // The first holder that is up publishes, so this node goes first.
                group.holders.sort_by_key(|&node| node != cx.me);
                group.objects.iter().map(|object| (object.id, object.to_ref(group.holders.clone())))
            });
            return Some(stored.collect());
        }
        self.attempts.retain(|_, attempt| !attempt.failed || cx.now < attempt.since + HEARTBEAT);
        let usual = self.usual(cx);
        let is_pending = |attempt: &StoreAttempt| {
            let factor = SLOW_FACTOR * (attempt.bytes / usual.bytes.max(1)).clamp(1, MOST_SIZE_FACTOR);
            let wait = (cx.link.store_wait(attempt.node != cx.me)
                + attempt.bytes / STORE_BYTES_PER_US * MICROSECOND)
                .max(factor * usual.took);
            !attempt.failed && cx.now < attempt.since + wait && cx.cluster.member(attempt.node).up
        };
        let mut expected: Vec<_> = self.groups.iter().map(|group| group.holders.to_vec()).collect();
        let mut tried = expected.clone();
        for attempt in self.attempts.values() {
            attempt.groups.iter().for_each(|&group| tried[group].push(attempt.node));
            if is_pending(attempt) {
                attempt.groups.iter().for_each(|&group| expected[group].push(attempt.node));
            } else {
                slow_disks.insert(attempt.node, cx.now + SLOW_DISK);
            }
        }
        let mut stores: BTreeMap<(NodeId, bool), Vec<usize>> = BTreeMap::new();
        for (index, group) in self.groups.iter().enumerate() {
            while let Some(node) =
                group.next_holder(cx, rule, slow_disks, &self.dealt, &expected[index], &tried[index])
            {
                *self.dealt.entry(node).or_default() += usize::from(Some(node) != group.standby);
                expected[index].push(node);
                tried[index].push(node);
                stores.entry((node, group.is_files)).or_default().push(index);
            }
        }
        for ((node, _), groups) in stores {
            let objects: Vec<_> =
                groups.iter().flat_map(|&group| self.groups[group].objects.iter().cloned()).collect();
            let bytes: u64 = objects.iter().map(|object| object.bytes.len() as u64).sum();
            let request = cx.request(|request| Output::Store { request, node, objects });
            self.attempts.insert(request, StoreAttempt { node, groups, since: cx.now, bytes, failed: false });
        }
        None
    }

    /// The median store on another node, which may not have finished yet.
    fn usual(&self, cx: &Context) -> FinishedStore {
        let waiting = self.attempts.values().filter(|attempt| !attempt.failed && attempt.node != cx.me);
        let disks: BTreeSet<_> = waiting.clone().map(|attempt| attempt.node).collect();
        let others = cx.cluster.nodes().filter(|&(node, member)| member.up && node != cx.me).count();
        let unfinished = match self.finished.last() {
            _ if disks.len() >= CROWD.min(others) => {
                FinishedStore { took: cx.now - self.started_at, bytes: 0 }
            }
            slowest => slowest.copied().unwrap_or_default(),
        };
        let median = self.finished.get((self.finished.len() + waiting.count()).saturating_sub(1) / 2);
        median.copied().unwrap_or(unfinished)
    }
}

impl ObjectGroup {
    /// Prefers a disk in another site to a quick one, since the loss of a site must not take both copies.
    fn next_holder(
        &self,
        cx: &Context,
        rule: CopyRule,
        slow_disks: &SlowDisks,
        dealt: &BTreeMap<NodeId, usize>,
        expected: &[NodeId],
        tried: &[NodeId],
    ) -> Option<NodeId> {
        let members = cx.cluster.members.len() as u64;
        let ring = || cx.cluster.nodes().filter(|(_, member)| member.up);
        let places = ring().count() as u64;
        let own_place = ring().take_while(|&(node, _)| node < cx.me).count() as u64;
        let commit = self.objects[0].id.commit;
        let turn = match self.is_files {
            // Every node sends each part equally far round the nodes that are up, so that all get the same number.
            true => places / 2 + self.part + places - own_place,
            false => {
                commit.sequence + u64::from(commit.node.0) + u64::from(self.standby.map_or(0, |node| node.0))
            }
        };
        // To avoid many disks would crowd the commit into the few streams to the others.
        let slow = cx.cluster.nodes().filter(|&(node, _)| is_slow(slow_disks, node, cx.now)).count() as u64;
        let avoids_slow = slow <= members.div_ceil(3);
        let candidates = (0..)
            .zip(ring())
            .filter(|&(_, (node, _))| !tried.contains(&node) && rule.gains_from(expected, node));
        let best = candidates.min_by_key(|&(place, (node, member))| {
            (
                rule.crowds(expected, node),
                avoids_slow && is_slow(slow_disks, node, cx.now),
                member.membership != Membership::Active,
                // A standby in this node's site is the target of a move, and needs the copy more.
                Some(node) != self.standby,
                node != cx.me,
                // Or all that passes over slow nodes would go to the next one, and make that slow too.
                dealt.get(&node).copied().unwrap_or(0),
                (place + turn) % places,
            )
        });
        best.map(|(_, (node, _))| node)
    }
}

pub(super) fn is_slow(slow_disks: &SlowDisks, node: NodeId, now: SteadyTime) -> bool {
    slow_disks.get(&node).is_some_and(|&until| now < until)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use super::*;
    use crate::copies::rule::tests::cluster;
    use crosstap_protocol::ids::{CommitId, ShardId};
    use crosstap_timing::SECOND;

    /// Node 0 stores one file.
    struct Case {
        cx: Context,
        replication: Replication,
        slow_disks: SlowDisks,
        requests: BTreeMap<u16, RequestId>,
    }

    impl Case {
        fn new(sites: &str, sequence: u64) -> Case {
            let cx = Context::for_test(NodeId(0), cluster(sites));
            let id = ObjectId {
                commit: CommitId { node: NodeId(0), epoch: 1, sequence },
                content: Content::File(0),
            };
            let replication = Replication::new(&cx, vec![Object::new(id, vec![0; 10].into())]);
            Case { cx, replication, slow_disks: SlowDisks::new(), requests: BTreeMap::new() }
        }

        /// The file's holders, once it has enough.
        fn poll(&mut self, elapsed: Micros) -> Option<Vec<u16>> {
            self.cx.now = SteadyTime::ZERO + elapsed;
            let stored = self.replication.poll(&mut self.cx, &mut self.slow_disks);
            for output in self.cx.outputs.drain(..) {
                let Output::Store { request, node, .. } = output else { panic!("it only stores") };
                self.requests.insert(node.0, request);
            }
            Some(stored?.into_values().next()?.holders.iter().map(|node| node.0).collect())
        }

        fn answer(&mut self, node: u16, synced: bool) {
            self.replication.handle_stored(&self.cx, self.requests.remove(&node).unwrap(), synced);
        }

        fn asked(&self) -> Vec<u16> {
            self.requests.keys().copied().collect()
        }
    }

    #[test]
    fn a_commit_goes_to_the_own_disk_and_one_in_another_site() {
        let mut case = Case::new("aab", 1);
        assert_eq!((case.poll(Micros::ZERO), case.asked()), (None, vec![0, 2]));
        case.answer(2, true);
        assert_eq!(case.poll(MICROSECOND), None);
        case.answer(0, true);
        assert_eq!(case.poll(Micros::from_micros(2)), Some(vec![0, 2]));
    }

    #[test]
    fn each_large_file_goes_to_another_node() {
        let mut case = Case::new("abcdefg", 1);
        let commit = CommitId { node: NodeId(0), epoch: 1, sequence: 1 };
        let file = |(index, len)| {
            Object::new(ObjectId { commit, content: Content::File(index) }, vec![0; len].into())
        };
        let lens = [LARGE_FILE_BYTES, 10, LARGE_FILE_BYTES, 10, LARGE_FILE_BYTES];
        case.replication = Replication::new(&case.cx, (0..).zip(lens).map(file).collect());
        case.poll(Micros::ZERO);
        assert_eq!(case.asked(), [0, 2, 3, 4]);
    }

    /// The nodes to which `me`, one of 21, sends four large files while some are `down` and some have been `slow`.
    fn targets_of_four_files(me: u16, down: Range<u16>, slow: Range<u16>) -> Vec<u16> {
        let mut case = Case::new("aaabbbcccdddeeefffggg", 1);
        case.cx.me = NodeId(me);
        for node in down {
            Arc::make_mut(&mut Arc::make_mut(&mut case.cx.cluster).members[usize::from(node)]).up = false;
        }
        case.slow_disks = slow.map(|node| (NodeId(node), SteadyTime::from_secs(1))).collect();
        let commit = CommitId { node: NodeId(me), epoch: 1, sequence: 1 };
        let bytes = bytes::Bytes::from(vec![0; LARGE_FILE_BYTES]);
        let file = |index| Object::new(ObjectId { commit, content: Content::File(index) }, bytes.clone());
        case.replication = Replication::new(&case.cx, (0..4).map(file).collect());
        case.poll(Micros::ZERO);
        case.asked().into_iter().filter(|&node| node != me).collect()
    }

    #[test]
    fn the_files_that_pass_over_slow_nodes_do_not_pile_up_at_the_next() {
        for first_slow in 3..18 {
            assert_eq!(targets_of_four_files(0, 0..0, first_slow..first_slow + 3).len(), 4);
        }
    }

    #[test]
    fn all_nodes_get_as_many_files_while_a_site_is_down() {
        let targets: Vec<_> = (3..21).flat_map(|me| targets_of_four_files(me, 0..3, 0..0)).collect();
        for node in 3..21 {
            assert_eq!(targets.iter().filter(|&&target| target == node).count(), 4, "{node}");
        }
    }

    #[test]
    fn no_node_gets_the_files_of_two_others() {
        for sites in ["aaabbbcccdddeeefffggg", "abcdefgabcdefgabcdefg", "abcabc", "abc"] {
            let target = |me| {
                let mut case = Case::new(sites, u64::from(me * me));
                case.cx.me = NodeId(me);
                // A slow node is not passed over. Its files would slow its neighbour down, and then the next one.
                let members = &mut Arc::make_mut(&mut case.cx.cluster).members;
                Arc::make_mut(&mut members[1]).capacity = 80;
                case.poll(Micros::ZERO);
                case.asked().into_iter().find(|&node| node != me)
            };
            assert_eq!(BTreeSet::from_iter((0..sites.len() as u16).filter_map(target)).len(), sites.len());
        }
    }

    #[test]
    fn when_the_first_two_disks_are_slow_no_two_of_one_site_finish_the_commit() {
        for sequence in 1..=21 {
            let mut case = Case::new("aaabbbcccdddeeefffggg", sequence);
            case.poll(Micros::ZERO);
            case.poll(Micros::from_millis(1_100));
            let asked = case.asked();
            assert_eq!(asked.len(), 4);
            for (answered, &node) in (1..).zip(&asked) {
                case.answer(node, true);
                let is_spread = asked[..answered].iter().any(|other| other / 3 != 0);
                assert_eq!(
                    case.poll(Micros::from_millis(1_200)).is_some(),
                    is_spread,
                    "{:?}",
                    &asked[..answered]
                );
            }
        }
    }

    #[test]
    fn the_only_disk_of_a_second_site_cannot_stop_commits() {
        let mut case = Case::new("aab", 1);
        case.poll(Micros::ZERO);
        case.answer(0, true);
        case.answer(2, false);
        assert_eq!((case.poll(MICROSECOND), case.asked()), (None, vec![1]));
        case.answer(1, true);
        assert_eq!(case.poll(Micros::from_micros(2)), Some(vec![0, 1]));
    }

    #[test]
    fn a_disk_that_was_slow_is_passed_over_by_later_commits_until_its_time_is_up() {
        let mut first = Case::new("abc", 1);
        first.poll(Micros::ZERO);
        first.answer(0, true);
        let slow = first.asked()[0];
        first.poll(Micros::from_millis(1_100));
        for (elapsed_ms, is_asked) in [(21_000, false), (21_200, true)] {
            let mut later = Case { slow_disks: first.slow_disks.clone(), ..Case::new("abc", 1) };
            later.poll(Micros::from_millis(elapsed_ms));
            assert_eq!((later.asked().len(), later.asked().contains(&slow)), (2, is_asked));
        }
    }

    #[test]
    fn a_commit_finishes_on_two_other_disks_when_the_own_one_fails() {
        let mut case = Case::new("abc", 1);
        case.poll(Micros::ZERO);
        case.answer(0, false);
        assert_eq!((case.poll(MICROSECOND), case.asked()), (None, vec![1, 2]));
        case.answer(1, true);
        case.answer(2, true);
        assert_eq!(case.poll(Micros::from_micros(2)), Some(vec![1, 2]));
    }

    /// Node 0 stores a delta for each of four standbys.
    fn four_standbys(sites: &str) -> Case {
        let mut case = Case::new(sites, 1);
        let shard = |node| crate::state::Shard { standby: Some(NodeId(node)), ..Default::default() }.into();
        Arc::make_mut(&mut case.cx.cluster).shards = (1..=4).map(shard).collect();
        let commit = CommitId { node: NodeId(0), epoch: 1, sequence: 1 };
        let id = |shard| ObjectId { commit, content: Content::Delta(ShardId(shard)) };
        let deltas = (0..4).map(|shard| Object::new(id(shard), vec![0; 10].into()));
        case.replication = Replication::new(&case.cx, deltas.collect());
        case
    }

    #[test]
    fn when_most_stores_are_slow_only_one_that_is_far_slower_is_repeated() {
        let mut case = four_standbys("abcde");
        case.poll(Micros::ZERO);
        case.answer(0, true);
        assert_eq!((case.poll(2 * SECOND), case.cx.last_request), (None, 5));
        [1, 2, 3].into_iter().for_each(|node| case.answer(node, true));
        assert_eq!((case.poll(6 * SECOND - MICROSECOND), case.cx.last_request), (None, 5));
        assert_eq!((case.poll(6 * SECOND), case.cx.last_request), (None, 6));
    }

    #[test]
    fn among_three_nodes_two_slow_disks_do_not_get_each_others_stores() {
        let mut case = Case::new("abc", 1);
        let shard = |node| crate::state::Shard { standby: Some(NodeId(node)), ..Default::default() }.into();
        Arc::make_mut(&mut case.cx.cluster).shards = (1..=2).map(shard).collect();
        let commit = CommitId { node: NodeId(0), epoch: 1, sequence: 1 };
        let contents = [Content::Delta(ShardId(0)), Content::Delta(ShardId(1)), Content::File(0)];
        let objects = contents.map(|content| Object::new(ObjectId { commit, content }, vec![0; 10].into()));
        case.replication = Replication::new(&case.cx, objects.into());
        case.poll(Micros::ZERO);
        let own = case.replication.attempts.iter().filter(|(_, attempt)| attempt.node == NodeId(0));
        let own: Vec<_> = own.map(|(&request, _)| request).collect();
        own.into_iter().for_each(|request| case.replication.handle_stored(&case.cx, request, true));
        assert_eq!((case.poll(2 * SECOND), case.cx.last_request), (None, 5));
        case.answer(1, true);
        assert_eq!((case.poll(6 * SECOND - MICROSECOND), case.cx.last_request), (None, 5));
        assert!(case.poll(6 * SECOND).is_none() && case.cx.last_request > 5);
    }

    #[test]
    fn the_own_disk_does_not_count_among_the_quick_ones() {
        let mut case = four_standbys("abcde");
        case.poll(Micros::ZERO);
        [0, 1].into_iter().for_each(|node| case.answer(node, true));
        case.poll(SECOND / 2);
        case.answer(2, true);
        assert_eq!(case.replication.finished.len(), 2);
        assert_eq!((case.poll(SECOND * 5 / 4), case.cx.last_request), (None, 5));
    }

    #[test]
    fn when_most_disks_have_been_slow_each_standby_still_gets_its_own_copies() {
        let mut case = four_standbys("abcde");
        case.slow_disks = (1..=3).map(|node| (NodeId(node), SteadyTime::from_secs(1))).collect();
        case.poll(Micros::ZERO);
        assert_eq!(case.asked(), [0, 1, 2, 3, 4]);
    }

    #[test]
    fn a_standby_in_the_own_site_gets_its_copy_in_place_of_the_own_disk() {
        let mut case = four_standbys("aabcd");
        case.poll(Micros::ZERO);
        case.asked().into_iter().for_each(|node| case.answer(node, true));
        let holders = case.poll(MICROSECOND).unwrap();
        assert!(matches!(holders[..], [1, 2..=4] | [2..=4, 1]), "{holders:?}");
    }

    #[test]
    fn a_failed_disk_is_asked_again_if_there_is_no_other() {
        let mut case = Case::new("a", 1);
        case.poll(Micros::ZERO);
        case.answer(0, false);
        assert_eq!((case.poll(HEARTBEAT - MICROSECOND), case.asked()), (None, vec![]));
        assert_eq!((case.poll(HEARTBEAT), case.asked()), (None, vec![0]));
    }
}
