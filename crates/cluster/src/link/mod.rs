//! The one budget for a node's link. Whatever moves many bytes asks it first.
//!
//! TCP knows no priorities, so they come from what is let onto the link:
//!
//! 1. Raft, reports and heartbeats never ask. The others keep the link's queue short enough for those.
//! 2. Uploads wait only for each other. Copies of commits share a window, and taps give way while copies queue up.
//! 3. Live slices come in turns.
//! 4. Backlog gets the turns that are left, and only a few for each site.
//! 5. Shards' state is fetched in advance, shards move and summaries are rolled up only while there is no backlog.
//!
//! `journal/link-budget.md` has the reasons and the measurements.

mod busy;
mod crowding;
mod flights;
mod stalls;
#[cfg(test)]
mod tests;

use busy::Busy;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::LinkRoom;
use crosstap_timing::{Micros, STALL, STORE_WAIT, SteadyTime, relation};
use crowding::Crowding;
use flights::Flights;
pub use flights::LinkId;
pub(crate) use flights::{Flight, Site};
use stalls::Stalls;

use crate::state::ClusterState;

/// Copies come on a stream from each node, and a large one on this many more. As many turns leave them half the link.
const EXTRA_COPY_STREAMS: u64 = 3;
/// From how many nodes at once a tap has a turn, on average. With fewer, its own link would often stand idle.
const TURNS_PER_TAP: u64 = 2;
/// A turn begins with an idle round trip. Those of one step may add up to one part in this many of its length.
const IDLE_ONE_IN: u64 = 4;
/// A site's backlog has at least so many turns, so that one stalled stream holds up little.
const LEAST_SITE_TURNS: u64 = 3;
/// A tap's live slices follow its backlog. So that has one turn in this many, also if the other taps could use them all.
const BACKLOG_ONE_IN: u64 = 4;

/// Over a tight link, one part in this many of a step is on its way at a time, beside what its round trips need. That fills the
/// queue for under a tenth of a second, and keeps up even if each turn loses as long to a busy processor.
const WINDOW_ONE_IN: u64 = 16;
/// A site may have so many times its taps' share of that window.
const SITE_SHARES: u64 = 2;
/// No queue is too short for this.
const LEAST_WINDOW_BYTES: u64 = 64 << 10;
/// Smaller turns would only add messages.
const LEAST_TURN_BYTES: u64 = 24 << 10;
/// While the link is tight, so many stripes of copies are on their way out at once.
pub const STRIPES_AT_ONCE: usize = 6;
const NARROW_STORE_WAIT: Micros = STORE_WAIT.times(3);
const _: () =
    relation!(STALL > NARROW_STORE_WAIT + STORE_WAIT, "or a peer's hung disk gets this node fenced");
/// A commit waits no longer for the one before.
const LONGEST_MERGE: Micros = Micros::from_secs(4);
pub(crate) const MAX_UPLOADS: usize = 8;
/// Nothing paces an upload's bytes. So over a tight link the next begins only when it has ended, or after this long.
const UPLOAD_GAP: Micros = Micros::from_millis(200);
/// On an ample link, a node asks for about this much of its standby shards' state at a time.
const ADVANCE_BYTES: u64 = 32 << 20;
/// Backlog counts as present for so long after a turn for it has begun.
const BACKLOG_MEMORY: Micros = Micros::from_secs(2);

pub(crate) struct LinkBudget {
    size: ClusterSize,
    /// What the taps send for a step, and what the last commit has stored.
    step_bytes: u64,
    commit_bytes: u64,
    flights: Flights,
    stalls: Stalls,
    busy: Busy,
    crowding: Crowding,
    backlog_until: SteadyTime,
    /// The sink is at an unknown distance, so this grows from one file's size, as in TCP's slow start.
    upload_bytes: u64,
    upload_began_at: SteadyTime,
}

#[derive(Clone, Copy)]
pub(crate) struct ClusterSize {
    pub taps: u64,
    pub nodes: u64,
    pub step: Micros,
}

impl ClusterSize {
    pub fn of(cluster: &ClusterState) -> ClusterSize {
        let taps = cluster.taps.iter().filter(|tap| !tap.retired).count() as u64;
        ClusterSize { taps, nodes: cluster.counted_nodes().count() as u64, step: cluster.layout.step }
    }
}

