//! The agents that are connected to this node: registering their feeds, and sending them acks.

use std::collections::BTreeMap;

use crosstap_packet::{TapId, TrafficSource};

use super::Arrival;
use super::succession::{Departure, Successor};
use super::takeovers::Takeovers;
use super::turns::Turns;
use crate::link::Site;
use crate::node::{Context, LinkId, Output, Shards};
use crate::state::{BusyNote, ClusterState, Command, Tap, TapChange};
use crosstap_protocol::ids::{ShardId, differ_in_steps, is_replay};
use crosstap_protocol::messages::{
    BusySources, DarkTaps, FeedEnd, FeedSettings, Heartbeat, Hello, Holding, NodeAddress, ToTap,
};
use crosstap_slice::CaptureSpan;
use crosstap_timing::{CaptureTime, LEADER_FIRST, Micros, RETRY, SteadyTime};

#[derive(Default)]
pub(super) struct TapSessions {
    sessions: BTreeMap<LinkId, TapSession>,
    departures: BTreeMap<TapId, Departure>,
    takeovers: Takeovers,
    pub dark: DarkTaps,
    /// What the taps were last welcomed with.
    nodes: Vec<NodeAddress>,
    max_lag: Micros,
    /// When the run goes on without the taps that it still expects.
    skip_at: Option<SteadyTime>,
}

#[derive(Default)]
struct TapSession {
    name: String,
    hello: Option<Hello>,
    holding_since: Option<SteadyTime>,
    /// Known once the cluster state has registered its feed.
    registered: Option<RegisteredFeed>,
    /// Where its input ends, until the cluster state has that.
    end: Option<FeedEnd>,
    covers_until: Option<CaptureTime>,
    waiting: Option<CommitWait>,
    /// See [`Successor::is_queued`].
    is_queued: bool,
    is_relayed: bool,
    told_until: Option<CaptureTime>,
    told_busy_revision: u64,
    /// When the clock order was made that it has been told of.
    told_clock_order: Option<CaptureTime>,
    watermark: CaptureTime,
    busy: Option<BusySources>,
    /// Since when the cluster state has had other busy sources.
    busy_differs_since: Option<SteadyTime>,
    /// A tap that is barely busy may change many times a second.
    next_busy_note: SteadyTime,
}

/// The tap that a link feeds, and which of that tap's successive feeds it is.
#[derive(Clone, Copy)]
pub(crate) struct RegisteredFeed {
    pub tap: TapId,
    pub incarnation: u32,
}

/// A session's wait for its feed's start or end to be committed.
#[derive(Clone, Copy)]
struct CommitWait {
    since: SteadyTime,
    next_proposal: SteadyTime,
}

/// The inputs to one review of all sessions, and the changes that it proposes.
struct Review<'a> {
    shards: &'a Shards,
    turns: &'a mut Turns,
    leads: bool,
    /// The feeds whose agents are connected, with their taps.
    feeds: Vec<(TapId, u64)>,
    departures: &'a BTreeMap<TapId, Departure>,
    takeovers: &'a Takeovers,
    dark: &'a DarkTaps,
    nodes: &'a [NodeAddress],
    max_lag: Micros,
    /// Whether either of those has changed.
    has_news: bool,
    changes: Vec<(TapId, TapChange)>,
    busy: Vec<BusyNote>,
}

impl TapSessions {
    pub fn open(&mut self, link: LinkId, name: String) {
        self.sessions.insert(link, TapSession { name, ..TapSession::default() });
    }

    pub fn close(&mut self, link: LinkId) {
        self.sessions.remove(&link);
    }

    pub fn handle_closed(&mut self, link: LinkId, by_agent: bool, by_peer: bool, now: SteadyTime) {
        if let Some(TapSession { hello: Some(hello), registered: Some(registered), .. }) =
            self.sessions.remove(&link)
        {
            let departure = Departure { feed: hello.feed, at: now, by_agent, by_peer };
            self.departures.insert(registered.tap, departure);
        }
    }

    pub fn note_queued(&mut self, link: LinkId) {
        self.sessions.entry(link).and_modify(|session| session.is_queued = true);
    }

