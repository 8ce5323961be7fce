//! The clocks that one node knows: its own, its taps', and as a voter the other nodes'.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_protocol::clock::{
    ClockSample, ClockSource, POSITION_MARGIN, RemoteClock, Role, TAPS_PASSED_ON, TieBreakers,
    position_ahead, vote,
};

use crate::node::LinkId;
use crate::state::ClusterState;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::Clocks;
use crosstap_timing::{CaptureTime, Micros, RECONNECT, ROUND_TRIP, SignedMicros, SteadyTime, WallTime};

const FORGET: Micros = Micros::from_secs(5);
const TRANSIT: Micros = ROUND_TRIP.divided_by(2);

#[derive(Default)]
pub(crate) struct NodeClocks {
    /// This node's own clock. Like the two votes below, it comes with the steady time at which it was taken.
    own: Option<(ClockSample, SteadyTime)>,
    voted: Option<(WallTime, SteadyTime)>,
    /// The last vote in which this node's clock was not the only one, with ties going to the one before.
    compared: Option<(WallTime, SteadyTime)>,
    started_at: Option<SteadyTime>,
    /// The last vote had other clocks, at least half of the live taps' among them, and none disagreed.
    is_undisputed: bool,
    /// A clock in the last vote had just stepped, or its process had just started.
    has_young_clock: bool,
    /// A tap has been heard that had no part in the last vote.
    pub has_new_clock: bool,
    nodes: BTreeMap<NodeId, RemoteClock>,
    taps: BTreeMap<LinkId, RemoteClock>,
}

impl NodeClocks {
    pub fn handle_own(&mut self, sample: ClockSample, now: SteadyTime) {
        self.own = Some((sample, now));
        self.started_at.get_or_insert(now);
        self.nodes.retain(|_, clock| now < clock.heard_at + FORGET);
        self.taps.retain(|_, clock| now < clock.heard_at + FORGET);
    }

    pub fn handle_node(&mut self, node: NodeId, sample: Option<ClockSample>, now: SteadyTime) {
        follow(&mut self.nodes, node, sample, now);
    }

    pub fn handle_tap(&mut self, link: LinkId, sample: Option<ClockSample>, now: SteadyTime) {
        self.has_new_clock |= sample.is_some() && !self.taps.contains_key(&link);
        follow(&mut self.taps, link, sample, now);
    }

    pub fn forget_tap(&mut self, link: LinkId) {
        self.taps.remove(&link);
    }

    pub fn own(&self, now: SteadyTime) -> Option<ClockSample> {
        self.own.map(|(sample, at)| RemoteClock::new(sample, at).sample_at(now))
    }

    pub fn for_taps(&self, cluster: &ClusterState, now: SteadyTime) -> Option<Clocks> {
        let (node, max_skew) = (self.own(now)?, cluster.settings.schedule.max_skew);
        let differs = |sample: &ClockSample, time| sample.wall.abs_diff(time) > max_skew + TRANSIT;
        // The few that are passed on must not make a majority of what is a minority among all.
        let mut all: Vec<_> = self.taps.values().map(|clock| clock.sample_at(now)).collect();
        all.sort_by_key(|sample| self.time(now).is_some_and(|time| differs(sample, time)));
        let samples = || all.iter().copied();
        // Where clocks disagree, a tap that has never run may yet decide the vote.
        let is_disputed = all.iter().any(|sample| differs(sample, node.wall));
        let expected = cluster.taps.iter().filter(|tap| tap.is_live() || (is_disputed && !tap.retired));
        let (mut hosts, mut processes) = (BTreeSet::new(), BTreeSet::new());
        let other_hosts_first = samples().filter(|sample| hosts.insert(sample.id.host)).chain(samples());
        let taps = other_hosts_first.filter(|sample| processes.insert(sample.id.process));
        Some(Clocks {
            node,
            taps: taps.take(TAPS_PASSED_ON).collect(),
            node_count: crate::copies::rule::count_nodes(cluster),
            position: cluster.highest_position(),
            awaits_taps: self.is_new(now) && self.taps.len() < expected.count(),
        })
    }

