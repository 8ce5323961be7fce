//! Deletes the objects on this node's disk that are no longer needed, replaces lost copies, and says which it lacks.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::disk_health::{DiskEvent, DiskHealth};
use super::fetch::Fetcher;
use super::scrub::Scrubber;
use super::standby;
use crate::budget::MAX_COMMITS_IN_FLIGHT;
use crate::copies::rule::{CopyRule, holders_where};
use crate::node::{Context, Output, PackId, RequestId};
use crate::object::Object;
use crate::state::{Command, ObjectRef};
use crosstap_protocol::ids::{CommitId, CommitRange, Content, NodeId, ObjectId, ObjectKey};
use crosstap_protocol::messages::{DiskState, Inventory};
use crosstap_protocol::status::Membership;
use crosstap_timing::{Micros, SECOND, SteadyTime};

const SURVEY: Micros = SECOND;

/// A holder that is down for less than this is expected back with its disk.
const ABSENCE: Micros = Micros::from_secs(10);

/// If no lacking copy is made for this long, one more node tries each. The first may have a full disk.
const STALL: Micros = Micros::from_secs(10);

/// A write to this node's disk counts as refused after this long. Links to other nodes have their own time limits.
const HUNG_WRITE: Micros = Micros::from_secs(10);

const REPAIRS_AT_ONCE: usize = 1024;

#[derive(Default)]
pub(crate) struct Copies {
    packs: BTreeMap<PackId, Vec<ObjectKey>>,
    /// What could not be read from each. It stays on the disk until it is stored anew, since a later read may succeed.
    damaged: BTreeMap<PackId, Vec<ObjectKey>>,
    disk: DiskHealth,
    down_since: BTreeMap<NodeId, SteadyTime>,
    next_survey: SteadyTime,
    /// The objects that lack a copy and are not this node's, each with the number of stalls that it has been through.
    short: BTreeMap<ObjectId, usize>,
    /// When a lacking copy was last made, or none was lacking, or a stall was counted.
    stall_from: SteadyTime,
    fetching: BTreeSet<ObjectId>,
    fetched: Vec<Object>,
    storing: BTreeMap<RequestId, Write>,
    /// Writes to this node's disk that are no longer waited for, and have not returned.
    hung: BTreeSet<RequestId>,
    /// For objects that this disk is to get, the nodes that have supplied them, or have synced them for this one.
    confirmed: BTreeMap<ObjectId, BTreeSet<NodeId>>,
    /// How often this node's disk has refused its copies. So other disks are tried in turn.
    refusals: usize,
    scrubber: Scrubber,
    /// See [`Inventory::doubtful`].
    doubtful: Vec<CommitRange>,
    /// What the disk lacked at the last look, and when the next is due.
    lacking: Vec<ObjectId>,
    next_look: SteadyTime,
}

struct Write {
    node: NodeId,
    objects: Vec<Object>,
    since: SteadyTime,
}

/// A survey goes through every delta of every shard. With very many, it must leave the node time to answer.
fn survey_interval(cx: &Context) -> Micros {
    SURVEY * (1 + cx.cluster.shards.len() as u64 / 10_000)
}

impl Copies {
    pub fn handle_holding(&mut self, pack: PackId, keys: Vec<ObjectKey>) {
        self.packs.insert(pack, keys);
    }

    /// Takes the first state that is known to be newer than this process. Each node may have begun its next
    /// [`MAX_COMMITS_IN_FLIGHT`] commits by then. All others begin later, and cannot have been stored by an earlier process.
    pub fn handle_first_boot(&mut self, cx: &Context) {
        let others = cx.cluster.nodes().filter(|&(node, member)| member.up && node != cx.me);
        self.doubtful = others
            .map(|(node, member)| CommitId { node, epoch: member.epoch, sequence: member.last_commit + 1 })
            .map(|first| CommitRange { first, count: MAX_COMMITS_IN_FLIGHT as u64 })
            .collect();
    }

