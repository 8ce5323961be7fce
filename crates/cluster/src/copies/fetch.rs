//! Reads objects from whichever holder has them intact.

use std::collections::BTreeMap;

use super::replicate::{SLOW_DISK, SlowDisks, is_slow};
use crate::node::{Context, Output, RequestId};
use crate::object::Object;
use crosstap_protocol::ids::{NodeId, ObjectId};
use crosstap_timing::{HEARTBEAT, MICROSECOND, MILLISECOND, NEW_LINK, STORE_WAIT, SteadyTime};

/// What each byte that is being read adds to the time that a holder may take before another is asked too.
const READ_BYTES_PER_US: u64 = 20;
/// And how many reads add a millisecond.
const READS_PER_MS: u64 = 5;

#[derive(Default)]
pub(crate) struct Fetcher {
    wanted: BTreeMap<ObjectId, Want>,
    reads: BTreeMap<RequestId, Read>,
    /// The length of them all.
    reading_bytes: u64,
    slow_holders: SlowDisks,
    /// How many of the reads are of this node's disk, and since when that has been on the first.
    own_reads: usize,
    own_since: SteadyTime,
    /// Whether that one read has taken too long.
    is_hung: bool,
}

/// A pending read. It is never given up, since its holder may have the only copy.
struct Read {
    id: ObjectId,
    len: u64,
    holder: NodeId,
    /// Until when it is waited for, however many others its holder answers meanwhile. `None` once that is over.
    awaited_until: Option<SteadyTime>,
}

#[derive(Default)]
struct Want {
    /// The holders asked in this round.
    asked: Vec<NodeId>,
    /// Those whose reads are pending, but no longer waited for.
    overdue: Vec<NodeId>,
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
    pub fn source_of(&self, cx: &Context, request: RequestId) -> Option<NodeId> {
        self.reads.get(&request).map(|read| read.holder).filter(|&holder| holder != cx.me)
    }

    /// Returns the object if its length and checksum match those in the cluster state.
    pub fn handle_fetched(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        object: Option<Object>,
    ) -> Option<Object> {
        let Read { id, len, holder, awaited_until } = self.reads.remove(&request)?;
        self.reading_bytes -= len;
        if holder == cx.me {
            (self.own_reads, self.own_since) = (self.own_reads - 1, cx.now);
            self.is_hung = false;
        }
        self.wanted.get_mut(&id)?.overdue.retain(|&node| node != holder);
        let object =
            object.filter(|object| cx.cluster.object(id).is_some_and(|expected| object.matches(expected)));
        match object {
            Some(_) => drop(self.wanted.remove(&id)),
            None if awaited_until.is_some() => self.ask(cx, id),
            None => {}
        }
        object
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let oldest = self.reads.values().find(|read| read.holder == cx.me);
        self.is_hung = oldest.is_some_and(|read| {
            cx.now >= self.own_since + STORE_WAIT + read.len / READ_BYTES_PER_US * MICROSECOND
        });
        let mut overdue = Vec::new();
        for read in self.reads.values_mut() {
            if read
                .awaited_until
                .take_if(|until| cx.now >= *until || (self.is_hung && read.holder == cx.me))
                .is_some()
                && let Some(want) = self.wanted.get_mut(&read.id)
            {
                self.slow_holders.insert(read.holder, cx.now + SLOW_DISK);
                want.overdue.push(read.holder);
                overdue.push(read.id);
            }
        }
        overdue.into_iter().for_each(|id| self.ask(cx, id));
        let due = self.wanted.iter().filter(|(_, want)| want.due.is_some_and(|due| cx.now >= due));
        for id in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.ask(cx, id);
        }
    }

    /// The objects that no holder could supply in two or more rounds.
    pub fn unreadable(&self) -> impl Iterator<Item = ObjectId> {
        self.wanted.iter().filter(|(_, want)| want.failed_rounds > 1).map(|(&id, _)| id)
    }

    /// Asks this node first unless its disk is slow, and fenced ones last: those may well be running, but are the likeliest to hang.
    fn ask(&mut self, cx: &mut Context, id: ObjectId) {
        let (Some(object), Some(want)) = (cx.cluster.object(id), self.wanted.get_mut(&id)) else {
            self.wanted.remove(&id);
            return;
        };
        let is_asked = |node: &NodeId| want.asked.contains(node) || want.overdue.contains(node);
        let unasked = object.holders.iter().copied().filter(|node| !is_asked(node));
        let is_slow = |node| is_slow(&self.slow_holders, node, cx.now);
        match unasked.min_by_key(|&node| (!cx.cluster.member(node).up, is_slow(node), node != cx.me)) {
            Some(node) => {
                want.asked.push(node);
                want.due = None;
                let (key, len) = (object.key(), object.len);
                let request = cx.request(|request| Output::Fetch { request, node, key, len });
                self.reading_bytes += len;
                let queue = self.reading_bytes / READ_BYTES_PER_US * MICROSECOND
                    + self.reads.len() as u64 / READS_PER_MS * MILLISECOND;
                let awaited_until =
                    Some(cx.now + queue + if node == cx.me { 2 * STORE_WAIT } else { NEW_LINK });
                if node == cx.me {
                    self.own_since = if self.own_reads == 0 { cx.now } else { self.own_since };
                    self.own_reads += 1;
                }
                self.reads.insert(request, Read { id, len, holder: node, awaited_until });
            }
            None => {
                want.asked.clear();
                want.due = Some(cx.now + HEARTBEAT);
                // Another node's read ends with its link at the latest. One of this node's disk may hang for good.
                want.failed_rounds +=
                    u32::from(want.overdue.iter().all(|&node| node == cx.me && self.is_hung));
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

    #[test]
    fn a_read_far_back_in_a_moving_queue_is_tried_elsewhere_but_is_not_unreadable() {
        let (ref mut fetcher, ref mut cx, objects) = fetching();
        fetcher.want(cx, objects[2].id);
        let (own, mut others) = (asked_after(Micros::ZERO, fetcher, cx).0, 0);
        for tenth in 1..27 {
            for request in asked_after(SECOND / 10, fetcher, cx).0 {
                fetcher.handle_fetched(cx, request, None);
                others += 1;
            }
            if tenth % 9 == 0 {
                fetcher.handle_fetched(cx, own[tenth / 9 - 1], Some(objects[tenth / 9 - 1].clone()));
            }
        }
        assert!(others > 1);
        assert_eq!(fetcher.unreadable().count(), 0);
    }

    /// A link's time limit starts afresh with each answer, so it never ends the wait for a slow disk's queue of reads.
    #[test]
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
