//! Sends one node its shards' slices over one link: it asks for turns, and fills them with data messages.

use crosstap_slice::Grid;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, ROUND_TRIP};

use super::shard_queue::ShardQueue;
use crate::ids::ShardId;
use crate::messages::{Data, Part, ToNode};
use crate::tier::{Precedence, Tier};
use crate::turn::{Ask, Place, Turn};

/// A data message takes no further slices past this size, so that heartbeats get through.
pub(super) const MESSAGE_BYTES: usize = 2 << 20;
/// A message's slices share its memory at the node. So a step goes in this many, unless they would be small, and the
/// node frees each as soon as it has analysed those shards.
const MESSAGES_PER_STEP: usize = 8;
const SMALL_MESSAGE_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Sender {
    /// In order.
    shards: Vec<ShardId>,
    /// No shard lacks time before this. It spares each heartbeat of an idle link a walk through the shards' queues.
    caught_up: CaptureTime,
    /// What it has asked for since its last turn.
    asked: Option<Place>,
    /// Of its last request. The node has not found room for the slices of a lower precedence.
    asked_precedence: Precedence,
    /// Whether the node has said that the turn has to wait.
    is_waiting: bool,
    turn: Option<Turn>,
    standing: Turn,
    /// The shortest wait for a turn, apart from the empty one that begins a link.
    least_wait: Option<Micros>,
}

impl Sender {
    pub fn shards(&self) -> &[ShardId] {
        &self.shards
    }

    pub fn add(&mut self, shard: ShardId) {
        self.caught_up = CaptureTime::ZERO;
        self.shards.insert(self.shards.partition_point(|&other| other < shard), shard);
    }

    pub fn remove(&mut self, shard: ShardId) {
        self.shards.retain(|&other| other != shard);
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    pub fn handle_wait(&mut self) {
        self.is_waiting = true;
    }

    pub fn handle_turn(&mut self, turn: Turn, waited: Micros) {
        if !turn.is_over() {
            self.least_wait = Some(self.least_wait.map_or(waited, |duration| duration.min(waited)));
        }
        (self.asked, self.is_waiting, self.turn) = (None, false, Some(turn));
    }

    /// The part of each wait that is put down to distance.
    pub fn round_trip(&self) -> Micros {
        self.least_wait.map_or(Micros::ZERO, |duration| duration.min(ROUND_TRIP))
    }

    pub fn handle_standing(&mut self, more: Turn) {
        self.standing.extend(more);
    }

    /// The start of the oldest step before `until` that a shard of the first precedence lacks, or else `until`.
    pub fn sent(&self, queues: &[ShardQueue], until: CaptureTime) -> CaptureTime {
        match self.first_unsent(queues, until) {
            Some((Precedence::First, (step_start, _))) => step_start,
            _ => until,
        }
    }

    /// The next message towards sending the time before `until`. Within a precedence the oldest step goes first, and so
    /// do resends.
    pub fn poll(
        &mut self,
        queues: &mut [ShardQueue],
        until: CaptureTime,
        settled: CaptureTime,
        grid: Grid,
    ) -> Option<ToNode> {
        let turn = self.turn.take();
        let first = self.first_unsent(queues, until);
        self.caught_up = if first.is_none() { until } else { CaptureTime::ZERO };
        let first = first.filter(|&(precedence, (_, shard))| {
            turn.is_none_or(|turn| !turn.is_over() && precedence <= self.asked_precedence)
                && !queues[shard.index()].awaits_disk()
        });
        let Some((precedence, from @ (step_start, _))) = first else { return turn.map(|_| ToNode::Yield) };
        if turn.is_none() {
            // It asks anew after a takeover, since the node then lacks older slices and may be waiting for just those.
            if self.asked == Some(from) {
                return None;
            }
            let step_bytes = self.step_bytes(queues, precedence, step_start);
            // Once it has asked, the node counts all data against the turn that it may have sent already.
            if self.asked.is_some() || !self.standing.covers(step_bytes) {
                (self.asked, self.asked_precedence) = (Some(from), precedence);
                return Some(ToNode::Ask(Ask {
                    from,
                    step_bytes,
                    has_more: grid.floor(until - MICROSECOND) > step_start,
                }));
            }
        }
        let parts = self.next_parts(queues, precedence, step_start, until, turn.unwrap_or(self.standing));
        let data = Data { step_start, settled, is_steered: false, parts };
        match turn {
            Some(turn) => self.turn = Some(turn.after(&data)).filter(|rest| !rest.is_over()),
            None => self.standing = self.standing.after(&data),
        }
        Some(ToNode::Data(data))
    }

    /// The cost of what the shards of one precedence lack of the step.
    fn step_bytes(&self, queues: &[ShardQueue], precedence: Precedence, step_start: CaptureTime) -> u64 {
        let queues = self.shards.iter().map(|shard| &queues[shard.index()]);
        queues
            .filter(|queue| queue.next_step() == (precedence, step_start) && !queue.awaits_disk())
            .map(ShardQueue::next_cost_bytes)
            .sum()
    }

    fn first_unsent(&self, queues: &[ShardQueue], until: CaptureTime) -> Option<(Precedence, Place)> {
        if until <= self.caught_up {
            return None;
        }
        let unsent = |&shard: &ShardId| {
            let (precedence, step_start) = queues[shard.index()].next_step();
            (step_start < until).then_some((precedence, (step_start, shard)))
        };
        self.shards.iter().filter_map(unsent).min()
    }

    /// One message's worth of the step.
    fn next_parts(
        &self,
        queues: &mut [ShardQueue],
        precedence: Precedence,
        step_start: CaptureTime,
        until: CaptureTime,
        turn: Turn,
    ) -> Vec<Part> {
        let prompt =
            self.shards.iter().map(|shard| &queues[shard.index()]).filter(|queue| queue.tier == Tier::Prompt);
        let prompt_sent = prompt.map(|queue| queue.sent).min().unwrap_or(step_start);
        let (mut parts, mut bytes, mut cost_bytes) = (Vec::new(), 0, 0);
        for &shard in &self.shards {
            let queue = &mut queues[shard.index()];
            let has_its_share = parts.len() * MESSAGES_PER_STEP >= self.shards.len();
            let most_bytes = if has_its_share { SMALL_MESSAGE_BYTES } else { MESSAGE_BYTES };
            if queue.next_step() == (precedence, step_start)
                && !queue.awaits_disk()
                && bytes < most_bytes
                && cost_bytes < turn.left_bytes()
            {
                let part = queue.next_part(shard, until, prompt_sent);
                (bytes, cost_bytes) = (bytes + part.slice.len(), cost_bytes + part.cost_bytes());
                parts.push(part);
            }
        }
        parts
    }
}