    pub fn inventory(&mut self, cx: &Context) -> Inventory {
        if cx.now >= self.next_look {
            self.next_look = cx.now + survey_interval(cx);
            let undecided = |&commits: &CommitRange| {
                std::iter::successors(Some(commits), CommitRange::rest)
                    .find(|rest| !cx.cluster.is_decided(rest.first))
            };
            self.doubtful = self.doubtful.iter().filter_map(undecided).collect();
            let on_disk: BTreeSet<_> = self.packs.values().flatten().collect();
            let listed = cx.cluster.objects().filter(|object| object.holders.contains(&cx.me));
            self.lacking =
                listed.filter(|object| !on_disk.contains(&object.key())).map(|object| object.id).collect();
            self.lacking.sort_unstable();
        }
        let (lacking, doubtful) = (self.lacking.clone(), self.doubtful.clone());
        let disk = self.disk.state(cx.now);
        let is_checked = self.scrubber.is_checked(cx.now) && disk != DiskState::Damaging;
        Inventory { is_checked, disk, lacking, doubtful }
    }

    pub fn handle_damaged(&mut self, pack: PackId, damaged: ObjectId, now: SteadyTime) {
        if let Some(keys) = self.packs.get_mut(&pack) {
            self.damaged.entry(pack).or_default().extend(keys.extract_if(.., |key| key.id == damaged));
        }
        self.next_look = SteadyTime::ZERO;
        self.handle_disk(DiskEvent::Damaged, now);
    }

    pub fn handle_disk(&mut self, event: DiskEvent, now: SteadyTime) {
        self.disk.handle(event, now);
        if event == DiskEvent::Damaged {
            self.scrubber.handle_damaged();
        }
    }

    pub fn handle_scrubbed(&mut self, now: SteadyTime) {
        self.scrubber.handle_scrubbed(now);
    }

    pub fn handle_fetched(&mut self, object: &Object, source: Option<NodeId>) {
        if self.fetching.remove(&object.id) {
            self.confirmed.entry(object.id).or_default().extend(source);
            self.fetched.push(object.clone());
        }
    }

    pub fn handle_stored(&mut self, cx: &mut Context, request: RequestId, synced: bool) {
        self.hung.remove(&request);
        match self.storing.remove(&request) {
            Some(Write { node, objects, .. }) if node == cx.me && !synced => self.pass_on(cx, objects),
            Some(Write { node: holder, objects, .. }) if holder != cx.me && synced => {
                let object_ids: Vec<_> = objects.iter().map(|object| object.id).collect();
                object_ids.iter().for_each(|&id| _ = self.confirmed.entry(id).or_default().insert(holder));
                cx.emit(Output::Propose(Command::Copied { holder, object_ids }));
            }
            _ => {}
        }
    }

    fn store(&mut self, cx: &mut Context, node: NodeId, objects: Vec<Object>) {
        let request = cx.request(|request| Output::Store { request, node, objects: objects.clone() });
        self.storing.insert(request, Write { node, objects, since: cx.now });
    }

    /// Sends objects that this node's disk has refused to other disks. No other node would repair them, since the cluster
    /// state lists this one as a holder. Only confirmed copies count, because another holder's disk may be failing too.
    fn pass_on(&mut self, cx: &mut Context, objects: Vec<Object>) {
        let (rule, mut packs) = (CopyRule::of(&cx.cluster), BTreeMap::<_, Vec<_>>::new());
        for object in objects {
            let listed = cx.cluster.object(object.id).filter(|listed| listed.holders.contains(&cx.me));
            let mut nodes =
                listed.map_or(Vec::new(), |listed| self.repairers(cx, &self.as_confirmed(listed), rule));
            nodes.retain(|&node| node != cx.me);
            if !nodes.is_empty() {
                packs.entry(nodes[self.refusals % nodes.len()]).or_default().push(object);
            }
        }
        self.refusals += 1;
        packs.into_iter().for_each(|(node, objects)| self.store(cx, node, objects));
    }

