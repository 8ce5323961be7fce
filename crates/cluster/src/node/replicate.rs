//! Gets one commit's objects onto two disks each, going around disks that are slow, full or gone.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::io::{Context, Output, RequestId};
use crate::copy_rule::CopyRule;
use crate::object::Object;
use crate::state::ObjectRef;
use crosstap_protocol::ids::{Content, NodeId, ObjectId};
use crosstap_protocol::status::Membership;
use crosstap_timing::{HEARTBEAT_US, SECOND, STORE_WAIT_US, SteadyTime};

/// What each byte of a commit adds to the time that a disk may take before another is tried too.
const STORE_BYTES_PER_US: u64 = 50;

/// How long a disk that was slow or failed is the last choice.
const SLOW_DISK_US: u64 = 20 * SECOND;

/// The nodes whose disks were lately slow or failed, each with the time until which it is the last choice.
pub(super) type SlowDisks = BTreeMap<NodeId, SteadyTime>;

pub(super) struct Replication {
    groups: Vec<Group>,
    attempts: BTreeMap<RequestId, Attempt>,
    started_at: SteadyTime,
    wait_us: u64,
}

/// Objects that go to the same disks.
struct Group {
    objects: Vec<Object>,
    /// Files leave the disk long before deltas do, so they do not share a pack file.
    is_files: bool,
    standby: Option<NodeId>,
    holders: SmallVec<[NodeId; 2]>,
}

struct Attempt {
    node: NodeId,
    groups: Vec<usize>,
    since: SteadyTime,
    failed: bool,
}

impl Replication {
    pub fn new(cx: &Context, objects: Vec<Object>) -> Replication {
        let bytes: u64 = objects.iter().map(|object| object.bytes.len() as u64).sum();
        let mut groups: BTreeMap<_, Vec<Object>> = BTreeMap::new();
        for object in objects {
            let key = match object.id.content {
                Content::Delta(shard) => (false, cx.cluster.shard(shard).standby),
                Content::File(_) => (true, None),
            };
            groups.entry(key).or_default().push(object);
        }
        let group =
            |((is_files, standby), objects)| Group { objects, is_files, standby, holders: SmallVec::new() };
        Replication {
            groups: groups.into_iter().map(group).collect(),
            attempts: BTreeMap::new(),
            started_at: cx.now,
            wait_us: STORE_WAIT_US + bytes / STORE_BYTES_PER_US,
        }
    }

    /// Whether the objects have taken longer than disks and links that keep up would need.
    pub fn is_overdue(&self, now: SteadyTime) -> bool {
        now >= self.started_at + self.wait_us
    }