    pub fn registered(&self, link: LinkId) -> Option<RegisteredFeed> {
        self.sessions.get(&link)?.registered
    }

    pub fn link_of(&self, tap: TapId) -> Option<LinkId> {
        self.links().find(|&link| self.registered(link).is_some_and(|feed| feed.tap == tap))
    }

    pub fn relayed_taps(&self) -> Vec<TapId> {
        let relayed = self.sessions.values().filter(|session| session.is_relayed);
        relayed.filter_map(|session| Some(session.registered?.tap)).collect()
    }

    pub fn is_registering(&self, tap: &Tap) -> bool {
        self.sessions.values().any(|session| {
            session.hello.is_some() && session.registered.is_none() && session.name == tap.spec.name
        })
    }

    pub fn is_in_service(&self, cluster: &ClusterState, link: LinkId) -> bool {
        let session = self.sessions.get(&link).filter(|session| session.hello.is_some());
        session
            .and_then(|session| session.tap_id(cluster))
            .is_some_and(|tap| !cluster.taps[usize::from(tap)].retired)
    }

    pub fn handle_hello(&mut self, cx: &mut Context, id: LinkId, hello: Hello) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        if session.hello.replace(hello).is_some() {
            cx.emit(Output::CloseTap { link: id });
            self.close(id);
        } else {
            self.check_layout(cx, id, hello);
        }
    }

    /// A successor with the wrong settings is turned away now, while its predecessor still runs.
    pub fn handle_holding(&mut self, cx: &mut Context, id: LinkId, holding: Holding) -> Option<Arrival> {
        self.sessions.get(&id)?;
        self.check_layout(cx, id, holding.hello);
        let session = self.sessions.get_mut(&id)?;
        let tap = session.tap_id(&cx.cluster);
        if let Some(tap) = tap {
            self.takeovers.handle_holding(tap, holding);
            if session.holding_since.is_none() {
                let message = ToTap::Nodes { nodes: node_list(&cx.cluster), version: cx.cluster.version };
                cx.emit(Output::ToTap { link: id, message });
            }
            if let Some(message) = self.takeovers.for_successor(tap, holding.hello.feed) {
                cx.emit(Output::ToTap { link: id, message });
            }
            cx.emit(Output::ToTap { link: id, message: busy_sources(&cx.cluster, tap, &self.dark) });
            session.tell_clock_order(cx, id, tap);
        }
        Some(Arrival::Holding { tap, since: *session.holding_since.get_or_insert(cx.now) })
    }

    /// Ends the session if its agent goes by other fixed settings than the cluster.
    fn check_layout(&mut self, cx: &mut Context, id: LinkId, hello: Hello) {
        let (layout, max_skew) = (cx.cluster.layout, cx.cluster.settings.schedule.max_skew);
        let settings = FeedSettings { shards: layout.shards, step: layout.step, max_skew };
        if let Some(reason) = hello.settings().conflict_with(settings) {
            cx.emit(Output::ToTap { link: id, message: ToTap::Rejected(reason) });
            self.close(id);
        }
    }

    pub fn handle_heartbeat(&mut self, link: LinkId, beat: &Heartbeat) {
        if let Some(session) = self.sessions.get_mut(&link) {
            (session.end, session.watermark) = (beat.end, beat.watermark);
            (session.covers_until, session.is_relayed) = (beat.covers_until, beat.is_relayed);
            session.busy.clone_from(&beat.busy);
            if let Some((registered, hello)) = session.registered.zip(session.hello) {
                for &tally in &beat.tallies {
                    self.takeovers.handle_tally(registered.tap, hello.feed, tally);
                }
            }
        }
    }

    /// Compares every session with the cluster state, and proposes the changes that they wait for. `leads`
    /// says that the state is known to be current. Without that, a tap is rejected only for a reason that
    /// cannot have changed.
    pub fn review(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        turns: &mut Turns,
        max_lag: Micros,
        leads: bool,
    ) {
        let nodes = cx.cluster.nodes().map(|(_, member)| (&member.spec.name, &member.spec.address));
        let nodes_changed = !nodes.eq(self.nodes.iter().map(|node| (&node.name, &node.address)));
        if nodes_changed {
            self.nodes = node_list(&cx.cluster);
        }
        let has_news = std::mem::replace(&mut self.max_lag, max_lag) != max_lag || nodes_changed;
        let mut review = Review {
            shards,
            turns,
            leads,
            feeds: self
                .sessions
                .values()
                .filter_map(|own| Some((own.registered?.tap, own.hello?.feed)))
                .collect(),
            departures: &self.departures,
            takeovers: &self.takeovers,
            dark: &self.dark,
            nodes: &self.nodes,
            max_lag,
            has_news,
            changes: Vec::new(),
            busy: Vec::new(),
        };
        self.sessions.retain(|&id, session| session.review(cx, id, &mut review));
        // Among live taps they are given up on like any other.
        let expected = || (0..).zip(cx.cluster.taps.iter()).filter(|(_, tap)| tap.is_expected());
        let waits = leads && expected().next().is_some() && !cx.cluster.has_live_tap();
        self.skip_at = waits.then(|| self.skip_at.unwrap_or(cx.now + max_lag));
        if self.skip_at.is_some_and(|skip_at| cx.now >= skip_at) {
            self.skip_at = Some(cx.now + RETRY);
            review.changes.extend(expected().map(|(id, _)| (id, TapChange::Skip)));
        }
        if !review.busy.is_empty() {
            cx.emit(Output::Propose(Command::Busy(review.busy)));
        }
        if !review.changes.is_empty() {
            cx.emit(Output::Propose(Command::Taps {
                seen_version: cx.cluster.version,
                changes: review.changes,
            }));
        }
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.sessions.keys().copied()
    }

    pub fn send_acks(&self, cx: &mut Context, shards: &Shards, ids: &[ShardId]) {
        self.sessions.iter().for_each(|(&id, session)| session.send_acks(cx, id, shards, ids));
    }
}

