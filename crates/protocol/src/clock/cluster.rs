//! The cluster's clock, as one tap works it out from its own and from those that the nodes report.

use std::collections::{BTreeMap, BTreeSet};

use super::TAPS_PASSED_ON;
use super::remote::RemoteClock;
use super::vote::{ClockSource, Role, TieBreakers, vote};
use super::{ClockId, ClockSample, HostClock, Now, position_ahead};
use crate::messages::{Clocks, ToNode};
use crosstap_timing::{CaptureTime, Micros, SECOND, SignedMicros, SteadyTime, WallTime};

const VOTE_INTERVAL: Micros = Micros::from_millis(100);

/// How long a tap that starts among clocks that disagree waits to hear more of them.
const FIRST_VOTE: Micros = SECOND;

/// A node that is out of reach keeps its vote, so that a failure does not leave a wrong clock in the majority. It loses
/// it after this long, if two others are heard.
const REMEMBER: Micros = Micros::from_secs(600);

/// The cluster's clock in terms of the steady one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    pub offset: SignedMicros,
    /// The offset is too low by the time that a message spends on the way, which is at most this.
    pub transit: Micros,
}

/// The host's clocks and the cluster's at one instant.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    pub steady: SteadyTime,
    pub wall: WallTime,
    /// Whether the wall clock has stepped since the agent started.
    pub has_stepped: bool,
    pub cluster: Estimate,
}

impl ClockReading {
    /// The earliest that the cluster's clock can be.
    pub fn cluster(&self) -> CaptureTime {
        self.steady.to_wall(self.cluster.offset).as_capture()
    }

    /// The latest that a trustworthy clock can read.
    #[inline]
    pub fn latest(&self, max_skew: Micros) -> CaptureTime {
        self.cluster() + self.cluster.transit + max_skew
    }
}

/// Pass it every [`Clocks`] message, let it [`stamp`](Self::stamp) what goes out, and [`read`](Self::read) it.
pub struct ClusterClock {
    own: HostClock,
    max_skew: Micros,
    nodes: BTreeMap<usize, HeardNode>,
    /// The cluster's committed position, from the latest message.
    position: CaptureTime,
    voted_at: SteadyTime,
    estimate: Option<Estimate>,
    /// The first result, while only this host vouches for it: no other has been heard, and nothing committed since.
    unconfirmed: Option<WallTime>,
}

struct HeardNode {
    clock: RemoteClock,
    taps: Vec<RemoteClock>,
    transit: Micros,
}

impl ClusterClock {
    pub fn new(id: ClockId, max_skew: Micros, now: Now) -> ClusterClock {
        ClusterClock {
            own: HostClock::new(id, now),
            max_skew,
            nodes: BTreeMap::new(),
            position: CaptureTime::ZERO,
            voted_at: SteadyTime::ZERO,
            estimate: None,
            unconfirmed: None,
        }
    }

    pub fn has_heard_a_node(&self) -> bool {
        !self.nodes.is_empty()
    }

    /// Whether [`read`](Self::read) gives a result. Once it does, it always will.
    pub fn is_known(&self) -> bool {
        self.estimate.is_some()
    }

    /// `transit` bounds the time that a message from that node spends on the way.
    pub fn handle_clocks(&mut self, node: usize, clocks: &Clocks, transit: Micros, now: Now) {
        let remote = |sample| RemoteClock::new(sample, now.steady);
        let fresh = || HeardNode { clock: remote(clocks.node), taps: Vec::new(), transit };
        let heard = self.nodes.entry(node).or_insert_with(fresh);
        heard.clock.handle_sample(clocks.node, now.steady);
        heard.transit = transit;
        // A host keeps its vote when its taps are gone, for the same reason as a node.
        heard.taps.retain(|earlier| {
            clocks.taps.iter().all(|tap| tap.id.host != earlier.sample_at(now.steady).id.host)
        });
        heard.taps.splice(..0, clocks.taps.iter().copied().map(remote));
        heard.taps.truncate(TAPS_PASSED_ON);
        self.position = clocks.position;

        let own = self.own.sample(now);
        if self.estimate.is_none() || now.steady >= self.voted_at + VOTE_INTERVAL {
            self.forget_lost_nodes(now.steady);
            self.vote(own, clocks, now.steady);
        }
    }

