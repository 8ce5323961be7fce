//! The cluster's clock, as one tap works it out from its own and from those that the nodes report.

use std::collections::{BTreeMap, BTreeSet};

use super::TAPS_PASSED_ON;
use super::remote::RemoteClock;
use super::vote::{ClockSource, Role, TieBreakers, vote};
use super::{ClockId, ClockSample, HostClock, Now, position_ahead_us};
use crate::messages::{Clocks, ToNode};
use crosstap_timing::{CaptureTime, Micros, SECOND, SignedMicros, SteadyTime, WallTime};

const VOTE_INTERVAL_US: Micros = Micros::from_millis(100);

/// How long a tap that starts among clocks that disagree waits to hear more of them.
const FIRST_VOTE_US: Micros = SECOND;

/// A node that is out of reach keeps its vote, so that a failure does not leave a wrong clock in the majority. It loses
/// it after this long, if two others are heard.
const REMEMBER_US: Micros = Micros::from_secs(600);

/// The cluster's clock in terms of the steady one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    pub offset_us: SignedMicros,
    /// The offset is too low by the time that a message spends on the way, which is at most this.
    pub transit_us: Micros,
}

/// The host's clocks and the cluster's at one instant.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub steady: SteadyTime,
    pub wall_us: WallTime,
    /// Whether the wall clock has stepped since the agent started.
    pub has_stepped: bool,
    pub cluster: Estimate,
}

impl Reading {
    /// The earliest that the cluster's clock can be.
    pub fn cluster_us(&self) -> CaptureTime {
        self.steady.to_wall(self.cluster.offset_us).as_capture()
    }

    /// The latest that a trustworthy clock can read.
    #[inline]
    pub fn latest_us(&self, max_skew_us: Micros) -> CaptureTime {
        self.cluster_us() + self.cluster.transit_us + max_skew_us
    }
}

/// Pass it every [`Clocks`] message, let it [`stamp`](Self::stamp) what goes out, and [`read`](Self::read) it.
pub struct ClusterClock {
    own: HostClock,
    max_skew_us: Micros,
    nodes: BTreeMap<usize, HeardNode>,
    /// The cluster's committed position, from the latest message.
    position_us: CaptureTime,
    first_heard_at: Option<SteadyTime>,
    voted_at: SteadyTime,
    estimate: Option<Estimate>,
    /// The first result, while only this host vouches for it: no other has been heard, and nothing committed since.
    unconfirmed_us: Option<WallTime>,
}

struct HeardNode {
    clock: RemoteClock,
    taps: Vec<RemoteClock>,
    transit_us: Micros,
}

impl ClusterClock {
    pub fn new(id: ClockId, max_skew_us: Micros, now: Now) -> ClusterClock {
        ClusterClock {
            own: HostClock::new(id, now),
            max_skew_us,
            nodes: BTreeMap::new(),
            position_us: CaptureTime::ZERO,
            first_heard_at: None,
            voted_at: SteadyTime::ZERO,
            estimate: None,
            unconfirmed_us: None,
        }
    }

    pub fn has_heard_a_node(&self) -> bool {
        self.first_heard_at.is_some()
    }

    /// Whether [`read`](Self::read) gives a result. Once it does, it always will.
    pub fn is_known(&self) -> bool {
        self.estimate.is_some()
    }