/// What may go onto the link.
impl LinkBudget {
    pub fn new(size: ClusterSize) -> LinkBudget {
        LinkBudget {
            size,
            step_bytes: 0,
            commit_bytes: 0,
            flights: Flights::default(),
            stalls: Stalls::default(),
            busy: Busy::default(),
            crowding: Crowding::default(),
            backlog_until: SteadyTime::ZERO,
            upload_bytes: 0,
            upload_began_at: SteadyTime::ZERO,
        }
    }

    /// The size of a turn for which a tap wants `bytes`, if there is room for another.
    pub fn turn_bytes(&self, bytes: u64) -> Option<u64> {
        let usual = self.usual_turns();
        let (turns, flying_bytes) = self.flights.total();
        if turns >= self.crowding.senders(usual) {
            return None;
        }
        let Some(window_bytes) = self.window_bytes(self.step_bytes) else { return Some(bytes) };
        let bytes = bytes.min((window_bytes / usual).max(LEAST_TURN_BYTES));
        (flying_bytes + bytes <= window_bytes || turns == 0).then_some(bytes)
    }

    /// The sites whose taps have all the turns that they may, for live slices or for backlog. All nodes come to wait for the same
    /// site, the slowest or one that was cut off. Its link would otherwise carry hundreds of streams, and lose so many packets that
    /// sound nodes miss its taps.
    pub fn full_sites(&self, is_backlog: bool) -> Vec<Site> {
        let window_bytes = self.window_bytes(self.step_bytes);
        if window_bytes.is_none() && !is_backlog {
            return Vec::new();
        }
        let is_full = |&(site, (turns, bytes)): &(Site, (u64, u64))| {
            let share_bytes = |window_bytes| window_bytes * SITE_SHARES * site.taps / self.size.taps.max(1);
            (is_backlog && turns >= self.turns_for(site.taps).max(LEAST_SITE_TURNS))
                || window_bytes.is_some_and(|window_bytes| bytes + bytes / turns > share_bytes(window_bytes))
        };
        self.flights.by_site(is_backlog).into_iter().filter(is_full).map(|(site, _)| site).collect()
    }

    /// Whether backlog has less than its share of the turns, on a link that is never free of live slices.
    pub fn starves_backlog(&self) -> bool {
        let turns: u64 = self.flights.by_site(true).values().map(|&(turns, _)| turns).sum();
        BACKLOG_ONE_IN * turns < self.crowding.senders(self.usual_turns())
    }

    /// The most that each tap may send unasked.
    pub fn standing_bytes(&self) -> Option<u64> {
        let each = |window_bytes| window_bytes / self.size.taps.max(1);
        (!self.crowding.is_in_force()).then(|| self.window_bytes(self.step_bytes).map_or(u64::MAX, each))
    }

    /// Whether a turn may cover several steps. On a full link, those would keep out the ones that the analysis waits for.
    pub fn admits_later_steps(&self) -> bool {
        !self.crowding.is_in_force()
    }

    /// The size of the [stripes](STRIPES_AT_ONCE) in which copies must leave, if they must.
    pub fn stripe_bytes(&self) -> Option<u64> {
        Some(self.window_bytes(self.commit_bytes)? / STRIPES_AT_ONCE as u64)
    }

    /// Whether a commit may begin while the last still lacks copies after `storing`. Over a narrow link it would only
    /// slow that one down, and one commit of two steps is smaller than two.
    pub fn admits_commit(&self, storing: Micros) -> bool {
        !self.is_narrow() || storing >= LONGEST_MERGE
    }

    /// How long a small store may take before another disk is tried too. A narrow link is the likelier cause.
    pub fn store_wait(&self, is_remote: bool) -> Micros {
        if is_remote && self.is_narrow() { NARROW_STORE_WAIT } else { STORE_WAIT }
    }

    /// Whether an upload of `bytes` may join those under way, whose sizes are `busy`.
    pub fn admits_upload(&self, busy: &[u64], bytes: u64, now: SteadyTime) -> bool {
        let fits = busy.len() < MAX_UPLOADS && busy.iter().sum::<u64>() + bytes <= self.upload_bytes;
        busy.is_empty() || (fits && (!self.stalls.is_tight() || now >= self.upload_began_at + UPLOAD_GAP))
    }

    /// How much state of standby shards may be asked for now.
    pub fn advance_bytes(&self, now: SteadyTime) -> u64 {
        match self.room(now) {
            LinkRoom::Full => 0,
            _ => self.window_bytes(self.step_bytes).map_or(ADVANCE_BYTES, |bytes| bytes.min(ADVANCE_BYTES)),
        }
    }