    pub fn handle_stored(&mut self, cx: &Context, request: RequestId, synced: bool) {
        if synced && let Some(attempt) = self.attempts.remove(&request) {
            attempt.groups.iter().for_each(|&group| self.groups[group].holders.push(attempt.node));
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
        self.attempts.retain(|_, attempt| !attempt.failed || cx.now < attempt.since + HEARTBEAT_US);
        let is_pending = |attempt: &Attempt| {
            !attempt.failed && cx.now < attempt.since + self.wait_us && cx.cluster.member(attempt.node).up
        };
        let mut expected: Vec<_> = self.groups.iter().map(|group| group.holders.to_vec()).collect();
        let mut tried = expected.clone();
        for attempt in self.attempts.values() {
            attempt.groups.iter().for_each(|&group| tried[group].push(attempt.node));
            if is_pending(attempt) {
                attempt.groups.iter().for_each(|&group| expected[group].push(attempt.node));
            } else {
                slow_disks.insert(attempt.node, cx.now + SLOW_DISK_US);
            }
        }
        let mut stores: BTreeMap<(NodeId, bool), Vec<usize>> = BTreeMap::new();
        for (index, group) in self.groups.iter().enumerate() {
            while let Some(node) = group.next_holder(cx, rule, slow_disks, &expected[index], &tried[index]) {
                expected[index].push(node);
                tried[index].push(node);
                stores.entry((node, group.is_files)).or_default().push(index);
            }
        }
        for ((node, _), groups) in stores {
            let objects =
                groups.iter().flat_map(|&group| self.groups[group].objects.iter().cloned()).collect();
            let request = cx.request(|request| Output::Store { request, node, objects });
            self.attempts.insert(request, Attempt { node, groups, since: cx.now, failed: false });
        }
        None
    }
}

impl Group {
    /// Prefers a disk in another site to a quick one, since the loss of a site must not take both copies.
    fn next_holder(
        &self,
        cx: &Context,
        rule: CopyRule,
        slow_disks: &SlowDisks,
        expected: &[NodeId],
        tried: &[NodeId],
    ) -> Option<NodeId> {
        let members = cx.cluster.members.len() as u64;
        let commit = self.objects[0].id.commit;
        let turn =
            commit.sequence + u64::from(commit.node.0) + u64::from(self.standby.map_or(0, |node| node.0));
        let candidates = cx
            .cluster
            .nodes()
            .filter(|&(node, member)| member.up && !tried.contains(&node) && rule.gains_from(expected, node));
        let best = candidates.min_by_key(|&(node, member)| {
            (
                rule.crowds(expected, node),
                is_slow(slow_disks, node, cx.now),
                member.membership != Membership::Active,
                node != cx.me,
                Some(node) != self.standby,
                (u64::from(node.0) + turn) % members,
            )
        });
        best.map(|(node, _)| node)
    }
}

fn is_slow(slow_disks: &SlowDisks, node: NodeId, now: SteadyTime) -> bool {
    slow_disks.get(&node).is_some_and(|&until| now < until)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copy_rule::tests::cluster;
    use crosstap_protocol::ids::CommitId;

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
        fn poll(&mut self, elapsed_us: u64) -> Option<Vec<u16>> {
            self.cx.now = SteadyTime::from_micros(elapsed_us);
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
        assert_eq!((case.poll(0), case.asked()), (None, vec![0, 2]));
        case.answer(2, true);
        assert_eq!(case.poll(1), None);
        case.answer(0, true);
        assert_eq!(case.poll(2), Some(vec![0, 2]));
    }

    #[test]
    fn when_the_first_two_disks_are_slow_no_two_of_one_site_finish_the_commit() {
        for sequence in 1..=21 {
            let mut case = Case::new("aaabbbcccdddeeefffggg", sequence);
            case.poll(0);
            case.poll(1_100_000);
            let asked = case.asked();
            assert_eq!(asked.len(), 4);
            for (answered, &node) in (1..).zip(&asked) {
                case.answer(node, true);
                let is_spread = asked[..answered].iter().any(|other| other / 3 != 0);
                assert_eq!(case.poll(1_200_000).is_some(), is_spread, "{:?}", &asked[..answered]);
            }
        }
    }

    #[test]
    fn the_only_disk_of_a_second_site_cannot_stop_commits() {
        let mut case = Case::new("aab", 1);
        case.poll(0);
        case.answer(0, true);
        case.answer(2, false);
        assert_eq!((case.poll(1), case.asked()), (None, vec![1]));
        case.answer(1, true);
        assert_eq!(case.poll(2), Some(vec![0, 1]));
    }

    #[test]
    fn a_disk_that_was_slow_is_passed_over_by_later_commits_until_its_time_is_up() {
        let mut first = Case::new("abc", 1);
        first.poll(0);
        first.answer(0, true);
        let slow = first.asked()[0];
        first.poll(1_100_000);
        for (elapsed_us, is_asked) in [(21_000_000, false), (21_200_000, true)] {
            let mut later = Case { slow_disks: first.slow_disks.clone(), ..Case::new("abc", 1) };
            later.poll(elapsed_us);
            assert_eq!((later.asked().len(), later.asked().contains(&slow)), (2, is_asked));
        }
    }

    #[test]
    fn a_commit_finishes_on_two_other_disks_when_the_own_one_fails() {
        let mut case = Case::new("abc", 1);
        case.poll(0);
        case.answer(0, false);
        assert_eq!((case.poll(1), case.asked()), (None, vec![1, 2]));
        case.answer(1, true);
        case.answer(2, true);
        assert_eq!(case.poll(2), Some(vec![1, 2]));
    }

    #[test]
    fn a_failed_disk_is_asked_again_if_there_is_no_other() {
        let mut case = Case::new("a", 1);
        case.poll(0);
        case.answer(0, false);
        assert_eq!((case.poll(HEARTBEAT_US - 1), case.asked()), (None, vec![]));
        assert_eq!((case.poll(HEARTBEAT_US), case.asked()), (None, vec![0]));
    }
}
