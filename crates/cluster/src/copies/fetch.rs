//! Reads objects from whichever holder has them intact.

use std::collections::{BTreeMap, BTreeSet};

use crate::node::{Context, Output, RequestId};
use crate::object::Object;
use crosstap_protocol::ids::{NodeId, ObjectId};
use crosstap_timing::{HEARTBEAT, MICROSECOND, STORE_WAIT, SteadyTime};

/// What each byte adds to the time that this node's disk may take with a read before another is asked too.
const READ_BYTES_PER_US: u64 = 20;

#[derive(Default)]
pub(crate) struct Fetcher {
    wanted: BTreeMap<ObjectId, Want>,
    /// The pending reads from other nodes. They need no timer, since their links have time limits.
    requests: BTreeMap<RequestId, (ObjectId, NodeId)>,
    own: OwnReads,
}

/// Reads of this node's disk have no time limit, since it may hold the only copy. While the oldest hangs, other
/// holders are asked in their place.
#[derive(Default)]
struct OwnReads {
    /// Each pending read's object, and its length.
    pending: BTreeMap<RequestId, (ObjectId, u64)>,
    /// When the oldest became the oldest. The disk takes them in order.
    oldest_since: SteadyTime,
    /// The objects whose reads are still pending, but no longer waited for.
    given_up: BTreeSet<ObjectId>,
}

impl OwnReads {
    fn add(&mut self, request: RequestId, id: ObjectId, len: u64, now: SteadyTime) {
        if self.pending.is_empty() {
            self.oldest_since = now;
        }
        self.pending.insert(request, (id, len));
    }

    /// Returns the object's id, and whether the read was still waited for.
    fn remove(&mut self, request: RequestId, now: SteadyTime) -> Option<(ObjectId, bool)> {
        if self.pending.keys().next() == Some(&request) {
            self.oldest_since = now;
        }
        let (id, _) = self.pending.remove(&request)?;
        Some((id, !self.given_up.remove(&id)))
    }

    fn is_hung(&self, now: SteadyTime) -> bool {
        let oldest = self.pending.values().next();
        oldest.is_some_and(|(_, len)| {
            now >= self.oldest_since + STORE_WAIT + len / READ_BYTES_PER_US * MICROSECOND
        })
    }
}

#[derive(Default)]
struct Want {
    /// The holders asked in this round.
    asked: Vec<NodeId>,
    /// When the next round starts, if this one is over.
    due: Option<SteadyTime>,
    failed_rounds: u32,
}

impl Fetcher {
    /// Keeps trying until the object arrives or leaves the cluster state.
    pub fn want(&mut self, cx: &mut Context, id: ObjectId) {
        if let std::collections::btree_map::Entry::Vacant(entry) = self.wanted.entry(id) {
            entry.insert(Want::default());
            self.ask(cx, id);
        }
    }

    /// The other node that a pending request went to.
    pub fn source_of(&self, request: RequestId) -> Option<NodeId> {
        self.requests.get(&request).map(|&(_, node)| node)
    }