    pub fn room(&self, now: SteadyTime) -> LinkRoom {
        if self.busy.is_saturated || now < self.backlog_until {
            LinkRoom::Full
        } else if self.is_narrow() {
            LinkRoom::Tight
        } else {
            LinkRoom::Ample
        }
    }

    /// Whether the link has shown its limit. Very light traffic fills no queue, so its stalls have other causes.
    fn is_narrow(&self) -> bool {
        self.crowding.is_recent() || (self.stalls.is_tight() && self.step_bytes > LEAST_WINDOW_BYTES)
    }

    fn usual_turns(&self) -> u64 {
        self.turns_for(self.size.taps).max(self.size.nodes + EXTRA_COPY_STREAMS)
    }

    /// So many turns keep the own links of so many taps busy, whatever their distance.
    fn turns_for(&self, taps: u64) -> u64 {
        let for_tap_links = (TURNS_PER_TAP * taps).div_ceil(self.size.nodes.max(1));
        for_tap_links.max(self.for_distance(taps))
    }

    /// How much of a step's `whole` must be on its way at a time, for the round trips alone.
    fn for_distance(&self, whole: u64) -> u64 {
        (u128::from(IDLE_ONE_IN * whole) * u128::from(self.flights.round_trip().as_micros()))
            .div_ceil(self.size.step.as_micros().into()) as u64
    }

    /// How much may be on its way at a time of traffic that has `step_bytes` in a step. `None` on an ample link.
    fn window_bytes(&self, step_bytes: u64) -> Option<u64> {
        self.stalls
            .is_tight()
            .then(|| (step_bytes / WINDOW_ONE_IN + self.for_distance(step_bytes)).max(LEAST_WINDOW_BYTES))
    }
}

/// What is seen of the link.
impl LinkBudget {
    pub fn set_cluster_size(&mut self, size: ClusterSize) {
        self.size = size;
    }

    pub fn set_step_bytes(&mut self, bytes: u64) {
        self.step_bytes = bytes;
    }

    pub fn set_commit_bytes(&mut self, bytes: u64) {
        // Some commits are of only a few shards.
        self.commit_bytes = bytes.max(self.commit_bytes - self.commit_bytes / 4);
    }

    pub fn tick(&mut self, now: SteadyTime) {
        self.flights.set_slow_aside(now);
        self.crowding.tick(now);
        self.stalls.tick(now);
    }

    /// Something has come from a tap that was last heard at `since`.
    pub fn handle_heard(&mut self, link: LinkId, since: SteadyTime, now: SteadyTime) {
        self.stalls.handle_silence(link, since..now, self.size.taps);
    }

    /// Says whether live slices now wait for nothing but room on the link.
    pub fn set_busy(&mut self, is_busy: bool, now: SteadyTime) {
        self.busy.set(is_busy, now);
    }

    /// For how long they have in all.
    pub fn busy(&self) -> Micros {
        self.busy.total
    }

    pub fn begin_turn(&mut self, link: LinkId, flight: Flight) {
        if flight.is_backlog {
            self.backlog_until = flight.began_at + BACKLOG_MEMORY;
        }
        self.flights.begin(link, flight);
    }

    pub fn end_turn(&mut self, link: LinkId, unused_bytes: u64, round_trip: Micros, now: SteadyTime) {
        self.flights.end(link, unused_bytes, round_trip, now);
    }

    pub fn forget_turn(&mut self, link: LinkId) {
        self.flights.forget(link);
    }

    /// Whether the link's turn is slow for its tap's own reasons.
    pub fn is_slow(&self, link: LinkId) -> bool {
        self.flights.is_slow(link)
    }

    pub fn handle_copy_arriving(&mut self, from: NodeId, duration: Micros, now: SteadyTime) {
        self.crowding.handle_arriving(from, duration, now);
    }

    /// For how long copies have crowded the link since the last answer. It answers once for each of the taps' heartbeats.
    pub fn poll_full(&mut self, now: SteadyTime) -> Option<Micros> {
        self.crowding.poll_full(now)
    }

    pub fn begin_upload(&mut self, now: SteadyTime) {
        self.upload_began_at = now;
    }

    /// Only large files open the window for uploads, since a small one's success says little.
    pub fn end_upload(&mut self, bytes: u64, durable: bool) {
        let growth = bytes.min((MAX_UPLOADS as u64 * bytes).saturating_sub(self.upload_bytes));
        self.upload_bytes = if durable { self.upload_bytes + growth } else { self.upload_bytes / 2 };
    }
}
