//! A node's side of its links to taps: it registers their feeds, gives them turns to send, and acknowledges.

mod admission;
mod losses;
mod refusals;
mod sessions;
mod succession;
mod takeovers;
mod turns;

use admission::Admission;
use crosstap_packet::TapId;
use crosstap_protocol::ids::{NodeId, ShardId};
use crosstap_protocol::messages::{DarkTaps, Data, Heartbeat, ToNode, ToTap};
use crosstap_timing::{Micros, SteadyTime};
pub use losses::{DropsByMinute, LossHistory};
use refusals::Refusals;
pub(crate) use sessions::RegisteredFeed;
use sessions::TapSessions;
use turns::Turns;

use crate::link::ClusterSize;
use crate::node::{Context, LinkId, Output, Shards};
use crate::settings::Tuning;
use crate::state::{ClusterState, Tap};
use crate::worker::Awaited;

pub(crate) struct Ingest {
    sessions: TapSessions,
    turns: Turns,
    admission: Admission,
    refusals: Refusals,
    losses: LossHistory,
}

/// An agent's message, which other parts of the node need too.
#[expect(clippy::large_enum_variant, reason = "heartbeats are a large share of the messages")]
pub(crate) enum Arrival {
    Heartbeat(TapId, Heartbeat),
    Data(RegisteredFeed, Data),
    /// A new agent asks whether its tap's old agent still runs. It first asked at `since`. `tap` is `None` if undeclared.
    Holding {
        tap: Option<TapId>,
        since: SteadyTime,
    },
}

impl Ingest {
    pub fn new(me: NodeId, cluster: &ClusterState, tuning: &Tuning) -> Ingest {
        Ingest {
            sessions: TapSessions::default(),
            turns: Turns::new(me, tuning, ClusterSize::of(cluster).taps),
            admission: Admission::new(&cluster.member(me).spec.address),
            refusals: Refusals::default(),
            losses: LossHistory::default(),
        }
    }

    pub fn handle_opened(&mut self, link: LinkId, name: String) {
        self.sessions.open(link, name);
    }

    /// Returns the tap that the link fed.
    pub fn handle_closed(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        by_agent: bool,
        by_peer: bool,
    ) -> Option<TapId> {
        let feed = self.sessions.registered(link);
        self.sessions.handle_closed(link, by_agent, by_peer, cx.now);
        self.turns.close(&mut cx.link, link);
        feed.map(|feed| feed.tap)
    }

    pub fn handle_message(&mut self, cx: &mut Context, link: LinkId, message: ToNode) -> Option<Arrival> {
        match (message, self.sessions.registered(link)) {
            (ToNode::Hello(hello), _) => self.sessions.handle_hello(cx, link, hello),
            (ToNode::Holding(holding), _) => return self.sessions.handle_holding(cx, link, holding),
            (ToNode::Heartbeat(beat), Some(RegisteredFeed { tap, incarnation })) => {
                self.sessions.handle_heartbeat(link, &beat);
                self.turns.handle_heard(&mut cx.link, link, cx.now);
                self.refusals.handle_counters(tap, &beat.counters, cx.now);
                let own = &cx.cluster.taps[usize::from(tap)];
                if let Some(feed) = own.feed.filter(|_| own.incarnation == incarnation) {
                    self.losses.add(tap, feed.id, &beat, cx.now);
                }
                return Some(Arrival::Heartbeat(tap, beat));
            }
            (ToNode::Data(data), Some(feed)) => {
                let is_on_grid = data.step_start == cx.cluster.layout.floor(data.step_start);
                if is_on_grid && self.turns.handle_data(&mut cx.link, link, &data, cx.now).is_ok() {
                    return Some(Arrival::Data(feed, data));
                }
                let name = &cx.cluster.taps[usize::from(feed.tap)].spec.name;
                tracing::warn!("tap {name} has sent data off the grid, or out of turn");
                cx.emit(Output::CloseTap { link });
                self.sessions.close(link);
            }
            (ToNode::Ask(ask), Some(_)) => self.turns.handle_ask(link, ask, cx.now),
            (ToNode::Yield, Some(_)) => self.turns.end_turn(&mut cx.link, link, cx.now),
            (ToNode::Heartbeat(beat), None) if beat.is_queued => self.sessions.note_queued(link),
            (_, None) => {}
        }
        None
    }

    /// Part of a message has arrived.
    pub fn handle_sending(&mut self, cx: &mut Context, link: LinkId) {
        self.turns.handle_heard(&mut cx.link, link, cx.now);
    }

    /// Call it after a tap's message, and whenever the analysis has moved on. `awaited` is the first slices that it
    /// has yet to take.
    pub fn give_turns(&mut self, cx: &mut Context, awaited: Awaited, spare_bytes: u64) {
        self.turns.set_spare_bytes(spare_bytes);
        self.turns.handle_progress(awaited);
        while let Some((link, message)) = self.turns.poll(&mut cx.link, cx.now) {
            cx.emit(Output::ToTap { link, message });
        }
    }

    /// Brings the links up to date with the cluster state and the time. `leads` says that the state is known to be
    /// current.
    pub fn review(&mut self, cx: &mut Context, shards: &Shards, max_lag: Micros, leads: bool) {
        self.sessions.review(cx, shards, &mut self.turns, max_lag, leads);
        let size = ClusterSize::of(&cx.cluster);
        self.turns.set_taps(size.taps);
        cx.link.set_cluster_size(size);
        cx.link.tick(cx.now);
        self.turns.tick(&mut cx.link, cx.now, |link, message| {
            cx.outputs.push_back(Output::ToTap { link, message })
        });
    }

    pub fn send_acks(&self, cx: &mut Context, shards: &Shards, ids: &[ShardId]) {
        self.sessions.send_acks(cx, shards, ids);
    }

    /// Goes to every link, since it also shows the tap that the node is alive.
    pub fn send_to_all(&self, cx: &mut Context, message: &ToTap) {
        self.sessions.links().for_each(|link| cx.emit(Output::ToTap { link, message: message.clone() }));
    }

    /// Call it once every live tap has reached this process.
    pub fn ask_for_admission(&mut self, cx: &mut Context) {
        self.admission.ask(cx);
    }

    pub fn add_own_address(&mut self, address: &str) {
        self.admission.add_address(address);
    }

    pub fn tap_of(&self, link: LinkId) -> Option<TapId> {
        self.sessions.registered(link).map(|feed| feed.tap)
    }

    /// Whether a new agent of this tap is waiting for the cluster state to register its feed.
    pub fn link_of(&self, tap: TapId) -> Option<LinkId> {
        self.sessions.link_of(tap)
    }

    pub fn relayed_taps(&self) -> Vec<TapId> {
        self.sessions.relayed_taps()
    }

    pub fn is_registering(&self, tap: &Tap) -> bool {
        self.sessions.is_registering(tap)
    }

    /// Whether the link is an agent's, of a tap that is declared and not retired.
    pub fn is_in_service(&self, cluster: &ClusterState, link: LinkId) -> bool {
        self.sessions.is_in_service(cluster, link)
    }

    /// Whether all of the tap's recent packets were refused or dropped.
    pub fn loses_all(&self, tap: TapId, now: SteadyTime) -> bool {
        self.refusals.are_total(tap, now)
    }

    pub fn losses(&self) -> &LossHistory {
        &self.losses
    }

    pub fn note_sink(&mut self, is_away: bool, now: SteadyTime) {
        self.losses.note_sink(is_away, now);
    }

    pub fn recall_dark_taps(&mut self, dark: DarkTaps) {
        self.sessions.dark = dark;
    }
}