    /// Returns the object if its length and checksum match those in the cluster state.
    pub fn handle_fetched(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        object: Option<Object>,
    ) -> Option<Object> {
        let remote = self.requests.remove(&request).map(|(id, _)| (id, true));
        let (id, is_awaited) = remote.or_else(|| self.own.remove(request, cx.now))?;
        let object =
            object.filter(|object| cx.cluster.object(id).is_some_and(|expected| object.matches(expected)));
        match object {
            Some(_) => drop(self.wanted.remove(&id)),
            None if is_awaited => self.ask(cx, id),
            None => {}
        }
        object
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if self.own.given_up.len() < self.own.pending.len() && self.own.is_hung(cx.now) {
            for (id, _) in self.own.pending.clone().into_values() {
                if self.own.given_up.insert(id) {
                    self.ask(cx, id);
                }
            }
        }
        let due = self.wanted.iter().filter(|(_, want)| want.due.is_some_and(|due| cx.now >= due));
        for id in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.ask(cx, id);
        }
    }

    /// The objects that no holder could supply in two or more rounds.
    pub fn unreadable(&self) -> impl Iterator<Item = ObjectId> {
        self.wanted.iter().filter(|(_, want)| want.failed_rounds > 1).map(|(&id, _)| id)
    }

    /// Asks this node first unless its disk hangs, and fenced ones last: those may well be running, but are the likeliest to hang.
    fn ask(&mut self, cx: &mut Context, id: ObjectId) {
        let (Some(object), Some(want)) = (cx.cluster.object(id), self.wanted.get_mut(&id)) else {
            self.wanted.remove(&id);
            return;
        };
        let (is_hung, is_reading) = (self.own.is_hung(cx.now), self.own.given_up.contains(&id));
        let is_asked = |node: &NodeId| want.asked.contains(node) || (*node == cx.me && is_reading);
        let unasked = object.holders.iter().copied().filter(|node| !is_asked(node));
        match unasked.min_by_key(|&node| ((node == cx.me) == is_hung, !cx.cluster.member(node).up)) {
            Some(node) => {
                want.asked.push(node);
                want.due = None;
                let (key, len) = (object.key(), object.len);
                let request = cx.request(|request| Output::Fetch { request, node, key, len });
                if node == cx.me {
                    self.own.add(request, id, len, cx.now);
                } else {
                    self.requests.insert(request, (id, node));
                }
            }
            None => {
                want.asked.clear();
                (want.due, want.failed_rounds) = (Some(cx.now + HEARTBEAT), want.failed_rounds + 1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::copies::rule::tests::cluster;
    use crate::state::Delta;
    use crosstap_protocol::ids::{CommitId, Content, ShardId};
    use crosstap_timing::{CaptureTime, Micros, SECOND};

    /// Node 0 wants the first two of three deltas, which it and node 1 hold.
    fn fetching() -> (Fetcher, Context, [Object; 3]) {
        let objects = [1, 2, 3].map(|sequence| {
            let commit = CommitId { node: NodeId(0), epoch: 0, sequence };
            Object::new(ObjectId { commit, content: Content::Delta(ShardId(0)) }, "delta".into())
        });
        let mut cluster = cluster("ab");
        Arc::make_mut(&mut cluster.shards[0]).chain = (objects.iter())
            .map(|object| object.to_ref([0, 1].map(NodeId).into()))
            .map(|object| Delta { object, position: CaptureTime::ZERO, open_connections: 0 })
            .collect();
        let (mut fetcher, mut cx) = (Fetcher::default(), Context::for_test(NodeId(0), cluster));
        objects[..2].iter().for_each(|object| fetcher.want(&mut cx, object.id));
        (fetcher, cx, objects)
    }

    /// The requests since the last call, each with the node that it went to.
    fn asked_after(duration: Micros, fetcher: &mut Fetcher, cx: &mut Context) -> (Vec<RequestId>, Vec<u16>) {
        cx.now += duration;
        fetcher.tick(cx);
        let request = |output| match output {
            Output::Fetch { request, node, .. } => (request, node.0),
            _ => panic!("not a fetch"),
        };
        cx.outputs.drain(..).map(request).unzip()
    }

    #[test]
    fn while_its_own_disk_hangs_a_node_reads_from_the_other_holder() {
        let (ref mut fetcher, ref mut cx, objects) = fetching();
        assert_eq!(asked_after(Micros::ZERO, fetcher, cx).1, [0, 0]);
        let (requests, nodes) = asked_after(SECOND, fetcher, cx);
        assert_eq!(nodes, [1, 1]);
        assert!(fetcher.handle_fetched(cx, requests[0], Some(objects[0].clone())).is_some());
        fetcher.want(cx, objects[2].id);
        assert_eq!(asked_after(Micros::ZERO, fetcher, cx).1, [1]);
    }

    #[test]
    fn a_slow_disk_with_the_only_copy_is_asked_once_and_still_believed() {
        let (ref mut fetcher, ref mut cx, objects) = fetching();
        let (own, _) = asked_after(Micros::ZERO, fetcher, cx);
        for _ in 0..5 {
            let (requests, nodes) = asked_after(SECOND, fetcher, cx);
            assert_eq!(nodes, [1, 1]);
            requests
                .into_iter()
                .for_each(|request| assert!(fetcher.handle_fetched(cx, request, None).is_none()));
        }
        assert!(fetcher.handle_fetched(cx, own[0], Some(objects[0].clone())).is_some());
    }

    #[test]
    fn a_read_that_only_waits_its_turn_is_not_repeated_elsewhere() {
        let (ref mut fetcher, ref mut cx, objects) = fetching();
        let (own, _) = asked_after(SECOND - MICROSECOND, fetcher, cx);
        fetcher.handle_fetched(cx, own[0], Some(objects[0].clone()));
        assert_eq!(asked_after(SECOND - MICROSECOND, fetcher, cx).1, [0u16; 0]);
    }

    /// A link's time limit starts afresh with each answer, so it never ends the wait for a slow disk's queue of reads.
    #[test]
    #[should_panic(expected = "the sound holder was not asked")]
    fn a_holder_with_slow_reads_holds_up_no_node_that_could_ask_another() {
        let (_, Context { cluster, .. }, objects) = fetching();
        let mut three = self::cluster("abc");
        three.shards = cluster.shards.clone();
        let (fetcher, cx) = (&mut Fetcher::default(), &mut Context::for_test(NodeId(2), three));
        objects.iter().for_each(|object| fetcher.want(cx, object.id));
        let (_, first) = asked_after(Micros::ZERO, fetcher, cx);
        // A failover may take 4 s in all.
        let later = Vec::from_iter((0..4).flat_map(|_| asked_after(SECOND, fetcher, cx).1));
        assert!(later.contains(&(1 - first[0])), "the sound holder was not asked");
    }
}