    /// Adds this host's clock to a heartbeat, for the other taps' votes.
    pub fn stamp(&mut self, message: &mut ToNode, now: impl FnOnce() -> Now) {
        if let ToNode::Heartbeat(beat) = message {
            beat.clock = Some(self.own.sample(now()));
        }
    }

    /// While no node is heard, the last result runs on with the steady clock.
    pub fn read(&mut self, now: Now) -> Option<ClockReading> {
        Some(self.read_or_guess(now)).filter(|_| self.is_known())
    }

    /// Until the cluster's clock is known, the host's stands for it.
    pub fn read_or_guess(&mut self, now: Now) -> ClockReading {
        self.own.sample(now);
        let own = Estimate { offset: now.steady.offset_to(now.wall), transit: Micros::ZERO };
        ClockReading {
            steady: now.steady,
            wall: now.wall,
            has_stepped: self.own.has_stepped(),
            cluster: self.estimate.unwrap_or(own),
        }
    }

    /// How far the cluster has committed into the future, if it has.
    pub fn position_ahead(&self, reading: &ClockReading) -> Option<Micros> {
        position_ahead(self.position, reading.cluster(), self.max_skew)
    }

    fn forget_lost_nodes(&mut self, steady: SteadyTime) {
        let is_recent = |node: &HeardNode| steady < node.clock.heard_at + REMEMBER;
        if self.nodes.values().filter(|node| is_recent(node)).count() >= 2 {
            self.nodes.retain(|_, node| is_recent(node));
        }
    }

    fn vote(&mut self, own: ClockSample, latest: &Clocks, steady: SteadyTime) {
        let sources = self.sources(own, steady);
        self.unconfirmed.take_if(|first_time| first_time.as_capture() <= self.position);
        let previous = self.estimate.filter(|_| self.unconfirmed.is_none());
        let previous_time = previous.map(|estimate| steady.to_wall(estimate.offset));
        let tie_breakers =
            TieBreakers { max_skew: self.max_skew, position: self.position, previous: previous_time };
        let Some(winner) = vote(&sources, &tie_breakers) else { return };

        // Processes on the tap's own host share its clock and cannot confirm it, so the first vote waits
        // while other hosts may still be heard. A cluster of several nodes cannot commit before two are up,
        // so waiting for two costs nothing.
        let is_alone = sources.iter().all(|source| source.sample.id.host == own.id.host);
        let has_heard_enough =
            !is_alone || (self.nodes.len() >= latest.node_count.min(2) && !latest.awaits_taps);
        let has_waited =
            self.nodes.values().any(|node| node.clock.followed_for >= FIRST_VOTE) && !latest.awaits_taps;
        // Clocks that are behind this host's may only have been read late.
        let is_clear = winner.is_clear && own.wall <= winner.time + winner.transit + self.max_skew;
        if self.estimate.is_some() || (has_heard_enough && (is_clear || has_waited)) {
            let first_time = self.estimate.is_none().then_some(winner.time);
            self.unconfirmed = self.unconfirmed.or(first_time).filter(|_| is_alone);
            let offset = steady.offset_to(winner.time);
            self.estimate = Some(Estimate { offset, transit: winner.transit });
            self.voted_at = steady;
        }
    }

    fn sources(&self, own: ClockSample, steady: SteadyTime) -> Vec<ClockSource> {
        let mut sources = vec![ClockSource { sample: own, transit: Micros::ZERO, role: Role::Tap }];
        let mut processes = BTreeSet::from([own.id.process]);
        let mut nodes: Vec<_> = self.nodes.values().collect();
        // Of several reports of one tap's clock, the latest counts.
        nodes.sort_by_key(|node| std::cmp::Reverse(node.clock.heard_at));
        for &HeardNode { ref clock, ref taps, transit } in nodes {
            sources.push(ClockSource { sample: clock.sample_at(steady), transit, role: Role::Node });
            let samples = taps.iter().map(|tap| tap.sample_at(steady));
            let new = samples.filter(|sample| processes.insert(sample.id.process));
            sources.extend(new.map(|sample| ClockSource { sample, transit, role: Role::RelayedTap }));
        }
        sources
    }
}