    /// The object with only those holders that this node has seen to have it.
    fn as_confirmed(&self, object: &ObjectRef) -> ObjectRef {
        ObjectRef {
            holders: self.confirmed.get(&object.id).into_iter().flatten().copied().collect(),
            ..*object
        }
    }

    /// Checks the disk, and starts or continues repairs. An outdated cluster state does no harm.
    pub fn tick(&mut self, cx: &mut Context, fetcher: &mut Fetcher, budget_bytes: u64) {
        self.scrubber.tick(cx, &self.packs);
        let hangs = |(_, write): &(_, &Write)| write.node == cx.me && cx.now >= write.since + HUNG_WRITE;
        if let Some((&request, _)) = self.storing.iter().find(hangs) {
            self.handle_stored(cx, request, false);
            self.hung.insert(request);
        }
        if !self.storing.is_empty() {
            return;
        }
        if !self.fetched.is_empty() {
            let objects = std::mem::take(&mut self.fetched);
            // Each write that hangs keeps its objects in memory.
            if self.hung.is_empty() || matches!(self.disk.state(cx.now), DiskState::Sound { .. }) {
                self.store(cx, cx.me, objects);
            } else {
                self.pass_on(cx, objects);
            }
        } else if cx.now >= self.next_survey {
            self.next_survey = cx.now + survey_interval(cx);
            self.repair(cx, fetcher, budget_bytes);
        }
    }

    pub fn collect_garbage(&mut self, cx: &mut Context) {
        self.damaged.retain(|_, keys| !keys.iter().all(|&key| cx.cluster.is_garbage(key)));
        self.packs.retain(|&pack, keys| {
            let needed =
                self.damaged.contains_key(&pack) || !keys.iter().all(|&key| cx.cluster.is_garbage(key));
            if !needed {
                cx.emit(Output::Delete { pack });
            }
            needed
        });
    }

    fn repair(&mut self, cx: &mut Context, fetcher: &mut Fetcher, mut budget_bytes: u64) {
        let cluster = cx.cluster.clone();
        self.down_since.retain(|&node, _| !cluster.member(node).up);
        for (node, _) in cluster.nodes().filter(|(_, member)| !member.up) {
            self.down_since.entry(node).or_insert(cx.now);
        }
        // Only stuck fetches are kept. The others are added again below, and so count against the budget.
        let stuck: BTreeSet<_> = fetcher.unreadable().collect();
        self.fetching.retain(|id| stuck.contains(id));
        let on_disk: BTreeSet<_> = self.packs.values().flatten().collect();
        self.damaged.values_mut().for_each(|keys| keys.retain(|key| !on_disk.contains(key)));
        self.confirmed
            .retain(|&id, _| cluster.object(id).is_some_and(|object| !on_disk.contains(&object.key())));
        let rule = CopyRule::of(&cluster);
        let (mut copied, mut wanted, mut started) = (Vec::new(), Vec::new(), 0);
        let was_short = std::mem::take(&mut self.short);
        let mut is_moving = was_short.is_empty();
        for object in cluster.objects() {
            let listed = object.holders.contains(&cx.me);
            let repairers = if listed { Vec::new() } else { self.repairers(cx, object, rule) };
            let stalls = was_short.get(&object.id).copied();
            if repairers.is_empty() {
                is_moving |= stalls.is_some();
            } else {
                self.short.insert(object.id, stalls.unwrap_or(0));
            }
            if !listed && !repairers.iter().take(1 + stalls.unwrap_or(0)).any(|&node| node == cx.me) {
                continue;
            }
            if on_disk.contains(&object.key()) {
                copied.extend((!listed).then_some(object.id));
            } else {
                wanted.push(object);
            }
        }
        // What has been passed on must not use up the budget of a disk that stays full.
        wanted.sort_by_cached_key(|object| rule.is_met(&self.holders(cx, &self.as_confirmed(object))));
        for object in wanted {
            if budget_bytes > 0 && started < REPAIRS_AT_ONCE && self.fetching.insert(object.id) {
                (budget_bytes, started) = (budget_bytes.saturating_sub(object.len), started + 1);
                fetcher.want(cx, object.id);
            }
        }
        budget_bytes = budget_bytes.min(cx.link.advance_bytes(cx.now));
        for object in standby::lacking_deltas(&cluster, cx.me) {
            if on_disk.contains(&object.key()) {
                copied.push(object.id);
            } else if budget_bytes > 0 && self.fetching.insert(object.id) {
                budget_bytes = budget_bytes.saturating_sub(object.len);
                fetcher.want(cx, object.id);
            }
        }
        if is_moving {
            self.stall_from = cx.now;
        } else if cx.now >= self.stall_from + STALL {
            self.stall_from = cx.now;
            self.short.values_mut().for_each(|stalls| *stalls += 1);
        }
        if !copied.is_empty() {
            cx.emit(Output::Propose(Command::Copied { holder: cx.me, object_ids: copied }));
        }
    }

