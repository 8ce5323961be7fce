//! Which of several clocks to believe.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::{ClockSample, position_ahead};
use crosstap_timing::{CaptureTime, LINK_TIMEOUT, Micros, SignedMicros, WallTime};

/// Two processes on one host notice a step within this time of each other.
const SAME_JUMP: Micros = Micros::from_secs(2);

/// Links that hold a message up for longer are closed.
const RELAY_DELAY: Micros = LINK_TIMEOUT.times(2);

/// A clock as it is known at the instant of the vote.
#[derive(Clone, Copy)]
pub struct ClockSource {
    pub sample: ClockSample,
    /// The sample is too low by at most this.
    pub transit: Micros,
    pub role: Role,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Node,
    /// A tap's clock that is read directly: this process's own, or that of a tap connected to this node.
    Tap,
    /// Heard through a node, and so perhaps seconds late. It sets the time only if all others are far off.
    RelayedTap,
}

/// What is known besides the clocks, to break ties.
pub struct TieBreakers {
    pub max_skew: Micros,
    pub position: CaptureTime,
    /// The last vote's result, advanced to now.
    pub previous: Option<WallTime>,
}

impl TieBreakers {
    fn is_past(&self, time: WallTime) -> bool {
        position_ahead(self.position, time.as_capture(), self.max_skew).is_some()
    }
}

pub struct Winner {
    pub time: WallTime,
    pub transit: Micros,
    /// Whether two nodes agree with it, or every clock does.
    pub is_clear: bool,
}

/// Groups the clocks that agree, and prefers the group that
/// 1. has the most nodes, if that is two or more;
/// 2. has the most clocks;
/// 3. is not behind what the cluster has committed;
/// 4. goes on from the last result;
/// 5. is earlier, because that mistake can be undone.
pub fn vote(sources: &[ClockSource], tie_breakers: &TieBreakers) -> Option<Winner> {
    let transit = sources.iter().map(|source| source.transit).max()?;
    let tolerance = tie_breakers.max_skew + transit;
    let has_steps = sources.iter().any(|source| source.sample.jump != SignedMicros::ZERO);
    let time = |ClockSource { sample, .. }: &ClockSource| {
        if has_steps { believed(sample, sources, tie_breakers, tolerance) } else { sample.wall }
    };
    let mut times: Vec<_> = sources.iter().map(|source| (time(source), source)).collect();
    times.sort_by_key(|&(time, _)| time);

    // Processes on one host disagree only if each has a clock of its own, as in some sandboxes.
    let one_host = sources.iter().all(|source| source.sample.id.host == sources[0].sample.id.host);
    let count_clocks = |group: &[(WallTime, &ClockSource)]| {
        let ids = group.iter().map(|(_, source)| source.sample.id);
        ids.map(|id| if one_host { id.process } else { id.host }).collect::<BTreeSet<_>>().len()
    };
    let is_far_from_first_hand = |time: WallTime| {
        let mut first_hand = times.iter().filter(|(_, source)| source.role != Role::RelayedTap);
        first_hand.all(|&(other, _)| other.abs_diff(time) > RELAY_DELAY)
    };
    let candidates = times.chunk_by(|a, b| b.0 - a.0 <= tolerance).filter_map(|group| {
        let nodes: Vec<_> = group.iter().copied().filter(|(_, source)| source.role == Role::Node).collect();
        let tap = group.iter().rfind(|(_, source)| source.role == Role::Tap);
        let relayed = || group.last().filter(|&&(time, _)| is_far_from_first_hand(time));
        let &(time, source) = nodes.get(nodes.len() / 2).or(tap).or_else(relayed)?;
        let node_votes = Some(count_clocks(&nodes)).filter(|&votes| votes >= 2);
        let rank = (
            node_votes,
            count_clocks(group),
            !tie_breakers.is_past(time),
            tie_breakers.previous.is_some_and(|previous| previous.abs_diff(time) <= 2 * tolerance),
            Reverse(time),
        );
        let is_clear = node_votes.is_some() || group.len() == times.len();
        Some((rank, Winner { time, transit: source.transit, is_clear }))
    });
    candidates.max_by_key(|(rank, _)| *rank).map(|(_, winner)| winner)
}

/// A clock's time. After a step that no independent clock confirms, it is the time with or without the step: the
/// earliest that is not behind the committed position. A process that started on a wrong clock sees its correction as
/// the step, so the time without it need not be the right one.
fn believed(
    clock: &ClockSample,
    sources: &[ClockSource],
    tie_breakers: &TieBreakers,
    tolerance: Micros,
) -> WallTime {
    let agreeing = || {
        let samples = sources.iter().map(|source| &source.sample);
        samples.filter(|other| other.wall.abs_diff(clock.wall) <= tolerance)
    };
    // A process that started after the step knows nothing of it, but another on its host may.
    let stepped =
        || agreeing().filter(|other| other.id.host == clock.id.host && other.jump != SignedMicros::ZERO);
    let Some(age) = stepped().map(|other| other.steady_for).max() else { return clock.wall };
    let is_independent = |other: &ClockSample| {
        other.id.host != clock.id.host || other.steady_for > age.saturating_add(SAME_JUMP)
    };
    if agreeing().any(is_independent) {
        return clock.wall;
    }
    let times = stepped().map(ClockSample::unstepped).chain([clock.wall]);
    times.min_by_key(|&time| (tie_breakers.is_past(time), time)).unwrap_or(clock.wall)
}
