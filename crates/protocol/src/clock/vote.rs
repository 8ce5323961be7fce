//! Which of several clocks to believe.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::{ClockSample, position_ahead_us};
use crosstap_timing::{CaptureTime, LINK_TIMEOUT_US, Micros, SignedMicros, WallTime};

/// Two processes on one host notice a step within this time of each other.
const SAME_JUMP_US: Micros = Micros::from_secs(2);

/// Links that hold a message up for longer are closed.
const RELAY_DELAY_US: Micros = LINK_TIMEOUT_US.times(2);

/// A clock as it is known at the instant of the vote.
#[derive(Clone, Copy)]
pub struct ClockSource {
    pub sample: ClockSample,
    /// The sample is too low by at most this.
    pub transit_us: Micros,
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
    pub max_skew_us: Micros,
    pub position_us: CaptureTime,
    /// The last vote's result, advanced to now.
    pub previous_us: Option<WallTime>,
}

impl TieBreakers {
    fn is_past(&self, time_us: WallTime) -> bool {
        position_ahead_us(self.position_us, time_us.as_capture(), self.max_skew_us).is_some()
    }
}

pub struct Winner {
    pub time_us: WallTime,
    pub transit_us: Micros,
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
    let transit_us = sources.iter().map(|source| source.transit_us).max()?;
    let tolerance_us = tie_breakers.max_skew_us + transit_us;
    let has_steps = sources.iter().any(|source| source.sample.jump_us != SignedMicros::ZERO);
    let time_us = |ClockSource { sample, .. }: &ClockSource| {
        if has_steps { believed_us(sample, sources, tie_breakers, tolerance_us) } else { sample.wall_us }
    };
    let mut times: Vec<_> = sources.iter().map(|source| (time_us(source), source)).collect();
    times.sort_by_key(|&(time_us, _)| time_us);

    // Processes on one host disagree only if each has a clock of its own, as in some sandboxes.
    let one_host = sources.iter().all(|source| source.sample.id.host == sources[0].sample.id.host);
    let count_clocks = |group: &[(WallTime, &ClockSource)]| {
        let ids = group.iter().map(|(_, source)| source.sample.id);
        ids.map(|id| if one_host { id.process } else { id.host }).collect::<BTreeSet<_>>().len()
    };
    let is_far_from_first_hand = |time_us: WallTime| {
        let mut first_hand = times.iter().filter(|(_, source)| source.role != Role::RelayedTap);
        first_hand.all(|&(other_us, _)| other_us.abs_diff(time_us) > RELAY_DELAY_US)
    };
    let candidates = times.chunk_by(|a, b| b.0 - a.0 <= tolerance_us).filter_map(|group| {
        let nodes: Vec<_> = group.iter().copied().filter(|(_, source)| source.role == Role::Node).collect();
        let tap = group.iter().rfind(|(_, source)| source.role == Role::Tap);
        let relayed = || group.last().filter(|&&(time_us, _)| is_far_from_first_hand(time_us));
        let &(time_us, source) = nodes.get(nodes.len() / 2).or(tap).or_else(relayed)?;
        let node_votes = Some(count_clocks(&nodes)).filter(|&votes| votes >= 2);
        let rank = (
            node_votes,
            count_clocks(group),
            !tie_breakers.is_past(time_us),
            tie_breakers
                .previous_us
                .is_some_and(|previous_us| previous_us.abs_diff(time_us) <= 2 * tolerance_us),
            Reverse(time_us),
        );
        let is_clear = node_votes.is_some() || group.len() == times.len();
        Some((rank, Winner { time_us, transit_us: source.transit_us, is_clear }))
    });
    candidates.max_by_key(|(rank, _)| *rank).map(|(_, winner)| winner)
}

/// A clock's time. After a step that no independent clock confirms, it is the time with or without the step: the
/// earliest that is not behind the committed position. A process that started on a wrong clock sees its correction as
/// the step, so the time without it need not be the right one.
fn believed_us(
    clock: &ClockSample,
    sources: &[ClockSource],
    tie_breakers: &TieBreakers,
    tolerance_us: Micros,
) -> WallTime {
    let agreeing = || {
        let samples = sources.iter().map(|source| &source.sample);
        samples.filter(|other| other.wall_us.abs_diff(clock.wall_us) <= tolerance_us)
    };
    // A process that started after the step knows nothing of it, but another on its host may.
    let stepped =
        || agreeing().filter(|other| other.id.host == clock.id.host && other.jump_us != SignedMicros::ZERO);
    let Some(age_us) = stepped().map(|other| other.steady_for_us).max() else { return clock.wall_us };
    let is_independent = |other: &ClockSample| {
        other.id.host != clock.id.host || other.steady_for_us > age_us.saturating_add(SAME_JUMP_US)
    };
    if agreeing().any(is_independent) {
        return clock.wall_us;
    }
    let times_us = stepped().map(ClockSample::unstepped_us).chain([clock.wall_us]);
    times_us.min_by_key(|&time_us| (tie_breakers.is_past(time_us), time_us)).unwrap_or(clock.wall_us)
}