    /// `transit_us` bounds the time that a message from that node spends on the way.
    pub fn handle_clocks(&mut self, node: usize, clocks: &Clocks, transit_us: Micros, now: Now) {
        let remote = |sample| RemoteClock::new(sample, now.steady);
        let fresh = || HeardNode { clock: remote(clocks.node), taps: Vec::new(), transit_us };
        let heard = self.nodes.entry(node).or_insert_with(fresh);
        heard.clock.handle_sample(clocks.node, now.steady);
        heard.transit_us = transit_us;
        // A host keeps its vote when its taps are gone, for the same reason as a node.
        heard.taps.retain(|earlier| {
            clocks.taps.iter().all(|tap| tap.id.host != earlier.sample_at(now.steady).id.host)
        });
        heard.taps.splice(..0, clocks.taps.iter().copied().map(remote));
        heard.taps.truncate(TAPS_PASSED_ON);
        self.position_us = clocks.position_us;
        self.first_heard_at.get_or_insert(now.steady);

        let own = self.own.sample(now);
        if self.estimate.is_none() || now.steady >= self.voted_at + VOTE_INTERVAL_US {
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
    pub fn read(&mut self, now: Now) -> Option<Reading> {
        Some(self.read_or_guess(now)).filter(|_| self.is_known())
    }

    /// Until the cluster's clock is known, the host's stands for it.
    pub fn read_or_guess(&mut self, now: Now) -> Reading {
        self.own.sample(now);
        let own = Estimate { offset_us: now.steady.offset_to(now.wall_us), transit_us: Micros::ZERO };
        Reading {
            steady: now.steady,
            wall_us: now.wall_us,
            has_stepped: self.own.has_stepped(),
            cluster: self.estimate.unwrap_or(own),
        }
    }

    /// How far the cluster has committed into the future, if it has.
    pub fn position_ahead_us(&self, reading: &Reading) -> Option<Micros> {
        position_ahead_us(self.position_us, reading.cluster_us(), self.max_skew_us)
    }

    fn forget_lost_nodes(&mut self, steady: SteadyTime) {
        let is_recent = |node: &HeardNode| steady < node.clock.heard_at + REMEMBER_US;
        if self.nodes.values().filter(|node| is_recent(node)).count() >= 2 {
            self.nodes.retain(|_, node| is_recent(node));
        }
    }

    fn vote(&mut self, own: ClockSample, latest: &Clocks, steady: SteadyTime) {
        let sources = self.sources(own, steady);
        self.unconfirmed_us.take_if(|first_us| first_us.as_capture() <= self.position_us);
        let previous = self.estimate.filter(|_| self.unconfirmed_us.is_none());
        let previous_us = previous.map(|estimate| steady.to_wall(estimate.offset_us));
        let tie_breakers =
            TieBreakers { max_skew_us: self.max_skew_us, position_us: self.position_us, previous_us };
        let Some(winner) = vote(&sources, &tie_breakers) else { return };

        // Processes on the tap's own host share its clock and cannot confirm it, so the first vote waits
        // while other hosts may still be heard. A cluster of several nodes cannot commit before two are up,
        // so waiting for two costs nothing.
        let is_alone = sources.iter().all(|source| source.sample.id.host == own.id.host);
        let has_heard_enough =
            !is_alone || (self.nodes.len() >= latest.node_count.min(2) && !latest.awaits_taps);
        let has_waited =
            self.first_heard_at.is_some_and(|first| steady >= first + FIRST_VOTE_US) && !latest.awaits_taps;
        if self.estimate.is_some() || (has_heard_enough && (winner.is_clear || has_waited)) {
            let first_us = self.estimate.is_none().then_some(winner.time_us);
            self.unconfirmed_us = self.unconfirmed_us.or(first_us).filter(|_| is_alone);
            let offset_us = steady.offset_to(winner.time_us);
            self.estimate = Some(Estimate { offset_us, transit_us: winner.transit_us });
            self.voted_at = steady;
        }
    }

    fn sources(&self, own: ClockSample, steady: SteadyTime) -> Vec<ClockSource> {
        let mut sources = vec![ClockSource { sample: own, transit_us: Micros::ZERO, role: Role::Tap }];
        let mut processes = BTreeSet::from([own.id.process]);
        let mut nodes: Vec<_> = self.nodes.values().collect();
        // Of several reports of one tap's clock, the latest counts.
        nodes.sort_by_key(|node| std::cmp::Reverse(node.clock.heard_at));
        for &HeardNode { ref clock, ref taps, transit_us } in nodes {
            sources.push(ClockSource { sample: clock.sample_at(steady), transit_us, role: Role::Node });
            let samples = taps.iter().map(|tap| tap.sample_at(steady));
            let new = samples.filter(|sample| processes.insert(sample.id.process));
            sources.extend(new.map(|sample| ClockSource { sample, transit_us, role: Role::RelayedTap }));
        }
        sources
    }
}
