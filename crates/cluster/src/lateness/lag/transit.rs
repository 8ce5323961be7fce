//! How long a tap's heartbeats have waited on their way, in the network or in a starved node's queues.

use crosstap_protocol::clock::ClockSample;
use crosstap_timing::{Micros, SteadyTime};

/// The two steady clocks may drift apart by one part in this many.
const DRIFT: u64 = 1000;

/// Compares each heartbeat's travel time with the quickest so far. No wall clock is read, so a wrong one does no harm.
#[derive(Default)]
pub(super) struct Transit {
    /// The last heartbeat's clock, when it was heard, and how long it had waited.
    last: Option<(ClockSample, SteadyTime, Micros)>,
}

impl Transit {
    /// Takes a heartbeat's clock, and returns how long it has waited.
    pub fn handle_sample(&mut self, sample: ClockSample, now: SteadyTime) -> Micros {
        let waited =
            self.last.filter(|(last, ..)| last.id == sample.id).and_then(|(last, heard_at, waited)| {
                // The count starts over when the tap's clock steps.
                let apart = sample.steady_for.checked_sub(last.steady_for)?;
                Some((waited + (now - heard_at)).saturating_sub(apart + apart / DRIFT))
            });
        self.last.insert((sample, now, waited.unwrap_or(Micros::ZERO))).2
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::clock::ClockId;
    use crosstap_timing::{SECOND, SignedMicros, WallTime};

    use super::*;

    /// Each heartbeat is its process, and the seconds at which it was sent and heard.
    fn waits_s(beats: &[(u64, u64, u64)]) -> Vec<u64> {
        let mut transit = Transit::default();
        let wait_s = |&(process, sent, heard): &(u64, u64, u64)| {
            let id = ClockId { host: 0, process };
            let sample =
                ClockSample { id, wall: WallTime::ZERO, jump: SignedMicros::ZERO, steady_for: sent * SECOND };
            transit.handle_sample(sample, SteadyTime::from_secs(heard)).div_ceil(SECOND)
        };
        beats.iter().map(wait_s).collect()
    }

    #[test]
    fn a_wait_is_measured_against_the_quickest_heartbeat() {
        assert_eq!(waits_s(&[(1, 0, 52), (1, 3, 53), (1, 4, 58), (1, 5, 59), (1, 10, 60)]), [0, 0, 4, 4, 0]);
    }

    #[test]
    fn drift_a_step_and_a_new_agent_are_no_wait() {
        assert_eq!(waits_s(&[(1, 0, 0), (1, 10_000, 10_005), (1, 1, 10_020), (2, 2, 10_040)]), [0; 4]);
    }
}