    /// The holders that are active, and have not been down for long.
    fn holders(&self, cx: &Context, object: &ObjectRef) -> SmallVec<[NodeId; 2]> {
        holders_where(object, |node| {
            cx.cluster.member(node).membership == Membership::Active
                && self.down_since.get(&node).is_none_or(|&since| cx.now < since + ABSENCE)
        })
    }

    /// The nodes that could make a copy that is lacking, the best first. All nodes come to the same order,
    /// since it depends on the object alone, and not on where the shard is placed by now.
    fn repairers(&self, cx: &Context, object: &ObjectRef, rule: CopyRule) -> Vec<NodeId> {
        let holders = self.holders(cx, object);
        if rule.is_met(&holders) {
            return Vec::new();
        }
        let index = match object.id.content {
            Content::Delta(shard) => u32::from(shard.0),
            Content::File(index) => index,
        };
        let turn = object.id.commit.sequence + u64::from(index);
        let candidates = cx.cluster.nodes().filter(|&(node, member)| {
            member.up
                && member.membership == Membership::Active
                && !object.holders.contains(&node)
                && rule.gains_from(&holders, node)
        });
        let mut nodes: Vec<_> = candidates.map(|(node, _)| node).collect();
        nodes.sort_by_key(|&node| {
            (rule.crowds(&holders, node), (u64::from(node.0) + turn) % cx.cluster.members.len() as u64)
        });
        nodes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copies::rule::tests::cluster;
    use crate::state::ClusterState;
    use crosstap_protocol::ids::ShardId;
    use crosstap_timing::{CaptureTime, MICROSECOND};

    fn repairer(sites: &str, holders: &[u16], down: &[u16], down_for: Micros) -> Option<u16> {
        let mut cluster = cluster(sites);
        down.iter()
            .for_each(|&node| std::sync::Arc::make_mut(&mut cluster.members[usize::from(node)]).up = false);
        let cx = Context { now: SteadyTime::ZERO + down_for, ..Context::for_test(NodeId(0), cluster) };
        let id = ObjectId {
            commit: CommitId { node: NodeId(0), epoch: 1, sequence: 1 },
            content: Content::File(0),
        };
        let copies = Copies {
            down_since: down.iter().map(|&node| (NodeId(node), SteadyTime::ZERO)).collect(),
            ..Copies::default()
        };
        let holders = holders.iter().copied().map(NodeId).collect();
        copies
            .repairers(&cx, &Object::new(id, Default::default()).to_ref(holders), CopyRule::of(&cx.cluster))
            .first()
            .map(|node| node.0)
    }

    #[test]
    fn two_copies_in_one_site_get_a_third_in_another() {
        assert_eq!(repairer("aaab", &[0, 1], &[], Micros::ZERO), Some(3));
        assert_eq!(repairer("aaab", &[0, 3], &[], Micros::ZERO), None);
        assert_eq!(repairer("aaab", &[0, 1], &[3], Micros::ZERO), None);
    }

    #[test]
    fn a_holder_is_replaced_once_it_has_stayed_away() {
        assert_eq!(repairer("aabb", &[0, 2], &[2], ABSENCE - MICROSECOND), None);
        assert_eq!(repairer("aabb", &[0, 2], &[2], ABSENCE), Some(3));
        assert_eq!(repairer("aab", &[0, 2], &[2], ABSENCE), Some(1));
    }

    /// A cluster whose only object is a delta of node 0's first commit, on nodes 0 and 1. Node 1 is this one.
    fn holder_of_a_delta() -> (Context, Object) {
        let commit = CommitId { node: NodeId(0), epoch: 0, sequence: 1 };
        let object =
            Object::new(ObjectId { commit, content: Content::Delta(ShardId(0)) }, vec![1; 10].into());
        let mut cluster = cluster("ab");
        std::sync::Arc::make_mut(&mut cluster.members[0]).last_commit = 1;
        std::sync::Arc::make_mut(&mut cluster.shards[0]).chain = vec![crate::state::Delta {
            object: object.to_ref([NodeId(0), NodeId(1)].into()),
            position: CaptureTime::from_secs(1),
            open_connections: 0,
        }];
        (Context::for_test(NodeId(1), cluster), object)
    }

    #[test]
    fn a_damaged_copy_is_fetched_and_stored_again_and_an_intact_one_is_left_alone() {
        let ((mut cx, object), mut copies) = (holder_of_a_delta(), Copies::default());
        let fetcher = &mut Fetcher::default();
        copies.handle_holding(7, vec![object.key()]);
        copies.repair(&mut cx, fetcher, 100);
        assert!(cx.outputs.is_empty());

        copies.handle_damaged(7, object.id, cx.now);
        copies.repair(&mut cx, fetcher, 100);
        assert!(matches!(cx.outputs.pop_back(), Some(Output::Fetch { key, .. }) if key == object.key()));
        copies.handle_fetched(&object, Some(NodeId(0)));
        copies.tick(&mut cx, fetcher, 100);
        let Some(Output::Store { node, objects, .. }) = cx.outputs.pop_back() else {
            panic!("nothing is stored")
        };
        assert_eq!((node, &objects[0].bytes), (NodeId(1), &object.bytes));
    }

    #[test]
    fn a_copy_that_could_not_be_read_is_deleted_only_once_it_is_stored_anew() {
        let ((mut cx, object), mut copies) = (holder_of_a_delta(), Copies::default());
        copies.handle_holding(7, vec![object.key()]);
        copies.handle_damaged(7, object.id, cx.now);
        for is_deleted in [false, true] {
            copies.repair(&mut cx, &mut Fetcher::default(), 0);
            copies.collect_garbage(&mut cx);
            assert_eq!(matches!(cx.outputs.pop_back(), Some(Output::Delete { pack: 7 })), is_deleted);
            copies.handle_holding(8, vec![object.key()]);
        }
    }

    #[test]
    fn a_copy_whose_write_never_returns_is_passed_on() {
        let ((mut cx, object), mut copies) = (holder_of_a_delta(), Copies::default());
        cx.cluster = ClusterState { shards: cx.cluster.shards.clone(), ..cluster("abb") }.into();
        let mut tried = Vec::new();
        for _ in 0..60 {
            cx.now += SURVEY;
            copies.tick(&mut cx, &mut Fetcher::default(), 100);
            copies.handle_fetched(&object, Some(NodeId(0)));
            while let Some(output) = cx.outputs.pop_front() {
                let Output::Store { request, node, .. } = output else { continue };
                tried.push(node.0);
                if node != cx.me {
                    copies.handle_stored(&mut cx, request, true);
                }
            }
        }
        assert_eq!(tried, [1, 2]);
    }

    #[test]
    fn a_holder_that_cannot_write_its_copy_again_passes_it_on_until_another_node_has_it() {
        let ((mut cx, object), mut copies) = (holder_of_a_delta(), Copies::default());
        let mut state = ClusterState { shards: cx.cluster.shards.clone(), ..cluster("abbb") };
        // Where the object is stored in one round, if only the given node has room, and who is then named as a holder.
        let mut round = |state: &ClusterState, roomy: u16| {
            let (fetcher, mut tried, mut named) = (&mut Fetcher::default(), Vec::new(), Vec::new());
            (cx.cluster, cx.now) = (state.clone().into(), cx.now + SURVEY);
            copies.tick(&mut cx, fetcher, 100);
            copies.handle_fetched(&object, Some(NodeId(0)));
            copies.tick(&mut cx, fetcher, 100);
            while let Some(output) = cx.outputs.pop_front() {
                match output {
                    Output::Store { request, node, .. } => {
                        tried.push(node.0);
                        copies.handle_stored(&mut cx, request, node.0 == roomy);
                    }
                    Output::Propose(Command::Copied { holder, object_ids }) => {
                        assert_eq!(object_ids, [object.id]);
                        named.push(holder.0);
                    }
                    _ => {}
                }
            }
            (tried, named)
        };
        assert_eq!(round(&state, 1), (vec![1], vec![]));
        assert_eq!(round(&state, 2), (vec![1, 3], vec![]), "it stays on one disk");
        assert_eq!(round(&state, 2), (vec![1, 2], vec![2]));
        state.apply(&Command::Copied { holder: NodeId(2), object_ids: vec![object.id] });
        assert_eq!(round(&state, 2), (vec![1], vec![]));
    }

    #[test]
    fn two_holders_that_have_both_lost_an_object_do_not_count_each_other() {
        let ((mut cx, object), mut copies) = (holder_of_a_delta(), Copies::default());
        // Node 2 is listed too. Its disk is as empty and as full as this one.
        let mut state = ClusterState { shards: cx.cluster.shards.clone(), ..cluster("abbb") };
        state.apply(&Command::Copied { holder: NodeId(2), object_ids: vec![object.id] });
        cx.cluster = state.into();
        let mut named = Vec::new();
        for _ in 0..4 {
            cx.now += SURVEY;
            let fetcher = &mut Fetcher::default();
            copies.tick(&mut cx, fetcher, 100);
            copies.handle_fetched(&object, Some(NodeId(0)));
            copies.tick(&mut cx, fetcher, 100);
            while let Some(output) = cx.outputs.pop_front() {
                match output {
                    Output::Store { request, node, .. } => {
                        copies.handle_stored(&mut cx, request, node.0 == 3)
                    }
                    Output::Propose(Command::Copied { holder, .. }) => named.push(holder.0),
                    _ => {}
                }
            }
        }
        assert_eq!(named, [3]);
    }

    #[test]
    fn a_copy_that_was_passed_on_is_fetched_again_only_after_those_that_are_short() {
        let ((mut cx, object), mut copies) = (holder_of_a_delta(), Copies::default());
        let mut state = ClusterState { shards: cx.cluster.shards.clone(), ..cluster("abb") };
        let chain = &mut std::sync::Arc::make_mut(&mut state.shards[0]).chain;
        chain.push(chain[0].clone());
        chain[0].object.holders.push(NodeId(2));
        chain[1].object.id.commit.sequence += 1;
        copies.confirmed.insert(object.id, [0, 2].map(NodeId).into());
        cx.cluster = state.into();
        copies.repair(&mut cx, &mut Fetcher::default(), 1);
        assert!(matches!(cx.outputs.make_contiguous(), [Output::Fetch { key, .. }] if key.id != object.id));
    }

    #[test]
    fn a_new_standby_copies_a_large_shards_newest_deltas_unless_a_holder_is_down() {
        let fetched = |len: u64, is_holder_up: bool| {
            let (mut cx, object) = holder_of_a_delta();
            let mut state = cluster("abc");
            std::sync::Arc::make_mut(&mut state.members[2]).up = is_holder_up;
            let shard = std::sync::Arc::make_mut(&mut state.shards[0]);
            shard.standby = Some(cx.me);
            for sequence in 1..=3 {
                let id = ObjectId { commit: CommitId { sequence, ..object.id.commit }, ..object.id };
                let object = ObjectRef { id, len, checksum: 0, holders: [0, 2].map(NodeId).into() };
                shard.chain.push(crate::state::Delta { object, ..cx.cluster.shards[0].chain[0] });
            }
            cx.cluster = state.into();
            let mut copies = Copies::default();
            copies.repair(&mut cx, &mut Fetcher::default(), u64::MAX);
            Vec::from_iter(copies.fetching.iter().map(|id| id.commit.sequence))
        };
        assert_eq!(fetched(20 << 20, true), [2, 3]);
        assert!(fetched(20 << 20, false).is_empty() && fetched(1000, true).is_empty());
    }

    #[test]
    fn a_stale_object_with_the_same_id_is_no_copy() {
        let ((mut cx, object), mut copies) = (holder_of_a_delta(), Copies::default());
        copies.handle_holding(7, vec![Object::new(object.id, vec![2; 10].into()).key()]);
        assert_eq!(copies.inventory(&cx).lacking, [object.id]);
        copies.repair(&mut cx, &mut Fetcher::default(), 100);
        copies.collect_garbage(&mut cx);
        assert!(matches!(cx.outputs.make_contiguous(), [Output::Fetch { .. }, Output::Delete { pack: 7 }]));
    }

    #[test]
    fn every_commit_that_may_be_in_flight_at_the_start_is_doubted_until_its_objects_have_been_looked_for() {
        let ((mut cx, object), mut copies) = (holder_of_a_delta(), Copies::default());
        let committed = std::mem::replace(&mut cx.cluster, cluster("ab").into());
        copies.handle_first_boot(&cx);
        let mut doubted_and_lacking = |cx: &Context| {
            let Inventory { doubtful, lacking, .. } = copies.inventory(cx);
            let is_doubted = |&sequence: &u64| {
                doubtful.iter().any(|commits| commits.contains(CommitId { sequence, ..object.id.commit }))
            };
            (Vec::from_iter((0..9).filter(is_doubted)), lacking)
        };
        assert_eq!(doubted_and_lacking(&cx), (vec![1, 2, 3, 4], vec![]));
        cx.cluster = committed;
        assert_eq!(doubted_and_lacking(&cx), (vec![1, 2, 3, 4], vec![]));
        cx.now += SURVEY;
        assert_eq!(doubted_and_lacking(&cx), (vec![2, 3, 4], vec![object.id]));
        std::sync::Arc::make_mut(&mut cx.cluster).apply(&Command::Boot {
            node: NodeId(0),
            epoch: 0,
            nonce: 1,
        });
        cx.now += SURVEY;
        assert_eq!(doubted_and_lacking(&cx), (vec![], vec![object.id]));
    }

    #[test]
    fn a_pack_is_kept_while_any_object_in_it_is_in_use_or_may_yet_be_committed() {
        let ((mut cx, Object { id: used, checksum, .. }), mut copies) =
            (holder_of_a_delta(), Copies::default());
        let unused = ObjectId { content: Content::File(0), ..used };
        let undecided = ObjectId { commit: CommitId { sequence: 2, ..used.commit }, ..unused };
        for (pack, ids) in [(1, vec![used, unused]), (2, vec![unused]), (3, vec![undecided])] {
            copies.handle_holding(pack, ids.into_iter().map(|id| ObjectKey { id, checksum }).collect());
        }
        copies.collect_garbage(&mut cx);
        assert!(matches!(cx.outputs.make_contiguous(), [Output::Delete { pack: 2 }]));
    }

    /// The second in which each of nodes 1 to 4 first fetches one of 40 deltas of node 0 that have lost their other
    /// copy. Some other node copies one more in each of the first `busy_seconds`.
    fn first_fetches(busy_seconds: usize) -> Vec<usize> {
        let first_fetch = |me| {
            let (mut cx, object) = holder_of_a_delta();
            let mut state = cluster("abbbb");
            let delta = |index: u64| {
                let commit = CommitId { sequence: 5 * index + 1, ..object.id.commit };
                let object = Object::new(ObjectId { commit, ..object.id }, object.bytes.clone());
                crate::state::Delta {
                    object: object.to_ref([NodeId(0)].into_iter().collect()),
                    position: CaptureTime::from_secs(1),
                    open_connections: 0,
                }
            };
            std::sync::Arc::make_mut(&mut state.shards[0]).chain = (0..40).map(delta).collect();
            let (mut copies, fetcher) = (Copies::default(), &mut Fetcher::default());
            (0..100).find(|&second| {
                if second < busy_seconds {
                    std::sync::Arc::make_mut(&mut state.shards[0]).chain[second]
                        .object
                        .holders
                        .push(NodeId(4));
                }
                (cx.me, cx.cluster) = (NodeId(me), state.clone().into());
                cx.now = SteadyTime::from_secs(second as u64);
                copies.repair(&mut cx, fetcher, 1000);
                !cx.outputs.is_empty()
            })
        };
        let mut seconds: Vec<_> = (1..5).filter_map(first_fetch).collect();
        seconds.sort_unstable();
        seconds
    }

    #[test]
    fn another_node_makes_the_copies_that_the_chosen_one_does_not() {
        assert_eq!(first_fetches(0), [0, 11, 21, 31]);
        assert_eq!(first_fetches(26), [0, 36, 46, 56], "no node steps in while copies are being made");
    }

    /// The thread that looks also answers the leader. This is one of its jobs that grow with the shards, which together
    /// can get the node fenced: see journal/bugs/h15-many-shards.md.
    #[test]
    #[should_panic(expected = "one look goes through 65535 shards")]
    fn one_look_at_the_disk_covers_no_more_shards_than_a_new_cluster_can_have() {
        const MOST_NEW_SHARDS: usize = 16_384;
        let (mut cx, _) = holder_of_a_delta();
        let state = std::sync::Arc::make_mut(&mut cx.cluster);
        for number in 1..u16::MAX {
            let mut shard = state.shards[0].clone();
            std::sync::Arc::make_mut(&mut shard).chain[0].object.id.content = Content::Delta(ShardId(number));
            state.shards.push(shard);
        }
        // The disk is empty, so each delta that is looked for is lacking.
        let looked_for = Copies::default().inventory(&cx).lacking.len();
        assert!(looked_for <= MOST_NEW_SHARDS, "one look goes through {looked_for} shards");
    }

    #[test]
    fn surveys_are_rarer_with_very_many_shards() {
        let waits = |shards| {
            let ((mut cx, _), mut copies) = (holder_of_a_delta(), Copies::default());
            let state = std::sync::Arc::make_mut(&mut cx.cluster);
            state.shards.resize(shards, cluster("ab").shards[0].clone());
            copies.inventory(&cx);
            copies.tick(&mut cx, &mut Fetcher::default(), 0);
            [copies.next_look - cx.now, copies.next_survey - cx.now]
        };
        assert_eq!([waits(1024), waits(65_535)], [[SECOND; 2], [7 * SECOND; 2]]);
    }
}
