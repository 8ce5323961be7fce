//! Each host's clock, and the checks that a wrong clock does no harm.

use crosstap_protocol::clock::{ClockId, ClusterClock, Now};
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{CaptureTime, Micros, SECOND, SignedMicros, SteadyTime};

use crate::Violation;
use crate::network::Party;
use crate::parts::agent::AgentCapture;
use crate::time::TRAFFIC_STARTS;
use crate::world::World;

/// A tap is declared from up to 5 s ahead, and the cluster's time may go there.
const AHEAD: Micros = Micros::from_secs(6);

/// By now every tap has started, and has received the others' clocks.
const ALL_HEARD: SteadyTime = TRAFFIC_STARTS.plus(Micros::from_secs(2));

impl World<'_> {
    fn host_of(&self, party: Party) -> usize {
        match (party, &self.scenario.wrong_clock) {
            (Party::Node(node), _) => node,
            (Party::Tap(tap), Some(wrong)) => wrong.tap_hosts[tap],
            (Party::Tap(tap), None) => 1000 + tap,
        }
    }

    pub fn error(&self, party: Party, at: SteadyTime) -> SignedMicros {
        let wrong = self.scenario.wrong_clock.as_ref().filter(|wrong| wrong.host == self.host_of(party));
        wrong.filter(|wrong| wrong.span.contains(&at)).map_or(SignedMicros::ZERO, |wrong| wrong.error)
    }

    pub fn read_clocks(&self, party: Party) -> Now {
        let true_time = self.capture_time(self.now) + self.scenario.replay_age;
        let wall = true_time.as_wall().saturating_add_signed(self.error(party, self.now));
        Now { steady: self.now, uptime: self.now.since_zero(), wall }
    }

    /// For a process that starts now.
    pub fn clock_id(&self, party: Party) -> ClockId {
        let number = match party {
            Party::Node(node) => 2 * node,
            Party::Tap(tap) => 2 * tap + 1,
        };
        ClockId { host: self.host_of(party) as u64, process: self.now.as_micros() << 16 | number as u64 }
    }

    pub fn agent_capture(&self, tap: usize) -> AgentCapture {
        let (party, began) = (Party::Tap(tap), self.capture_time(self.now));
        AgentCapture {
            cluster: ClusterClock::new(
                self.clock_id(party),
                self.scenario.rules.max_skew,
                self.read_clocks(party),
            ),
            feed: None,
            began,
            next_frame: self.workload.frames[tap].partition_point(|frame| frame.time < began),
            dropped: None,
            pipe: None,
            lost: Vec::new(),
            untold: Vec::new(),
            last_fault: None,
            statistics_at: SteadyTime::ZERO,
        }
    }

    /// Neither the committed position nor the time that it may go to without a tap is in the future.
    pub fn time_is_not_ahead(&self) -> Result<(), Violation> {
        // The misled tap's watermark stays ahead, and only the other taps hold the cluster back.
        if self.scenario.misleads_a_tap() && self.capture_time(self.now) >= self.workload.end {
            return Ok(());
        }
        let cluster = &self.raft.cluster;
        let reach = cluster.taps.iter().map(|tap| tap.given_up).fold(cluster.highest_position(), Ord::max);
        match reach.checked_since(self.capture_time(self.now)) {
            Some(ahead) if ahead > AHEAD => Err(Violation::RanAway(format!("by {} us", ahead.as_micros()))),
            _ => Ok(()),
        }
    }

    /// A tap on a right clock loses nothing, and one on a wrong clock recovers when that is right again.
    pub fn only_wrong_clocks_cost_packets(&self) -> Result<(), Violation> {
        let Some(wrong) = &self.scenario.wrong_clock else { return Ok(()) };
        // Until a third host is heard, a new cluster cannot tell that it is the earlier of two that is wrong.
        let is_tied = self.scenario.nodes <= 2
            && wrong.span.start == SteadyTime::ZERO
            && wrong.error < SignedMicros::ZERO;
        let from = if is_tied { self.capture_time(ALL_HEARD) } else { CaptureTime::ZERO };
        for agent in &self.agents {
            let is_healthy = wrong.tap_hosts[agent.tap] != wrong.host;
            let excused = match (is_healthy, is_tied) {
                (true, true) => ALL_HEARD,
                (true, false) => SteadyTime::ZERO,
                (false, _) if self.scenario.misleads_a_tap() => SteadyTime::MAX,
                (false, _) => wrong.span.end.saturating_add(SECOND).max(ALL_HEARD),
            };
            if let Some(at) = agent.capture.dropped.filter(|&at| at > excused) {
                return Err(Violation::NeedlesslyLost(format!(
                    "tap {} dropped at {} us",
                    agent.tap,
                    at.as_micros()
                )));
            }
            if let Some(ack) = agent
                .acks
                .iter()
                .find(|a| is_healthy && a.step_start >= from && a.status != AckStatus::Counted)
            {
                let (tap, status, step_us) = (agent.tap, ack.status, ack.step_start.as_micros());
                return Err(Violation::NeedlesslyLost(format!("tap {tap}: {status:?} at {step_us}")));
            }
        }
        Ok(())
    }
}
