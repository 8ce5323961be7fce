//! When a leader should leave its work to another voter.
//!
//! Raft needs only the leader's own calls, so it keeps a leader that others cannot call, or that applies nothing.

use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::Report;
use crosstap_timing::{HEARTBEAT, Micros, RECONNECT, RETRY, ROUND_TRIP, SteadyTime};

/// A voter says that it hears the nodes whose last report is newer than this.
pub const HEARD: Micros = HEARTBEAT.times(2);
/// A voter may say so for this long after a dead node's last report reached the leader: it may have had one report
/// more, and both that and its own take time.
pub const HEARSAY: Micros = HEARD.plus(HEARTBEAT).plus(ROUND_TRIP);
/// How long a leader that has asked another voter to take over leaves the nodes alone that it does not hear.
const HAND_OVER: Micros = RETRY.times(2);

/// How long a leader's copy of the cluster state may lack what another node's has.
const OUTDATED: Micros = Micros::from_secs(2);
/// How long a leader may be unable to publish. One failed upload counts for a minute, and must not be enough.
const SINKLESS: Micros = Micros::from_secs(70);
/// A leader that runs no longer than this between two pauses has no time to judge any node, not even itself.
const SHORT_RUN: Micros = Micros::from_millis(2250);

/// Asks Raft for another leader, if possible `heir`. Nothing may come of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StepDown {
    pub heir: Option<NodeId>,
}

/// The signs, gathered since this node became the leader, that another voter should lead.
#[derive(Default)]
pub struct Leadership {
    /// The leader steps down at this time unless it has heard most voters.
    deaf_at: Option<SteadyTime>,
    /// Since when another voter has heard more.
    outdone_since: Option<SteadyTime>,
    /// A version of the cluster state that only others have, and since when.
    lacking: Option<(u64, SteadyTime)>,
    /// Since when only other voters can publish.
    sinkless_since: Option<SteadyTime>,
    /// Whether it has just woken from a pause that came soon after another.
    is_stuttering: bool,
    next_request: SteadyTime,
    pub request: Option<StepDown>,
}

impl Leadership {
    /// `ran` is for how long the process had been running, if it was paused.
    pub fn after_pause(ran: Option<Micros>) -> Leadership {
        Leadership { is_stuttering: ran.is_some_and(|ran| ran < SHORT_RUN), ..Leadership::default() }
    }

    pub fn review_pauses(&mut self, now: SteadyTime) {
        if std::mem::take(&mut self.is_stuttering) {
            self.step_down(None, "it is paused again and again", now);
        }
    }

    pub fn handle_hearing(&mut self, hears_quorum: bool, now: SteadyTime) {
        // The other voters of a new leader may still be starting, or connecting.
        let deaf_at = self.deaf_at.get_or_insert(now + RECONNECT);
        if hears_quorum {
            *deaf_at = now;
        } else if now >= *deaf_at {
            self.step_down(None, "it gets no reports from most voters", now);
        }
    }

    /// `latest` is the highest version of the cluster state that a voter has reported.
    pub fn handle_versions(&mut self, own: u64, latest: u64, now: SteadyTime) {
        self.lacking =
            self.lacking.filter(|&(version, _)| version > own).or((latest > own).then_some((latest, now)));
        if self.lacking.is_some_and(|(_, since)| now >= since + OUTDATED) {
            self.step_down(None, "its copy of the cluster state is out of date", now);
        }
    }

    /// `heir` is a voter that publishes while this node, whose duty the sink's upkeep is, cannot.
    pub fn handle_sink(&mut self, heir: Option<NodeId>, now: SteadyTime) {
        self.sinkless_since = heir.map(|_| self.sinkless_since.unwrap_or(now));
        if self.sinkless_since.is_some_and(|since| now >= since + SINKLESS) {
            self.step_down(heir, "another voter can write to the sink, and it cannot", now);
        }
    }

    /// Says whether fencing must wait, because `heir` is asked to take over.
    pub fn defers_to(&mut self, heir: Option<NodeId>, now: SteadyTime) -> bool {
        self.outdone_since = heir.map(|_| self.outdone_since.unwrap_or(now));
        let defers = self.outdone_since.is_some_and(|since| now < since + HAND_OVER);
        if defers {
            self.step_down(heir, "another voter hears nodes that it does not", now);
        }
        defers
    }

    fn step_down(&mut self, heir: Option<NodeId>, reason: &str, now: SteadyTime) {
        if now >= self.next_request {
            if self.next_request == SteadyTime::ZERO {
                tracing::warn!("this node leads, and tries to step down: {reason}");
            }
            (self.next_request, self.request) = (now + RETRY, Some(StepDown { heir }));
        }
    }
}

/// Whether a voter's `report`, which came `at` that time, shows that it hears all the others that the leader does, and
/// also one that the leader has found `silent` since the time given.
pub fn hears_more(
    report: &Report,
    at: SteadyTime,
    heard: &[NodeId],
    silent: &[(NodeId, SteadyTime)],
) -> bool {
    heard.iter().all(|node| report.hears.contains(node))
        && silent.iter().any(|(node, since)| at > *since + HEARSAY && report.hears.contains(node))
}
