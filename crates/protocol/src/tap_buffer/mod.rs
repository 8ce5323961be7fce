//! The tap's side of the protocol: it keeps every slice until the cluster has answered it.

mod shard_queue;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use crosstap_slice::{Batch, Slice};
use shard_queue::{ShardQueue, cost_bytes};

use crate::credit::Outstanding;
use crate::ids::ShardId;
use crate::messages::{
    Credit, FeedEnd, Heartbeat, Hello, NodeAddress, OFFERS_AHEAD, Offer, ShardAck, SpoolState, TapCounters,
    ToNode, ToTap,
};
use crosstap_timing::HEARTBEAT_US;

/// An offer takes no further slices past this size, so that heartbeats get their turn.
const OFFER_BYTES: usize = 2 << 20;

/// A few steps keep a node busy. More would only crowd commits off its link when it is behind, so past
/// them a tap sends ahead only as much as sparse traffic needs.
const STEPS_AHEAD: u64 = 4;
const FAR_AHEAD_BYTES: u64 = 256 << 10;

/// A tap's buffer and its conversation with every node.
///
/// The driver keeps a connection to each of [`nodes`](Self::nodes), addressed by index, and reports
/// them with `handle_connected`, `handle_disconnected` and `handle_message`. It calls `poll_transmit`
/// for a node whenever that connection can take a frame: after any input, and at least every 100 ms.
/// It must drain `poll_answer`.
pub struct TapBuffer {
    hello: Hello,
    capacity_bytes: u64,
    held_bytes: u64,
    queues: Vec<ShardQueue>,
    nodes: Vec<NodeAddress>,
    links: Vec<Option<Link>>,
    /// The end of the last batch.
    captured_us: u64,
    /// The quiet time before the feed's start.
    lead_in_us: Option<u64>,
    took_over: bool,
    settled_us: u64,
    end: Option<FeedEnd>,
    /// Whether the cluster state knows where the feed ends.
    end_is_committed: bool,
    rejection: Option<String>,
    books: TapCounters,
    /// The driver keeps it, for the heartbeats.
    pub spool: SpoolState,
    answers: VecDeque<Ack>,
}

#[derive(Default)]
struct Link {
    greeted: bool,
    welcomed: bool,
    shards: Vec<ShardId>,
    credit: Option<Credit>,
    waiting: Outstanding,
    next_heartbeat_us: u64,
    /// The part of the backlog that is the cluster's doing. `None` excuses all of it.
    excused_us: Option<u64>,
}

impl Link {
    /// The start of the oldest step that one of the node's shards lacks.
    fn sent_us(&self, queues: &[ShardQueue], captured_us: u64) -> u64 {
        self.shards.iter().map(|&shard| queues[usize::from(shard)].sent_us).fold(captured_us, u64::min)
    }
}

/// A slice that has left the buffer.
#[derive(Clone, Debug)]
pub struct Ack {
    /// The start of its grid step.
    pub step_us: u64,
    pub slice: Slice,
    pub verdict: AckStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AckStatus {
    /// Its packets are, or will be, in exactly one exported record each.
    Counted,
    /// The shard went on without it. Its packets are in no record.
    Refused,
    /// The buffer overflowed before it was sent. Its packets are in no record.
    Dropped,
}

impl TapBuffer {
    pub fn new(hello: Hello, nodes: Vec<NodeAddress>, capacity_bytes: u64) -> TapBuffer {
        TapBuffer {
            hello,
            capacity_bytes,
            held_bytes: 0,
            queues: (0..hello.shards).map(|_| ShardQueue::default()).collect(),
            links: nodes.iter().map(|_| None).collect(),
            nodes,
            captured_us: 0,
            lead_in_us: None,
            took_over: false,
            settled_us: 0,
            end: None,
            end_is_committed: false,
            rejection: None,
            books: TapCounters::default(),
            spool: SpoolState::default(),
            answers: VecDeque::new(),
        }
    }

    /// The nodes to stay connected to. The list grows, and addresses change, as the cluster says.
    pub fn nodes(&self) -> &[NodeAddress] {
        &self.nodes
    }

    /// A tap that is not live must wait for this before it pushes a batch.
    pub fn has_room(&self) -> bool {
        self.room_bytes() > 0
    }

