//! Reads objects from whichever holder has them intact.

use std::collections::BTreeMap;

use super::io::{Context, Output, RequestId};
use crate::object::Object;
use crosstap_protocol::ids::{NodeId, ObjectId};
use crosstap_timing::{HEARTBEAT_US, SteadyTime};

#[derive(Default)]
pub(super) struct Fetcher {
    wanted: BTreeMap<ObjectId, Want>,
    requests: BTreeMap<RequestId, ObjectId>,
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

    /// Returns the object if its length and checksum match those in the cluster state.
    pub fn handle_fetched(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        object: Option<Object>,
    ) -> Option<Object> {
        let id = self.requests.remove(&request)?;
        let object =
            object.filter(|object| cx.cluster.object(id).is_some_and(|expected| object.matches(expected)));
        match object {
            Some(_) => drop(self.wanted.remove(&id)),
            None => self.ask(cx, id),
        }
        object
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let due = self.wanted.iter().filter(|(_, want)| want.due.is_some_and(|due| cx.now >= due));
        for id in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.ask(cx, id);
        }
    }

    /// The objects that no holder could supply in two or more rounds.
    pub fn unreadable(&self) -> impl Iterator<Item = ObjectId> {
        self.wanted.iter().filter(|(_, want)| want.failed_rounds > 1).map(|(&id, _)| id)
    }

    /// Asks this node first and fenced ones last: those may well be running, but are the likeliest to hang.
    fn ask(&mut self, cx: &mut Context, id: ObjectId) {
        let (Some(object), Some(want)) = (cx.cluster.object(id), self.wanted.get_mut(&id)) else {
            self.wanted.remove(&id);
            return;
        };
        let unasked = object.holders.iter().copied().filter(|node| !want.asked.contains(node));
        match unasked.min_by_key(|&node| (node != cx.me, !cx.cluster.member(node).up)) {
            Some(node) => {
                want.asked.push(node);
                want.due = None;
                let (key, len) = (object.key(), object.len);
                self.requests.insert(cx.request(|request| Output::Fetch { request, node, key, len }), id);
            }
            None => {
                want.asked.clear();
                (want.due, want.failed_rounds) = (Some(cx.now + HEARTBEAT_US), want.failed_rounds + 1);
            }
        }
    }
}