impl TapSession {
    fn tap_id(&self, cluster: &ClusterState) -> Option<TapId> {
        self.registered.map(|registered| registered.tap).or_else(|| cluster.tap_named(&self.name))
    }

    /// Returns false if the tap has been turned away.
    fn review(&mut self, cx: &mut Context, id: LinkId, review: &mut Review) -> bool {
        let Some(hello) = self.hello else { return true };
        let cluster = cx.cluster.clone();
        let waiting = self.waiting.unwrap_or(CommitWait { since: cx.now, next_proposal: SteadyTime::ZERO });
        let has_waited = cx.now - waiting.since > LEADER_FIRST;
        let tap_id = self.tap_id(&cluster);
        let tap = tap_id.map(|tap| &cluster.taps[usize::from(tap)]);
        // A recording that is fed again may go further than it did before.
        let goes_on = !hello.live && tap.and_then(|tap| tap.until).is_some_and(|time| time < self.watermark);
        if let Some(reason) = rejection(&cluster, tap, hello, goes_on, review.leads && has_waited) {
            let farewell =
                tap_id.zip(tap).and_then(|(id, tap)| review.takeovers.for_predecessor(id, tap, hello));
            let message = farewell.unwrap_or_else(|| ToTap::Rejected(format!("tap {} {reason}", self.name)));
            cx.emit(Output::ToTap { link: id, message });
            review.turns.close(&mut cx.link, id);
            return false;
        }
        let (Some(tap_id), Some(tap)) = (tap_id, tap.filter(|tap| !tap.retired)) else {
            self.waiting = Some(waiting);
            return true;
        };
        let is_current = tap.feed.is_some_and(|feed| feed.id == hello.feed);
        let change = if is_current {
            self.welcome(cx, id, tap_id, tap, review);
            review.busy.extend(self.poll_busy_note(tap_id, tap, review.leads, cx.now));
            let end = self.end.filter(|_| tap.until.is_none());
            let finish = end.map(|end| TapChange::Finish { feed: hello.feed, end });
            finish.or(goes_on.then_some(TapChange::Resume { feed: hello.feed }))
        } else {
            let is_attended = tap.feed.is_some_and(|feed| review.feeds.contains(&(tap_id, feed.id)));
            if is_attended && tap.until.is_some() && !std::mem::replace(&mut self.is_queued, true) {
                cx.emit(Output::ToTap { link: id, message: ToTap::Queued });
            }
            let departure = review.departures.get(&tap_id).copied();
            let departure = departure.filter(|left| tap.feed.is_some_and(|feed| feed.id == left.feed));
            let successor = Successor { is_queued: self.is_queued, waited: cx.now - waiting.since };
            let is_vacant =
                has_waited && !is_attended && successor.may_take_over(departure, review.max_lag, cx.now);
            Some(TapChange::Join { feed: hello.feed, live: hello.live, is_vacant })
        };
        self.waiting = change.and(Some(waiting));
        if let Some(change) = change
            && (is_current || hello.live || !cluster.has_live_tap())
            && !would_end_an_agent(tap, hello)
            && !would_move_packets(tap, hello)
            && cx.now >= waiting.next_proposal
            && (review.leads || has_waited)
        {
            self.waiting = Some(CommitWait { next_proposal: cx.now + RETRY, ..waiting });
            let cover = |span| TapChange::Cover { feed: hello.feed, span };
            let changes = if is_current {
                let until = self.covers_until.unwrap_or(CaptureTime::MAX);
                [hello.span.map(|span| cover(CaptureSpan { until, ..span })), Some(change)]
            } else {
                [Some(change), hello.span.map(cover)]
            };
            review.changes.extend(changes.into_iter().flatten().map(|change| (tap_id, change)));
        }
        true
    }

