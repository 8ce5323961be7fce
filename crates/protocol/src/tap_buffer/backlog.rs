//! Works out how much of a tap's unsent capture time is due to its own host or link. Only that part holds its
//! watermark back, so a tap is not given up on for a backlog that the cluster has caused.

use crosstap_timing::{CaptureTime, LINK_TIMEOUT, Micros, SECOND, SILENT, SteadyTime};

/// A tap that owes less has only met distance or jitter, and is not behind.
const GRACE: Micros = SECOND;

/// One node's account, which outlives its links.
///
/// The tap is charged for the time in which it has slices for the node and is not waiting for a turn. It is credited
/// with the capture time that it sends. So the account grows only if sending a second of traffic takes over a second.
/// A step that does is also charged its turns' round trips, since the link's length then adds to a lag of its own making.
#[derive(Default)]
pub(super) struct Backlog {
    owed: Micros,
    /// When the account was last settled, and how far the sending had ever come by then.
    settled_at: SteadyTime,
    sent: CaptureTime,
    watermark: CaptureTime,
    step: StepAccount,
}

/// The account as it stood at a step's first turn, and the round trips of the turns since.
#[derive(Default)]
struct StepAccount {
    sent: CaptureTime,
    owed: Micros,
    round_trips: Micros,
}

impl Backlog {
    /// Call it whenever the node is heard. `is_sending` says whether the time since it was last heard is the tap's.
    pub fn settle(&mut self, sent: CaptureTime, is_sending: bool, now: SteadyTime) {
        // A silence may be the node's fault. It is charged to a tap that is behind already, or a link that keeps
        // breaking would never show as too narrow.
        let most = if self.owed < GRACE { SILENT } else { LINK_TIMEOUT };
        self.owed += if is_sending { (now - self.settled_at).min(most) } else { Micros::ZERO };
        (self.owed, self.sent, self.settled_at) = (self.owed(sent), self.sent.max(sent), now);
    }

    /// Takes back a charge for time that turns out to have been the cluster's.
    pub fn excuse(&mut self, time: Micros) {
        self.owed = self.owed.saturating_sub(time);
    }

    /// Call it for each turn, once its wait is excused. Round trips add no more than the step has lost without them, so a
    /// node's small turns cannot put a tap behind whose link is wide enough, whatever it owes.
    pub fn handle_turn(&mut self, round_trip: Micros) {
        if self.sent != self.step.sent {
            let lost = self.owed.saturating_sub(self.step.owed);
            self.owed += lost.min(self.step.round_trips);
            self.step = StepAccount { sent: self.sent, owed: self.owed, round_trips: Micros::ZERO };
        }
        self.step.round_trips += round_trip;
    }

    /// A shard was assigned to the node, which now lacks the time from `sent` on. To send that again is credited,
    /// unlike sending again what a broken link has lost.
    pub fn handle_assignment(&mut self, sent: CaptureTime) {
        self.sent = sent;
    }

    pub fn is_clear(&self) -> bool {
        self.owed == Micros::ZERO
    }

    /// The capture time, less the steps that are unsent by the tap's own fault. It never goes back.
    pub fn watermark(&mut self, sent: CaptureTime, captured: CaptureTime, step: Micros) -> CaptureTime {
        let owed = self.owed(sent);
        let own = if owed < GRACE { Micros::ZERO } else { (owed.div_ceil(step) * step).min(captured - sent) };
        self.watermark = self.watermark.max(captured - own);
        self.watermark
    }

    /// The tap's own lag, once it has sent all before `sent`.
    pub fn owed(&self, sent: CaptureTime) -> Micros {
        self.owed.saturating_sub(sent.saturating_since(self.sent))
    }
}
