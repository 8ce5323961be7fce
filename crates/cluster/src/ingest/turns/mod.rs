//! Gives taps their turns to send slices: by precedence and age, as far as the node's memory and its link have room.
//!
//! `journal/turns.md` has the reasons and the measurements.

mod room;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crosstap_protocol::ids::{NodeId, ShardId};
use crosstap_protocol::messages::{Data, ToTap};
use crosstap_protocol::tier::Precedence;
use crosstap_protocol::turn::{Ask, Place, Turn};
use crosstap_timing::{CaptureTime, HEARTBEAT, Micros, ROUND_TRIP, SteadyTime};
use room::{HeldSlices, SliceRoom};

use crate::link::{Flight, LinkBudget, Site};
use crate::node::LinkId;
use crate::settings::Tuning;
use crate::worker::Awaited;

/// No step is this large. It keeps sums of what taps claim from overflowing.
const MAX_STEP_BYTES: u64 = 1 << 40;

/// Call [`poll`](Self::poll) until it has nothing more after any other call.
pub(super) struct Turns {
    me: NodeId,
    links: BTreeMap<LinkId, LinkTurns>,
    /// The links that have asked, in the order in which they are served.
    queue: BTreeSet<Request>,
    room: SliceRoom,
}

/// Orders the taps that ask for the same slices. It differs from node to node. Otherwise all nodes would call on the
/// same few taps at once, whose own links would then be the bottleneck.
type Rank = u64;
type Request = (Precedence, Place, Rank, LinkId);

struct LinkTurns {
    rank: Rank,
    site: Site,
    /// The least time in which a turn has been answered.
    round_trip: Micros,
    /// The last step that it has asked for, and that step's size.
    step: Option<(CaptureTime, u64)>,
    held: HeldSlices,
    heard_at: SteadyTime,
    standing: Turn,
    state: TurnState,
}

#[derive(Clone, Copy)]
enum TurnState {
    Idle,
    Waiting { ask: Ask, since: SteadyTime, is_told: bool },
    Sending { turn: Turn, since: SteadyTime },
}

/// A request for which there is memory.
#[derive(Clone, Copy)]
struct Candidate {
    request: Request,
    bytes: u64,
    has_more: bool,
    since: SteadyTime,
}

/// A tap has sent data without a turn, or far more than it asked for.
#[derive(Debug, PartialEq)]
pub(super) struct OutOfTurn;

impl Turns {
    pub fn new(me: NodeId, tuning: &Tuning, taps: u64) -> Turns {
        Turns { me, links: BTreeMap::new(), queue: BTreeSet::new(), room: SliceRoom::new(tuning, taps) }
    }

    pub fn set_taps(&mut self, taps: u64) {
        self.room.share_among(taps);
    }

    pub fn set_spare_bytes(&mut self, bytes: u64) {
        self.room.spare_bytes = bytes;
    }

    pub fn handle_progress(&mut self, awaited: Awaited) {
        if awaited.tiers() != self.room.tiers() {
            let requeue = |&(_, from, rank, id): &(_, Place, _, _)| {
                (awaited.tiers().precedence(from.1), from, rank, id)
            };
            self.queue = self.queue.iter().map(requeue).collect();
        }
        self.room.handle_progress(awaited);
    }

    /// Returns the empty turn that measures the link's round trip.
    pub fn open(&mut self, id: LinkId, site: Site, now: SteadyTime) -> ToTap {
        let (rank, turn) =
            (BuildHasherDefault::<DefaultHasher>::new().hash_one((self.me.0, id)), Turn::new(0));
        let state = TurnState::Sending { turn, since: now };
        self.links.insert(
            id,
            LinkTurns {
                rank,
                site,
                round_trip: ROUND_TRIP,
                step: None,
                held: HeldSlices::default(),
                heard_at: now,
                standing: Turn::default(),
                state,
            },
        );
        ToTap::Turn { turn, waited: Micros::ZERO }
    }

    pub fn close(&mut self, budget: &mut LinkBudget, id: LinkId) {
        let Some(link) = self.links.remove(&id) else { return };
        self.room.resize_step(link.step.map_or(0, |(_, bytes)| bytes), 0);
        budget.forget_turn(id);
        match link.state {
            TurnState::Idle => {}
            TurnState::Waiting { ask, .. } => {
                _ = self.queue.remove(&(self.room.precedence(ask), ask.from, link.rank, id))
            }
            TurnState::Sending { turn, .. } => self.room.release(turn.left_bytes()),
        }
    }

    pub fn handle_ask(&mut self, id: LinkId, mut ask: Ask, now: SteadyTime) {
        let Some(link) = self.links.get_mut(&id) else { return };
        ask.step_bytes = ask.step_bytes.clamp(1, MAX_STEP_BYTES);
        link.state = match link.state {
            TurnState::Idle => TurnState::Waiting { ask, since: now, is_told: false },
            TurnState::Waiting { ask: earlier, since, is_told } => {
                self.queue.remove(&(self.room.precedence(earlier), earlier.from, link.rank, id));
                TurnState::Waiting { ask, since, is_told }
            }
            // It has crossed the turn, after which the tap asks again if it has to.
            TurnState::Sending { .. } => return,
        };
        self.queue.insert((self.room.precedence(ask), ask.from, link.rank, id));
        if link.step.is_none_or(|(start, _)| start != ask.from.0) {
            let last = link.step.replace((ask.from.0, ask.step_bytes));
            self.room.resize_step(last.map_or(0, |(_, bytes)| bytes), ask.step_bytes);
        }
    }