    fn poll_busy_note(&mut self, id: TapId, tap: &Tap, leads: bool, now: SteadyTime) -> Option<BusyNote> {
        // Each word is used once, so a node that no longer hears the agent cannot undo a later one.
        self.busy.take_if(|busy| busy.forgotten < tap.busy.forgotten || busy.sources == tap.busy.sources);
        self.busy_differs_since = self.busy.as_ref().and(self.busy_differs_since.or(Some(now)));
        let has_waited = now - self.busy_differs_since? > LEADER_FIRST;
        if now < self.next_busy_note || !(leads || has_waited) {
            return None;
        }
        self.next_busy_note = now + RETRY;
        let sources = self.busy.take()?.sources;
        Some(BusyNote { tap: id, feed: tap.feed?.id, revision: tap.busy_revision, sources })
    }

    /// Sends the registered feed what it has not been told yet.
    fn welcome(&mut self, cx: &mut Context, link: LinkId, tap_id: TapId, tap: &Tap, review: &mut Review) {
        let is_new =
            self.registered.replace(RegisteredFeed { tap: tap_id, incarnation: tap.incarnation }).is_none();
        if is_new
            && let Some(message) = tap.feed.and_then(|feed| review.takeovers.for_successor(tap_id, feed.id))
        {
            cx.emit(Output::ToTap { link, message });
        }
        if std::mem::replace(&mut self.told_busy_revision, tap.busy_revision) != tap.busy_revision || is_new {
            cx.emit(Output::ToTap { link, message: busy_sources(&cx.cluster, tap_id, review.dark) });
        }
        self.tell_clock_order(cx, link, tap_id);
        let (took_over, until) = (tap.feed.is_some_and(|feed| feed.took_over), tap.until);
        if std::mem::replace(&mut self.told_until, until) != until || is_new || review.has_news {
            let message = ToTap::Welcome {
                took_over,
                has_predecessor: tap.incarnation > 1,
                from: tap.from,
                given_up: tap.recovered_from,
                until,
                nodes: review.nodes.to_vec(),
                version: cx.cluster.version,
                max_lag: review.max_lag,
            };
            cx.emit(Output::ToTap { link, message });
        }
        if is_new {
            let site = Site::named(&tap.spec.site, &cx.cluster);
            cx.emit(Output::ToTap { link, message: review.turns.open(link, site, cx.now) });
            self.send_acks(cx, link, review.shards, &review.shards.ids());
        }
    }

