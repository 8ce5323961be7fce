//! How far ahead of the analysis this node lets taps send.

use super::Node;
use crosstap_protocol::messages::Credit;
use crosstap_timing::{MILLISECOND, SteadyTime};

/// Sparse recorded traffic passes thousands of steps a second, and each credit goes to every tap.
const CREDIT_INTERVAL_US: u64 = 10 * MILLISECOND;

#[derive(Default)]
pub(super) struct Credits {
    /// Each tap's part of the memory for waiting slices.
    pub share_bytes: u64,
    /// The position in the last credit sent.
    analysed_us: u64,
    sent_at: SteadyTime,
}

impl Node {
    pub(super) fn credit(&self) -> Credit {
        Credit {
            analysed_us: self.analysed_us(),
            share_bytes: self.credits.share_bytes,
            received_messages: 0,
        }
    }

    pub(super) fn renew_credit(&mut self) {
        let Credits { analysed_us, sent_at, .. } = self.credits;
        if self.cx.now >= sent_at + CREDIT_INTERVAL_US && self.credit().analysed_us != analysed_us {
            self.send_credit();
        }
    }

    pub(super) fn send_credit(&mut self) {
        let credit = self.credit();
        (self.credits.analysed_us, self.credits.sent_at) = (credit.analysed_us, self.cx.now);
        self.sessions.send_credit(&mut self.cx, credit);
    }
}