    pub fn handle_heard(&mut self, budget: &mut LinkBudget, id: LinkId, now: SteadyTime) {
        if let Some(link) = self.links.get_mut(&id) {
            budget.handle_heard(id, std::mem::replace(&mut link.heard_at, now), now);
        }
    }

    pub fn handle_data(
        &mut self,
        budget: &mut LinkBudget,
        id: LinkId,
        data: &Data,
        now: SteadyTime,
    ) -> Result<(), OutOfTurn> {
        self.handle_heard(budget, id, now);
        let link = self.links.get_mut(&id).ok_or(OutOfTurn)?;
        // A message's slices share its memory, which is freed with the last of them.
        let last_shard = data.parts.iter().map(|part| part.shard).max().unwrap_or(ShardId(0));
        self.room.hold(&mut link.held, (data.step_start, last_shard), data.cost_bytes())?;
        match link.state {
            TurnState::Sending { turn, since } => {
                let rest = turn.after(data);
                link.round_trip = link.round_trip.min(now - since);
                link.state = TurnState::Sending { turn: rest, since };
                self.room.release(turn.left_bytes() - rest.left_bytes());
                if rest.is_over() {
                    self.end_turn(budget, id, now);
                }
            }
            _ if link.standing.covers(data.cost_bytes()) => link.standing = link.standing.after(data),
            _ => return Err(OutOfTurn),
        }
        Ok(())
    }

    pub fn end_turn(&mut self, budget: &mut LinkBudget, id: LinkId, now: SteadyTime) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let TurnState::Sending { turn, since } = link.state else { return };
        (link.state, link.round_trip) = (TurnState::Idle, link.round_trip.min(now - since));
        self.room.release(turn.left_bytes());
        budget.end_turn(id, turn.left_bytes(), link.round_trip, now);
    }

    /// The next turn to give. A tap's debt goes after live slices, unless those are behind too.
    pub fn poll(&mut self, budget: &mut LinkBudget, now: SteadyTime) -> Option<(LinkId, ToTap)> {
        budget.set_step_bytes(self.room.step_bytes());
        let first = |is_owed| {
            let mut requests =
                self.queue.iter().filter(|request| self.room.is_owed(request.1) == is_owed).peekable();
            let full = requests.peek().map(|_| budget.full_sites(is_owed))?;
            self.candidate(budget, *requests.find(|(.., id)| !full.contains(&self.links[id].site))?)
        };
        let live = first(false);
        let next =
            live.filter(|live| !(live.has_more && budget.starves_backlog())).or_else(|| first(true)).or(live);
        let bytes = next.and_then(|next| budget.turn_bytes(next.bytes));
        budget.set_busy(live.is_some() && bytes.is_none(), now);
        let (Candidate { request: request @ (_, from, _, id), since, .. }, bytes) = next.zip(bytes)?;
        let (link, turn, is_backlog) = (self.links.get_mut(&id)?, Turn::new(bytes), self.room.is_owed(from));
        self.queue.remove(&request);
        self.room.reserve(bytes);
        budget.begin_turn(id, Flight { site: link.site, is_backlog, began_at: now, bytes });
        link.state = TurnState::Sending { turn, since: now };
        Some((id, ToTap::Turn { turn, waited: now - since + link.round_trip }))
    }

    /// Renews standing turns, and tells the taps that have waited long that the time is the cluster's. They cannot know
    /// that their link has delivered the request. Nor can a tap know that its turn is slow because the node's link is full.
    pub fn tick(&mut self, budget: &mut LinkBudget, now: SteadyTime, mut send: impl FnMut(LinkId, ToTap)) {
        let standing_bytes = budget.standing_bytes().filter(|_| self.room.has_room_for_standing_turns());
        let standing_bytes = standing_bytes.map(|bytes| bytes.min(self.room.standing_bytes()));
        let full_for = budget.poll_full(now);
        for (&id, link) in &mut self.links {
            if let Some(duration) = full_for.filter(|_| !budget.is_slow(id)) {
                send(id, ToTap::LinkFull { duration });
            }
            if let Some(more) = standing_bytes.and_then(|bytes| link.standing.renewal(bytes)) {
                link.standing.extend(more);
                send(id, ToTap::Standing(more));
            }
            if let TurnState::Waiting { since, is_told, .. } = &mut link.state
                && now - *since >= HEARTBEAT
                && !std::mem::replace(is_told, true)
            {
                send(id, ToTap::Wait { waited: now - *since + link.round_trip });
            }
        }
    }

    fn candidate(&self, budget: &LinkBudget, request @ (.., id): Request) -> Option<Candidate> {
        let link = self.links.get(&id)?;
        let (TurnState::Waiting { ask, since, .. }, (_, whole_bytes)) = (link.state, link.step?) else {
            return None;
        };
        let wanted = Ask { has_more: ask.has_more && budget.admits_later_steps(), ..ask };
        let bytes = self.room.turn_bytes(wanted, whole_bytes, self.queue.len() == 1)?;
        Some(Candidate { request, bytes, has_more: ask.has_more, since })
    }
}