    /// Works out the wall time by a vote among all known clocks, with the rule that taps use.
    pub fn vote(&mut self, cluster: &ClusterState, now: SteadyTime) {
        let source = |role| {
            move |clock: &RemoteClock| ClockSource { sample: clock.sample_at(now), transit: TRANSIT, role }
        };
        let sources =
            self.nodes.values().map(source(Role::Node)).chain(self.taps.values().map(source(Role::Tap)));
        let tie_breakers = TieBreakers {
            max_skew: cluster.settings.schedule.max_skew,
            position: cluster.highest_position(),
            // A node votes from its start, when it has heard nobody.
            previous: None,
        };
        let sources: Vec<_> = sources.collect();
        self.has_new_clock = false;
        self.voted = vote(&sources, &tie_breakers).map(|winner| (winner.time, now));
        if sources.len() > 1 {
            // While taps are silent, a clock that is behind catches up with what is committed, and would win a tie.
            // But the first few clocks that a new node hears must not decide a tie.
            let previous = self.compared.map(|(time, at)| time.saturating_add(now - at));
            let previous = previous.filter(|_| !self.is_new(now));
            // Nothing is refused by this vote, so a tie needs no margin beyond a batch to go against a clock.
            let position = (tie_breakers.position + POSITION_MARGIN).saturating_sub(cluster.layout.step);
            let winner = vote(&sources, &TieBreakers { previous, position, ..tie_breakers });
            self.compared = winner.map(|winner| (winner.time, now));
        }
        let agrees = |source: &ClockSource| {
            self.voted.is_some_and(|(time, _)| source.sample.wall.abs_diff(time) <= ROUND_TRIP)
        };
        self.is_undisputed = sources.len() > 1
            && 2 * self.taps.len() >= cluster.taps.iter().filter(|tap| tap.is_live()).count()
            && sources.iter().all(agrees);
        self.has_young_clock = sources.iter().any(|source| source.sample.steady_for < RECONNECT);
    }

    /// Whether the clocks agree and run evenly, so that a tap learns little from a further sample.
    pub fn are_settled(&self) -> bool {
        self.is_undisputed && !self.has_young_clock
    }

    /// Whether a node that has only just started need not wait for more clocks.
    pub fn is_known_at_start(&self, now: SteadyTime) -> bool {
        self.is_undisputed && self.is_new(now)
    }

    /// Whether the other hosts may not have had time to connect since the node started.
    fn is_new(&self, now: SteadyTime) -> bool {
        self.started_at.is_some_and(|started_at| now < started_at + RECONNECT)
    }

    /// The wall clock by which deadlines begin and end. While the node hears no other clock, it runs on from the last
    /// vote that had one, so that both ends of a delay are on one clock although the node's own is wrong.
    pub fn deadline_time(&self, now: SteadyTime) -> Option<WallTime> {
        self.compared.or(self.voted).map(|(time, at)| time.saturating_add(now - at))
    }

    /// The wall clock, as the vote among the clocks has it.
    pub fn time(&self, now: SteadyTime) -> Option<WallTime> {
        self.voted.map(|(time, at)| time.saturating_add(now - at))
    }

    /// The clock of the host at a tap's link.
    pub fn of_tap(&self, link: LinkId, now: SteadyTime) -> Option<WallTime> {
        Some(self.taps.get(&link)?.sample_at(now).wall)
    }

    /// How far a node's clock is ahead, if that is too far either way.
    pub fn error(&self, cluster: &ClusterState, node: NodeId, now: SteadyTime) -> Option<SignedMicros> {
        let error = self.nodes.get(&node)?.sample_at(now).wall.signed_since(self.time(now)?);
        (error.unsigned_abs() > cluster.settings.schedule.max_skew + TRANSIT).then_some(error)
    }

    /// How far a position is in the future, if it is further than any can rightly be.
    pub fn ahead(&self, cluster: &ClusterState, position: CaptureTime, now: SteadyTime) -> Option<Micros> {
        position_ahead(position, self.time(now)?.as_capture(), cluster.settings.schedule.max_skew)
    }

    /// The latest that a right clock can read.
    pub fn latest(&self, cluster: &ClusterState, now: SteadyTime) -> Option<CaptureTime> {
        Some(self.time(now)?.as_capture().saturating_add(cluster.settings.schedule.max_skew + TRANSIT))
    }
}

