//! How much of the capture time that a node has yet to be sent is the fault of the tap's own host or link.

use crosstap_timing::{CaptureTime, LINK_TIMEOUT_US, Micros, SECOND, SILENT_US, SteadyTime};

/// A tap that owes less has only met distance or jitter, and is not behind.
const GRACE_US: Micros = SECOND;

/// One node's account, which outlives its links.
///
/// The tap is charged for the time in which it has slices for the node and is not waiting for a turn. It is credited
/// with the capture time that it sends. So the account grows only if sending a second of traffic takes over a second.
/// A step that does is also charged its turns' round trips, since the link's length then adds to a lag of its own making.
#[derive(Default)]
pub(super) struct Backlog {
    owed_us: Micros,
    /// When the account was last settled, and how far the sending had ever come by then.
    settled_at: SteadyTime,
    sent_us: CaptureTime,
    watermark_us: CaptureTime,
    step: Step,
}

/// The account as it stood at a step's first turn, and the round trips of the turns since.
#[derive(Default)]
struct Step {
    sent_us: CaptureTime,
    owed_us: Micros,
    round_trips_us: Micros,
}

impl Backlog {
    /// Call it whenever the node is heard. `is_sending` says whether the time since it was last heard is the tap's.
    pub fn settle(&mut self, sent_us: CaptureTime, is_sending: bool, now: SteadyTime) {
        // A silence may be the node's fault. It is charged to a tap that is behind already, or a link that keeps
        // breaking would never show as too narrow.
        let most_us = if self.owed_us < GRACE_US { SILENT_US } else { LINK_TIMEOUT_US };
        self.owed_us += if is_sending { (now - self.settled_at).min(most_us) } else { Micros::ZERO };
        (self.owed_us, self.sent_us, self.settled_at) =
            (self.owed_us(sent_us), self.sent_us.max(sent_us), now);
    }

    /// Takes back a charge for time that turns out to have been the cluster's.
    pub fn excuse(&mut self, time_us: Micros) {
        self.owed_us = self.owed_us.saturating_sub(time_us);
    }

    /// Call it for each turn, once its wait is excused. Round trips add no more than the step has lost without them, so a
    /// node's small turns cannot put a tap behind whose link is wide enough, whatever it owes.
    pub fn handle_turn(&mut self, round_trip_us: Micros) {
        if self.sent_us != self.step.sent_us {
            let lost_us = self.owed_us.saturating_sub(self.step.owed_us);
            self.owed_us += lost_us.min(self.step.round_trips_us);
            self.step = Step { sent_us: self.sent_us, owed_us: self.owed_us, round_trips_us: Micros::ZERO };
        }
        self.step.round_trips_us += round_trip_us;
    }

    /// A shard was assigned to the node, which now lacks the time from `sent_us` on. To send that again is credited,
    /// unlike sending again what a broken link has lost.
    pub fn handle_assignment(&mut self, sent_us: CaptureTime) {
        self.sent_us = sent_us;
    }

    pub fn is_clear(&self) -> bool {
        self.owed_us == Micros::ZERO
    }

    /// The capture time, less the steps that are unsent by the tap's own fault. It never goes back.
    pub fn watermark_us(
        &mut self,
        sent_us: CaptureTime,
        captured_us: CaptureTime,
        step_us: Micros,
    ) -> CaptureTime {
        let owed_us = self.owed_us(sent_us);
        let own_us = if owed_us < GRACE_US {
            Micros::ZERO
        } else {
            (owed_us.div_ceil(step_us) * step_us).min(captured_us - sent_us)
        };
        self.watermark_us = self.watermark_us.max(captured_us - own_us);
        self.watermark_us
    }

    fn owed_us(&self, sent_us: CaptureTime) -> Micros {
        self.owed_us.saturating_sub(sent_us.saturating_since(self.sent_us))
    }
}