    pub fn room_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.held_bytes)
    }

    pub fn push(&mut self, batch: Batch) {
        assert!(batch.from_us == self.captured_us && batch.to_us > batch.from_us, "batches must tile time");
        self.captured_us = batch.to_us;
        let step_us = self.step_of(batch.to_us - 1);
        if self.lead_in_us.is_none() {
            self.lead_in_us = Some(if batch.slices.is_empty() { batch.to_us } else { step_us });
            self.mark_takeover();
        }
        if batch.lossy {
            self.queues.iter_mut().for_each(|queue| queue.gaps.insert(batch.from_us..batch.to_us));
        }
        for slice in batch.slices {
            let shard = slice.shard;
            self.books.pending += u64::from(slice.packets);
            self.held_bytes += cost_bytes(&slice);
            self.queues[usize::from(shard)].hold(step_us, slice);
            self.settle(shard);
        }
        while self.hello.live && self.held_bytes > self.capacity_bytes {
            let fullest =
                self.queues.iter_mut().filter(|queue| queue.can_drop()).max_by_key(|queue| queue.held_bytes);
            let Some(answer) = fullest.and_then(|queue| queue.drop_oldest_unsent(self.captured_us)) else {
                break;
            };
            self.book(answer);
        }
        if self.hello.live {
            self.send_heartbeats();
        }
    }

    /// Declares that the input has ended with the last batch. A live tap that merely stops does not call this.
    /// `broken` says that it was cut short, and the tap is missing from then on.
    pub fn finish(&mut self, broken: bool) {
        self.end_feed(broken, None);
    }

    /// Likewise, for a whole capture whose link was still busy. The tap is missing from `missing_from_us` on
    /// if other captures go on.
    pub fn finish_early(&mut self, missing_from_us: u64) {
        self.end_feed(false, Some(missing_from_us));
    }

    fn end_feed(&mut self, broken: bool, missing_from_us: Option<u64>) {
        self.end = Some(FeedEnd { until_us: self.captured_us, broken, missing_from_us });
        self.send_heartbeats();
    }

    /// The driver keeps `read`, `skipped` and `capture_drops`; the buffer keeps the rest.
    pub fn books_mut(&mut self) -> &mut TapCounters {
        &mut self.books
    }

    pub fn books(&self) -> &TapCounters {
        &self.books
    }

    pub fn captured_us(&self) -> u64 {
        self.captured_us
    }

    /// Every shard has committed the time before this.
    pub fn committed_us(&self) -> u64 {
        self.queues.iter().map(|queue| queue.committed_us).min().unwrap_or(0)
    }

    /// Whether the cluster needs nothing more of what was pushed, so that the agent may exit.
    pub fn is_settled(&self) -> bool {
        self.committed_us() >= self.captured_us && (self.end_is_committed || self.end.is_none())
    }

    /// Why the cluster has turned this agent away, if it has.
    pub fn rejection(&self) -> Option<&str> {
        self.rejection.as_deref()
    }

    /// The slices that still wait for an answer, each with the start of its step.
    pub fn unanswered(&self) -> impl Iterator<Item = &(u64, Slice)> {
        self.queues.iter().flat_map(|queue| &queue.held)
    }

    pub fn poll_answer(&mut self) -> Option<Ack> {
        self.answers.pop_front()
    }

    pub fn handle_connected(&mut self, node: usize) {
        self.handle_disconnected(node);
        self.links[node] = Some(Link::default());
    }

    pub fn handle_disconnected(&mut self, node: usize) {
        for shard in self.links[node].take().into_iter().flat_map(|link| link.shards) {
            self.queues[usize::from(shard)].route = None;
        }
    }

    pub fn handle_message(&mut self, node: usize, message: ToTap) {
        let Some(link) = &mut self.links[node] else { return };
        match message {
            ToTap::Welcome { took_over, ended, nodes } => {
                link.welcomed = true;
                self.end_is_committed |= ended;
                if took_over && !self.took_over {
                    self.took_over = true;
                    self.mark_takeover();
                }
                nodes.into_iter().for_each(|address| self.learn(address));
            }
            ToTap::ShardAcks(claims) => self.handle_claims(node, claims),
            ToTap::Credit(credit) => {
                link.waiting.forget_before(credit.analysed_us);
                link.credit = Some(credit);
            }
            ToTap::Clocks(_) => {}
            ToTap::Rejected(reason) => self.rejection = Some(reason),
        }
    }

    fn handle_claims(&mut self, node: usize, claims: Vec<ShardAck>) {
        for claim in claims {
            let shard = claim.shard;
            let Some(queue) = self.queues.get_mut(usize::from(shard)) else { continue };
            let former = queue.route;
            if queue.claim(node, claim) {
                self.reroute(shard, former, node);
            }
            self.settle(shard);
        }
        // A restarted file tap asks about all its slices again.
        if self.hello.live {
            self.settled_us =
                self.queues.iter().filter_map(ShardQueue::oldest_us).fold(self.captured_us, u64::min);
        }
    }

    pub fn poll_transmit(&mut self, node: usize, now_us: u64) -> Option<ToNode> {
        let link = self.links[node].as_mut()?;
        if !std::mem::replace(&mut link.greeted, true) {
            return Some(ToNode::Hello(self.hello));
        }
        if now_us >= link.next_heartbeat_us {
            link.next_heartbeat_us = now_us + HEARTBEAT_US;
            return self.heartbeat(node).map(ToNode::Heartbeat);
        }
        if link.welcomed { self.offer(node).map(ToNode::Offer) } else { None }
    }

    /// The watermark leaves out backlog that has built up although the node was ready for it: a tap on
    /// too narrow a link is a lagging tap, but one that the cluster held back is not.
    fn heartbeat(&mut self, node: usize) -> Option<Heartbeat> {
        let link = self.links[node].as_mut()?;
        let sent_us = link.sent_us(&self.queues, self.captured_us);
        let backlog_us = self.captured_us - sent_us;
        let excused_us = link.excused_us.map_or(backlog_us, |excused_us| excused_us.min(backlog_us));
        link.excused_us = Some(excused_us).filter(|_| sent_us > 0);
        Some(Heartbeat {
            watermark_us: sent_us + excused_us,
            end: self.end,
            books: self.books.clone(),
            spool: self.spool,
            clock: None,
        })
    }

    /// Offers the oldest step that any of the node's shards lacks, so resends go first.
    fn offer(&mut self, node: usize) -> Option<Offer> {
        let link = self.links[node].as_mut()?;
        let credit = link.credit?;
        let step_us = link.sent_us(&self.queues, self.captured_us);
        if step_us == self.captured_us {
            return None;
        }
        let is_near = step_us < credit.analysed_us + STEPS_AHEAD * self.hello.step_us;
        let limit_bytes = if is_near { credit.share_bytes } else { credit.share_bytes.min(FAR_AHEAD_BYTES) };
        let has_credit = link.waiting.bytes() < limit_bytes && link.waiting.offers() < OFFERS_AHEAD;
        if step_us > credit.analysed_us && !has_credit {
            link.excused_us = None;
            return None;
        }
        let (mut parts, mut bytes, mut slices) = (Vec::new(), 0, 0);
        for &shard in &link.shards {
            let queue = &mut self.queues[usize::from(shard)];
            if queue.sent_us == step_us && bytes < OFFER_BYTES {
                let part = queue.offer(shard, self.captured_us);
                (bytes, slices) = (bytes + part.slice.len(), slices + u64::from(part.packets > 0));
                parts.push(part);
            }
        }
        link.waiting.push(step_us, bytes as u64 + slices * shard_queue::SLICE_OVERHEAD_BYTES);
        self.books.sent_bytes += bytes as u64;
        Some(Offer { step_us, settled_us: self.settled_us, parts })
    }

    fn step_of(&self, time_us: u64) -> u64 {
        time_us - time_us % self.hello.step_us
    }

    fn send_heartbeats(&mut self) {
        self.links.iter_mut().flatten().for_each(|link| link.next_heartbeat_us = 0);
    }

    /// Nobody knows what passed the tap between the end of a broken feed and the start of this one.
    fn mark_takeover(&mut self) {
        if let Some(lead_in_us) = self.lead_in_us.filter(|_| self.took_over) {
            self.queues.iter_mut().for_each(|queue| queue.gaps.insert(0..lead_in_us));
        }
    }

    fn learn(&mut self, address: NodeAddress) {
        match self.nodes.iter_mut().find(|known| known.name == address.name) {
            Some(known) => *known = address,
            None => {
                self.nodes.push(address);
                self.links.push(None);
            }
        }
    }

    fn reroute(&mut self, shard: ShardId, former: Option<usize>, node: usize) {
        if let Some(link) = former.and_then(|former| self.links[former].as_mut()) {
            link.shards.retain(|&other| other != shard);
        }
        if let Some(link) = &mut self.links[node] {
            link.shards.push(shard);
            link.excused_us = None;
        }
    }

    fn settle(&mut self, shard: ShardId) {
        while let Some(answer) = self.queues[usize::from(shard)].pop_answered() {
            self.book(answer);
        }
    }

    fn book(&mut self, answer: Ack) {
        let packets = u64::from(answer.slice.packets);
        self.held_bytes -= cost_bytes(&answer.slice);
        self.books.pending -= packets;
        *match answer.verdict {
            AckStatus::Counted => &mut self.books.counted,
            AckStatus::Refused => &mut self.books.refused,
            AckStatus::Dropped => &mut self.books.dropped,
        } += packets;
        self.answers.push_back(answer);
    }
}