fn follow<K: Ord>(
    clocks: &mut BTreeMap<K, RemoteClock>,
    key: K,
    sample: Option<ClockSample>,
    now: SteadyTime,
) {
    if let Some(sample) = sample {
        clocks.entry(key).or_insert_with(|| RemoteClock::new(sample, now)).handle_sample(sample, now);
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::admin::TapSpec;
    use crosstap_protocol::clock::{ClockId, ClusterClock, HostClock, Now};
    use crosstap_timing::{HEARTBEAT, HOUR, SECOND};

    use super::*;
    use crate::state::{Feed, Tap};

    const EPOCH: WallTime = WallTime::from_secs(1_800_000_000);

    /// The errors, in hours, that the first tap's idea of the time takes on. A new lone node has a right clock. Each
    /// tap has a host of its own, whose clock is so many hours off, and connects after so many seconds.
    fn errors_h(taps: &[(i64, u64)]) -> Vec<i64> {
        let sample = ClusterState::sample(&[CaptureTime::ZERO]);
        let specs = (0..taps.len()).map(|tap| TapSpec { name: format!("t{tap}"), site: Default::default() });
        let node = vec![sample.member(NodeId(0)).spec.clone()];
        let cluster =
            ClusterState::genesis(sample.layout, sample.settings.schedule.clone(), node, specs.collect());
        let read = |error_h: i64, duration| Now {
            steady: SteadyTime::ZERO + duration,
            uptime: duration,
            wall: (EPOCH + duration).saturating_add_signed(HOUR.signed() * error_h),
        };
        let id = |host| ClockId { host, process: host };
        let sample = |host, now| HostClock::new(id(host), now).sample(now);
        let (mut clocks, mut errors_h) = (NodeClocks::default(), Vec::new());
        let mut first =
            ClusterClock::new(id(0), cluster.settings.schedule.max_skew, read(taps[0].0, Micros::ZERO));
        for duration in (0..6 * SECOND / HEARTBEAT).map(|beat| beat * HEARTBEAT) {
            let (now, own) = (SteadyTime::ZERO + duration, sample(99, read(0, duration)));
            clocks.handle_own(own, now);
            clocks.handle_node(NodeId(0), Some(own), now);
            for (link, &(error_h, _)) in (0..).zip(taps).filter(|(_, tap)| duration >= tap.1 * SECOND) {
                clocks.handle_tap(link, Some(sample(link, read(error_h, duration))), now);
            }
            clocks.vote(&cluster, now);
            first.handle_clocks(
                0,
                &clocks.for_taps(&cluster, now).unwrap(),
                Micros::from_micros(1000),
                read(taps[0].0, duration),
            );
            let time = first.read(read(taps[0].0, duration)).map(|reading| reading.cluster());
            errors_h.extend(time.map(|time| time.as_wall().signed_since(EPOCH + duration).as_secs() / 3599));
        }
        errors_h.dedup();
        errors_h
    }

    #[test]
    fn a_new_node_knows_the_time_once_half_of_the_live_taps_agree_with_it() {
        let mut cluster = ClusterState::sample(&[CaptureTime::ZERO]);
        let feed = Some(Feed { id: 1, live: true, took_over: false });
        cluster.taps = vec![Tap { feed, until: None, ..cluster.taps[0].clone() }; 4].into();
        let now = SteadyTime::ZERO;
        let sample = |host, ahead_s: u64| {
            let read = Now { steady: now, uptime: Micros::ZERO, wall: EPOCH + ahead_s * SECOND };
            HostClock::new(ClockId { host, process: host }, read).sample(read)
        };
        let is_known = |taps_ahead_s: &[u64]| {
            let mut clocks = NodeClocks::default();
            clocks.handle_own(sample(99, 0), now);
            clocks.handle_node(NodeId(0), Some(sample(99, 0)), now);
            for (link, &ahead_s) in (0..).zip(taps_ahead_s) {
                clocks.handle_tap(link, Some(sample(link, ahead_s)), now);
            }
            clocks.vote(&cluster, now);
            clocks.is_known_at_start(now)
        };
        assert_eq!([&[][..], &[0], &[0, 0], &[0, 0, 60]].map(is_known), [false, false, true, false]);
    }

    #[test]
    fn two_wrong_taps_do_not_outvote_a_new_lone_node_by_connecting_first() {
        assert_eq!(errors_h(&[(-1, 0), (-1, 0), (0, 2), (0, 2)]), [0]);
    }

    #[test]
    fn two_wrong_taps_do_not_outvote_a_lone_node_by_being_among_the_few_that_it_passes_on() {
        assert_eq!(errors_h(&[-1, -1, 1, 9600, 0, 0, 0].map(|error_h| (error_h, 0))), [0]);
    }

    #[test]
    fn taps_that_stay_away_do_not_keep_the_others_from_outvoting_a_lone_node() {
        assert_eq!(errors_h(&[(-1, 0), (-1, 0), (0, 60)]), [-1]);
    }

    #[test]
    fn deadlines_keep_the_taps_time_through_a_stall_though_the_nodes_own_clock_is_behind() {
        (3..20).for_each(|behind_s| keeps_the_taps_time(behind_s * SECOND));
    }

    fn keeps_the_taps_time(own_behind: Micros) {
        let mut clocks = NodeClocks::default();
        for duration in (0..40).map(|second| second * SECOND) {
            let now = SteadyTime::ZERO + duration;
            let cluster = ClusterState::sample(&[EPOCH.as_capture() + duration.min(10 * SECOND)]);
            let sample = |host, behind| {
                let read = Now { steady: now, uptime: duration, wall: EPOCH + duration - behind };
                HostClock::new(ClockId { host, process: host }, read).sample(read)
            };
            clocks.handle_own(sample(99, own_behind), now);
            clocks.handle_node(NodeId(0), Some(sample(99, own_behind)), now);
            clocks.handle_tap(0, Some(sample(0, Micros::ZERO)), now);
            clocks.vote(&cluster, now);
            assert_eq!(clocks.deadline_time(now), Some(EPOCH + duration));
        }
    }
}
