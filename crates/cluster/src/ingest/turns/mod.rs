//! Gives taps their turns to send slices: by precedence and age, as far as the node's memory and its link have room.
//!
//! `journal/turns.md` has the reasons and the measurements.

mod copies_first;
mod inflow;
mod room;
mod stutter;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use copies_first::CopiesFirst;
use crosstap_protocol::ids::{NodeId, ShardId};
use crosstap_protocol::messages::{Data, ToTap};
use crosstap_protocol::tier::Precedence;
use crosstap_protocol::turn::{Ask, Place, Turn};
use crosstap_timing::{CaptureTime, HEARTBEAT, Micros, ROUND_TRIP, SteadyTime};
use inflow::Inflow;
pub(crate) use room::SpareMemory;
use room::{HeldSlices, SliceRoom};

use crate::node::LinkId;
use crate::settings::Tuning;
use crate::state::{ClusterState, Tap};
use crate::worker::Awaited;

/// No step is this large. It keeps sums of what taps claim from overflowing.
const MAX_STEP_BYTES: u64 = 1 << 40;

/// Call [`poll`](Self::poll) until it has nothing more after any other call.
pub(super) struct Turns {
    me: NodeId,
    size: ClusterSize,
    links: BTreeMap<LinkId, LinkTurns>,
    /// The links that have asked, in the order in which they are served.
    queue: BTreeSet<Request>,
    room: SliceRoom,
    inflow: Inflow,
    copies: CopiesFirst,
    /// Whether the node waits for a tap, or is catching up afterwards.
    is_held_up: bool,
}

#[derive(Clone, Copy)]
pub(super) struct ClusterSize {
    taps: u64,
    nodes: u64,
    step: Micros,
}

impl ClusterSize {
    pub fn of(cluster: &ClusterState) -> ClusterSize {
        let taps = cluster.taps.iter().filter(|tap| !tap.retired).count() as u64;
        ClusterSize { taps, nodes: cluster.counted_nodes().count() as u64, step: cluster.layout.step }
    }
}

/// The taps that share a link out of their site.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Site {
    first_tap: usize,
    taps: u64,
}

impl Site {
    pub fn named(name: &str, cluster: &ClusterState) -> Site {
        let is_there = |tap: &Tap| tap.spec.site == name;
        let taps = cluster.taps.iter().filter(|tap| is_there(tap) && !tap.retired).count() as u64;
        Site { first_tap: cluster.taps.iter().position(is_there).unwrap_or(0), taps }
    }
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
    /// When its last heartbeat came, unless slices may have held up the next.
    heartbeat_at: Option<SteadyTime>,
    standing: Turn,
    state: TurnState,
}

#[derive(Clone, Copy)]
enum TurnState {
    Idle,
    Waiting { ask: Ask, since: SteadyTime, is_told: bool },
    Sending { turn: Turn, since: SteadyTime },
}

/// A tap has sent data without a turn, or far more than it asked for.
#[derive(Debug, PartialEq)]
pub(super) struct OutOfTurn;

impl Turns {
    pub fn new(me: NodeId, tuning: &Tuning, size: ClusterSize) -> Turns {
        Turns {
            me,
            size,
            links: BTreeMap::new(),
            queue: BTreeSet::new(),
            room: SliceRoom::new(tuning, size.taps, size.step),
            inflow: Inflow::default(),
            copies: CopiesFirst::default(),
            is_held_up: false,
        }
    }