    fn tell_clock_order(&mut self, cx: &mut Context, link: LinkId, tap: TapId) {
        let made = cx.cluster.clock_orders.get(&tap).map_or(CaptureTime::ZERO, |order| order.made);
        if self.told_clock_order.replace(made) != Some(made) {
            cx.emit(Output::ToTap { link, message: ToTap::ClockOrder(cx.cluster.clock_order(tap)) });
        }
    }

    fn send_acks(&self, cx: &mut Context, link: LinkId, shards: &Shards, ids: &[ShardId]) {
        let Some(RegisteredFeed { tap, incarnation }) = self.registered else { return };
        let acks: Vec<_> =
            ids.iter().filter_map(|&shard| shards.shard_ack(cx, shard, tap, incarnation)).collect();
        if !acks.is_empty() {
            cx.emit(Output::ToTap { link, message: ToTap::ShardAcks(acks) });
        }
    }
}

fn node_list(cluster: &ClusterState) -> Vec<NodeAddress> {
    let specs = cluster.nodes().map(|(_, member)| &member.spec);
    specs.map(|spec| NodeAddress { name: spec.name.clone(), address: spec.address.clone() }).collect()
}

fn busy_sources(cluster: &ClusterState, id: TapId, dark: &DarkTaps) -> ToTap {
    let tap = &cluster.taps[usize::from(id)];
    let mut busy = tap.busy.clone();
    if tap.busy_revision == 0 && dark.get(&id).is_some_and(|&dark| dark + 1 >= tap.incarnation) {
        busy.sources.insert(TrafficSource::Any);
    }
    ToTap::Busy { busy, revision: tap.busy_revision }
}

/// Why the feed of `hello` is rejected for `tap`. Unless the cluster state is `surely_current`, only what
/// cannot change counts. `goes_on` says that it has more than its committed end.
fn rejection(
    cluster: &ClusterState,
    tap: Option<&Tap>,
    hello: Hello,
    goes_on: bool,
    surely_current: bool,
) -> Option<&'static str> {
    let is_fenced = tap.is_some_and(|tap| tap.fenced.contains(&hello.feed));
    let is_current = tap.and_then(|tap| tap.feed).is_some_and(|feed| feed.id == hello.feed);
    if !hello.live && (is_fenced || (surely_current && (goes_on || !is_current))) && cluster.has_live_tap() {
        return Some(
            "is a recording, which a cluster with live taps does not take; use `crosstap analyze` for it",
        );
    }
    match tap {
        None if surely_current => Some("is not declared; add it with `crosstap admin add-tap`"),
        Some(tap) if tap.retired && (surely_current || is_current) => {
            Some("is retired; bring it back with `crosstap admin add-tap`")
        }
        Some(_) if is_fenced => Some("has been taken over by a later agent"),
        Some(tap) if surely_current && would_end_an_agent(tap, hello) => Some(
            "belongs to a live agent, and a replay would end it; use `crosstap analyze`, or retire the tap first",
        ),
        Some(tap) if surely_current && would_move_packets(tap, hello) => Some(
            "was fed this input beside other taps than now, and so with another correction of its clock; \
             resume it with the same command, or use `crosstap analyze`",
        ),
        Some(tap) if goes_on && is_current && surely_current && !tap.can_resume(cluster.layout) => Some(
            "ended earlier when this input was last fed, and cannot go on; use `crosstap analyze` for it",
        ),
        _ => None,
    }
}

/// Whether a recording is fed again with another clock correction. A takeover goes by time, so it would skip some of its
/// packets or count them twice.
fn would_move_packets(tap: &Tap, hello: Hello) -> bool {
    !hello.live && tap.feed.is_some_and(|feed| differ_in_steps(feed.id, hello.feed))
}

/// Whether a replay would take a live agent's tap. It would finish the tap, and no gap would show that the link is unwatched.
fn would_end_an_agent(tap: &Tap, hello: Hello) -> bool {
    hello.live && is_replay(hello.feed) && tap.is_live() && tap.feed.is_some_and(|feed| !is_replay(feed.id))
}
