//! When a node sends its taps the clocks, which also show them that it is alive.
//!
//! That is a message on every link. So it goes with each report only while a tap may need it, and less often otherwise.

use crosstap_timing::{CALM_CLOCKS, RECONNECT, SteadyTime};

#[derive(Default)]
pub(super) struct ClockPace {
    calm_from: SteadyTime,
    due_at: SteadyTime,
}

impl ClockPace {
    /// Call it when a link is new, when clocks step or disagree, and when a tap asks for a turn, since such a tap
    /// times its link by the messages that it hears.
    pub fn quicken(&mut self, now: SteadyTime) {
        self.calm_from = now + RECONNECT;
    }

    /// `has_reported` says whether the node has made a report in this tick.
    pub fn is_due(&self, has_reported: bool, now: SteadyTime) -> bool {
        now >= self.due_at || (has_reported && now < self.calm_from)
    }

    /// Whether the clocks should go with acks, which saves them a packet of their own.
    pub fn is_calm(&self, now: SteadyTime) -> bool {
        now >= self.calm_from
    }

    pub fn handle_sent(&mut self, now: SteadyTime) {
        self.due_at = now + CALM_CLOCKS;
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::MILLISECOND;

    use super::*;

    #[test]
    fn news_goes_out_with_every_report_for_three_seconds() {
        let (mut pace, mut sent_ms) = (ClockPace::default(), Vec::new());
        for ms in (0..6000).step_by(50) {
            let now = SteadyTime::ZERO + ms * MILLISECOND;
            if ms == 1600 {
                pace.quicken(now);
            }
            if pace.is_due(ms % 250 == 0, now) {
                pace.handle_sent(now);
                sent_ms.push(ms);
            }
        }
        let expected = [0, 700, 1400].into_iter().chain((1750..=4500).step_by(250)).chain([5200, 5900]);
        assert_eq!(sent_ms, Vec::from_iter(expected));
    }
}