    pub fn set_cluster_size(&mut self, size: ClusterSize) {
        self.size = size;
        self.room.share_among(size.taps);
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

    /// There is none except during a wait for a tap, and the catching up after it.
    pub fn set_spare(&mut self, spare: Option<SpareMemory>) {
        self.is_held_up = spare.is_some();
        self.room.set_spare(spare.unwrap_or_default());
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
                heartbeat_at: None,
                standing: Turn::default(),
                state,
            },
        );
        ToTap::Turn { turn, waited: Micros::ZERO }
    }

    pub fn close(&mut self, id: LinkId) {
        let Some(link) = self.links.remove(&id) else { return };
        self.room.resize_step(link.step.map_or(0, |(_, bytes)| bytes), 0);
        self.inflow.forget(id);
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

    pub fn handle_heartbeat(&mut self, id: LinkId, now: SteadyTime) {
        if let Some(last) = self.links.get_mut(&id).and_then(|link| link.heartbeat_at.replace(now)) {
            self.inflow.stutter.handle_interval(now - last, now);
        }
    }

    pub fn handle_data(&mut self, id: LinkId, data: &Data, now: SteadyTime) -> Result<(), OutOfTurn> {
        let link = self.links.get_mut(&id).ok_or(OutOfTurn)?;
        link.heartbeat_at = None;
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
                    self.end_turn(id, now);
                }
            }
            _ if link.standing.covers(data.cost_bytes()) => link.standing = link.standing.after(data),
            _ => return Err(OutOfTurn),
        }
        Ok(())
    }

    pub fn end_turn(&mut self, id: LinkId, now: SteadyTime) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let TurnState::Sending { turn, since } = link.state else { return };
        (link.state, link.round_trip) = (TurnState::Idle, link.round_trip.min(now - since));
        self.room.release(turn.left_bytes());
        self.inflow.end(id, turn.left_bytes(), link.round_trip, now);
    }

    pub fn handle_copy_arriving(&mut self, from: NodeId, duration: Micros, now: SteadyTime) {
        self.copies.handle_arriving(from, duration, now);
    }

    /// The next turn to give.
    pub fn poll(&mut self, now: SteadyTime) -> Option<(LinkId, ToTap)> {
        let next = self.next_in_line();
        let is_link_full = next.is_some() && self.inflow.is_full(self.size, &self.copies);
        self.inflow.set_busy(is_link_full, now);
        let (request @ (.., id), bytes, since) = next.filter(|_| !is_link_full)?;
        let (link, turn) = (self.links.get_mut(&id)?, Turn::new(bytes));
        self.queue.remove(&request);
        self.room.reserve(bytes);
        self.inflow.begin(id, link.site, bytes, now);
        link.state = TurnState::Sending { turn, since: now };
        Some((id, ToTap::Turn { turn, waited: now - since + link.round_trip }))
    }

    /// Renews standing turns, and tells the taps that have waited long that the time is the cluster's. They cannot know
    /// that their link has delivered the request. Nor can a tap know that its turn is slow because the node's link is full.
    pub fn tick(&mut self, now: SteadyTime, mut send: impl FnMut(LinkId, ToTap)) {
        self.inflow.set_slow_turns_aside(now);
        self.copies.tick(now);
        let may_stand = self.room.has_room_for_standing_turns() && !self.copies.is_in_force();
        let standing_bytes = may_stand.then(|| self.room.standing_bytes());
        let full_for = self.copies.poll_full(now);
        for (&id, link) in &mut self.links {
            if let Some(duration) = full_for.filter(|_| !self.inflow.is_slow(id)) {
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

    /// For how long in all a tap has had to wait for room on the link.
    pub fn link_busy(&self) -> Micros {
        self.inflow.busy()
    }

    /// The first request whose site has room, the size of its turn and when it was made, if there is memory for it.
    fn next_in_line(&self) -> Option<(Request, u64, SteadyTime)> {
        let full = if self.is_held_up { self.inflow.full_sites(self.size) } else { Vec::new() };
        let request @ (.., id) = *self.queue.iter().find(|(.., id)| !full.contains(&self.links[id].site))?;
        let link = self.links.get(&id)?;
        let (TurnState::Waiting { ask, since, .. }, (_, whole_bytes)) = (link.state, link.step?) else {
            return None;
        };
        // On a full link, one tap's later steps would keep out those of the others that the analysis waits for.
        let ask = Ask { has_more: ask.has_more && !self.copies.is_in_force(), ..ask };
        Some((request, self.room.turn_bytes(ask, whole_bytes, self.queue.len() == 1)?, since))
    }
}
